//! What the client remembers about a request until its reply arrives.

use std::time::Duration;

use kvfence_core::acceptance::ReceivedBlock;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, Reply};
use kvfence_core::time::Timestamp;

use crate::outcome::Reason;
use crate::state::action::{CallId, NodeId};

/// What a node said about one block, before the final check.
pub(in crate::state) enum Answer {
    /// A restored block.
    Block(Box<ReceivedBlock>),
    /// A lookup found the block.
    Present(Commit),
    /// A result that needs only the lease.
    Result(Reason),
}

pub(in crate::state) struct Get {
    pub(in crate::state) call: CallId,
    /// The call's block for each key of the request; `None` once it is answered.
    pub(in crate::state) indexes: Vec<Option<usize>>,
    pub(in crate::state) unanswered_count: usize,
    pub(in crate::state) block_bytes: usize,
    /// The wait that the node announced when it admitted the get, and the bytes that it queued.
    pub(in crate::state) admission: Option<(Duration, usize)>,
}

pub(in crate::state) struct Reserve {
    pub(in crate::state) call: CallId,
    /// The blocks to reserve, which follow `context_count` other keys.
    pub(in crate::state) indexes: Vec<usize>,
    pub(in crate::state) context_count: usize,
    /// What each block takes of the reservation limit.
    pub(in crate::state) charge: usize,
}

/// What a request was sent for.
pub(in crate::state) enum Pending {
    Probe {
        call: CallId,
        indexes: Vec<usize>,
    },
    Get(Get),
    Reserve(Reserve),
    Commit {
        call: CallId,
        index: usize,
        reserved_at: Timestamp,
    },
    Ages {
        call: CallId,
        indexes: Vec<usize>,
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
    LinkRate,
    /// A ping for zeros from a reference. The last one of a sample has the time by which it must end.
    Sample {
        slow_node: NodeId,
        deadline: Option<Timestamp>,
    },
    Ring {
        attempt_id: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::state) enum RequestKind {
    Probe,
    Get,
    Renewal,
    Reserve,
    Ages,
    Upload,
    Commit,
}

/// The blocks of one call that wait for a request.
pub(in crate::state) struct AwaitedBlocks {
    pub(in crate::state) call: CallId,
    pub(in crate::state) kind: RequestKind,
    pub(in crate::state) indexes: Vec<usize>,
}

impl Pending {
    /// Returns the blocks that wait for the reply.
    pub(in crate::state) fn list_blocks(&self) -> Option<AwaitedBlocks> {
        let (call, kind, indexes) = match self {
            Self::Probe { call, indexes } => (call, RequestKind::Probe, indexes.clone()),
            Self::Get(get) => (&get.call, RequestKind::Get, get.indexes.iter().flatten().copied().collect()),
            Self::Renewal { call, index, .. } => (call, RequestKind::Renewal, vec![*index]),
            Self::Reserve(reserve) => (&reserve.call, RequestKind::Reserve, reserve.indexes.clone()),
            Self::Ages { call, indexes } => (call, RequestKind::Ages, indexes.clone()),
            Self::Commit { call, index, .. } => (call, RequestKind::Commit, vec![*index]),
            Self::Recheck { .. }
            | Self::Ping
            | Self::RingVersion
            | Self::LinkRate
            | Self::Sample { .. }
            | Self::Ring { .. } => {
                return None;
            }
        };
        Some(AwaitedBlocks { call: *call, kind, indexes })
    }

    /// Returns what the request adds to its connection's download and upload bytes.
    pub(in crate::state) fn count_load_bytes(&self) -> (usize, usize) {
        match self {
            Self::Get(get) => (get.unanswered_count * get.block_bytes, 0),
            Self::Reserve(reserve) => (0, reserve.indexes.len() * reserve.charge),
            _ => (0, 0),
        }
    }

    /// Whether it is a request of a read, or a breaker's ping.
    pub(in crate::state) fn is_read(&self) -> bool {
        match self {
            Self::Renewal { answer, .. } => !matches!(answer, Answer::Result(_)),
            _ => matches!(self, Self::Probe { .. } | Self::Get(_) | Self::Ping),
        }
    }

    /// Whether `reply` has the type and the lengths that the request calls for.
    pub(in crate::state) fn is_answered_by(&self, reply: &Reply) -> bool {
        match (self, reply) {
            (Self::Probe { indexes, .. }, Reply::Probed { commits, .. }) => commits.len() == indexes.len(),
            (Self::Ages { indexes, .. }, Reply::Ages(ages)) => ages.len() == indexes.len(),
            (Self::Recheck { keys, .. }, Reply::Probed { commits, .. }) => commits.len() == keys.len(),
            (Self::Renewal { .. }, Reply::Probed { commits, .. }) => commits.len() == 1,
            (Self::Get(get), Reply::Admitted { admissions, .. }) => {
                get.admission.is_none() && admissions.len() == get.indexes.len()
            }
            (Self::Get(get), Reply::Missing { .. } | Reply::Unread { .. }) => get.admission.is_some(),
            (Self::Reserve(reserve), Reply::Reserved { accepted_count, outcomes, .. }) => {
                let accepted_count = *accepted_count as usize;
                (1..=reserve.context_count + reserve.indexes.len()).contains(&accepted_count)
                    && outcomes.len() == accepted_count.saturating_sub(reserve.context_count)
            }
            (Self::Commit { .. }, Reply::Committed { .. })
            | (Self::Ping | Self::RingVersion | Self::Sample { .. }, Reply::Pong { .. })
            | (Self::LinkRate, Reply::LinkRate { .. })
            | (Self::Ring { .. }, Reply::Ring { .. })
            | (_, Reply::Rejected(_)) => true,
            _ => false,
        }
    }
}

pub(in crate::state) struct SentRequest {
    pub(in crate::state) sent_at: Timestamp,
    pub(in crate::state) pending: Pending,
}

/// A reserved block whose payload is being sent.
pub(in crate::state) struct Upload {
    pub(in crate::state) call: CallId,
    pub(in crate::state) index: usize,
    pub(in crate::state) charge: usize,
    /// When the reply to its reserve arrived.
    pub(in crate::state) reserved_at: Timestamp,
    /// Whether the call has stopped waiting for it, and may be sending the block elsewhere. It ends with an abort.
    pub(in crate::state) is_abandoned: bool,
}
