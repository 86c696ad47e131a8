//! Tells nodes where prefixes ended, so that their metrics show the prefix hit rate.

use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::message::{PrefixCounts, Purpose, Request};
use kvfence_core::time::Timestamp;

use crate::outcome::{BlockSource, Outcome};

/// The least time between two rounds of reports.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// The same while nodes shed requests. A report costs a node about as much as a get.
const OVERLOAD_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The most reports that wait. One more sends them early, or drops them if no node is usable.
const MAX_REPORT_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct PrefixReports {
    counts: Vec<(Namespace, Purpose, PrefixCounts)>,
    next_report_at: Timestamp,
}

impl PrefixReports {
    /// Adds the outcome of a read.
    pub(super) fn add_outcome(&mut self, namespace: &Namespace, purpose: Purpose, outcome: &Outcome) {
        let (total, prefix) = (self.get_counts(namespace, purpose), &outcome.blocks[..outcome.prefix_blocks]);
        total.requested_blocks += outcome.blocks.len() as u64;
        total.prefix_blocks += prefix.len() as u64;
        total.host_cache_blocks +=
            prefix.iter().filter(|block| block.source == Some(BlockSource::HostCache)).count() as u64;
    }

    /// Adds blocks that an unreported lookup did not find.
    pub(super) fn add_misses(&mut self, namespace: &Namespace, block_count: u32) {
        self.get_counts(namespace, Purpose::Lookup).requested_blocks += u64::from(block_count);
    }

    fn get_counts(&mut self, namespace: &Namespace, purpose: Purpose) -> &mut PrefixCounts {
        let position = self.counts.iter().position(|report| (&report.0, report.1) == (namespace, purpose));
        let position = position.unwrap_or_else(|| {
            self.counts.push((namespace.clone(), purpose, PrefixCounts::default()));
            self.counts.len() - 1
        });
        if self.counts.len() > MAX_REPORT_COUNT {
            self.next_report_at = Timestamp::ZERO;
        }
        &mut self.counts[position].2
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        (!self.counts.is_empty()).then_some(self.next_report_at)
    }

    /// Returns the waiting reports. Call this at the time of [`Self::poll_timeout`].
    pub(super) fn take_reports(&mut self, is_overloaded: bool, now: Timestamp) -> Vec<Request> {
        self.next_report_at = now + if is_overloaded { OVERLOAD_REPORT_INTERVAL } else { REPORT_INTERVAL };
        let create_request =
            |(namespace, purpose, counts)| Request::ReportPrefixes { namespace, purpose, counts };
        self.counts.drain(..).map(create_request).collect()
    }
}
