//! Ownership of arena memory, and what happens to its bytes when the ownership ends.
#![allow(unsafe_code, reason = "turns extents into slices")]

use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kvfence_net::copy::copy_streaming;

use super::allocator::{Extent, Extents};
use super::extent_list::ExtentList;
use super::layout::{PAGE_BYTES, compute_footprint};
use super::pool::Arena;

impl Arena {
    /// Allocates `byte_count` bytes, which still hold their previous content. Fails if too few bytes
    /// or too few whole pages are free. [`Self::find_sparse_page`] reports `tag` with the extents.
    pub fn allocate(self: &Arc<Self>, byte_count: usize, tag: u64) -> Option<Allocation> {
        let mut allocator = self.allocator.lock();
        let extents = allocator.allocate(byte_count, tag)?;
        let has_stale_bytes = extents.iter().any(|extent| allocator.is_dirty(extent.page_index()));
        Some(Allocation::new(self.clone(), extents, byte_count, has_stale_bytes))
    }

    /// Lets other threads run, which may be about to release memory.
    pub fn yield_to_releases(&self) {
        std::thread::yield_now();
    }

    /// Starts to empty a shared page. No further allocation lands in its free ranges.
    pub fn begin_evacuation(self: &Arc<Self>, page_index: usize) -> Evacuation {
        let extents = self.allocator.lock().allocate_rest_of_page(page_index, 0);
        Evacuation { arena: self.clone(), extents }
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

/// Exclusive ownership of arena memory, which is released on drop.
pub struct Allocation {
    arena: Arc<Arena>,
    extents: ExtentList,
    byte_count: u32,
    /// Whether a previous owner's bytes may remain.
    has_stale_bytes: bool,
    /// Whether the kernel may refer to the whole pages.
    is_shared: AtomicBool,
}

impl Allocation {
    fn new(arena: Arc<Arena>, extents: Extents, byte_count: usize, has_stale_bytes: bool) -> Self {
        let byte_count = byte_count.try_into().expect("an allocation has less than 4 GiB");
        Self { arena, extents: extents.into(), byte_count, has_stale_bytes, is_shared: false.into() }
    }

    /// The requested size.
    pub fn byte_count(&self) -> usize {
        self.byte_count as usize
    }

    /// Extends this allocation, which has only whole pages, by `other`.
    pub fn append(&mut self, mut other: Self) {
        assert!(Arc::ptr_eq(&self.arena, &other.arena), "the allocation belongs to another arena");
        assert!(self.byte_count().is_multiple_of(PAGE_BYTES), "the allocation has a tail");
        assert!(!*self.is_shared.get_mut() && !*other.is_shared.get_mut(), "the pages are shared");
        self.extents.edit_extents(|extents| extents.extend(other.extents.take_extents()));
        self.has_stale_bytes |= other.has_stale_bytes;
        self.byte_count += std::mem::take(&mut other.byte_count);
    }

    /// Whether `extent` is one of this allocation's extents.
    pub fn contains_extent(&self, extent: Extent) -> bool {
        self.extents.iter().any(|owned| owned == extent)
    }

    /// Returns the content in order: first the whole pages, then the pieces of the tail.
    pub fn iter_slices(&self) -> impl Iterator<Item = &[u8]> {
        // SAFETY: the ranges are initialized memory that this allocation owns. Writes need `&mut self`.
        self.iter_ranges().map(|(address, length)| unsafe { slice::from_raw_parts(address, length) })
    }

    /// Returns all of the memory in order, with the padding after the last byte. Each slice is aligned to a granule.
    ///
    /// # Panics
    /// If the pages are shared.
    pub fn iter_padded_slices_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        assert!(!*self.is_shared.get_mut(), "the allocation's pages are shared with the kernel");
        let region = &self.arena.region;
        // SAFETY: this allocation owns the extents, which are disjoint, and `&mut self` excludes other references to them.
        self.extents.iter().map(|extent| unsafe {
            slice::from_raw_parts_mut(region.get_address(extent.offset), extent.length)
        })
    }

    /// Permits sending the whole pages by reference, and returns their number. They are the first slices, and the
    /// last one can be shorter than a page.
    pub fn share_pages(&self) -> usize {
        self.is_shared.store(true, Ordering::Relaxed);
        self.count_pages()
    }

    /// Records that every byte has been written, and erases the padding after the last one.
    pub fn finish_writing(&mut self) {
        self.erase_stale_bytes(self.byte_count());
    }

    /// Erases what a previous owner has left behind the first `written_bytes`.
    pub fn erase_stale_bytes(&mut self, written_bytes: usize) {
        if std::mem::take(&mut self.has_stale_bytes) {
            self.erase_from(written_bytes);
        }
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
        assert!(offset + bytes.len() <= self.byte_count(), "the write ends after the allocation");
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

    fn count_pages(&self) -> usize {
        compute_footprint(self.byte_count()) / PAGE_BYTES
    }

    /// Writes zeros from `offset` to the end of the last extent.
    fn erase_from(&mut self, mut offset: usize) {
        for extent in self.extents.iter() {
            let start = offset.min(extent.length);
            // SAFETY: this allocation owns the extent, and `&mut self` excludes other references to it.
            unsafe {
                self.arena.region.get_address(extent.offset + start).write_bytes(0, extent.length - start)
            };
            offset -= start;
        }
    }

    /// Returns each extent's address and its length without the padding after the last byte.
    fn iter_ranges(&self) -> impl Iterator<Item = (*mut u8, usize)> {
        self.extents.iter().scan(self.byte_count(), |remaining_bytes, extent| {
            let length = extent.length.min(*remaining_bytes);
            *remaining_bytes -= length;
            Some((self.arena.region.get_address(extent.offset), length))
        })
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        let shared_count = if *self.is_shared.get_mut() { self.count_pages() } else { 0 };
        for page in self.extents.iter().take(shared_count) {
            // SAFETY: the first extents are whole pages of this allocation, and no slice outlives it.
            match unsafe { self.arena.region.discard_page(page.offset) } {
                Ok(()) => self.arena.allocator.lock().release(page, false),
                Err(error) => tracing::error!(%error, "cannot unmap a page; it stays out of use"),
            }
        }
        if shared_count > 0 {
            self.extents = Extents::from_iter(self.extents.iter().skip(shared_count)).into();
        }
        // Otherwise a series of aborted puts could keep the stale bytes from `erase_free_memory`.
        if self.has_stale_bytes {
            self.erase_from(0);
        }
        let mut allocator = self.arena.allocator.lock();
        self.extents.iter().for_each(|extent| allocator.release(extent, !self.has_stale_bytes));
    }
}

/// Holds the vacated parts of a shared page. Dropping it releases them.
pub struct Evacuation {
    arena: Arc<Arena>,
    extents: Extents,
}

impl Drop for Evacuation {
    fn drop(&mut self) {
        drop(Allocation::new(self.arena.clone(), std::mem::take(&mut self.extents), 0, true));
    }
}

impl Evacuation {
    /// Moves one tail `extent` of `allocation` to other pages. Returns `false`, and changes nothing,
    /// if `allocation` does not have the extent or no memory is free.
    pub fn move_extent(&mut self, allocation: &mut Allocation, extent: Extent, tag: u64) -> bool {
        assert!(Arc::ptr_eq(&self.arena, &allocation.arena), "the allocation belongs to another arena");
        let Some(index) = allocation.extents.iter().position(|owned| owned == extent) else { return false };
        let source = allocation.iter_slices().nth(index).expect("each extent has a slice");
        let Some(mut target) = self.arena.allocate(source.len(), tag) else { return false };
        target.write(0, source);
        target.finish_writing();
        self.extents.push(extent);
        allocation.extents.edit_extents(|extents| {
            extents.remove(index);
            extents.insert_many(index, target.extents.take_extents());
        });
        true
    }
}
