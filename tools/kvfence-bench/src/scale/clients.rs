//! Idle client instances in worker processes, as many as the descriptor limit requires.

use std::io;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kvfence_client::{Client, ClientConfig, Runtime};

use super::PROPAGATION_TIMEOUT;
use crate::faults::history::{Micros, read_time};
use crate::worker::{WorkerProcess, read_message, write_message};

const THREADS_PER_PROCESS: usize = 2;
/// Descriptors of a client beyond one for each node: for ring requests and for nodes that join later.
const SPARE_DESCRIPTOR_COUNT: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct ClientPool(Vec<WorkerProcess>);

impl ClientPool {
    /// Starts `client_count` clients of the cluster whose nodes are `seeds`.
    pub(super) fn start(seeds: &[String], client_count: usize, descriptor_limit: usize) -> Result<Self> {
        let clients_per_process = (descriptor_limit / (seeds.len() + SPARE_DESCRIPTOR_COUNT)).max(1);
        let workers = (0..client_count).step_by(clients_per_process).map(|first_index| {
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["scale", "--worker"]);
            let mut worker = WorkerProcess::spawn(command)?;
            worker.send(&(seeds, clients_per_process.min(client_count - first_index)))?;
            Ok(worker)
        });
        Ok(Self(workers.collect::<Result<_>>()?))
    }

    pub(super) fn list_pids(&self) -> Vec<u32> {
        self.0.iter().map(WorkerProcess::pid).collect()
    }

    /// Runs `change`, and returns its result and the time at which each client had `member_count` members.
    pub(super) fn time_ring_arrivals<T>(
        &mut self,
        member_count: usize,
        change: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Vec<Micros>)> {
        self.0.iter_mut().try_for_each(|worker| worker.send(&member_count))?;
        let result = change()?;
        let times = self.0.iter_mut().map(WorkerProcess::receive).collect::<Result<Vec<Vec<Micros>>>>()?;
        Ok((result, times.concat()))
    }
}

/// The worker's side of [`ClientPool`]. It runs until the parent kills it.
pub(super) fn run_worker() -> Result<()> {
    kvfence_local::bind_lifetime_to_parent()?;
    let (seeds, client_count): (Vec<String>, usize) = read_message(io::stdin().lock())?;
    let (config, runtime) = (ClientConfig::new(seeds), Runtime::new(Some(THREADS_PER_PROCESS))?);
    let clients: Vec<_> = (0..client_count).map(|_| Client::with_runtime(config.clone(), &runtime)).collect();
    loop {
        let member_count: usize = read_message(io::stdin().lock())?;
        let (mut waiting, mut times) = (Vec::from_iter(&clients), Vec::new());
        let deadline = Instant::now() + PROPAGATION_TIMEOUT;
        while !waiting.is_empty() {
            ensure!(Instant::now() < deadline, "{} clients got no ring of {member_count}", waiting.len());
            thread::sleep(POLL_INTERVAL);
            waiting.retain(|client| client.get_ring().members.len() != member_count);
            times.resize(client_count - waiting.len(), read_time());
        }
        write_message(io::stdout(), &times)?;
    }
}
