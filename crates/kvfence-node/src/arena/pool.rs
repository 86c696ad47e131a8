//! The mapping together with the record of its free memory.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytesize::ByteSize;
use kvfence_net::machine_memory;
use parking_lot::Mutex;

use super::allocator::{Allocator, SharedPage};
use super::layout::PAGE_BYTES;
use super::region::Region;

/// Why an arena could not be created.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ArenaError {
    #[error("memory is {0}; expected at least {minimum}", minimum = ByteSize(PAGE_BYTES as u64))]
    TooSmall(ByteSize),
    #[error("memory is {requested}, which exceeds {bound_name} of {bound}")]
    TooLarge { requested: ByteSize, bound: ByteSize, bound_name: &'static str },
    #[error("cannot map {0} of memory: {1}")]
    Map(ByteSize, io::Error),
}

/// The block memory of one node. It outlives epochs.
pub struct Arena {
    pub(super) region: Region,
    capacity_bytes: usize,
    pub(super) allocator: Mutex<Allocator>,
}

/// Fails if `size` exceeds the available memory of the machine or of a cgroup.
pub fn check_available_memory(size: ByteSize) -> Result<(), ArenaError> {
    if let Some((bound, bound_name)) = machine_memory::find_memory_bound(Path::new("/"))
        && size.0 > bound
    {
        return Err(ArenaError::TooLarge { requested: size, bound: ByteSize(bound), bound_name });
    }
    Ok(())
}

impl Arena {
    /// Maps and prefaults `size`, rounded down to whole pages.
    pub fn new(size: ByteSize) -> Result<Arc<Self>, ArenaError> {
        Self::map(size, false)
    }

    /// Like [`Self::new`], but leaves the page faults to the first uses and to [`Self::prefault`]. That needs Linux 5.14.
    pub fn map_on_demand(size: ByteSize) -> Result<Arc<Self>, ArenaError> {
        Self::map(size, true)
    }

    /// Makes the pages of [`Self::map_on_demand`] resident. The arena can be in use meanwhile.
    pub fn prefault(&self) -> Result<(), ArenaError> {
        self.region.populate().map_err(|error| ArenaError::Map(ByteSize(self.capacity_bytes as u64), error))
    }

    fn map(size: ByteSize, is_on_demand: bool) -> Result<Arc<Self>, ArenaError> {
        check_available_memory(size)?;
        let page_count = size.0 as usize / PAGE_BYTES;
        if page_count == 0 {
            return Err(ArenaError::TooSmall(size));
        }
        let capacity_bytes = page_count * PAGE_BYTES;
        let mut region =
            Region::map(capacity_bytes, is_on_demand).map_err(|error| ArenaError::Map(size, error))?;
        if kvfence_disk::io::has_swap()
            && let Err(error) = region.lock_pages()
        {
            tracing::warn!(%error, "cannot lock the block memory, so blocks can reach swap; raise `ulimit -l` or turn swap off");
        }
        Ok(Arc::new(Self { region, capacity_bytes, allocator: Mutex::new(Allocator::new(page_count)) }))
    }

    /// The hard limit.
    pub fn capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// The bytes that belong to no allocation.
    pub fn free_bytes(&self) -> usize {
        self.allocator.lock().free_bytes()
    }

    /// Returns the `rank`-th emptiest shared page, if the other shared pages can take its content.
    pub fn find_sparse_page(&self, rank: usize) -> Option<SharedPage> {
        self.allocator.lock().find_sparse_page(rank)
    }
}
