//! Recovers from SIGBUS in cache files, which the kernel raises after a truncation, or when it cannot
//! allocate a page.
//!
//! The handler replaces the page by private zeros and marks the range as faulted. The access then
//! completes, and its caller reports a miss. Every other SIGBUS goes to the process's own handler.
#![allow(unsafe_code, reason = "a signal handler")]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::{mem, ptr};

use libc::{SA_SIGINFO, SIG_DFL, SIG_IGN, SIGBUS, sigaction, siginfo_t};

const MAX_RANGE_COUNT: usize = 8192;
/// Marks a handler address in [`PREVIOUS_HANDLER`] that takes `siginfo_t`. No user address has this bit.
const SIGINFO_BIT: usize = 1 << (usize::BITS - 1);

struct Range {
    start: AtomicUsize,
    end: AtomicUsize,
    has_faulted: AtomicBool,
}

static RANGES: [Range; MAX_RANGE_COUNT] = [const {
    Range { start: AtomicUsize::new(0), end: AtomicUsize::new(0), has_faulted: AtomicBool::new(false) }
}; MAX_RANGE_COUNT];
static PAGE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PREVIOUS_HANDLER: AtomicUsize = AtomicUsize::new(SIG_DFL);
static IS_FORWARDING: AtomicBool = AtomicBool::new(false);
static LAST_FORWARDED_ADDRESS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static IS_UNBLOCKED: Cell<bool> = const { Cell::new(false) };
}

/// An address range in which SIGBUS is recovered from, after [`install_handler`].
pub(crate) struct ProtectedRange(&'static Range);

impl ProtectedRange {
    /// Returns `None` if the process has too many ranges.
    ///
    /// # Safety
    /// Until the result is dropped, any page of the range may be replaced by zeros.
    pub(crate) unsafe fn register(start: usize, byte_count: usize) -> Option<Self> {
        PAGE_BYTES.store(rustix::param::page_size(), SeqCst);
        let range =
            RANGES.iter().find(|range| range.start.compare_exchange(0, start, SeqCst, SeqCst).is_ok())?;
        range.has_faulted.store(false, SeqCst);
        range.end.store(start + byte_count, SeqCst);
        Some(Self(range))
    }

    pub(crate) fn has_faulted(&self) -> bool {
        self.0.has_faulted.load(SeqCst)
    }
}

impl Drop for ProtectedRange {
    fn drop(&mut self) {
        self.0.end.store(0, SeqCst);
        self.0.start.store(0, SeqCst);
    }
}

/// Makes this module's handler the current one, and returns whether it is. Each operation on a cache
/// file calls this first, because programs install handlers at any time, as Python's `faulthandler` does.
pub(crate) fn install_handler() -> bool {
    let handler = handle_bus_error as *const () as usize;
    // SAFETY: zeros are valid for these C structures, and all pointers refer to locals.
    unsafe {
        if !IS_UNBLOCKED.replace(true) {
            // The kernel kills a process whose thread faults while it blocks the signal.
            let mut signals = mem::zeroed();
            libc::sigemptyset(&mut signals);
            libc::sigaddset(&mut signals, SIGBUS);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, ptr::null_mut());
        }
        let mut current: sigaction = mem::zeroed();
        if sigaction(SIGBUS, ptr::null(), &mut current) != 0 {
            return false;
        }
        if current.sa_sigaction == handler {
            return true;
        }
        let siginfo_bit = if current.sa_flags & SA_SIGINFO == 0 { 0 } else { SIGINFO_BIT };
        PREVIOUS_HANDLER.store(current.sa_sigaction | siginfo_bit, SeqCst);
        let mut action: sigaction = mem::zeroed();
        action.sa_sigaction = handler;
        action.sa_flags = SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER;
        sigaction(SIGBUS, &action, ptr::null_mut()) == 0
    }
}

extern "C" fn handle_bus_error(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. A positive code means a fault, which has an address.
    let address = unsafe { ((*info).si_code > 0).then(|| (*info).si_addr().addr()) };
    if !address.is_some_and(replace_page) {
        forward_signal(signal, info, context, address);
    }
}

/// Returns whether `address` is in a protected range and can now be accessed.
fn replace_page(address: usize) -> bool {
    let contains_address = |range: &&Range| {
        let start = range.start.load(SeqCst);
        // The second load detects a range that was registered anew between the loads.
        start != 0 && (start..range.end.load(SeqCst)).contains(&address) && range.start.load(SeqCst) == start
    };
    let Some(range) = RANGES.iter().find(contains_address) else { return false };
    range.has_faulted.store(true, SeqCst);
    let page_bytes = PAGE_BYTES.load(SeqCst);
    let page = ptr::without_provenance_mut(address & !(page_bytes - 1));
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    // SAFETY: `ProtectedRange::register` permits the replacement. `mmap` is a plain system call.
    unsafe {
        libc::mmap(page, page_bytes, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0) != libc::MAP_FAILED
    }
}

/// Calls the previous handler, or takes the default action if that handler does not resolve the fault.
fn forward_signal(signal: c_int, info: *mut siginfo_t, context: *mut c_void, address: Option<usize>) {
    let previous = PREVIOUS_HANDLER.load(SeqCst);
    let handler = previous & !SIGINFO_BIT;
    if handler == SIG_IGN && address.is_none() {
        return;
    }
    // The previous handler may itself forward to this one, or return to the faulting instruction.
    let is_repeated = IS_FORWARDING.swap(true, SeqCst)
        || address.is_some_and(|address| LAST_FORWARDED_ADDRESS.swap(address, SeqCst) == address);
    // SAFETY: `handler` came from `sigaction`, and `SIGINFO_BIT` tells its type.
    unsafe {
        if is_repeated || handler == SIG_DFL || handler == SIG_IGN {
            libc::signal(signal, SIG_DFL);
            libc::raise(signal);
        } else if previous & SIGINFO_BIT == 0 {
            mem::transmute::<usize, extern "C" fn(c_int)>(handler)(signal);
        } else {
            mem::transmute::<usize, extern "C" fn(c_int, *mut siginfo_t, *mut c_void)>(handler)(
                signal, info, context,
            );
        }
    }
    IS_FORWARDING.store(false, SeqCst);
}
