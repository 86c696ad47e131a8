//! The interface between the replay engine and a cache.

use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_core::keys::KeyChain;

use crate::buffers::BlockBuffer;

/// The kind of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Reads the longest prefix into the buffers.
    Restore,
    /// Writes the buffers.
    Store,
}

/// When a call must end.
#[derive(Clone, Copy, Debug)]
pub struct CallLimits {
    /// The timeout, from the call's entry.
    pub timeout: Duration,
    /// When to cancel the call if it is still running.
    pub cancel_at: Option<Instant>,
}

impl CallLimits {
    /// Returns the earlier of the deadline and the cancellation, for a call that begins now.
    pub fn compute_deadline(&self) -> Instant {
        let deadline = Instant::now() + self.timeout;
        self.cancel_at.map_or(deadline, |time| time.min(deadline))
    }
}

impl From<Duration> for CallLimits {
    fn from(timeout: Duration) -> Self {
        Self { timeout, cancel_at: None }
    }
}

/// The result for one block, in the names of the kvfence client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockResult {
    /// For example `hit`, `miss` or `committed`.
    pub status: &'static str,
    /// The cause of the status.
    pub reason: &'static str,
}

impl BlockResult {
    /// A hit that a cache on the client's host served.
    pub const CACHED_HIT: Self = Self { status: "hit", reason: "host_cache" };
    /// A block that its server does not hold.
    pub const NOT_FOUND: Self = Self { status: "miss", reason: "not_found" };
}

/// The result of a call.
pub struct CallResult {
    /// One result for each key.
    pub blocks: Vec<BlockResult>,
    /// The call's buffers, in their original order.
    pub buffers: Vec<BlockBuffer>,
}

impl CallResult {
    /// Returns the number of leading hits.
    pub fn count_prefix_blocks(&self) -> usize {
        self.blocks.iter().take_while(|block| block.status == "hit").count()
    }

    /// Returns the number of blocks with `status`.
    pub fn count_status(&self, status: &str) -> usize {
        self.blocks.iter().filter(|block| block.status == status).count()
    }
}

/// A running call. It is polled on a multi-threaded tokio runtime and is not dropped before its end.
pub type CallFuture<'a> = Pin<Box<dyn Future<Output = CallResult> + Send + 'a>>;

/// One client instance of a cache.
pub trait CacheClient: Send + Sync {
    /// Restores or stores `keys`, with one buffer for each key.
    fn call(
        &self,
        operation: Operation,
        keys: KeyChain,
        buffers: Vec<BlockBuffer>,
        limits: CallLimits,
    ) -> CallFuture<'_>;
}

/// A cache under test.
pub trait Backend: Send + Sync {
    /// Returns `client_count` client instances that are ready for calls.
    fn create_clients(self: Arc<Self>, client_count: usize) -> anyhow::Result<Vec<Arc<dyn CacheClient>>>;
}
