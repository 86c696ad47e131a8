//! Listing the records in bounded steps, and rebuilding an index from such a list.

use std::ops::{Bound, Range};
use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use serde::{Deserialize, Serialize};

use super::disk_state::DiskState;
use super::index::Stage;
use super::log::Log;
use super::secrets::RecordSecret;
use crate::block::{AgeOrigin, BlockInfo, BlockName, Confirmation};
use crate::layout::DriveLayout;

/// The progress of an export. The default is its start.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ListCursor {
    partition_slot: usize,
    last_entry: Option<(AgeOrigin, u32)>,
}

/// A block that has an entry, written or not. It may be expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedBlock<'a> {
    /// The block's name.
    pub name: BlockName<'a>,
    /// The [`IdHasher`](crate::block::IdHasher) id of that name.
    pub id: BlockId,
    /// The block's commit.
    pub info: BlockInfo,
    /// Whether the block has left the host's memory since its last offer.
    pub is_evicted: bool,
    /// What another node has answered to its offer.
    pub confirmation: Confirmation,
    /// The drive that has the record, or will get it.
    pub drive_index: u8,
    /// The segments that its drive has opened since the record's write or last use. A drain sorts by this.
    pub idle_segment_count: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LogSnapshot {
    pub(crate) layout: DriveLayout,
    sequences: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordSnapshot {
    pub(crate) key: BlockKey,
    pub(crate) info: BlockInfo,
    pub(crate) drive_index: u8,
    pub(crate) offset: u64,
    last_use: u32,
    pub(crate) secret: RecordSecret,
}

impl DiskState {
    /// Returns the unpurged block whose name has `id`.
    pub fn find_block(&self, id: BlockId) -> Option<ListedBlock<'_>> {
        self.index.find_by_block_id(id).map(|slot| self.describe_block(slot))
    }

    /// Returns the end of the range for [`Self::list_blocks`].
    pub fn count_slots(&self) -> usize {
        self.index.count_slots()
    }

    /// Returns the unpurged blocks in `slots`. An entry keeps its slot, so a listing in steps misses only new ones.
    pub fn list_blocks(&self, slots: Range<usize>) -> impl Iterator<Item = ListedBlock<'_>> {
        let slots = slots.map(|slot| slot as u32).filter(|&slot| self.index.is_slot_live(slot));
        slots.map(|slot| self.describe_block(slot))
    }

    /// Purges the model version of each namespace that `is_purged` selects.
    pub fn purge_namespaces(&mut self, is_purged: impl Fn(&Namespace) -> bool) {
        let namespaces = self.index.partitions.iter().map(|(_, partition)| &partition.namespace);
        for namespace in Vec::from_iter(namespaces.filter(|namespace| is_purged(namespace)).cloned()) {
            self.purge(&namespace.tenant, Some(&namespace.model_version));
        }
    }

    /// Records that the host has lost its memory and its confirmations, and makes every block older by `added_age`. It
    /// visits each entry.
    pub fn forget_memory(&mut self, added_age: Duration) {
        self.index.add_age(added_age);
        for slot in 0..self.index.count_slots() as u32 {
            match self.index.is_slot_live(slot).then(|| self.index.get(slot).stage) {
                Some(Stage::Queued) => self.remove_entry(slot),
                Some(_) => {
                    self.index.set_evicted(slot, true);
                    self.confirm_entry(slot, Confirmation::None);
                }
                None => {}
            }
        }
    }

    fn describe_block(&self, slot: u32) -> ListedBlock<'_> {
        let entry = self.index.get(slot);
        let log = &self.drives[usize::from(entry.drive_index)].log;
        ListedBlock {
            name: BlockName { namespace: &self.index.get_partition(slot).namespace, key: &entry.key },
            id: self.index.compute_block_id(slot),
            info: entry.info,
            is_evicted: entry.is_evicted,
            confirmation: entry.confirmation,
            drive_index: entry.drive_index,
            idle_segment_count: match entry.stage {
                Stage::Queued => 0,
                _ => log.sequence - entry.last_use.max(log.get_sequence(entry.offset)),
            },
        }
    }

    /// Returns at most `limit` further records of one namespace, oldest first, or `None` at the end. Purged ones are left
    /// out. So may be one that is added, or whose age is raised, during the export.
    pub(crate) fn export_records(
        &self,
        cursor: &mut ListCursor,
        limit: usize,
    ) -> Option<(&Namespace, impl Iterator<Item = RecordSnapshot>)> {
        let (namespace, slots) = self.list_slots(cursor, limit)?;
        Some((namespace, slots.into_iter().map(|slot| self.export_record(slot))))
    }

    /// Returns a drive's oldest record, with the size of its block.
    pub(crate) fn export_oldest_record(&self, drive_index: usize) -> Option<(usize, RecordSnapshot)> {
        let slot = self.drives[drive_index].log.find_oldest_record()?;
        Some((self.index.get_partition(slot).namespace.block_bytes, self.export_record(slot)))
    }

    fn export_record(&self, slot: u32) -> RecordSnapshot {
        let entry = self.index.get(slot);
        RecordSnapshot {
            key: entry.key,
            info: entry.info,
            drive_index: entry.drive_index,
            offset: entry.offset,
            last_use: entry.last_use,
            secret: self.index.secrets.load(slot),
        }
    }

    pub(crate) fn export_logs(&self) -> Vec<LogSnapshot> {
        assert!(!self.is_writable, "a later write could open a segment that the snapshot lists as free");
        let logs = self.drives.iter().map(|drive| &drive.log);
        logs.map(|log| LogSnapshot { layout: log.layout, sequences: log.list_sequences() }).collect()
    }

    /// Begins an import into a new state, at the `drive_indexes` from [`Self::match_drives`]. The segments stay pinned while
    /// `import_records` runs, and those without a record are freed afterwards.
    pub(crate) fn import_logs<T>(
        &mut self,
        snapshots: &[LogSnapshot],
        drive_indexes: &[Option<usize>],
        import_records: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let mut pins = Vec::new();
        for (snapshot, &drive_index) in snapshots.iter().zip(drive_indexes) {
            let Some(drive_index) = drive_index else { continue };
            let drive = &mut self.drives[drive_index];
            assert!(drive.log.sequence == 0 && drive.write_queue.length == 0, "the state is not new");
            drive.log = Log::new(snapshot.layout, &snapshot.sequences);
            for (segment_index, _) in (0..).zip(&snapshot.sequences).filter(|&(_, &sequence)| sequence > 0) {
                pins.push((drive_index, drive.log.pin(segment_index * snapshot.layout.segment_bytes)));
            }
        }
        let result = import_records(self);
        pins.into_iter().for_each(|(drive_index, pin)| self.drives[drive_index].log.unpin(pin));
        result
    }

    /// Adds a record, within [`Self::import_logs`]. A smaller index than the exporter's evicts as usual.
    pub(crate) fn import_record(&mut self, namespace: &Namespace, record: &RecordSnapshot) {
        assert!(self.free_index_memory(), "an empty index has room for one entry");
        let drive_index = usize::from(record.drive_index);
        let slot = self.index.insert(BlockName { namespace, key: &record.key }, record.info, drive_index);
        self.index.secrets.store(slot, &record.secret);
        self.index.set_evicted(slot, true);
        let log = &mut self.drives[drive_index].log;
        log.add_record(&mut self.index, slot, record.offset);
        let entry = self.index.get_mut(slot);
        (entry.stage, entry.last_use) = (Stage::Stored, record.last_use.min(log.sequence));
    }

    fn list_slots(&self, cursor: &mut ListCursor, limit: usize) -> Option<(&Namespace, Vec<u32>)> {
        while cursor.partition_slot < self.index.partitions.capacity() {
            if let Some(partition) =
                self.index.partitions.get(cursor.partition_slot).filter(|partition| !partition.is_purged)
            {
                let range = (cursor.last_entry.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
                let entries: Vec<_> = partition.by_age.range(range).take(limit).copied().collect();
                if let Some(&last_entry) = entries.last() {
                    cursor.last_entry = Some(last_entry);
                    let slots = entries.into_iter().map(|(_, slot)| slot);
                    return Some((
                        &partition.namespace,
                        slots.filter(|&slot| self.index.get(slot).stage == Stage::Stored).collect(),
                    ));
                }
            }
            *cursor = ListCursor { partition_slot: cursor.partition_slot + 1, last_entry: None };
        }
        None
    }
}
