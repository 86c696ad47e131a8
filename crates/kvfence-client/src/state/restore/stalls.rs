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
    /// The node answers again.
    Ask,
}

/// Decides on `node` for a block that the other candidates lack.
pub(super) fn decide_on_stall(node: NodeId, blocks: &mut Blocks, context: &Context) -> StallDecision {
    let Some(Stall { started_at, ended_at }) = context.health.find_stall(node, context.now) else {
        return StallDecision::Avoid;
    };
    if ended_at.is_some() {
        return StallDecision::Ask;
    } else if !blocks.stops_at_hole() {
        return StallDecision::Avoid;
    }
    let token_count = blocks.count_remaining_blocks() * blocks.request().keys.identity().block_tokens();
    let remaining_time = blocks.deadline().duration_since(started_at).min(blocks.request().timeout);
    // At most one stall timeout for each second, so a lower setting lowers this limit too.
    let time_limit = remaining_time.mul_f64(MAX_TIME_SHARE.min(context.settings.stall_timeout.as_secs_f64()));
    let end_time = started_at + time_limit.min(COMPUTE_TIME_PER_TOKEN.mul_f64(token_count as f64));
    if context.now < end_time { StallDecision::WaitUntil(end_time) } else { StallDecision::Avoid }
}
