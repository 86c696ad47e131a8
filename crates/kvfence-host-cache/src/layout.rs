//! The positions of the arrays in a cache file. A file of zeros after its header is an empty cache.

use std::io;

use bytesize::ByteSize;
use kvfence_net::pages::HUGE_PAGE_BYTES;

use crate::record::RECORD_BYTES;
use crate::slot_format::SlotFormat;

pub(crate) const HEADER_BYTES: usize = 1024;
const RECORDS_OFFSET: usize = HEADER_BYTES + 64;
/// Buckets are a quarter full on average, so one insertion in a million finds no cell.
pub(crate) const BUCKET_CELLS: usize = 16;
pub(crate) const BUCKET_BYTES: usize = BUCKET_CELLS * 4;
/// The bits of a bucket cell that hold a slot index plus one.
pub(crate) const SLOT_BITS: u32 = 20;
const MAX_SLOT_COUNT: usize = (1 << SLOT_BITS) - 1;
const INDEX_BYTES_PER_SLOT: usize = RECORD_BYTES + BUCKET_BYTES / 4;

/// The mutable words after the header. Every format since version 2 has them.
#[derive(Clone, Copy)]
pub(crate) enum Counter {
    /// Slots from this index on have never been allocated.
    SlotLimit,
    SweepTime,
    /// The time of the last confirmation or insertion attempt.
    UseTime,
    /// When a client with at least the file's capacity was last attached.
    CapacityTime,
    /// For how many milliseconds consecutive sweeps have kept unconfirmed copies.
    UsedGraceTime,
    /// The time of the first sweep after `Timing::recheck_interval` without one.
    GraceStartTime,
}

impl Counter {
    pub(crate) fn get_offset(self) -> usize {
        HEADER_BYTES + self as usize * 8
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub(crate) slot_count: usize,
    /// The block size in whole pages, so that each slot can be freed alone.
    pub(crate) slot_bytes: usize,
    pub(crate) bucket_count: usize,
    pub(crate) buckets_offset: usize,
    descriptors_offset: usize,
    descriptor_bytes: usize,
    pub(crate) data_offset: usize,
    pub(crate) file_bytes: usize,
}

impl Layout {
    pub(crate) fn compute(format: SlotFormat, capacity_bytes: u64) -> io::Result<Self> {
        let page_bytes = rustix::param::page_size();
        let slot_bytes = format.block_bytes.next_multiple_of(page_bytes);
        let descriptor_bytes = format.get_descriptor_bytes();
        let usable_bytes = (capacity_bytes as usize).saturating_sub(2 * page_bytes);
        let slot_count =
            (usable_bytes / (slot_bytes + descriptor_bytes + INDEX_BYTES_PER_SLOT)).min(MAX_SLOT_COUNT);
        if slot_count == 0 {
            let (capacity, block) = (ByteSize(capacity_bytes), ByteSize(slot_bytes as u64));
            return Err(io::Error::other(format!(
                "a cache of {capacity} has no room for a block of {block}"
            )));
        }
        let bucket_count = slot_count.div_ceil(4);
        let buckets_offset = get_record_offset(slot_count).next_multiple_of(BUCKET_BYTES);
        let alignment = if slot_bytes >= HUGE_PAGE_BYTES { HUGE_PAGE_BYTES } else { page_bytes };
        let descriptors_offset = buckets_offset + bucket_count * BUCKET_BYTES;
        let data_offset = (descriptors_offset + slot_count * descriptor_bytes).next_multiple_of(alignment);
        let file_bytes = data_offset + slot_count * slot_bytes;
        Ok(Self {
            slot_count,
            slot_bytes,
            bucket_count,
            buckets_offset,
            descriptors_offset,
            descriptor_bytes,
            data_offset,
            file_bytes,
        })
    }

    pub(crate) fn get_descriptor_range(&self, slot: usize) -> std::ops::Range<usize> {
        let start = self.descriptors_offset + slot * self.descriptor_bytes;
        start..start + self.descriptor_bytes
    }

    pub(crate) fn get_slot_range(&self, slot: usize) -> std::ops::Range<usize> {
        let start = self.data_offset + slot * self.slot_bytes;
        start..start + self.slot_bytes
    }
}

pub(crate) fn get_record_offset(slot: usize) -> usize {
    RECORDS_OFFSET + slot * RECORD_BYTES
}
