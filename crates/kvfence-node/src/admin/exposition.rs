//! Encodes a [`NodeStatus`] as Prometheus metrics.

use std::collections::BTreeMap;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::status::{Counters, MembershipStatus, NodeStatus, TenantStatus};

type Labels = [(&'static str, String); 1];

/// Escapes a label value, which `prometheus-client` writes verbatim.
fn escape_label(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

struct Exposition(Registry);

impl Exposition {
    fn add_gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    fn add_counters<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (&'a str, u64)>,
    ) {
        let family = Family::<Labels, Counter>::default();
        for (label_value, value) in values {
            family.get_or_create(&[(label, escape_label(label_value))]).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    fn add_tenant_gauges(
        &mut self,
        name: &str,
        help: &str,
        tenants: &[TenantStatus],
        get_value: impl Fn(&TenantStatus) -> Option<u64>,
    ) {
        let family = Family::<Labels, Gauge>::default();
        for (tenant, value) in tenants.iter().filter_map(|tenant| Some((tenant, get_value(tenant)?))) {
            family
                .get_or_create(&[("tenant", escape_label(&tenant.name))])
                .set(value.try_into().unwrap_or(i64::MAX));
        }
        self.0.register(name, help, family);
    }

    fn add_state(&mut self, status: &NodeStatus) {
        let NodeStatus { memory, tenants, lease_remaining_seconds, .. } = status;
        self.add_gauge("uptime_seconds", "Time since the process started", status.uptime_seconds);
        self.add_gauge("lease_remaining_seconds", "Lease time left", lease_remaining_seconds.unwrap_or(0.0));
        for (name, help, value) in [
            ("serving", "1 if the node has a lease", lease_remaining_seconds.is_some().into()),
            ("ring_revision", "Revision of the node's ring", status.ring_revision),
            ("ring_members", "Members of the node's ring", status.member_count),
            ("connections", "Open client connections", status.connection_count),
            ("overloaded_threads", "I/O threads that shed writes", status.overloaded_thread_count),
            ("memory_capacity_bytes", "Size of the arena", memory.capacity_bytes),
            ("memory_used_bytes", "Allocated part of the arena", memory.used_bytes),
            ("memory_reserved_bytes", "Memory of open reservations", memory.reserved_bytes),
            ("blocks", "Committed blocks", memory.block_count),
        ] {
            self.add_gauge(name, help, value as f64);
        }
        self.add_tenant_gauges("tenant_used_bytes", "Memory by tenant", tenants, |tenant| {
            Some(tenant.used_bytes)
        });
        self.add_tenant_gauges("tenant_blocks", "Blocks by tenant", tenants, |tenant| {
            Some(tenant.block_count)
        });
        self.add_tenant_gauges("tenant_quota_bytes", "Quota by tenant", tenants, |tenant| tenant.quota_bytes);
    }

    fn add_membership(&mut self, status: &MembershipStatus) {
        let phase = Family::<Labels, Gauge>::default();
        phase.get_or_create(&[("phase", status.phase.clone())]).set(1);
        self.0.register("membership_phase", "1 for the current phase", phase);
        for (name, help, value) in [
            ("membership_heartbeats", "Acknowledged heartbeats", status.heartbeat_count),
            ("membership_store_errors", "Failed transactions", status.store_error_count),
            ("membership_ring_reads", "Reads of the member list", status.ring_read_count),
            ("membership_removals", "Registrations of other nodes deleted", status.removal_count),
            ("membership_promises", "Promises given to peers", status.promise_count),
            ("membership_purges", "Purges applied", status.purge_count),
        ] {
            self.add_counter(name, help, value);
        }
    }

    fn add_totals(&mut self, counters: &Counters) {
        fn iter_counts(counts: &BTreeMap<String, u64>) -> impl Iterator<Item = (&str, u64)> {
            counts.iter().map(|(label, &count)| (label.as_str(), count))
        }
        let gets = [("hit", counters.get_hits), ("miss", counters.get_misses)];
        let lookups = [("hit", counters.lookup_hits), ("miss", counters.lookup_misses)];
        let puts = [
            ("committed", counters.committed_puts),
            ("already_present", counters.duplicate_puts),
            ("in_progress", counters.in_progress_puts),
            ("refused", counters.refused_puts.values().sum()),
            ("aborted", counters.aborted_puts),
            ("expired", counters.expired_puts),
        ];
        let removals = [
            ("capacity", counters.capacity_evictions),
            ("quota", counters.quota_evictions),
            ("purge", counters.purged_blocks),
            ("corrupt", counters.corrupt_blocks),
        ];
        self.add_counters("get_blocks", "Blocks that gets asked for", "result", gets);
        self.add_counters("lookup_blocks", "Blocks that lookups asked for", "result", lookups);
        self.add_counters("put_blocks", "Blocks that puts offered", "result", puts);
        self.add_counters("evicted_blocks", "Committed blocks removed", "reason", removals);
        self.add_counters("refused_puts", "Refused blocks", "reason", iter_counts(&counters.refused_puts));
        self.add_counters(
            "rejected_requests",
            "Rejected requests",
            "reason",
            iter_counts(&counters.rejected_requests),
        );
        self.add_counters(
            "connection_errors",
            "Failed connections",
            "reason",
            iter_counts(&counters.connection_errors),
        );
        self.add_counter("sent_bytes", "Payload sent", counters.sent_bytes);
        self.add_counter("received_bytes", "Payload received", counters.received_bytes);
        self.add_counter("compacted_pages", "Pages that compaction emptied", counters.compacted_pages);
        self.add_counter("epochs", "Epochs begun", counters.epochs);
    }
}

/// Returns `status` in the OpenMetrics text format.
pub(super) fn encode_metrics(status: NodeStatus) -> String {
    let mut exposition = Exposition(Registry::with_prefix("kvfence"));
    exposition.add_state(&status);
    exposition.add_membership(&status.membership);
    exposition.add_totals(&status.counters);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &exposition.0)
        .expect("writing to a String cannot fail");
    text
}
