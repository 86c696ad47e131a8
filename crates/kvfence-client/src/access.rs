//! Counts the threads that access a caller's memory, and reports when none can do so any more after a revocation.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use kvfence_net::revocable::{CopyPermit, Interruption, REVOKED, interrupt_copies};
use rustix::thread::futex;

use crate::event_time::EventTime;
use crate::sync::Mutex;

/// The remaining guards no longer access the memory.
const INTERRUPTED: u32 = 1 << 30;
/// Some guard could not be interrupted.
const UNINTERRUPTIBLE: u32 = 1 << 29;
const HAS_WAITER: u32 = 1 << 28;
const HAS_LISTENER: u32 = 1 << 27;
const GUARD_COUNT_MASK: u32 = HAS_LISTENER - 1;

fn is_released(state: u32) -> bool {
    state & REVOKED != 0 && (state & GUARD_COUNT_MASK == 0 || state & INTERRUPTED != 0)
}

/// The memory is *released* once access is revoked, and each guard is dropped or interrupted. A guard takes no lock
/// before the release, so a thread that is preempted during a copy delays no other one.
#[derive(Default)]
pub(crate) struct AccessControl {
    /// The flags and the number of guards.
    state: AtomicU32,
    pub(crate) release_time: EventTime,
    listeners: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
    /// Dropped with the last guard.
    interruptions: Mutex<Vec<Interruption>>,
}

/// Delays the release until it is dropped or interrupted.
pub(crate) struct AccessGuard<'a> {
    control: &'a AccessControl,
    /// The only way to the memory.
    pub(crate) permit: CopyPermit<'a>,
}

impl AccessControl {
    /// Returns `None` if access is revoked.
    pub(crate) fn acquire(&self) -> Option<AccessGuard<'_>> {
        let permit = CopyPermit::new(&self.state);
        let flags = if permit.is_interruptible() { 0 } else { UNINTERRUPTIBLE };
        let add_guard = |state| (state & REVOKED == 0).then(|| (state + 1) | flags);
        self.state.fetch_update(Ordering::AcqRel, Ordering::Acquire, add_guard).ok()?;
        Some(AccessGuard { control: self, permit })
    }

    /// Returns a guard like those of a platform without interruptions.
    #[cfg(test)]
    pub(crate) fn acquire_uninterruptible(&self) -> Option<AccessGuard<'_>> {
        self.set_flag(UNINTERRUPTIBLE);
        self.acquire()
    }

    /// Makes every later `acquire` fail, and the running copies end early. Returns whether the memory is released.
    pub(crate) fn revoke(&self) -> bool {
        self.report_release(self.set_flag(REVOKED))
    }

    /// Like [`Self::revoke`], and releases the memory without the remaining guards' threads if the platform can.
    pub(crate) fn interrupt(&self) -> bool {
        if self.revoke() {
            return true;
        }
        let is_interruptible = self.state.load(Ordering::Acquire) & UNINTERRUPTIBLE == 0;
        let Some(interruption) = is_interruptible.then(interrupt_copies).flatten() else { return false };
        self.interruptions.lock().push(interruption);
        let state = self.set_flag(INTERRUPTED);
        self.report_release(state);
        self.end_interruptions(state);
        true
    }

    pub(crate) fn is_released(&self) -> bool {
        is_released(self.state.load(Ordering::Acquire))
    }

    pub(crate) fn wait_for_release(&self, timeout: Duration) {
        let started_at = Instant::now();
        while !self.is_released() {
            let Some(remaining) = timeout.checked_sub(started_at.elapsed()).filter(|time| !time.is_zero())
            else {
                return;
            };
            let state = self.set_flag(HAS_WAITER);
            if !is_released(state) {
                _ = futex::wait(
                    &self.state,
                    futex::Flags::PRIVATE,
                    state,
                    remaining.try_into().ok().as_ref(),
                );
            }
        }
    }

    /// Runs `listener` on a thread that causes or sees the release, or at once after the release. It must not block.
    pub(crate) fn on_release(&self, listener: impl FnOnce() + Send + 'static) {
        self.listeners.lock().push(Box::new(listener));
        self.report_release(self.set_flag(HAS_LISTENER));
    }

    /// Returns the new state.
    fn set_flag(&self, flag: u32) -> u32 {
        self.state.fetch_or(flag, Ordering::AcqRel) | flag
    }

    /// Wakes the waiters and runs the listeners if `state` is released, and returns whether it is. Each thread that
    /// revokes repeats this, because the one that caused the release may be preempted.
    fn report_release(&self, state: u32) -> bool {
        if is_released(state) {
            self.release_time.record();
            if state & HAS_WAITER != 0 {
                _ = futex::wake(&self.state, futex::Flags::PRIVATE, i32::MAX as u32);
                self.state.fetch_and(!HAS_WAITER, Ordering::AcqRel);
            }
            if state & HAS_LISTENER != 0 {
                let listeners = std::mem::take(&mut *self.listeners.lock());
                listeners.into_iter().for_each(|listener| listener());
            }
        }
        is_released(state)
    }

    fn end_interruptions(&self, state: u32) {
        if state & INTERRUPTED != 0 && state & GUARD_COUNT_MASK == 0 {
            let interruptions = std::mem::take(&mut *self.interruptions.lock());
            drop(interruptions);
        }
    }
}

impl Drop for AccessGuard<'_> {
    fn drop(&mut self) {
        let state = self.control.state.fetch_sub(1, Ordering::AcqRel) - 1;
        self.control.report_release(state);
        self.control.end_interruptions(state);
    }
}
