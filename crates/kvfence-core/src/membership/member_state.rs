//! The steps between the member states. [`location`](crate::location) says what each state means.
//!
//! A member that registers later starts with a ring that has all earlier steps. A condition that has held therefore
//! keeps holding, and a step needs no condition on the ring's version. Many members can thus step at once.

use super::records::Progress;
use crate::ring::MemberState;

/// What a member's next step depends on.
#[derive(Clone, Copy, Debug)]
pub(super) struct StepInputs {
    /// The state in the ring that the member has published.
    pub state: MemberState,
    /// A member revision at which it already had `state`.
    pub state_revision: u64,
    /// The lowest revisions of all members.
    pub progress: Progress,
    /// Whether most of its address checkers have reached it.
    pub is_reachable: bool,
    /// Whether it has yet to import or discard the disk of an earlier epoch.
    pub is_importing: bool,
    /// Whether it cannot get its blocks from most of the members that have some, or most of its address checkers no longer reach it.
    pub is_cut_off: bool,
    pub is_draining: bool,
}

/// Returns the state that the member must write next, or its current one.
pub(super) fn find_next_state(inputs: StepInputs) -> MemberState {
    let StepInputs { state, state_revision, progress, is_reachable, is_importing, is_cut_off, is_draining } =
        inputs;
    match state {
        MemberState::Active if is_draining => MemberState::Transit,
        _ if is_draining => MemberState::Standby,
        MemberState::Standby if is_importing => state,
        MemberState::Standby if is_reachable && progress.ring_read >= state_revision => MemberState::Transit,
        // The others stop waiting for it, but a rolling restart must not continue with nodes that can take no blocks.
        MemberState::Transit if is_cut_off => state,
        MemberState::Transit if progress.handed_over >= state_revision => MemberState::Active,
        _ => state,
    }
}

/// Returns the lowest revisions of `members`, which are each one's registration revision and its reported progress.
pub(super) fn find_lowest_progress(members: impl Iterator<Item = (u64, Progress)>) -> Option<Progress> {
    let raised = members.map(|(revision, progress)| Progress {
        ring_read: progress.ring_read.max(revision),
        handed_over: progress.handed_over.max(revision),
        heartbeat_revision: progress.heartbeat_revision.max(revision),
    });
    raised.reduce(|left, right| Progress {
        ring_read: left.ring_read.min(right.ring_read),
        handed_over: left.handed_over.min(right.handed_over),
        heartbeat_revision: left.heartbeat_revision.min(right.heartbeat_revision),
    })
}
