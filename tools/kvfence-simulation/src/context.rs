//! The settings of a run, and what every simulated process can reach.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use kvfence_client::state::ProgressReport;
use kvfence_core::membership::Timing;
use kvfence_core::ring::RunLayout;
use kvfence_node::arena::Arena;

use crate::checker::{Checker, Payload};
use crate::fault::Defect;
use crate::host_cache::HostCache;
use crate::message::{Message, NodeMessage};
use crate::network::{HostId, Link, Network};
use crate::workload::{ClientGroup, Workload};

/// A world that needs more memory has its own arena.
pub const SHARED_MEMORY: ByteSize = ByteSize::mib(16);
/// The largest error of a clock's rate that the protocol tolerates.
const MAX_DRIFT: f64 = 0.04;

/// The CPU time that a node's only core needs.
#[derive(Clone, Copy, Debug)]
pub struct CpuCosts {
    /// For each new connection.
    pub handshake: Duration,
    /// For each other frame, also a rejected request.
    pub frame: Duration,
    /// For each block that it receives, and each block of a get that it does not reject.
    pub block: Duration,
}

/// Each node's disk tier, and the behaviour of its one drive.
#[derive(Clone, Copy, Debug)]
pub struct DiskSettings {
    /// The blocks that each tenant may keep in a node's memory. It stands in for a full arena, which all nodes share.
    pub memory_blocks: u64,
    /// The blocks that the drive holds, a multiple of 16.
    pub capacity_blocks: u64,
    /// The write limit.
    pub write_blocks_per_second: u64,
    /// The time of a call besides its transfer. Calls overlap in it.
    pub latency: Duration,
    /// The rate that reads and writes share. A block has the largest size of any workload.
    pub bytes_per_second: f64,
    /// The probability that a call fails.
    pub error_probability: f64,
    /// The probability that a call takes up to 10 s longer.
    pub hang_probability: f64,
    /// No call ends between these two true times.
    pub stall: (Duration, Duration),
}

impl DiskSettings {
    /// A flawless NVMe drive.
    pub const NVME: Self = Self {
        memory_blocks: 64,
        capacity_blocks: 4096,
        write_blocks_per_second: 1 << 20,
        latency: Duration::from_micros(100),
        bytes_per_second: 3e9,
        error_probability: 0.0,
        hang_probability: 0.0,
        stall: (Duration::ZERO, Duration::ZERO),
    };
}

/// The configuration of a [`World`](crate::World).
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The number of nodes at the start.
    pub node_count: usize,
    /// The weights of the first nodes, in the order of their addition. All others have weight 1.
    pub node_weights: &'static [u32],
    /// The number of clients at the start.
    pub client_count: usize,
    /// The requests of those clients.
    pub workload: Workload,
    /// The number of clients that share a host, with its link, clock and host cache.
    pub clients_per_host: usize,
    /// The capacity of each host cache in blocks; 0 turns it off.
    pub host_cache_blocks: usize,
    /// Whether host caches keep the blocks that their clients store, as they do once they have seen such blocks return.
    pub keeps_stores: bool,
    /// Every client's `stall_timeout`.
    pub stall_timeout: Duration,
    /// With `None`, nodes take no CPU time.
    pub cpu_costs: Option<CpuCosts>,
    /// Each node's link.
    pub node_link: Link,
    /// Each client host's link.
    pub client_link: Link,
    /// The block memory of all nodes together. A block takes 4 KiB of it.
    pub memory: ByteSize,
    /// With `None`, nodes have no disk tier.
    pub disk: Option<DiskSettings>,
    /// Every tenant's maximum age.
    pub max_age: Option<Duration>,
    /// The ring's run layout.
    pub run_layout: RunLayout,
    /// Every node's timing.
    pub timing: Timing,
    /// If this is not empty, each node process draws one of these instead of `timing`.
    pub mixed_timings: &'static [Timing],
    /// Whether the store is that of `kvfence coordinator --new-cluster`, which starts with a generation and cannot be
    /// restored. Otherwise it is an empty etcd, and all nodes have the same secret.
    pub is_new_cluster: bool,
    /// A deliberate bug.
    pub defect: Option<Defect>,
}

impl Settings {
    /// Returns the product's defaults for a new cluster of `node_count` nodes, with two clients.
    pub fn new(node_count: usize) -> Self {
        Self {
            node_count,
            node_weights: &[],
            client_count: 2,
            workload: Workload::FEW_BLOCKS,
            clients_per_host: 1,
            host_cache_blocks: 0,
            keeps_stores: false,
            stall_timeout: kvfence_client::ClientConfig::new([""]).stall_timeout,
            cpu_costs: None,
            node_link: Link::from_gigabits(25.0),
            client_link: Link::from_gigabits(100.0),
            memory: ByteSize::mib(16),
            disk: None,
            max_age: None,
            run_layout: RunLayout::default(),
            timing: Timing::default(),
            mixed_timings: &[],
            is_new_cluster: true,
            defect: None,
        }
    }
}

/// What outlives a process.
#[derive(Clone, Default)]
pub struct DriveContent {
    /// By offset.
    pub records: BTreeMap<u64, Payload>,
    /// Each payload whose write has begun, by its checksum.
    pub payloads: BTreeMap<u64, Payload>,
}

pub struct Context {
    pub settings: Settings,
    pub network: Network,
    pub checker: Checker,
    /// The block memory of all nodes.
    pub arena: Arc<Arena>,
    pub node_hosts: Vec<HostId>,
    pub groups: Vec<ClientGroup>,
    pub host_caches: BTreeMap<HostId, HostCache>,
    /// By host and client index, the last report of each client with a long transfer.
    pub progress_reports: BTreeMap<(HostId, usize), ProgressReport>,
    /// The drive and the checkpoint of each host, as of its last planned exit.
    pub saved_disks: BTreeMap<HostId, (DriveContent, Vec<u8>)>,
    /// The number of control messages and health transitions, by name.
    pub event_counts: BTreeMap<&'static str, u64>,
    /// A restart or a restore of the store ends all connections to it.
    pub restart_count: u64,
}

impl Context {
    pub fn has_defect(&self, defect: Defect) -> bool {
        self.settings.defect == Some(defect)
    }

    pub fn count_event(&mut self, name: &'static str) {
        *self.event_counts.entry(name).or_default() += 1;
    }

    pub fn send_to_node(&mut self, sender: HostId, node: HostId, message: NodeMessage) {
        self.network.send(sender, node, Message::Node(message));
    }

    pub fn add_host(&mut self, link: Link) -> HostId {
        self.network.add_host(if self.has_defect(Defect::ExceedDriftMargin) { 0.15 } else { MAX_DRIFT }, link)
    }
}

/// A node's address is its host id.
pub fn parse_address(address: &str) -> HostId {
    address.parse().expect("addresses are host ids")
}
