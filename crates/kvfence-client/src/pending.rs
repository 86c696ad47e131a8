//! Handles of calls that run in the background.

use std::future::{Future, IntoFuture};
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::io::{CallContext, Driver};
use crate::outcome::{Outcome, Reason};
use crate::state::LazyOutcome;

/// Observes and cancels a call, from any thread.
#[derive(Clone)]
pub struct Call {
    pub(crate) driver: Driver,
    pub(crate) context: Arc<CallContext>,
}

impl Call {
    /// Whether the call has ended. Then the client no longer touches its memory.
    pub fn is_done(&self) -> bool {
        self.context.get_outcome().is_some()
    }

    /// Ends the call. When this returns, the client no longer touches its memory.
    pub fn cancel(&self) {
        self.driver.end_call(&self.context, Reason::Cancelled);
    }

    /// Blocks until the call ends, which is at its deadline at the latest.
    pub fn wait(&self) -> Outcome {
        self.wait_timeout(Duration::MAX).expect("a call has an outcome at its deadline")
    }

    /// Like [`Self::wait`], but returns `None` if the call is still running after `timeout`.
    pub fn wait_timeout(&self, timeout: Duration) -> Option<Outcome> {
        self.wait_lazy(timeout).map(|outcome| outcome.to_outcome())
    }

    /// Like [`Self::wait_timeout`], but does not copy the outcome.
    pub fn wait_shared(&self, timeout: Duration) -> Option<Arc<Outcome>> {
        self.wait_lazy(timeout).map(|outcome| outcome.get_shared().clone())
    }

    /// Like [`Self::wait_timeout`], but takes no time for each block.
    #[doc(hidden)]
    pub fn wait_lazy(&self, timeout: Duration) -> Option<Arc<LazyOutcome>> {
        let waiting_since = Instant::now();
        let remaining = self.context.deadline.saturating_duration_since(waiting_since);
        let outcome = self.context.wait_for_outcome(timeout.min(remaining));
        // Ending the call on this thread means that only one thread has to be scheduled in time.
        let end_call =
            || (timeout >= remaining).then(|| self.driver.end_call(&self.context, Reason::Deadline));
        outcome
            .or_else(end_call)
            .inspect(|_| self.context.report_delivery(waiting_since, self.driver.get_runtime()))
            .cloned()
    }

    /// Runs `callback` when the call ends, on a thread where it delays no call, or at once if the call has ended.
    pub fn on_done(&self, callback: impl FnOnce() + Send + 'static) {
        if self.is_done() {
            return callback();
        }
        // The callback keeps its thread pool alive even if the client is dropped first.
        let runtime = self.driver.get_runtime().clone();
        let (context, waiting_since) = (self.context.clone(), Instant::now());
        self.on_release(move || {
            runtime.callbacks.clone().submit(move || {
                context.report_delivery(waiting_since, &runtime);
                drop(context);
                callback();
            });
        });
    }

    /// Like [`Self::on_done`], on the thread that ends the call, so that no further one must be scheduled in time.
    /// `listener` must neither block nor panic.
    #[doc(hidden)]
    pub fn on_release(&self, listener: impl FnOnce() + Send + 'static) {
        self.context.memory.access.on_release(listener);
    }

    /// Completes when the call ends.
    pub(crate) fn wait_async(&self) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        self.on_release(move || drop(sender));
        async { _ = receiver.await }
    }
}

/// Cancels a call on every path out of the scope that owns its memory.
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
            let (ended, waiting_since) = (self.call().wait_async(), Instant::now());
            ended.await;
            self.call().context.report_delivery(waiting_since, self.call().driver.get_runtime());
            self.finish()
        })
    }
}
