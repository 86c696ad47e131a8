//! A copy that is being read.

use std::io::IoSliceMut;
use std::sync::Arc;

use kvfence_core::checksum::BlockHasher;

use crate::directory::Directory;
use crate::table::{Slot, Table};

/// The size of a piece that is still in the CPU's cache when it is hashed.
pub const READ_PIECE_BYTES: usize = 256 << 10;

/// A complete copy that a lookup has found.
pub struct Reader {
    pub(crate) directory: Arc<Directory>,
    pub(crate) table: Arc<Table>,
    pub(crate) slot: Slot,
}

impl Reader {
    /// Fills `segments` with the bytes that follow those in `hasher`, and hashes what `segments` then hold.
    /// Returns false if the block has no such bytes, or the copy is gone.
    ///
    /// The bytes are never those of another namespace, which has its own file. They can be damaged, so the caller
    /// must verify the owner's checksum.
    pub fn read_piece(&self, segments: &mut [IoSliceMut<'_>], hasher: &mut BlockHasher) -> bool {
        let Self { directory, table, slot } = self;
        let byte_count: usize = segments.iter().map(|segment| segment.len()).sum();
        let offset = table.layout.get_slot_range(slot.index).start + hasher.byte_count();
        let is_read = hasher.byte_count() + byte_count <= table.header.namespace.block_bytes
            && !directory.is_inherited()
            && table.file.read_segments(offset, segments)
            && table.reread_slot(slot).is_some();
        if is_read {
            segments.iter().for_each(|segment| hasher.update(segment));
        }
        is_read
    }
}
