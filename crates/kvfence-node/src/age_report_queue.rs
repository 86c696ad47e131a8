//! The age reports that the maintenance and the pulls have produced for the other members.

use std::sync::Arc;

use kvfence_core::ring::Epoch;
use tokio::sync::broadcast;

use crate::store::AgeReport;

/// A peer that is further behind than this many [`ReportBatch`]es misses the oldest.
const MAX_QUEUED_BATCH_COUNT: usize = 1024;

/// The reports of one pull, or of one change of the policies.
pub(crate) struct ReportBatch {
    /// The member that sent the ages, and so needs no report.
    pub(crate) source: Option<Epoch>,
    pub(crate) reports: Vec<AgeReport>,
}

/// The reports that have yet to reach a peer.
pub(crate) struct ReportQueue(broadcast::Sender<Arc<ReportBatch>>);

impl ReportQueue {
    pub(crate) fn new() -> Self {
        Self(broadcast::Sender::new(MAX_QUEUED_BATCH_COUNT))
    }

    /// Returns a receiver of all later batches.
    pub(crate) fn subscribe(&self) -> broadcast::Receiver<Arc<ReportBatch>> {
        self.0.subscribe()
    }

    /// Queues `reports` for all peers but `source`.
    pub(crate) fn add_reports(&self, reports: Vec<AgeReport>, source: Option<Epoch>) {
        if !reports.is_empty() {
            _ = self.0.send(Arc::new(ReportBatch { source, reports }));
        }
    }
}
