//! The state's lock, and the wake-up of the threads that wait for work.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::state::DiskState;

#[derive(Default)]
pub(super) struct DriveSignals {
    pub(super) read_work: Condvar,
    pub(super) write_work: Condvar,
}

pub(super) struct SharedState {
    state: Mutex<DiskState>,
    pub(super) signals: Vec<DriveSignals>,
    /// Changes only under the lock.
    is_closed: AtomicBool,
}

/// Holds the state's lock. Its drop wakes a thread for each kind of work that is waiting, so no caller can forget to.
pub struct StateGuard<'a> {
    state: MutexGuard<'a, DiskState>,
    signals: &'a [DriveSignals],
}

impl SharedState {
    pub(super) fn new(state: DiskState) -> Self {
        let signals = state.get_config().drives.iter().map(|_| DriveSignals::default()).collect();
        Self { state: Mutex::new(state), signals, is_closed: false.into() }
    }

    pub(super) fn lock(&self) -> StateGuard<'_> {
        StateGuard { state: self.state.lock(), signals: &self.signals }
    }

    /// Calls `poll` after each wake-up by `signal`, until it returns a value or the tier is closed.
    pub(super) fn wait_for_work<T>(
        &self,
        signal: &Condvar,
        mut poll: impl FnMut(&mut DiskState) -> Option<T>,
    ) -> Option<T> {
        let mut guard = self.lock();
        while !self.is_closed.load(Ordering::Relaxed) {
            if let Some(work) = poll(&mut guard) {
                return Some(work);
            }
            signal.wait(&mut guard.state);
        }
        None
    }

    /// Overwrites every key, and ends each thread at its next wait.
    pub(super) fn close(&self) {
        let mut guard = self.lock();
        guard.close();
        self.is_closed.store(true, Ordering::Relaxed);
        for signals in &self.signals {
            signals.read_work.notify_all();
            signals.write_work.notify_all();
        }
    }
}

impl StateGuard<'_> {
    /// Lets the threads that wait for the lock run, between the steps of a long task.
    pub(super) fn yield_lock(&mut self) {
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
            if self.state.has_read_work(drive_index) {
                signals.read_work.notify_one();
            }
            if self.state.has_write_work(drive_index) {
                signals.write_work.notify_one();
            }
        }
    }
}
