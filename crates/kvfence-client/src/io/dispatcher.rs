//! The part of the driver under its lock: passes inputs to the state machine, and turns its actions into effects.
//!
//! Nothing here blocks or wakes a thread.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;

use super::cached::update_tenants;
use super::call_context::CallContext;
use super::commands::{Command, CommandQueue};
use super::effects::{Effect, Resources};
use super::events::Event;
use crate::outcome::Reason;
use crate::panics::abort_if_requested;
use crate::state::LazyOutcome;
use crate::state::{Action, CallId, CallRequest, CallerReport, ConnectionId, Notice, Settings, State};

pub(super) enum Input {
    StartCall(Arc<CallContext>, CallRequest),
    EndCall(Arc<CallContext>, Reason),
    /// `generation` is that of the state machine that started the event's task, if one did.
    Event {
        generation: Option<u64>,
        event: Event,
    },
    Report(Box<CallerReport>),
    Timeout,
    Close,
}

pub(super) struct Dispatcher {
    resources: Arc<Resources>,
    settings: Settings,
    state: State,
    /// The number of state machines that have panicked. Each one numbers its calls and connections anew.
    generation: u64,
    is_closed: bool,
    calls: HashMap<CallId, Arc<CallContext>>,
    connections: HashMap<ConnectionId, Arc<CommandQueue>>,
    /// When the timer task wakes next.
    wakes_at: Option<Timestamp>,
    effects: Vec<(u64, Effect)>,
}

impl Dispatcher {
    pub(super) fn new(settings: Settings, resources: Arc<Resources>) -> Self {
        Self {
            resources,
            state: State::new(settings.clone(), read_clock()),
            settings,
            generation: 0,
            is_closed: false,
            calls: HashMap::new(),
            connections: HashMap::new(),
            wakes_at: None,
            effects: Vec::new(),
        }
    }

    /// Returns the effects of `inputs`, each with the generation of its state machine.
    pub(super) fn dispatch(&mut self, inputs: impl IntoIterator<Item = Input>) -> Vec<(u64, Effect)> {
        for input in inputs {
            let new_call =
                if let Input::StartCall(context, _) = &input { Some(context.clone()) } else { None };
            if catch_unwind(AssertUnwindSafe(|| self.apply_input(input))).is_err() {
                abort_if_requested("the client's state machine panicked");
                self.restart(new_call);
            }
        }
        let timeout_at = self.state.poll_timeout();
        if timeout_at.is_some_and(|time| self.wakes_at.is_none_or(|wakes_at| time < wakes_at)) {
            self.wakes_at = timeout_at;
            self.add_effect(Effect::WakeTimer);
        }
        std::mem::take(&mut self.effects)
    }

    pub(super) fn get_wake_time(&self) -> Option<Timestamp> {
        self.wakes_at
    }

    fn apply_input(&mut self, input: Input) {
        // The final check needs a time after the last byte was hashed, which is before its event was queued.
        let now = read_clock();
        match input {
            Input::StartCall(context, request) => {
                self.update_credential(now);
                let id = *context
                    .id
                    .get_or_init(|| self.state.handle_shared_call(now, context.results.clone(), request));
                // Under the lock, so that each call that precedes `Input::Close` is listed by then, and after the
                // start, so that an `Input::EndCall` for a listed call takes effect.
                self.resources.deadlines.record_start(&context);
                self.calls.insert(id, context);
            }
            Input::EndCall(context, reason) => {
                let is_running =
                    |id: &&CallId| self.calls.get(id).is_some_and(|call| Arc::ptr_eq(call, &context));
                if let Some(&id) = context.id.get().filter(is_running) {
                    self.state.end_call(now, id, reason);
                }
            }
            Input::Event { generation, event } => {
                if generation.is_none_or(|generation| generation == self.generation)
                    && let Some(followup) = event(&mut self.state, now)
                {
                    self.add_effect(Effect::Followup(followup));
                }
            }
            Input::Report(report) => self.state.handle_caller_report(now, *report),
            Input::Timeout => {
                self.update_credential(now);
                self.state.handle_timeout(now);
                self.wakes_at = self.state.poll_timeout();
            }
            Input::Close => {
                self.is_closed = true;
                self.state.handle_close(now);
            }
        }
        while let Some(action) = self.state.poll_action() {
            if let Some(effect) = self.prepare_effect(action) {
                self.add_effect(effect);
            }
        }
    }

    /// Applies a change of the token file, if there was one.
    fn update_credential(&mut self, now: Timestamp) {
        let Resources { security, cache, .. } = &*self.resources;
        let version = security.get_token_version();
        if std::mem::replace(&mut self.settings.credential_version, version) != version {
            cache.iter().for_each(|cache| update_tenants(cache, security));
            self.state.handle_credential_version(now, version);
        }
    }

    /// Replaces a state machine that has panicked, because its invariants may no longer hold.
    fn restart(&mut self, new_call: Option<Arc<CallContext>>) {
        for context in std::mem::take(&mut self.calls).into_values().chain(new_call) {
            let outcome =
                context.create_fallback_outcome(Reason::ConnectionFailed, self.resources.owners.load_full());
            let effect = self.finish_call(context, outcome);
            self.add_effect(effect);
        }
        for commands in std::mem::take(&mut self.connections).into_values() {
            commands.push(Command::Close);
            self.add_effect(Effect::WakeConnection(commands));
        }
        self.add_effect(Effect::ReportPanic);
        self.generation += 1;
        self.state = State::new(self.settings.clone(), read_clock());
        if self.is_closed {
            self.state.handle_close(read_clock());
        }
    }

    fn add_effect(&mut self, effect: Effect) {
        self.effects.push((self.generation, effect));
    }

    /// Sets the outcome under the lock, so that a caller at its deadline finds it even if this thread is preempted.
    fn finish_call(&self, context: Arc<CallContext>, outcome: LazyOutcome) -> Effect {
        self.resources.set_outcome(&context, outcome);
        Effect::RevokeAccess(context)
    }

    fn prepare_effect(&mut self, action: Action) -> Option<Effect> {
        let (id, command) = match action {
            Action::Connect { connection: id, address, thread_index } => {
                // A scan for each connection would be quadratic in the size of the ring.
                if self.connections.len() == self.connections.capacity() {
                    self.connections.retain(|_, commands| !commands.is_closed());
                    self.connections.reserve(self.connections.len());
                }
                let commands = CommandQueue::new();
                self.connections.insert(id, commands.clone());
                return Some(Effect::Connect { id, address, thread_index, commands });
            }
            Action::Finish { call, outcome } => {
                let context = self.calls.remove(&call)?;
                return Some(self.finish_call(context, outcome));
            }
            Action::Close { connection } => (connection, Command::Close),
            Action::Watch { connection } => (connection, Command::Watch),
            Action::Send { connection, request_id, request } => {
                (connection, Command::Send { request_id, request })
            }
            Action::Fetch { connection, request_id, request, call, indexes, cache_rule } => {
                let context = self.calls.get(&call)?.clone();
                (connection, Command::Fetch { request_id, request, context, indexes, cache_rule })
            }
            Action::Abandon { connection, request_id, reason } => {
                (connection, Command::Abandon { request_id, reason })
            }
            Action::Withdraw { connection, request_id, epoch } => {
                (connection, Command::Withdraw { request_id, epoch })
            }
            Action::Upload { connection, call, index, reservation } => {
                (connection, Command::Upload { context: self.calls.get(&call)?.clone(), index, reservation })
            }
            Action::CacheStored { call, index, evidence, commit } => {
                let context = self.calls.get(&call)?.clone();
                let copy = context.stored_copies.take(index)?;
                let admission = copy.confirm_commit(evidence.grant.epoch, &commit, evidence.sent_at);
                return Some(Effect::Followup(Box::new(move || {
                    context.stored_copies.schedule_admission(admission)
                })));
            }
            Action::CheckCached { call, .. } | Action::ReadCached { call, .. } => {
                return Some(Effect::Other(action, self.calls.get(&call).cloned()));
            }
            Action::Notify(Notice::RingChanged) => {
                self.resources.owners.store(self.state.get_owners().clone());
                return Some(Effect::ReplaceRing(self.resources.replace_ring(self.state.get_ring().clone())));
            }
            action => return Some(Effect::Other(action, None)),
        };
        let commands = self.connections.get(&id)?;
        commands.push(command);
        Some(Effect::WakeConnection(commands.clone()))
    }
}

#[cfg(test)]
mod tests {
    use kvfence_core::message::Request;

    use super::*;
    use crate::config::ClientConfig;
    use crate::runtime::Runtime;

    #[tokio::test]
    async fn order_of_commands_does_not_depend_on_the_order_of_effects() {
        let config = ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(["127.0.0.1:1"]) };
        let resources = Resources::new(&config, Runtime::new(Some(1)).unwrap());
        let mut dispatcher = Dispatcher::new(resources.create_settings(&config), Arc::new(resources));
        let connection = ConnectionId(1);
        let connect = Action::Connect { connection, address: "127.0.0.1:1".into(), thread_index: 0 };
        let Some(Effect::Connect { commands, .. }) = dispatcher.prepare_effect(connect) else { panic!() };
        let mut send =
            |request_id, request| dispatcher.prepare_effect(Action::Send { connection, request_id, request });
        // The first thread is preempted after it has released the lock, so only the second effect runs.
        let _delayed_effect = send(1, Request::GetRing);
        let Some(Effect::WakeConnection(queue)) = send(2, Request::Cancel { request_id: 1 }) else {
            panic!()
        };
        queue.wake();
        assert!(matches!(commands.pop().await, Command::Send { request_id: 1, .. }));
        assert!(matches!(commands.pop().await, Command::Send { request_id: 2, .. }));
    }
}
