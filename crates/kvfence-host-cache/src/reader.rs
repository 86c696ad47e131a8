//! A copy that is being read.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use kvfence_core::message::Commit;
use kvfence_core::time::Timestamp;
use twox_hash::XxHash3_64;

use crate::backlog::Job;
use crate::clock::read_time_ms;
use crate::descriptor::compute_seed;
use crate::directory::Directory;
use crate::hit::Hit;
use crate::slot_format::PIECE_BYTES;
use crate::table::{Slot, Table};

/// On some AMD processors the kernel's copy is several times slower if its destination is not aligned like its source.
const BUFFER_ALIGNMENT: usize = 4096;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; PIECE_BYTES + BUFFER_ALIGNMENT]);
}

/// A complete copy that a lookup has found.
pub struct Reader {
    pub(crate) directory: Arc<Directory>,
    pub(crate) table: Arc<Table>,
    pub(crate) slot: Slot,
}

impl Reader {
    /// Passes the copy to `consume`, in order and in pieces, until that returns false or the copy is gone. Returns
    /// whether the whole block was consumed. `consume` must not read another copy.
    ///
    /// The pieces are never bytes of another block or namespace. They can be damaged, so the caller must verify
    /// the owner's checksum.
    pub fn read(&self, consume: impl FnMut(&[u8]) -> bool) -> bool {
        self.read_range(0..usize::MAX, consume)
    }

    /// Like [`Self::read`], for the pieces that begin within `range` of the block.
    pub fn read_range(&self, range: Range<usize>, mut consume: impl FnMut(&[u8]) -> bool) -> bool {
        let Self { directory, table, slot } = self;
        if directory.is_inherited() {
            return false;
        }
        let Some(digests) = table.read_digests(slot) else { return false };
        let (start, block_bytes) =
            (table.layout.get_slot_range(slot.index).start, table.header.format.block_bytes);
        BUFFER.with_borrow_mut(|buffer| {
            let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % BUFFER_ALIGNMENT;
            (range.start.div_ceil(PIECE_BYTES)..range.end.min(block_bytes).div_ceil(PIECE_BYTES)).all(
                |piece_index| {
                    let offset = piece_index * PIECE_BYTES;
                    let piece = &mut buffer[padding_bytes..][..PIECE_BYTES.min(block_bytes - offset)];
                    if !table.file.read_bytes(start + offset, piece) {
                        return false;
                    }
                    let Some(digest) = digests.get(piece_index) else {
                        return table.reread_slot(slot).is_some() && consume(piece);
                    };
                    let seed = compute_seed(&slot.record, piece_index);
                    if XxHash3_64::oneshot_with_seed(seed, piece).to_le_bytes() != *digest {
                        self.discard();
                        return false;
                    }
                    consume(piece)
                },
            )
        })
    }

    /// Has the cache's thread erase the copy, whose bytes are wrong.
    pub fn discard(&self) {
        if !self.directory.is_inherited() {
            self.directory.submit_job(Job::Invalidate(self.table.clone(), self.slot));
        }
    }

    /// Has the cache's thread record a use of the copy, for which the owner reported `commit` to a request that was
    /// sent at `sent_at`.
    pub fn record_hit(self, commit: &Commit, sent_at: Timestamp) {
        let Self { directory, table, slot } = self;
        if directory.is_inherited() {
            return;
        }
        let now_ms = read_time_ms();
        let protected_until_ms = {
            let mut policy = directory.policy.lock();
            let hash = slot.record.label.compute_key_hash();
            policy.record_hit(hash, table.get_priority(&slot.record, now_ms), table.layout.slot_bytes);
            policy.compute_protection_end(now_ms)
        };
        table.record_use();
        let hit = Hit { commit: *commit, sent_at, protected_until_ms };
        if hit.is_significant(&slot.record, &table.timing, now_ms) {
            directory.submit_job(Job::RecordHit(table, slot, hit));
        }
    }
}
