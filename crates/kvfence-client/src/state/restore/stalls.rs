//! Decides whether a read waits for a stalled node whose blocks no other candidate has.
//!
//! The node's breaker has opened by then, so stores and the reads that cannot wait avoid it. The wait is counted from the start of the
//! stall, so a long one delays only the calls of its first moments. `journal/stall-wait.md` has the measurements.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use crate::outcome::Reason;
use crate::state::action::NodeId;
use crate::state::blocks::Blocks;
use crate::state::context::Context;
use crate::state::health::Stall;

/// A read waits at most this share of its remaining time, which leaves the rest for the transfer.
const MAX_TIME_SHARE: f64 = 0.2;
/// What the engine is assumed to spend on a token that is not restored, as in the reference deployment. A longer wait
/// would cost more than it saves.
const COMPUTE_TIME_PER_TOKEN: Duration = Duration::from_micros(50);
/// The round trips of TCP's, TLS's and the protocol's handshakes, and of a ping.
const CONNECTION_ROUND_TRIPS: u32 = 5;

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
pub(super) fn decide_on_stall(node: NodeId, blocks: &mut Blocks, context: &mut Context) -> StallDecision {
    let Some(stall) = context.health.find_stall(node, context.now) else { return StallDecision::Avoid };
    if stall.ended_at.is_some() {
        return StallDecision::Ask;
    }
    let now = context.now;
    find_wait_end(stall, blocks, context)
        .filter(|&end_time| now < end_time)
        .or_else(|| try_new_connection(node, stall, context).filter(|&end_time| now < end_time))
        .map_or(StallDecision::Avoid, StallDecision::WaitUntil)
}

/// Returns until when waiting costs less than computing the blocks.
fn find_wait_end(stall: Stall, blocks: &mut Blocks, context: &Context) -> Option<Timestamp> {
    let token_count = blocks.count_remaining_blocks() * blocks.request().keys.identity().block_tokens();
    let remaining_time = blocks.deadline().duration_since(stall.started_at).min(blocks.request().timeout);
    // At most one stall timeout for each second, so a lower setting lowers this limit too.
    let time_limit = remaining_time.mul_f64(MAX_TIME_SHARE.min(context.settings.stall_timeout.as_secs_f64()));
    let duration = time_limit.min(COMPUTE_TIME_PER_TOKEN.mul_f64(token_count as f64));
    blocks.stops_at_hole().then_some(stall.started_at + duration)
}

/// Replaces the node's connections, once in a stall, because the network or a proxy may have dropped only those. Returns
/// when a healthy node will have answered on a new one.
///
/// The breaker would do so too, but much later in a large ring. A node gets no more of these handshakes than calls.
fn try_new_connection(node: NodeId, stall: Stall, context: &mut Context) -> Option<Timestamp> {
    let Context { now, settings, timers, pool, health, .. } = context;
    let min_age = settings.stall_timeout.saturating_mul(2);
    let started_at = stall.reconnected_at.or_else(|| {
        pool.find_open_connection(node)?;
        health.update_breaker(node, timers, |breaker| breaker.expire_first_ping(min_age, *now))?.then(|| {
            pool.close_node_connections(node, Reason::NodeStalled);
            *now
        })
    })?;
    Some(started_at + health.late_threshold() + pool.get_min_round_trip(node) * CONNECTION_ROUND_TRIPS)
}
