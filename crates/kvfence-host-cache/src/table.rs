//! One mapped cache file: its slots and their hash index.
//!
//! Nothing here waits. A slot changes hands by compare-and-swap of its [`State`]; the buckets and the
//! victim tree are hints that the sweep repairs. A process that resumes after it lost a claim can
//! still store into the slot. That costs a miss, because the file holds one namespace and every hit
//! is verified against the owner's checksum.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, CommitId};
use kvfence_core::ring::{Epoch, Generation};

use crate::budget::Demand;
use crate::file::{Header, open_file, remove_file};
use crate::layout::{BUCKET_CELLS, COUNTER_COUNT, HEADER_BYTES, Layout, RECORD_WORDS, SLOT_BITS};
use crate::mapping::Mapping;
use crate::settings::Timing;
use crate::state::{Phase, State, add_duration, read_time_ms};
use crate::victims::{UNAVAILABLE, VictimTree, count_tree_nodes};

/// The mutable words of a file.
#[derive(Clone, Copy)]
pub(crate) enum Counter {
    /// Slots from this index on have never been allocated.
    SlotLimit,
    SweepTime,
    /// The time of the last confirmation or insertion attempt.
    UseTime,
    /// When a client with at least the file's capacity was last attached.
    CapacityTime,
}

/// The words of a record that follow its [`Label`].
#[derive(Clone, Copy)]
pub(crate) enum Field {
    CommitId = 8,
    ConfirmationTime,
    ExpiryTime,
    InvertedExpiryTime,
    Priority,
}

/// The key and the epoch of a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Label([u64; 8]);

impl Label {
    pub(crate) fn new(key: &BlockKey, epoch: &Epoch) -> Self {
        let mut words = [0, 0, 0, 0, 0, 0, epoch.revision, epoch.incarnation];
        let chunks = key.0.as_chunks().0.iter().chain(epoch.generation.0.as_chunks().0);
        words.iter_mut().zip(chunks).for_each(|(word, bytes)| *word = u64::from_le_bytes(*bytes));
        Self(words)
    }

    pub(crate) fn decode(&self) -> (Epoch, BlockKey) {
        let get_byte = |index: usize| self.0[index / 8].to_le_bytes()[index % 8];
        let generation = Generation(std::array::from_fn(|index| get_byte(32 + index)));
        (
            Epoch { generation, revision: self.0[6], incarnation: self.0[7] },
            BlockKey(std::array::from_fn(get_byte)),
        )
    }

    pub(crate) fn compute_hash(&self) -> u64 {
        self.0.iter().fold(0, |hash, word| (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
    }
}

/// A slot in the state in which it was seen.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub(crate) index: usize,
    pub(crate) state: State,
}

/// Returns the priority of a copy. It exceeds that of a new free slot.
pub(crate) fn compute_priority(commit: &Commit) -> u32 {
    commit.popularity.min(UNAVAILABLE - 2) + 1
}

pub(crate) struct Table {
    pub(crate) header: Header,
    pub(crate) layout: Layout,
    pub(crate) mapping: Mapping,
    pub(crate) path: PathBuf,
    pub(crate) inode: u64,
    pub(crate) timing: Timing,
    /// What this process asks of the directory's budget for this file.
    pub(crate) demand: Demand,
    /// Whether a client of this process has used the namespace.
    pub(crate) is_used_locally: AtomicBool,
}

impl Table {
    /// Maps the file at `path`. Returns `None` if it is damaged.
    pub(crate) fn attach(path: &Path, timing: Timing) -> io::Result<Option<Self>> {
        let (file, metadata) = open_file(path)?;
        let Some(header) = Header::read(&file, path) else { return Ok(None) };
        let layout =
            Layout::compute(&header).ok().filter(|layout| layout.file_bytes as u64 == metadata.len());
        let Some(layout) = layout else { return Ok(None) };
        Ok(Some(Self {
            header,
            layout,
            mapping: Mapping::create(&file, layout.file_bytes)?,
            path: path.to_owned(),
            inode: metadata.ino(),
            timing,
            demand: Demand::default(),
            is_used_locally: AtomicBool::new(false),
        }))
    }

    /// Opens the mapped file. No descriptor is kept, because a directory can have many files.
    pub(crate) fn open_file(&self) -> io::Result<File> {
        let (file, metadata) = open_file(&self.path)?;
        if metadata.ino() == self.inode { Ok(file) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    pub(crate) fn remove_file(&self) {
        _ = remove_file(&self.path, self.inode);
    }

    pub(crate) fn is_intact(&self) -> bool {
        let bytes = self.mapping.get_piece(0, HEADER_BYTES).to_vec();
        !self.mapping.has_faulted() && self.header.encode().is_ok_and(|expected| bytes == expected)
    }

    pub(crate) fn get_counter(&self, counter: Counter) -> &AtomicU64 {
        &self.mapping.get_u64_array(HEADER_BYTES, COUNTER_COUNT)[counter as usize]
    }

    pub(crate) fn record_use(&self, now_ms: u64) {
        let use_time = self.get_counter(Counter::UseTime);
        if use_time.load(Relaxed).abs_diff(now_ms) >= 10 {
            use_time.store(now_ms, Relaxed);
        }
    }

    pub(crate) fn get_slot_limit(&self) -> usize {
        (self.get_counter(Counter::SlotLimit).load(SeqCst) as usize).min(self.layout.slot_count)
    }

    fn get_state_word(&self, index: usize) -> &AtomicU64 {
        &self.mapping.get_u64_array(self.layout.states_offset, self.layout.slot_count)[index]
    }

    pub(crate) fn get_slot(&self, index: usize) -> Slot {
        Slot { index, state: State(self.get_state_word(index).load(SeqCst)) }
    }

    pub(crate) fn iterate_slots(&self) -> impl Iterator<Item = Slot> {
        (0..self.get_slot_limit()).map(|index| self.get_slot(index))
    }

    pub(crate) fn is_unchanged(&self, slot: Slot) -> bool {
        self.get_slot(slot.index).state == slot.state && !self.mapping.has_faulted()
    }

    pub(crate) fn get_recheck_time(&self, index: usize) -> &AtomicU64 {
        &self.mapping.get_u64_array(self.layout.recheck_times_offset, self.layout.slot_count)[index]
    }

    fn get_record(&self, index: usize) -> &[AtomicU64] {
        self.mapping.get_u64_array(self.layout.records_offset + index * RECORD_WORDS * 8, RECORD_WORDS)
    }

    pub(crate) fn load_field(&self, index: usize, field: Field) -> u64 {
        self.get_record(index)[field as usize].load(Relaxed)
    }

    pub(crate) fn store_field(&self, index: usize, field: Field, value: u64) {
        self.get_record(index)[field as usize].store(value, Relaxed);
    }

    /// Returns the earlier of the two stored times, so that a damaged word cannot postpone an erasure.
    pub(crate) fn load_expiry_time(&self, index: usize) -> u64 {
        self.load_field(index, Field::ExpiryTime).min(!self.load_field(index, Field::InvertedExpiryTime))
    }

    pub(crate) fn load_label(&self, index: usize) -> Label {
        let record = self.get_record(index);
        Label(std::array::from_fn(|word| record[word].load(Relaxed)))
    }

    pub(crate) fn get_victim_tree(&self) -> VictimTree<'_> {
        let slot_count = self.layout.slot_count;
        VictimTree::new(
            self.mapping.get_u32_array(self.layout.tree_offset, count_tree_nodes(slot_count)),
            slot_count,
        )
    }

    /// Returns the priority that a newcomer must exceed to take `slot`.
    pub(crate) fn get_priority(&self, slot: Slot) -> u32 {
        match slot.state.get_phase() {
            Phase::Free | Phase::Valid => {
                self.load_field(slot.index, Field::Priority).min(UNAVAILABLE as u64 - 1) as u32
            }
            Phase::Stale => 0,
            Phase::Unallocated | Phase::Writing | Phase::Changing => UNAVAILABLE,
        }
    }

    pub(crate) fn update_victim_tree(&self, index: usize) {
        self.get_victim_tree().set_priority(index, self.get_priority(self.get_slot(index)));
    }

    /// Moves `slot` to `phase`, unless its state has changed.
    pub(crate) fn set_phase(&self, slot: Slot, phase: Phase) -> Option<Slot> {
        let state = slot.state.create_successor(phase);
        self.get_state_word(slot.index).compare_exchange(slot.state.0, state.0, SeqCst, SeqCst).ok()?;
        self.update_victim_tree(slot.index);
        Some(Slot { index: slot.index, state })
    }

    /// Returns the slot of lowest priority and that priority, if it is below `limit`.
    pub(crate) fn find_victim(&self, limit: u32) -> Option<(Slot, u32)> {
        for _ in 0..16 {
            let (index, hint) = self.get_victim_tree().find_lowest(limit)?;
            let slot = self.get_slot(index);
            if self.get_priority(slot) == hint {
                return Some((slot, hint));
            }
            self.update_victim_tree(index);
        }
        None
    }

    /// Returns the bucket of `label`, and the bits above [`SLOT_BITS`] of its cell.
    fn get_bucket(&self, label: &Label) -> (&[AtomicU32], u32) {
        let hash = label.compute_hash();
        let bucket = ((hash & 0xffff_ffff) * self.layout.bucket_count as u64) >> 32;
        let offset = self.layout.buckets_offset + bucket as usize * BUCKET_CELLS * 4;
        (self.mapping.get_u32_array(offset, BUCKET_CELLS), (hash >> 32) as u32 >> SLOT_BITS)
    }

    /// Returns the slot that `cell` refers to, if it has a complete or partial copy.
    fn resolve_cell(&self, cell: u32) -> Option<Slot> {
        let index = (cell as usize & ((1 << SLOT_BITS) - 1)).checked_sub(1)?;
        let slot = (index < self.layout.slot_count).then(|| self.get_slot(index))?;
        matches!(slot.state.get_phase(), Phase::Writing | Phase::Valid).then_some(slot)
    }

    /// Returns the complete and partial copies of `label`.
    pub(crate) fn find_copies(&self, label: &Label) -> impl Iterator<Item = Slot> {
        let (cells, tag) = self.get_bucket(label);
        let cells = cells.iter().map(|cell| cell.load(SeqCst)).filter(move |cell| cell >> SLOT_BITS == tag);
        cells.filter_map(|cell| self.resolve_cell(cell)).filter(|slot| self.load_label(slot.index) == *label)
    }

    pub(crate) fn holds_commit(&self, slot: Slot, id: CommitId) -> bool {
        slot.state.get_phase() == Phase::Valid && self.load_field(slot.index, Field::CommitId) == id.0
    }

    /// Enters a slot into the bucket of `label`. Returns false if that is full or has another copy.
    pub(crate) fn link_slot(&self, index: usize, label: &Label) -> bool {
        let (cells, tag) = self.get_bucket(label);
        // Cells are never cleared. One is reusable once its slot is empty or belongs to another cell.
        let is_reusable = |cell: u32| {
            self.resolve_cell(cell).is_none_or(|slot| {
                let (current_cells, current_tag) = self.get_bucket(&self.load_label(slot.index));
                !std::ptr::eq(current_cells, cells) || current_tag != cell >> SLOT_BITS
            })
        };
        let new_cell = (tag << SLOT_BITS) | (index as u32 + 1);
        let is_linked = cells.iter().any(|cell| cell.load(SeqCst) == new_cell)
            || cells.iter().any(|cell| {
                cell.fetch_update(SeqCst, SeqCst, |old| is_reusable(old).then_some(new_cell)).is_ok()
            });
        is_linked && self.find_copies(label).all(|slot| slot.index == index)
    }

    /// Stores the owner's latest answer about the copy in a slot.
    pub(crate) fn record_commit(&self, index: usize, commit: &Commit) {
        let now_ms = read_time_ms();
        self.store_field(index, Field::ConfirmationTime, now_ms);
        let expiry_time = commit.remaining_age.map_or(u64::MAX, |age| add_duration(now_ms, age));
        self.store_field(index, Field::ExpiryTime, expiry_time);
        self.store_field(index, Field::InvertedExpiryTime, !expiry_time);
        self.store_field(index, Field::Priority, compute_priority(commit).into());
        self.get_recheck_time(index).store(now_ms, Relaxed);
        self.update_victim_tree(index);
        self.record_use(now_ms);
    }

    /// Claims `victim` for a copy of `label`.
    pub(crate) fn claim_slot(&self, victim: Slot, label: &Label, commit: &Commit) -> Option<Slot> {
        let slot = self.set_phase(victim, Phase::Writing)?;
        self.get_record(slot.index).iter().zip(label.0).for_each(|(word, value)| word.store(value, Relaxed));
        self.store_field(slot.index, Field::CommitId, commit.id.0);
        self.record_commit(slot.index, commit);
        if self.link_slot(slot.index, label) {
            return Some(slot);
        }
        self.set_phase(slot, Phase::Stale);
        None
    }

    /// Erases the bytes and the record of `slot`, and frees its memory.
    pub(crate) fn release_slot(&self, slot: Slot) -> bool {
        let Some(slot) = self.set_phase(slot, Phase::Changing) else { return false };
        let range = self.layout.get_slot_range(slot.index);
        let is_freed = self.mapping.punch_hole(range.clone()).is_ok();
        if !is_freed && !self.mapping.has_faulted() {
            self.mapping.write_zeros(range);
        }
        self.get_record(slot.index).iter().for_each(|word| word.store(0, Relaxed));
        self.set_phase(slot, if is_freed { Phase::Unallocated } else { Phase::Free });
        is_freed
    }
}
