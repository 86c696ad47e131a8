//! Handles of calls that run in the background.

use std::future::{Future, IntoFuture};
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use crate::call::CallState;
use crate::config::Runtime;
use crate::outcome::{Outcome, Reason};

/// Observes and cancels a call, from any thread.
#[derive(Clone)]
pub struct Call(pub(crate) Arc<CallState>);

impl Call {
    /// Whether the call has ended. Then the client no longer touches its memory.
    pub fn is_done(&self) -> bool {
        self.0.is_done()
    }

    /// Ends the call. When this returns, the client no longer touches its memory.
    pub fn cancel(&self) {
        self.0.finish(Reason::Cancelled);
    }

    /// Blocks until the call ends, which is at its deadline at the latest.
    pub fn wait(&self) -> Outcome {
        self.0.wait_until(self.0.deadline).expect("a call has an outcome at its deadline")
    }

    /// Like [`Self::wait`], but returns `None` if the call is still running after `timeout`.
    pub fn wait_timeout(&self, timeout: Duration) -> Option<Outcome> {
        self.0.wait_until(Instant::now().checked_add(timeout).unwrap_or(self.0.deadline))
    }

    /// Runs `callback` when the call ends, on the thread that ends it, or at once if it has ended.
    /// The callback must not block.
    pub fn on_done(&self, callback: impl FnOnce() + Send + 'static) {
        self.0.add_callback(callback);
    }

    /// Ends the call at its deadline, even if no thread waits for it.
    pub(crate) fn start_deadline_timer(&self, runtime: &Runtime) {
        let (call, timer_runtime) = (self.clone(), runtime.clone());
        runtime.timers().spawn(async move {
            if tokio::time::timeout_at(call.0.deadline.into(), call.wait_async()).await.is_err() {
                call.0.finish(Reason::Deadline);
            }
            // The timer keeps its thread alive even if the client is dropped first.
            drop(timer_runtime);
        });
    }

    /// Completes when the call ends.
    fn wait_async(&self) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel::<()>();
        self.on_done(move || drop(sender));
        async { _ = receiver.await }
    }
}

/// Cancels a call on every path out of the scope that lends it memory.
pub(crate) struct CancelOnDrop(pub(crate) Call);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

/// A running call that owns its buffer. It can be awaited on any executor. Dropping it cancels the call.
#[must_use = "dropping a pending call cancels it"]
pub struct Pending<B> {
    // Fields drop in order: the call lets go of the memory before the buffer is freed.
    pub(crate) guard: CancelOnDrop,
    pub(crate) buffer: B,
}

impl<B> Pending<B> {
    /// The call's handle.
    pub fn call(&self) -> &Call {
        &self.guard.0
    }

    /// Blocks until the call ends, and returns the buffer.
    pub fn finish(self) -> (Outcome, B) {
        (self.call().wait(), self.buffer)
    }
}

impl<B: Send + 'static> IntoFuture for Pending<B> {
    type Output = (Outcome, B);
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output> + Send>>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(async move {
            let ended = self.call().wait_async();
            ended.await;
            self.finish()
        })
    }
}
