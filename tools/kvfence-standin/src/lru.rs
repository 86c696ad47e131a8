//! A model of an LRU cache of prompt prefixes, without payload.

use std::hash::{DefaultHasher, Hash, Hasher};

use hashlink::LinkedHashMap;

use crate::BLOCK_TOKENS;
use crate::request::Request;

/// Its unit is the blocks that end in one segment of a request. Among equals, deeper units are evicted first.
pub struct LruModel {
    /// Block counts by the hash of the identity and the segments so far, least recently used first.
    units: LinkedHashMap<u64, usize>,
    used_blocks: usize,
    capacity_blocks: usize,
}

impl LruModel {
    /// Returns an empty cache.
    pub fn new(capacity_blocks: usize) -> Self {
        Self { units: LinkedHashMap::new(), used_blocks: 0, capacity_blocks }
    }

    /// Returns the number of leading blocks of `request` that the cache held, and inserts the others.
    /// It does not see the request's engine blocks.
    pub fn serve_request(&mut self, request: &Request) -> usize {
        let (mut hasher, mut token_count) = (DefaultHasher::new(), 0);
        request.identity.hash(&mut hasher);
        let units = request.segments.iter().map(|segment| {
            segment.hash(&mut hasher);
            let first_block = (token_count / BLOCK_TOKENS).max(request.engine_blocks);
            token_count += segment.token_count;
            (hasher.finish(), (token_count / BLOCK_TOKENS).saturating_sub(first_block))
        });
        let units: Vec<(u64, usize)> = units.filter(|&(_, block_count)| block_count > 0).collect();
        let prefix_blocks = units.iter().map_while(|(hash, _)| self.units.get(hash)).sum();
        for &(hash, block_count) in units.iter().rev() {
            if self.units.insert(hash, block_count).is_none() {
                self.used_blocks += block_count;
            }
        }
        while self.used_blocks > self.capacity_blocks {
            self.used_blocks -= self.units.pop_front().expect("used blocks belong to units").1;
        }
        prefix_blocks
    }
}
