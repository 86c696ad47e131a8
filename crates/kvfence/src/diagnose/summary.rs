//! Adds up the nodes' evidence about one tenant.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::report::{Cause, Count, DEPTH_BUCKET_COUNT, Total};
use kvfence_node::evidence::{Evidence, GROWTH_FACTORS, HALF_LIVES, LostMember, RemovalCause, Window};
use serde::Serialize;

use super::identities::{IdentityUse, count_repeated_blocks, merge_identities};
use crate::output::{format_percentage, format_seconds};

/// The short window is used if it had this many reads at the tenant's last report.
const MIN_READ_COUNT: f64 = 50.0;
/// Fewer suffice if its hit rate is this much lower than the long window's. A fault can slow the engines' calls down.
const MIN_READ_COUNT_AFTER_DROP: f64 = 4.0;
const MIN_HIT_RATE_DROP: f64 = 0.4;

/// The reads whose first missing block was in a range of positions.
#[derive(Serialize)]
pub struct Depth {
    pub first_block: usize,
    /// `None` for the last range.
    pub last_block: Option<usize>,
    /// Of all reads that ended at a block that was not found.
    pub share: f64,
}

impl Depth {
    pub fn format_range(&self) -> String {
        match self.last_block {
            Some(last_block) if last_block == self.first_block => last_block.to_string(),
            Some(last_block) => format!("{} to {last_block}", self.first_block),
            None => format!("{} or later", self.first_block),
        }
    }
}

/// The counts are weighted by their age, so only their ratios have a meaning.
#[derive(Default)]
pub struct Summary {
    pub half_life: Duration,
    pub window: Window,
    /// The busiest is first.
    pub identities: Vec<IdentityUse>,
    pub active_seconds: f64,
    pub idle_seconds: Option<f64>,
    pub purge_seconds_ago: Option<f64>,
    pub member_count: usize,
    /// The members that did not answer or have no lease.
    pub unavailable_nodes: Vec<String>,
    /// The newest is first.
    pub lost_members: Vec<LostMember>,
    /// The sums over the nodes.
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// The lowest limits of any node.
    pub quota_bytes: Option<u64>,
    pub disk_quota_bytes: Option<u64>,
    pub max_age_seconds: Option<f64>,
}

fn add_window(sum: &mut Window, window: &Window) {
    let add_values =
        |sums: &mut [f64], values: &[f64]| sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
    add_values(sum.counts.values_mut(), window.counts.values());
    for (sum, counts) in sum.removals.iter_mut().zip(&window.removals) {
        sum.blocks += counts.blocks;
        sum.age_seconds += counts.age_seconds;
        sum.misses += counts.misses;
        add_values(&mut sum.avoidable_misses, &counts.avoidable_misses);
    }
}

/// A node that skips a ring can take a drain for a loss, so a loss needs half of the nodes that have answered.
fn merge_lost_members(nodes: &[&Evidence]) -> Vec<LostMember> {
    let mut times = BTreeMap::<_, Vec<f64>>::new();
    for node in nodes {
        let last_losses = node.lost_members.iter().rev().map(|member| (&member.name, member.seconds_ago));
        BTreeMap::from_iter(last_losses)
            .into_iter()
            .for_each(|(name, time)| times.entry(name).or_default().push(time));
    }
    let confirmed = times.into_iter().filter(|(_, times)| 2 * times.len() >= nodes.len());
    let mut members = Vec::from_iter(confirmed.map(|(name, mut times)| {
        times.sort_by(f64::total_cmp);
        LostMember { name: name.clone(), seconds_ago: times[times.len() / 2] }
    }));
    members.sort_by(|left, right| left.seconds_ago.total_cmp(&right.seconds_ago));
    members
}

impl Summary {
    /// `answers` has each member's name, and its evidence if it has answered.
    pub fn new(answers: &[(String, Option<Evidence>)]) -> Self {
        let [short, long] = [0, 1].map(|window_index| Self::from_window(answers, window_index));
        let idle_weight = (-short.idle_seconds.unwrap_or(0.0) / short.half_life.as_secs_f64()).exp2();
        let hit_rates = short.compute_hit_rate().zip(long.compute_hit_rate());
        let has_dropped = hit_rates.is_some_and(|(short, long)| long - short >= MIN_HIT_RATE_DROP);
        let min_read_count = if has_dropped { MIN_READ_COUNT_AFTER_DROP } else { MIN_READ_COUNT };
        if short.window.counts[Total::Reads] > min_read_count * idle_weight { short } else { long }
    }

    fn from_window(answers: &[(String, Option<Evidence>)], window_index: usize) -> Self {
        let nodes = Vec::from_iter(answers.iter().filter_map(|answer| answer.1.as_ref()));
        let find_minimum = |get_value: fn(&Evidence) -> Option<f64>| {
            nodes.iter().copied().filter_map(get_value).reduce(f64::min)
        };
        let mut window = Window::default();
        nodes.iter().for_each(|node| add_window(&mut window, &node.windows[window_index]));
        let unavailable =
            answers.iter().filter(|answer| !answer.1.as_ref().is_some_and(|node| node.is_serving));
        Self {
            half_life: HALF_LIVES[window_index],
            window,
            identities: merge_identities(&nodes, window_index),
            active_seconds: nodes.iter().filter_map(|node| node.active_seconds).fold(0.0, f64::max),
            idle_seconds: find_minimum(|node| node.idle_seconds),
            purge_seconds_ago: find_minimum(|node| node.purge_seconds_ago),
            member_count: answers.len(),
            unavailable_nodes: unavailable.map(|answer| answer.0.clone()).collect(),
            lost_members: merge_lost_members(&nodes),
            memory_bytes: nodes.iter().map(|node| node.memory_bytes).sum(),
            disk_bytes: nodes.iter().map(|node| node.disk_bytes).sum(),
            quota_bytes: nodes.iter().filter_map(|node| node.quota_bytes).min(),
            disk_quota_bytes: nodes.iter().filter_map(|node| node.disk_quota_bytes).min(),
            max_age_seconds: find_minimum(|node| node.max_age_seconds),
        }
    }

    pub fn count_requested_blocks(&self) -> f64 {
        let counts = &self.window.counts;
        counts[Total::LookupBlocks] + counts[Total::RestoreBlocks]
            - count_repeated_blocks(counts[Total::LookupHits], counts[Total::RestoreBlocks])
    }

    pub fn compute_hit_rate(&self) -> Option<f64> {
        let missed_count: f64 = Cause::ALL.map(|cause| self.window.counts[Count::Missed(cause)]).iter().sum();
        let requested_count = self.count_requested_blocks();
        (requested_count > 0.0).then(|| (1.0 - missed_count / requested_count).max(0.0))
    }

    /// Returns the missed blocks with `cause`. Those of failed lookups were reported as not found.
    pub fn count_missed_blocks(&self, cause: Cause) -> f64 {
        let counts = &self.window.counts;
        let failed_count: f64 = Cause::ALL.map(|cause| counts[Count::FailedLookups(cause)]).iter().sum();
        let moved_count = failed_count.min(counts[Count::Missed(Cause::NotFound)]);
        counts[Count::Missed(cause)]
            + match cause {
                Cause::NotFound => -moved_count,
                _ if failed_count > 0.0 => moved_count * counts[Count::FailedLookups(cause)] / failed_count,
                _ => 0.0,
            }
    }

    /// Nodes also count blocks that no client has reported as missed, such as those that an engine has itself.
    fn compute_removal_scale(&self) -> f64 {
        let miss_count: f64 = self.window.removals.iter().map(|counts| counts.misses).sum();
        if miss_count > 0.0 { (self.count_missed_blocks(Cause::NotFound) / miss_count).min(1.0) } else { 0.0 }
    }

    /// Returns the blocks that were not found because they had been removed for `cause`.
    pub fn count_removal_misses(&self, cause: RemovalCause) -> f64 {
        self.window.removals[cause as usize].misses * self.compute_removal_scale()
    }

    /// Returns what the hit rate would gain from each of [`GROWTH_FACTORS`] of the limit behind `cause`.
    pub fn list_gains(&self, cause: RemovalCause) -> [f64; GROWTH_FACTORS.len()] {
        let scale = self.compute_removal_scale() / self.count_requested_blocks().max(f64::MIN_POSITIVE);
        self.window.removals[cause as usize].avoidable_misses.map(|count| count * scale)
    }

    /// Returns the ranges in which at least one in a thousand reads ended.
    pub fn list_depths(&self) -> Vec<Depth> {
        let get_count = |bucket| self.window.counts[Count::Depth(bucket)];
        let total: f64 = (0..DEPTH_BUCKET_COUNT).map(get_count).sum();
        let depths = (0..DEPTH_BUCKET_COUNT).map(|bucket| Depth {
            first_block: (1 << bucket) / 2,
            last_block: (bucket + 1 < DEPTH_BUCKET_COUNT).then(|| (1 << bucket) - 1),
            share: get_count(bucket) / total,
        });
        depths.filter(|depth| depth.share >= 0.001).collect()
    }

    pub fn describe_traffic(&self) -> String {
        let Some(idle_seconds) = self.idle_seconds else { return "no report from any client".into() };
        format!(
            "prefix hit rate {} (weighted with a half-life of {}; last report {} ago)",
            self.compute_hit_rate().map_or("unknown".into(), |rate| format_percentage(rate, 1.0)),
            format_seconds(self.half_life.as_secs_f64()),
            format_seconds(idle_seconds),
        )
    }
}
