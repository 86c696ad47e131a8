//! Handles of calls that run in the background.

use std::future::{Future, IntoFuture};
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::io::{CallContext, Driver};
use crate::outcome::{Outcome, Reason};
use crate::state::CallId;

/// Observes and cancels a call, from any thread.
#[derive(Clone)]
pub struct Call {
    pub(crate) driver: Driver,
    pub(crate) id: CallId,
    pub(crate) context: Arc<CallContext>,
}

impl Call {
    /// Whether the call has ended. Then the client no longer touches its memory.
    pub fn is_done(&self) -> bool {
        self.context.get_outcome().is_some()
    }

    /// Ends the call. When this returns, the client no longer touches its memory.
    pub fn cancel(&self) {
        self.end(Reason::Cancelled);
    }

    /// Blocks until the call ends, which is at its deadline at the latest.
    pub fn wait(&self) -> Outcome {
        self.wait_until(self.context.deadline).expect("a call has an outcome at its deadline")
    }

    /// Like [`Self::wait`], but returns `None` if the call is still running after `timeout`.
    pub fn wait_timeout(&self, timeout: Duration) -> Option<Outcome> {
        self.wait_until(Instant::now().checked_add(timeout).unwrap_or(self.context.deadline))
    }

    /// Runs `callback` when the call ends, on a thread where it delays no call, or at once if the call has ended.
    pub fn on_done(&self, callback: impl FnOnce() + Send + 'static) {
        let runtime = self.driver.get_runtime().clone();
        let mut callback = Some(callback);
        let is_registered = self.context.add_listener(|| {
            let callback = callback.take().expect("the listener is created once");
            let handle = runtime.control().clone();
            // The callback keeps its thread pool alive even if the client is dropped first.
            Box::new(move || _ = handle.spawn_blocking(move || (callback(), drop(runtime))))
        });
        callback.into_iter().filter(|_| !is_registered).for_each(|callback| callback());
    }

    /// The waiting thread enforces the deadline itself, so that it does not depend on a timer being scheduled.
    fn wait_until(&self, limit: Instant) -> Option<Outcome> {
        self.context.wait_until(limit.min(self.context.deadline));
        if limit >= self.context.deadline {
            self.end(Reason::Deadline);
        }
        self.context.get_outcome().cloned()
    }

    fn end(&self, reason: Reason) {
        if !self.is_done() {
            self.driver.end_call(self.id, reason);
            // Another thread may have ended the call first, and not have revoked the access yet.
            self.context.memory.revoke();
        }
    }

    /// Completes when the call ends.
    pub(crate) fn wait_async(&self) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        self.context.add_listener(move || Box::new(move || drop(sender)));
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
