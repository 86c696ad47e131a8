//! Mooncake Store through its Python API.
//!
//! Python processes map the replay's buffer pool and take one call at a time from a shared queue,
//! so scheduling and verification are the same code as for every other system.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::Context;
use crossbeam_channel::Sender;
use kvfence_core::keys::KeyChain;
use kvfence_replay::{
    Backend, BlockBuffer, BlockResult, BufferPool, CacheClient, CallFuture, CallLimits, CallResult, Operation,
};
use serde_json::json;
use tokio::sync::oneshot;

use super::{COMMITTED, HIT, MISS, REFUSED, get_expired_result, get_failure_result};
use crate::worker::{WorkerProcess, create_bound_command};

const WORKER_SOURCE: &str = include_str!("../../python/mooncake_worker.py");
const OBJECT_NOT_FOUND: i64 = -704;

/// Returns the command of a Mooncake process with the tuned TCP settings. Its `arguments` are
/// described in `python/mooncake_worker.py`.
pub fn create_mooncake_command(python: &Path, arguments: &[&str]) -> Command {
    let mut command = create_bound_command(python);
    command.args(["-c", WORKER_SOURCE]).args(arguments).envs([
        ("MC_TCP_BIND_ADDRESS", "127.0.0.1"),
        ("MC_STORE_MEMCPY", "0"),
        ("MC_NUM_TCP_IO_THREADS", "8"),
        ("MC_TCP_SLICE_SIZE", "2097152"),
        ("MC_LOG_LEVEL", "ERROR"),
    ]);
    command
}

/// A pool of Mooncake client processes.
pub struct MooncakeBackend {
    /// The ids of the client processes.
    pub pids: Vec<u32>,
    queue: Sender<Call>,
}

struct Call {
    operation: Operation,
    keys: KeyChain,
    buffers: Vec<BlockBuffer>,
    deadline: Instant,
    completion: oneshot::Sender<CallResult>,
}

impl MooncakeBackend {
    /// Starts `process_count` clients of the master at `master_address` that transfer into `pool`.
    pub fn start(
        python: &Path,
        master_address: &str,
        pool: &BufferPool,
        process_count: usize,
    ) -> anyhow::Result<Self> {
        let pool_path = pool.get_shared_path().context("Mooncake needs a shared buffer pool")?;
        let arguments = ["client", master_address, &pool_path.to_string_lossy()];
        let spawn_worker = |_| WorkerProcess::spawn(create_mooncake_command(python, &arguments));
        let workers: Vec<WorkerProcess> = (0..process_count).map(spawn_worker).collect::<Result<_, _>>()?;
        let pids = workers.iter().map(WorkerProcess::pid).collect();
        let (queue, receiver) = crossbeam_channel::unbounded::<Call>();
        for mut worker in workers {
            worker.receive::<String>()?;
            let receiver = receiver.clone();
            thread::spawn(move || {
                for call in receiver {
                    let blocks = call.execute(&mut worker);
                    _ = call.completion.send(CallResult { blocks, buffers: call.buffers });
                }
            });
        }
        Ok(Self { pids, queue })
    }
}

impl Call {
    /// Mooncake's calls have no timeout, so the deadline applies only while a call is queued.
    fn execute(&self, worker: &mut WorkerProcess) -> Vec<BlockResult> {
        if self.keys.is_empty() || Instant::now() >= self.deadline {
            return vec![get_expired_result(self.operation); self.keys.len()];
        }
        let block_bytes = self.keys.identity().block_bytes();
        let message = json!({
            "is_store": self.operation == Operation::Store,
            "keys": self.keys.keys().iter().map(ToString::to_string).collect::<Vec<_>>(),
            "offsets": self.buffers.iter().map(BlockBuffer::offset).collect::<Vec<_>>(),
            "block_bytes": block_bytes,
        });
        let Ok(codes) = worker.send(&message).and_then(|()| worker.receive::<Vec<i64>>()) else {
            return vec![get_failure_result(self.operation); self.keys.len()];
        };
        let convert_code = |code| match (self.operation, code) {
            (Operation::Restore, _) if code == block_bytes as i64 => HIT,
            (Operation::Restore, OBJECT_NOT_FOUND) => MISS,
            (Operation::Restore, _) => BlockResult { status: "unavailable", reason: "server_error" },
            (Operation::Store, 0) => COMMITTED,
            (Operation::Store, _) => REFUSED,
        };
        codes.into_iter().map(convert_code).collect()
    }
}

impl Backend for MooncakeBackend {
    fn create_clients(self: Arc<Self>, client_count: usize) -> anyhow::Result<Vec<Arc<dyn CacheClient>>> {
        Ok(vec![self; client_count])
    }
}

impl CacheClient for MooncakeBackend {
    fn call(
        &self,
        operation: Operation,
        keys: KeyChain,
        buffers: Vec<BlockBuffer>,
        limits: CallLimits,
    ) -> CallFuture<'_> {
        let (completion, result) = oneshot::channel();
        let call = Call { operation, keys, buffers, deadline: limits.compute_deadline(), completion };
        self.queue.send(call).expect("the worker threads outlive their queue");
        Box::pin(async { result.await.expect("a worker thread answers every call") })
    }
}
