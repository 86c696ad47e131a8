//! Gives memory to reserved slots.

use std::io;
use std::ops::Range;

use kvfence_net::pages::HUGE_PAGE_BYTES;
use rustix::fs::{FallocateFlags, fallocate};

use crate::clock::read_time_ms;
use crate::layout::get_record_offset;
use crate::pages::{allocate_pages, collapse_huge_pages};
use crate::record::{Phase, RECORD_BYTES};
use crate::table::{Slot, Table};
use crate::victims::UNALLOCATED;

impl Table {
    /// Makes the reserved slots `indexes` free slots, each with its admission threshold. Returns how many of them had
    /// no memory yet. Consecutive slots are allocated together, because each collapse interrupts all cores.
    pub(crate) fn allocate_slots(&self, indexes: &[usize], thresholds: &[u32]) -> io::Result<usize> {
        let (mut claims, mut result) = (Vec::new(), Ok(()));
        for (&index, &threshold) in indexes.iter().zip(thresholds) {
            match self.claim_unallocated_slot(index) {
                Ok(claim) => claims.extend(claim.map(|claim| (claim, threshold))),
                Err(error) => result = Err(error),
            }
        }
        for run in claims.chunk_by(|(claim, _), (next_claim, _)| claim.index + 1 == next_claim.index) {
            let start = self.layout.get_slot_range(run[0].0.index).start;
            let range = start..start + run.len() * self.layout.slot_bytes;
            match self.file.access(|file| allocate_pages(file, range.clone(), self.layout.slot_bytes)) {
                Ok(()) => {
                    run.iter()
                        .for_each(|(claim, threshold)| self.finish_change(claim, Phase::Free, *threshold));
                    self.collapse_shared_page(range);
                }
                Err(error) => {
                    run.iter().for_each(|(claim, _)| _ = self.release_slot(claim));
                    result = Err(error);
                }
            }
        }
        result.map(|()| claims.len())
    }

    /// Returns `None` if slot `index` has memory, or another process has claimed it.
    fn claim_unallocated_slot(&self, index: usize) -> io::Result<Option<Slot>> {
        let slot = self.read_slot(index).ok_or(io::ErrorKind::NotFound)?;
        if self.update_victims(&slot, read_time_ms()) != UNALLOCATED {
            return Ok(None);
        }
        self.raise_slot_limit(index);
        // A claim would not report that the file system has no room for its record.
        let record_offset = get_record_offset(index) as u64;
        self.file.access(|file| {
            Ok(fallocate(file, FallocateFlags::KEEP_SIZE, record_offset, RECORD_BYTES as u64)?)
        })?;
        Ok(self.claim_for_change(&slot))
    }

    /// Creates the huge page that ends in the slots of `range` and begins in an earlier one, if all its slots have memory.
    ///
    /// A collapse fills the holes of its page. Like anything that can give a slot memory, it therefore reserves the slots,
    /// and only then reads their records.
    fn collapse_shared_page(&self, range: Range<usize>) {
        let start = range.start - range.start % HUGE_PAGE_BYTES;
        let page = start..start + HUGE_PAGE_BYTES;
        if !(self.layout.data_offset..range.start).contains(&start) || page.end > range.end {
            return;
        }
        let get_index = |offset: usize| (offset - self.layout.data_offset) / self.layout.slot_bytes;
        let indexes = Vec::from_iter(get_index(page.start)..=get_index(page.end - 1));
        let has_memory = |&index: &usize| {
            self.read_slot(index)
                .is_some_and(|slot| matches!(slot.record.phase, Phase::Free | Phase::Writing | Phase::Valid))
        };
        _ = self.run_reserved(&indexes, || {
            indexes.iter().all(has_memory).then(|| self.file.access(|file| collapse_huge_pages(file, page)))
        });
    }
}
