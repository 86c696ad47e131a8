//! Takes the disk tier from an ended epoch, and gives it to the next one, with or without its records.

use std::time::Duration;

use kvfence_core::membership::{ClaimError, Release, RestartKey};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_disk::shared_state::SharedState;

use crate::state::node::NodeState;
use crate::state::retention::{
    CheckpointContent, DiskLoss, Import, ImportHistory, Pending, RetainedRecords, Retention,
};
use crate::state::store::{BlockStore, DiskOrigin};

/// The longest time for which an epoch stays `Standby` for the read of a checkpoint.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(60);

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
            // A release is valid only in its epoch, so the next one claims the records again.
            (None, _) => retention.pending.iter_mut().for_each(|pending| pending.claimant = None),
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
                pending.claimant = Some((claimant, now + IMPORT_TIMEOUT));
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
            Some(CheckpointContent { state: mut imported, applied_purge, last_serial }) => {
                imported.copy_file_states(&state);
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
        assert_eq!(store.epoch(), import.claimant, "the end of an epoch cancels its import");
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

    /// Adds the records whose files have opened after the import to its count.
    pub(super) fn count_late_records(&self, disk: &SharedState) {
        let block_count = disk.lock().take_late_record_count();
        if block_count > 0 {
            tracing::info!(block_count, "kept the blocks of a drive that has opened after the import");
            self.retention().lock().history.block_count += block_count;
        }
    }

    pub(super) fn erase_old_records(&self, now: Timestamp) {
        let mut retention = self.retention().lock();
        let get_deadline = |pending: &Pending| pending.claimant.map_or(pending.erase_at, |(_, time)| time);
        if retention.pending.as_ref().is_some_and(|pending| now >= get_deadline(pending)) {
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
