//! Divides a directory's capacity among its files.
//!
//! While there is room, a file gets free slots ahead of its insertions. After that, memory moves from
//! the least popular copies of other files to a file that had to refuse or replace more popular ones.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use bytesize::ByteSize;
use kvfence_net::machine_memory::read_memory_budgets;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use crate::state::Phase;
use crate::table::{Counter, Field, Slot, Table};
use crate::victims::UNAVAILABLE;

/// The bounds of the free slots that a file in use keeps ready.
const MIN_RESERVE_BYTES: usize = 4 << 20;
const MAX_RESERVE_BYTES: usize = 512 << 20;
/// The memory that one file gets before the directory is measured again.
const STEP_BYTES: u64 = 16 << 20;
const MAX_LOSS_COUNT: usize = 4096;

/// The insertion attempts of this process in one file.
#[derive(Default)]
pub(crate) struct Demand {
    /// Halved at each sweep.
    recent_attempt_count: AtomicUsize,
    /// The priorities of the blocks that were refused or replaced, by the hash of the newcomer.
    losses: Mutex<HashMap<u64, u32>>,
    /// A loss up to this priority cannot gain memory. It is 0 while the directory has room.
    threshold: AtomicU32,
}

impl Demand {
    /// Records an attempt that cost a block of `lost_priority`. Returns whether the file may gain memory.
    pub(crate) fn record_attempt(&self, hash: u64, lost_priority: u32) -> bool {
        let threshold = self.threshold.load(Relaxed);
        if threshold == 0 {
            self.recent_attempt_count.fetch_add(1, Relaxed);
        }
        if lost_priority > threshold
            && let Some(mut losses) = self.losses.try_lock()
            && losses.len() < MAX_LOSS_COUNT
        {
            losses.insert(hash, lost_priority);
        }
        threshold == 0 || lost_priority > threshold
    }

    pub(crate) fn decay(&self) {
        self.recent_attempt_count.store(self.recent_attempt_count.load(Relaxed) / 2, Relaxed);
    }
}

/// Returns how much the cache may grow without endangering other users of the memory, and the reason.
pub(crate) fn measure_headroom(directory: &Path, allocated_bytes: u64) -> (u64, String) {
    let memory = read_memory_budgets(Path::new("/")).into_iter().map(|budget| {
        let unused_share = (budget.total_bytes / 4 * 3).saturating_sub(allocated_bytes);
        let reserved_bytes = (budget.total_bytes / 4).min(4 << 30);
        let headroom = budget.available_bytes.saturating_sub(reserved_bytes).min(unused_share);
        (headroom, "memory", budget.available_bytes, budget.total_bytes)
    });
    let statistics = rustix::fs::statvfs(directory).ok().filter(|statistics| statistics.f_blocks > 0);
    let file_system = statistics.map(|statistics| {
        let [total_bytes, free_bytes] =
            [statistics.f_blocks, statistics.f_bavail].map(|count| count * statistics.f_frsize);
        // Engines need shared memory too, and crash without it.
        (
            free_bytes.saturating_sub((total_bytes / 2).min(1 << 30)),
            "its file system",
            free_bytes,
            total_bytes,
        )
    });
    let Some((headroom, resource, free_bytes, total_bytes)) = memory.chain(file_system).min() else {
        return (u64::MAX, String::new());
    };
    let (free, total) = (ByteSize(free_bytes), ByteSize(total_bytes));
    (
        headroom,
        format!("growth stopped at {}: {resource} has {free} of {total} free", ByteSize(allocated_bytes)),
    )
}

/// One round of allocation. Processes do not coordinate, so they can exceed the limit by one step each,
/// until the next round.
pub(crate) struct Budget<'a> {
    pub(crate) tables: &'a [Arc<Table>],
    pub(crate) allocated_bytes: u64,
    pub(crate) limit_bytes: u64,
}

impl<'a> Budget<'a> {
    /// Frees the least popular slots until the directory is within its limit.
    pub(crate) fn trim(&mut self) {
        while self.allocated_bytes > self.limit_bytes
            && let Some((table, slot, _)) = self.find_victim(None, UNAVAILABLE)
            && self.release_slot(table, slot)
        {}
    }

    /// Serves the demand of `table`. Returns whether it gained memory.
    pub(crate) fn serve_demand(&mut self, table: &Table) -> io::Result<bool> {
        let slot_bytes = table.layout.slot_bytes;
        let mut losses: Vec<_> = table.demand.losses.lock().drain().collect();
        if table.get_slot_limit() == table.layout.slot_count
            && table.iterate_slots().all(|slot| slot.state.get_phase() != Phase::Unallocated)
        {
            table.demand.threshold.store(UNAVAILABLE, Relaxed);
            return Ok(false);
        }
        let room_bytes = self.limit_bytes.saturating_sub(self.allocated_bytes);
        if room_bytes >= slot_bytes as u64 {
            table.demand.threshold.store(0, Relaxed);
            let attempt_count = table.demand.recent_attempt_count.load(Relaxed);
            if attempt_count == 0 {
                return Ok(false);
            }
            let reserve_bytes = (2 * attempt_count * slot_bytes).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
            let free_count =
                table.iterate_slots().filter(|slot| slot.state.get_phase() == Phase::Free).count();
            let step_count = ((room_bytes / 8).min(STEP_BYTES) as usize).div_ceil(slot_bytes);
            let count = (reserve_bytes / slot_bytes).saturating_sub(free_count).min(step_count);
            // The losses matter if the room ends before they are served.
            table.demand.losses.lock().extend(losses.into_iter().skip(count));
            return Ok(self.allocate_slots(table, &vec![0; count])? > 0);
        }
        losses.sort_unstable_by_key(|(_, priority)| *priority);
        let free_count = if losses.is_empty() {
            0
        } else {
            table.iterate_slots().filter(|slot| table.get_priority(*slot) == 0).count()
        };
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
        let lowest_priority = self.find_victim(Some(table), UNAVAILABLE).map(|(_, _, priority)| priority);
        table.demand.threshold.store(lowest_priority.unwrap_or(UNAVAILABLE), Relaxed);
        Ok(self.allocate_slots(table, &thresholds)? > 0)
    }

    fn find_victim(&self, excluded: Option<&Table>, limit: u32) -> Option<(&'a Table, Slot, u32)> {
        let tables =
            self.tables.iter().filter(|table| excluded.is_none_or(|excluded| excluded.inode != table.inode));
        let victims = tables
            .filter_map(|table| table.find_victim(limit).map(|(slot, priority)| (&**table, slot, priority)));
        victims.min_by_key(|(_, _, priority)| *priority)
    }

    fn release_slot(&mut self, table: &Table, slot: Slot) -> bool {
        let is_freed = table.release_slot(slot);
        if is_freed {
            self.allocated_bytes = self.allocated_bytes.saturating_sub(table.layout.slot_bytes as u64);
        }
        is_freed
    }

    /// Makes room for `byte_count` bytes from slots of other files below `priority`, or frees nothing.
    /// Returns the highest priority that it evicted.
    fn free_memory(&mut self, receiver: &Table, priority: u32, byte_count: usize) -> Option<u32> {
        let required_bytes = (self.allocated_bytes + byte_count as u64).saturating_sub(self.limit_bytes);
        let (mut victims, mut victim_bytes) = (Vec::new(), 0);
        while victim_bytes < required_bytes
            && let Some((table, slot, victim_priority)) = self.find_victim(Some(receiver), priority)
        {
            table.get_victim_tree().set_priority(slot.index, UNAVAILABLE);
            victim_bytes += table.layout.slot_bytes as u64;
            victims.push((table, slot, victim_priority));
        }
        for (table, slot, _) in &victims {
            if victim_bytes >= required_bytes {
                self.release_slot(table, *slot);
            }
            table.update_victim_tree(slot.index);
        }
        let has_room = self.allocated_bytes + byte_count as u64 <= self.limit_bytes;
        has_room.then(|| victims.last().map_or(0, |(_, _, priority)| *priority))
    }

    /// Adds one free slot for each admission threshold. Returns how many the file had room for.
    fn allocate_slots(&mut self, table: &Table, thresholds: &[u32]) -> io::Result<usize> {
        if thresholds.is_empty() {
            return Ok(0);
        }
        let file = table.open_file()?;
        let slots = (0..table.layout.slot_count).map(|index| table.get_slot(index));
        let claims = slots.filter(|slot| slot.state.get_phase() == Phase::Unallocated).filter_map(|slot| {
            table.get_counter(Counter::SlotLimit).fetch_max(slot.index as u64 + 1, SeqCst);
            table.set_phase(slot, Phase::Changing)
        });
        let mut count = 0;
        for (threshold, slot) in thresholds.iter().zip(claims) {
            let range = table.layout.get_slot_range(slot.index);
            if let Err(error) =
                fallocate(&file, FallocateFlags::KEEP_SIZE, range.start as u64, range.len() as u64)
            {
                table.release_slot(slot);
                return Err(error.into());
            }
            table.mapping.prefault(range);
            table.store_field(slot.index, Field::Priority, (*threshold).into());
            table.set_phase(slot, Phase::Free);
            self.allocated_bytes += table.layout.slot_bytes as u64;
            count += 1;
        }
        Ok(count)
    }
}
