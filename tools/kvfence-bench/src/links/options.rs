//! The flags of `links`, and the sizes that follow from them.

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use kvfence_standin::TraceFormat;
use serde::Serialize;

use super::fault::{self, Fault, parse_factor, parse_period};
use super::workload::Workload;
use crate::replay::parse_short_duration;

const REFERENCE_NODE_COUNT: f64 = 48.0;
const REFERENCE_HOST_COUNT: f64 = 100.0;
const FULL_THREAD_COUNT: u64 = 8;

/// A cache under test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    Memcached,
    /// memcached with an unverified LRU cache of --host-cache on each host
    MemcachedLru,
    Kvfence,
    /// kvfence with the host cache off
    KvfenceUncached,
}

impl System {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is hidden").get_name().to_owned()
    }

    pub fn is_kvfence(self) -> bool {
        matches!(self, Self::Kvfence | Self::KvfenceUncached)
    }

    pub fn has_host_cache(self) -> bool {
        matches!(self, Self::Kvfence | Self::MemcachedLru)
    }
}

/// The membership store of kvfence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Membership {
    Embedded,
    Etcd,
}

/// Whether a timeline is repeated without its faults, which gives their recomputation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reference {
    /// Repeat it if there are faults and a --compute-time-per-block
    Auto,
    /// Make only the run with the faults
    Skip,
    /// Make only the run without the faults
    Only,
}

/// The flags of `links`. Sizes and rates are those of the full-size deployment.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct LinksOptions {
    /// Systems to measure, in this order; ratios are over the first
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', default_value = "memcached,kvfence")]
    pub(super) systems: Vec<System>,
    /// tellwick, shared-N, zipf-F, system-prompts, tree, private-caches, engine-cache, flash-crowd,
    /// conversations, sticky-conversations, sticky-engine-cache, shifting-popularity, empty-caches, agents or trace
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', default_value = "tellwick")]
    #[arg(default_value_if("trace", clap::builder::ArgPredicate::IsPresent, "trace"))]
    pub(super) workload: Vec<Workload>,
    /// JSON Lines file of the workload `trace`
    #[arg(long, value_name = "FILE")]
    pub(super) trace: Option<PathBuf>,
    /// Format of the trace: kvfence or mooncake
    #[arg(long, value_name = "FORMAT", default_value = "kvfence", requires = "trace")]
    #[serde(skip)]
    pub(super) trace_format: TraceFormat,
    /// Copies of the trace that are interleaved
    #[arg(long, value_name = "N", default_value = "8", requires = "trace")]
    pub(super) trace_copies: NonZero<u16>,
    /// Shared prompts or open conversations [default: 2,000 for 48 nodes]
    #[arg(long, value_name = "N")]
    pub(super) prompts: Option<usize>,
    /// Tenants of the workload `agents`
    #[arg(long, value_name = "N", default_value_t = 1000)]
    pub(super) tenants: usize,
    /// Selects the prompts, the arrivals and the node names of the first repeat [default: random]
    #[arg(long, value_name = "N", default_value_t = rand::random::<u16>().into(), hide_default_value = true)]
    pub(super) seed: u32,
    /// Runs of each system, alternately and with consecutive seeds; the summary has their medians
    #[arg(long, value_name = "N", default_value = "1")]
    pub(super) repeats: NonZero<u8>,
    /// Print all results as JSON, and the summary on the standard error
    #[arg(long)]
    pub(super) json: bool,
    /// SVG file for p99 and the hit rate against load
    #[arg(long, value_name = "FILE")]
    pub(super) plot: Option<PathBuf>,

    /// Multiples of the peak (30,000 lookups/s for 48 nodes; with agents, 75 for each client) that are always measured
    #[arg(long, value_name = "F,...", value_delimiter = ',', num_args = 0.., value_parser = parse_factor)]
    #[arg(default_value = "1,1.5", help_heading = "Measurements")]
    pub(super) loads: Vec<f64>,
    /// Do not search for the highest load
    #[arg(long, help_heading = "Measurements")]
    pub(super) no_search: bool,
    /// Measured time of each load [default: 4s; 10s for flash-crowd and empty-caches]
    #[arg(long, value_name = "DURATION", value_parser = parse_period, help_heading = "Measurements")]
    pub(super) step_duration: Option<Duration>,
    /// Traffic that warms the caches on unthrottled links, as time at the peak
    #[arg(long, value_name = "DURATION", default_value = "120s", value_parser = parse_period, help_heading = "Measurements")]
    pub(super) warmup: Duration,
    /// Extend the warm-up until the nodes' memory is full
    #[arg(long, help_heading = "Measurements")]
    pub(super) fill_nodes: bool,
    /// A measured request delays its store by this time for each block that it missed, such as 12ms
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_short_duration, help_heading = "Measurements")]
    pub(super) compute_time_per_block: Duration,
    /// Timeout of each call, except with a trace
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_short_duration, help_heading = "Measurements")]
    pub(super) deadline: Duration,
    /// Also time single restores on idle links
    #[arg(long, help_heading = "Measurements")]
    pub(super) idle: bool,
    /// Instead of a workload, measure the prefixes of kvfence calls that need more than their timeout on the first
    /// host's link, for blocks of these sizes, such as 10MiB,40MiB
    #[arg(long, value_name = "SIZE,...", value_delimiter = ',', help_heading = "Measurements")]
    #[arg(conflicts_with_all = ["systems", "workload", "trace", "timeline", "idle", "plot", "colocate"])]
    pub(super) engine_link: Vec<ByteSize>,
    /// Finally, record each second of a run of this length
    #[arg(long, value_name = "DURATION", value_parser = parse_period, help_heading = "Measurements")]
    pub(super) timeline: Option<Duration>,
    /// Load of that run
    #[arg(long, value_name = "F", default_value = "1", value_parser = parse_factor, requires = "timeline", help_heading = "Measurements")]
    pub(super) timeline_load: f64,
    /// KIND@START[+DURATION][:NODE[-NODE]] in that run, such as pause@5s+10s. KIND is kill, pause,
    /// pauses=LENGTH/PERIOD, cut, limit=GBIT, delay=DURATION, loss=PERCENT, cpu=F, leave, join=N,
    /// rolling-restart, store-pause, store-kill or load=F
    #[arg(
        long,
        value_name = "FAULT,...",
        value_delimiter = ',',
        requires = "timeline",
        help_heading = "Measurements"
    )]
    pub(super) fault: Vec<Fault>,
    /// Whether that run is repeated without the faults, for their recomputation
    #[arg(
        long,
        value_name = "MODE",
        default_value = "auto",
        requires = "timeline",
        help_heading = "Measurements"
    )]
    pub(super) reference: Reference,
    /// SVG file for that run
    #[arg(long, value_name = "FILE", requires = "timeline", help_heading = "Measurements")]
    pub(super) timeline_plot: Option<PathBuf>,

    /// Divides the block size, the link rates, the socket buffers, the disks and all memory
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..=1024), help_heading = "Deployment")]
    pub(super) divisor: u64,
    /// Size of a block
    #[arg(long, value_name = "SIZE", default_value = "2MiB", help_heading = "Deployment")]
    block_bytes: ByteSize,
    /// Cache nodes
    #[arg(long, value_name = "N", default_value_t = 48, value_parser = clap::value_parser!(u16).range(1..=1000), help_heading = "Deployment")]
    nodes: u16,
    /// Run a node on every client host, and none on machines of their own; --nodes then only scales the rest
    #[arg(long, conflicts_with = "node_gbit", help_heading = "Deployment")]
    pub(super) colocate: bool,
    /// Client hosts [default: 100 for 48 nodes]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=4000), help_heading = "Deployment")]
    pub(super) hosts: Option<u16>,
    /// Clients on each host, each a process by default
    #[arg(long, value_name = "N", default_value = "4", help_heading = "Deployment")]
    pub(super) clients_per_host: NonZero<u8>,
    /// Run the clients of a host in one process, which needs less CPU time; each keeps its own connections
    #[arg(long, help_heading = "Deployment")]
    pub(super) process_per_host: bool,
    /// Link rate of a node, in each direction
    #[arg(long, value_name = "GBIT", default_value = "25", value_parser = parse_factor, help_heading = "Deployment")]
    pub(super) node_gbit: f64,
    /// Link rate of a client host, in each direction
    #[arg(long, value_name = "GBIT", default_value = "100", value_parser = parse_factor, help_heading = "Deployment")]
    pub(super) host_gbit: f64,
    /// Time that is added to every round trip between a host and another machine
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_short_duration, help_heading = "Deployment")]
    pub(super) round_trip: Duration,
    /// Block memory of a node
    #[arg(long, value_name = "SIZE", default_value = "16GiB", help_heading = "Deployment")]
    pub(super) node_memory: ByteSize,
    /// Size of a node's files together, for the disk tier of kvfence [default: none]
    #[arg(long, value_name = "SIZE", help_heading = "Deployment")]
    pub(super) node_disk: Option<ByteSize>,
    /// Existing directories; each gets one of every node's files
    #[arg(long, value_name = "DIRECTORY,...", value_delimiter = ',', default_value = "/var/tmp")]
    #[arg(requires = "node_disk", help_heading = "Deployment")]
    pub(super) disk_directories: Vec<PathBuf>,
    /// Cache of each client host
    #[arg(long, value_name = "SIZE", default_value = "16GiB", help_heading = "Deployment")]
    pub(super) host_cache: ByteSize,
    /// Memory of each client for the blocks of running requests
    #[arg(long, value_name = "SIZE", default_value = "2GiB", help_heading = "Deployment")]
    pub(super) buffer_memory: ByteSize,
    /// Maximum of tcp_wmem on all machines
    #[arg(long, value_name = "SIZE", default_value = "4MiB", help_heading = "Deployment")]
    pub(super) send_buffer: ByteSize,
    /// Default TCP congestion control of all machines
    #[arg(long, value_name = "NAME", default_value = "cubic", value_parser = ["cubic", "bbr", "reno"], help_heading = "Deployment")]
    pub(super) congestion_control: String,
    /// I/O threads of each server, and of each client [default: 8, divided by --divisor]
    #[arg(long, value_name = "N", help_heading = "Deployment")]
    threads: Option<NonZero<u8>>,
    /// Membership store of kvfence
    #[arg(long, value_name = "NAME", default_value = "embedded", help_heading = "Deployment")]
    pub(super) membership: Membership,
    /// Further argument of every kvfence node, not divided; repeat it for several
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true, help_heading = "Deployment")]
    pub(super) node_argument: Vec<String>,
    /// Directory with the kvfence and kvfence-bench to measure [default: this program's]
    #[arg(long, value_name = "DIRECTORY", help_heading = "Deployment")]
    pub(super) programs: Option<PathBuf>,
    /// Directory that keeps the servers' logs
    #[arg(long, value_name = "DIRECTORY", help_heading = "Deployment")]
    pub(super) log_directory: Option<PathBuf>,
    /// Connections for gets from each client to each memcached
    #[arg(long, value_name = "N", default_value = "1", help_heading = "Deployment")]
    pub(super) memcached_connections: NonZero<u8>,
    /// The most multi-gets that a memcached client has in flight
    #[arg(long, value_name = "N", default_value = "1000", help_heading = "Deployment")]
    pub(super) memcached_window: NonZero<u16>,
}

pub(super) fn find_own_directory() -> anyhow::Result<PathBuf> {
    Ok(std::env::current_exe()?.parent().context("the program has no directory")?.into())
}

impl LinksOptions {
    /// Returns the size of the deployment, relative to the reference.
    pub(super) fn get_scale(&self) -> f64 {
        f64::from(self.nodes) / REFERENCE_NODE_COUNT
    }

    pub(super) fn count_hosts(&self) -> usize {
        self.hosts.map_or((REFERENCE_HOST_COUNT * self.get_scale()).round() as usize, usize::from)
    }

    /// Returns the number of nodes before any joins or leaves.
    pub(super) fn count_nodes(&self) -> usize {
        if self.colocate { self.count_hosts() } else { self.nodes.into() }
    }

    /// Returns the number of nodes that only a `join` starts.
    pub(super) fn count_spare_nodes(&self) -> usize {
        self.fault.iter().map(Fault::count_joining_nodes).sum()
    }

    pub(super) fn needs_reference_run(&self) -> bool {
        self.reference == Reference::Auto && !self.fault.is_empty() && !self.compute_time_per_block.is_zero()
    }

    pub(super) fn count_clients(&self) -> usize {
        self.count_hosts() * usize::from(self.clients_per_host.get())
    }

    pub(super) fn count_threads(&self) -> u64 {
        self.threads.map_or(FULL_THREAD_COUNT.div_ceil(self.divisor), |count| count.get().into())
    }

    pub(super) fn get_block_bytes(&self) -> u64 {
        self.block_bytes.0 / self.divisor
    }

    /// Returns the number of blocks in the full-size memory `size`.
    pub(super) fn count_blocks(&self, size: ByteSize) -> usize {
        (size.0 / self.block_bytes.0) as usize
    }

    /// Converts a full-size link rate to the bytes per second of the testbed.
    pub(super) fn scale_rate(&self, gbit: f64) -> f64 {
        gbit * 1e9 / 8.0 / self.divisor as f64
    }

    /// Returns the directory with the programs of kvfence.
    pub(super) fn find_programs(&self) -> anyhow::Result<PathBuf> {
        self.programs.clone().map_or_else(find_own_directory, Ok)
    }

    /// Refuses combinations that cannot work, before anything is started.
    pub(super) fn validate(&self) -> anyhow::Result<()> {
        let has_trace = self.workload.contains(&Workload::Trace);
        ensure!(has_trace == self.trace.is_some(), "the workload `trace` and --trace need each other");
        ensure!(self.get_block_bytes() > 0, "--block-bytes must be at least --divisor bytes");
        ensure!(
            self.node_disk.is_none() || self.systems.iter().all(|system| system.is_kvfence()),
            "--node-disk needs --systems kvfence or kvfence-uncached"
        );
        let has_steps = !self.loads.is_empty() || !self.no_search;
        ensure!(
            has_steps || self.idle || self.timeline.is_some(),
            "there is nothing to measure without --loads and the search"
        );
        ensure!(has_steps || self.plot.is_none(), "--plot needs --loads or the search");
        for path in self.plot.iter().chain(&self.timeline_plot) {
            ensure!(
                path.extension().is_some_and(|extension| extension == "svg"),
                "{} must end with .svg",
                path.display()
            );
        }
        fault::validate_faults(&self.fault, self.timeline.unwrap_or_default(), self.count_nodes())?;
        ensure!(
            !self.colocate || self.count_spare_nodes() == 0,
            "--colocate has no machine for the fault join"
        );
        ensure!(
            !self.colocate || self.round_trip.is_zero() || !self.fault.iter().any(Fault::is_impairment),
            "the faults delay and loss cannot be combined with both --colocate and --round-trip"
        );
        ensure!(
            !self.process_per_host || !self.workload.contains(&Workload::PrivateCaches),
            "the workload private-caches needs a process for each client, not --process-per-host"
        );
        ensure!(
            self.engine_link.iter().all(|size| size.0 >= self.divisor),
            "each size of --engine-link must be at least --divisor bytes"
        );
        let has_cache =
            self.engine_link.is_empty() && self.systems.iter().any(|system| system.has_host_cache());
        let cache_bytes = if has_cache { self.host_cache.0 as f64 } else { 0.0 };
        let full_bytes = (self.count_nodes() + self.count_spare_nodes()) as f64 * self.node_memory.0 as f64
            + self.count_hosts() as f64 * cache_bytes
            + self.count_clients() as f64 * self.buffer_memory.0 as f64;
        let required = ByteSize((full_bytes / self.divisor as f64) as u64);
        let installed = ByteSize(kvfence_replay::cpu::read_memory_bytes() as u64);
        ensure!(
            required.0 < installed.0 / 10 * 9,
            "the nodes, host caches and buffers need {required}, and the machine has {installed}; \
             raise --divisor, or lower --nodes, --node-memory, --host-cache or --buffer-memory"
        );
        Ok(())
    }
}
