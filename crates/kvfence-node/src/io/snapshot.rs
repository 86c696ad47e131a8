//! Reads a node's state into a [`NodeStatus`].

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use kvfence_core::credential::{Claims, Rights, TokenId};
use kvfence_core::membership::Phase;

use kvfence_disk::state::{DiskState, DriveHealth};
use kvfence_net::clock::read_clock;

use crate::evidence::{GROWTH_FACTORS, RemovalCause};
use crate::io::node::Node;
use crate::state::retention::ImportHistory;
use crate::state::schedule::Load;
use crate::state::store::Usage;
use crate::status::{
    Counters, DiskStatus, DriveStatus, LinkStatus, MAX_LISTED_TENANTS, MembershipStatus, MemoryStatus,
    MoveStatus, NodeStatus, RemovalStatus, TenantStatus,
};

impl NodeStatus {
    /// Takes a snapshot for a client with `claims`.
    pub(crate) fn collect(node: &Node, claims: &Claims) -> Self {
        let (store, ring, arena) =
            (node.state().get_store(), node.state().get_ring(), &node.state().store_context().arena);
        let usage = store.as_ref().map(|store| store.get_usage()).unwrap_or_default();
        let load =
            node.state().scheduler().update(read_clock(), |scheduler, now| scheduler.collect_load(now));
        let grant = node.state().get_grant(read_clock());
        let mut prefixes = node.state().metrics().usage.list_prefixes();
        prefixes.retain(|row| claims.permits(&row.tenant, Rights::Read));
        for row in &mut prefixes {
            row.identity_count = node.state().metrics().activity.count_identities(
                &row.tenant,
                &row.model_version,
                read_clock(),
            );
        }
        let revoked_tokens = node.subscribe_security().borrow().revoked_tokens.clone();
        Self {
            name: node.name().to_owned(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime_seconds: read_clock().duration_since(node.started_at()).as_secs_f64(),
            epoch: store.map(|store| store.epoch().to_string()),
            is_serving: grant.is_some(),
            is_stopping: node.is_draining(),
            lease_remaining_seconds: grant.map(|grant| grant.remaining.as_secs_f64()),
            ring_revision: ring.version.revision,
            member_count: ring.members.len() as u64,
            connection_count: node.state().metrics().connections.get() as u64,
            thread_count: node.watchdogs().len() as u64,
            overloaded_thread_count: load.overloaded_thread_count as u64,
            has_huge_pages: has_huge_pages(),
            is_retransmission_timeout_refused: kvfence_net::is_retransmission_timeout_refused(),
            unusable_file_count: kvfence_net::count_unusable_files(),
            revoked_token_count: revoked_tokens.len() as u64,
            revoked_token_hash: TokenId::hash_set(&revoked_tokens),
            tokens: node.state().metrics().tokens.list_tokens(claims, SystemTime::now()),
            membership: collect_membership(node),
            moves: collect_moves(node),
            memory: MemoryStatus {
                capacity_bytes: arena.capacity_bytes() as u64,
                used_bytes: (arena.capacity_bytes() - arena.free_bytes()) as u64,
                committed_bytes: usage.committed_bytes as u64,
                reserved_bytes: usage.reserved_bytes as u64,
                purged_bytes: usage.purged_bytes as u64,
                resident_bytes: kvfence_net::machine_memory::read_resident_bytes().unwrap_or(0),
                block_count: usage.block_count as u64,
            },
            disk: node
                .state()
                .store_context()
                .disk()
                .map(|disk| collect_disk(node.state().get_import_history(), &disk.lock())),
            link: LinkStatus {
                bytes_per_second: load.link_bytes_per_second.unwrap_or(0.0),
                backlog_seconds: load.backlog.as_secs_f64(),
                queued_bytes: load.queued_bytes,
                in_flight_bytes: load.in_flight_bytes,
                unread_bytes: node.state().metrics().same_host_readers.count_unread_bytes(),
                stalled_connection_count: load.stalled_connection_count as u64,
            },
            counters: collect_counters(node),
            tenants: collect_tenants(node, claims, load),
            prefixes,
            removals: collect_removals(node, claims),
        }
    }
}

/// Transparent huge pages can be turned off for the machine or for the process, also while it runs.
fn has_huge_pages() -> bool {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let mode = read("/sys/kernel/mm/transparent_hugepage/enabled");
    (mode.contains("[always]") || mode.contains("[madvise]"))
        && !read("/proc/self/status").contains("THP_enabled:\t0")
}

fn collect_disk(imports: ImportHistory, disk: &DiskState) -> DiskStatus {
    let (config, counters, tenants) = (disk.get_config(), disk.get_counters(), disk.list_tenants());
    let describe_drive = |health| DriveStatus {
        health: format!("{health:?}").to_lowercase(),
        is_healthy: health == DriveHealth::Healthy,
    };
    DiskStatus {
        capacity_bytes: config.count_capacity_bytes(),
        used_bytes: tenants.iter().map(|(_, usage)| usage.record_bytes).sum(),
        block_count: tenants.iter().map(|(_, usage)| usage.block_count).sum(),
        index_capacity_bytes: config.index_bytes,
        index_bytes: disk.count_index_bytes(),
        write_limit_bytes_per_second: config.write_bytes_per_second,
        written_bytes: counters.written_bytes,
        copied_bytes: counters.copied_bytes,
        read_bytes: counters.read_bytes,
        shared_read_count: counters.shared_reads,
        refused_blocks: counters.refused_blocks,
        dropped_blocks: counters.dropped_blocks,
        capacity_evictions: counters.evicted_blocks,
        quota_evictions: counters.quota_evictions,
        expired_blocks: counters.expired_blocks,
        read_error_count: counters.read_errors,
        write_error_count: counters.write_errors,
        last_import: imports.last_outcome.into(),
        import_count: imports.import_count,
        imported_blocks: imports.block_count,
        empty_starts: imports.loss_counts,
        drives: (0..config.drives.len()).map(|index| describe_drive(disk.get_drive_health(index))).collect(),
    }
}

fn collect_tenants(node: &Node, claims: &Claims, load: Load) -> Vec<TenantStatus> {
    let Some(store) = node.state().get_store() else { return Vec::new() };
    let queued_bytes = BTreeMap::from_iter(load.tenant_queued_bytes);
    let (mut usages, disk) = (store.list_tenants(), node.state().store_context().disk());
    let disk_usages = BTreeMap::from_iter(disk.map(|disk| disk.lock().list_tenants()).unwrap_or_default());
    let is_only_on_disk = |name: &&Arc<str>| usages.binary_search_by_key(name, |(name, _)| name).is_err();
    let disk_names = Vec::from_iter(disk_usages.keys().filter(is_only_on_disk).cloned());
    usages.extend(disk_names.into_iter().map(|name| (name, Usage::default())));
    usages.retain(|(name, _)| claims.permits(name, Rights::Read));
    let count_used_bytes =
        |usage: &Usage| (usage.committed_bytes + usage.reserved_bytes - usage.deferred_bytes) as u64;
    let count_disk_bytes = |name: &str| disk_usages.get(name).map_or(0, |usage| usage.record_bytes);
    // Each row takes several locks, so only the listed tenants get one.
    usages.sort_by_cached_key(|(name, usage)| Reverse((count_used_bytes(usage), count_disk_bytes(name))));
    let tenants = usages.into_iter().take(MAX_LISTED_TENANTS).map(|(name, usage)| TenantStatus {
        name: name.to_string(),
        block_count: usage.block_count as u64,
        used_bytes: count_used_bytes(&usage),
        quota_bytes: node.state().store_context().get_quota(&name),
        disk_bytes: disk.map(|_| count_disk_bytes(&name)),
        disk_quota_bytes: node.state().store_context().get_disk_quota(&name),
        disk_restriction: disk.map(|disk| disk.lock().get_admission_mode(&name) as u64),
        max_age_seconds: node.state().store_context().get_max_age(&name).map(|age| age.as_secs_f64()),
        sent_bytes: store.get_sent_bytes(&name),
        queued_bytes: queued_bytes.get(&Some(name)).copied().unwrap_or(0),
    });
    tenants.collect()
}

/// Lists the tenants that have lost the most blocks.
fn collect_removals(node: &Node, claims: &Claims) -> Vec<RemovalStatus> {
    let mut tenants = node.state().get_store().map(|store| store.list_removals()).unwrap_or_default();
    tenants.retain(|(name, _)| claims.permits(name, Rights::Read));
    tenants.sort_by_key(|(_, causes)| Reverse(causes.iter().map(|counts| counts.blocks as u64).sum::<u64>()));
    let rows = tenants.iter().take(MAX_LISTED_TENANTS).flat_map(|(name, causes)| {
        RemovalCause::ALL.into_iter().zip(causes).filter(|(_, counts)| counts.blocks > 0.0).map(
            |(cause, counts)| {
                let count_avoidable = |factor| {
                    counts.avoidable_misses[GROWTH_FACTORS.partition_point(|&other| other < factor)] as u64
                };
                RemovalStatus {
                    tenant: name.to_string(),
                    reason: cause.as_str().to_owned(),
                    block_count: counts.blocks as u64,
                    age_seconds: counts.age_seconds,
                    miss_count: counts.misses as u64,
                    misses_avoidable_at_2x: count_avoidable(2.0),
                    misses_avoidable_at_4x: count_avoidable(4.0),
                }
            },
        )
    });
    rows.collect()
}

/// Copies the statistics by field name, which also turns the phase into its name.
fn collect_membership(node: &Node) -> MembershipStatus {
    let statistics = node.get_membership().map(|membership| membership.get_statistics()).unwrap_or_default();
    let is_address_unreachable = statistics.phase == Phase::Unreachable;
    let purge_wait_seconds = statistics.purge_wait.map_or(0.0, |wait| wait.remaining.as_secs_f64());
    let status =
        serde_json::to_value(statistics).and_then(serde_json::from_value).expect("the field types agree");
    MembershipStatus { is_address_unreachable, purge_wait_seconds, ..status }
}

fn collect_moves(node: &Node) -> MoveStatus {
    let (progress, counters) = (node.state().get_move_progress(), node.state().move_counters());
    MoveStatus {
        is_draining: node.is_draining(),
        is_filling: !node.is_draining() && progress.member_state.is_some() && !node.is_filled(),
        memory_handed_over_revision: node
            .state()
            .get_handover()
            .map_or(0, |handover| handover.get_memory_handed_over_revision()),
        outgoing_count: progress.outgoing_count,
        incoming_count: progress.incoming_count,
        delivered_count: counters.delivered_blocks.get(),
        declined_count: counters.declined_blocks.get(),
        received_count: counters.received_blocks.get(),
        replicated_count: counters.replicated_blocks.get(),
        failure_count: counters.failed_exchanges.get(),
    }
}

fn collect_counters(node: &Node) -> Counters {
    let (metrics, store) = (node.state().metrics(), &node.state().store_context().counters);
    Counters {
        zero_copy_fallback_bytes: kvfence_net::count_fallback_bytes(),
        capacity_evictions: store.capacity_evictions.get(),
        quota_evictions: store.quota_evictions.get(),
        expired_blocks: store.expired_blocks.get(),
        purged_blocks: store.purged_blocks.get(),
        corrupt_blocks: store.corrupt_blocks.get(),
        compacted_pages: store.compacted_pages.get(),
        refused_puts: metrics.collect_refusals(),
        rejected_requests: metrics.collect_rejections(),
        connection_errors: metrics.collect_connection_errors(),
        ..metrics.counters.load()
    }
}
