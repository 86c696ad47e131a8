//! Schedules the requests of a run and collects its statistics.
//!
//! Three kinds of threads keep the load generator out of the measured latency. The calling thread
//! sleeps until each arrival. A few runtime threads derive keys and wait for calls. Blocking
//! threads generate, compare and erase blocks, unless that is less work than waking one.
//! The clients' I/O threads do none of this.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::ensure;
use kvfence_core::identity::Identity;
use kvfence_core::limits::MAX_CHAIN_BLOCKS;
use kvfence_standin::{BLOCK_TOKENS, Request, StandinIdentity};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::backend::{Backend, CacheClient};
use crate::buffers::BufferPool;
use crate::cpu::{
    count_cores, read_cpu_seconds, read_own_cpu_seconds, read_thread_cpu_seconds, request_prompt_wakeups,
};
use crate::deadline_monitor::Sampling;
use crate::executor::{Executor, PreparedRequest};
use crate::prefix_order::PrefixOrder;
use crate::statistics::{CpuSeconds, Statistics};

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
    /// A request delays its store by this time for each block that it missed.
    #[serde(default)]
    pub compute_time_per_block: Duration,
    /// Whether a request waits for the one in this schedule that computes its prefix. Its latency includes the wait.
    #[serde(default)]
    pub waits_for_prefix: bool,
}

impl Schedule {
    /// Returns a schedule that ends with the last arrival, with a 20% warm-up, 1 s intervals and no
    /// compute time.
    pub fn new(requests: Vec<Request>) -> Self {
        let duration = requests.last().map_or(Duration::ZERO, |request| request.arrival);
        let (interval, compute_time_per_block) = (Duration::from_secs(1), Duration::ZERO);
        Self {
            requests,
            duration,
            warmup_fraction: 0.2,
            interval,
            compute_time_per_block,
            waits_for_prefix: false,
        }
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
    executor: Arc<Executor>,
    runtime: Runtime,
}

impl Replay {
    /// Starts the generator's threads. The pool determines the block size and the verification.
    pub fn new(backend: Arc<dyn Backend>, pool: Arc<BufferPool>) -> anyhow::Result<Self> {
        Self::with_thread_count(backend, pool, count_cores().clamp(2, 4))
    }

    /// Like [`Self::new`], with `thread_count` threads that derive keys and poll the calls.
    pub fn with_thread_count(
        backend: Arc<dyn Backend>,
        pool: Arc<BufferPool>,
        thread_count: usize,
    ) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .max_blocking_threads(count_cores())
            .thread_name("replay")
            // Only the threads that poll calls park; the blocking threads keep the default slice.
            .on_thread_park(request_prompt_wakeups)
            .enable_all()
            .build()?;
        let executor = Executor {
            pool,
            statistics: Mutex::default(),
            generator_nanoseconds: AtomicU64::new(0),
            deadline_monitor: Arc::default(),
        };
        Ok(Self {
            server_pids: Vec::new(),
            client_pids: Vec::new(),
            backend,
            clients: Mutex::default(),
            identities: Mutex::default(),
            executor: Arc::new(executor),
            runtime,
        })
    }

    /// The buffers of the requests.
    pub fn pool(&self) -> &Arc<BufferPool> {
        &self.executor.pool
    }

    /// The runtime that polls the calls.
    pub fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// Returns the statistics of the current run so far. Any thread may call it.
    pub fn get_progress(&self) -> Statistics {
        self.executor.statistics.lock().clone()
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
            tasks.spawn_on(self.executor.clone().run_store_request(prepared), self.runtime.handle());
        }
        self.wait_for_tasks(&mut tasks, 0)?;
        Ok(Statistics { end: start.elapsed(), ..self.get_progress() })
    }

    /// Starts each request at its arrival time, whether or not earlier ones have ended.
    pub fn run_schedule(&self, schedule: &Schedule) -> anyhow::Result<Statistics> {
        self.run_schedule_with_baseline(schedule, &[])
    }

    /// Like [`Self::run_schedule`], and measures the amplification. `first_seen_blocks` has each request's result of
    /// [`InfiniteCache`](kvfence_standin::InfiniteCache), which must also have seen the other processes' requests.
    pub fn run_schedule_with_baseline(
        &self,
        schedule: &Schedule,
        first_seen_blocks: &[usize],
    ) -> anyhow::Result<Statistics> {
        let Schedule { duration, warmup_fraction, interval, compute_time_per_block, .. } = *schedule;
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
        let sampling = self.executor.deadline_monitor.start_sampling(&schedule.requests);
        request_prompt_wakeups();

        let mut tasks = JoinSet::new();
        let start = Instant::now();
        let sleep_until = |time: Duration| thread::sleep(time.saturating_sub(start.elapsed()));
        let mut baseline = first_seen_blocks.iter().copied();
        let mut prefix_order = schedule.waits_for_prefix.then(PrefixOrder::default);
        let mut dispatch_requests = |requests: &[Request]| {
            for request in requests {
                let first_seen_blocks = baseline.next().unwrap_or(0);
                let prepared = PreparedRequest {
                    compute_time_per_block,
                    first_seen_blocks,
                    ..self.prepare_request(request)
                };
                while let Some(result) = tasks.try_join_next() {
                    result?;
                }
                sleep_until(request.arrival);
                let task = self.executor.clone().run_request(prepared, start);
                match &mut prefix_order {
                    Some(order) => tasks.spawn_on(order.order_task(request, task), self.runtime.handle()),
                    None => tasks.spawn_on(task, self.runtime.handle()),
                };
            }
            anyhow::Ok(())
        };
        let warmup_count = schedule.requests.partition_point(|request| request.arrival < warmup_end);
        dispatch_requests(&schedule.requests[..warmup_count])?;
        sleep_until(warmup_end);
        let start_cpu = self.read_cpu()?;
        dispatch_requests(&schedule.requests[warmup_count..])?;
        self.wait_for_tasks(&mut tasks, 0)?;
        self.finish_run(start_cpu, sampling)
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
        let sampling = self.executor.deadline_monitor.start_sampling(requests);
        let (start, start_cpu) = (Instant::now(), self.read_cpu()?);
        for request in requests.iter().cycle().take_while(|_| start.elapsed() < duration) {
            let mut prepared = self.prepare_request(request);
            self.wait_for_tasks(&mut tasks, concurrency.saturating_sub(1))?;
            prepared.request.arrival = start.elapsed();
            tasks.spawn_on(self.executor.clone().run_request(prepared, start), self.runtime.handle());
        }
        self.wait_for_tasks(&mut tasks, 0)?;
        self.finish_run(start_cpu, sampling)
    }

    fn reset_statistics(&self, initial: Statistics) {
        let start_unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        *self.executor.statistics.lock() =
            Statistics { start_unix_seconds, block_bytes: self.pool().block_bytes(), ..initial };
    }

    fn prepare_request(&self, request: &Request) -> PreparedRequest {
        PreparedRequest {
            tokens: request.generate_tokens(),
            identity: self.identities.lock()[&request.identity].clone(),
            client: self.clients.lock()[&request.client].clone(),
            request: request.clone(),
            compute_time_per_block: Duration::ZERO,
            first_seen_blocks: 0,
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
        let task_seconds = self.executor.generator_nanoseconds.load(Ordering::Relaxed) as f64 * 1e-9;
        let generator = task_seconds + read_thread_cpu_seconds();
        Ok(CpuSeconds {
            client: read_own_cpu_seconds() - generator + read_cpu_seconds(&self.client_pids)?,
            generator,
            server: (!self.server_pids.is_empty())
                .then(|| read_cpu_seconds(&self.server_pids))
                .transpose()?,
        })
    }

    fn finish_run(&self, start: CpuSeconds, sampling: Sampling) -> anyhow::Result<Statistics> {
        let end = self.read_cpu()?;
        let cpu = CpuSeconds {
            client: end.client - start.client,
            generator: end.generator - start.generator,
            server: end.server.zip(start.server).map(|(end, start)| end - start),
        };
        let deadline_violations_without_core = sampling.count_calls_without_core();
        Ok(Statistics { cpu, deadline_violations_without_core, ..self.get_progress() })
    }
}
