//! Decides which thread runs the state machine, and ends each call at its deadline.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, Instant};

use kvfence_core::keys::KeyChain;
use kvfence_core::ring::Ring;
use kvfence_core::time::Timestamp;
use kvfence_net::clock::{read_clock, record_clock_offset};
use tokio::task::AbortHandle;

use super::cached::run_rechecks;
use super::call_context::CallContext;
use super::deadlines::END_TIMEOUT;
use super::dispatcher::{Dispatcher, Input};
use super::effects::{MAX_TIMEOUT, Resources};
use super::events::{Event, EventSink};
use crate::config::{CallOptions, ClientConfig, LookupMode};
use crate::memory::CallerMemory;
use crate::metrics::Metrics;
use crate::outcome::{Operation, Reason};
use crate::runtime::Runtime;
use crate::state::LazyOutcome;
use crate::state::{CallRequest, CallerReport};
use crate::sync::Mutex;

/// A thread runs other threads' inputs this often in a row, and then returns to its own sockets.
const MAX_FLUSH_ROUNDS: usize = 4;
/// When an interruption that has failed is repeated.
const INTERRUPT_INTERVAL: Duration = Duration::from_millis(2);
/// How often a client with a token file compares the token's version. That reads no file.
const TOKEN_POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Shared {
    dispatcher: Mutex<Dispatcher>,
    /// The inputs that wait for the lock on `dispatcher`, in order.
    inputs: Mutex<Vec<Input>>,
    /// Whether a task waits on the control thread to run `inputs`.
    is_delegated: AtomicBool,
    resources: Arc<Resources>,
    background_tasks: Mutex<Vec<AbortHandle>>,
}

#[derive(Clone)]
pub(crate) struct Driver {
    shared: Arc<Shared>,
    /// See [`Input::Event`].
    generation: Option<u64>,
}

fn create_request(
    operation: Operation,
    keys: &KeyChain,
    options: CallOptions,
    lookup_mode: LookupMode,
    entered_at: Instant,
) -> CallRequest {
    let now = read_clock().duration_since(Timestamp::ZERO);
    CallRequest {
        operation,
        keys: keys.clone(),
        started_at: Timestamp::from_origin(now.saturating_sub(entered_at.elapsed())),
        timeout: options.timeout.min(MAX_TIMEOUT),
        allow_holes: options.allow_holes,
        lookup_mode,
    }
}

impl Driver {
    pub(crate) fn start(config: ClientConfig, runtime: Runtime) -> Self {
        record_clock_offset();
        let resources = Arc::new(Resources::new(&config, runtime.clone()));
        let shared = Arc::new(Shared {
            dispatcher: Mutex::new(Dispatcher::new(resources.create_settings(&config), resources.clone())),
            inputs: Mutex::default(),
            is_delegated: AtomicBool::new(false),
            resources: resources.clone(),
            background_tasks: Mutex::default(),
        });
        let driver = Self { shared, generation: None };
        let timer = runtime.control().spawn(driver.clone().run_timer());
        let deadlines = runtime.deadlines().spawn(driver.clone().enforce_deadlines());
        let rechecks = resources.cache.clone().map(|cache| {
            runtime.maintenance().spawn(run_rechecks(
                driver.clone(),
                cache,
                resources.security.clone(),
                runtime.logger.clone(),
            ))
        });
        let token_poller =
            config.token_file.is_some().then(|| runtime.control().spawn(driver.clone().poll_token_version()));
        let tasks = [timer, deadlines]
            .into_iter()
            .chain(rechecks)
            .chain(token_poller)
            .map(|task| task.abort_handle());
        driver.shared.background_tasks.lock().extend(tasks);
        driver
    }

    pub(crate) fn start_call(
        &self,
        operation: Operation,
        keys: &KeyChain,
        memory: CallerMemory,
        options: CallOptions,
        lookup_mode: LookupMode,
        entered_at: Instant,
    ) -> Arc<CallContext> {
        let request = create_request(operation, keys, options, lookup_mode, entered_at);
        let context = Arc::new(CallContext::new(&request, memory, entered_at));
        self.submit_input(Input::StartCall(context.clone(), request));
        // After the start, so that the end cannot precede it. A call may end before this insertion.
        self.shared.resources.deadlines.insert(context.deadline, context.clone());
        if context.outcome.get().is_some() {
            self.shared.resources.deadlines.remove(&context);
        }
        context
    }

    /// Returns a restore that has ended at its deadline, and that the state machine never sees.
    pub(crate) fn create_expired_restore(
        &self,
        keys: &KeyChain,
        options: CallOptions,
        entered_at: Instant,
    ) -> Arc<CallContext> {
        let request = create_request(Operation::Restore, keys, options, LookupMode::default(), entered_at);
        let context = Arc::new(CallContext::new(&request, CallerMemory::create_empty(), entered_at));
        self.force_end(&context, Reason::Deadline);
        context
    }

    pub(crate) fn submit_report(&self, report: CallerReport) {
        self.submit_input(Input::Report(Box::new(report)));
    }

    /// Ends the call if it is running, and waits until no thread accesses its memory.
    pub(crate) fn end_call<'a>(&self, context: &'a Arc<CallContext>, reason: Reason) -> &'a Arc<LazyOutcome> {
        self.request_end(context, reason);
        let mut timeout = END_TIMEOUT;
        loop {
            if let Some(outcome) = context.wait_for_outcome(timeout) {
                return outcome;
            }
            self.force_end(context, reason);
            timeout = INTERRUPT_INTERVAL;
        }
    }

    /// Asks the state machine to end the call. Returns whether the call has an outcome and its memory is released.
    fn request_end(&self, context: &Arc<CallContext>, reason: Reason) -> bool {
        if context.outcome.get().is_none() {
            self.submit_input(Input::EndCall(context.clone(), reason));
        }
        // The thread that set the outcome may be preempted before it revokes the access.
        context.outcome.get().is_some() && context.memory.access.revoke()
    }

    /// Ends a call without the threads that hold the state machine's lock or copy its memory, which may be preempted.
    /// Returns whether the memory is released. `request_end` must precede this, so that the state machine ends the call
    /// before it sees any result of the revocation.
    fn force_end(&self, context: &CallContext, reason: Reason) -> bool {
        let resources = &self.shared.resources;
        if context.outcome.get().is_none() {
            resources
                .set_outcome(context, context.create_fallback_outcome(reason, resources.owners.load_full()));
        }
        context.memory.access.interrupt()
    }

    pub(crate) fn cancel_calls_and_close(&self) {
        let end_calls = |reason| {
            let contexts = self.shared.resources.deadlines.list_started_calls();
            contexts.iter().for_each(|context| _ = self.end_call(context, reason));
        };
        // A queued call is listed only once it has started.
        self.run_queued_inputs(self.shared.dispatcher.lock(), None);
        self.delegate_inputs();
        end_calls(Reason::Cancelled);
        self.close();
        // A stream or another thread may have started a call meanwhile.
        end_calls(Reason::ClientClosed);
    }

    pub(crate) fn close(&self) {
        self.run_queued_inputs(self.shared.dispatcher.lock(), Some(Input::Close));
        self.delegate_inputs();
        self.shared.background_tasks.lock().drain(..).for_each(|task| task.abort());
        self.shared.resources.close();
    }

    pub(crate) fn get_ring(&self) -> Arc<Ring> {
        self.shared.resources.get_ring()
    }

    pub(crate) fn wait_for_ring(&self, timeout: Duration) -> bool {
        self.shared.resources.wait_for_ring(timeout)
    }

    pub(crate) fn get_metrics(&self) -> &Metrics {
        &self.shared.resources.metrics
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        &self.shared.resources.runtime
    }

    /// The steps of [`Self::end_call`] without its waits, because all clients of a runtime share this thread.
    async fn enforce_deadlines(self) {
        let deadlines = &self.shared.resources.deadlines;
        loop {
            let (expired_at, context) = deadlines.wait_for_expiry().await;
            if expired_at != context.deadline {
                if !self.force_end(&context, Reason::Deadline) {
                    deadlines.insert(Instant::now() + INTERRUPT_INTERVAL, context);
                }
                continue;
            }
            // The state machine takes longer for a call than the fallback, and a burst's times would add up.
            if deadlines.has_expired_entry() {
                self.queue_input(Input::EndCall(context.clone(), Reason::Deadline));
                self.delegate_inputs();
            } else if self.request_end(&context, Reason::Deadline) {
                continue;
            }
            deadlines.insert(expired_at + END_TIMEOUT, context);
        }
    }

    async fn run_timer(self) {
        loop {
            let wakes_at = self.run_queued_inputs(self.shared.dispatcher.lock(), Some(Input::Timeout));
            self.flush();
            let timeout = wakes_at.map_or(MAX_TIMEOUT, |time| time.duration_since(read_clock()));
            _ = tokio::time::timeout(timeout, self.shared.resources.timer_changed.notified()).await;
        }
    }

    /// Wakes the timer after each change of the token, so that an idle client also replaces its connections.
    async fn poll_token_version(self) {
        let (resources, mut known_version) = (&self.shared.resources, None);
        loop {
            let version = resources.security.get_token_version();
            if known_version.replace(version) != Some(version) {
                resources.timer_changed.notify_one();
            }
            tokio::time::sleep(TOKEN_POLL_INTERVAL).await;
        }
    }

    /// For threads that must meet a deadline: neither waits for the lock nor runs another thread's input.
    fn submit_input(&self, input: Input) {
        match self.shared.dispatcher.try_lock().filter(|_| !self.has_queued_inputs()) {
            Some(dispatcher) => _ = self.run_inputs(dispatcher, [input]),
            None => self.queue_input(input),
        }
        self.delegate_inputs();
    }

    fn queue_input(&self, input: Input) {
        self.shared.inputs.lock().push(input);
    }

    fn has_queued_inputs(&self) -> bool {
        !self.shared.inputs.lock().is_empty()
    }

    /// Leaves the queued inputs to the control thread.
    fn delegate_inputs(&self) {
        if self.has_queued_inputs() && !self.shared.is_delegated.swap(true, Ordering::AcqRel) {
            let driver = self.clone();
            self.get_runtime().control().spawn(async move {
                driver.shared.is_delegated.swap(false, Ordering::AcqRel);
                driver.flush();
            });
        }
    }

    fn run_queued_inputs(
        &self,
        dispatcher: MutexGuard<'_, Dispatcher>,
        last_input: Option<Input>,
    ) -> Option<Timestamp> {
        let inputs = std::mem::take(&mut *self.shared.inputs.lock());
        self.run_inputs(dispatcher, inputs.into_iter().chain(last_input))
    }

    /// Runs `inputs`, releases the lock, carries out the effects, and returns when the timer is due. The caller must
    /// then look for inputs that other threads queued while they could not get the lock.
    fn run_inputs(
        &self,
        mut dispatcher: MutexGuard<'_, Dispatcher>,
        inputs: impl IntoIterator<Item = Input>,
    ) -> Option<Timestamp> {
        let (effects, wakes_at) = (dispatcher.dispatch(inputs), dispatcher.get_wake_time());
        drop(dispatcher);
        let mut sink = self.clone();
        for (generation, effect) in effects {
            sink.generation = Some(generation);
            self.shared.resources.run_effect(effect, &sink);
        }
        wakes_at
    }
}

impl EventSink for Driver {
    fn queue(&self, event: Event) {
        self.queue_input(Input::Event { generation: self.generation, event });
    }

    fn flush(&self) {
        for _ in 0..MAX_FLUSH_ROUNDS {
            let dispatcher = self.has_queued_inputs().then(|| self.shared.dispatcher.try_lock());
            let Some(dispatcher) = dispatcher.flatten() else { return };
            self.run_queued_inputs(dispatcher, None);
        }
        self.delegate_inputs();
    }

    fn get_ring(&self) -> Arc<Ring> {
        Self::get_ring(self)
    }
}

#[cfg(test)]
mod tests;
