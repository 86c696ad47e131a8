//! Judges each node by this client's own requests and by what the nodes state about their links. That orders a
//! block's targets and candidates, and never changes them.

mod baseline;
mod breaker;
mod links;
mod overload;
mod peak_delay;

use std::collections::BTreeMap;
use std::time::Duration;

use baseline::Baseline;
pub(super) use breaker::{BreakerAction, Cause, CircuitBreaker, Stall, Verdict};
use kvfence_core::message::Commit;
use kvfence_core::time::Timestamp;
use links::Links;
pub(super) use links::{REFERENCE_COUNT, compute_sample_time};
use overload::OverloadDetector;
use peak_delay::{PeakDelay, compute_timeout};

use super::action::{NodeId, Settings};
use super::balance::{CacheWeight, MeanDemand};
use super::retry_delay::compute_retry_delay;
use super::timers::{Timer, Timers};
use crate::outcome::Reason;

/// A reply is late if it takes the stall timeout divided by this, 40 ms by default, longer than the baseline.
const LATE_DIVISOR: u32 = 5;
/// After a late ping, an open breaker needs one that has queued for less than the threshold divided by this.
const RECOVERY_DIVISOR: u32 = 2;

#[derive(Default)]
struct Node {
    breaker: CircuitBreaker,
    /// The wait that it last announced.
    wait: Duration,
    cache_weight: CacheWeight,
    peak_delay: PeakDelay,
}

pub(super) struct Health {
    /// The setting, which is the least stall timeout.
    stall_timeout: Duration,
    /// The silences of all nodes at once.
    own_delay: PeakDelay,
    late_threshold: Duration,
    ping_timeout: Duration,
    nodes: BTreeMap<NodeId, Node>,
    round_trip_seconds: Baseline,
    pub(super) links: Links,
    demand: MeanDemand,
    overload: OverloadDetector,
}

impl Health {
    pub(super) fn new(settings: &Settings) -> Self {
        Self {
            stall_timeout: settings.stall_timeout,
            own_delay: PeakDelay::default(),
            late_threshold: settings.stall_timeout / LATE_DIVISOR,
            ping_timeout: settings.get_connection_timeout(),
            nodes: BTreeMap::new(),
            round_trip_seconds: Baseline::default(),
            links: Links::default(),
            demand: MeanDemand::default(),
            overload: OverloadDetector::new(settings.stall_timeout),
        }
    }

    pub(super) fn add_node(&mut self, id: NodeId) {
        self.nodes.insert(id, Node::default());
    }

    pub(super) fn remove_node(&mut self, id: NodeId, timers: &mut Timers) {
        timers.set_time(Timer::Breaker(id), None);
        timers.set_time(Timer::SlowLink(id), None);
        self.nodes.remove(&id);
        self.round_trip_seconds.remove_node(id);
        self.links.remove_node(id);
    }

    pub(super) fn is_closed(&self, id: NodeId) -> bool {
        self.find_cause(id).is_none()
    }

    /// Returns why the node's breaker is open, or `None` if it is closed. A removed node is unreachable.
    pub(super) fn find_cause(&self, id: NodeId) -> Option<Cause> {
        self.nodes
            .get(&id)
            .map_or(Some(Cause::Unreachable(Reason::EpochRemoved)), |node| node.breaker.cause())
    }

    /// Whether any member's breaker is closed.
    pub(super) fn has_closed_breaker(&self) -> bool {
        self.nodes.values().any(|node| node.breaker.cause().is_none())
    }

    /// Whether any member's breaker is open.
    pub(super) fn has_open_breaker(&self) -> bool {
        self.nodes.values().any(|node| node.breaker.cause().is_some())
    }

    /// Returns why no request may go to the node.
    pub(super) fn find_failure(&self, id: NodeId) -> Option<Reason> {
        match self.find_cause(id)? {
            Cause::Unreachable(reason) => Some(reason),
            Cause::Degraded(_) | Cause::SlowLink => None,
        }
    }

    /// See [`CircuitBreaker::find_stall`]. There is none in an overload, which calls must not prolong.
    pub(super) fn find_stall(&self, id: NodeId, now: Timestamp) -> Option<Stall> {
        self.nodes.get(&id)?.breaker.find_stall(now).filter(|_| !self.is_overloaded(now))
    }

    /// See [`OverloadDetector::is_overloaded`].
    pub(super) fn is_overloaded(&self, now: Timestamp) -> bool {
        self.overload.is_overloaded(now)
    }

    /// See [`OverloadDetector::may_substitute`].
    pub(super) fn may_substitute(&self, id: NodeId, now: Timestamp) -> Option<bool> {
        self.overload.may_substitute(id, now)
    }

    /// See [`OverloadDetector::max_delay`].
    pub(super) fn max_delay(&self) -> Duration {
        self.overload.max_delay()
    }

    /// See [`OverloadDetector::record_delay`].
    pub(super) fn record_delay(&mut self, id: NodeId, delay: Duration, now: Timestamp) {
        self.overload.record_delay(id, delay, now);
        self.record_peak_delay(id, delay, now);
    }

    /// Records a `delay` for the stall timeout alone.
    pub(super) fn record_peak_delay(&mut self, id: NodeId, delay: Duration, now: Timestamp) {
        let node = self.nodes.get_mut(&id).expect("an open connection has a node");
        node.peak_delay.record_delay(delay, self.stall_timeout, now);
    }

    /// Records that no node answers. That may last as long as any delay.
    pub(super) fn record_own_delay(&mut self, now: Timestamp) {
        self.own_delay.record_delay(self.stall_timeout, self.stall_timeout, now);
    }

    /// Returns the silence that is a stall of a node with `min_round_trip`. The delays of an avoided node say nothing
    /// about the others, and those of an overload are no pauses.
    pub(super) fn compute_stall_timeout(&self, min_round_trip: Duration, now: Timestamp) -> Duration {
        let nodes = self.nodes.values().filter(|node| node.breaker.cause().is_none());
        let delays =
            nodes.map(|node| node.peak_delay).chain([self.own_delay]).map(|peak| peak.get_delay(now));
        let delay = delays.max().filter(|_| !self.is_overloaded(now)).unwrap_or_default();
        compute_timeout(self.stall_timeout, delay.max(min_round_trip))
    }

    /// See [`OverloadDetector::record_stall`].
    pub(super) fn record_stall(&mut self, id: NodeId, now: Timestamp) {
        self.overload.record_stall(id, now);
    }

    /// A reply that takes this much longer than usual is late.
    pub(super) fn late_threshold(&self) -> Duration {
        self.late_threshold
    }

    pub(super) fn get_wait(&self, id: NodeId) -> Duration {
        self.nodes.get(&id).map_or(Duration::ZERO, |node| node.wait)
    }

    pub(super) fn get_cache_weight(&self, id: NodeId) -> CacheWeight {
        self.nodes.get(&id).map(|node| node.cache_weight).unwrap_or_default()
    }

    /// Records that a get has taken, or is announced to wait, `duration`. A long one prompts a ping, which shows that
    /// the node is running.
    pub(super) fn record_get_delay(
        &mut self,
        id: NodeId,
        duration: Duration,
        timers: &mut Timers,
        now: Timestamp,
    ) {
        if duration >= self.late_threshold {
            self.update_breaker(id, timers, |breaker| breaker.request_ping(now));
        }
    }

    /// Records the `demand` in a probe's reply for each unit of the node's weight,
    /// and scales the popularity of its `commits` for the host cache.
    pub(super) fn record_demand(
        &mut self,
        id: NodeId,
        demand: f64,
        commits: &mut [Option<Commit>],
        now: Timestamp,
    ) {
        let node = self.nodes.get_mut(&id).expect("an open connection has a node");
        node.cache_weight = self.demand.record_demand(demand, now);
        commits.iter_mut().flatten().for_each(|commit| *commit = node.cache_weight.scale_popularity(*commit));
    }

    /// Records the round trip of a probe or an admission, and the wait that it announced.
    pub(super) fn record_reply(
        &mut self,
        id: NodeId,
        round_trip: Duration,
        wait: Duration,
        timers: &mut Timers,
        now: Timestamp,
    ) {
        let node = self.nodes.get_mut(&id).expect("an open connection has a node");
        node.wait = wait;
        self.record_get_delay(id, wait, timers, now);
        self.round_trip_seconds.record_cost(id, round_trip.as_secs_f64(), now);
        if self.is_late(id, round_trip, self.late_threshold) && !self.overload.is_overloaded(now) {
            self.update_breaker(id, timers, |breaker| breaker.request_ping(now));
        }
    }

    fn is_late(&self, id: NodeId, round_trip: Duration, threshold: Duration) -> bool {
        let Some(excess) = round_trip.checked_sub(threshold) else { return false };
        self.round_trip_seconds.compute_median(id).is_some_and(|usual| excess.as_secs_f64() > usual)
    }

    /// Adds a round trip to the baseline, unless the node's breaker is open. Such pings would soon be all of it.
    pub(super) fn record_round_trip(&mut self, id: NodeId, round_trip: Duration, now: Timestamp) {
        if self.is_closed(id) {
            self.round_trip_seconds.record_cost(id, round_trip.as_secs_f64(), now);
        }
    }

    /// Returns the nodes to ask for a new round trip before late pings open the breaker of `id`. The client's own link
    /// may have become late since they last answered.
    pub(super) fn list_outdated_references(&self, id: NodeId) -> Vec<NodeId> {
        let since = self.nodes.get(&id).and_then(|node| node.breaker.find_suspicion_start());
        since.map_or_else(Vec::new, |time| self.round_trip_seconds.list_nodes_before(time))
    }

    /// Returns what a ping shows.
    pub(super) fn judge_ping(
        &mut self,
        id: NodeId,
        round_trip: Duration,
        min_round_trip: Duration,
        now: Timestamp,
    ) -> Verdict {
        self.record_round_trip(id, round_trip, now);
        // A queue that shrinks as clients leave a slow link is no recovery, and its node may not know the rate yet.
        let is_queue_draining = self.find_cause(id) == Some(Cause::Degraded(Verdict::Late))
            && round_trip > min_round_trip + self.late_threshold / RECOVERY_DIVISOR;
        let threshold = self.late_threshold / if is_queue_draining { RECOVERY_DIVISOR } else { 1 };
        // A pong waits behind the payload of a node that announces a backlog. Its link statement shows whether it is slow.
        let wait = if self.is_closed(id) { self.get_wait(id) } else { Duration::ZERO };
        if self.is_late(id, round_trip.saturating_sub(wait), threshold) && !self.overload.is_overloaded(now) {
            Verdict::Late
        } else {
            Verdict::Passed
        }
    }

    /// Changes the node's breaker, unless the node was removed.
    pub(super) fn update_breaker<T>(
        &mut self,
        id: NodeId,
        timers: &mut Timers,
        update: impl FnOnce(&mut CircuitBreaker) -> T,
    ) -> Option<T> {
        let ping_timeout = self.ping_timeout + compute_retry_delay(self.nodes.len());
        let breaker = &mut self.nodes.get_mut(&id)?.breaker;
        let result = update(breaker);
        timers.set_time(Timer::Breaker(id), breaker.poll_timeout(ping_timeout));
        Some(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp::ZERO;
    const IDS: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];

    fn create_health() -> Health {
        let mut health = Health::new(&Settings {
            seed_count: 1,
            thread_count: 1,
            connections_per_node: None,
            stall_timeout: Duration::from_millis(200),
            has_host_cache: false,
            credential_version: 0,
            random_seed: 0,
            reports: Default::default(),
        });
        IDS.into_iter().for_each(|id| health.add_node(id));
        health
    }

    #[test]
    fn ping_is_late_only_beyond_the_wait_that_its_node_announces() {
        let (mut health, round_trip) = (create_health(), Duration::from_millis(100));
        health.judge_ping(IDS[1], Duration::ZERO, Duration::ZERO, START);
        for (wait, expected) in
            [(Duration::from_secs(1), Verdict::Passed), (Duration::from_millis(1), Verdict::Late)]
        {
            health.record_reply(IDS[0], round_trip, wait, &mut Timers::default(), START);
            assert_eq!(health.judge_ping(IDS[0], round_trip, Duration::ZERO, START), expected);
        }
    }

    #[test]
    fn late_node_recovers_with_a_longer_route_but_not_with_a_shorter_queue() {
        let (mut health, round_trip) = (create_health(), Duration::from_millis(30));
        health.judge_ping(IDS[1], Duration::ZERO, Duration::ZERO, START);
        assert_eq!(health.judge_ping(IDS[0], round_trip, Duration::ZERO, START), Verdict::Passed);
        health.update_breaker(IDS[0], &mut Timers::default(), |breaker| {
            breaker.handle_unreachable(Reason::NodeStalled, START, START);
            breaker.handle_pong(Verdict::Late, true, Duration::ZERO, START);
        });
        for (min_round_trip, expected) in [(Duration::ZERO, Verdict::Late), (round_trip, Verdict::Passed)] {
            assert_eq!(health.judge_ping(IDS[0], round_trip, min_round_trip, START), expected);
        }
    }
}
