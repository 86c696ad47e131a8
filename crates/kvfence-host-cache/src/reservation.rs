//! Keeps the processes of a directory within its size, without any of them waiting for another.
//!
//! Invariant: the memory of the files plus that of the reserved slots is within the limit. A process reserves a slot
//! before anything that can give it memory, and measures the directory only then. Of two processes that grow at once,
//! at least one therefore sees the other, and no measurement can become outdated during a stop.
//!
//! A reservation is a shared lock on the byte whose offset is the slot's index, so it ends with its process. That of a
//! stopped process keeps the memory from other files, but any process can use the slot itself.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;

use crate::locks::{find_lock, set_lock};
use crate::record::Phase;
use crate::table::Table;

impl Table {
    /// Runs `operation` while the slots `indexes` are reserved.
    pub(crate) fn run_reserved<T>(&self, indexes: &[usize], operation: impl FnOnce() -> T) -> io::Result<T> {
        // A descriptor of its own makes the reservation independent of this process's other threads.
        let file = self.file.open()?;
        let set_locks = |lock_type| {
            let mut runs = indexes.chunk_by(|index, next_index| index + 1 == *next_index);
            runs.try_for_each(|run| set_lock(&file, run[0] as u64..(run[0] + run.len()) as u64, lock_type))
        };
        let result = set_locks(libc::F_RDLCK).map(|()| operation());
        // Closing would not release the locks while a forked child has the descriptor.
        _ = set_locks(libc::F_UNLCK);
        result
    }

    /// Whether slot `index` may be reserved. If it is not after a claim, no earlier writer can write to it any more,
    /// because a writer checks its claim within the reservation for each write.
    pub(crate) fn may_be_reserved(&self, index: usize) -> bool {
        !matches!(self.file.access(|file| find_lock(file, index as u64..index as u64 + 1)), Ok(None))
    }

    /// Returns the memory that the reserved slots can still gain.
    pub(crate) fn measure_reserved_bytes(&self) -> u64 {
        let ranges = self.file.access(|file| Ok(list_locks(file, 0..self.layout.slot_count as u64)));
        let indexes: BTreeSet<_> =
            ranges.into_iter().flatten().flatten().map(|index| index as usize).collect();
        let slots = indexes.into_iter().filter_map(|index| self.read_slot(index));
        let count =
            slots.filter(|slot| matches!(slot.record.phase, Phase::Unallocated | Phase::Changing)).count();
        (count * self.layout.slot_bytes) as u64
    }
}

/// Returns the parts of `range` that other descriptors have locked.
fn list_locks(file: &File, range: Range<u64>) -> Vec<Range<u64>> {
    let (mut unknown_ranges, mut locked_ranges) = (vec![range], Vec::new());
    while let Some(range) = unknown_ranges.pop() {
        if let Ok(Some(locked)) = find_lock(file, range.clone()) {
            let rest = [range.start..locked.start, locked.end..range.end];
            unknown_ranges.extend(rest.into_iter().filter(|range| !range.is_empty()));
            locked_ranges.push(locked);
        }
    }
    locked_ranges
}
