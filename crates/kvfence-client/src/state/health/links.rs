//! Decides which links are slow, from the nodes' statements. See `journal/link-statements.md`.
//!
//! A node announces its link's *limit* once that has made gets late. The client then asks a few random nodes, the
//! *references*, for their recent rates. Its own calls play no part, so all clients reach the same verdict.
//!
//! The limit may be that of the client's own link, and then no trial raises it. So a verdict opens the breaker only
//! after a *sample*: zeros from another node that have arrived much faster than that limit.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::peak_delay::{PeakDelay, compute_timeout};
use crate::state::action::NodeId;

/// The references of one check.
pub(in crate::state) const REFERENCE_COUNT: usize = 5;
/// A link is slow if most references have carried this many times its limit.
const SLOW_LINK_FACTOR: f64 = 2.0;
/// It stays slow until fewer than one in [`RECOVERY_DIVISOR`] references have carried this many times its limit,
/// because each check has other references.
const RECOVERY_FACTOR: f64 = 1.5;
const RECOVERY_DIVISOR: usize = 4;
/// A limit may be that of other clients' links, so the breaker opens only if further payload does not raise it. Where
/// the references are [`VERY_SLOW_LINK_FACTOR`] times as fast, a trial shows that within the first time. Otherwise it
/// takes the second, because rates vary that much where the clients' links are the bottleneck. Both grow after
/// verdicts that have ended by themselves.
const MIN_CONFIRMATION_TIME: Duration = Duration::from_millis(100);
const MAX_CONFIRMATION_TIME: Duration = Duration::from_secs(3);
const VERY_SLOW_LINK_FACTOR: f64 = 4.0;
/// The time between two checks starts with this after each change of a verdict, and doubles.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// It grows up to this for each member. Clients grow with the members, and one client's trial serves them all.
const MAX_CHECK_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(500);

/// Returns the time within which a sample of `byte_count` bytes is much faster than `limit`.
pub(in crate::state) fn compute_sample_time(byte_count: usize, limit: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / limit.max(1) as f64 / SLOW_LINK_FACTOR)
}

/// The verdict that a link is slow.
struct SlowLink {
    found_at: Timestamp,
    /// The longest verdict that had recently ended by then.
    peak_duration: Duration,
    sample_count: usize,
    /// When a sample was fast.
    sampled_at: Option<Timestamp>,
}

#[derive(Default)]
pub(in crate::state) struct Links {
    /// In bytes per second, as are all rates.
    limits: BTreeMap<NodeId, u64>,
    slow_nodes: BTreeMap<NodeId, SlowLink>,
    /// The recent rate of each reference of the last check, once it has answered.
    references: BTreeMap<NodeId, Option<u64>>,
    /// The duration of the verdicts that have ended.
    peak_duration: PeakDelay,
    checked_at: Option<Timestamp>,
    check_interval: Duration,
}

impl Links {
    pub(super) fn remove_node(&mut self, node: NodeId) {
        self.limits.remove(&node);
        self.slow_nodes.remove(&node);
        self.references.remove(&node);
    }

    pub(in crate::state) fn find_limit(&self, node: NodeId) -> Option<u64> {
        self.limits.get(&node).copied()
    }

    pub(in crate::state) fn has_limit(&self) -> bool {
        !self.limits.is_empty()
    }

    pub(in crate::state) fn list_slow_nodes(&self) -> Vec<NodeId> {
        self.slow_nodes.keys().copied().collect()
    }

    /// Records what `node` has stated. Returns whether that needs a check, because the references' rates are outdated.
    pub(in crate::state) fn record_statement(
        &mut self,
        node: NodeId,
        recent_rate: u64,
        limit: Option<u64>,
        now: Timestamp,
    ) -> bool {
        self.references.entry(node).and_modify(|rate| *rate = Some(recent_rate));
        let Some(limit) = limit else {
            self.limits.remove(&node);
            return false;
        };
        self.limits.insert(node, limit) != Some(limit)
            && self.checked_at.is_none_or(|time| now >= time + MIN_CHECK_INTERVAL)
    }

    /// Forgets the rates of the last check, and awaits those of `references`.
    pub(in crate::state) fn start_check(&mut self, references: &[NodeId], now: Timestamp) {
        self.references = references.iter().map(|&node| (node, None)).collect();
        self.checked_at = Some(now);
        self.check_interval = self.check_interval.saturating_mul(2).max(MIN_CHECK_INTERVAL);
    }

    /// Returns the time until the next check; `None` if no node has a limit.
    pub(in crate::state) fn compute_check_interval(&mut self, member_count: usize) -> Option<Duration> {
        self.check_interval = self.check_interval.min(MAX_CHECK_INTERVAL_PER_MEMBER * member_count as u32);
        self.has_limit().then_some(self.check_interval)
    }

    /// Returns the nodes whose verdicts have changed, each with whether its link is slow now.
    pub(in crate::state) fn update_verdicts(&mut self, now: Timestamp) -> Vec<(NodeId, bool)> {
        let unlimited_nodes = self.slow_nodes.keys().filter(|node| !self.limits.contains_key(node));
        let mut changes = Vec::from_iter(unlimited_nodes.map(|&node| (node, false)));
        for (&node, &limit) in &self.limits {
            let was_slow = self.slow_nodes.contains_key(&node);
            if self.is_slow(node, limit, was_slow) != was_slow {
                changes.push((node, !was_slow));
            }
        }
        for &(node, is_slow) in &changes {
            self.check_interval = MIN_CHECK_INTERVAL;
            if is_slow {
                let peak_duration = self.peak_duration.get_delay(now);
                self.slow_nodes.insert(
                    node,
                    SlowLink { found_at: now, peak_duration, sample_count: 0, sampled_at: None },
                );
            } else if let Some(link) = self.slow_nodes.remove(&node) {
                self.peak_duration.record_delay(
                    now.duration_since(link.found_at),
                    MAX_CONFIRMATION_TIME,
                    now,
                );
            }
        }
        changes
    }

    /// Returns the number of earlier samples for `node`, if another one is due.
    pub(in crate::state) fn start_sample(&mut self, node: NodeId, now: Timestamp) -> Option<usize> {
        self.find_first_sample_time(node).filter(|&time| now >= time)?;
        let link = self.slow_nodes.get_mut(&node).filter(|link| link.sampled_at.is_none())?;
        link.sample_count += 1;
        Some(link.sample_count - 1)
    }

    /// Records that a sample for `node` has arrived in time.
    pub(in crate::state) fn record_fast_sample(&mut self, node: NodeId, now: Timestamp) {
        self.slow_nodes.entry(node).and_modify(|link| _ = link.sampled_at.get_or_insert(now));
    }

    pub(in crate::state) fn has_fast_sample(&self, node: NodeId) -> bool {
        self.slow_nodes.get(&node).is_some_and(|link| link.sampled_at.is_some())
    }

    /// Returns when to ask for the first sample for `node`, or after a fast one, when to open its breaker. The trial
    /// beside that sample has time to raise the limit.
    pub(in crate::state) fn find_confirmation_time(&self, node: NodeId) -> Option<Timestamp> {
        match self.slow_nodes.get(&node)? {
            SlowLink { sampled_at: Some(time), .. } => Some(*time + MIN_CONFIRMATION_TIME),
            SlowLink { sample_count: 0, .. } => self.find_first_sample_time(node),
            _ => None,
        }
    }

    fn find_first_sample_time(&self, node: NodeId) -> Option<Timestamp> {
        let (faster_count, count) =
            self.count_faster(node, self.find_limit(node)? as f64 * VERY_SLOW_LINK_FACTOR, false);
        let link = self.slow_nodes.get(&node)?;
        let duration = match faster_count * 2 > count {
            true => link.peak_duration.max(MIN_CONFIRMATION_TIME),
            false => compute_timeout(MAX_CONFIRMATION_TIME, link.peak_duration),
        };
        Some(link.found_at + (duration - MIN_CONFIRMATION_TIME))
    }

    /// A reference that has not answered counts for the current verdict.
    fn is_slow(&self, node: NodeId, limit: u64, was_slow: bool) -> bool {
        let min_rate = limit as f64 * if was_slow { RECOVERY_FACTOR } else { SLOW_LINK_FACTOR };
        let (faster_count, count) = self.count_faster(node, min_rate, was_slow);
        if was_slow { faster_count * RECOVERY_DIVISOR >= count } else { faster_count * 2 > count }
    }

    /// Returns the number of references above `min_rate`, and that of all. Neither includes `node`.
    fn count_faster(&self, node: NodeId, min_rate: f64, is_unanswered_faster: bool) -> (usize, usize) {
        let rates = self.references.iter().filter(|entry| *entry.0 != node).map(|entry| *entry.1);
        let is_faster = |rate: &Option<u64>| rate.map_or(is_unanswered_faster, |rate| rate as f64 > min_rate);
        (rates.clone().filter(is_faster).count(), rates.count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITED: NodeId = NodeId(0);
    const NOW: Timestamp = Timestamp::ZERO;

    /// Runs a check in which the first references answer with `rates`. Returns whether the limited link is slow.
    fn check_rates(links: &mut Links, rates: &[u64]) -> bool {
        let references = Vec::from_iter((1..=REFERENCE_COUNT as u64).map(NodeId));
        links.start_check(&references, NOW);
        for (&node, &rate) in references.iter().zip(rates) {
            links.record_statement(node, rate, None, NOW);
            links.update_verdicts(NOW);
        }
        links.list_slow_nodes() == [LIMITED]
    }

    #[test]
    fn link_is_slow_from_a_majority_of_faster_references_until_hardly_any_is_faster() {
        let mut links = Links::default();
        assert!(links.record_statement(LIMITED, 100, Some(100), NOW));
        for (rates, expected) in [
            (&[200; 5][..], false),
            (&[900, 900, 0, 0, 0], false),
            (&[900, 900], false),
            (&[900, 900, 900], true),
            (&[0, 0, 0], true),
            (&[0, 0, 0, 200, 200], true),
            (&[0, 0, 0, 0, 900], false),
        ] {
            assert_eq!(check_rates(&mut links, rates), expected, "{rates:?}");
        }
    }

    #[test]
    fn breaker_opens_sooner_for_a_very_slow_link() {
        for (rate, expected) in [(300, MAX_CONFIRMATION_TIME), (900, MIN_CONFIRMATION_TIME)] {
            let mut links = Links::default();
            links.record_statement(LIMITED, 100, Some(100), NOW);
            assert!(check_rates(&mut links, &[rate; 5]));
            let sample_time = NOW + (expected - MIN_CONFIRMATION_TIME);
            assert_eq!(links.find_confirmation_time(LIMITED), Some(sample_time));
            assert_eq!(links.start_sample(LIMITED, sample_time), Some(0));
            assert_eq!(links.find_confirmation_time(LIMITED), None);
            links.record_fast_sample(LIMITED, sample_time);
            assert_eq!(links.find_confirmation_time(LIMITED), Some(NOW + expected));
            assert_eq!(links.start_sample(LIMITED, NOW + expected), None);
        }
    }

    #[test]
    fn link_without_a_limit_is_not_slow_and_needs_no_check() {
        let mut links = Links::default();
        links.record_statement(LIMITED, 100, Some(100), NOW);
        assert!(check_rates(&mut links, &[900; 5]));
        assert!(!links.record_statement(LIMITED, 100, None, NOW + MIN_CHECK_INTERVAL));
        assert_eq!(
            (links.update_verdicts(NOW), links.compute_check_interval(6)),
            (vec![(LIMITED, false)], None)
        );
    }

    #[test]
    fn limits_of_many_nodes_share_one_check() {
        let mut links = Links::default();
        links.start_check(&[], NOW);
        assert!((0..480).all(|index| !links.record_statement(NodeId(index), 100, Some(100), NOW)));
        assert!(links.record_statement(LIMITED, 10, Some(10), NOW + MIN_CHECK_INTERVAL));
    }
}
