//! Counts the threads that access a caller's memory, and reports when the last one has left after a revocation.

use std::sync::Condvar;
use std::time::Duration;

use crate::sync::Mutex;

#[derive(Default)]
struct AccessState {
    guard_count: usize,
    is_revoked: bool,
    waiter_count: usize,
    listeners: Vec<Box<dyn FnOnce() + Send>>,
}

impl AccessState {
    fn is_released(&self) -> bool {
        self.is_revoked && self.guard_count == 0
    }
}

/// The memory is *released* once access is revoked and no guard is left. Only `wait_for_release` waits for a guard,
/// so a thread that is preempted during a copy delays no other call.
#[derive(Default)]
pub(crate) struct AccessControl {
    state: Mutex<AccessState>,
    released: Condvar,
}

/// Delays the release while it exists.
pub(crate) struct AccessGuard<'a>(&'a AccessControl);

impl AccessControl {
    /// Returns `None` if access is revoked.
    pub(crate) fn acquire(&self) -> Option<AccessGuard<'_>> {
        let mut state = self.state.lock();
        (!state.is_revoked).then(|| {
            state.guard_count += 1;
            AccessGuard(self)
        })
    }

    /// Makes every later `acquire` fail.
    pub(crate) fn revoke(&self) {
        self.update(|state| state.is_revoked = true);
    }

    pub(crate) fn is_released(&self) -> bool {
        self.state.lock().is_released()
    }

    pub(crate) fn wait_for_release(&self, timeout: Duration) {
        self.state.lock().waiter_count += 1;
        self.state.wait_while(&self.released, timeout, |state| !state.is_released()).waiter_count -= 1;
    }

    /// Runs `listener` on the thread that causes the release, or at once after the release. It must not block.
    pub(crate) fn on_release(&self, listener: impl FnOnce() + Send + 'static) {
        self.update(|state| state.listeners.push(Box::new(listener)));
    }

    fn update(&self, change: impl FnOnce(&mut AccessState)) {
        let mut state = self.state.lock();
        change(&mut state);
        if state.is_released() {
            let (listeners, has_waiters) = (std::mem::take(&mut state.listeners), state.waiter_count > 0);
            drop(state);
            // A notification is a system call even without a waiter.
            if has_waiters {
                self.released.notify_all();
            }
            listeners.into_iter().for_each(|listener| listener());
        }
    }
}

impl Drop for AccessGuard<'_> {
    fn drop(&mut self) {
        self.0.update(|state| state.guard_count -= 1);
    }
}
