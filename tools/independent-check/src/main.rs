//! One client process of the independent check. Its argument is the JSON configuration that `plan.py` builds.

mod calls;
mod payload;

use std::collections::VecDeque;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Mutex;
use std::thread::{sleep, spawn};
use std::time::Duration;

use anyhow::Context;
use kvfence_client::Operation::{Lookup, Restore, Store};
use kvfence_client::{Client, ClientConfig, Identity};
use rand::{random, random_bool, random_range};
use serde::Deserialize;

use calls::{Ending, Recorder, Request, get_time};
use payload::{Chain, compute_hash};

#[derive(Deserialize)]
struct Configuration {
    seeds: Vec<String>,
    output: PathBuf,
    first_attempt: u64,
    host_cache_bytes: u64,
    host_cache_directory: PathBuf,
    /// Tenant, model version, layout and block size.
    identities: Vec<(String, String, String, usize)>,
    /// The token's name, the token, and a stall timeout in seconds other than the default.
    clients: Vec<(String, String, Option<f64>)>,
    workloads: Vec<Workload>,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Pattern {
    /// Restores a prompt with a Zipf popularity and a new tail, or an earlier chain, and stores the rest.
    Serve,
    /// Stores the prompts in turn.
    Prefill,
    /// Like `Serve`, but all processes ask for the same prompt at the same time.
    Hot,
    /// Cuts a store short by its timeout or a cancellation, and then reads its keys.
    Abort,
    /// Stores new blocks at the same time as all other processes.
    Burst,
    /// Kills the process during a store that begins with a burst.
    Crash,
    /// Reads the keys of an earlier `Crash`.
    ReadCrashed,
}

#[derive(Deserialize)]
struct Workload {
    name: String,
    pattern: Pattern,
    clients: Vec<usize>,
    identity: u8,
    start: f64,
    end: f64,
    /// The mean seconds between requests.
    interval: f64,
    prompts: std::ops::Range<u32>,
    prompt_blocks: std::ops::Range<usize>,
    tail_blocks: usize,
    timeout: f64,
}

impl Workload {
    fn create_chain(&self, prompt: u32) -> Chain {
        let prompt_blocks =
            self.prompt_blocks.start + compute_hash(prompt) as usize % self.prompt_blocks.len();
        let block_count = prompt_blocks + self.tail_blocks;
        Chain { identity: self.identity, prompt, prompt_blocks, tail: random(), block_count }
    }
}

fn run_request(recorder: &'static Recorder, pattern: Pattern, request: Request) {
    let delay = Duration::from_secs_f64(1e-4 * 200f64.powf(random()));
    let interrupted = if random() {
        Request { timeout: delay.as_secs_f64(), ..request }
    } else {
        Request { ending: Ending::CancelAfter(delay), ..request }
    };
    let read_all_blocks = || {
        for operation in [Restore, Lookup] {
            recorder.record_call(operation, Request { allow_holes: true, ..request }, 0);
        }
    };
    match pattern {
        Pattern::Serve | Pattern::Hot => {
            if random_bool(0.05) {
                recorder.record_call(Restore, Request { workload: "interrupted", ..interrupted }, 0);
            } else if random_bool(0.1) {
                recorder.record_call(Lookup, request, 0);
            }
            let prefix = recorder.record_call(Restore, request, 0);
            if prefix < request.chain.block_count {
                recorder.record_call(Store, request, prefix);
            }
        }
        Pattern::Prefill | Pattern::Burst => _ = recorder.record_call(Store, request, 0),
        Pattern::Abort => {
            recorder.record_call(Store, interrupted, 0);
            read_all_blocks();
            sleep(Duration::from_secs(6));
            read_all_blocks();
        }
        Pattern::Crash => {
            recorder.record_call(Store, Request { ending: Ending::KillAfter(delay * 5), ..request }, 0);
        }
        Pattern::ReadCrashed => read_all_blocks(),
    }
}

/// Starts each request on its own thread, so that a slow one delays no other.
fn run_workload(
    recorder: &'static Recorder,
    clients: &'static [(String, Client)],
    workload: &'static Workload,
) {
    let Workload { pattern, interval, ref prompts, .. } = *workload;
    let mut history = VecDeque::new();
    let mut time = workload.start.max(get_time());
    for request_index in 0.. {
        time = match pattern {
            Pattern::Serve | Pattern::Abort => time - interval * (1.0 - random::<f64>()).ln(),
            Pattern::Prefill => time + interval,
            _ => ((time / interval).round() + 1.0) * interval,
        };
        if time >= workload.end || (pattern == Pattern::Prefill && request_index == prompts.len()) {
            return;
        }
        let slot = (time / interval).round() as u64;
        let mut chain = workload.create_chain(match pattern {
            Pattern::Serve => (f64::from(prompts.end + 1).powf(random()) as u32).saturating_sub(1),
            Pattern::Prefill => prompts.start + request_index as u32,
            Pattern::Hot => prompts.start + (time / 90.0) as u32 % prompts.len() as u32,
            Pattern::Abort | Pattern::Burst => random(),
            Pattern::Crash => slot as u32,
            Pattern::ReadCrashed => slot as u32 - random_range(0..5),
        });
        let mut name = workload.name.as_str();
        if pattern == Pattern::Serve && workload.tail_blocks > 0 {
            if !history.is_empty() && random_bool(0.15) {
                (chain, name) = (history[random_range(0..history.len())], "revisit");
            } else {
                history.truncate(1200);
                history.push_front(chain);
            }
        }
        let wait = time - get_time();
        // The requests of a stopped process are dropped, as those of a stopped engine go elsewhere.
        if wait < -1.0 {
            continue;
        }
        sleep(Duration::from_secs_f64(wait.max(0.0)));
        let (token, client) = &clients[workload.clients[random_range(0..workload.clients.len())]];
        let ending = if random() { Ending::Wait } else { Ending::Callback };
        let timeout = workload.timeout;
        let request = Request { client, token, workload: name, chain, timeout, allow_holes: false, ending };
        spawn(move || run_request(recorder, pattern, request));
    }
}

fn main() -> anyhow::Result<()> {
    // A panic on any thread, also of the client, must show as an exit.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort()
    }));
    let path = std::env::args().nth(1).context("usage: independent-recorder CONFIGURATION_FILE")?;
    let configuration: Configuration = serde_json::from_slice(&std::fs::read(path)?)?;
    let mut identities = Vec::new();
    for (tenant, version, layout, block_bytes) in &configuration.identities {
        identities.push(Identity::builder(tenant, version, layout).block_bytes(*block_bytes).build()?);
    }
    let mut clients = Vec::new();
    for (name, token, stall_timeout) in configuration.clients {
        let mut config = ClientConfig::new(&configuration.seeds);
        config.token = Some(token.parse()?);
        config.host_cache_bytes = Some(configuration.host_cache_bytes);
        config.host_cache_directory = Some(configuration.host_cache_directory.clone());
        config.stall_timeout = stall_timeout.map_or(config.stall_timeout, Duration::from_secs_f64);
        clients.push((name, Client::new(config)?));
    }
    let output = Mutex::new(File::create(&configuration.output)?);
    let recorder = Recorder { identities, output, next_attempt: configuration.first_attempt.into() };
    let (recorder, clients) = (&*Box::leak(Box::new(recorder)), &*clients.leak());
    for workload in &*configuration.workloads.leak() {
        spawn(move || run_workload(recorder, clients, workload));
    }
    loop {
        std::thread::park();
    }
}
