//! Takes one request through restore, comparison, generation and store.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use kvfence_core::identity::Identity;
use kvfence_core::keys::KeyChain;
use kvfence_standin::{BLOCK_TOKENS, BlockSeed, Request};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::backend::{BlockResult, CacheClient, CallLimits, CallResult, Operation};
use crate::buffers::{BlockBuffer, BufferPool, Verification};
use crate::cpu::read_thread_cpu_seconds;
use crate::deadline_monitor::DeadlineMonitor;
use crate::statistics::{RequestRecord, Statistics};

/// The most bytes that one blocking task generates or compares.
const TASK_BYTES: usize = 16 << 20;
/// Generating up to this much takes less time than waking a blocking thread and being woken by it.
const MAX_INLINE_BYTES: usize = 1 << 20;

/// The state that all running requests share.
pub(crate) struct Executor {
    pub pool: Arc<BufferPool>,
    pub statistics: Mutex<Statistics>,
    /// CPU time of generation and comparison.
    pub generator_nanoseconds: AtomicU64,
    pub deadline_monitor: Arc<DeadlineMonitor>,
}

/// A request with everything that an inference server has before it calls the cache.
pub(crate) struct PreparedRequest {
    pub request: Request,
    pub tokens: Vec<u32>,
    pub identity: Identity,
    pub client: Arc<dyn CacheClient>,
    pub compute_time_per_block: Duration,
    pub first_seen_blocks: usize,
}

impl PreparedRequest {
    fn derive_keys(&self) -> KeyChain {
        let keys = self.identity.derive_keys(&self.tokens).expect("prepare_clients checked the block count");
        keys.slice(self.request.engine_blocks..)
    }

    /// Makes one call and records a deadline violation or a cancellation.
    async fn call_cache(
        &self,
        monitor: &DeadlineMonitor,
        operation: Operation,
        keys: KeyChain,
        buffers: Vec<BlockBuffer>,
        cancel_at: Option<Instant>,
        record: &mut RequestRecord,
    ) -> (CallResult, Duration) {
        let (entry, timeout) = (Instant::now(), self.request.deadline);
        let call = self.client.call(operation, keys, buffers, CallLimits { timeout, cancel_at });
        let (result, is_late) = monitor.watch_call(entry + timeout, call).await;
        let duration = entry.elapsed();
        record.deadline_violations += u64::from(is_late);
        record.is_cancelled |= cancel_at.is_some_and(|time| time <= entry + duration);
        (result, duration)
    }
}

impl Executor {
    /// Restores, compares, generates and stores. `start` is the origin of the arrival times.
    pub async fn run_request(self: Arc<Self>, prepared: PreparedRequest, start: Instant) {
        let Request { arrival, deadline, cancel_after, .. } = prepared.request;
        let arrival_time = start + arrival;
        let cancel_at = cancel_after.map(|delay| arrival_time + delay);
        let mut record = RequestRecord { dispatch_delay: arrival_time.elapsed(), ..RequestRecord::default() };
        record.first_seen_blocks = prepared.first_seen_blocks;
        let block_count = prepared.request.count_blocks() - prepared.request.engine_blocks;
        let buffers = tokio::time::timeout(deadline, self.pool.acquire_buffers(block_count)).await;
        record.buffer_wait = arrival_time.elapsed() - record.dispatch_delay;
        record.compute_time = prepared.compute_time_per_block * block_count as u32;
        if let Ok(buffers) = buffers {
            let keys = prepared.derive_keys();
            let (result, _) = prepared
                .call_cache(
                    &self.deadline_monitor,
                    Operation::Restore,
                    keys.clone(),
                    buffers,
                    cancel_at,
                    &mut record,
                )
                .await;
            record.restore_latency = Some(arrival_time.elapsed());
            record.prefix_blocks = result.count_prefix_blocks();
            record.compute_time -= prepared.compute_time_per_block * record.prefix_blocks as u32;
            record.restore_blocks = result.blocks;
            self.complete_request(prepared, keys, result.buffers, cancel_at, &mut record).await;
        } else {
            // Dropping the request bounds the backlog of an overloaded system.
            record.restore_latency = Some(arrival_time.elapsed());
            record.restore_blocks =
                vec![BlockResult { status: "timeout", reason: "no_replay_buffer" }; block_count];
        }
        self.statistics.lock().add_record(arrival, &record);
    }

    /// Generates and stores all blocks, without a restore.
    pub async fn run_store_request(self: Arc<Self>, prepared: PreparedRequest) {
        let keys = prepared.derive_keys();
        let buffers = self.pool.acquire_buffers(keys.len()).await;
        let mut record = RequestRecord::default();
        self.complete_request(prepared, keys, buffers, None, &mut record).await;
        self.statistics.lock().add_record(Duration::ZERO, &record);
    }

    /// Compares the hits in `record`, waits for its compute time, then generates and stores the blocks
    /// behind the prefix.
    async fn complete_request(
        self: &Arc<Self>,
        prepared: PreparedRequest,
        keys: KeyChain,
        buffers: Vec<BlockBuffer>,
        cancel_at: Option<Instant>,
        record: &mut RequestRecord,
    ) {
        let ready_time = Instant::now() + record.compute_time;
        // This takes less time than the keys, which this thread has derived too.
        let seeds = self.run_work(|| prepared.request.identity.derive_seeds(&prepared.tokens, BLOCK_TOKENS));
        let seeds = &seeds[prepared.request.engine_blocks..];
        let has_compute_time = !record.compute_time.is_zero();
        record.is_cancelled |= has_compute_time && cancel_at.is_some_and(|time| time <= ready_time);
        let store_start = if record.is_cancelled { keys.len() } else { record.prefix_blocks };
        // A request holds no buffers while it computes, so that misses do not delay other restores.
        let generation_start = if has_compute_time { keys.len() } else { store_start };
        let jobs = buffers.into_iter().zip(seeds).enumerate().map(|(index, (buffer, &seed))| BlockJob {
            buffer,
            seed,
            is_hit: record.restore_blocks.get(index).is_some_and(|block| block.status == "hit"),
            is_stored: index >= generation_start,
        });
        let (wrong_hits, mut store_buffers) = self.run_block_jobs(jobs.collect()).await;
        record.wrong_hits = wrong_hits;
        record.verified_hits =
            record.restore_blocks.iter().filter(|block| block.status == "hit").count() as u64;
        if store_start == keys.len() {
            return;
        }
        if has_compute_time {
            tokio::time::sleep_until(ready_time.into()).await;
            let buffers = self.pool.acquire_buffers(keys.len() - store_start).await;
            let jobs = buffers.into_iter().zip(&seeds[store_start..]);
            let jobs = jobs.map(|(buffer, &seed)| BlockJob { buffer, seed, is_hit: false, is_stored: true });
            (_, store_buffers) = self.run_block_jobs(jobs.collect()).await;
        }
        let keys = keys.slice(store_start..);
        let (result, duration) = prepared
            .call_cache(&self.deadline_monitor, Operation::Store, keys, store_buffers, cancel_at, record)
            .await;
        (record.store_duration, record.store_blocks) = (Some(duration), result.blocks);
        match self.pool.verification() {
            Verification::Sampled => self.run_work(|| drop(result.buffers)),
            Verification::Full => join_task(self.spawn_work(move || drop(result.buffers))).await,
        }
    }

    /// Runs `jobs`, on blocking threads unless they are short. Returns the number of wrong hits and the generated buffers.
    async fn run_block_jobs(self: &Arc<Self>, jobs: Vec<BlockJob>) -> (u64, Vec<BlockBuffer>) {
        let task_blocks = (TASK_BYTES / self.pool.block_bytes()).max(1);
        // Sampling a prefix takes less time than waking another thread.
        let is_sampled = self.pool.verification() == Verification::Sampled;
        let sampled_blocks = jobs.iter().take_while(|job| is_sampled && !job.is_stored).count();
        let unsampled_bytes = (jobs.len() - sampled_blocks) * self.pool.block_bytes();
        if unsampled_bytes <= MAX_INLINE_BYTES && jobs.len() <= task_blocks {
            return self.run_work(|| process_blocks(jobs));
        }
        let (mut jobs, mut tasks) = (jobs.into_iter(), Vec::new());
        while jobs.len() > 0 {
            let block_count = if tasks.is_empty() { task_blocks.max(sampled_blocks) } else { task_blocks };
            let batch: Vec<BlockJob> = jobs.by_ref().take(block_count).collect();
            tasks.push(self.spawn_work(move || process_blocks(batch)));
        }
        let (mut wrong_hits, mut store_buffers) = (0, Vec::new());
        for task in tasks {
            let (task_wrong_hits, buffers) = join_task(task).await;
            wrong_hits += task_wrong_hits;
            store_buffers.extend(buffers);
        }
        (wrong_hits, store_buffers)
    }

    /// Like [`Self::run_work`], on a blocking thread.
    fn spawn_work<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let executor = self.clone();
        tokio::task::spawn_blocking(move || executor.run_work(work))
    }

    /// Runs `work` and counts its CPU time as the generator's.
    fn run_work<T>(&self, work: impl FnOnce() -> T) -> T {
        let start_seconds = read_thread_cpu_seconds();
        let output = work();
        let nanoseconds = (read_thread_cpu_seconds() - start_seconds) * 1e9;
        self.generator_nanoseconds.fetch_add(nanoseconds as u64, Ordering::Relaxed);
        output
    }
}

async fn join_task<T>(task: JoinHandle<T>) -> T {
    task.await.expect("a blocking task panicked")
}

struct BlockJob {
    buffer: BlockBuffer,
    seed: BlockSeed,
    is_hit: bool,
    is_stored: bool,
}

/// Returns the number of wrong hits and the generated buffers. Releases the other buffers.
fn process_blocks(jobs: Vec<BlockJob>) -> (u64, Vec<BlockBuffer>) {
    let (mut wrong_hits, mut store_buffers) = (0, Vec::new());
    for BlockJob { mut buffer, seed, is_hit, is_stored } in jobs {
        wrong_hits += u64::from(is_hit && !buffer.matches_seed(&seed));
        if is_stored {
            seed.fill_block(buffer.as_mut_slice());
            store_buffers.push(buffer);
        }
    }
    (wrong_hits, store_buffers)
}
