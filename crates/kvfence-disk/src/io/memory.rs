//! Memory for keys and plaintext.
#![allow(unsafe_code, reason = "maps anonymous memory")]

use std::ffi::c_void;
use std::ops::{Deref, DerefMut};
use std::{io, ptr, slice};

use rustix::mm::{Advice, MapFlags, MlockFlags, ProtFlags, madvise, mlock_with, mmap_anonymous, munmap};

/// Zeroed, page-aligned memory that is excluded from core dumps and never moves. A page is resident from its first
/// use.
pub struct SecretMemory {
    address: *mut c_void,
    byte_count: usize,
}

// SAFETY: the mapping has one owner, and every access goes through a reference to that owner.
unsafe impl Send for SecretMemory {}
// SAFETY: as for `Send`.
unsafe impl Sync for SecretMemory {}

impl SecretMemory {
    /// Maps `byte_count` bytes, which must be positive, in small pages.
    pub fn map(byte_count: usize) -> io::Result<Self> {
        Self::map_with_advice(byte_count, Advice::LinuxNoHugepage)
    }

    /// Like [`Self::map`], in huge pages if the kernel has them. Direct I/O pins each page separately.
    pub fn map_huge(byte_count: usize) -> io::Result<Self> {
        Self::map_with_advice(byte_count, Advice::LinuxHugepage)
    }

    fn map_with_advice(byte_count: usize, page_advice: Advice) -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so no existing mapping changes.
        let address = unsafe { mmap_anonymous(ptr::null_mut(), byte_count, protection, MapFlags::PRIVATE)? };
        let memory = Self { address, byte_count };
        // SAFETY: the range is the new mapping, and neither advice changes its content.
        unsafe {
            madvise(address, byte_count, Advice::LinuxDontDump)?;
            // A kernel without huge pages refuses the advice.
            _ = madvise(address, byte_count, page_advice);
        }
        Ok(memory)
    }

    /// Like [`Self::map_huge`], and keeps the memory out of swap, which would hold copies that no erasure reaches. A low
    /// `RLIMIT_MEMLOCK` is an error only if the host has swap.
    pub fn map_locked(byte_count: usize) -> io::Result<Self> {
        let memory = Self::map_huge(byte_count)?;
        // SAFETY: the range is the new mapping.
        match unsafe { mlock_with(memory.address, byte_count, MlockFlags::ONFAULT) } {
            Err(error) if has_swap() => {
                let message = format!(
                    "cannot lock {byte_count} bytes of keys; raise `ulimit -l` or turn swap off: {error}"
                );
                Err(io::Error::new(error.kind(), message))
            }
            _ => Ok(memory),
        }
    }
}

/// Whether the host has a swap area.
pub fn has_swap() -> bool {
    std::fs::read_to_string("/proc/swaps").is_ok_and(|table| table.lines().count() > 1)
}

impl Deref for SecretMemory {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the mapping is initialized and lives as long as `self`.
        unsafe { slice::from_raw_parts(self.address.cast(), self.byte_count) }
    }
}

impl DerefMut for SecretMemory {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `deref`, and `&mut self` excludes other references.
        unsafe { slice::from_raw_parts_mut(self.address.cast(), self.byte_count) }
    }
}

impl Drop for SecretMemory {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        _ = unsafe { munmap(self.address, self.byte_count) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_memory_is_locked_and_excluded_from_core_dumps() {
        let memory = SecretMemory::map_locked(4096).unwrap();
        let contains_memory = |line: &str| {
            let (start, end) = line.split(' ').next()?.split_once('-')?;
            let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
            Some(range.contains(&memory.address.addr()))
        };
        let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let mut lines = mappings.lines().skip_while(|line| contains_memory(line) != Some(true));
        let flags: Vec<_> = lines.find(|line| line.starts_with("VmFlags:")).unwrap().split(' ').collect();
        assert!(flags.contains(&"lo") && flags.contains(&"dd"), "{flags:?}");
    }
}
