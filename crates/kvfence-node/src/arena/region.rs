//! The arena's memory mapping.
#![allow(unsafe_code, reason = "maps and prefaults the arena")]

use std::ffi::c_void;
use std::{io, ptr};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mlock, mmap_anonymous, munmap};

use super::layout::PAGE_BYTES;

/// The smallest page size of the kernel, which prefaulting falls back to without huge pages.
const BASE_PAGE_BYTES: usize = 4096;
/// A further prefault thread starts for each of these.
const PREFAULT_BYTES_PER_THREAD: usize = 64 << 20;

/// Private anonymous memory that is resident and aligned to [`PAGE_BYTES`].
pub(super) struct Region {
    mapping: *mut c_void,
    mapping_bytes: usize,
    base: *mut u8,
    discard_advice: Advice,
}

// SAFETY: a region only hands out addresses. `Allocation` makes the access to each range exclusive.
unsafe impl Send for Region {}
// SAFETY: as for `Send`.
unsafe impl Sync for Region {}

impl Region {
    /// Maps `byte_count` bytes, a positive multiple of [`PAGE_BYTES`], and faults them in.
    pub(super) fn map(byte_count: usize) -> io::Result<Self> {
        let mapping_bytes = byte_count + PAGE_BYTES;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so no existing mapping changes.
        let mapping =
            unsafe { mmap_anonymous(ptr::null_mut(), mapping_bytes, protection, MapFlags::PRIVATE)? };
        let base = mapping.cast::<u8>().map_addr(|address| address.next_multiple_of(PAGE_BYTES));
        // Core dumps leave the arena out because it holds tenants' data.
        for advice in [Advice::LinuxHugepage, Advice::LinuxDontDump] {
            // SAFETY: the range lies in the mapping, and neither advice changes its content.
            if let Err(error) = unsafe { madvise(base.cast(), byte_count, advice) } {
                tracing::warn!(?advice, %error, "madvise failed; the arena continues without the advice");
            }
        }
        // SAFETY: the range lies in the new mapping, which is zeroed and has no other reference.
        prefault(unsafe { std::slice::from_raw_parts_mut(base, byte_count) });
        Ok(Self { mapping, mapping_bytes, base, discard_advice: Advice::LinuxDontNeed })
    }

    /// Keeps the region out of swap, which would hold copies that no erasure reaches. Call it before the
    /// first write. It needs Linux 5.18 and a sufficient `RLIMIT_MEMLOCK`.
    pub(super) fn lock_pages(&mut self) -> io::Result<()> {
        // SAFETY: both ranges lie in the mapping, and `&mut self` excludes references to its content.
        unsafe {
            madvise(self.base.cast(), PAGE_BYTES, Advice::LinuxDontneedLocked)?;
            mlock(self.base.cast(), self.mapping_bytes - PAGE_BYTES)?;
        }
        self.discard_advice = Advice::LinuxDontneedLocked;
        Ok(())
    }

    /// Unmaps the page at `offset`. The next access faults in a new, zeroed one.
    ///
    /// # Safety
    /// `offset` must be the start of a page of this region, to which no reference exists.
    pub(super) unsafe fn discard_page(&self, offset: usize) -> io::Result<()> {
        // SAFETY: the range lies in the mapping, and the caller excludes references to its content.
        Ok(unsafe { madvise(self.get_address(offset).cast(), PAGE_BYTES, self.discard_advice) }?)
    }

    /// Returns the address of the byte at `offset`.
    pub(super) fn get_address(&self, offset: usize) -> *mut u8 {
        self.base.wrapping_add(offset)
    }
}

fn prefault(memory: &mut [u8]) {
    let thread_count =
        memory.len().div_ceil(PREFAULT_BYTES_PER_THREAD).min(kvfence_net::get_default_thread_count());
    let share_bytes = memory.len().div_ceil(thread_count).next_multiple_of(PAGE_BYTES);
    let shares = std::sync::Mutex::new(memory.chunks_mut(share_bytes));
    let take_share = || shares.lock().expect("no holder panics").next();
    let touch_shares = || {
        for byte in std::iter::from_fn(take_share).flat_map(|share| share.iter_mut().step_by(BASE_PAGE_BYTES))
        {
            // SAFETY: `byte` is a valid reference. The write is volatile so that it is kept.
            unsafe { ptr::write_volatile(byte, 0) };
        }
    };
    std::thread::scope(|scope| {
        // At the thread limit, the other threads take the remaining shares.
        (1..thread_count).for_each(|_| _ = std::thread::Builder::new().spawn_scoped(scope, touch_shares));
        touch_shares();
    });
}

impl Drop for Region {
    fn drop(&mut self) {
        // SAFETY: every `Allocation` keeps its arena alive, so no reference into the mapping is left.
        _ = unsafe { munmap(self.mapping, self.mapping_bytes) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_locked_page_can_be_discarded() {
        let mut region = Region::map(PAGE_BYTES).unwrap();
        region.lock_pages().unwrap();
        // SAFETY: the page is mapped, and only this test refers to it.
        unsafe {
            region.base.write_volatile(1);
            region.discard_page(0).unwrap();
            assert_eq!(region.base.read_volatile(), 0);
            // The kernel refuses to page out a locked range.
            assert_eq!(
                madvise(region.base.cast(), PAGE_BYTES, Advice::LinuxPageOut),
                Err(rustix::io::Errno::INVAL)
            );
        }
    }
}
