//! Restartable sequences on x86-64, for [`crate::revocable`]. They need Linux 5.10 and glibc 2.35.
#![allow(unsafe_code, reason = "inline assembly, and glibc's registration with the kernel")]
#![cfg_attr(miri, allow(dead_code, reason = "Miri cannot run assembly"))]

mod fault_filter;

use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, AtomicU32, Ordering};

use rustix::thread::{MembarrierCommand, membarrier};

use self::fault_filter::FaultFilter;
use crate::revocable::{CopyPermit, REVOKED};

/// The bytes that one sequence copies with vector instructions.
pub(crate) const GROUP_BYTES: usize = 256;
/// An arbitrary value that `r10` has in every sequence.
pub(crate) const SEQUENCE_MARK: u64 = 0x9e6b_76f3_c1d5_2a87;

/// The distance from the thread pointer to glibc's `struct rseq`, or 0 while that is unknown.
static AREA_OFFSET: AtomicIsize = AtomicIsize::new(0);

/// Executes the instructions unless the permit is revoked. They are repeated from the start after an interruption.
macro_rules! run_sequence {
    ($permit:expr, [$($instruction:expr),+], $($operands:tt)*) => {
        std::arch::asm!(
            // `struct rseq_cs`: version, flags, start, length, and the address for restarts.
            ".pushsection __rseq_cs, \"aw\"",
            ".balign 32",
            "2: .long 0, 0",
            ".quad 4f, 5f - 4f, 3f",
            ".popsection",
            // The kernel requires glibc's signature before that address. Here it is the operand of a `nop`.
            ".byte 0x0f, 0x1f, 0x80",
            ".long 0x53053053",
            "3: lea r11, [rip + 2b]",
            "mov [{slot}], r11",
            "4: test dword ptr [r9], {revoked}",
            "jnz 5f",
            $($instruction,)+
            "5:",
            slot = in(reg) $permit.get_slot(),
            revoked = const $crate::revocable::REVOKED as i32,
            $($operands)*
            in("r9") $permit.flag.as_ptr(),
            in("r10") $crate::revocable::rseq::SEQUENCE_MARK,
            out("r11") _,
            options(nostack),
        )
    };
}

/// Copies [`GROUP_BYTES`] in one sequence, with the instructions `$load` and `$store` on vectors of type `$vector`.
macro_rules! copy_group {
    ($permit:expr, $destination:expr, $source:expr, $vector:ty, $class:ident, $load:literal, $store:literal) => {
        $crate::revocable::rseq::run_sequence!(
            $permit,
            [
                ".set .Loffset, 0",
                ".rept {vector_count}",
                concat!($load, " {vector}, [{source} + .Loffset]"),
                concat!($store, " [{destination} + .Loffset], {vector}"),
                ".set .Loffset, .Loffset + {vector_bytes}",
                ".endr"
            ],
            vector_count = const $crate::revocable::rseq::GROUP_BYTES / size_of::<$vector>(),
            vector_bytes = const size_of::<$vector>(),
            source = in(reg) $source,
            destination = in(reg) $destination,
            vector = out($class) _,
        )
    };
}

pub(crate) use {copy_group, run_sequence};

/// # Safety
/// See [`CopyPermit::copy`].
pub(crate) unsafe fn copy_bytes(
    permit: &CopyPermit,
    destination: *mut u8,
    source: *const u8,
    byte_count: usize,
) {
    let tail_start = byte_count - byte_count % GROUP_BYTES;
    // SAFETY: the caller's contract. The registers of `rep movsb` hold its progress, so it continues after a restart.
    unsafe {
        for offset in (0..tail_start).step_by(GROUP_BYTES) {
            let (destination, source) = (destination.wrapping_add(offset), source.wrapping_add(offset));
            copy_group!(permit, destination, source, [u8; 16], xmm_reg, "movups", "movups");
        }
        if tail_start < byte_count {
            run_sequence!(
                permit,
                ["rep movsb"],
                inout("rdi") destination.wrapping_add(tail_start) => _,
                inout("rsi") source.wrapping_add(tail_start) => _,
                inout("rcx") byte_count - tail_start => _,
            );
        }
    }
}

/// Returns the field `rseq_cs` of the calling thread, if the kernel reads it.
///
/// # Safety
/// The reference must not outlive the thread.
pub(crate) unsafe fn find_sequence_slot<'a>() -> Option<&'a Cell<u64>> {
    let offset = Some(AREA_OFFSET.load(Ordering::Relaxed)).filter(|&offset| offset != 0)?;
    // SAFETY: the first word of the thread's control block is its address. glibc has a `struct rseq` at `offset` from
    // it, whose second `u32` is negative unless the thread is registered, and whose second `u64` is `rseq_cs`.
    unsafe {
        let thread_pointer: *const u8;
        std::arch::asm!("mov {}, fs:0", out(reg) thread_pointer, options(nostack, readonly, preserves_flags));
        let area = thread_pointer.wrapping_offset(offset);
        (area.cast::<i32>().add(1).read_volatile() >= 0).then(|| &*area.cast::<Cell<u64>>().add(1))
    }
}

/// Makes later permits interruptible, if the kernel and the C library allow it. The first call takes milliseconds.
pub fn enable_interruptions() {
    // SAFETY: the symbol is a constant `ptrdiff_t` of glibc. Older versions lack it, so it cannot be linked.
    let offset =
        unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_offset".as_ptr()).cast::<isize>().as_ref() };
    if let Some(&offset) = offset {
        AREA_OFFSET.store(offset, Ordering::Relaxed);
        _ = membarrier(MembarrierCommand::RegisterPrivateExpeditedRseq);
    }
}

/// Must exist until the interrupted copies have returned. A thread that has stopped in a page fault completes that
/// fault first, and would get a signal if the owner has unmapped the memory by then.
pub struct Interruption(#[allow(dead_code, reason = "only its drop matters")] FaultFilter);

/// Returns once no interruptible permit that is revoked accesses memory any more, without waiting for its thread.
/// After a failure, the copies may continue.
pub fn interrupt_copies() -> Option<Interruption> {
    // Restarts the running threads' sequences. The others are restarted before they run again.
    membarrier(MembarrierCommand::PrivateExpeditedRseq).ok()?;
    FaultFilter::install().map(Interruption)
}

/// Whether a signal's `context` is at the restart of a sequence whose permit is revoked. Async-signal-safe.
pub(crate) fn is_revoked_sequence(context: &libc::ucontext_t) -> bool {
    let [flag, mark, descriptor, address] = [libc::REG_R9, libc::REG_R10, libc::REG_R11, libc::REG_RIP]
        .map(|register| context.uc_mcontext.gregs[register as usize] as usize);
    if mark as u64 != SEQUENCE_MARK || descriptor % 32 != 0 {
        return false;
    }
    // SAFETY: the mark shows that the registers are those of a sequence, whose descriptor is static. If the thread is
    // at its restart address, the permit and its flag still exist.
    unsafe {
        *std::ptr::with_exposed_provenance::<usize>(descriptor).add(3) == address
            && (*std::ptr::with_exposed_provenance::<AtomicU32>(flag)).load(Ordering::Relaxed) & REVOKED != 0
    }
}
