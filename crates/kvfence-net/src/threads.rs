//! Starts threads that take no signal away from the program that embeds them, and sets their time slice.
#![allow(unsafe_code, reason = "rustix cannot set the signal mask beside a C library, nor a time slice")]

use std::io;
use std::mem::MaybeUninit;

use crate::descriptors::{DescriptorGuard, Holder};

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
///
/// It unblocks `SIGSEGV` and `SIGBUS`, because a blocked fault of an interrupted copy would end the process.
pub(crate) fn block_signals() -> libc::sigset_t {
    let (mut signals, mut previous_mask) = (MaybeUninit::uninit(), MaybeUninit::zeroed());
    // SAFETY: `sigfillset` initializes `signals` before the other calls read it, and zeros are a valid mask.
    unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        THREAD_SIGNALS.into_iter().for_each(|signal| _ = libc::sigdelset(signals.as_mut_ptr(), signal));
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), previous_mask.as_mut_ptr());
        libc::sigemptyset(signals.as_mut_ptr());
        libc::sigaddset(signals.as_mut_ptr(), libc::SIGSEGV);
        libc::sigaddset(signals.as_mut_ptr(), libc::SIGBUS);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, signals.as_ptr(), std::ptr::null_mut());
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

/// Like [`spawn_thread`], for a thread that may own descriptors, and ends soon after the process's last client.
pub fn spawn_client_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let guard = DescriptorGuard::new(Holder::Thread);
    spawn_thread(name, move || {
        run();
        drop(guard);
    })
}

/// Asks the scheduler to run the calling thread promptly when it wakes on a busy machine, through the shortest time
/// slice. Its share of the CPU stays the same, and threads that it starts do not inherit the slice. This has no
/// effect before Linux 6.12, or on a thread with another scheduling policy than the default.
pub fn request_short_time_slice() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: 100_000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, within its stated size.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
