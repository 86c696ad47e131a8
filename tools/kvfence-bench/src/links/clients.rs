//! The client processes of one system: a `replay --worker` for each client or each host.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use kvfence_replay::cpu::count_cores;
use kvfence_replay::{Schedule, Statistics};
use kvfence_standin::Request;
use parking_lot::Mutex;

use super::network::{Network, SCRATCH_DIRECTORY};
use super::options::{LinksOptions, System};
use super::servers::Servers;
use crate::parallel::map_in_parallel;
use crate::replay::Job;
use crate::worker::{WorkerProcess, read_output};

const CLOSED_LOOP_TIMEOUT: Duration = Duration::from_secs(10);
/// In place of a closed loop, each client of 0.1.0 makes requests at this mean interval: four times the peak.
const FIRST_RELEASE_REQUEST_INTERVAL: Duration = Duration::from_millis(300);

/// The processes start with the first job. Client `id` runs on host `id` modulo the number of hosts.
pub struct Clients {
    commands: Vec<Command>,
    workers: Vec<WorkerProcess>,
    cache_directories: Vec<PathBuf>,
    token: String,
    /// Whether the program is from 0.1.0, which has no host cache and exits after one job.
    pub is_first_release: bool,
}

impl Clients {
    /// `programs` is the directory of `kvfence-bench`. With `has_private_caches`, the clients of a
    /// host divide its cache memory among them.
    pub fn new(
        options: &LinksOptions,
        network: &Network,
        (system, servers): (System, &Servers),
        programs: &Path,
        has_private_caches: bool,
    ) -> Result<Self> {
        let program = programs.join("kvfence-bench");
        let help = read_output(Command::new(&program).args(["replay", "--help"]))?;
        let is_first_release = !help.contains("--host-cache");
        ensure!(
            options.compute_time_per_block.is_zero() || help.contains("--compute-time-per-block"),
            "{} has no --compute-time-per-block",
            program.display()
        );
        let cache_count = match system.has_host_cache() && options.host_cache.0 > 0 && !is_first_release {
            true if has_private_caches => options.count_clients(),
            true => options.count_hosts(),
            false => 0,
        };
        let cache_directories: Vec<PathBuf> =
            (0..cache_count).map(|index| format!("{SCRATCH_DIRECTORY}/cache-{index}").into()).collect();
        let process_count =
            if options.process_per_host { options.count_hosts() } else { options.count_clients() };
        let clients_per_process = (options.count_clients() / process_count) as u64;
        let backend = match system.is_kvfence() {
            true => format!("kvfence --threads {}", options.count_threads()),
            // The memcached clients of a process share their connections.
            false => format!(
                "memcached-async --connections {} --window {}",
                u64::from(options.memcached_connections.get()) * clients_per_process,
                options.memcached_window
            ),
        };
        let flags = format!(
            "replay --worker --workload tellwick --verify sampled --backend {backend} --block-bytes {} --buffer-memory {} --seeds {}",
            options.get_block_bytes(),
            options.buffer_memory.0 * clients_per_process / options.divisor,
            servers.addresses.join(","),
        );
        let commands = (0..process_count).map(|id| {
            let mut command = network.hosts[id % network.hosts.len()].create_command(&program);
            command.args(flags.split(' '));
            if !is_first_release {
                command.arg(format!("--generator-threads={}", options.count_threads()));
            }
            if cache_count > 0 {
                let cache_bytes =
                    options.host_cache.0 / options.divisor / (cache_count / network.hosts.len()) as u64;
                command.arg(format!("--host-cache={cache_bytes}"));
                command.arg("--host-cache-directory").arg(&cache_directories[id % cache_count]);
            }
            command
        });
        let token = servers.token.clone();
        Ok(Self {
            commands: commands.collect(),
            workers: Vec::new(),
            cache_directories,
            token,
            is_first_release,
        })
    }

    pub fn has_caches(&self) -> bool {
        !self.cache_directories.is_empty()
    }

    /// Kills the processes and deletes their caches.
    pub fn stop_processes(&mut self) -> Result<()> {
        map_in_parallel(self.workers.drain(..), |worker| {
            drop(worker);
            Ok(())
        })?;
        let directories = self.cache_directories.iter().filter(|directory| directory.exists());
        map_in_parallel(directories, |directory| Ok(fs::remove_dir_all(directory)?)).map(drop)
    }

    fn start_processes(&mut self) -> Result<()> {
        for directory in &self.cache_directories {
            DirBuilder::new().mode(0o700).create(directory)?;
        }
        for template in &self.commands {
            let mut command = Command::new(template.get_program());
            command.args(template.get_args()).env("KVFENCE_TOKEN", &self.token);
            self.workers.push(WorkerProcess::spawn(command)?);
        }
        Ok(())
    }

    /// Gives each client its part of `schedule`, and returns once all are ready.
    pub fn prepare_schedule(&mut self, schedule: &Schedule) -> Result<()> {
        if self.is_first_release {
            self.stop_processes()?;
        }
        if self.workers.is_empty() {
            self.start_processes()?;
        }
        let mut parts = vec![Vec::new(); self.workers.len()];
        for request in &schedule.requests {
            parts[request.client as usize % self.workers.len()].push(request.clone());
        }
        for (worker, requests) in self.workers.iter_mut().zip(parts) {
            worker.send(&Job { has_successors: true, ..Job::new(Schedule { requests, ..*schedule }) })?;
        }
        self.workers.iter_mut().try_for_each(|worker| worker.receive::<String>().map(drop))
    }

    /// Runs `requests` in order, ignoring their arrival times and timeouts. One is in flight for each
    /// core, which uses the machine without making healthy servers look slow.
    pub fn run_closed_loop(&mut self, requests: &[Request]) -> Result<Statistics> {
        let reschedule = |request: &Request, arrival| Request {
            arrival,
            deadline: CLOSED_LOOP_TIMEOUT,
            cancel_after: None,
            ..request.clone()
        };
        let create_schedule =
            |requests| Schedule { warmup_fraction: 0.0, interval: Duration::ZERO, ..Schedule::new(requests) };
        if self.is_first_release {
            let spacing = FIRST_RELEASE_REQUEST_INTERVAL / self.commands.len() as u32;
            let requests =
                requests.iter().zip(0..).map(|(request, index)| reschedule(request, spacing * index));
            return self.run_schedule(&create_schedule(requests.collect()));
        }
        let total = Mutex::new(self.run_schedule(&create_schedule(Vec::new()))?);
        let workers: Vec<_> = self.workers.iter_mut().map(Mutex::new).collect();
        let next_index = AtomicUsize::new(0);
        map_in_parallel(0..count_cores(), |_| {
            while let Some(request) = requests.get(next_index.fetch_add(1, Ordering::Relaxed)) {
                let mut worker = workers[request.client as usize % workers.len()].lock();
                worker.send(&Job::new(create_schedule(vec![reschedule(request, Duration::ZERO)])))?;
                worker.send(&"start")?;
                worker.receive::<String>()?;
                let statistics = worker.receive()?;
                total.lock().merge(&statistics);
            }
            Ok(())
        })?;
        Ok(total.into_inner())
    }

    /// Prepares, starts and awaits `schedule`.
    pub fn run_schedule(&mut self, schedule: &Schedule) -> Result<Statistics> {
        self.prepare_schedule(schedule)?;
        self.start_schedule()?;
        self.collect_statistics()
    }

    /// Starts the schedule of the prepared job.
    pub fn start_schedule(&mut self) -> Result<()> {
        self.workers.iter_mut().try_for_each(|worker| worker.send(&"start"))
    }

    /// Waits for the end of the schedule.
    pub fn collect_statistics(&mut self) -> Result<Statistics> {
        let mut total: Statistics = self.workers[0].receive()?;
        for worker in &mut self.workers[1..] {
            total.merge(&worker.receive()?);
        }
        Ok(total)
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        _ = self.stop_processes();
    }
}
