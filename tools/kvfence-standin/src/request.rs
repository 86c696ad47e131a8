//! The request type that every workload and trace format produces.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::BLOCK_TOKENS;
use crate::state::{StandinIdentity, fill_tokens};

/// Requests in order of arrival.
pub type RequestStream = Box<dyn Iterator<Item = Request> + Send>;

/// The first `token_count` tokens of the stream of `id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenSegment {
    /// Selects the token stream.
    pub id: u64,
    /// The number of tokens.
    pub token_count: usize,
}

/// One inference request: a restore of its prefix, then a store of the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The scheduled arrival, from the start of the run.
    pub arrival: Duration,
    /// Names the client instance that makes the request.
    pub client: u64,
    /// The identity of the request's blocks.
    pub identity: Arc<StandinIdentity>,
    /// The parts of the token sequence.
    pub segments: Vec<TokenSegment>,
    /// The timeout of each call, from its entry.
    pub deadline: Duration,
    /// The restore or store is cancelled this long after the request's start.
    pub cancel_after: Option<Duration>,
    /// Leading blocks that the engine holds itself, and neither restores nor stores.
    #[serde(default)]
    pub engine_blocks: usize,
}

impl Request {
    /// Returns the number of tokens in all segments.
    pub fn count_tokens(&self) -> usize {
        self.segments.iter().map(|segment| segment.token_count).sum()
    }

    /// Returns the number of full blocks of [`BLOCK_TOKENS`] tokens.
    pub fn count_blocks(&self) -> usize {
        self.count_tokens() / BLOCK_TOKENS
    }

    /// Returns the concatenated tokens of the segments.
    pub fn generate_tokens(&self) -> Vec<u32> {
        let mut tokens = vec![0; self.count_tokens()];
        let mut offset = 0;
        for segment in &self.segments {
            fill_tokens(segment.id, &mut tokens[offset..offset + segment.token_count]);
            offset += segment.token_count;
        }
        tokens
    }
}
