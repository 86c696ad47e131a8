//! `kvfence-bench scale`: what membership and connections cost on a large, idle local cluster.

mod clients;

use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result};
use clap::builder::RangedU64ValueParser;
use kvfence_client::ClientConfig;
use kvfence_core::message::{Request, Response};
use kvfence_local::{
    ClusterConfig, EtcdCluster, EtcdConfig, LocalCluster, fetch_metric, find_kvfence_executable,
};
use kvfence_net::{connect, raise_descriptor_limit};
use kvfence_replay::cpu::read_cpu_seconds;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use self::clients::{ClientPool, run_worker};
use crate::faults::history::{Micros, read_time};
use crate::faults::procfs::read_usage;
use crate::worker::write_message;

const NODE_MEMORY_BYTES: u64 = 4 << 20;
/// A node of a large ring announces a change to few of its connections, so each is polled.
const RING_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(60);

/// The flags of `scale`.
#[derive(Debug, clap::Args)]
pub struct ScaleOptions {
    /// Number of nodes, on a three-member etcd
    #[arg(long, default_value_t = 48, value_parser = RangedU64ValueParser::<usize>::new().range(1..=2048))]
    nodes: usize,
    /// Number of idle client instances
    #[arg(long, default_value_t = 400, value_parser = RangedU64ValueParser::<usize>::new().range(1..=16_384))]
    clients: usize,
    /// Number of nodes that join afterwards, one in each interval
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(..=8))]
    joins: u8,
    /// Length of each measured interval
    #[arg(long, default_value = "3s", value_parser = kvfence_node::parse_duration)]
    interval: Duration,
    /// Hold clients for the parent process
    #[arg(long, hide = true)]
    worker: bool,
}

/// The processes and the etcd members whose counters are read.
struct Meter {
    etcd_addresses: Vec<String>,
    /// The processes of etcd, of the nodes and of the clients.
    pid_groups: [(&'static str, Vec<u32>); 3],
    interval: Duration,
}

impl Meter {
    /// Returns the CPU seconds of each process, and etcd's committed proposals and sent bytes.
    fn read_counters(&self) -> Result<(Vec<Vec<f64>>, f64, f64)> {
        let read_group =
            |(_, pids): &(_, Vec<u32>)| pids.iter().map(|&pid| read_cpu_seconds(&[pid])).collect();
        let fetch_sent_bytes =
            |address: &String| fetch_metric(address, "etcd_network_client_grpc_sent_bytes_total");
        Ok((
            self.pid_groups.iter().map(read_group).collect::<Result<_>>()?,
            fetch_metric(&self.etcd_addresses[0], "etcd_server_proposals_committed_total")?,
            self.etcd_addresses.iter().map(fetch_sent_bytes).sum::<Result<_>>()?,
        ))
    }

    /// Runs `action`, lets the interval end, and prints one JSON line with what was used meanwhile.
    fn measure_phase(&self, phase: &str, action: impl FnOnce() -> Result<Value>) -> Result<()> {
        let ((cpu_before, proposals_before, bytes_before), started_at) =
            (self.read_counters()?, Instant::now());
        let mut report = action()?;
        thread::sleep(self.interval.saturating_sub(started_at.elapsed()));
        let (seconds, (cpu_after, proposals, bytes)) =
            (started_at.elapsed().as_secs_f64(), self.read_counters()?);
        for (((group, pids), before), after) in self.pid_groups.iter().zip(cpu_before).zip(cpu_after) {
            let cpu_seconds = after.iter().zip(before).map(|(after, before)| after - before);
            let usages: Vec<_> = pids.iter().filter_map(|&pid| read_usage(pid)).collect();
            report[group] = json!({
                "processes": pids.len(),
                "cpu_seconds": cpu_seconds.clone().sum::<f64>(),
                "max_cpu_seconds": cpu_seconds.fold(0.0, f64::max),
                "resident_bytes": usages.iter().map(|usage| usage.resident_bytes).sum::<u64>(),
                "descriptors": usages.iter().map(|usage| usage.descriptor_count).sum::<u64>(),
            });
        }
        report["etcd"]["writes"] = json!(proposals - proposals_before);
        report["etcd"]["sent_bytes"] = json!(bytes - bytes_before);
        (report["phase"], report["seconds"]) = (json!(phase), json!(seconds));
        write_message(io::stdout(), &report)
    }
}

/// Runs the command.
pub fn run_scale(options: ScaleOptions) -> Result<ExitCode> {
    let descriptor_limit = raise_descriptor_limit();
    if options.worker {
        return run_worker().map(|()| ExitCode::SUCCESS);
    }
    let mut etcd = EtcdCluster::start(EtcdConfig::default())?;
    let started_at = Instant::now();
    let mut cluster = LocalCluster::start(ClusterConfig {
        membership_url: Some(etcd.get_membership_url()),
        threads_per_node: Some(1),
        ..ClusterConfig::new(find_kvfence_executable()?, options.nodes, NODE_MEMORY_BYTES)
    })?;
    let start_seconds = started_at.elapsed().as_secs_f64();
    let etcd_addresses = etcd.get_addresses();
    let etcd_pids = (0..etcd_addresses.len()).map(|index| Ok(etcd.get_process(index)?.pid()));
    let node_pids = cluster.nodes.iter().map(|node| node.process.pid()).collect();
    let pid_groups =
        [("etcd", etcd_pids.collect::<Result<_>>()?), ("nodes", node_pids), ("clients", Vec::new())];
    let mut meter = Meter { etcd_addresses, pid_groups, interval: options.interval };
    meter.measure_phase("no_clients", || Ok(json!({ "start_seconds": start_seconds })))?;

    let mut clients = ClientPool::start(&cluster.get_seeds(), options.clients, descriptor_limit)?;
    meter.pid_groups[2].1 = clients.list_pids();
    meter.measure_phase("connect", || {
        let (start, times) = clients.time_ring_arrivals(options.nodes, || Ok(read_time()))?;
        Ok(json!({ "client_delay_ms": summarize_delays(start, times) }))
    })?;
    meter.measure_phase("idle", || Ok(json!({})))?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    for _ in 0..options.joins {
        let pollers = runtime.block_on(poll_ring_versions(&cluster.get_seeds()))?;
        meter.measure_phase("join", || {
            let member_count = cluster.nodes.len() + 1;
            let (start, client_times) =
                clients.time_ring_arrivals(member_count, || cluster.add_node().map(|_| read_time()))?;
            let node_times = runtime.block_on(pollers.join_all()).into_iter().collect::<Result<_>>()?;
            Ok(json!({
                "node_delay_ms": summarize_delays(start, node_times),
                "client_delay_ms": summarize_delays(start, client_times),
            }))
        })?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns a task for each node that yields the time of its next ring change.
async fn poll_ring_versions(addresses: &[String]) -> Result<JoinSet<Result<Micros>>> {
    let (security, mut tasks) = (ClientConfig::new(addresses).to_security(), JoinSet::new());
    for address in addresses {
        let mut connection = connect(address, &security).await?;
        let initial_version =
            connection.call::<Response>(&Request::Ping { payload_bytes: 0 }).await?.ring_version;
        let wait_for_change = async move {
            while connection.call::<Response>(&Request::Ping { payload_bytes: 0 }).await?.ring_version
                == initial_version
            {
                tokio::time::sleep(RING_POLL_INTERVAL).await;
            }
            Ok(read_time())
        };
        tasks.spawn(async {
            tokio::time::timeout(PROPAGATION_TIMEOUT, wait_for_change)
                .await
                .context("a node saw no ring change")?
        });
    }
    Ok(tasks)
}

/// Returns the median and the largest time after `start`, in milliseconds.
fn summarize_delays(start: Micros, mut times: Vec<Micros>) -> Value {
    times.sort_unstable();
    let get_delay = |index: usize| times[index].saturating_sub(start) / 1000;
    json!({ "p50": get_delay(times.len() / 2), "max": get_delay(times.len() - 1) })
}
