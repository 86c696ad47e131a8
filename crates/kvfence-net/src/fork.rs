//! Tells a forked child from its ancestors, and keeps `fork` out of the C library's name lookups.
#![allow(unsafe_code, reason = "rustix has no fork handlers")]

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI32, AtomicU32};
use std::thread::sleep;
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;

use crate::sync::Mutex;

/// `fork` waits for a lookup until it is this old. An older one waits for the network, during which it holds no lock.
const MAX_LOOKUP_WAIT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_micros(100);

/// The number of forks between the registration of the handlers and this process.
static FORK_DEPTH: AtomicU32 = AtomicU32::new(0);
/// The number of this process's threads that are inside `fork`, plus its [`LookupPause`]s.
static RUNNING_FORK_COUNT: AtomicU32 = AtomicU32::new(0);
/// The id of each thread that has recently begun a lookup, with the time.
static LOOKUPS: ProcessCell<Mutex<Vec<(libc::pid_t, Instant)>>> = ProcessCell::new();

fn register_fork_handlers() {
    extern "C" fn prepare_fork() {
        RUNNING_FORK_COUNT.fetch_add(1, SeqCst);
        wait_for_lookups();
    }
    extern "C" fn resume_parent() {
        RUNNING_FORK_COUNT.fetch_sub(1, SeqCst);
    }
    extern "C" fn start_child() {
        RUNNING_FORK_COUNT.store(0, SeqCst);
        FORK_DEPTH.fetch_add(1, Relaxed);
    }
    extern "C" fn register() {
        // SAFETY: the handlers do not unwind, and the C library removes them if this library is unloaded.
        unsafe { libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(start_child)) };
    }
    // Unlike `Once`, this does not block a child that was forked during the registration.
    static CONTROL: AtomicI32 = AtomicI32::new(libc::PTHREAD_ONCE_INIT);
    // SAFETY: only this call accesses `CONTROL`.
    unsafe { libc::pthread_once(CONTROL.as_ptr(), register) };
}

/// Returns a number that is greater in each descendant by `fork`. It makes no system call.
pub fn get_fork_depth() -> u32 {
    register_fork_handlers();
    FORK_DEPTH.load(Relaxed)
}

/// Returns a value that is never 0, and that no descendant has. The process id alone returns once its process has
/// exited, and a raw `clone` runs no fork handler.
pub fn get_process_key() -> u64 {
    u64::from(get_fork_depth()) << 32 | u64::from(std::process::id())
}

/// A static value that each process creates for itself, because an inherited one may have locks that are held forever.
pub(crate) struct ProcessCell<T>(ArcSwapOption<(u64, Arc<T>)>);

impl<T> ProcessCell<T> {
    pub(crate) const fn new() -> Self {
        Self(ArcSwapOption::const_empty())
    }

    pub(crate) fn get_or_create(&self, create: impl Fn() -> Arc<T>) -> Arc<T> {
        let process_key = get_process_key();
        loop {
            let current = self.0.load_full();
            if let Some((_, value)) = current.as_deref().filter(|(key, _)| *key == process_key) {
                return value.clone();
            }
            self.0.compare_and_swap(&current, Some(Arc::new((process_key, create()))));
            // Dropping the parent's value could wake the parent's tasks.
            std::mem::forget(current);
        }
    }
}

/// Waits for the running forks, and makes later ones wait for the calling thread's exit, up to [`MAX_LOOKUP_WAIT`].
///
/// glibc does not reset the locks of `getaddrinfo` in a child, where every lookup would then block forever. It also
/// takes one of them when a thread that has made a lookup exits.
pub(crate) fn begin_lookup() {
    let lookups = LOOKUPS.get_or_create(Arc::default);
    loop {
        let mut lookups = lookups.lock();
        // Under the lock, so that a fork either shows here or finds the entry.
        if RUNNING_FORK_COUNT.load(SeqCst) == 0 {
            lookups.retain(|(_, started_at)| started_at.elapsed() < MAX_LOOKUP_WAIT);
            return lookups.push((rustix::thread::gettid().as_raw_nonzero().get(), Instant::now()));
        }
        drop(lookups);
        sleep(POLL_INTERVAL);
    }
}

/// Delays new lookups until it is dropped, as a running `fork` does. It has no effect in a forked child.
///
/// With it, a caller of `fork` can wait for the lookups before it takes a lock that it must hold during `fork`.
pub struct LookupPause {
    fork_depth: u32,
}

impl LookupPause {
    /// Starts the delay. It does not wait for the running lookups.
    pub fn begin() -> Self {
        let fork_depth = get_fork_depth();
        RUNNING_FORK_COUNT.fetch_add(1, SeqCst);
        Self { fork_depth }
    }
}

impl Drop for LookupPause {
    fn drop(&mut self) {
        if self.fork_depth == get_fork_depth() {
            RUNNING_FORK_COUNT.fetch_sub(1, SeqCst);
        }
    }
}

/// Returns whether another thread is in a lookup that is younger than `MAX_LOOKUP_WAIT`.
pub fn has_recent_lookup() -> bool {
    let (process_id, own_thread_id) = (std::process::id(), rustix::thread::gettid().as_raw_nonzero().get());
    let lookups = LOOKUPS.get_or_create(Arc::default).lock().clone();
    lookups.into_iter().any(|(thread_id, started_at)| {
        // SAFETY: the signal 0 only checks that the thread exists.
        let is_running = || unsafe { libc::syscall(libc::SYS_tgkill, process_id, thread_id, 0) } == 0;
        thread_id != own_thread_id && started_at.elapsed() < MAX_LOOKUP_WAIT && is_running()
    })
}

/// Waits for the recent lookups. The caller must delay new ones, with a [`LookupPause`] or from inside `fork`.
pub fn wait_for_lookups() {
    while has_recent_lookup() {
        sleep(POLL_INTERVAL);
    }
}
