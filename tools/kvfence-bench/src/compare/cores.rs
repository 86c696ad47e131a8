//! Separate cores for the clients and the servers.

use anyhow::{Context, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;

/// A division of the usable cores.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(into = "u32")]
pub struct CorePartition {
    client_cores: CpuSet,
    server_cores: CpuSet,
}

/// The number of the clients' cores.
impl From<CorePartition> for u32 {
    fn from(partition: CorePartition) -> Self {
        partition.client_cores.count()
    }
}

impl CorePartition {
    /// Gives the first `client_core_count` of the calling thread's cores to the clients, and the rest to the servers.
    pub fn new(client_core_count: usize) -> anyhow::Result<Self> {
        Self::divide_cores(sched_getaffinity(None)?, client_core_count)
    }

    fn divide_cores(usable_cores: CpuSet, client_core_count: usize) -> anyhow::Result<Self> {
        let core_count = usable_cores.count() as usize;
        ensure!(
            (1..core_count).contains(&client_core_count),
            "--client-cores is {client_core_count}; expected at least 1, and fewer than the {core_count} usable cores"
        );
        let (mut client_cores, mut server_cores) = (CpuSet::new(), usable_cores);
        for core in (0..CpuSet::MAX_CPU).filter(|&core| usable_cores.is_set(core)).take(client_core_count) {
            client_cores.set(core);
            server_cores.unset(core);
        }
        Ok(Self { client_cores, server_cores })
    }
}

/// Runs `start_servers` on the servers' cores, and then moves the calling thread to the clients' cores. New threads
/// and processes inherit the cores.
pub fn start_on_server_cores<T>(
    partition: Option<CorePartition>,
    start_servers: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let Some(CorePartition { client_cores, server_cores }) = partition else { return start_servers() };
    sched_setaffinity(None, &server_cores).context("cannot select the servers' cores")?;
    let servers = start_servers();
    sched_setaffinity(None, &client_cores).context("cannot select the clients' cores")?;
    servers
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_set(cores: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        set
    }

    #[test]
    fn clients_and_servers_get_disjoint_usable_cores() {
        let usable_cores = create_set(&[1, 4, 5, 9]);
        let partition = CorePartition::divide_cores(usable_cores, 2).unwrap();
        assert_eq!(partition.client_cores, create_set(&[1, 4]));
        assert_eq!(partition.server_cores, create_set(&[5, 9]));
        assert!([0, 4].iter().all(|&count| CorePartition::divide_cores(usable_cores, count).is_err()));
    }
}
