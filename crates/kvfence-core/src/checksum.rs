//! The end-to-end block checksum.

use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

use crate::keys::BlockKey;

/// CRC-64/NVME of a block's key followed by its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checksum(#[serde(with = "postcard::fixint::le")] pub u64);

impl Checksum {
    /// Computes the checksum of a contiguous block.
    pub fn compute(key: &BlockKey, bytes: &[u8]) -> Self {
        let mut hasher = BlockHasher::new(key);
        hasher.update(bytes);
        hasher.finish()
    }
}

/// Computes a [`Checksum`] over pieces. The result does not depend on where the pieces split.
pub struct BlockHasher {
    key: BlockKey,
    digest: Digest,
    byte_count: usize,
}

impl BlockHasher {
    /// Starts the checksum of the block that `key` names.
    pub fn new(key: &BlockKey) -> Self {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        digest.update(&key.0);
        Self { key: *key, digest, byte_count: 0 }
    }

    /// Adds the next piece.
    pub fn update(&mut self, bytes: &[u8]) {
        self.digest.update(bytes);
        self.byte_count += bytes.len();
    }

    /// The key that the checksum is bound to.
    pub fn key(&self) -> &BlockKey {
        &self.key
    }

    /// The number of block bytes added so far.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the checksum of the pieces added so far.
    pub fn finish(&self) -> Checksum {
        Checksum(self.digest.finalize())
    }
}
