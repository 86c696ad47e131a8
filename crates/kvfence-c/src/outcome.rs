//! Outcomes. The number of a status or reason is the index of its variant plus 1, so that zeroed memory is never a hit.

use std::ffi::c_char;
use std::sync::Arc;

use kvfence_client::bindings::LazyOutcome;
use kvfence_client::{Reason, Status};

/// The result of a call, block by block.
pub struct KvfenceOutcome(pub(crate) Arc<LazyOutcome>);

fn find_result(outcome: Option<&KvfenceOutcome>, index: usize) -> Option<(Status, Reason)> {
    outcome?.0.find_result(index).map(|(status, reason, _)| (status, reason))
}

fn get_name(names: &[&'static str], number: u32) -> *const c_char {
    names.get((number as usize).wrapping_sub(1)).unwrap_or(&"invalid\0").as_ptr().cast()
}

/// Returns the number of leading hits, or 0 for NULL. For a store, it counts the leading blocks that are committed or
/// already present.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_outcome_get_prefix_blocks(outcome: Option<&KvfenceOutcome>) -> usize {
    outcome.map_or(0, |outcome| outcome.0.prefix_blocks)
}

/// Returns the `KVFENCE_STATUS_*` of the block of key `index`, or 0 without such a block.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_outcome_get_status(outcome: Option<&KvfenceOutcome>, index: usize) -> u32 {
    find_result(outcome, index).map_or(0, |(status, _)| status as u32 + 1)
}

/// Returns the `KVFENCE_REASON_*` of the block of key `index`, or 0 without such a block.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_outcome_get_reason(outcome: Option<&KvfenceOutcome>, index: usize) -> u32 {
    find_result(outcome, index).map_or(0, |(_, reason)| reason as u32 + 1)
}

/// Frees an outcome.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_outcome_free(outcome: Option<Box<KvfenceOutcome>>) {
    drop(outcome);
}

/// Returns a static string such as "hit", or "invalid" for a number that is no status.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_status_get_name(status: u32) -> *const c_char {
    get_name(Status::C_NAMES, status)
}

/// Returns a static string such as "not_found", or "invalid" for a number that is no reason.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_reason_get_name(reason: u32) -> *const c_char {
    get_name(Reason::C_NAMES, reason)
}
