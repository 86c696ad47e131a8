//! A client process: the driver of the production state machine. Client defects are injected here.

mod cache;
mod calls;
mod sockets;

use std::collections::BTreeMap;
use std::time::Duration;

use calls::RunningCall;
use kvfence_client::Reason;
use kvfence_client::state::{Action, CallId, ConnectionId, Notice, Settings, State, TICK};
use kvfence_core::message::{Commit, Request};
use kvfence_core::time::Timestamp;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sockets::{Connection, Endpoint};

use crate::context::{Context, parse_address};
use crate::message::{ClientMessage, Frame, Message};
use crate::network::{HostId, SocketId};

/// Each seed is a name that resolves to a random node.
const SEED_COUNT: usize = 3;
const THREAD_COUNT: usize = 4;

pub struct Client {
    index: usize,
    pub host: HostId,
    pub group_index: usize,
    state: State,
    /// Draws only the requests, so that they do not depend on faults.
    request_random: SmallRng,
    calls: BTreeMap<CallId, RunningCall>,
    /// The blocks that may pass the final check in a later event.
    unchecked_blocks: Vec<(CallId, usize)>,
    connections: BTreeMap<ConnectionId, Connection>,
    endpoints: BTreeMap<SocketId, Endpoint>,
    /// The earliest scheduled `ClientMessage::Timeout`.
    wakes_at: Option<Timestamp>,
    /// The true time at which the scheduled copies from the host cache end.
    copies_end_at: Duration,
    /// For `Defect::RenewAcrossPurge`: the commits that replace those of a renewal's reply.
    forged_commits: BTreeMap<(ConnectionId, u64), Vec<Option<Commit>>>,
}

impl Client {
    pub fn start(
        index: usize,
        host: HostId,
        group_index: usize,
        random_seed: u64,
        context: &mut Context,
    ) -> Self {
        let settings = Settings {
            seed_count: SEED_COUNT,
            thread_count: THREAD_COUNT,
            connections_per_node: None,
            stall_timeout: context.settings.stall_timeout,
            has_host_cache: context.settings.host_cache_blocks > 0,
            credential_version: 0,
            random_seed,
            reports: Default::default(),
        };
        let mut client = Self {
            index,
            host,
            group_index,
            state: State::new(settings, context.network.read_clock(host)),
            request_random: SmallRng::seed_from_u64(!random_seed),
            calls: BTreeMap::new(),
            unchecked_blocks: Vec::new(),
            connections: BTreeMap::new(),
            endpoints: BTreeMap::new(),
            wakes_at: None,
            copies_end_at: Duration::ZERO,
            forged_commits: BTreeMap::new(),
        };
        client.schedule_arrival(context);
        client.schedule_recheck(context);
        client.run_actions(context);
        client
    }

    pub fn handle_message(&mut self, message: ClientMessage, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        match message {
            ClientMessage::Arrival(version) if version != context.groups[self.group_index].load_version => {}
            ClientMessage::Arrival(_) => self.start_request(context),
            ClientMessage::Computed(keys) => self.start_store(keys, context),
            ClientMessage::Cancel(call) => self.state.handle_call_end(now, call, Reason::Cancelled),
            ClientMessage::Deadline(call) => self.state.handle_call_end(now, call, Reason::Deadline),
            ClientMessage::Timeout => {
                self.wakes_at.take_if(|time| *time <= now);
                self.state.handle_timeout(now);
            }
            ClientMessage::Tick(id) => {
                let has_progress = self.take_progress(id, context);
                self.state.handle_tick(now, id, has_progress);
            }
            ClientMessage::Ready(socket) => self.serve_socket(socket, context),
            ClientMessage::SeedTimeout(socket) => self.close_socket(socket, context),
            ClientMessage::CheckCache { call, blocks } => self.check_cache(call, &blocks, context),
            ClientMessage::Copy { call, evidence, blocks } => {
                self.copy_cached_blocks(call, &evidence, blocks, context)
            }
            ClientMessage::Recheck => self.recheck_cache(context),
        }
        self.run_actions(context);
    }

    /// Whether no call is running, and the state machine holds nothing for one.
    pub fn is_drained(&self) -> bool {
        self.calls.is_empty()
            && self.state.is_drained()
            && self.connections.values().all(Connection::is_drained)
    }

    fn schedule(&self, delay: Duration, message: ClientMessage, context: &mut Context) {
        context.network.schedule(self.host, delay, Message::Client(self.index, message));
    }

    pub fn run_actions(&mut self, context: &mut Context) {
        self.check_accepted_blocks(context);
        while let Some(action) = self.state.poll_action() {
            self.run_action(action, context);
        }
        if let Some(time) = self.state.poll_timeout()
            && self.wakes_at.is_none_or(|wakes_at| time < wakes_at)
        {
            self.wakes_at = Some(time);
            let delay = context.network.convert_to_delay(self.host, time) + Duration::from_micros(1);
            self.schedule(delay, ClientMessage::Timeout, context);
        }
    }

    fn run_action(&mut self, action: Action, context: &mut Context) {
        let now = context.network.read_clock(self.host);
        match action {
            Action::Connect { connection, address, .. } => {
                let socket = self.open_socket(parse_address(&address), Endpoint::Member(connection), context);
                self.connections.insert(connection, Connection::new(socket));
            }
            Action::Close { connection } => self.close_connection(connection, Reason::ClientClosed, context),
            Action::Watch { connection } => self.schedule(TICK, ClientMessage::Tick(connection), context),
            Action::Send { connection, request_id, request } => {
                self.send_request(connection, request_id, request, context)
            }
            Action::Fetch { connection, request_id, request, call, indexes, cache_rule } => {
                if let Some(connection) = self.connections.get_mut(&connection) {
                    connection.expect_blocks(request_id, call, (indexes, cache_rule), now);
                }
                self.send_request(connection, request_id, request, context);
            }
            Action::Abandon { connection, request_id, reason } => {
                self.abandon_get(connection, request_id, reason, context)
            }
            Action::Withdraw { connection, request_id, epoch } => {
                self.withdraw_get(connection, request_id, epoch, context)
            }
            Action::Upload { connection, call, index, reservation } => {
                self.queue_upload(connection, call, index, reservation, context)
            }
            Action::CheckCached { call, blocks } => self.schedule_cache_check(call, blocks, context),
            Action::ReadCached { call, evidence, blocks } => {
                self.search_cache(call, evidence, blocks, context)
            }
            Action::CacheStored { call, index, evidence, commit } => {
                self.keep_stored_block(call, index, evidence.grant, commit, context)
            }
            Action::ConfirmCached { namespace, epoch, answers, .. } => {
                let cache = context.host_caches.get_mut(&self.host).expect("the host has a cache");
                answers
                    .iter()
                    .for_each(|(key, commit)| _ = cache.confirm(&namespace, key, epoch, commit.as_ref()));
            }
            Action::ShareProgress { report, needs_answer } => {
                context.count_event("progress exchanges");
                context.progress_reports.remove(&(self.host, self.index));
                if needs_answer {
                    let peers = context.progress_reports.range((self.host, 0)..(self.host + 1, 0));
                    let reports = Vec::from_iter(peers.map(|(key, report)| (key.1 as u64, *report)));
                    context.progress_reports.insert((self.host, self.index), report);
                    self.state.handle_peer_progress(now, &reports);
                }
            }
            Action::FetchRing { attempt_id, timeout, .. } => {
                let node =
                    *context.node_hosts.choose(&mut context.network.random).expect("the world has a node");
                let socket = self.open_socket(node, Endpoint::Seed { attempt_id, sent_at: now }, context);
                context.count_event("ring requests");
                context.network.write_frame(socket, Frame::Request(1, Request::GetRing));
                self.schedule(timeout, ClientMessage::SeedTimeout(socket), context);
            }
            Action::Finish { call, outcome } => self.finish_call(call, &outcome, context),
            Action::Notify(Notice::BreakerOpened { reason, .. }) => context.count_event(match reason {
                Reason::NodeStalled => "breakers opened for silent nodes",
                Reason::NodeSuspected => "breakers opened for slow nodes",
                _ => "breakers opened for unreachable nodes",
            }),
            Action::Notify(Notice::BreakerClosed(_)) => context.count_event("breakers closed"),
            Action::Notify(_) => {}
        }
    }

    fn draw_variation(&mut self, context: &Context) -> bool {
        self.request_random.random_bool(context.groups[self.group_index].workload.variation_probability)
    }
}
