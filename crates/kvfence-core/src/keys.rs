//! Block keys and their derivation.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use crate::identity::{Identity, RangeError, check_range};
use crate::limits::{MAX_CHAIN_BLOCKS, MAX_FIELD_BYTES};
use crate::time::Timestamp;

/// Shortest accepted engine hash or attachment digest.
pub const MIN_DIGEST_BYTES: usize = 32;

/// Names one block: a hash of the identity and of all tokens up to the block's end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockKey(pub [u8; 32]);

impl BlockKey {
    /// Returns the first 64 bits, which are uniformly distributed.
    pub fn to_short_hash(&self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| self.0[index]))
    }
}

impl fmt::Display for BlockKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for BlockKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BlockKey({self})")
    }
}

/// What the caller knows about the order of an engine's hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HashOrder {
    /// Hash `i` belongs to block `i` of one prompt. The blocks are placed in runs.
    FromFirstBlock,
    /// The chain positions are unknown. Each block is placed by its own key.
    Unknown,
}

/// The keys of consecutive blocks of one prompt. Clones and slices share their memory.
#[derive(Clone, Debug)]
pub struct KeyChain {
    identity: Identity,
    /// The whole chain, because a block's placement depends on keys before a slice's start.
    whole: Arc<[BlockKey]>,
    range: Range<usize>,
    order: HashOrder,
    state_time: Option<Timestamp>,
}

/// The hash domains. Each input is `parent (32 bytes) || content`.
static TOKEN_DOMAIN: LazyLock<[u8; 32]> = LazyLock::new(|| blake3::derive_key("kvfence v1 token block", b""));
static ATTACHMENT_DOMAIN: LazyLock<[u8; 32]> =
    LazyLock::new(|| blake3::derive_key("kvfence v1 attachment", b""));
static ENGINE_DOMAIN: LazyLock<[u8; 32]> =
    LazyLock::new(|| blake3::derive_key("kvfence v1 engine hash", b""));

fn derive_link(domain: &[u8; 32], parent: &[u8; 32], content: &[u8]) -> [u8; 32] {
    *blake3::Hasher::new_keyed(domain).update(parent).update(content).finalize().as_bytes()
}

impl Identity {
    /// Derives one key for each full block of `tokens`.
    pub fn derive_keys(&self, tokens: &[u32]) -> Result<KeyChain, RangeError> {
        self.derive_keys_with_attachments(tokens, &BTreeMap::new())
    }

    /// Like [`Self::derive_keys`]. `attachments` maps a block index to the digest of the images or
    /// other inputs that begin in that block; it changes that block's key and all later ones.
    pub fn derive_keys_with_attachments(
        &self,
        tokens: &[u32],
        attachments: &BTreeMap<usize, Vec<u8>>,
    ) -> Result<KeyChain, RangeError> {
        check_range("the number of blocks", tokens.len() / self.block_tokens(), 0, MAX_CHAIN_BLOCKS)?;
        for (&index, digest) in attachments {
            check_range("an attachment's block index", index, 0, tokens.len() / self.block_tokens())?;
            check_range("the byte length of an attachment digest", digest.len(), 1, MAX_FIELD_BYTES)?;
        }
        let mut parent = *self.digest();
        let mut token_bytes = vec![0; self.block_tokens().min(tokens.len()) * 4];
        let keys = tokens.chunks_exact(self.block_tokens()).enumerate().map(|(index, block)| {
            if let Some(digest) = attachments.get(&index) {
                parent = derive_link(&ATTACHMENT_DOMAIN, &parent, digest);
            }
            for (bytes, token) in token_bytes.chunks_exact_mut(4).zip(block) {
                bytes.copy_from_slice(&token.to_le_bytes());
            }
            parent = derive_link(&TOKEN_DOMAIN, &parent, &token_bytes);
            BlockKey(parent)
        });
        Ok(KeyChain::from_parts(self.clone(), keys.collect(), HashOrder::FromFirstBlock))
    }

    /// Binds an engine's block hashes to this identity. Each hash must cover all earlier tokens and
    /// have at least 256 bits. Writers and readers must pass the same `order`, because it decides
    /// the placement.
    pub fn derive_keys_from_hashes(
        &self,
        hashes: &[impl AsRef<[u8]>],
        order: HashOrder,
    ) -> Result<KeyChain, RangeError> {
        check_range("the number of blocks", hashes.len(), 0, MAX_CHAIN_BLOCKS)?;
        let keys = hashes.iter().map(|hash| {
            let hash = hash.as_ref();
            check_range("the byte length of an engine hash", hash.len(), MIN_DIGEST_BYTES, MAX_FIELD_BYTES)?;
            Ok(BlockKey(derive_link(&ENGINE_DOMAIN, self.digest(), hash)))
        });
        Ok(KeyChain::from_parts(self.clone(), keys.collect::<Result<_, _>>()?, order))
    }
}

impl KeyChain {
    /// Rebuilds a chain from the output of [`Self::to_parts`], to pass keys between processes.
    pub fn from_parts(identity: Identity, whole: Arc<[BlockKey]>, order: HashOrder) -> Self {
        Self { identity, range: 0..whole.len(), whole, order, state_time: None }
    }

    /// Returns these keys for state that was loaded or computed at `time` of the client's clock, before its store
    /// began. A purge after `time` then covers the store. Slices keep the time, and an earlier one stays.
    pub fn with_state_time(&self, time: Timestamp) -> Self {
        Self { state_time: Some(self.limit_to_state_time(time)), ..self.clone() }
    }

    /// The time of [`Self::with_state_time`]. [`Self::to_parts`] omits it.
    pub fn state_time(&self) -> Option<Timestamp> {
        self.state_time
    }

    /// Returns the earlier of `time` and the time of [`Self::with_state_time`].
    pub fn limit_to_state_time(&self, time: Timestamp) -> Timestamp {
        self.state_time.map_or(time, |state_time| state_time.min(time))
    }

    /// Returns the unsliced keys, this slice's range in them and their order.
    pub fn to_parts(&self) -> (&[BlockKey], Range<usize>, HashOrder) {
        (&self.whole, self.range.clone(), self.order)
    }

    /// The identity that the keys were derived under.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The keys of this slice.
    pub fn keys(&self) -> &[BlockKey] {
        &self.whole[self.range.clone()]
    }

    /// The number of blocks in this slice.
    pub fn len(&self) -> usize {
        self.range.len()
    }

    /// Whether this slice has no block.
    pub fn is_empty(&self) -> bool {
        self.range.is_empty()
    }

    /// Returns the blocks in `range`, relative to this slice. They keep their chain positions.
    ///
    /// # Panics
    /// If `range` is out of bounds, as slice indexing does.
    pub fn slice(&self, range: impl RangeBounds<usize>) -> Self {
        let offset = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&start) => start + 1,
            Bound::Unbounded => 0,
        };
        let length = self.keys()[(range.start_bound().cloned(), range.end_bound().cloned())].len();
        let start = self.range.start + offset;
        Self { range: start..start + length, ..self.clone() }
    }

    /// Returns the position in the whole chain of block `index` of this slice, if it is known.
    pub fn get_position(&self, index: usize) -> Option<usize> {
        (self.order == HashOrder::FromFirstBlock).then_some(self.range.start + index)
    }
}
