//! Makes one call, and appends what it sent and got back to the record.

use std::fs::File;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use kvfence_client::{CallOptions, Client, Identity, Operation, Outcome, Pending, Status};
use rustix::process::{Signal, getpid, kill_process};
use serde_json::{Value, json};

use crate::payload::{Chain, find_identities};

const INITIAL_BYTE: u8 = 0xee;
const SENTINEL_BYTE: u8 = 0xa5;

pub fn get_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_secs_f64()
}

/// Returns the seconds for which this thread has waited for a core.
fn read_run_delay() -> f64 {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    text.split(' ').nth(1).and_then(|field| field.parse().ok()).unwrap_or(0.0) / 1e9
}

/// How the caller ends a call.
#[derive(Clone, Copy, Debug)]
pub enum Ending {
    Wait,
    Callback,
    CancelAfter(Duration),
    KillAfter(Duration),
}

#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub client: &'a Client,
    pub token: &'a str,
    pub workload: &'a str,
    pub chain: Chain,
    pub timeout: f64,
    pub allow_holes: bool,
    pub ending: Ending,
}

pub struct Recorder {
    pub identities: Vec<Identity>,
    pub output: Mutex<File>,
    pub next_attempt: AtomicU64,
}

impl Recorder {
    /// Writes without a buffer, so that the record survives a kill.
    fn append_record(&self, record: Value) {
        let line = format!("{record}\n");
        self.output.lock().unwrap().write_all(line.as_bytes()).expect("the record is writable");
    }

    fn finish_call<B>(&self, pending: Pending<B>, ending: Ending, attempt: u64) -> (Outcome, B) {
        match ending {
            Ending::Wait => {}
            Ending::Callback => {
                let (sender, receiver) = mpsc::channel::<()>();
                pending.call().on_done(move || drop(sender));
                _ = receiver.recv();
            }
            Ending::CancelAfter(delay) => {
                pending.call().wait_timeout(delay);
                pending.call().cancel();
            }
            Ending::KillAfter(delay) => {
                if pending.call().wait_timeout(delay).is_none() {
                    self.append_record(json!({"kind": "crash", "attempt": attempt, "time": get_time()}));
                    kill_process(getpid(), Signal::KILL).expect("a process can signal itself");
                }
            }
        }
        pending.finish()
    }

    /// Runs `operation` on the blocks from `first` on, and returns the length of the prefix.
    pub fn record_call(&'static self, operation: Operation, request: Request, first: usize) -> usize {
        let Request { client, chain, ending, .. } = request;
        let identity = &self.identities[usize::from(chain.identity)];
        let keys = identity.derive_keys(&chain.generate_tokens()).unwrap().slice(first..);
        let block_bytes = identity.block_bytes();
        let byte_count = if operation == Operation::Lookup { 0 } else { keys.len() * block_bytes };
        let mut buffer = vec![INITIAL_BYTE; byte_count];
        let attempt = self.next_attempt.fetch_add(1, Ordering::Relaxed);
        let mut record = json!({
            "kind": "intent", "attempt": attempt, "identity": chain.identity, "prompt": chain.prompt, "first": first,
            "prompt_blocks": chain.prompt_blocks, "block_count": keys.len(), "start": get_time(),
        });
        if operation == Operation::Store {
            let start_ms = (get_time() * 1e3) as u64;
            for (index, block) in buffer.chunks_exact_mut(block_bytes).enumerate() {
                chain.fill_block(first + index, attempt, start_ms, block);
            }
            self.append_record(record.clone());
        }

        let timeout = Duration::from_secs_f64(request.timeout);
        let mut options = CallOptions::from(timeout);
        options.allow_holes = request.allow_holes;
        let (run_delay, start, instant) = (read_run_delay(), get_time(), Instant::now());
        let (outcome, mut buffer) = match operation {
            Operation::Store => {
                self.finish_call(client.submit_store(&keys, buffer, options).unwrap(), ending, attempt)
            }
            Operation::Restore => {
                self.finish_call(client.submit_restore(&keys, buffer, options).unwrap(), ending, attempt)
            }
            _ => (self.finish_call(client.submit_lookup(&keys, options), ending, attempt).0, buffer),
        };
        let duration = instant.elapsed().as_secs_f64();
        let run_delay = read_run_delay() - run_delay;
        let restored = if operation == Operation::Restore { buffer.clone() } else { Vec::new() };
        buffer.fill(SENTINEL_BYTE);

        // Equal neighbors form a span. The attempt of a restored hit is null if its bytes are wrong.
        let blocks = Vec::from_iter(outcome.blocks.iter().enumerate().map(|(index, block)| {
            let bytes = restored.chunks_exact(block_bytes).nth(index).filter(|_| block.status == Status::Hit);
            let member = block.member.as_ref().filter(|_| block.status != Status::Skipped);
            (
                block.status.as_str(),
                block.reason.as_str(),
                member.map(|member| format!("{}/{}", member.name, member.epoch)),
                block.source.map(|source| source.as_str()),
                bytes.and_then(|bytes| chain.verify_block(first + index, bytes)),
            )
        }));
        let spans = Vec::from_iter(blocks.chunk_by(PartialEq::eq).map(|span| (span.len(), &span[0])));
        let Value::Object(result) = json!({
            "kind": operation.as_str(), "token": request.token, "workload": request.workload, "start": start,
            "duration": duration, "timeout": request.timeout, "run_delay": run_delay, "ending": format!("{ending:?}"),
            "prefix": outcome.prefix_blocks, "spans": spans, "found_identities": find_identities(&restored, INITIAL_BYTE),
        }) else {
            unreachable!("the literal is an object")
        };
        record.as_object_mut().unwrap().extend(result);
        self.append_record(record);
        std::thread::spawn(move || {
            sleep(Duration::from_secs(1));
            if buffer.iter().any(|byte| *byte != SENTINEL_BYTE) {
                self.append_record(json!({"kind": "touched_buffer", "attempt": attempt, "start": start}));
            }
        });
        outcome.prefix_blocks
    }
}
