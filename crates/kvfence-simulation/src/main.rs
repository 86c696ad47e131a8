//! Runs the simulation over a range of seeds.

use std::process::ExitCode;

use clap::Parser;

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
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count, threads } = Arguments::parse();
    let summary =
        kvfence_simulation::run_seeds(first_seed..first_seed.saturating_add(seed_count), threads.get());
    println!("{:?}", summary.counters);
    for (seed, violation) in &summary.failures {
        println!("seed {seed}: {violation:?}");
    }
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
