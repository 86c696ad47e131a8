//! The result of one load, and the search for the highest load.

use std::fmt;

use kvfence_replay::{Counts, Percentiles, Report};
use serde::Serialize;

pub const MAX_P99_MS: f64 = 250.0;
const MIN_SUCCESS_RATE: f64 = 0.99;
/// The LRU model stores blocks instantly and evicts whole segments, so a system may be this far below it.
const HIT_RATE_TOLERANCE: f64 = 0.015;
/// Two standard deviations of the difference for one request, if two caches each miss another 2% of them.
const HIT_RATE_SAMPLING_ERROR: f64 = 0.4;
const MAX_CPU_USE: f64 = 0.85;
const MAX_DISPATCH_DELAY_MS: f64 = 25.0;
/// The search ends when a load that failed is at most this factor above one that passed.
const SEARCH_RESOLUTION: f64 = 1.05;
const MIN_LOAD: f64 = 0.1;
const MAX_LOAD: f64 = 100.0;

/// The figures of the requests of some period.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    pub requests: u64,
    pub restore_ms: Percentiles,
    /// From the scheduled arrival until all blocks are restored or computed.
    pub ready_ms: Percentiles,
    /// The compute time of the blocks behind the prefixes.
    pub compute_seconds: f64,
    pub prefix_hit_rate: f64,
    /// Restores that were not cut short by a timeout, a refusal or a failure, over all restores.
    pub complete_restore_rate: f64,
    /// Restores that took longer than 50 ms plus 1 ms for each block of their prefix, over all restores.
    pub slow_restore_rate: f64,
    pub write_success_rate: f64,
    pub host_cache_share: f64,
    /// Prefix blocks per second: the goodput.
    pub hits_per_second: f64,
}

impl Figures {
    pub fn new(counts: &Counts, seconds: f64) -> Self {
        Self {
            requests: counts.requests,
            restore_ms: counts.restore_latency.compute_percentiles(),
            ready_ms: counts.ready_latency.compute_percentiles(),
            compute_seconds: counts.compute_time.as_secs_f64(),
            prefix_hit_rate: counts.compute_prefix_hit_rate(),
            complete_restore_rate: 1.0 - counts.truncated_restores as f64 / counts.requests.max(1) as f64,
            slow_restore_rate: counts.compute_slow_restore_rate(),
            write_success_rate: counts.compute_write_success_rate(),
            host_cache_share: counts.compute_host_cache_share(),
            hits_per_second: counts.prefix_blocks as f64 / seconds,
        }
    }
}

/// What the links and the machine did during a step. Each use is a fraction of the capacity.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Utilization {
    pub busiest_link: String,
    pub busiest_link_use: f64,
    /// The mean over the sending directions of the nodes' links.
    pub mean_node_link_use: f64,
    pub cpu_use: f64,
}

/// The result of one load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Step {
    /// A multiple of the peak.
    pub load: f64,
    /// Whether each restore has a latency bound by its length, in place of [`MAX_P99_MS`].
    pub has_long_prompts: bool,
    /// The traffic that the host caches had seen before, as seconds at the peak.
    pub warm_seconds: f64,
    #[serde(flatten)]
    pub figures: Figures,
    /// The prefix hit rate of the same requests in an LRU cache of the nodes' capacity.
    pub lru_hit_rate: f64,
    /// The load that fills the links if they are perfectly balanced and hosts cache nothing.
    pub roofline: f64,
    #[serde(flatten)]
    pub utilization: Utilization,
    pub dispatch_delay_p99_ms: f64,
    /// The criteria of the highest load that the step missed.
    pub failures: Vec<&'static str>,
    /// Whether the machine's CPUs delayed the requests, so that the step says little about links.
    pub is_machine_limited: bool,
    /// The complete report of the load generator, in the sizes of the testbed.
    pub report: Option<Report>,
}

/// Whether the machine's CPUs delayed the requests.
pub fn is_machine_limited(cpu_use: f64, dispatch_delay_p99_ms: f64) -> bool {
    cpu_use > MAX_CPU_USE || dispatch_delay_p99_ms > MAX_DISPATCH_DELAY_MS
}

impl Step {
    /// Sets `failures` and `is_machine_limited` from the other fields.
    pub fn apply_criteria(mut self) -> Self {
        let tolerance = HIT_RATE_TOLERANCE + HIT_RATE_SAMPLING_ERROR / (self.figures.requests as f64).sqrt();
        let is_fast = match self.has_long_prompts {
            true => self.figures.slow_restore_rate <= 1.0 - MIN_SUCCESS_RATE,
            false => self.figures.restore_ms.p99 < MAX_P99_MS,
        };
        let criteria = [
            ("p99", is_fast),
            ("truncated", self.figures.complete_restore_rate >= MIN_SUCCESS_RATE),
            ("hit-rate", self.figures.prefix_hit_rate >= self.lru_hit_rate - tolerance),
            ("writes", self.figures.write_success_rate >= MIN_SUCCESS_RATE),
        ];
        self.failures = criteria.into_iter().filter(|(_, is_met)| !is_met).map(|(name, _)| name).collect();
        self.is_machine_limited = is_machine_limited(self.utilization.cpu_use, self.dispatch_delay_p99_ms);
        self
    }
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { figures, utilization, .. } = self;
        write!(
            formatter,
            "{:.2}x p50 {:.0} p99 {:.0} ms, hit {:.3} (LRU {:.3}), cached {:.2}, writes {:.3}, {} {:.2} (mean {:.2}), CPU {:.2}",
            self.load,
            figures.restore_ms.p50,
            figures.restore_ms.p99,
            figures.prefix_hit_rate,
            self.lru_hit_rate,
            figures.host_cache_share,
            figures.write_success_rate,
            utilization.busiest_link,
            utilization.busiest_link_use,
            utilization.mean_node_link_use,
            utilization.cpu_use,
        )?;
        if self.has_long_prompts {
            write!(formatter, ", slow {:.4}", figures.slow_restore_rate)?;
        }
        if !self.failures.is_empty() {
            write!(formatter, ", FAILS {}", self.failures.join("+"))?;
        }
        formatter.write_str(if self.is_machine_limited { ", MACHINE-LIMITED" } else { "" })
    }
}

/// Returns the step with the highest load that passed, and the next higher step, which failed.
pub fn find_bounds(steps: &[Step]) -> (Option<&Step>, Option<&Step>) {
    let compare_loads = |first: &&Step, second: &&Step| first.load.total_cmp(&second.load);
    let lower = steps.iter().filter(|step| step.failures.is_empty()).max_by(compare_loads);
    (
        lower,
        steps.iter().filter(|step| lower.is_none_or(|lower| step.load > lower.load)).min_by(compare_loads),
    )
}

/// Returns the steps that failed although the same or a higher load passed, so that the load was not their cause.
pub fn find_disturbed_steps(steps: &[Step]) -> impl Iterator<Item = &Step> {
    let highest_load = find_bounds(steps).0.map_or(0.0, |step| step.load);
    steps.iter().filter(move |step| !step.failures.is_empty() && step.load <= highest_load)
}

/// Returns the next load of the search, or `None` at its end.
pub fn choose_next_load(steps: &[Step]) -> Option<f64> {
    // A system usually fails just before its busiest link or the machine is full.
    let estimate_limit = |Step { load, utilization, .. }: &Step| {
        load * 0.95 / utilization.busiest_link_use.max(utilization.cpu_use).max(0.2)
    };
    let min_factor = SEARCH_RESOLUTION * SEARCH_RESOLUTION;
    let load = match find_bounds(steps) {
        (None, None) => 1.0,
        (None, Some(upper)) => upper.load / 2.0,
        (Some(lower), None) => estimate_limit(lower).max(lower.load * min_factor),
        (Some(lower), Some(upper)) if upper.load / lower.load <= SEARCH_RESOLUTION + 1e-6 => {
            // The upper bound may be from a stall of the machine, so the last step must fail too. Repeating the same
            // load would raise the result to the better of two attempts.
            steps.last().filter(|step| step.failures.is_empty())?;
            upper.load * SEARCH_RESOLUTION
        }
        (Some(lower), Some(upper)) => {
            let middle = (lower.load * upper.load).sqrt();
            let is_near_limit = upper.figures.restore_ms.p99 < 2.0 * MAX_P99_MS && upper.failures == ["p99"];
            if is_near_limit { middle.max(upper.load / min_factor) } else { middle }
        }
    };
    (MIN_LOAD..=MAX_LOAD).contains(&load).then_some(load)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_step(load: f64, p99: f64, link_use: f64) -> Step {
        let restore_ms = Percentiles { p99, ..Percentiles::default() };
        let figures = Figures {
            requests: 1000,
            restore_ms,
            complete_restore_rate: 1.0,
            write_success_rate: 1.0,
            ..Figures::default()
        };
        let utilization = Utilization { busiest_link_use: link_use.min(1.0), ..Utilization::default() };
        Step { load, figures, utilization, ..Step::default() }.apply_criteria()
    }

    /// Returns the steps of a search that must find `limit`. Those at `stalled_indexes` fail at any load.
    fn run_search(limit: f64, full_load: f64, stalled_indexes: &[usize]) -> Vec<Step> {
        let mut steps = Vec::new();
        while let Some(load) = choose_next_load(&steps) {
            let factor = if stalled_indexes.contains(&steps.len()) { 4.0 } else { (load / limit).powi(4) };
            steps.push(create_step(load, MAX_P99_MS * factor, load / full_load));
        }
        let highest_load = find_bounds(&steps).0.unwrap().load;
        assert!(
            (limit / SEARCH_RESOLUTION - 1e-3..limit).contains(&highest_load),
            "{highest_load} of {limit}"
        );
        steps
    }

    #[test]
    fn the_search_ends_within_its_resolution_wherever_the_links_fill() {
        for (limit, full_load) in [(0.3, 0.35), (2.0, 2.1), (2.0, 9.0), (7.0, 3.0), (18.0, 20.0)] {
            assert_eq!(find_disturbed_steps(&run_search(limit, full_load, &[])).count(), 0);
        }
    }

    #[test]
    fn the_search_continues_above_stalled_steps_and_reports_them() {
        for stalled_indexes in [&[0][..], &[0, 1], &[0, 3]] {
            let steps = run_search(4.0, 9.0, stalled_indexes);
            let expected = stalled_indexes.iter().map(|&index| steps[index].load);
            assert!(find_disturbed_steps(&steps).map(|step| step.load).eq(expected), "{stalled_indexes:?}");
        }
    }

    #[test]
    fn fast_misses_and_refused_writes_fail_a_step() {
        let passed = create_step(1.0, 10.0, 0.5);
        assert!(passed.failures.is_empty() && !passed.is_machine_limited);
        let figures = Figures {
            complete_restore_rate: 0.98,
            write_success_rate: 0.98,
            prefix_hit_rate: 0.8,
            ..passed.figures.clone()
        };
        let failed =
            Step { figures, lru_hit_rate: 0.85, dispatch_delay_p99_ms: 40.0, ..passed }.apply_criteria();
        assert_eq!(failed.failures, ["truncated", "hit-rate", "writes"]);
        assert!(failed.is_machine_limited);
    }
}
