//! The progress of a ring refresh.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::ring::Ring;
use kvfence_core::time::Timestamp;

use super::peer::PeerId;
use crate::outcome::Reason;

#[derive(Clone, Copy)]
pub(super) enum Source {
    Member(PeerId),
    Seed(usize),
}

pub(super) struct Attempt {
    pub(super) id: u64,
    pub(super) sources: VecDeque<Source>,
    pub(super) unanswered_count: usize,
    pub(super) next_request_at: Timestamp,
    pub(super) ends_at: Timestamp,
    /// The most specific failure so far.
    pub(super) failure: (Reason, Option<String>),
    /// A confirmed ring of another history, which replaces the current one unless a node confirms that.
    pub(super) foreign_ring: Option<Arc<Ring>>,
    /// Whether a node answered with the current generation.
    pub(super) has_seen_generation: bool,
}

#[derive(Default)]
pub(super) struct Refresh {
    pub(super) attempt: Option<Attempt>,
    pub(super) next_attempt_at: Timestamp,
    pub(super) last_ended_at: Timestamp,
    /// A node that is known to have another ring.
    pub(super) hint: Option<PeerId>,
    pub(super) retry_interval: Duration,
    pub(super) last_failure: Option<Reason>,
}
