//! Divides a directory's capacity among its files.
//!
//! While there is room, a file gets free slots ahead of its insertions. After that, memory moves from
//! the copies of lowest priority in other files to a file that had to refuse or replace higher ones.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, iter, mem};

use crate::clock::read_time_ms;
use crate::file::{get_allocated_bytes, has_current_format, list_files};
use crate::headroom::measure_file_system;
use crate::policy::Priority;
use crate::table::{Slot, Table};
use crate::victims::{CLAIMED, UNALLOCATED};

/// The bounds of the free slots that a file in use keeps ready.
const MIN_RESERVE_BYTES: usize = 4 << 20;
const MAX_RESERVE_BYTES: usize = 16 << 20;
/// The most memory that one file gets in a round.
const STEP_BYTES: u64 = 16 << 20;
/// A reservation has one slot, or the capacity divided by this. A stopped process keeps that much from other files.
const RESERVATION_DIVISOR: u64 = 256;

/// One round of allocation.
pub(crate) struct Budget<'a> {
    pub(crate) directory: &'a Path,
    pub(crate) tables: &'a [Arc<Table>],
    pub(crate) allocated_bytes: u64,
    /// The reservations in other files than the one that is being served.
    pub(crate) reserved_bytes: u64,
    pub(crate) limit_bytes: u64,
}

impl<'a> Budget<'a> {
    /// Frees the slots of lowest priority until the directory is within its limit.
    pub(crate) fn trim(&mut self) {
        while self.allocated_bytes > self.limit_bytes
            && let Some((table, slot, _)) = self.find_victim(None, CLAIMED)
            && self.release_slot(table, &slot)
        {}
    }

    /// Serves the demand of `table`. Returns whether it gained memory.
    pub(crate) fn serve_demand(&mut self, table: &Table) -> io::Result<bool> {
        let slot_bytes = table.layout.slot_bytes;
        let mut losses: Vec<_> = mem::take(&mut *table.demand.losses.lock()).into_iter().collect();
        if table.victims.lock().find_unallocated(0) >= table.layout.slot_count {
            table.demand.threshold.store(CLAIMED, Relaxed);
            return Ok(false);
        }
        let free_count = table.victims.lock().count_free_slots();
        let room_bytes = self.limit_bytes.saturating_sub(self.get_used_bytes());
        if room_bytes >= slot_bytes as u64 {
            table.demand.threshold.store(0, Relaxed);
            let attempt_count = table.demand.recent_attempt_count.load(Relaxed);
            if attempt_count == 0 {
                return Ok(false);
            }
            let reserve_bytes = (2 * attempt_count * slot_bytes).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
            let step_count = ((room_bytes / 8).min(STEP_BYTES) as usize).div_ceil(slot_bytes);
            // Much of a round's cost does not depend on its size, so it waits for a whole step or half of the reserve.
            let reserve_count = reserve_bytes.div_ceil(slot_bytes);
            let missing_count = reserve_count.saturating_sub(free_count);
            let is_due = missing_count >= step_count.min(reserve_count / 2);
            let count = if is_due { missing_count.min(step_count) } else { 0 };
            // The losses matter if the room ends before they are served.
            table.demand.losses.lock().extend(losses.into_iter().skip(count));
            return Ok(self.allocate_slots(table, &vec![0; count])? > 0);
        }
        losses.sort_unstable_by_key(|(_, priority)| *priority);
        losses.truncate(losses.len().saturating_sub(free_count));
        let mut thresholds = Vec::new();
        while let Some((_, priority)) = losses.pop() {
            let Some(threshold) = self.free_memory(table, priority, (thresholds.len() + 1) * slot_bytes)
            else {
                break;
            };
            thresholds.push(threshold);
            if (thresholds.len() * slot_bytes) as u64 >= STEP_BYTES {
                table.demand.losses.lock().extend(losses);
                break;
            }
        }
        let lowest_priority = self.find_victim(Some(table), CLAIMED).map(|(_, _, priority)| priority);
        table.demand.threshold.store(lowest_priority.unwrap_or(CLAIMED), Relaxed);
        Ok(self.allocate_slots(table, &thresholds)? > 0)
    }

    fn get_used_bytes(&self) -> u64 {
        self.allocated_bytes + self.reserved_bytes
    }

    fn find_victim(&self, excluded: Option<&Table>, limit: Priority) -> Option<(&'a Table, Slot, Priority)> {
        let tables = self
            .tables
            .iter()
            .filter(|table| excluded.is_none_or(|excluded| excluded.file.inode != table.file.inode));
        let victims = tables
            .filter_map(|table| table.find_victim(limit).map(|(slot, priority)| (&**table, slot, priority)));
        victims.min_by_key(|(_, _, priority)| *priority)
    }

    fn release_slot(&mut self, table: &Table, slot: &Slot) -> bool {
        let is_freed = table.release_slot(slot);
        if is_freed {
            self.allocated_bytes = self.allocated_bytes.saturating_sub(table.layout.slot_bytes as u64);
        }
        is_freed
    }

    /// Makes room for `byte_count` bytes from slots of other files below `priority`, or frees nothing.
    /// Returns the highest priority that it evicted.
    fn free_memory(&mut self, receiver: &Table, priority: Priority, byte_count: usize) -> Option<Priority> {
        let required_bytes = (self.get_used_bytes() + byte_count as u64).saturating_sub(self.limit_bytes);
        let (mut victims, mut victim_bytes) = (Vec::new(), 0);
        while victim_bytes < required_bytes
            && let Some((table, slot, victim_priority)) = self.find_victim(Some(receiver), priority)
        {
            table.victims.lock().set_priority(slot.index, CLAIMED);
            victim_bytes += table.layout.slot_bytes as u64;
            victims.push((table, slot, victim_priority));
        }
        for (table, slot, _) in &victims {
            table.update_victims(slot, read_time_ms());
            if victim_bytes >= required_bytes {
                self.release_slot(table, slot);
            }
        }
        let has_room = self.get_used_bytes() + byte_count as u64 <= self.limit_bytes;
        has_room.then(|| victims.last().map_or(0, |(_, _, priority)| *priority))
    }

    /// Adds one free slot for each admission threshold. Returns how many the file and the directory had room for.
    fn allocate_slots(&mut self, table: &Table, thresholds: &[Priority]) -> io::Result<usize> {
        let slot_bytes = table.layout.slot_bytes as u64;
        let batch_slot_count = (table.header.capacity_bytes / RESERVATION_DIVISOR / slot_bytes).max(1);
        let mut count = 0;
        for thresholds in thresholds.chunks(batch_slot_count as usize) {
            let indexes: Vec<_> = list_unallocated_slots(table).take(thresholds.len()).collect();
            let added_count = table
                .run_reserved(&indexes, || self.allocate_reserved_slots(table, &indexes, thresholds))??;
            self.allocated_bytes += added_count as u64 * slot_bytes;
            count += added_count;
            if added_count < thresholds.len() {
                break;
            }
        }
        Ok(count)
    }

    fn allocate_reserved_slots(
        &self,
        table: &Table,
        indexes: &[usize],
        thresholds: &[Priority],
    ) -> io::Result<usize> {
        if indexes.is_empty() || !self.has_room()? {
            return Ok(0);
        }
        let thresholds = thresholds.iter().map(|&threshold| threshold.try_into().unwrap_or(u32::MAX));
        table.allocate_slots(indexes, &Vec::from_iter(thresholds))
    }

    /// Whether the directory stays within its limits if all reserved slots get memory.
    fn has_room(&self) -> io::Result<bool> {
        // A reserved slot can lose its memory after its record was read, and a reservation can end with new memory
        // before it is seen. So the files are measured before and after the reservations.
        let Some(earlier_bytes) = self.measure_files()? else { return Ok(false) };
        let reserved_bytes: u64 = self.tables.iter().map(|table| table.measure_reserved_bytes()).sum();
        let Some(later_bytes) = self.measure_files()? else { return Ok(false) };
        let allocated_bytes = earlier_bytes.max(later_bytes);
        let limit_bytes =
            self.limit_bytes.min(measure_file_system(self.directory, allocated_bytes).limit_bytes);
        Ok(allocated_bytes + reserved_bytes <= limit_bytes)
    }

    /// Returns the memory of the files, or `None` if one is not attached, so that its reservations are unknown.
    fn measure_files(&self) -> io::Result<Option<u64>> {
        let is_attached = |inode| self.tables.iter().any(|table| table.file.inode == inode);
        let files = list_files(self.directory)?;
        let sizes = files.iter().map(|(path, metadata)| {
            (!has_current_format(path) || is_attached(metadata.ino())).then(|| get_allocated_bytes(metadata))
        });
        Ok(sizes.sum())
    }
}

/// Returns the slots of `table` that have no memory, and corrects its victims where other processes have allocated.
fn list_unallocated_slots(table: &Table) -> impl Iterator<Item = usize> {
    let find_next = |start| {
        Some(table.victims.lock().find_unallocated(start)).filter(|index| *index < table.layout.slot_count)
    };
    let slots = iter::successors(find_next(0), move |index| find_next(index + 1))
        .map_while(|index| table.read_slot(index));
    slots.filter(|slot| table.update_victims(slot, read_time_ms()) == UNALLOCATED).map(|slot| slot.index)
}
