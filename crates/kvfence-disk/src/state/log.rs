//! The segments of one drive.
//!
//! A segment becomes free only when it has no record and no [`SegmentPin`]. So no write reaches an offset that has
//! a record or I/O in flight.

use std::collections::{BTreeMap, VecDeque};

use super::index::{EntryList, Index};
use crate::layout::DriveLayout;

/// Keeps a segment from reuse until it is returned to [`Log::unpin`].
#[derive(Debug)]
#[must_use]
pub(super) struct SegmentPin(u32);

#[derive(Clone, Default)]
struct Segment {
    records: EntryList,
    pin_count: u32,
    /// The order in which the segments were opened, from 1. It is 0 for a free segment.
    sequence: u32,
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
    /// The indexes of the other segments, by sequence number.
    used_indexes: BTreeMap<u32, u32>,
    head: Option<Head>,
    /// The segment that is being reclaimed, until it is free.
    victim_index: Option<u32>,
    /// The newest segment's sequence number. It is the drive's clock, and advances with the bytes written.
    pub(super) sequence: u32,
    pub(super) record_count: u64,
}

impl Log {
    /// Creates a log in which segment `i` has the sequence number `sequences[i]`, or is free.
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
                .map(|index| (get_sequence(index), index))
                .filter(|&(sequence, _)| sequence > 0)
                .collect(),
            head: None,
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

    pub(super) fn has_free_segment(&self) -> bool {
        !self.free_indexes.is_empty()
    }

    pub(super) fn count_used_segments(&self) -> usize {
        self.used_indexes.len()
    }

    pub(super) fn has_victim(&self) -> bool {
        self.victim_index.is_some()
    }

    pub(super) fn fits_in_head(&self, byte_count: u64) -> bool {
        self.head.is_some_and(|head| head.used_bytes + byte_count <= self.layout.segment_bytes)
    }

    /// Closes the head and opens the next free segment. Returns `false` if there is none.
    pub(super) fn open_segment(&mut self) -> bool {
        if let Some(head) = self.head.take() {
            self.release_if_unused(head.segment_index);
        }
        let Some(segment_index) = self.free_indexes.pop_front() else { return false };
        let segment = &mut self.segments[segment_index as usize];
        assert!(segment.records.length == 0 && segment.pin_count == 0, "a free segment is in use");
        self.sequence += 1;
        segment.sequence = self.sequence;
        self.used_indexes.insert(self.sequence, segment_index);
        self.head = Some(Head { segment_index, used_bytes: 0 });
        true
    }

    /// Returns the offset of the next `byte_count` bytes of the head.
    pub(super) fn allocate(&mut self, byte_count: u64) -> u64 {
        assert!(self.fits_in_head(byte_count), "the head has no room for {byte_count} bytes");
        let head = self.head.as_mut().expect("the head has room");
        head.used_bytes += byte_count;
        u64::from(head.segment_index) * self.layout.segment_bytes + head.used_bytes - byte_count
    }

    /// Makes the oldest closed segment the victim, and returns its sequence number and records.
    pub(super) fn select_victim(&mut self) -> Option<(u32, EntryList)> {
        assert!(!self.has_victim(), "another segment is being reclaimed");
        let (&sequence, &index) =
            self.used_indexes.first_key_value().filter(|&(_, &index)| !self.is_head(index))?;
        self.victim_index = Some(index);
        Some((sequence, self.segments[index as usize].records))
    }

    pub(super) fn find_oldest_record(&self) -> Option<u32> {
        self.used_indexes.values().find_map(|&index| self.segments[index as usize].records.get_first())
    }

    /// Sets the offset of an entry that is in no list, and adds it to that offset's segment.
    pub(super) fn add_record(&mut self, index: &mut Index, slot: u32, offset: u64) {
        let segment_index = self.locate_segment(offset);
        index.get_mut(slot).offset = offset;
        index.link(&mut self.segments[segment_index as usize].records, slot);
        self.record_count += 1;
    }

    pub(super) fn remove_record(&mut self, index: &mut Index, slot: u32) {
        let segment_index = self.locate_segment(index.get(slot).offset);
        index.unlink(&mut self.segments[segment_index as usize].records, slot);
        self.record_count -= 1;
        self.release_if_unused(segment_index);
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
        self.head.is_some_and(|head| head.segment_index == segment_index)
    }

    fn release_if_unused(&mut self, segment_index: u32) {
        let is_head = self.is_head(segment_index);
        let segment = &mut self.segments[segment_index as usize];
        if segment.records.length == 0 && segment.pin_count == 0 && !is_head {
            assert!(self.used_indexes.remove(&segment.sequence).is_some(), "the segment is already free");
            segment.sequence = 0;
            self.free_indexes.push_back(segment_index);
            self.victim_index.take_if(|index| *index == segment_index);
        }
    }
}
