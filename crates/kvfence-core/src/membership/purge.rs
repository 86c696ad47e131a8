//! The purges that this node has been asked to carry out.
//!
//! A purge is appended to the log. It is complete once every member has reported it as applied or
//! has been removed, and the lease grants issued before that have run out. The store must keep one history
//! during that wait, because another history may have other members.

use std::collections::BTreeSet;
use std::time::Duration;

use super::purge_log::{MAX_PURGE_COUNT, PurgePosition, PurgeScope};
use super::records::Snapshot;
use crate::time::Timestamp;

/// A purge fails if the members have not applied it after this many member timeouts.
const PURGE_TIMEOUT_FACTOR: u32 = 5;

/// Why a purge is not known to be complete. Repeating a purge is safe.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PurgeError {
    #[error("the node is not a member of the ring, or stopped being one during the purge")]
    NotMember,
    #[error("the node already runs {MAX_PURGE_COUNT} purges")]
    TooManyPurges,
    #[error("the log stayed full of {MAX_PURGE_COUNT} purges that not every member has applied")]
    LogFull,
    #[error("the membership store did not confirm the purge before the timeout")]
    StoreUnavailable,
    #[error("the purge is recorded, but not every member confirmed it before the timeout")]
    Unconfirmed,
}

#[derive(Clone, Debug)]
enum Stage {
    Unrecorded(PurgeScope),
    Recorded {
        sequence: u64,
    },
    /// All members have applied the purge, and earlier grants run until `grants_end_at`.
    Applied {
        sequence: u64,
        grants_end_at: Timestamp,
    },
    Complete,
}

#[derive(Clone, Debug)]
struct Purge {
    id: u64,
    stage: Stage,
    /// The nonce of each attempt to record the purge. An attempt without a result may have succeeded.
    nonces: BTreeSet<u64>,
    /// The number of blocks that the members have reported as removed.
    block_count: u64,
    /// The time by which all members must have applied the purge.
    deadline: Timestamp,
    /// The time that the store has to confirm its history after the grants have ended.
    confirmation_timeout: Duration,
}

impl Purge {
    fn get_end_time(&self) -> Timestamp {
        match self.stage {
            Stage::Unrecorded(_) | Stage::Recorded { .. } => self.deadline,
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
    /// Whether the log had no room at the last read of all members.
    is_log_full: bool,
}

impl RunningPurges {
    pub fn start_purge(
        &mut self,
        id: u64,
        scope: PurgeScope,
        now: Timestamp,
        member_timeout: Duration,
    ) -> Result<(), PurgeError> {
        if self.purges.len() >= MAX_PURGE_COUNT {
            return Err(PurgeError::TooManyPurges);
        }
        let (stage, deadline) = (Stage::Unrecorded(scope), now + member_timeout * PURGE_TIMEOUT_FACTOR);
        self.purges.push(Purge {
            id,
            stage,
            nonces: BTreeSet::new(),
            block_count: 0,
            deadline,
            confirmation_timeout: member_timeout,
        });
        Ok(())
    }

    /// Returns the oldest unrecorded purge, if the log has room for it.
    pub fn find_recordable(&self) -> Option<(u64, PurgeScope)> {
        self.purges.iter().find_map(|purge| match &purge.stage {
            Stage::Unrecorded(scope) if !self.is_log_full => Some((purge.id, scope.clone())),
            _ => None,
        })
    }

    pub fn add_attempt(&mut self, id: u64, nonce: u64) {
        if let Some(purge) = self.purges.iter_mut().find(|purge| purge.id == id) {
            purge.nonces.insert(nonce);
        }
    }

    pub fn mark_recorded(&mut self, id: u64, sequence: u64) {
        if let Some(purge) = self.purges.iter_mut().find(|purge| purge.id == id) {
            purge.stage = Stage::Recorded { sequence };
        }
    }

    /// Whether a purge depends on the members' reports, for room in the log or for its completion.
    pub fn is_awaiting_members(&self) -> bool {
        self.purges.iter().any(|purge| matches!(purge.stage, Stage::Unrecorded(_) | Stage::Recorded { .. }))
    }

    /// Advances the purges that every member has applied. `snapshot` must contain all members,
    /// and their purge counts if a purge awaits them.
    pub fn observe_members(&mut self, snapshot: &Snapshot, now: Timestamp) {
        let records = || snapshot.members.values().map(|member| &member.record);
        self.is_log_full = !snapshot.purges.has_room(records().map(|record| record.last_purge));
        // No lease grant is longer than the member timeout of its node.
        let longest_timeout = records().map(|record| record.member_timeout).max().unwrap_or_default();
        // A position that is not in the log may belong to another history, and confirms nothing.
        let get_applied_sequence = |position: PurgePosition| {
            snapshot.purges.count_entries_through(position).map_or(0, |_| position.sequence)
        };
        let applied = records().map(|record| get_applied_sequence(record.last_purge)).min();
        for purge in &mut self.purges {
            match purge.stage {
                Stage::Recorded { sequence } if applied.is_none_or(|applied| sequence <= applied) => {
                    let counts = snapshot.purge_counts.iter().map(|counts| counts.sum_counts(&purge.nonces));
                    // A wait that is repeated after a possible restore may no longer see all counts.
                    purge.block_count = purge.block_count.max(counts.sum());
                    purge.stage = Stage::Applied { sequence, grants_end_at: now + longest_timeout };
                }
                _ => {}
            }
        }
    }

    /// Makes every purge wait for the members again, after the store may have been restored.
    pub fn restart_waits(&mut self) {
        for purge in &mut self.purges {
            if let Stage::Applied { sequence, .. } = purge.stage {
                purge.stage = Stage::Recorded { sequence };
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
            if matches!(purge.stage, Stage::Applied { grants_end_at, .. } if grants_end_at <= time) {
                purge.stage = Stage::Complete;
            }
        }
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        self.purges.iter().map(Purge::get_end_time).min()
    }

    /// Removes and returns the purges that have ended at `now`, each with its block count.
    pub fn take_finished(&mut self, now: Timestamp) -> Vec<(u64, Result<u64, PurgeError>)> {
        let finished = self.purges.extract_if(.., |purge| purge.get_end_time() <= now);
        let to_result = |purge: &Purge| match purge.stage {
            Stage::Unrecorded(_) if self.is_log_full => Err(PurgeError::LogFull),
            Stage::Unrecorded(_) | Stage::Applied { .. } => Err(PurgeError::StoreUnavailable),
            Stage::Recorded { .. } => Err(PurgeError::Unconfirmed),
            Stage::Complete => Ok(purge.block_count),
        };
        finished.map(|purge| (purge.id, to_result(&purge))).collect()
    }

    /// Removes all purges and returns their ids.
    pub fn take_all(&mut self) -> Vec<u64> {
        self.purges.drain(..).map(|purge| purge.id).collect()
    }
}
