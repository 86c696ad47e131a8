//! Back ends that drive other caches through the replay engine.

mod async_memcached;
mod mooncake;
mod protocol;
mod sharded;
mod shared_lru;

use kvfence_replay::{BlockResult, Operation};

pub use async_memcached::AsyncMemcached;
pub use mooncake::{MooncakeBackend, create_mooncake_command};
pub use protocol::Protocol;
pub use sharded::ShardedBackend;
pub use shared_lru::SharedLru;

const HIT: BlockResult = BlockResult { status: "hit", reason: "ok" };
const MISS: BlockResult = BlockResult::NOT_FOUND;
const SKIPPED: BlockResult = BlockResult { status: "skipped", reason: "behind_hole" };
const COMMITTED: BlockResult = BlockResult { status: "committed", reason: "ok" };
const REFUSED: BlockResult = BlockResult { status: "refused", reason: "server_error" };

/// Returns the result of a block that was not sent before its deadline or cancellation.
fn get_expired_result(operation: Operation) -> BlockResult {
    let status = if operation == Operation::Restore { "timeout" } else { "aborted" };
    BlockResult { status, reason: "deadline" }
}

/// Returns the result of a block whose connection or client process failed.
fn get_failure_result(operation: Operation) -> BlockResult {
    let status = if operation == Operation::Restore { "unavailable" } else { "unknown" };
    BlockResult { status, reason: "connection_failed" }
}
