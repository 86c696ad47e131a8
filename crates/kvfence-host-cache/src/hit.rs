//! The record of a copy's use.

use kvfence_core::message::Commit;
use kvfence_core::time::Timestamp;

use crate::clock::{add_duration, has_expired};
use crate::record::{Phase, Record};
use crate::settings::Timing;
use crate::table::{Slot, Table};

/// A hit that changes the popularity and the protection time by at most an eighth is not written. While a copy
/// is protected, its popularity does not rank it.
const INSIGNIFICANT_CHANGE_DIVISOR: u32 = 8;

/// What a use changes in the record of a copy.
pub(crate) struct Hit {
    pub(crate) commit: Commit,
    pub(crate) sent_at: Timestamp,
    pub(crate) protected_until_ms: u64,
}

impl Hit {
    fn apply(&self, record: Record) -> Record {
        // Another process may have protected the copy for longer.
        let protected_until_ms = record.protected_until_ms.max(self.protected_until_ms);
        let answered = record.apply_answer(&self.commit, self.sent_at);
        // An answer from the same millisecond may be the later one.
        let max_deadline_ms = if answered.time_ms == record.time_ms { record.deadline_ms } else { u64::MAX };
        Record { protected_until_ms, deadline_ms: answered.deadline_ms.min(max_deadline_ms), ..answered }
    }

    /// Whether the change of `record` is worth a read and a write. A recheck would make the small changes anyway.
    pub(crate) fn is_significant(&self, record: &Record, timing: &Timing, now_ms: u64) -> bool {
        let updated = self.apply(*record);
        let [old_protection_ms, new_protection_ms] =
            [record, &updated].map(|record| record.protected_until_ms.saturating_sub(now_ms));
        has_expired(record.time_ms, timing.recheck_interval / 2, now_ms)
            || add_duration(updated.deadline_ms, timing.sweep_interval) < record.deadline_ms
            || old_protection_ms == 0
                && updated.popularity.abs_diff(record.popularity)
                    > record.popularity / INSIGNIFICANT_CHANGE_DIVISOR
            || new_protection_ms - old_protection_ms
                > new_protection_ms / u64::from(INSIGNIFICANT_CHANGE_DIVISOR)
    }

    /// Updates the record of `slot`, if it still has that copy.
    pub(crate) fn write(&self, table: &Table, slot: &Slot) {
        if let Some(slot) = table.reread_slot(slot).filter(|slot| slot.record.phase == Phase::Valid) {
            table.update_slot(slot.index, self.apply(slot.record));
        }
    }
}
