//! `kvfence-bench size`: the smallest cluster for a request stream, by link rate, host cache and TLS.

use std::process::ExitCode;

use anyhow::ensure;
use bytesize::ByteSize;
use kvfence_core::ring::RunLayout;
use serde::Serialize;

use super::chains::Router;
use super::cluster::Scenario;
use super::disk::DiskFlags;
use super::node::PolicyName;
use super::{StreamOptions, compute_measured_seconds};

const NODE_COUNTS: [u16; 22] =
    [1, 2, 3, 4, 6, 8, 10, 12, 16, 20, 24, 32, 40, 48, 64, 80, 96, 128, 192, 256, 384, 480];

/// The flags of `kvfence-bench size`.
#[derive(Clone, Debug, clap::Args)]
pub struct SizeOptions {
    /// Block memory of each node
    #[arg(long, value_name = "SIZE", default_value = "16GiB")]
    memory: ByteSize,
    /// Cores of each node
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// The nodes' --run-length
    #[arg(long, value_name = "N", default_value_t = RunLayout::default().run_length,
        value_parser = clap::value_parser!(u8).range(1..))]
    run_length: u8,
    /// Rates of a node's link to compare, in Gbit/s
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "25,100",
        value_parser = clap::value_parser!(u16).range(1..))]
    link_gbit: Vec<u16>,
    /// Sizes of each client host's cache to compare
    #[arg(long, value_name = "SIZE,...", value_delimiter = ',', default_value = "0,4GiB,16GiB")]
    host_cache: Vec<ByteSize>,
    /// Clients with consecutive numbers that share a host
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    clients_per_host: u64,
    /// Multiple of the stream's mean rate that the busiest node must carry
    #[arg(long, value_name = "F", default_value_t = 2.0)]
    headroom: f64,
    /// Most blocks that engines may compute, over those with an infinite cache
    #[arg(long, value_name = "F", default_value_t = 1.05)]
    max_amplification: f64,
    /// CPU seconds that a node needs for each GB without TLS
    #[arg(long, value_name = "F", default_value_t = 0.22)]
    cpu_per_gb: f64,
    /// CPU seconds that a node needs for each GB with TLS
    #[arg(long, value_name = "F", default_value_t = 1.07)]
    tls_cpu_per_gb: f64,
    /// Print one JSON object for each combination
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    disk: DiskFlags,
    #[command(flatten)]
    stream: StreamOptions,
}

/// One combination of link, host cache and TLS.
#[derive(Debug, Serialize)]
struct Recommendation {
    link_gbit: u16,
    host_cache_bytes: u64,
    has_tls: bool,
    /// `None` if no node count suffices.
    cluster: Option<ClusterSize>,
    /// What the next smaller node count lacks: `link`, `cpu`, or `memory`, which includes the disks.
    limit: Option<&'static str>,
}

#[derive(Debug, Serialize)]
struct ClusterSize {
    node_count: u16,
    run_length: u8,
    amplification: f64,
    prefix_hit_rate: f64,
    usable_prefix_after_loss: f64,
    /// The busiest link direction at the stream's mean rate.
    busiest_link_gbit: f64,
    /// The cores that the busiest node uses at the stream's mean rate.
    busiest_node_cores: f64,
}

impl SizeOptions {
    fn validate(&self) -> anyhow::Result<()> {
        for (flag, value, range) in [
            ("--headroom", self.headroom, 1.0..=1000.0),
            ("--max-amplification", self.max_amplification, 1.0..=1000.0),
            ("--cpu-per-gb", self.cpu_per_gb, 0.0..=1000.0),
            ("--tls-cpu-per-gb", self.tls_cpu_per_gb, 0.0..=1000.0),
        ] {
            ensure!(
                range.contains(&value),
                "{flag} is {value}; expected {} to {}",
                range.start(),
                range.end()
            );
        }
        Ok(())
    }

    /// Returns the resource that `cluster` lacks, if any.
    fn find_limit(&self, cluster: &ClusterSize, link_gbit: u16) -> Option<&'static str> {
        let limits = [
            ("memory", cluster.amplification > self.max_amplification),
            ("link", cluster.busiest_link_gbit * self.headroom > link_gbit.into()),
            ("cpu", cluster.busiest_node_cores * self.headroom > self.cores.into()),
        ];
        limits.into_iter().find_map(|(name, is_lacking)| is_lacking.then_some(name))
    }
}

fn recommend_clusters(options: &SizeOptions) -> anyhow::Result<Vec<Recommendation>> {
    options.validate()?;
    let disk = options.disk.create_config(options.memory)?;
    let (chains, warmup_chain_count) = options.stream.load_chains(&[options.memory])?;
    let seconds = compute_measured_seconds(&chains, warmup_chain_count);
    ensure!(seconds > 0.0, "all requests after the warm-up have the same arrival time, so they have no rate");
    let host_cache_sizes: Vec<_> = options.host_cache.iter().map(ByteSize::as_u64).collect();
    let scenario = Scenario {
        chains: &chains,
        router: &Router::new(0..1, RunLayout::default()),
        memory_bytes: options.memory.as_u64(),
        disk: disk.as_ref(),
        warmup_chain_count,
        lookup_first: false,
        host_cache_sizes: &host_cache_sizes,
        clients_per_host: options.clients_per_host,
    };
    let mut recommendations = Vec::new();
    for &link_gbit in &options.link_gbit {
        for &host_cache_bytes in &host_cache_sizes {
            let create =
                |has_tls| Recommendation { link_gbit, host_cache_bytes, has_tls, cluster: None, limit: None };
            recommendations.extend([false, true].map(create));
        }
    }
    for node_count in NODE_COUNTS {
        let mut pending = recommendations.iter_mut().filter(|item| item.cluster.is_none()).peekable();
        if pending.peek().is_none() {
            break;
        }
        eprintln!("simulating a node count of {node_count}");
        let run_length = options.run_length;
        let router = Router::new(0..node_count, RunLayout { run_length });
        let counts = Scenario { router: &router, ..scenario }.replay(PolicyName::Default);
        for recommendation in pending {
            let index = host_cache_sizes.iter().position(|&size| size == recommendation.host_cache_bytes);
            let sent_bytes = &counts.sent_bytes[index.expect("each recommendation has a listed size")];
            let compute_max_gb_rate = |combine: fn(u64, u64) -> u64| {
                let pairs = sent_bytes.iter().zip(&counts.received_bytes);
                pairs.map(|(&sent, &received)| combine(sent, received)).max().unwrap_or(0) as f64
                    / 1e9
                    / seconds
            };
            let cpu_per_gb = if recommendation.has_tls { options.tls_cpu_per_gb } else { options.cpu_per_gb };
            let cluster = ClusterSize {
                node_count,
                run_length,
                amplification: counts.total.compute_amplification(),
                prefix_hit_rate: counts.total.compute_hit_rate(),
                usable_prefix_after_loss: counts.compute_usable_prefix().0,
                busiest_link_gbit: compute_max_gb_rate(u64::max) * 8.0,
                busiest_node_cores: compute_max_gb_rate(u64::saturating_add) * cpu_per_gb,
            };
            match options.find_limit(&cluster, recommendation.link_gbit) {
                None => recommendation.cluster = Some(cluster),
                limit => recommendation.limit = limit,
            }
        }
    }
    Ok(recommendations)
}

/// Runs `kvfence-bench size`.
pub fn run_size(options: &SizeOptions) -> anyhow::Result<ExitCode> {
    let recommendations = recommend_clusters(options)?;
    if options.json {
        for recommendation in &recommendations {
            println!("{}", serde_json::to_string(recommendation)?);
        }
        return Ok(ExitCode::SUCCESS);
    }
    options.stream.print_seed();
    println!(
        "Nodes with {} of memory, {} of disk and {} cores, for {} times the mean rate and an amplification of at most {}",
        options.memory,
        options.disk.disk.unwrap_or_default(),
        options.cores,
        options.headroom,
        options.max_amplification,
    );
    println!(
        "  link                                   run                   prefix      usable     busiest node"
    );
    println!(
        "Gbit/s  host cache  TLS  limit   nodes  length  amplification  hit rate  after loss   Gbit/s  cores"
    );
    for Recommendation { link_gbit, host_cache_bytes, has_tls, cluster, limit } in recommendations {
        let (host_cache, tls) = (ByteSize(host_cache_bytes).to_string(), if has_tls { "yes" } else { "no" });
        print!("{link_gbit:>6}  {host_cache:<10}  {tls:<3}  {:<6} ", limit.unwrap_or("none"));
        match cluster {
            Some(cluster) => println!(
                "{:>6} {:>7} {:>14.3} {:>9.3} {:>11.3} {:>8.1} {:>6.1}",
                cluster.node_count,
                cluster.run_length,
                cluster.amplification,
                cluster.prefix_hit_rate,
                cluster.usable_prefix_after_loss,
                cluster.busiest_link_gbit,
                cluster.busiest_node_cores,
            ),
            None => println!(" more than {}", NODE_COUNTS[NODE_COUNTS.len() - 1]),
        }
    }
    Ok(ExitCode::SUCCESS)
}
