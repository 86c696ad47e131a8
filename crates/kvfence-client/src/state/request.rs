//! What the client remembers about a request until its reply arrives.

use std::time::Duration;

use kvfence_core::acceptance::ReceivedBlock;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, Reply};
use kvfence_core::time::Timestamp;

use super::action::CallId;
use crate::outcome::Reason;

/// What a node said about one block, before the final check.
pub(super) enum Answer {
    /// A restored block.
    Block(Box<ReceivedBlock>),
    /// A lookup found the block.
    Present(Commit),
    /// A result that needs only the lease.
    Result(Reason),
}

pub(super) struct Get {
    pub(super) call: CallId,
    /// The call's block for each key of the request; `None` once it is answered.
    pub(super) indexes: Vec<Option<usize>>,
    pub(super) unanswered_count: usize,
    pub(super) block_bytes: usize,
    /// The wait that the node announced when it admitted the get, and the bytes that it queued.
    pub(super) admission: Option<(Duration, usize)>,
}

pub(super) struct Reserve {
    pub(super) call: CallId,
    /// The blocks to reserve, which follow `context_count` other keys.
    pub(super) indexes: Vec<usize>,
    pub(super) context_count: usize,
    /// What each block takes of the upload window.
    pub(super) charge: usize,
}

/// What a request was sent for.
pub(super) enum Pending {
    Probe {
        call: CallId,
        indexes: Vec<usize>,
    },
    Get(Get),
    Reserve(Reserve),
    Commit {
        call: CallId,
        index: usize,
    },
    Renewal {
        call: CallId,
        index: usize,
        answer: Answer,
    },
    Recheck {
        namespace: Namespace,
        keys: Vec<BlockKey>,
    },
    /// The one ping of the node's circuit breaker.
    Ping,
    /// A ping whose reply matters only for its ring version.
    RingVersion,
    Ring {
        attempt_id: u64,
    },
}

impl Pending {
    /// Returns the call and its blocks that wait for the reply.
    pub(super) fn list_blocks(&self) -> Option<(CallId, Vec<usize>)> {
        match self {
            Self::Probe { call, indexes } | Self::Reserve(Reserve { call, indexes, .. }) => {
                Some((*call, indexes.clone()))
            }
            Self::Get(get) => Some((get.call, get.indexes.iter().flatten().copied().collect())),
            Self::Commit { call, index } | Self::Renewal { call, index, .. } => Some((*call, vec![*index])),
            Self::Recheck { .. } | Self::Ping | Self::RingVersion | Self::Ring { .. } => None,
        }
    }

    /// Returns what the request adds to its connection's download and upload bytes.
    pub(super) fn count_load_bytes(&self) -> (usize, usize) {
        match self {
            Self::Get(get) => (get.unanswered_count * get.block_bytes, 0),
            Self::Reserve(reserve) => (0, reserve.indexes.len() * reserve.charge),
            _ => (0, 0),
        }
    }

    /// Whether the stall timeout applies. A store's requests can wait behind its own payload, unseen in the
    /// socket's buffer.
    pub(super) fn is_read(&self) -> bool {
        match self {
            Self::Renewal { answer, .. } => !matches!(answer, Answer::Result(_)),
            _ => matches!(self, Self::Probe { .. } | Self::Get(_) | Self::Ping),
        }
    }

    /// Whether `reply` has the type and the lengths that the request calls for.
    pub(super) fn is_answered_by(&self, reply: &Reply) -> bool {
        match (self, reply) {
            (Self::Probe { indexes, .. }, Reply::Probed { commits, .. }) => commits.len() == indexes.len(),
            (Self::Recheck { keys, .. }, Reply::Probed { commits, .. }) => commits.len() == keys.len(),
            (Self::Renewal { .. }, Reply::Probed { commits, .. }) => commits.len() == 1,
            (Self::Get(get), Reply::Admitted { admissions, .. }) => {
                get.admission.is_none() && admissions.len() == get.indexes.len()
            }
            (Self::Get(get), Reply::Missing { .. }) => get.admission.is_some(),
            (Self::Reserve(reserve), Reply::Reserved { accepted_count, outcomes, .. }) => {
                let accepted_count = *accepted_count as usize;
                (1..=reserve.context_count + reserve.indexes.len()).contains(&accepted_count)
                    && outcomes.len() == accepted_count.saturating_sub(reserve.context_count)
            }
            (Self::Commit { .. }, Reply::Committed { .. })
            | (Self::Ping | Self::RingVersion, Reply::Pong { .. } | Reply::LinkRate { .. })
            | (Self::Ring { .. }, Reply::Ring { .. })
            | (_, Reply::Rejected(_)) => true,
            _ => false,
        }
    }
}

pub(super) struct SentRequest {
    pub(super) sent_at: Timestamp,
    pub(super) pending: Pending,
}

/// A reserved block whose payload is being sent.
pub(super) struct Upload {
    pub(super) call: CallId,
    pub(super) index: usize,
    pub(super) charge: usize,
}
