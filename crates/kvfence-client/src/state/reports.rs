//! Tells nodes where prefixes ended, so that their metrics show the prefix hit rate.

use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::message::{PrefixCounts, Purpose, Request};

use super::action::CallRequest;
use super::machine::{State, Timer};
use crate::outcome::{BlockSource, Outcome};

/// The least time between two rounds of reports.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// The most reports that wait. One more sends them early, or drops them if no node is usable.
const MAX_REPORT_COUNT: usize = 64;

impl State {
    /// Returns what a read adds to the metrics.
    pub(super) fn count_prefix(
        &self,
        request: &CallRequest,
        outcome: &Outcome,
    ) -> Option<(Purpose, PrefixCounts)> {
        let purpose =
            request.operation.to_purpose().filter(|_| !self.is_closed && !request.keys.is_empty())?;
        let prefix = &outcome.blocks[..outcome.prefix_blocks];
        let cached_blocks = prefix.iter().filter(|block| block.source == Some(BlockSource::HostCache));
        let counts = PrefixCounts {
            requested_blocks: outcome.blocks.len() as u64,
            prefix_blocks: prefix.len() as u64,
            host_cache_blocks: cached_blocks.count() as u64,
        };
        Some((purpose, counts))
    }

    pub(super) fn queue_report(&mut self, namespace: &Namespace, purpose: Purpose, counts: PrefixCounts) {
        let mut reports = self.unreported_counts.iter_mut();
        if let Some((.., total)) = reports.find(|report| (&report.0, report.1) == (namespace, purpose)) {
            total.requested_blocks += counts.requested_blocks;
            total.prefix_blocks += counts.prefix_blocks;
            total.host_cache_blocks += counts.host_cache_blocks;
        } else {
            self.unreported_counts.push((namespace.clone(), purpose, counts));
        }
        if self.now >= self.next_report_at || self.unreported_counts.len() > MAX_REPORT_COUNT {
            self.send_reports();
        } else {
            self.timers.insert((self.next_report_at, Timer::Report));
        }
    }

    pub(super) fn send_reports(&mut self) {
        let reports = std::mem::take(&mut self.unreported_counts);
        self.next_report_at = self.now + REPORT_INTERVAL;
        let Some(connection) = self.choose_healthy_connection(None) else { return };
        for (namespace, purpose, counts) in reports {
            self.send_message(connection, Request::ReportPrefixes { namespace, purpose, counts });
        }
    }
}
