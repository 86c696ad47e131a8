//! What the client knows about each member and each connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::acceptance::ReceivedBlock;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, Symptom};
use kvfence_core::placement::Placement;
use kvfence_core::ring::{Member, Ring};
use kvfence_core::time::Timestamp;

use super::action::{CallId, ConnectionId};
use super::balance::CacheWeight;
use crate::outcome::Reason;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PeerId(pub(super) u64);

/// A ring with its placement, and the peer of each member.
#[derive(Default)]
pub(super) struct View {
    pub(super) ring: Arc<Ring>,
    pub(super) placement: Placement,
    pub(super) members: Vec<(PeerId, Arc<Member>)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Health {
    #[default]
    Healthy,
    /// Calls use the node while checks run. The first one begins at `since`.
    Suspected { symptom: Symptom, since: Timestamp, is_advised: bool },
    /// Calls fail at once with `reason`, until `required_count` consecutive checks have passed.
    Avoided { reason: Reason, symptom: Symptom, is_slow: bool, required_count: u32 },
}

/// The control of a check: the same ping to another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reference {
    Unavailable,
    Pending,
    Answered(Duration),
}

/// A timed ping to a suspected or avoided node.
#[derive(Clone, Copy)]
pub(super) struct Check {
    pub(super) id: u64,
    pub(super) started_at: Timestamp,
    pub(super) elapsed: Option<Duration>,
    pub(super) reference: Reference,
}

pub(super) struct Peer {
    pub(super) member: Arc<Member>,
    pub(super) connections: Vec<ConnectionId>,
    pub(super) first_thread_index: usize,
    /// The consecutive failed connections, and the earliest time of one that no call waits for.
    pub(super) connect_failure_count: u32,
    pub(super) next_connect_at: Timestamp,
    /// The stores' runs that wait for room in a connection's upload window, oldest call first.
    pub(super) waiting_runs: BTreeSet<(CallId, usize)>,
    /// The wait that the node last announced.
    pub(super) wait: Duration,
    pub(super) cache_weight: CacheWeight,
    pub(super) min_round_trip: Option<Duration>,
    /// Increases whenever any connection to the node makes progress.
    pub(super) progress_count: u64,
    pub(super) health: Health,
    pub(super) check: Option<Check>,
    pub(super) next_check_at: Timestamp,
    pub(super) next_keepalive_at: Timestamp,
    pub(super) failed_check_count: u32,
    /// For each symptom, until when it prompts no check because the node has passed one.
    pub(super) trusted_until: [Timestamp; 2],
    pub(super) readmitted_at: Option<Timestamp>,
}

impl Peer {
    pub(super) fn new(member: Arc<Member>, first_thread_index: usize) -> Self {
        Self {
            member,
            connections: Vec::new(),
            first_thread_index,
            connect_failure_count: 0,
            next_connect_at: Timestamp::ZERO,
            waiting_runs: BTreeSet::new(),
            wait: Duration::ZERO,
            cache_weight: CacheWeight::default(),
            min_round_trip: None,
            progress_count: 0,
            health: Health::Healthy,
            check: None,
            next_check_at: Timestamp::ZERO,
            next_keepalive_at: Timestamp::ZERO,
            failed_check_count: 0,
            trusted_until: [Timestamp::ZERO; 2],
            readmitted_at: None,
        }
    }
}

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

/// What a request was sent for.
pub(super) enum Pending {
    Probe {
        call: CallId,
        indexes: Vec<usize>,
    },
    Get(Get),
    /// `indexes` are the blocks to reserve, which follow `context_count` other keys.
    Reserve {
        call: CallId,
        indexes: Vec<usize>,
        context_count: usize,
        charge: usize,
    },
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
    /// A ping that shows whether a node with queued gets is running.
    Keepalive,
    Check {
        subject: PeerId,
        check_id: u64,
    },
    Ring {
        attempt_id: u64,
    },
}

impl Pending {
    /// Returns the call and its blocks that wait for the reply.
    pub(super) fn list_blocks(&self) -> Option<(CallId, Vec<usize>)> {
        match self {
            Self::Probe { call, indexes } | Self::Reserve { call, indexes, .. } => {
                Some((*call, indexes.clone()))
            }
            Self::Get(get) => Some((get.call, get.indexes.iter().flatten().copied().collect())),
            Self::Commit { call, index } | Self::Renewal { call, index, .. } => Some((*call, vec![*index])),
            Self::Recheck { .. } | Self::Keepalive | Self::Check { .. } | Self::Ring { .. } => None,
        }
    }

    /// Returns what the request adds to its connection's `download_bytes` and `upload_bytes`.
    pub(super) fn count_load_bytes(&self) -> (usize, usize) {
        match self {
            Self::Get(get) => (get.unanswered_count * get.block_bytes, 0),
            Self::Reserve { indexes, charge, .. } => (0, indexes.len() * charge),
            _ => (0, 0),
        }
    }
}

pub(super) struct SentRequest {
    pub(super) sent_at: Timestamp,
    pub(super) pending: Pending,
}

pub(super) struct Upload {
    pub(super) call: CallId,
    pub(super) index: usize,
    pub(super) charge: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Connecting,
    Open,
    Closing(Reason),
}

pub(super) struct Connection {
    pub(super) peer: PeerId,
    pub(super) phase: Phase,
    pub(super) created_at: Timestamp,
    pub(super) opened_at: Option<Timestamp>,
    /// Whether the connection has an outdated credential. It serves only until a newer one is open.
    pub(super) is_retiring: bool,
    pub(super) last_request_id: u64,
    pub(super) requests: BTreeMap<u64, SentRequest>,
    /// By reservation id.
    pub(super) uploads: BTreeMap<u64, Upload>,
    /// The payload that gets still expect, and the part of the upload window that is in use.
    pub(super) download_bytes: usize,
    pub(super) upload_bytes: usize,
    pub(super) is_watched: bool,
    /// Whether a timer will resume the watch.
    pub(super) is_watch_paused: bool,
    /// The consecutive ticks without progress on this connection, and on all connections of its node.
    pub(super) silent_ticks: u32,
    pub(super) node_silent_ticks: u32,
    pub(super) seen_progress_count: u64,
}

impl Connection {
    pub(super) fn new(peer: PeerId, created_at: Timestamp) -> Self {
        Self {
            peer,
            phase: Phase::Connecting,
            created_at,
            opened_at: None,
            is_retiring: false,
            last_request_id: 0,
            requests: BTreeMap::new(),
            uploads: BTreeMap::new(),
            download_bytes: 0,
            upload_bytes: 0,
            is_watched: false,
            is_watch_paused: false,
            silent_ticks: 0,
            node_silent_ticks: 0,
            seen_progress_count: 0,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.uploads.is_empty()
    }

    pub(super) fn get_load_bytes(&self) -> usize {
        self.download_bytes + self.upload_bytes
    }

    /// Returns the blocks that wait for this connection, by call.
    pub(super) fn list_blocks(&self) -> Vec<(CallId, Vec<usize>)> {
        let uploads = self.uploads.values().map(|upload| (upload.call, vec![upload.index]));
        self.requests.values().filter_map(|request| request.pending.list_blocks()).chain(uploads).collect()
    }
}
