//! Lets the close of a process's last client wait until the library's threads have closed their descriptors.
//!
//! The application may then close all descriptors and reuse their numbers, which a later `close` would take from it.

use std::sync::{Arc, Condvar};
use std::time::Duration;

use crate::fork::ProcessCell;
use crate::sync::Mutex;

/// A name lookup can hang.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

static USAGE: ProcessCell<Usage> = ProcessCell::new();

/// Who keeps descriptors open.
#[derive(Clone, Copy)]
pub enum Holder {
    /// A handle that the application has not closed.
    Application,
    /// A thread that ends, or lets go of them, after the last such handle.
    Thread,
}

#[derive(Default)]
struct Usage {
    /// By [`Holder`].
    counts: Mutex<[usize; 2]>,
    changed: Condvar,
}

/// Counts as a [`Holder`] while it exists.
pub struct DescriptorGuard(Arc<Usage>, Holder);

impl DescriptorGuard {
    /// A thread's guard must be created before the thread, and dropped after its descriptors.
    pub fn new(holder: Holder) -> Self {
        let usage = USAGE.get_or_create(Arc::default);
        usage.counts.lock()[holder as usize] += 1;
        usage.changed.notify_all();
        Self(usage, holder)
    }
}

impl Drop for DescriptorGuard {
    fn drop(&mut self) {
        self.0.counts.lock()[self.1 as usize] -= 1;
        self.0.changed.notify_all();
    }
}

/// Waits, for at most a second, while only threads hold descriptors.
pub fn wait_for_descriptor_release() {
    let usage = USAGE.get_or_create(Arc::default);
    let is_waiting = |counts: &mut [usize; 2]| {
        counts[Holder::Application as usize] == 0 && counts[Holder::Thread as usize] > 0
    };
    drop(usage.counts.wait_while(&usage.changed, RELEASE_TIMEOUT, is_waiting));
}
