//! The measurements of one system with one workload and one seed.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kvfence_replay::{Schedule, Statistics};
use kvfence_standin::Request;
use serde::Serialize;

use super::clients::Clients;
use super::fault::{list_final_nodes, place_faults};
use super::injection::Injector;
use super::network::{Network, PAYLOAD_FRACTION};
use super::options::{LinksOptions, System, find_own_directory};
use super::servers::Servers;
use super::step::{Figures, Step, Utilization, choose_next_load, find_bounds};
use super::timeline::Timeline;
use super::traffic::{Demand, MEAN_PROMPT_BLOCKS, Traffic};
use super::workload::Workload;

/// The unmeasured start of a step, in which the queues reach their length.
const LEAD_TIME: Duration = Duration::from_secs(1);
const DEFAULT_STEP_DURATION: Duration = Duration::from_secs(4);
/// For workloads that start with a transient, whose weight in the p99 depends on the step's length.
const TRANSIENT_STEP_DURATION: Duration = Duration::from_secs(10);
/// The time that new clients get to allocate their caches.
const ALLOCATION_TIME: Duration = Duration::from_secs(2);
/// The traffic, as time at the peak, that shows whether a system has recovered.
const RECOVERY_TRAFFIC: Duration = Duration::from_secs(2);
/// The traffic, as time at the peak, by which `--fill-nodes` extends the warm-up in each step.
const FILL_TRAFFIC: Duration = Duration::from_secs(5);
/// The traffic, as time at the peak, in which the prefixes that a step failed to store are stored again or expire.
const REPAIR_TRAFFIC: Duration = Duration::from_secs(30);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_PREFILL_ATTEMPTS: usize = 3;
const IDLE_RESTORE_COUNT: u32 = 25;

/// Restores of 80 blocks that no host has cached, one at a time.
#[derive(Serialize)]
pub struct IdleRestores {
    #[serde(flatten)]
    pub figures: Figures,
    /// The time of the payload on the host's link, or on all nodes' links together if they are slower.
    pub link_ms: f64,
}

/// The results of a [`Run`].
#[derive(Serialize)]
pub struct RunResult {
    pub workload: Workload,
    pub system: System,
    pub seed: u64,
    /// In the order of measurement.
    pub steps: Vec<Step>,
    /// 0 if no load passed, and `None` without the search.
    pub highest_load: Option<f64>,
    pub idle: Option<IdleRestores>,
    pub timeline: Option<Timeline>,
    pub verified_hits: u64,
    pub wrong_hits: u64,
    pub deadline_violations: u64,
}

impl RunResult {
    /// Takes the recomputation and the correctness counts from the same run without the faults.
    pub fn add_reference(&mut self, reference: Self) {
        self.verified_hits += reference.verified_hits;
        self.wrong_hits += reference.wrong_hits;
        self.deadline_violations += reference.deadline_violations;
        if let Some((timeline, reference)) = self.timeline.as_mut().zip(reference.timeline) {
            timeline.add_reference(reference);
        }
    }
}

/// A running system. Dropping it stops the clients and then the servers.
pub struct Run<'a> {
    options: &'a LinksOptions,
    network: &'a Network,
    clients: Clients,
    servers: Servers,
    traffic: Traffic,
    is_reference: bool,
    result: RunResult,
}

/// Returns the idle and the total time of all CPUs, in ticks.
fn read_cpu_ticks() -> Result<(f64, f64)> {
    let text = std::fs::read_to_string("/proc/stat")?;
    let ticks = text.split_whitespace().skip(1).take(8).map(str::parse).collect::<Result<Vec<f64>, _>>()?;
    Ok((ticks[3] + ticks[4], ticks.iter().sum()))
}

/// Returns the use of all CPUs in each second of `duration` from `start`.
fn sample_cpu_use(start: Instant, duration: Duration) -> Result<Vec<f64>> {
    let samples = (0..=duration.as_secs()).map(|second| {
        thread::sleep(Duration::from_secs(second).saturating_sub(start.elapsed()));
        read_cpu_ticks()
    });
    let samples = samples.collect::<Result<Vec<_>>>()?;
    Ok(samples.windows(2).map(|pair| compute_cpu_use(pair[0], pair[1])).collect())
}

fn compute_cpu_use(first_ticks: (f64, f64), last_ticks: (f64, f64)) -> f64 {
    1.0 - (last_ticks.0 - first_ticks.0) / (last_ticks.1 - first_ticks.1).max(1.0)
}

/// Observes the links and the CPUs for `duration`.
fn measure_utilization(network: &Network, duration: Duration) -> Result<Utilization> {
    let (start, first_links, first_ticks) = (Instant::now(), network.read_busy_seconds()?, read_cpu_ticks()?);
    thread::sleep(duration.saturating_sub(start.elapsed()));
    let (seconds, mut links, ticks) =
        (start.elapsed().as_secs_f64(), network.read_busy_seconds()?, read_cpu_ticks()?);
    links.iter_mut().zip(first_links).for_each(|(link, first)| link.1 = (link.1 - first.1) / seconds);
    let node_link_use: f64 = links.iter().step_by(2).take(network.nodes.len()).map(|link| link.1).sum();
    let (busiest_link, busiest_link_use) =
        links.into_iter().max_by(|first, second| first.1.total_cmp(&second.1)).context("no link")?;
    Ok(Utilization {
        busiest_link,
        busiest_link_use,
        mean_node_link_use: node_link_use / network.nodes.len() as f64,
        cpu_use: compute_cpu_use(first_ticks, ticks),
    })
}

impl<'a> Run<'a> {
    /// Starts the servers on unthrottled links. A reference run has the nodes that remain after all joins
    /// and leaves, and no fault but changes of the load.
    pub fn start(
        options: &'a LinksOptions,
        network: &'a Network,
        (workload, trace): (Workload, &[Request]),
        (system, is_reference): (System, bool),
        seed: u64,
    ) -> Result<Self> {
        let programs = &if system.is_kvfence() { options.find_programs() } else { find_own_directory() }?;
        let traffic = Traffic::new(options, workload, trace, seed)?;
        network.set_throttled(false)?;
        let node_indexes = match is_reference {
            true => list_final_nodes(&options.fault, options.count_nodes()),
            false => (0..options.count_nodes()).collect(),
        };
        let servers = Servers::start(options, network, (system, programs), &node_indexes, seed)?;
        let clients = Clients::new(
            options,
            network,
            (system, &servers),
            programs,
            workload == Workload::PrivateCaches,
        )?;
        ensure!(
            !clients.is_first_release || !workload.has_engine_caches(),
            "the kvfence-bench in --programs cannot replay the workload {workload}"
        );
        let result = RunResult {
            workload,
            system,
            seed,
            steps: Vec::new(),
            highest_load: None,
            idle: None,
            timeline: None,
            verified_hits: 0,
            wrong_hits: 0,
            deadline_violations: 0,
        };
        Ok(Self { options, network, clients, servers, traffic, is_reference, result })
    }

    /// Warms the caches and makes all measurements of the options. Reports each to `report_progress`.
    pub fn measure(mut self, report_progress: impl Fn(&dyn std::fmt::Display)) -> Result<RunResult> {
        let prefill = std::mem::take(&mut self.traffic.prefill);
        self.store_prompts(prefill)?;
        report_progress(&"stored the prompts");
        let mut is_complete = self.run_warmup(self.options.warmup)?;
        while self.options.fill_nodes && !self.traffic.has_filled_nodes() {
            is_complete &= self.run_warmup(FILL_TRAFFIC)?;
        }
        if !is_complete {
            report_progress(&"some calls of the warm-up failed");
            self.wait_for_recovery()?;
        }
        report_progress(&"warmed the caches");
        if self.options.idle {
            self.result.idle = Some(self.measure_idle_restores()?);
        } else {
            self.network.set_throttled(true)?;
        }
        let (options, mut fixed_loads) = (self.options, self.options.loads.iter().copied());
        while let Some(load) =
            fixed_loads.next().or_else(|| choose_next_load(&self.result.steps).filter(|_| !options.no_search))
        {
            let step = self.measure_load(load)?;
            report_progress(&step);
            self.result.steps.push(step);
        }
        if !options.no_search {
            self.result.highest_load = Some(find_bounds(&self.result.steps).0.map_or(0.0, |step| step.load));
        }
        if let Some(duration) = options.timeline {
            self.result.timeline = Some(self.measure_timeline(duration)?);
        }
        Ok(self.result)
    }

    /// Returns whether every restore was complete and every block accepted.
    fn run_closed_loop(&mut self, requests: &[Request]) -> Result<bool> {
        let statistics = self.clients.run_closed_loop(requests)?;
        let counts = self.record_correctness(statistics).measured;
        Ok(counts.truncated_restores == 0 && counts.accepted_blocks == counts.offered_blocks)
    }

    /// Repeats the requests until the servers have accepted every block.
    fn store_prompts(&mut self, requests: Vec<Request>) -> Result<()> {
        for _ in 0..MAX_PREFILL_ATTEMPTS {
            if self.run_closed_loop(&requests)? {
                return Ok(());
            }
        }
        eprintln!("warning: the servers did not accept all prompts in {MAX_PREFILL_ATTEMPTS} attempts");
        Ok(())
    }

    /// Runs the next `duration` of the traffic, and returns whether nothing failed.
    fn run_warmup(&mut self, duration: Duration) -> Result<bool> {
        let requests = self.traffic.take_requests(1.0, Duration::ZERO, duration);
        self.traffic.record_requests(&requests);
        self.run_closed_loop(&requests)
    }

    /// Runs light traffic until nothing fails, so that one overload does not spoil the later steps.
    fn wait_for_recovery(&mut self) -> Result<()> {
        let start = Instant::now();
        while !self.clients.is_first_release && !self.run_warmup(RECOVERY_TRAFFIC)? {
            if start.elapsed() > RECOVERY_TIMEOUT {
                eprintln!("warning: calls still fail after {RECOVERY_TIMEOUT:?} on unthrottled links");
                break;
            }
            thread::sleep(Duration::from_secs(1));
        }
        Ok(())
    }

    fn needs_empty_caches(&self) -> bool {
        self.result.workload == Workload::EmptyCaches && self.clients.has_caches()
    }

    /// Makes the changes that the workload needs before it measures `requests`.
    fn prepare_workload(&mut self, requests: &mut [Request]) -> Result<()> {
        if self.needs_empty_caches() {
            self.clients.stop_processes()?;
        }
        if self.result.workload == Workload::FlashCrowd {
            let first_request = vec![self.traffic.add_flash_crowd(requests)];
            self.traffic.record_requests(&first_request);
            self.store_prompts(first_request)?;
        }
        Ok(())
    }

    /// Starts the prepared job, and returns the origin of its arrival times.
    fn start_schedule(&mut self) -> Result<Instant> {
        if self.needs_empty_caches() {
            thread::sleep(ALLOCATION_TIME);
        }
        self.clients.start_schedule().map(|()| Instant::now())
    }

    /// Waits for the end of the schedule.
    fn collect_statistics(&mut self) -> Result<Statistics> {
        self.clients.collect_statistics().map(|statistics| self.record_correctness(statistics))
    }

    fn record_correctness(&mut self, statistics: Statistics) -> Statistics {
        self.result.verified_hits += statistics.verified_hits;
        self.result.wrong_hits += statistics.wrong_hits;
        self.result.deadline_violations += statistics.deadline_violations;
        statistics
    }

    fn get_block_seconds(&self, link_rate: f64) -> f64 {
        self.options.get_block_bytes() as f64 / PAYLOAD_FRACTION / link_rate
    }

    /// Stores the prompts on unthrottled links, and then throttles them.
    fn measure_idle_restores(&mut self) -> Result<IdleRestores> {
        let get_restore_time = |link_rate| {
            Duration::from_secs_f64(MEAN_PROMPT_BLOCKS as f64 * self.get_block_seconds(link_rate))
        };
        let node_rate = self.options.count_nodes() as f64 * self.network.nodes[0].link_rate;
        let link_time = get_restore_time(self.network.hosts[0].link_rate.min(node_rate));
        let spacing = link_time.max(get_restore_time(self.network.nodes[0].link_rate)) * 2;
        let prefill: Vec<Request> =
            (0..IDLE_RESTORE_COUNT).map(|_| self.traffic.create_new_prompt()).collect();
        self.traffic.record_requests(&prefill);
        self.store_prompts(prefill.clone())?;
        self.network.set_throttled(true)?;
        // The reader is on the host after the writer's.
        let requests = prefill.iter().zip(1..).map(|(request, index)| Request {
            arrival: spacing * index,
            client: (request.client + 1) % self.options.count_clients() as u64,
            ..request.clone()
        });
        let schedule = Schedule { warmup_fraction: 0.0, ..Schedule::new(requests.collect()) };
        let seconds = schedule.duration.as_secs_f64();
        let statistics = self.clients.run_schedule(&schedule)?;
        let figures = Figures::new(&self.record_correctness(statistics).measured, seconds);
        Ok(IdleRestores { figures, link_ms: link_time.as_secs_f64() * 1e3 })
    }

    /// Returns the factor by which `demand`, which arrives within `duration`, can grow on balanced links.
    fn compute_headroom(&self, demand: Demand, duration: Duration) -> f64 {
        let node_rate = self.options.count_nodes() as f64 * self.network.nodes[0].link_rate;
        let host_rate = self.options.count_hosts() as f64 * self.network.hosts[0].link_rate;
        let block_count = demand.lru_prefix_blocks.max(demand.requested_blocks - demand.lru_prefix_blocks);
        duration.as_secs_f64() / (block_count as f64 * self.get_block_seconds(node_rate.min(host_rate)))
    }

    fn measure_load(&mut self, load: f64) -> Result<Step> {
        let is_transient = matches!(self.result.workload, Workload::FlashCrowd | Workload::EmptyCaches);
        let default_duration = if is_transient { TRANSIENT_STEP_DURATION } else { DEFAULT_STEP_DURATION };
        let duration = self.options.step_duration.unwrap_or(default_duration);
        let (lead_time, warm_seconds) = match self.result.workload {
            Workload::EmptyCaches => (Duration::ZERO, 0.0),
            _ => (LEAD_TIME, self.traffic.position.as_secs_f64()),
        };
        let mut requests = self.traffic.take_requests(load, Duration::ZERO, lead_time);
        self.traffic.record_requests(&requests);
        let mut measured_requests = self.traffic.take_requests(load, lead_time, duration);
        self.prepare_workload(&mut measured_requests)?;
        let demand = self.traffic.record_requests(&measured_requests);
        ensure!(demand.requested_blocks > 0, "no request arrives at the load {load}; raise --step-duration");
        requests.append(&mut measured_requests);
        let schedule = Schedule {
            waits_for_prefix: false,
            requests,
            duration: lead_time + duration,
            warmup_fraction: lead_time.div_duration_f64(lead_time + duration),
            interval: Duration::from_secs(1),
            compute_time_per_block: self.options.compute_time_per_block,
        };
        self.clients.prepare_schedule(&schedule)?;
        self.start_schedule()?;
        thread::sleep(lead_time);
        let utilization = measure_utilization(self.network, duration)?;
        let statistics = self.collect_statistics()?;
        let report = statistics.build_report();
        let step = Step {
            load,
            has_long_prompts: self.result.workload == Workload::Agents,
            warm_seconds,
            figures: Figures::new(&statistics.measured, duration.as_secs_f64()),
            lru_hit_rate: demand.lru_prefix_blocks as f64 / demand.requested_blocks as f64,
            roofline: load * self.compute_headroom(demand, duration),
            utilization,
            dispatch_delay_p99_ms: report.dispatch_delay_ms.p99,
            report: Some(report),
            ..Step::default()
        };
        let step = step.apply_criteria();
        if !matches!(step.failures[..], [] | ["p99"]) {
            self.network.set_throttled(false)?;
            self.wait_for_recovery()?;
            if self.result.workload.extends_prefixes() {
                // Repeating the step instead would make all its blocks look reused to the eviction policy.
                self.run_warmup(REPAIR_TRAFFIC)?;
            }
            self.network.set_throttled(true)?;
        }
        Ok(step)
    }

    /// Runs the load for `duration` with the faults of the options.
    fn measure_timeline(&mut self, duration: Duration) -> Result<Timeline> {
        let (options, network) = (self.options, self.network);
        let mut requests = Vec::new();
        for second in 0..duration.as_secs() {
            let load = options.fault.iter().find_map(|fault| fault.get_load(second));
            let (start, length) = (Duration::from_secs(second), Duration::from_secs(1));
            requests.extend(self.traffic.take_requests(load.unwrap_or(options.timeline_load), start, length));
        }
        self.prepare_workload(&mut requests)?;
        self.clients.prepare_schedule(&Schedule {
            duration,
            warmup_fraction: 0.0,
            compute_time_per_block: options.compute_time_per_block,
            ..Schedule::new(requests)
        })?;
        let start = self.start_schedule()?;
        let injector = Injector { options, network, servers: &self.servers, start, end: start + duration };
        let faults = if self.is_reference { &[][..] } else { &options.fault };
        let (cpu_use, injections) = thread::scope(|scope| {
            let observer = scope.spawn(|| sample_cpu_use(start, duration));
            let injections = injector.inject_faults(place_faults(faults, options.count_nodes()));
            (observer.join().expect("the observer panicked"), injections)
        });
        let statistics = self.collect_statistics()?;
        Ok(Timeline::new(statistics, duration, injections?, cpu_use?))
    }
}
