//! The segments of one drive.
//!
//! A segment becomes free only when it has no record and no [`SegmentPin`]. So no write reaches an offset that has
//! a record or I/O in flight.
//!
//! A segment is *sparse* if it is closed, and its records without the duplicates fill at most half of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::index::{EntryList, Index, Stage};
use crate::layout::DriveLayout;

/// The lifetime of a segment of [`Stream::Long`] over that of a short one.
const LONG_LIFETIME_FACTOR: u64 = 2;

/// Keeps a segment from reuse until it is returned to [`Log::unpin`].
#[derive(Debug)]
#[must_use]
pub(super) struct SegmentPin(u32);

/// The segments that are filled through one head and stay equally long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stream {
    #[default]
    Short,
    Long,
}

#[derive(Clone, Default)]
struct Segment {
    records: EntryList,
    /// The size of its records without the duplicates.
    kept_bytes: u64,
    /// The part of `kept_bytes` whose entries have `is_moved`.
    moved_bytes: u64,
    pin_count: u32,
    /// The order in which the segments were opened, from 1. It is 0 for a free segment.
    sequence: u32,
    stream: Stream,
}

impl Segment {
    fn add_bytes(&mut self, index: &Index, slot: u32) {
        let byte_count = count_kept_bytes(index, slot);
        self.kept_bytes += byte_count;
        self.moved_bytes += byte_count * u64::from(index.get(slot).is_moved);
    }

    fn subtract_bytes(&mut self, index: &Index, slot: u32) {
        let byte_count = count_kept_bytes(index, slot);
        self.kept_bytes -= byte_count;
        self.moved_bytes -= byte_count * u64::from(index.get(slot).is_moved);
    }

    fn is_written(&self, index: &Index) -> bool {
        index.iter_list(&self.records).all(|slot| index.get(slot).stage == Stage::Stored)
    }
}

#[derive(Clone, Copy)]
struct Head {
    segment_index: u32,
    used_bytes: u64,
}

pub(super) struct Log {
    pub(super) layout: DriveLayout,
    segments: Vec<Segment>,
    free_indexes: VecDeque<u32>,
    /// The indexes of the other segments, by stream and sequence number.
    used_indexes: BTreeMap<(Stream, u32), u32>,
    /// The kept bytes and the index of each sparse segment.
    sparse_segments: BTreeSet<(u64, u32)>,
    /// The other bytes of those segments.
    sparse_gain_bytes: u64,
    /// By [`Stream`].
    heads: [Option<Head>; 2],
    /// The segment that is being reclaimed, until it is free.
    victim_index: Option<u32>,
    /// The newest segment's sequence number. It is the drive's clock, and advances with the bytes written.
    pub(super) sequence: u32,
    pub(super) record_count: u64,
}

impl Log {
    /// Creates a log in which segment `i` has the sequence number `sequences[i]` and is short, or is free.
    pub(super) fn new(layout: DriveLayout, sequences: &[u32]) -> Self {
        let get_sequence = |index: u32| sequences.get(index as usize).copied().unwrap_or(0);
        let indexes = 0..layout.segment_count;
        Self {
            layout,
            segments: indexes
                .clone()
                .map(|index| Segment { sequence: get_sequence(index), ..Segment::default() })
                .collect(),
            free_indexes: indexes.clone().filter(|&index| get_sequence(index) == 0).collect(),
            used_indexes: indexes
                .filter(|&index| get_sequence(index) > 0)
                .map(|index| ((Stream::Short, get_sequence(index)), index))
                .collect(),
            sparse_segments: BTreeSet::new(),
            sparse_gain_bytes: 0,
            heads: [None; 2],
            victim_index: None,
            sequence: sequences.iter().copied().max().unwrap_or(0),
            record_count: 0,
        }
    }

    pub(super) fn list_sequences(&self) -> Vec<u32> {
        self.segments.iter().map(|segment| segment.sequence).collect()
    }

    /// Returns the sequence number of the segment of `offset`, or 0 if that is free or outside the drive.
    pub(super) fn get_sequence(&self, offset: u64) -> u32 {
        self.segments.get((offset / self.layout.segment_bytes) as usize).map_or(0, |segment| segment.sequence)
    }

    /// Whether each head that is open has a free segment to follow it, and at least one segment is free.
    pub(super) fn has_free_reserve(&self) -> bool {
        self.free_indexes.len() >= self.count_reserve_segments()
    }

    fn count_reserve_segments(&self) -> usize {
        self.heads.iter().flatten().count().max(1)
    }

    /// Returns how many bytes of records with `record_bytes` each fit before a segment that is not sparse must be
    /// reclaimed. One segment remains for the space that records of other sizes waste.
    pub(super) fn count_spare_bytes(&self, record_bytes: u64) -> u64 {
        let round_down = |byte_count: u64| byte_count - byte_count % record_bytes;
        let segment_bytes = round_down(self.layout.segment_bytes);
        let head_bytes = self.heads.iter().flatten().map(|head| self.layout.segment_bytes - head.used_bytes);
        let free_bytes = self.free_indexes.len() as u64 * segment_bytes
            + round_down(head_bytes.min().unwrap_or(0))
            + self.sparse_gain_bytes;
        free_bytes.saturating_sub((self.count_reserve_segments() as u64 + 1) * segment_bytes)
    }

    pub(super) fn count_used_segments(&self) -> usize {
        self.used_indexes.len()
    }

    pub(super) fn has_victim(&self) -> bool {
        self.victim_index.is_some()
    }

    pub(super) fn is_in_victim(&self, offset: u64) -> bool {
        self.victim_index == Some(self.locate_segment(offset))
    }

    pub(super) fn fits_in_head(&self, stream: Stream, byte_count: u64) -> bool {
        self.heads[stream as usize]
            .is_some_and(|head| head.used_bytes + byte_count <= self.layout.segment_bytes)
    }

    /// Closes the stream's head and opens the next free segment. Returns `false` if there is none.
    pub(super) fn open_segment(&mut self, stream: Stream) -> bool {
        self.close_head(stream);
        let Some(segment_index) = self.free_indexes.pop_front() else { return false };
        let segment = &mut self.segments[segment_index as usize];
        assert!(segment.records.length == 0 && segment.pin_count == 0, "a free segment is in use");
        self.sequence += 1;
        (segment.sequence, segment.stream) = (self.sequence, stream);
        self.used_indexes.insert((stream, self.sequence), segment_index);
        self.heads[stream as usize] = Some(Head { segment_index, used_bytes: 0 });
        true
    }

    /// Returns the offset of the next `byte_count` bytes of the stream's head.
    pub(super) fn allocate(&mut self, stream: Stream, byte_count: u64) -> u64 {
        assert!(self.fits_in_head(stream, byte_count), "the head has no room for {byte_count} bytes");
        let head = self.heads[stream as usize].as_mut().expect("the head has room");
        head.used_bytes += byte_count;
        u64::from(head.segment_index) * self.layout.segment_bytes + head.used_bytes - byte_count
    }

    /// Makes the next segment the victim, and returns its sequence number, stream and records. That can be the head of
    /// a stream that gets few records, but never the newest head.
    pub(super) fn select_victim(&mut self) -> Option<(u32, Stream, EntryList)> {
        assert!(!self.has_victim(), "another segment is being reclaimed");
        let index = self
            .find_oldest_segment(|index, segment| segment.sequence < self.sequence || !self.is_head(index))?;
        self.victim_index = Some(index);
        let Segment { sequence, stream, records, .. } = self.segments[index as usize];
        if self.is_head(index) {
            self.close_head(stream);
        }
        Some((sequence, stream, records))
    }

    /// Makes the sparsest segment whose writes have ended the victim, if `can_copy` accepts its kept bytes. Returns its
    /// records.
    pub(super) fn select_sparse_victim(
        &mut self,
        index: &Index,
        can_copy: impl FnOnce(u64) -> bool,
    ) -> Option<EntryList> {
        assert!(!self.has_victim(), "another segment is being reclaimed");
        let is_written =
            |&&(_, segment_index): &&(u64, u32)| self.segments[segment_index as usize].is_written(index);
        let &(kept_bytes, segment_index) = self.sparse_segments.iter().find(is_written)?;
        self.try_set_victim(segment_index, kept_bytes, can_copy)
    }

    /// Like [`Self::select_sparse_victim`], for the newest segment that is sparse without its moved records. A node sends
    /// its least recently used blocks last.
    pub(super) fn select_moved_victim(
        &mut self,
        index: &Index,
        can_copy: impl FnOnce(u64) -> bool,
    ) -> Option<EntryList> {
        assert!(!self.has_victim(), "another segment is being reclaimed");
        let (segment_index, copy_bytes) = self.used_indexes.values().rev().find_map(|&segment_index| {
            let segment = &self.segments[segment_index as usize];
            let copy_bytes = segment.kept_bytes - segment.moved_bytes;
            let is_eligible = segment.moved_bytes > 0
                && copy_bytes <= self.layout.segment_bytes / 2
                && !self.is_head(segment_index)
                && segment.is_written(index);
            is_eligible.then_some((segment_index, copy_bytes))
        })?;
        self.try_set_victim(segment_index, copy_bytes, can_copy)
    }

    fn try_set_victim(
        &mut self,
        segment_index: u32,
        copy_bytes: u64,
        can_copy: impl FnOnce(u64) -> bool,
    ) -> Option<EntryList> {
        self.victim_index = (copy_bytes == 0 || can_copy(copy_bytes)).then_some(segment_index);
        self.has_victim().then_some(self.segments[segment_index as usize].records)
    }

    pub(super) fn find_oldest_record(&self) -> Option<u32> {
        let index = self.find_oldest_segment(|_, segment| segment.records.length > 0)?;
        self.segments[index as usize].records.get_first()
    }

    /// Sets the offset of an entry that is in no list, and adds it to that offset's segment.
    pub(super) fn add_record(&mut self, index: &mut Index, slot: u32, offset: u64) {
        let segment_index = self.locate_segment(offset);
        index.get_mut(slot).offset = offset;
        self.update_segment(segment_index, |segment| {
            index.link(&mut segment.records, slot);
            segment.add_bytes(index, slot);
        });
        self.record_count += 1;
    }

    pub(super) fn remove_record(&mut self, index: &mut Index, slot: u32) {
        let segment_index = self.locate_segment(index.get(slot).offset);
        self.update_segment(segment_index, |segment| {
            index.unlink(&mut segment.records, slot);
            segment.subtract_bytes(index, slot);
        });
        self.record_count -= 1;
        self.release_if_unused(segment_index);
    }

    /// Calls `update`, which may change whether the entry in `slot` is a duplicate, or moved.
    pub(super) fn update_record(&mut self, index: &mut Index, slot: u32, update: impl FnOnce(&mut Index)) {
        if index.get(slot).stage == Stage::Queued {
            return update(index);
        }
        self.update_segment(self.locate_segment(index.get(slot).offset), |segment| {
            segment.subtract_bytes(index, slot);
            update(index);
            segment.add_bytes(index, slot);
        });
    }

    /// Calls `update`, and then decides whether the segment is sparse.
    fn update_segment(&mut self, segment_index: u32, update: impl FnOnce(&mut Segment)) {
        let (is_head, segment_bytes) = (self.is_head(segment_index), self.layout.segment_bytes);
        let segment = &mut self.segments[segment_index as usize];
        if self.sparse_segments.remove(&(segment.kept_bytes, segment_index)) {
            self.sparse_gain_bytes -= segment_bytes - segment.kept_bytes;
        }
        update(segment);
        if !is_head && segment.sequence > 0 && segment.kept_bytes <= segment_bytes / 2 {
            self.sparse_segments.insert((segment.kept_bytes, segment_index));
            self.sparse_gain_bytes += segment_bytes - segment.kept_bytes;
        }
    }

    pub(super) fn pin(&mut self, offset: u64) -> SegmentPin {
        let segment_index = self.locate_segment(offset);
        self.segments[segment_index as usize].pin_count += 1;
        SegmentPin(segment_index)
    }

    pub(super) fn unpin(&mut self, SegmentPin(segment_index): SegmentPin) {
        self.segments[segment_index as usize].pin_count -= 1;
        self.release_if_unused(segment_index);
    }

    fn locate_segment(&self, offset: u64) -> u32 {
        assert_ne!(self.get_sequence(offset), 0, "offset {offset} is in a free segment");
        (offset / self.layout.segment_bytes) as u32
    }

    fn is_head(&self, segment_index: u32) -> bool {
        self.heads.iter().flatten().any(|head| head.segment_index == segment_index)
    }

    fn close_head(&mut self, stream: Stream) {
        if let Some(head) = self.heads[stream as usize].take() {
            self.update_segment(head.segment_index, |_| {});
            self.release_if_unused(head.segment_index);
        }
    }

    /// Returns the index of the eligible segment that is the oldest for its stream's lifetime.
    fn find_oldest_segment(&self, is_eligible: impl Fn(u32, &Segment) -> bool) -> Option<u32> {
        let find_in_stream = |(stream, age_factor): (Stream, u64)| {
            let mut used = self.used_indexes.range((stream, 0)..=(stream, u32::MAX));
            let (&(_, sequence), &index) =
                used.find(|&(_, &index)| is_eligible(index, &self.segments[index as usize]))?;
            Some((u64::from(self.sequence - sequence) * age_factor, index))
        };
        let streams = [(Stream::Short, LONG_LIFETIME_FACTOR), (Stream::Long, 1)];
        streams.into_iter().filter_map(find_in_stream).max().map(|(_, index)| index)
    }

    fn release_if_unused(&mut self, segment_index: u32) {
        let is_head = self.is_head(segment_index);
        let segment = &self.segments[segment_index as usize];
        if segment.records.length == 0 && segment.pin_count == 0 && !is_head {
            let used_index = self.used_indexes.remove(&(segment.stream, segment.sequence));
            assert!(used_index.is_some(), "the segment is already free");
            self.update_segment(segment_index, |segment| segment.sequence = 0);
            self.free_indexes.push_back(segment_index);
            self.victim_index.take_if(|index| *index == segment_index);
        }
    }
}

fn count_kept_bytes(index: &Index, slot: u32) -> u64 {
    if index.get(slot).is_duplicate() { 0 } else { index.count_record_bytes(slot) }
}
