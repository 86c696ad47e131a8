//! `kvfence-bench simulate`: the production placement and eviction code over a request stream,
//! without sockets or block bytes.

mod chains;
mod cluster;
mod disk;
mod host_cache;
mod node;
mod sizing;

use std::collections::HashSet;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use kvfence_core::limits::{MAX_BLOCK_BYTES, MAX_MEMBER_COUNT};
use kvfence_core::ring::RunLayout;
use kvfence_node::arena::compute_footprint;
use kvfence_standin::Pattern;
use serde::Serialize;

use self::chains::{Chain, Router, build_chains};
use self::cluster::{Counts, Scenario};
use self::disk::DiskFlags;
use self::node::PolicyName;
pub use self::sizing::{SizeOptions, run_size};
use crate::parallel::map_in_parallel;
use crate::workload::WorkloadOptions;

/// The number of chains whose keys are compared before and after a ring change.
const MOVEMENT_CHAIN_COUNT: usize = 5000;
/// The number of ring changes, each of one node, that are compared.
const MOVEMENT_NODE_COUNT: u16 = 48;

/// The flags of `kvfence-bench simulate`.
#[derive(Clone, Debug, clap::Args)]
pub struct SimulateOptions {
    /// Node counts to simulate
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "48",
        value_parser = clap::value_parser!(u16).range(1..=MAX_MEMBER_COUNT as i64))]
    nodes: Vec<u16>,
    /// Sizes of each node's block memory to simulate
    #[arg(long, value_name = "SIZE,...", value_delimiter = ',', default_value = "1GiB,2GiB,4GiB,8GiB")]
    memory: Vec<ByteSize>,
    /// Look up each chain before restoring it, as engine adapters do
    // Off by default, because a plain client does not. It changed no hit rate; see journal/eviction.md.
    #[arg(long)]
    lookup_first: bool,
    /// The nodes' --run-length
    #[arg(long, alias = "run-lengths", value_name = "COUNT", default_value_t = RunLayout::default().run_length)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..))]
    run_length: u8,
    /// Print one JSON object for each node count and memory size
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    disk: DiskFlags,
    #[command(flatten)]
    stream: StreamOptions,
}

/// The flags that select the simulated requests.
#[derive(Clone, Debug, clap::Args)]
struct StreamOptions {
    /// Block size; with several, each prompt has one of them
    #[arg(long, value_name = "SIZE,...", value_delimiter = ',', default_value = "2MiB")]
    block_bytes: Vec<ByteSize>,
    /// Varies the workload tellwick: scans, shifts, drift, conversations, cycle, system-prompts, tree, retries
    /// or version-change
    #[arg(long, value_name = "NAME", conflicts_with = "trace")]
    pattern: Option<Pattern>,
    /// Share of the requests that only fill the cache
    #[arg(long, value_name = "F", default_value_t = 0.2)]
    warmup: f64,
    #[command(flatten)]
    workload: WorkloadOptions,
}

/// The result for one node count and memory size. A ratio without a denominator is NaN, or `null`
/// in JSON.
#[derive(Debug, Serialize)]
pub struct SimulationResult {
    /// The number of nodes.
    pub node_count: u16,
    /// The block memory of each node.
    pub memory_bytes: u64,
    /// The computed blocks over those that an infinite cache would compute, with the default policy.
    pub amplification: f64,
    /// The same with LRU. With a disk, this and every other reference has one memory of the size of both.
    pub lru_amplification: f64,
    /// The same with Belady's rule on each node.
    pub offline_amplification: f64,
    /// The mean rate at which a node writes to its disk.
    pub disk_write_bytes_per_second: f64,
    /// Prefix blocks over requested blocks, with the default policy.
    pub prefix_hit_rate: f64,
    /// The same with LRU.
    pub lru_prefix_hit_rate: f64,
    /// The same with Belady's rule on each node, which knows all later requests.
    pub offline_prefix_hit_rate: f64,
    /// The lowest difference between the default policy's and LRU's prefix hit rate in a window of 30 s.
    pub worst_window_gain: f64,
    /// The memory and disks of all nodes over that of all distinct blocks.
    pub working_set_share: f64,
    /// The bytes that the busiest node sent and received, over the mean.
    pub busiest_node_ratio: f64,
    /// The bytes that the busiest node sent, without host caches, over the mean.
    pub busiest_node_read_ratio: f64,
    /// The share of prefix blocks that remain usable without one node, averaged over the nodes.
    pub usable_prefix_after_loss: f64,
    /// The same for the node whose loss costs most.
    pub usable_prefix_after_worst_loss: f64,
    /// The keys that move when one node joins or leaves, over the keys that it owns.
    pub moved_key_ratio: f64,
}

impl StreamOptions {
    /// Returns the chains, and the number of them that are warm-up. Each memory size must hold a block.
    fn load_chains(&self, memory_sizes: &[ByteSize]) -> anyhow::Result<(Vec<Chain>, usize)> {
        let warmup = self.warmup;
        ensure!((0.0..1.0).contains(&warmup), "--warmup is {warmup}; expected at least 0 and less than 1");
        for &size in &self.block_bytes {
            let limit = ByteSize(MAX_BLOCK_BYTES as u64);
            ensure!(
                (ByteSize(1)..=limit).contains(&size),
                "--block-bytes is {size}; expected 1 B to {limit}"
            );
            let footprint = ByteSize(compute_footprint(size.0 as usize) as u64);
            if let Some(memory) = memory_sizes.iter().find(|&&memory| memory < footprint) {
                anyhow::bail!("--memory is {memory}; expected at least one block of {footprint}");
            }
        }
        self.workload.check_flags()?;
        let requests = match self.pattern {
            Some(pattern) => pattern.generate_requests(
                &self.workload.get_tellwick().context("--pattern needs --workload tellwick")?,
                self.workload.duration.unwrap_or(WorkloadOptions::DEFAULT_DURATION),
            )?,
            None => self.workload.load_requests()?,
        };
        let chains =
            build_chains(requests, &self.block_bytes.iter().map(ByteSize::as_u64).collect::<Vec<_>>())?;
        let warmup_chain_count = (chains.len() as f64 * warmup) as usize;
        Ok((chains, warmup_chain_count))
    }

    fn print_seed(&self) {
        if self.workload.trace.is_none() {
            println!("seed {}", self.workload.seed);
        }
    }
}

fn compute_max_over_mean(values: impl ExactSizeIterator<Item = u64> + Clone) -> f64 {
    values.clone().max().unwrap_or(0) as f64 * values.len() as f64 / values.sum::<u64>() as f64
}

/// Compares the owners of distinct runs with those in rings that lack one node each.
fn measure_moved_keys(chains: &[Chain], node_count: u16, layout: RunLayout) -> f64 {
    let router = Router::new(0..node_count, layout);
    let runs: Vec<_> =
        chains.iter().take(MOVEMENT_CHAIN_COUNT).map(|chain| router.find_runs(chain)).collect();
    let (mut moved_count, mut owned_count) = (0, 0);
    for absent_number in 0..MOVEMENT_NODE_COUNT.min(node_count - 1) {
        let other_numbers: Vec<u16> = (0..node_count).filter(|&number| number != absent_number).collect();
        let other_router = Router::new(other_numbers.iter().copied(), layout);
        let mut seen_ids = HashSet::new();
        for (chain, runs) in chains.iter().zip(&runs) {
            for (run, other_run) in runs.iter().zip(other_router.find_runs(chain)) {
                if run.owner != usize::from(other_numbers[other_run.owner])
                    && seen_ids.insert(chain.references[run.positions.start].id)
                {
                    moved_count += run.positions.len();
                    owned_count +=
                        if run.owner == usize::from(absent_number) { run.positions.len() } else { 0 };
                }
            }
        }
    }
    moved_count as f64 / owned_count as f64
}

fn compute_worst_window_gain(counts: &Counts, reference_counts: &Counts) -> f64 {
    let pairs = counts.windows.values().zip(reference_counts.windows.values());
    let gains = pairs.map(|(window, reference)| window.compute_hit_rate() - reference.compute_hit_rate());
    gains.fold(f64::NAN, f64::min)
}

/// Returns the time from the first request after the warm-up to the last.
fn compute_measured_seconds(chains: &[Chain], warmup_chain_count: usize) -> f64 {
    (chains[chains.len() - 1].arrival - chains[warmup_chain_count].arrival).as_secs_f64()
}

fn count_distinct_bytes(chains: &[Chain]) -> u64 {
    let count_bytes = |chain: &Chain| {
        let last_references = chain.references.iter().filter(|reference| reference.next_request == u32::MAX);
        last_references.count() as u64 * chain.footprint
    };
    chains.iter().map(count_bytes).sum()
}

fn compare_policies(scenario: &Scenario, moved_key_ratio: f64) -> SimulationResult {
    let disk_bytes = scenario.disk.map_or(0, |config| config.count_capacity_bytes());
    let memory_bytes = scenario.memory_bytes.saturating_add(disk_bytes);
    let reference = &Scenario { memory_bytes, disk: None, ..*scenario };
    let runs =
        [(scenario, PolicyName::Default), (reference, PolicyName::Lru), (reference, PolicyName::Offline)];
    let results =
        map_in_parallel(runs, |(scenario, name)| Ok(scenario.replay(name))).expect("no replay fails");
    let [counts, lru_counts, offline_counts] = [0, 1, 2].map(|index| &results[index]);
    let (node_count, sent_bytes) = (scenario.router.node_count, counts.sent_bytes[0].iter().copied());
    let transferred_bytes =
        sent_bytes.clone().zip(&counts.received_bytes).map(|(sent, received)| sent + received);
    let (usable_prefix_after_loss, usable_prefix_after_worst_loss) = counts.compute_usable_prefix();
    SimulationResult {
        node_count: node_count as u16,
        memory_bytes: scenario.memory_bytes,
        amplification: counts.total.compute_amplification(),
        lru_amplification: lru_counts.total.compute_amplification(),
        offline_amplification: offline_counts.total.compute_amplification(),
        disk_write_bytes_per_second: counts.disk_written_bytes as f64
            / node_count as f64
            / compute_measured_seconds(scenario.chains, scenario.warmup_chain_count),
        prefix_hit_rate: counts.total.compute_hit_rate(),
        lru_prefix_hit_rate: lru_counts.total.compute_hit_rate(),
        offline_prefix_hit_rate: offline_counts.total.compute_hit_rate(),
        worst_window_gain: compute_worst_window_gain(counts, lru_counts),
        working_set_share: node_count as f64 * memory_bytes as f64
            / count_distinct_bytes(scenario.chains) as f64,
        busiest_node_ratio: compute_max_over_mean(transferred_bytes),
        busiest_node_read_ratio: compute_max_over_mean(sent_bytes),
        usable_prefix_after_loss,
        usable_prefix_after_worst_loss,
        moved_key_ratio,
    }
}

/// Returns one result for each node count and memory size.
pub fn simulate_clusters(options: &SimulateOptions) -> anyhow::Result<Vec<SimulationResult>> {
    let run_layout = RunLayout { run_length: options.run_length };
    let (chains, warmup_chain_count) = options.stream.load_chains(&options.memory)?;
    let mut results = Vec::new();
    for &node_count in &options.nodes {
        let router = Router::new(0..node_count, run_layout);
        let moved_key_ratio = measure_moved_keys(&chains, node_count, run_layout);
        for memory in &options.memory {
            let disk = options.disk.create_config(*memory)?;
            let scenario = Scenario {
                disk: disk.as_ref(),
                chains: &chains,
                router: &router,
                memory_bytes: memory.as_u64(),
                warmup_chain_count,
                lookup_first: options.lookup_first,
                host_cache_sizes: &[0],
                clients_per_host: u64::MAX,
            };
            results.push(compare_policies(&scenario, moved_key_ratio));
        }
    }
    Ok(results)
}

/// Runs `kvfence-bench simulate`.
pub fn run_simulate(options: &SimulateOptions) -> anyhow::Result<ExitCode> {
    let results = simulate_clusters(options)?;
    if options.json {
        for result in &results {
            println!("{}", serde_json::to_string(result)?);
        }
        return Ok(ExitCode::SUCCESS);
    }
    options.stream.print_seed();
    println!(
        "       memory     working       amplification        prefix hit rate     worst 30 s  busiest node/mean  usable after loss  moved keys  disk writes"
    );
    println!(
        "nodes  per node       set  default    LRU offline  default    LRU offline     vs. LRU       all    reads      mean    worst      /share         MB/s"
    );
    for result in &results {
        println!(
            "{:>5}  {:<11} {:>5.1}% {:>8.3} {:>6.3} {:>7.3} {:>8.3} {:>6.3} {:>7.3} {:>+11.3} {:>9.2} {:>8.2} {:>9.3} {:>8.3} {:>11.2} {:>12.1}",
            result.node_count,
            ByteSize(result.memory_bytes).to_string(),
            result.working_set_share * 100.0,
            result.amplification,
            result.lru_amplification,
            result.offline_amplification,
            result.prefix_hit_rate,
            result.lru_prefix_hit_rate,
            result.offline_prefix_hit_rate,
            result.worst_window_gain,
            result.busiest_node_ratio,
            result.busiest_node_read_ratio,
            result.usable_prefix_after_loss,
            result.usable_prefix_after_worst_loss,
            result.moved_key_ratio,
            result.disk_write_bytes_per_second / 1e6,
        );
    }
    Ok(ExitCode::SUCCESS)
}
