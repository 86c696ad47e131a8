//! `kvfence-bench replay`: open-loop load from one or several processes.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, BufRead};
use std::num::NonZero;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use kvfence_client::{Client, ClientConfig, ClusterOptions};
use kvfence_net::{get_default_thread_count, raise_descriptor_limit};
use kvfence_replay::cpu::{count_cores, read_memory_bytes};
use kvfence_replay::{
    Backend, BufferPool, KvfenceBackend, Replay, Report, Schedule, Statistics, Verification,
};
use kvfence_standin::{InfiniteCache, Request, RequestStream};
use serde::{Deserialize, Serialize};

use crate::peers::{AsyncMemcached, Protocol, ShardedBackend, SharedLru};
use crate::shard::{Shard, sleep_until};
use crate::worker::{WorkerProcess, read_message, write_message};
use crate::workload::{WorkloadName, WorkloadOptions};

const MAX_REQUEST_COUNT: usize = 10_000_000;
const MAX_DEFAULT_BUFFER_BYTES: usize = 6 << 30;
const MAX_DEFAULT_BUFFER_COUNT: usize = 32_768;
/// Descriptors of a process that are not connections to nodes.
const RESERVED_DESCRIPTOR_COUNT: usize = 512;
/// Connections that a client may have open for ring requests.
const DISCOVERY_CONNECTION_COUNT: usize = 3;

/// The cache under test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum BackendName {
    Kvfence,
    Memcached,
    /// memcached through an event loop, for many servers behind slow links
    MemcachedAsync,
    /// Redis or Valkey
    Resp,
}

/// The flags of `replay`.
#[derive(Clone, Debug, clap::Args)]
pub struct ReplayOptions {
    /// Protocol of the servers; for a peer, --seeds lists all of them
    #[arg(long, default_value = "kvfence")]
    backend: BackendName,
    /// Size of a block of 256 tokens
    #[arg(long, value_name = "SIZE", default_value = "2MiB")]
    block_bytes: ByteSize,
    /// How much of each hit is compared with the stand-in state
    #[arg(long, default_value = "full")]
    verify: Verification,
    /// Store the workload's prompts or open sessions before the run
    #[arg(long, conflicts_with = "trace")]
    prefill: bool,
    /// Leading share of the run that the rates and latencies leave out, such as 0.2 or 20%
    #[arg(long, value_name = "FRACTION", default_value = "20%", value_parser = parse_fraction)]
    warmup: f64,
    /// Length of each entry of the JSON timeline; 0s disables it
    #[arg(long, default_value = "1s", value_parser = kvfence_node::parse_duration)]
    interval: Duration,
    /// A request delays its store by this time for each block that it missed, such as 12ms
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_short_duration)]
    compute_time_per_block: Duration,
    /// Start a request only after the one in its process that computes its prefix, so that --speed causes no misses
    /// [default: only for agents with --speed above 1]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    wait_for_prefix: Option<bool>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Processes that share the clients [default: as few as the descriptor limit allows]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    processes: Option<u16>,
    /// Client I/O threads of each process [default: the cores, divided among the processes]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u8>>,
    /// Threads of each process that derive keys and poll the calls [default: the cores, from 2 to 4]
    #[arg(long, value_name = "N")]
    generator_threads: Option<NonZero<u8>>,
    /// Connections from each client to each node; for a peer, from each process to each server
    #[arg(long, value_name = "N")]
    connections: Option<NonZero<u8>>,
    /// For memcached-async: the most multi-gets in flight in a process [default: no limit]
    #[arg(long, value_name = "N")]
    window: Option<NonZero<u16>>,
    /// Size of one cache that all clients of this command share; for memcached-async, an unverified LRU cache
    #[arg(long, value_name = "SIZE", default_value = "0")]
    host_cache: ByteSize,
    /// Directory of that cache, on tmpfs [default: the client's]
    #[arg(long, value_name = "DIRECTORY", requires = "host_cache")]
    host_cache_directory: Option<PathBuf>,
    /// Memory for the blocks of running requests, in all processes together [default: the least of
    /// 6GiB, 32,768 blocks and an eighth of the machine's memory]
    #[arg(long, value_name = "SIZE")]
    buffer_memory: Option<ByteSize>,
    /// Local server processes whose CPU time is reported
    #[arg(long, value_name = "PID", value_delimiter = ',')]
    server_pids: Vec<u32>,
    /// Run only this share of the clients, such as 0/20, and print its statistics for `merge`
    #[arg(long, value_name = "INDEX/COUNT", requires = "seed", conflicts_with = "json")]
    shard: Option<Shard>,
    /// Start the run at this UTC time, such as 2027-01-07T12:00:00Z [default: as soon as possible]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
    start_at: Option<SystemTime>,
    /// Create the clients at this UTC time, so that all shards connect at once [default: as soon as possible]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
    connect_at: Option<SystemTime>,
    /// Take jobs from the parent process on the standard input
    #[arg(long, hide = true)]
    worker: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    workload: WorkloadOptions,
}

fn parse_fraction(text: &str) -> anyhow::Result<f64> {
    let fraction = match text.strip_suffix('%') {
        Some(percentage) => percentage.parse::<f64>()? / 100.0,
        None => text.parse()?,
    };
    ensure!((0.0..1.0).contains(&fraction), "expected a value from 0 to below 1, or a percentage");
    Ok(fraction)
}

/// Parses a duration of at most 10 s.
pub(crate) fn parse_short_duration(text: &str) -> anyhow::Result<Duration> {
    let duration = kvfence_node::parse_duration(text)?;
    ensure!(duration <= Duration::from_secs(10), "expected a duration of at most 10s");
    Ok(duration)
}

/// The work of one process.
#[derive(Serialize, Deserialize)]
pub(crate) struct Job {
    /// Requests that only store.
    pub prefill: Vec<Request>,
    pub schedule: Schedule,
    /// The blocks of each scheduled request that an infinite cache would miss. It is empty if they are unknown.
    pub first_seen_blocks: Vec<usize>,
    pub process_count: usize,
    /// Whether later jobs may need more buffers than this one.
    pub has_successors: bool,
}

impl Job {
    /// Returns the job of a single process that only runs `schedule`.
    pub fn new(schedule: Schedule) -> Self {
        Self {
            prefill: Vec::new(),
            schedule,
            first_seen_blocks: Vec::new(),
            process_count: 1,
            has_successors: false,
        }
    }
}

#[derive(Serialize)]
struct Output {
    #[serde(flatten)]
    report: Report,
    seed: u64,
    block_bytes: u64,
    clients: usize,
    processes: usize,
}

/// Runs the command. Fails the exit code on a wrong hit or a deadline violation.
pub fn run_replay(options: ReplayOptions) -> anyhow::Result<ExitCode> {
    let descriptor_limit = raise_descriptor_limit();
    if options.worker {
        kvfence_local::bind_lifetime_to_parent()?;
        options.serve_jobs()?;
        return Ok(ExitCode::SUCCESS);
    }
    let job = options.load_job()?;
    let client_ids: BTreeSet<u64> =
        job.prefill.iter().chain(&job.schedule.requests).map(|request| request.client).collect();
    sleep_until(options.connect_at, "--connect-at")?;
    let processes = match options.processes {
        Some(count) => count.into(),
        None => options.choose_process_count(client_ids.len(), descriptor_limit)?,
    };
    let wait_for_start = || sleep_until(options.start_at, "--start-at");
    let statistics = match processes {
        1 => run_job(&options.create_replay(&job)?, &job, wait_for_start)?,
        _ => run_workers(split_job(job, &client_ids, processes), wait_for_start)?,
    };
    let (seed, block_bytes) = (options.workload.seed, options.block_bytes.0);
    let output =
        Output { report: statistics.build_report(), seed, block_bytes, clients: client_ids.len(), processes };
    if options.shard.is_some() {
        write_message(io::stdout(), &statistics)?;
    } else if options.json {
        write_message(io::stdout(), &output)?;
    } else {
        println!(
            "{:<21}{} in {processes} process(es), seed {seed}\n{}",
            "clients", output.clients, output.report
        );
    }
    Ok(if output.report.is_correct() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl ReplayOptions {
    fn load_job(&self) -> anyhow::Result<Job> {
        let is_selected = |request: &Request| self.shard.is_none_or(|shard| shard.contains(request.client));
        // The model sees the requests of every shard, because the clients share one cache.
        let mut infinite_cache = InfiniteCache::default();
        let mut select_requests = |requests: RequestStream| -> (Vec<Request>, Vec<usize>) {
            let counted = requests.map(|request| (infinite_cache.count_first_seen_blocks(&request), request));
            let selected = counted.filter(|(_, request)| is_selected(request)).take(MAX_REQUEST_COUNT + 1);
            selected.map(|(block_count, request)| (request, block_count)).unzip()
        };
        let prefill =
            if self.prefill { select_requests(self.workload.load_prefill()?).0 } else { Vec::new() };
        let (requests, first_seen_blocks) = select_requests(self.workload.load_requests()?);
        ensure!(requests.len() <= MAX_REQUEST_COUNT, "the run has more than {MAX_REQUEST_COUNT} requests");
        ensure!(!requests.is_empty(), "no request arrives within --duration");
        let mut schedule = Schedule {
            warmup_fraction: self.warmup,
            interval: self.interval,
            compute_time_per_block: self.compute_time_per_block,
            waits_for_prefix: self
                .wait_for_prefix
                .unwrap_or(self.workload.workload == Some(WorkloadName::Agents) && self.workload.speed > 1.0),
            ..Schedule::new(requests)
        };
        if self.workload.workload.is_some() {
            schedule.duration = self.workload.duration.unwrap_or(WorkloadOptions::DEFAULT_DURATION);
        }
        Ok(Job { prefill, first_seen_blocks, ..Job::new(schedule) })
    }

    fn build_client_config(&self) -> anyhow::Result<ClientConfig> {
        let connections_per_node = self.connections.map(|count| count.get().into());
        Ok(ClientConfig {
            connections_per_node,
            host_cache_bytes: Some(self.host_cache.0),
            host_cache_directory: self.host_cache_directory.clone(),
            ..self.cluster.create_client_config()?
        })
    }

    /// Returns the fewest processes whose connections stay within `descriptor_limit`.
    fn choose_process_count(&self, client_count: usize, descriptor_limit: usize) -> anyhow::Result<usize> {
        if self.backend != BackendName::Kvfence {
            return Ok(1);
        }
        let config = self.build_client_config()?;
        let client = Client::new(config.clone())?;
        KvfenceBackend::wait_for_ring(&client, &config)?;
        let node_count = client.get_ring().members.len();
        // By default a client has about one connection for each I/O thread, and one for each node.
        let thread_count = self.threads.map_or(get_default_thread_count(), |count| count.get().into());
        let connections_per_node =
            config.connections_per_node.unwrap_or(thread_count.div_ceil(node_count.max(1)));
        let descriptors_per_client = node_count * connections_per_node + DISCOVERY_CONNECTION_COUNT;
        let clients_per_process =
            descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT) / descriptors_per_client;
        Ok(client_count.div_ceil(clients_per_process.max(1)))
    }

    fn create_backend(&self, process_count: usize) -> anyhow::Result<Arc<dyn Backend>> {
        ensure!(
            self.window.is_none() || self.backend == BackendName::MemcachedAsync,
            "--window needs the backend memcached-async"
        );
        let connection_count = self.connections.map(|count| count.get().into());
        let protocol = match self.backend {
            BackendName::Kvfence => {
                let shared_cores = (process_count > 1).then(|| count_cores().div_ceil(process_count));
                let thread_count = self.threads.map(|count| count.get().into()).or(shared_cores);
                return Ok(Arc::new(KvfenceBackend::new(self.build_client_config()?, thread_count)?));
            }
            BackendName::MemcachedAsync => {
                let open_cache = || {
                    let directory = self.host_cache_directory.as_ref();
                    let directory = directory
                        .context("memcached-async needs --host-cache-directory with --host-cache")?;
                    SharedLru::open(directory, self.host_cache.0 as usize, self.block_bytes.0 as usize)
                };
                let cache = (self.host_cache.0 > 0).then(open_cache).transpose()?;
                let window = self.window.map(|count| count.get().into());
                return Ok(Arc::new(AsyncMemcached::connect(
                    &self.cluster.seeds,
                    connection_count,
                    window,
                    cache,
                )?));
            }
            BackendName::Memcached => Protocol::Memcached,
            BackendName::Resp => Protocol::Resp,
        };
        ensure!(self.host_cache.0 == 0, "--host-cache needs the backend kvfence or memcached-async");
        Ok(Arc::new(ShardedBackend::connect(protocol, &self.cluster.seeds, connection_count)?))
    }

    /// Runs the jobs on the standard input until it closes, all with the same clients.
    fn serve_jobs(&self) -> anyhow::Result<()> {
        let mut input = io::stdin().lock();
        let mut job = read_message(&mut input)?;
        let replay = self.create_replay(&job)?;
        loop {
            let statistics = run_job(&replay, &job, || {
                write_message(io::stdout(), &"ready")?;
                read_message::<String>(&mut input).map(drop)
            })?;
            write_message(io::stdout(), &statistics)?;
            if input.fill_buf()?.is_empty() {
                return Ok(());
            }
            job = read_message(&mut input)?;
        }
    }

    fn create_replay(&self, job: &Job) -> anyhow::Result<Replay> {
        let block_bytes = self.block_bytes.0 as usize;
        let buffer_count = match self.buffer_memory {
            Some(size) => size.0 as usize / block_bytes.max(1),
            None => {
                let bytes = MAX_DEFAULT_BUFFER_BYTES.min(read_memory_bytes() / 8);
                (bytes / block_bytes.max(1)).min(MAX_DEFAULT_BUFFER_COUNT)
            }
        };
        let block_counts = || job.prefill.iter().chain(&job.schedule.requests).map(Request::count_blocks);
        let buffer_count = (buffer_count / job.process_count)
            .min(if job.has_successors { usize::MAX } else { block_counts().sum() })
            .max(block_counts().max().unwrap_or(0));
        let backend = self.create_backend(job.process_count)?;
        let pool = BufferPool::new(block_bytes, buffer_count, self.verify)?;
        let mut replay = match self.generator_threads {
            Some(count) => Replay::with_thread_count(backend, pool, count.get().into())?,
            None => Replay::new(backend, pool)?,
        };
        replay.server_pids.clone_from(&self.server_pids);
        Ok(replay)
    }
}

/// Prepares `job`, calls `wait_for_start`, then runs the schedule.
fn run_job(
    replay: &Replay,
    job: &Job,
    wait_for_start: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<Statistics> {
    replay.prepare_clients(&job.schedule.requests)?;
    let prefill = replay.run_prefill(&job.prefill)?;
    if prefill.measured.accepted_blocks < prefill.measured.offered_blocks {
        eprintln!(
            "warning: the prefill did not store every block: {:?}",
            prefill.build_report().store_reasons
        );
    }
    wait_for_start()?;
    let mut statistics = replay.run_schedule_with_baseline(&job.schedule, &job.first_seen_blocks)?;
    statistics.deadline_violations += prefill.deadline_violations;
    Ok(statistics)
}

/// Assigns the clients to the processes in turn.
fn split_job(job: Job, client_ids: &BTreeSet<u64>, process_count: usize) -> Vec<Job> {
    let process_indexes: HashMap<u64, usize> =
        client_ids.iter().copied().zip((0..process_count).cycle()).collect();
    let create_job = |_| Job { process_count, ..Job::new(Schedule { requests: Vec::new(), ..job.schedule }) };
    let mut jobs: Vec<Job> = (0..process_count).map(create_job).collect();
    for request in job.prefill {
        jobs[process_indexes[&request.client]].prefill.push(request);
    }
    for (request, block_count) in job.schedule.requests.into_iter().zip(job.first_seen_blocks) {
        let job = &mut jobs[process_indexes[&request.client]];
        job.schedule.requests.push(request);
        job.first_seen_blocks.push(block_count);
    }
    jobs
}

/// Runs each job in a copy of this process, starts their schedules together and merges the results.
fn run_workers(
    jobs: Vec<Job>,
    wait_for_start: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<Statistics> {
    let mut workers = Vec::new();
    for job in jobs {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg("--worker");
        let mut worker = WorkerProcess::spawn(command)?;
        worker.send(&job)?;
        workers.push(worker);
    }
    workers.iter_mut().try_for_each(|worker| worker.receive::<String>().map(drop))?;
    wait_for_start()?;
    workers.iter_mut().try_for_each(|worker| worker.send(&"start"))?;
    let mut total: Statistics = workers[0].receive()?;
    for worker in &mut workers[1..] {
        total.merge(&worker.receive()?);
    }
    Ok(total)
}
