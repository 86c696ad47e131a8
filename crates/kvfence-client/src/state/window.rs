//! Decides which blocks may use one direction of the client's link. `journal/chain-order.md` has the reasons.
//!
//! Each call has a *frontier*: only the blocks before it may be transferred. The window advances the frontiers in
//! the order of the calls, until the blocks in flight take a short time at the measured rate. That time shrinks
//! towards a call's deadline, so that few of its bytes have then arrived behind a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::action::{CallId, NodeId};
use super::link_peers::{LinkPeers, Progress};
use super::link_rate::{LinkRate, QUEUE_TIME};
use super::peak_rate::Delivery;

/// The least payload in flight, which the clients on a link divide. [`REMAINING_TIME_SHARE`] bounds it.
const MIN_WINDOW_BYTES: f64 = (256 << 10) as f64;
/// The payload in flight takes at most this share of a call's remaining time, so the rate may fall to this share.
const REMAINING_TIME_SHARE: f64 = 1.0 / 3.0;
/// The window covers this many round trips beside the node's delay. One fills the link, and the rest lets the rate grow.
const ROUND_TRIP_COUNT: f64 = 2.0;
/// The window covers this many runs if they take at most [`QUEUE_TIME`], so that a slow connection starts early and holds
/// a small part of it.
const MIN_RUN_COUNT: f64 = 5.0;
/// The most runs in flight before the rate is measured.
const INITIAL_RUN_COUNT: f64 = 4.0;
/// A frontier advances by at least this share of the window, which keeps the requests large.
const MIN_GRANT_SHARE: f64 = 0.25;
/// The calls that wait for one node take at most this share of the window from the others, because it may be slow.
const NODE_SHARE: f64 = 0.5;
/// A call is ranked as if its timeout were at most this many times its transfer time, so a small one goes first.
const RANK_FACTOR: f64 = 4.0;
/// A call may always have this much requested from one node: one block in transfer, and the next one.
const MIN_NODE_BLOCK_COUNT: usize = 2;
const MIN_NODE_BYTES: f64 = (4 << 20) as f64;
/// A transfer is *long* if it takes this share of its remaining time, so that eight of them on one link would be cut.
/// A call also yields to other clients for at most this share of its timeout.
const LONG_TRANSFER_SHARE: f64 = 1.0 / 8.0;
/// The remaining time counts up to this, the default timeout, because a transfer takes the link from calls with that one.
const MAX_REMAINING_TIME: Duration = Duration::from_secs(1);
/// Bounds the work of one event. Later calls advance once earlier ones have ended.
const MAX_SCANNED_CALL_COUNT: usize = 256;
/// After a scan without a grant, the next one waits this long for each call, which bounds the scans' CPU time.
const SCAN_DELAY_PER_CALL: Duration = Duration::from_micros(4);

/// The constant properties of a call.
pub(super) struct Transfer {
    /// Identifies the whole chain, and the call's slice of it.
    pub(super) chain_hash: u64,
    pub(super) positions: Range<usize>,
    /// The blocks of the chain behind the slice, which later calls may transfer.
    pub(super) later_count: usize,
    pub(super) block_bytes: usize,
    pub(super) deadline: Timestamp,
}

/// What a call has in flight and asks for. The counts are of blocks.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    pub(super) in_flight_count: usize,
    pub(super) waiting_count: usize,
    /// The blocks that needed no transfer since the last one that did.
    pub(super) skipped_count: usize,
    /// The length of the run at the frontier.
    pub(super) run_length: usize,
    /// The node of the first unsettled block.
    pub(super) node: Option<NodeId>,
    /// The longest time that one of its nodes adds to a transfer, for its distance and its other clients.
    pub(super) node_delay: Duration,
}

/// The blocks that a call may still request from each node.
pub(super) struct NodeRoom {
    limit: usize,
    requested_counts: BTreeMap<NodeId, usize>,
}

impl NodeRoom {
    pub(super) fn new(limit: usize) -> Self {
        Self { limit, requested_counts: BTreeMap::new() }
    }

    pub(super) fn limit(&self) -> usize {
        self.limit
    }

    pub(super) fn add_block(&mut self, node: NodeId) {
        *self.requested_counts.entry(node).or_default() += 1;
    }

    pub(super) fn count_blocks(&self, node: NodeId) -> usize {
        self.limit.saturating_sub(self.requested_counts.get(&node).copied().unwrap_or(0))
    }
}

/// Calls are served in this order.
pub(super) type Rank = (Timestamp, CallId);

struct Entry {
    transfer: Transfer,
    /// The first of the calls whose slices this one continues, as those of a slot ring do.
    first_call: CallId,
    /// A call is *old* once half of the time from here to its deadline has passed.
    added_at: Timestamp,
    demand: Demand,
}

impl Entry {
    fn count_in_flight_bytes(&self) -> usize {
        self.demand.in_flight_count * self.transfer.block_bytes
    }

    fn count_remaining_bytes(&self) -> usize {
        (self.demand.in_flight_count + self.demand.waiting_count) * self.transfer.block_bytes
    }

    /// Returns the rate at which `remaining_bytes` and the rest of the chain would end at the deadline.
    fn compute_needed_rate(&self, remaining_bytes: usize, now: Timestamp) -> f64 {
        self.compute_rate(remaining_bytes, self.transfer.deadline.duration_since(now))
    }

    /// Whether `remaining_bytes` and the rest of the chain are a long transfer at `bytes_per_second`.
    fn is_long(&self, remaining_bytes: usize, bytes_per_second: f64, now: Timestamp) -> bool {
        let time = self.transfer.deadline.duration_since(now).min(MAX_REMAINING_TIME);
        self.compute_rate(remaining_bytes, time) > LONG_TRANSFER_SHARE * bytes_per_second
    }

    fn compute_rate(&self, remaining_bytes: usize, time: Duration) -> f64 {
        (remaining_bytes + self.transfer.later_count * self.transfer.block_bytes) as f64 / time.as_secs_f64()
    }
}

/// The calls that wait for the same node.
#[derive(Default)]
struct Group {
    in_flight_bytes: f64,
    has_waiting_call: bool,
}

#[derive(Default)]
pub(super) struct Window {
    pub(super) rate: LinkRate,
    peers: LinkPeers,
    entries: BTreeMap<Rank, Entry>,
    ranks: BTreeMap<CallId, Rank>,
    /// By chain and end position, the call that a following slice must not overtake.
    slice_ends: BTreeMap<(u64, usize), Rank>,
    waiting_calls: BTreeSet<Rank>,
    /// The sums over all entries.
    in_flight_bytes: usize,
    remaining_bytes: usize,
    /// Whether a demand has changed since [`Self::poll_grant`] last found nothing.
    is_changed: bool,
    /// The payload in flight after that scan, and the time until which no other one is made unless that has halved.
    scan_delay: (usize, Timestamp),
}

impl Window {
    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.slice_ends.is_empty() && self.in_flight_bytes == 0
    }

    /// Returns the time that the link needs for the payload in flight.
    pub(super) fn estimate_drain_time(&self) -> Duration {
        Duration::from_secs_f64(self.in_flight_bytes as f64 / self.rate.bytes_per_second())
    }

    pub(super) fn record_block(&mut self, delivery: Delivery) {
        self.rate.record_block(delivery);
        self.peers.record_block(delivery.byte_count);
    }

    /// Returns the rate at which all calls would end at the first one's deadline.
    fn compute_needed_rate(&self, now: Timestamp) -> f64 {
        self.entries.values().next().map_or(0.0, |entry| entry.compute_needed_rate(self.remaining_bytes, now))
    }

    /// Returns the first call's deadline if the link carries more than `min_rate`, but too little to end the calls by then.
    pub(super) fn find_cut_time(&self, min_rate: f64, now: Timestamp) -> Option<Timestamp> {
        let is_cut = (min_rate..self.compute_needed_rate(now)).contains(&self.rate.bytes_per_second());
        Some(self.entries.values().next()?.transfer.deadline).filter(|&deadline| is_cut && deadline > now)
    }

    pub(super) fn has_long_transfer(&self, now: Timestamp) -> bool {
        let rate = self.rate.bytes_per_second();
        self.entries.values().next().is_some_and(|entry| entry.is_long(self.remaining_bytes, rate, now))
    }

    /// Returns the remaining time of the first call, up to [`MAX_REMAINING_TIME`].
    pub(super) fn find_remaining_time(&self, now: Timestamp) -> Option<Duration> {
        Some(self.entries.values().next()?.transfer.deadline.duration_since(now).min(MAX_REMAINING_TIME))
    }

    /// Whether `entry` has just begun, and its deadline is so far away that all calls could wait for the peers, and still
    /// end by it with an equal share of the link.
    fn has_slack(&self, entry: &Entry, now: Timestamp) -> bool {
        let (deadline, needed_rate) =
            (entry.transfer.deadline, entry.compute_needed_rate(self.remaining_bytes, now));
        deadline > now + MAX_REMAINING_TIME
            && now < entry.added_at + deadline.duration_since(entry.added_at).mul_f64(LONG_TRANSFER_SHARE)
            && self.peers.is_within_equal_share(needed_rate, self.rate.bytes_per_second())
    }

    /// Whether `entry` leaves the link to the peers. Those have no slack, so no two clients wait for each other.
    fn is_yielding(&self, entry: &Entry, now: Timestamp) -> bool {
        self.peers.is_link_contended()
            && self.has_slack(entry, now)
            && entry.is_long(entry.count_remaining_bytes(), self.rate.bytes_per_second(), now)
    }

    /// Returns what to tell the peers, and leaves them if the long transfer has ended. A client with slack only reads
    /// their progress.
    pub(super) fn update_progress(&mut self, now: Timestamp) -> Option<Progress> {
        if !self.has_long_transfer(now) {
            self.peers.end_session();
            self.is_changed = true;
        } else if self.entries.values().next().is_some_and(|entry| self.has_slack(entry, now)) {
            self.peers.reset_position();
            return None;
        }
        self.peers.create_progress(self.in_flight_bytes, self.compute_needed_rate(now))
    }

    /// Records the progress of the other clients on the link, by their ids.
    pub(super) fn record_peers(&mut self, peers: &BTreeMap<u64, Progress>, now: Timestamp) {
        if self.has_long_transfer(now) {
            let had_peers = self.peers.count_clients() > 1.0;
            let own_state =
                (self.in_flight_bytes, self.rate.bytes_per_second(), self.compute_needed_rate(now));
            self.peers.record_peers(peers, own_state, now);
            self.is_changed |= !peers.is_empty() || had_peers;
        }
    }

    /// Returns `None` unless `call` was added.
    pub(super) fn find_rank(&self, call: CallId) -> Option<Rank> {
        self.ranks.get(&call).copied()
    }

    /// Returns the most blocks that a call may have requested from one node. A node serves requests in their order, so
    /// other calls wait for these, and a frontier may cover whole runs that take much longer than [`QUEUE_TIME`].
    pub(super) fn compute_node_limit(&self, block_bytes: usize, node_delay: Duration) -> usize {
        let byte_count = self.rate.bytes_per_second()
            * (self.compute_fill_time(QUEUE_TIME.as_secs_f64()) + node_delay.as_secs_f64());
        ((byte_count.max(MIN_NODE_BYTES) / block_bytes as f64).ceil() as usize).max(MIN_NODE_BLOCK_COUNT)
    }

    /// Returns the seconds of payload in flight that keep the link full, with a queue of at least `min_queue_time` seconds.
    fn compute_fill_time(&self, min_queue_time: f64) -> f64 {
        self.rate.queue_time().as_secs_f64().max(min_queue_time)
            + ROUND_TRIP_COUNT * self.rate.round_trip().as_secs_f64()
    }

    pub(super) fn add_call(&mut self, call: CallId, transfer: Transfer, now: Timestamp) {
        let seconds = (transfer.positions.len() * transfer.block_bytes) as f64 / self.rate.bytes_per_second();
        let due_at = transfer.deadline.min(now + Duration::from_secs_f64(RANK_FACTOR * seconds));
        let predecessor = self.slice_ends.get(&(transfer.chain_hash, transfer.positions.start));
        let rank = (predecessor.map_or(due_at, |rank| rank.0.max(due_at)), call);
        let first_call = predecessor.map_or(call, |rank| self.entries[rank].first_call);
        self.slice_ends.insert((transfer.chain_hash, transfer.positions.end), rank);
        self.ranks.insert(call, rank);
        self.entries.insert(rank, Entry { transfer, first_call, added_at: now, demand: Demand::default() });
    }

    pub(super) fn remove_call(&mut self, call: CallId, now: Timestamp) {
        let Some(rank) = self.find_rank(call) else { return };
        let entry = &self.entries[&rank];
        if now >= entry.transfer.deadline {
            self.rate.record_cut(entry.count_in_flight_bytes());
        }
        self.set_demand(call, Demand::default(), now);
        self.ranks.remove(&call);
        let transfer = self.entries.remove(&rank).expect("a rank has an entry").transfer;
        let end = (transfer.chain_hash, transfer.positions.end);
        if self.slice_ends.get(&end) == Some(&rank) {
            self.slice_ends.remove(&end);
        }
    }

    /// Replaces the demand of `call`, if it was added.
    pub(super) fn set_demand(&mut self, call: CallId, demand: Demand, now: Timestamp) {
        let Some(&rank) = self.ranks.get(&call) else { return };
        let entry = self.entries.get_mut(&rank).expect("a rank has an entry");
        let previous_bytes = self.in_flight_bytes;
        self.in_flight_bytes -= entry.count_in_flight_bytes();
        self.remaining_bytes -= entry.count_remaining_bytes();
        entry.demand = demand;
        self.remaining_bytes += entry.count_remaining_bytes();
        self.in_flight_bytes += entry.count_in_flight_bytes();
        self.rate.record_in_flight(previous_bytes, self.in_flight_bytes, demand.node_delay, now);
        if demand.waiting_count > 0 {
            if self.waiting_calls.insert(rank) {
                self.scan_delay = Default::default();
            }
        } else {
            self.waiting_calls.remove(&rank);
        }
        self.is_changed = true;
    }

    /// Returns a call and the number of blocks by which its frontier advances. Set its demand before the next poll.
    pub(super) fn poll_grant(&mut self, now: Timestamp) -> Option<(CallId, usize)> {
        let rank = self.waiting_calls.first().filter(|_| self.is_changed)?;
        let entry = &self.entries[rank];
        let total_bytes = self.in_flight_bytes + entry.demand.waiting_count * entry.transfer.block_bytes;
        let limit = self.compute_limit(entry, now).min(self.compute_total_limit(entry, now));
        let grant = if total_bytes as f64 + self.peers.count_lead_bytes() <= limit {
            Some((rank.1, entry.demand.waiting_count))
        } else if now < self.scan_delay.1 && self.in_flight_bytes > self.scan_delay.0 / 2 {
            return None;
        } else {
            self.find_grant(now)
        };
        if grant.is_none() {
            self.rate.record_full_window();
            let delay = SCAN_DELAY_PER_CALL * (self.entries.len().min(MAX_SCANNED_CALL_COUNT) as u32 - 1);
            (self.is_changed, self.scan_delay) = (false, (self.in_flight_bytes, now + delay));
        }
        grant
    }

    /// Returns the first call that has room behind the calls before it. Later ones do not count, so none delays it.
    fn find_grant(&self, now: Timestamp) -> Option<(CallId, usize)> {
        let (mut groups, mut chain_nodes) = (BTreeMap::<_, Group>::new(), BTreeMap::new());
        let (mut remaining_bytes, mut late_chains) = (0, BTreeSet::new());
        for (rank, entry) in self.entries.iter().take(MAX_SCANNED_CALL_COUNT) {
            remaining_bytes += entry.count_remaining_bytes();
            let node = *chain_nodes.entry(entry.first_call).or_insert(entry.demand.node);
            let group = groups.entry(node).or_default();
            group.in_flight_bytes += entry.count_in_flight_bytes() as f64;
            if entry.demand.waiting_count == 0 {
                continue;
            }
            let total_room = self.compute_total_limit(entry, now) - self.in_flight_bytes as f64;
            let max_count = (total_room / entry.transfer.block_bytes as f64) as usize;
            if max_count == 0 || late_chains.contains(&entry.first_call) {
                late_chains.insert(entry.first_call);
                continue;
            }
            if std::mem::replace(&mut group.has_waiting_call, true) {
                continue;
            }
            let (limit, block_bytes) = (self.compute_limit(entry, now), entry.transfer.block_bytes as f64);
            let get_cap = |other| if other == node { f64::INFINITY } else { limit * NODE_SHARE };
            let used_bytes: f64 =
                groups.iter().map(|(&other, group)| group.in_flight_bytes.min(get_cap(other))).sum();
            let lead_bytes = self.peers.compute_charge(entry.compute_needed_rate(remaining_bytes, now));
            let (room, waiting_count) =
                (limit - used_bytes - lead_bytes, entry.demand.waiting_count.min(max_count));
            if room > 0.0 && room >= (limit * MIN_GRANT_SHARE).min(waiting_count as f64 * block_bytes) {
                return Some((rank.1, waiting_count.min((room / block_bytes).ceil() as usize)));
            }
        }
        None
    }

    /// Returns the payload of all calls, later ones included, up to which `entry` may request blocks. It is 0 while
    /// `entry` yields.
    ///
    /// In an *overload*, the link cannot carry the remaining payload by the last waiting call's deadline. The first
    /// call is then always about to expire, so an old call requests only blocks that will arrive. The last one has no
    /// such limit, so a rate that is too low never leaves the link idle.
    fn compute_total_limit(&self, entry: &Entry, now: Timestamp) -> f64 {
        if self.is_yielding(entry, now) {
            return 0.0;
        }
        let (deadline, rate) = (entry.transfer.deadline, self.rate.bytes_per_second());
        let remaining_time = deadline.duration_since(now);
        let is_old = now.duration_since(entry.added_at) >= remaining_time;
        let is_overload = |last: &Entry| {
            last.first_call != entry.first_call
                && last.transfer.deadline > deadline
                && last.compute_needed_rate(self.remaining_bytes, now) > rate
        };
        if is_old && self.waiting_calls.last().is_some_and(|rank| is_overload(&self.entries[rank])) {
            rate * REMAINING_TIME_SHARE * remaining_time.saturating_sub(self.rate.round_trip()).as_secs_f64()
        } else {
            f64::INFINITY
        }
    }

    /// Returns the payload that `entry` and the calls before it may have in flight.
    fn compute_limit(&self, Entry { transfer, demand, .. }: &Entry, now: Timestamp) -> f64 {
        let remaining_time = transfer.deadline.duration_since(now).as_secs_f64();
        if remaining_time == 0.0 {
            return 0.0;
        }
        let (round_trip, block_bytes) = (self.rate.round_trip().as_secs_f64(), transfer.block_bytes as f64);
        let rate = self.peers.limit_rate(self.rate.bytes_per_second());
        let (node_delay, safe_time) =
            (demand.node_delay.as_secs_f64(), REMAINING_TIME_SHARE * remaining_time);
        let run_bytes = demand.run_length as f64 * block_bytes;
        let run_time = self.compute_run_bytes(run_bytes, rate, remaining_time, now) / rate;
        // A short chain is requested at once, which saves requests and cannot keep a queue for long.
        let (block_count, max_time) =
            (transfer.positions.len() + transfer.later_count, QUEUE_TIME.as_secs_f64());
        let min_queue_time = match block_count as f64 * block_bytes / rate <= max_time {
            true => max_time,
            false => max_time.min(MIN_RUN_COUNT * run_bytes / rate),
        };
        let full_time = run_time.max(self.compute_fill_time(min_queue_time)) + node_delay;
        // Payload also waits for other things than the link. Those estimates may stem from one late reply, so they get at
        // most a second `safe_time`.
        let slow_start_time = self.rate.queue_time().saturating_sub(QUEUE_TIME).as_secs_f64() / 2.0;
        let time = full_time.min(safe_time + safe_time.min(round_trip.max(node_delay).max(slow_start_time)));
        // Blocks that their nodes already have measure no rate, but each grant of them costs a round trip.
        let round_count = (REMAINING_TIME_SHARE * remaining_time / round_trip).max(1.0);
        let skipped_count = (demand.waiting_count as f64 / round_count).min(demand.skipped_count as f64);
        let min_bytes = (MIN_WINDOW_BYTES / self.peers.count_clients()).min(rate * safe_time);
        (rate * time).max(skipped_count * block_bytes).max(min_bytes)
    }

    /// Returns the payload of the runs, each of `run_bytes`, that must be in flight to use enough nodes.
    fn compute_run_bytes(&self, run_bytes: f64, rate: f64, remaining_time: f64, now: Timestamp) -> f64 {
        let stream_count = self.rate.count_needed_streams();
        if stream_count == 0.0 && run_bytes > MIN_NODE_BYTES {
            // One slow node would pass for a slow link. A distant deadline leaves the time to ask several, and the limit
            // for each node keeps the requests for such large runs few.
            let spare_bytes =
                rate * REMAINING_TIME_SHARE * (remaining_time - MAX_REMAINING_TIME.as_secs_f64());
            if spare_bytes > run_bytes {
                return spare_bytes.min(INITIAL_RUN_COUNT * run_bytes);
            }
        }
        // One run more than the rate needs shows whether a further node raises it. If that is a long transfer, it waits
        // for proof that the link has not become much slower while it was idle.
        let byte_count = (stream_count + 1.0) * run_bytes;
        match self.rate.find_unconfirmed_bytes(REMAINING_TIME_SHARE, now) {
            Some(delivered_bytes) if byte_count > LONG_TRANSFER_SHARE * rate * remaining_time => {
                stream_count.round().max(1.0) * run_bytes - delivered_bytes as f64
            }
            _ => byte_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp::ZERO;
    const BLOCK_BYTES: usize = 10_000;
    /// A new window covers 50 ms at 10 MB/s.
    const WINDOW_BLOCKS: usize = 50;

    /// Adds a call for `positions` of the chain `chain_hash`, which waits for `node`. Returns the blocks that it gets.
    fn start_call(window: &mut Window, chain_hash: u64, positions: Range<usize>, node: u64) -> usize {
        let (call, waiting_count) = (CallId(window.ranks.len() as u64), positions.len());
        let deadline = NOW + Duration::from_secs(1);
        window.add_call(
            call,
            Transfer { chain_hash, positions, later_count: 0, block_bytes: BLOCK_BYTES, deadline },
            NOW,
        );
        let mut demand = Demand { waiting_count, node: Some(NodeId(node)), ..Demand::default() };
        window.set_demand(call, demand, NOW);
        while let Some((granted_call, block_count)) = window.poll_grant(NOW) {
            assert_eq!(granted_call, call);
            demand.in_flight_count += block_count;
            demand.waiting_count -= block_count;
            window.set_demand(call, demand, NOW);
        }
        demand.in_flight_count
    }

    #[test]
    fn calls_that_wait_for_one_node_leave_half_of_the_window_to_others() {
        let mut window = Window::default();
        let counts = [(0, 0), (1, 0), (2, 1), (3, 2)]
            .map(|(chain, node)| start_call(&mut window, chain, 0..1000, node));
        assert_eq!(counts, [WINDOW_BLOCKS, 0, WINDOW_BLOCKS / 2, 0]);
    }

    #[test]
    fn small_call_passes_a_large_one_unless_it_continues_its_chain() {
        let mut window = Window::default();
        start_call(&mut window, 0, 0..1000, 0);
        assert_eq!(start_call(&mut window, 0, 1000..1002, 1), 0);
        assert_eq!(start_call(&mut window, 1, 1000..1002, 0), 2);
        (0..3).for_each(|id| window.remove_call(CallId(id), NOW));
        assert!(window.is_empty());
    }
}
