//! What a scenario works with: a testbed, load processes, and the means to state what must hold.

use std::collections::BTreeMap;
use std::io::{PipeWriter, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kvfence_core::credential::{Claims, Rights, Secrets};
use kvfence_core::ring::Epoch;
use kvfence_local::Process;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::auditor::{Auditor, NodeConnection};
use super::history::{
    BOOT_TIME_VARIABLE, Expectation, HistoryWriter, Micros, Operation, Record, Span, Status, Usage,
    get_boot_time, read_time, to_micros,
};
use super::host_cache::SharedHostCache;
use super::load::Workload;
use super::procfs::{read_private_usage, read_usage};
use super::testbed::{Testbed, TestbedConfig, wait_until};

/// The hit rate of a healthy cluster is about 0.96; the rest are new prompts and cancelled calls.
pub const HEALTHY_HIT_RATE: f64 = 0.85;
/// The time in which the default load stores its prompts again.
const REFILL_TIME: Duration = Duration::from_millis(1500);
const MEASUREMENT_TIME: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL: Micros = 250_000;
const LOAD_EXIT_TIMEOUT: Duration = Duration::from_secs(90);
/// What a node may use beyond its arena, and a load process beyond its buffers.
const OVERHEAD_LIMIT: Usage = Usage { resident_bytes: 96 << 20, descriptor_count: 512 };
/// The least number of hits from each source in a measurement.
const MIN_SOURCE_HIT_COUNT: u64 = 100;

/// The settings that apply to every scenario.
#[derive(Clone, Debug)]
pub struct Settings {
    pub seed: u64,
    pub is_short: bool,
    pub block_bytes: usize,
    pub request_rate: f64,
    pub thread_count: usize,
    /// The length of the soak scenario.
    pub duration: Duration,
}

/// How to start a load process.
#[derive(Clone, Debug)]
pub struct LoadSpec {
    pub workload: Workload,
    pub claims: Claims,
    pub thread_count: usize,
    /// Every second client has no host cache.
    pub client_count: usize,
    /// Signs the token instead of the testbed's secret.
    pub secrets: Option<Secrets>,
    /// Replaces the clients' default.
    pub stall_timeout: Option<Duration>,
}

struct LoadProcess {
    name: String,
    process: Process,
    /// Carries workloads. Closing it ends the process.
    control: PipeWriter,
    memory_limit_bytes: u64,
}

/// Identifies a load process. It is also the process id in the history.
pub type LoadId = u32;

pub struct Harness {
    pub settings: Settings,
    pub testbed: Testbed,
    pub history: HistoryWriter,
    pub random: StdRng,
    pub auditor: Auditor,
    directory: PathBuf,
    loads: BTreeMap<LoadId, LoadProcess>,
    pub host_cache: SharedHostCache,
    silence_starts: BTreeMap<usize, Micros>,
    /// Each with the node's epoch at that time.
    pause_starts: BTreeMap<usize, (Micros, Option<Epoch>)>,
    next_sample_time: Micros,
}

impl Harness {
    pub fn start(settings: Settings, config: TestbedConfig, directory: &Path) -> Result<Self> {
        let history = HistoryWriter::create(directory, "harness", 0)?;
        if !config.uses_tls {
            history.append(&Record::CommitsAreRecorded);
        }
        Ok(Self {
            host_cache: SharedHostCache::create(config.host_cache_blocks, settings.block_bytes)?,
            testbed: Testbed::start(config, directory, history.clone())?,
            history,
            auditor: Auditor::new(directory)?,
            random: StdRng::seed_from_u64(settings.seed),
            settings,
            directory: directory.to_owned(),
            loads: BTreeMap::new(),
            silence_starts: BTreeMap::new(),
            pause_starts: BTreeMap::new(),
            next_sample_time: 0,
        })
    }

    pub fn get_member_timeout(&self) -> Duration {
        self.testbed.config.member_timeout
    }

    /// Returns `short` in the short form of a scenario and `full` otherwise.
    pub fn select_form<T>(&self, short: T, full: T) -> T {
        if self.settings.is_short { short } else { full }
    }

    /// Records the fault that is injected next.
    pub fn add_note(&self, text: impl Into<String>) {
        self.history.append(&Record::Note { time: read_time(), text: text.into() });
    }

    pub fn create_load_spec(&self) -> LoadSpec {
        let Settings { seed, block_bytes, request_rate, .. } = self.settings;
        LoadSpec {
            workload: Workload { request_rate, ..Workload::new(seed, block_bytes) },
            claims: Claims { tenants: None, rights: Rights::ReadWrite },
            thread_count: self.settings.thread_count,
            client_count: 4,
            secrets: None,
            stall_timeout: None,
        }
    }

    /// Starts a load process and returns once its clients have a ring.
    pub fn start_load(&mut self, name: &str, spec: &LoadSpec) -> Result<LoadId> {
        let id = self.random.random();
        let config = self.testbed.create_client_config(spec.claims.clone());
        let (reader, control) = std::io::pipe()?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["faults", "--seeds", &config.seeds.join(","), "--name", name]);
        command.arg(format!("--controlled-as={id}")).arg("--output-directory").arg(&self.directory);
        command
            .args([format!("--threads={}", spec.thread_count), format!("--clients={}", spec.client_count)]);
        command.arg(format!("--uncached-clients={}", spec.client_count / 2));
        command.args(spec.stall_timeout.map(|timeout| format!("--stall-timeout={}ms", timeout.as_millis())));
        command.env(BOOT_TIME_VARIABLE, get_boot_time().to_string());
        command.env("KVFENCE_HOST_CACHE", self.host_cache.capacity_bytes().to_string());
        command.env("KVFENCE_HOST_CACHE_DIRECTORY", self.host_cache.directory());
        let secrets = spec.secrets.as_ref().unwrap_or(&self.testbed.secrets);
        command.env("KVFENCE_TOKEN", secrets.issue_token(spec.claims.clone()).encode());
        command.envs(self.testbed.authority_file.iter().map(|file| ("KVFENCE_TLS_AUTHORITY_FILE", file)));
        command.stdin(reader).stdout(std::process::Stdio::piped());
        let mut process = Process::spawn(command)?;
        process.read_line(std::time::Instant::now() + LOAD_EXIT_TIMEOUT).context("the load did not start")?;
        let load = LoadProcess { name: name.to_owned(), process, control, memory_limit_bytes: 0 };
        self.loads.insert(id, load);
        self.set_workload(id, spec)?;
        Ok(id)
    }

    /// Starts two processes with the default load and checks the hit rate that they reach.
    pub fn start_default_loads(&mut self) -> Result<[LoadId; 2]> {
        let spec = self.create_load_spec();
        let ids = [self.start_load("load-0", &spec)?, self.start_load("load-1", &spec)?];
        self.expect_recovery("the start")?;
        Ok(ids)
    }

    /// Switches load `id` to the workload of `spec`. Calls in flight continue.
    pub fn set_workload(&mut self, id: LoadId, spec: &LoadSpec) -> Result<()> {
        let load = self.loads.get_mut(&id).context("the load has ended")?;
        let block_bytes = spec.workload.models.iter().map(|model| model.block_bytes).max().unwrap_or(0);
        // A thread has four buffers, each of which may have grown to twice the longest prompt.
        let buffer_bytes = (8 * spec.thread_count * spec.workload.max_blocks * block_bytes) as u64;
        load.memory_limit_bytes = load.memory_limit_bytes.max(OVERHEAD_LIMIT.resident_bytes + buffer_bytes);
        self.host_cache.record_block_size(id, block_bytes);
        Ok(writeln!(load.control, "{}", serde_json::to_string(&spec.workload)?)?)
    }

    pub fn get_load_process(&mut self, id: LoadId) -> Result<&mut Process> {
        Ok(&mut self.loads.get_mut(&id).context("the load has ended")?.process)
    }

    pub fn kill_load(&mut self, id: LoadId) {
        self.loads.remove(&id);
    }

    /// Lets load `id` finish its calls and complete its history.
    pub fn stop_load(&mut self, id: LoadId) -> Result<()> {
        let LoadProcess { name, mut process, control, .. } =
            self.loads.remove(&id).context("no such load")?;
        drop(control);
        process.resume()?;
        let status = process.wait_for_exit(LOAD_EXIT_TIMEOUT)?;
        ensure!(status.success(), "load process {name} ended with {status}");
        Ok(())
    }

    pub fn stop_loads(&mut self) -> Result<()> {
        while let Some(&id) = self.loads.keys().next() {
            self.stop_load(id)?;
        }
        Ok(())
    }

    /// States that from now until [`Self::end_silence`], no answer of node `index` reaches a client.
    pub fn begin_silence(&mut self, index: usize) {
        self.silence_starts.entry(index).or_insert_with(read_time);
    }

    pub fn end_silence(&mut self, index: usize) {
        if let Some(start) = self.silence_starts.remove(&index) {
            let node = self.testbed.get_node_name(index);
            self.history.append(&Record::Silence { node, span: Span::until_now(start) });
        }
    }

    pub fn pause_node(&mut self, index: usize) -> Result<()> {
        self.add_note(format!("pause node {index}"));
        self.testbed.cluster.nodes[index].process.pause()?;
        self.begin_silence(index);
        self.pause_starts.entry(index).or_insert((read_time(), self.testbed.find_epoch(index)));
        Ok(())
    }

    pub fn resume_node(&mut self, index: usize) -> Result<()> {
        self.add_note(format!("resume node {index}"));
        self.end_silence(index);
        if let Some((start, epoch)) = self.pause_starts.remove(&index) {
            let (node, span) = (self.testbed.get_node_name(index), Span::until_now(start));
            self.history.append(&Record::Pause { node, span });
            let time = start + to_micros(self.get_member_timeout());
            if let Some(epoch) = epoch.filter(|_| time <= span.end) {
                self.history.append(&Record::LeaseEnd { epoch: epoch.to_string(), time });
            }
        }
        self.testbed.cluster.resume_node(index)
    }

    /// Lets the load run for `duration`, sampling resource usage, and returns that period.
    pub fn run_for(&mut self, duration: Duration) -> Span {
        let start = read_time();
        let end = start + to_micros(duration);
        while let remaining @ 1.. = end.saturating_sub(read_time()) {
            if read_time() >= self.next_sample_time {
                self.sample_usage();
            } else {
                thread::sleep(Duration::from_micros(remaining.min(SAMPLE_INTERVAL)));
            }
        }
        Span::until_now(start)
    }

    /// Connects to each running node that is not silent, through its proxy.
    pub fn connect_to_nodes(&self) -> Result<Vec<NodeConnection>> {
        let indexes = self.testbed.list_running_nodes().into_iter();
        let connect = |index| {
            Ok((
                self.testbed.get_node_name(index),
                self.testbed.connect_through_proxy(index, Claims::UNRESTRICTED)?,
            ))
        };
        indexes.filter(|index| !self.silence_starts.contains_key(index)).map(connect).collect()
    }

    /// Reads every copy of the current prompts of `workload`, on all nodes of [`Self::connect_to_nodes`].
    pub fn audit_copies(&self, workload: &Workload) -> Result<()> {
        let prompts = workload.list_prompts()?;
        for node in &mut self.connect_to_nodes()? {
            prompts.iter().try_for_each(|prompt| self.auditor.read_copies(node, prompt))?;
        }
        Ok(())
    }

    fn sample_usage(&mut self) {
        let time = read_time();
        self.next_sample_time = time + SAMPLE_INTERVAL;
        let cluster = &self.testbed.cluster;
        let node_limit = OVERHEAD_LIMIT.resident_bytes + self.testbed.config.memory_bytes;
        let nodes = self.testbed.list_running_nodes().into_iter().map(|index| &cluster.nodes[index]);
        let nodes = nodes.map(|node| (&*node.name, read_usage(node.process.pid()), node_limit));
        let loads = self
            .loads
            .values()
            .map(|load| (&*load.name, read_private_usage(load.process.pid()), load.memory_limit_bytes));
        let cache = self.host_cache.sample_sizes().map(|(name, resident_bytes, limit_bytes)| {
            (name, Some(Usage { resident_bytes, descriptor_count: 0 }), limit_bytes)
        });
        let coordinator = cluster.coordinator.iter().map(|coordinator| &coordinator.process);
        let coordinator = coordinator
            .map(|process| ("coordinator", read_usage(process.pid()), OVERHEAD_LIMIT.resident_bytes));
        for (name, usage, resident_bytes) in nodes.chain(loads).chain(coordinator).chain(cache) {
            if let Some(usage) = usage {
                let limit = Usage { resident_bytes, ..OVERHEAD_LIMIT };
                self.history.append(&Record::Usage { time, process: name.to_owned(), usage, limit });
            }
        }
    }

    /// Records a condition that the scenario evaluated.
    pub fn require(&self, is_met: bool, description: impl Into<String>) {
        self.history.append(&Record::Evidence { description: description.into(), is_met });
    }

    /// Requires that the calls during `span` have a block with one of `statuses`, or any block if
    /// `statuses` is empty. `refine` narrows the selection or raises the minimum.
    pub fn expect_blocks(
        &self,
        description: impl Into<String>,
        span: Span,
        (operation, statuses): (Operation, &[Status]),
        refine: impl FnOnce(&mut Expectation),
    ) {
        let mut expectation = Expectation::new(description.into(), span, operation, statuses);
        refine(&mut expectation);
        self.history.append(&Record::Expectation(expectation));
    }

    /// Requires a hit rate of `floor` from the default tenant during `span`.
    pub fn expect_hit_rate(&self, situation: &str, span: Span, floor: f64) {
        self.expect_blocks(format!("hit rate {situation}"), span, HITS, |expectation| {
            expectation.min_share = floor;
            expectation.tenant = Some(kvfence_standin::StandinIdentity::default().tenant);
        });
    }

    /// Requires hits of `tenant` from the host cache, and from nodes, during `span`.
    pub fn expect_both_sources(&self, situation: &str, span: Span, tenant: &str) {
        for (source, is_cached) in [("cached", true), ("uncached", false)] {
            self.expect_blocks(format!("{source} hits of {tenant} {situation}"), span, HITS, |blocks| {
                (blocks.tenant, blocks.is_cached) = (Some(tenant.to_owned()), Some(is_cached));
                blocks.min_count = MIN_SOURCE_HIT_COUNT;
            });
        }
    }

    /// Waits for a full ring and a refill. Then the hit rate must be healthy, with hits from both sources.
    pub fn expect_recovery(&mut self, fault: &str) -> Result<Span> {
        self.testbed.wait_for_full_ring()?;
        self.run_for(REFILL_TIME);
        let span = self.run_for(MEASUREMENT_TIME);
        self.expect_hit_rate(&format!("after {fault}"), span, HEALTHY_HIT_RATE);
        self.expect_both_sources(
            &format!("after {fault}"),
            span,
            &kvfence_standin::StandinIdentity::default().tenant,
        );
        Ok(span)
    }

    /// Stops the load and checks that every node still runs and has released its reservations.
    pub fn finish(mut self) -> Result<()> {
        self.stop_loads()?;
        for index in self.testbed.list_running_nodes() {
            let mut client = self.testbed.connect_directly(index)?;
            wait_until("no reservation is left", || Ok(client.fetch_status()?.memory.reserved_bytes == 0))?;
        }
        Ok(())
    }
}

/// Selects the hits of restores.
pub const HITS: (Operation, &[Status]) = (Operation::Restore, &[Status::Hit]);
/// Selects the restored blocks whose node did not serve.
pub const FAILED_READS: (Operation, &[Status]) =
    (Operation::Restore, &[Status::Timeout, Status::Unavailable, Status::Fenced]);

impl Drop for Harness {
    /// The history is completed last, because the proxies write to it for as long as calls are made.
    fn drop(&mut self) {
        self.loads.clear();
        if let Err(error) = self.history.finish().and(self.auditor.finish()) {
            eprintln!("{error:#}");
        }
    }
}
