//! The messages of a purge call.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ring::RingVersion;

/// Removes a tenant's blocks, or those of one model version, from the whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeRequest {
    /// The blocks' tenant.
    pub tenant: Arc<str>,
    /// The blocks' model version; `None` matches all.
    pub model_version: Option<Arc<str>>,
    /// A random number. The purge takes effect once, however many nodes get it.
    pub call_id: u64,
    /// A ring version from before the first attempt.
    pub ring_version: RingVersion,
}

/// The answer to a [`PurgeRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeReply {
    /// No matching block can be a hit any more.
    Complete {
        /// The copies that all nodes together have removed.
        copy_count: u64,
    },
}
