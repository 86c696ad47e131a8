//! The units of a drive and of a record.
//!
//! A record is a block's ciphertext, padded with zeros to whole sectors. It has no header. Each page is
//! encrypted by itself, with its index as the nonce. The first page's tag is in memory beside the key, and the
//! tags of further pages follow the ciphertext in a trailer of one sector.

use std::ops::Range;

use kvfence_core::limits::MAX_BLOCK_BYTES;
use serde::{Deserialize, Serialize};

/// The alignment of every offset, length and buffer address of a drive's I/O.
pub const SECTOR_BYTES: usize = 4096;
/// The unit of encryption. A page that is contiguous in the caller's memory is never copied.
pub const PAGE_BYTES: usize = 2 << 20;
/// The size of an AES-256 key.
pub const KEY_BYTES: usize = 32;
/// The size of an AES-GCM tag.
pub const TAG_BYTES: usize = 16;
/// The size of the largest block's record.
pub const MAX_RECORD_BYTES: usize = compute_record_bytes(MAX_BLOCK_BYTES);

/// The MiB above 256 holds trailers. Without it, a segment would have three records of 64 MiB and not four.
const MAX_SEGMENT_BYTES: u64 = 257 << 20;
/// Reclamation keeps up to three segments empty on average, so a drive's segments are halved until it has this many.
const PREFERRED_SEGMENT_COUNT: u64 = 60;
/// After this many halvings a segment still holds a block of 4 MiB.
const MAX_HALVING_COUNT: u32 = 6;
/// A drive that is too small for this many such segments is divided evenly.
const MIN_SEGMENT_COUNT: u64 = 16;

const _: () = assert!(MAX_BLOCK_BYTES / PAGE_BYTES * TAG_BYTES <= SECTOR_BYTES);

/// Returns the bytes that a block of `block_bytes` occupies on a drive.
pub const fn compute_record_bytes(block_bytes: usize) -> usize {
    block_bytes.next_multiple_of(SECTOR_BYTES) + if block_bytes > PAGE_BYTES { SECTOR_BYTES } else { 0 }
}

/// Returns the part of a record that is written with a page, if it has that page. The last part includes the padding and
/// the trailer.
pub fn locate_page(record_bytes: usize, page_index: usize) -> Option<Range<usize>> {
    let page_count = record_bytes.saturating_sub(SECTOR_BYTES).div_ceil(PAGE_BYTES).max(1);
    let end = if page_index + 1 == page_count { record_bytes } else { (page_index + 1) * PAGE_BYTES };
    (page_index < page_count).then_some(page_index * PAGE_BYTES..end)
}

/// How a drive is divided into segments, the units of reclamation. No record spans two of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveLayout {
    /// The size of each segment, a multiple of [`SECTOR_BYTES`].
    pub segment_bytes: u64,
    /// The number of segments.
    pub segment_count: u32,
}

impl DriveLayout {
    /// Divides at most `drive_bytes` into segments of 257 MiB, or into smaller ones.
    pub fn from_size(drive_bytes: u64) -> Self {
        let sector_count = drive_bytes / MIN_SEGMENT_COUNT / SECTOR_BYTES as u64;
        let halving_count = (0..MAX_HALVING_COUNT)
            .take_while(|count| drive_bytes / (MAX_SEGMENT_BYTES >> count) < PREFERRED_SEGMENT_COUNT)
            .count();
        let segment_bytes =
            (sector_count.max(1) * SECTOR_BYTES as u64).min(MAX_SEGMENT_BYTES >> halving_count);
        Self { segment_bytes, segment_count: (drive_bytes / segment_bytes).try_into().unwrap_or(u32::MAX) }
    }

    /// Returns the size of all segments.
    pub fn count_bytes(&self) -> u64 {
        self.segment_bytes.saturating_mul(self.segment_count.into())
    }
}
