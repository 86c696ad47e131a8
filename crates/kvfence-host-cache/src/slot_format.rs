//! The sizes that decide which file holds a block.

use kvfence_core::identity::Namespace;
use serde::{Deserialize, Serialize};

/// The unit of reads, writes and digests. A piece is still in the CPU's cache when it is hashed and copied.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
pub(crate) type Digest = [u8; 8];
/// Names of similar lengths share a file.
const NAME_ALIGNMENT: usize = 128;

/// The sizes that all slots of a file have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SlotFormat {
    pub(crate) block_bytes: usize,
    pub(crate) name_bytes: u16,
}

impl SlotFormat {
    pub(crate) fn new(namespace: &Namespace) -> Self {
        // Each name has a length of up to two bytes.
        let name_bytes = namespace.tenant.len() + namespace.model_version.len() + 4;
        let name_bytes = name_bytes.next_multiple_of(NAME_ALIGNMENT).try_into().unwrap_or(0);
        Self { block_bytes: namespace.block_bytes, name_bytes }
    }

    pub(crate) fn is_valid(&self) -> bool {
        let namespace =
            Namespace { tenant: "a".into(), model_version: "a".into(), block_bytes: self.block_bytes };
        namespace.validate().is_ok()
    }

    pub(crate) fn get_descriptor_bytes(&self) -> usize {
        usize::from(self.name_bytes) + self.count_later_pieces() * size_of::<Digest>()
    }

    pub(crate) fn count_later_pieces(&self) -> usize {
        self.block_bytes.saturating_sub(1) / PIECE_BYTES
    }
}
