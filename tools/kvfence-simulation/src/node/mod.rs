//! A node process: the driver of the production membership machine, sessions and handover.

mod connections;
mod copies;
mod cpu;
mod drive;
mod moves;
mod restarts;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use connections::{Connection, WakeQueue};
use copies::CopyCheck;
use cpu::FrameQueue;
use drive::Drive;
pub use drive::draw_disk_settings;
use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::lease::{Lease, subtract_drift_margin};
use kvfence_core::membership::store::TransactionResult;
use kvfence_core::membership::{
    Config, MAX_MEMBER_TIMEOUT, Machine, Output, PeerCall, PeerReply, PurgePosition, PurgeScope, Timing,
};
use kvfence_core::message::Request;
use kvfence_core::message::purge::{PurgeReply, PurgeRequest};
use kvfence_core::ring::MemberState;
use kvfence_core::time::Timestamp;
use kvfence_node::NodeState;
use kvfence_node::arena::GRANULE_BYTES;
use kvfence_node::handover::Drain;
use kvfence_node::retention::Import;
use kvfence_node::store::{BlockStore, Policies, StoreContext};
use moves::RunningExchange;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::checker::{PAYLOAD_BYTES, Violation, generate_payload};
use crate::context::{Context, parse_address};
use crate::fault::Defect;
use crate::message::{Frame, Message, NodeMessage};
use crate::network::{HostId, STORE_HOST, SocketId};

/// The I/O threads of a node. They take no time. A run with CPU costs uses only the first.
const THREAD_COUNT: usize = 4;
/// The default of `--drain-timeout`.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(45);

pub struct Node {
    host: HostId,
    process_id: u64,
    timing: Timing,
    pub machine: Machine,
    pub state: Arc<NodeState>,
    connections: BTreeMap<SocketId, Box<Connection>>,
    wake_queue: WakeQueue,
    frame_queue: FrameQueue,
    exchanges: BTreeMap<SocketId, RunningExchange>,
    drain: Option<Drain>,
    drive: Option<Drive>,
    /// The import that is running.
    import: Option<Import>,
    last_purge: PurgePosition,
    /// The blocks of the previous epoch, with [`Defect::KeepBlocksAcrossEpochs`].
    previous_store: Option<Arc<BlockStore>>,
    /// The id of the transaction in flight, and the true time of its timeout.
    transaction: Option<(u64, Duration)>,
    /// The store's restart count when the current connection to it was opened.
    connection: Option<u64>,
    copy_check: CopyCheck,
    /// The true time of the earliest scheduled wake.
    wake_at: Duration,
    /// When the last transaction was sent, and when the last acknowledged join or heartbeat was.
    transaction_sent_at: Timestamp,
    heartbeat_sent_at: Timestamp,
    /// The request and true start time of each purge that this node runs.
    purges: BTreeMap<u64, (PurgeRequest, Duration)>,
}

impl Node {
    pub fn start(host: HostId, name: &str, context: &mut Context) -> Self {
        let timing = context.settings.mixed_timings.choose(&mut context.network.random);
        let (address, timing) = (host.to_string().into(), *timing.unwrap_or(&context.settings.timing));
        let timing = Timing { member_timeout: timing.member_timeout.min(MAX_MEMBER_TIMEOUT), ..timing };
        let mut weights = context.node_hosts.iter().zip(context.settings.node_weights);
        let weight = weights.find(|&(&node_host, _)| node_host == host).map_or(1, |(_, &weight)| weight);
        let config =
            Config { name: name.into(), address, weight, run_layout: context.settings.run_layout, timing };
        context.network.schedule(host, Duration::ZERO, Message::Node(NodeMessage::Wake));
        let mut policies = Policies::default();
        policies.max_ages.default = context.settings.max_age;
        policies.quotas.default = context.settings.disk.map(|disk| disk.memory_blocks * GRANULE_BYTES as u64);
        let mut store_context = StoreContext::new(context.arena.clone(), policies, host as u64);
        let process_id = context.network.allocate_id();
        let drive = context
            .settings
            .disk
            .map(|disk| Drive::new(host, process_id, disk, context.network.read_clock(host)));
        if let Some(drive) = &drive {
            store_context = store_context.with_disk(drive.tier.clone());
        }
        context.network.schedule(host, Duration::ZERO, Message::Node(NodeMessage::MoveTimer { process_id }));
        let mut machine = Machine::new(config, context.network.random.random());
        if !context.settings.is_new_cluster {
            machine.set_fingerprints(vec![[1; 16]]);
        }
        let mut node = Self {
            host,
            process_id,
            timing,
            machine,
            state: NodeState::new(store_context, THREAD_COUNT, None),
            connections: BTreeMap::new(),
            wake_queue: WakeQueue::default(),
            frame_queue: FrameQueue::default(),
            exchanges: BTreeMap::new(),
            drain: None,
            drive,
            import: None,
            last_purge: PurgePosition::default(),
            previous_store: None,
            transaction: None,
            connection: None,
            copy_check: CopyCheck::default(),
            wake_at: Duration::ZERO,
            transaction_sent_at: Timestamp::ZERO,
            heartbeat_sent_at: Timestamp::ZERO,
            purges: BTreeMap::new(),
        };
        node.start_retention(context);
        node
    }

    pub fn handle_message(&mut self, message: NodeMessage, context: &mut Context) {
        // The data path runs on other threads, so it can run between two outputs of the machine.
        let Some(message) = self.serve_clients(message, context) else {
            return self.start_drive_jobs(context);
        };
        if !self.apply_outputs(context) {
            return context.network.schedule(self.host, Duration::ZERO, Message::Node(message));
        }
        self.feed_machine(message, context);
        self.machine.set_handed_over_revision(self.state.get_handed_over_revision());
        self.machine.set_failed_sources(self.state.get_move_progress().has_failed_sources);
        self.machine.set_claimed_epoch(self.state.get_claimed_epoch());
        self.machine.poll(context.network.read_clock(self.host));
        let is_drained = self.apply_outputs(context);
        self.schedule_wake(is_drained, context);
    }

    /// Resets the connections, as the kernel does when the process ends.
    pub fn exit(self, context: &mut Context) {
        self.connections
            .into_keys()
            .chain(self.exchanges.into_keys())
            .for_each(|socket| context.network.close_socket(socket));
    }

    /// Handles a message of the data path, and returns any other message.
    fn serve_clients(&mut self, message: NodeMessage, context: &mut Context) -> Option<NodeMessage> {
        let now = context.network.read_clock(self.host);
        if context.has_defect(Defect::SkipLeaseCheck) {
            let extend = |lease: Lease| Lease {
                expires_at: lease.expires_at.max(now + Duration::from_secs(1)),
                ..lease
            };
            self.state.set_lease(self.state.get_lease().map(extend));
        }
        let socket = match message {
            NodeMessage::MoveTimer { process_id } => {
                if process_id == self.process_id {
                    self.handle_move_timer(context);
                }
                return None;
            }
            NodeMessage::DriveDone { process_id, job_id } => {
                if let Some(drive) = self.drive.as_mut().filter(|_| process_id == self.process_id) {
                    drive.finish_job(job_id, &self.state, context);
                }
                return None;
            }
            NodeMessage::CpuIdle { process_id } => {
                if process_id == self.process_id {
                    let socket = self.handle_next_frame(context);
                    self.advance_connections(socket, context);
                }
                return None;
            }
            NodeMessage::Ready(socket) if self.exchanges.contains_key(&socket) => {
                self.advance_exchange(socket, context);
                return None;
            }
            NodeMessage::Ready(socket) => socket,
            NodeMessage::PausedRequest(paused) => {
                let (socket, request_id, request, read_at) = *paused;
                self.connections.get_mut(&socket)?.handle_request(
                    request_id,
                    request,
                    Duration::ZERO,
                    read_at,
                    context,
                );
                socket
            }
            message => return Some(message),
        };
        while !context.network.is_paused(self.host)
            && let Some(frame) = context.network.read_frame(socket)
        {
            self.submit_frame(socket, frame, context);
        }
        if context.network.is_paused(self.host) {
            context.network.schedule(self.host, Duration::ZERO, Message::Node(NodeMessage::Ready(socket)));
        } else {
            self.advance_connections(Some(socket), context);
        }
        None
    }

    /// Also advances the sessions whose reads have ended, which can ask for further ones.
    fn start_drive_jobs(&mut self, context: &mut Context) {
        while let Some(drive) = self.drive.as_mut().filter(|_| !context.network.is_paused(self.host)) {
            drive.start_jobs(&self.state, context);
            let Some(socket) = self.wake_queue.pop_socket() else { return };
            self.advance_connections(Some(socket), context);
        }
    }

    /// Returns whether `frame` is a request that the node rejected.
    fn handle_frame(
        &mut self,
        socket: SocketId,
        frame: Frame,
        queue_delay: Duration,
        context: &mut Context,
    ) -> bool {
        let now = context.network.read_clock(self.host);
        match (frame, self.connections.get_mut(&socket)) {
            (Frame::Hello, _) => {
                let thread_count = if context.settings.cpu_costs.is_some() { 1 } else { THREAD_COUNT };
                let thread_index = self.connections.len() % thread_count;
                let connection =
                    Connection::open(socket, &self.state, thread_index, &self.wake_queue, context);
                self.connections.insert(socket, Box::new(connection));
            }
            (Frame::Request(request_id, request @ Request::Commit { .. }), Some(_))
                if context.network.draw_pause(self.host) =>
            {
                let message = NodeMessage::PausedRequest(Box::new((socket, request_id, request, now)));
                context.network.schedule(self.host, Duration::ZERO, Message::Node(message));
            }
            (Frame::Request(request_id, request), Some(connection)) => {
                connection.commit_aborted_put(&request, now, context);
                return connection.handle_request(request_id, request, queue_delay, now, context);
            }
            (Frame::Data(id, payload), Some(connection)) => {
                connection.get_session().receive_data(id, &payload, now)
            }
            _ => {
                self.connections.remove(&socket).into_iter().for_each(|connection| connection.close(now));
                context.network.close_socket(socket);
            }
        }
        false
    }

    /// Advances the connection of `socket`, and then each one whose session was woken.
    fn advance_connections(&mut self, mut socket: Option<SocketId>, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        while let Some(socket) = socket.take().or_else(|| self.wake_queue.pop_socket()) {
            if let Some(connection) = self.connections.get_mut(&socket) {
                connection.advance(now, context);
            }
        }
    }

    /// Stores the blocks that were committed under `previous` in the new epoch's store.
    fn copy_blocks(&self, previous: &BlockStore, context: &Context) {
        let (store, now) =
            (self.state.get_store().expect("an epoch has begun"), context.network.read_clock(self.host));
        for (attempt_id, attempt) in context.checker.attempts.iter().enumerate() {
            let namespace = Namespace { block_bytes: PAYLOAD_BYTES, ..attempt.namespace.clone() };
            if attempt.committed_at.is_some()
                && attempt.epoch == previous.epoch()
                && let Ok(mut reservation) = store.reserve(&namespace, &attempt.key, now)
            {
                let payload = generate_payload(attempt_id);
                reservation.write(&payload);
                reservation.commit(Checksum::compute(&attempt.key, &payload), now);
            }
        }
    }

    fn feed_machine(&mut self, message: NodeMessage, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        match message {
            NodeMessage::Wake
                if self.transaction.is_some_and(|(_, timeout_at)| timeout_at <= context.network.now) =>
            {
                self.finish_transaction(None, now);
            }
            NodeMessage::StoreResult { transaction_id, result }
                if self.transaction.is_some_and(|(id, _)| id == transaction_id) =>
            {
                self.finish_transaction(result, now);
            }
            NodeMessage::PeerRequest { sender, process_id, call } => {
                let mut reply = self.machine.handle_peer_request(&call.request, now);
                if reply == PeerReply::Declined && context.has_defect(Defect::TreatDeclineAsPromise) {
                    reply = PeerReply::Promised;
                }
                context.send_to_node(self.host, sender, NodeMessage::PeerReply { process_id, call, reply });
            }
            NodeMessage::PeerReply { process_id, call, reply } if process_id == self.process_id => {
                self.machine.handle_peer_reply(&call, reply, now);
            }
            NodeMessage::Purge(request) => {
                self.purges.insert(request.call_id, (request.clone(), context.network.now));
                self.machine.start_purge(request.call_id, request, now);
            }
            NodeMessage::Drain => {
                self.drain = Some(Drain::new(DRAIN_TIMEOUT, self.timing.member_timeout, now));
                self.machine.start_drain();
            }
            NodeMessage::Leave => self.machine.start_leave(),
            _ => {}
        }
    }

    fn finish_transaction(&mut self, result: Option<TransactionResult>, now: Timestamp) {
        self.transaction = None;
        match result {
            Some(result) => {
                let count_renewals = |machine: &Machine| {
                    let statistics = machine.get_statistics(now);
                    statistics.epoch_count + statistics.heartbeat_count
                };
                let previous_count = count_renewals(&self.machine);
                self.machine.handle_result(&result, now).expect("the store holds valid records");
                if count_renewals(&self.machine) > previous_count {
                    self.heartbeat_sent_at = self.transaction_sent_at;
                }
            }
            None => {
                self.connection = None;
                self.machine.handle_store_error(now);
            }
        }
    }

    /// Returns `false` if the process paused after an output.
    fn apply_outputs(&mut self, context: &mut Context) -> bool {
        while let Some(output) = self.machine.pop_output() {
            self.apply_output(output, context);
            if context.network.draw_pause(self.host) {
                return false;
            }
        }
        true
    }

    fn apply_output(&mut self, output: Output, context: &mut Context) {
        let (now, clock) = (context.network.now, context.network.read_clock(self.host));
        match output {
            Output::Transact(transaction) => {
                let transaction_id = context.network.allocate_id();
                self.transaction_sent_at = context.network.read_clock(self.host);
                self.transaction = Some((transaction_id, now + self.timing.request_timeout()));
                let restart_count = *self.connection.get_or_insert(context.restart_count);
                let message =
                    Message::Store { sender: self.host, restart_count, transaction_id, transaction };
                context.network.send(self.host, STORE_HOST, message);
            }
            Output::CallPeer(call) => self.call_peer(call, context),
            Output::BeginEpoch(epoch, history) => {
                context.checker.record_epoch_begin(self.host, epoch);
                // Only a defect leaves a store here.
                self.previous_store = self
                    .state
                    .end_epoch(clock)
                    .filter(|_| context.has_defect(Defect::KeepBlocksAcrossEpochs));
                self.last_purge = history.get_last_position();
                self.state.begin_epoch(epoch, history);
            }
            Output::EndEpoch if context.has_defect(Defect::KeepBlocksAcrossEpochs) => {}
            Output::EndEpoch | Output::SetLease(None) if context.has_defect(Defect::SkipLeaseCheck) => {}
            Output::EndEpoch => self.state.end_epoch(clock).expect("an epoch has begun").close(),
            Output::ApplyPurge(..) if context.has_defect(Defect::SkipPurge) => {}
            Output::ApplyPurge(position, scope) => {
                let block_count = self.state.apply_purge(position, &scope);
                context.checker.blocks_lost_at = now;
                self.last_purge = position;
                self.machine.record_purge_count(position, block_count);
            }
            Output::SetLease(lease) => {
                self.state.set_lease(lease);
                lease.into_iter().for_each(|lease| self.record_lease(lease, context));
            }
            Output::SetRestartKey(key) => self.state.set_restart_key(key),
            Output::FinishClaim(epoch, result) => self.finish_claim(epoch, result, context),
            Output::SetPurgeHistory(history) => self.state.set_purge_history(history),
            Output::ReportUnreachable(_) | Output::ReportSecondRing(_) | Output::SetLinkedFingerprints(_) => {
            }
            Output::SetRing(ring) => {
                self.copy_check.set_ring(ring.clone());
                let is_active = self.state.get_move_progress().member_state == Some(MemberState::Active);
                if !(is_active && context.has_defect(Defect::SkipRingChange)) {
                    self.state.set_ring(ring);
                }
                self.poll_moves(context);
                self.advance_connections(None, context);
                if self.state.get_move_progress().member_state > Some(MemberState::Standby) {
                    self.previous_store.take().inspect(|previous| self.copy_blocks(previous, context));
                }
            }
            Output::FinishPurge(id, Ok(PurgeReply::Waiting(_))) => {
                self.machine.start_purge(
                    id,
                    self.purges[&id].0.clone(),
                    context.network.read_clock(self.host),
                );
            }
            Output::FinishPurge(id, result) => {
                let (PurgeRequest { tenant, model_version, .. }, started_at) =
                    self.purges.remove(&id).expect("a purge finishes once");
                if result.is_ok() {
                    context.checker.record_purge(PurgeScope { tenant, model_version }, started_at);
                }
            }
        }
    }

    fn record_lease(&self, Lease { epoch, expires_at }: Lease, context: &mut Context) {
        let heartbeat_end = self.heartbeat_sent_at + subtract_drift_margin(self.timing.member_timeout);
        let limit =
            heartbeat_end.max(self.heartbeat_sent_at + subtract_drift_margin(self.timing.outage_limit));
        context.checker.report_if(expires_at > limit, Violation::LeaseAfterOutageLimit);
        let now = context.network.now;
        let [end, heartbeat_end] = [expires_at, expires_at.min(heartbeat_end)]
            .map(|time| now + context.network.convert_to_delay(self.host, time));
        context.checker.record_lease(epoch, end, heartbeat_end, now);
    }

    fn call_peer(&self, call: PeerCall, context: &mut Context) {
        context.checker.counters.peer_call_count += 1;
        let (sender, process_id) = (self.host, self.process_id);
        context.send_to_node(
            sender,
            parse_address(&call.address),
            NodeMessage::PeerRequest { sender, process_id, call },
        );
    }

    fn schedule_wake(&mut self, is_drained: bool, context: &mut Context) {
        let network = &mut context.network;
        let machine_delay =
            self.machine.get_wake_time().map(|time| network.convert_to_delay(self.host, time));
        let timeout_delay = self.transaction.map(|(_, timeout_at)| timeout_at.saturating_sub(network.now));
        let delays = [machine_delay, timeout_delay, (!is_drained).then_some(Duration::ZERO)];
        let Some(delay) = delays.into_iter().flatten().min().map(|delay| delay + Duration::from_micros(1))
        else {
            return;
        };
        if self.wake_at <= network.now || network.now + delay < self.wake_at {
            self.wake_at = network.now + delay;
            network.schedule(self.host, delay, Message::Node(NodeMessage::Wake));
        }
    }
}
