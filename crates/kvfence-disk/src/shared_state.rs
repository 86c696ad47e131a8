//! The state's lock, and the wake-up of the threads that wait for work.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::block::TenantLimits;
use crate::state::DiskState;

/// Wakes idle threads one at a time. Each takes its work, and wakes the next only if some remains.
#[derive(Default)]
pub(crate) struct WorkSignal {
    condvar: Condvar,
    /// Whether a thread has been woken and has yet to look for work. It changes only under the state's lock.
    is_pending: AtomicBool,
}

impl WorkSignal {
    fn wake_thread(&self, has_work: impl FnOnce() -> bool) {
        if !self.is_pending.load(Ordering::Relaxed) && has_work() {
            self.is_pending.store(self.condvar.notify_one(), Ordering::Relaxed);
        }
    }
}

#[derive(Default)]
pub(crate) struct DriveSignals {
    pub(crate) read_work: WorkSignal,
    pub(crate) write_work: WorkSignal,
}

/// A [`DiskState`] with its lock. It starts no thread, so a simulation can use it too.
pub struct SharedState {
    state: Mutex<DiskState>,
    pub(crate) signals: Vec<DriveSignals>,
    /// Changes only under the lock.
    is_closed: AtomicBool,
}

/// Holds the state's lock. Its drop wakes a thread for each kind of work that is waiting, so no caller can forget to.
pub struct StateGuard<'a> {
    state: MutexGuard<'a, DiskState>,
    signals: &'a [DriveSignals],
}

impl From<DiskState> for Arc<SharedState> {
    fn from(state: DiskState) -> Self {
        let signals = state.get_config().drives.iter().map(|_| DriveSignals::default()).collect();
        Arc::new(SharedState { state: Mutex::new(state), signals, is_closed: false.into() })
    }
}

impl SharedState {
    /// Locks the state. Its holders do no I/O.
    pub fn lock(&self) -> StateGuard<'_> {
        StateGuard { state: self.state.lock(), signals: &self.signals }
    }

    /// Runs one pass of [`DiskState::run_maintenance`], and lets other threads run between its steps. `get_limits` runs
    /// under this lock, so it must not take the store's.
    pub fn run_maintenance(&self, get_limits: impl Fn(&str) -> TenantLimits) {
        let mut state = self.lock();
        while !state.run_maintenance(&get_limits) {
            state.yield_lock();
        }
    }

    /// Calls `poll` at once and `batch_delay` after each wake-up by `signal`, until it returns a value or the tier is closed.
    pub(crate) fn wait_for_work<T>(
        &self,
        signal: &WorkSignal,
        batch_delay: Duration,
        mut poll: impl FnMut(&mut DiskState) -> Option<T>,
    ) -> Option<T> {
        let mut guard = self.lock();
        while !self.is_closed.load(Ordering::Relaxed) {
            if let Some(work) = poll(&mut guard) {
                return Some(work);
            }
            signal.condvar.wait(&mut guard.state);
            if !batch_delay.is_zero() {
                MutexGuard::unlocked(&mut guard.state, || std::thread::sleep(batch_delay));
            }
            signal.is_pending.store(false, Ordering::Relaxed);
        }
        None
    }

    /// Overwrites every key, and ends each thread at its next wait.
    pub(crate) fn close(&self) {
        let mut guard = self.lock();
        guard.close();
        self.is_closed.store(true, Ordering::Relaxed);
        for signals in &self.signals {
            signals.read_work.condvar.notify_all();
            signals.write_work.condvar.notify_all();
        }
    }
}

impl StateGuard<'_> {
    /// Lets the threads that wait for the lock run, between the steps of a long task.
    pub(crate) fn yield_lock(&mut self) {
        MutexGuard::bump(&mut self.state);
    }
}

impl Deref for StateGuard<'_> {
    type Target = DiskState;

    fn deref(&self) -> &DiskState {
        &self.state
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut DiskState {
        &mut self.state
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        for (drive_index, signals) in self.signals.iter().enumerate() {
            signals.read_work.wake_thread(|| self.state.has_read_work(drive_index));
            signals.write_work.wake_thread(|| self.state.has_write_work(drive_index));
        }
    }
}
