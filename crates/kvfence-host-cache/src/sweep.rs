//! The periodic passes over a file's slots: erasure, repair and rechecks.

use std::collections::HashMap;
use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::ring::Epoch;
use rustix::fs::{SeekFrom, seek};

use crate::clock::{add_duration, has_expired, is_in_future, read_time_ms};
use crate::file::get_allocated_bytes;
use crate::layout::Counter;
use crate::pages::find_data;
use crate::policy::Margin;
use crate::record::{Phase, Record};
use crate::table::{Slot, Table};
use crate::victims::{CLAIMED, GROUP_SLOT_COUNT};

/// The namespaces that a pass of rechecks remembers, so that it need not read each copy's names.
const MAX_KNOWN_NAMESPACE_COUNT: usize = 1024;

impl Table {
    /// Erases stale and expired bytes, reclaims abandoned claims, and updates the victims and `margin`. Returns
    /// the number of copies.
    pub(crate) fn sweep(self: &Arc<Self>, is_in_grace_period: bool, margin: &mut Margin) -> u64 {
        let (now_ms, mut copy_count) = (read_time_ms(), 0);
        let last_sweep_ms = self.read_counter(Counter::SweepTime).unwrap_or(0);
        // After a shorter time without clients, each copy has had a recheck or still has time for one.
        if has_expired(last_sweep_ms, self.timing.recheck_interval, now_ms) {
            self.write_counter(Counter::GraceStartTime, now_ms);
        }
        let grace_start_ms = self.read_counter(Counter::GraceStartTime).unwrap_or(0);
        // The processes share one grace period, which a series of short-lived ones would otherwise renew forever.
        let used_grace_ms = self.read_counter(Counter::UsedGraceTime).unwrap_or(0);
        let keeps_unconfirmed = is_in_grace_period
            && !has_expired(grace_start_ms, self.timing.grace_period, now_ms)
            && Duration::from_millis(used_grace_ms) < self.timing.grace_period;
        let elapsed_ms = now_ms.saturating_sub(last_sweep_ms);
        let mut has_unconfirmed = false;
        self.write_counter(Counter::SweepTime, now_ms);
        let mut must_erase = |record: &Record| match record.phase {
            Phase::Unallocated | Phase::Free => false,
            Phase::Stale => true,
            _ if record.deadline_ms <= now_ms || is_in_future(record.time_ms, now_ms) => true,
            Phase::Writing | Phase::Changing => false,
            Phase::Valid => {
                let is_unconfirmed = has_expired(record.time_ms, self.timing.confirmation_timeout, now_ms);
                has_unconfirmed |= is_unconfirmed;
                is_unconfirmed && !keeps_unconfirmed
            }
        };
        for mut slots in self.read_slot_groups() {
            let (start, is_whole_group, mut group_bound) =
                (slots[0].index, slots.len() == GROUP_SLOT_COUNT, CLAIMED);
            for slot in slots.extract_if(.., |slot| must_erase(&slot.record)) {
                if !self.release_slot(&slot) {
                    // The slot may be free now.
                    group_bound = 0;
                }
            }
            let mut victims = self.victims.lock();
            for Slot { index, record } in &slots {
                let priority = self.get_priority(record, now_ms);
                victims.set_priority(*index, priority);
                if priority < CLAIMED {
                    margin.add_slot(priority, self.layout.slot_bytes);
                }
                group_bound = group_bound.min(priority);
                copy_count += u64::from(record.phase == Phase::Valid);
            }
            if is_whole_group {
                victims.set_bound(start, group_bound);
            }
        }
        if has_unconfirmed && keeps_unconfirmed {
            let step = Duration::from_millis(elapsed_ms).min(self.timing.sweep_interval);
            self.write_counter(Counter::UsedGraceTime, add_duration(used_grace_ms, step));
        } else if used_grace_ms > 0 {
            self.write_counter(Counter::UsedGraceTime, 0);
        }
        _ = self.file.access(|file| Ok(self.erase_unrecorded_data(file)));
        copy_count
    }

    /// Erases the unallocated slots in which the file has data, after damage or a lost claim.
    fn erase_unrecorded_data(&self, file: &File) -> Option<()> {
        let (mut index, mut has_checked_holes) = (0, false);
        loop {
            let slot_limit = self.read_slot_limit();
            index = self.victims.lock().find_unallocated(index).min(slot_limit.max(index));
            let offset = find_data(file, self.layout.get_slot_range(index).start)?;
            index = (offset - self.layout.data_offset) / self.layout.slot_bytes;
            let slot = (index < self.layout.slot_count).then(|| self.read_slot(index))??;
            self.raise_slot_limit(index);
            if slot.record.phase == Phase::Unallocated {
                if !std::mem::replace(&mut has_checked_holes, true) && !reports_holes(file, offset) {
                    return None;
                }
                self.release_slot(&slot);
            }
            index += 1;
        }
    }

    fn read_copies(self: &Arc<Self>) -> impl Iterator<Item = Slot> + use<> {
        self.read_slot_groups().flatten().filter(|slot| slot.record.phase == Phase::Valid)
    }

    /// Gives the copies of `epochs` the lowest priority, until an owner confirms them.
    pub(crate) fn demote_copies(self: &Arc<Self>, epochs: &[Epoch]) {
        let copies = self.read_copies().filter(|slot| epochs.contains(&slot.record.label.decode().0));
        for Slot { index, record } in copies.filter_map(|slot| self.reread_slot(&slot)) {
            self.update_slot(index, Record { popularity: 0, protected_until_ms: 0, ..record });
        }
    }

    /// Returns the copies that are due for a recheck. Gives up those that the answer's lookup would not find.
    pub(crate) fn list_rechecks(
        self: Arc<Self>,
        is_in_ring: impl Fn(&Epoch) -> bool,
        is_permitted: impl Fn(&Namespace) -> bool,
    ) -> impl Iterator<Item = (Namespace, Epoch, BlockKey)> {
        let mut namespaces = HashMap::<u64, Namespace>::new();
        self.read_copies().filter_map(move |slot| {
            let (epoch, key) = slot.record.label.decode();
            if !has_expired(slot.record.time_ms, self.timing.recheck_interval, read_time_ms())
                || !is_in_ring(&epoch)
            {
                return None;
            }
            let hash = slot.record.label.get_namespace_hash();
            let Some(namespace) = namespaces.get(&hash).cloned().or_else(|| self.read_namespace(&slot))
            else {
                self.invalidate_slot(&slot);
                return None;
            };
            if namespaces.len() < MAX_KNOWN_NAMESPACE_COUNT {
                namespaces.entry(hash).or_insert_with(|| namespace.clone());
            }
            if !is_permitted(&namespace) {
                return None;
            }
            let is_linked = self.link_slot(&slot);
            if !is_linked {
                self.invalidate_slot(&slot);
            }
            is_linked.then_some((namespace, epoch, key))
        })
    }
}

/// Whether the data at `offset` is real. A file system that does not report holes has data everywhere.
fn reports_holes(file: &File, offset: usize) -> bool {
    let Ok(metadata) = file.metadata() else { return false };
    let is_hole_reported =
        |start: usize| seek(file, SeekFrom::Hole(start as u64)).is_ok_and(|end| end < metadata.len());
    get_allocated_bytes(&metadata) >= metadata.len() || is_hole_reported(offset) || is_hole_reported(0)
}
