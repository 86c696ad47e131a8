//! The purges that this node has been asked to carry out.
//!
//! A purge is appended to the log. It is complete once every member has reported it as applied or
//! has been removed, and the lease grants issued before that have run out. The store must keep one history
//! during that wait, because another history may have other members.
//!
//! Several nodes can run the same call. They find it in the log by its id, so it takes effect once. A node refuses
//! a call that began in another generation, or before a purge whose id the store has dropped.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::purge_log::{MAX_PURGE_COUNT, PurgeCalls, PurgeLog, PurgePosition, PurgeScope};
use super::records::Snapshot;
use crate::ring::{Generation, RingVersion};
use crate::time::Timestamp;

/// A purge fails if the members have not applied it after this many member timeouts.
const PURGE_TIMEOUT_FACTOR: u32 = 5;

/// Why a purge is not known to be complete. Repeating a purge is safe.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PurgeError {
    #[error("the node is stopping, is not a member of the ring, or stopped being one during the purge")]
    NotMember,
    #[error("the node already runs {MAX_PURGE_COUNT} purges")]
    TooManyPurges,
    #[error("the log stayed full of {MAX_PURGE_COUNT} purges that not every member has applied")]
    LogFull,
    #[error("the membership store did not confirm the purge before the timeout")]
    StoreUnavailable,
    #[error("the purge is recorded, but not every member confirmed it before the timeout")]
    Unconfirmed,
    #[error("too many purges have followed the call for the node to tell whether it has taken effect")]
    CallExpired,
    #[error("the call began in another generation of the membership store, and may have taken effect there")]
    GenerationMismatch,
}

/// Identifies a purge across its repetitions on other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PurgeCall {
    /// A random number.
    pub id: u64,
    /// A ring version from before the first attempt.
    pub ring_version: Option<RingVersion>,
}

impl From<u64> for PurgeCall {
    fn from(id: u64) -> Self {
        Self { id, ring_version: None }
    }
}

#[derive(Clone, Debug)]
enum Stage {
    Unrecorded {
        call_id: u64,
        scope: PurgeScope,
    },
    Recorded(PurgePosition),
    /// All members have applied the purge, and earlier grants run until `grants_end_at`.
    Applied {
        position: PurgePosition,
        grants_end_at: Timestamp,
    },
    Complete,
}

#[derive(Clone, Debug)]
struct Purge {
    id: u64,
    stage: Stage,
    /// The number of blocks that each member has reported as removed. A member's report is deleted when it leaves.
    block_counts: BTreeMap<Arc<str>, u64>,
    /// The time by which all members must have applied the purge.
    deadline: Timestamp,
    /// The time that the store has to confirm its history after the grants have ended.
    confirmation_timeout: Duration,
}

impl Purge {
    fn get_end_time(&self) -> Timestamp {
        match self.stage {
            Stage::Unrecorded { .. } | Stage::Recorded(_) => self.deadline,
            Stage::Applied { grants_end_at, .. } => {
                self.deadline.max(grants_end_at + self.confirmation_timeout)
            }
            Stage::Complete => Timestamp::ZERO,
        }
    }
}

/// The purges that this node runs.
#[derive(Clone, Debug, Default)]
pub(super) struct RunningPurges {
    purges: Vec<Purge>,
    /// The room in the log at the last read of all members.
    free_entry_count: Option<usize>,
    /// The generation and the calls in that read.
    generation: Option<Generation>,
    calls: PurgeCalls,
    /// The last sequence number and the revision of each log that the node has read in `generation`, from the first
    /// that includes all calls which `calls` has dropped.
    log_revisions: VecDeque<(u64, u64)>,
    /// [`Snapshot::completed_purge`] in that read.
    pub stored_completion: Option<(Generation, PurgePosition)>,
    /// [`Snapshot::find_completed_sequence`] in that read.
    stored_completed_sequence: Option<u64>,
    /// The last purge in the log that this node has completed, until the store has recorded it or a later one.
    unrecorded_completion: Option<PurgePosition>,
}

impl RunningPurges {
    /// Whether the store may have dropped the record of an earlier attempt of `call`.
    pub fn is_call_expired(&self, call: PurgeCall, scope: &PurgeScope) -> bool {
        let version = call.ring_version.filter(|version| Some(version.generation) == self.generation);
        self.calls.get_last_dropped_sequence() > 0
            && version.zip(self.log_revisions.front()).is_some_and(|(version, log)| version.revision < log.1)
            && self.calls.find_call(PurgeCalls::hash_call(self.generation, call.id, scope)).is_none()
    }

    fn record_log_revision(&mut self, snapshot: &Snapshot) {
        let sequence = snapshot.purges.get_last_position().sequence;
        let sequences = snapshot.purge_calls.get_last_dropped_sequence()..sequence;
        self.log_revisions.retain(|log| self.generation == snapshot.generation && sequences.contains(&log.0));
        // Purges of an earlier release add no calls.
        self.log_revisions.truncate(PurgeCalls::MAX_CALL_COUNT);
        self.log_revisions.push_back((sequence, snapshot.purge_revision));
    }

    pub fn start_purge(
        &mut self,
        id: u64,
        call_id: u64,
        scope: PurgeScope,
        now: Timestamp,
        member_timeout: Duration,
    ) -> Result<(), PurgeError> {
        if self.purges.len() >= MAX_PURGE_COUNT {
            return Err(PurgeError::TooManyPurges);
        }
        let (stage, deadline) =
            (Stage::Unrecorded { call_id, scope }, now + member_timeout * PURGE_TIMEOUT_FACTOR);
        self.purges.push(Purge {
            id,
            stage,
            block_counts: BTreeMap::new(),
            deadline,
            confirmation_timeout: member_timeout,
        });
        Ok(())
    }

    /// Returns `log` and the calls with the unrecorded purges that `log` has room for, if there are any.
    pub fn extend_log(&self, log: &PurgeLog) -> Option<(PurgeLog, PurgeCalls)> {
        let mut extended: Option<(PurgeLog, PurgeCalls)> = None;
        let mut free_entry_count = self.free_entry_count?;
        for purge in &self.purges {
            if let Stage::Unrecorded { call_id, scope } = &purge.stage
                && free_entry_count > 0
                && extended
                    .iter()
                    .map(|(log, _)| log)
                    .chain([log])
                    .all(|log| log.find_call(*call_id, scope).is_none())
                && let call_hash = PurgeCalls::hash_call(self.generation, *call_id, scope)
                && self.calls.find_call(call_hash).is_none()
            {
                let (log, calls) = extended.get_or_insert_with(|| (log.clone(), self.calls.clone()));
                log.append_call(*call_id, scope.clone());
                calls.append_call(call_hash, log.get_last_position());
                free_entry_count -= 1;
            }
        }
        extended
    }

    /// Whether a purge depends on the members' reports, for room in the log or for its completion.
    pub fn is_awaiting_members(&self) -> bool {
        self.purges.iter().any(|purge| matches!(purge.stage, Stage::Unrecorded { .. } | Stage::Recorded(_)))
    }

    /// Advances the purges that every member has applied. `snapshot` must contain all members,
    /// and their purge counts if a purge awaits them.
    pub fn observe_members(&mut self, snapshot: &Snapshot, now: Timestamp) {
        let records = || snapshot.members.values().map(|member| &member.record);
        self.record_log_revision(snapshot);
        self.stored_completion = snapshot.completed_purge;
        self.stored_completed_sequence = snapshot.find_completed_sequence();
        (self.generation, self.calls) = (snapshot.generation, snapshot.purge_calls.clone());
        self.free_entry_count =
            Some(snapshot.purges.count_free_entries(records().map(|record| record.last_purge)));
        // No lease grant is longer than the member timeout of its node.
        let longest_timeout = records().map(|record| record.member_timeout).max().unwrap_or_default();
        // A position that is not in the log may belong to another history, and confirms nothing.
        let get_applied_sequence = |position: PurgePosition| {
            snapshot.purges.count_entries_through(position).map_or(0, |_| position.sequence)
        };
        let applied = records().map(|record| get_applied_sequence(record.last_purge)).min();
        for purge in &mut self.purges {
            if let Stage::Unrecorded { call_id, scope } = &purge.stage
                && let Some(position) = snapshot
                    .purges
                    .find_call(*call_id, scope)
                    .or_else(|| self.calls.find_call(PurgeCalls::hash_call(self.generation, *call_id, scope)))
            {
                purge.stage = Stage::Recorded(position);
            }
            let Stage::Recorded(position) = purge.stage else { continue };
            let counts =
                snapshot.purge_counts.iter().map(|(name, counts)| (name.clone(), counts.get_count(position)));
            purge.block_counts.extend(counts.filter(|(_, count)| *count > 0));
            if applied.is_none_or(|applied| position.sequence <= applied) {
                // State is refused for one member timeout, which must also have passed on the slowest clock.
                purge.stage = Stage::Applied { position, grants_end_at: now + longest_timeout * 13 / 12 };
            }
        }
    }

    /// Makes every purge wait for the members again, after the store may have been restored.
    pub fn restart_waits(&mut self) {
        for purge in &mut self.purges {
            if let Stage::Applied { position, .. } = purge.stage {
                purge.stage = Stage::Recorded(position);
            }
        }
    }

    /// Returns the earliest time from which a transaction completes a purge.
    pub fn get_confirmation_time(&self) -> Option<Timestamp> {
        let get_time = |purge: &Purge| match purge.stage {
            Stage::Applied { grants_end_at, .. } => Some(grants_end_at),
            _ => None,
        };
        self.purges.iter().filter_map(get_time).min()
    }

    /// Records that the store still had its history at `time`.
    pub fn confirm_history(&mut self, time: Timestamp) {
        for purge in &mut self.purges {
            if let Stage::Applied { position, grants_end_at } = purge.stage
                && grants_end_at <= time
            {
                purge.stage = Stage::Complete;
                self.unrecorded_completion =
                    self.unrecorded_completion.into_iter().chain([position]).max_by_key(|each| each.sequence);
            }
        }
    }

    /// Returns the purge in `log` that this node must record as complete.
    pub fn plan_completion(&mut self, log: &PurgeLog) -> Option<PurgePosition> {
        self.unrecorded_completion = self.unrecorded_completion.filter(|position| {
            Some(position.sequence) > self.stored_completed_sequence
                && log.count_entries_through(*position).is_some()
        });
        self.unrecorded_completion
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        self.purges.iter().map(Purge::get_end_time).min()
    }

    /// Removes and returns the purges that have ended at `now`, each with its block count.
    pub fn take_finished(&mut self, now: Timestamp) -> Vec<(u64, Result<u64, PurgeError>)> {
        let finished = self.purges.extract_if(.., |purge| purge.get_end_time() <= now);
        let to_result = |purge: &Purge| match purge.stage {
            Stage::Unrecorded { .. } if self.free_entry_count == Some(0) => Err(PurgeError::LogFull),
            Stage::Unrecorded { .. } | Stage::Applied { .. } => Err(PurgeError::StoreUnavailable),
            Stage::Recorded(_) => Err(PurgeError::Unconfirmed),
            Stage::Complete => Ok(purge.block_counts.values().sum()),
        };
        finished.map(|purge| (purge.id, to_result(&purge))).collect()
    }

    /// Removes all purges and returns their ids.
    pub fn take_all(&mut self) -> Vec<u64> {
        self.unrecorded_completion = None;
        self.purges.drain(..).map(|purge| purge.id).collect()
    }
}
