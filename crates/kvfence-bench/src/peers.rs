//! Back ends that drive other caches through the replay engine.

mod mooncake;
mod protocol;
mod sharded;

use kvfence_replay::{BlockResult, Operation};

pub use mooncake::{MooncakeBackend, create_mooncake_command};
pub use protocol::Protocol;
pub use sharded::ShardedBackend;

const HIT: BlockResult = BlockResult { status: "hit", reason: "ok" };
const MISS: BlockResult = BlockResult { status: "miss", reason: "not_found" };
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
