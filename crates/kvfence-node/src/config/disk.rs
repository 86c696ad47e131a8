//! The flags of the disk tier.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use kvfence_disk::io::HEADER_BYTES;
use kvfence_disk::layout::DriveLayout;
use kvfence_disk::state::{Config, DEFAULT_RESTART_TIMEOUT};

use crate::config::policies::parse_rate;

/// A smaller file would hold no block of 2 MiB, because a record has at most 1/16 of it.
const MIN_DISK_SIZE: ByteSize = ByteSize::mib(64);

/// The value of `--disk`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskFile {
    /// Where the file is.
    pub path: PathBuf,
    /// The most bytes that it occupies.
    pub size: ByteSize,
}

impl std::str::FromStr for DiskFile {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (path, size) = text
            .rsplit_once(':')
            .filter(|(path, _)| !path.is_empty())
            .context("expected a path, ':' and a size, such as /mnt/nvme0/kvfence:3TB")?;
        let size = size.trim().parse::<ByteSize>().map_err(anyhow::Error::msg)?;
        ensure!(size >= MIN_DISK_SIZE, "the size is {size}; expected at least {MIN_DISK_SIZE}");
        Ok(Self { path: path.into(), size })
    }
}

/// The settings of the disk tier.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct DiskOptions {
    /// File that keeps encrypted blocks after they leave memory; give one for each drive [default: none]
    #[arg(long, env = "KVFENCE_DISK", value_name = "PATH:SIZE", value_delimiter = ',')]
    pub disk: Vec<DiskFile>,

    /// Average rate of the writes to all drives, such as 800MB/s [default: 4 times their size a day]
    #[arg(long, env = "KVFENCE_DISK_WRITE_LIMIT", value_name = "RATE", value_parser = parse_rate)]
    pub disk_write_limit: Option<f64>,

    /// Most memory for the index of the drives, besides --memory; a block takes 240 bytes [default: 1/32 of --memory]
    #[arg(long, env = "KVFENCE_DISK_INDEX_MEMORY", value_name = "SIZE")]
    pub disk_index_memory: Option<ByteSize>,

    /// Longest restart or pause after which the node keeps its blocks on disk; 0s keeps none [default: 15m]
    #[arg(long, env = "KVFENCE_RESTART_TIMEOUT", value_name = "DURATION", value_parser = crate::parse_duration)]
    pub restart_timeout: Option<Duration>,
}

impl DiskOptions {
    /// Returns `--restart-timeout`, or its default.
    pub fn get_restart_timeout(&self) -> Duration {
        self.restart_timeout.unwrap_or(DEFAULT_RESTART_TIMEOUT)
    }

    /// Returns the valid parameters of the tier beside `memory` of blocks, or `None` without `--disk`.
    pub fn create_config(&self, memory: ByteSize, seed: u64) -> anyhow::Result<Option<Config>> {
        if self.disk.is_empty() {
            ensure!(self.disk_write_limit.is_none(), "--disk-write-limit needs --disk");
            ensure!(self.disk_index_memory.is_none(), "--disk-index-memory needs --disk");
            return Ok(None);
        }
        let layouts =
            self.disk.iter().map(|file| DriveLayout::from_size(file.size.0.saturating_sub(HEADER_BYTES)));
        let mut config = Config::new(layouts.collect(), memory.0, seed);
        config.restart_timeout = self.get_restart_timeout();
        config.validate().context("cannot use --disk")?;
        self.disk_write_limit.inspect(|&rate| config.set_write_limit(rate as u64));
        config.index_bytes = self.disk_index_memory.map_or(config.index_bytes, |size| size.0);
        config.validate().context("cannot use --disk-index-memory")?;
        Ok(Some(config))
    }
}
