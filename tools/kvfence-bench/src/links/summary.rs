//! The medians of the runs of each workload and system.

use std::fmt;

use serde::Serialize;

use super::options::{LinksOptions, System};
use super::run::RunResult;
use super::step::{Step, find_bounds, find_disturbed_steps};
use super::timeline::FaultEffect;
use super::workload::Workload;

/// Returns the median, or `None` without values.
pub fn compute_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    Some((values.get(values.len() / 2)? + values[(values.len() - 1) / 2]) / 2.0)
}

/// The medians at one of `--loads`.
#[derive(Serialize)]
struct FixedLoad {
    load: f64,
    p50_ms: f64,
    p99_ms: f64,
    prefix_hit_rate: f64,
    /// The median over the seeds of p99 over the first system's.
    p99_ratio: f64,
    is_machine_limited: bool,
}

/// A step that failed although the same or a higher load passed in its run.
#[derive(Serialize)]
struct DisturbedStep<'a> {
    seed: u64,
    load: f64,
    failures: &'a [&'static str],
}

/// The medians of one workload and system.
#[derive(Serialize)]
pub struct Summary<'a> {
    pub workload: Workload,
    pub system: System,
    highest_load: Option<f64>,
    /// The median over the seeds of the highest load over the first system's.
    highest_load_ratio: Option<f64>,
    roofline: Option<f64>,
    /// Whether the machine limited the step at or above the highest load of any run.
    is_machine_limited: bool,
    disturbed_steps: Vec<DisturbedStep<'a>>,
    fixed_loads: Vec<FixedLoad>,
    #[serde(skip)]
    pub runs: Vec<&'a RunResult>,
    #[serde(skip)]
    is_reference: bool,
}

/// Returns one summary for each workload and system, in the order of the options.
pub fn summarize_runs<'a>(options: &LinksOptions, results: &'a [RunResult]) -> Vec<Summary<'a>> {
    let summarize = |workload, system| {
        let select_runs =
            |system| results.iter().filter(move |run| run.workload == workload && run.system == system);
        let runs: Vec<&RunResult> = select_runs(system).collect();
        let list_pairs = || runs.iter().zip(select_runs(options.systems[0]));
        let fixed_loads = options.loads.iter().enumerate().filter_map(|(index, &load)| {
            let get_median = |get_value: fn(&Step) -> f64| {
                compute_median(runs.iter().map(|run| get_value(&run.steps[index])))
            };
            let get_p99 = |run: &RunResult| run.steps[index].figures.restore_ms.p99;
            Some(FixedLoad {
                load,
                p50_ms: get_median(|step| step.figures.restore_ms.p50)?,
                p99_ms: get_median(|step| step.figures.restore_ms.p99)?,
                prefix_hit_rate: get_median(|step| step.figures.prefix_hit_rate)?,
                p99_ratio: compute_median(
                    list_pairs().map(|(run, reference)| get_p99(run) / get_p99(reference)),
                )?,
                is_machine_limited: runs.iter().any(|run| run.steps[index].is_machine_limited),
            })
        });
        let ratios =
            list_pairs().filter_map(|(run, reference)| Some(run.highest_load? / reference.highest_load?));
        let mut bounds = runs.iter().flat_map(|run| <[_; 2]>::from(find_bounds(&run.steps))).flatten();
        let disturbed_steps = runs.iter().flat_map(|&RunResult { seed, steps, .. }| {
            find_disturbed_steps(steps).map(|step| DisturbedStep {
                seed: *seed,
                load: step.load,
                failures: &step.failures,
            })
        });
        Summary {
            workload,
            system,
            highest_load: compute_median(runs.iter().filter_map(|run| run.highest_load)),
            highest_load_ratio: compute_median(ratios.filter(|ratio| ratio.is_finite())),
            roofline: compute_median(runs.iter().flat_map(|run| &run.steps).map(|step| step.roofline)),
            is_machine_limited: bounds.any(|step| step.is_machine_limited),
            disturbed_steps: disturbed_steps.collect(),
            fixed_loads: fixed_loads.collect(),
            is_reference: system == options.systems[0],
            runs,
        }
    };
    let pairs = options
        .workload
        .iter()
        .flat_map(|&workload| options.systems.iter().map(move |&system| (workload, system)));
    pairs.map(|(workload, system)| summarize(workload, system)).collect()
}

impl Summary<'_> {
    fn format_highest_load(&self, highest_load: f64) -> String {
        let mut text = format!("highest {highest_load:.2}x");
        if self.runs.len() > 1 {
            let loads: Vec<_> = self
                .runs
                .iter()
                .filter_map(|run| run.highest_load)
                .map(|load| format!("{load:.2}"))
                .collect();
            text += &format!(" [{}]", loads.join(" "));
        }
        if let Some(ratio) = self.highest_load_ratio.filter(|_| !self.is_reference) {
            text += &format!(" ratio {ratio:.2}");
        }
        let steps: Vec<&Step> = self.runs.iter().filter_map(|run| find_bounds(&run.steps).0).collect();
        let get_median =
            |get_value: fn(&Step) -> f64| compute_median(steps.iter().copied().map(get_value)).unwrap_or(0.0);
        let mut failures: Vec<&str> = self
            .runs
            .iter()
            .filter_map(|run| find_bounds(&run.steps).1)
            .flat_map(|step| step.failures.clone())
            .collect();
        failures.sort_unstable();
        failures.dedup();
        text + &format!(
            " (link {:.2} cached {:.2} warm {:.0}s CPU {:.2}, then {}{})",
            get_median(|step| step.utilization.busiest_link_use),
            get_median(|step| step.figures.host_cache_share),
            get_median(|step| step.warm_seconds),
            get_median(|step| step.utilization.cpu_use),
            failures.join("+"),
            if self.is_machine_limited { ", MACHINE-LIMITED" } else { "" },
        )
    }

    fn format_phases(&self) -> impl Iterator<Item = String> {
        let timelines: Vec<_> = self.runs.iter().filter_map(|run| run.timeline.as_ref()).collect();
        (0..timelines.iter().map(|timeline| timeline.phases.len()).min().unwrap_or(0)).map(move |index| {
            let phases = || timelines.iter().map(|timeline| &timeline.phases[index]);
            format!(
                "{}: p99 {:.0} max {:.0} hit {:.3} goodput {:.0}/s",
                timelines[0].phases[index].name,
                compute_median(phases().map(|phase| phase.figures.restore_ms.p99)).unwrap_or(0.0),
                compute_median(phases().map(|phase| phase.max_restore_ms)).unwrap_or(0.0),
                compute_median(phases().map(|phase| phase.figures.prefix_hit_rate)).unwrap_or(0.0),
                compute_median(phases().map(|phase| phase.figures.hits_per_second)).unwrap_or(0.0),
            )
        })
    }

    fn format_faults(&self) -> impl Iterator<Item = String> {
        let timelines: Vec<_> = self.runs.iter().filter_map(|run| run.timeline.as_ref()).collect();
        (0..timelines.first().map_or(0, |timeline| timeline.faults.len())).filter_map(move |index| {
            let get_median = |get_value: fn(&FaultEffect) -> Option<f64>| {
                compute_median(timelines.iter().filter_map(|timeline| get_value(&timeline.faults[index])))
            };
            let recomputation = get_median(|fault| fault.recomputation_seconds).map(|seconds| {
                let is_complete = timelines.iter().all(|timeline| timeline.faults[index].is_complete);
                format!(" recomputation {seconds:.0} s{}", if is_complete { "" } else { " (INCOMPLETE)" })
            });
            let pace = get_median(|fault| compute_median(fault.injection.restart_seconds.iter().copied()))
                .map(|seconds| format!(" {seconds:.1} s a node"));
            let figures: String = recomputation.into_iter().chain(pace).collect();
            (!figures.is_empty()).then(|| format!("{}:{figures}", timelines[0].faults[index].injection.name))
        })
    }
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parts = Vec::from_iter(self.highest_load.map(|load| self.format_highest_load(load)));
        parts.extend(self.disturbed_steps.iter().map(|DisturbedStep { seed, load, failures }| {
            format!("DISTURBED: seed {seed} failed {} at {load:.2}x", failures.join("+"))
        }));
        parts.extend(self.roofline.filter(|_| self.is_reference).map(|load| format!("roofline {load:.2}x")));
        for FixedLoad { load, p50_ms, p99_ms, prefix_hit_rate, p99_ratio, is_machine_limited } in
            &self.fixed_loads
        {
            let ratio = if self.is_reference { String::new() } else { format!(" ({p99_ratio:.2})") };
            let remark = if *is_machine_limited { " MACHINE-LIMITED" } else { "" };
            parts.push(format!(
                "{load}x: p50 {p50_ms:.0} p99 {p99_ms:.0}{ratio} hit {prefix_hit_rate:.3}{remark}"
            ));
        }
        let idle_restores = || self.runs.iter().filter_map(|run| run.idle.as_ref());
        if let Some((first, p50)) = idle_restores()
            .next()
            .zip(compute_median(idle_restores().map(|idle| idle.figures.restore_ms.p50)))
        {
            let hit_rate = idle_restores().map(|idle| idle.figures.prefix_hit_rate).fold(1.0, f64::min);
            parts.push(format!("idle: p50 {p50:.1} (link {:.1}) hit {hit_rate:.3}", first.link_ms));
        }
        parts.extend(self.format_phases().chain(self.format_faults()));
        if self
            .runs
            .iter()
            .filter_map(|run| run.timeline.as_ref())
            .any(|timeline| timeline.is_machine_limited)
        {
            parts.push("timeline MACHINE-LIMITED".to_owned());
        }
        write!(formatter, "{} {}: {}", self.workload, self.system.get_name(), parts.join("; "))
    }
}
