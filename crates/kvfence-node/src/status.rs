//! The JSON that answers a status request, and the metrics that `/metrics` derives from it.

pub(crate) mod declare;

use std::collections::BTreeMap;

use declare::{declare_counters, declare_status};

/// The most tenants in a status or in `/metrics`. Those with the most memory are listed.
pub const MAX_LISTED_TENANTS: usize = 256;

declare_status! {
    /// A snapshot of one node. Missing fields decode as their defaults.
    NodeStatus {
        /// The node's name.
        name: String,
        /// The version of the node's build.
        version: String,
        /// The time since the process started.
        uptime_seconds: f64 => Gauge("uptime_seconds"),
        /// The epoch that owns the blocks; `None` while the node is not registered.
        epoch: Option<String>,
        /// Whether the node has a lease.
        is_serving: bool => Gauge("serving"),
        /// Whether the node has received a signal to stop.
        is_stopping: bool,
        /// The lease time left; `None` while the node is fenced.
        lease_remaining_seconds: Option<f64>,
        /// The revision of the node's ring.
        ring_revision: u64 => Gauge("ring_revision"),
        /// The number of members in the node's ring.
        member_count: u64 => Gauge("ring_members"),
        /// The open client connections.
        connection_count: u64 => Gauge("connections"),
        /// The number of I/O threads.
        thread_count: u64,
        /// The I/O threads that shed writes.
        overloaded_thread_count: u64 => Gauge("overloaded_threads"),
        /// Whether the kernel gives the arena huge pages.
        has_huge_pages: bool => Gauge("huge_pages_enabled"),
        /// Whether the kernel has refused to lower TCP's minimum retransmission timeout.
        is_retransmission_timeout_refused: bool => Gauge("retransmission_timeout_refused"),
        /// The secret, TLS and configuration files that are invalid, so that their previous values are in effect.
        unusable_file_count: u64 => Gauge("unusable_files"),
        /// The number of tokens that the node has revoked.
        revoked_token_count: u64 => Gauge("revoked_tokens"),
        /// A hash of their ids, which is equal on nodes that have revoked the same tokens.
        revoked_token_hash: u64 => Gauge("revoked_tokens_hash"),
        /// The tokens of open connections whose tenants the credential names, by their expiry.
        tokens: Vec<TokenStatus>,
        /// The membership protocol.
        membership: MembershipStatus,
        /// The blocks that move between this node and others.
        moves: MoveStatus,
        /// The arena.
        memory: MemoryStatus,
        /// The disk tier; `None` without `--disk`.
        disk: Option<DiskStatus>,
        /// The outgoing link.
        link: LinkStatus,
        /// Totals since the process started.
        counters: Counters,
        /// The tenants that hold memory or disk space and that the credential names, largest first.
        tenants: Vec<TenantStatus>,
        /// What clients of the credential's tenants have reported to this node.
        prefixes: Vec<PrefixStatus>,
        /// The blocks that the credential's tenants have lost in this epoch, by cause.
        removals: Vec<RemovalStatus>,
    }
}

declare_status! {
    /// The node's part in the membership protocol. The counts are cumulative.
    MembershipStatus {
        /// What the node is doing, such as `serving`, `serving_on_promises` or `fenced`.
        phase: String,
        /// The node's state in its ring: `standby`, `transit` or `active`.
        member_state: Option<String>,
        /// Whether the node knows that no node serves which a wipe or restore of the membership store has hidden.
        is_witness: bool => Gauge("membership_witness"),
        /// Silent nodes that have lost their names, and may serve until their outage limit.
        lost_member_count: u64 => Gauge("ring_lost_members"),
        /// Rings with other secrets, or on other membership stores, that send heartbeats under the cluster name.
        foreign_ring_count: u64 => Gauge("membership_foreign_rings"),
        /// Whether one of those is on another membership store, so that no purge completes.
        has_second_store: bool => Gauge("membership_second_store"),
        /// Whether one of those is larger than the node's ring, or is older and as large.
        has_larger_ring: bool => Gauge("membership_larger_ring"),
        /// Whether one of the node's secrets belongs to one of those rings.
        has_secret_conflict: bool => Gauge("membership_secret_conflict"),
        /// Purges that are recorded and not complete.
        pending_purge_count: u64 => Gauge("pending_purges"),
        /// The time for which a purge that began now would wait, other than for leases.
        purge_wait_seconds: f64 => Gauge("purge_wait_seconds"),
        /// Whether the node stays out of the ring because no peer reaches its advertised address.
        is_address_unreachable: bool => Gauge("membership_address_unreachable"),
        /// Whether the last transaction with the membership store failed or timed out.
        is_store_unreachable: bool => Gauge("membership_store_unreachable"),
        /// Heartbeats that the membership store acknowledged.
        heartbeat_count: u64 => Counter("membership_heartbeats"),
        /// Failed transactions with the membership store.
        store_error_count: u64 => Counter("membership_store_errors"),
        /// Compactions of etcd's history that were due and not done.
        compaction_failure_count: u64 => Counter("membership_compaction_failures"),
        /// Reads of the whole member list.
        ring_read_count: u64 => Counter("membership_ring_reads"),
        /// Registrations of other nodes that this node deleted.
        removal_count: u64 => Counter("membership_removals"),
        /// Promises that this node gave to peers.
        promise_count: u64 => Counter("membership_promises"),
        /// Purges that this node applied.
        purge_count: u64 => Counter("membership_purges"),
    }
}

declare_status! {
    /// A token that an open connection uses.
    TokenStatus {
        /// The token's id.
        id: String,
        /// The first of its tenants; `None` if it permits all.
        first_tenant: Option<String>,
        /// The open connections.
        connection_count: u64,
        /// The time until a token in use expires.
        remaining_seconds: Option<u64> => Gauge("token_remaining_seconds"),
        /// The time from that token's issue to its expiry.
        lifetime_seconds: Option<u64> => Gauge("token_lifetime_seconds"),
    }
}

declare_status! {
    /// The progress of a drain or a rebalance.
    MoveStatus {
        /// Whether the node moves its blocks to others in order to leave.
        is_draining: bool => Gauge("draining"),
        /// Whether the node has registered, and is not ready because the members have yet to hand over its blocks.
        is_filling: bool => Gauge("filling"),
        /// The highest member revision for which the node has handed over the blocks in its memory.
        memory_handed_over_revision: u64,
        /// The copies that wait for a receipt from a target.
        outgoing_count: u64 => Gauge("move_pending_blocks", direction = "outgoing"),
        /// The blocks that other nodes have announced to this one.
        incoming_count: u64 => Gauge("move_pending_blocks", direction = "incoming"),
        /// Offered blocks that their target has confirmed as held.
        delivered_count: u64 => Counter("moved_blocks", result = "delivered"),
        /// Blocks that their target did not take: for its quota, its eviction order or a purge.
        declined_count: u64 => Counter("moved_blocks", result = "declined"),
        /// Blocks of other nodes that this node committed.
        received_count: u64 => Counter("moved_blocks", result = "received"),
        /// Hot blocks of which another node has confirmed a replica.
        replicated_count: u64 => Counter("replicated_blocks"),
        /// Connections for moves that ended in an error or a timeout.
        failure_count: u64 => Counter("move_failures"),
    }
}

declare_status! {
    /// The use of the arena.
    MemoryStatus {
        /// The size of the arena.
        capacity_bytes: u64 => Gauge("memory_capacity_bytes"),
        /// Committed and reserved blocks, and removed blocks that are still being sent or released.
        used_bytes: u64 => Gauge("memory_used_bytes"),
        /// The memory of committed blocks.
        committed_bytes: u64,
        /// The memory of open reservations.
        reserved_bytes: u64 => Gauge("memory_reserved_bytes"),
        /// The memory of purged blocks that is not yet released.
        purged_bytes: u64 => Gauge("memory_purged_bytes"),
        /// The resident memory of the process: the arena, the index and the connections.
        resident_bytes: u64 => Gauge("memory_resident_bytes"),
        /// The number of committed blocks.
        block_count: u64 => Gauge("blocks"),
    }
}

declare_status! {
    /// The disk tier. The counts are cumulative.
    DiskStatus {
        /// The space for records on all drives.
        capacity_bytes: u64 => Gauge("disk_capacity_bytes"),
        /// The size of the records, written or queued.
        used_bytes: u64 => Gauge("disk_used_bytes"),
        /// The blocks that have a record, written or queued. Some of them are also in memory.
        block_count: u64 => Gauge("disk_blocks"),
        /// The limit of the index's memory.
        index_capacity_bytes: u64 => Gauge("disk_index_capacity_bytes"),
        /// The memory of the index.
        index_bytes: u64 => Gauge("disk_index_bytes"),
        /// The average rate that writes do not exceed.
        write_limit_bytes_per_second: u64 => Gauge("disk_write_limit_bytes_per_second"),
        /// New records.
        written_bytes: u64 => Counter("disk_written_bytes", cause = "new"),
        /// Records in use that were copied out of the oldest segment.
        copied_bytes: u64 => Counter("disk_written_bytes", cause = "copy"),
        /// The records that were read and verified.
        read_bytes: u64 => Counter("disk_read_bytes"),
        /// Requests that joined another one's read.
        shared_read_count: u64 => Counter("disk_shared_reads"),
        /// Blocks that got no record: for the write limit, a quota, their size or the lack of a healthy drive.
        refused_blocks: u64 => Counter("disk_refused_blocks"),
        /// Blocks that left memory before their write, because the drive was behind.
        dropped_blocks: u64 => Counter("disk_dropped_blocks"),
        /// Records removed for space on a drive or in the index.
        capacity_evictions: u64 => Counter("disk_evicted_blocks", reason = "capacity"),
        /// Records removed because their tenant was at its disk quota.
        quota_evictions: u64 => Counter("disk_evicted_blocks", reason = "quota"),
        /// Records removed at their tenant's maximum age.
        expired_blocks: u64 => Counter("disk_evicted_blocks", reason = "max_age"),
        /// Reads that failed or did not verify.
        read_error_count: u64 => Counter("disk_errors", operation = "read"),
        /// Writes that failed.
        write_error_count: u64 => Counter("disk_errors", operation = "write"),
        /// What became of the previous epoch's blocks: `kept`, `pending`, or why they are lost.
        last_import: String,
        /// Epochs that kept the disk after a restart or a pause.
        import_count: u64 => Counter("disk_imports"),
        /// The blocks that those epochs kept.
        imported_blocks: u64 => Counter("disk_imported_blocks"),
        /// Times that the node did not keep its disk, including its first start.
        empty_starts: BTreeMap<String, u64> => Counter("disk_empty_starts"),
        /// The drives, in the order of `--disk`.
        drives: Vec<DriveStatus>,
    }
}

declare_status! {
    /// One drive of the disk tier.
    DriveStatus {
        /// `healthy`, `stalled` or `failed`.
        health: String,
        /// Whether the drive gets reads and writes.
        is_healthy: bool => Gauge("disk_drive_healthy"),
    }
}

declare_status! {
    /// The payload on its way out.
    LinkStatus {
        /// The link's configured or measured rate, or 0 if it has never been full.
        bytes_per_second: f64 => Gauge("link_rate_bytes_per_second"),
        /// The time that the link, or else the busiest thread or client route, needs for its backlog.
        backlog_seconds: f64 => Gauge("backlog_seconds"),
        /// The payload of admitted gets that is not yet sent.
        queued_bytes: u64 => Gauge("queued_bytes"),
        /// The payload in the node's sockets that clients have not acknowledged.
        in_flight_bytes: u64 => Gauge("in_flight_bytes"),
        /// The bytes that readers on the node's own host have not read. They can keep evicted pages in memory.
        unread_bytes: u64 => Gauge("same_host_unread_bytes"),
        /// The connections whose reader does not take its payload.
        stalled_connection_count: u64 => Gauge("stalled_connections"),
    }
}

declare_status! {
    /// One tenant's use of this node.
    TenantStatus {
        /// The tenant.
        name: String,
        /// The tenant's committed blocks.
        block_count: u64 => Gauge("tenant_blocks"),
        /// The memory of the tenant's committed blocks and open reservations.
        used_bytes: u64 => Gauge("tenant_used_bytes"),
        /// The tenant's quota, if it has one.
        quota_bytes: Option<u64> => Gauge("tenant_quota_bytes"),
        /// The size of the tenant's records; `None` without `--disk`.
        disk_bytes: Option<u64> => Gauge("tenant_disk_bytes"),
        /// The tenant's disk quota, if it has one.
        disk_quota_bytes: Option<u64> => Gauge("tenant_disk_quota_bytes"),
        /// Which of the tenant's blocks the write limit excludes: 0 none, 1 those with a single use, 2 all.
        disk_restriction: Option<u64> => Gauge("tenant_disk_restriction"),
        /// The maximum age of the tenant's blocks, if it has one.
        max_age_seconds: Option<f64> => Gauge("tenant_max_age_seconds"),
        /// The payload of the tenant's admitted gets that is not yet sent.
        queued_bytes: u64 => Gauge("tenant_queued_bytes"),
        /// The payload sent to the tenant.
        sent_bytes: u64 => Counter("tenant_sent_bytes"),
    }
}

declare_status! {
    /// The totals that clients reported of their calls. A client reports each call to one node, so only
    /// sums over the cluster mean something. An empty name stands for all names beyond the node's limit.
    PrefixStatus {
        /// The calls' tenant.
        tenant: String,
        /// The calls' model version.
        model_version: String,
        /// Blocks that restores named.
        restore_requested_blocks: u64 => Counter("prefix_requested_blocks", purpose = "restore"),
        /// Leading hits of restores.
        restore_hit_blocks: u64 => Counter("prefix_hit_blocks", purpose = "restore"),
        /// Leading hits of restores that came from a host cache.
        host_cache_blocks: u64 => Counter("prefix_host_cache_blocks"),
        /// Blocks that lookups named.
        lookup_requested_blocks: u64 => Counter("prefix_requested_blocks", purpose = "lookup"),
        /// Leading hits of lookups.
        lookup_hit_blocks: u64 => Counter("prefix_hit_blocks", purpose = "lookup"),
        /// Prompt tokens that engines took from the cache, once for all shards.
        served_tokens: u64 => Counter("served_tokens"),
        /// Prompt tokens of the engines' measured prefills.
        prefill_tokens: u64 => Counter("prefill_tokens"),
        /// The duration of those prefills, times the number of their GPUs.
        prefill_gpu_seconds: f64 => Counter("prefill_gpu_seconds"),
        /// Blocks from the end of a prefix on, by the cause of that end.
        missed_blocks: BTreeMap<String, u64> => Counter("prefix_missed_blocks"),
        /// Prefixes that ended at a block that was not found, by its position rounded down to a power of two.
        end_depths: BTreeMap<u32, u64> => Counter("prefix_ends"),
        /// The identities in use that do not share blocks, if clients describe the tenant's to this node.
        identity_count: u64 => Gauge("identities"),
    }
}

declare_status! {
    /// The blocks that one tenant has lost for one cause. The misses are estimated from a sample.
    RemovalStatus {
        /// The tenant.
        tenant: String,
        /// The cause.
        reason: String,
        /// Blocks that left memory or a drive.
        block_count: u64 => Counter("tenant_removed_blocks"),
        /// The sum of the ages of removed blocks.
        age_seconds: f64 => Counter("tenant_removed_age_seconds"),
        /// Removed blocks that were requested or stored again.
        miss_count: u64 => Counter("tenant_removed_misses"),
        /// Misses that twice the limit would have avoided.
        misses_avoidable_at_2x: u64 => Counter("tenant_avoidable_misses", factor = "2"),
        /// Misses that four times the limit would have avoided.
        misses_avoidable_at_4x: u64 => Counter("tenant_avoidable_misses", factor = "4"),
    }
}

declare_counters! {
    /// Cumulative counts. Gets, probes, lookups and puts count blocks.
    Counters {
        live LiveCounters {
            /// Blocks sent.
            get_hits => Counter("get_blocks", result = "hit"),
            /// Blocks that a get did not find.
            get_misses => Counter("get_blocks", result = "miss"),
            /// Blocks that the node could not have sent in time.
            refused_gets => Counter("get_blocks", result = "refused"),
            /// Blocks of gets for which the reader was sent to another copy, because the link had a backlog.
            redirected_gets => Counter("get_blocks", result = "redirected"),
            /// Blocks on a drive that was not healthy, or whose read failed.
            disk_failed_gets => Counter("get_blocks", result = "disk_failed"),
            /// Queued blocks whose get was cancelled, expired or lost its lease.
            dropped_gets => Counter("get_blocks", result = "dropped"),
            /// Blocks that the probe of a restore found.
            probe_hits => Counter("probe_blocks", result = "hit"),
            /// Blocks that the probe of a restore did not find.
            probe_misses => Counter("probe_blocks", result = "miss"),
            /// Blocks that a lookup found.
            lookup_hits => Counter("lookup_blocks", result = "hit"),
            /// Blocks that a lookup did not find.
            lookup_misses => Counter("lookup_blocks", result = "miss"),
            /// Blocks committed.
            committed_puts => Counter("put_blocks", result = "committed"),
            /// Puts of a block that was already present.
            duplicate_puts => Counter("put_blocks", result = "already_present"),
            /// Puts of a block that another writer was sending.
            in_progress_puts => Counter("put_blocks", result = "in_progress"),
            /// Puts that the node refused.
            total_refused_puts => Counter("put_blocks", result = "refused"),
            /// Reservations that the client aborted or that ended with their connection.
            aborted_puts => Counter("put_blocks", result = "aborted"),
            /// Reservations that expired.
            expired_puts => Counter("put_blocks", result = "expired"),
            /// Payload sent.
            sent_bytes => Counter("sent_bytes"),
            /// Payload received.
            received_bytes => Counter("received_bytes"),
            /// Epochs begun.
            epochs => Counter("epochs"),
        }
        /// Payload that was copied because the kernel refused a pipe, `vmsplice` or `splice`.
        zero_copy_fallback_bytes: u64 => Counter("zero_copy_fallback_bytes"),
        /// Blocks evicted because the arena was full.
        capacity_evictions: u64 => Counter("evicted_blocks", reason = "capacity"),
        /// Blocks evicted because their tenant was at its quota.
        quota_evictions: u64 => Counter("evicted_blocks", reason = "quota"),
        /// Blocks removed at their tenant's maximum age.
        expired_blocks: u64 => Counter("evicted_blocks", reason = "max_age"),
        /// Blocks removed by purges.
        purged_blocks: u64 => Counter("evicted_blocks", reason = "purge"),
        /// Blocks removed because they changed in memory.
        corrupt_blocks: u64 => Counter("evicted_blocks", reason = "corrupt"),
        /// Pages that compaction emptied.
        compacted_pages: u64 => Counter("compacted_pages"),
        /// Refused puts by reason.
        refused_puts: BTreeMap<String, u64> => Counter("refused_puts"),
        /// Rejected requests by reason.
        rejected_requests: BTreeMap<String, u64> => Counter("rejected_requests"),
        /// Connections that ended in an error, by cause.
        connection_errors: BTreeMap<String, u64> => Counter("connection_errors"),
    }
}
