//! A node's disk tier: the production decisions, with writes that take no time.

use anyhow::Context;
use bytesize::ByteSize;
use kvfence_core::checksum::Checksum;
use kvfence_core::first_child::FirstChild;
use kvfence_core::location::Placement;
use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{AgeOrigin, BlockInfo, BlockName, TenantLimits};
use kvfence_disk::state::{Config, DiskState, Offer, WriteCause, WriteOutcome, WriteStep};
use kvfence_node::{DiskFile, DiskOptions, parse_rate};

use super::chains::Chain;

/// The flags that give each simulated node a disk.
#[derive(Clone, Debug, clap::Args)]
pub struct DiskFlags {
    /// Size of all of a node's disks together [default: none]
    #[arg(long, value_name = "SIZE")]
    pub disk: Option<ByteSize>,
    /// The nodes' --disk-write-limit, such as 800MB/s [default: 4 times --disk a day]
    #[arg(long, value_name = "RATE", value_parser = parse_rate, requires = "disk")]
    disk_write_limit: Option<f64>,
    /// The nodes' --disk-index-memory [default: 1/32 of --memory]
    #[arg(long, value_name = "SIZE", requires = "disk")]
    disk_index_memory: Option<ByteSize>,
}

impl DiskFlags {
    /// Returns the parameters that a node with `memory` would use, or `None` without `--disk`.
    pub fn create_config(&self, memory: ByteSize) -> anyhow::Result<Option<Config>> {
        let file = self.disk.map(|size| format!("simulated:{}", size.0).parse::<DiskFile>());
        let mut options = DiskOptions::default();
        options.disk.extend(file.transpose().context("cannot use --disk")?);
        (options.disk_write_limit, options.disk_index_memory) =
            (self.disk_write_limit, self.disk_index_memory);
        options.create_config(memory, 0)
    }
}

pub struct Disk(DiskState);

impl Disk {
    /// `config` is valid.
    pub fn new(config: &Config) -> Self {
        let key_memory = Box::new(vec![0; config.count_key_bytes()]);
        Self(DiskState::new(config.clone(), key_memory, Timestamp::ZERO).expect("the config is valid"))
    }

    /// Returns the bytes of new records and of copies.
    pub fn count_written_bytes(&self) -> u64 {
        let counters = self.0.get_counters();
        counters.written_bytes + counters.copied_bytes
    }

    /// Returns the first child of the block's record, if it has one.
    pub fn probe_block(&self, chain: &Chain, position: usize) -> Option<FirstChild> {
        let name = BlockName { namespace: &chain.namespace, key: &chain.references[position].to_key() };
        self.0.probe(name, TenantLimits::default()).map(|probe| probe.info.first_child)
    }

    pub fn record_use(&mut self, chain: &Chain, position: usize, is_in_memory: bool) {
        let name = BlockName { namespace: &chain.namespace, key: &chain.references[position].to_key() };
        self.0.record_use(name, is_in_memory);
    }

    pub fn set_first_child(&mut self, chain: &Chain, position: usize, first_child: FirstChild) {
        let name = BlockName { namespace: &chain.namespace, key: &chain.references[position].to_key() };
        self.0.set_first_child(name, first_child);
    }

    /// Offers a block that is in memory, and completes the writes that follow.
    pub fn offer_block(
        &mut self,
        chain: &Chain,
        position: usize,
        first_child: FirstChild,
        cause: WriteCause,
    ) {
        let name = BlockName { namespace: &chain.namespace, key: &chain.references[position].to_key() };
        let now = Timestamp::from_origin(chain.arrival);
        let info = BlockInfo {
            commit_id: CommitId(0),
            checksum: Checksum(0),
            age_origin: AgeOrigin(0),
            placement: Placement::default(),
            first_child,
            position: position as u32,
        };
        if self.0.offer(name, info, cause, TenantLimits::default(), now) != Offer::Queued {
            return;
        }
        loop {
            match self.0.poll_write(0, now) {
                WriteStep::Write(mut job) => {
                    job.records_mut().iter_mut().for_each(|record| record.outcome = WriteOutcome::Written);
                    self.0.finish_write(job, now);
                }
                WriteStep::Yield => {}
                WriteStep::Idle => return,
            }
        }
    }
}
