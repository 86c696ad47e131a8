//! Token streams, block seeds and block bytes.

use std::collections::BTreeMap;

use multiversion::multiversion;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Generated tokens are below this value.
pub const VOCABULARY_SIZE: u32 = 131_072;

const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;
const MULTIPLIER: u64 = 0xD6E8_FEB8_6659_FD93;

/// A bijective 64-bit mix.
#[inline(always)]
pub(crate) fn mix_word(word: u64) -> u64 {
    let word = (word ^ (word >> 32)).wrapping_mul(MULTIPLIER);
    word ^ (word >> 32)
}

/// Returns the first `token_count` tokens of the stream of `segment_id`.
pub fn generate_tokens(segment_id: u64, token_count: usize) -> Vec<u32> {
    let mut tokens = vec![0; token_count];
    fill_tokens(segment_id, &mut tokens);
    tokens
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn fill_tokens(segment_id: u64, tokens: &mut [u32]) {
    let mut counter = mix_word(segment_id);
    for token in tokens {
        counter = counter.wrapping_add(GOLDEN_RATIO);
        *token = (mix_word(counter) >> 32) as u32 % VOCABULARY_SIZE;
    }
}

/// The identity fields that block bytes depend on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StandinIdentity {
    /// The tenant's name.
    pub tenant: String,
    /// The version of the model's weights.
    pub model_version: String,
    /// The memory layout of the state.
    pub layout: String,
    /// Further named fields.
    pub extras: BTreeMap<String, String>,
}

impl Default for StandinIdentity {
    /// The identity of the built-in workload and of traces that name none.
    fn default() -> Self {
        Self::new("acme", "m-2027-01", "fp8-tp1")
    }
}

impl StandinIdentity {
    /// Returns an identity without extras.
    pub fn new(tenant: &str, model_version: &str, layout: &str) -> Self {
        Self {
            tenant: tenant.to_owned(),
            model_version: model_version.to_owned(),
            layout: layout.to_owned(),
            extras: BTreeMap::new(),
        }
    }

    /// Returns one seed for each full block of `tokens`.
    pub fn derive_seeds(&self, tokens: &[u32], block_tokens: usize) -> Vec<BlockSeed> {
        self.derive_seeds_with_attachments(tokens, block_tokens, &BTreeMap::new())
    }

    /// Like [`Self::derive_seeds`]. `attachments` maps a block index to a digest.
    pub fn derive_seeds_with_attachments(
        &self,
        tokens: &[u32],
        block_tokens: usize,
        attachments: &BTreeMap<usize, Vec<u8>>,
    ) -> Vec<BlockSeed> {
        let mut hasher = Sha256::new_with_prefix(b"kvfence-standin-v1");
        let extra_fields = self.extras.iter().flat_map(|(name, value)| [name, value]);
        for field in [&self.tenant, &self.model_version, &self.layout].into_iter().chain(extra_fields) {
            hasher.update((field.len() as u32).to_le_bytes());
            hasher.update(field);
        }
        let mut seed: [u8; 32] = hasher.finalize().into();
        let mut token_bytes = Vec::new();
        let seeds = tokens.chunks_exact(block_tokens).enumerate().map(|(index, block)| {
            token_bytes.clear();
            token_bytes.extend(block.iter().flat_map(|token| token.to_le_bytes()));
            let attachment = attachments.get(&index).map_or(&[][..], Vec::as_slice);
            let hasher = Sha256::new_with_prefix(seed).chain_update(&token_bytes).chain_update(attachment);
            seed = hasher.finalize().into();
            BlockSeed(seed)
        });
        seeds.collect()
    }
}

/// Determines the bytes of one block of any size: little-endian word `j` is
/// `mix(lane[j % 4] + j * GOLDEN_RATIO)`, where the lanes are the seed's four words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BlockSeed(pub [u8; 32]);

impl BlockSeed {
    /// Returns the block as a new vector of `block_bytes` bytes.
    pub fn generate_block(&self, block_bytes: usize) -> Vec<u8> {
        let mut block = vec![0; block_bytes];
        self.fill_block(&mut block);
        block
    }

    /// Overwrites `block` with the first `block.len()` bytes.
    pub fn fill_block(&self, block: &mut [u8]) {
        let (rows, remainder) = block.as_chunks_mut::<ROW_BYTES>();
        fill_rows(self.get_first_row(), rows);
        for (index, byte) in remainder.iter_mut().enumerate() {
            *byte = self.get_byte(rows.len() * ROW_BYTES + index);
        }
    }

    /// Whether every byte of `block` is the expected one.
    pub fn matches_block(&self, block: &[u8]) -> bool {
        let (rows, remainder) = block.as_chunks::<ROW_BYTES>();
        let remainder_offset = rows.len() * ROW_BYTES;
        compare_rows(self.get_first_row(), rows)
            && remainder.iter().zip(remainder_offset..).all(|(&byte, offset)| byte == self.get_byte(offset))
    }

    /// Returns the expected byte at `offset`.
    pub fn get_byte(&self, offset: usize) -> u8 {
        self.get_word(offset / 8).to_le_bytes()[offset % 8]
    }

    /// Returns the expected little-endian word at byte offset `8 * word_index`.
    pub fn get_word(&self, word_index: usize) -> u64 {
        mix_word(self.get_counter(word_index))
    }

    fn get_counter(&self, word_index: usize) -> u64 {
        let lane = u64::from_le_bytes(self.0.as_chunks().0[word_index % 4]);
        lane.wrapping_add((word_index as u64).wrapping_mul(GOLDEN_RATIO))
    }

    fn get_first_row(&self) -> [u64; ROW_WORDS] {
        std::array::from_fn(|word_index| self.get_counter(word_index))
    }
}

/// Words per iteration of the vector loops. A multiple of the lane count, so that each word of a
/// row keeps its lane and its counter advances by a constant.
const ROW_WORDS: usize = 32;
const ROW_BYTES: usize = ROW_WORDS * 8;
const ROW_STEP: u64 = GOLDEN_RATIO.wrapping_mul(ROW_WORDS as u64);

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn fill_rows(first_row: [u64; ROW_WORDS], rows: &mut [[u8; ROW_BYTES]]) {
    let mut counters = first_row;
    for row in rows {
        for (bytes, counter) in row.as_chunks_mut::<8>().0.iter_mut().zip(&mut counters) {
            *bytes = mix_word(*counter).to_le_bytes();
            *counter = counter.wrapping_add(ROW_STEP);
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn compare_rows(first_row: [u64; ROW_WORDS], rows: &[[u8; ROW_BYTES]]) -> bool {
    let mut counters = first_row;
    let mut differences = [0; ROW_WORDS];
    for row in rows {
        let words = row.as_chunks::<8>().0;
        for index in 0..ROW_WORDS {
            differences[index] |= u64::from_le_bytes(words[index]) ^ mix_word(counters[index]);
            counters[index] = counters[index].wrapping_add(ROW_STEP);
        }
    }
    differences == [0; ROW_WORDS]
}
