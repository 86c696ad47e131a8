//! What goes into the state machine and what comes out.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::acceptance::LeaseEvidence;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Commit, Request, ReservationId};
use kvfence_core::ring::{Epoch, Member, Ring};
use kvfence_core::time::Timestamp;

use super::balance::CacheRule;
pub use super::call_request::CallRequest;
pub(super) use super::call_request::NodeId;
use super::link_peers::ProgressReport;
use crate::outcome::Reason;
use crate::state::LazyOutcome;

/// A timeout is this many times the longest recent delay, up to as many times its minimum.
pub(super) const DELAY_FACTOR: u32 = 4;

/// The interval of [`Action::Watch`].
pub const TICK: Duration = Duration::from_millis(10);

/// Identifies a call. A later call has a larger id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// Identifies a connection. No id is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// The settings that decisions depend on.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The number of seed addresses, which [`Action::FetchRing`] refers to by index.
    pub seed_count: usize,
    /// The number of I/O threads.
    pub thread_count: usize,
    /// See `ClientConfig::connections_per_node`.
    pub connections_per_node: Option<usize>,
    /// See `ClientConfig::stall_timeout`.
    pub stall_timeout: Duration,
    /// Whether the driver has a host cache.
    pub has_host_cache: bool,
    /// The version of the credential that new connections present.
    pub credential_version: u64,
    /// Seeds every random choice.
    pub random_seed: u64,
    /// What reports say.
    pub reports: ReportSettings,
}

/// The part of the settings that concerns reports.
#[derive(Clone, Debug, Default)]
pub struct ReportSettings {
    /// Tells operators where an identity is in use.
    pub host_name: String,
    /// See `ClientConfig::reports_served_tokens`.
    pub is_caller_counting_tokens: bool,
}

impl Settings {
    /// Returns the longest stall timeout for a node with a short round trip.
    pub(super) fn get_max_stall_timeout(&self) -> Duration {
        self.stall_timeout.saturating_mul(DELAY_FACTOR)
    }

    /// Returns the silence after which a connection is replaced.
    pub(super) fn get_connection_timeout(&self) -> Duration {
        self.stall_timeout.saturating_mul(10)
    }
}

/// A node's answer to a ring request.
#[derive(Clone, Debug)]
pub struct RingOffer {
    /// The node's ring.
    pub ring: Arc<Ring>,
    /// The node's epoch, if its lease was valid when the answer arrived.
    pub confirming_epoch: Option<Epoch>,
}

impl RingOffer {
    /// Describes the answer to a request that was sent at `sent_at`.
    pub fn new(ring: Arc<Ring>, grant: Option<LeaseGrant>, sent_at: Timestamp, now: Timestamp) -> Self {
        let grant = grant.filter(|grant| now < sent_at + grant.remaining);
        Self { ring, confirming_epoch: grant.map(|grant| grant.epoch) }
    }
}

/// An event for logs and metrics.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Notice {
    /// The client took another ring.
    RingChanged,
    /// No node confirmed a ring, for another reason than the last time. `detail` is a seed's error.
    RingUnconfirmed { reason: Reason, detail: Option<String> },
    /// A node confirmed a ring after `RingUnconfirmed`.
    RingConfirmed,
    /// A connection could not be opened or was lost.
    ConnectionFailed(Reason),
    /// The circuit breaker of `member` opened, so its runs go to their next target.
    BreakerOpened { member: Arc<Member>, reason: Reason },
    /// Calls use the member again.
    BreakerClosed(Arc<Member>),
}

/// Work for the driver. It must keep the order of one connection's frames, but not that of the actions.
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Action {
    /// Opens a connection on I/O thread `thread_index`, modulo their number. Answered by `handle_connected`, and
    /// in the end by `handle_closed`. Frames for it wait until it is open.
    Connect { connection: ConnectionId, address: Arc<str>, thread_index: usize },
    /// Closes the connection. Answered by `handle_closed`, once it can no longer touch any caller's memory.
    Close { connection: ConnectionId },
    /// Answered by `handle_tick` after about [`TICK`], from the connection's thread.
    Watch { connection: ConnectionId },
    /// Sends a frame. A reply goes to `handle_response`.
    Send { connection: ConnectionId, request_id: u64, request: Request },
    /// Sends a get for the blocks of `call` at `indexes`. Each block is copied to the caller at most once, and then
    /// goes to `handle_block`. Other replies go to `handle_response`.
    Fetch {
        connection: ConnectionId,
        request_id: u64,
        request: Request,
        call: CallId,
        indexes: Vec<usize>,
        cache_rule: CacheRule,
    },
    /// Offers to serve a waiting get from the host cache. Answered by `handle_withdrawn` only if
    /// `Targets::withdraw_get` succeeds, with the copies of `epoch`.
    Withdraw { connection: ConnectionId, request_id: u64, epoch: Epoch },
    /// Withdraws a get whose node has failed or is too busy, as `reason` says, unless a block of it has begun to arrive. Answered by
    /// `handle_abandoned`, with the result of `Targets::withdraw_get`.
    Abandon { connection: ConnectionId, request_id: u64, reason: Reason },
    /// Sends block `index` of `call` as `Data` frames. Answered by `handle_uploaded`.
    Upload { connection: ConnectionId, call: CallId, index: usize, reservation: ReservationId },
    /// Checks which `blocks` of `call` the host cache has a copy of, each under the epoch of the node that will be
    /// asked. Answered by `handle_cache_check`. A wrong answer costs a round trip or a transfer, and nothing else.
    CheckCached { call: CallId, blocks: Vec<(usize, Epoch)> },
    /// Looks for `blocks` of `call` in the host cache. Answered by `handle_cache_search`, and for each block that is
    /// there by `handle_cached_block` with `evidence`.
    ReadCached { call: CallId, evidence: LeaseEvidence, blocks: Vec<(usize, Commit)> },
    /// Lets the host cache keep the uploaded bytes of block `index` of `call`, which have become `commit` and passed the
    /// final check with `evidence`.
    CacheStored { call: CallId, index: usize, evidence: LeaseEvidence, commit: Commit },
    /// Tells the host cache what the node with `epoch` held at some time after `sent_at`.
    ConfirmCached {
        namespace: Namespace,
        epoch: Epoch,
        sent_at: Timestamp,
        answers: Vec<(BlockKey, Option<Commit>)>,
    },
    /// Replaces the report that the other clients on the host's link see. With `needs_answer`, it is answered by
    /// `handle_peer_progress`.
    ShareProgress { report: ProgressReport, needs_answer: bool },
    /// Asks a seed for its ring on a connection of its own. Answered by `handle_seed_answer`.
    FetchRing { attempt_id: u64, seed_index: usize, timeout: Duration },
    /// Revokes the access to the call's memory, and returns `outcome` to the caller.
    Finish { call: CallId, outcome: LazyOutcome },
    /// Logs and counts an event.
    Notify(Notice),
}
