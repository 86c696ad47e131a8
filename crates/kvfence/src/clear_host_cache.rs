//! `kvfence clear-host-cache`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use bytesize::ByteSize;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct ClearOptions {
    /// The cache directory [default: KVFENCE_HOST_CACHE_DIRECTORY, or else /dev/shm/kvfence-UID]
    #[arg(long, value_name = "DIRECTORY")]
    host_cache_directory: Option<PathBuf>,
}

pub fn clear_host_cache(options: ClearOptions) -> Result<()> {
    let directory = kvfence_host_cache::resolve_directory(options.host_cache_directory)?;
    let path = directory.display();
    let cleared = kvfence_host_cache::clear(&directory).with_context(|| format!("cannot clear {path}"))?;
    print_line(match cleared.file_count {
        0 => format!("Nothing was removed: {path} has no cache file of this user"),
        count => format!("Removed {count} cache file(s) with {} from {path}", ByteSize(cleared.byte_count)),
    })
}
