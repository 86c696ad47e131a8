//! Whether a purge may cover a write. The node says what it knows, and the writer decides before it uploads.
//!
//! A purge that the node applies after its answer revokes the reservations, so the two checks leave no gap.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::lease::subtract_drift_margin;

/// What a node knows about the last purge of a namespace. The start of its epoch counts as a purge of all
/// namespaces, because it cannot know those that an earlier history of the membership store had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastPurge {
    /// At most the time since the purge began.
    pub age: Duration,
    /// `None` while a node may still serve the purge's blocks.
    pub completion: Option<Completion>,
}

/// Shows since when no block of a purge can be a hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completion {
    /// At most the time since then.
    pub age: Duration,
    /// A ring of the node's history with at least this `RingVersion::revision` exists only since then.
    pub revision: u64,
}

/// State that was loaded or computed before its write began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EarlierState {
    /// The time since then.
    pub age: Duration,
    /// The `RingVersion::revision` that the writer had then, if its rings continue from there to the node's epoch.
    pub ring_revision: Option<u64>,
}

impl LastPurge {
    /// Whether the write is from after the purge. `call_age` is the time since the call began. Both ages are read after
    /// the node's answer has arrived.
    pub fn admits_write(&self, call_age: Duration, state: Option<EarlierState>) -> bool {
        // The node's clock may run faster than the writer's.
        let is_within = |age, node_age| age < subtract_drift_margin(node_age);
        let follows_completion = |state: EarlierState| {
            self.completion.is_some_and(|completion| {
                is_within(state.age, completion.age)
                    || state.ring_revision.is_some_and(|revision| revision >= completion.revision)
            })
        };
        is_within(call_age, self.age) && state.is_none_or(follows_completion)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn call_must_begin_after_the_purge_with_a_margin_for_drift() {
        let purge = LastPurge { age: 100 * SECOND, completion: None };
        assert_eq!([90, 99, 101].map(|age| purge.admits_write(age * SECOND, None)), [true, false, false]);
    }

    #[test]
    fn earlier_state_must_follow_the_completion_by_the_clock_or_by_the_ring() {
        let complete =
            LastPurge { age: 100 * SECOND, completion: Some(Completion { age: 50 * SECOND, revision: 7 }) };
        let admits = |purge: LastPurge, age: u32, ring_revision| {
            purge.admits_write(Duration::ZERO, Some(EarlierState { age: age * SECOND, ring_revision }))
        };
        assert!(admits(complete, 40, None) && admits(complete, 60, Some(7)));
        assert!(!admits(complete, 60, None) && !admits(complete, 60, Some(6)));
        assert!(!admits(LastPurge { completion: None, ..complete }, 0, Some(7)));
    }
}
