//! A copy that is being written.

use std::sync::Arc;

use crate::directory::Directory;
use crate::state::Phase;
use crate::table::{Slot, Table};

/// The most that a writer stores after it lost its claim.
const PIECE_BYTES: usize = 256 << 10;

/// A claimed slot. Dropping it aborts the insertion.
pub struct Insertion {
    directory: Arc<Directory>,
    table: Arc<Table>,
    slot: Slot,
    written_bytes: usize,
    is_complete: bool,
}

impl Insertion {
    pub(crate) fn new(directory: Arc<Directory>, table: Arc<Table>, slot: Slot) -> Self {
        Self { directory, table, slot, written_bytes: 0, is_complete: false }
    }

    /// Appends `bytes`. More bytes than the block has, or a lost claim, abort the insertion.
    pub fn write(&mut self, bytes: &[u8]) {
        let mut offset =
            self.table.layout.get_slot_range(self.slot.index).start.saturating_add(self.written_bytes);
        self.written_bytes = self.written_bytes.saturating_add(bytes.len());
        if self.written_bytes > self.table.header.namespace.block_bytes || !self.directory.prepare_access() {
            self.written_bytes = usize::MAX;
            return;
        }
        for piece in bytes.chunks(PIECE_BYTES).take_while(|_| self.table.is_unchanged(self.slot)) {
            self.table.mapping.write(offset, piece);
            if !self.table.is_unchanged(self.slot) {
                // The slot's erasure may have preceded the write.
                self.table.mapping.write_zeros(offset..offset + piece.len());
            }
            offset += piece.len();
        }
    }

    /// Makes the copy readable if the whole block was written. Call it only for an accepted hit.
    pub fn publish(mut self) {
        self.is_complete = self.written_bytes == self.table.header.namespace.block_bytes;
    }
}

impl Drop for Insertion {
    fn drop(&mut self) {
        if self.directory.prepare_access() {
            let is_valid = self.is_complete && !self.table.mapping.has_faulted();
            self.table.set_phase(self.slot, if is_valid { Phase::Valid } else { Phase::Stale });
        }
    }
}
