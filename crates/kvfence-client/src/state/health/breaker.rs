//! The circuit breaker of one node, which acts on this client's own requests and has at most one ping outstanding.
//!
//! ```text
//!        no connection, no lease, or silence for the stall timeout
//!        ┌─────────────────────────────────────────────────┐
//!        │             pings are late for 1 s               ▼
//!     closed ───────────────────────────────────────────▶ open
//!        ▲             pings pass for the hold time         │
//!        └──────────────────────────────────────────────────┘
//! ```
//!
//! It is also open while the node's link is slow, which `links` decides from the nodes' statements.
//! A late reply or a long wait only prompts a ping. `journal/circuit-breaker.md` has the measurements.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use crate::outcome::Reason;

/// A node that answers must fail all pings for this long. An open breaker pings at least this often.
const SUSTAINED_TIME: Duration = Duration::from_secs(1);
/// It must also fail this many. When all nodes answer irregularly, a few very late pings in a row are chance.
const MIN_FAILED_PING_COUNT: u32 = 10;
/// The hold time is multiplied by 4, up to the maximum, whenever a breaker opens again within the maximum. Empty
/// pings cannot show a fault that only payload meets.
const MIN_HOLD_TIME: Duration = Duration::from_millis(100);
const MAX_HOLD_TIME: Duration = Duration::from_secs(30);
/// The ping timeout doubles this often. When thousands of clients connect to a node at once, a fixed timeout would
/// end each handshake while it is still queued, and the repeated ones would keep the queue full.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;

/// What a ping showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::state) enum Verdict {
    Passed,
    /// The reply took much longer than those of the other nodes.
    Late,
    /// The process at the node's address has no lease for the member's epoch.
    NoLease,
}

/// Why a breaker is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::state) enum Cause {
    Unreachable(Reason),
    /// The node answers. It has failed its last ping, or its hold time has not passed.
    Degraded(Verdict),
    /// The node states that its link carries much less than those of other nodes.
    SlowLink,
}

impl Cause {
    pub(in crate::state) fn to_reason(self) -> Reason {
        match self {
            Self::Unreachable(reason) => reason,
            Self::Degraded(Verdict::NoLease) => Reason::NoLease,
            Self::Degraded(_) | Self::SlowLink => Reason::NodeSuspected,
        }
    }
}

/// The stall that has opened a breaker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::state) struct Stall {
    /// When the silence began.
    pub(in crate::state) started_at: Timestamp,
    /// When a read had the node's connections replaced.
    pub(in crate::state) reconnected_at: Option<Timestamp>,
    /// When the node answered a ping again.
    pub(in crate::state) ended_at: Option<Timestamp>,
}

/// What a breaker's timer asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::state) enum BreakerAction {
    SendPing,
    /// The ping is unanswered. TCP's retransmission backoff could hide the node's return for minutes.
    Reconnect,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Ping {
    #[default]
    Unneeded,
    Due(Timestamp),
    /// Like `Due`, but a request for a ping does not wait for it.
    Deferred(Timestamp),
    Sent(Timestamp),
    /// Its connection is being closed.
    TimedOut,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::state) struct CircuitBreaker {
    cause: Option<Cause>,
    ping: Ping,
    has_slow_link: bool,
    next_ping_at: Timestamp,
    /// The consecutive pings that timed out.
    timeout_count: u32,
    /// Since when all pings have spoken for a change of state, and their number.
    contradictions: Option<(Timestamp, u32)>,
    hold_time: Duration,
    closed_at: Option<Timestamp>,
    stall: Option<Stall>,
}

impl CircuitBreaker {
    /// `None` while the breaker is closed.
    pub(in crate::state) fn cause(&self) -> Option<Cause> {
        self.cause.or(self.has_slow_link.then_some(Cause::SlowLink))
    }

    /// Returns the node's last stall, if the breaker is open for that alone. Pings are late for a while after one.
    pub(in crate::state) fn find_stall(&self, now: Timestamp) -> Option<Stall> {
        self.stall.filter(|stall| match self.cause {
            _ if self.has_slow_link => false,
            Some(Cause::Unreachable(Reason::NodeStalled) | Cause::Degraded(Verdict::Passed)) => true,
            Some(Cause::Degraded(Verdict::Late)) => {
                stall.ended_at.is_some_and(|time| now < time + SUSTAINED_TIME)
            }
            _ => false,
        })
    }

    /// Returns since when all pings have been late, once the closed breaker has half of those that open it.
    pub(in crate::state) fn find_suspicion_start(&self) -> Option<Timestamp> {
        let (since, count) = self.contradictions?;
        (self.cause().is_none() && count == MIN_FAILED_PING_COUNT / 2).then_some(since)
    }

    /// Records that the breaker has just opened for a silence since `started_at`.
    pub(in crate::state) fn record_stall(&mut self, started_at: Timestamp) {
        self.stall = Some(Stall { started_at, reconnected_at: None, ended_at: None });
    }

    /// Keeps the breaker open until [`Self::handle_link_recovery`]. The link explains the earlier stalls and those until
    /// then, and only payload ends it, so they leave no hold time.
    pub(in crate::state) fn handle_slow_link(&mut self) {
        (self.has_slow_link, self.hold_time, self.closed_at) = (true, MIN_HOLD_TIME, None);
    }

    /// The node must then pass its pings, because a long delay also makes a link look slow for a while.
    pub(in crate::state) fn handle_link_recovery(&mut self, now: Timestamp) {
        if std::mem::take(&mut self.has_slow_link) && self.cause.is_none() {
            self.open(Cause::Degraded(Verdict::Passed), now);
            self.request_ping(now);
        }
    }

    /// While the node counts as reachable, the stall timeout covers a ping, and `ping_timeout` does not.
    pub(in crate::state) fn poll_timeout(&self, ping_timeout: Duration) -> Option<Timestamp> {
        match (self.ping, self.cause) {
            (Ping::Due(time) | Ping::Deferred(time), _) => Some(time),
            (Ping::Sent(time), Some(Cause::Unreachable(_))) => {
                Some(time + ping_timeout * (1 << self.timeout_count.min(MAX_TIMEOUT_DOUBLINGS)))
            }
            _ => None,
        }
    }

    /// Call this at the time of [`Self::poll_timeout`].
    pub(in crate::state) fn handle_timeout(&mut self, now: Timestamp) -> BreakerAction {
        if let Ping::Due(_) | Ping::Deferred(_) = self.ping {
            self.ping = Ping::Sent(now);
            BreakerAction::SendPing
        } else {
            (self.ping, self.timeout_count) = (Ping::TimedOut, self.timeout_count.saturating_add(1));
            BreakerAction::Reconnect
        }
    }

    /// Gives up on the first ping of a stall if it is `min_age` old, and returns whether it did. The caller then acts
    /// as for [`BreakerAction::Reconnect`].
    pub(in crate::state) fn expire_first_ping(&mut self, min_age: Duration, now: Timestamp) -> bool {
        let is_due =
            self.timeout_count == 0 && matches!(self.ping, Ping::Sent(time) if now >= time + min_age);
        let Some(stall) = self.stall.as_mut().filter(|_| is_due) else { return false };
        stall.reconnected_at = Some(now);
        self.handle_timeout(now) == BreakerAction::Reconnect
    }

    /// Schedules a ping, unless one is outstanding.
    pub(in crate::state) fn request_ping(&mut self, now: Timestamp) {
        if matches!(self.ping, Ping::Unneeded | Ping::Deferred(_)) {
            self.ping = Ping::Due(self.next_ping_at.max(now));
        }
    }

    /// Sends the scheduled ping `delay` later, unless one is requested before then.
    pub(in crate::state) fn defer_ping(&mut self, delay: Duration) {
        if let Ping::Due(time) = self.ping {
            self.ping = Ping::Deferred(time + delay);
        }
    }

    /// Opens the breaker at once. The node is not pinged before `retry_at`.
    pub(in crate::state) fn handle_unreachable(
        &mut self,
        reason: Reason,
        retry_at: Timestamp,
        now: Timestamp,
    ) {
        self.open(Cause::Unreachable(reason), now);
        if matches!(self.ping, Ping::Unneeded | Ping::Due(_) | Ping::Deferred(_)) {
            self.ping = Ping::Due(retry_at);
        }
    }

    /// Opens the breaker at once.
    pub(in crate::state) fn handle_no_lease(&mut self, now: Timestamp) {
        // A lease proves the recovery, so this neither has a hold time nor raises the next one.
        (self.cause, self.contradictions, self.stall) = (Some(Cause::Degraded(Verdict::NoLease)), None, None);
        if self.ping == Ping::Unneeded {
            self.ping = Ping::Due(now + SUSTAINED_TIME);
        }
    }

    /// Closes the breaker if it opened for silence that was no fault of its node. That leaves no hold time.
    pub(in crate::state) fn forget_stall(&mut self, now: Timestamp) {
        if self.cause == Some(Cause::Unreachable(Reason::NodeStalled)) {
            (self.cause, self.closed_at, self.hold_time) = (None, Some(now), MIN_HOLD_TIME / 4);
        }
    }

    /// Handles the loss of the ping's connection. The next one can be opened at `retry_at`.
    pub(in crate::state) fn handle_lost_ping(&mut self, retry_at: Timestamp) {
        self.contradictions = None;
        self.ping = if self.cause.is_some() { Ping::Due(retry_at) } else { Ping::Unneeded };
    }

    /// Handles the reply to the ping. The breaker closes only if `may_close` is set. While it is closed, the next ping
    /// waits for `ping_interval`, unless this one was late and so has waited by itself.
    pub(in crate::state) fn handle_pong(
        &mut self,
        verdict: Verdict,
        may_close: bool,
        ping_interval: Duration,
        now: Timestamp,
    ) {
        self.stall.iter_mut().for_each(|stall| _ = stall.ended_at.get_or_insert(now));
        if verdict == Verdict::NoLease {
            (self.ping, self.timeout_count) = (Ping::Unneeded, 0);
            return self.handle_no_lease(now);
        }
        if self.cause == Some(Cause::Degraded(Verdict::NoLease)) && may_close {
            (self.cause, self.closed_at, self.hold_time) =
                (None, Some(now), self.hold_time.max(MIN_HOLD_TIME / 4));
        }
        let has_passed = verdict == Verdict::Passed;
        let (since, count) = self.contradictions.map_or((now, 1), |(since, count)| (since, count + 1));
        self.contradictions = (has_passed == self.cause.is_some()).then_some((since, count));
        let elapsed = now.duration_since(since);
        let is_sustained = elapsed >= SUSTAINED_TIME && count >= MIN_FAILED_PING_COUNT;
        let was_unreachable = matches!(self.cause, Some(Cause::Unreachable(_)));
        match self.cause {
            None if !has_passed && is_sustained => self.open(Cause::Degraded(verdict), now),
            None => {}
            Some(_) if has_passed && may_close && elapsed >= self.hold_time => {
                (self.cause, self.contradictions) = (None, None);
                self.closed_at = if self.has_slow_link { self.closed_at } else { Some(now) };
            }
            Some(_) => self.cause = Some(Cause::Degraded(verdict)),
        }
        let interval = match (self.cause, verdict) {
            (None, Verdict::Late) => Duration::ZERO,
            // The first reply after a pause is late, and says nothing about the next.
            (Some(_), Verdict::Late) if was_unreachable => Duration::ZERO,
            (None, _) => ping_interval,
            (Some(_), Verdict::Passed) => self.hold_time.min(SUSTAINED_TIME),
            (Some(_), _) => SUSTAINED_TIME,
        };
        (self.next_ping_at, self.timeout_count) = (now + interval, 0);
        if has_passed && self.cause.is_none() {
            self.ping = Ping::Unneeded;
        } else {
            self.ping = Ping::Due(self.next_ping_at);
        }
    }

    fn open(&mut self, cause: Cause, now: Timestamp) {
        self.contradictions = None;
        self.stall.take_if(|stall| self.cause.is_none() || stall.ended_at.is_some());
        if self.cause.replace(cause).is_none() && !self.has_slow_link {
            let is_repeated = self.closed_at.is_some_and(|time| now < time + MAX_HOLD_TIME);
            self.hold_time =
                if is_repeated { (self.hold_time * 4).min(MAX_HOLD_TIME) } else { MIN_HOLD_TIME };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PING_TIMEOUT: Duration = Duration::from_secs(2);
    const ROUND_TRIP: Duration = Duration::from_millis(60);

    /// Answers the next ping with `verdict`, and returns the time of the reply.
    fn answer_ping(breaker: &mut CircuitBreaker, verdict: Verdict, may_close: bool) -> Timestamp {
        let sent_at = breaker.poll_timeout(PING_TIMEOUT).expect("a ping is due");
        assert_eq!(breaker.handle_timeout(sent_at), BreakerAction::SendPing);
        breaker.handle_pong(verdict, may_close, Duration::from_millis(50), sent_at + ROUND_TRIP);
        sent_at + ROUND_TRIP
    }

    /// Answers pings with `verdict` until the breaker opens or closes, and returns that time.
    fn answer_until_change(breaker: &mut CircuitBreaker, verdict: Verdict) -> Timestamp {
        let was_open = breaker.cause().is_some();
        std::iter::repeat_with(|| (answer_ping(breaker, verdict, true), breaker.cause().is_some()))
            .take(100)
            .find_map(|(now, is_open)| (is_open != was_open).then_some(now))
            .expect("the breaker changes within 100 pings")
    }

    #[test]
    fn only_a_sustained_degradation_opens_the_breaker() {
        let (verdict, mut breaker, mut now) = (Verdict::Late, CircuitBreaker::default(), Timestamp::ZERO);
        for _ in 0..10 {
            breaker.request_ping(now);
            (0..8).for_each(|_| _ = answer_ping(&mut breaker, verdict, true));
            now = answer_ping(&mut breaker, Verdict::Passed, true);
            assert_eq!((breaker.cause(), breaker.poll_timeout(PING_TIMEOUT)), (None, None));
        }
        breaker.request_ping(now);
        assert!(answer_until_change(&mut breaker, verdict) >= now + SUSTAINED_TIME);
        assert_eq!(breaker.cause(), Some(Cause::Degraded(verdict)));
    }

    #[test]
    fn a_few_very_late_pings_do_not_open_the_breaker() {
        let mut breaker = CircuitBreaker::default();
        breaker.request_ping(Timestamp::ZERO);
        for count in 1..=MIN_FAILED_PING_COUNT {
            assert_eq!(breaker.cause(), None);
            let now = Timestamp::ZERO + count * SUSTAINED_TIME / 2;
            breaker.handle_timeout(now);
            breaker.handle_pong(Verdict::Late, true, Duration::ZERO, now);
        }
        assert_eq!(breaker.cause(), Some(Cause::Degraded(Verdict::Late)));
    }

    #[test]
    fn deferred_ping_is_sent_earlier_on_request() {
        let (mut breaker, delay) = (CircuitBreaker::default(), Duration::from_secs(20));
        breaker.request_ping(Timestamp::ZERO);
        let now = answer_ping(&mut breaker, Verdict::Late, true);
        breaker.defer_ping(delay);
        assert_eq!(breaker.poll_timeout(PING_TIMEOUT), Some(now + delay));
        breaker.request_ping(now + ROUND_TRIP);
        assert_eq!(answer_ping(&mut breaker, Verdict::Passed, true), now + 2 * ROUND_TRIP);
    }

    #[test]
    fn at_most_one_ping_is_outstanding() {
        let (mut breaker, now) = (CircuitBreaker::default(), Timestamp::ZERO);
        breaker.request_ping(now);
        assert_eq!(breaker.handle_timeout(now), BreakerAction::SendPing);
        breaker.request_ping(now);
        assert_eq!(breaker.poll_timeout(PING_TIMEOUT), None);
        breaker.handle_unreachable(Reason::NodeStalled, now, now);
        assert_eq!(breaker.poll_timeout(PING_TIMEOUT), Some(now + PING_TIMEOUT));
        assert_eq!(breaker.handle_timeout(now + PING_TIMEOUT), BreakerAction::Reconnect);
        assert_eq!(breaker.poll_timeout(PING_TIMEOUT), None);
        breaker.handle_lost_ping(now + 2 * PING_TIMEOUT);
        assert_eq!(breaker.poll_timeout(PING_TIMEOUT), Some(now + 2 * PING_TIMEOUT));
    }

    #[test]
    fn ping_timeout_doubles_until_the_node_answers() {
        let (mut breaker, now) = (CircuitBreaker::default(), Timestamp::ZERO);
        for factors in [&[1, 2, 4, 8, 8][..], &[1, 2]] {
            breaker.handle_unreachable(Reason::NodeStalled, now, now);
            for &factor in factors {
                breaker.handle_timeout(now);
                assert_eq!(breaker.poll_timeout(PING_TIMEOUT), Some(now + factor * PING_TIMEOUT));
                assert_eq!(breaker.handle_timeout(now + factor * PING_TIMEOUT), BreakerAction::Reconnect);
                breaker.handle_lost_ping(now);
            }
            answer_ping(&mut breaker, Verdict::Passed, true);
        }
    }

    #[test]
    fn breaker_stays_open_while_it_may_not_close() {
        let mut breaker = CircuitBreaker::default();
        breaker.handle_unreachable(Reason::NodeStalled, Timestamp::ZERO, Timestamp::ZERO);
        (0..50).for_each(|_| _ = answer_ping(&mut breaker, Verdict::Passed, false));
        assert_eq!(breaker.cause(), Some(Cause::Degraded(Verdict::Passed)));
        let now = answer_ping(&mut breaker, Verdict::Passed, true);
        assert_eq!((breaker.cause(), breaker.closed_at), (None, Some(now)));
    }

    #[test]
    fn stalls_in_an_overload_need_one_ping_and_leave_no_hold_time() {
        let (mut breaker, mut now) = (CircuitBreaker::default(), Timestamp::ZERO);
        for _ in 0..5 {
            breaker.handle_unreachable(Reason::NodeStalled, now, now);
            breaker.forget_stall(now);
            now = answer_ping(&mut breaker, Verdict::Passed, true);
            assert_eq!((breaker.cause(), breaker.poll_timeout(PING_TIMEOUT)), (None, None));
        }
        breaker.handle_unreachable(Reason::NodeStalled, now, now);
        assert!(answer_until_change(&mut breaker, Verdict::Passed) < now + 3 * MIN_HOLD_TIME);
    }

    #[test]
    fn stalls_behind_a_slow_link_leave_no_hold_time() {
        let (mut breaker, mut now) = (CircuitBreaker::default(), Timestamp::ZERO);
        for index in 0..8 {
            if index == 3 {
                breaker.handle_slow_link();
            }
            breaker.handle_unreachable(Reason::NodeStalled, now, now);
            while breaker.cause.is_some() {
                now = answer_ping(&mut breaker, Verdict::Passed, true);
            }
        }
        breaker.handle_link_recovery(now);
        assert!(answer_until_change(&mut breaker, Verdict::Passed) < now + 4 * MIN_HOLD_TIME);
    }

    #[test]
    fn hold_time_grows_only_while_the_breaker_keeps_opening() {
        let mut breaker = CircuitBreaker::default();
        let mut measure_open_time = |opened_at: Timestamp| {
            breaker.handle_unreachable(Reason::NodeStalled, opened_at, opened_at);
            answer_until_change(&mut breaker, Verdict::Passed).duration_since(opened_at)
        };
        let mut now = Timestamp::ZERO;
        for hold_ms in [100, 400, 1600, 6400, 25_600, 30_000, 30_000] {
            let (open_time, hold_time) = (measure_open_time(now), Duration::from_millis(hold_ms));
            assert!((hold_time..hold_time + 2 * SUSTAINED_TIME).contains(&open_time), "{open_time:?}");
            now += open_time;
        }
        assert!(measure_open_time(now + MAX_HOLD_TIME) < 3 * MIN_HOLD_TIME);
    }
}
