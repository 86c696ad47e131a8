//! The scenarios. Each injects faults and records evidence that it reached the intended situation.

mod clients;
mod copies;
mod disk;
mod host_cache;
mod moves;
mod network;
mod nodes;
mod pauses;
mod soak;
mod store;
mod tenants;
mod writers;

use std::time::Duration;

use anyhow::Result;

use super::harness::Harness;
use super::testbed::TestbedConfig;

pub struct Scenario {
    pub name: &'static str,
    pub summary: &'static str,
    pub configure: fn(&mut TestbedConfig),
    pub run: fn(&mut Harness) -> Result<()>,
}

impl Scenario {
    const fn new(name: &'static str, run: fn(&mut Harness) -> Result<()>, summary: &'static str) -> Self {
        Self { name, summary, configure: |_| (), run }
    }

    const fn configure_with(self, configure: fn(&mut TestbedConfig)) -> Self {
        Self { configure, ..self }
    }
}

pub const SCENARIOS: &[Scenario] = &[
    Scenario::new(
        "writer-faults",
        writers::interrupt_writers,
        "Writers killed, paused and timed out mid-put",
    )
    .configure_with(|config| config.memory_bytes = config.memory_bytes.max(96 << 20)),
    Scenario::new(
        "identity-change",
        clients::change_identities,
        "Upgrade and rollback of each identity field",
    ),
    Scenario::new(
        "node-pause",
        pauses::pause_with_queued_requests,
        "A 20 s pause with queued gets and commits",
    ),
    Scenario::new("short-pauses", pauses::pause_around_lease, "Pauses of about the lease length"),
    Scenario::new("node-crash", nodes::crash_nodes, "A quick restart; the loss of several nodes and of all")
        .configure_with(|config| config.node_count = 6),
    Scenario::new("join-leave", nodes::join_and_leave, "Added nodes and a graceful leave"),
    Scenario::new(
        "ring-churn",
        nodes::overlap_ring_changes,
        "Overlapping joins, drains and pauses, with idle and new clients",
    ),
    Scenario::new("rolling-restart", nodes::restart_sequentially, "SIGTERM and restart of each node in turn"),
    Scenario::new(
        "drain-faults",
        moves::interrupt_drains,
        "Either side of a drain's move fenced, paused or killed, with purges",
    )
    .configure_with(copies::set_max_age),
    Scenario::new(
        "join-faults",
        moves::interrupt_joins,
        "Either side of a join's move fenced, paused or killed, with purges",
    )
    .configure_with(copies::set_max_age),
    Scenario::new("client-cutoff", network::cut_off_clients, "Silent and one-way cutoffs from the clients"),
    Scenario::new(
        "store-cutoff",
        network::cut_off_store,
        "Silent and one-way cutoffs from the membership store",
    ),
    Scenario::new("trickle", network::trickle_responses, "A node that trickles bytes past its removal"),
    Scenario::new("corruption", network::corrupt_streams, "Flipped bits and cut frames in both directions"),
    Scenario::new("version-mismatch", network::mismatch_versions, "A node with another protocol version"),
    Scenario::new("store-outage", store::interrupt_store, "A membership outage, also with a paused node")
        .configure_with(|config| config.node_count = 5),
    Scenario::new("store-wipe", store::wipe_store, "A wiped or restored membership store"),
    Scenario::new(
        "hidden-nodes",
        store::hide_nodes,
        "A purge beside nodes that serve although a wipe has hidden them",
    ),
    Scenario::new(
        "cancellation-storm",
        clients::cancel_calls,
        "Most calls cancelled or timed out mid-transfer",
    ),
    Scenario::new(
        "memory-pressure",
        clients::exhaust_memory,
        "Eviction under slow readers and mixed block sizes",
    )
    .configure_with(|config| config.memory_bytes = 24 << 20),
    Scenario::new(
        "credentials",
        tenants::exceed_credentials,
        "Calls for tenants and rights that a token lacks; a retired secret",
    )
    .configure_with(enlarge_host_cache),
    Scenario::new("purge", tenants::purge_blocks, "Purges under load, with delayed puts and a paused node")
        .configure_with(enlarge_host_cache),
    Scenario::new(
        "purge-restart",
        copies::start_nodes_after_purges,
        "Streams that outlast a purge, joins, restarts and a wiped store",
    )
    .configure_with(copies::set_max_age),
    Scenario::new(
        "duplicate-puts",
        copies::put_duplicates,
        "Puts beside a copy on another node, with splits, joins and a restart",
    )
    .configure_with(copies::set_max_age),
    Scenario::new(
        "failover",
        copies::disagree_about_owners,
        "Clients that disagree about owners, with purges and a maximum age",
    )
    .configure_with(copies::set_max_age),
    Scenario::new(
        "max-age",
        tenants::exceed_max_age,
        "Reads, duplicate puts and slow transfers past a maximum age",
    )
    .configure_with(|config| {
        enlarge_host_cache(config);
        config.node_arguments.push(tenants::format_max_age_flag());
    }),
    Scenario::new(
        "host-cache",
        host_cache::damage_host_cache,
        "Damaged cache files, and killed and paused processes that share them",
    )
    .configure_with(enlarge_host_cache),
    Scenario::new(
        "disk",
        disk::damage_disks,
        "Hits from disk with a purge, a maximum age, moves, a crash and damaged files",
    )
    .configure_with(disk::add_disks),
    Scenario::new(
        "disk-restart",
        disk::restart_with_disks,
        "Nodes keep their disks through restarts and a pause, with purges, a stale checkpoint and a wipe",
    )
    .configure_with(disk::add_traced_disks),
    Scenario::new("quota", tenants::exceed_quota, "A tenant that writes far more than its quota")
        .configure_with(|config| config.node_arguments.push(tenants::format_quota_flag())),
    Scenario::new("tls", soak::inject_each_fault, "One fault of each kind over TLS")
        .configure_with(|config| config.uses_tls = true),
    Scenario::new(
        "soak",
        soak::inject_random_faults,
        "Random faults for --duration; usage and p99 stay flat",
    )
    .configure_with(|config| config.memory_bytes = (config.memory_bytes / 4).max(8 << 20)),
];

/// Makes room for a second tenant, whose blocks are less popular than those of the default load.
fn enlarge_host_cache(config: &mut TestbedConfig) {
    config.host_cache_blocks *= 4;
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
