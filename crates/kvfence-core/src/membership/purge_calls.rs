//! The callers that wait at this node for a purge.
//!
//! A purge completes without them. Several nodes can run the same call: they find it in the log by its id, so it takes
//! effect once. A node refuses a call that began in another generation, or before a purge that the log has dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::interface::{MAX_CALL_COUNT, Output, PurgeError};
use super::purge_log::PurgeLog;
use crate::purge::{PurgeReply, PurgeRequest, PurgeWait, PurgeWaitCause};
use crate::ring::{Generation, RingVersion};
use crate::time::Timestamp;

/// The largest number of purges whose counts one heartbeat reads.
const MAX_COUNT_READS: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Stage {
    Unrecorded,
    Recorded {
        sequence: u64,
    },
    /// The call returns at `known_at`, when the other nodes have read the completion too.
    Complete {
        sequence: u64,
        known_at: Timestamp,
        copy_count: Option<u64>,
    },
}

#[derive(Clone, Debug)]
struct Call {
    id: u64,
    request: PurgeRequest,
    started_at: Timestamp,
    stage: Stage,
}

/// The calls of one epoch.
#[derive(Clone, Debug)]
pub(super) struct PurgeCalls {
    member_timeout: Duration,
    calls: Vec<Call>,
    /// What the recorded calls waited for at the last [`PurgeCalls::take_answers`].
    cause: PurgeWaitCause,
}

impl PurgeCalls {
    pub fn new(member_timeout: Duration) -> Self {
        Self { member_timeout, calls: Vec::new(), cause: PurgeWaitCause::Leases }
    }

    pub fn start_call(
        &mut self,
        id: u64,
        request: PurgeRequest,
        generation: Generation,
        now: Timestamp,
    ) -> Result<(), PurgeError> {
        if request.ring_version != RingVersion::default() && request.ring_version.generation != generation {
            return Err(PurgeError::GenerationMismatch);
        }
        if self.calls.len() >= MAX_CALL_COUNT {
            return Err(PurgeError::TooManyPurges);
        }
        self.calls.push(Call { id, request, started_at: now, stage: Stage::Unrecorded });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Advances the calls by `log`. All nodes read a completion within `read_delay`. Returns the calls that have failed.
    pub fn observe_log(&mut self, log: &PurgeLog, read_delay: Duration, now: Timestamp) -> Vec<Output> {
        for call in &mut self.calls {
            if let Stage::Unrecorded = call.stage
                && let Some(sequence) = log.find_call(&call.request)
            {
                call.stage = Stage::Recorded { sequence };
            }
            if let Stage::Recorded { sequence } = call.stage
                && sequence <= log.get_completed_sequence()
            {
                call.stage = Stage::Complete { sequence, known_at: now + read_delay, copy_count: None };
            }
        }
        let expired = self.calls.extract_if(.., |call| {
            let version = call.request.ring_version;
            matches!(call.stage, Stage::Unrecorded)
                && version != RingVersion::default()
                && log.has_dropped_purge_after(version.revision)
        });
        expired.map(|call| Output::FinishPurge(call.id, Err(PurgeError::CallExpired))).collect()
    }

    pub fn iterate_unrecorded(&self) -> impl Iterator<Item = &PurgeRequest> {
        self.calls.iter().filter(|call| matches!(call.stage, Stage::Unrecorded)).map(|call| &call.request)
    }

    /// Returns the sequence numbers of the purges whose counts the next heartbeat must read.
    pub fn list_uncounted(&self) -> BTreeSet<u64> {
        let sequences = self.calls.iter().filter_map(|call| match call.stage {
            Stage::Complete { sequence, copy_count: None, .. } => Some(sequence),
            _ => None,
        });
        sequences.take(MAX_COUNT_READS).collect()
    }

    /// Records the `counts` that a read of the purges with `sequences` has returned.
    pub fn record_counts(&mut self, sequences: &BTreeSet<u64>, counts: &BTreeMap<u64, u64>) {
        for call in &mut self.calls {
            if let Stage::Complete { sequence, copy_count, .. } = &mut call.stage
                && sequences.contains(sequence)
            {
                *copy_count = Some(counts.get(sequence).copied().unwrap_or(0));
            }
        }
    }

    /// Returns the time at which `call` is answered if its stage and the cause of its wait stay the same.
    fn get_answer_time(&self, call: &Call) -> Timestamp {
        match call.stage {
            Stage::Complete { known_at, copy_count: Some(_), .. } => known_at,
            Stage::Unrecorded | Stage::Complete { .. } => call.started_at + self.member_timeout * 5,
            Stage::Recorded { .. } if self.cause == PurgeWaitCause::Leases => {
                call.started_at + self.member_timeout * 2
            }
            Stage::Recorded { .. } => call.started_at + self.member_timeout / 3,
        }
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        self.calls.iter().map(|call| self.get_answer_time(call)).min()
    }

    /// Removes the calls that are due at `now`, and returns their answers. `wait` is `None` without the store.
    pub fn take_answers(&mut self, wait: Option<PurgeWait>, now: Timestamp) -> Vec<Output> {
        self.cause = wait.map_or(PurgeWaitCause::Leases, |wait| wait.cause);
        let (due, waiting): (Vec<_>, _) =
            std::mem::take(&mut self.calls).into_iter().partition(|call| self.get_answer_time(call) <= now);
        self.calls = waiting;
        let build_answer = |stage| match stage {
            Stage::Unrecorded => Err(PurgeError::StoreUnavailable),
            Stage::Complete { copy_count: Some(copy_count), .. } => {
                Ok(PurgeReply::Complete { copy_count, has_old_ring: false })
            }
            Stage::Recorded { .. } | Stage::Complete { .. } => {
                wait.map(PurgeReply::Waiting).ok_or(PurgeError::Unconfirmed)
            }
        };
        due.into_iter().map(|call| Output::FinishPurge(call.id, build_answer(call.stage))).collect()
    }

    /// Fails all calls, because the epoch ends.
    pub fn fail_calls(self) -> impl Iterator<Item = Output> {
        self.calls.into_iter().map(|call| Output::FinishPurge(call.id, Err(PurgeError::NotMember)))
    }
}
