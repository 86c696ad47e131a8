//! Open-loop load on a warm cluster, with one fault, and its figures on the virtual clock.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytesize::ByteSize;

use crate::context::Settings;
use crate::fault::Fault;
use crate::network::Link;
use crate::workload::{CallRecord, Workload};
use crate::world::World;

/// The length of [`Report::onset`], and the time that a recovery from overload may take.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// Clients connect before their first request.
const IDLE_TIME: Duration = Duration::from_secs(1);
const WARMUP_TIME: Duration = Duration::from_secs(5);
/// The reference deployment, which has the peak load.
const REFERENCE_NODE_COUNT: usize = 48;
const REFERENCE_CLIENT_COUNT: usize = 400;
/// A reference host caches 16 GiB of 2 MiB blocks.
const HOST_CACHE_BLOCKS: usize = 8192;
/// The clients of the greedy tenant ask for this multiple of what all nodes' links carry.
const GREEDY_LINK_FACTOR: f64 = 2.0;

/// What happens after the warm-up. The faults of one node hit the node whose index is the seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Nothing
    NoFault,
    /// One node's link has a quarter of its rate
    QuarterRate,
    /// One node's link has a twentieth of its rate
    TwentiethRate,
    /// One node's link carries 1 MB/s
    MegabyteRate,
    /// One node's round trip grows by 100 ms
    Delay,
    /// One node's link loses 1% of its packets
    LightLoss,
    /// One node's link loses 5% of its packets
    HeavyLoss,
    /// One node is paused
    Pause,
    /// One node is killed
    Kill,
    /// One node is cut off
    Cut,
    /// A tenth of the nodes are cut off
    CutTenth,
    /// Another tenant asks for twice what the nodes' links carry
    GreedyTenant,
    /// The request rate triples
    TripleLoad,
}

/// The cluster and its load. Clients are in proportion to the nodes, and so are prompts and host caches up to 48 nodes.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Setup {
    /// The number of nodes
    #[arg(long = "nodes", default_value_t = REFERENCE_NODE_COUNT)]
    pub node_count: usize,
    /// The request rate of each client, as a multiple of its peak rate
    #[arg(long, default_value_t = 1.0)]
    pub load: f64,
    /// Gives each host of four clients a warm host cache of 8,192 blocks
    #[arg(long = "host-cache")]
    pub has_host_cache: bool,
    /// The rate of each node's link in Gbit/s
    #[arg(long, default_value_t = 25.0)]
    pub node_gigabits: f64,
    /// The rate of each client host's link in Gbit/s
    #[arg(long, default_value_t = 100.0)]
    pub client_gigabits: f64,
    /// The size of a block on the links
    #[arg(long, default_value = "2MiB")]
    pub block_bytes: ByteSize,
    /// The duration of the scenario in simulated seconds
    #[arg(long, default_value_t = 12)]
    pub seconds: u64,
    /// The first seconds of the scenario, which the settled figures leave out
    #[arg(long, default_value_t = 2)]
    pub settling_seconds: u64,
    /// The simulated seconds after the scenario, in which its fault has ended unless it is a kill
    #[arg(long, default_value_t = 0)]
    pub recovery_seconds: u64,
    /// A request delays its store by this time for each block that it missed, such as 12ms
    #[arg(long, default_value = "0s", value_parser = kvfence_node::parse_duration)]
    pub compute_time_per_block: Duration,
    /// Seeds every random choice. Runs with equal seeds have equal requests
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// The results of the restores that started in one interval, and of the stores.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the names document the fields")]
pub struct Figures {
    pub p99: Duration,
    pub max_latency: Duration,
    /// The p99 of the time until all blocks of a request are restored or computed.
    pub ready_p99: Duration,
    pub compute_seconds: f64,
    pub prefix_hit_rate: f64,
    pub prefix_blocks_per_second: f64,
    pub write_success_rate: f64,
}

impl Figures {
    fn compute(records: &[CallRecord], interval: Range<Duration>, compute_time_per_block: Duration) -> Self {
        let (stores, restores): (Vec<&CallRecord>, Vec<_>) = records
            .iter()
            .filter(|record| interval.contains(&record.started_at))
            .partition(|record| record.is_store);
        let mut latencies: Vec<_> = restores.iter().map(|record| record.latency).collect();
        latencies.sort_unstable();
        let get_compute_time = |record: &&CallRecord| {
            compute_time_per_block * (record.requested_blocks - record.successful_blocks) as u32
        };
        let mut ready_times: Vec<_> =
            restores.iter().map(|record| record.latency + get_compute_time(record)).collect();
        ready_times.sort_unstable();
        let get_p99 = |times: &[Duration]| times.get(times.len() * 99 / 100).copied().unwrap_or_default();
        let count_successes = |records: &[&CallRecord]| {
            records.iter().map(|record| record.successful_blocks as f64).sum::<f64>()
        };
        let compute_rate = |records: &[&CallRecord]| {
            count_successes(records)
                / records.iter().map(|record| record.requested_blocks as f64).sum::<f64>()
        };
        Self {
            p99: get_p99(&latencies),
            ready_p99: get_p99(&ready_times),
            compute_seconds: restores.iter().map(get_compute_time).sum::<Duration>().as_secs_f64(),
            max_latency: latencies.last().copied().unwrap_or_default(),
            prefix_hit_rate: compute_rate(&restores),
            prefix_blocks_per_second: count_successes(&restores)
                / (interval.end - interval.start).as_secs_f64(),
            write_success_rate: compute_rate(&stores),
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p99, max_latency, prefix_hit_rate, prefix_blocks_per_second, write_success_rate, .. } =
            self;
        write!(formatter, "p99 {p99:.1?}, max {max_latency:.1?}, prefix hit rate {prefix_hit_rate:.3}, ")?;
        write!(formatter, "{prefix_blocks_per_second:.0} blocks/s, writes {write_success_rate:.3}")?;
        if self.compute_seconds > 0.0 {
            write!(formatter, ", ready_ms p99 {}", self.ready_p99.as_millis())?;
            write!(formatter, ", compute_seconds {:.1}", self.compute_seconds)?;
        }
        Ok(())
    }
}

/// The results of a scenario.
#[derive(Clone, Debug)]
pub struct Report {
    /// From just before the scenario's start, which includes the calls that it interrupts, until 2 s after it.
    pub onset: Figures,
    /// From [`Setup::settling_seconds`] until the scenario's end.
    pub settled: Figures,
    /// Only for [`Scenario::TripleLoad`]: the 2 s that begin 2 s after its end.
    pub recovered: Option<Figures>,
    /// From the scenario's start until the end of [`Setup::recovery_seconds`]. The recomputation is its
    /// `compute_seconds` minus those of [`Scenario::NoFault`].
    pub total: Figures,
    /// The control messages and changes of circuit breakers during the scenario, by name.
    pub event_counts: BTreeMap<&'static str, u64>,
    /// The same after the scenario.
    pub recovery_event_counts: BTreeMap<&'static str, u64>,
}

impl Report {
    /// Returns the number of events whose name begins with `prefix`.
    pub fn count_events(&self, prefix: &str) -> u64 {
        self.event_counts.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, count)| count).sum()
    }
}

impl Setup {
    /// Runs `scenario`.
    ///
    /// # Panics
    /// If an invariant is broken, which includes a late call.
    pub fn run_scenario(&self, scenario: Scenario) -> Report {
        let (mut world, group) = self.start_world(scenario);
        world.take_event_counts();
        let (start, duration) = (world.get_time(), Duration::from_secs(self.seconds));
        self.apply_scenario(scenario, &mut world, group, duration);
        let event_counts = world.take_event_counts();
        let has_recovery = scenario == Scenario::TripleLoad;
        if has_recovery {
            world.set_load_factor(group, 1.0);
        }
        let recovery_time = Duration::from_secs(self.recovery_seconds);
        world.run_for(if has_recovery { recovery_time.max(2 * SETTLING_TIME) } else { recovery_time });
        let recovery_event_counts = world.take_event_counts();
        (0..world.context.groups.len()).for_each(|index| world.set_load_factor(index, 0.0));
        world.run_for(2 * Workload::PEAK.timeout);
        assert!(
            world.get_violations().is_empty(),
            "{scenario:?} with {self:?}: {:?}",
            world.get_violations()
        );
        let (compute, end) = (
            |interval| Figures::compute(world.get_records(group), interval, self.compute_time_per_block),
            start + duration,
        );
        Report {
            onset: compute(start - Duration::from_millis(100)..start + SETTLING_TIME),
            settled: compute(start + Duration::from_secs(self.settling_seconds)..end),
            recovered: has_recovery.then(|| compute(end + SETTLING_TIME..end + 2 * SETTLING_TIME)),
            total: compute(start..end + recovery_time),
            event_counts,
            recovery_event_counts,
        }
    }

    fn scale_count(&self, reference_count: usize) -> usize {
        (reference_count * self.node_count).div_ceil(REFERENCE_NODE_COUNT)
    }

    /// Returns a cluster after its warm-up, and the group of its clients.
    fn start_world(&self, scenario: Scenario) -> (World, usize) {
        let workload = Workload {
            prompt_count: self.scale_count(Workload::PEAK.prompt_count).min(Workload::PEAK.prompt_count),
            block_bytes: self.block_bytes.as_u64() as usize,
            call_interval: Workload::PEAK.call_interval.div_f64(self.load),
            compute_time_per_block: self.compute_time_per_block,
            ..Workload::PEAK
        };
        // The memory holds the prompts twice, and a tail for every request.
        let load_seconds = if scenario == Scenario::TripleLoad { 3 * self.seconds + 4 } else { self.seconds };
        let request_count = self.scale_count(REFERENCE_CLIENT_COUNT) as f64
            * (self.load * (load_seconds + self.recovery_seconds) as f64
                + self.load.max(1.0) * WARMUP_TIME.as_secs_f64());
        let block_count = workload.prompt_count * 140 + request_count as usize * 11;
        let settings = Settings {
            client_count: 0,
            clients_per_host: 4,
            host_cache_blocks: if self.has_host_cache {
                self.scale_count(HOST_CACHE_BLOCKS).min(HOST_CACHE_BLOCKS)
            } else {
                0
            },
            node_link: Link::from_gigabits(self.node_gigabits),
            client_link: Link::from_gigabits(self.client_gigabits),
            memory: ByteSize::kib(4 * block_count as u64),
            ..Settings::new(self.node_count)
        };
        let mut world = World::new(self.seed, settings);
        world.run_until(Duration::from_secs(10), World::has_converged).expect("a new cluster converges");
        let group = world.add_clients(self.scale_count(REFERENCE_CLIENT_COUNT), workload);
        world.set_load_factor(group, 0.0);
        world.run_for(IDLE_TIME);
        world.prefill_prompts(group);
        world.set_load_factor(group, 1.0);
        world.run_for(WARMUP_TIME.div_f64(self.load.min(1.0)));
        (world, group)
    }

    fn apply_scenario(&self, scenario: Scenario, world: &mut World, group: usize, duration: Duration) {
        let (hosts, link) = (world.list_node_hosts(), world.context.settings.node_link);
        let (host, end) = (hosts[self.seed as usize % hosts.len()], world.get_time() + duration);
        let set_rate = |bytes_per_second| Fault::SetLink(host, Link { bytes_per_second, ..link });
        match scenario {
            Scenario::NoFault => {}
            Scenario::QuarterRate => world.inject_fault(set_rate(link.bytes_per_second / 4.0)),
            Scenario::TwentiethRate => world.inject_fault(set_rate(link.bytes_per_second / 20.0)),
            Scenario::MegabyteRate => world.inject_fault(set_rate(1e6)),
            Scenario::Delay => world.inject_fault(Fault::SetLink(
                host,
                Link { delay: link.delay + Duration::from_millis(50), ..link },
            )),
            Scenario::LightLoss => world.inject_fault(Fault::SetLink(host, Link { loss: 0.01, ..link })),
            Scenario::HeavyLoss => world.inject_fault(Fault::SetLink(host, Link { loss: 0.05, ..link })),
            Scenario::Pause => world.inject_fault(Fault::Pause(host, duration)),
            Scenario::Kill => world.inject_fault(Fault::Kill(host)),
            Scenario::Cut => world.inject_fault(Fault::Isolate(vec![host], duration)),
            Scenario::CutTenth => {
                world.inject_fault(Fault::Isolate(hosts.into_iter().step_by(10).collect(), duration))
            }
            Scenario::GreedyTenant => self.add_greedy_tenant(world, link),
            Scenario::TripleLoad => world.set_load_factor(group, 3.0),
        }
        world.run_for(end.saturating_sub(world.get_time()));
        if self.recovery_seconds > 0 {
            world.inject_fault(Fault::SetLink(host, link));
            (group + 1..world.context.groups.len()).for_each(|index| world.set_load_factor(index, 0.0));
        }
    }

    /// Adds clients on hosts of their own, without host caches.
    fn add_greedy_tenant(&self, world: &mut World, link: Link) {
        const PROMPT_BLOCKS: usize = 64;
        let client_count = self.scale_count(REFERENCE_CLIENT_COUNT);
        let bytes_per_second =
            GREEDY_LINK_FACTOR * link.bytes_per_second * self.node_count as f64 / client_count as f64;
        let block_bytes = self.block_bytes.as_u64() as usize;
        let workload = Workload {
            namespaces: &[("greedy", "v1")],
            prompt_count: self.scale_count(500),
            prompt_blocks: (PROMPT_BLOCKS, PROMPT_BLOCKS),
            tail_blocks: (0, 0),
            block_bytes,
            call_interval: Duration::from_secs_f64((PROMPT_BLOCKS * block_bytes) as f64 / bytes_per_second),
            ..Workload::PEAK
        };
        world.context.settings.host_cache_blocks = 0;
        let group = world.add_clients(client_count, workload);
        world.prefill_prompts(group);
    }
}
