//! Block contents. Each put attempt has bytes of its own, so a hit names the attempt that wrote it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

/// Every 64 bytes end with this marker and the identity's index.
const MARKER: [u8; 7] = *b"PLAINTX";
/// A block begins with this, the identity's index, the attempt and its start time in milliseconds.
const HEADER: [u8; 7] = *b"BLOCKHD";

/// Returns a hash that is equal in all processes of one build.
pub fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// A prompt and a continuation. Chains differ in single tokens, so only the hash chain separates later blocks.
#[derive(Clone, Copy)]
pub struct Chain {
    pub identity: u8,
    pub prompt: u32,
    pub prompt_blocks: usize,
    pub tail: u64,
    pub block_count: usize,
}

impl Chain {
    pub fn generate_tokens(&self) -> Vec<u32> {
        let mut tokens = vec![7; self.block_count * 256];
        tokens[255] = self.prompt;
        if let Some(tail) = tokens.get_mut(self.prompt_blocks * 256..self.prompt_blocks * 256 + 2) {
            tail.copy_from_slice(&[self.tail as u32, (self.tail >> 32) as u32]);
        }
        tokens
    }

    pub fn fill_block(&self, position: usize, attempt: u64, start_ms: u64, block: &mut [u8]) {
        let tail = (position >= self.prompt_blocks).then_some(self.tail);
        let seed = compute_hash((self.identity, self.prompt, tail, position, attempt, start_ms));
        for (index, word) in block.chunks_exact_mut(8).enumerate() {
            let value = (seed ^ index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            word.copy_from_slice(&(value ^ (value >> 29)).to_le_bytes());
        }
        for line in block.chunks_exact_mut(64) {
            line[56..63].copy_from_slice(&MARKER);
            line[63] = self.identity;
        }
        block[..7].copy_from_slice(&HEADER);
        block[7] = self.identity;
        block[8..16].copy_from_slice(&attempt.to_le_bytes());
        block[16..24].copy_from_slice(&start_ms.to_le_bytes());
    }

    /// Returns the attempt that `block` names, if every byte equals the recomputation for `position` of this chain.
    pub fn verify_block(&self, position: usize, block: &[u8]) -> Option<u64> {
        let read_word =
            |offset: usize| u64::from_le_bytes(std::array::from_fn(|index| block[offset + index]));
        let mut expected = vec![0; block.len()];
        self.fill_block(position, read_word(8), read_word(16), &mut expected);
        (expected == block).then(|| read_word(8))
    }
}

/// Returns the identities whose markers `buffer` has. A marker whose last byte is `initial_byte` is incomplete.
pub fn find_identities(buffer: &[u8], initial_byte: u8) -> Vec<u8> {
    let markers = buffer.chunks_exact(8).filter(|word| word[..7] == MARKER && word[7] != initial_byte);
    let mut identities = Vec::from_iter(markers.map(|word| word[7]));
    identities.dedup();
    identities
}
