//! Stand-in prompt state and the request streams that use it.
//!
//! Block bytes derive from the tokens and the identity, never from the cache key. If they derived
//! from the key, a key that omitted the model version would still pass every byte comparison. This
//! crate therefore does not depend on `kvfence-core`.
//!
//! ```
//! use kvfence_standin::{StandinIdentity, generate_tokens};
//!
//! let identity = StandinIdentity::new("acme", "m-2027-01", "fp8-tp1");
//! let seeds = identity.derive_seeds(&generate_tokens(901, 600), 256);
//! let mut block = vec![0; 4096];
//! seeds[0].fill_block(&mut block);
//! assert!(seeds[0].matches_block(&block) && !seeds[1].matches_block(&block));
//! ```

mod agents;
mod infinite_cache;
mod lru;
mod pattern;
mod request;
mod state;
mod streams;
mod tellwick;
mod trace;

pub use agents::Agents;
pub use infinite_cache::InfiniteCache;
pub use lru::LruModel;
pub use pattern::Pattern;
pub use request::{Request, RequestStream, TokenSegment};
pub use state::{BlockSeed, StandinIdentity, VOCABULARY_SIZE, generate_tokens};
pub use streams::{
    add_engine_caches, generate_conversations, repeat_trace, route_to_home_clients, shift_popularity,
};
pub use tellwick::{PrefixLevel, Tellwick, WorkloadError};
pub use trace::{MAX_REQUEST_TOKENS, TraceError, TraceFormat, read_trace};

/// Tokens in a block of the built-in workloads and of traces.
pub const BLOCK_TOKENS: usize = 256;
