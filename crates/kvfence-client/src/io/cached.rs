//! Copies blocks from the host cache, and has the cached blocks rechecked.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::message::Commit;
use kvfence_host_cache::{HostCache, Name};
use kvfence_net::WorkerPool;

use super::call_context::CallContext;
use super::events::{EventSink, create_event};
use crate::log::Logger;
use crate::state::CallId;

/// One task copies about this much, so that a large restore uses several threads and delays no socket for long.
const TASK_BYTES: usize = 2 << 20;
/// The mean time between two rounds of rechecks. A round costs a request to every node.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The time before the first rounds, which keep a restarted engine's blocks, and after a round that hit its limit.
const SHORT_RECHECK_INTERVAL: Duration = Duration::from_secs(1);
const SHORT_ROUND_COUNT: usize = 3;
const MAX_RECHECK_COUNT: usize = 32_768;

/// The blocks of one call that one probe has found.
pub(super) struct CachedRead {
    pub(super) cache: Arc<HostCache>,
    pub(super) call: CallId,
    pub(super) context: Arc<CallContext>,
    pub(super) evidence: LeaseEvidence,
}

impl CachedRead {
    fn get_name(&self, index: usize) -> Name<'_> {
        let keys = &self.context.keys;
        Name {
            namespace: keys.identity().namespace(),
            key: &keys.keys()[index],
            epoch: self.evidence.grant.epoch,
        }
    }

    /// Reports which of `blocks` are cached, and starts copying those.
    pub(super) fn start(self, sink: &impl EventSink, workers: &WorkerPool, mut blocks: Vec<(usize, Commit)>) {
        let mut results = Vec::with_capacity(blocks.len());
        blocks.retain(|(index, commit)| {
            let is_cached = self.cache.confirm(self.get_name(*index), Some(commit));
            results.push((*index, is_cached));
            is_cached
        });
        // This runs as an action, so the driver looks for events next.
        let call = self.call;
        sink.queue(create_event(move |state, now| state.handle_cache_search(now, call, &results)));
        let read = Arc::new(self);
        for blocks in blocks.chunks(TASK_BYTES.div_ceil(read.context.block_bytes())) {
            let (read, sink, blocks) = (read.clone(), sink.clone(), blocks.to_vec());
            workers.spawn(async move {
                let copied: Vec<_> = blocks
                    .into_iter()
                    .map(|(index, commit)| (index, read.copy_block(index, commit)))
                    .collect();
                sink.post(move |state, now| {
                    for (index, block) in copied {
                        state.handle_cached_block(now, read.call, index, block, &read.evidence);
                    }
                });
            });
        }
    }

    fn copy_block(&self, index: usize, commit: Commit) -> Option<ReceivedBlock> {
        let (name, mut hasher) = (self.get_name(index), self.context.begin_block(index));
        let echoed_key = *name.key;
        let is_complete =
            self.cache.read(name, commit.id, |piece| self.context.write_piece(index, piece, &mut hasher));
        let block = is_complete.then_some(ReceivedBlock { echoed_key, commit, hasher })?;
        if block.verify(self.context.block_bytes()).is_err() {
            self.cache.discard(self.get_name(index));
        }
        Some(block)
    }
}

/// Asks the owners about the cached blocks that are due, until the client is closed. It blocks its thread.
pub(super) async fn run_rechecks(sink: impl EventSink, cache: Arc<HostCache>, logger: Arc<Logger>) {
    let (mut has_reported_problem, mut has_more) = (false, false);
    for round_index in 0.. {
        let is_short = has_more || round_index < SHORT_ROUND_COUNT;
        let interval = if is_short { SHORT_RECHECK_INTERVAL } else { RECHECK_INTERVAL };
        tokio::time::sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
        if let Some(problem) = cache.get_status().problem.filter(|_| !has_reported_problem) {
            has_reported_problem = true;
            logger.log(move || {
                tracing::warn!(?problem, "the host cache cannot attach or grow; nodes send the blocks")
            });
        }
        let ring = sink.get_ring();
        let blocks = cache.claim_rechecks(|epoch| ring.contains_epoch(epoch), MAX_RECHECK_COUNT);
        let mut groups = HashMap::<_, Vec<_>>::new();
        blocks.iter().for_each(|(namespace, epoch, key)| {
            groups.entry((namespace.clone(), *epoch)).or_default().push(*key)
        });
        for ((namespace, epoch), keys) in groups {
            sink.post(move |state, now| state.handle_recheck(now, &namespace, epoch, &keys));
        }
        has_more = blocks.len() == MAX_RECHECK_COUNT;
    }
}
