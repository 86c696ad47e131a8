//! Runs the scheduler on a virtual clock, over a link and client links with deep first-in first-out queues.
//! Sockets have no congestion window, so only the scheduler keeps the link's queue short.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use kvfence_core::time::Timestamp;
use kvfence_node::schedule::{
    ConnectionId, Decision, Delivery, Demand, Route, Scheduler, SendGrant, SendResult, TransferId,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const STEP: Duration = Duration::from_micros(100);
/// The granularity of the node's timers.
const MIN_TIMER: Duration = Duration::from_millis(1);
const SOCKET_BUFFER_BYTES: u64 = 256 << 10;
const PACKET_BYTES: u64 = 64 << 10;
/// Linux delays an acknowledgement this long while the reader leaves the data in its socket.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);
pub const CONNECTIONS_PER_HOST: usize = 4;

/// A get that the model has admitted, in full or in part.
#[derive(Clone, Debug)]
pub struct Get {
    pub tenant: &'static str,
    pub connection: usize,
    pub arrived_at: Timestamp,
    pub decision: Decision,
    pub finished_at: Option<Timestamp>,
    remaining_bytes: u64,
}

impl Get {
    pub fn get_latency(&self) -> Option<Duration> {
        Some(self.finished_at?.duration_since(self.arrived_at))
    }
}

#[derive(Default)]
struct Socket {
    /// The grant, and the time at which the thread has written it.
    grant: Option<(SendGrant, Timestamp)>,
    is_blocked: bool,
    written_bytes: u64,
    sent_bytes: u64,
    /// The bytes in the link's queue.
    queued_bytes: u64,
    acknowledged_bytes: u64,
    report_at: Option<Timestamp>,
    /// The stream offsets at which gets end.
    ends: VecDeque<(u64, TransferId)>,
}

pub struct Model {
    pub scheduler: Scheduler,
    pub now: Timestamp,
    pub link_rate: f64,
    pub thread_rate: f64,
    pub round_trip: Duration,
    /// No packet moves before this time, as when a hypervisor does not run the network.
    pub frozen_until: Timestamp,
    /// Before this time the threads wait for a core, and only the network runs.
    pub descheduled_until: Timestamp,
    /// The hosts that are slower than the link, with their rates. A host with rate 0 never answers.
    pub host_rates: BTreeMap<usize, f64>,
    /// The connections with a closed receive window.
    pub paused_connections: Vec<usize>,
    /// The connections whose reader does not run, and whose receive window is still open.
    pub stopped_connections: Vec<usize>,
    /// A socket adds no packet to the link's queue while it has this many bytes there, as under TCP Small Queues.
    pub max_queued_bytes: u64,
    pub block_bytes: u64,
    /// The wait that a get accepts. A client with other gets on the node sends its whole timeout.
    pub max_wait: Duration,
    /// The timeout of a get.
    pub timeout: Duration,
    pub gets: BTreeMap<TransferId, Get>,
    /// The link's busy time, and its queueing delay at each step.
    pub busy_time: Duration,
    pub queue_delays: Vec<Duration>,
    pub random: StdRng,
    sockets: Vec<Socket>,
    active_connections: Vec<usize>,
    /// The gets that were admitted before an overload, although their announced wait exceeds [`Self::max_wait`].
    overdue_gets: Vec<TransferId>,
    link_queue: VecDeque<(usize, u64)>,
    link_queue_bytes: u64,
    host_free_at: BTreeMap<usize, Timestamp>,
    acknowledgements: BTreeMap<Timestamp, Vec<(usize, u64)>>,
}

impl Model {
    pub fn new(host_count: usize, thread_count: usize, link_rate: f64, block_bytes: u64) -> Self {
        Self::with_configured_rate(host_count, thread_count, link_rate, block_bytes, None)
    }

    pub fn with_configured_rate(
        host_count: usize,
        thread_count: usize,
        link_rate: f64,
        block_bytes: u64,
        configured_rate: Option<f64>,
    ) -> Self {
        let mut scheduler = Scheduler::new(thread_count, configured_rate);
        let sockets = (0..host_count * CONNECTIONS_PER_HOST).map(|index| {
            let host = IpAddr::from(((index / CONNECTIONS_PER_HOST) as u32).to_be_bytes());
            scheduler.open_connection(Route {
                thread_index: index % thread_count,
                host,
                is_same_host: false,
                segment_bytes: 1448,
            });
            Socket::default()
        });
        Self {
            sockets: sockets.collect(),
            scheduler,
            now: Timestamp::ZERO,
            link_rate,
            thread_rate: f64::INFINITY,
            round_trip: Duration::from_micros(100),
            frozen_until: Timestamp::ZERO,
            descheduled_until: Timestamp::ZERO,
            host_rates: BTreeMap::new(),
            paused_connections: Vec::new(),
            stopped_connections: Vec::new(),
            max_queued_bytes: u64::MAX,
            block_bytes,
            max_wait: Duration::from_millis(250),
            timeout: Duration::from_secs(1),
            gets: BTreeMap::new(),
            busy_time: Duration::ZERO,
            queue_delays: Vec::new(),
            random: StdRng::seed_from_u64(1),
            active_connections: Vec::new(),
            overdue_gets: Vec::new(),
            link_queue: VecDeque::new(),
            link_queue_bytes: 0,
            host_free_at: BTreeMap::new(),
            acknowledgements: BTreeMap::new(),
        }
    }

    /// Requests 8 blocks.
    pub fn submit_get(&mut self, tenant: &'static str, connection: usize) -> Decision {
        let demand = Demand {
            tenant: Some(tenant.into()),
            block_bytes: self.block_bytes,
            block_count: 8,
            max_wait: self.max_wait,
            timeout: self.timeout,
        };
        let decision = self.scheduler.admit(ConnectionId(connection), &demand, self.now);
        let (arrived_at, remaining_bytes) = (self.now, decision.block_count as u64 * self.block_bytes);
        let get = Get { tenant, connection, arrived_at, decision, finished_at: None, remaining_bytes };
        self.gets.insert(decision.transfer, get);
        if remaining_bytes > 0
            && decision.wait > self.max_wait
            && !self.scheduler.is_connection_overloaded(ConnectionId(connection))
        {
            self.overdue_gets.push(decision.transfer);
        }
        if !self.active_connections.contains(&connection) {
            self.active_connections.push(connection);
        }
        decision
    }

    /// Makes one step of a Poisson process that requests `bytes_per_second` over `connections`.
    pub fn offer_load(
        &mut self,
        tenant: &'static str,
        connections: std::ops::Range<usize>,
        bytes_per_second: f64,
    ) {
        const SUBSTEP_COUNT: usize = 4;
        let probability = bytes_per_second * STEP.as_secs_f64() / (8 * self.block_bytes) as f64;
        for _ in 0..SUBSTEP_COUNT {
            if self.random.random_bool(probability / SUBSTEP_COUNT as f64) {
                let connection = self.random.random_range(connections.clone());
                self.submit_get(tenant, connection);
            }
        }
    }

    /// Runs for `seconds`, calling `offer` in each step. The link's statistics cover only this call.
    /// Returns the gets that arrived in it and have ended or were refused, or are older than a second.
    pub fn run(&mut self, seconds: f64, mut offer: impl FnMut(&mut Self)) -> Vec<Get> {
        let (start, end) = (self.now, self.now + Duration::from_secs_f64(seconds));
        (self.busy_time, self.queue_delays) = (Duration::ZERO, Vec::new());
        while self.now < end {
            offer(self);
            if self.now >= self.frozen_until {
                self.receive_acknowledgements();
            }
            if self.now >= self.descheduled_until {
                self.drive_connections();
                self.cancel_overdue_gets();
            }
            if self.now >= self.frozen_until {
                self.drain_link();
            }
            self.now += STEP;
        }
        let is_settled = |get: &&Get| {
            get.finished_at.is_some()
                || get.decision.block_count == 0
                || end > get.arrived_at + Duration::from_secs(1)
        };
        self.gets.values().filter(|get| get.arrived_at >= start).filter(is_settled).cloned().collect()
    }

    /// Acts as clients do on the notice of an overload. A cancelled get counts as refused.
    fn cancel_overdue_gets(&mut self) {
        if !self.scheduler.is_overloaded() {
            return;
        }
        let (scheduler, gets) = (&self.scheduler, &self.gets);
        let has_notice = |transfer: &mut TransferId| {
            scheduler.is_connection_overloaded(ConnectionId(gets[transfer].connection))
        };
        for transfer in Vec::from_iter(self.overdue_gets.extract_if(.., has_notice)) {
            let get = self.gets.get_mut(&transfer).unwrap();
            if get.remaining_bytes == get.decision.block_count as u64 * self.block_bytes {
                self.scheduler.cancel(ConnectionId(get.connection), transfer, 0, self.now);
                get.decision.block_count = 0;
            }
        }
    }

    fn drive_connections(&mut self) {
        for connection in self.active_connections.clone() {
            self.drive_connection(connection);
        }
        while let Some(ConnectionId(connection)) = self.scheduler.pop_granted() {
            self.drive_connection(connection);
        }
    }

    /// Requests at most one block on a connection that the test has opened, and that does not pass the link.
    pub fn submit_local_get(&mut self, tenant: &'static str, connection: ConnectionId) {
        let (tenant, timeout) = (Some(tenant.into()), Duration::MAX);
        let demand =
            Demand { tenant, block_bytes: self.block_bytes, block_count: 1, max_wait: timeout, timeout };
        self.scheduler.admit(connection, &demand, self.now);
        self.drive_connection(connection.0);
    }

    fn drive_connection(&mut self, connection: usize) {
        let (id, now) = (ConnectionId(connection), self.now);
        if connection >= self.sockets.len() {
            while let Some(grant) = self.scheduler.take_grant(id, now) {
                let result = SendResult { sent_bytes: grant.byte_count, ..SendResult::default() };
                self.scheduler.finish_grant(id, result, now);
                self.scheduler.report_delivery(id, Delivery::default(), now);
            }
            return;
        }
        if self.sockets[connection].grant.is_none()
            && let Some(grant) = self.scheduler.take_grant(id, now)
        {
            let written_at = now + Duration::from_secs_f64(grant.byte_count as f64 / self.thread_rate);
            let (socket, get) = (&mut self.sockets[connection], self.gets.get_mut(&grant.transfer).unwrap());
            socket.grant = Some((grant, written_at));
            socket.written_bytes += grant.byte_count;
            get.remaining_bytes -= grant.byte_count;
            socket.ends.extend((get.remaining_bytes == 0).then_some((socket.written_bytes, grant.transfer)));
        }
        let socket = &mut self.sockets[connection];
        let is_paused = self.paused_connections.contains(&connection);
        let is_dead = self.host_rates.get(&(connection / CONNECTIONS_PER_HOST)) == Some(&0.0);
        while socket.sent_bytes < socket.written_bytes
            && socket.queued_bytes < self.max_queued_bytes
            && !is_paused
            && !is_dead
        {
            let byte_count = PACKET_BYTES.min(socket.written_bytes - socket.sent_bytes);
            self.link_queue.push_back((connection, byte_count));
            self.link_queue_bytes += byte_count;
            socket.sent_bytes += byte_count;
            socket.queued_bytes += byte_count;
        }
        let mut is_report_due = socket.report_at.is_some_and(|report_at| now >= report_at);
        if let Some((grant, _)) = socket.grant.filter(|&(_, written_at)| now >= written_at) {
            if socket.written_bytes - socket.sent_bytes <= SOCKET_BUFFER_BYTES {
                let remaining_bytes = self.gets[&grant.transfer].remaining_bytes;
                let is_block_open = !remaining_bytes.is_multiple_of(self.block_bytes);
                let result = SendResult { sent_bytes: grant.byte_count, remaining_bytes, is_block_open };
                self.scheduler.finish_grant(id, result, now);
                (socket.grant, socket.is_blocked, is_report_due) = (None, false, true);
            } else if !std::mem::replace(&mut socket.is_blocked, true) {
                self.scheduler.block_connection(id, now);
                is_report_due = true;
            }
        }
        let unacknowledged_bytes = socket.written_bytes - socket.acknowledged_bytes;
        if is_report_due {
            let is_blocked = is_paused && socket.sent_bytes == socket.acknowledged_bytes;
            let interval =
                self.scheduler.report_delivery(id, Delivery { unacknowledged_bytes, is_blocked }, now);
            socket.report_at = interval.map(|interval| now + interval.max(MIN_TIMER));
        }
        // A connection that waits for a grant is driven again when it gets one.
        self.active_connections.retain(|&other| other != connection);
        self.active_connections
            .extend((socket.grant.is_some() || socket.report_at.is_some()).then_some(connection));
    }

    fn drain_link(&mut self) {
        self.queue_delays.push(Duration::from_secs_f64(self.link_queue_bytes as f64 / self.link_rate));
        let mut available_bytes = (self.link_rate * STEP.as_secs_f64()) as u64;
        while available_bytes > 0
            && let Some((connection, packet_bytes)) = self.link_queue.front_mut()
        {
            let (connection, byte_count) = (*connection, available_bytes.min(*packet_bytes));
            *packet_bytes -= byte_count;
            if *packet_bytes == 0 {
                self.link_queue.pop_front();
            }
            available_bytes -= byte_count;
            self.link_queue_bytes -= byte_count;
            self.sockets[connection].queued_bytes -= byte_count;
            self.busy_time += Duration::from_secs_f64(byte_count as f64 / self.link_rate);
            let (host, mut arrives_at) = (connection / CONNECTIONS_PER_HOST, self.now);
            if let Some(rate) = self.host_rates.get(&host) {
                let free_at = self.host_free_at.entry(host).or_default();
                *free_at = self.now.max(*free_at) + Duration::from_secs_f64(byte_count as f64 / rate);
                arrives_at = *free_at;
            }
            if self.stopped_connections.contains(&connection) {
                arrives_at += ACKNOWLEDGEMENT_DELAY;
            }
            self.acknowledgements
                .entry(arrives_at + self.round_trip)
                .or_default()
                .push((connection, byte_count));
        }
    }

    fn receive_acknowledgements(&mut self) {
        while let Some(entry) = self.acknowledgements.first_entry().filter(|entry| *entry.key() <= self.now) {
            for (connection, byte_count) in entry.remove() {
                let socket = &mut self.sockets[connection];
                socket.acknowledged_bytes += byte_count;
                while let Some(&(_, transfer)) =
                    socket.ends.front().filter(|end| end.0 <= socket.acknowledged_bytes)
                {
                    socket.ends.pop_front();
                    self.gets.get_mut(&transfer).unwrap().finished_at = Some(self.now);
                }
            }
        }
    }
}
