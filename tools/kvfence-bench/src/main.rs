//! The `kvfence-bench` command.

use std::process::ExitCode;
use std::sync::atomic::{AtomicUsize, Ordering};

use clap::{Parser, Subcommand};
use kvfence_bench::{capacity, compare, faults, links, micro, replay, scale, shard};
use tracing_subscriber::filter::{FilterExt, dynamic_filter_fn, filter_fn};
use tracing_subscriber::prelude::*;

/// Load generation, peer comparison, cache simulation and fault injection for kvfence.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Replay a trace or a workload open-loop and verify every hit
    Replay(Box<replay::ReplayOptions>),
    /// Start kvfence and each installed peer in turn and print the ratios
    Compare(Box<compare::CompareOptions>),
    /// Compare the recomputation of kvfence with disks and of memcached with extstore
    Capacity(capacity::CapacityOptions),
    /// Compare kvfence with memcached behind rate-limited links, one for each node and client host
    Links(Box<links::LinksOptions>),
    /// Run load with faults on real processes, then check the history
    Faults(Box<faults::FaultsOptions>),
    /// Time single calls of many sizes on an idle local cluster
    Micro(micro::MicroOptions),
    /// Estimate hit rate and load balance offline, with the production placement and eviction code
    Simulate(Box<kvfence_bench::simulate::SimulateOptions>),
    /// Recommend the node count and the run length for a trace, by link rate, host cache and TLS
    Size(Box<kvfence_bench::simulate::SizeOptions>),
    /// Combine the statistics of `replay --shard` runs into one report
    Merge(shard::MergeOptions),
    /// Measure etcd load, ring propagation and memory on a large local cluster
    Scale(scale::ScaleOptions),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    // These commands measure nodes. The environment also reaches the Python clients that they start.
    if matches!(command, Command::Compare(_) | Command::Micro(_) | Command::Scale(_)) {
        #[allow(unsafe_code)]
        // SAFETY: the process has no other thread yet.
        unsafe {
            std::env::set_var("KVFENCE_HOST_CACHE", "0")
        };
    }
    match command {
        Command::Replay(options) => replay::run_replay(*options),
        Command::Compare(options) => compare::run_compare(*options),
        Command::Capacity(options) => capacity::run_capacity(&options),
        Command::Links(options) => links::run_links(&options),
        Command::Faults(options) => faults::run_faults(*options),
        Command::Micro(options) => micro::run_micro(options),
        Command::Simulate(options) => kvfence_bench::simulate::run_simulate(&options),
        Command::Size(options) => kvfence_bench::simulate::run_size(&options),
        Command::Merge(options) => shard::run_merge(options),
        Command::Scale(options) => scale::run_scale(options),
    }
}

/// Prints the times that the client has measured for the process's first late calls. An overload can have thousands.
fn print_late_calls() {
    const MAX_PRINTED_COUNT: usize = 20;
    let call_count = AtomicUsize::new(0);
    let target = filter_fn(|metadata| metadata.target() == "kvfence_client::late_call");
    let limit = dynamic_filter_fn(move |_, _| call_count.fetch_add(1, Ordering::Relaxed) < MAX_PRINTED_COUNT);
    let layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_ansi(false);
    tracing_subscriber::registry().with(layer.with_filter(target.and(limit))).init();
}

fn main() -> ExitCode {
    print_late_calls();
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
