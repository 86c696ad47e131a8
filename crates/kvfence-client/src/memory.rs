//! The caller's memory. I/O threads reach it only through [`CallerMemory`], for one interruptible
//! copy at a time, and a call revokes that access before it reports its end. No system call gets its address to read
//! or write, because nothing can interrupt a thread that is preempted in one.
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kvfence_core::checksum::BlockHasher;
use kvfence_net::pages::{HUGE_PAGE_BYTES, is_resident, may_fault_huge_page, prepare_huge_page};
use kvfence_net::revocable::CopyPermit;

use crate::access::AccessControl;

/// A contiguous piece of the caller's memory.
#[derive(Clone, Copy, Debug)]
pub struct Segment {
    /// The first byte.
    pub address: *mut u8,
    /// The number of bytes.
    pub length: usize,
}

// SAFETY: a segment is only an address; whoever dereferences it argues for that access.
unsafe impl Send for Segment {}
// SAFETY: as for `Send`.
unsafe impl Sync for Segment {}

impl From<&[u8]> for Segment {
    fn from(bytes: &[u8]) -> Self {
        Self { address: bytes.as_ptr().cast_mut(), length: bytes.len() }
    }
}

impl From<&mut [u8]> for Segment {
    fn from(bytes: &mut [u8]) -> Self {
        Self { address: bytes.as_mut_ptr(), length: bytes.len() }
    }
}

/// Owned memory that a background store reads. Its segments are concatenated.
///
/// # Safety
/// The segments must stay readable and unchanged until the value is dropped or used again, also
/// if it is moved.
pub unsafe trait Source: Send + 'static {
    /// Returns the memory.
    fn get_segments(&self) -> Vec<Segment>;

    /// Returns the same memory. A value with millions of segments prepares this once.
    #[doc(hidden)]
    fn get_table(&self) -> SegmentTable {
        SegmentTable::from_iter(self.get_segments())
    }
}

/// Owned memory that a background restore writes. Its segments are concatenated.
///
/// # Safety
/// The segments must not overlap. They must stay writable, and unused by anything else, until the
/// value is dropped or used again, also if it is moved, which rules out the content of a `Box`:
///
/// ```compile_fail,E0277
/// fn require_destination(_: impl kvfence_client::Destination) {}
/// require_destination(Box::<[u8]>::default());
/// ```
pub unsafe trait Destination: Send + 'static {
    /// Returns the memory.
    fn get_segments_mut(&mut self) -> Vec<Segment>;

    /// See [`Source::get_table`].
    #[doc(hidden)]
    fn get_table_mut(&mut self) -> SegmentTable {
        SegmentTable::from_iter(self.get_segments_mut())
    }
}

// SAFETY: a vector owns its heap memory, and a move neither moves that nor invalidates pointers to it.
// A `Box` does invalidate them, so it implements neither trait.
unsafe impl Source for Vec<u8> {
    fn get_segments(&self) -> Vec<Segment> {
        vec![Segment::from(&self[..])]
    }
}

// SAFETY: as for `Source`.
unsafe impl Destination for Vec<u8> {
    fn get_segments_mut(&mut self) -> Vec<Segment> {
        vec![Segment::from(&mut self[..])]
    }
}

/// The concatenated segments that are not empty, each with the offset of its end. Clones share the list.
#[derive(Clone, Default)]
pub struct SegmentTable(Arc<Vec<(usize, Segment)>>);

impl FromIterator<Segment> for SegmentTable {
    fn from_iter<T: IntoIterator<Item = Segment>>(segments: T) -> Self {
        let (segments, mut byte_count) = (segments.into_iter(), 0usize);
        let mut entries = Vec::with_capacity(segments.size_hint().0);
        entries.extend(segments.filter(|segment| segment.length > 0).map(|segment| {
            byte_count = byte_count.saturating_add(segment.length);
            (byte_count, segment)
        }));
        Self(Arc::new(entries))
    }
}

impl SegmentTable {
    /// The total length, or `usize::MAX` if that overflows.
    pub fn byte_count(&self) -> usize {
        self.0.last().map_or(0, |(end, _)| *end)
    }

    /// Returns the parts of the segments that cover `range`.
    pub fn find_pieces(&self, range: Range<usize>) -> impl Iterator<Item = Segment> + Clone {
        let first = self.0.partition_point(|(end, _)| *end <= range.start);
        self.0[first..].iter().map_while(move |(end, segment)| {
            let start = end - segment.length;
            let piece = range.start.max(start)..range.end.min(*end);
            let address = segment.address.wrapping_add(piece.start - start);
            (!piece.is_empty()).then_some(Segment { address, length: piece.len() })
        })
    }
}

/// Revocable access to concatenated segments.
pub(crate) struct CallerMemory {
    segments: SegmentTable,
    pub(crate) access: AccessControl,
    /// The end addresses of huge pages that [`Self::prefault`] has handled, by page number modulo the length. Small
    /// blocks share a page, and each query of the kernel costs as much as copying one.
    prefaulted_pages: [AtomicUsize; 32],
}

impl CallerMemory {
    /// # Safety
    /// Until `access` is released, `segments` must meet the contract of [`Source`] if the
    /// call reads them, and that of [`Destination`] if it writes them.
    pub(crate) unsafe fn new(segments: impl IntoIterator<Item = Segment>) -> Self {
        // SAFETY: the caller's contract.
        unsafe { Self::from_table(SegmentTable::from_iter(segments)) }
    }

    /// # Safety
    /// As for [`Self::new`].
    pub(crate) unsafe fn from_table(segments: SegmentTable) -> Self {
        Self { segments, access: AccessControl::default(), prefaulted_pages: Default::default() }
    }

    pub(crate) fn create_empty() -> Self {
        // SAFETY: there is no segment.
        unsafe { Self::from_table(SegmentTable::default()) }
    }

    pub(crate) fn byte_count(&self) -> usize {
        self.segments.byte_count()
    }

    /// Faults in the huge pages under `range` of a restore's memory. Such a fault can take longer than
    /// the deadline's tolerance, so its slow part runs first on other memory, without access to this one.
    pub(crate) fn prefault(&self, range: Range<usize>) {
        for piece in self.segments.find_pieces(range) {
            let (start, last) = (piece.address.addr(), piece.address.addr() + piece.length - 1);
            for page_number in start / HUGE_PAGE_BYTES..=last / HUGE_PAGE_BYTES {
                let entry = &self.prefaulted_pages[page_number % self.prefaulted_pages.len()];
                let page_start = page_number * HUGE_PAGE_BYTES;
                if entry.load(Ordering::Relaxed) != page_start + HUGE_PAGE_BYTES {
                    self.prefault_page(piece.address.with_addr(page_start.max(start)));
                    entry.store(page_start + HUGE_PAGE_BYTES, Ordering::Relaxed);
                }
            }
        }
    }

    fn prefault_page(&self, address: *mut u8) {
        let page_address = address.addr() - address.addr() % rustix::param::page_size();
        if self.access.is_released() || is_resident(page_address) || !may_fault_huge_page(page_address) {
            return;
        }
        prepare_huge_page();
        let Some(guard) = self.access.acquire() else { return };
        // SAFETY: as in `write`. The byte keeps its value.
        unsafe { guard.permit.touch(address) };
    }

    /// Copies `source` to `offset` of a restore's memory and adds it to `hasher`. `false` if access is revoked.
    pub(crate) fn write(&self, offset: usize, source: &[u8], hasher: &mut BlockHasher) -> bool {
        self.copy_pieces(offset, source.len(), |permit, address, range| {
            // SAFETY: the contract of `new` holds until the release, which ends the permit's copies. A block has one
            // source at a time, and gets another only after that one has stopped, so no other thread writes this range.
            unsafe { permit.write_and_hash(address, &source[range], hasher) }
        })
    }

    /// Fills `destination` from `offset` of a store's memory and adds it to `hasher`. `false` if access is revoked.
    pub(crate) fn read(&self, offset: usize, destination: &mut [u8], hasher: &mut BlockHasher) -> bool {
        self.copy_pieces(offset, destination.len(), |permit, address, range| {
            // SAFETY: the contract of `new` holds until the release, which ends the permit's copies.
            unsafe { permit.read_and_hash(&mut destination[range], address, hasher) }
        })
    }

    /// Passes `copy` the address of each piece, and its range relative to `offset`. Returns whether all were copied.
    fn copy_pieces(
        &self,
        offset: usize,
        byte_count: usize,
        mut copy: impl FnMut(&CopyPermit, *mut u8, Range<usize>),
    ) -> bool {
        let Some(guard) = self.access.acquire() else { return false };
        let mut start = 0;
        for piece in self.segments.find_pieces(offset..offset + byte_count) {
            copy(&guard.permit, piece.address, start..start + piece.length);
            start += piece.length;
        }
        start == byte_count && !guard.permit.is_revoked()
    }
}

#[cfg(test)]
mod tests {
    use kvfence_core::checksum::Checksum;
    use kvfence_core::keys::BlockKey;

    use super::*;

    const KEY: BlockKey = BlockKey([7; 32]);

    #[test]
    fn prefault_makes_a_page_resident_and_keeps_its_bytes() {
        let mut buffer = vec![0u8; 64 << 20];
        let (offset, page_bytes) = (32 << 20, rustix::param::page_size());
        let is_resident = |address: usize| {
            let mut entry = [0; 8];
            let pagemap = std::fs::File::open("/proc/self/pagemap").unwrap();
            std::os::unix::fs::FileExt::read_exact_at(
                &pagemap,
                &mut entry,
                (address / page_bytes * 8) as u64,
            )
            .unwrap();
            u64::from_ne_bytes(entry) >> 63 == 1
        };
        buffer[0] = 9;
        let address = buffer.as_ptr().addr() + offset;
        // SAFETY: `buffer` is unused until its release.
        let memory = unsafe { CallerMemory::new([Segment::from(&mut buffer[..])]) };
        assert!(!is_resident(address));
        memory.prefault(0..1);
        memory.prefault(offset..offset + 1);
        assert!(is_resident(address));
        memory.access.revoke();
        memory.prefault(offset / 2..offset / 2 + 1);
        assert!(!is_resident(address - offset / 2));
        assert_eq!((buffer[0], buffer[offset]), (9, 0));
    }

    #[test]
    fn ranges_cross_segments_and_stop_after_revocation() {
        let mut buffers = [vec![0; 3], vec![], vec![0; 1], vec![0; 4]];
        // SAFETY: `buffers` is unused until its release.
        let memory =
            unsafe { CallerMemory::new(buffers.iter_mut().map(|buffer| Segment::from(&mut buffer[..]))) };
        let mut hasher = BlockHasher::new(&KEY);
        memory.write(1, &[1, 2, 3, 4, 5], &mut hasher);
        let mut copy = [9; 5];
        assert_eq!((memory.read(2, &mut copy, &mut BlockHasher::new(&KEY)), copy), (true, [2, 3, 4, 5, 0]));
        memory.access.revoke();
        memory.write(0, &[9; 8], &mut hasher);
        assert_eq!(hasher.finish(), Checksum::compute(&KEY, &[1, 2, 3, 4, 5]));
        assert!(!memory.read(0, &mut copy, &mut BlockHasher::new(&KEY)));
        assert_eq!(buffers.concat(), [0, 1, 2, 3, 4, 5, 0, 0]);
    }

    /// Meant for Miri, which checks the aliasing and data race rules.
    #[test]
    fn vector_can_move_while_another_thread_writes_it() {
        let mut buffer = vec![0; 64];
        // SAFETY: `buffer` is only moved until its release.
        let memory = unsafe { CallerMemory::new(buffer.get_segments_mut()) };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                (1..=20).for_each(|value| _ = memory.write(0, &[value; 64], &mut BlockHasher::new(&KEY)))
            });
            let moved = std::hint::black_box(buffer);
            std::thread::yield_now();
            memory.access.revoke();
            memory.access.wait_for_release(std::time::Duration::MAX);
            assert_eq!(moved, [moved[0]; 64]);
        });
    }
}
