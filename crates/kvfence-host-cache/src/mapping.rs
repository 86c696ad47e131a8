//! A shared mapping of a file that other processes change, and may truncate, at any time.
#![allow(unsafe_code, reason = "accesses shared memory")]

use std::fs::File;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{io, ptr, slice};

use kvfence_net::copy::{Piece, copy_streaming};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};

use crate::bus_error::ProtectedRange;

const PREFAULT_PIECE_BYTES: usize = 512 << 10;

/// Every access requires a preceding [`install_handler`](crate::bus_error::install_handler).
pub(crate) struct Mapping {
    address: *mut u8,
    byte_count: usize,
    protection: ManuallyDrop<ProtectedRange>,
}

// SAFETY: the memory is accessed only by atomics and by copies whose results are verified.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub(crate) fn create(file: &File, byte_count: usize) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, and all users of the range accept any content.
        unsafe {
            // Under `mlockall(MCL_FUTURE)`, an accessible mapping would allocate the whole file at once.
            let address = mmap(ptr::null_mut(), byte_count, ProtFlags::empty(), MapFlags::SHARED, file, 0)?;
            let Some(protection) = ProtectedRange::register(address.addr(), byte_count) else {
                _ = munmap(address, byte_count);
                return Err(io::Error::other("the process maps too many cache files"));
            };
            let mapping =
                Self { address: address.cast(), byte_count, protection: ManuallyDrop::new(protection) };
            _ = rustix::mm::munlock(address, byte_count);
            rustix::mm::mprotect(
                address,
                byte_count,
                rustix::mm::MprotectFlags::from_bits_retain(access.bits()),
            )?;
            _ = madvise(address, byte_count, Advice::LinuxDontDump);
            // Readahead on a disk would bring unallocated slots into memory.
            _ = madvise(address, byte_count, Advice::Random);
            Ok(mapping)
        }
    }

    /// Whether part of the mapping no longer refers to the file.
    pub(crate) fn has_faulted(&self) -> bool {
        self.protection.has_faulted()
    }

    fn get_pointer(&self, offset: usize, byte_count: usize) -> *mut u8 {
        assert!(
            offset <= self.byte_count && byte_count <= self.byte_count - offset,
            "range exceeds the mapping"
        );
        self.address.wrapping_add(offset)
    }

    pub(crate) fn get_u64_array(&self, offset: usize, count: usize) -> &[AtomicU64] {
        assert!(offset.is_multiple_of(8), "offset {offset} is not aligned");
        // SAFETY: the range is mapped and aligned, and any bits are valid.
        unsafe { slice::from_raw_parts(self.get_pointer(offset, count * 8).cast(), count) }
    }

    pub(crate) fn get_u32_array(&self, offset: usize, count: usize) -> &[AtomicU32] {
        assert!(offset.is_multiple_of(4), "offset {offset} is not aligned");
        // SAFETY: the range is mapped and aligned, and any bits are valid.
        unsafe { slice::from_raw_parts(self.get_pointer(offset, count * 4).cast(), count) }
    }

    /// A concurrent write gives the piece a mix of old and new bytes.
    pub(crate) fn get_piece(&self, offset: usize, byte_count: usize) -> Piece<'_> {
        // SAFETY: the range is mapped while `self` lives, and the handler replaces a page that the file has lost.
        unsafe { Piece::from_shared(self.get_pointer(offset, byte_count), byte_count) }
    }

    pub(crate) fn write(&self, offset: usize, source: &[u8]) {
        // SAFETY: the range is mapped. The slice is only stored to, so other writers cannot affect this process.
        let destination =
            unsafe { slice::from_raw_parts_mut(self.get_pointer(offset, source.len()), source.len()) };
        copy_streaming(destination, source);
    }

    pub(crate) fn write_zeros(&self, range: Range<usize>) {
        // SAFETY: the range is mapped.
        unsafe { self.get_pointer(range.start, range.len()).write_bytes(0, range.len()) };
    }

    /// Frees the pages of the page-aligned `range` in the file, which then read as zeros.
    pub(crate) fn punch_hole(&self, range: Range<usize>) -> io::Result<()> {
        self.advise(range, Advice::LinuxRemove)
    }

    /// Creates the page table entries of the page-aligned `range`, if the kernel supports that.
    pub(crate) fn prefault(&self, range: Range<usize>) {
        // Each call holds the lock of the address space, for which other threads' `mmap` waits.
        for start in range.clone().step_by(PREFAULT_PIECE_BYTES) {
            _ = self.advise(start..range.end.min(start + PREFAULT_PIECE_BYTES), Advice::LinuxPopulateRead);
        }
    }

    fn advise(&self, range: Range<usize>, advice: Advice) -> io::Result<()> {
        // SAFETY: the range is mapped, and all its users accept any content.
        Ok(unsafe { madvise(self.get_pointer(range.start, range.len()).cast(), range.len(), advice) }?)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping remains. The protection ends before the addresses can be reused.
        unsafe {
            ManuallyDrop::drop(&mut self.protection);
            _ = munmap(self.address.cast(), self.byte_count);
        }
    }
}
