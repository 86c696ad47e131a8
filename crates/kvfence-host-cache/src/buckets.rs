//! The hash index from labels to slots. Its cells are hints: the records decide, and a recheck restores a lost cell.

use crate::layout::{BUCKET_BYTES, BUCKET_CELLS, SLOT_BITS};
use crate::record::{Label, Phase, Record};
use crate::table::{Slot, Table};

/// Bounds [`Table::found_copies`], whose entries stay if their restore ends early.
const MAX_FOUND_COPY_COUNT: usize = 1024;

impl Table {
    /// Returns the offset of the bucket of `label`, and the bits above [`SLOT_BITS`] of its cell.
    fn locate_bucket(&self, label: &Label) -> (usize, u32) {
        let hash = label.compute_hash();
        let bucket = ((hash & 0xffff_ffff) * self.layout.bucket_count as u64) >> 32;
        (self.layout.buckets_offset + bucket as usize * BUCKET_BYTES, (hash >> 32) as u32 >> SLOT_BITS)
    }

    fn read_bucket(&self, offset: usize) -> [u32; BUCKET_CELLS] {
        let bytes = self.file.read_array(offset).unwrap_or([0; BUCKET_BYTES]);
        std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]))
    }

    /// Returns the slot that `cell` refers to, if it has a complete or partial copy.
    fn resolve_cell(&self, cell: u32) -> Option<Slot> {
        let index = (cell as usize & ((1 << SLOT_BITS) - 1)).checked_sub(1)?;
        let slot = (index < self.layout.slot_count).then(|| self.read_slot(index))??;
        matches!(slot.record.phase, Phase::Writing | Phase::Valid).then_some(slot)
    }

    /// Returns the complete and partial copies of `label`.
    pub(crate) fn find_copies(&self, label: Label) -> impl Iterator<Item = Slot> {
        let (offset, tag) = self.locate_bucket(&label);
        let cells = self.read_bucket(offset).into_iter().filter(move |cell| cell >> SLOT_BITS == tag);
        cells.filter_map(|cell| self.resolve_cell(cell)).filter(move |slot| slot.record.label == label)
    }

    /// Whether `label` has a complete copy, which the next [`Self::take_copy`] then need not search for.
    pub(crate) fn remember_copy(&self, label: Label) -> bool {
        let slot = self.find_copies(label).find(|slot| slot.record.phase == Phase::Valid);
        let mut found_copies = self.found_copies.lock();
        if found_copies.len() >= MAX_FOUND_COPY_COUNT {
            found_copies.clear();
        }
        match slot {
            Some(slot) => found_copies.insert(label.compute_hash(), slot),
            None => found_copies.remove(&label.compute_hash()),
        };
        slot.is_some()
    }

    /// Returns a complete copy of `label` that `is_usable` accepts. If it was replaced since [`Self::remember_copy`],
    /// its reader notices that.
    pub(crate) fn take_copy(&self, label: Label, is_usable: impl Fn(&Record) -> bool) -> Option<Slot> {
        let is_match = |Slot { record, .. }: &Slot| {
            record.label == label && record.phase == Phase::Valid && is_usable(record)
        };
        let remembered = self.found_copies.lock().remove(&label.compute_hash());
        remembered.filter(is_match).or_else(|| self.find_copies(label).find(is_match))
    }

    /// Enters `slot` into the bucket of its label. Returns false if that is full, or an earlier cell has another copy.
    pub(crate) fn link_slot(&self, slot: &Slot) -> bool {
        let (offset, tag) = self.locate_bucket(&slot.record.label);
        let (cells, new_cell) = (self.read_bucket(offset), (tag << SLOT_BITS) | (slot.index as u32 + 1));
        // Cells are never cleared. One is reusable once its slot is empty or belongs to another cell.
        let is_reusable = |&cell: &u32| {
            self.resolve_cell(cell)
                .is_none_or(|other| self.locate_bucket(&other.record.label) != (offset, cell >> SLOT_BITS))
        };
        // A search from the first cell would leave the used ones at the front, and read the record of each.
        let mut positions = (0..BUCKET_CELLS).map(|step| (tag as usize + step) % BUCKET_CELLS);
        if !cells.contains(&new_cell)
            && let Some(position) = positions.find(|&position| is_reusable(&cells[position]))
        {
            self.file.write_bytes(offset + position * 4, &new_cell.to_le_bytes());
        }
        self.find_copies(slot.record.label).next().is_some_and(|first| first.index == slot.index)
    }
}
