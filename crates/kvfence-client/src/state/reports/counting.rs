//! Turns the outcome of a call into counts.

use std::time::Duration;

use kvfence_core::identity::Identity;
use kvfence_core::report::{Cause, Count, Counts, Total, is_later_shard};
use kvfence_core::time::Timestamp;

use crate::config::LookupMode;
use crate::outcome::{Operation, Reason};
use crate::state::LazyOutcome;
use crate::state::action::CallRequest;

/// The most blocks of a store whose reasons are read.
const MAX_VISITED_BLOCKS: usize = 1024;

/// Returns `None` if the block is in the cache, or another writer is storing it.
fn find_cause(reason: Reason) -> Option<Cause> {
    Some(match reason {
        Reason::Ok | Reason::AlreadyPresent | Reason::OtherWriter => return None,
        Reason::NotFound => Cause::NotFound,
        Reason::MaxAgeReached => Cause::MaxAge,
        Reason::Deadline | Reason::QueueFull => Cause::Deadline,
        Reason::Overloaded => Cause::Overloaded,
        Reason::NodeStalled | Reason::NodeSuspected => Cause::NodeSlow,
        Reason::ConnectionFailed
        | Reason::HostUnreachable
        | Reason::NoLease
        | Reason::EpochMismatch
        | Reason::EpochRemoved
        | Reason::LeaseExpired
        | Reason::NoTarget => Cause::NodeFailed,
        Reason::DiskFailed => Cause::DiskFailed,
        Reason::BadCredential | Reason::TokenExpired | Reason::TokenRevoked | Reason::NotPermitted => {
            Cause::Denied
        }
        Reason::QuotaExceeded => Cause::Quota,
        Reason::OutOfMemory => Cause::OutOfMemory,
        _ => Cause::Other,
    })
}

fn find_end_cause(outcome: &LazyOutcome) -> Option<Cause> {
    find_cause(outcome.find_result(outcome.prefix_blocks)?.1)
}

/// Saturates at about 12 days, so that no sum of a report overflows.
pub(super) fn to_microseconds(duration: Duration) -> u64 {
    duration.as_micros().min(1 << 40) as u64
}

pub(super) fn is_counted(request: &CallRequest, outcome: &LazyOutcome) -> bool {
    !request.keys.is_empty()
        && match request.lookup_mode {
            LookupMode::Reported => true,
            LookupMode::Unreported => find_end_cause(outcome).is_some_and(|cause| cause != Cause::NotFound),
            LookupMode::Recheck => false,
        }
}

/// Adds a call for which [`is_counted`] holds.
pub(super) fn count_call(
    counts: &mut Counts<u64>,
    request: &CallRequest,
    outcome: &LazyOutcome,
    now: Timestamp,
) {
    let (block_count, hit_count) = (outcome.block_count() as u64, outcome.prefix_blocks as u64);
    let (end_cause, missed_count) = (find_end_cause(outcome), block_count - hit_count);
    match request.operation {
        Operation::Store => {
            counts[Total::StoreBlocks] += block_count;
            // The call's deadline leaves no time to visit a million blocks, so each visited one stands for a step.
            let step = (missed_count as usize).div_ceil(MAX_VISITED_BLOCKS).max(1);
            for index in (outcome.prefix_blocks..outcome.block_count()).step_by(step) {
                if let Some(cause) = outcome.find_result(index).and_then(|result| find_cause(result.1)) {
                    counts[Count::Unstored(cause)] += step.min(outcome.block_count() - index) as u64;
                }
            }
            return;
        }
        Operation::Lookup if request.lookup_mode == LookupMode::Unreported => {
            return end_cause
                .into_iter()
                .for_each(|cause| counts[Count::FailedLookups(cause)] += missed_count);
        }
        Operation::Lookup => {
            counts[Total::LookupBlocks] += block_count;
            counts[Total::LookupHits] += hit_count;
        }
        Operation::Restore => {
            let cached_count = outcome.cached_count() as u64;
            counts[Total::RestoreBlocks] += block_count;
            counts[Total::RestoreHits] += hit_count;
            counts[Total::HostCacheHits] += cached_count;
            let duration = to_microseconds(now.duration_since(request.started_at));
            counts[Total::TransferMicroseconds] += if hit_count > cached_count { duration } else { 0 };
            if end_cause == Some(Cause::Deadline) {
                let block_bytes = request.keys.identity().block_bytes() as u64;
                counts[Total::CutMicroseconds] += duration;
                counts[Total::CutBytes] += (hit_count - cached_count) * block_bytes;
                counts[Total::LateBytes] += missed_count * block_bytes;
            }
        }
    }
    counts[Total::Reads] += 1;
    match end_cause {
        Some(Cause::NotFound) => {
            let position = request.keys.get_position(outcome.prefix_blocks);
            count_not_found(
                counts,
                missed_count,
                position.map(|position| (position, request.keys.to_parts().0.len())),
            );
        }
        Some(cause) => counts[Count::Missed(cause)] += missed_count,
        None => {}
    }
}

pub(super) fn count_reported_misses(counts: &mut Counts<u64>, block_count: u32, position: Option<u32>) {
    counts[Total::LookupBlocks] += u64::from(block_count);
    counts[Total::Reads] += 1;
    let end = position.map(|position| (position as usize, position as usize + block_count as usize));
    count_not_found(counts, block_count.into(), end);
}

/// `end` has the position of the first missing block and the length of its chain, if they are known.
fn count_not_found(counts: &mut Counts<u64>, block_count: u64, end: Option<(usize, usize)>) {
    counts[Count::Missed(Cause::NotFound)] += block_count;
    if let Some((position, chain_length)) = end {
        counts[Count::from_position(position)] += 1;
        counts[Total::EarlyMisses] += if position * 4 < chain_length { block_count } else { 0 };
    }
}

/// Each shard of an engine restores the same tokens, so only the first one counts them.
pub(super) fn count_served_tokens(identity: &Identity, outcome: &LazyOutcome) -> u64 {
    let is_later = identity.extras().iter().any(|(name, value)| is_later_shard(name, value));
    if is_later { 0 } else { (outcome.prefix_blocks * identity.block_tokens()) as u64 }
}
