//! A load process: threads that restore and store prompts and record every call.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use kvfence_client::stream::{Direction, Event, SlotRing};
use kvfence_client::{BlockSource, CallOptions, Client, ClientConfig, Outcome, Pending, Runtime};
use kvfence_core::checksum::Checksum;
use kvfence_core::credential::{Claims, Rights};
use kvfence_core::keys::KeyChain;
use kvfence_standin::generate_tokens;
use parking_lot::RwLock;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use super::checker::MAX_PROMPT_LIFETIME;
use super::content::{MIN_BLOCK_BYTES, Model, Prompt, SENTINEL, is_sentinel};
use super::history::{
    AttemptId, Call, Content, HistoryWriter, MAX_PROMPT_BLOCKS, Micros, Operation, Record, Run, Span, Status,
    read_time, to_micros,
};
use super::overrun::{OverrunClock, open_completion_clocks};
use super::procfs::{CALLER_THREAD_NAME, monitor_scheduling};

/// A buffer is reused only after this many later calls of its thread, so that late writes show.
const QUARANTINE_LENGTH: usize = 4;
/// Groups of this many prompts share their first blocks.
const PROMPT_GROUP_SIZE: u64 = 4;
const SHARED_BLOCK_COUNT: usize = 2;
const FLUSH_INTERVAL: Duration = Duration::from_millis(50);
const START_TIMEOUT: Duration = Duration::from_secs(30);
const IDLE_INTERVAL: Duration = Duration::from_millis(10);

/// What a load process does. Processes with the same `seed` and rotation use the same tokens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    pub seed: u64,
    /// Each request draws one.
    pub models: Vec<Model>,
    /// The number of prompts in use at a time.
    pub prompt_count: u64,
    /// The rate at which new prompts replace the oldest.
    pub prompts_per_second: u64,
    pub min_blocks: usize,
    pub max_blocks: usize,
    /// The most requests a second of one thread. Zero idles.
    pub request_rate: f64,
    pub timeout: Duration,
    /// The share of calls that are cancelled at a random time within `max_cancel_delay`.
    pub cancel_share: f64,
    pub max_cancel_delay: Duration,
    /// Only stores, and uses each prompt this long before the other processes do.
    pub write_ahead: Option<Duration>,
    /// Each store is a stream, whose blocks are released only when the process gets another workload.
    pub holds_stores: bool,
}

impl Workload {
    pub fn new(seed: u64, block_bytes: usize) -> Self {
        Self {
            seed,
            models: vec![Model::new(block_bytes)],
            prompt_count: 120,
            prompts_per_second: 6,
            min_blocks: 1,
            max_blocks: 48,
            request_rate: 40.0,
            timeout: Duration::from_secs(1),
            cancel_share: 0.01,
            max_cancel_delay: Duration::from_millis(2),
            write_ahead: None,
            holds_stores: false,
        }
    }

    pub fn validate(&self) -> Result<()> {
        let lifetime = self.prompt_count / self.prompts_per_second.max(1);
        ensure!(lifetime <= MAX_PROMPT_LIFETIME.as_secs(), "prompts live {lifetime} s, too long to check");
        ensure!(self.prompt_count > 0 && self.prompts_per_second > 0, "the workload has no prompts");
        ensure!(
            0 < self.min_blocks && self.min_blocks <= self.max_blocks && self.max_blocks <= MAX_PROMPT_BLOCKS,
            "prompts have {} to {} blocks; expected 1 to {MAX_PROMPT_BLOCKS}",
            self.min_blocks,
            self.max_blocks
        );
        for model in &self.models {
            let block_bytes = model.block_bytes;
            ensure!(
                block_bytes >= MIN_BLOCK_BYTES,
                "block_bytes is {block_bytes}; the least is {MIN_BLOCK_BYTES}"
            );
            model.create_prompt(&[])?;
        }
        Ok(())
    }

    fn compute_newest_id(&self) -> u64 {
        let time = read_time() + self.write_ahead.map_or(0, to_micros);
        (u128::from(time) * u128::from(self.prompts_per_second) / 1_000_000) as u64
    }

    /// Returns the current prompts of all models.
    pub fn list_prompts(&self) -> Result<Vec<Prompt>> {
        let newest_id = self.compute_newest_id();
        let ids = (0..self.prompt_count).map(|offset| newest_id - offset);
        ids.flat_map(|id| self.models.iter().map(move |model| self.create_prompt(id, model))).collect()
    }

    /// Draws one of the current prompts. Older ones are more popular.
    pub fn draw_prompt(&self, random: &mut StdRng) -> Result<Prompt> {
        let newest_id = self.compute_newest_id();
        let id = match self.write_ahead {
            Some(_) => newest_id,
            None => newest_id - (random.random::<f64>().sqrt() * self.prompt_count as f64) as u64,
        };
        self.create_prompt(id, self.models.choose(random).expect("a workload has a model"))
    }

    fn create_prompt(&self, id: u64, model: &Model) -> Result<Prompt> {
        let segment_id = self.seed.wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(id << 1);
        let length_range = self.max_blocks - self.min_blocks + 1;
        let block_count = self.min_blocks + generate_tokens(segment_id, 1)[0] as usize % length_range;
        let mut tokens = generate_tokens(segment_id, block_count * model.block_tokens);
        let shared_count = block_count.min(SHARED_BLOCK_COUNT) * model.block_tokens;
        let group_id = segment_id.wrapping_sub((id % PROMPT_GROUP_SIZE) << 1) ^ 1;
        tokens[..shared_count].copy_from_slice(&generate_tokens(group_id, shared_count));
        model.create_prompt(&tokens)
    }
}

/// The state that the threads of a load process share.
pub struct Load {
    clients: Vec<Arc<Client>>,
    claims: Claims,
    history: HistoryWriter,
    workload: RwLock<Arc<Workload>>,
    attempt_count: AtomicU32,
    is_stopping: AtomicBool,
}

impl Load {
    /// The last `uncached_count` of the `client_count` clients have no host cache.
    pub fn new(
        config: &ClientConfig,
        client_count: usize,
        uncached_count: usize,
        workload: Workload,
        history: HistoryWriter,
    ) -> Result<Self> {
        workload.validate()?;
        let runtime = Runtime::new(Some(2))?;
        let uncached_config = ClientConfig { host_cache_bytes: Some(0), ..config.clone() };
        let create_client = |index| {
            let config = if index + uncached_count < client_count { config } else { &uncached_config };
            Arc::new(Client::with_runtime(config.clone(), &runtime))
        };
        Ok(Self {
            clients: (0..client_count).map(create_client).collect(),
            claims: config.token.as_ref().map_or(Claims::UNRESTRICTED, |token| token.claims().clone()),
            history,
            workload: RwLock::new(Arc::new(workload)),
            attempt_count: AtomicU32::new(0),
            is_stopping: AtomicBool::new(false),
        })
    }

    /// Whether every client obtains a ring.
    pub fn wait_until_ready(&self) -> bool {
        self.clients.iter().all(|client| client.wait_until_ready(START_TIMEOUT))
    }

    pub fn set_workload(&self, workload: Workload) -> Result<()> {
        workload.validate()?;
        *self.workload.write() = Arc::new(workload);
        Ok(())
    }

    /// Makes calls on `thread_count` threads until `control` returns, and completes the history.
    pub fn run(&self, thread_count: usize, control: impl FnOnce() -> Result<()>) -> Result<()> {
        let have_callers_ended = AtomicBool::new(false);
        let (completion_clocks, clocks) = (open_completion_clocks(), RwLock::new(Vec::new()));
        let run_caller = |index| {
            let clock = Arc::new(OverrunClock::for_current_thread(completion_clocks.clone()));
            clocks.write().push(clock.clone());
            Caller::new(self, index, clock).run()
        };
        let sample_calls = || clocks.read().iter().for_each(|clock| clock.take_sample(read_time));
        thread::scope(|scope| {
            scope.spawn(|| {
                monitor_scheduling(&self.history, sample_calls, || have_callers_ended.load(Ordering::Relaxed))
            });
            let flusher = scope.spawn(|| {
                while !self.is_stopping.load(Ordering::Relaxed) {
                    thread::sleep(FLUSH_INTERVAL);
                    self.history.flush()?;
                }
                Ok(())
            });
            let spawn_caller = |index| {
                let builder = thread::Builder::new().name(CALLER_THREAD_NAME.to_owned());
                builder.spawn_scoped(scope, move || run_caller(index)).expect("a thread starts")
            };
            let callers: Vec<_> = (0..thread_count).map(spawn_caller).collect();
            let result = control();
            self.is_stopping.store(true, Ordering::Relaxed);
            let results: Vec<_> = callers.into_iter().chain([flusher]).map(|thread| thread.join()).collect();
            have_callers_ended.store(true, Ordering::Relaxed);
            results.into_iter().try_for_each(|result| result.expect("a load thread panicked")).and(result)
        })?;
        self.history.finish()
    }
}

/// The start of a call.
struct CallStart {
    operation: Operation,
    first_position: usize,
    options: CallOptions,
    run_queue_delay: Micros,
    time: Micros,
}

/// One thread's calls.
struct Caller<'a> {
    load: &'a Load,
    workload: Arc<Workload>,
    random: StdRng,
    clock: Arc<OverrunClock>,
    quarantine: VecDeque<Vec<u8>>,
    scratch: Vec<u8>,
}

impl<'a> Caller<'a> {
    fn new(load: &'a Load, index: usize, clock: Arc<OverrunClock>) -> Self {
        Self {
            load,
            workload: load.workload.read().clone(),
            random: StdRng::seed_from_u64(u64::from(load.history.process_id()) << 32 | index as u64),
            clock,
            quarantine: vec![Vec::new(); QUARANTINE_LENGTH].into(),
            scratch: Vec::new(),
        }
    }

    fn run(mut self) -> Result<()> {
        while !self.load.is_stopping.load(Ordering::Relaxed) {
            self.workload = self.load.workload.read().clone();
            if self.workload.request_rate <= 0.0 {
                thread::sleep(IDLE_INTERVAL);
                continue;
            }
            let gap =
                Duration::from_secs_f64(self.random.random_range(0.5..1.5) / self.workload.request_rate);
            let next_start = Instant::now() + gap;
            self.make_request()?;
            thread::sleep(next_start.saturating_duration_since(Instant::now()));
        }
        (0..QUARANTINE_LENGTH).for_each(|_| _ = self.take_buffer(0));
        Ok(())
    }

    fn make_request(&mut self) -> Result<()> {
        let prompt = self.workload.draw_prompt(&mut self.random)?;
        let client = self.load.clients.choose(&mut self.random).expect("a load has a client");
        if self.workload.write_ahead.is_some() {
            return self.store(client, &prompt, 0);
        }
        if self.random.random_bool(0.1) {
            let start = self.start_call(Operation::Lookup, 0, false);
            let outcome = client.lookup(&prompt.keys, start.options);
            self.record_call(&start, self.finish_call(&start), &prompt, &outcome, |_, _| {
                Content::Unspecified
            })?;
        }
        let prefix_blocks = self.restore(client, &prompt)?;
        if prefix_blocks < prompt.keys.len() { self.store(client, &prompt, prefix_blocks) } else { Ok(()) }
    }

    fn restore(&mut self, client: &Client, prompt: &Prompt) -> Result<usize> {
        let block_bytes = prompt.get_block_bytes();
        let mut buffer = self.take_buffer(prompt.keys.len() * block_bytes);
        let split = self.random.random_range(0..=buffer.len());
        let cancel_delay = self.draw_cancel_delay();
        let start = self.start_call(Operation::Restore, 0, cancel_delay.is_some());
        let outcome = if let Some(delay) = cancel_delay {
            cancel_call(
                client.submit_restore(&prompt.keys, std::mem::take(&mut buffer), start.options)?,
                delay,
                &mut buffer,
            )
        } else if split % 2 == 0 {
            client.restore(&prompt.keys, &mut buffer, start.options)?
        } else {
            let (head, tail) = buffer.split_at_mut(split);
            client.restore_scattered(&prompt.keys, &mut [head, tail], start.options)?
        };
        let end = self.finish_call(&start);
        let mut scratch = std::mem::take(&mut self.scratch);
        self.record_call(&start, end, prompt, &outcome, |index, status| {
            let block = &buffer[index * block_bytes..][..block_bytes];
            match status {
                Status::Hit => prompt.classify_hit(index, block, &mut scratch),
                _ => prompt.classify_non_hit(block),
            }
        })?;
        self.scratch = scratch;
        self.return_buffer(buffer);
        let hit_count = outcome.blocks.iter().take_while(|block| block.status.as_str() == "hit").count();
        ensure!(outcome.prefix_blocks == hit_count, "prefix_blocks disagrees with the statuses: {outcome:?}");
        Ok(hit_count)
    }

    fn store(&mut self, client: &Arc<Client>, prompt: &Prompt, first_position: usize) -> Result<()> {
        let keys = prompt.keys.slice(first_position..);
        let sequence = self.load.attempt_count.fetch_add(1, Ordering::Relaxed);
        let attempt = AttemptId { process_id: self.load.history.process_id(), sequence };
        let mut buffer = self.take_buffer(keys.len() * prompt.get_block_bytes());
        prompt.fill_blocks(attempt, first_position, &mut buffer);
        let blocks = keys.keys().iter().zip(buffer.chunks(prompt.get_block_bytes()));
        let checksums = blocks.map(|(key, block)| Checksum::compute(key, block).0).collect();
        self.load.history.append(&Record::Checksums {
            time: read_time(),
            attempt,
            first_position: first_position as u8,
            checksums,
        });
        let split = self.random.random_range(0..=buffer.len());
        let cancel_delay = self.draw_cancel_delay();
        let mut start = self.start_call(Operation::Store, first_position, cancel_delay.is_some());
        let outcome = if self.workload.holds_stores {
            self.store_stream(client, &keys, &buffer, &mut start)?
        } else if let Some(delay) = cancel_delay {
            cancel_call(
                client.submit_store(&keys, std::mem::take(&mut buffer), start.options)?,
                delay,
                &mut buffer,
            )
        } else if split % 2 == 0 {
            client.store(&keys, &buffer, start.options)?
        } else {
            client.store_scattered(&keys, &[&buffer[..split], &buffer[split..]], start.options)?
        };
        let end = self.finish_call(&start);
        self.return_buffer(buffer);
        self.record_call(&start, end, prompt, &outcome, |_, _| Content::Attempt(attempt))
    }

    /// Stores `blocks` once the workload has changed, and adds that wait to the timeout of `start`.
    fn store_stream(
        &self,
        client: &Arc<Client>,
        keys: &KeyChain,
        blocks: &[u8],
        start: &mut CallStart,
    ) -> Result<Outcome> {
        let ring = SlotRing::new(client.clone(), Direction::Store, vec![Vec::new()], blocks.len());
        ring.submit(keys, start.options.timeout)?;
        while Arc::ptr_eq(&self.workload, &self.load.workload.read())
            && !self.load.is_stopping.load(Ordering::Relaxed)
        {
            thread::sleep(IDLE_INTERVAL);
        }
        let Some(Event::Batch(mut batch)) = ring.receive(START_TIMEOUT).pop() else {
            bail!("the stream has no batch")
        };
        batch.buffer_mut().copy_from_slice(blocks);
        ring.release([batch]);
        start.options.timeout += Duration::from_micros(read_time() - start.time);
        self.clock.start_call(start.time + to_micros(start.options.timeout), true);
        let Some(Event::End(_, outcome)) = ring.receive(START_TIMEOUT).pop() else {
            bail!("the stream did not end")
        };
        Ok(outcome)
    }

    /// Returns `None` for a blocking call. A fifth of the uncancelled calls are submitted.
    fn draw_cancel_delay(&mut self) -> Option<Duration> {
        if self.random.random_bool(self.workload.cancel_share) {
            Some(self.workload.max_cancel_delay.mul_f64(self.random.random::<f64>().powi(2)))
        } else {
            self.random.random_bool(0.2).then_some(Duration::MAX)
        }
    }

    /// Returns the buffer that has been idle longest, after checking that nothing wrote to it.
    fn take_buffer(&mut self, byte_count: usize) -> Vec<u8> {
        let mut buffer = self.quarantine.pop_front().unwrap_or_default();
        if !is_sentinel(&buffer) {
            self.load.history.append(&Record::LateBufferAccess { time: read_time(), is_write: true });
        }
        buffer.resize(byte_count, SENTINEL);
        buffer
    }

    fn return_buffer(&mut self, mut buffer: Vec<u8>) {
        buffer.fill(SENTINEL);
        self.quarantine.push_back(buffer);
    }

    fn start_call(&mut self, operation: Operation, first_position: usize, is_awaited: bool) -> CallStart {
        let allow_holes = operation != Operation::Store && self.random.random_bool(0.25);
        let options = CallOptions { timeout: self.workload.timeout, allow_holes };
        self.clock.start_call(read_time() + to_micros(options.timeout), is_awaited);
        CallStart {
            operation,
            first_position,
            options,
            run_queue_delay: self.clock.read_caller_delay(),
            time: read_time(),
        }
    }

    /// Returns the call's span and its thread's time without a core.
    fn finish_call(&self, start: &CallStart) -> (Span, Micros) {
        let span = Span::until_now(start.time);
        if let Some(delay) = self.clock.finish_call(span.end) {
            self.load.history.append(&Record::Overrun { span, delay });
        }
        (span, self.clock.read_caller_delay().saturating_sub(start.run_queue_delay))
    }

    fn record_call(
        &self,
        start: &CallStart,
        (span, run_queue_delay): (Span, Micros),
        prompt: &Prompt,
        outcome: &Outcome,
        mut classify_block: impl FnMut(usize, Status) -> Content,
    ) -> Result<()> {
        let history = &self.load.history;
        let expected_count = prompt.keys.len() - start.first_position;
        ensure!(outcome.blocks.len() == expected_count, "expected {expected_count} blocks: {outcome:?}");
        let mut runs: Vec<Run> = Vec::new();
        let mut index = 0;
        let groups = outcome.blocks.chunk_by(|left, right| {
            (left.status, left.reason, &left.member, left.source)
                == (right.status, right.reason, &right.member, right.source)
        });
        for blocks in groups {
            let status: Result<_, serde::de::value::Error> =
                Status::deserialize(blocks[0].status.as_str().into_deserializer());
            let (status, member) = (status?, blocks[0].member.as_deref());
            let reason = history.intern_text(blocks[0].reason.as_str());
            let node = history.intern_text(member.map_or("", |member| &member.name));
            let epoch =
                history.intern_text(&member.map(|member| member.epoch.to_string()).unwrap_or_default());
            let is_cached = blocks[0].source == Some(BlockSource::HostCache);
            for offset in 0..blocks.len() {
                let content = classify_block(index + offset, status);
                match runs.last_mut() {
                    Some(run) if offset > 0 && run.content == content => run.block_count += 1,
                    _ => runs.push(Run { block_count: 1, status, reason, node, epoch, is_cached, content }),
                }
            }
            index += blocks.len();
        }
        let namespace = prompt.keys.identity().namespace();
        let rights = if start.operation == Operation::Store { Rights::ReadWrite } else { Rights::Read };
        let permitted_tenants = self.load.claims.tenants.as_ref();
        let is_tenant_permitted =
            permitted_tenants.is_none_or(|names| names.contains(&namespace.tenant.to_string()));
        history.append(&Record::Call(Call {
            operation: start.operation,
            span,
            timeout: to_micros(start.options.timeout),
            run_queue_delay,
            tenant: history.intern_text(&namespace.tenant),
            model_version: history.intern_text(&namespace.model_version),
            is_authorized: is_tenant_permitted && self.load.claims.rights >= rights,
            digest: prompt.get_digest(),
            first_position: start.first_position as u8,
            runs,
        }));
        Ok(())
    }
}

/// Cancels `pending` unless it ends within `delay`, and moves its buffer back to `buffer`.
fn cancel_call(pending: Pending<Vec<u8>>, delay: Duration, buffer: &mut Vec<u8>) -> Outcome {
    // A thread that blocks on the call would enforce the deadline itself; an awaiting task does not.
    let (sender, receiver) = mpsc::channel();
    pending.call().on_done(move || _ = sender.send(()));
    if receiver.recv_timeout(delay).is_err() {
        pending.call().cancel();
    }
    let outcome;
    (outcome, *buffer) = pending.finish();
    outcome
}
