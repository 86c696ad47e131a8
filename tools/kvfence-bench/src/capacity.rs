//! `kvfence-bench capacity`: one replay on kvfence with disks and on memcached with extstore, at equal sizes.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use kvfence_local::{ClusterConfig, LocalCluster, Process, find_kvfence_executable};
use rustix::fs::{Advice, fadvise};
use serde::Serialize;
use serde_json::Value;

use crate::compare::start_server;
use crate::worker::{create_bound_command, write_message};

/// extstore has no direct I/O, so the page cache would add to its memory. Its files' pages are dropped this often.
const PAGE_CACHE_DROP_INTERVAL: Duration = Duration::from_millis(100);
/// Every item is written at once, so that eviction from memory loses none. By default, compaction keeps a quarter
/// of the file free.
const EXTSTORE_OPTIONS: &str = "ext_page_size=8,ext_wbuf_size=4,ext_threads=8,ext_item_age=0,ext_max_sleep=1000,\
    ext_compact_under=2,ext_drop_under=2,slab_automove_freeratio=0.1";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum System {
    Kvfence,
    /// memcached with extstore
    Memcached,
}

/// The flags of `capacity`.
#[derive(Clone, Debug, clap::Args)]
pub struct CapacityOptions {
    /// Systems to measure, in this order; repeat them to alternate
    #[arg(
        long = "system",
        value_name = "NAME,...",
        value_delimiter = ',',
        default_value = "memcached,kvfence"
    )]
    systems: Vec<System>,
    /// Number of servers
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    servers: u8,
    /// Block memory of each server
    #[arg(long, value_name = "SIZE")]
    memory: ByteSize,
    /// Size of each server's file
    #[arg(long, value_name = "SIZE")]
    disk: ByteSize,
    /// Existing directory for the files, on the drive to measure
    #[arg(long, value_name = "DIRECTORY", default_value = "/var/tmp")]
    directory: PathBuf,
    /// Further flag for each kvfence node, such as --node-argument=--disk-write-limit=800MB/s
    #[arg(long = "node-argument", value_name = "FLAG", allow_hyphen_values = true)]
    node_arguments: Vec<String>,
    /// memcached's -o options, apart from ext_path
    #[arg(long, value_name = "OPTIONS", default_value = EXTSTORE_OPTIONS)]
    extstore_options: String,
    /// Print one JSON object for each run, with the whole report of replay
    #[arg(long)]
    json: bool,
    /// Flags for replay; give --seed, so that all runs have the same requests
    #[arg(last = true, required = true, value_name = "REPLAY_FLAG")]
    replay_arguments: Vec<String>,
}

#[derive(Serialize)]
struct Measurement {
    system: System,
    /// What all servers wrote to their files, in the warm-up too.
    written_bytes: u64,
    report: Value,
}

/// Returns the bytes that a process has sent to storage.
fn read_written_bytes(pid: u32) -> anyhow::Result<u64> {
    let path = format!("/proc/{pid}/io");
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
    let value = text.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(value.with_context(|| format!("{path} has no write_bytes"))?.parse()?)
}

impl CapacityOptions {
    fn run_replay(&self, system: System, addresses: &[String], pids: &[u32]) -> anyhow::Result<Measurement> {
        let backend = if system == System::Kvfence { "kvfence" } else { "memcached" };
        let mut command: Command = create_bound_command(std::env::current_exe()?);
        command.args(["replay", "--json", "--backend", backend, "--seeds", &addresses.join(",")]);
        let output = command.args(&self.replay_arguments).stderr(Stdio::inherit()).output()?;
        // A run with a wrong hit or a late call fails, but has a report.
        let report = serde_json::from_slice(&output.stdout)
            .with_context(|| format!("replay ended with {} and no report", output.status))?;
        let written_bytes = pids.iter().map(|&pid| read_written_bytes(pid)).sum::<anyhow::Result<_>>()?;
        Ok(Measurement { system, written_bytes, report })
    }

    fn measure_kvfence(&self, directory: &Path) -> anyhow::Result<Measurement> {
        let cluster = LocalCluster::start(ClusterConfig {
            disk: Some((directory.into(), self.disk.0)),
            node_arguments: self.node_arguments.clone(),
            ..ClusterConfig::new(find_kvfence_executable()?, self.servers.into(), self.memory.0)
        })?;
        let pids: Vec<u32> = cluster.nodes.iter().map(|node| node.process.pid()).collect();
        self.run_replay(System::Kvfence, &cluster.get_seeds(), &pids)
    }

    fn measure_memcached(&self, directory: &Path) -> anyhow::Result<Measurement> {
        let (mut servers, mut addresses, mut files) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..self.servers {
            let path = directory.join(format!("extstore-{index}"));
            let (server, address) = start_server(|port| {
                let mut command = create_bound_command("memcached");
                let flags =
                    format!("-u root -l 127.0.0.1 -U 0 -p {port} -m {} -I 4m -t 4 -o", self.memory.0 >> 20);
                // memcached ignores the options after ext_path.
                let path_option = format!("ext_path={}:{}M", path.display(), self.disk.0 >> 20);
                command.args(flags.split(' ')).arg(format!("{},{path_option}", self.extstore_options));
                Ok(command)
            })
            .context("cannot start memcached with extstore")?;
            servers.push(server);
            addresses.push(address);
            files.push(File::open(&path).with_context(|| format!("cannot open {}", path.display()))?);
        }
        let pids: Vec<u32> = servers.iter().map(Process::pid).collect();
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let dropper = std::thread::spawn(move || {
            while stop_receiver.recv_timeout(PAGE_CACHE_DROP_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                files.iter().try_for_each(|file| fadvise(file, 0, None, Advice::DontNeed))?;
            }
            anyhow::Ok(())
        });
        let measurement = self.run_replay(System::Memcached, &addresses, &pids);
        drop(stop_sender);
        dropper.join().expect("the thread does not panic").context("cannot drop the page cache")?;
        measurement
    }
}

/// Runs the command. Fails the exit code on a wrong hit, or on a deadline violation by kvfence.
pub fn run_capacity(options: &CapacityOptions) -> anyhow::Result<ExitCode> {
    ensure!(options.disk > options.memory, "--disk is {}; expected more than --memory", options.disk);
    if !options.json {
        println!(
            "system     amplification  hit rate  restore p50 ms  p99 ms  written GB  wrong hits  late calls"
        );
    }
    let mut exit_code = ExitCode::SUCCESS;
    for &system in &options.systems {
        let directory = tempfile::tempdir_in(&options.directory).context("cannot use --directory")?;
        let measurement = match system {
            System::Kvfence => options.measure_kvfence(directory.path())?,
            System::Memcached => options.measure_memcached(directory.path())?,
        };
        let get_number =
            |pointer| measurement.report.pointer(pointer).and_then(Value::as_f64).unwrap_or(f64::NAN);
        let (wrong_hits, late_calls) = (get_number("/wrong_hits"), get_number("/deadline_violations"));
        if wrong_hits != 0.0 || system == System::Kvfence && late_calls != 0.0 {
            exit_code = ExitCode::FAILURE;
        }
        if options.json {
            write_message(std::io::stdout(), &measurement)?;
            continue;
        }
        println!(
            "{:<10} {:>13.3} {:>9.3} {:>15.1} {:>7.1} {:>11.2} {wrong_hits:>11} {late_calls:>11}",
            format!("{system:?}").to_lowercase(),
            get_number("/amplification"),
            get_number("/prefix_hit_rate"),
            get_number("/restore_ms/p50"),
            get_number("/restore_ms/p99"),
            measurement.written_bytes as f64 / 1e9,
        );
    }
    Ok(exit_code)
}
