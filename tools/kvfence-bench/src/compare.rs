//! `kvfence-bench compare`: the same workload, memory and machine for kvfence and each peer.

mod cores;
mod measures;
mod network;
mod results;
mod roofline;
mod systems;
mod writes;

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::ValueEnum;
use kvfence_replay::cpu::read_memory_bytes;
use serde::Serialize;

use crate::worker::write_message;
use cores::CorePartition;
use measures::Session;
use network::Network;
use results::{Comparison, SystemResults};
pub(crate) use systems::start_server;

const BLOCK_BYTES: usize = 2 << 20;
/// The `fixed-load` measure runs at this share of the best peer's maximum load.
const FIXED_LOAD_FRACTION: f64 = 0.7;

/// A system under test. They run in this order, because the peers set the fixed load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum System {
    Memcached,
    Redis,
    Valkey,
    /// Mooncake Store in TCP mode, through its Python API
    Mooncake,
    Kvfence,
    /// Checksummed blocks over raw TCP, without a cache; only the read measure
    Roofline,
}

impl System {
    fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Measure {
    /// One 80-block restore at a time
    Idle,
    /// The same from Python, for kvfence and Mooncake
    PythonIdle,
    /// Closed-loop restore throughput and CPU per GB
    Read,
    /// Closed-loop throughput of new blocks into full servers
    Write,
    /// p99 against offered load, and the highest load with p99 under 250 ms
    Curve,
    /// p99 at --load
    FixedLoad,
}

/// The flags of `compare`.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct CompareOptions {
    /// Systems to measure [default: all that are installed]
    #[arg(long = "system", value_name = "NAME", value_delimiter = ',')]
    systems: Vec<System>,
    /// Measures to take [default: all]
    #[arg(long = "measure", value_name = "NAME", value_delimiter = ',')]
    measures: Vec<Measure>,
    /// Offered GB/s of the fixed-load measure [default: 70% of the best peer's highest load]
    #[arg(long, value_name = "GB_PER_SECOND")]
    load: Option<f64>,
    /// Length of each measurement; the fixed-load measure takes four times as long
    #[arg(long, default_value = "3s", value_parser = kvfence_node::parse_duration)]
    step_duration: Duration,
    /// Total size of the shared prompts
    #[arg(long, value_name = "SIZE", default_value = "8GiB")]
    working_set: ByteSize,
    /// Cache memory of all servers of a system together
    #[arg(long, value_name = "SIZE", default_value = "16GiB")]
    memory: ByteSize,
    /// Memory for the blocks of running requests
    #[arg(long, value_name = "SIZE", default_value = "4GiB")]
    buffer_memory: ByteSize,
    /// Server processes of each system
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=480))]
    servers: u16,
    /// Client instances, and requests in flight in the closed-loop measures
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    clients: u16,
    /// Selects the prompts and the arrivals [default: random]
    #[arg(long, value_name = "N", default_value_t = rand::random(), hide_default_value = true)]
    seed: u32,
    /// Print the results as JSON
    #[arg(long)]
    json: bool,
    /// Python interpreter that has the kvfence and mooncake packages
    #[arg(long, value_name = "FILE", default_value = "python3")]
    python: PathBuf,
    /// Run the clients on this many cores, and the servers on the others [default: both on all]
    #[arg(long, value_name = "N", value_parser = parse_core_partition)]
    client_cores: Option<CorePartition>,
    /// Size of the kvfence clients' host cache
    #[arg(long, value_name = "SIZE", default_value = "0")]
    host_cache: ByteSize,
    /// I/O threads of each kvfence node [default: the cores, divided among the nodes]
    #[arg(long, value_name = "N")]
    node_threads: Option<usize>,
    /// Extra flag for the kvfence nodes; may be repeated
    #[arg(long = "node-argument", value_name = "FLAG", allow_hyphen_values = true)]
    node_arguments: Vec<String>,
    /// I/O threads that the kvfence clients share [default: the client's]
    #[arg(long, value_name = "N")]
    client_threads: Option<usize>,
    /// Give each kvfence client its own connections; the peers' clients always share one pool
    // Off, so that all systems have equally many connections. It costs throughput; turn it on to model
    // many inference servers. See `journal/data-path.md`.
    #[arg(long)]
    separate_clients: bool,
    /// Connections from each kvfence client to each node [default: the client's]
    #[arg(long, value_name = "N")]
    connections: Option<usize>,
    /// Connections to each memcached or RESP server [default: the cores, divided among the servers]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    peer_connections: Option<u16>,
    /// Upper limit of tcp_wmem while a peer runs; kvfence runs with the kernel's default
    #[arg(long, value_name = "SIZE", default_value = "512KiB")]
    peer_send_buffer: ByteSize,
}

fn parse_core_partition(client_core_count: &str) -> anyhow::Result<CorePartition> {
    CorePartition::new(client_core_count.parse()?)
}

impl CompareOptions {
    fn includes_measure(&self, measure: Measure) -> bool {
        self.measures.is_empty() || self.measures.contains(&measure)
    }

    fn validate(&self) -> anyhow::Result<()> {
        let Self { working_set, memory, buffer_memory, .. } = *self;
        ensure!(working_set < memory, "--working-set {working_set} must be less than --memory {memory}");
        ensure!(
            buffer_memory >= ByteSize::mib(512),
            "--buffer-memory is {buffer_memory}; expected 512MiB or more"
        );
        let has_unrestricted_client = self.systems.is_empty()
            || self.systems.iter().any(|system| matches!(system, System::Mooncake | System::Roofline))
            || self.includes_measure(Measure::PythonIdle);
        ensure!(
            self.client_cores.is_none() || !has_unrestricted_client,
            "--client-cores needs a --system without mooncake and roofline, and a --measure without python-idle"
        );
        let machine_memory = ByteSize(read_memory_bytes() as u64);
        ensure!(
            memory.0.saturating_add(buffer_memory.0) < machine_memory.0,
            "--memory {memory} and --buffer-memory {buffer_memory} exceed the machine's {machine_memory}"
        );
        let (step_duration, load) = (self.step_duration, self.load.unwrap_or(1.0));
        ensure!(
            (0.1..=600.0).contains(&step_duration.as_secs_f64()),
            "--step-duration is {step_duration:?}; expected 100ms to 10min"
        );
        ensure!((0.1..=1000.0).contains(&load), "--load is {load}; expected 0.1 to 1000 GB/s");
        Ok(())
    }
}

/// Runs the command. Fails the exit code on a wrong hit or if a started system fails.
pub fn run_compare(options: CompareOptions) -> anyhow::Result<ExitCode> {
    options.validate()?;
    kvfence_net::raise_descriptor_limit();
    let network = Network::isolate()?;
    let mut comparison = Comparison::new(&options, network.is_isolated());
    for &system in System::value_variants() {
        if !options.systems.is_empty() && !options.systems.contains(&system) {
            continue;
        }
        if let Err(error) = systems::check_available(system, &options, &network) {
            ensure!(options.systems.is_empty(), "cannot measure {}: {error:#}", system.get_name());
            eprintln!("{}: skipped: {error:#}", system.get_name());
            comparison.skipped.insert(system, format!("{error:#}"));
        } else if let Err(error) = measure_system(system, &options, &network, &mut comparison) {
            eprintln!("{}: failed: {error:#}", system.get_name());
            comparison.failed.insert(system, format!("{error:#}"));
        }
    }
    comparison.compute_ratios();
    if options.json {
        write_message(io::stdout(), &comparison)?;
    } else {
        print!("{comparison}");
    }
    Ok(if comparison.is_correct() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn measure_system(
    system: System,
    options: &CompareOptions,
    network: &Network,
    comparison: &mut Comparison,
) -> anyhow::Result<()> {
    let is_peer = system < System::Kvfence;
    network.set_send_buffer_limit(is_peer.then_some(options.peer_send_buffer.0))?;
    if system == System::Roofline {
        let roofline = roofline::measure_roofline(options.working_set.0 as usize, options.step_duration)?;
        eprintln!("roofline read: {roofline}");
        comparison.systems.insert(system, SystemResults { read: Some(roofline), ..SystemResults::default() });
        return Ok(());
    }
    let mut load = options.load;
    if system == System::Kvfence && load.is_none() && options.includes_measure(Measure::FixedLoad) {
        match comparison.find_best_peer() {
            Some((peer, max_load)) => {
                let fixed_load = *load.insert(max_load * FIXED_LOAD_FRACTION);
                network.set_send_buffer_limit(Some(options.peer_send_buffer.0))?;
                let mut session = Session::start(peer, options)?;
                session.prefill_prompts()?;
                let point = session.measure_fixed_load(fixed_load)?;
                let results = comparison.systems.entry(peer).or_default();
                results.fixed_load = Some(point);
                results.wrong_hits += session.wrong_hits;
                network.set_send_buffer_limit(None)?;
            }
            None => eprintln!("fixed-load: skipped: it needs --load or the curve of a peer"),
        }
    }
    comparison.systems.insert(system, Session::start(system, options)?.take_measures(load)?);
    Ok(())
}
