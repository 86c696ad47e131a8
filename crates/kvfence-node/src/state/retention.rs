//! Keeps the disk tier's records between two epochs, in memory or in a checkpoint.
//!
//! While records are *pending*, no store has the tier, and a new epoch stays `Standby`, so it has no block of its own.
//! They become readable only through [`NodeState::import_disk`], which needs a peer's [`Release`].

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::membership::{ClaimError, PurgePosition, Release, RestartKey};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_disk::state::DiskState;

use crate::state::node::NodeState;
use crate::state::store::{BlockStore, DiskOrigin};

/// The longest time for which an epoch stays `Standby` for the read of a checkpoint.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(60);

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
    /// The release or the import took too long, or the node had no epoch for `--restart-timeout`.
    Timeout,
    /// The purge log does not continue the one that the records have seen.
    PurgeLogGap,
    /// The new epoch ended during the import.
    EpochEnded,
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
            Self::EpochEnded => "epoch_ended",
        }
    }
}

impl From<ClaimError> for DiskLoss {
    fn from(error: ClaimError) -> Self {
        match error {
            ClaimError::OtherGeneration => Self::OtherGeneration,
            ClaimError::NoKey => Self::NoKey,
            ClaimError::Timeout => Self::Timeout,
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

struct Pending {
    epoch: Epoch,
    /// `None` if the records are in a checkpoint.
    retained: Option<RetainedRecords>,
    /// The epoch that has got the release.
    claimant: Option<Epoch>,
    erase_at: Timestamp,
}

/// Its lock is acquired before the store's.
#[derive(Default)]
pub(crate) struct Retention {
    timeout: Duration,
    /// The key of the current epoch.
    key: Option<RestartKey>,
    pending: Option<Pending>,
    history: ImportHistory,
}

/// The permission for one epoch to import the pending records.
pub struct Import {
    claimant: Epoch,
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

impl NodeState {
    /// Sets `--restart-timeout`, and the epoch of the previous process's checkpoint. Call it before the first epoch.
    pub fn start_retention(&self, timeout: Duration, checkpoint: Result<Epoch, DiskLoss>, now: Timestamp) {
        let mut retention = self.retention().lock();
        retention.timeout = timeout;
        match checkpoint {
            _ if timeout.is_zero() => self.discard_records(&mut retention, DiskLoss::Disabled),
            Ok(epoch) => retention.set_pending(epoch, None, now),
            Err(loss) => self.discard_records(&mut retention, loss),
        }
    }

    /// Returns the value from [`Self::start_retention`], or zero.
    pub fn get_restart_timeout(&self) -> Duration {
        self.retention().lock().timeout
    }

    /// Records the key that the current epoch deposits.
    pub fn set_restart_key(&self, key: RestartKey) {
        self.retention().lock().key = Some(key);
    }

    /// Returns the epoch whose records are pending.
    pub fn get_claimed_epoch(&self) -> Option<Epoch> {
        self.retention().lock().pending.as_ref().map(|pending| pending.epoch)
    }

    /// Returns what a checkpoint needs, if the last epoch has left records in the tier.
    pub fn get_retained_records(&self) -> Option<RetainedRecords> {
        self.retention().lock().pending.as_ref()?.retained.clone()
    }

    /// Returns the outcomes so far.
    pub fn get_import_history(&self) -> ImportHistory {
        self.retention().lock().history.clone()
    }

    /// Takes the tier from `store`, whose epoch has ended.
    pub(super) fn retain_records(&self, retention: &mut Retention, store: &BlockStore, now: Timestamp) {
        match (store.detach_disk(), retention.key.take()) {
            (Some(_), _) if store.count_disk_entries() == 0 => {}
            (Some(origin), Some(key)) => {
                retention.set_pending(origin.epoch, Some(RetainedRecords { origin, key }), now);
            }
            (Some(_), None) => self.discard_records(retention, DiskLoss::Disabled),
            (None, _) if retention.pending.as_ref().is_some_and(|pending| pending.claimant.is_some()) => {
                self.discard_records(retention, DiskLoss::EpochEnded);
            }
            (None, _) => {}
        }
    }

    /// Handles the result of the current epoch's claim of `epoch`. Pass what it returns to [`Self::import_disk`].
    pub fn finish_claim(
        &self,
        epoch: Epoch,
        result: Result<Release, ClaimError>,
        now: Timestamp,
    ) -> Option<Import> {
        let (mut retention, claimant) = (self.retention().lock(), self.get_store()?.epoch());
        let pending = retention
            .pending
            .as_mut()
            .filter(|pending| pending.epoch == epoch && pending.claimant.is_none())?;
        let loss = match result {
            Ok(release) if pending.retained.as_ref().is_none_or(|retained| retained.key == release.key) => {
                (pending.claimant, pending.erase_at) = (Some(claimant), now + IMPORT_TIMEOUT);
                return Some(Import {
                    claimant,
                    epoch,
                    release,
                    needs_checkpoint: pending.retained.is_none(),
                });
            }
            Ok(_) => DiskLoss::NoKey,
            Err(error) => error.into(),
        };
        self.discard_records(&mut retention, loss);
        None
    }

    /// Makes the pending records readable, without those of later purges. Returns whether it did. It visits each record,
    /// and calls `read_checkpoint` if [`Import::needs_checkpoint`].
    pub fn import_disk(
        &self,
        import: &Import,
        read_checkpoint: impl FnOnce() -> Option<CheckpointContent>,
    ) -> bool {
        let disk = self.store_context().disk().expect("only a tier has pending records");
        let content = import.needs_checkpoint.then(read_checkpoint);
        let retention = self.retention().lock();
        let Some(retained) = retention.find_pending(import).map(|pending| pending.retained.clone()) else {
            return false;
        };
        // No store can get the tier without this lock, so the membership thread need not wait for the work under it.
        let mut state = disk.lock();
        drop(retention);
        let origin = match content.flatten() {
            Some(CheckpointContent { state: imported, applied_purge, last_serial }) => {
                *state = imported;
                Some(DiskOrigin { epoch: import.epoch, applied_purge, last_serial })
            }
            // The process's own clock has stood still if its machine was frozen.
            None => retained.map(|retained| {
                let Release { depositor_clock, requested_at, .. } = import.release;
                state.forget_memory(depositor_clock.duration_since(requested_at));
                retained.origin
            }),
        };
        drop(state);
        self.attach_records(import, origin)
    }

    fn attach_records(&self, import: &Import, origin: Option<DiskOrigin>) -> bool {
        let mut retention = self.retention().lock();
        let Some(store) = retention.find_pending(import).and_then(|_| self.get_store()) else { return false };
        assert_eq!(store.epoch(), import.claimant, "the end of an epoch discards its import");
        let result = origin.ok_or(DiskLoss::BadCheckpoint);
        match result.and_then(|origin| store.import_disk(origin).ok_or(DiskLoss::PurgeLogGap)) {
            Ok(block_count) => {
                tracing::info!(block_count, previous_epoch = %import.epoch, "kept the blocks on disk");
                let Retention { pending, history, .. } = &mut *retention;
                (*pending, history.last_outcome) = (None, "kept");
                history.import_count += 1;
                history.block_count += block_count;
                self.request_handover_poll();
                true
            }
            Err(loss) => {
                self.discard_records(&mut retention, loss);
                false
            }
        }
    }

    pub(super) fn erase_old_records(&self, now: Timestamp) {
        let mut retention = self.retention().lock();
        if retention.pending.as_ref().is_some_and(|pending| now >= pending.erase_at) {
            self.discard_records(&mut retention, DiskLoss::Timeout);
        }
    }

    /// Overwrites the key of every record, and gives the empty tier to the current store.
    fn discard_records(&self, retention: &mut Retention, loss: DiskLoss) {
        let Some(disk) = self.store_context().disk() else { return };
        tracing::info!(reason = loss.as_str(), "the next blocks on disk start from an empty tier");
        (retention.pending, retention.history.last_outcome) = (None, loss.as_str());
        *retention.history.loss_counts.entry(loss.as_str().into()).or_default() += 1;
        disk.lock().clear();
        self.get_store().inspect(|store| store.attach_empty_disk());
    }
}

impl Retention {
    pub(super) fn has_pending_records(&self) -> bool {
        self.pending.is_some()
    }

    fn set_pending(&mut self, epoch: Epoch, retained: Option<RetainedRecords>, now: Timestamp) {
        self.pending = Some(Pending { epoch, retained, claimant: None, erase_at: now + self.timeout });
        self.history.last_outcome = "pending";
    }

    fn find_pending(&self, import: &Import) -> Option<&Pending> {
        self.pending.as_ref().filter(|pending| pending.claimant == Some(import.claimant))
    }
}
