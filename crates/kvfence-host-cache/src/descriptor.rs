//! What tells the copies of different namespaces apart in one file.
//!
//! A slot's descriptor has the names of its namespace, for rechecks, and then the digests of its pieces after the
//! first, whose digest is in the record. A digest is seeded with the record's label and random claim id. So a reader
//! recognizes every byte that this claim did not write, before it passes that byte on.
//!
//! Digests cost a fifth of a large block's read. Such a copy therefore has them only if an earlier writer of its slot
//! could still write. Otherwise the reader checks after each piece that the slot has had no other claim.

use std::sync::Arc;

use kvfence_core::identity::Namespace;

use crate::record::{Record, hash_namespace};
use crate::slot_format::{Digest, SlotFormat};
use crate::table::{Slot, Table};

/// Returns the seed of the digest of piece `piece_index` of the copy that `record` describes.
pub(crate) fn compute_seed(record: &Record, piece_index: usize) -> u64 {
    (record.claim_id ^ record.label.compute_hash()).wrapping_add(piece_index as u64)
}

impl Table {
    pub(crate) fn write_descriptor(&self, index: usize, namespace: &Namespace, digests: &[Digest]) -> bool {
        let mut bytes = vec![0; self.header.format.name_bytes.into()];
        let has_room = postcard::to_slice(&(&namespace.tenant, &namespace.model_version), &mut bytes).is_ok();
        bytes.extend(digests.iter().skip(1).flatten());
        has_room && self.file.write_bytes(self.layout.get_descriptor_range(index).start, &bytes)
    }

    /// Returns `None` if the names are not those that the label of `slot` was computed from.
    pub(crate) fn read_namespace(&self, slot: &Slot) -> Option<Namespace> {
        let SlotFormat { block_bytes, name_bytes } = self.header.format;
        let mut bytes = vec![0; name_bytes.into()];
        self.file.read_bytes(self.layout.get_descriptor_range(slot.index).start, &mut bytes).then_some(())?;
        let (tenant, model_version): (Arc<str>, Arc<str>) = postcard::from_bytes(&bytes).ok()?;
        let namespace = Namespace { tenant, model_version, block_bytes };
        (hash_namespace(&namespace) == slot.record.label.get_namespace_hash()).then_some(namespace)
    }

    /// Returns the digests of all pieces, or none if the copy has none. For a block of one piece it makes no system call.
    pub(crate) fn read_digests(&self, slot: &Slot) -> Option<Vec<Digest>> {
        if slot.record.first_digest == 0 {
            return Some(Vec::new());
        }
        let format = self.header.format;
        let mut digests = vec![slot.record.first_digest.to_le_bytes(); 1 + format.count_later_pieces()];
        let offset = self.layout.get_descriptor_range(slot.index).start + usize::from(format.name_bytes);
        self.file.read_bytes(offset, digests[1..].as_flattened_mut()).then_some(digests)
    }
}
