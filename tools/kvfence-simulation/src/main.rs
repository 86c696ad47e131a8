//! Runs the simulation over a range of seeds, or scenarios under load.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use kvfence_simulation::{Scenario, Setup};

/// Runs random fault schedules and checks the invariants
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds
    #[arg(long, default_value_t = 10_000)]
    seed_count: u64,
    /// The number of threads
    #[arg(long, default_value = "4")]
    threads: std::num::NonZeroUsize,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Runs scenarios under load, and prints their figures in simulated time
    Measure {
        /// The scenarios, each on a fresh cluster with the same requests
        #[arg(required = true)]
        scenarios: Vec<Scenario>,
        #[command(flatten)]
        setup: Setup,
    },
}

fn print_reports(scenarios: &[Scenario], setup: &Setup) {
    let reference = (!setup.compute_time_per_block.is_zero()).then(|| setup.run_scenario(Scenario::NoFault));
    for &scenario in scenarios {
        let report = setup.run_scenario(scenario);
        println!("{scenario:?}\n  first 2 s: {}\n  settled: {}", report.onset, report.settled);
        report.recovered.iter().for_each(|figures| println!("  recovered: {figures}"));
        if let Some(reference) = &reference {
            println!(
                "  recomputation: {:.0} s",
                report.total.compute_seconds - reference.total.compute_seconds
            );
        }
        println!("  {:?}", report.event_counts);
    }
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count, threads, command } = Arguments::parse();
    if let Some(Command::Measure { scenarios, setup }) = command {
        print_reports(&scenarios, &setup);
        return ExitCode::SUCCESS;
    }
    let summary =
        kvfence_simulation::run_seeds(first_seed..first_seed.saturating_add(seed_count), threads.get());
    println!("{:?}", summary.counters);
    for (seed, violation) in &summary.failures {
        println!("seed {seed}: {violation:?}");
    }
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
