//! Starts threads that take no signal away from the program that embeds them.
#![allow(unsafe_code, reason = "rustix cannot set the signal mask beside a C library")]

use std::io;
use std::mem::MaybeUninit;

/// The signals that concern the thread that gets them: faults, and the samples of a profiler.
const THREAD_SIGNALS: [libc::c_int; 8] = [
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGILL,
    libc::SIGPROF,
    libc::SIGSEGV,
    libc::SIGSYS,
    libc::SIGTRAP,
];

/// Blocks every other signal on this thread, and returns the previous mask.
///
/// The kernel delivers a signal for the process to any thread that does not block it, so such a thread would defeat
/// the program's `sigwait` or `signalfd`. Blocking `SIGPIPE` also makes a write to a closed socket only fail with
/// `EPIPE`: `splice` and the `writev` under TLS have no `MSG_NOSIGNAL`.
pub(crate) fn block_signals() -> libc::sigset_t {
    let (mut signals, mut previous_mask) = (MaybeUninit::uninit(), MaybeUninit::zeroed());
    // SAFETY: `sigfillset` initializes `signals` before the other calls read it, and zeros are a valid mask.
    unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        THREAD_SIGNALS.into_iter().for_each(|signal| _ = libc::sigdelset(signals.as_mut_ptr(), signal));
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), previous_mask.as_mut_ptr());
        previous_mask.assume_init()
    }
}

/// Runs `start` with all signals blocked but faults and a profiler's. A thread that it starts inherits that mask.
pub fn run_with_blocked_signals<T>(start: impl FnOnce() -> T) -> T {
    let previous_mask = block_signals();
    let result = start();
    // SAFETY: the call only reads `previous_mask`.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &previous_mask, std::ptr::null_mut()) };
    result
}

/// Starts a detached thread through [`run_with_blocked_signals`].
pub fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    run_with_blocked_signals(|| std::thread::Builder::new().name(name.to_owned()).spawn(run).map(drop))
}
