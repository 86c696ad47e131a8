//! Estimates a network bottleneck's rate, and sizes a window that keeps it busy with a short queue.
//!
//! The only input is how long payload takes from its grant to its acknowledgement. A queue at the bottleneck
//! delays all payload, so the *lowest* latency of an interval shows it, whatever single readers do.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::time::Timestamp;

/// The least busy time of one measurement.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
/// This many consecutive intervals with a queue show saturation. A burst or a pause has fewer.
const SATURATION_INTERVAL_COUNT: usize = 3;
/// Saturation lasts this long after the last interval with a queue or a full window.
const SATURATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The rate is the median of this many intervals with a queue.
const RATE_SAMPLE_COUNT: usize = 5;
/// The least busy time between two measurements of the base latency.
const MIN_BASE_PERIOD: Duration = Duration::from_millis(500);
/// The window is divided by this while the queue drains for a measurement of the base latency.
const DRAIN_DIVISOR: u64 = 4;
/// The window is refilled only at a delivery report, and the timer of a report is up to this late.
const TIMER_LATENESS: Duration = Duration::from_millis(2);
/// The window covers a thread's absence, and jitter, up to this long. More is a pause, which is unlikely to recur at once.
const MAX_JITTER: Duration = Duration::from_millis(50);
/// Acknowledgements share the incoming link with uploads. Both directions of a link are equally fast, so a delay at
/// less than this share of the uploads' rate is taken for their queue.
const MIN_UPLOAD_RATE_SHARE: f64 = 0.8;
/// Payload is late after this many target latencies. A path's own queue delays none as long.
const LATE_FACTOR: u32 = 2;
/// A connection lags after the target delay and this long without an acknowledgement. The window's own queue is shorter.
const MAX_SILENCE: Duration = Duration::from_millis(8);
/// It takes this many lagging readers to close the window for all others. A reader is a host on the link, and a
/// connection on the route to a host.
const LAGGING_READER_COUNT: u64 = 8;
/// The weight of one interval in the mean rate.
const MEAN_RATE_WEIGHT: f64 = 0.2;
const MIN_WINDOW_BYTES: u64 = 64 << 10;

#[derive(Default)]
struct Interval {
    busy_time: Duration,
    delivered_bytes: u64,
    min_latency: Option<Duration>,
    max_in_flight_bytes: u64,
    was_window_full: bool,
    /// Whether too few hosts had a backlog at some time, so that they and not the path may have limited the rate.
    lacked_demand: bool,
}

/// The extremes between two measurements of the base latency.
#[derive(Clone, Copy, Default)]
struct Period {
    base_latency: Option<Duration>,
    /// The most that a first delivery after an idle time took beyond its route's base latency. No queue of this node
    /// causes that.
    jitter: Duration,
    peak_rate: f64,
}

/// The node's link, or the route to one client host.
pub(super) struct Path {
    /// A queue counts as this path's only if it delays this many hosts.
    min_host_count: usize,
    /// The queueing delay that the window aims for, on top of 1.5 times the base latency.
    target_delay: Duration,
    /// The last `min_host_count` distinct hosts that acknowledged payload since an interval without a queue.
    recent_hosts: VecDeque<(usize, Timestamp)>,
    /// The hosts with payload that is queued or in flight.
    backlogged_host_count: usize,
    /// The latency of a saturated path before this one, which is not this one's queue.
    upstream_latency: Duration,
    /// The jitter of the link, for a route.
    upstream_jitter: Duration,
    /// The bytes per second that the node's link receives without a gap.
    upload_rate: f64,
    /// The longest lateness of a delivery report, halved after each interval. Nothing refills the window while
    /// the thread waits for a core, so the queue must last that long.
    thread_delay: Duration,
    in_flight_bytes: u64,
    /// Those of them that may be waiting for their reader, and close the window only for their own connection. If one
    /// reader could hold the window, its rate would be the only evidence of the path's.
    lagging_bytes: u64,
    /// `None` until the first saturation.
    window_bytes: Option<u64>,
    bytes_per_second: Option<f64>,
    rate_samples: VecDeque<f64>,
    mean_rate: f64,
    queued_interval_count: usize,
    saturated_until: Timestamp,
    latency: Duration,
    /// The current and the previous one.
    periods: [Period; 2],
    /// Whether the next delivery is the first since the path had no backlog.
    was_idle: bool,
    base_period_time: Duration,
    draining_until: Timestamp,
    /// Grants before this time met a drained queue, so their latency does not steer the window.
    refilled_at: Timestamp,
    interval: Interval,
    updated_at: Timestamp,
}

impl Path {
    pub(super) fn new(min_host_count: usize, target_delay: Duration) -> Self {
        Self {
            min_host_count,
            target_delay,
            recent_hosts: VecDeque::new(),
            backlogged_host_count: 0,
            upstream_latency: Duration::ZERO,
            upstream_jitter: Duration::ZERO,
            upload_rate: 0.0,
            thread_delay: Duration::ZERO,
            in_flight_bytes: 0,
            lagging_bytes: 0,
            window_bytes: None,
            bytes_per_second: None,
            rate_samples: VecDeque::new(),
            mean_rate: 0.0,
            queued_interval_count: 0,
            saturated_until: Timestamp::ZERO,
            latency: Duration::ZERO,
            periods: [Period::default(); 2],
            was_idle: false,
            base_period_time: Duration::ZERO,
            draining_until: Timestamp::ZERO,
            refilled_at: Timestamp::ZERO,
            interval: Interval::default(),
            updated_at: Timestamp::ZERO,
        }
    }

    fn is_link(&self) -> bool {
        self.min_host_count > 1
    }

    /// `None` until the first saturation.
    pub(super) fn bytes_per_second(&self) -> Option<f64> {
        self.bytes_per_second
    }

    /// The moving average of the intervals' rates.
    pub(super) fn mean_rate(&self) -> f64 {
        self.mean_rate
    }

    /// Returns the highest rate of an interval in the last two periods.
    pub(super) fn get_peak_rate(&self) -> f64 {
        self.periods[0].peak_rate.max(self.periods[1].peak_rate)
    }

    /// The lowest latency of the last interval.
    pub(super) fn latency(&self) -> Duration {
        self.latency
    }

    pub(super) fn is_saturated(&self, now: Timestamp) -> bool {
        now < self.saturated_until
    }

    pub(super) fn get_window_bytes(&self, now: Timestamp) -> u64 {
        let divisor = if now < self.draining_until { DRAIN_DIVISOR } else { 1 };
        self.window_bytes.map_or(u64::MAX, |window_bytes| window_bytes / divisor)
    }

    pub(super) fn is_window_full(&self, now: Timestamp) -> bool {
        self.in_flight_bytes >= self.get_window_bytes(now)
    }

    /// Whether the window has room for a connection with `own_lagging_bytes`, without `ignored_bytes` of the payload in flight.
    pub(super) fn has_room(&self, own_lagging_bytes: u64, ignored_bytes: u64, now: Timestamp) -> bool {
        self.in_flight_bytes + own_lagging_bytes - self.lagging_bytes - ignored_bytes
            < self.get_window_bytes(now)
    }

    /// Sets one connection's `lagging_bytes` to `byte_count`.
    pub(super) fn replace_lagging_bytes(&mut self, lagging_bytes: &mut u64, byte_count: u64) {
        self.lagging_bytes = self.lagging_bytes - std::mem::replace(lagging_bytes, byte_count) + byte_count;
    }

    /// Returns the most bytes of one host that close the window for other hosts, if the oldest is from `granted_at`.
    ///
    /// Late payload waits either for this path or for the host's own route, and only another host's payload shows which.
    pub(super) fn get_host_limit(&self, granted_at: Timestamp, now: Timestamp) -> u64 {
        let is_late = now > granted_at + self.compute_target_latency() * LATE_FACTOR;
        if is_late { self.get_window_bytes(now) / LAGGING_READER_COUNT } else { u64::MAX }
    }

    /// Returns the most bytes of a connection without progress since `progress_at` that close the window for others.
    ///
    /// The kernel of a reader that does not run acknowledges every 40 ms. The test ignores the base latency, because
    /// those acknowledgements may be its only samples.
    pub(super) fn get_connection_limit(&self, progress_at: Timestamp, now: Timestamp) -> u64 {
        let is_silent = now > progress_at + self.target_delay + MAX_SILENCE;
        if is_silent { self.get_window_bytes(now) / LAGGING_READER_COUNT } else { u64::MAX }
    }

    pub(super) fn add_backlogged_host(&mut self) {
        // The first payload on an idle route can wait behind that of other hosts.
        self.was_idle |= self.backlogged_host_count == 0 && self.is_link();
        self.backlogged_host_count += 1;
    }

    /// Without a backlog, the window loses what it gained for slow readers or a late thread. At a moderate load no
    /// interval has a standing queue, so it would otherwise only grow, and the kernel would interleave all transfers.
    pub(super) fn remove_backlogged_host(&mut self) {
        self.backlogged_host_count -= 1;
        self.interval.lacked_demand |= self.lacks_demand();
        if self.backlogged_host_count == 0
            && let Some(rate) = self.bytes_per_second
        {
            let window_bytes = rate * (self.compute_target_latency() + TIMER_LATENESS).as_secs_f64();
            self.window_bytes = Some((window_bytes as u64).max(MIN_WINDOW_BYTES));
        }
    }

    /// Fewer hosts may each be limited by their own route.
    pub(super) fn lacks_demand(&self) -> bool {
        self.backlogged_host_count < self.min_host_count
    }

    /// Replaces one connection's `previous_bytes` in flight by `byte_count`.
    pub(super) fn update_in_flight(&mut self, previous_bytes: u64, byte_count: u64, now: Timestamp) {
        if self.in_flight_bytes > 0 {
            self.interval.busy_time += now.duration_since(self.updated_at);
        }
        self.updated_at = self.updated_at.max(now);
        self.in_flight_bytes = self.in_flight_bytes - previous_bytes + byte_count;
        self.interval.max_in_flight_bytes = self.interval.max_in_flight_bytes.max(self.in_flight_bytes);
        self.interval.was_window_full |= self.is_window_full(now);
    }

    pub(super) fn record_late_report(&mut self, lateness: Duration) {
        self.thread_delay = self.thread_delay.max(lateness.min(MAX_JITTER));
    }

    pub(super) fn set_upstream(&mut self, upstream: &Self, now: Timestamp) {
        self.upstream_jitter = upstream.compute_jitter();
        self.upstream_latency = if upstream.is_saturated(now) { upstream.latency } else { Duration::ZERO };
    }

    pub(super) fn set_upload_rate(&mut self, bytes_per_second: f64) {
        self.upload_rate = bytes_per_second;
    }

    /// The first grant after the queue has drained measures the base latency, and the window reopens behind it.
    pub(super) fn record_grant(&mut self, now: Timestamp) {
        if now < self.draining_until {
            self.draining_until = now;
            self.refilled_at = now + self.compute_target_latency();
        }
    }

    /// Records that `host` acknowledged `byte_count` bytes, the last of them from a grant at `granted_at`.
    /// `route_latency` is the base latency of the route to that host.
    pub(super) fn record_delivery(
        &mut self,
        (host, route_latency): (usize, Option<Duration>),
        byte_count: u64,
        granted_at: Option<Timestamp>,
        now: Timestamp,
    ) {
        let min_busy_time = MIN_INTERVAL.max(self.compute_target_latency());
        let peak_rate = self.get_peak_rate();
        let interval = &mut self.interval;
        interval.delivered_bytes += byte_count;
        let was_idle = std::mem::take(&mut self.was_idle);
        let Some(granted_at) = granted_at else { return };
        let (latency, period) = (now.duration_since(granted_at), &mut self.periods[0]);
        lower_to(&mut period.base_latency, latency);
        // A report can come after a whole grant, whose own time on the link is no jitter.
        if was_idle
            && let Some(route_latency) = route_latency
            && let Ok(transfer_time) = Duration::try_from_secs_f64(byte_count as f64 / peak_rate)
        {
            period.jitter = period.jitter.max(latency.saturating_sub(route_latency + transfer_time));
        }
        if granted_at >= self.refilled_at {
            lower_to(&mut interval.min_latency, latency);
        }
        self.recent_hosts.retain(|&(other, _)| other != host);
        self.recent_hosts.truncate(self.min_host_count - 1);
        self.recent_hosts.push_front((host, now));
        if let Some(min_latency) = interval.min_latency
            && interval.busy_time >= min_busy_time
        {
            let next_interval = Interval { lacked_demand: self.lacks_demand(), ..Interval::default() };
            let interval = std::mem::replace(&mut self.interval, next_interval);
            self.latency = min_latency;
            self.finish_interval(&interval, now);
            self.advance_base_period(&interval, now);
            self.thread_delay /= 2;
        }
    }

    /// Returns the lowest latency of the last two periods.
    pub(super) fn find_min_latency(&self) -> Option<Duration> {
        self.periods.iter().filter_map(|period| period.base_latency).min()
    }

    fn get_base_latency(&self) -> Duration {
        self.find_min_latency().unwrap_or_default().max(self.upstream_latency)
    }

    fn reset_base_latency(&mut self) {
        self.periods.iter_mut().for_each(|period| period.base_latency = Some(self.latency));
    }

    /// Returns by how much the latency varies without a queue of this node. No smaller window can remove that.
    fn compute_jitter(&self) -> Duration {
        let jitter = self.periods[0].jitter.max(self.periods[1].jitter).saturating_sub(TIMER_LATENESS);
        jitter.min(MAX_JITTER).max(self.upstream_jitter)
    }

    fn compute_target_latency(&self) -> Duration {
        self.get_base_latency() * 3 / 2 + self.target_delay + self.thread_delay + self.compute_jitter()
    }

    fn finish_interval(&mut self, interval: &Interval, now: Timestamp) {
        let sample = interval.delivered_bytes as f64 / interval.busy_time.as_secs_f64();
        // A stalled connection's bytes arrive outside the busy time, so they would overstate a very slow path.
        let min_rate = sample.min(interval.max_in_flight_bytes as f64 / self.latency.as_secs_f64());
        self.periods[0].peak_rate = self.periods[0].peak_rate.max(min_rate);
        self.mean_rate += (sample - self.mean_rate) * MEAN_RATE_WEIGHT;
        if sample < self.upload_rate * MIN_UPLOAD_RATE_SHARE {
            self.reset_base_latency();
        }
        let target = self.compute_target_latency();
        let has_queue = self.latency > (self.get_base_latency() + self.compute_jitter() + target) / 2;
        let has_enough_hosts = (self.recent_hosts.get(self.min_host_count - 1))
            .is_some_and(|&(_, delivered_at)| now < delivered_at + interval.busy_time + 2 * self.latency);
        if !has_queue {
            self.recent_hosts.clear();
            self.queued_interval_count = 0;
            self.bytes_per_second = self.bytes_per_second.map(|rate| rate.max(min_rate));
            // A standing queue can pass for the base latency. While the window limits the payload, the path still does.
            if self.is_saturated(now) && interval.was_window_full && !interval.lacked_demand {
                self.extend_saturation(now);
            }
        } else if has_enough_hosts && !interval.lacked_demand {
            self.record_queue(sample, interval.max_in_flight_bytes, target, now);
        }
        if let Some(window_bytes) = &mut self.window_bytes
            && interval.was_window_full
            && self.latency < target
        {
            let rate = self.bytes_per_second.unwrap_or(sample);
            *window_bytes += (rate * (target - self.latency).as_secs_f64()) as u64;
        }
    }

    fn extend_saturation(&mut self, now: Timestamp) {
        self.saturated_until = now + SATURATION_TIMEOUT.max(4 * self.latency);
    }

    /// The bottleneck was never idle, so `sample` is its rate.
    fn record_queue(&mut self, sample: f64, max_in_flight_bytes: u64, target: Duration, now: Timestamp) {
        if self.queued_interval_count == 0 && !self.is_saturated(now) {
            self.rate_samples.clear();
        }
        self.queued_interval_count += 1;
        self.rate_samples.push_front(sample);
        self.rate_samples.truncate(RATE_SAMPLE_COUNT);
        if self.queued_interval_count < SATURATION_INTERVAL_COUNT && !self.is_saturated(now) {
            return;
        }
        self.extend_saturation(now);
        let mut samples = Vec::from(self.rate_samples.clone());
        samples.sort_by(f64::total_cmp);
        let rate = samples[samples.len() / 2];
        self.bytes_per_second = Some(rate);
        if self.latency < target {
            return;
        }
        if self.window_bytes == Some(MIN_WINDOW_BYTES) && self.in_flight_bytes <= 2 * MIN_WINDOW_BYTES {
            // No smaller window can remove this latency, so the route has become longer.
            self.reset_base_latency();
        }
        // The window keeps what slow readers hold beside the queue.
        let used_bytes = max_in_flight_bytes.min(self.window_bytes.unwrap_or(0)) as f64;
        // The next interval can show the same queue again, so each removes half of the excess.
        let excess_bytes = rate * (self.latency - target).as_secs_f64() / 2.0;
        // If the latency is no queue, a smaller window lowers the next samples, so those alone would shrink it without end.
        // The peak of a route is no such bound, because it depends on what other nodes send to that host.
        let min_rate = if self.is_link() { rate.max(self.get_peak_rate()) } else { rate };
        let window_bytes = (used_bytes - excess_bytes).max(min_rate * target.as_secs_f64());
        self.window_bytes = Some((window_bytes as u64).max(MIN_WINDOW_BYTES));
    }

    /// A standing queue hides the base latency, so each period starts by draining it.
    fn advance_base_period(&mut self, interval: &Interval, now: Timestamp) {
        let target = self.compute_target_latency();
        self.base_period_time += interval.busy_time;
        if self.base_period_time >= MIN_BASE_PERIOD.max(16 * target) {
            self.base_period_time = Duration::ZERO;
            self.periods = [Period::default(), self.periods[0]];
            if interval.was_window_full {
                self.draining_until = now + 2 * target;
            }
        }
    }
}

fn lower_to(minimum: &mut Option<Duration>, value: Duration) {
    *minimum = Some(minimum.map_or(value, |minimum| minimum.min(value)));
}
