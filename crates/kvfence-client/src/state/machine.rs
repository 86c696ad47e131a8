//! Passes events between the client's components, and starts and ends calls.

mod connections;
mod links;
mod peers;
mod replies;
mod rings;
mod stalls;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{Batch, Purpose, Request};
use kvfence_core::report::ReportContent;
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::action::{Action, CallId, CallRequest, ConnectionId, NodeId, Settings};
use super::blocks::Concurrency;
use super::call::Call;
use super::context::{Context, Failure, Recovery, RunId};
use super::health::BreakerAction;
use super::owners::Owners;
use super::pool::{AwaitedBlocks, Pending};
use super::reports::{CallerReport, Reports};
use super::restore::Restore;
use super::results::BlockResults;
use super::store::{Store, find_upload_room};
use super::timers::Timer;
use crate::outcome::{Reason, Status};

/// The most running calls of one client.
const MAX_CALL_COUNT: usize = 8192;
/// How long calls are serial after a node has shed a request. Parallel requests would mostly be for blocks behind
/// the next rejection, and even rejecting them would take all of the nodes' CPU time. A node that sheds reads gets no
/// reserves for as long, because it sheds those first.
const SERIAL_PERIOD: Duration = Duration::from_secs(1);

/// The state of one client.
pub struct State {
    context: Context,
    random: SmallRng,
    is_closed: bool,
    /// The nodes that were asked to confirm the current ring for its history.
    confirming_nodes: BTreeSet<NodeId>,
    reports: Reports,
    calls: BTreeMap<CallId, Call>,
    last_call_id: u64,
    /// The calls that need a decision before the event ends.
    changed_calls: BTreeSet<CallId>,
    /// The calls that continue at the next timeout, so that their decisions do not outlast a deadline.
    deferred_calls: BTreeSet<CallId>,
    /// Whether [`Self::end_call`] has run since the last event.
    has_deferred_decisions: bool,
    /// Until then, each call asks about one run at a time.
    serial_until: Timestamp,
    /// Whether [`Timer::Progress`] or the answer to its action is due.
    is_exchanging: bool,
}

impl State {
    /// Creates a client whose first timeout asks the seeds for a ring.
    pub fn new(settings: Settings, now: Timestamp) -> Self {
        let mut random = SmallRng::seed_from_u64(settings.random_seed);
        let mut context = Context::new(settings, &mut random, now);
        context.timers.set_time(Timer::Discovery, Some(now));
        Self {
            context,
            random,
            is_closed: false,
            confirming_nodes: BTreeSet::new(),
            reports: Reports::default(),
            calls: BTreeMap::new(),
            last_call_id: 0,
            changed_calls: BTreeSet::new(),
            deferred_calls: BTreeSet::new(),
            has_deferred_decisions: false,
            serial_until: Timestamp::ZERO,
            is_exchanging: false,
        }
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.pool.poll_action().or_else(|| self.context.actions.pop_front())
    }

    /// Returns when `handle_timeout` is due.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let resumes_at =
            (self.has_deferred_decisions || !self.deferred_calls.is_empty()).then_some(self.context.now);
        resumes_at.or(self.context.timers.poll_timeout()).filter(|_| !self.is_closed)
    }

    /// Returns the current ring, which is empty until a seed has answered.
    pub fn get_ring(&self) -> &Arc<Ring> {
        self.context.view.ring()
    }

    pub(crate) fn get_owners(&self) -> &Arc<Owners> {
        self.context.view.owners()
    }

    /// Returns the status of block `index` of a running call, and its node's epoch, once the block is settled.
    pub fn find_block_result(&self, id: CallId, index: usize) -> Option<(Status, Epoch)> {
        self.calls.get(&id)?.blocks().find_result(index)
    }

    /// Whether no call is running, and no table has an entry or a byte count for one.
    pub fn is_drained(&self) -> bool {
        self.calls.is_empty()
            && self.changed_calls.is_empty()
            && self.deferred_calls.is_empty()
            && self.context.ring_waiters.is_empty()
            && self.context.stall_waiters.is_empty()
            && self.context.upload_waiters.is_empty()
            && self.context.download_window.is_empty()
            && self.context.upload_window.is_empty()
            && self.context.pool.is_drained()
    }

    /// Handles the passing of time. It may be called at any time.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.process_event(now, |state| state.changed_calls.append(&mut state.deferred_calls));
    }

    /// Starts a call. Exactly one `Action::Finish` follows, at the latest after `handle_call_end`.
    pub fn handle_call(&mut self, now: Timestamp, request: CallRequest) -> CallId {
        self.handle_shared_call(now, Arc::new(BlockResults::new(&request)), request)
    }

    /// Like [`Self::handle_call`], and records the call's progress in the new `results`.
    pub(crate) fn handle_shared_call(
        &mut self,
        now: Timestamp,
        results: Arc<BlockResults>,
        request: CallRequest,
    ) -> CallId {
        self.process_event(now, |state| {
            state.last_call_id += 1;
            let id = CallId(state.last_call_id);
            state.start_call(id, request, results);
            if state.is_closed {
                state.finish_call(id, Reason::ClientClosed);
            } else if state.calls.len() > MAX_CALL_COUNT {
                state.finish_call(id, Reason::QueueFull);
            } else if state.context.view.nodes().is_empty() {
                state.context.discovery.request_refresh(now);
            }
            id
        })
    }

    /// Ends a call if it is running, and gives its unsettled blocks `reason`.
    pub fn handle_call_end(&mut self, now: Timestamp, id: CallId, reason: Reason) {
        self.process_event(now, |state| state.finish_call(id, reason));
    }

    /// Like [`Self::handle_call_end`], for a thread that must meet a deadline: leaves the decisions of other calls and
    /// the due timers to the next event, for which [`Self::poll_timeout`] asks.
    pub(crate) fn end_call(&mut self, now: Timestamp, id: CallId, reason: Reason) {
        (self.context.now, self.has_deferred_decisions) = (now, true);
        self.finish_call(id, reason);
    }

    /// Adds what the caller knows to the next reports.
    pub fn handle_caller_report(&mut self, now: Timestamp, report: CallerReport) {
        self.process_event(now, |state| {
            state.reports.add_caller_report(report);
            state.context.timers.set_time(Timer::Reports, state.reports.poll_timeout());
        });
    }

    /// Ends all calls and connections, and every later call at once.
    pub fn handle_close(&mut self, now: Timestamp) {
        self.process_event(now, |state| {
            for id in Vec::from_iter(state.calls.keys().copied()) {
                state.finish_call(id, Reason::ClientClosed);
            }
            for &node in state.context.view.nodes() {
                state.context.pool.close_node_connections(node, Reason::ClientClosed);
            }
            state.is_closed = true;
        });
    }

    /// Replaces all connections if the credential has changed.
    pub fn handle_credential_version(&mut self, now: Timestamp, version: u64) {
        self.context.pool.set_credential_version(version, &mut self.context.timers, now);
    }

    /// Handles the result of an `Action::CheckCached`: in its order, each block's index and whether it has a copy.
    pub fn handle_cache_check(&mut self, now: Timestamp, id: CallId, results: &[(usize, bool)]) {
        self.process_event(now, |state| {
            state.update_restore(id, |restore, context| restore.handle_cache_check(results, context));
        });
    }

    /// Handles the search of an `Action::ReadCached`: each block's index, and whether it will be copied.
    pub fn handle_cache_search(&mut self, now: Timestamp, id: CallId, results: &[(usize, bool)]) {
        self.process_event(now, |state| {
            state.update_restore(id, |restore, _| {
                results.iter().for_each(|&(index, is_cached)| restore.handle_cache_search(index, is_cached));
            });
        });
    }

    /// Handles a block of an `Action::ReadCached` that was copied to the caller. If that failed, which `block` is
    /// `None` for, or the bytes are not the owner's, the block is fetched from its node.
    pub fn handle_cached_block(
        &mut self,
        now: Timestamp,
        id: CallId,
        index: usize,
        block: Option<ReceivedBlock>,
        evidence: &LeaseEvidence,
    ) {
        self.process_event(now, |state| {
            state.update_restore(id, |restore, context| {
                restore.handle_cached_block(index, block, evidence, context)
            });
        });
    }

    /// Asks the node with `epoch` about cached blocks. Its answers come as `Action::ConfirmCached`, if at all.
    pub fn handle_recheck(&mut self, now: Timestamp, namespace: &Namespace, epoch: Epoch, keys: &[BlockKey]) {
        self.process_event(now, |Self { context, is_closed, .. }| {
            let is_usable = |&node: &NodeId| !*is_closed && context.find_failure(node).is_none();
            let Some(node) = context.view.find_node(epoch).filter(is_usable) else { return };
            let timeout = context.settings.get_connection_timeout();
            for keys in keys.chunks(MAX_REQUEST_BLOCKS) {
                let batch = Batch {
                    epoch,
                    namespace: namespace.clone(),
                    keys: keys.to_vec(),
                    context_count: 0,
                    timeout,
                };
                let pending = Pending::Recheck { namespace: namespace.clone(), keys: keys.to_vec() };
                context.send_request(node, Request::Probe { batch, purpose: Purpose::Recheck }, pending);
            }
        });
    }

    /// Runs `handle`, and then every decision that it or the time has made possible.
    fn process_event<T>(&mut self, now: Timestamp, handle: impl FnOnce(&mut Self) -> T) -> T {
        (self.context.now, self.has_deferred_decisions) = (now, false);
        let result = handle(self);
        while !self.is_closed {
            if let Some(event) = self.context.discovery.poll_event() {
                self.apply_discovery_event(event);
            } else if let Some((id, block_count)) = self.poll_grant() {
                self.grant_blocks(id, block_count);
            } else if let Some(id) = self.changed_calls.pop_first() {
                self.advance_call(id);
            } else if let Some(node) = self.context.pool.pop_writable_node() {
                self.send_reserves(node);
            } else {
                self.context.timers.set_time(Timer::Discovery, Some(self.context.discovery.poll_timeout()));
                self.start_exchanges();
                let Some(timer) = self.context.timers.pop_due(now) else { break };
                self.handle_timer(timer);
            }
        }
        result
    }

    fn poll_grant(&mut self) -> Option<(CallId, usize)> {
        let Context { now, download_window, upload_window, .. } = &mut self.context;
        download_window.poll_grant(*now).or_else(|| upload_window.poll_grant(*now))
    }

    fn grant_blocks(&mut self, id: CallId, block_count: usize) {
        let call = self.calls.get_mut(&id).expect("a window has only running calls");
        call.blocks_mut().advance_frontier(block_count, self.context.now);
        call.report_demand(&mut self.context);
        if !self.deferred_calls.contains(&id) {
            self.changed_calls.insert(id);
        }
    }

    fn handle_timer(&mut self, timer: Timer) {
        let Context { now, timers, discovery, pool, health, .. } = &mut self.context;
        match timer {
            Timer::Discovery => discovery.handle_timeout(*now),
            Timer::Ages(id) | Timer::Reserve(id) => self.update_store(id, Store::handle_timeout),
            Timer::Breaker(node) => match health
                .update_breaker(node, timers, |breaker| breaker.handle_timeout(*now))
            {
                Some(BreakerAction::SendPing) => {
                    let connection = pool.choose_ping_connection(node, *now);
                    pool.send_request(connection, Request::Ping { payload_bytes: 0 }, Pending::Ping, *now);
                }
                Some(BreakerAction::Reconnect) => pool.close_node_connections(node, Reason::NodeStalled),
                None => {}
            },
            Timer::StallWait => self.wake_stall_waiters(),
            Timer::Connect(node) => pool.handle_timeout(node, *now),
            Timer::SlowLink(node) => self.confirm_slow_link(node),
            Timer::Links => self.check_links(),
            Timer::Progress => self.share_progress(),
            Timer::Reports => self.send_reports(),
        }
    }

    /// Changes the call, if it is running, and marks it for a decision.
    fn update_call<T>(&mut self, id: CallId, update: impl FnOnce(&mut Call, &mut Context) -> T) -> Option<T> {
        let result = update(self.calls.get_mut(&id)?, &mut self.context);
        self.changed_calls.insert(id);
        Some(result)
    }

    fn update_restore<T>(
        &mut self,
        id: CallId,
        update: impl FnOnce(&mut Restore, &mut Context) -> T,
    ) -> Option<T> {
        self.update_call(id, |call, context| match call {
            Call::Restore(restore) => Some(update(restore, context)),
            Call::Store(_) => None,
        })?
    }

    fn update_store(&mut self, id: CallId, update: impl FnOnce(&mut Store, &mut Context)) {
        self.update_call(id, |call, context| {
            if let Call::Store(store) = call {
                update(store, context);
            }
        });
    }

    /// Asks for a decision on each of `runs`.
    fn wake_runs(&mut self, runs: BTreeSet<RunId>) {
        for (id, run_index) in runs {
            self.update_call(id, |call, _| call.blocks_mut().mark_run_changed(run_index));
        }
    }

    fn wake_stall_waiters(&mut self) {
        self.context.timers.set_time(Timer::StallWait, None);
        let runs = std::mem::take(&mut self.context.stall_waiters);
        self.wake_runs(runs);
    }

    /// Handles the loss or the rejection of the requests that `blocks` wait for.
    fn fail_requests(&mut self, blocks: impl IntoIterator<Item = AwaitedBlocks>, mut failure: Failure) {
        if failure.reason == Reason::NodeStalled && self.context.health.is_overloaded(self.context.now) {
            failure.recovery = Recovery::GiveUp;
        }
        for awaited in blocks {
            self.update_call(awaited.call, |call, _| call.handle_failure(&awaited, failure));
        }
    }

    /// Splits the call's blocks into the runs of the current ring.
    fn start_call(&mut self, id: CallId, request: CallRequest, results: Arc<BlockResults>) {
        let (mut call, now) = (Call::new(id, request, results, &self.context), self.context.now);
        if call.blocks().run_layout().is_some()
            && let Some(window) = self.context.find_window(call.blocks().request().operation)
        {
            window.add_call(id, call.blocks().create_transfer(), now);
            call.report_demand(&mut self.context);
        }
        self.calls.insert(id, call);
        self.changed_calls.insert(id);
    }

    fn advance_call(&mut self, id: CallId) {
        let (Some(call), context) = (self.calls.get_mut(&id), &mut self.context) else { return };
        // Without a rejection, the delays may come from a queue on the client's own link, and a round trip for each
        // run would take too long. A call that allows holes would wait out the stall timeout of one node after another.
        let concurrency = if context.now < self.serial_until {
            Concurrency::Serial
        } else if context.health.is_overloaded(context.now) && !call.blocks().request().allow_holes {
            Concurrency::Doubling
        } else {
            Concurrency::Parallel
        };
        if call.advance(concurrency, context) {
            return self.finish_call(id, Reason::BehindHole);
        }
        call.report_demand(context);
        if call.blocks().has_changed_runs() {
            self.deferred_calls.insert(id);
        }
    }

    /// Reserves the node's waiting runs as far as its connections have room. If it has failed, they choose again.
    fn send_reserves(&mut self, node: NodeId) {
        let Some(mut runs) = self.context.upload_waiters.remove(&node) else { return };
        while let Some(&((_, id), run_index)) = runs.first() {
            if self.context.health.find_failure(node).is_some() {
                self.update_call(id, |call, _| call.blocks_mut().mark_run_changed(run_index));
            } else if let Some(room) = find_upload_room(node, &mut self.context) {
                self.update_store(id, |store, context| store.reserve_run(run_index, node, room, context));
            } else {
                self.context.upload_waiters.insert(node, runs);
                return;
            }
            runs.pop_first();
        }
    }

    fn finish_call(&mut self, id: CallId, reason: Reason) {
        let Some(call) = self.calls.remove(&id) else { return };
        self.changed_calls.remove(&id);
        self.deferred_calls.remove(&id);
        let request = call.blocks().request().clone();
        let outcome = call.finish(reason, &mut self.context);
        if !matches!(reason, Reason::Cancelled | Reason::ClientClosed) {
            self.reports.add_call(&request, &outcome, &self.context.settings.reports, self.context.now);
            self.context.timers.set_time(Timer::Reports, self.reports.poll_timeout());
        }
        self.context.actions.push_back(Action::Finish { call: id, outcome });
    }

    /// Counts go to a random node. A tenant's descriptions go to one node, so that not every node keeps all of them.
    fn send_reports(&mut self) {
        let (now, any_connection) = (self.context.now, self.choose_any_connection());
        let is_overloaded = now < self.serial_until || self.context.health.is_overloaded(now);
        let settings = any_connection.map(|_| &self.context.settings.reports);
        for report in self.reports.take_reports(is_overloaded, settings, now) {
            let connection = match report.content {
                ReportContent::Counts(_) => any_connection,
                ReportContent::Description(_) => {
                    let (nodes, tenant) = (self.context.view.nodes(), &report.namespace.tenant);
                    let hash =
                        tenant.bytes().fold(0_usize, |hash, byte| hash.wrapping_mul(31) ^ usize::from(byte));
                    let (before, after) = nodes.split_at(hash % nodes.len().max(1));
                    after.iter().chain(before).find_map(|&node| self.find_usable_connection(node))
                }
            };
            let Some(connection) = connection else { return };
            self.context.pool.send_message(connection, Request::Report(report));
        }
    }

    /// Returns an open connection to the node, if its breaker is closed.
    fn find_usable_connection(&self, node: NodeId) -> Option<ConnectionId> {
        self.context.health.is_closed(node).then(|| self.context.pool.find_open_connection(node))?
    }

    /// Returns the first result of `find` for the nodes, beginning with a random one.
    fn search_nodes<T>(&mut self, find: impl Fn(&Self, NodeId) -> Option<T>) -> Option<T> {
        let nodes = self.context.view.nodes();
        let (before, after) = nodes.split_at(self.random.random_range(0..nodes.len().max(1)));
        after.iter().chain(before).find_map(|&node| find(self, node))
    }

    /// Returns an open connection to a random member whose breaker is closed.
    fn choose_any_connection(&mut self) -> Option<ConnectionId> {
        self.search_nodes(Self::find_usable_connection)
    }
}
