//! Shared failure detection. One client makes too few requests to learn from its own timeouts, so
//! clients report how each node served them to two monitor nodes, and a monitor tells all clients
//! which node to avoid. It is advice only: it never decides whether a response is accepted.

use std::collections::{HashMap, HashSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ring::{Epoch, Ring};
use crate::time::Timestamp;

/// The most samples in one report.
pub const MAX_REPORT_SAMPLES: usize = 64;

/// A node is slow in a call if it took this many times as long as the call's median node...
const SLOW_FACTOR: f64 = 4.0;
/// ...and at least this much longer. Avoiding a node costs hits, which a small delay does not justify.
const SLOW_MARGIN: Duration = Duration::from_millis(10);

/// A monitor judges a node by this many of its latest samples, none older than `SAMPLE_LIFETIME`.
const WINDOW_LENGTH: usize = 16;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(5);
/// The slow or stalled samples in the window that a slow verdict needs, and that its renewal needs.
const MIN_SLOW_SAMPLES: usize = 14;
const MIN_RENEWAL_SAMPLES: usize = 8;
/// The consecutive normal samples that show a recovery.
const MIN_RECOVERY_SAMPLES: usize = 9;
/// The number of different connections that must report a stall, or take part in a slow verdict.
const MIN_REPORTER_COUNT: usize = 3;
/// A stall verdict also needs this long without a report of service. A busy node has hundreds of
/// samples a second, so three stalls in a row occur by chance.
const MIN_SERVICE_GAP: Duration = Duration::from_millis(100);
/// Samples that arrive this soon after a stall verdict come from calls that began before it.
const VERDICT_SETTLING_TIME: Duration = Duration::from_millis(250);
/// How long one verdict keeps calls from a slow node. Shadow restores measure the node meanwhile, and
/// each slow one renews the verdict, so a node is used again this long after it recovers.
pub const SLOW_NODE_HOLD: Duration = Duration::from_millis(500);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(125);
/// A verdict can be renewed for this long, which bridges a gap in the shadow restores.
const RENEWAL_PERIOD: Duration = Duration::from_secs(2);
/// A node that recovers this soon after a slow verdict was only busy. Avoiding it would waste its
/// capacity, so it gets no slow verdict for `BUSY_PERIOD`.
const DRAIN_TIME: Duration = Duration::from_millis(1500);
const BUSY_PERIOD: Duration = Duration::from_secs(60);
const OVERLOAD_PERIOD: Duration = Duration::from_secs(16);
/// If more than one in this many members was slow or stalled within `OVERLOAD_PERIOD`, the cluster is
/// overloaded. Then none is avoided for slowness, because that would only remove capacity.
const MEMBERS_PER_SLOW_VERDICT: usize = 16;

/// How a node served one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// About as fast as the call's other nodes.
    Normal,
    /// Far slower than the call's other nodes.
    Slow,
    /// It sent nothing for the client's stall timeout.
    Stalled,
}

/// One client's observation of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthSample {
    /// The observed node.
    pub epoch: Epoch,
    /// The observation.
    pub service: Service,
}

/// Why a monitor advises to avoid a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Avoid it until it completes a new handshake.
    Stalled,
    /// Avoid it for [`SLOW_NODE_HOLD`].
    Slow,
    /// Renews [`Self::Slow`].
    StillSlow,
}

/// A monitor's advice to avoid a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The node to avoid.
    pub epoch: Epoch,
    /// The cause, which determines for how long.
    pub verdict: Verdict,
}

/// Returns the indexes of the monitors in a ring of `member_count` members. There are two, so that
/// each is watched by the other.
pub fn select_monitors(member_count: usize) -> impl Iterator<Item = usize> {
    [0, member_count / 2].into_iter().take(member_count)
}

/// One node's part in a restore.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    /// The node.
    pub epoch: Epoch,
    /// The number of blocks that it delivered.
    pub block_count: usize,
    /// The longest time from the submission of one of these blocks to its arrival.
    pub elapsed: Duration,
}

/// Compares the nodes of one restore. Fewer than three give no samples, because they have no useful median.
pub fn classify_transfers(transfers: &[Transfer]) -> Vec<HealthSample> {
    if transfers.len() < 3 {
        return Vec::new();
    }
    let mut by_time = transfers.to_vec();
    by_time.sort_by_key(|transfer| transfer.elapsed);
    let median = by_time[by_time.len() / 2];
    let samples = transfers.iter().take(MAX_REPORT_SAMPLES).map(|transfer| {
        let size_ratio = transfer.block_count as f64 / median.block_count.max(1) as f64;
        let expected = median.elapsed.mul_f64(size_ratio.max(1.0));
        let is_slow = transfer.elapsed > expected.mul_f64(SLOW_FACTOR).max(expected + SLOW_MARGIN);
        HealthSample { epoch: transfer.epoch, service: if is_slow { Service::Slow } else { Service::Normal } }
    });
    samples.collect()
}

#[derive(Default)]
struct NodeRecord {
    /// The time, reporter and observation of the latest samples, oldest first.
    samples: VecDeque<(Timestamp, u64, Service)>,
    ignore_until: Timestamp,
    /// The arrival of the last sample that was not a stall.
    served_at: Timestamp,
    /// Until then the node counts as a sign of overload.
    degraded_until: Timestamp,
    /// The time of the last slow verdict.
    slow_at: Option<Timestamp>,
    /// A recovery before this time shows that the node was only busy.
    drain_end: Timestamp,
    busy_until: Timestamp,
}

impl NodeRecord {
    fn count_reporters<'a>(samples: impl Iterator<Item = &'a (Timestamp, u64, Service)>) -> usize {
        samples.map(|sample| sample.1).collect::<HashSet<_>>().len()
    }

    /// Whether several clients saw a stall since the node last served anyone.
    fn is_stalled(&self, now: Timestamp) -> bool {
        let stalls = self.samples.iter().rev().take_while(|sample| sample.2 == Service::Stalled);
        now >= self.served_at + MIN_SERVICE_GAP && Self::count_reporters(stalls) >= MIN_REPORTER_COUNT
    }

    fn has_recovered(&self) -> bool {
        let normal_samples = self.samples.iter().rev().take_while(|sample| sample.2 == Service::Normal);
        normal_samples.count() >= MIN_RECOVERY_SAMPLES
    }

    /// Whether the latest sample is slow and the window has `min_degraded_count` slow or stalled samples.
    fn is_slow(&self, min_degraded_count: usize) -> bool {
        let degraded_samples = self.samples.iter().filter(|sample| sample.2 != Service::Normal);
        degraded_samples.clone().count() >= min_degraded_count
            && self.samples.back().is_some_and(|sample| sample.2 == Service::Slow)
            && Self::count_reporters(degraded_samples) >= MIN_REPORTER_COUNT
    }
}

/// Turns the clients' samples into suspicions. It holds one bounded record for each member.
#[derive(Default)]
pub struct HealthMonitor {
    records: HashMap<Epoch, NodeRecord>,
}

impl HealthMonitor {
    /// Records a sample from the connection `reporter`, and returns a suspicion to announce.
    pub fn record(
        &mut self,
        ring: &Ring,
        reporter: u64,
        sample: HealthSample,
        now: Timestamp,
    ) -> Option<Suspicion> {
        let HealthSample { epoch, service } = sample;
        if !self.records.contains_key(&epoch) {
            if !ring.contains_epoch(&epoch) {
                return None;
            }
            self.records.retain(|epoch, _| ring.contains_epoch(epoch));
        }
        let record = self.records.entry(epoch).or_default();
        if now < record.ignore_until {
            return None;
        }
        record.samples.retain(|sample| now < sample.0 + SAMPLE_LIFETIME);
        record.samples.drain(..record.samples.len().saturating_sub(WINDOW_LENGTH - 1));
        record.samples.push_back((now, reporter, service));
        if service != Service::Stalled {
            record.served_at = now;
        }
        if record.is_stalled(now) {
            record.samples.clear();
            record.ignore_until = now + VERDICT_SETTLING_TIME;
            record.degraded_until = now + OVERLOAD_PERIOD;
            return Some(Suspicion { epoch, verdict: Verdict::Stalled });
        }
        if now < record.drain_end && record.has_recovered() {
            record.busy_until = now + BUSY_PERIOD;
        }
        let (verdict, min_degraded_count) = match record.slow_at {
            Some(time) if now < time + MIN_RENEWAL_INTERVAL => return None,
            Some(time) if now < time + RENEWAL_PERIOD => (Verdict::StillSlow, MIN_RENEWAL_SAMPLES),
            _ => (Verdict::Slow, MIN_SLOW_SAMPLES),
        };
        if !record.is_slow(min_degraded_count) {
            return None;
        }
        record.degraded_until = now + OVERLOAD_PERIOD;
        if now < record.busy_until || self.is_cluster_overloaded(ring, now) {
            return None;
        }
        let record = self.records.get_mut(&epoch)?;
        record.slow_at = Some(now);
        if verdict == Verdict::Slow {
            record.drain_end = now + DRAIN_TIME;
        }
        Some(Suspicion { epoch, verdict })
    }

    fn is_cluster_overloaded(&self, ring: &Ring, now: Timestamp) -> bool {
        let degraded_count = self.records.values().filter(|record| now < record.degraded_until).count();
        degraded_count > ring.members.len().div_ceil(MEMBERS_PER_SLOW_VERDICT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ring::{Generation, Member};

    fn create_epoch(revision: u64) -> Epoch {
        Epoch { generation: Generation::default(), revision, incarnation: 0 }
    }

    struct Fixture {
        monitor: HealthMonitor,
        ring: Ring,
        now: Timestamp,
    }

    impl Fixture {
        fn new() -> Self {
            let members = (0..8).map(|index| Member {
                name: "".into(),
                address: "".into(),
                epoch: create_epoch(index),
                weight: 1,
            });
            let ring = Ring { members: members.collect(), ..Ring::default() };
            Self { monitor: HealthMonitor::default(), ring, now: Timestamp::ZERO + Duration::from_secs(100) }
        }

        /// Returns the verdicts of the resulting suspicions.
        fn report(&mut self, node: u64, samples: impl IntoIterator<Item = (u64, Service)>) -> Vec<Verdict> {
            let suspicions = samples.into_iter().filter_map(|(reporter, service)| {
                self.now += Duration::from_millis(1);
                self.monitor.record(
                    &self.ring,
                    reporter,
                    HealthSample { epoch: create_epoch(node), service },
                    self.now,
                )
            });
            suspicions.map(|suspicion| suspicion.verdict).collect()
        }
    }

    #[test]
    fn a_stall_needs_three_reporters_and_no_service_in_between() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.report(0, [(1, Service::Stalled); 50]), []);
        assert_eq!(
            fixture.report(1, (0..50).flat_map(|id| [(id, Service::Stalled), (id, Service::Normal)])),
            []
        );
        assert_eq!(fixture.report(2, (0..50).map(|id| (id, Service::Stalled))), [Verdict::Stalled]);
        assert_eq!(fixture.report(99, (0..50).map(|id| (id, Service::Stalled))), []);
    }

    #[test]
    fn a_stall_needs_a_gap_after_the_last_service() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.report(0, [(0, Service::Normal)]), []);
        assert_eq!(fixture.report(0, (0..50).map(|id| (id, Service::Stalled))), []);
        fixture.now += MIN_SERVICE_GAP;
        assert_eq!(fixture.report(0, [(0, Service::Stalled)]), [Verdict::Stalled]);
    }

    fn create_slow_samples() -> impl Iterator<Item = (u64, Service)> {
        (0..20).map(|id| (id, Service::Slow))
    }

    #[test]
    fn only_a_slow_sample_renews_a_slow_verdict() {
        let mut fixture = Fixture::new();
        let create_mixed_samples =
            || (0..100).map(|id| (id, if id % 4 == 0 { Service::Normal } else { Service::Slow }));
        assert_eq!(fixture.report(2, create_mixed_samples()), []);
        assert_eq!(fixture.report(0, create_slow_samples()), [Verdict::Slow]);
        fixture.now += MIN_RENEWAL_INTERVAL;
        assert_eq!(fixture.report(0, create_mixed_samples()), [Verdict::StillSlow]);
        fixture.now += DRAIN_TIME;
        assert_eq!(fixture.report(0, (0..9).map(|id| (id, Service::Normal))), []);
        assert_eq!(fixture.report(0, [(0, Service::Slow)]), []);
        fixture.now += RENEWAL_PERIOD;
        assert_eq!(fixture.report(0, create_slow_samples()), [Verdict::Slow]);
    }

    #[test]
    fn a_node_that_recovers_once_it_is_avoided_gets_no_further_slow_verdict() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.report(0, create_slow_samples()), [Verdict::Slow]);
        fixture.now += SLOW_NODE_HOLD;
        assert_eq!(fixture.report(0, (0..9).map(|id| (id, Service::Normal))), []);
        assert_eq!(fixture.report(0, create_slow_samples()), []);
        fixture.now += MIN_SERVICE_GAP;
        assert_eq!(fixture.report(0, (0..3).map(|id| (id, Service::Stalled))), [Verdict::Stalled]);
        fixture.now += BUSY_PERIOD;
        assert_eq!(fixture.report(0, create_slow_samples()), [Verdict::Slow]);
    }

    #[test]
    fn slow_verdicts_stop_while_several_nodes_are_slow() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.report(0, create_slow_samples()), [Verdict::Slow]);
        assert_eq!(fixture.report(1, create_slow_samples()), []);
        fixture.now += SLOW_NODE_HOLD;
        assert_eq!(fixture.report(0, create_slow_samples()), []);
        fixture.now += OVERLOAD_PERIOD;
        assert_eq!(fixture.report(0, create_slow_samples()), [Verdict::Slow]);
    }

    #[test]
    fn a_node_is_slow_only_relative_to_its_share_and_beyond_the_margin() {
        let classify_last = |block_count, elapsed_ms, others_ms| {
            let create = |block_count, ms| Transfer {
                epoch: create_epoch(0),
                block_count,
                elapsed: Duration::from_millis(ms),
            };
            classify_transfers(&[create(8, others_ms), create(8, others_ms), create(block_count, elapsed_ms)])
                [2]
            .service
        };
        assert_eq!(classify_last(8, 40, 4), Service::Slow);
        assert_eq!(classify_last(32, 40, 4), Service::Normal);
        assert_eq!(classify_last(8, 9, 1), Service::Normal);
        assert_eq!(classify_last(8, 300, 100), Service::Normal);
    }
}
