//! The JSON that answers a status request. `/metrics` reports the same values.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kvfence_core::credential::{Claims, Rights};
use kvfence_net::clock::read_clock;
use serde::{Deserialize, Serialize};

use crate::node::Node;

/// The most tenants in a status or in `/metrics`. Those with the most memory are listed.
pub const MAX_LISTED_TENANTS: usize = 256;

/// A snapshot of one node. Missing fields decode as their defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// The node's name.
    pub name: String,
    /// The version of the node's build.
    pub version: String,
    /// The time since the process started.
    pub uptime_seconds: f64,
    /// The epoch that owns the blocks; `None` while the node is not registered.
    pub epoch: Option<String>,
    /// The lease time left; `None` while the node is fenced.
    pub lease_remaining_seconds: Option<f64>,
    /// The revision of the node's ring.
    pub ring_revision: u64,
    /// The number of members in the node's ring.
    pub member_count: u64,
    /// The open client connections.
    pub connection_count: u64,
    /// The number of I/O threads.
    pub thread_count: u64,
    /// The I/O threads that shed writes.
    pub overloaded_thread_count: u64,
    /// The membership protocol.
    pub membership: MembershipStatus,
    /// The arena.
    pub memory: MemoryStatus,
    /// Totals since the process started.
    pub counters: Counters,
    /// The tenants that hold memory and that the credential names, largest first.
    pub tenants: Vec<TenantStatus>,
}

/// The node's part in the membership protocol. The counts are cumulative.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MembershipStatus {
    /// What the node is doing, such as `serving`, `serving_on_promises` or `fenced`.
    pub phase: String,
    /// Heartbeats that the membership store acknowledged.
    pub heartbeat_count: u64,
    /// Failed transactions with the membership store.
    pub store_error_count: u64,
    /// Reads of the whole member list.
    pub ring_read_count: u64,
    /// Registrations of other nodes that this node deleted.
    pub removal_count: u64,
    /// Promises that this node gave to peers.
    pub promise_count: u64,
    /// Purges that this node applied.
    pub purge_count: u64,
}

/// The use of the arena.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MemoryStatus {
    /// The hard limit.
    pub capacity_bytes: u64,
    /// Committed and reserved blocks, and removed blocks that are still being sent.
    pub used_bytes: u64,
    /// The memory of committed blocks.
    pub committed_bytes: u64,
    /// The memory of open reservations.
    pub reserved_bytes: u64,
    /// The number of committed blocks.
    pub block_count: u64,
}

/// One tenant's memory on this node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TenantStatus {
    /// The tenant.
    pub name: String,
    /// The number of committed blocks.
    pub block_count: u64,
    /// The memory of committed blocks and open reservations.
    pub used_bytes: u64,
    /// The tenant's quota, if it has one.
    pub quota_bytes: Option<u64>,
}

/// Cumulative counts. Gets, lookups and puts count blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// Blocks sent.
    pub get_hits: u64,
    /// Blocks that a get did not find.
    pub get_misses: u64,
    /// Blocks that a lookup found.
    pub lookup_hits: u64,
    /// Blocks that a lookup did not find.
    pub lookup_misses: u64,
    /// Blocks committed.
    pub committed_puts: u64,
    /// Puts of a block that was already present.
    pub duplicate_puts: u64,
    /// Puts of a block that another writer was sending.
    pub in_progress_puts: u64,
    /// Reservations that the client aborted or that ended with their connection.
    pub aborted_puts: u64,
    /// Reservations that expired.
    pub expired_puts: u64,
    /// Refused puts by reason.
    pub refused_puts: BTreeMap<String, u64>,
    /// Payload sent.
    pub sent_bytes: u64,
    /// Payload received.
    pub received_bytes: u64,
    /// Blocks evicted because the arena was full.
    pub capacity_evictions: u64,
    /// Blocks evicted because their tenant was at its quota.
    pub quota_evictions: u64,
    /// Blocks removed by purges.
    pub purged_blocks: u64,
    /// Blocks removed because they changed in memory.
    pub corrupt_blocks: u64,
    /// Pages that compaction emptied.
    pub compacted_pages: u64,
    /// Epochs begun.
    pub epochs: u64,
    /// Rejected requests by reason.
    pub rejected_requests: BTreeMap<String, u64>,
    /// Connections that ended in an error, by cause.
    pub connection_errors: BTreeMap<String, u64>,
}

impl NodeStatus {
    /// Takes a snapshot for a client with `claims`.
    pub(crate) fn collect(node: &Node, claims: &Claims) -> Self {
        let now = read_clock();
        let (store, ring, arena) = (node.get_store(), node.get_ring(), &node.store_context.arena);
        let usage = store.as_ref().map(|store| store.get_usage()).unwrap_or_default();
        let tenants = store.iter().flat_map(|store| store.list_tenants());
        let tenants = tenants.filter(|(name, _)| claims.permits(name, Rights::Read)).map(|(name, usage)| {
            TenantStatus {
                name: name.to_string(),
                block_count: usage.block_count as u64,
                used_bytes: (usage.committed_bytes + usage.reserved_bytes) as u64,
                quota_bytes: node.store_context.get_quota(&name),
            }
        });
        let mut tenants: Vec<_> = tenants.collect();
        tenants.sort_by_key(|tenant| Reverse(tenant.used_bytes));
        tenants.truncate(MAX_LISTED_TENANTS);
        let load = node.scheduler.update(|scheduler, now| scheduler.collect_load(now));
        Self {
            name: node.name.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime_seconds: now.duration_since(node.started_at).as_secs_f64(),
            epoch: store.map(|store| store.epoch().to_string()),
            lease_remaining_seconds: node.get_grant().map(|grant| grant.remaining.as_secs_f64()),
            ring_revision: ring.version.revision,
            member_count: ring.members.len() as u64,
            connection_count: node.metrics.connections.get() as u64,
            thread_count: node.watchdogs.len() as u64,
            overloaded_thread_count: load.overloaded_thread_count as u64,
            membership: MembershipStatus::collect(node),
            memory: MemoryStatus {
                capacity_bytes: arena.capacity_bytes() as u64,
                used_bytes: (arena.capacity_bytes() - arena.free_bytes()) as u64,
                committed_bytes: usage.committed_bytes as u64,
                reserved_bytes: usage.reserved_bytes as u64,
                block_count: usage.block_count as u64,
            },
            counters: Counters::collect(node),
            tenants,
        }
    }
}

impl MembershipStatus {
    /// Copies the statistics by field name, which also turns the phase into its name.
    fn collect(node: &Node) -> Self {
        let statistics =
            node.get_membership().map(|membership| membership.get_statistics()).unwrap_or_default();
        serde_json::to_value(statistics).and_then(serde_json::from_value).expect("the field types agree")
    }
}

impl Counters {
    fn collect(node: &Node) -> Self {
        let (metrics, store) = (&node.metrics, &node.store_context.counters);
        Self {
            get_hits: metrics.get_hits.get(),
            get_misses: metrics.get_misses.get(),
            lookup_hits: metrics.lookup_hits.get(),
            lookup_misses: metrics.lookup_misses.get(),
            committed_puts: metrics.committed_puts.get(),
            duplicate_puts: metrics.duplicate_puts.get(),
            in_progress_puts: metrics.in_progress_puts.get(),
            aborted_puts: metrics.aborted_puts.get(),
            expired_puts: metrics.expired_puts.get(),
            refused_puts: metrics.collect_refusals(),
            sent_bytes: metrics.sent_bytes.get(),
            received_bytes: metrics.received_bytes.get(),
            capacity_evictions: store.capacity_evictions.get(),
            quota_evictions: store.quota_evictions.get(),
            purged_blocks: store.purged_blocks.get(),
            corrupt_blocks: store.corrupt_blocks.get(),
            compacted_pages: store.compacted_pages.get(),
            epochs: metrics.epochs.get(),
            rejected_requests: metrics.collect_rejections(),
            connection_errors: metrics.collect_connection_errors(),
        }
    }
}
