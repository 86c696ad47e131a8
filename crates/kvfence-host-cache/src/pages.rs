//! Allocates and frees the memory of a file's range.
//!
//! The kernel holds the file's lock during both, and every write waits for it, so both go in short steps.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::{io, ptr};

use kvfence_net::pages::HUGE_PAGE_BYTES;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

const ALLOCATION_STEP_BYTES: usize = 256 << 10;
/// Linux 6.1 and later have it on all architectures, but `libc` does not define it for all.
const MADV_COLLAPSE: libc::c_int = 25;

/// Allocates `range`, which must consist of slots of `slot_bytes` that hold no data.
pub(crate) fn allocate_pages(file: &File, range: Range<usize>, slot_bytes: usize) -> io::Result<()> {
    let huge_pages = range.start.next_multiple_of(HUGE_PAGE_BYTES)..range.end - range.end % HUGE_PAGE_BYTES;
    // The kernel does not collapse a range without any page.
    for start in huge_pages.clone().step_by(HUGE_PAGE_BYTES) {
        fallocate(file, FallocateFlags::KEEP_SIZE, start as u64, 1)?;
    }
    if !huge_pages.is_empty() {
        _ = collapse_huge_pages(file, huge_pages);
    }
    for start in range.clone().step_by(ALLOCATION_STEP_BYTES) {
        let byte_count = ALLOCATION_STEP_BYTES.min(range.end - start);
        fallocate(file, FallocateFlags::KEEP_SIZE, start as u64, byte_count as u64)?;
    }
    // Pages that were never written count as holes, where the sweep would not find them after damage.
    range.step_by(slot_bytes).try_for_each(|start| file.write_all_at(&[0], start as u64))
}

/// Moves the aligned `range` into huge pages, from which reads are up to 2.5 times as fast.
///
/// Works on a tmpfs without the `huge` option too. The mapping exists only during the call and is never accessed.
#[allow(unsafe_code, reason = "MADV_COLLAPSE takes an address")]
pub(crate) fn collapse_huge_pages(file: &File, range: Range<usize>) -> io::Result<()> {
    // SAFETY: the file is mapped within a range that was reserved here. Neither is accessible, so neither can fault.
    unsafe {
        let (access, reserved_bytes) = (ProtFlags::empty(), range.len() + HUGE_PAGE_BYTES);
        let reserved = mmap_anonymous(ptr::null_mut(), reserved_bytes, access, MapFlags::PRIVATE)?;
        let aligned = reserved.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        if mmap(aligned, range.len(), access, MapFlags::SHARED | MapFlags::FIXED, file, range.start as u64)
            .is_ok()
        {
            libc::madvise(aligned, range.len(), MADV_COLLAPSE);
        }
        Ok(munmap(reserved, reserved_bytes)?)
    }
}

/// Frees the pages of the page-aligned `range`, which then read as zeros.
pub(crate) fn free_pages(file: &File, range: Range<usize>) -> io::Result<()> {
    let mut start = range.start;
    while start < range.end {
        let end = range.end.min((start + 1).next_multiple_of(HUGE_PAGE_BYTES));
        fallocate(
            file,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            start as u64,
            (end - start) as u64,
        )?;
        start = end;
    }
    Ok(())
}

/// Frees all pages of a sparse file of `file_bytes`.
pub(crate) fn free_file(file: &File, file_bytes: usize) -> io::Result<()> {
    let mut start = 0;
    while let Some(offset) = find_data(file, start).filter(|offset| *offset < file_bytes) {
        start = (offset + 1).next_multiple_of(HUGE_PAGE_BYTES);
        free_pages(file, offset..start)?;
    }
    // Pages that were allocated but never written count as holes.
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, file_bytes as u64)?)
}

/// Returns the first offset from `start` on that is not in a hole.
pub(crate) fn find_data(file: &File, start: usize) -> Option<usize> {
    seek(file, SeekFrom::Data(start as u64)).ok().map(|offset| offset as usize)
}
