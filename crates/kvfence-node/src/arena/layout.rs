//! The units in which the arena is divided.

/// The size and alignment of a page, equal to a transparent huge page.
pub const PAGE_BYTES: usize = 2 << 20;
/// The unit of allocation. It also bounds the number of blocks, and so the size of the index.
pub const GRANULE_BYTES: usize = 4096;
/// A tail above this size takes a whole page, so that it is sent by reference and not copied.
pub(super) const MAX_TAIL_BYTES: usize = PAGE_BYTES - PAGE_BYTES / 8;

/// Returns the arena bytes that an allocation of `byte_count` bytes occupies.
pub fn compute_footprint(byte_count: usize) -> usize {
    let is_padded = byte_count % PAGE_BYTES > MAX_TAIL_BYTES;
    byte_count.next_multiple_of(if is_padded { PAGE_BYTES } else { GRANULE_BYTES })
}
