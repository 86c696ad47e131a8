//! `kvfence up`.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::builder::RangedU64ValueParser;
use futures_util::StreamExt;
use kvfence_core::limits::MAX_MEMBER_COUNT;
use kvfence_local::{ClusterConfig, LocalCluster, NodeAnnouncement};
use kvfence_node::{DiskFile, SecurityOptions};
use serde::Serialize;
use signal_hook::consts::SIGCHLD;
use signal_hook_tokio::Signals;

use crate::output::{print_json, print_line, print_table};
use crate::signals::StopSignals;

/// How long nodes may take to drain and to leave an external membership store before they are killed.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(75);

#[derive(clap::Args)]
pub struct UpOptions {
    /// Number of node processes
    #[arg(long, value_name = "N", default_value_t = 3)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=MAX_MEMBER_COUNT as u64))]
    nodes: usize,
    /// Block memory of each node
    #[arg(long, value_name = "SIZE", default_value = "512MiB")]
    memory: ByteSize,
    /// Give each node a disk tier: the file DIRECTORY/NAME.disk of this size
    #[arg(long, value_name = "DIRECTORY:SIZE")]
    disk: Option<DiskFile>,
    /// Average rate of each node's writes to its file, such as 100MB/s [default: 4 times its size a day]
    #[arg(long, value_name = "RATE", requires = "disk")]
    disk_write_limit: Option<String>,
    /// Most memory for each node's index of its file [default: 1/32 of --memory]
    #[arg(long, value_name = "SIZE", requires = "disk")]
    disk_index_memory: Option<ByteSize>,
    /// Longest restart or pause after which a node keeps its blocks on disk; 0s keeps none [default: 15m]
    #[arg(long, value_name = "DURATION", requires = "disk")]
    restart_timeout: Option<String>,
    /// Port of the coordinator, which the nodes' ports follow; 0 picks free ports
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    base_port: u16,
    /// I/O threads of each node [default: the cores divided by the nodes, rounded up]
    #[arg(long, value_name = "COUNT", value_parser = RangedU64ValueParser::<usize>::new().range(1..=256))]
    threads: Option<usize>,
    /// Use this membership store instead of starting a coordinator
    #[arg(long, value_name = "URL")]
    membership: Option<String>,
    /// Write each process's log to DIRECTORY/NAME.log instead of the standard error
    #[arg(long, value_name = "DIRECTORY")]
    log_directory: Option<PathBuf>,
    /// Print one line of JSON once all nodes serve
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    security: SecurityOptions,
    /// Flags for every node
    #[arg(last = true, value_name = "NODE_FLAGS")]
    node_arguments: Vec<String>,
}

#[derive(Serialize)]
struct ClusterAnnouncement {
    seeds: Vec<String>,
    membership: String,
    coordinator_pid: Option<u32>,
    nodes: Vec<NodeAnnouncement>,
}

/// Starts a cluster of this executable, after checking that the machine has the memory for all nodes.
pub fn start_cluster(config: ClusterConfig) -> Result<LocalCluster> {
    let (node_count, memory) = (config.node_count, ByteSize(config.memory_bytes));
    kvfence_node::arena::check_available_memory(ByteSize(memory.0.saturating_mul(node_count as u64)))
        .with_context(|| format!("cannot start {node_count} nodes with {memory} of memory each"))?;
    LocalCluster::start(config)
}

pub async fn run_cluster(options: UpOptions, log_arguments: Vec<String>) -> Result<()> {
    options.security.load_server_security()?;
    if let Some(directory) = &options.log_directory {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create --log-directory {}", directory.display()))?;
    }
    let disk_arguments = prepare_disk(&options)?;
    let common_arguments = [format_security_arguments(&options.security), log_arguments].concat();
    if options.base_port != 0 && options.membership.is_none() && io::stderr().is_terminal() {
        let note = "At a fixed port, the nodes start after 6 s; --base-port 0 starts at once.";
        _ = writeln!(io::stderr(), "{note}");
    }
    // Until the handlers are installed, a signal kills this process, and its children with it.
    let mut cluster = start_cluster(ClusterConfig {
        base_port: options.base_port,
        threads_per_node: options.threads,
        membership_url: options.membership,
        secret_file: options.security.secret_file,
        node_arguments: [common_arguments.clone(), disk_arguments, options.node_arguments].concat(),
        coordinator_arguments: common_arguments,
        disk: options.disk.map(|disk| (disk.path, disk.size.0)),
        log_directory: options.log_directory,
        ..ClusterConfig::new(std::env::current_exe()?, options.nodes, options.memory.0)
    })?;
    let mut signals = StopSignals::install()?;
    announce_cluster(&cluster, options.json)?;

    tokio::select! {
        result = report_exits(&mut cluster) => result?,
        () = signals.wait_for_signal() => {}
    }
    // The embedded coordinator ends with the nodes, but an external store would keep their registrations.
    if cluster.coordinator.is_none() {
        cluster.nodes.iter_mut().try_for_each(|node| node.process.request_termination())?;
        tokio::select! {
            result = tokio::time::timeout(LEAVE_TIMEOUT, wait_for_node_exits(&mut cluster)) => {
                result.with_context(|| format!("the nodes did not leave within {LEAVE_TIMEOUT:?}"))??;
            }
            () = signals.wait_for_signal() => {}
        }
    }
    Ok(())
}

/// Creates the directory of `--disk`, and returns the other disk flags for each node.
fn prepare_disk(options: &UpOptions) -> Result<Vec<String>> {
    if let Some(DiskFile { path, .. }) = &options.disk {
        std::fs::create_dir_all(path)
            .with_context(|| format!("cannot create the --disk directory {}", path.display()))?;
    }
    let write_limit = options.disk_write_limit.as_ref().map(|rate| format!("--disk-write-limit={rate}"));
    let index_memory = options.disk_index_memory.map(|size| format!("--disk-index-memory={}", size.0));
    let restart_timeout =
        options.restart_timeout.as_ref().map(|timeout| format!("--restart-timeout={timeout}"));
    Ok([write_limit, index_memory, restart_timeout].into_iter().flatten().collect())
}

fn format_security_arguments(security: &SecurityOptions) -> Vec<String> {
    let format_path = |path: &Option<PathBuf>| path.as_ref().map(|path| path.display().to_string());
    let flags = [
        ("cluster-name", Some(security.cluster_name.clone())),
        ("tls-certificate-file", format_path(&security.tls_certificate_file)),
        ("tls-key-file", format_path(&security.tls_key_file)),
        ("tls-authority-file", format_path(&security.tls_authority_file)),
        ("tls-server-name", security.tls_server_name.clone()),
    ];
    flags.into_iter().filter_map(|(flag, value)| Some(format!("--{flag}={}", value?))).collect()
}

fn announce_cluster(cluster: &LocalCluster, as_json: bool) -> Result<()> {
    if as_json {
        let nodes = cluster.nodes.iter().map(|node| NodeAnnouncement {
            name: node.name.clone(),
            address: node.address.clone(),
            admin_address: Some(node.admin_address.clone()),
            pid: node.process.pid(),
        });
        return print_json(&ClusterAnnouncement {
            seeds: cluster.get_seeds(),
            membership: cluster.membership_url.clone(),
            coordinator_pid: cluster.coordinator.as_ref().map(|coordinator| coordinator.process.pid()),
            nodes: nodes.collect(),
        });
    }
    let rows = cluster.nodes.iter().map(|node| {
        [node.name.clone(), node.address.clone(), node.admin_address.clone(), node.process.pid().to_string()]
    });
    print_table(["NODE", "ADDRESS", "ADMIN", "PID"], rows)?;
    let seeds: Vec<_> = cluster.get_seeds().into_iter().take(3).collect();
    print_line(format_args!("Membership: {}", cluster.membership_url))?;
    print_line(format_args!("Connect with --seeds {}. Ctrl-C stops the cluster.", seeds.join(",")))
}

/// Reaps and logs each process that exits. Returns only on an error.
async fn report_exits(cluster: &mut LocalCluster) -> Result<()> {
    let mut child_signals = Signals::new([SIGCHLD])?;
    let nodes = cluster.nodes.iter_mut().map(|node| (node.name.as_str(), &mut node.process));
    let coordinator =
        cluster.coordinator.iter_mut().map(|coordinator| ("coordinator", &mut coordinator.process));
    let mut running: Vec<_> = nodes.chain(coordinator).collect();
    loop {
        running.retain_mut(|(name, process)| match process.get_exit_status() {
            Ok(Some(status)) => {
                tracing::warn!(name, %status, "a process exited and is not restarted");
                false
            }
            _ => true,
        });
        child_signals.next().await;
    }
}

async fn wait_for_node_exits(cluster: &mut LocalCluster) -> Result<()> {
    let mut child_signals = Signals::new([SIGCHLD])?;
    for node in &mut cluster.nodes {
        while node.process.get_exit_status()?.is_none() {
            child_signals.next().await;
        }
    }
    Ok(())
}
