//! The memory that holds blocks: one prefaulted mapping with a hard limit.
//!
//! An [`Allocation`] is a list of extents. Each whole [`PAGE_BYTES`] of it is an aligned page of
//! its own, and the rest shares pages with other allocations. `journal/arena.md` has the reasons.
//!
//! Whole pages are sent by reference, and nothing tells when the kernel, or a reader on the same
//! host, has let go of them. So such a page is never written again: on release it is unmapped, and
//! the next writer faults in a new one. The old page keeps its bytes until its last reference ends.
#![allow(unsafe_code, reason = "turns extents into slices")]

mod allocator;
mod machine_memory;
mod region;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, slice};

use allocator::Allocator;
pub use allocator::{Extent, SharedPage};
use bytesize::ByteSize;
use kvfence_net::copy::copy_streaming;
use parking_lot::Mutex;
use region::Region;

/// The size and alignment of a page, equal to a transparent huge page.
pub const PAGE_BYTES: usize = 2 << 20;
/// The unit of allocation. It also bounds the number of blocks, and so the size of the index.
pub const GRANULE_BYTES: usize = 4096;

/// Returns the arena bytes that an allocation of `byte_count` bytes occupies.
pub fn compute_footprint(byte_count: usize) -> usize {
    byte_count.next_multiple_of(GRANULE_BYTES)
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
        let extents = self.allocator.lock().allocate(byte_count, tag)?;
        Some(Allocation { arena: self.clone(), extents, byte_count, is_shared: false.into() })
    }

    /// Returns the `rank`-th emptiest shared page, if the other shared pages can take its content.
    pub fn find_sparse_page(&self, rank: usize) -> Option<SharedPage> {
        self.allocator.lock().find_sparse_page(rank)
    }

    /// Starts to empty a shared page. No further allocation lands in its free ranges.
    pub fn begin_evacuation(self: &Arc<Self>, page_index: usize) -> Evacuation {
        let extents = self.allocator.lock().allocate_rest_of_page(page_index, 0);
        Evacuation(Allocation { arena: self.clone(), extents, byte_count: 0, is_shared: false.into() })
    }

    /// The only way in which extents become free. The block store calls it without holding its lock.
    fn release_extents(&self, extents: &[Extent]) {
        let mut allocator = self.allocator.lock();
        extents.iter().for_each(|&extent| allocator.release(extent));
    }
}

/// Exclusive ownership of arena memory, which is released on drop.
pub struct Allocation {
    arena: Arc<Arena>,
    extents: Vec<Extent>,
    byte_count: usize,
    /// Whether the kernel may refer to the whole pages.
    is_shared: AtomicBool,
}

impl Allocation {
    /// The requested size.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Extends this allocation, which has only whole pages, by `other`.
    pub fn append(&mut self, mut other: Self) {
        assert!(Arc::ptr_eq(&self.arena, &other.arena), "the allocation belongs to another arena");
        assert!(self.byte_count.is_multiple_of(PAGE_BYTES), "the allocation has a tail");
        assert!(!*self.is_shared.get_mut() && !*other.is_shared.get_mut(), "the pages are shared");
        self.extents.append(&mut other.extents);
        self.byte_count += std::mem::take(&mut other.byte_count);
    }

    /// Whether `extent` is one of this allocation's extents.
    pub fn contains_extent(&self, extent: Extent) -> bool {
        self.extents.contains(&extent)
    }

    /// Returns the content in order: first the whole pages, then the pieces of the tail.
    pub fn iter_slices(&self) -> impl Iterator<Item = &[u8]> {
        // SAFETY: the ranges are initialized memory that this allocation owns. Writes need `&mut self`.
        self.iter_ranges().map(|(address, length)| unsafe { slice::from_raw_parts(address, length) })
    }

    /// Permits sending the whole pages by reference, and returns their number.
    pub fn share_pages(&self) -> usize {
        self.is_shared.store(true, Ordering::Relaxed);
        self.byte_count / PAGE_BYTES
    }

    /// Copies `bytes` to `offset`.
    ///
    /// # Panics
    /// If the bytes end after [`Self::byte_count`], or the pages are shared.
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.write_with(offset, bytes, copy_streaming);
    }

    /// Like [`Self::write`], but `copy` gets the destination and the source of each contiguous piece, in order.
    pub fn write_with(
        &mut self,
        mut offset: usize,
        mut bytes: &[u8],
        mut copy: impl FnMut(&mut [u8], &[u8]),
    ) {
        assert!(!*self.is_shared.get_mut(), "the allocation's pages are shared with the kernel");
        assert!(offset + bytes.len() <= self.byte_count, "the write ends after the allocation");
        for (address, length) in self.iter_ranges() {
            if bytes.is_empty() {
                break;
            }
            // SAFETY: this allocation owns the range, and `&mut self` excludes other references to it.
            let memory = unsafe { slice::from_raw_parts_mut(address, length) };
            if let Some(destination) = memory.get_mut(offset..) {
                let (piece, rest) = bytes.split_at(bytes.len().min(destination.len()));
                copy(&mut destination[..piece.len()], piece);
                bytes = rest;
            }
            offset = offset.saturating_sub(length);
        }
    }

    /// Returns each extent's address and its length without the padding after the last byte.
    fn iter_ranges(&self) -> impl Iterator<Item = (*mut u8, usize)> {
        self.extents.iter().scan(self.byte_count, |remaining_bytes, extent| {
            let length = extent.length.min(*remaining_bytes);
            *remaining_bytes -= length;
            Some((self.arena.region.get_address(extent.offset), length))
        })
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        let mut unchecked_count = if *self.is_shared.get_mut() { self.byte_count / PAGE_BYTES } else { 0 };
        self.extents.retain(|extent| {
            let Some(count) = unchecked_count.checked_sub(1) else { return true };
            unchecked_count = count;
            // SAFETY: the first extents are whole pages of this allocation, and no slice outlives it.
            let result = unsafe { self.arena.region.discard_page(extent.offset) };
            result
                .inspect_err(|error| tracing::error!(%error, "cannot unmap a page; it stays out of use"))
                .is_ok()
        });
        self.arena.release_extents(&self.extents);
    }
}

/// Holds the vacated parts of a shared page. Dropping it releases them.
pub struct Evacuation(Allocation);

impl Evacuation {
    /// Moves one tail `extent` of `allocation` to other pages. Returns `false`, and changes nothing,
    /// if `allocation` does not have the extent or no memory is free.
    pub fn move_extent(&mut self, allocation: &mut Allocation, extent: Extent, tag: u64) -> bool {
        assert!(Arc::ptr_eq(&self.0.arena, &allocation.arena), "the allocation belongs to another arena");
        let Some(index) = allocation.extents.iter().position(|&owned| owned == extent) else { return false };
        let source = allocation.iter_slices().nth(index).expect("each extent has a slice");
        let Some(mut target) = self.0.arena.allocate(source.len(), tag) else { return false };
        target.write(0, source);
        self.0.extents.extend(allocation.extents.splice(index..=index, target.extents.drain(..)));
        true
    }
}
