//! Measures a link's rate over the time of one block.
//!
//! With a long round trip, TCP's slow start leaves the link idle for most of a round, so a round's mean is far too low.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::action::ConnectionId;

const MAX_BLOCK_COUNT: usize = 64;
/// The blocks that end on one connection within this time are a *burst*. They were carried in the time before it: commits
/// wait behind later payload, and replies for a core.
const BURST_TIME: Duration = Duration::from_millis(1);

/// A block that has arrived.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub(super) connection: ConnectionId,
    pub(super) byte_count: usize,
    /// The time since its request. For a store, the reserve counts as one shortest round trip.
    pub(super) elapsed: Duration,
    pub(super) ended_at: Timestamp,
}

/// The last bursts, each as one delivery that ends with its first block. The `elapsed` of each begins at the end of the one
/// before it on its connection.
#[derive(Default)]
pub(super) struct PeakRate(VecDeque<Delivery>);

impl PeakRate {
    /// Returns the link's rate during the transfer of `delivery`, or in the last `min_time` if that is longer. Each
    /// block counts as if it had arrived at an even rate.
    pub(super) fn record_block(&mut self, mut delivery: Delivery, min_time: Duration) -> f64 {
        let now = delivery.ended_at;
        if let Some(index) = self.0.iter().rposition(|other| other.connection == delivery.connection) {
            let previous = self.0[index];
            let gap = now.duration_since(previous.ended_at);
            if gap < BURST_TIME {
                self.0.remove(index);
                delivery = Delivery { byte_count: previous.byte_count + delivery.byte_count, ..previous };
            } else {
                delivery.elapsed = delivery.elapsed.min(gap);
            }
        }
        if self.0.len() == MAX_BLOCK_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(delivery);
        let time = delivery.elapsed.max(min_time);
        let count_bytes = |other: &Delivery| {
            let overlap = time.saturating_sub(now.duration_since(other.ended_at));
            other.byte_count as f64
                * if overlap.is_zero() { 0.0 } else { overlap.div_duration_f64(other.elapsed).min(1.0) }
        };
        self.0.iter().map(count_bytes).sum::<f64>() / time.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_counts_the_overlapping_part_of_each_block() {
        let mut peak_rate = PeakRate::default();
        // Each block has 1,000 bytes, and was requested at time 0.
        let rates = [(0, 10), (0, 12), (1, 20), (0, 22), (0, 22)].map(|(id, seconds)| {
            let elapsed = Duration::from_secs(seconds);
            let (connection, ended_at) = (ConnectionId(id), Timestamp::ZERO + elapsed);
            let delivery = Delivery { connection, byte_count: 1000, elapsed, ended_at };
            peak_rate.record_block(delivery, Duration::from_secs(2)).round()
        });
        assert_eq!(rates, [100.0, 500.0, 150.0, 140.0, 240.0]);
    }

    #[test]
    fn burst_of_replies_counts_over_the_time_before_it() {
        let mut peak_rate = PeakRate::default();
        let rates = (0..50).map(|index| {
            let elapsed = Duration::from_micros(100_000 + 10 * index);
            let (connection, ended_at) = (ConnectionId(0), Timestamp::ZERO + elapsed);
            peak_rate.record_block(
                Delivery { connection, byte_count: 10_000, elapsed, ended_at },
                Duration::from_millis(3),
            )
        });
        let max_rate = rates.fold(0.0, f64::max);
        assert!((4.9e6..=5e6).contains(&max_rate), "{max_rate}");
    }
}
