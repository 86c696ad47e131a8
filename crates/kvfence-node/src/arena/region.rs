//! The arena's memory mapping.
#![allow(unsafe_code, reason = "maps and prefaults the arena")]

use std::ffi::c_void;
use std::ops::Range;
use std::{io, ptr};

use rustix::mm::{Advice, MapFlags, MlockFlags, ProtFlags, madvise, mlock_with, mmap_anonymous, munmap};

use super::layout::PAGE_BYTES;

/// The smallest page size of the kernel, which prefaulting falls back to without huge pages.
const BASE_PAGE_BYTES: usize = 4096;
/// The bytes that a prefault thread takes at once.
const PREFAULT_SHARE_BYTES: usize = 64 << 20;

/// Private anonymous memory that is aligned to [`PAGE_BYTES`].
pub(super) struct Region {
    mapping: *mut c_void,
    mapping_bytes: usize,
    base: *mut u8,
    discard_advice: Advice,
    /// Whether [`Self::populate`] has to fault the pages in.
    is_on_demand: bool,
}

// SAFETY: a region only hands out addresses. `Allocation` makes the access to each range exclusive.
unsafe impl Send for Region {}
// SAFETY: as for `Send`.
unsafe impl Sync for Region {}

impl Region {
    /// Maps `byte_count` bytes, a positive multiple of [`PAGE_BYTES`], and faults them in. With `is_on_demand` it
    /// leaves that to [`Self::populate`], if the kernel supports it.
    pub(super) fn map(byte_count: usize, is_on_demand: bool) -> io::Result<Self> {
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
        let mut region =
            Self { mapping, mapping_bytes, base, discard_advice: Advice::LinuxDontNeed, is_on_demand };
        region.is_on_demand = is_on_demand && region.populate_range(0..PAGE_BYTES).is_ok();
        if !region.is_on_demand {
            region.run_in_parallel(|range| {
                for offset in range.step_by(BASE_PAGE_BYTES) {
                    // SAFETY: the byte lies in the new mapping, which is zeroed. The write is volatile so that it is kept.
                    unsafe { ptr::write_volatile(region.get_address(offset), 0) };
                }
                Ok(())
            })?;
        }
        Ok(region)
    }

    /// Faults in the pages that [`Self::map`] has left out. It changes no byte.
    pub(super) fn populate(&self) -> io::Result<()> {
        if self.is_on_demand { self.run_in_parallel(|range| self.populate_range(range)) } else { Ok(()) }
    }

    /// Each call covers one page, because it blocks the process's other changes of its mappings.
    fn populate_range(&self, range: Range<usize>) -> io::Result<()> {
        range.step_by(PAGE_BYTES).try_for_each(|offset| {
            // SAFETY: the page lies in the mapping, and the advice does not change its content.
            let populate = || unsafe {
                madvise(self.get_address(offset).cast(), PAGE_BYTES, Advice::LinuxPopulateWrite)
            };
            Ok(rustix::io::retry_on_intr(populate)?)
        })
    }

    /// Passes each share of the region to `visit`, and returns the first error.
    fn run_in_parallel(&self, visit: impl Fn(Range<usize>) -> io::Result<()> + Sync) -> io::Result<()> {
        let byte_count = self.mapping_bytes - PAGE_BYTES;
        let thread_count =
            byte_count.div_ceil(PREFAULT_SHARE_BYTES).min(kvfence_net::get_default_thread_count());
        let starts = parking_lot::Mutex::new((0..byte_count).step_by(PREFAULT_SHARE_BYTES));
        let visit_shares = || {
            let mut starts = std::iter::from_fn(|| starts.lock().next());
            starts.try_for_each(|start| visit(start..byte_count.min(start + PREFAULT_SHARE_BYTES)))
        };
        std::thread::scope(|scope| {
            // At the thread limit, the other threads take the remaining shares.
            let spawn_thread = |_| std::thread::Builder::new().spawn_scoped(scope, visit_shares).ok();
            let threads = Vec::from_iter((1..thread_count).filter_map(spawn_thread));
            visit_shares()?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a prefault does not panic"))
        })
    }

    /// Keeps the region out of swap, which would hold copies that no erasure reaches. Call it before the
    /// first write. It needs Linux 5.18 and a sufficient `RLIMIT_MEMLOCK`.
    pub(super) fn lock_pages(&mut self) -> io::Result<()> {
        // SAFETY: both ranges lie in the mapping, and `&mut self` excludes references to its content.
        unsafe {
            madvise(self.base.cast(), PAGE_BYTES, Advice::LinuxDontneedLocked)?;
            let flags = if self.is_on_demand { MlockFlags::ONFAULT } else { MlockFlags::empty() };
            mlock_with(self.base.cast(), self.mapping_bytes - PAGE_BYTES, flags)?;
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
    fn populating_keeps_the_bytes_that_were_written_before() {
        let region = Region::map(2 * PREFAULT_SHARE_BYTES + PAGE_BYTES, true).unwrap();
        let address = region.get_address(2 * PREFAULT_SHARE_BYTES);
        // SAFETY: the byte is mapped, and only this test refers to it.
        unsafe {
            address.write_volatile(1);
            region.populate().unwrap();
            assert_eq!(address.read_volatile(), 1);
        }
    }

    #[test]
    fn a_locked_page_can_be_discarded() {
        let mut region = Region::map(PAGE_BYTES, false).unwrap();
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
