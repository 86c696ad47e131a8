//! Owns the state machine, and turns its actions into tasks, commands and results.

use std::collections::HashMap;
use std::sync::{Arc, Condvar, MutexGuard};
use std::time::{Duration, Instant};

use kvfence_core::keys::KeyChain;
use kvfence_core::ring::Ring;
use kvfence_core::time::Timestamp;
use kvfence_host_cache::{HostCache, Name};
use kvfence_net::ClientSecurity;
use kvfence_net::clock::read_clock;
use tokio::sync::{Notify, mpsc};
use tokio::task::AbortHandle;

use super::cached::{CachedRead, run_rechecks};
use super::call_context::CallContext;
use super::connection::ConnectionTask;
use super::deadlines::Deadlines;
use super::events::{Command, Event, EventSink, Followup};
use crate::admin::request_ring;
use crate::config::{CallOptions, ClientConfig, Runtime};
use crate::memory::CallerMemory;
use crate::metrics::Metrics;
use crate::outcome::{Operation, Reason};
use crate::state::{Action, CallId, CallRequest, ConnectionId, Notice, Settings, State};
use crate::sync::Mutex;

/// Longer timeouts are cut to this, so that deadline arithmetic cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
/// A thread runs other threads' events this often in a row, and then returns to its own sockets.
const MAX_FLUSH_ROUNDS: usize = 4;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_micros(100);

struct Tables {
    state: State,
    calls: HashMap<CallId, Arc<CallContext>>,
    connections: HashMap<ConnectionId, mpsc::UnboundedSender<Command>>,
    /// When the timer task wakes next.
    wakes_at: Option<Timestamp>,
    background_tasks: Vec<AbortHandle>,
}

/// An action with the handles that it needs outside the lock.
enum Effect {
    Command(mpsc::UnboundedSender<Command>, Command),
    Connect {
        id: ConnectionId,
        address: Arc<str>,
        thread_index: usize,
        commands: mpsc::UnboundedReceiver<Command>,
    },
    Release(Arc<CallContext>),
    /// With the previous ring.
    ReplaceRing(Arc<Ring>),
    Followup(Followup),
    Other(Action, Option<Arc<CallContext>>),
}

/// What callers can read without the state machine's lock.
#[derive(Default)]
struct Published {
    ring: Arc<Ring>,
    is_closed: bool,
}

struct Shared {
    /// Only `run_round` may hold this lock.
    tables: Mutex<Tables>,
    events: Mutex<Vec<Event>>,
    published: Mutex<Published>,
    seeds: Vec<String>,
    security: Arc<ClientSecurity>,
    runtime: Runtime,
    cache: Option<Arc<HostCache>>,
    metrics: Metrics,
    deadlines: Deadlines,
    timer_changed: Notify,
    ring_changed: Condvar,
}

#[derive(Clone)]
pub(crate) struct Driver(Arc<Shared>);

impl Driver {
    pub(crate) fn start(config: ClientConfig, runtime: Runtime) -> Self {
        let cache = config.resolve_host_cache().unwrap_or_else(|error| {
            runtime.logger.log(move || tracing::error!(%error, "the host cache is off"));
            None
        });
        let security = config.to_security();
        let cache = cache.map(|settings| {
            let token = security.get_token();
            let tenants = token.as_ref().and_then(|token| token.claims().tenants.as_deref());
            HostCache::open(settings, &config.cluster_name, tenants)
        });
        let settings = Settings {
            seed_count: config.seeds.len(),
            thread_count: runtime.workers.thread_count(),
            connections_per_node: config.connections_per_node,
            stall_timeout: config.stall_timeout.min(MAX_TIMEOUT),
            has_host_cache: cache.is_some(),
            credential_version: security.get_token_version(),
            random_seed: rand::random(),
        };
        let (calls, connections, wakes_at, background_tasks) = Default::default();
        let tables = Tables {
            state: State::new(settings, read_clock()),
            calls,
            connections,
            wakes_at,
            background_tasks,
        };
        let driver = Self(Arc::new(Shared {
            tables: Mutex::new(tables),
            events: Mutex::default(),
            published: Mutex::default(),
            security: Arc::new(security),
            seeds: config.seeds,
            runtime: runtime.clone(),
            cache: cache.clone(),
            metrics: Metrics::new(cache.clone()),
            deadlines: Deadlines::default(),
            timer_changed: Notify::new(),
            ring_changed: Condvar::new(),
        }));
        let timer = runtime.control().spawn(driver.clone().run_timer());
        let deadlines = runtime.deadlines().spawn(driver.clone().enforce_deadlines());
        let rechecks = cache.map(|cache| {
            runtime.control().spawn(run_rechecks(driver.clone(), cache, runtime.logger.clone()))
        });
        let tasks =
            [Some(timer), Some(deadlines), rechecks].into_iter().flatten().map(|task| task.abort_handle());
        driver.update_tables(|tables, _| tables.background_tasks.extend(tasks));
        driver
    }

    pub(crate) fn start_call(
        &self,
        operation: Operation,
        keys: &KeyChain,
        memory: CallerMemory,
        options: CallOptions,
        entered_at: Instant,
    ) -> (CallId, Arc<CallContext>) {
        let (now, timeout) = (read_clock().duration_since(Timestamp::ZERO), options.timeout.min(MAX_TIMEOUT));
        let started_at = Timestamp::from_origin(now.saturating_sub(entered_at.elapsed()));
        let context =
            Arc::new(CallContext::new(operation, keys.clone(), memory, entered_at..entered_at + timeout));
        let request = CallRequest {
            operation,
            keys: keys.clone(),
            started_at,
            timeout,
            allow_holes: options.allow_holes,
        };
        let id = self.update_tables(|tables, now| {
            tables.state.handle_credential_version(now, self.0.security.get_token_version());
            let id = tables.state.handle_call(now, request);
            tables.calls.insert(id, context.clone());
            self.0.deadlines.insert(context.deadline, id);
            id
        });
        (id, context)
    }

    pub(crate) fn end_call(&self, id: CallId, reason: Reason) {
        self.update_tables(|tables, now| tables.state.handle_call_end(now, id, reason));
    }

    pub(crate) fn close(&self) {
        let tasks = self.update_tables(|tables, now| {
            tables.state.handle_close(now);
            std::mem::take(&mut tables.background_tasks)
        });
        tasks.iter().for_each(AbortHandle::abort);
        self.0.published.lock().is_closed = true;
        self.0.ring_changed.notify_all();
    }

    pub(crate) fn get_ring(&self) -> Arc<Ring> {
        self.0.published.lock().ring.clone()
    }

    pub(crate) fn wait_for_ring(&self, timeout: Duration) -> bool {
        let is_waiting =
            |published: &mut Published| !published.is_closed && published.ring.members.is_empty();
        !self.0.published.wait_while(&self.0.ring_changed, timeout, is_waiting).ring.members.is_empty()
    }

    pub(crate) fn get_metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    async fn enforce_deadlines(self) {
        loop {
            let id = self.0.deadlines.wait_for_expiry().await;
            // Waiting for the lock would delay the runtime's other clients.
            let Some(tables) = self.0.tables.try_lock() else {
                self.0.deadlines.insert(Instant::now() + LOCK_RETRY_INTERVAL, id);
                continue;
            };
            self.run_round(tables, |tables, now| tables.state.handle_call_end(now, id, Reason::Deadline));
            self.delegate_events();
        }
    }

    async fn run_timer(self) {
        loop {
            let wakes_at = self.update_tables(|tables, now| {
                tables.state.handle_timeout(now);
                tables.wakes_at = tables.state.poll_timeout();
                Instant::now() + tables.wakes_at.map_or(MAX_TIMEOUT, |time| time.duration_since(now))
            });
            _ = tokio::time::timeout_at(wakes_at.into(), self.0.timer_changed.notified()).await;
        }
    }

    /// Waits for the lock. Events that are queued meanwhile go to the timer's thread, so that a caller's deadline
    /// does not depend on them.
    fn update_tables<T>(&self, update: impl FnOnce(&mut Tables, Timestamp) -> T) -> T {
        let result = self.run_round(self.0.tables.lock(), update);
        self.delegate_events();
        result
    }

    fn delegate_events(&self) {
        if !self.0.events.lock().is_empty() {
            let driver = self.clone();
            self.0.runtime.control().spawn(async move { driver.flush() });
        }
    }

    /// Runs the queued events and `update`, releases the lock, and carries out the actions. The caller must then
    /// look for events that other threads queued while they could not get the lock.
    fn run_round<T>(
        &self,
        mut tables: MutexGuard<'_, Tables>,
        update: impl FnOnce(&mut Tables, Timestamp) -> T,
    ) -> T {
        let events = std::mem::take(&mut *self.0.events.lock());
        // The final check needs a time after the last byte was hashed, which is before its event was queued.
        let followups = events.into_iter().filter_map(|event| event(&mut tables.state, read_clock()));
        let mut effects: Vec<_> = followups.map(Effect::Followup).collect();
        let result = update(&mut tables, read_clock());
        while let Some(action) = tables.state.poll_action() {
            effects.extend(self.prepare_effect(&mut tables, action));
        }
        let timeout_at = tables.state.poll_timeout();
        let is_timer_late =
            timeout_at.is_some_and(|time| tables.wakes_at.is_none_or(|wakes_at| time < wakes_at));
        if is_timer_late {
            tables.wakes_at = timeout_at;
        }
        drop(tables);
        effects.into_iter().for_each(|effect| self.run_effect(effect));
        if is_timer_late {
            self.0.timer_changed.notify_one();
        }
        result
    }

    /// Runs under the lock, so it neither blocks nor wakes a thread.
    fn prepare_effect(&self, tables: &mut Tables, action: Action) -> Option<Effect> {
        let (id, command) = match action {
            Action::Connect { connection: id, address, thread_index } => {
                let (sender, commands) = mpsc::unbounded_channel();
                // A scan for each connection would be quadratic in the size of the ring.
                if tables.connections.len() == tables.connections.capacity() {
                    tables.connections.retain(|_, sender| !sender.is_closed());
                    tables.connections.reserve(tables.connections.len());
                }
                tables.connections.insert(id, sender);
                return Some(Effect::Connect { id, address, thread_index, commands });
            }
            Action::Finish { call, outcome } => {
                let context = tables.calls.remove(&call)?;
                self.0.deadlines.remove(context.deadline, call);
                self.0.metrics.count_call(context.operation, &outcome, context.started_at.elapsed());
                _ = context.outcome.set(outcome);
                return Some(Effect::Release(context));
            }
            Action::Close { connection } => (connection, Command::Close),
            Action::Watch { connection } => (connection, Command::Watch),
            Action::Send { connection, request_id, request } => {
                (connection, Command::Send { request_id, request })
            }
            Action::Fetch { connection, request_id, request, call, indexes, cache_weight } => (
                connection,
                Command::Fetch {
                    request_id,
                    request,
                    context: tables.calls.get(&call)?.clone(),
                    indexes,
                    cache_weight,
                },
            ),
            Action::Upload { connection, call, index, reservation } => (
                connection,
                Command::Upload { context: tables.calls.get(&call)?.clone(), index, reservation },
            ),
            Action::ReadCached { call, .. } => {
                return Some(Effect::Other(action, tables.calls.get(&call).cloned()));
            }
            Action::Notify(Notice::RingChanged) => {
                let ring = tables.state.get_ring().clone();
                return Some(Effect::ReplaceRing(std::mem::replace(&mut self.0.published.lock().ring, ring)));
            }
            action => return Some(Effect::Other(action, None)),
        };
        Some(Effect::Command(tables.connections.get(&id)?.clone(), command))
    }

    fn run_effect(&self, effect: Effect) {
        let Shared { runtime, cache, security, .. } = &*self.0;
        match effect {
            Effect::Command(sender, command) => _ = sender.send(command),
            Effect::Connect { id, address, thread_index, commands } => {
                let task = ConnectionTask::new(self.clone(), id).run(
                    address,
                    security.clone(),
                    cache.clone(),
                    commands,
                );
                runtime.workers.get_handle(thread_index).spawn(task);
            }
            Effect::Release(context) => context.release(),
            Effect::ReplaceRing(previous_ring) => {
                self.report_notice(Notice::RingChanged);
                let (Some(cache), ring) = (cache.clone(), self.get_ring()) else { return };
                runtime.control().spawn_blocking(move || {
                    let epochs = previous_ring.members.iter().map(|member| member.epoch);
                    let removed_epochs: Vec<_> = epochs.filter(|epoch| !ring.contains_epoch(epoch)).collect();
                    if !removed_epochs.is_empty() {
                        cache.demote_copies(&removed_epochs);
                    }
                });
            }
            Effect::Followup(followup) => followup(),
            Effect::Other(Action::ReadCached { call, evidence, blocks }, Some(context)) => {
                let cache = cache.clone().expect("only a client with a host cache reads it");
                CachedRead { cache, call, context, evidence }.start(self, &runtime.workers, blocks);
            }
            Effect::Other(Action::ConfirmCached { namespace, epoch, answers, .. }, _) => {
                let cache = cache.clone().expect("only a client with a host cache rechecks it");
                runtime.control().spawn_blocking(move || {
                    for (key, commit) in &answers {
                        cache.confirm(Name { namespace: &namespace, key, epoch }, commit.as_ref());
                    }
                });
            }
            Effect::Other(Action::FetchRing { attempt_id, seed_index, timeout }, _) => {
                runtime.control().spawn(self.clone().fetch_ring(attempt_id, seed_index, timeout));
            }
            Effect::Other(Action::Notify(notice), _) => self.report_notice(notice),
            Effect::Other(..) => {}
        }
    }

    async fn fetch_ring(self, attempt_id: u64, seed_index: usize, timeout: Duration) {
        let seed = &self.0.seeds[seed_index];
        if let Ok(answer) = tokio::time::timeout(timeout, request_ring(seed, &self.0.security)).await {
            let answer = answer.map_err(|error| (Reason::from(&error), format!("{seed}: {error}")));
            self.post(move |state, now| state.handle_seed_answer(now, attempt_id, answer));
        }
    }

    fn report_notice(&self, notice: Notice) {
        self.0.metrics.count_notice(&notice);
        let logger = &self.0.runtime.logger;
        match notice {
            Notice::RingChanged => self.0.ring_changed.notify_all(),
            Notice::RingUnconfirmed { reason, detail } => {
                let (seeds, detail) = (self.0.seeds.clone(), detail.unwrap_or_else(|| "no node with a lease answered".into()));
                logger.log(move || tracing::warn!(?seeds, %reason, ?detail, "cannot reach the cluster; calls miss until a node answers"));
            }
            Notice::RingConfirmed => logger.log(|| tracing::info!("the cluster is reachable again")),
            Notice::NodeAvoided { member, reason } => logger.log(move || {
                tracing::warn!(node = ?member.name, address = ?member.address, %reason, "node is unavailable");
            }),
            Notice::NodeReadmitted(member) => {
                logger.log(move || tracing::info!(node = ?member.name, "node is available again"));
            }
            Notice::ConnectionFailed(_) | Notice::NodeSuspected(_) => {}
        }
    }
}

impl EventSink for Driver {
    fn queue(&self, event: Event) {
        self.0.events.lock().push(event);
    }

    fn flush(&self) {
        for _ in 0..MAX_FLUSH_ROUNDS {
            let has_events = !self.0.events.lock().is_empty();
            let Some(tables) = has_events.then(|| self.0.tables.try_lock()).flatten() else { return };
            self.run_round(tables, |_, _| ());
        }
        self.delegate_events();
    }

    fn get_ring(&self) -> Arc<Ring> {
        Self::get_ring(self)
    }
}
