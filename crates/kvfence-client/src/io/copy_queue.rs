//! Copies blocks from the host cache: the call with the earliest deadline first, and its blocks in chain order.
//!
//! So a call that its deadline cuts has a prefix. Each I/O thread copies one batch at a time, and serves its sockets
//! in between.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::checksum::BlockHasher;
use kvfence_core::message::Commit;
use kvfence_host_cache::{HostCache, Reader};
use kvfence_net::WorkerPool;

use super::call_context::CallContext;
use super::events::{Event, EventSink, create_event};
use crate::state::CallId;
use crate::sync::Mutex;

/// A batch has about this much of one call. A larger block takes several.
const BATCH_BYTES: usize = 2 << 20;
/// A smaller block counts as this much, because its system calls cost more than its bytes.
const MIN_BLOCK_CHARGE: usize = 4 << 10;

/// What the blocks that one probe has found have in common.
struct Source {
    call: CallId,
    context: Arc<CallContext>,
    evidence: LeaseEvidence,
    post_event: Box<dyn Fn(Event) + Send + Sync>,
}

/// The unfinished copy of one block.
struct BlockCopy {
    source: Arc<Source>,
    index: usize,
    commit: Commit,
    reader: Reader,
    /// Set once a part of a block above [`BATCH_BYTES`] has been copied.
    hasher: Option<Box<BlockHasher>>,
}

/// The call's deadline, the address of its context, and the block's index.
type Priority = (Instant, usize, usize);

impl BlockCopy {
    fn get_priority(&self) -> Priority {
        (self.source.context.deadline, Arc::as_ptr(&self.source.context).addr(), self.index)
    }

    /// Copies up to [`BATCH_BYTES`]. Returns `None` if more remains, and `Some(None)` if the copy has failed.
    fn copy_part(&mut self) -> Option<Option<ReceivedBlock>> {
        let (context, index) = (&self.source.context, self.index);
        let key = context.keys.keys()[index];
        let mut hasher = self.hasher.take().map_or_else(|| BlockHasher::new(&key), |hasher| *hasher);
        let (block_start, offset) = (context.get_block_range(index).start, hasher.byte_count());
        let end = context.block_bytes().min(offset + BATCH_BYTES);
        context.memory.prefault(block_start + offset..block_start + end);
        if !self.reader.read_range(offset..end, |piece| context.write_piece(index, piece, &mut hasher))
            || hasher.byte_count() < end
        {
            return Some(None);
        }
        if hasher.byte_count() < context.block_bytes() {
            self.hasher = Some(Box::new(hasher));
            return None;
        }
        let block = ReceivedBlock { echoed_key: key, commit: self.commit, hasher };
        if block.verify(context.block_bytes()).is_err() {
            self.reader.discard();
        }
        Some(Some(block))
    }
}

struct Queue {
    copies: BTreeMap<Priority, BlockCopy>,
    /// The I/O threads that have no task for this queue.
    idle_threads: Vec<usize>,
}

pub(super) struct CopyQueue {
    workers: Arc<WorkerPool>,
    queue: Mutex<Queue>,
}

impl CopyQueue {
    pub(super) fn new(workers: Arc<WorkerPool>) -> Arc<Self> {
        let queue = Queue { copies: BTreeMap::new(), idle_threads: (0..workers.thread_count()).collect() };
        Arc::new(Self { workers, queue: Mutex::new(queue) })
    }

    /// Reports which of `blocks` are in `cache`, and queues their copies.
    pub(super) fn add_blocks(
        self: &Arc<Self>,
        sink: &impl EventSink,
        cache: &HostCache,
        (call, context): (CallId, Arc<CallContext>),
        evidence: LeaseEvidence,
        blocks: Vec<(usize, Commit)>,
    ) {
        let block_sink = sink.clone();
        let post_event = Box::new(move |event| {
            block_sink.queue(event);
            block_sink.flush();
        });
        let source = Arc::new(Source { call, context, evidence, post_event });
        let (mut results, mut copies) = (Vec::with_capacity(blocks.len()), Vec::new());
        for (index, commit) in blocks {
            let reader =
                cache.find_copy(source.context.get_cache_key(index, evidence.grant.epoch), commit.id);
            results.push((index, reader.is_some()));
            copies.extend(reader.map(|reader| BlockCopy {
                source: source.clone(),
                index,
                commit,
                reader,
                hasher: None,
            }));
        }
        // This runs as an action, so the driver looks for events next.
        sink.queue(create_event(move |state, now| state.handle_cache_search(now, call, &results)));
        let batch_count = copies.len().div_ceil(count_batch_blocks(&source.context));
        let mut queue = self.queue.lock();
        queue.copies.extend(copies.into_iter().map(|copy| (copy.get_priority(), copy)));
        let first_thread = queue.idle_threads.len().saturating_sub(batch_count);
        let thread_indexes = queue.idle_threads.split_off(first_thread);
        drop(queue);
        for thread_index in thread_indexes {
            self.workers.get_handle(thread_index).spawn(self.clone().run_batches(thread_index));
        }
    }

    async fn run_batches(self: Arc<Self>, thread_index: usize) {
        while let Some(batch) = self.pop_batch(thread_index) {
            // A panic fails only these blocks. Without this task, the thread would never become idle again.
            _ = catch_unwind(AssertUnwindSafe(|| self.copy_batch(batch)));
            tokio::task::yield_now().await;
        }
    }

    /// Returns the first copies, which are of one call, or else marks the thread as idle.
    fn pop_batch(&self, thread_index: usize) -> Option<Vec<BlockCopy>> {
        let mut queue = self.queue.lock();
        let Some((&(deadline, address, _), first)) = queue.copies.first_key_value() else {
            // The threads take turns, so that one that has lost its core gets only its share of the small restores.
            queue.idle_threads.insert(0, thread_index);
            return None;
        };
        let block_count = count_batch_blocks(&first.source.context);
        let copies = queue.copies.extract_if(..=(deadline, address, usize::MAX), |_, _| true);
        Some(copies.take(block_count).map(|(_, copy)| copy).collect())
    }

    fn copy_batch(&self, batch: Vec<BlockCopy>) {
        let source = batch[0].source.clone();
        if source.context.outcome.get().is_some() {
            return;
        }
        let (mut blocks, mut finished_copies) = (Vec::new(), Vec::new());
        for mut copy in batch {
            match copy.copy_part() {
                Some(block) => {
                    blocks.push((copy.index, block, copy.source.evidence));
                    finished_copies.push(copy);
                }
                None => _ = self.queue.lock().copies.insert(copy.get_priority(), copy),
            }
        }
        if !blocks.is_empty() {
            let call = source.call;
            (source.post_event)(create_event(move |state, now| {
                for (index, block, evidence) in blocks {
                    state.handle_cached_block(now, call, index, block, &evidence);
                }
            }));
        }
        for BlockCopy { source, commit, reader, .. } in finished_copies {
            reader.record_hit(&commit, source.evidence.sent_at);
        }
    }
}

fn count_batch_blocks(context: &CallContext) -> usize {
    BATCH_BYTES.div_ceil(context.block_bytes().max(MIN_BLOCK_CHARGE))
}

#[cfg(test)]
mod tests;
