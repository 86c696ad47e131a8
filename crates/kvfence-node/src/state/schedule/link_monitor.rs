//! Measures the two rates that a node states about its link. `journal/link-statements.md` has the reasons.
//!
//! The *limit* is the fastest that payload has gone to any host while gets were late. It outlives the traffic, because
//! clients leave a slow node. One client's slow link cannot keep it low: faster payload to any other host raises it.
//!
//! The *recent rate* is what the fastest quarter of the last gets' bytes had on the way to their hosts.
//! No host gets more than the
//! link carries, so a healthy link's limit is at least the recent rate of an equal one, however busy either is.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::time::Timestamp;

/// The sending time of one measurement.
const PERIOD: Duration = Duration::from_millis(200);
/// This many consecutive late periods set the limit. A burst or a pause has fewer.
const LATE_PERIOD_COUNT: usize = 3;
/// A period is late if its average byte was acknowledged this long after its get, plus [`SLOW_START_ROUND_TRIPS`].
const LATE_AGE: Duration = Duration::from_millis(40);
/// The round trips in which TCP opens its window for a get. That time says nothing about the link's rate.
const SLOW_START_ROUND_TRIPS: u32 = 4;
/// A longer latency is no round trip, but the queue of a link that has just become very slow.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Each change of the limit is sent to every client, so only a rate that exceeds it by this factor raises it.
const RAISE_FACTOR: f64 = 1.5;
/// Only one below it by this factor lowers it. Where the clients' links are the bottleneck, rates keep varying by less.
const LOWER_FACTOR: f64 = 3.0;
/// A rate of this many times the limit removes it. The send window still fits the limit, and may have held that rate.
const REPAIR_FACTOR: f64 = 8.0;
/// A traffic shaper lets an idle link send about this much at once, so a short transfer can be faster than its link.
const BURST_TIME: Duration = Duration::from_millis(2);
/// The same for a shaper with a very low rate, whose burst takes longer.
const MAX_BURST_BYTES: u64 = 1 << 20;
/// The episodes of the recent rate. They are few, so that it follows a change of all links before any node has a limit.
const RECENT_EPISODE_COUNT: usize = 16;
/// The zeros of all trials end this long after the first one. That holds a [`PERIOD`] behind the one with a shaper's burst.
pub(super) const TRIAL_DURATION: Duration = Duration::from_millis(500);
/// The next trial begins no earlier, so that clients together leave most of the link to gets and moves.
pub(super) const TRIAL_INTERVAL: Duration = Duration::from_millis(1500);

/// The payload for one host from its first grant until it has no backlog, or for one [`PERIOD`].
#[derive(Clone, Copy)]
pub(super) struct Episode {
    started_at: Timestamp,
    byte_count: u64,
    get_bytes: u64,
}

impl Episode {
    pub(super) fn new(now: Timestamp) -> Self {
        Self { started_at: now, byte_count: 0, get_bytes: 0 }
    }

    fn compute_rate(&self, now: Timestamp) -> f64 {
        self.byte_count as f64 / (now.duration_since(self.started_at) + BURST_TIME).as_secs_f64()
    }
}

/// Payload that a client on another host has acknowledged.
pub(super) struct Acknowledgement {
    pub(super) byte_count: u64,
    /// The time since its grant.
    pub(super) latency: Duration,
    /// The time since its get; `None` for a move or a ping, which no caller waits for.
    pub(super) age: Option<Duration>,
}

#[derive(Default)]
struct Period {
    sending_time: Duration,
    idle_time: Duration,
    byte_count: u64,
    get_bytes: u64,
    /// The sum of the ages of `get_bytes`.
    age_seconds: f64,
    min_latency: Option<Duration>,
    /// The highest rate to a single host.
    peak_rate: f64,
}

impl Period {
    /// Returns whether the gets were late; `None` if there were none.
    fn is_late(&self) -> Option<bool> {
        let max_age = LATE_AGE + self.min_latency?.min(MAX_ROUND_TRIP) * SLOW_START_ROUND_TRIPS;
        (self.get_bytes > 0).then(|| self.age_seconds / self.get_bytes as f64 > max_age.as_secs_f64())
    }
}

#[derive(Default)]
pub(super) struct LinkMonitor {
    /// The connections with payload in flight and an open receive window.
    sender_count: usize,
    updated_at: Timestamp,
    period: Period,
    /// The highest rate of each of the last consecutive late periods.
    late_rates: VecDeque<f64>,
    /// The rate and the gets' bytes of the last episodes, newest first.
    recent_episodes: VecDeque<(f64, u64)>,
    limit: Option<u64>,
    /// The start of the last trial of this limit.
    trial_started_at: Option<Timestamp>,
}

impl LinkMonitor {
    /// The most bytes per second that the link carries; `None` unless that has made gets late.
    pub(super) fn limit(&self) -> Option<u64> {
        self.limit
    }

    /// Returns the end of the running trial, which this call may start. That time has passed if it is too early for one.
    pub(super) fn join_trial(&mut self, now: Timestamp) -> Timestamp {
        self.trial_started_at.take_if(|time| now >= *time + TRIAL_INTERVAL);
        *self.trial_started_at.get_or_insert(now) + TRIAL_DURATION
    }

    /// Returns the recent rate in bytes per second, or 0 before the first get.
    pub(super) fn compute_recent_rate(&self) -> u64 {
        let mut episodes = Vec::from(self.recent_episodes.clone());
        episodes.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut remaining_bytes = episodes.iter().map(|episode| episode.1).sum::<u64>() / 4;
        let quartile = episodes.into_iter().find(|episode| {
            remaining_bytes = remaining_bytes.saturating_sub(episode.1);
            remaining_bytes == 0
        });
        quartile.map_or(0, |episode| episode.0 as u64)
    }

    /// Records that a connection has begun or ceased to send.
    pub(super) fn count_sender(&mut self, is_sending: bool, now: Timestamp) {
        // Otherwise a period could end within the burst after this idle time, and the next one would count the rest.
        if self.sender_count == 0 && self.limit.is_some() && now >= self.updated_at + PERIOD {
            self.period = Period::default();
        }
        self.advance_time(now);
        self.sender_count = if is_sending { self.sender_count + 1 } else { self.sender_count - 1 };
    }

    fn advance_time(&mut self, now: Timestamp) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        if self.sender_count > 0 {
            self.period.sending_time += elapsed;
        } else {
            self.period.idle_time += elapsed;
        }
    }

    pub(super) fn finish_episode(&mut self, episode: Episode, now: Timestamp) {
        if episode.get_bytes > 0 {
            self.recent_episodes.truncate(RECENT_EPISODE_COUNT - 1);
            self.recent_episodes.push_front((episode.compute_rate(now), episode.get_bytes));
        }
    }

    /// `episode` is that of the acknowledging host.
    pub(super) fn record_acknowledgement(
        &mut self,
        acknowledgement: Acknowledgement,
        episode: &mut Episode,
        now: Timestamp,
    ) {
        let Acknowledgement { byte_count, latency, age } = acknowledgement;
        self.advance_time(now);
        episode.byte_count += byte_count;
        let period = &mut self.period;
        period.byte_count += byte_count;
        period.min_latency = Some(period.min_latency.map_or(latency, |minimum| minimum.min(latency)));
        if let Some(age) = age {
            episode.get_bytes += byte_count;
            period.get_bytes += byte_count;
            period.age_seconds += byte_count as f64 * age.as_secs_f64();
        }
        if episode.byte_count >= MAX_BURST_BYTES {
            let rate = episode.compute_rate(now);
            period.peak_rate = period.peak_rate.max(rate);
            self.check_limit(rate);
        }
        if now >= episode.started_at + PERIOD {
            self.finish_episode(std::mem::replace(episode, Episode::new(now)), now);
        }
        if self.period.sending_time >= PERIOD {
            self.finish_period();
        }
    }

    /// Raises or removes the limit if the link has carried `rate`.
    fn check_limit(&mut self, rate: f64) {
        if let Some(limit) = self.limit.filter(|&limit| rate > limit as f64 * RAISE_FACTOR) {
            self.set_limit((rate < limit as f64 * REPAIR_FACTOR).then_some(rate as u64));
            self.late_rates.clear();
        }
    }

    fn finish_period(&mut self) {
        let period = std::mem::take(&mut self.period);
        let mean_rate = period.byte_count as f64 / period.sending_time.as_secs_f64();
        // A traffic shaper saves its burst while the link is idle.
        self.check_limit(period.byte_count as f64 / (period.sending_time + period.idle_time).as_secs_f64());
        match period.is_late() {
            Some(true) => self.late_rates.push_front(mean_rate.max(period.peak_rate)),
            Some(false) => self.late_rates.clear(),
            None => {}
        }
        self.late_rates.truncate(LATE_PERIOD_COUNT);
        let rate = self.late_rates.iter().copied().fold(0.0, f64::max);
        if self.late_rates.len() == LATE_PERIOD_COUNT
            && self.limit.is_none_or(|limit| rate * LOWER_FACTOR < limit as f64)
        {
            self.set_limit(Some(rate as u64));
        }
    }

    /// Clients open their breakers unless a trial refutes the new limit at once.
    fn set_limit(&mut self, limit: Option<u64>) {
        (self.limit, self.trial_started_at) = (limit, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK_RATE: u64 = 50_000_000;

    /// Sends one get of 100 kB at ten times [`LINK_RATE`], as a traffic shaper allows on an idle link.
    fn send_burst(monitor: &mut LinkMonitor) {
        let (mut episode, latency) = (Episode::new(Timestamp::ZERO), Duration::from_micros(200));
        let acknowledgement = Acknowledgement { byte_count: 100_000, latency, age: Some(latency) };
        monitor.record_acknowledgement(acknowledgement, &mut episode, Timestamp::ZERO + latency);
        monitor.finish_episode(episode, Timestamp::ZERO + latency);
    }

    #[test]
    fn burst_makes_only_a_much_slower_link_look_slow() {
        let mut monitor = LinkMonitor::default();
        send_burst(&mut monitor);
        assert!((LINK_RATE / 2..=LINK_RATE).contains(&monitor.compute_recent_rate()));
    }

    /// Each trial gets a burst of 256 KiB and then `rate`. Returns the limit after ten of them.
    fn run_trials(rate: u64) -> Option<u64> {
        let (mut monitor, step) =
            (LinkMonitor { limit: Some(100_000), ..LinkMonitor::default() }, PERIOD / 20);
        for trial_index in 0..10 {
            let mut now = Timestamp::ZERO + (trial_index + 1) * 2 * TRIAL_INTERVAL;
            let (ends_at, mut episode, mut burst_bytes) =
                (monitor.join_trial(now), Episode::new(now), 256 << 10);
            monitor.count_sender(true, now);
            while now < ends_at {
                now += step;
                let byte_count = rate / 100 + std::mem::take(&mut burst_bytes);
                monitor.record_acknowledgement(
                    Acknowledgement { byte_count, latency: step, age: None },
                    &mut episode,
                    now,
                );
            }
            monitor.count_sender(false, now);
        }
        monitor.limit()
    }

    #[test]
    fn trial_measures_the_rate_behind_the_burst() {
        assert_eq!([100_000, 300_000, 900_000].map(run_trials), [Some(100_000), Some(300_000), None]);
    }

    #[test]
    fn trials_take_a_third_of_the_time_unless_the_limit_is_new() {
        let mut monitor = LinkMonitor::default();
        let times = (0..30).map(|index| Timestamp::ZERO + index * Duration::from_millis(100));
        assert_eq!(times.clone().filter(|&now| now < monitor.join_trial(now)).count(), 10);
        let now = times.max().unwrap();
        monitor.set_limit(Some(LINK_RATE));
        assert_eq!(monitor.join_trial(now), now + TRIAL_DURATION);
    }

    #[test]
    fn burst_raises_no_limit() {
        let mut monitor = LinkMonitor { limit: Some(LINK_RATE / 10), ..LinkMonitor::default() };
        send_burst(&mut monitor);
        assert_eq!(monitor.limit(), Some(LINK_RATE / 10));
    }
}
