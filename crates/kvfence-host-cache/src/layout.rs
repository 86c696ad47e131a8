//! The positions of the arrays in a cache file. A file of zeros after its header is an empty cache.

use std::io;

use bytesize::ByteSize;

use crate::file::Header;
use crate::victims::count_tree_nodes;

pub(crate) const HEADER_BYTES: usize = 1024;
/// The words after the header that hold the file's [`Counter`](crate::table::Counter)s.
pub(crate) const COUNTER_COUNT: usize = 8;
pub(crate) const RECORD_WORDS: usize = 13;
/// One cache line. Buckets are a quarter full on average, so one insertion in a million finds no cell.
pub(crate) const BUCKET_CELLS: usize = 16;
/// The bits of a bucket cell that hold a slot index plus one.
pub(crate) const SLOT_BITS: u32 = 20;
const MAX_SLOT_COUNT: usize = (1 << SLOT_BITS) - 1;
/// An upper bound of the index bytes for each slot.
const INDEX_BYTES_PER_SLOT: usize = 8 + 8 + RECORD_WORDS * 8 + BUCKET_CELLS + 5;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub(crate) slot_count: usize,
    /// The block size in whole pages, so that each slot can be freed alone.
    pub(crate) slot_bytes: usize,
    pub(crate) bucket_count: usize,
    pub(crate) states_offset: usize,
    pub(crate) recheck_times_offset: usize,
    pub(crate) records_offset: usize,
    pub(crate) buckets_offset: usize,
    pub(crate) tree_offset: usize,
    pub(crate) data_offset: usize,
    pub(crate) file_bytes: usize,
}

impl Layout {
    pub(crate) fn compute(header: &Header) -> io::Result<Self> {
        let page_bytes = rustix::param::page_size();
        let slot_bytes = header.namespace.block_bytes.next_multiple_of(page_bytes);
        let usable_bytes = (header.capacity_bytes as usize).saturating_sub(2 * page_bytes);
        let slot_count = (usable_bytes / (slot_bytes + INDEX_BYTES_PER_SLOT)).min(MAX_SLOT_COUNT);
        if slot_count == 0 {
            let (capacity, block) = (ByteSize(header.capacity_bytes), ByteSize(slot_bytes as u64));
            return Err(io::Error::other(format!(
                "a cache of {capacity} has no room for a block of {block}"
            )));
        }
        let bucket_count = slot_count.div_ceil(4);
        let mut end = HEADER_BYTES + COUNTER_COUNT * 8;
        let mut append_array = |byte_count: usize| {
            let offset = end;
            end += byte_count.next_multiple_of(64);
            offset
        };
        let states_offset = append_array(slot_count * 8);
        let recheck_times_offset = append_array(slot_count * 8);
        let records_offset = append_array(slot_count * RECORD_WORDS * 8);
        let buckets_offset = append_array(bucket_count * BUCKET_CELLS * 4);
        let tree_offset = append_array(count_tree_nodes(slot_count) * 4);
        let data_offset = end.next_multiple_of(page_bytes);
        Ok(Self {
            slot_count,
            slot_bytes,
            bucket_count,
            states_offset,
            recheck_times_offset,
            records_offset,
            buckets_offset,
            tree_offset,
            data_offset,
            file_bytes: data_offset + slot_count * slot_bytes,
        })
    }

    pub(crate) fn get_slot_range(&self, slot: usize) -> std::ops::Range<usize> {
        let start = self.data_offset + slot * self.slot_bytes;
        start..start + self.slot_bytes
    }
}
