//! One cache file: its counters, and the records of its slots.
//!
//! Nothing here waits for another process, except in the kernel for one of its writes. A process that resumes after it
//! lost a claim can still store into the slot. That costs a miss, because the new copy then has digests.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use kvfence_core::message::CommitId;
use kvfence_net::sync::Mutex;

use crate::clock::{add_duration, read_time_ms};
use crate::demand::Demand;
use crate::file::{Header, check_size_limit, open_file, remove_file};
use crate::layout::{Counter, Layout, get_record_offset};
use crate::pages::free_pages;
use crate::policy::{Priority, compute_priority};
use crate::record::{Label, Phase, RECORD_BYTES, Record, STATE_OFFSET};
use crate::settings::Timing;
use crate::shared_file::SharedFile;
use crate::victims::{CLAIMED, GROUP_SLOT_COUNT, UNALLOCATED, Victims};

/// A slot with the record that it was seen with.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub(crate) index: usize,
    pub(crate) record: Record,
}

pub(crate) struct Table {
    pub(crate) header: Header,
    pub(crate) layout: Layout,
    pub(crate) file: SharedFile,
    pub(crate) timing: Timing,
    pub(crate) victims: Mutex<Victims>,
    /// The copies that a restore has found and is about to read, by the hash of their label.
    pub(crate) found_copies: Mutex<HashMap<u64, Slot>>,
    /// What this process asks of the directory's budget for this file.
    pub(crate) demand: Demand,
    /// Whether a client of this process has used the file.
    pub(crate) is_used_locally: AtomicBool,
    /// Whether this process has used the file since it last wrote [`Counter::UseTime`].
    has_recent_use: AtomicBool,
}

impl Table {
    /// Returns `None` if the file at `path` is damaged.
    pub(crate) fn attach(path: &Path, timing: Timing) -> io::Result<Option<Self>> {
        let (file, metadata) = open_file(path)?;
        let Some(header) = Header::read(&file, path) else { return Ok(None) };
        let layout = header.compute_layout().ok().filter(|layout| layout.file_bytes as u64 == metadata.len());
        let Some(layout) = layout else { return Ok(None) };
        check_size_limit(&layout)?;
        Ok(Some(Self {
            header,
            layout,
            file: SharedFile::new(path.to_owned(), metadata.ino()),
            timing,
            victims: Mutex::default(),
            found_copies: Mutex::default(),
            demand: Demand::default(),
            is_used_locally: AtomicBool::new(false),
            has_recent_use: AtomicBool::new(false),
        }))
    }

    pub(crate) fn remove_file(&self) {
        _ = remove_file(&self.file.path, self.file.inode);
    }

    /// Whether the header has changed. A file that cannot be opened at the moment is not damaged.
    pub(crate) fn is_damaged(&self) -> bool {
        let header = self.file.access(|file| Ok(Header::read(file, &self.file.path)));
        header.is_ok_and(|header| header.as_ref() != Some(&self.header))
    }

    pub(crate) fn read_counter(&self, counter: Counter) -> Option<u64> {
        self.file.read_array(counter.get_offset()).map(u64::from_ne_bytes)
    }

    pub(crate) fn write_counter(&self, counter: Counter, value: u64) {
        self.file.write_bytes(counter.get_offset(), &value.to_ne_bytes());
    }

    pub(crate) fn record_use(&self) {
        self.has_recent_use.store(true, Relaxed);
    }

    /// Passes the last use on to the other processes.
    pub(crate) fn write_use_time(&self) {
        if self.has_recent_use.swap(false, Relaxed) {
            self.write_counter(Counter::UseTime, read_time_ms());
        }
    }

    pub(crate) fn read_slot_limit(&self) -> usize {
        (self.read_counter(Counter::SlotLimit).unwrap_or(0) as usize).min(self.layout.slot_count)
    }

    /// Makes later passes cover slot `index`. The sweep repairs an update that a race has lost.
    pub(crate) fn raise_slot_limit(&self, index: usize) {
        if index >= self.read_slot_limit() {
            self.write_counter(Counter::SlotLimit, index as u64 + 1);
        }
    }

    pub(crate) fn read_slot(&self, index: usize) -> Option<Slot> {
        Some(Slot { index, record: Record::decode(&self.file.read_array(get_record_offset(index))?) })
    }

    /// Returns the slots that were ever allocated, one group of [`Victims`] at a time. Their records may be
    /// somewhat older than the iteration's step.
    pub(crate) fn read_slot_groups(self: &Arc<Self>) -> impl Iterator<Item = Vec<Slot>> + use<> {
        let (table, slot_limit) = (self.clone(), self.read_slot_limit());
        (0..slot_limit).step_by(GROUP_SLOT_COUNT).map_while(move |start| {
            let mut buffer = [[0; RECORD_BYTES]; GROUP_SLOT_COUNT];
            let records = &mut buffer[..GROUP_SLOT_COUNT.min(slot_limit - start)];
            table.file.read_bytes(get_record_offset(start), records.as_flattened_mut()).then_some(())?;
            let slots = records.iter().enumerate();
            Some(
                slots
                    .map(|(offset, bytes)| Slot { index: start + offset, record: Record::decode(bytes) })
                    .collect(),
            )
        })
    }

    /// Returns the present state of `slot`, unless it has had another claim since.
    pub(crate) fn reread_slot(&self, slot: &Slot) -> Option<Slot> {
        self.read_slot(slot.index).filter(|current| current.record.claim_id == slot.record.claim_id)
    }

    /// Returns the priority that a newcomer must exceed to take the slot of `record`.
    pub(crate) fn get_priority(&self, record: &Record, now_ms: u64) -> Priority {
        match record.phase {
            Phase::Stale => 0,
            // The admission threshold of a slot that was taken from another file halves in every second sweep.
            Phase::Free => {
                let half_life_ms = add_duration(0, self.timing.sweep_interval * 2).max(1);
                Priority::from(record.popularity)
                    >> (now_ms.saturating_sub(record.time_ms) / half_life_ms).min(32)
            }
            Phase::Valid => compute_priority(record.popularity, record.protected_until_ms, now_ms),
            Phase::Writing | Phase::Changing => CLAIMED,
            Phase::Unallocated => UNALLOCATED,
        }
    }

    /// Enters the slot's priority into [`Self::victims`], and returns it.
    pub(crate) fn update_victims(&self, slot: &Slot, now_ms: u64) -> Priority {
        let priority = self.get_priority(&slot.record, now_ms);
        self.victims.lock().set_priority(slot.index, priority);
        priority
    }

    /// Returns the slot of lowest priority and that priority, if it is below `limit`.
    pub(crate) fn find_victim(&self, limit: Priority) -> Option<(Slot, Priority)> {
        let mut buffer = [[0; RECORD_BYTES]; GROUP_SLOT_COUNT];
        // Each repetition corrects one group. The limit keeps the time short after many changes by others.
        for _ in 0..256 {
            // The lock covers the read, so that older records do not overwrite another thread's update.
            let mut victims = self.victims.lock();
            let (bound, start) = victims.find_lowest_group(limit)?;
            let records = &mut buffer[..GROUP_SLOT_COUNT.min(self.layout.slot_count - start)];
            self.file.read_bytes(get_record_offset(start), records.as_flattened_mut()).then_some(())?;
            let now_ms = read_time_ms();
            let (priority, index) = victims.update_group(start, |index| {
                self.get_priority(&Record::decode_unverified(&records[index - start]), now_ms)
            });
            if priority <= bound {
                return Some((Slot { index, record: Record::decode(&records[index - start]) }, priority));
            }
        }
        None
    }

    fn write_record(&self, slot: &Slot, start: usize) -> bool {
        let is_written =
            self.file.write_bytes(get_record_offset(slot.index) + start, &slot.record.encode()[start..]);
        self.update_victims(slot, read_time_ms());
        is_written
    }

    /// Replaces the record of `slot` by that of a new claim, unless it has changed or another process is doing so.
    pub(crate) fn claim_slot(&self, slot: &Slot, record: Record) -> Option<Slot> {
        let claim = Slot { index: slot.index, record };
        let is_claimed = self.file.run_locked(slot.index, || {
            let current = self.read_slot(slot.index)?;
            self.update_victims(&current, read_time_ms());
            Some(current.record == slot.record && self.write_record(&claim, 0))
        });
        if is_claimed.is_none() {
            self.victims.lock().set_priority(slot.index, CLAIMED);
        }
        is_claimed?.then_some(claim)
    }

    /// Stores `record`, which must have the claim id that slot `index` was just seen with.
    pub(crate) fn update_slot(&self, index: usize, record: Record) {
        self.write_record(&Slot { index, record }, STATE_OFFSET);
    }

    /// Returns when the bytes of `record` must be gone, if they are given up now.
    pub(crate) fn compute_erasure_deadline(&self, record: &Record) -> u64 {
        record.deadline_ms.min(add_duration(read_time_ms(), self.timing.replacement_timeout))
    }

    /// Gives up the complete or partial copy in `slot`.
    pub(crate) fn invalidate_slot(&self, slot: &Slot) {
        let Some(Slot { index, record }) = self.reread_slot(slot) else { return };
        let deadline_ms = self.compute_erasure_deadline(&record);
        self.update_slot(index, Record { phase: Phase::Stale, deadline_ms, ..record });
    }

    pub(crate) fn claim_for_change(&self, slot: &Slot) -> Option<Slot> {
        let time_ms = read_time_ms();
        // If this process stops, another one must erase the bytes in time.
        let deadline_ms = match slot.record.phase {
            Phase::Unallocated | Phase::Free => add_duration(time_ms, self.timing.claim_timeout),
            _ => self.compute_erasure_deadline(&slot.record),
        };
        let record = Record::new(Phase::Changing, Label::default(), CommitId(0));
        self.claim_slot(slot, Record { time_ms, deadline_ms, ..record })
    }

    pub(crate) fn finish_change(&self, claim: &Slot, phase: Phase, popularity: u32) {
        if self.reread_slot(claim).is_some() {
            self.update_slot(claim.index, Record { phase, popularity, ..claim.record });
        }
    }

    /// Erases the bytes, the label and the descriptor of `slot`. Returns whether that freed its memory.
    pub(crate) fn release_slot(&self, slot: &Slot) -> bool {
        let Some(claim) = self.claim_for_change(slot) else { return false };
        let range = self.layout.get_slot_range(slot.index);
        let Ok(is_freed) = self.file.access(|file| Ok(free_pages(file, range.clone()).is_ok())) else {
            return false;
        };
        self.file.write_zeros(self.layout.get_descriptor_range(slot.index));
        if !is_freed {
            self.file.write_zeros(range);
        }
        self.finish_change(&claim, if is_freed { Phase::Unallocated } else { Phase::Free }, 0);
        is_freed
    }
}
