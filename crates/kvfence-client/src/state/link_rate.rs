//! Measures the rate at which one direction of the client's link delivers payload.
//!
//! A *round* lasts until the payload that was in flight at its start has left the window. What a round delivers
//! is a lower bound of the rate. Only a round with a queue also gives an upper bound, so small calls lower nothing.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::peak_rate::{Delivery, PeakRate};

/// The time that payload may wait for the link. It outlasts a thread's wait for a core.
pub(super) const QUEUE_TIME: Duration = Duration::from_millis(50);
/// The same while the link never idles. The replies to the host's other clients wait behind that payload.
const MIN_QUEUE_TIME: Duration = Duration::from_millis(10);
/// The rate before the first round, which can multiply it by [`QUEUE_TIME`] over [`MIN_SAMPLE_TIME`].
const INITIAL_BYTES_PER_SECOND: f64 = 10e6;
const MIN_BYTES_PER_SECOND: f64 = 1e3;
/// A traffic shaper lets an idle link send about this much at once.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(2);
/// A round that the window has limited sets the queue time to this many times the link's idle time in it, but to at least
/// [`DECAY_FACTOR`] of the previous one.
const GROWTH_FACTOR: u32 = 2;
const DECAY_FACTOR: f64 = 0.75;
/// TCP's slow start and the socket buffers let a run take about this many round trips on an idle link.
const MAX_GROWTH_ROUND_TRIP_COUNT: u32 = 24;
/// A round trip of this many times the shortest one shows a queue.
const QUEUE_FACTOR: f64 = 1.5;

#[derive(Default)]
struct Round {
    started_at: Timestamp,
    /// The duration and the delivered bytes of the round before, unless that has left nothing in flight. A block counts
    /// when it is complete, so a single round could be credited with any number of bytes from before its start.
    previous: Option<(Duration, usize)>,
    initial_bytes: usize,
    max_in_flight_bytes: usize,
    /// The bytes that have left the window, and those of them that were transferred.
    released_bytes: usize,
    delivered_bytes: usize,
    /// The bytes that deadlines have cancelled. The link has not made room for them, so they count as unreleased.
    cut_bytes: usize,
    /// The longest delay that a call has reported in this round, and in the one before unless that has left nothing in
    /// flight. A call that waits for a busy node reports nothing meanwhile.
    node_delay: Duration,
    has_queue: bool,
    /// Whether a call has waited for the window.
    is_window_full: bool,
    previous_node_delay: Duration,
}

pub(super) struct LinkRate {
    bytes_per_second: f64,
    /// Whether a round has ended. Until then, the rate is assumed.
    is_measured: bool,
    /// The largest block size, and the highest rate of one such block. The time of a small one is too short to measure.
    fastest_block: Option<(usize, f64)>,
    /// The shortest one since the window was last empty, which has none of the window's own queue.
    round_trip: Option<Duration>,
    /// The shortest one since the client's start. Only this is subtracted from a transfer's time, because a single late
    /// reply would multiply the rate.
    min_round_trip: Option<Duration>,
    queue_time: Duration,
    peak_rate: PeakRate,
    round: Round,
}

impl Default for LinkRate {
    fn default() -> Self {
        Self {
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            is_measured: false,
            fastest_block: None,
            round_trip: None,
            min_round_trip: None,
            queue_time: MIN_QUEUE_TIME,
            peak_rate: PeakRate::default(),
            round: Round::default(),
        }
    }
}

fn compute_rate(byte_count: usize, time: Duration) -> f64 {
    byte_count as f64 / time.max(MIN_SAMPLE_TIME).as_secs_f64()
}

impl LinkRate {
    pub(super) fn bytes_per_second(&self) -> f64 {
        self.bytes_per_second
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.round_trip.or(self.min_round_trip).unwrap_or_default()
    }

    /// Returns the time that the window must cover beside its round trips, so that pauses, slow connections and TCP's
    /// slow start leave the link full.
    pub(super) fn queue_time(&self) -> Duration {
        if self.is_measured { self.queue_time } else { QUEUE_TIME }
    }

    /// Returns the bytes that have arrived since the window was empty, unless they show at least `share` of the rate.
    pub(super) fn find_unconfirmed_bytes(&self, share: f64, now: Timestamp) -> Option<usize> {
        let Round { started_at, previous, delivered_bytes, .. } = self.round;
        let rate = compute_rate(delivered_bytes, now.duration_since(started_at));
        (previous.is_none() && rate < share * self.bytes_per_second).then_some(delivered_bytes)
    }

    /// Returns how many nodes must transfer at once to reach the rate, or 0 while it is assumed.
    pub(super) fn count_needed_streams(&self) -> f64 {
        self.fastest_block
            .filter(|_| self.is_measured)
            .map_or(0.0, |(_, rate)| (self.bytes_per_second / rate).max(1.0))
    }

    /// Records the time that a block without payload would be in flight. Unless `is_node_idle`, it may have waited
    /// for other payload on its own connection. `min_round_trip` is the node's shortest one.
    pub(super) fn record_round_trip(
        &mut self,
        round_trip: Duration,
        min_round_trip: Duration,
        is_node_idle: bool,
    ) {
        if self.round.initial_bytes > 0 {
            self.round_trip = Some(self.round_trip.map_or(round_trip, |known| known.min(round_trip)));
        }
        let min_round_trip = self.min_round_trip.map_or(min_round_trip, |known| known.min(min_round_trip));
        self.min_round_trip = Some(min_round_trip);
        if is_node_idle && round_trip > min_round_trip.mul_f64(QUEUE_FACTOR) {
            (self.round.has_queue, self.queue_time) = (true, self.queue_time.min(QUEUE_TIME));
        }
    }

    /// Records that a call waits for the window.
    pub(super) fn record_full_window(&mut self) {
        self.round.is_window_full = true;
    }

    /// It exceeds [`QUEUE_TIME`] only for slow start on a long route without a queue.
    fn compute_max_queue_time(&self) -> Duration {
        let min_round_trip = self.min_round_trip.filter(|_| !self.round.has_queue).unwrap_or_default();
        min_round_trip.saturating_mul(MAX_GROWTH_ROUND_TRIP_COUNT).max(QUEUE_TIME)
    }

    pub(super) fn record_block(&mut self, delivery: Delivery) {
        let Delivery { byte_count, elapsed, .. } = delivery;
        let min_round_trip = self.min_round_trip.unwrap_or_default();
        // With a short round trip, a thread's wait for a core would make blocks arrive in bursts.
        if self.compute_max_queue_time() > QUEUE_TIME {
            let rate = self.peak_rate.record_block(delivery, min_round_trip);
            self.bytes_per_second = self.bytes_per_second.max(rate);
        }
        self.round.delivered_bytes += byte_count;
        // A round waits for its slowest node, but each block bounds the rate too.
        self.bytes_per_second =
            self.bytes_per_second.max(compute_rate(byte_count, elapsed.max(MIN_QUEUE_TIME)));
        let block =
            Some((byte_count, byte_count as f64 / elapsed.saturating_sub(min_round_trip).as_secs_f64()));
        if block > self.fastest_block {
            self.fastest_block = block;
        }
    }

    /// Records that a deadline cancels `byte_count` bytes in flight. Call it before [`Self::record_in_flight`].
    pub(super) fn record_cut(&mut self, byte_count: usize) {
        self.round.cut_bytes = byte_count;
    }

    /// Records a change of the bytes in flight by a call whose nodes add `node_delay` to a transfer.
    pub(super) fn record_in_flight(
        &mut self,
        previous_bytes: usize,
        byte_count: usize,
        node_delay: Duration,
        now: Timestamp,
    ) {
        if previous_bytes == 0 {
            return self.start_round(byte_count, None, node_delay, now);
        }
        let (max_queue_time, round_trip) = (self.compute_max_queue_time(), self.round_trip());
        let round = &mut self.round;
        round.released_bytes +=
            previous_bytes.saturating_sub(byte_count + std::mem::take(&mut round.cut_bytes));
        round.max_in_flight_bytes = round.max_in_flight_bytes.max(byte_count);
        round.node_delay = round.node_delay.max(node_delay);
        let elapsed = now.duration_since(round.started_at);
        if elapsed.is_zero() {
            round.initial_bytes = round.initial_bytes.max(byte_count);
        }
        // This does not wait for the round's end, which is late if the link has become much slower.
        let queue_time = elapsed.saturating_sub(round_trip + round.node_delay.max(round.previous_node_delay));
        if queue_time > QUEUE_TIME {
            let max_rate = compute_rate(round.max_in_flight_bytes.max(round.released_bytes), queue_time);
            self.bytes_per_second = self.bytes_per_second.min(max_rate).max(MIN_BYTES_PER_SECOND);
        }
        if round.released_bytes >= round.initial_bytes || byte_count == 0 {
            // An idle link stays idle for a round trip.
            let start_delay = self.min_round_trip.filter(|_| round.previous.is_none());
            let time = elapsed.saturating_sub(start_delay.unwrap_or_default());
            let (previous_time, previous_bytes) = round.previous.unwrap_or_default();
            let min_rate = compute_rate(previous_bytes + round.delivered_bytes, previous_time + time);
            self.bytes_per_second = self.bytes_per_second.max(min_rate);
            self.is_measured = true;
            if round.is_window_full && round.delivered_bytes > 0 {
                let busy_time = Duration::from_secs_f64(round.delivered_bytes as f64 / self.bytes_per_second);
                // Slow start leaves a long route idle for most of a round, and only a queue shows that it has ended.
                let (factor, previous_share) = if max_queue_time > QUEUE_TIME {
                    (2 * GROWTH_FACTOR, 1.0)
                } else {
                    (GROWTH_FACTOR, DECAY_FACTOR)
                };
                self.queue_time = (elapsed.saturating_sub(busy_time) * factor)
                    .max(self.queue_time.mul_f64(previous_share))
                    .clamp(MIN_QUEUE_TIME, max_queue_time);
            }
            let previous = (byte_count > 0).then_some((time, round.delivered_bytes));
            self.round_trip = self.round_trip.filter(|_| byte_count > 0);
            self.start_round(byte_count, previous, node_delay, now);
        }
    }

    fn start_round(
        &mut self,
        byte_count: usize,
        previous: Option<(Duration, usize)>,
        node_delay: Duration,
        now: Timestamp,
    ) {
        self.round = Round {
            started_at: now,
            previous,
            initial_bytes: byte_count,
            max_in_flight_bytes: byte_count,
            node_delay,
            previous_node_delay: previous.map_or(Duration::ZERO, |_| self.round.node_delay),
            ..Round::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::action::ConnectionId;

    fn get_time(milliseconds: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_millis(milliseconds)
    }

    #[test]
    fn block_that_takes_only_a_round_trip_leaves_the_stream_rate_finite() {
        let (mut rate, round_trip) = (LinkRate::default(), Duration::from_millis(1));
        rate.record_round_trip(round_trip, round_trip, true);
        rate.record_in_flight(0, 4_001_000, Duration::ZERO, get_time(0));
        for (id, byte_count, milliseconds) in
            [(0, 1000, 1)].into_iter().chain((1..5).map(|id| (id, 1_000_000, 11)))
        {
            let (connection, elapsed) = (ConnectionId(id), Duration::from_millis(milliseconds));
            rate.record_block(Delivery { connection, byte_count, elapsed, ended_at: get_time(milliseconds) });
        }
        rate.record_in_flight(4_001_000, 0, Duration::ZERO, get_time(11));
        assert_eq!(rate.count_needed_streams().round(), 4.0);
    }

    #[test]
    fn wait_for_a_busy_node_lowers_no_rate_after_another_call_has_ended_the_round() {
        let mut rate = LinkRate::default();
        rate.record_in_flight(0, 1000, Duration::ZERO, get_time(0));
        rate.record_in_flight(1000, 2000, Duration::from_millis(200), get_time(1));
        rate.record_in_flight(2000, 1000, Duration::ZERO, get_time(2));
        rate.record_in_flight(1000, 1500, Duration::ZERO, get_time(150));
        assert_eq!(rate.bytes_per_second(), INITIAL_BYTES_PER_SECOND);
    }
}
