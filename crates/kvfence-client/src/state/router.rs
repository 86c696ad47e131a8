//! Chooses the members of a run, from the ring and from each node's circuit breaker.
//!
//! *Failover:* a run goes to the first member in its rendezvous order that is not draining and whose breaker is
//! closed. *Fallback:* a reader that misses there also asks the members that may have held the run before. These
//! are the others in that order, up to the first that is *settled*: it is not draining, and has neither joined nor
//! closed its breaker recently. In a stable ring, the owner is settled and no other member is asked.
//!
//! The first ring does not show which members are new, and only those that still wait for blocks send a fill notice.
//! For [`FALLBACK_PERIOD`] after that ring, a route with such a member therefore has all previous owners.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::Commit;
use kvfence_core::placement::Placement;
use kvfence_core::ring::{Epoch, Member, Ring};
use kvfence_core::time::Timestamp;

use super::action::{NodeId, Settings};
use super::balance::{CacheWeight, MeanDemand};
use super::baseline::Baseline;
use super::breaker::{BreakerAction, Cause, CircuitBreaker, Verdict};
use super::overload::OverloadDetector;
use super::ring_history::RingHistory;
use crate::outcome::Reason;

/// A member is settled this long after it joined or its breaker closed. Its blocks reach it within that time.
const FALLBACK_PERIOD: Duration = Duration::from_secs(60);
/// A member is not settled this soon after another one's breaker opened, if it was unsettled then. That lasts until a
/// lost node is removed, and the copies of its blocks that readers found by fallback have reached their next owner.
const LOSS_PERIOD: Duration = Duration::from_secs(15);
/// Beyond this many members for one placement hash, not counting draining ones, only its previous owners are asked: those that
/// joined before all members of a higher rank, and those that were usable while none of a higher rank was. The last
/// two groups grow with the logarithm of the number of members.
const MAX_CANDIDATE_COUNT: usize = 4;
/// A reply is late if it takes the stall timeout divided by this, 40 ms by default, longer than the baseline.
const LATE_DIVISOR: u32 = 5;
/// The round trips in which TCP opens its window for a get. That time says nothing about the link's rate.
const SLOW_START_ROUND_TRIPS: u32 = 4;
/// A link is slow if the baseline is this many times as fast. A get cannot be faster than its node's link, so a
/// healthy link is at least as fast as the baseline, however busy it is.
const SLOW_LINK_FACTOR: f64 = 2.0;
/// The baseline of an open breaker while no other node has sent a block: 2 MiB in the default stall timeout.
const ASSUMED_RATE: f64 = 10e6;
/// A traffic shaper lets an idle link send about this much at once, so a short get can be faster than its link.
const BURST_TIME: Duration = Duration::from_millis(2);
/// Only gets within this time of the latest one can open a breaker. A client that seldom gets would otherwise compare
/// a node with what the others delivered before all links became slower.
const MAX_GET_AGE: Duration = Duration::from_secs(2);

/// A ring with its placement, and the node of each member. A call keeps the view of its start.
#[derive(Default)]
pub(super) struct View {
    pub(super) ring: Arc<Ring>,
    pub(super) members: Vec<(NodeId, Arc<Member>)>,
    /// With the weight that each draining member had before.
    placement: Placement,
}

impl View {
    /// Whether the member at `index` may still have its blocks although it failed with `reason`. If not, its failure as
    /// a fallback member is a miss. A draining member gives up its lease when it leaves. A refused connection proves
    /// nothing, because a firewall or a proxy can cause it. A member with another epoch has rejoined, and takes the stores
    /// of the clients that have the newer ring.
    pub(super) fn may_hold_blocks(&self, (index, reason): (usize, Reason)) -> bool {
        match reason {
            Reason::EpochRemoved => false,
            Reason::NoLease => self.members[index].1.weight > 0,
            _ => true,
        }
    }
}

#[derive(Default)]
struct Node {
    breaker: CircuitBreaker,
    /// Until then it is unsettled by a join to a ring that had other members before, or by [`LOSS_PERIOD`].
    unsettled_until: Timestamp,
    /// When it joined a ring that had other members before.
    joined_at: Option<Timestamp>,
    has_sent_fill_notice: bool,
    /// Its last weight other than 0.
    weight: Option<u32>,
    /// The wait that it last announced, and the round trip of that reply.
    wait: Duration,
    round_trip: Duration,
    cache_weight: CacheWeight,
}

impl Node {
    fn is_unsettled(&self, now: Timestamp) -> bool {
        now < self.unsettled_until
            || self.breaker.closed_at().is_some_and(|time| now < time + FALLBACK_PERIOD)
    }
}

/// The members for one placement hash, as indexes in the view.
pub(super) struct Route {
    /// The member that takes new blocks, and then the fallback members. Empty if none can be reached.
    pub(super) candidates: Vec<usize>,
    /// The owner, and why it does not take new blocks. It is a candidate only if it lacks a lease.
    pub(super) skipped_owner: Option<(usize, Reason)>,
    /// The first other member that may hold the run and is no candidate because its breaker is open, and why it is.
    pub(super) skipped_fallback: Option<(usize, Reason)>,
    /// Whether the first candidate takes no stores, because other clients would not ask it: [`MAX_CANDIDATE_COUNT`]
    /// members precede it, and one of those lacks a lease. Each client sees leases end and return in another order.
    pub(super) is_beyond_fallback: bool,
}

impl Route {
    /// Returns the member that takes new blocks, or else the owner.
    pub(super) fn get_first_member(&self) -> usize {
        let owner = self.skipped_owner.map(|(index, _)| index);
        self.candidates.first().copied().or(owner).expect("a route without candidates has an owner")
    }
}

/// The nodes that a new ring adds, by index in the view, and those that it removes.
pub(super) struct RingChange {
    pub(super) added_indexes: Vec<usize>,
    pub(super) removed_nodes: Vec<NodeId>,
}

pub(super) struct Router {
    late_threshold: Duration,
    ping_timeout: Duration,
    view: Arc<View>,
    nodes: BTreeMap<NodeId, Node>,
    last_node_id: u64,
    /// When the last ring without a known member was installed.
    first_ring_at: Timestamp,
    /// The timeout of each breaker that has one.
    timers: BTreeSet<(Timestamp, NodeId)>,
    round_trip_seconds: Baseline,
    seconds_per_byte: Baseline,
    demand: MeanDemand,
    pub(super) overload: OverloadDetector,
    pub(super) history: RingHistory,
    /// The longest lease time in a member's reply. Nodes do not state their member timeout.
    pub(super) longest_grant: Duration,
}

impl Router {
    pub(super) fn new(settings: &Settings) -> Self {
        Self {
            late_threshold: settings.stall_timeout / LATE_DIVISOR,
            ping_timeout: settings.get_connection_timeout(),
            view: Arc::default(),
            nodes: BTreeMap::new(),
            last_node_id: 0,
            first_ring_at: Timestamp::ZERO,
            timers: BTreeSet::new(),
            round_trip_seconds: Baseline::default(),
            seconds_per_byte: Baseline::default(),
            demand: MeanDemand::default(),
            history: RingHistory::default(),
            longest_grant: Duration::ZERO,
            overload: OverloadDetector::new(settings.stall_timeout),
        }
    }

    pub(super) fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub(super) fn install_ring(&mut self, ring: Arc<Ring>, now: Timestamp) -> RingChange {
        let get_identity = |member: &Member| (member.name.clone(), member.address.clone(), member.epoch);
        let mut old_ids: HashMap<_, _> =
            self.view.members.iter().map(|(id, member)| (get_identity(member), *id)).collect();
        let has_survivor = ring.members.iter().any(|member| old_ids.contains_key(&get_identity(member)));
        if !has_survivor {
            self.first_ring_at = now;
        }
        let (mut members, mut added_indexes) = (Vec::new(), Vec::new());
        for (index, member) in ring.members.iter().enumerate() {
            let id = old_ids.remove(&get_identity(member)).unwrap_or_else(|| {
                added_indexes.push(index);
                self.last_node_id += 1;
                NodeId(self.last_node_id)
            });
            let unsettled_until = if has_survivor { now + FALLBACK_PERIOD } else { Timestamp::ZERO };
            let create_node =
                || Node { unsettled_until, joined_at: has_survivor.then_some(now), ..Node::default() };
            let node = self.nodes.entry(id).or_insert_with(create_node);
            node.weight = Some(member.weight).filter(|&weight| weight > 0).or(node.weight);
            members.push((id, Arc::new(member.clone())));
        }
        let removed_nodes = Vec::from_iter(BTreeSet::from_iter(old_ids.into_values()));
        for &id in &removed_nodes {
            self.update_breaker(id, |breaker| *breaker = CircuitBreaker::default());
            self.nodes.remove(&id);
            self.round_trip_seconds.remove_node(id);
            self.seconds_per_byte.remove_node(id);
        }
        // A member that was already draining in the first ring may have had any weight.
        let placement =
            Placement::with_weights(&ring, |index| self.nodes[&members[index].0].weight.unwrap_or(u32::MAX));
        self.view = Arc::new(View { ring, members, placement });
        RingChange { added_indexes, removed_nodes }
    }

    pub(super) fn find_member(&self, id: NodeId) -> Option<&Arc<Member>> {
        self.view.members.iter().find(|entry| entry.0 == id).map(|entry| &entry.1)
    }

    pub(super) fn find_node(&self, epoch: Epoch) -> Option<NodeId> {
        self.view.members.iter().find(|(_, member)| member.epoch == epoch).map(|&(id, _)| id)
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

    /// Returns why no request may go to the node.
    pub(super) fn find_failure(&self, id: NodeId) -> Option<Reason> {
        match self.find_cause(id)? {
            Cause::Unreachable(reason) => Some(reason),
            Cause::Degraded(_) => None,
        }
    }

    /// See [`CircuitBreaker::has_exited`].
    fn has_exited(&self, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.breaker.has_exited())
    }

    /// Returns the last interval in which stores went to the node's substitutes. In an overload none do, and further
    /// candidates would prolong it. For a recent joiner without one, it is the time before its join.
    fn find_outage(&self, id: NodeId, now: Timestamp) -> Option<Range<Timestamp>> {
        let Node { breaker, joined_at, .. } = &self.nodes[&id];
        let interval = breaker.get_open_interval();
        interval
            .filter(|interval| !self.overload.was_overloaded_since(interval.start))
            .or(breaker.get_lease_gap())
            .or(joined_at.filter(|&time| now < time + FALLBACK_PERIOD).map(|time| Timestamp::ZERO..time))
    }

    /// Returns the route of `hash` in `view`, which has members.
    pub(super) fn find_route(&self, view: &View, hash: u64, now: Timestamp) -> Route {
        let is_draining = |index: usize| view.members[index].1.weight == 0;
        let (mut candidates, mut skipped_owner, mut last_resort) = (Vec::new(), None, None);
        let get_join_revision = |index: usize| view.members[index].1.epoch.revision;
        let (mut owner_position, mut oldest_index, mut skipped_fallback) = (None, None, None);
        let is_overloaded = LazyCell::new(|| self.overload.is_overloaded(now));
        // The interval in which all members so far were unusable.
        let mut shared_gap = Some(Timestamp::ZERO..now);
        let (mut follows_joins, mut candidate_limit) = (true, MAX_CANDIDATE_COUNT);
        let (mut skipped_count, mut has_lease_gap) = (0, false);
        for index in view.placement.rank_members(hash) {
            let id = view.members[index].0;
            if let Some(cause) = self.find_cause(id) {
                let failure = (index, cause.to_reason());
                let precedes_owner = owner_position.is_none() && !is_draining(index);
                skipped_count += usize::from(precedes_owner);
                has_lease_gap |= precedes_owner && failure.1 == Reason::NoLease;
                if precedes_owner && skipped_owner.is_none() {
                    skipped_owner = Some(failure);
                } else if self.is_fallback_failure(view, failure) {
                    skipped_fallback.get_or_insert(failure);
                }
                last_resort = last_resort.or(matches!(cause, Cause::Degraded(_)).then_some(index));
                continue;
            }
            if is_draining(index) {
                candidates.push(index);
                candidate_limit += 1;
                continue;
            }
            owner_position.get_or_insert(candidates.len());
            oldest_index.take_if(|oldest| get_join_revision(index) < get_join_revision(*oldest));
            let oldest = *oldest_index.get_or_insert(index);
            let previous_gap = shared_gap;
            shared_gap = (previous_gap.as_ref().zip(self.find_outage(id, now)))
                .map(|(previous, gap)| previous.start.max(gap.start)..previous.end.min(gap.end))
                .filter(|gap| !gap.is_empty());
            let was_substitute = shared_gap != previous_gap;
            if candidates.len() < candidate_limit || (follows_joins && oldest == index) || was_substitute {
                candidates.push(index);
            }
            let is_settled = !self.nodes[&id].is_unsettled(now);
            let are_all_new = now < self.nodes[&view.members[oldest].0].unsettled_until;
            let is_full = candidates.len() >= candidate_limit;
            shared_gap.take_if(|_| is_full && *is_overloaded);
            follows_joins &= !is_full || are_all_new;
            if is_settled || (!follows_joins && shared_gap.is_none()) {
                break;
            }
        }
        let has_sent_fill_notice = |&index: &usize| self.nodes[&view.members[index].0].has_sent_fill_notice;
        if now < self.first_ring_at + FALLBACK_PERIOD && candidates.iter().any(has_sent_fill_notice) {
            for index in self.list_previous_owners(view, hash) {
                match self.find_cause(view.members[index].0).map(|cause| (index, cause.to_reason())) {
                    None if !candidates.contains(&index) => candidates.push(index),
                    Some(failure)
                        if skipped_owner != Some(failure) && self.is_fallback_failure(view, failure) =>
                    {
                        skipped_fallback.get_or_insert(failure);
                    }
                    _ => {}
                }
            }
        }
        match owner_position {
            Some(position) => candidates[..=position].rotate_right(1),
            None => candidates.extend(last_resort),
        }
        if candidates.is_empty() && skipped_owner.is_none() {
            let index = view.placement.find_owner(hash).expect("the view has members");
            skipped_owner = self.find_failure(view.members[index].0).map(|reason| (index, reason));
        }
        skipped_owner.take_if(|(index, _)| candidates.contains(index));
        skipped_fallback.take_if(|(index, _)| candidates.contains(index));
        // It rejects a request at once, and has its blocks as soon as it has a lease again.
        candidates
            .extend(skipped_owner.filter(|&(_, reason)| reason == Reason::NoLease).map(|(index, _)| index));
        let is_beyond_fallback =
            owner_position.is_some() && has_lease_gap && skipped_count >= MAX_CANDIDATE_COUNT;
        Route { candidates, skipped_owner, skipped_fallback, is_beyond_fallback }
    }

    /// Whether the member with this open breaker may still hold blocks, so that a miss on the others proves nothing.
    fn is_fallback_failure(&self, view: &View, failure: (usize, Reason)) -> bool {
        let (id, member) = &view.members[failure.0];
        view.may_hold_blocks(failure) && !(member.weight == 0 && self.has_exited(*id))
    }

    /// Returns the indexes of the members that joined before all usable members of a higher rank for `hash`.
    fn list_previous_owners(&self, view: &View, hash: u64) -> Vec<usize> {
        let (mut indexes, mut oldest_revision) = (Vec::new(), u64::MAX);
        for index in view.placement.rank_members(hash) {
            let (id, member) = &view.members[index];
            if member.epoch.revision < oldest_revision {
                indexes.push(index);
                if member.weight > 0 && self.find_cause(*id).is_none() {
                    oldest_revision = member.epoch.revision;
                }
            }
        }
        indexes
    }

    /// Records that the node says that it has just joined, which the first ring does not show.
    pub(super) fn record_join(&mut self, id: NodeId, now: Timestamp) {
        let node = self.nodes.get_mut(&id).expect("an open connection has a node");
        (node.unsettled_until, node.has_sent_fill_notice) = (now + FALLBACK_PERIOD, true);
    }

    /// Call this when a breaker opens. See [`LOSS_PERIOD`].
    pub(super) fn extend_fallback(&mut self, now: Timestamp) {
        for node in self.nodes.values_mut().filter(|node| node.is_unsettled(now)) {
            node.unsettled_until = node.unsettled_until.max(now + LOSS_PERIOD);
        }
    }

    pub(super) fn get_wait(&self, id: NodeId) -> Duration {
        self.nodes.get(&id).map_or(Duration::ZERO, |node| node.wait)
    }

    pub(super) fn get_cache_weight(&self, id: NodeId) -> CacheWeight {
        self.nodes[&id].cache_weight
    }

    /// Records that a get has taken, or is announced to wait, `duration`. A long one prompts a ping, which shows that
    /// the node is running and how fast its link is.
    pub(super) fn record_get_delay(&mut self, id: NodeId, duration: Duration, now: Timestamp) {
        if let Some(excess) = duration.checked_sub(self.late_threshold) {
            self.request_ping(id, excess > self.nodes[&id].round_trip * SLOW_START_ROUND_TRIPS, now);
        }
    }

    /// Records the demand in a probe's reply, and scales the popularity of its `commits` for the host cache.
    pub(super) fn record_demand(
        &mut self,
        id: NodeId,
        demand_bytes: u64,
        commits: &mut [Option<Commit>],
        now: Timestamp,
    ) {
        let node = self.nodes.get_mut(&id).expect("an open connection has a node");
        let demand = demand_bytes as f64 / f64::from(node.weight.unwrap_or(1));
        node.cache_weight = self.demand.record_demand(demand, now);
        commits.iter_mut().flatten().for_each(|commit| *commit = node.cache_weight.scale_popularity(*commit));
    }

    /// Records the round trip of a probe or an admission, and the wait that it announced.
    pub(super) fn record_reply(&mut self, id: NodeId, round_trip: Duration, wait: Duration, now: Timestamp) {
        let node = self.nodes.get_mut(&id).expect("an open connection has a node");
        (node.round_trip, node.wait) = (round_trip, wait);
        self.record_get_delay(id, wait, now);
        self.round_trip_seconds.record_cost(id, round_trip.as_secs_f64(), now);
        if self.is_late(id, round_trip) && !self.overload.is_overloaded(now) {
            self.request_ping(id, false, now);
        }
    }

    /// Records that a get of `byte_count` bytes was complete `elapsed` after it was sent.
    pub(super) fn record_get(&mut self, id: NodeId, byte_count: usize, elapsed: Duration, now: Timestamp) {
        self.seconds_per_byte.record_cost(id, (elapsed + BURST_TIME).as_secs_f64() / byte_count as f64, now);
    }

    fn is_late(&self, id: NodeId, round_trip: Duration) -> bool {
        let Some(excess) = round_trip.checked_sub(self.late_threshold) else { return false };
        self.round_trip_seconds.compute_median(id).is_some_and(|usual| excess.as_secs_f64() > usual)
    }

    /// Returns what a ping shows. `bytes_per_second` is the rate of the node's link, if that has been saturated.
    pub(super) fn judge_ping(
        &mut self,
        id: NodeId,
        round_trip: Duration,
        bytes_per_second: Option<u64>,
        now: Timestamp,
    ) -> Verdict {
        // The pings of open breakers would soon be all of the baseline.
        let is_open = self.find_cause(id).is_some();
        if !is_open {
            self.round_trip_seconds.record_cost(id, round_trip.as_secs_f64(), now);
        }
        let usual_cost = if is_open {
            self.seconds_per_byte.compute_median(id).or(Some(1.0 / ASSUMED_RATE))
        } else {
            self.seconds_per_byte.compute_recent_median(id, MAX_GET_AGE)
        };
        let rates = bytes_per_second.zip(usual_cost);
        if rates.is_some_and(|(rate, usual_cost)| rate as f64 * usual_cost * SLOW_LINK_FACTOR < 1.0) {
            Verdict::SlowLink
        } else if self.is_late(id, round_trip) && !self.overload.is_overloaded(now) {
            Verdict::Late
        } else {
            Verdict::Passed
        }
    }

    fn request_ping(&mut self, id: NodeId, asks_for_rate: bool, now: Timestamp) {
        self.update_breaker(id, |breaker| breaker.request_ping(asks_for_rate, now));
    }

    /// Changes the node's breaker, unless the node was removed.
    pub(super) fn update_breaker<T>(
        &mut self,
        id: NodeId,
        update: impl FnOnce(&mut CircuitBreaker) -> T,
    ) -> Option<T> {
        let breaker = &mut self.nodes.get_mut(&id)?.breaker;
        if let Some(time) = breaker.poll_timeout(self.ping_timeout) {
            self.timers.remove(&(time, id));
        }
        let result = update(breaker);
        self.timers.extend(breaker.poll_timeout(self.ping_timeout).map(|time| (time, id)));
        Some(result)
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        self.timers.first().map(|&(time, _)| time)
    }

    /// Returns the next action of a breaker that is due.
    pub(super) fn poll_breaker(&mut self, now: Timestamp) -> Option<(NodeId, BreakerAction)> {
        let &(_, id) = self.timers.first().filter(|(time, _)| *time <= now)?;
        Some((id, self.update_breaker(id, |breaker| breaker.handle_timeout(now))?))
    }
}

#[cfg(test)]
mod tests {
    use kvfence_core::ring::Generation;

    use super::*;

    const START: Timestamp = Timestamp::ZERO;

    fn create_ring(weights: &[Option<u32>]) -> Arc<Ring> {
        let create_member = |(index, weight): (u64, &Option<u32>)| {
            let epoch = Epoch { generation: Generation::default(), revision: index, incarnation: 0 };
            Some(Member {
                name: format!("cache-{index}").into(),
                address: "".into(),
                epoch,
                weight: (*weight)?,
            })
        };
        Arc::new(Ring { members: (0..).zip(weights).filter_map(create_member).collect(), ..Ring::default() })
    }

    fn create_router(weights: &[Option<u32>]) -> Router {
        let mut router = Router::new(&Settings {
            seed_count: 1,
            thread_count: 1,
            connections_per_node: None,
            stall_timeout: Duration::from_millis(200),
            has_host_cache: false,
            credential_version: 0,
            random_seed: 0,
        });
        router.install_ring(create_ring(weights), START);
        router
    }

    /// Asserts that each route has the owners in the rings with `expected_weights`, in that order.
    fn assert_routes(router: &Router, now: Timestamp, expected_weights: &[&[Option<u32>]]) {
        for hash in 0..500 {
            let find_owner = |weights: &&[Option<u32>]| {
                let ring = create_ring(weights);
                ring.members[Placement::new(&ring).find_owner(hash).unwrap()].name.clone()
            };
            let mut expected: Vec<_> = expected_weights.iter().map(find_owner).collect();
            expected.dedup();
            let candidates = router.find_route(router.view(), hash, now).candidates;
            let names = candidates.iter().map(|&index| router.view().members[index].1.name.clone());
            assert_eq!(Vec::from_iter(names), expected);
        }
    }

    const ALL: &[Option<u32>] = &[Some(3), Some(1), Some(2), Some(5)];
    const WITHOUT_FIRST: &[Option<u32>] = &[None, Some(1), Some(2), Some(5)];

    #[test]
    fn previous_owner_is_asked_for_a_while_after_a_join() {
        let mut router = create_router(WITHOUT_FIRST);
        assert_routes(&router, START, &[WITHOUT_FIRST]);
        router.install_ring(create_ring(ALL), START);
        assert_routes(&router, START, &[ALL, WITHOUT_FIRST]);
        assert_routes(&router, START + FALLBACK_PERIOD, &[ALL]);
    }

    #[test]
    fn previous_owner_is_asked_when_most_members_join_or_drain() {
        let all = [Some(1); 24];
        let mut draining = all;
        draining[3..].fill(Some(0));
        for (before, after) in [(&all[..3], all), (&all[..], draining)] {
            let (mut router, placement) = (create_router(before), Placement::new(&create_ring(before)));
            router.install_ring(create_ring(&after), START);
            for hash in 0..500 {
                let candidates = router.find_route(router.view(), hash, START).candidates;
                assert!(candidates.contains(&placement.find_owner(hash).unwrap()), "{candidates:?}");
            }
        }
    }

    #[test]
    fn one_fill_notice_adds_all_previous_owners_until_the_first_ring_is_settled() {
        let weights = [Some(1); 24];
        let mut router = create_router(&weights);
        let view = router.view().clone();
        router.record_join(view.members[20].0, START + FALLBACK_PERIOD / 2);
        for hash in 0..500 {
            let candidates = router.find_route(&view, hash, START + FALLBACK_PERIOD / 2).candidates;
            if candidates[0] != 20 {
                assert_eq!(candidates.len(), 1);
                continue;
            }
            for member_count in 1..weights.len() {
                let owner = Placement::new(&create_ring(&weights[..member_count])).find_owner(hash).unwrap();
                assert!(candidates.contains(&owner), "member {owner} is not in {candidates:?}");
            }
            assert_eq!(router.find_route(&view, hash, START + FALLBACK_PERIOD).candidates.len(), 2);
        }
    }

    #[test]
    fn members_that_drain_in_the_first_ring_are_asked_beside_the_other_candidates() {
        let mut router = create_router(&[0, 0, 0, 0, 1, 1].map(Some));
        let (view, now) = (router.view().clone(), START + FALLBACK_PERIOD);
        view.members[4..].iter().for_each(|member| router.record_join(member.0, now));
        for hash in 0..500 {
            let candidates = router.find_route(&view, hash, now).candidates;
            assert!(candidates[0] >= 4 && candidates.len() == 6, "{candidates:?}");
        }
    }

    /// Ends the leases of 24 members in turn, and renews them in another order. Returns the router, the time, and
    /// each hash with each member that took its stores meanwhile.
    fn simulate_store_outage() -> (Router, Timestamp, BTreeSet<(u64, usize)>) {
        let (mut router, mut now, mut holders) = (create_router(&[Some(1); 24]), START, BTreeSet::new());
        for step in 0..48 {
            now += Duration::from_millis(100);
            let id = router.view().members[if step < 24 { step } else { step * 7 % 24 }].0;
            router.update_breaker(id, |breaker| match step {
                ..24 => breaker.handle_no_lease(now),
                _ => breaker.handle_pong(Verdict::Passed, true, Duration::ZERO, now),
            });
            let find_holder = |hash| (hash, router.find_route(router.view(), hash, now).get_first_member());
            holders.extend((0..200).map(find_holder));
        }
        (router, now, holders)
    }

    #[test]
    fn each_substitute_is_asked_after_all_members_lacked_a_lease() {
        let (router, now, holders) = simulate_store_outage();
        for &(hash, holder) in &holders {
            let candidates = router.find_route(router.view(), hash, now).candidates;
            assert!(candidates.contains(&holder), "member {holder} is not in {candidates:?}");
            assert!(candidates[MAX_CANDIDATE_COUNT..].iter().all(|&index| holders.contains(&(hash, index))));
            assert_eq!(router.find_route(router.view(), hash, now + FALLBACK_PERIOD).candidates.len(), 1);
        }
    }

    /// Returns the ranking of 8 members, and the route after the first `fenced_count` of them have lost their leases.
    fn find_route_without_leases(fenced_count: usize) -> (Vec<usize>, Route) {
        let mut router = create_router(&[Some(1); 8]);
        let view = router.view().clone();
        let ranking = Vec::from_iter(view.placement.rank_members(1));
        for &index in &ranking[..fenced_count] {
            router.update_breaker(view.members[index].0, |breaker| breaker.handle_no_lease(START));
        }
        (ranking, router.find_route(&view, 1, START))
    }

    #[test]
    fn substitute_is_reported_as_skipped_while_all_members_lack_a_lease() {
        let (ranking, route) = find_route_without_leases(8);
        assert_eq!(route.candidates, [ranking[0]]);
        assert_eq!(route.skipped_fallback, Some((ranking[1], Reason::NoLease)));
    }

    #[test]
    fn only_the_first_four_members_take_stores_while_leases_are_missing() {
        let fenced_counts = (0..=8).filter(|&count| find_route_without_leases(count).1.is_beyond_fallback);
        assert_eq!(Vec::from_iter(fenced_counts), [4, 5, 6, 7]);
    }

    #[test]
    fn lease_gaps_add_no_candidates_in_an_overload() {
        let (mut router, now, _) = simulate_store_outage();
        router.view().clone().members.iter().for_each(|member| router.overload.record_stall(member.0, now));
        for hash in 0..200 {
            assert_eq!(router.find_route(router.view(), hash, now).candidates.len(), MAX_CANDIDATE_COUNT);
        }
    }

    /// Stalls the first `stalled_count` of 24 members of a route for a second. Returns the candidates' ranks afterwards.
    fn list_ranks_after_stalls(stalled_count: usize) -> Vec<usize> {
        let (mut router, now) = (create_router(&[Some(1); 24]), START + Duration::from_secs(1));
        let (view, ranking) =
            (router.view().clone(), Vec::from_iter(router.view().placement.rank_members(1)));
        view.members.iter().for_each(|member| router.overload.record_delay(member.0, Duration::ZERO, START));
        for &index in &ranking[..stalled_count] {
            router.overload.record_stall(view.members[index].0, START);
            router.update_breaker(view.members[index].0, |breaker| {
                breaker.handle_unreachable(Reason::NodeStalled, START, START);
                breaker.handle_pong(Verdict::Passed, true, Duration::ZERO, START);
                breaker.handle_pong(Verdict::Passed, true, Duration::ZERO, now);
            });
        }
        let candidates = router.find_route(&view, 1, now + FALLBACK_PERIOD / 2).candidates;
        (0..ranking.len()).filter(|&rank| candidates.contains(&ranking[rank])).collect()
    }

    #[test]
    fn substitute_is_asked_after_four_members_stalled() {
        assert_eq!(list_ranks_after_stalls(4), [0, 1, 2, 3, 4]);
        assert_eq!(list_ranks_after_stalls(7), [0, 1, 2, 3, 7]);
    }

    /// Returns the members beyond the first four of a route whose substitute, member 1, is ranked behind six joiners.
    fn list_further_candidates_after_joins(has_joiner_stalled: bool) -> Vec<usize> {
        let (weights, second) = ([Some(1); 8], Duration::from_secs(1));
        let placement = Placement::new(&create_ring(&weights));
        // The owner is the oldest member, and all joiners precede its substitute.
        let is_selected = |&hash: &u64| {
            let ranking = Vec::from_iter(placement.rank_members(hash));
            (ranking[0], ranking[7]) == (0, 1)
        };
        let hash = (0..).find(is_selected).unwrap();
        let mut router = create_router(&weights[..2]);
        router.update_breaker(router.view().members[0].0, |breaker| {
            breaker.handle_unreachable(Reason::NodeStalled, START, START);
            breaker.handle_pong(Verdict::Passed, true, Duration::ZERO, START);
            breaker.handle_pong(Verdict::Passed, true, Duration::ZERO, START + second);
        });
        router.install_ring(create_ring(&weights), START + 2 * second);
        if has_joiner_stalled {
            let stalled_at = START + 2 * second;
            router.update_breaker(router.view().members[2].0, |breaker| {
                breaker.handle_unreachable(Reason::NodeStalled, stalled_at, stalled_at);
                breaker.handle_pong(Verdict::Passed, true, Duration::ZERO, stalled_at);
                breaker.handle_pong(Verdict::Passed, true, Duration::ZERO, stalled_at + second);
            });
        }
        router.find_route(router.view(), hash, START + 3 * second).candidates.split_off(MAX_CANDIDATE_COUNT)
    }

    #[test]
    fn substitute_is_asked_after_joiners_were_ranked_before_it() {
        assert_eq!(list_further_candidates_after_joins(false), [1]);
    }

    /// A known issue: the outage of a joiner's breaker replaces the time before its join.
    #[test]
    #[should_panic(expected = "the route lacks the substitute")]
    fn substitute_is_asked_after_a_joiner_before_it_has_stalled() {
        assert!(list_further_candidates_after_joins(true).contains(&1), "the route lacks the substitute");
    }

    #[test]
    fn stalls_of_an_overload_add_no_candidates_after_its_end() {
        assert_eq!(list_ranks_after_stalls(20), [0, 1, 2, 3]);
    }

    #[test]
    fn fallback_that_runs_when_a_breaker_opens_outlasts_the_removal() {
        let mut router = create_router(WITHOUT_FIRST);
        router.install_ring(create_ring(ALL), START);
        let opened_at = START + (FALLBACK_PERIOD - Duration::from_secs(1));
        router.extend_fallback(opened_at);
        assert_routes(&router, START + FALLBACK_PERIOD, &[ALL, WITHOUT_FIRST]);
        router.extend_fallback(opened_at + LOSS_PERIOD);
        assert_routes(&router, opened_at + LOSS_PERIOD, &[ALL]);
    }

    #[test]
    fn draining_member_keeps_its_node_and_is_asked_second() {
        let mut router = create_router(ALL);
        let change = router.install_ring(create_ring(&[Some(0), Some(1), Some(2), Some(5)]), START);
        assert!(change.added_indexes.is_empty() && change.removed_nodes.is_empty());
        assert_routes(&router, START + 9 * FALLBACK_PERIOD, &[WITHOUT_FIRST, ALL]);
    }

    /// Returns the routes of the hashes that member 0 owned, while it drains and its breaker is open for a slow link.
    fn list_routes_during_slow_drain() -> Vec<Route> {
        let mut router = create_router(ALL);
        router.install_ring(create_ring(&[Some(0), Some(1), Some(2), Some(5)]), START);
        let (id, now) = (router.view().members[0].0, START + Duration::from_secs(1));
        for time in [START, now] {
            router.update_breaker(id, |breaker| {
                breaker.handle_pong(Verdict::SlowLink, true, Duration::ZERO, time)
            });
        }
        assert_eq!(router.find_cause(id), Some(Cause::Degraded(Verdict::SlowLink)));
        let previous_placement = Placement::new(&create_ring(ALL));
        let hashes = (0..).filter(|&hash| previous_placement.find_owner(hash) == Some(0));
        hashes.take(100).map(|hash| router.find_route(router.view(), hash, now)).collect()
    }

    #[test]
    fn draining_member_with_a_slow_link_is_a_candidate_or_reported_as_skipped() {
        for route in list_routes_during_slow_drain() {
            let expected = (!route.candidates.contains(&0)).then_some((0, Reason::NodeSuspected));
            assert_eq!(route.skipped_fallback, expected);
        }
    }

    #[test]
    #[should_panic(expected = "draining member 0 is not in candidates")]
    fn draining_member_with_a_slow_link_is_a_candidate() {
        for Route { candidates, .. } in list_routes_during_slow_drain() {
            assert!(candidates.contains(&0), "draining member 0 is not in candidates {candidates:?}");
        }
    }

    #[test]
    fn refused_connection_is_a_miss_only_after_a_draining_member_has_released_its_lease() {
        for has_released_lease in [false, true] {
            let mut router = create_router(&[Some(0), Some(1)]);
            router.update_breaker(router.view().members[0].0, |breaker| {
                if has_released_lease {
                    breaker.handle_no_lease(START);
                }
                breaker.handle_unreachable(Reason::ConnectionFailed, START, START);
            });
            let failure =
                (0..100).find_map(|hash| router.find_route(router.view(), hash, START).skipped_fallback);
            assert_eq!(failure, (!has_released_lease).then_some((0, Reason::ConnectionFailed)));
        }
    }

    #[test]
    fn open_breaker_routes_as_a_removal_and_a_closed_one_as_a_join() {
        let mut router = create_router(ALL);
        let id = router.view().members[0].0;
        router.update_breaker(id, |breaker| breaker.handle_unreachable(Reason::NodeStalled, START, START));
        assert_routes(&router, START, &[WITHOUT_FIRST]);
        let now = START + Duration::from_secs(1);
        for time in [START, now] {
            router.update_breaker(id, |breaker| {
                breaker.handle_pong(Verdict::Passed, true, Duration::ZERO, time)
            });
        }
        assert_routes(&router, now, &[ALL, WITHOUT_FIRST]);
        assert_routes(&router, now + FALLBACK_PERIOD, &[ALL]);
    }

    #[test]
    fn link_is_compared_only_with_the_latest_gets() {
        let mut router = create_router(ALL);
        let ids = Vec::from_iter(router.view().members.iter().map(|member| member.0));
        let (byte_count, second) = (1_000_000, Duration::from_secs(1));
        ids.iter().for_each(|&id| router.record_get(id, byte_count, second / 100, START));
        for (now, expected) in [(START + second, Verdict::SlowLink), (START + 3 * second, Verdict::Passed)] {
            router.record_get(ids[0], byte_count, second, now);
            assert_eq!(router.judge_ping(ids[0], Duration::ZERO, Some(byte_count as u64), now), expected);
        }
    }

    #[test]
    fn gets_within_a_burst_do_not_make_an_equal_link_look_slow() {
        let mut router = create_router(ALL);
        let ids = Vec::from_iter(router.view().members.iter().map(|member| member.0));
        ids.iter().for_each(|&id| router.record_get(id, 100_000, Duration::from_micros(200), START));
        for (rate, expected) in [(50_000_000, Verdict::Passed), (5_000_000, Verdict::SlowLink)] {
            assert_eq!(router.judge_ping(ids[0], Duration::ZERO, Some(rate), START), expected);
        }
    }

    #[test]
    fn only_member_is_used_unless_it_is_unreachable() {
        for weight in [0, 1] {
            let mut router = create_router(&[Some(weight)]);
            let id = router.view().members[0].0;
            router.update_breaker(id, |breaker| breaker.handle_unreachable(Reason::TlsFailed, START, START));
            let route = router.find_route(router.view(), 1, START);
            assert_eq!((route.candidates, route.skipped_owner), (vec![], Some((0, Reason::TlsFailed))));
            router.update_breaker(id, |breaker| {
                breaker.handle_pong(Verdict::Late, true, Duration::ZERO, START)
            });
            let route = router.find_route(router.view(), 1, START);
            assert_eq!((route.candidates, route.skipped_owner), (vec![0], None));
        }
    }
}
