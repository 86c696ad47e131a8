//! Bookkeeping of the arena's free memory. This module touches no block memory.
//!
//! A page is free, owned by one block, or shared. Shared pages hold the *tails* of blocks: what
//! remains after a block's whole pages. A tail can be split over any free ranges, so it fits
//! whenever enough bytes are free. A page is *dirty* while its free memory may hold a block's bytes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::layout::{GRANULE_BYTES, PAGE_BYTES, compute_footprint};

/// Most allocations have one extent, which then needs no heap memory.
pub(super) type Extents = SmallVec<[Extent; 1]>;

/// A range of the arena within one page. Both fields are multiples of [`GRANULE_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub(super) offset: usize,
    pub(super) length: usize,
}

impl Extent {
    fn span_page(page_index: usize) -> Self {
        Self { offset: page_index * PAGE_BYTES, length: PAGE_BYTES }
    }

    pub(super) fn page_index(self) -> usize {
        self.offset / PAGE_BYTES
    }

    fn first_granule(self) -> u16 {
        (self.offset % PAGE_BYTES / GRANULE_BYTES) as u16
    }

    fn end(self) -> usize {
        self.offset + self.length
    }
}

/// A shared page and its allocated extents, each with the tag that it was allocated under.
pub struct SharedPage {
    /// The page's index in the arena.
    pub index: usize,
    /// The allocated extents, in address order.
    pub extents: Vec<(Extent, u64)>,
}

/// An allocated extent of a shared page, in granules from the start of the page.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct TailExtent {
    tag: u64,
    first_granule: u16,
    granule_count: u16,
}

#[derive(Default)]
pub(super) struct Allocator {
    /// The free pages as (is dirty, index). Dirty ones are reused first, which saves their erasure.
    free_pages: BTreeSet<(bool, Reverse<usize>)>,
    dirty_flags: Vec<bool>,
    /// The free ranges of shared pages, as offset to length. Neighbours in one page are merged.
    free_ranges: BTreeMap<usize, usize>,
    /// The same ranges as (length, offset).
    free_ranges_by_length: BTreeSet<(usize, usize)>,
    free_range_bytes: usize,
    /// The allocated extents of each shared page, in address order.
    tail_extents: Vec<Vec<TailExtent>>,
    /// The allocated bytes of each shared page; zero for other pages.
    page_usage: Vec<usize>,
    /// The shared pages as (allocated bytes, index).
    pages_by_usage: BTreeSet<(usize, usize)>,
}

impl Allocator {
    pub(super) fn new(page_count: usize) -> Self {
        Self {
            free_pages: (0..page_count).map(|index| (false, Reverse(index))).collect(),
            dirty_flags: vec![false; page_count],
            tail_extents: vec![Vec::new(); page_count],
            page_usage: vec![0; page_count],
            ..Self::default()
        }
    }

    pub(super) fn free_bytes(&self) -> usize {
        self.free_pages.len() * PAGE_BYTES + self.free_range_bytes
    }

    /// Allocates the whole pages of `byte_count` bytes, then the tail.
    pub(super) fn allocate(&mut self, byte_count: usize, tag: u64) -> Option<Extents> {
        let footprint = compute_footprint(byte_count);
        let (page_count, mut tail_bytes) = (footprint / PAGE_BYTES, footprint % PAGE_BYTES);
        if page_count > self.free_pages.len() || footprint > self.free_bytes() {
            return None;
        }
        let mut extents = Extents::with_capacity(footprint.div_ceil(PAGE_BYTES));
        extents.extend((0..page_count).map(|_| self.pop_free_page()));
        while tail_bytes > 0 {
            // Best fit, else the largest range. A page becomes shared only if no range is free.
            let best_fit = self.free_ranges_by_length.range((tail_bytes, 0)..).next();
            let range = match best_fit.or(self.free_ranges_by_length.last()) {
                Some(&(length, offset)) => self.remove_free_range(Extent { offset, length }),
                None => self.pop_free_page(),
            };
            let extent = Extent { offset: range.offset, length: range.length.min(tail_bytes) };
            if extent != range {
                self.insert_free_range(Extent { offset: extent.end(), length: range.length - extent.length });
            }
            self.register_tail_extent(extent, tag);
            tail_bytes -= extent.length;
            extents.push(extent);
        }
        Some(extents)
    }

    /// Allocates every free range of a shared page, so that no other allocation lands in it.
    pub(super) fn allocate_rest_of_page(&mut self, page_index: usize, tag: u64) -> Extents {
        let page = Extent::span_page(page_index);
        let ranges = self.free_ranges.range(page.offset..page.end());
        let extents: Extents = ranges.map(|(&offset, &length)| Extent { offset, length }).collect();
        for &extent in &extents {
            self.remove_free_range(extent);
            self.register_tail_extent(extent, tag);
        }
        extents
    }

    pub(super) fn is_dirty(&self, page_index: usize) -> bool {
        self.dirty_flags[page_index]
    }

    /// Allocates the free memory of the first dirty page from `first_index` on, and marks the page clean.
    pub(super) fn allocate_dirty_memory(&mut self, first_index: usize) -> Option<(usize, Extents)> {
        let index = first_index + self.dirty_flags[first_index..].iter().position(|&is_dirty| is_dirty)?;
        self.dirty_flags[index] = false;
        match self.free_pages.remove(&(true, Reverse(index))) {
            true => Some((index, [Extent::span_page(index)].into())),
            false => Some((index, self.allocate_rest_of_page(index, 0))),
        }
    }

    /// `is_dirty` says whether `extent` may hold bytes other than zeros.
    pub(super) fn release(&mut self, extent: Extent, is_dirty: bool) {
        let page_index = extent.page_index();
        self.dirty_flags[page_index] = is_dirty || (extent.length < PAGE_BYTES && self.is_dirty(page_index));
        let mut range = extent;
        if self.unregister_tail_extent(extent) {
            let page = Extent::span_page(page_index);
            if let Some((&offset, &length)) = self.free_ranges.range(page.offset..range.offset).next_back()
                && offset + length == range.offset
            {
                self.remove_free_range(Extent { offset, length });
                range = Extent { offset, length: length + range.length };
            }
            if range.end() < page.end()
                && let Some(&length) = self.free_ranges.get(&range.end())
            {
                range.length += self.remove_free_range(Extent { offset: range.end(), length }).length;
            }
        }
        if range.length == PAGE_BYTES {
            self.free_pages.insert((self.is_dirty(page_index), Reverse(page_index)));
        } else {
            self.insert_free_range(range);
        }
    }

    /// Returns the shared page with the `rank`-th fewest allocated bytes, if its extents fit into
    /// the free ranges of the other shared pages.
    pub(super) fn find_sparse_page(&self, rank: usize) -> Option<SharedPage> {
        let &(_, index) =
            self.pages_by_usage.iter().nth(rank).filter(|_| self.free_range_bytes >= PAGE_BYTES)?;
        let extents = self.tail_extents[index].iter().map(|tail| {
            let offset = index * PAGE_BYTES + usize::from(tail.first_granule) * GRANULE_BYTES;
            (Extent { offset, length: usize::from(tail.granule_count) * GRANULE_BYTES }, tail.tag)
        });
        Some(SharedPage { index, extents: extents.collect() })
    }

    fn pop_free_page(&mut self) -> Extent {
        let (_, Reverse(index)) = self.free_pages.pop_last().expect("the caller has counted the free pages");
        Extent::span_page(index)
    }

    fn register_tail_extent(&mut self, extent: Extent, tag: u64) {
        let (first_granule, granule_count) = (extent.first_granule(), (extent.length / GRANULE_BYTES) as u16);
        let tails = &mut self.tail_extents[extent.page_index()];
        let index = tails.partition_point(|tail| tail.first_granule < first_granule);
        tails.insert(index, TailExtent { tag, first_granule, granule_count });
        self.set_page_usage(extent.page_index(), self.page_usage[extent.page_index()] + extent.length);
    }

    /// Returns whether `extent` was in a shared page.
    fn unregister_tail_extent(&mut self, extent: Extent) -> bool {
        let tails = &mut self.tail_extents[extent.page_index()];
        let Ok(index) = tails.binary_search_by_key(&extent.first_granule(), |tail| tail.first_granule) else {
            return false;
        };
        tails.remove(index);
        if tails.len() <= tails.capacity() / 4 {
            tails.shrink_to(tails.len() * 2);
        }
        self.set_page_usage(extent.page_index(), self.page_usage[extent.page_index()] - extent.length);
        true
    }

    fn set_page_usage(&mut self, page_index: usize, byte_count: usize) {
        let previous_bytes = std::mem::replace(&mut self.page_usage[page_index], byte_count);
        self.pages_by_usage.remove(&(previous_bytes, page_index));
        if byte_count > 0 {
            self.pages_by_usage.insert((byte_count, page_index));
        }
    }

    fn insert_free_range(&mut self, range: Extent) {
        self.free_ranges.insert(range.offset, range.length);
        self.free_ranges_by_length.insert((range.length, range.offset));
        self.free_range_bytes += range.length;
    }

    fn remove_free_range(&mut self, range: Extent) -> Extent {
        self.free_ranges.remove(&range.offset);
        self.free_ranges_by_length.remove(&(range.length, range.offset));
        self.free_range_bytes -= range.length;
        range
    }
}
