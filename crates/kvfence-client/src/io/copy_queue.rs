//! Copies blocks from the host cache: the call with the earliest deadline first, and its blocks in chain order.
//!
//! So a call that its deadline cuts has a prefix. Each I/O thread copies one batch at a time, and serves its sockets
//! in between. No thread runs far ahead of a block that is not located or still being copied. Such copies may be of no
//! use, and would take the core that the thread of that block waits for.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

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
/// A copy may be ahead of its call's prefix by this many batches for each thread.
const LOOKAHEAD_BATCH_COUNT: usize = 2;
/// How often a thread looks again while all copies are too far ahead.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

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
    /// By thread, the first copy of its batch.
    running_copies: Vec<Option<Priority>>,
}

impl Queue {
    /// Returns the index from which the blocks of the call of `first` are too far ahead.
    fn find_copy_limit(&self, first: &BlockCopy) -> usize {
        let (context, (_, address, _)) = (&first.source.context, first.get_priority());
        if !context.results.stops_at_hole() || context.outcome.get().is_some() {
            return usize::MAX;
        }
        let running_copies = self.running_copies.iter().flatten().filter(|copy| copy.1 == address);
        let first_gap =
            running_copies.map(|copy| copy.2).fold(context.results.get_located_count(), usize::min);
        first_gap + LOOKAHEAD_BATCH_COUNT * self.running_copies.len() * count_batch_blocks(context)
    }

    /// Returns the first copies that may run, which are of one call.
    fn pop_batch(&mut self) -> Option<Vec<BlockCopy>> {
        let mut first = self.copies.values().next()?;
        loop {
            let ((deadline, address, index), limit) = (first.get_priority(), self.find_copy_limit(first));
            if index < limit {
                let block_count = count_batch_blocks(&first.source.context);
                let copies = self
                    .copies
                    .extract_if((deadline, address, index)..(deadline, address, limit), |_, _| true);
                return Some(copies.take(block_count).map(|(_, copy)| copy).collect());
            }
            first = self.copies.range((deadline, address, usize::MAX)..).next()?.1;
        }
    }
}

pub(super) struct CopyQueue {
    workers: Arc<WorkerPool>,
    queue: Mutex<Queue>,
}

impl CopyQueue {
    pub(super) fn new(workers: Arc<WorkerPool>) -> Arc<Self> {
        let queue = Queue {
            copies: BTreeMap::new(),
            idle_threads: (0..workers.thread_count()).collect(),
            running_copies: vec![None; workers.thread_count()],
        };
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
        while let Some(batch) = self.start_batch(thread_index) {
            if batch.is_empty() {
                tokio::time::sleep(RETRY_INTERVAL).await;
                continue;
            }
            // A panic fails only these blocks. Without this task, the thread would never become idle again.
            _ = catch_unwind(AssertUnwindSafe(|| self.copy_batch(batch)));
            self.queue.lock().running_copies[thread_index] = None;
            tokio::task::yield_now().await;
        }
    }

    /// Returns the thread's next batch, which is empty if no copy may run yet, or else marks the thread as idle.
    fn start_batch(&self, thread_index: usize) -> Option<Vec<BlockCopy>> {
        let mut queue = self.queue.lock();
        if queue.copies.is_empty() {
            // The threads take turns, so that one that has lost its core gets only its share of the small restores.
            queue.idle_threads.insert(0, thread_index);
            return None;
        }
        let batch = queue.pop_batch().unwrap_or_default();
        queue.running_copies[thread_index] = batch.first().map(BlockCopy::get_priority);
        Some(batch)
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
