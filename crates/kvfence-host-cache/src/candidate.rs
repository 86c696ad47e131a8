//! Decides whether a block gets a slot, and claims that slot.

use std::sync::Arc;

use crate::backlog::Candidate;
use crate::clock::read_time_ms;
use crate::directory::Directory;
use crate::insertion::Insertion;
use crate::policy::{Priority, compute_replacement_limit};
use crate::record::{Label, Phase};
use crate::slot_format::SlotFormat;
use crate::table::Table;

/// Concurrent writers choose the same victim, so a claim can fail.
const MAX_CLAIM_ATTEMPT_COUNT: usize = 4;

/// Why a block got no slot.
#[derive(PartialEq, Eq)]
pub(crate) enum Refusal {
    /// The next round of allocation may provide a slot.
    NeedsMemory,
    /// The block has a copy, has expired, or ranks below all copies.
    Unneeded,
}

impl Candidate {
    fn find_table(&self, directory: &Directory) -> Option<Arc<Table>> {
        directory.find_table(&self.cluster_name, SlotFormat::new(&self.namespace))
    }

    /// Whether a claim is likely to succeed. It accesses no file, and records a refusal.
    pub(crate) fn may_get_slot(&self, directory: &Directory) -> bool {
        let Some(table) = self.find_table(directory) else {
            let is_working = directory.status.lock().problem.is_none();
            if !is_working {
                directory.request_file(&self.cluster_name, &self.namespace);
            }
            return is_working;
        };
        table.record_use();
        let priority = compute_replacement_limit(table.get_priority(&self.record, read_time_ms()));
        let has_victim = table.victims.lock().find_lowest_group(priority).is_some();
        if has_victim || table.demand.may_gain_memory(priority) {
            return true;
        }
        self.record_attempt(directory, &table, Some((self.record.label, priority)));
        false
    }

    /// Claims a slot, if one is free or holds a block of lower priority, and no copy exists.
    pub(crate) fn claim_slot(&self, directory: &Arc<Directory>) -> Result<Insertion, Refusal> {
        let (record, now_ms) = (self.record, read_time_ms());
        if record.deadline_ms <= now_ms {
            return Err(Refusal::Unneeded);
        }
        let Some(table) = self.find_table(directory) else {
            directory.request_file(&self.cluster_name, &self.namespace);
            return Err(Refusal::NeedsMemory);
        };
        for slot in table.find_copies(record.label) {
            if slot.record.commit_id == record.commit_id {
                return Err(Refusal::Unneeded);
            }
            table.invalidate_slot(&slot);
        }
        table.record_use();
        let priority = compute_replacement_limit(table.get_priority(&record, now_ms));
        let mut victims = (0..MAX_CLAIM_ATTEMPT_COUNT).map_while(|_| table.find_victim(priority));
        let claim = victims.find_map(|(victim, victim_priority)| {
            let evicted =
                (victim.record.phase == Phase::Valid).then_some((victim.record.label, victim_priority));
            Some((Insertion::begin(directory, &table, &victim, &self.namespace, record)?, evicted))
        });
        let dropped = claim.as_ref().map_or(Some((record.label, priority)), |(_, evicted)| *evicted);
        let may_gain_memory = self.record_attempt(directory, &table, dropped);
        match claim {
            Some((insertion, _)) => insertion.link().ok_or(Refusal::Unneeded),
            None if may_gain_memory => Err(Refusal::NeedsMemory),
            None => Err(Refusal::Unneeded),
        }
    }

    /// Requests memory and returns true if the block's file has no free slot, although the directory had room.
    pub(crate) fn request_free_slot(&self, directory: &Directory) -> bool {
        self.find_table(directory).is_some_and(|table| {
            let is_needed = !table.demand.is_full() && table.find_victim(1).is_none();
            is_needed && table.demand.record_attempt(0, 0)
        })
    }

    /// Records an attempt that refused or evicted the block `dropped`. Returns whether the file may gain memory.
    fn record_attempt(
        &self,
        directory: &Directory,
        table: &Table,
        dropped: Option<(Label, Priority)>,
    ) -> bool {
        if let Some((label, _)) = dropped.filter(|_| table.demand.is_full()) {
            directory.policy.lock().record_drop(label.compute_key_hash(), table.layout.slot_bytes);
        }
        let lost_priority = dropped.map_or(0, |(_, priority)| priority);
        let may_gain_memory = table.demand.record_attempt(self.record.label.compute_hash(), lost_priority);
        if may_gain_memory {
            directory.request_growth();
        }
        may_gain_memory
    }
}
