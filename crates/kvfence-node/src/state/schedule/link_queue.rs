//! Bounds the time that the node's payload, over all connections, waits for its link. Heartbeats share that queue.
//! `journal/link-queue.md` has the reasons.
//!
//! The link sends in order. So its queue holds at most the payload that was granted after the newest acknowledged
//! byte, whatever has become of earlier readers and connections. **While that payload is older than the maximum delay,
//! or exceeds what the link has carried in that time, the only further grant is one probe of two segments.** If the
//! old payload waits for its readers instead, the probe's acknowledgement empties the queue.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::types::ConnectionId;

/// The maximum delay without the round trips. It outlasts one retransmission timeout.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(100);
/// The round trips in the maximum delay. A client's window queues three at its own link, which looks the same.
const MAX_ROUND_TRIP_COUNT: u32 = 4;
/// The round trip is the lowest of this many latencies on an empty queue, because other traffic can delay each.
const ROUND_TRIP_SAMPLE_COUNT: usize = 4;
/// This keeps the maximum delay under a heartbeat's timeout of 1 s.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(150);
/// The window grows by the acknowledged bytes divided by this. A traffic shaper's burst adds that much to the queue.
const GROWTH_DIVISOR: u64 = 4;
/// From this size on, such a burst is small, and the window doubles in each round trip with a short queue.
const MIN_DOUBLING_WINDOW_BYTES: u64 = 256 << 10;
/// The window before any measurement. It is within the maximum delay from 170 Mbit/s on.
const INITIAL_WINDOW_BYTES: u64 = 2 << 20;

/// Where a grant is in the sequence of all payload on the link.
#[derive(Clone, Copy)]
pub(super) struct QueuePosition {
    pub(super) end_offset: u64,
    /// The link's delivered bytes at the grant.
    delivered_bytes: u64,
}

#[derive(Default)]
pub(super) struct LinkQueue {
    granted_offset: u64,
    /// The end of the newest acknowledged byte.
    departed_offset: u64,
    delivered_bytes: u64,
    /// No queued byte was granted earlier.
    oldest_granted_at: Timestamp,
    acknowledged_at: Timestamp,
    silence_ended_at: Timestamp,
    /// `None` until payload has exceeded the maximum delay, or several hosts have had a backlog at once.
    window_bytes: Option<u64>,
    /// When payload first exceeded the maximum delay in the last overflow, and the window before that.
    overflow: (Timestamp, u64),
    round_trips: VecDeque<Duration>,
    /// Whether the next acknowledgement is the first since the queue was empty.
    is_measuring_round_trip: bool,
    /// The probe in flight, with the time of its grant.
    probe: Option<(ConnectionId, Timestamp)>,
}

impl LinkQueue {
    /// Limits the queue before its first overflow. TCP does that for a few sockets, but not for a burst to many hosts.
    pub(super) fn start_window(&mut self) {
        self.window_bytes.get_or_insert(INITIAL_WINDOW_BYTES);
    }

    fn count_queued_bytes(&self) -> u64 {
        self.granted_offset.saturating_sub(self.departed_offset)
    }

    fn find_round_trip(&self) -> Duration {
        self.round_trips.iter().copied().min().unwrap_or_default()
    }

    fn compute_max_delay(&self) -> Duration {
        MAX_QUEUE_TIME + self.find_round_trip() * MAX_ROUND_TRIP_COUNT
    }

    /// Returns the window, or `None` if the queue is full.
    pub(super) fn get_open_window(&self, now: Timestamp) -> Option<u64> {
        let (queued_bytes, window_bytes) = (self.count_queued_bytes(), self.window_bytes.unwrap_or(u64::MAX));
        let has_room =
            queued_bytes < window_bytes && now <= self.oldest_granted_at + self.compute_max_delay();
        (queued_bytes == 0 || has_room).then_some(window_bytes)
    }

    /// Returns the end of the last silence, in which payload was queued and no reader acknowledged any for the maximum
    /// delay. Even a slow link delivers some, so the clients of that time may be cut off.
    pub(super) fn find_silence_end(&self, now: Timestamp) -> Timestamp {
        let is_silent = now > self.oldest_granted_at.max(self.acknowledged_at) + self.compute_max_delay();
        if is_silent && self.count_queued_bytes() > 0 { now } else { self.silence_ended_at }
    }

    /// The reader of a probe may be unreachable too, so another one follows after the maximum delay.
    pub(super) fn may_probe(&self, now: Timestamp) -> bool {
        self.probe.is_none_or(|(_, granted_at)| now > granted_at + self.compute_max_delay())
    }

    /// Records that `connection` has no payload on its way.
    pub(super) fn end_probe(&mut self, connection: ConnectionId) {
        self.probe.take_if(|probe| probe.0 == connection);
    }

    pub(super) fn record_grant(
        &mut self,
        connection: ConnectionId,
        byte_count: u64,
        now: Timestamp,
    ) -> QueuePosition {
        if self.count_queued_bytes() == 0 {
            (self.oldest_granted_at, self.is_measuring_round_trip) = (now, true);
        } else if self.get_open_window(now).is_none() {
            self.probe = Some((connection, now));
        }
        self.granted_offset += byte_count;
        QueuePosition { end_offset: self.granted_offset, delivered_bytes: self.delivered_bytes }
    }

    /// Takes back the last `byte_count` bytes of the grant at `position`. Those before a later grant stay until that
    /// one is acknowledged.
    pub(super) fn shorten_grant(&mut self, position: &mut QueuePosition, byte_count: u64) {
        if position.end_offset == self.granted_offset {
            self.granted_offset -= byte_count;
        }
        position.end_offset -= byte_count;
    }

    /// Records that `byte_count` bytes were acknowledged at `acknowledged_at`. The last of them belong to the grant at
    /// `position`, of which `remaining_bytes` are still in flight.
    pub(super) fn record_acknowledgement(
        &mut self,
        byte_count: u64,
        (position, remaining_bytes): (QueuePosition, u64),
        granted_at: Timestamp,
        acknowledged_at: Timestamp,
    ) {
        self.delivered_bytes += byte_count;
        (self.silence_ended_at, self.acknowledged_at) =
            (self.find_silence_end(acknowledged_at), acknowledged_at);
        let (offset, queued_bytes) = (position.end_offset - remaining_bytes, self.count_queued_bytes());
        // Payload that a later grant has passed has waited for its reader.
        if offset <= self.departed_offset {
            return;
        }
        let latency = acknowledged_at.duration_since(granted_at);
        if std::mem::take(&mut self.is_measuring_round_trip) {
            self.round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
            self.round_trips.push_front(latency.min(MAX_ROUND_TRIP));
        }
        self.record_wait(position, granted_at, acknowledged_at);
        (self.departed_offset, self.oldest_granted_at) = (offset, granted_at);
        let may_double = self.window_bytes >= Some(MIN_DOUBLING_WINDOW_BYTES)
            && latency <= self.compute_max_delay() / GROWTH_DIVISOR as u32;
        if latency <= self.compute_max_delay()
            && let Some(window_bytes) = self.window_bytes.as_mut().filter(|bytes| **bytes <= 2 * queued_bytes)
        {
            *window_bytes += if may_double { byte_count } else { byte_count / GROWTH_DIVISOR };
        }
    }

    /// Records that the grant at `position` was in flight until `now`. If the queue has held it for longer than the
    /// maximum delay, the window shrinks to the link's rate in that time. The latest measurement of an overflow counts,
    /// because after a pause of the network the first one has hardly any bytes.
    pub(super) fn record_wait(&mut self, position: QueuePosition, granted_at: Timestamp, now: Timestamp) {
        let (wait, max_delay) = (now.duration_since(granted_at), self.compute_max_delay());
        if position.end_offset > self.departed_offset && wait > max_delay {
            let rate = (self.delivered_bytes - position.delivered_bytes) as f64 / wait.as_secs_f64();
            let window_bytes = (rate * max_delay.as_secs_f64()) as u64;
            if granted_at >= self.overflow.0 {
                self.overflow = (now, self.window_bytes.unwrap_or(u64::MAX));
            }
            self.window_bytes = Some(window_bytes.min(self.overflow.1));
        }
    }
}
