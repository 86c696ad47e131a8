//! Upper bounds for the ages of any number of blocks, in constant memory. It is a count-min sketch with a maximum
//! instead of a sum, so a hash collision can only make a block older.

use std::time::Duration;

use kvfence_core::eviction::BlockId;
use kvfence_core::time::Timestamp;

use super::age::AgeOrigin;

/// By this time after a report, a reachable sender has it too, and its earlier offers have ended.
pub(super) const RETENTION_TIME: Duration = Duration::from_secs(120);
/// The cells of each of the two rows for block ids. Both rows take 32 MiB.
const ROW_CELL_COUNT: usize = 1 << 20;
/// Cells are allocated in chunks, because the caller holds the store's lock. One more chunk is for the namespaces.
const CHUNK_CELL_COUNT: usize = 1 << 12;

/// The reports of all keys with the cell's index.
#[derive(Clone, Copy)]
struct Cell {
    earliest_origin: AgeOrigin,
    /// The origin of a block that was written at the time of the last report.
    last_report_origin: AgeOrigin,
}

#[derive(Default)]
pub(super) struct AgeSketch {
    chunks: Vec<Vec<Cell>>,
    last_reported_at: Timestamp,
}

/// The cell for `namespace_hash` keeps the ages of one namespace from applying to another.
fn compute_indexes(id: BlockId, namespace_hash: u64) -> [usize; 3] {
    [
        id as usize % ROW_CELL_COUNT,
        ROW_CELL_COUNT + (id >> 32) as usize % ROW_CELL_COUNT,
        2 * ROW_CELL_COUNT + namespace_hash as usize % CHUNK_CELL_COUNT,
    ]
}

impl AgeSketch {
    pub(super) fn record_origin(
        &mut self,
        (id, namespace_hash): (BlockId, u64),
        origin: AgeOrigin,
        reported_at: Timestamp,
    ) {
        self.last_reported_at = self.last_reported_at.max(reported_at);
        self.chunks.resize(2 * ROW_CELL_COUNT / CHUNK_CELL_COUNT + 1, Vec::new());
        let retention_start = AgeOrigin::new(RETENTION_TIME, reported_at);
        let empty_cell = Cell { earliest_origin: AgeOrigin::MIN, last_report_origin: AgeOrigin::MIN };
        for index in compute_indexes(id, namespace_hash) {
            let chunk = &mut self.chunks[index / CHUNK_CELL_COUNT];
            chunk.resize(CHUNK_CELL_COUNT, empty_cell);
            let cell = &mut chunk[index % CHUNK_CELL_COUNT];
            let is_expired = cell.last_report_origin <= retention_start;
            cell.earliest_origin = if is_expired { origin } else { cell.earliest_origin.min(origin) };
            cell.last_report_origin =
                cell.last_report_origin.max(AgeOrigin::new(Duration::ZERO, reported_at));
        }
    }

    /// Returns a lower bound for the origins that were reported for the block since the time `origin`. `None` means
    /// that there is no such report.
    pub(super) fn find_origin(
        &self,
        (id, namespace_hash): (BlockId, u64),
        origin: AgeOrigin,
    ) -> Option<AgeOrigin> {
        compute_indexes(id, namespace_hash).into_iter().try_fold(AgeOrigin::MIN, |bound, index| {
            let cell = self.chunks.get(index / CHUNK_CELL_COUNT)?.get(index % CHUNK_CELL_COUNT)?;
            (origin <= cell.last_report_origin).then_some(bound.max(cell.earliest_origin))
        })
    }

    /// Takes the cells if the retention time of all reports has passed, so that the caller can drop them outside its lock.
    pub(super) fn take_if_expired(&mut self, now: Timestamp) -> Option<Self> {
        (self.last_reported_at + RETENTION_TIME <= now).then(|| std::mem::take(self))
    }
}
