//! Decides whether a read waits for a stalled node whose blocks no other candidate has.
//!
//! The node's breaker has opened by then, so stores and the reads that cannot wait avoid it. The wait is counted from the start of the
//! stall, so a long one delays only the calls of its first moments. `journal/stall-wait.md` has the measurements.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use crate::state::action::NodeId;
use crate::state::blocks::Blocks;
use crate::state::context::Context;
use crate::state::health::Stall;

/// A read waits at most this share of its remaining time, which leaves the rest for the transfer.
const MAX_TIME_SHARE: f64 = 0.2;
/// What the engine is assumed to spend on a token that is not restored, as in the reference deployment. A longer wait
/// would cost more than it saves.
const COMPUTE_TIME_PER_TOKEN: Duration = Duration::from_micros(50);

/// What a read does about a candidate whose breaker is open.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StallDecision {
    Avoid,
    /// The node is silent, and may answer before this time.
    WaitUntil(Timestamp),
    /// The node answers again, and the read has the time for another such stall.
    Ask,
}

/// Decides on `node` for a block that the other candidates lack.
pub(super) fn decide_on_stall(node: NodeId, blocks: &mut Blocks, context: &Context) -> StallDecision {
    let stall = context.health.find_stall(node, context.now).filter(|_| blocks.stops_at_hole());
    let Some(Stall { detected_at, ended_at }) = stall else { return StallDecision::Avoid };
    let block_count = blocks.count_remaining_blocks();
    let (request, stall_timeout) = (blocks.request(), context.settings.stall_timeout);
    let remaining_time = (blocks.deadline().duration_since(detected_at) + stall_timeout).min(request.timeout);
    // At most one stall timeout for each second, so a lower setting lowers this limit too.
    let time_limit = remaining_time.mul_f64(MAX_TIME_SHARE.min(stall_timeout.as_secs_f64()));
    let compute_end_time = |limit: Duration| detected_at + limit.saturating_sub(stall_timeout);
    if let Some(time) = ended_at {
        return if time < compute_end_time(time_limit) { StallDecision::Ask } else { StallDecision::Avoid };
    }
    let token_count = block_count * request.keys.identity().block_tokens();
    let end_time = compute_end_time(time_limit.min(COMPUTE_TIME_PER_TOKEN.mul_f64(token_count as f64)));
    if context.now < end_time { StallDecision::WaitUntil(end_time) } else { StallDecision::Avoid }
}
