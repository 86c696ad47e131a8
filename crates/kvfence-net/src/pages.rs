//! Makes the first write to a huge page fast, without touching that page.
//!
//! The slow part of such a fault is finding the memory: the kernel may compact, and a virtual
//! machine's host may have to back it. A page that was just freed needs neither, and the kernel
//! hands it out first on the same CPU. `journal/data-path.md` has the measurements.
#![allow(unsafe_code, reason = "maps a private page and queries residency")]

use std::ffi::c_void;
use std::ptr;

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

/// The size and alignment of a transparent huge page.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The smallest base page of any supported processor.
const MIN_PAGE_BYTES: usize = 4096;
/// Two huge pages. With one, about one fault in 200 still got another page.
const SPARE_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// Contains the aligned spare pages wherever the kernel puts it.
const MAPPING_BYTES: usize = SPARE_BYTES + HUGE_PAGE_BYTES;

/// Address space that holds memory only during [`prepare_huge_page`].
struct SpareMapping(*mut c_void);

thread_local! {
    static SPARE_MAPPING: Option<SpareMapping> = SpareMapping::create();
}

impl SpareMapping {
    fn create() -> Option<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so no existing mapping changes.
        let address =
            unsafe { mmap_anonymous(ptr::null_mut(), MAPPING_BYTES, protection, MapFlags::PRIVATE) };
        let mapping = Self(address.ok()?);
        // SAFETY: the range is the new mapping, and the advice does not change its content.
        unsafe { madvise(mapping.0, MAPPING_BYTES, Advice::LinuxHugepage) }.ok()?;
        Some(mapping)
    }
}

impl Drop for SpareMapping {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping exists.
        _ = unsafe { munmap(self.0, MAPPING_BYTES) };
    }
}

/// Allocates and frees huge pages, one of which this thread's next huge page fault then most likely gets.
pub fn prepare_huge_page() {
    SPARE_MAPPING.with(|mapping| {
        let Some(SpareMapping(address)) = mapping else { return };
        let pages = address.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        // SAFETY: the pages lie in the mapping, which only this function uses, on this thread.
        unsafe {
            for offset in (0..SPARE_BYTES).step_by(HUGE_PAGE_BYTES) {
                pages.cast::<u8>().add(offset).write_volatile(1);
            }
            _ = madvise(pages, SPARE_BYTES, Advice::LinuxDontNeed);
        }
    });
}

/// Whether the base page at the aligned `page_address` is in memory. The page is not accessed.
pub fn is_resident(page_address: usize) -> bool {
    let mut state = 0u8;
    // SAFETY: the kernel checks the address, and writes one byte to `state` for the one page.
    unsafe {
        libc::mincore(ptr::without_provenance_mut(page_address), 1, &raw mut state) == 0 && state & 1 == 1
    }
}

/// Whether the first write to `address` can fault in a huge page. It cannot if a part of that huge page
/// is unmapped or already in memory. No page is accessed.
pub fn may_fault_huge_page(address: usize) -> bool {
    let mut states = [0u8; HUGE_PAGE_BYTES / MIN_PAGE_BYTES];
    let start = ptr::without_provenance_mut(address - address % HUGE_PAGE_BYTES);
    // SAFETY: the kernel checks the range, and writes one byte to `states` for each of its base pages.
    let is_mapped = unsafe { libc::mincore(start, HUGE_PAGE_BYTES, states.as_mut_ptr()) == 0 };
    is_mapped && states.iter().all(|state| state & 1 == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_write_in_a_huge_page_range_may_fault_a_huge_page() {
        let mapping = SpareMapping::create().unwrap();
        // SAFETY: the range is the test's own mapping.
        unsafe { madvise(mapping.0, MAPPING_BYTES, Advice::LinuxNoHugepage) }.unwrap();
        let first_page = mapping.0.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        let last_address = first_page.addr() + HUGE_PAGE_BYTES - rustix::param::page_size();
        assert!(may_fault_huge_page(last_address));
        // SAFETY: the page lies in the mapping.
        unsafe { first_page.cast::<u8>().write_volatile(1) };
        assert!(!is_resident(last_address) && !may_fault_huge_page(last_address));
        assert!(may_fault_huge_page(first_page.addr() + HUGE_PAGE_BYTES));
    }
}
