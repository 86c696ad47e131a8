//! Applies the faults of a timeline to the servers and the links.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kvfence_local::Process;
use kvfence_replay::cpu::read_cpu_seconds;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;

use super::fault::{Fault, FaultKind};
use super::network::{ImpairedRoute, LinkState, Machine, Network, set_links};
use super::options::LinksOptions;
use super::servers::{POLL_INTERVAL, Server, Servers};
use crate::parallel::map_in_parallel;

/// The default period of a control group's CPU quota.
const QUOTA_PERIOD: Duration = Duration::from_millis(100);
const QUOTA_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// What a fault did. Times are seconds from the start of the run.
#[derive(Serialize)]
pub struct Injection {
    pub name: String,
    pub start_seconds: u64,
    /// The scheduled end, or that of a rolling restart. `None` if the fault lasted to the end of the run.
    pub end_seconds: Option<u64>,
    /// The last signal, change of a link, exit or readiness. `None` if a node had yet to exit or become
    /// ready at the end of the run.
    pub last_event_seconds: Option<f64>,
    /// For each node of a rolling restart, the time from its SIGTERM to its readiness.
    pub restart_seconds: Vec<f64>,
}

/// The targets of the faults, and the period of the run.
pub struct Injector<'a> {
    pub options: &'a LinksOptions,
    pub network: &'a Network,
    pub servers: &'a Servers,
    pub start: Instant,
    pub end: Instant,
}

fn sleep_until(time: Instant) {
    thread::sleep(time.duration_since(Instant::now()));
}

fn apply_to_processes(servers: &[Mutex<Server>], action: fn(&mut Process) -> Result<()>) -> Result<()> {
    servers.iter().try_for_each(|server| action(server.lock().get_process()?))
}

/// Stops each process for the rest of a period once it has used its quota, as a control group does.
/// Unlike a control group, this leaves nothing behind if the benchmark is killed.
fn enforce_quotas(pids: &[u32], quotas: &[f64], end: Instant) -> Result<()> {
    let send_signal =
        |pid: u32, signal| anyhow::Ok(kill_process(Pid::from_raw(pid as i32).context("pid 0")?, signal)?);
    let mut limits = read_cpu_times(pids)?;
    while Instant::now() < end {
        let (period_end, mut is_stopped) = (Instant::now() + QUOTA_PERIOD, vec![false; pids.len()]);
        for ((limit, used_seconds), quota) in limits.iter_mut().zip(read_cpu_times(pids)?).zip(quotas) {
            // An overrun counts against the next period, and unused time expires.
            *limit = limit.min(used_seconds) + quota * QUOTA_PERIOD.as_secs_f64();
        }
        while Instant::now() < period_end {
            for (index, used_seconds) in read_cpu_times(pids)?.into_iter().enumerate() {
                if used_seconds >= limits[index] && !std::mem::replace(&mut is_stopped[index], true) {
                    send_signal(pids[index], Signal::STOP)?;
                }
            }
            thread::sleep(QUOTA_POLL_INTERVAL);
        }
        let mut stopped_pids = pids.iter().zip(is_stopped).filter(|(_, is_stopped)| *is_stopped);
        stopped_pids.try_for_each(|(&pid, _)| send_signal(pid, Signal::CONT))?;
    }
    Ok(())
}

fn read_cpu_times(pids: &[u32]) -> Result<Vec<f64>> {
    pids.iter().map(|&pid| read_cpu_seconds(&[pid])).collect()
}

impl Injector<'_> {
    /// Applies each fault to its nodes, and returns by the end of the run.
    pub fn inject_faults(&self, faults: Vec<(&Fault, Range<usize>)>) -> Result<Vec<Injection>> {
        map_in_parallel(faults, |(fault, node_indexes)| {
            self.inject_fault(fault, node_indexes).with_context(|| format!("the fault {} failed", fault.name))
        })
    }

    /// Returns whether `condition` became true for all `servers` before the end of the run.
    fn wait_until(
        &self,
        servers: &[Mutex<Server>],
        condition: fn(&mut Server) -> Result<bool>,
    ) -> Result<bool> {
        for server in servers {
            while !condition(&mut server.lock())? {
                if Instant::now() >= self.end {
                    return Ok(false);
                }
                thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(true)
    }

    /// Returns whether all `servers` became ready.
    fn start_servers(&self, servers: &[Mutex<Server>]) -> Result<bool> {
        servers.iter().try_for_each(|server| server.lock().start())?;
        self.wait_until(servers, |server| Ok(server.is_ready()))
    }

    /// Returns whether all `servers` exited.
    fn terminate_servers(&self, servers: &[Mutex<Server>]) -> Result<bool> {
        apply_to_processes(servers, Process::request_termination)?;
        self.wait_until(servers, |server| Ok(server.get_process()?.get_exit_status()?.is_some()))
    }

    /// Returns the seconds of each restart that finished.
    fn restart_in_turn(&self, servers: &[Mutex<Server>]) -> Result<Vec<f64>> {
        let mut restart_seconds = Vec::new();
        for server in servers.chunks(1) {
            let start = Instant::now();
            if !(self.terminate_servers(server)? && self.start_servers(server)?) {
                break;
            }
            restart_seconds.push(start.elapsed().as_secs_f64());
        }
        Ok(restart_seconds)
    }

    /// memcached has no membership store, so that store's faults do nothing to it.
    fn inject_fault(&self, fault: &Fault, node_indexes: Range<usize>) -> Result<Injection> {
        let machines = &self.network.nodes[node_indexes.clone()];
        let servers = match fault.kind {
            FaultKind::StorePause | FaultKind::StoreKill => self.servers.store.as_slice(),
            _ => &self.servers.nodes[node_indexes],
        };
        let set_state = |get_state: &dyn Fn(&Machine) -> LinkState| {
            set_links(machines.iter().map(|machine| (&**machine, get_state(machine))).collect())
        };
        let start = self.start + Duration::from_secs(fault.start_seconds);
        let end = fault.end_seconds.map_or(self.end, |seconds| self.start + Duration::from_secs(seconds));
        // Sleeps until the fault's end, if it has one.
        let reaches_end = || fault.end_seconds.map(|_| sleep_until(end)).is_some();
        let (mut is_finished, mut end_seconds, mut restart_seconds) = (true, fault.end_seconds, Vec::new());
        if !matches!(fault.kind, FaultKind::CpuQuota(_)) {
            sleep_until(start);
        }
        match fault.kind {
            FaultKind::Kill | FaultKind::StoreKill => {
                apply_to_processes(servers, Process::kill)?;
                is_finished = !reaches_end() || self.start_servers(servers)?;
            }
            FaultKind::Pause | FaultKind::StorePause => {
                apply_to_processes(servers, Process::pause)?;
                if reaches_end() {
                    apply_to_processes(servers, Process::resume)?;
                }
            }
            FaultKind::Pauses { length, period } => {
                for pause_start in (0..).map(|index| start + period * index).take_while(|&time| time < end) {
                    sleep_until(pause_start);
                    apply_to_processes(servers, Process::pause)?;
                    sleep_until(pause_start + length);
                    apply_to_processes(servers, Process::resume)?;
                }
            }
            FaultKind::Cut | FaultKind::Limit(_) => {
                set_state(&|_| match fault.kind {
                    FaultKind::Limit(gbit) => LinkState::Limited(self.options.scale_rate(gbit)),
                    _ => LinkState::Cut,
                })?;
                if reaches_end() {
                    set_state(&|machine| LinkState::Limited(machine.link_rate))?;
                }
            }
            FaultKind::Impair(impairment) => {
                let routes =
                    machines.iter().map(|machine| ImpairedRoute::impair_machine(machine, impairment));
                let _routes = routes.collect::<Result<Vec<_>>>()?;
                sleep_until(end);
            }
            FaultKind::CpuQuota(factor) => {
                let pids = servers.iter().map(|server| Ok(server.lock().get_process()?.pid()));
                let pids = pids.collect::<Result<Vec<u32>>>()?;
                let first_times = read_cpu_times(&pids)?;
                sleep_until(start);
                let used_seconds = read_cpu_times(&pids)?.into_iter().zip(first_times);
                let quotas =
                    used_seconds.map(|(last, first)| factor * (last - first) / fault.start_seconds as f64);
                enforce_quotas(&pids, &Vec::from_iter(quotas), end)?;
            }
            FaultKind::Leave => {
                is_finished =
                    self.terminate_servers(servers)? && (!reaches_end() || self.start_servers(servers)?);
            }
            FaultKind::Join(_) => {
                is_finished =
                    self.start_servers(servers)? && (!reaches_end() || self.terminate_servers(servers)?);
            }
            FaultKind::RollingRestart => {
                restart_seconds = self.restart_in_turn(servers)?;
                is_finished = restart_seconds.len() == servers.len();
                end_seconds = is_finished.then(|| self.start.elapsed().as_secs() + 1);
            }
            FaultKind::Load(_) => sleep_until(end),
        }
        Ok(Injection {
            name: fault.name.clone(),
            start_seconds: fault.start_seconds,
            end_seconds,
            last_event_seconds: is_finished.then(|| self.start.elapsed().as_secs_f64()),
            restart_seconds,
        })
    }
}
