//! Copies to and from memory whose owner can take it back while the copying thread has no CPU time.
//!
//! On x86-64, each 256 bytes are copied in a *restartable sequence* (`rseq`) that begins with a test of the owner's
//! flag. The kernel sends a thread that it has interrupted in such a sequence back to the start. So once the flag is
//! set and [`interrupt_copies`] has returned, no copy executes a further access, wherever its thread has stopped.
//! Elsewhere, the owner must wait for the copy. `journal/bugs/preempted-copy.md` has the measurements.
#![allow(unsafe_code, reason = "inline assembly, and copies through raw pointers")]

#[cfg(target_arch = "x86_64")]
pub(crate) mod rseq;

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering};

#[cfg(all(target_arch = "x86_64", not(miri)))]
pub use rseq::{Interruption, enable_interruptions, interrupt_copies};

/// The bit of the owner's flag that ends all copies. The other bits are the owner's.
pub const REVOKED: u32 = 1 << 31;

/// One thread's right to copy until the flag has [`REVOKED`].
pub struct CopyPermit<'a> {
    pub(crate) flag: &'a AtomicU32,
    /// Where the kernel looks for this thread's current sequence.
    kernel_slot: Option<&'a Cell<u64>>,
    /// Takes the place of a missing `kernel_slot`.
    #[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "only sequences use it"))]
    private_slot: Cell<u64>,
}

impl<'a> CopyPermit<'a> {
    /// Returns the calling thread's permit.
    pub fn new(flag: &'a AtomicU32) -> Self {
        #[cfg(all(target_arch = "x86_64", not(miri)))]
        // SAFETY: a `Cell` is not `Sync`, so the permit stays on this thread.
        let kernel_slot = unsafe { rseq::find_sequence_slot() };
        #[cfg(not(all(target_arch = "x86_64", not(miri))))]
        let kernel_slot = None;
        Self { flag, kernel_slot, private_slot: Cell::new(0) }
    }

    /// Returns a permit that is never revoked.
    #[cfg(target_arch = "x86_64")]
    pub(crate) fn create_permanent() -> Self {
        static FLAG: AtomicU32 = AtomicU32::new(0);
        Self { flag: &FLAG, kernel_slot: None, private_slot: Cell::new(0) }
    }

    /// Whether [`interrupt_copies`] stops the copies of this permit.
    pub fn is_interruptible(&self) -> bool {
        self.kernel_slot.is_some()
    }

    /// If this is false after a copy, the copy is complete.
    pub fn is_revoked(&self) -> bool {
        // The copy's loads precede this one.
        std::sync::atomic::fence(Ordering::Acquire);
        self.flag.load(Ordering::Relaxed) & REVOKED != 0
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub(crate) fn get_slot(&self) -> *mut u64 {
        self.kernel_slot.unwrap_or(&self.private_slot).as_ptr()
    }

    /// Copies `byte_count` bytes, or a part of them if the permit is revoked.
    ///
    /// # Safety
    /// The ranges must be disjoint. They must be valid, and `destination` unused by other threads, until this
    /// returns. If the permit is interruptible, it is enough that the revocable range stays so until
    /// [`interrupt_copies`] has succeeded after the revocation, and its [`Interruption`] exists until this returns.
    pub unsafe fn copy(&self, destination: *mut u8, source: *const u8, byte_count: usize) {
        #[cfg(all(target_arch = "x86_64", not(miri)))]
        // SAFETY: the caller's contract.
        unsafe {
            rseq::copy_bytes(self, destination, source, byte_count);
        }
        #[cfg(not(all(target_arch = "x86_64", not(miri))))]
        if !self.is_revoked() {
            // SAFETY: the caller's contract.
            unsafe { std::ptr::copy_nonoverlapping(source, destination, byte_count) };
        }
    }

    /// Faults in the page of `address` for writing, and changes no byte.
    ///
    /// # Safety
    /// As for [`Self::copy`] to one byte.
    pub unsafe fn touch(&self, address: *mut u8) {
        // SAFETY: the caller's contract. An instruction that also writes takes one fault, and not first one for the load.
        unsafe {
            #[cfg(all(target_arch = "x86_64", not(miri)))]
            rseq::run_sequence!(self, ["or byte ptr [{address}], 0"], address = in(reg) address,);
            #[cfg(not(all(target_arch = "x86_64", not(miri))))]
            std::sync::atomic::AtomicU8::from_ptr(address)
                .fetch_or(std::hint::black_box(0), Ordering::Relaxed);
        }
    }
}

impl Drop for CopyPermit<'_> {
    fn drop(&mut self) {
        // The kernel would otherwise read the descriptor even after this library has been unloaded.
        self.kernel_slot.inspect(|slot| slot.set(0));
    }
}

/// No copy can be interrupted on this platform.
#[cfg(not(all(target_arch = "x86_64", not(miri))))]
pub enum Interruption {}

/// Has no effect on this platform.
#[cfg(not(all(target_arch = "x86_64", not(miri))))]
pub fn enable_interruptions() {}

/// Always fails on this platform.
#[cfg(not(all(target_arch = "x86_64", not(miri))))]
pub fn interrupt_copies() -> Option<Interruption> {
    None
}
