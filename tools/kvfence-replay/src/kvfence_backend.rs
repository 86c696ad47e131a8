//! Drives the kvfence client.

#![allow(unsafe_code)]

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use kvfence_client::admin::fetch_ring;
use kvfence_client::{
    BlockOutcome, BlockSource, Client, ClientConfig, Destination, KeyChain, Runtime, Segment, Source,
};

use crate::backend::{Backend, BlockResult, CacheClient, CallFuture, CallLimits, CallResult, Operation};
use crate::buffers::BlockBuffer;

const READY_TIMEOUT: Duration = Duration::from_secs(3);
/// Seeds that are silent, and do not refuse, may be busy with thousands of starting clients.
const SILENT_SEED_TIMEOUT: Duration = Duration::from_secs(30);

/// Creates kvfence clients that have their own connections and ring, and share I/O threads.
pub struct KvfenceBackend {
    config: ClientConfig,
    runtime: Runtime,
    shared_client: Option<Arc<Client>>,
}

impl KvfenceBackend {
    /// Starts `thread_count` I/O threads, or the client's default number.
    pub fn new(config: ClientConfig, thread_count: Option<usize>) -> anyhow::Result<Self> {
        Ok(Self { config, runtime: Runtime::new(thread_count)?, shared_client: None })
    }

    /// Makes all clients one instance with one connection pool, which is how the peers are driven.
    pub fn share_one_client(&mut self) {
        self.shared_client = Some(Arc::new(Client::with_runtime(self.config.clone(), &self.runtime)));
    }

    /// Fails with the cause if `client`, which has `config`, gets no ring.
    pub fn wait_for_ring(client: &Client, config: &ClientConfig) -> anyhow::Result<()> {
        if !client.wait_until_ready(READY_TIMEOUT) {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let ring = runtime.block_on(fetch_ring(config, SILENT_SEED_TIMEOUT));
            ring.with_context(|| format!("no ring from the seeds {}", config.seeds.join(",")))?;
            ensure!(client.wait_until_ready(SILENT_SEED_TIMEOUT), "the cluster has no serving node");
        }
        Ok(())
    }
}

impl Backend for KvfenceBackend {
    fn create_clients(self: Arc<Self>, client_count: usize) -> anyhow::Result<Vec<Arc<dyn CacheClient>>> {
        let create_client = || Arc::new(Client::with_runtime(self.config.clone(), &self.runtime));
        let clients: Vec<_> =
            (0..client_count).map(|_| self.shared_client.clone().unwrap_or_else(create_client)).collect();
        let ready_clients = clients.into_iter().map(|client| {
            Self::wait_for_ring(&client, &self.config)?;
            Ok(client as Arc<dyn CacheClient>)
        });
        ready_clients.collect()
    }
}

struct BufferList(Vec<BlockBuffer>);

// SAFETY: each segment is the memory of a buffer that the list owns. That memory belongs to the
// pool's mapping, so it stays valid when the list moves, and no other owner can access it.
unsafe impl Source for BufferList {
    fn get_segments(&self) -> Vec<Segment> {
        self.0
            .iter()
            .map(|buffer| Segment { address: buffer.get_address(), length: buffer.block_bytes() })
            .collect()
    }
}

// SAFETY: as for `Source`; the buffers are writable and disjoint.
unsafe impl Destination for BufferList {
    fn get_segments_mut(&mut self) -> Vec<Segment> {
        self.get_segments()
    }
}

impl CacheClient for Client {
    fn call(
        &self,
        operation: Operation,
        keys: KeyChain,
        buffers: Vec<BlockBuffer>,
        limits: CallLimits,
    ) -> CallFuture<'_> {
        Box::pin(async move {
            let pending = match operation {
                Operation::Restore => self.submit_restore(&keys, BufferList(buffers), limits.timeout),
                Operation::Store => self.submit_store(&keys, BufferList(buffers), limits.timeout),
            };
            let pending = pending.expect("there is one buffer of the block size for each key");
            let canceller = limits.cancel_at.map(|time| {
                let call = pending.call().clone();
                tokio::spawn(async move {
                    tokio::time::sleep_until(time.into()).await;
                    call.cancel();
                })
            });
            let (outcome, BufferList(buffers)) = pending.await;
            if let Some(task) = canceller {
                task.abort();
            }
            CallResult { blocks: outcome.blocks.iter().map(convert_outcome).collect(), buffers }
        })
    }
}

fn convert_outcome(block: &BlockOutcome) -> BlockResult {
    match block.source {
        Some(BlockSource::HostCache) => BlockResult::CACHED_HIT,
        _ => BlockResult { status: block.status.as_str(), reason: block.reason.as_str() },
    }
}
