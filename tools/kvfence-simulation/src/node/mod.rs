//! A node process: the driver of the production membership machine, scheduler and block store.

mod requests;
mod transfers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::lease::Lease;
use kvfence_core::membership::store::{HistoryId, TransactionResult};
use kvfence_core::membership::{Config, Machine, Output, PeerCall, PeerReply, PeerRequest, PurgeScope};
use kvfence_core::ring::Ring;
use kvfence_core::time::Timestamp;
use kvfence_node::advice::AdviceLimiter;
use kvfence_node::schedule::{ConnectionId, Scheduler};
use kvfence_node::store::BlockStore;
use rand::Rng;
use requests::Sessions;

use crate::context::{Context, parse_address};
use crate::fault::Defect;
use crate::message::{Message, NodeMessage};
use crate::network::{HostId, STORE_HOST, SocketId};

/// The I/O threads of a node. They take no time.
const THREAD_COUNT: usize = 4;

pub struct Node {
    host: HostId,
    process_id: u64,
    pub machine: Machine,
    pub lease: Option<Lease>,
    pub ring: Arc<Ring>,
    pub blocks: Option<Arc<BlockStore>>,
    scheduler: Scheduler,
    sessions: Sessions,
    sockets: BTreeMap<ConnectionId, SocketId>,
    advice_limiter: AdviceLimiter,
    /// The id of the transaction in flight, and the true time of its timeout.
    transaction: Option<(u64, Duration)>,
    /// The store's restart count when the current connection to it was opened.
    connection: Option<u64>,
    /// The true time of the earliest scheduled wake.
    wake_at: Duration,
    /// Whether the machine's last input was a peer's reply.
    is_handling_peer_reply: bool,
    /// The scope and true start time of each purge that this node runs.
    purges: BTreeMap<u64, (PurgeScope, Duration)>,
}

impl Node {
    pub fn start(host: HostId, name: &str, context: &mut Context) -> Self {
        let (address, timing) = (host.to_string().into(), context.settings.timing);
        let config =
            Config { name: name.into(), address, weight: 1, run_layout: context.settings.run_layout, timing };
        context.network.schedule(host, Duration::ZERO, Message::Node(NodeMessage::Wake));
        Self {
            host,
            process_id: context.network.allocate_id(),
            machine: Machine::new(config, context.network.random.random()),
            lease: None,
            ring: Arc::default(),
            blocks: None,
            scheduler: Scheduler::new(THREAD_COUNT, None),
            sessions: Sessions::new(),
            sockets: BTreeMap::new(),
            advice_limiter: AdviceLimiter::default(),
            transaction: None,
            connection: None,
            wake_at: Duration::ZERO,
            is_handling_peer_reply: false,
            purges: BTreeMap::new(),
        }
    }

    pub fn handle_message(&mut self, message: NodeMessage, context: &mut Context) {
        // The data path runs on other threads, so it can run between two outputs of the machine.
        let Some(message) = self.serve_clients(message, context) else { return };
        if !self.apply_outputs(context) {
            return context.network.schedule(self.host, Duration::ZERO, Message::Node(message));
        }
        self.feed_machine(message, context);
        self.machine.poll(context.network.read_clock(self.host));
        let is_drained = self.apply_outputs(context);
        self.schedule_wake(is_drained, context);
    }

    fn feed_machine(&mut self, message: NodeMessage, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        self.is_handling_peer_reply = matches!(message, NodeMessage::PeerReply { .. });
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
            NodeMessage::Purge(scope) => {
                let id = context.network.allocate_id();
                self.purges.insert(id, (scope.clone(), context.network.now));
                self.machine.start_purge(id, scope, now);
            }
            NodeMessage::Leave => self.machine.start_leave(),
            _ => {}
        }
    }

    fn finish_transaction(&mut self, result: Option<(TransactionResult, HistoryId)>, now: Timestamp) {
        self.transaction = None;
        match result {
            Some((result, history_id)) => {
                self.machine.handle_result(&result, history_id, now).expect("the store holds valid records")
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
        let now = context.network.now;
        match output {
            Output::Transact(transaction) => {
                let transaction_id = context.network.allocate_id();
                self.transaction = Some((transaction_id, now + context.settings.timing.request_timeout()));
                let restart_count = *self.connection.get_or_insert(context.restart_count);
                let message =
                    Message::Store { sender: self.host, restart_count, transaction_id, transaction };
                context.network.send(self.host, STORE_HOST, message);
            }
            Output::CallPeer(call) => self.call_peer(call, context),
            Output::BeginEpoch(epoch) => {
                context.checker.record_epoch_begin(epoch);
                self.blocks.get_or_insert_with(|| BlockStore::new(epoch, context.store_context.clone()));
            }
            Output::EndEpoch if context.has_defect(Defect::KeepBlocksAcrossEpochs) => {}
            Output::EndEpoch => self.blocks.take().expect("an epoch has begun").close(),
            Output::ApplyPurge(..) if context.has_defect(Defect::SkipPurge) => {}
            Output::ApplyPurge(position, PurgeScope { tenant, model_version }) => {
                let blocks = self.blocks.as_ref().expect("an epoch has begun");
                let block_count =
                    blocks.purge(&tenant, model_version.as_deref(), context.network.read_clock(self.host));
                self.machine.record_purge_count(position, block_count as u64);
            }
            Output::SetLease(lease) => {
                self.lease = lease;
                if let Some(Lease { epoch, expires_at, .. }) = lease {
                    let lease_end = now + context.network.convert_to_delay(self.host, expires_at);
                    context.checker.record_lease(epoch, lease_end, self.is_handling_peer_reply, now);
                }
            }
            Output::ReportUnreachable(_) => {}
            Output::SetRing(ring) => {
                if std::mem::replace(&mut self.ring, ring).version != self.ring.version {
                    self.announce_ring(context);
                }
            }
            Output::FinishPurge(id, result) => {
                let (scope, started_at) = self.purges.remove(&id).expect("a purge finishes once");
                if result.is_ok() {
                    context.checker.record_purge(scope, started_at);
                }
            }
        }
    }

    fn call_peer(&self, call: PeerCall, context: &mut Context) {
        context.checker.counters.peer_call_count += 1;
        let (sender, process_id) = (self.host, self.process_id);
        if matches!(call.request, PeerRequest::Probe { .. }) && context.has_defect(Defect::TreatSilenceAsExit)
        {
            let reply = NodeMessage::PeerReply { process_id, call, reply: PeerReply::Absent };
            return context.network.schedule(sender, Duration::from_secs(1), Message::Node(reply));
        }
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
