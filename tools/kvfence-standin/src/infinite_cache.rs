//! A model of a cache that keeps every block, without payload.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::BLOCK_TOKENS;
use crate::request::Request;

/// Counts the blocks that no cache can serve, which is the denominator of the amplification.
#[derive(Default)]
pub struct InfiniteCache {
    /// The most tokens seen of a segment, by the hash of the identity, the earlier segments and its id.
    token_counts: HashMap<u64, usize>,
}

impl InfiniteCache {
    /// Returns the blocks of `request` that neither an earlier request nor its engine had, and inserts them.
    pub fn count_first_seen_blocks(&mut self, request: &Request) -> usize {
        let (mut hasher, mut seen_tokens) = (DefaultHasher::new(), 0);
        request.identity.hash(&mut hasher);
        for segment in request.segments.iter().filter(|segment| segment.token_count > 0) {
            segment.id.hash(&mut hasher);
            // After a segment that is longer than before, every later hash is new.
            let token_count = self.token_counts.entry(hasher.finish()).or_default();
            seen_tokens += segment.token_count.min(*token_count);
            *token_count = segment.token_count.max(*token_count);
            segment.token_count.hash(&mut hasher);
        }
        request.count_blocks().saturating_sub((seen_tokens / BLOCK_TOKENS).max(request.engine_blocks))
    }
}
