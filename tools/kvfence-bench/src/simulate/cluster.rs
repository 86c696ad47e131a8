//! Replays chains on a cluster, with the probes and reserves that a client sends.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use kvfence_core::eviction::UseKind;
use kvfence_disk::state::Config;

use super::chains::{Chain, Router, Run};
use super::host_cache::HostCache;
use super::node::{Node, PolicyName};

/// The length of the periods in which hit rates and traffic are compared.
pub const WINDOW: Duration = Duration::from_secs(30);

/// One cluster and its requests.
#[derive(Clone, Copy)]
pub struct Scenario<'a> {
    pub chains: &'a [Chain],
    pub router: &'a Router,
    pub memory_bytes: u64,
    pub disk: Option<&'a Config>,
    /// The number of leading chains that are not counted.
    pub warmup_chain_count: usize,
    /// Whether a lookup of the whole chain precedes each restore.
    pub lookup_first: bool,
    /// Host caches do not change what nodes hold, so one replay covers several sizes.
    pub host_cache_sizes: &'a [u64],
    pub clients_per_host: u64,
}

/// Requested blocks, and the leading hits among them.
#[derive(Clone, Copy, Default)]
pub struct HitCounts {
    pub requested_blocks: u64,
    pub prefix_blocks: u64,
    /// The requested blocks that an infinite cache would miss.
    pub first_seen_blocks: u64,
}

impl HitCounts {
    pub fn compute_hit_rate(self) -> f64 {
        self.prefix_blocks as f64 / self.requested_blocks as f64
    }

    /// Returns the computed blocks over the first-seen ones. It is NaN if both are 0.
    pub fn compute_amplification(self) -> f64 {
        (self.requested_blocks - self.prefix_blocks) as f64 / self.first_seen_blocks as f64
    }
}

/// What happened after the warm-up.
#[derive(Default)]
pub struct Counts {
    pub total: HitCounts,
    /// By the number of the [`WINDOW`], which starts at time zero.
    pub windows: BTreeMap<u64, HitCounts>,
    /// For each host cache size, the bytes that each node sent.
    pub sent_bytes: Vec<Vec<u64>>,
    /// The bytes that each node received.
    pub received_bytes: Vec<u64>,
    /// For each node, the prefix blocks at or behind its first block in a chain.
    pub dependent_blocks: Vec<u64>,
    /// The bytes that all nodes wrote to their disks.
    pub disk_written_bytes: u64,
}

impl Counts {
    /// Returns the share of the prefix blocks that remains without one node: the mean and the lowest.
    pub fn compute_usable_prefix(&self) -> (f64, f64) {
        let shares =
            self.dependent_blocks.iter().map(|&count| 1.0 - count as f64 / self.total.prefix_blocks as f64);
        (shares.clone().sum::<f64>() / shares.len() as f64, shares.fold(f64::NAN, f64::min))
    }
}

/// The node that holds a block, and the popularity that it reported.
type Location = (usize, u32);

struct Cluster<'a> {
    nodes: Vec<Node>,
    router: &'a Router,
}

impl Cluster<'_> {
    fn count_disk_written_bytes(&self) -> u64 {
        self.nodes.iter().map(Node::count_disk_written_bytes).sum()
    }

    /// Probes the owners of all `runs`, follows the splits up to the first hole, and locates the prefix.
    fn locate_prefix(&mut self, chain: &Chain, runs: &[Run], kind: UseKind) -> Vec<Location> {
        let mut locations = vec![None; chain.references.len()];
        let mut prefix_blocks = 0;
        for run in runs {
            let (mut start, mut probed_nodes) = (run.positions.start, Vec::new());
            let mut node = run.owner;
            while !probed_nodes.contains(&node) {
                probed_nodes.push(node);
                for (position, location) in (start..).zip(&mut locations[start..run.positions.end]) {
                    let popularity = self.nodes[node].use_block(chain, position, kind);
                    *location = location.or(popularity.map(|popularity| (node, popularity)));
                }
                prefix_blocks +=
                    locations[prefix_blocks..].iter().take_while(|location| location.is_some()).count();
                if (run.positions.start + 1..run.positions.end).contains(&prefix_blocks) {
                    (start, node) = (prefix_blocks, self.router.find_owner(chain, prefix_blocks));
                }
            }
        }
        locations.into_iter().map_while(|location| location).collect()
    }

    /// Stores the blocks from `start` on, and adds their bytes to the nodes that did not have them.
    fn store_suffix(&mut self, chain: &Chain, runs: &[Run], start: usize, received_bytes: &mut [u64]) {
        for run in runs.iter().filter(|run| run.positions.end > start) {
            let mut node = run.owner;
            for position in run.positions.clone() {
                let is_context = position < start;
                if position > run.positions.start && !self.nodes[node].try_accept(chain, position, is_context)
                {
                    node = self.router.find_owner(chain, position);
                }
                if !is_context && self.nodes[node].put_block(chain, position) {
                    received_bytes[node] += chain.block_bytes;
                }
            }
        }
    }
}

impl Scenario<'_> {
    /// Restores each chain up to its first hole, and then stores all blocks from the hole on.
    pub fn replay(&self, policy_name: PolicyName) -> Counts {
        let node_count = self.router.node_count;
        let nodes = (0..node_count).map(|_| Node::new(policy_name, self.memory_bytes, self.disk)).collect();
        let mut cluster = Cluster { nodes, router: self.router };
        let mut hosts = HashMap::<u64, Vec<HostCache>>::new();
        let mut counts = Counts::default();
        let mut last_chain_indexes = vec![usize::MAX; node_count];
        let mut warmup_disk_bytes = 0;
        for (chain_index, chain) in self.chains.iter().enumerate() {
            if chain_index == 0 || chain_index == self.warmup_chain_count {
                warmup_disk_bytes = cluster.count_disk_written_bytes();
                let zeros = vec![0; node_count];
                let sent_bytes = vec![zeros.clone(); self.host_cache_sizes.len()];
                counts = Counts {
                    sent_bytes,
                    received_bytes: zeros.clone(),
                    dependent_blocks: zeros,
                    ..Counts::default()
                };
            }
            let runs = self.router.find_runs(chain);
            if self.lookup_first {
                cluster.locate_prefix(chain, &runs, UseKind::Lookup);
            }
            let prefix = cluster.locate_prefix(chain, &runs, UseKind::Read);
            let window = counts.windows.entry(chain.arrival.as_secs() / WINDOW.as_secs()).or_default();
            for hit_counts in [&mut counts.total, window] {
                hit_counts.requested_blocks += chain.references.len() as u64;
                hit_counts.prefix_blocks += prefix.len() as u64;
                hit_counts.first_seen_blocks += chain.first_seen_blocks;
            }
            let create_caches = || self.host_cache_sizes.iter().map(|&size| HostCache::new(size)).collect();
            let caches = hosts.entry(chain.client / self.clients_per_host).or_insert_with(create_caches);
            for (position, &(node, popularity)) in prefix.iter().enumerate() {
                cluster.nodes[node].load_block(chain, position);
                if std::mem::replace(&mut last_chain_indexes[node], chain_index) != chain_index {
                    counts.dependent_blocks[node] += (prefix.len() - position) as u64;
                }
                for (cache, sent_bytes) in caches.iter_mut().zip(&mut counts.sent_bytes) {
                    if !cache.read_block(chain, position, popularity) {
                        sent_bytes[node] += chain.block_bytes;
                    }
                }
            }
            cluster.store_suffix(chain, &runs, prefix.len(), &mut counts.received_bytes);
        }
        Counts { disk_written_bytes: cluster.count_disk_written_bytes() - warmup_disk_bytes, ..counts }
    }
}
