//! Decides the likely causes of a tenant's misses. It is a pure function of the [`Summary`].
//!
//! Clients know why a call failed, and nodes know which missed blocks they had removed. No node remembers the remaining
//! misses, which are *unexplained*. They go to the first of these that applies: failed stores, a split identity, prompts
//! that change near their start, a lost node. Otherwise they are new content, which is no fault.

use kvfence_core::report::{Cause, Count, Total};
use kvfence_node::evidence::{LostMember, RemovalCause};

use super::findings::{
    Finding, LikelyCause, describe_depth, describe_removals, describe_split, describe_transfers, format_share,
};
use super::identities::find_split;
use super::summary::Summary;
use crate::output::format_seconds;

/// A cause of this share of the requested blocks is a fault.
const SIGNIFICANT_SHARE: f64 = 0.05;
/// A cause of this share is listed. A limit that causes it, and most of the misses, is a fault too.
const MINOR_SHARE: f64 = 0.02;
/// An inferred cause needs this share of unexplained misses, or of failed stores.
const INFERRED_SHARE: f64 = 0.2;
/// The share of blocks behind an early end that shows a changing prefix, and the same while a new tenant fills the cache.
const EARLY_SHARE: f64 = 0.5;
const NEW_TENANT_EARLY_SHARE: f64 = 0.7;
const NEW_TENANT_SECONDS: f64 = 60.0;
/// A changing prefix ends this share of the reads at one depth. A lost node ends them at many.
const SAME_DEPTH_SHARE: f64 = 0.85;
/// A purge or a loss is a fault for this long, even if the hit rate has recovered.
const RECENT_SECONDS: f64 = 120.0;
/// After this long, a loss explains no miss, and a report shows no traffic.
const MAX_EVENT_SECONDS: f64 = 900.0;

struct Decision<'a> {
    summary: &'a Summary,
    /// Each with whether it is a fault whatever its share.
    findings: Vec<(Finding, bool)>,
    /// The last loss during the tenant's activity.
    loss: Option<&'a LostMember>,
    unexplained_share: f64,
}

/// Returns at least one finding. The likely cause is first.
pub fn diagnose_tenant(summary: &Summary) -> Vec<Finding> {
    let is_relevant = |loss: &&LostMember| loss.seconds_ago < summary.active_seconds.min(MAX_EVENT_SECONDS);
    let loss = summary.lost_members.first().filter(is_relevant);
    let mut decision = Decision { summary, findings: Vec::new(), loss, unexplained_share: 0.0 };
    let is_active = summary.idle_seconds.is_some_and(|seconds| seconds < MAX_EVENT_SECONDS);
    if is_active {
        decision.unexplained_share = decision.compute_share(summary.count_missed_blocks(Cause::NotFound));
        decision.add_removals();
        decision.add_failed_reads();
        decision.add_failed_stores();
        decision.add_split_and_changing_prefix();
    }
    decision.add_events();
    decision.rank_findings(is_active)
}

impl Decision<'_> {
    fn compute_share(&self, block_count: f64) -> f64 {
        let requested_count = self.summary.count_requested_blocks();
        if requested_count > 0.0 { (block_count / requested_count).min(1.0) } else { 0.0 }
    }

    fn add_finding(
        &mut self,
        cause: LikelyCause,
        share: f64,
        is_fault: bool,
        evidence: Vec<String>,
    ) -> &mut Finding {
        let index = self.findings.iter().position(|entry| entry.0.cause == cause).unwrap_or_else(|| {
            self.findings
                .push((Finding { cause, share: 0.0, evidence: Vec::new(), fields: Vec::new() }, false));
            self.findings.len() - 1
        });
        let entry = &mut self.findings[index];
        entry.0.share += share;
        entry.0.evidence.extend(evidence);
        entry.1 |= is_fault;
        &mut entry.0
    }

    fn add_removals(&mut self) {
        let miss_rate = 1.0 - self.summary.compute_hit_rate().unwrap_or(1.0);
        for removal_cause in RemovalCause::ALL {
            let share = self.compute_share(self.summary.count_removal_misses(removal_cause));
            self.unexplained_share = (self.unexplained_share - share).max(0.0);
            let cause = match removal_cause {
                RemovalCause::Memory | RemovalCause::Disk => LikelyCause::LowCapacity,
                RemovalCause::Quota => LikelyCause::SmallQuota,
                RemovalCause::DiskQuota => LikelyCause::SmallDiskQuota,
                RemovalCause::MaxAge => LikelyCause::ShortMaxAge,
                RemovalCause::Purge => LikelyCause::RecentPurge,
            };
            if share >= MINOR_SHARE {
                let evidence = describe_removals(self.summary, removal_cause, share);
                self.add_finding(cause, share, share > miss_rate / 2.0, evidence);
            }
        }
    }

    /// Returns what makes calls end with `cause`, and the words for that end.
    fn interpret_failure(&self, cause: Cause) -> (LikelyCause, &'static str) {
        let summary = self.summary;
        let is_recent =
            |loss: &LostMember| loss.seconds_ago < RECENT_SECONDS.max(4.0 * summary.half_life.as_secs_f64());
        let has_loss = !summary.unavailable_nodes.is_empty() || self.loss.is_some_and(is_recent);
        let node_cause = if has_loss { LikelyCause::LostNode } else { LikelyCause::UnreachableNode };
        // On a full link, nodes also seem to stall.
        let has_late_calls =
            self.compute_share(summary.count_missed_blocks(Cause::Deadline)) >= SIGNIFICANT_SHARE;
        match cause {
            Cause::Deadline => (LikelyCause::SlowLink, "at the call's deadline"),
            Cause::NodeSlow if has_late_calls && !has_loss => {
                (LikelyCause::SlowLink, "because a node seemed to stall")
            }
            Cause::NodeSlow => (node_cause, "because a node was silent or slow"),
            Cause::NodeFailed => (node_cause, "because a node was unreachable or fenced"),
            Cause::Overloaded => (LikelyCause::OverloadedNodes, "because a node refused them as overloaded"),
            Cause::MaxAge => (LikelyCause::ShortMaxAge, "at the maximum age"),
            Cause::DiskFailed => (LikelyCause::FailedDisk, "on a drive"),
            Cause::Denied => (LikelyCause::DeniedStores, "for the token's rights"),
            Cause::Quota => (LikelyCause::SmallQuota, "because they exceed the quota"),
            Cause::OutOfMemory => (LikelyCause::LowCapacity, "because a node could free no memory"),
            Cause::NotFound | Cause::Other => (LikelyCause::ClientErrors, "for another reason"),
        }
    }

    fn add_failed_reads(&mut self) {
        for failure in Cause::ALL.into_iter().filter(|&cause| cause != Cause::NotFound) {
            let share = self.compute_share(self.summary.count_missed_blocks(failure));
            if share >= MINOR_SHARE {
                let (cause, words) = self.interpret_failure(failure);
                let mut evidence =
                    vec![format!("{} of the requested blocks failed {words}.", format_share(share))];
                evidence.extend(describe_transfers(self.summary).filter(|_| failure == Cause::Deadline));
                self.add_finding(cause, share, false, evidence);
            }
        }
        let counts = &self.summary.window.counts;
        let [restore_time, prefill_time] = [
            counts[Total::TransferMicroseconds] / counts[Total::ServedTokens],
            counts[Total::PrefillMicroseconds] / counts[Total::PrefillTokens],
        ];
        if restore_time.is_finite() && restore_time > prefill_time {
            let line = format!(
                "Restoring a token takes {restore_time:.0} µs, and computing it {prefill_time:.0} µs of GPU time."
            );
            self.add_finding(LikelyCause::SlowLink, 0.0, true, vec![line]);
        }
    }

    fn add_failed_stores(&mut self) {
        let (counts, unexplained_share) = (&self.summary.window.counts, self.unexplained_share);
        for failure in Cause::ALL {
            let failed_share = counts[Count::Unstored(failure)] / counts[Total::StoreBlocks];
            if failed_share >= INFERRED_SHARE {
                let (cause, words) = self.interpret_failure(failure);
                let line = format!("{} of the blocks of stores failed {words}.", format_share(failed_share));
                let has_only_stores = self.summary.compute_hit_rate().is_none();
                self.unexplained_share -= unexplained_share * failed_share;
                self.add_finding(cause, unexplained_share * failed_share, has_only_stores, vec![line]);
            }
        }
    }

    /// Returns the share of the answered blocks that were unexplained misses behind an early end, if that is a fault.
    fn find_early_share(&self) -> Option<f64> {
        let summary = self.summary;
        let not_found_share = self.compute_share(summary.count_missed_blocks(Cause::NotFound));
        let early_share = self.unexplained_share * summary.window.counts[Total::EarlyMisses]
            / summary.window.counts[Count::Missed(Cause::NotFound)]
            / (summary.compute_hit_rate()? + not_found_share);
        let is_new = summary.active_seconds - summary.idle_seconds? < NEW_TENANT_SECONDS;
        let has_one_depth = summary.list_depths().iter().any(|depth| depth.share >= SAME_DEPTH_SHARE);
        // Misses of removed blocks show that the prompts do recur.
        let removed_count: f64 =
            RemovalCause::ALL.map(|cause| summary.count_removal_misses(cause)).iter().sum();
        let is_fault = early_share
            >= if is_new || self.loss.is_some() { NEW_TENANT_EARLY_SHARE } else { EARLY_SHARE }
            && (has_one_depth || self.loss.is_none())
            && self.compute_share(removed_count) < SIGNIFICANT_SHARE;
        is_fault.then_some(early_share)
    }

    fn add_split_and_changing_prefix(&mut self) {
        let early_share = self.find_early_share();
        if let Some(split) = find_split(&self.summary.identities)
            && (split.is_accidental || self.unexplained_share >= INFERRED_SHARE)
        {
            let share = std::mem::take(&mut self.unexplained_share);
            let finding = self.add_finding(LikelyCause::SplitIdentity, share, true, describe_split(&split));
            finding.fields = split.differences.iter().map(|(name, _)| name.to_string()).collect();
        } else if let Some(early_share) = early_share {
            let line = format!(
                "{} of the blocks were never stored, and belong to prompts that miss in their first quarter.",
                format_share(early_share)
            );
            let evidence = [line].into_iter().chain(describe_depth(self.summary)).collect();
            let share = std::mem::take(&mut self.unexplained_share);
            self.add_finding(LikelyCause::ChangingPrefix, share, true, evidence);
        }
    }

    fn add_events(&mut self) {
        let summary = self.summary;
        let has_finding =
            |decision: &Self, cause| decision.findings.iter().any(|entry| entry.0.cause == cause);
        if let Some(seconds) = summary.purge_seconds_ago
            && (seconds < RECENT_SECONDS || has_finding(self, LikelyCause::RecentPurge))
        {
            let line = format!("A purge removed the tenant's blocks {} ago.", format_seconds(seconds));
            self.add_finding(LikelyCause::RecentPurge, 0.0, seconds < RECENT_SECONDS, vec![line]);
        }
        if !summary.unavailable_nodes.is_empty() {
            let (count, names) = (summary.unavailable_nodes.len(), summary.unavailable_nodes.join(", "));
            let line = format!(
                "{count} of {} members do not answer or have no lease: {names}.",
                summary.member_count
            );
            self.add_finding(LikelyCause::LostNode, 0.0, true, vec![line]);
        }
        let Some(loss) = self.loss else { return };
        // A new prompt's tail is no effect of a loss.
        let counts = &summary.window.counts;
        let early_part =
            counts[Total::EarlyMisses] / counts[Count::Missed(Cause::NotFound)].max(f64::MIN_POSITIVE);
        let share = self.unexplained_share * early_part;
        let is_recent = loss.seconds_ago < RECENT_SECONDS;
        if is_recent || share >= INFERRED_SHARE || has_finding(self, LikelyCause::LostNode) {
            let losses = summary.lost_members.iter().filter(|loss| loss.seconds_ago < MAX_EVENT_SECONDS);
            let mut evidence = Vec::from_iter(losses.map(|loss| {
                format!(
                    "{} left the ring without a drain {} ago.",
                    loss.name,
                    format_seconds(loss.seconds_ago)
                )
            }));
            if share >= MINOR_SHARE {
                evidence.push(format!(
                    "{} of the requested blocks follow a miss early in their prompt, of a block that was lost or is new.",
                    format_share(share)
                ));
            }
            self.add_finding(LikelyCause::LostNode, share, is_recent, evidence);
        }
    }

    fn rank_findings(mut self, is_active: bool) -> Vec<Finding> {
        self.findings
            .iter_mut()
            .for_each(|(finding, is_fault)| *is_fault |= finding.share >= SIGNIFICANT_SHARE);
        self.findings
            .sort_by(|left, right| right.1.cmp(&left.1).then(right.0.share.total_cmp(&left.0.share)));
        let has_fault = self.findings.first().is_some_and(|entry| entry.1);
        let (cause, evidence) = match self.summary.compute_hit_rate() {
            _ if has_fault && is_active => return self.findings.into_iter().map(|entry| entry.0).collect(),
            Some(hit_rate) if is_active => {
                let line = format!(
                    "{} of the requested blocks hit, and {} were new.",
                    format_share(hit_rate),
                    format_share(self.unexplained_share)
                );
                (LikelyCause::Healthy, [line].into_iter().chain(describe_depth(self.summary)).collect())
            }
            _ if is_active => {
                (LikelyCause::NoTraffic, vec!["Clients have reported stores, but no reads.".into()])
            }
            _ => {
                let line = format!("No client has reported a call in {}.", format_seconds(MAX_EVENT_SECONDS));
                (LikelyCause::NoTraffic, vec![line])
            }
        };
        let first = Finding { cause, share: 0.0, evidence, fields: Vec::new() };
        [first].into_iter().chain(self.findings.into_iter().map(|entry| entry.0)).collect()
    }
}
