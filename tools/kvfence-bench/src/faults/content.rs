//! Block bytes that are unique to one put attempt.
//!
//! A stale or uncommitted block of plain stand-in state holds correct bytes, so comparing it proves
//! nothing about commits and epochs. Here the attempt's id is mixed into the stand-in seed and
//! written at the start of the block, so a reader learns which attempt it was served.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::Result;
use kvfence_core::identity::Identity;
use kvfence_core::keys::KeyChain;
use kvfence_standin::{BlockSeed, StandinIdentity};
use serde::{Deserialize, Serialize};

use super::history::{AttemptId, Content};

/// The smallest block that holds a header and a tenant mark.
pub const MIN_BLOCK_BYTES: usize = 32;
/// Fills a buffer once its call has returned.
pub const SENTINEL: u8 = 0xA5;

const HEADER_BYTES: usize = 9;
/// The tenant mark recurs at this interval, so that a part of a block reveals its tenant.
const MARK_INTERVAL_BYTES: usize = 512;
const MARK_OFFSET: usize = 16;
const MARK_MAGIC: [u8; 8] = *b"\x8ftenant\x01";

/// An identity, as both the cache and the stand-in see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    pub fields: StandinIdentity,
    pub block_tokens: usize,
    pub block_bytes: usize,
}

impl Model {
    /// Returns the default identity with short blocks of `block_bytes` bytes.
    pub fn new(block_bytes: usize) -> Self {
        Self { fields: StandinIdentity::default(), block_tokens: 8, block_bytes }
    }

    /// Returns a copy that `change` has modified.
    pub fn derive_variant(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut variant = self.clone();
        change(&mut variant);
        variant
    }

    pub fn create_prompt(&self, tokens: &[u32]) -> Result<Prompt> {
        let StandinIdentity { tenant, model_version, layout, extras } = &self.fields;
        let builder = Identity::builder(tenant, model_version, layout);
        let builder = extras.iter().fold(builder, |builder, (name, value)| builder.extra(name, value));
        let identity = builder.block_tokens(self.block_tokens).block_bytes(self.block_bytes).build()?;
        let mut tenant_mark = [0; 16];
        tenant_mark[..8].copy_from_slice(&MARK_MAGIC);
        let tenant_hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(tenant);
        tenant_mark[8..].copy_from_slice(&tenant_hash.to_le_bytes());
        let seeds = self.fields.derive_seeds(tokens, self.block_tokens);
        Ok(Prompt { keys: identity.derive_keys(tokens)?, seeds, tenant_mark })
    }
}

/// The keys of a prompt and the means to generate and recognize its blocks.
#[derive(Clone)]
pub struct Prompt {
    pub keys: KeyChain,
    seeds: Vec<BlockSeed>,
    tenant_mark: [u8; 16],
}

impl Prompt {
    pub fn get_block_bytes(&self) -> usize {
        self.keys.identity().block_bytes()
    }

    /// Returns a digest of the identity and all tokens.
    pub fn get_digest(&self) -> u64 {
        self.seeds.last().map_or(0, |seed| seed.get_word(0)) ^ self.get_block_bytes() as u64
    }

    /// Fills `buffer` with the blocks that `attempt` stores, from `first_position` on.
    pub fn fill_blocks(&self, attempt: AttemptId, first_position: usize, buffer: &mut [u8]) {
        let attempt_bytes = (u64::from(attempt.sequence) << 32 | u64::from(attempt.process_id)).to_le_bytes();
        for (block, position) in buffer.chunks_mut(self.get_block_bytes()).zip(first_position..) {
            let seed = &self.seeds[position].0;
            BlockSeed(std::array::from_fn(|index| seed[index] ^ attempt_bytes[index % 8])).fill_block(block);
            block[..8].copy_from_slice(&attempt_bytes);
            block[8] = position as u8;
            for piece in block.chunks_mut(MARK_INTERVAL_BYTES).filter(|piece| piece.len() >= MIN_BLOCK_BYTES)
            {
                piece[MARK_OFFSET..MIN_BLOCK_BYTES].copy_from_slice(&self.tenant_mark);
            }
        }
    }

    /// Returns all blocks as `attempt` stores them.
    pub fn generate_blocks(&self, attempt: AttemptId) -> Vec<u8> {
        let mut blocks = vec![0; self.seeds.len() * self.get_block_bytes()];
        self.fill_blocks(attempt, 0, &mut blocks);
        blocks
    }

    /// Compares every byte of the hit `block` with recomputation. `scratch` is reused between calls.
    pub fn classify_hit(&self, position: usize, block: &[u8], scratch: &mut Vec<u8>) -> Content {
        let Some((attempt, _)) = parse_header(block) else { return Content::Wrong };
        scratch.resize(self.get_block_bytes(), 0);
        self.fill_blocks(attempt, position, scratch);
        match self.classify_non_hit(block) {
            _ if block == scratch => Content::Attempt(attempt),
            Content::OtherTenant => Content::OtherTenant,
            _ => Content::Wrong,
        }
    }

    /// Searches the memory of a block that is not a hit for another tenant's bytes.
    pub fn classify_non_hit(&self, block: &[u8]) -> Content {
        let pieces = block.chunks(MARK_INTERVAL_BYTES);
        let marks = pieces.filter_map(|piece| piece.get(MARK_OFFSET..MIN_BLOCK_BYTES));
        // A bit error or a cut in the own mark leaves its first or its last bytes intact.
        let is_foreign = |mark: &[u8]| {
            mark[..8] == MARK_MAGIC
                && mark[8..10] != self.tenant_mark[8..10]
                && mark[14..] != self.tenant_mark[14..]
                && mark[15] != SENTINEL
        };
        if marks.into_iter().any(is_foreign) { Content::OtherTenant } else { Content::Unspecified }
    }
}

/// Returns the attempt and the chain position that `block` claims.
pub fn parse_header(block: &[u8]) -> Option<(AttemptId, u8)> {
    let header = block.first_chunk::<HEADER_BYTES>()?;
    let word = u64::from_le_bytes(*header.first_chunk()?);
    Some((AttemptId { process_id: word as u32, sequence: (word >> 32) as u32 }, header[8]))
}

/// Returns the mark of the tenant, if `bytes` start like a block of the load.
pub fn find_tenant_mark(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(MARK_OFFSET..MIN_BLOCK_BYTES).filter(|mark| mark.starts_with(&MARK_MAGIC))
}

/// Whether every byte of `bytes` is [`SENTINEL`].
pub fn is_sentinel(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |difference, byte| difference | (byte ^ SENTINEL)) == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    const ATTEMPT: AttemptId = AttemptId { process_id: 7, sequence: 9 };

    fn create_prompt(change: impl FnOnce(&mut Model)) -> Prompt {
        Model::new(1024).derive_variant(change).create_prompt(&[5; 8]).unwrap()
    }

    #[test]
    fn hit_names_its_attempt_and_any_changed_byte_is_detected() {
        let prompt = create_prompt(|_| ());
        let block = prompt.generate_blocks(ATTEMPT);
        assert_eq!(prompt.classify_hit(0, &block, &mut Vec::new()), Content::Attempt(ATTEMPT));
        for offset in 0..block.len() {
            let mut changed = block.clone();
            changed[offset] ^= 1;
            assert_eq!(prompt.classify_hit(0, &changed, &mut Vec::new()), Content::Wrong, "offset {offset}");
        }
    }

    #[test]
    fn block_of_another_identity_is_detected() {
        let prompt = create_prompt(|_| ());
        let other_model = create_prompt(|model| model.fields.model_version = "v2".into());
        assert_eq!(
            prompt.classify_hit(0, &other_model.generate_blocks(ATTEMPT), &mut Vec::new()),
            Content::Wrong
        );
        let mut foreign =
            create_prompt(|model| model.fields.tenant = "other".into()).generate_blocks(ATTEMPT);
        foreign[..512].fill(SENTINEL);
        assert_eq!(prompt.classify_non_hit(&foreign), Content::OtherTenant);
    }
}
