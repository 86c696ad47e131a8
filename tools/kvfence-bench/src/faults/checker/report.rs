//! The result of a history check.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::faults::history::{Operation, Status, Usage};

const MAX_EXAMPLE_COUNT: usize = 5;

/// A property that a history can violate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Check {
    /// A hit equals recomputation.
    I1,
    /// Only committed attempts are readable.
    I2,
    /// A block crosses epochs only in a move under a live lease, and nothing is accepted from a removed epoch.
    I3,
    /// Calls return by their deadline plus 50 ms.
    I4,
    /// A buffer is not touched after its call.
    I5,
    /// Memory and descriptors are bounded.
    I6,
    /// Tenants are isolated.
    I7,
    /// Purged blocks stay purged.
    Purge,
    /// No block is a hit after its tenant's maximum age.
    MaxAge,
    /// No duplicate put extends the age of a copy on a node that its writer reaches.
    DuplicatePut,
    /// The owner confirms every hit: none comes from a silent node, or from a commit that its node has replaced.
    Revalidation,
    /// A confirmed block is not `not_found` in a run that loses no block.
    FalseMiss,
    /// Memory, descriptors and latency do not grow.
    Trend,
    /// Hit-rate floors hold, and the scenario reached the situation that it was written for.
    Expectation,
}

#[derive(Debug, Default, Serialize)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct IntervalSummary {
    pub start_seconds: u64,
    pub restore_p99_ms: f64,
    /// The last sample of each process.
    pub usages: BTreeMap<String, Usage>,
}

impl fmt::Display for IntervalSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "at {:4} s: restore p99 {:6.2} ms, {:4} MiB resident, {:4} descriptors",
            self.start_seconds,
            self.restore_p99_ms,
            self.usages.values().map(|usage| usage.resident_bytes).sum::<u64>() >> 20,
            self.usages.values().map(|usage| usage.descriptor_count).sum::<u64>()
        )
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub call_count: u64,
    /// Hits whose bytes were all compared with recomputation.
    pub compared_hit_count: u64,
    /// The compared hits that came from a host cache.
    pub cached_hit_count: u64,
    /// Blocks that were committed again on their node after a hit from a host cache.
    pub rewritten_block_count: u64,
    /// By tenant, the blocks whose first hit came from a host cache.
    pub kept_store_counts: BTreeMap<String, u64>,
    /// Blocks that were hits on a node to which recorded moves had taken them.
    pub moved_block_count: u64,
    /// The violations of I3 by a hit under another epoch than its put's, to which no recorded moves lead.
    pub untraced_violation_count: u64,
    /// The same, by the name of the process that made the put.
    pub untraced_violation_counts_by_writer: BTreeMap<String, u64>,
    /// Blocks of tenants with a maximum age that were committed beside a readable copy.
    pub duplicate_block_count: u64,
    pub purge_count: u64,
    /// Blocks by operation, status and reason.
    pub block_counts: BTreeMap<Operation, BTreeMap<Status, BTreeMap<String, u64>>>,
    /// Hits on attempts that were reported as `unknown`.
    pub unknown_attempt_hit_count: u64,
    /// Hits on attempts with no recorded outcome, because the writer was killed or its file is absent.
    pub unattributed_hit_count: u64,
    pub removed_epoch_count: u64,
    /// The most by which a call overran its deadline, less the time without a core.
    pub max_overrun_ms: f64,
    /// Calls that passed deadline + 50 ms by no more than the time that their process had no core.
    pub late_while_descheduled_count: u64,
    pub intervals: Vec<IntervalSummary>,
    /// The expectations that were met, with their measured values.
    pub evidence: Vec<String>,
    pub violations: BTreeMap<Check, Violations>,
}

impl Report {
    pub fn is_success(&self) -> bool {
        self.violations.is_empty()
    }

    pub(super) fn add_violation(&mut self, check: Check, describe: impl FnOnce() -> String) {
        let violations = self.violations.entry(check).or_default();
        violations.count += 1;
        if violations.examples.len() < MAX_EXAMPLE_COUNT {
            violations.examples.push(describe());
        }
    }

    pub(super) fn add_evidence(&mut self, description: String, is_met: bool) {
        if is_met {
            self.evidence.push(description);
        } else {
            self.add_violation(Check::Expectation, || description);
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "  {} calls, {} hits compared ({} from host caches, {} on unknown puts, {} unattributed)",
            self.call_count,
            self.compared_hit_count,
            self.cached_hit_count,
            self.unknown_attempt_hit_count,
            self.unattributed_hit_count,
        )?;
        writeln!(
            formatter,
            "  {} epochs removed, {} purges, {} cached blocks rewritten",
            self.removed_epoch_count, self.purge_count, self.rewritten_block_count
        )?;
        writeln!(
            formatter,
            "  {} moved blocks traced, {} duplicates with a maximum age",
            self.moved_block_count, self.duplicate_block_count
        )?;
        writeln!(
            formatter,
            "  largest deadline overrun {:.1} ms; {} calls late while their process had no core",
            self.max_overrun_ms, self.late_while_descheduled_count
        )?;
        for (operation, statuses) in &self.block_counts {
            let sum_reasons = |reasons: &BTreeMap<_, u64>| reasons.values().sum::<u64>();
            let counts =
                statuses.iter().map(|(status, reasons)| format!("{status:?} {}", sum_reasons(reasons)));
            writeln!(formatter, "  {operation:?}: {}", counts.collect::<Vec<_>>().join(", "))?;
        }
        for interval in &self.intervals {
            writeln!(formatter, "  {interval}")?;
        }
        for description in &self.evidence {
            writeln!(formatter, "  ok: {description}")?;
        }
        for (check, violations) in &self.violations {
            writeln!(formatter, "  VIOLATED {check:?}, {} times:", violations.count)?;
            for example in &violations.examples {
                writeln!(formatter, "    {example}")?;
            }
        }
        Ok(())
    }
}
