//! The backlog, the node's only load signal: what a tenant waits, which gets are queued, when writes are shed.
//!
//! Normally only what all clients share counts: the link and the threads. The route to one host counts only in an
//! overload, because the node sees only its own share of that host's link, which grows when other nodes finish.

use std::collections::BTreeSet;
use std::time::Duration;

use kvfence_core::message::OVERLOAD_WAIT_DIVISOR;
use kvfence_core::time::Timestamp;

use super::connections::MIN_LINK_HOST_COUNT;
use super::dispatch::FULL_LINK_SHARE;
use super::flow::{Arrival, Flow, Transfer};
use super::shares::{MOVE_TENANT, ShareId, Tenant};
use super::state::Scheduler;
use super::types::{ConnectionId, TransferId};

/// A saturated thread sheds writes while its queued payload needs longer than this.
const MAX_THREAD_BACKLOG: Duration = Duration::from_millis(50);

/// Delivered payload counts as in flight until the next report, whose timer has this resolution.
const REPORT_DELAY: Duration = Duration::from_millis(1);

/// Later gets pass earlier ones while the kernel shares the link by socket, or if they are of other tenants. The slowest
/// takes about this many times its forecast, so a get then waits for at most its timeout divided by this.
const UNORDERED_WAIT_DIVISOR: u32 = 3;

/// While the link has a limit, all clients test it at once. This many hosts suffice, also if one has a slow link itself.
const MAX_TRIAL_COUNT: usize = 2;

/// Moves that need up to this fraction of the link take what gets leave. They have few gets outstanding, so they cannot
/// count on catching up at a higher rate.
const MAX_BACKGROUND_MOVE_FRACTION: f64 = 0.5;
/// Gets that were admitted earlier keep the rest.
const MAX_MOVE_FRACTION: f64 = 0.95;

/// The payload that a get or a ping asks for.
#[derive(Clone, Debug)]
pub struct Demand {
    /// Whose share it uses.
    pub tenant: Tenant,
    /// The size of each block.
    pub block_bytes: u64,
    /// The number of blocks that the node has.
    pub block_count: usize,
    /// In an overload, nothing is queued if the first block would wait longer.
    pub max_wait: Duration,
    /// In an overload or with a configured rate, a block is queued only if it is expected to be sent within this time.
    pub timeout: Duration,
}

/// The answer to a [`Demand`].
#[derive(Clone, Copy, Debug)]
pub struct Decision {
    /// The expected time until the first block starts.
    pub wait: Duration,
    /// The number of leading blocks that were queued.
    pub block_count: usize,
    /// Names them in their grants.
    pub transfer: TransferId,
}

/// The node's load, for monitoring.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Load {
    /// The link's configured or estimated rate; `None` if it has never been saturated.
    pub link_bytes_per_second: Option<f64>,
    /// The longest time that the link or a thread needs for its backlog.
    pub backlog: Duration,
    /// The payload that waits for a grant.
    pub queued_bytes: u64,
    /// The payload that has had its grant and is not acknowledged.
    pub in_flight_bytes: u64,
    /// The connections whose reader holds up its payload.
    pub stalled_connection_count: usize,
    /// The threads that shed writes.
    pub overloaded_thread_count: usize,
    /// `queued_bytes` by tenant, without zeros.
    pub tenant_queued_bytes: Vec<(Tenant, u64)>,
}

/// What stands before one tenant's next get at one bottleneck.
#[derive(Clone, Copy, Default)]
struct Backlog {
    /// `None` if this is no bottleneck.
    bytes_per_second: Option<f64>,
    in_flight_bytes: u64,
    own_bytes: u64,
    other_bytes: u64,
}

impl Backlog {
    fn new(bytes_per_second: Option<f64>) -> Self {
        Self { bytes_per_second, ..Self::default() }
    }

    fn add_queues(&mut self, flow: &Flow, share: Option<ShareId>) {
        // Queued moves delay only other moves.
        for queue in
            flow.queues.iter().filter(|queue| queue.share != ShareId::MOVES || share == Some(queue.share))
        {
            *if Some(queue.share) == share { &mut self.own_bytes } else { &mut self.other_bytes } +=
                queue.byte_count;
        }
    }

    fn add_flow(&mut self, flow: &Flow, share: Option<ShareId>) {
        self.add_queues(flow, share);
        self.in_flight_bytes += flow.counted_bytes;
    }

    fn convert_bytes(&self, byte_count: u64) -> Duration {
        let Some(rate) = self.bytes_per_second else { return Duration::ZERO };
        Duration::try_from_secs_f64(byte_count as f64 / rate).unwrap_or(Duration::MAX)
    }

    /// Returns the payload that is sent until `new_bytes` more of the tenant are. Each competitor sends as much meanwhile.
    fn count_bytes(&self, new_bytes: u64, competitor_count: usize) -> u64 {
        self.in_flight_bytes
            + self.own_bytes
            + new_bytes
            + self.count_other_bytes(new_bytes, competitor_count)
    }

    /// Returns the other tenants' part of [`Self::count_bytes`].
    fn count_other_bytes(&self, new_bytes: u64, competitor_count: usize) -> u64 {
        self.other_bytes.min((self.own_bytes + new_bytes).saturating_mul(competitor_count as u64))
    }

    fn estimate_time(&self, new_bytes: u64, competitor_count: usize) -> Duration {
        self.convert_bytes(self.count_bytes(new_bytes, competitor_count))
    }

    fn estimate_drain_time(&self) -> Duration {
        self.convert_bytes(self.in_flight_bytes + self.own_bytes + self.other_bytes)
    }
}

/// The backlogs of the link, of a connection's thread and of the route to its host.
struct Forecast {
    backlogs: [Backlog; 3],
    /// Whether the kernel's shares of the link, and not the order of the gets, decide when the get ends.
    is_unordered: bool,
    competitor_count: usize,
}

impl Forecast {
    fn estimate_time(&self, new_bytes: u64) -> Duration {
        let times = self.backlogs.map(|backlog| backlog.estimate_time(new_bytes, self.competitor_count));
        times.into_iter().max().unwrap_or_default()
    }

    /// Returns the number of leading blocks of `demand` that are expected to be sent in time.
    fn count_timely_blocks(&self, demand: &Demand) -> usize {
        let wait = self.estimate_time(0);
        let max_unordered_wait = demand.timeout / UNORDERED_WAIT_DIVISOR;
        let byte_count = demand.block_count as u64 * demand.block_bytes;
        let has_many_competitors = self.competitor_count > 1
            && self.backlogs.iter().any(|backlog| {
                backlog.convert_bytes(backlog.count_other_bytes(byte_count, self.competitor_count))
                    > max_unordered_wait
            });
        if wait > demand.max_wait || self.is_unordered && wait > max_unordered_wait || has_many_competitors {
            return 0;
        }
        count_fitting_blocks(demand, |byte_count| self.estimate_time(byte_count))
    }
}

/// Returns the number of leading blocks of `demand` that are sent within its timeout, if `estimate_time` is right.
fn count_fitting_blocks(demand: &Demand, estimate_time: impl Fn(u64) -> Duration) -> usize {
    // Without a backlog one block always goes, because only traffic corrects a rate that is too low.
    let is_in_time = |&count: &usize| {
        estimate_time(count as u64 * demand.block_bytes) <= demand.timeout
            || count == 1 && estimate_time(0).is_zero()
    };
    (1..=demand.block_count).rev().find(is_in_time).unwrap_or(0)
}

impl Scheduler {
    /// Returns the time after which a get of `tenant` on `connection` would start. A client with `timeout` ends its
    /// prefix at a long one, so that is announced only in an overload.
    pub fn announce_wait(
        &mut self,
        connection: ConnectionId,
        tenant: &Tenant,
        timeout: Duration,
        now: Timestamp,
    ) -> Duration {
        self.update_overload(now);
        let wait = self.create_forecast(connection, tenant, now).estimate_time(0);
        if self.is_connection_overloaded(connection) {
            wait
        } else {
            wait.min(timeout / OVERLOAD_WAIT_DIVISOR)
        }
    }

    /// Returns the payload that the link carries before a get of `tenant` on `connection`. Unlike the wait, it needs no
    /// estimate of the rate, which a link lacks until it has been saturated.
    pub fn count_link_backlog(&self, connection: ConnectionId, tenant: &Tenant, now: Timestamp) -> u64 {
        let uses_link = |flow: &Flow| !self.hosts[flow.host_index].is_same_host;
        if !uses_link(&self.flows[connection]) {
            return 0;
        }
        let (mut link, share) = (Backlog::default(), self.shares.find(tenant));
        self.iter_backlogged_flows()
            .filter(|flow| uses_link(flow) && !flow.is_stalled && !self.is_limited_by_route(flow, now))
            .for_each(|flow| link.add_flow(flow, share));
        let unreported_bytes = (self.link.mean_rate() * REPORT_DELAY.as_secs_f64()) as u64;
        link.count_bytes(0, self.shares.count_competitors(share)).saturating_sub(unreported_bytes)
    }

    /// Returns the decaying sum of the payload that gets have asked for, whether queued or refused.
    pub fn compute_demand_bytes(&self, now: Timestamp) -> u64 {
        self.demand.compute_use_count(now) as u64
    }

    /// Queues the leading blocks of `demand` that can be sent in time. Without an overload, only the configured rate
    /// limits those of a get. Call [`Self::take_grant`] afterwards.
    pub fn admit(&mut self, connection: ConnectionId, demand: &Demand, now: Timestamp) -> Decision {
        let is_get = demand.tenant.as_deref().is_some_and(|tenant| tenant != MOVE_TENANT);
        if is_get {
            self.demand.record_uses(demand.block_count as u64 * demand.block_bytes, now);
        }
        self.record_contact(connection, now);
        self.update_overload(now);
        let forecast = self.create_forecast(connection, &demand.tenant, now);
        let wait = forecast.estimate_time(0);
        let block_count = if !is_get || self.is_connection_overloaded(connection) {
            forecast.count_timely_blocks(demand)
        } else if self.configured_link_rate.is_some() {
            let link = forecast.backlogs[0];
            count_fitting_blocks(demand, |byte_count| {
                link.estimate_time(byte_count, forecast.competitor_count)
            })
        } else {
            demand.block_count
        };
        self.last_transfer.0 += 1;
        let (transfer, byte_count) = (self.last_transfer, block_count as u64 * demand.block_bytes);
        if byte_count > 0 {
            let arrival = is_get.then_some(Arrival {
                requested_at: now,
                timeout: demand.timeout,
                max_wait: demand.max_wait,
                delivered_bytes: self.overload.delivered_bytes,
            });
            self.change_queues(connection, now, |flow, shares| {
                let transfer = Transfer { id: transfer, byte_count, arrival };
                flow.push_transfer(shares.add_transfer(&demand.tenant), transfer);
            });
        }
        Decision { wait, block_count, transfer }
    }

    /// Sets the fraction of the link that a drain's moves need to end in time. If that is large, they are guaranteed it
    /// and half of the rest, so that it shrinks.
    pub fn set_move_demand(&mut self, fraction: f64) {
        self.shares.move_fraction =
            (fraction > MAX_BACKGROUND_MOVE_FRACTION).then(|| fraction.midpoint(1.0).min(MAX_MOVE_FRACTION));
    }

    /// Returns when the zeros of a ping on `connection` end; `None` if they would show nothing new about the limit.
    pub fn join_trial(&mut self, connection: ConnectionId, now: Timestamp) -> Option<Timestamp> {
        self.monitor.limit()?;
        let share = self.shares.find(&None);
        let has_ping = |&&other: &&ConnectionId| {
            other != connection && self.flows[other].queues.iter().any(|queue| Some(queue.share) == share)
        };
        let hosts = Vec::from_iter(
            self.backlogged.iter().filter(has_ping).map(|&other| self.flows[other].host_index),
        );
        let has_enough = hosts.len() >= MAX_TRIAL_COUNT || hosts.contains(&self.flows[connection].host_index);
        (!has_enough).then(|| self.monitor.join_trial(now)).filter(|&ends_at| now < ends_at)
    }

    /// Whether the thread of `connection` should spend its time on reads alone. A full link sheds
    /// nothing, because writes use its other direction.
    pub fn should_shed_writes(&self, connection: ConnectionId) -> bool {
        self.estimate_thread_backlog(self.flows[connection].thread_index) > MAX_THREAD_BACKLOG
    }

    /// Returns the load at `now`.
    pub fn collect_load(&self, now: Timestamp) -> Load {
        let mut load = Load { link_bytes_per_second: self.get_link_rate(), ..Load::default() };
        let mut link = Backlog::new(self.get_link_rate());
        let mut tenants: Vec<_> = self.shares.iter_tenants().map(|(tenant, id)| (id, tenant, 0)).collect();
        tenants.sort_by_key(|&(id, ..)| id);
        let shares_link = self.do_routes_share_link(now);
        for flow in self.iter_backlogged_flows() {
            load.in_flight_bytes += flow.in_flight_bytes();
            load.stalled_connection_count += usize::from(flow.is_stalled);
            for queue in &flow.queues {
                load.queued_bytes += queue.byte_count;
                if let Ok(index) = tenants.binary_search_by_key(&queue.share, |&(id, ..)| id) {
                    tenants[index].2 += queue.byte_count;
                }
            }
            if !flow.is_stalled && (shares_link || !self.is_limited_by_route(flow, now)) {
                link.add_flow(flow, None);
            }
        }
        let threads: Vec<_> =
            (0..self.threads.len()).map(|index| self.estimate_thread_backlog(index)).collect();
        load.overloaded_thread_count = threads.iter().filter(|&&time| time > MAX_THREAD_BACKLOG).count();
        load.backlog = threads.into_iter().fold(link.estimate_drain_time(), Duration::max);
        tenants.retain(|&(.., byte_count)| byte_count > 0);
        load.tenant_queued_bytes =
            tenants.into_iter().map(|(_, name, count)| (name.clone(), count)).collect();
        load
    }

    pub(super) fn iter_backlogged_flows(&self) -> impl Iterator<Item = &Flow> + Clone {
        self.backlogged.iter().map(|&connection| &self.flows[connection])
    }

    pub(super) fn get_link_rate(&self) -> Option<f64> {
        self.select_link_rate(self.is_overloaded())
    }

    /// Other traffic can take a part of the configured rate. A few slow hosts look the same, so a lower measured rate
    /// replaces it only for the readers to which an overload applies.
    pub(super) fn select_link_rate(&self, is_overloaded: bool) -> Option<f64> {
        let Some(configured) = self.configured_link_rate else { return self.link.bytes_per_second() };
        self.link.bytes_per_second().filter(|&rate| rate < configured && is_overloaded).or(Some(configured))
    }

    /// Whether the client of `flow` still takes payload. One that is cut off stalls only after its next grant, and a
    /// link that was silent until `silence_end` has issued few.
    pub(super) fn is_reader_active(&self, flow: &Flow, silence_end: Timestamp) -> bool {
        let host = &self.hosts[flow.host_index];
        !flow.is_stalled && (host.contact_at >= silence_end || host.is_same_host)
    }

    /// Whether the payload of `flow` waits for the route to its host, and so delays no other host.
    pub(super) fn is_limited_by_route(&self, flow: &Flow, now: Timestamp) -> bool {
        self.hosts[flow.host_index].path.is_saturated(now)
    }

    /// Whether the link is full, and the routes to several hosts look saturated. The kernel divides a full link by
    /// socket, so each host's payload then waits in its own sockets, although the link is their common bottleneck.
    fn do_routes_share_link(&self, now: Timestamp) -> bool {
        let uses_link = |flow: &&Flow| !self.hosts[flow.host_index].is_same_host;
        self.get_link_rate().is_some_and(|rate| self.link.mean_rate() >= rate * FULL_LINK_SHARE) && {
            let flows = self.iter_backlogged_flows().filter(|flow| self.is_limited_by_route(flow, now));
            BTreeSet::from_iter(flows.filter(uses_link).map(|flow| flow.host_index)).len()
                >= MIN_LINK_HOST_COUNT
        }
    }

    fn estimate_thread_backlog(&self, thread_index: usize) -> Duration {
        let mut backlog = Backlog::new(self.threads[thread_index].get_bytes_per_second());
        if backlog.bytes_per_second.is_some() {
            let flows = self.iter_backlogged_flows();
            flows
                .filter(|flow| flow.thread_index == thread_index && !flow.is_stalled)
                .for_each(|flow| backlog.add_queues(flow, None));
        }
        backlog.estimate_drain_time()
    }

    fn create_forecast(&self, connection: ConnectionId, tenant: &Tenant, now: Timestamp) -> Forecast {
        let (own_flow, share) = (&self.flows[connection], self.shares.find(tenant));
        let is_overloaded = self.is_connection_overloaded(connection);
        let mut link = Backlog::new(self.select_link_rate(is_overloaded));
        let mut thread = Backlog::new(self.threads[own_flow.thread_index].get_bytes_per_second());
        let is_unordered = self.do_routes_share_link(now);
        // A host without a queue of its own passes the others, whichever bottleneck they wait for.
        let is_route_limited = self.is_limited_by_route(own_flow, now);
        let shares_link = is_unordered && is_route_limited;
        // With few hosts or with shares by socket, the link's rate is unknown or is not the rate of this host.
        let has_route = is_overloaded && is_route_limited && (is_unordered || self.link.lacks_demand());
        let mut route = Backlog::new(has_route.then(|| self.hosts[own_flow.host_index].path.mean_rate()));
        if [link, thread, route].iter().any(|backlog| backlog.bytes_per_second.is_some()) {
            let silence_end = self.link_queue.find_silence_end(now);
            for flow in self.iter_backlogged_flows() {
                if !self.is_reader_active(flow, silence_end) && !std::ptr::eq(flow, own_flow) {
                    continue;
                }
                if shares_link
                    || flow.host_index == own_flow.host_index
                    || !self.is_limited_by_route(flow, now)
                {
                    link.add_flow(flow, share);
                }
                if flow.host_index == own_flow.host_index {
                    route.add_flow(flow, share);
                }
                if flow.thread_index == own_flow.thread_index {
                    thread.add_queues(flow, share);
                }
            }
        }
        // An estimate from an earlier saturation refuses nothing on an idle link, which may have become faster.
        if link.estimate_drain_time().is_zero() && !self.link.is_saturated(now) {
            link.bytes_per_second = self.configured_link_rate;
        }
        if let Some(fraction) = self.shares.move_fraction.filter(|_| share != Some(ShareId::MOVES)) {
            link.bytes_per_second = link.bytes_per_second.map(|rate| rate * (1.0 - fraction));
        }
        let competitor_count = self.shares.count_competitors(share);
        Forecast { backlogs: [link, thread, route], is_unordered, competitor_count }
    }
}
