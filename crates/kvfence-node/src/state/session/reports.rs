//! Takes clients' reports, and answers requests for the evidence that they add up to.

use kvfence_core::credential::{Claims, Rights};
use kvfence_core::message::{Rejection, Reply};
use kvfence_core::report::{Report, ReportContent};
use kvfence_core::time::Timestamp;

use super::authorization::authorize_namespace;
use crate::state::node::NodeState;

/// Adds `report` if it is permitted and valid. It has no answer.
pub(super) fn record_report(node: &NodeState, report: Report, claims: &Claims, now: Timestamp) {
    if authorize_namespace(&report.namespace, claims, Rights::Read).is_err() {
        return;
    }
    match &report.content {
        ReportContent::Counts(counts) if counts.is_valid() => {
            node.metrics().usage.record_prefixes(&report.namespace, counts, now);
        }
        ReportContent::Description(description) if description.is_valid() => {}
        _ => return,
    }
    node.metrics().activity.record_report(report, now);
}

pub(super) fn collect_evidence(
    node: &NodeState,
    tenant: &str,
    claims: &Claims,
    now: Timestamp,
) -> Result<Reply, Rejection> {
    if !claims.permits(tenant, Rights::Read) {
        return Err(Rejection::Denied);
    }
    let (mut evidence, context) =
        (node.metrics().activity.collect_evidence(tenant, now), node.store_context());
    evidence.is_serving = node.get_grant(now).is_some();
    evidence.memory_bytes = context.arena.capacity_bytes() as u64;
    evidence.disk_bytes = context.disk().map_or(0, |disk| disk.lock().get_config().count_capacity_bytes());
    evidence.quota_bytes = context.get_quota(tenant);
    evidence.disk_quota_bytes = context.get_disk_quota(tenant);
    evidence.max_age_seconds = context.get_max_age(tenant).map(|age| age.as_secs_f64());
    node.get_store().inspect(|store| store.add_removal_evidence(tenant, &mut evidence, now));
    Ok(Reply::Status { json: serde_json::to_string(&evidence).expect("evidence is serializable") })
}
