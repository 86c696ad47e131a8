//! A copy that is being written.

use std::hash::Hasher;
use std::sync::Arc;

use kvfence_core::identity::Namespace;
use twox_hash::XxHash3_64;

use crate::clock::{add_duration, read_time_ms};
use crate::descriptor::compute_seed;
use crate::directory::Directory;
use crate::record::{Phase, Record};
use crate::slot_format::{Digest, PIECE_BYTES};
use crate::table::{Slot, Table};

/// A claimed slot. Dropping it aborts the insertion.
pub struct Insertion {
    directory: Arc<Directory>,
    table: Arc<Table>,
    claim: Slot,
    /// The record of the complete copy.
    record: Record,
    namespace: Namespace,
    /// Those of the complete pieces.
    digests: Vec<Digest>,
    /// Has the bytes of the incomplete piece. It is `None` if the copy needs no digests.
    hasher: Option<XxHash3_64>,
    /// `None` once the insertion has failed.
    written_bytes: Option<usize>,
    is_published: bool,
}

impl Insertion {
    /// Claims `victim` for the copy that `record` describes.
    pub(crate) fn begin(
        directory: &Arc<Directory>,
        table: &Arc<Table>,
        victim: &Slot,
        namespace: &Namespace,
        record: Record,
    ) -> Option<Self> {
        // The victim's bytes stay until they are overwritten, so their deadline applies to the claim.
        let deadline_ms = match victim.record.phase {
            Phase::Free => add_duration(read_time_ms(), table.timing.claim_timeout),
            _ => table.compute_erasure_deadline(&victim.record),
        };
        let deadline_ms = deadline_ms.min(record.deadline_ms);
        let claim = table.claim_slot(victim, Record { phase: Phase::Writing, deadline_ms, ..record })?;
        // For a block of one piece, the digest saves the reader a system call.
        let needs_digests = namespace.block_bytes <= PIECE_BYTES || table.may_be_reserved(claim.index);
        Some(Self {
            directory: directory.clone(),
            table: table.clone(),
            claim,
            record,
            namespace: namespace.clone(),
            digests: Vec::new(),
            hasher: needs_digests.then(|| XxHash3_64::with_seed(compute_seed(&record, 0))),
            written_bytes: Some(0),
            is_published: false,
        })
    }

    /// Makes the claim visible to lookups. Returns `None` if the block has another copy.
    pub(crate) fn link(self) -> Option<Self> {
        self.table.link_slot(&self.claim).then_some(self)
    }

    /// Appends `bytes`. More bytes than the block has, or a lost claim, abort the insertion.
    pub fn write(&mut self, bytes: &[u8]) {
        // If this process stops and the slot is erased, a write gives it memory again.
        if self.table.clone().run_reserved(&[self.claim.index], || self.write_reserved(bytes)).is_err() {
            self.written_bytes = None;
        }
    }

    fn write_reserved(&mut self, mut bytes: &[u8]) {
        while let Some(start) = self.written_bytes.filter(|_| !bytes.is_empty()) {
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(PIECE_BYTES - start % PIECE_BYTES));
            self.written_bytes = self.write_piece(start, part);
            let (Some(hasher), end) = (&mut self.hasher, start + part.len()) else { continue };
            hasher.write(part);
            if end % PIECE_BYTES == 0 || end == self.namespace.block_bytes {
                self.digests.push(hasher.finish().to_le_bytes());
                *hasher = XxHash3_64::with_seed(compute_seed(&self.record, self.digests.len()));
            }
        }
    }

    /// `piece` is the most that a writer stores after it lost its claim, and for which other writers of the file wait.
    fn write_piece(&self, start: usize, piece: &[u8]) -> Option<usize> {
        let end = start + piece.len();
        if end > self.namespace.block_bytes || self.directory.is_inherited() || !self.has_claim() {
            return None;
        }
        let offset = self.table.layout.get_slot_range(self.claim.index).start + start;
        let is_written = self.table.file.write_bytes(offset, piece);
        if self.table.reread_slot(&self.claim).is_none() {
            // The slot's erasure may have preceded the write.
            self.table.file.write_zeros(offset..offset + piece.len());
            return None;
        }
        is_written.then_some(end)
    }

    fn has_claim(&self) -> bool {
        self.table.reread_slot(&self.claim).is_some_and(|slot| slot.record.phase == Phase::Writing)
    }

    /// Makes the copy readable if the whole block was written. Call it only for an accepted hit.
    pub fn publish(mut self) {
        self.is_published = self.written_bytes == Some(self.namespace.block_bytes);
    }
}

impl Drop for Insertion {
    fn drop(&mut self) {
        if self.directory.is_inherited() {
            return;
        }
        let index = self.claim.index;
        if self.is_published
            && self.has_claim()
            && self.table.write_descriptor(index, &self.namespace, &self.digests)
        {
            let first_digest = self.digests.first().map_or(0, |digest| u64::from_le_bytes(*digest));
            self.table.update_slot(index, Record { first_digest, ..self.record });
        } else {
            self.table.invalidate_slot(&self.claim);
        }
    }
}
