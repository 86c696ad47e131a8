//! The age reports that the maintenance and the pulls have produced for the other members.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::keys::BlockKey;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use parking_lot::Mutex;
use tokio::sync::broadcast;
use tokio::task::yield_now;

use crate::store::AgeReport;

/// A peer that is further behind than this many [`ReportBatch`]es misses the oldest.
const MAX_QUEUED_BATCH_COUNT: usize = 1024;
/// A member can take blocks before this node has seen its join, which takes about one heartbeat.
const MIN_RETENTION_TIME: Duration = Duration::from_secs(10);

/// The reports of one pull, or of one change of the policies.
pub(crate) struct ReportBatch {
    /// The member that sent the ages, and so needs no report.
    pub(crate) source: Option<Epoch>,
    pub(crate) reports: Vec<AgeReport>,
    /// The last result of [`Self::filter_blocks`].
    filtered_batch: Mutex<Option<Arc<Self>>>,
}

impl ReportBatch {
    fn new(source: Option<Epoch>, reports: Vec<AgeReport>) -> Arc<Self> {
        Arc::new(Self { source, reports, filtered_batch: Mutex::default() })
    }

    /// Returns a batch of the blocks that `filter_chunk` returns. The blocks that an earlier call has omitted stay
    /// omitted, because a rewritten block can have moved to an earlier joiner.
    pub(crate) async fn filter_blocks(
        &self,
        filter_chunk: impl Fn(&AgeReport, &[(BlockKey, Duration)]) -> Vec<(BlockKey, Duration)>,
    ) -> Arc<Self> {
        let (previous_batch, mut reports) = (self.filtered_batch.lock().clone(), Vec::new());
        for report in &previous_batch.as_deref().unwrap_or(self).reports {
            let mut blocks = Vec::new();
            for chunk in report.blocks.chunks(MAX_REQUEST_BLOCKS) {
                blocks.extend(filter_chunk(report, chunk));
                yield_now().await;
            }
            reports.push(AgeReport { namespace: report.namespace.clone(), blocks, ..*report });
        }
        self.filtered_batch.lock().insert(Self::new(self.source, reports)).clone()
    }
}

/// The reports that have yet to reach a peer.
pub(crate) struct ReportQueue {
    sender: broadcast::Sender<Arc<ReportBatch>>,
    /// The batches of changed policies, each with the end of its [`MIN_RETENTION_TIME`]. A duplicate can move to a
    /// joiner from a peer that still lacks the batch.
    retained_batches: Mutex<Vec<(Timestamp, Arc<ReportBatch>)>>,
}

impl ReportQueue {
    pub(crate) fn new() -> Self {
        Self { sender: broadcast::Sender::new(MAX_QUEUED_BATCH_COUNT), retained_batches: Mutex::default() }
    }

    /// Returns the batches of changed policies that are recent or have yet to reach a peer, and a receiver of all
    /// later batches.
    pub(crate) fn subscribe(&self) -> (Vec<Arc<ReportBatch>>, broadcast::Receiver<Arc<ReportBatch>>) {
        let retained_batches = self.retained_batches.lock();
        (retained_batches.iter().map(|(_, batch)| batch.clone()).collect(), self.sender.subscribe())
    }

    /// Queues `reports` for all peers but `source`.
    pub(crate) fn add_pull_reports(&self, reports: Vec<AgeReport>, source: Epoch) {
        if !reports.is_empty() {
            _ = self.sender.send(ReportBatch::new(Some(source), reports));
        }
    }

    /// Queues `reports` for all peers, and releases the earlier batches that no peer needs. Call it regularly.
    pub(crate) fn add_policy_reports(&self, reports: Vec<AgeReport>, now: Timestamp) {
        let mut retained_batches = self.retained_batches.lock();
        // The channel and the peers' tasks hold a batch until it is delivered.
        retained_batches.retain(|(end, batch)| now < *end || Arc::strong_count(batch) > 1);
        if !reports.is_empty() {
            let batch = ReportBatch::new(None, reports);
            retained_batches.push((now + MIN_RETENTION_TIME, batch.clone()));
            _ = self.sender.send(batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{EPOCH, create_key, create_namespace};

    fn create_reports() -> Vec<AgeReport> {
        let namespace = create_namespace("acme", 100);
        vec![AgeReport { namespace, blocks: Vec::new(), measured_at: Timestamp::ZERO }]
    }

    fn count_batches_for_joiner(queue: &ReportQueue, now: Timestamp) -> usize {
        queue.add_policy_reports(Vec::new(), now);
        let (retained_batches, receiver) = queue.subscribe();
        retained_batches.len() + receiver.len()
    }

    #[test]
    fn joiner_gets_the_policy_reports_that_another_peer_still_lacks() {
        let (queue, now) = (ReportQueue::new(), Timestamp::ZERO + 100 * MIN_RETENTION_TIME);
        let (_, mut receiver) = queue.subscribe();
        queue.add_policy_reports(create_reports(), Timestamp::ZERO);
        queue.add_pull_reports(create_reports(), EPOCH);
        assert_eq!(count_batches_for_joiner(&queue, now), 1);
        let undelivered_batch = receiver.try_recv().unwrap();
        assert_eq!(count_batches_for_joiner(&queue, now), 1);
        drop(undelivered_batch);
        assert_eq!(count_batches_for_joiner(&queue, now), 0);
    }

    #[tokio::test]
    async fn block_that_is_omitted_for_one_joiner_is_omitted_for_the_next() {
        let (mut reports, blocks) =
            (create_reports(), [1, 2].map(|number| (create_key(number), Duration::ZERO)));
        reports[0].blocks = blocks.to_vec();
        let batch = ReportBatch::new(None, reports);
        batch.filter_blocks(|_, chunk| chunk[1..].to_vec()).await;
        assert_eq!(batch.filter_blocks(|_, chunk| chunk.to_vec()).await.reports[0].blocks, blocks[1..]);
        assert_eq!(batch.reports[0].blocks, blocks);
    }

    #[test]
    fn joiner_that_this_node_sees_late_gets_the_recent_policy_reports() {
        let queue = ReportQueue::new();
        let receiver = queue.subscribe();
        queue.add_policy_reports(create_reports(), Timestamp::ZERO);
        drop(receiver);
        assert_eq!(count_batches_for_joiner(&queue, Timestamp::ZERO + MIN_RETENTION_TIME / 2), 1);
        assert_eq!(count_batches_for_joiner(&queue, Timestamp::ZERO + MIN_RETENTION_TIME), 0);
    }
}
