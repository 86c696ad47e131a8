//! The memory that holds blocks: one prefaulted mapping with a hard limit.
//!
//! An [`Allocation`] is a list of extents. Each whole [`PAGE_BYTES`] of it is an aligned page of
//! its own, and the rest shares pages with other allocations. `journal/arena.md` has the reasons.
//!
//! Whole pages are sent by reference, and nothing tells when the kernel, or a reader on the same
//! host, has let go of them. So such a page is never written again: on release it is unmapped, and
//! the next writer faults in a new one. The old page keeps its bytes until its last reference ends.
//!
//! No other bytes outlast their allocation: the next owner overwrites or erases them, or else
//! [`Arena::erase_free_memory`] does.

mod allocation;
mod allocator;
mod region;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::Arc;

pub use allocation::{Allocation, Evacuation};
use allocator::Allocator;
pub use allocator::{Extent, SharedPage};
use bytesize::ByteSize;
use kvfence_net::machine_memory;
use parking_lot::Mutex;
use region::Region;

/// The size and alignment of a page, equal to a transparent huge page.
pub const PAGE_BYTES: usize = 2 << 20;
/// The unit of allocation. It also bounds the number of blocks, and so the size of the index.
pub const GRANULE_BYTES: usize = 4096;
/// A tail above this size takes a whole page, so that it is sent by reference and not copied.
const MAX_TAIL_BYTES: usize = PAGE_BYTES - PAGE_BYTES / 8;

/// Returns the arena bytes that an allocation of `byte_count` bytes occupies.
pub fn compute_footprint(byte_count: usize) -> usize {
    let is_padded = byte_count % PAGE_BYTES > MAX_TAIL_BYTES;
    byte_count.next_multiple_of(if is_padded { PAGE_BYTES } else { GRANULE_BYTES })
}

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
    region: Region,
    capacity_bytes: usize,
    allocator: Mutex<Allocator>,
}

/// Fails if `size` exceeds the available memory or the limit of the cgroup.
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
        check_available_memory(size)?;
        let page_count = size.0 as usize / PAGE_BYTES;
        if page_count == 0 {
            return Err(ArenaError::TooSmall(size));
        }
        let capacity_bytes = page_count * PAGE_BYTES;
        let region = Region::map(capacity_bytes).map_err(|error| ArenaError::Map(size, error))?;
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

    /// Allocates `byte_count` bytes, which still hold their previous content. Fails if too few bytes
    /// or too few whole pages are free. [`Self::find_sparse_page`] reports `tag` with the extents.
    pub fn allocate(self: &Arc<Self>, byte_count: usize, tag: u64) -> Option<Allocation> {
        let mut allocator = self.allocator.lock();
        let extents = allocator.allocate(byte_count, tag)?;
        let has_stale_bytes = extents.iter().any(|extent| allocator.is_dirty(extent.page_index()));
        Some(Allocation::new(self.clone(), extents, byte_count, has_stale_bytes))
    }

    /// Returns the `rank`-th emptiest shared page, if the other shared pages can take its content.
    pub fn find_sparse_page(&self, rank: usize) -> Option<SharedPage> {
        self.allocator.lock().find_sparse_page(rank)
    }

    /// Starts to empty a shared page. No further allocation lands in its free ranges.
    pub fn begin_evacuation(self: &Arc<Self>, page_index: usize) -> Evacuation {
        let extents = self.allocator.lock().allocate_rest_of_page(page_index, 0);
        Evacuation(Allocation::new(self.clone(), extents, 0, true))
    }

    /// Overwrites with zeros all memory that was free before this call, unless it has a new owner. It
    /// withholds one page at a time from allocations.
    pub fn erase_free_memory(self: &Arc<Self>) {
        let mut next_index = 0;
        while let Some((index, extents)) = { self.allocator.lock().allocate_dirty_memory(next_index) } {
            drop(Allocation::new(self.clone(), extents, 0, true));
            next_index = index + 1;
        }
    }
}
