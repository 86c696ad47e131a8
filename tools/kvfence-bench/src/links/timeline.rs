//! The figures of a run with faults: for each second, each phase and each fault.

use std::ops::Range;
use std::time::Duration;

use kvfence_replay::{Counts, Statistics};
use serde::Serialize;

use super::injection::Injection;
use super::step::{Figures, is_machine_limited};

/// The time that a system gets to react to the start or the end of a fault.
const REACTION_SECONDS: usize = 2;
/// The recomputation of a fault counts until this long after its last event.
const RECOVERY_SECONDS: usize = 240;

/// The time between two changes of the faults.
#[derive(Serialize)]
pub struct Phase {
    /// `start`, a fault's name, or `after` and a fault's name.
    pub name: String,
    pub start_seconds: usize,
    /// The longest restore of the whole phase.
    pub max_restore_ms: f64,
    /// Leaves out the first two seconds, unless the phase has no more.
    #[serde(flatten)]
    pub figures: Figures,
    pub first_10s: Figures,
    /// `None` if the phase is shorter.
    pub from_5s: Option<Figures>,
    pub from_30s: Option<Figures>,
    /// The lowest prefix hit rate of any consecutive seconds; `None` if the phase is shorter.
    pub min_hit_rate_2s: Option<f64>,
    pub min_hit_rate_5s: Option<f64>,
}

/// The cost of one fault.
#[derive(Serialize)]
pub struct FaultEffect {
    #[serde(flatten)]
    pub injection: Injection,
    /// From the fault's start until 240 s after its last event, the next fault or the end of the run.
    pub counted_seconds: Range<usize>,
    /// Whether `counted_seconds` lasts until 240 s after the last event.
    pub is_complete: bool,
    /// The compute time in `counted_seconds` beyond that of the reference run; `None` without that run.
    pub recomputation_seconds: Option<f64>,
    /// The requests from the fault's start to its last event, or to its end if that is later.
    pub during: Figures,
}

#[derive(Serialize)]
pub struct Timeline {
    /// The requests that arrived in each second.
    pub seconds: Vec<Figures>,
    pub phases: Vec<Phase>,
    pub faults: Vec<FaultEffect>,
    /// The use of the machine's CPUs in each second.
    pub cpu_use: Vec<f64>,
    pub dispatch_delay_p99_ms: f64,
    pub max_buffer_wait_ms: f64,
    /// A change of the ring can exhaust the CPUs briefly, so the busiest second counts.
    pub is_machine_limited: bool,
    /// The same requests without the faults.
    pub reference: Option<Box<Timeline>>,
}

fn summarize_seconds(seconds: &[Counts]) -> Figures {
    let mut total = Counts::default();
    seconds.iter().for_each(|counts| total.merge(counts));
    Figures::new(&total, seconds.len() as f64)
}

impl Phase {
    fn new(name: String, start_seconds: usize, seconds: &[Counts]) -> Self {
        let summarize_from =
            |start| seconds.get(start..).filter(|rest| !rest.is_empty()).map(summarize_seconds);
        let find_min_hit_rate = |length| {
            let windows =
                seconds.windows(length).map(summarize_seconds).filter(|figures| figures.requests > 0);
            windows.map(|figures| figures.prefix_hit_rate).reduce(f64::min)
        };
        let whole = summarize_seconds(seconds);
        Self {
            name,
            start_seconds,
            max_restore_ms: whole.restore_ms.max,
            figures: summarize_from(REACTION_SECONDS).unwrap_or(whole),
            first_10s: summarize_seconds(&seconds[..seconds.len().min(10)]),
            from_5s: summarize_from(5),
            from_30s: summarize_from(30),
            min_hit_rate_2s: find_min_hit_rate(2),
            min_hit_rate_5s: find_min_hit_rate(5),
        }
    }
}

impl FaultEffect {
    /// `fault_starts` has the start of every fault.
    fn new(injection: Injection, fault_starts: &[usize], seconds: &[Counts]) -> Self {
        let start = injection.start_seconds as usize;
        let last_event = injection.last_event_seconds.map_or(seconds.len(), |time| time as usize);
        let complete_end = last_event + RECOVERY_SECONDS;
        let later_starts = fault_starts.iter().copied().filter(|&other| other > start);
        let end = later_starts.fold(complete_end.min(seconds.len()), usize::min);
        let active_end = (last_event + 1).max(injection.end_seconds.unwrap_or(0) as usize).min(seconds.len());
        Self {
            injection,
            counted_seconds: start..end,
            is_complete: end == complete_end,
            recomputation_seconds: None,
            during: summarize_seconds(&seconds[start..active_end]),
        }
    }
}

impl Timeline {
    pub fn new(
        statistics: Statistics,
        duration: Duration,
        injections: Vec<Injection>,
        cpu_use: Vec<f64>,
    ) -> Self {
        let (report, mut seconds) = (statistics.build_report(), statistics.timeline);
        seconds.resize_with(duration.as_secs() as usize, Counts::default);
        let mut boundaries = vec![(0, "start".to_owned())];
        for Injection { name, end_seconds, .. } in &injections {
            boundaries
                .extend(end_seconds.map(|end| (seconds.len().min(end as usize), format!("after {name}"))));
        }
        let fault_starts =
            Vec::from_iter(injections.iter().map(|injection| injection.start_seconds as usize));
        boundaries
            .extend(fault_starts.iter().zip(&injections).map(|(&start, fault)| (start, fault.name.clone())));
        boundaries.push((seconds.len(), String::new()));
        boundaries.sort_by_key(|&(second, _)| second);
        let phases = boundaries.windows(2).filter(|pair| pair[0].0 < pair[1].0);
        let phases =
            phases.map(|pair| Phase::new(pair[0].1.clone(), pair[0].0, &seconds[pair[0].0..pair[1].0]));
        let faults =
            injections.into_iter().map(|injection| FaultEffect::new(injection, &fault_starts, &seconds));
        Self {
            phases: phases.collect(),
            faults: faults.collect(),
            seconds: seconds.chunks(1).map(summarize_seconds).collect(),
            dispatch_delay_p99_ms: report.dispatch_delay_ms.p99,
            max_buffer_wait_ms: report.buffer_wait_ms.max,
            is_machine_limited: is_machine_limited(
                cpu_use.iter().copied().fold(0.0, f64::max),
                report.dispatch_delay_ms.p99,
            ),
            cpu_use,
            reference: None,
        }
    }

    /// Sets the recomputation of each fault from `reference`, which had the same requests and no fault.
    pub fn add_reference(&mut self, reference: Self) {
        for fault in &mut self.faults {
            let differences = fault.counted_seconds.clone().map(|second| {
                self.seconds[second].compute_seconds - reference.seconds[second].compute_seconds
            });
            fault.recomputation_seconds = Some(differences.sum());
        }
        self.is_machine_limited |= reference.is_machine_limited;
        self.reference = Some(Box::new(reference));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `periods` is a start and a last event. Each second has `compute_seconds`.
    fn create_timeline(periods: &[(u64, u64)], compute_seconds: u64) -> Timeline {
        let injections = periods.iter().map(|&(start_seconds, end_seconds)| Injection {
            name: "pause".to_owned(),
            start_seconds,
            end_seconds: Some(end_seconds),
            last_event_seconds: Some(end_seconds as f64 + 0.01),
            restart_seconds: Vec::new(),
        });
        let mut statistics = Statistics::default();
        let counts = Counts { compute_time: Duration::from_secs(compute_seconds), ..Counts::default() };
        statistics.timeline = vec![counts; 600];
        Timeline::new(statistics, Duration::from_secs(600), injections.collect(), Vec::new())
    }

    #[test]
    fn recomputation_counts_until_240_s_after_the_last_event_or_is_marked_incomplete() {
        let mut timeline = create_timeline(&[(10, 30), (300, 310), (400, 410)], 5);
        timeline.add_reference(create_timeline(&[], 3));
        let effects = timeline.faults.iter().map(|fault| (fault.recomputation_seconds, fault.is_complete));
        assert_eq!(
            Vec::from_iter(effects),
            [(Some(520.0), true), (Some(200.0), false), (Some(400.0), false)]
        );
    }
}
