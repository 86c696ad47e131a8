//! Schedules requests and takes each through restore, comparison, generation and store.
//!
//! Three kinds of threads keep the load generator out of the measured latency. The calling thread
//! sleeps until each arrival. A few runtime threads derive keys and wait for calls. Blocking
//! threads generate, compare and erase blocks. The clients' I/O threads do none of this.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::ensure;
use kvfence_core::identity::Identity;
use kvfence_core::keys::KeyChain;
use kvfence_core::limits::MAX_CHAIN_BLOCKS;
use kvfence_standin::{BLOCK_TOKENS, BlockSeed, Request, StandinIdentity};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;
use tokio::task::{JoinHandle, JoinSet};

use crate::backend::{Backend, BlockResult, CacheClient, CallLimits, CallResult, Operation};
use crate::buffers::{BlockBuffer, BufferPool, Verification};
use crate::cpu::{
    count_cores, read_cpu_seconds, read_own_cpu_seconds, read_thread_cpu_seconds, request_prompt_wakeups,
};
use crate::statistics::{CpuSeconds, RequestRecord, Statistics};

/// A call that returns later than this after its deadline is a violation.
const DEADLINE_TOLERANCE: Duration = Duration::from_millis(50);
/// The most bytes that one blocking task generates or compares.
const TASK_BYTES: usize = 16 << 20;
const PREFILL_CONCURRENCY: usize = 8;
const PREFILL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_INTERVAL_COUNT: u128 = 100_000;

/// The requests of an open-loop run and its time axis.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Schedule {
    /// The requests, in order of arrival.
    pub requests: Vec<Request>,
    /// The end of the arrivals.
    pub duration: Duration,
    /// The leading share of `duration` that only the correctness counts and the timeline cover.
    pub warmup_fraction: f64,
    /// The length of each entry of the timeline. Zero disables the timeline.
    pub interval: Duration,
}

impl Schedule {
    /// Returns a schedule that ends with the last arrival, with a 20% warm-up and 1 s intervals.
    pub fn new(requests: Vec<Request>) -> Self {
        let duration = requests.last().map_or(Duration::ZERO, |request| request.arrival);
        Self { requests, duration, warmup_fraction: 0.2, interval: Duration::from_secs(1) }
    }
}

/// Returns the cache identity that has the fields of `standin`.
pub fn build_identity(standin: &StandinIdentity, block_bytes: usize) -> anyhow::Result<Identity> {
    let builder = Identity::builder(&standin.tenant, &standin.model_version, &standin.layout);
    let builder = standin.extras.iter().fold(builder, |builder, (name, value)| builder.extra(name, value));
    Ok(builder.block_tokens(BLOCK_TOKENS).block_bytes(block_bytes).build()?)
}

/// The load generator. It keeps its clients between runs, and makes one run at a time.
pub struct Replay {
    /// Server processes whose CPU time is reported.
    pub server_pids: Vec<u32>,
    /// Other processes whose CPU time counts as the clients'.
    pub client_pids: Vec<u32>,
    backend: Arc<dyn Backend>,
    clients: Mutex<HashMap<u64, Arc<dyn CacheClient>>>,
    identities: Mutex<HashMap<Arc<StandinIdentity>, Identity>>,
    shared: Arc<Shared>,
    runtime: Runtime,
}

struct Shared {
    pool: Arc<BufferPool>,
    statistics: Mutex<Statistics>,
    /// CPU time of the blocking tasks.
    generator_nanoseconds: AtomicU64,
}

/// A request with everything that an inference server has before it calls the cache.
struct PreparedRequest {
    request: Request,
    tokens: Vec<u32>,
    identity: Identity,
    client: Arc<dyn CacheClient>,
}

impl Replay {
    /// Starts the generator's threads. The pool determines the block size and the verification.
    pub fn new(backend: Arc<dyn Backend>, pool: Arc<BufferPool>) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(count_cores().clamp(2, 4))
            .max_blocking_threads(count_cores())
            .thread_name("replay")
            // Only the threads that poll calls park; the blocking threads keep the default slice.
            .on_thread_park(request_prompt_wakeups)
            .enable_time()
            .build()?;
        let shared = Shared { pool, statistics: Mutex::default(), generator_nanoseconds: AtomicU64::new(0) };
        Ok(Self {
            server_pids: Vec::new(),
            client_pids: Vec::new(),
            backend,
            clients: Mutex::default(),
            identities: Mutex::default(),
            shared: Arc::new(shared),
            runtime,
        })
    }

    /// The buffers of the requests.
    pub fn pool(&self) -> &Arc<BufferPool> {
        &self.shared.pool
    }

    /// The runtime that polls the calls.
    pub fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// Returns the statistics of the current run so far. Any thread may call it.
    pub fn get_progress(&self) -> Statistics {
        self.shared.statistics.lock().clone()
    }

    /// Returns the client instances named `ids`, and creates those that do not exist yet.
    pub fn get_clients(&self, ids: &BTreeSet<u64>) -> anyhow::Result<Vec<Arc<dyn CacheClient>>> {
        let mut clients = self.clients.lock();
        let new_ids: Vec<u64> = ids.iter().copied().filter(|id| !clients.contains_key(id)).collect();
        let new_clients = self.backend.clone().create_clients(new_ids.len())?;
        clients.extend(new_ids.into_iter().zip(new_clients));
        Ok(ids.iter().map(|id| clients[id].clone()).collect())
    }

    /// Validates `requests` and creates their clients. Each run does this first; calling it
    /// earlier makes the run start at once.
    pub fn prepare_clients(&self, requests: &[Request]) -> anyhow::Result<()> {
        let max_blocks = self.pool().buffer_count().min(MAX_CHAIN_BLOCKS);
        let mut identities = self.identities.lock();
        for request in requests {
            let block_count = request.count_blocks();
            ensure!(
                block_count <= max_blocks,
                "a request has {block_count} blocks; the limit is {max_blocks}"
            );
            if !identities.contains_key(&request.identity) {
                let identity = build_identity(&request.identity, self.pool().block_bytes())?;
                identities.insert(request.identity.clone(), identity);
            }
        }
        self.get_clients(&requests.iter().map(|request| request.client).collect()).map(drop)
    }

    /// Stores all blocks of `requests`, a few requests at a time, without restoring them first.
    pub fn run_prefill(&self, requests: &[Request]) -> anyhow::Result<Statistics> {
        self.prepare_clients(requests)?;
        self.reset_statistics(Statistics::default());
        let start = Instant::now();
        let mut tasks = JoinSet::new();
        for request in requests {
            self.wait_for_tasks(&mut tasks, PREFILL_CONCURRENCY - 1)?;
            let prepared = self.prepare_request(&Request { deadline: PREFILL_TIMEOUT, ..request.clone() });
            tasks.spawn_on(self.shared.clone().run_store_request(prepared), self.runtime.handle());
        }
        self.wait_for_tasks(&mut tasks, 0)?;
        Ok(Statistics { end: start.elapsed(), ..self.get_progress() })
    }

    /// Starts each request at its arrival time, whether or not earlier ones have ended.
    pub fn run_schedule(&self, schedule: &Schedule) -> anyhow::Result<Statistics> {
        let Schedule { duration, warmup_fraction, interval, .. } = *schedule;
        ensure!(
            (0.0..1.0).contains(&warmup_fraction),
            "the warm-up is {warmup_fraction}; expected 0 to below 1"
        );
        let interval_count = duration.as_nanos().checked_div(interval.as_nanos()).unwrap_or(0);
        ensure!(
            interval_count <= MAX_INTERVAL_COUNT,
            "an interval of {interval:?} gives {interval_count} timeline entries; the limit is {MAX_INTERVAL_COUNT}"
        );
        self.prepare_clients(&schedule.requests)?;
        let warmup_end = duration.mul_f64(warmup_fraction);
        self.reset_statistics(Statistics { interval, warmup_end, end: duration, ..Statistics::default() });
        request_prompt_wakeups();

        let mut tasks = JoinSet::new();
        let start = Instant::now();
        let sleep_until = |time: Duration| thread::sleep(time.saturating_sub(start.elapsed()));
        let mut dispatch_requests = |requests: &[Request]| {
            for request in requests {
                let prepared = self.prepare_request(request);
                while let Some(result) = tasks.try_join_next() {
                    result?;
                }
                sleep_until(request.arrival);
                tasks.spawn_on(self.shared.clone().run_request(prepared, start), self.runtime.handle());
            }
            anyhow::Ok(())
        };
        let warmup_count = schedule.requests.partition_point(|request| request.arrival < warmup_end);
        dispatch_requests(&schedule.requests[..warmup_count])?;
        sleep_until(warmup_end);
        let start_cpu = self.read_cpu()?;
        dispatch_requests(&schedule.requests[warmup_count..])?;
        self.wait_for_tasks(&mut tasks, 0)?;
        self.finish_run(start_cpu)
    }

    /// Keeps `concurrency` requests running for `duration`, cycling through `requests` and
    /// ignoring their arrival times. This finds a throughput limit, or the latency when idle.
    pub fn run_closed_loop(
        &self,
        requests: &[Request],
        concurrency: usize,
        duration: Duration,
    ) -> anyhow::Result<Statistics> {
        self.prepare_clients(requests)?;
        self.reset_statistics(Statistics::default());
        let mut tasks = JoinSet::new();
        let (start, start_cpu) = (Instant::now(), self.read_cpu()?);
        for request in requests.iter().cycle().take_while(|_| start.elapsed() < duration) {
            let mut prepared = self.prepare_request(request);
            self.wait_for_tasks(&mut tasks, concurrency.saturating_sub(1))?;
            prepared.request.arrival = start.elapsed();
            tasks.spawn_on(self.shared.clone().run_request(prepared, start), self.runtime.handle());
        }
        self.wait_for_tasks(&mut tasks, 0)?;
        self.finish_run(start_cpu)
    }

    fn reset_statistics(&self, initial: Statistics) {
        let start_unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        *self.shared.statistics.lock() =
            Statistics { start_unix_seconds, block_bytes: self.pool().block_bytes(), ..initial };
    }

    fn prepare_request(&self, request: &Request) -> PreparedRequest {
        PreparedRequest {
            tokens: request.generate_tokens(),
            identity: self.identities.lock()[&request.identity].clone(),
            client: self.clients.lock()[&request.client].clone(),
            request: request.clone(),
        }
    }

    fn wait_for_tasks(&self, tasks: &mut JoinSet<()>, max_remaining: usize) -> anyhow::Result<()> {
        while tasks.len() > max_remaining {
            self.runtime.block_on(tasks.join_next()).transpose()?;
        }
        Ok(())
    }

    /// Must be called on the dispatching thread, whose time counts as the generator's.
    fn read_cpu(&self) -> anyhow::Result<CpuSeconds> {
        let task_seconds = self.shared.generator_nanoseconds.load(Ordering::Relaxed) as f64 * 1e-9;
        let generator = task_seconds + read_thread_cpu_seconds();
        Ok(CpuSeconds {
            client: read_own_cpu_seconds() - generator + read_cpu_seconds(&self.client_pids)?,
            generator,
            server: (!self.server_pids.is_empty())
                .then(|| read_cpu_seconds(&self.server_pids))
                .transpose()?,
        })
    }

    fn finish_run(&self, start: CpuSeconds) -> anyhow::Result<Statistics> {
        let end = self.read_cpu()?;
        let cpu = CpuSeconds {
            client: end.client - start.client,
            generator: end.generator - start.generator,
            server: end.server.zip(start.server).map(|(end, start)| end - start),
        };
        Ok(Statistics { cpu, ..self.get_progress() })
    }
}

impl PreparedRequest {
    fn derive_keys(&self) -> KeyChain {
        self.identity.derive_keys(&self.tokens).expect("prepare_clients checked the block count")
    }

    /// Makes one call and records a deadline violation or a cancellation.
    async fn call_cache(
        &self,
        operation: Operation,
        keys: KeyChain,
        buffers: Vec<BlockBuffer>,
        cancel_at: Option<Instant>,
        record: &mut RequestRecord,
    ) -> (CallResult, Duration) {
        let (entry, timeout) = (Instant::now(), self.request.deadline);
        let result = self.client.call(operation, keys, buffers, CallLimits { timeout, cancel_at }).await;
        let duration = entry.elapsed();
        record.deadline_violations += u64::from(duration > timeout + DEADLINE_TOLERANCE);
        record.is_cancelled |= cancel_at.is_some_and(|time| time <= entry + duration);
        (result, duration)
    }
}

impl Shared {
    async fn run_request(self: Arc<Self>, prepared: PreparedRequest, start: Instant) {
        let Request { arrival, deadline, cancel_after, .. } = prepared.request;
        let arrival_time = start + arrival;
        let cancel_at = cancel_after.map(|delay| arrival_time + delay);
        let mut record = RequestRecord { dispatch_delay: arrival_time.elapsed(), ..RequestRecord::default() };
        let block_count = prepared.request.count_blocks();
        let buffers = tokio::time::timeout(deadline, self.pool.acquire_buffers(block_count)).await;
        record.buffer_wait = arrival_time.elapsed() - record.dispatch_delay;
        if let Ok(buffers) = buffers {
            let (keys, prepared) = (prepared.derive_keys(), Arc::new(prepared));
            let (result, _) =
                prepared.call_cache(Operation::Restore, keys.clone(), buffers, cancel_at, &mut record).await;
            record.restore_latency = Some(arrival_time.elapsed());
            record.prefix_blocks = result.count_prefix_blocks();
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

    async fn run_store_request(self: Arc<Self>, prepared: PreparedRequest) {
        let keys = prepared.derive_keys();
        let buffers = self.pool.acquire_buffers(keys.len()).await;
        let mut record = RequestRecord::default();
        self.complete_request(Arc::new(prepared), keys, buffers, None, &mut record).await;
        self.statistics.lock().add_record(Duration::ZERO, &record);
    }

    /// Compares the hits in `record`, then generates and stores the blocks behind the prefix.
    async fn complete_request(
        self: &Arc<Self>,
        prepared: Arc<PreparedRequest>,
        keys: KeyChain,
        buffers: Vec<BlockBuffer>,
        cancel_at: Option<Instant>,
        record: &mut RequestRecord,
    ) {
        let source = prepared.clone();
        let derive_seeds = move || source.request.identity.derive_seeds(&source.tokens, BLOCK_TOKENS);
        let seeds = join_task(self.spawn_work(derive_seeds)).await;
        let store_start = if record.is_cancelled { keys.len() } else { record.prefix_blocks };
        let mut jobs = buffers.into_iter().zip(seeds).enumerate().map(|(index, (buffer, seed))| BlockJob {
            buffer,
            seed,
            is_hit: record.restore_blocks.get(index).is_some_and(|block| block.status == "hit"),
            is_stored: index >= store_start,
        });
        let task_blocks = (TASK_BYTES / self.pool.block_bytes()).max(1);
        // Sampling a prefix takes less time than waking another thread.
        let is_sampled = self.pool.verification() == Verification::Sampled;
        let first_task_blocks = if is_sampled { store_start.max(task_blocks) } else { task_blocks };
        let mut tasks = Vec::new();
        while jobs.len() > 0 {
            let block_count = if tasks.is_empty() { first_task_blocks } else { task_blocks };
            let batch: Vec<BlockJob> = jobs.by_ref().take(block_count).collect();
            tasks.push(self.spawn_work(move || process_blocks(batch)));
        }
        let mut store_buffers = Vec::new();
        for task in tasks {
            let (wrong_hits, buffers) = join_task(task).await;
            record.wrong_hits += wrong_hits;
            store_buffers.extend(buffers);
        }
        record.verified_hits =
            record.restore_blocks.iter().filter(|block| block.status == "hit").count() as u64;
        if store_buffers.is_empty() {
            return;
        }
        let keys = keys.slice(store_start..);
        let (result, duration) =
            prepared.call_cache(Operation::Store, keys, store_buffers, cancel_at, record).await;
        (record.store_duration, record.store_blocks) = (Some(duration), result.blocks);
        join_task(self.spawn_work(move || drop(result.buffers))).await;
    }

    /// Runs `work` on a blocking thread and counts its CPU time as the generator's.
    fn spawn_work<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let shared = self.clone();
        tokio::task::spawn_blocking(move || {
            let start_seconds = read_thread_cpu_seconds();
            let output = work();
            let nanoseconds = (read_thread_cpu_seconds() - start_seconds) * 1e9;
            shared.generator_nanoseconds.fetch_add(nanoseconds as u64, Ordering::Relaxed);
            output
        })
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
