//! The purge log, and the purges that this node has been asked to carry out.
//!
//! A purge is appended to the log. It is complete once every member has reported it as applied or
//! has been removed, and the lease grants issued before that have run out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::records::Snapshot;
use crate::time::Timestamp;

/// The number of purges in the log, and the number that one node runs at once.
const MAX_PURGE_COUNT: usize = 32;
/// A purge fails if the members have not applied it after this many member timeouts.
const PURGE_TIMEOUT_FACTOR: u32 = 5;

/// The blocks that a purge removes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeScope {
    /// The blocks' tenant.
    pub tenant: Arc<str>,
    /// The blocks' model version; `None` matches all.
    pub model_version: Option<Arc<str>>,
}

/// Why a purge is not known to be complete. Repeating a purge is safe.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PurgeError {
    #[error("the node is not a member of the ring, or stopped being one during the purge")]
    NotMember,
    #[error("the node already runs {MAX_PURGE_COUNT} purges")]
    TooManyPurges,
    #[error("the membership store did not confirm the purge record before the timeout")]
    StoreUnavailable,
    #[error("the purge is recorded, but not every member confirmed it before the timeout")]
    Unconfirmed,
}

/// The most recent purges. The last one has the number `sequence`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PurgeLog {
    pub sequence: u64,
    scopes: VecDeque<PurgeScope>,
}

impl PurgeLog {
    pub fn append_scope(&mut self, scope: PurgeScope) {
        self.sequence += 1;
        self.scopes.push_back(scope);
        if self.scopes.len() > MAX_PURGE_COUNT {
            self.scopes.pop_front();
        }
    }

    /// Returns the purges after number `sequence`, or `None` if the log no longer has them all.
    pub fn list_scopes_after(&self, sequence: u64) -> Option<impl Iterator<Item = &PurgeScope>> {
        let missing_count = usize::try_from(self.sequence.checked_sub(sequence)?).ok()?;
        Some(self.scopes.range(self.scopes.len().checked_sub(missing_count)?..))
    }
}

#[derive(Clone, Debug)]
enum Stage {
    Unrecorded(PurgeScope),
    Recorded { sequence: u64 },
    Applied,
}

#[derive(Clone, Debug)]
struct Purge {
    id: u64,
    stage: Stage,
    /// The time of completion in [`Stage::Applied`], and of failure in the other stages.
    ends_at: Timestamp,
}

/// The purges that this node runs.
#[derive(Clone, Debug, Default)]
pub(super) struct RunningPurges {
    purges: Vec<Purge>,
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
        let ends_at = now + member_timeout * PURGE_TIMEOUT_FACTOR;
        self.purges.push(Purge { id, stage: Stage::Unrecorded(scope), ends_at });
        Ok(())
    }

    pub fn find_unrecorded(&self) -> Option<(u64, PurgeScope)> {
        self.purges.iter().find_map(|purge| match &purge.stage {
            Stage::Unrecorded(scope) => Some((purge.id, scope.clone())),
            _ => None,
        })
    }

    pub fn mark_recorded(&mut self, id: u64, sequence: u64) {
        if let Some(purge) = self.purges.iter_mut().find(|purge| purge.id == id) {
            purge.stage = Stage::Recorded { sequence };
        }
    }

    pub fn is_awaiting_members(&self) -> bool {
        self.purges.iter().any(|purge| matches!(purge.stage, Stage::Recorded { .. }))
    }

    /// Advances the purges that every member has applied. `snapshot` must contain all members.
    pub fn observe_members(&mut self, snapshot: &Snapshot, now: Timestamp) {
        let records = || snapshot.members.values().map(|member| &member.record);
        // No lease grant is longer than the member timeout of its node.
        let longest_timeout = records().map(|record| record.member_timeout).max().unwrap_or_default();
        let applied = records().map(|record| record.purge_sequence).min().unwrap_or(u64::MAX);
        for purge in &mut self.purges {
            if matches!(purge.stage, Stage::Recorded { sequence } if sequence <= applied) {
                (purge.stage, purge.ends_at) = (Stage::Applied, now + longest_timeout);
            }
        }
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        self.purges.iter().map(|purge| purge.ends_at).min()
    }

    /// Removes and returns the purges that have ended at `now`.
    pub fn take_finished(&mut self, now: Timestamp) -> Vec<(u64, Result<(), PurgeError>)> {
        let finished = self.purges.extract_if(.., |purge| purge.ends_at <= now);
        let to_result = |stage| match stage {
            Stage::Unrecorded(_) => Err(PurgeError::StoreUnavailable),
            Stage::Recorded { .. } => Err(PurgeError::Unconfirmed),
            Stage::Applied => Ok(()),
        };
        finished.map(|purge| (purge.id, to_result(purge.stage))).collect()
    }

    /// Removes all purges and returns their ids.
    pub fn take_all(&mut self) -> Vec<u64> {
        self.purges.drain(..).map(|purge| purge.id).collect()
    }
}
