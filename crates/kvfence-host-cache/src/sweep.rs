//! The periodic passes over a file's slots: erasure, repair and rechecks.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::ring::Epoch;
use rustix::fs::{SeekFrom, seek};

use crate::file::get_allocated_bytes;
use crate::state::{Phase, has_expired, is_in_future, read_time_ms};
use crate::table::{Counter, Field, Slot, Table};

impl Table {
    /// Erases stale and expired bytes, reclaims abandoned claims, and repairs the hints.
    pub(crate) fn sweep(&self, is_in_grace_period: bool) {
        let now_ms = read_time_ms();
        // Processes take turns, except those that would leave unconfirmed copies in place.
        let take_turn =
            |time_ms| has_expired(time_ms, self.timing.sweep_interval / 2, now_ms).then_some(now_ms);
        if !is_in_grace_period
            && self.get_counter(Counter::SweepTime).fetch_update(SeqCst, SeqCst, take_turn).is_err()
        {
            return;
        }
        self.find_unrecorded_data();
        for slot in self.iterate_slots().take_while(|_| !self.mapping.has_faulted()) {
            let must_erase = match slot.state.get_phase() {
                Phase::Unallocated => false,
                _ if is_in_future(slot.state.get_time_ms(), now_ms) => true,
                // Damage can give a copy any phase.
                phase
                    if self.load_field(slot.index, Field::ConfirmationTime) != 0
                        && (phase == Phase::Free || now_ms >= self.load_expiry_time(slot.index)) =>
                {
                    true
                }
                Phase::Free => {
                    // The admission threshold of a slot that was taken from another file decays.
                    let priority = self.get_priority(slot);
                    if priority > 0 && self.is_unchanged(slot) {
                        self.store_field(slot.index, Field::Priority, u64::from(priority) * 3 / 4);
                    }
                    false
                }
                Phase::Writing | Phase::Changing => {
                    has_expired(slot.state.get_time_ms(), self.timing.claim_timeout, now_ms)
                }
                Phase::Valid => !self.is_worth_keeping(slot, is_in_grace_period, now_ms),
                Phase::Stale => true,
            };
            if must_erase {
                self.release_slot(slot);
            }
            self.update_victim_tree(slot.index);
        }
    }

    fn is_worth_keeping(&self, slot: Slot, is_in_grace_period: bool, now_ms: u64) -> bool {
        let confirmation_time = self.load_field(slot.index, Field::ConfirmationTime);
        let label = self.load_label(slot.index);
        now_ms < self.load_expiry_time(slot.index)
            && (is_in_grace_period
                || !has_expired(confirmation_time, self.timing.confirmation_timeout, now_ms))
            && self.link_slot(slot.index, &label)
    }

    /// Marks unallocated slots as stale if the file has data there, after damage or a lost claim.
    fn find_unrecorded_data(&self) {
        let Ok(file) = self.open_file() else { return };
        // A file system that does not report holes has data everywhere.
        let is_sparse = file.metadata().is_ok_and(|metadata| get_allocated_bytes(&metadata) < metadata.len());
        if is_sparse
            && seek(&file, SeekFrom::Hole(0)).is_ok_and(|offset| offset == self.layout.file_bytes as u64)
        {
            return;
        }
        let mut index = 0;
        while index < self.layout.slot_count && !self.mapping.has_faulted() {
            if index < self.get_slot_limit() && self.get_slot(index).state.get_phase() != Phase::Unallocated {
                index += 1;
                continue;
            }
            let start = self.layout.get_slot_range(index).start as u64;
            let Ok(offset) = seek(&file, SeekFrom::Data(start)) else { return };
            index = (offset as usize - self.layout.data_offset) / self.layout.slot_bytes;
            if index >= self.layout.slot_count {
                return;
            }
            self.get_counter(Counter::SlotLimit).fetch_max(index as u64 + 1, SeqCst);
            let slot = self.get_slot(index);
            if slot.state.get_phase() == Phase::Unallocated {
                self.set_phase(slot, Phase::Stale);
            }
            index += 1;
        }
    }

    /// Gives the copies of `epochs` the lowest priority, until an owner confirms them.
    pub(crate) fn demote_copies(&self, epochs: &[Epoch]) {
        for slot in self.iterate_slots().filter(|slot| slot.state.get_phase() == Phase::Valid) {
            if epochs.contains(&self.load_label(slot.index).decode().0) {
                self.store_field(slot.index, Field::Priority, 1);
                self.update_victim_tree(slot.index);
            }
        }
    }

    /// Claims, as the iterator advances, the copies that are due for a recheck.
    pub(crate) fn claim_rechecks(
        &self,
        is_in_ring: impl Fn(&Epoch) -> bool,
    ) -> impl Iterator<Item = (Namespace, Epoch, BlockKey)> {
        let now_ms = read_time_ms();
        self.iterate_slots().filter(|slot| slot.state.get_phase() == Phase::Valid).filter_map(move |slot| {
            let recheck_time = self.get_recheck_time(slot.index);
            let time_ms = recheck_time.load(Relaxed);
            if !has_expired(time_ms, self.timing.recheck_interval, now_ms) {
                return None;
            }
            let (epoch, key) = self.load_label(slot.index).decode();
            let is_claimed =
                is_in_ring(&epoch) && recheck_time.compare_exchange(time_ms, now_ms, SeqCst, SeqCst).is_ok();
            is_claimed.then(|| (self.header.namespace.clone(), epoch, key))
        })
    }
}
