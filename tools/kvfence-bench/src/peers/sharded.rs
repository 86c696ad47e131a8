//! A client for memcached or RESP servers that shards blocks by key.
//!
//! Each server has one queue and several connections with a thread each, so one restore uses all
//! of them. The client instances of a process share these connections, which favors the peer.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Instant;

use anyhow::Context;
use crossbeam_channel::{Receiver, Sender};
use kvfence_core::keys::KeyChain;
use kvfence_replay::cpu::count_cores;
use kvfence_replay::{
    Backend, BlockBuffer, BlockResult, CacheClient, CallFuture, CallLimits, CallResult, Operation,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::protocol::{CONNECT_TIMEOUT, PeerConnection, Protocol, resolve_address};
use super::{COMMITTED, HIT, MISS, REFUSED, SKIPPED, get_expired_result, get_failure_result};

/// Blocks of one call and server are pipelined on one connection up to this size.
const BATCH_BYTES: usize = 2 << 20;

/// The connections of this process to all servers of a peer.
pub struct ShardedBackend {
    queues: Vec<Sender<Batch>>,
}

/// The state of a call. It completes when its last batch is dropped.
struct Call {
    operation: Operation,
    keys: KeyChain,
    deadline: Instant,
    /// The lowest index that a restore failed to fetch.
    first_hole: AtomicUsize,
    blocks: Vec<Mutex<(BlockResult, BlockBuffer)>>,
    completion: Option<oneshot::Sender<CallResult>>,
}

struct Batch {
    call: Arc<Call>,
    indexes: Vec<usize>,
}

impl ShardedBackend {
    /// Opens `connections_per_server` connections to each of `addresses`. The default gives about
    /// one connection for each core.
    pub fn connect(
        protocol: Protocol,
        addresses: &[String],
        connections_per_server: Option<usize>,
    ) -> anyhow::Result<Self> {
        let connection_count = connections_per_server.unwrap_or((count_cores() / addresses.len()).max(2));
        let queues = addresses.iter().map(|name| {
            let address = resolve_address(name)?;
            // The replay's buffer pool bounds this queue.
            let (sender, receiver) = crossbeam_channel::unbounded();
            for _ in 0..connection_count {
                let connection = PeerConnection::connect(protocol, &address, CONNECT_TIMEOUT)
                    .with_context(|| format!("cannot connect to {name}"))?;
                let receiver = receiver.clone();
                thread::Builder::new()
                    .name("peer-client".into())
                    .spawn(move || serve_queue(&receiver, protocol, &address, Some(connection)))?;
            }
            Ok(sender)
        });
        Ok(Self { queues: queues.collect::<anyhow::Result<_>>()? })
    }
}

impl Backend for ShardedBackend {
    fn create_clients(self: Arc<Self>, client_count: usize) -> anyhow::Result<Vec<Arc<dyn CacheClient>>> {
        Ok(vec![self; client_count])
    }
}

impl CacheClient for ShardedBackend {
    fn call(
        &self,
        operation: Operation,
        keys: KeyChain,
        buffers: Vec<BlockBuffer>,
        limits: CallLimits,
    ) -> CallFuture<'_> {
        let (completion, result) = oneshot::channel();
        let batch_blocks = (BATCH_BYTES / keys.identity().block_bytes()).max(1);
        let call = Arc::new(Call {
            operation,
            keys,
            deadline: limits.compute_deadline(),
            first_hole: AtomicUsize::new(usize::MAX),
            blocks: buffers.into_iter().map(|buffer| Mutex::new((SKIPPED, buffer))).collect(),
            completion: Some(completion),
        });
        let mut shards = vec![Vec::new(); self.queues.len()];
        for (index, key) in call.keys.keys().iter().enumerate() {
            shards[key.to_short_hash() as usize % self.queues.len()].push(index);
        }
        for (queue, shard) in self.queues.iter().zip(shards) {
            for indexes in shard.chunks(batch_blocks) {
                let batch = Batch { call: call.clone(), indexes: indexes.to_vec() };
                queue.send(batch).expect("the connection threads outlive their queue");
            }
        }
        Box::pin(async { result.await.expect("dropping the call sends its result") })
    }
}

impl Call {
    fn set_result(&self, index: usize, result: BlockResult) {
        self.blocks[index].lock().0 = result;
        if self.operation == Operation::Restore && result != HIT {
            self.first_hole.fetch_min(index, Ordering::Relaxed);
        }
    }

    /// Transfers the blocks at `indexes` and removes each from the slice once it has a result.
    fn transfer_blocks(&self, connection: &mut PeerConnection, indexes: &mut &[usize]) -> io::Result<()> {
        let keys = self.keys.keys();
        match self.operation {
            Operation::Restore => connection.send_gets(indexes.iter().map(|&index| &keys[index]))?,
            Operation::Store => {
                for &index in *indexes {
                    connection.send_set(&keys[index], self.blocks[index].lock().1.as_slice())?;
                }
            }
        }
        while let [index, remaining @ ..] = *indexes {
            let result = if self.operation == Operation::Store {
                if connection.receive_acknowledgement()? { COMMITTED } else { REFUSED }
            } else {
                let buffer = &mut self.blocks[*index].lock().1;
                if connection.receive_value(&keys[*index], buffer.as_mut_slice())? { HIT } else { MISS }
            };
            self.set_result(*index, result);
            *indexes = remaining;
        }
        Ok(())
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let (blocks, buffers) = self.blocks.drain(..).map(Mutex::into_inner).unzip();
        if let Some(completion) = self.completion.take() {
            _ = completion.send(CallResult { blocks, buffers });
        }
    }
}

/// Transfers batches until the backend is dropped. A failed connection is replaced at the next batch.
fn serve_queue(
    queue: &Receiver<Batch>,
    protocol: Protocol,
    address: &SocketAddr,
    mut idle: Option<PeerConnection>,
) {
    for Batch { call, indexes } in queue {
        let first_hole = call.first_hole.load(Ordering::Relaxed);
        let mut indexes = &indexes[..indexes.partition_point(|&index| index < first_hole)];
        let timeout = call.deadline.saturating_duration_since(Instant::now());
        if !indexes.is_empty() && !timeout.is_zero() {
            let connection =
                idle.take().map_or_else(|| PeerConnection::connect(protocol, address, timeout), Ok);
            let outcome = connection.and_then(|mut connection| {
                connection.set_timeout(timeout)?;
                call.transfer_blocks(&mut connection, &mut indexes).map(|()| connection)
            });
            idle = outcome.ok();
        }
        let get_result = if Instant::now() < call.deadline { get_failure_result } else { get_expired_result };
        indexes.iter().for_each(|&index| call.set_result(index, get_result(call.operation)));
    }
}
