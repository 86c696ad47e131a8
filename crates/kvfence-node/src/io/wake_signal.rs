//! Lets a task wait for a [`Waker`](std::task::Waker) other than its own.

use std::sync::Arc;
use std::task::Wake;

use tokio::sync::Notify;

/// A wake without a waiter is kept for the next one.
#[derive(Default)]
pub(crate) struct WakeSignal(Notify);

impl WakeSignal {
    pub(crate) fn wait_for_wake(&self) -> impl Future<Output = ()> {
        self.0.notified()
    }
}

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}
