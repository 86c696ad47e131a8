//! The results of a comparison and their ratios.

use std::collections::BTreeMap;
use std::fmt;

use kvfence_replay::cpu::count_cores;
use kvfence_replay::{Percentiles, Report};
use serde::Serialize;

use super::{CompareOptions, System};

/// A closed-loop result.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Throughput {
    pub gb_per_second: f64,
    /// The prefix hit rate of reads, or the committed share of writes.
    pub success_rate: f64,
    pub server_cpu_seconds_per_gb: f64,
    pub client_cpu_seconds_per_gb: f64,
}

/// An open-loop result. Load is the size of the requested blocks, hit or not.
#[derive(Clone, Debug, Serialize)]
pub struct LoadPoint {
    /// The load that arrived.
    pub offered_gb_per_second: f64,
    /// The same bytes over the time until the last restore returned, so a backlog lowers it.
    pub load_gb_per_second: f64,
    /// Whether p99 stayed under 250 ms and, for kvfence, 99% of the writes succeeded.
    pub is_sustained: bool,
    pub report: Report,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SystemResults {
    pub version: String,
    pub wrong_hits: u64,
    pub idle_ms: Option<Percentiles>,
    pub python_idle_ms: Option<Percentiles>,
    pub read: Option<Throughput>,
    pub write: Option<Throughput>,
    pub fixed_load: Option<LoadPoint>,
    pub max_load_gb_per_second: Option<f64>,
    pub curve: Vec<LoadPoint>,
    /// Failures of single measures, after which the other measures still ran.
    pub errors: Vec<String>,
}

impl SystemResults {
    pub fn add_error(&mut self, system_name: &str, error: &anyhow::Error) {
        eprintln!("{system_name}: a measure failed: {error:#}");
        self.errors.push(format!("{error:#}"));
    }
}

/// kvfence's value of a measure over another system's.
#[derive(Debug, Serialize)]
struct Ratio {
    measure: &'static str,
    reference: System,
    ratio: f64,
}

/// The output of `compare`.
#[derive(Serialize)]
pub struct Comparison {
    options: CompareOptions,
    core_count: usize,
    is_network_isolated: bool,
    pub systems: BTreeMap<System, SystemResults>,
    pub skipped: BTreeMap<System, String>,
    pub failed: BTreeMap<System, String>,
    ratios: Vec<Ratio>,
}

#[derive(Clone, Copy)]
enum Better {
    Lower,
    Higher,
}

type GetValue = fn(&SystemResults) -> Option<f64>;

const GET_MAX_LOAD: GetValue = |results| results.max_load_gb_per_second;

/// The rows of the table.
const MEASURES: [(&str, Better, GetValue); 16] = [
    ("idle restore p50, ms", Better::Lower, |results| Some(results.idle_ms?.p50)),
    ("idle restore p99, ms", Better::Lower, |results| Some(results.idle_ms?.p99)),
    ("Python idle restore p50, ms", Better::Lower, |results| Some(results.python_idle_ms?.p50)),
    ("Python idle restore p99, ms", Better::Lower, |results| Some(results.python_idle_ms?.p99)),
    ("fixed load p50, ms", Better::Lower, |results| Some(results.fixed_load.as_ref()?.report.restore_ms.p50)),
    ("fixed load p99, ms", Better::Lower, |results| Some(results.fixed_load.as_ref()?.report.restore_ms.p99)),
    ("fixed load prefix hit rate", Better::Higher, |results| {
        Some(results.fixed_load.as_ref()?.report.prefix_hit_rate)
    }),
    ("highest load, GB/s", Better::Higher, GET_MAX_LOAD),
    ("read, GB/s", Better::Higher, |results| Some(results.read?.gb_per_second)),
    ("read prefix hit rate", Better::Higher, |results| Some(results.read?.success_rate)),
    ("read server CPU-s/GB", Better::Lower, |results| Some(results.read?.server_cpu_seconds_per_gb)),
    ("read client CPU-s/GB", Better::Lower, |results| Some(results.read?.client_cpu_seconds_per_gb)),
    ("write, GB/s", Better::Higher, |results| Some(results.write?.gb_per_second)),
    ("write success rate", Better::Higher, |results| Some(results.write?.success_rate)),
    ("write server CPU-s/GB", Better::Lower, |results| Some(results.write?.server_cpu_seconds_per_gb)),
    ("write client CPU-s/GB", Better::Lower, |results| Some(results.write?.client_cpu_seconds_per_gb)),
];

impl Comparison {
    pub fn new(options: &CompareOptions, is_network_isolated: bool) -> Self {
        Self {
            options: options.clone(),
            core_count: count_cores(),
            is_network_isolated,
            systems: BTreeMap::new(),
            skipped: BTreeMap::new(),
            failed: BTreeMap::new(),
            ratios: Vec::new(),
        }
    }

    pub fn is_correct(&self) -> bool {
        self.failed.is_empty()
            && self.systems.values().all(|results| results.wrong_hits == 0 && results.errors.is_empty())
    }

    /// Returns the peer with the highest sustained load, and that load.
    pub fn find_best_peer(&self) -> Option<(System, f64)> {
        self.find_best_value(Better::Higher, GET_MAX_LOAD)
    }

    fn find_best_value(&self, better: Better, get_value: GetValue) -> Option<(System, f64)> {
        let peers = self.systems.range(..System::Kvfence);
        let values = peers.filter_map(|(&system, results)| Some((system, get_value(results)?)));
        values.max_by(|first, second| match better {
            Better::Higher => first.1.total_cmp(&second.1),
            Better::Lower => second.1.total_cmp(&first.1),
        })
    }

    /// Divides each kvfence value by the best peer's, and adds the ratios between different measures.
    pub fn compute_ratios(&mut self) {
        let Some(kvfence) = self.systems.get(&System::Kvfence) else { return };
        let compute_ratio = |measure, value: Option<f64>, reference: Option<(System, f64)>| {
            let (reference, reference_value) = reference?;
            Some(Ratio { measure, reference, ratio: value? / reference_value })
        };
        let get_own = |system, get_value: GetValue| Some((system, get_value(self.systems.get(&system)?)?));
        let [idle_p50, idle_p99, python_p50, python_p99] = [0, 1, 2, 3].map(|index| MEASURES[index].2);
        let roofline = get_own(System::Roofline, |results| Some(results.read?.gb_per_second));
        let cross_ratios = [
            compute_ratio("highest load over raw TCP", kvfence.max_load_gb_per_second, roofline),
            compute_ratio("read over raw TCP", kvfence.read.map(|read| read.gb_per_second), roofline),
            compute_ratio(
                "Python idle p50 over any client's",
                python_p50(kvfence),
                self.find_best_value(Better::Lower, idle_p50),
            ),
            compute_ratio(
                "Python idle p99 over any client's",
                python_p99(kvfence),
                self.find_best_value(Better::Lower, idle_p99),
            ),
            compute_ratio(
                "Python idle p50 over Rust's",
                python_p50(kvfence),
                get_own(System::Kvfence, idle_p50),
            ),
        ];
        let peer_ratios = MEASURES.map(|(measure, better, get_value)| {
            compute_ratio(measure, get_value(kvfence), self.find_best_value(better, get_value))
        });
        self.ratios = peer_ratios.into_iter().chain(cross_ratios).flatten().collect();
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_ratio = |ratio: &Ratio| format!("  {:.2}x {}", ratio.ratio, ratio.reference.get_name());
        let format_cells = |format_cell: &dyn Fn(System, &SystemResults) -> String| -> String {
            self.systems
                .iter()
                .map(|(&system, results)| format!("{:>11}", format_cell(system, results)))
                .collect()
        };
        writeln!(formatter, "{:<34}{}", "", format_cells(&|system, _| system.get_name()))?;
        writeln!(
            formatter,
            "{:<34}{}",
            "wrong hits",
            format_cells(&|_, results| results.wrong_hits.to_string())
        )?;
        for (measure, _, get_value) in MEASURES {
            if self.systems.values().any(|results| get_value(results).is_some()) {
                let cells = format_cells(&|_, results| {
                    get_value(results).map_or("-".into(), |value| format!("{value:.3}"))
                });
                let ratio = self.ratios.iter().find(|ratio| ratio.measure == measure).map(format_ratio);
                writeln!(formatter, "{measure:<34}{cells}{}", ratio.unwrap_or_default())?;
            }
        }
        for ratio in self.ratios.iter().filter(|ratio| MEASURES.iter().all(|row| row.0 != ratio.measure)) {
            writeln!(
                formatter,
                "{:<34}{}{}",
                ratio.measure,
                format_cells(&|_, _| String::new()),
                format_ratio(ratio)
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Throughput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.1} GB/s, success rate {:.3}, CPU-s/GB: servers {:.3}, clients {:.3}",
            self.gb_per_second,
            self.success_rate,
            self.server_cpu_seconds_per_gb,
            self.client_cpu_seconds_per_gb
        )
    }
}

impl fmt::Display for LoadPoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "at {:.1} GB/s: {}, prefix hit rate {:.3}, write success rate {:.3}",
            self.offered_gb_per_second,
            self.report.restore_ms,
            self.report.prefix_hit_rate,
            self.report.write_success_rate
        )
    }
}
