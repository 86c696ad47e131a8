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
        self.file.access(|file| {
            let set_locks = |lock_type| {
                for run in indexes.chunk_by(|index, next_index| index + 1 == *next_index) {
                    // A file system may not support locks. The next round then trims an excess.
                    _ = set_lock(file, run[0] as u64..(run[0] + run.len()) as u64, lock_type);
                }
            };
            set_locks(libc::F_RDLCK);
            let result = operation();
            set_locks(libc::F_UNLCK);
            Ok(result)
        })
    }

    /// Returns the memory that `own_indexes` and the reserved slots of other processes can still gain.
    pub(crate) fn measure_reserved_bytes(&self, own_indexes: &[usize]) -> u64 {
        let ranges = self.file.access(|file| Ok(list_locks(file, 0..self.layout.slot_count as u64)));
        let mut indexes: BTreeSet<_> =
            ranges.into_iter().flatten().flatten().map(|index| index as usize).collect();
        indexes.extend(own_indexes);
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
        if let Some(locked) = find_lock(file, range.clone()) {
            let rest = [range.start..locked.start, locked.end..range.end];
            unknown_ranges.extend(rest.into_iter().filter(|range| !range.is_empty()));
            locked_ranges.push(locked);
        }
    }
    locked_ranges
}
