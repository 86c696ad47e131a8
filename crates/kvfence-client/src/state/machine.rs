//! Passes events between the client's components, and starts and ends calls.

mod connections;
mod replies;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::limits::{MAX_PING_BYTES, MAX_REQUEST_BLOCKS};
use kvfence_core::message::{Batch, Purpose, Request};
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::action::{Action, CallId, CallRequest, ConnectionId, NodeId, Notice, RingOffer, Settings};
use super::breaker::{BreakerAction, Cause, Verdict};
use super::call::Call;
use super::context::Context;
use super::discovery::{Discovery, DiscoveryEvent};
use super::pool::ConnectionPool;
use super::reports::PrefixReports;
use super::request::Pending;
use super::restore::{Restore, RestoreOptions};
use super::router::Router;
use super::store::find_upload_room;
use crate::outcome::{Operation, Reason, Status};

/// The most running calls of one client.
const MAX_CALL_COUNT: usize = 8192;
/// How long restores are paced after an unpaced one met its deadline in mid-transfer.
const PACING_PERIOD: Duration = Duration::from_secs(3);
/// How long calls are serial after a node has shed a request. Parallel requests would mostly be for blocks behind
/// the next rejection, and even rejecting them would take all of the nodes' CPU time. A node that sheds reads gets no
/// reserves for as long, because it sheds those first.
const SERIAL_PERIOD: Duration = Duration::from_secs(1);
/// One restore in this many tests the slow links of its owners, which keeps that traffic far below their share.
const RESTORES_PER_TRIAL: u32 = 256;

/// The state of one client.
pub struct State {
    settings: Settings,
    /// The time of the current event.
    now: Timestamp,
    random: SmallRng,
    is_closed: bool,
    discovery: Discovery,
    /// The nodes that were asked to confirm the current ring for its history.
    confirming_nodes: BTreeSet<NodeId>,
    pool: ConnectionPool,
    router: Router,
    reports: PrefixReports,
    calls: BTreeMap<CallId, Call>,
    last_call_id: u64,
    /// The calls that need a decision before the event ends.
    changed_calls: BTreeSet<CallId>,
    /// The calls that continue at the next timeout, so that their decisions do not outlast a deadline.
    deferred_calls: BTreeSet<CallId>,
    /// The stores' runs that wait for room in an upload window of each node, oldest call first.
    waiting_runs: BTreeMap<NodeId, BTreeSet<(CallId, usize)>>,
    /// Until then, restores start with a small window.
    paced_until: Timestamp,
    /// Until then, each call asks about one run at a time.
    serial_until: Timestamp,
    actions: VecDeque<Action>,
}

impl State {
    /// Creates a client whose first timeout asks the seeds for a ring.
    pub fn new(settings: Settings, now: Timestamp) -> Self {
        let mut random = SmallRng::seed_from_u64(settings.random_seed);
        Self {
            now,
            is_closed: false,
            discovery: Discovery::new(settings.seed_count, random.random(), now),
            confirming_nodes: BTreeSet::new(),
            pool: ConnectionPool::new(settings.clone(), random.random()),
            router: Router::new(&settings),
            reports: PrefixReports::default(),
            calls: BTreeMap::new(),
            last_call_id: 0,
            changed_calls: BTreeSet::new(),
            deferred_calls: BTreeSet::new(),
            waiting_runs: BTreeMap::new(),
            paced_until: Timestamp::ZERO,
            serial_until: Timestamp::ZERO,
            actions: VecDeque::new(),
            random,
            settings,
        }
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.pool.poll_action().or_else(|| self.actions.pop_front())
    }

    /// Returns when `handle_timeout` is due.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let resumes_at = (!self.deferred_calls.is_empty()).then_some(self.now);
        let times =
            [resumes_at, self.pool.poll_timeout(), self.router.poll_timeout(), self.reports.poll_timeout()];
        times.into_iter().flatten().chain([self.discovery.poll_timeout()]).min().filter(|_| !self.is_closed)
    }

    /// Returns the current ring, which is empty until a seed has answered.
    pub fn get_ring(&self) -> &Arc<Ring> {
        &self.router.view().ring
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
            && self.waiting_runs.is_empty()
            && self.pool.is_drained()
    }

    /// Handles the passing of time. It may be called at any time.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.process_event(now, |state| state.changed_calls.append(&mut state.deferred_calls));
    }

    /// Starts a call. Exactly one `Action::Finish` follows, at the latest after `handle_call_end`.
    pub fn handle_call(&mut self, now: Timestamp, request: CallRequest) -> CallId {
        self.process_event(now, |state| {
            state.last_call_id += 1;
            let id = CallId(state.last_call_id);
            state.route_call(id, request);
            if state.is_closed {
                state.finish_call(id, Reason::ClientClosed);
            } else if state.calls.len() > MAX_CALL_COUNT {
                state.finish_call(id, Reason::QueueFull);
            } else if state.router.view().members.is_empty() {
                state.discovery.request_refresh(now);
            }
            id
        })
    }

    /// Ends a call if it is running, and gives its unsettled blocks `reason`.
    pub fn handle_call_end(&mut self, now: Timestamp, id: CallId, reason: Reason) {
        self.process_event(now, |state| state.finish_call(id, reason));
    }

    /// Ends all calls and connections, and every later call at once.
    pub fn handle_close(&mut self, now: Timestamp) {
        self.process_event(now, |state| {
            for id in Vec::from_iter(state.calls.keys().copied()) {
                state.finish_call(id, Reason::ClientClosed);
            }
            for (node, _) in &state.router.view().members {
                state.pool.close_node_connections(*node, Reason::ClientClosed);
            }
            state.is_closed = true;
        });
    }

    /// Replaces all connections if the credential has changed.
    pub fn handle_credential_version(&mut self, now: Timestamp, version: u64) {
        self.pool.set_credential_version(version, now);
    }

    /// Handles the answer to an `Action::FetchRing`.
    pub fn handle_seed_answer(
        &mut self,
        now: Timestamp,
        attempt_id: u64,
        answer: Result<RingOffer, (Reason, String)>,
    ) {
        self.process_event(now, |state| {
            if let Err((reason, _)) = answer {
                state.notify(Notice::ConnectionFailed(reason));
            }
            answer.iter().for_each(|offer| state.router.history.record_offer(offer, now));
            let answer = answer.map_err(|(reason, text)| (reason, Some(text)));
            state.discovery.handle_answer(attempt_id, answer, true, now);
        });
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
        self.process_event(now, |state| {
            let is_usable = |&node: &NodeId| {
                !state.is_closed
                    && state.router.find_failure(node).is_none()
                    && !state.pool.is_queue_full(node)
            };
            let Some(node) = state.router.find_node(epoch).filter(is_usable) else { return };
            for keys in keys.chunks(MAX_REQUEST_BLOCKS) {
                let (namespace, keys) = (namespace.clone(), keys.to_vec());
                let timeout = state.settings.get_connection_timeout();
                let batch = Batch {
                    epoch,
                    namespace: namespace.clone(),
                    keys: keys.clone(),
                    context_count: 0,
                    timeout,
                };
                let connection = state.pool.choose_connection(node, now);
                let request = Request::Probe { batch, purpose: Purpose::Recheck };
                state.pool.send_request(connection, request, Pending::Recheck { namespace, keys }, now);
            }
        });
    }

    /// Runs `handle`, and then every decision that it or the time has made possible.
    fn process_event<T>(&mut self, now: Timestamp, handle: impl FnOnce(&mut Self) -> T) -> T {
        self.now = now;
        let result = handle(self);
        while !self.is_closed {
            self.discovery.handle_timeout(now);
            if let Some(event) = self.discovery.poll_event() {
                self.apply_discovery_event(event);
            } else if let Some(id) = self.changed_calls.pop_first() {
                self.advance_call(id);
            } else if let Some(node) = self.pool.pop_writable_node() {
                self.send_reserves(node);
            } else if let Some((node, action)) = self.router.poll_breaker(now) {
                self.apply_breaker_action(node, action);
            } else {
                self.pool.handle_timeout(now);
                self.send_reports();
                break;
            }
        }
        result
    }

    fn notify(&mut self, notice: Notice) {
        self.actions.push_back(Action::Notify(notice));
    }

    /// Changes the call, if it is running, and marks it for a decision.
    fn update_call<T>(&mut self, id: CallId, update: impl FnOnce(&mut Call, &mut Context) -> T) -> Option<T> {
        let Self { now, calls, router, pool, actions, .. } = self;
        let result = update(calls.get_mut(&id)?, &mut Context { now: *now, call: id, router, pool, actions });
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

    /// Handles the loss or the rejection of the requests for `blocks`. They are repeated if `may_retry` is set.
    fn lose_blocks(
        &mut self,
        blocks: impl IntoIterator<Item = (CallId, Vec<usize>)>,
        reason: Reason,
        may_retry: bool,
    ) {
        let may_retry =
            may_retry && !(reason == Reason::NodeStalled && self.router.overload.is_overloaded(self.now));
        for (id, indexes) in blocks {
            self.update_call(id, |call, _| {
                indexes.into_iter().for_each(|index| call.handle_lost_block(index, reason, may_retry));
            });
        }
    }

    /// Places the call's blocks on the current ring.
    fn route_call(&mut self, id: CallId, request: CallRequest) {
        let options = RestoreOptions {
            has_host_cache: self.settings.has_host_cache,
            is_paced: self.now < self.paced_until,
        };
        self.calls.insert(id, Call::new(request, options, &self.router, self.now));
        self.changed_calls.insert(id);
        if self.random.random_ratio(1, RESTORES_PER_TRIAL) {
            self.test_slow_links(id);
        }
    }

    /// Asks each owner with a slow link for as many zeros as a run of the restore has bytes. Only payload can show a
    /// node that its link has recovered, and it may no longer have any block that is in use.
    fn test_slow_links(&mut self, id: CallId) {
        let blocks = self.calls[&id].blocks();
        for run in blocks.first_runs().iter().filter(|_| blocks.request().operation == Operation::Restore) {
            let route = self.router.find_route(blocks.view(), blocks.get_placement_hash(run.start), self.now);
            if let Some(node) = route.skipped_owner.map(|(member, _)| blocks.get_node(member))
                && self.router.find_cause(node) == Some(Cause::Degraded(Verdict::SlowLink))
                && let Some(connection) = self.pool.find_open_connection(node)
            {
                let payload_bytes = (run.len() * blocks.block_bytes()).min(MAX_PING_BYTES) as u32;
                self.pool.send_request(
                    connection,
                    Request::Ping { payload_bytes },
                    Pending::RingVersion,
                    self.now,
                );
            }
        }
    }

    /// Returns the calls that wait for the first ring.
    fn list_unrouted_calls(&self) -> Vec<CallId> {
        self.calls
            .iter()
            .filter(|(_, call)| call.blocks().view().members.is_empty())
            .map(|(&id, _)| id)
            .collect()
    }

    fn advance_call(&mut self, id: CallId) {
        let Self { now, calls, router, pool, actions, waiting_runs, .. } = self;
        let Some(call) = calls.get_mut(&id) else { return };
        // A call that allows holes would wait out the stall timeout of one node after another.
        let is_serial = *now < self.serial_until
            || router.overload.is_overloaded(*now) && !call.blocks().request().allow_holes;
        let mut nodes = Vec::new();
        let is_complete = call.advance(
            is_serial,
            &mut Context { now: *now, call: id, router, pool, actions },
            |node, run_index| {
                waiting_runs.entry(node).or_default().insert((id, run_index));
                nodes.push(node);
            },
        );
        if is_complete {
            self.finish_call(id, Reason::BehindHole);
        } else if call.blocks().has_changed_runs() {
            self.deferred_calls.insert(id);
        }
        nodes.into_iter().for_each(|node| self.send_reserves(node));
    }

    /// Reserves the node's waiting runs as far as its upload windows have room, or routes them anew if it has failed.
    fn send_reserves(&mut self, node: NodeId) {
        let Some(mut runs) = self.waiting_runs.remove(&node) else { return };
        while let Some(&(id, run_index)) = runs.first() {
            let room = match self.router.find_failure(node) {
                None => Some(find_upload_room(&mut self.pool, node, self.now)),
                Some(_) => None,
            };
            if room == Some(None) {
                self.waiting_runs.insert(node, runs);
                return;
            }
            runs.pop_first();
            self.update_call(id, |call, context| match (call, room.flatten()) {
                (Call::Store(store), Some(room)) => store.reserve_run(run_index, node, room, context),
                (call, _) => call.blocks_mut().mark_run_changed(run_index),
            });
        }
    }

    fn finish_call(&mut self, id: CallId, reason: Reason) {
        let Self { now, calls, changed_calls, router, pool, actions, .. } = self;
        let Some(call) = calls.remove(&id) else { return };
        changed_calls.remove(&id);
        self.deferred_calls.remove(&id);
        match &call {
            Call::Restore(restore) => {
                let was_cut_short =
                    restore.finish(&mut Context { now: *now, call: id, router, pool, actions });
                // A cancelled get no longer counts towards the stall timeout, so a ping replaces it.
                if matches!(reason, Reason::Deadline | Reason::Cancelled) {
                    for node in restore.list_unanswered_nodes() {
                        router.update_breaker(node, |breaker| breaker.request_ping(false, *now));
                    }
                }
                // Pacing adds round trips and so can cause a timeout itself. Only an unpaced restore renews it.
                if was_cut_short && reason == Reason::Deadline {
                    self.paced_until = self.now + PACING_PERIOD;
                }
            }
            Call::Store(_) => self.waiting_runs.retain(|_, runs| {
                runs.extract_if((id, 0)..=(id, usize::MAX), |_| true).for_each(drop);
                !runs.is_empty()
            }),
        }
        let outcome = call.blocks().create_outcome(reason);
        if !matches!(reason, Reason::Cancelled | Reason::ClientClosed) {
            self.reports.add_outcome(call.blocks().request(), &outcome);
        }
        self.actions.push_back(Action::Finish { call: id, outcome });
    }

    fn send_reports(&mut self) {
        if self.reports.poll_timeout().is_some_and(|time| time <= self.now) {
            let is_overloaded = self.now < self.serial_until || self.router.overload.is_overloaded(self.now);
            let reports = self.reports.take_reports(is_overloaded, self.now);
            let Some(connection) = self.choose_any_connection() else { return };
            reports.into_iter().for_each(|report| self.pool.send_message(connection, report));
        }
    }

    /// Returns an open connection to the node, if its breaker is closed.
    fn find_usable_connection(&self, node: NodeId) -> Option<ConnectionId> {
        self.router.find_cause(node).is_none().then(|| self.pool.find_open_connection(node))?
    }

    /// Returns an open connection to a random member whose breaker is closed.
    fn choose_any_connection(&mut self) -> Option<ConnectionId> {
        let members = &self.router.view().members;
        let (before, after) = members.split_at(self.random.random_range(0..members.len().max(1)));
        after.iter().chain(before).find_map(|&(node, _)| self.find_usable_connection(node))
    }

    fn apply_breaker_action(&mut self, node: NodeId, action: BreakerAction) {
        match action {
            BreakerAction::SendPing { asks_for_rate } => {
                let request =
                    if asks_for_rate { Request::GetLinkRate } else { Request::Ping { payload_bytes: 0 } };
                let connection = self.pool.choose_ping_connection(node, self.now);
                self.pool.send_request(connection, request, Pending::Ping, self.now);
            }
            BreakerAction::Reconnect => self.pool.close_node_connections(node, Reason::NodeStalled),
        }
    }

    fn apply_discovery_event(&mut self, event: DiscoveryEvent) {
        match event {
            DiscoveryEvent::AskMember { attempt_id, node } => {
                let connection = match node {
                    Some(node) => self
                        .router
                        .find_failure(node)
                        .is_none()
                        .then(|| self.pool.find_open_connection(node))
                        .flatten(),
                    None => self.choose_any_connection(),
                };
                match connection {
                    Some(id) => {
                        self.pool.send_request(id, Request::GetRing, Pending::Ring { attempt_id }, self.now)
                    }
                    None => {
                        self.discovery.handle_answer(attempt_id, Err((Reason::NoRing, None)), false, self.now)
                    }
                }
            }
            DiscoveryEvent::Act(action) => self.actions.push_back(action),
            DiscoveryEvent::RingChanged(ring) => self.install_ring(ring),
            DiscoveryEvent::Failed(reason) => {
                self.list_unrouted_calls().into_iter().for_each(|id| self.finish_call(id, reason));
            }
        }
    }

    fn install_ring(&mut self, ring: Arc<Ring>) {
        let change = self.router.install_ring(ring, self.now);
        let view = self.router.view().clone();
        for index in change.added_indexes {
            let (node, member) = &view.members[index];
            self.pool.add_node(*node, member.clone(), index, view.members.len(), self.now);
        }
        for node in change.removed_nodes {
            self.pool.remove_node(node, Reason::EpochRemoved);
            self.send_reserves(node);
        }
        for id in self.list_unrouted_calls() {
            self.route_call(id, self.calls[&id].blocks().request().clone());
        }
        self.notify(Notice::RingChanged);
        self.confirming_nodes.clear();
        let (before, after) = view.members.split_at(self.random.random_range(0..view.members.len().max(1)));
        _ = after.iter().chain(before).any(|&(node, _)| self.request_confirmation(node));
    }

    /// Asks the node for its ring if the ring's history needs that, and returns whether it did.
    fn request_confirmation(&mut self, node: NodeId) -> bool {
        let is_needed =
            self.router.history.needs_confirmation(&self.router.view().ring, &self.pool.get_epoch(node));
        let Some(connection) = is_needed.then(|| self.find_usable_connection(node)).flatten() else {
            return false;
        };
        self.pool.send_request(connection, Request::GetRing, Pending::Ring { attempt_id: 0 }, self.now);
        true
    }
}
