//! Load with faults on real processes, a recorded history, and a check of that history.
//!
//! A scenario (`scenarios`) injects faults into a [`testbed`] through a `harness`, while `load`
//! processes write their [`history`]. The `checker` then reads only those files.

#![allow(missing_docs, reason = "the modules are public only for this package's integration tests")]

mod auditor;
mod checker;
pub mod content;
mod harness;
pub mod history;
mod host_cache;
mod load;
mod load_only;
mod observer;
mod overrun;
pub mod procfs;
pub mod proxy;
pub mod raw_client;
mod scenarios;
pub mod testbed;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::builder::{PossibleValue, PossibleValuesParser, RangedU64ValueParser};
use serde_json::json;

use self::checker::{Report, check_history};
use self::harness::{Harness, Settings};
use self::load_only::{LoadOptions, run_load};
pub use self::scenarios::{SCENARIOS, Scenario};

/// Processes on one machine derive their times from the same clock.
const LOCAL_CLOCK_SKEW: Duration = Duration::from_micros(100);
const SEEDS_HELP: &str =
    "Only record a history of load on this cluster; the rings of these nodes are observed";

#[derive(Debug, clap::Args)]
#[command(mut_arg("seeds", |seeds| seeds.required(false).env(None).requires("output_directory").help(SEEDS_HELP)))]
pub struct FaultsOptions {
    /// Scenario to run; repeat the flag for several [default: all but soak]
    #[arg(long, value_name = "NAME", conflicts_with_all = ["seeds", "check"])]
    #[arg(value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|scenario| PossibleValue::new(scenario.name).help(scenario.summary))))]
    scenario: Vec<String>,
    /// Determines the tokens and the random faults, but not the timing
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Use a member timeout of 2 s instead of 6 s, and fewer rounds
    #[arg(long)]
    short: bool,
    /// Use a three-member etcd instead of the embedded coordinator
    #[arg(long)]
    etcd: bool,
    /// Length of the soak scenario and of a load-only run
    #[arg(long, default_value = "60s", value_parser = kvfence_node::parse_duration)]
    duration: Duration,
    /// Block size of the load
    #[arg(long, default_value = "2KiB", value_name = "SIZE")]
    block_bytes: ByteSize,
    /// Number of threads of a load process, each with one call at a time
    #[arg(long, default_value_t = 4)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=1024))]
    threads: usize,
    /// Most requests a second of each load thread
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    request_rate: u32,
    /// Keep histories and logs here [default: a temporary directory, kept after a failure]
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// Print each report as one line of JSON
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    load: LoadOptions,

    /// Only check the history files at or below these paths, which belong to one run
    #[arg(long, value_name = "PATH", num_args = 1.., conflicts_with = "seeds", help_heading = "Check only")]
    check: Vec<PathBuf>,
    /// Logs of the nodes, which ran with `--log info,moves=trace --log-format json`. Without them, a hit on a moved block is a violation
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "check", help_heading = "Check only")]
    node_logs: Vec<PathBuf>,
    /// Largest difference between the wall clocks of the machines that wrote the files
    #[arg(long, default_value = "50ms", value_parser = kvfence_node::parse_duration, help_heading = "Check only")]
    max_clock_skew: Duration,
}

/// Runs the `faults` subcommand.
pub fn run_faults(options: FaultsOptions) -> Result<ExitCode> {
    let mut is_success = true;
    if !options.load.cluster.seeds.is_empty() {
        run_load(&options)?;
    } else if !options.check.is_empty() {
        let report = check_history(&options.check, &options.node_logs, options.max_clock_skew)?;
        is_success = print_report("history", &report, None, &options);
    } else {
        let is_selected = |scenario: &&Scenario| match &options.scenario[..] {
            [] => scenario.name != "soak",
            names => names.iter().any(|name| name == scenario.name),
        };
        for scenario in SCENARIOS.iter().filter(is_selected) {
            is_success &= run_scenario(scenario, &options)?;
        }
    }
    Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_scenario(scenario: &Scenario, options: &FaultsOptions) -> Result<bool> {
    let parent = options.output_directory.clone().unwrap_or_else(std::env::temp_dir);
    fs::create_dir_all(&parent).with_context(|| format!("cannot create {}", parent.display()))?;
    let directory = tempfile::TempDir::with_prefix_in(format!("kvfence-{}-", scenario.name), parent)?;
    let started_at = Instant::now();
    // The history of a scenario that could not finish often shows why, so it is checked too.
    let error = inject_faults(scenario, options, directory.path()).err().map(|error| format!("{error:#}"));
    // Only the logs show a node's import of its disk.
    let mut logs: Vec<_> = fs::read_dir(&directory)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    logs.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    let report = check_history(&[directory.path().to_owned()], &logs, LOCAL_CLOCK_SKEW)?;
    let title = format!("{} ({:.0} s)", scenario.name, started_at.elapsed().as_secs_f64());
    let is_success = print_report(if options.json { scenario.name } else { &title }, &report, error, options);
    if !is_success || options.output_directory.is_some() {
        eprintln!("The histories and logs are in {}", directory.keep().display());
    }
    Ok(is_success)
}

fn inject_faults(scenario: &Scenario, options: &FaultsOptions, directory: &Path) -> Result<()> {
    let settings = Settings {
        seed: options.seed,
        is_short: options.short,
        block_bytes: options.block_bytes.as_u64() as usize,
        request_rate: options.request_rate.into(),
        thread_count: options.threads,
        duration: options.duration,
    };
    let mut config = testbed::TestbedConfig { uses_etcd: options.etcd, ..Default::default() };
    // The default load keeps about 3,000 blocks in use.
    config.memory_bytes = config.memory_bytes.max(4096 * options.block_bytes.as_u64());
    if options.short {
        config.member_timeout = Duration::from_secs(2);
    }
    (scenario.configure)(&mut config);
    let mut harness = Harness::start(settings, config, directory)?;
    (scenario.run)(&mut harness)?;
    harness.finish()
}

fn print_report(title: &str, report: &Report, error: Option<String>, options: &FaultsOptions) -> bool {
    let is_success = report.is_success() && error.is_none();
    if options.json {
        println!("{}", json!({ "scenario": title, "passed": is_success, "error": error, "report": report }));
    } else {
        print!("{title}: {}\n{report}", if is_success { "passed" } else { "FAILED" });
        error.inspect(|error| println!("  ERROR: {error}"));
    }
    is_success
}
