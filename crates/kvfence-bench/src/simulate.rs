//! `kvfence-bench simulate`: the production placement and eviction code over a request stream,
//! without sockets or block bytes.

mod chains;
mod cluster;

use std::collections::{BTreeSet, HashSet};
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use kvfence_core::eviction::{LruPolicy, create_default_policy};
use kvfence_core::limits::{MAX_BLOCK_BYTES, MAX_MEMBER_COUNT};
use kvfence_core::placement::RunLayout;
use kvfence_standin::Pattern;
use serde::Serialize;

use self::chains::{Chain, build_chains, place_chains};
use self::cluster::{Counts, Evictor, Scenario};
use crate::workload::WorkloadOptions;

/// The number of chains whose keys are compared before and after a ring change.
const MOVEMENT_CHAIN_COUNT: usize = 5000;
/// The number of ring changes, each of one node, that are compared.
const MOVEMENT_NODE_COUNT: usize = 48;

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
    /// Block size; with several, each prompt has one of them
    #[arg(long, value_name = "SIZE,...", value_delimiter = ',', default_value = "2MiB")]
    block_bytes: Vec<ByteSize>,
    /// Varies the workload: scans, shifts, drift, conversations, cycle or system-prompts
    #[arg(long, value_name = "NAME", conflicts_with = "trace")]
    pattern: Option<Pattern>,
    /// Share of the requests that only fill the cache
    #[arg(long, value_name = "F", default_value_t = 0.2)]
    warmup: f64,
    /// Blocks behind the first hole that a restore has already requested
    #[arg(long, value_name = "N", default_value_t = 16)]
    read_ahead: usize,
    /// Look up each chain before restoring it, as engine adapters do
    // Off by default, because a plain client does not. It changed no hit rate; see journal/eviction.md.
    #[arg(long)]
    lookup_first: bool,
    /// Lengths of up to four leading runs, then of the later runs [default: those of a cluster]
    #[arg(long, value_name = "N,...", value_delimiter = ',', value_parser = clap::value_parser!(u8).range(1..))]
    run_lengths: Vec<u8>,
    /// Print one JSON object for each node count and memory size
    #[arg(long)]
    json: bool,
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
    /// Prefix blocks over requested blocks, with the default policy.
    pub prefix_hit_rate: f64,
    /// The same with LRU.
    pub lru_prefix_hit_rate: f64,
    /// The same with Belady's rule on each node, which knows all later requests.
    pub offline_prefix_hit_rate: f64,
    /// The blocks that the busiest node sent and received, over the mean.
    pub busiest_node_ratio: f64,
    /// The blocks that the busiest node sent, over the mean.
    pub busiest_node_read_ratio: f64,
    /// The share of prefix blocks that remain usable without one node, averaged over the nodes.
    pub usable_prefix_after_loss: f64,
    /// The same for the node whose loss costs most.
    pub usable_prefix_after_worst_loss: f64,
    /// The keys that move when one node joins or leaves, over the keys that it owns.
    pub moved_key_ratio: f64,
}

impl SimulateOptions {
    fn get_run_layout(&self) -> anyhow::Result<RunLayout> {
        let Some((&run_length, leading)) = self.run_lengths.split_last() else {
            return Ok(RunLayout::default());
        };
        let mut leading_run_lengths = [0; 4];
        leading_run_lengths
            .get_mut(..leading.len())
            .with_context(|| {
                format!("--run-lengths has {} values; expected at most 5", self.run_lengths.len())
            })?
            .copy_from_slice(leading);
        Ok(RunLayout { leading_run_lengths, run_length })
    }

    fn load_chains(&self) -> anyhow::Result<Vec<Chain>> {
        for &size in &self.block_bytes {
            let limit = ByteSize(MAX_BLOCK_BYTES as u64);
            ensure!(
                (ByteSize(1)..=limit).contains(&size),
                "--block-bytes is {size}; expected 1 B to {limit}"
            );
            if let Some(memory) = self.memory.iter().find(|&&memory| memory < size) {
                anyhow::bail!("--memory is {memory}; expected at least one block of {size}");
            }
        }
        let requests = match self.pattern.zip(self.workload.get_tellwick()) {
            Some((pattern, workload)) => pattern.generate_requests(
                &workload,
                self.workload.duration.unwrap_or(WorkloadOptions::DEFAULT_DURATION),
            )?,
            None => self.workload.load_requests()?,
        };
        build_chains(requests, &self.block_bytes.iter().map(ByteSize::as_u64).collect::<Vec<_>>())
    }
}

fn compute_ratio(numerator: usize, denominator: usize) -> f64 {
    numerator as f64 / denominator as f64
}

fn compute_max_over_mean(values: &[usize]) -> f64 {
    compute_ratio(values.iter().max().unwrap_or(&0) * values.len(), values.iter().sum())
}

/// Compares the owners of distinct keys with those in rings that lack one node each.
fn measure_moved_keys(chains: &[Chain], owners: &[Vec<u16>], node_numbers: &[u16], layout: RunLayout) -> f64 {
    let (mut moved_count, mut owned_count) = (0, 0);
    for absent_number in node_numbers.iter().take(MOVEMENT_NODE_COUNT.min(node_numbers.len() - 1)) {
        let other_numbers: Vec<u16> =
            node_numbers.iter().copied().filter(|number| number != absent_number).collect();
        let other_owners = place_chains(chains.iter().take(MOVEMENT_CHAIN_COUNT), &other_numbers, layout);
        let mut seen_ids = HashSet::new();
        for ((chain, owners), other_owners) in chains.iter().zip(owners).zip(&other_owners) {
            for ((reference, owner), other_owner) in chain.references.iter().zip(owners).zip(other_owners) {
                if owner != other_owner && seen_ids.insert(reference.id) {
                    moved_count += 1;
                    owned_count += usize::from(owner == absent_number);
                }
            }
        }
    }
    compute_ratio(moved_count, owned_count)
}

fn compare_policies(scenario: &Scenario, moved_key_ratio: f64) -> SimulationResult {
    let constructors: [fn() -> Evictor; 3] = [
        || Evictor::Online(create_default_policy()),
        || Evictor::Online(Box::new(LruPolicy::default())),
        || Evictor::Offline(BTreeSet::new()),
    ];
    let [counts, lru_counts, offline_counts] = thread::scope(|scope| {
        let threads = constructors.map(|constructor| scope.spawn(move || scenario.replay(constructor)));
        threads.map(|thread| thread.join().expect("a replay panicked"))
    });
    let get_hit_rate = |counts: &Counts| compute_ratio(counts.prefix_blocks, counts.requested_blocks);
    let dependent_blocks = counts.dependent_blocks.iter().copied();
    SimulationResult {
        node_count: scenario.node_count as u16,
        memory_bytes: scenario.memory_bytes,
        prefix_hit_rate: get_hit_rate(&counts),
        lru_prefix_hit_rate: get_hit_rate(&lru_counts),
        offline_prefix_hit_rate: get_hit_rate(&offline_counts),
        busiest_node_ratio: compute_max_over_mean(&counts.transferred_blocks),
        busiest_node_read_ratio: compute_max_over_mean(&counts.read_blocks),
        usable_prefix_after_loss: 1.0
            - compute_ratio(dependent_blocks.clone().sum(), counts.prefix_blocks * scenario.node_count),
        usable_prefix_after_worst_loss: 1.0
            - compute_ratio(dependent_blocks.max().unwrap_or(0), counts.prefix_blocks),
        moved_key_ratio,
    }
}

/// Returns one result for each node count and memory size.
pub fn simulate_clusters(options: &SimulateOptions) -> anyhow::Result<Vec<SimulationResult>> {
    let warmup = options.warmup;
    ensure!((0.0..1.0).contains(&warmup), "--warmup is {warmup}; expected at least 0 and less than 1");
    let run_layout = options.get_run_layout()?;
    let chains = options.load_chains()?;
    let mut results = Vec::new();
    for &node_count in &options.nodes {
        let node_numbers: Vec<u16> = (0..node_count).collect();
        let owners = place_chains(chains.iter(), &node_numbers, run_layout);
        let moved_key_ratio = measure_moved_keys(&chains, &owners, &node_numbers, run_layout);
        for memory in &options.memory {
            let scenario = Scenario {
                chains: &chains,
                owners: &owners,
                node_count: node_count.into(),
                memory_bytes: memory.as_u64(),
                warmup_chain_count: (chains.len() as f64 * warmup) as usize,
                read_ahead_blocks: options.read_ahead,
                lookup_first: options.lookup_first,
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
    if options.workload.trace.is_none() {
        println!("seed {}", options.workload.seed);
    }
    println!("       memory      prefix hit rate        busiest node/mean  usable after loss  moved keys");
    println!("nodes  per node    default    LRU offline       all    reads      mean    worst      /share");
    for result in &results {
        println!(
            "{:>5}  {:<11} {:>7.3} {:>6.3} {:>7.3} {:>9.2} {:>8.2} {:>9.3} {:>8.3} {:>11.2}",
            result.node_count,
            ByteSize(result.memory_bytes).to_string(),
            result.prefix_hit_rate,
            result.lru_prefix_hit_rate,
            result.offline_prefix_hit_rate,
            result.busiest_node_ratio,
            result.busiest_node_read_ratio,
            result.usable_prefix_after_loss,
            result.usable_prefix_after_worst_loss,
            result.moved_key_ratio,
        );
    }
    Ok(ExitCode::SUCCESS)
}
