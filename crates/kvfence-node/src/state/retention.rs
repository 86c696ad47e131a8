//! Keeps the disk tier's records between two epochs, in memory or in a checkpoint.
//!
//! While records are *pending*, no store has the tier, and a new epoch stays `Standby`, so it has no block of its own.
//! They become readable only through [`NodeState::import_disk`](crate::NodeState::import_disk), which needs a peer's [`Release`].

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::membership::{ClaimError, PurgePosition, Release, RestartKey};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_disk::state::DiskState;

use crate::state::store::DiskOrigin;

/// Why an epoch did not take over the records of an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskLoss {
    /// The process found no checkpoint: this is its first start, or its predecessor crashed or had no records.
    NoCheckpoint,
    /// `--restart-timeout` is 0.
    Disabled,
    /// The checkpoint is unreadable, damaged, in another format or for other drives.
    BadCheckpoint,
    /// The ring has another generation, after a wipe or restore of the membership store or with another secret.
    OtherGeneration,
    /// No peer has the key.
    NoKey,
    /// The import took too long, or the node got no release within `--restart-timeout`.
    Timeout,
    /// The purge log does not continue the one that the records have seen.
    PurgeLogGap,
}

impl DiskLoss {
    /// The label in the status and the metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::NoCheckpoint => "no_checkpoint",
            Self::Disabled => "disabled",
            Self::BadCheckpoint => "bad_checkpoint",
            Self::OtherGeneration => "other_generation",
            Self::NoKey => "no_key",
            Self::Timeout => "timeout",
            Self::PurgeLogGap => "purge_log_gap",
        }
    }
}

impl From<ClaimError> for DiskLoss {
    fn from(error: ClaimError) -> Self {
        match error {
            ClaimError::OtherGeneration => Self::OtherGeneration,
            ClaimError::NoKey => Self::NoKey,
        }
    }
}

/// What became of the records at the starts of this process's epochs.
#[derive(Clone, Debug, Default)]
pub struct ImportHistory {
    /// `pending`, `kept` or a [`DiskLoss`]; empty without a disk.
    pub last_outcome: &'static str,
    /// The imports that succeeded.
    pub import_count: u64,
    /// The blocks that they kept.
    pub block_count: u64,
    /// The others, by [`DiskLoss`].
    pub loss_counts: BTreeMap<String, u64>,
}

/// The records of an epoch that has ended in this process.
#[derive(Clone, Debug)]
pub struct RetainedRecords {
    /// Their epoch, and what it had applied and issued.
    pub origin: DiskOrigin,
    /// That epoch's key.
    pub key: RestartKey,
}

pub(super) struct Pending {
    pub(super) epoch: Epoch,
    /// `None` if the records are in a checkpoint.
    pub(super) retained: Option<RetainedRecords>,
    /// The current epoch, if it has got the release, and the deadline of its import.
    pub(super) claimant: Option<(Epoch, Timestamp)>,
    /// The deadline of a release.
    pub(super) erase_at: Timestamp,
}

/// Its lock is acquired before the store's.
#[derive(Default)]
pub(crate) struct Retention {
    pub(super) timeout: Duration,
    /// The key of the current epoch.
    pub(super) key: Option<RestartKey>,
    pub(super) pending: Option<Pending>,
    pub(super) history: ImportHistory,
}

/// The permission for one epoch to import the pending records.
pub struct Import {
    pub(super) claimant: Epoch,
    /// The epoch of the records.
    pub epoch: Epoch,
    /// The peer's answer.
    pub release: Release,
    /// Whether the caller must read the records from the checkpoint.
    pub needs_checkpoint: bool,
}

/// The content of a checkpoint, with ages on this process's clock.
pub struct CheckpointContent {
    /// The index, which lacks the purges after `applied_purge`. Its commit ids are 1 to `last_serial`.
    pub state: DiskState,
    /// See [`DiskOrigin`].
    pub applied_purge: PurgePosition,
    /// See [`DiskOrigin`].
    pub last_serial: u64,
}

impl Retention {
    pub(super) fn has_pending_records(&self) -> bool {
        self.pending.is_some()
    }

    pub(super) fn set_pending(&mut self, epoch: Epoch, retained: Option<RetainedRecords>, now: Timestamp) {
        self.pending = Some(Pending { epoch, retained, claimant: None, erase_at: now + self.timeout });
        self.history.last_outcome = "pending";
    }

    pub(super) fn find_pending(&self, import: &Import) -> Option<&Pending> {
        self.pending
            .as_ref()
            .filter(|pending| pending.claimant.is_some_and(|(epoch, _)| epoch == import.claimant))
    }
}
