//! The result of a call, block by block.

use std::fmt;
use std::io::ErrorKind;
use std::sync::Arc;

use kvfence_core::acceptance::Violation;
use kvfence_core::frame::FrameError;
use kvfence_core::message::{Refusal, Rejection};
use kvfence_core::ring::Member;
use kvfence_net::{HandshakeRefusal, NetError};

/// Defines an enum whose variants have a fixed name in results and metrics. The C library numbers statuses and reasons
/// by their index, so a new variant goes last.
macro_rules! define_named_enum {
    ($(#[$meta:meta])* $type:ident { $($(#[$variant_meta:meta])* $variant:ident = $name:literal,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[non_exhaustive]
        pub enum $type { $($(#[$variant_meta])* $variant,)* }

        impl $type {
            /// Every name with a trailing NUL, in the order of the variants.
            /// Each variant is at the index of its discriminant.
            #[allow(dead_code, reason = "not every enum is stored as a number")]
            pub(crate) const VARIANTS: &[Self] = &[$(Self::$variant,)*];

            #[doc(hidden)]
            pub const C_NAMES: &[&str] = &[$(concat!($name, "\0"),)*];

            /// Returns the name that results and metrics use.
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }
        }

        impl fmt::Display for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(self.as_str())
            }
        }
    };
}

define_named_enum! {
    /// The kind of a call.
    Operation {
        /// Copies committed blocks to the caller.
        Restore = "restore",
        /// Finds committed blocks.
        Lookup = "lookup",
        /// Commits the caller's blocks.
        Store = "store",
    }
}

define_named_enum! {
    /// Where the bytes of a restored block came from.
    BlockSource {
        /// The owner sent them.
        Node = "node",
        /// The host cache had them, and the owner confirmed them during the call.
        HostCache = "host_cache",
    }
}

define_named_enum! {
    /// What happened to a block.
    Status {
        /// Restore: the caller's memory holds the verified block. Lookup: the block is committed.
        Hit = "hit",
        /// No node has the block.
        Miss = "miss",
        /// The call ended, or gave up on the node, before the block arrived.
        Timeout = "timeout",
        /// The owner cannot be used.
        Unavailable = "unavailable",
        /// The owner has no lease, or not the expected epoch.
        Fenced = "fenced",
        /// The response failed verification.
        Corrupt = "corrupt",
        /// The credential does not permit the call.
        Denied = "denied",
        /// An earlier block is not a hit.
        Skipped = "skipped",
        /// The block is stored.
        Committed = "committed",
        /// The key was committed before.
        AlreadyPresent = "already_present",
        /// Another writer is storing the key.
        InProgress = "in_progress",
        /// The node did not take the block.
        Refused = "refused",
        /// The attempt ended without a commit, and its bytes never become readable.
        Aborted = "aborted",
        /// The block may have been committed, but no commit was acknowledged under a valid lease.
        Unknown = "unknown",
    }
}

define_named_enum! {
    /// The cause of a block's [`Status`].
    Reason {
        /// The block was verified, found or committed.
        Ok = "ok",
        /// Every node that may hold the block has said that it does not.
        NotFound = "not_found",
        /// An earlier block is not a hit.
        BehindHole = "behind_hole",
        /// The key was committed before.
        AlreadyPresent = "already_present",
        /// Another writer holds the key's reservation.
        OtherWriter = "other_writer",
        /// The call's deadline passed.
        Deadline = "deadline",
        /// The caller cancelled the call.
        Cancelled = "cancelled",
        /// The node sent nothing for the stall timeout.
        NodeStalled = "node_stalled",
        /// The node's circuit breaker is open, because the node is slow or has only just answered again.
        NodeSuspected = "node_suspected",
        /// No seed offered a ring with a member.
        NoRing = "no_ring",
        /// The connection could not be opened or broke.
        ConnectionFailed = "connection_failed",
        /// The node is at its limit of connections.
        ConnectionLimit = "connection_limit",
        /// This process has no free file descriptor for a connection.
        DescriptorLimit = "descriptor_limit",
        /// The node uses another protocol version.
        VersionMismatch = "version_mismatch",
        /// The node belongs to another cluster.
        ClusterMismatch = "cluster_mismatch",
        /// The TLS handshake failed.
        TlsFailed = "tls_failed",
        /// A frame was damaged or answered another request.
        BadFrame = "bad_frame",
        /// The client was closed.
        ClientClosed = "client_closed",
        /// The client's queue for the node is full.
        QueueFull = "queue_full",
        /// The node cannot serve the block in time, or sheds writes.
        Overloaded = "overloaded",
        /// The node reported that it could not carry out the request.
        NodeError = "node_error",
        /// The node has no lease.
        NoLease = "no_lease",
        /// The node has another epoch than the client's ring.
        EpochMismatch = "epoch_mismatch",
        /// The ring removed the node's epoch.
        EpochRemoved = "epoch_removed",
        /// The node's lease may have ended before the client's final check.
        LeaseExpired = "lease_expired",
        /// The response names another key.
        KeyMismatch = "key_mismatch",
        /// The block has another size than the identity says.
        LengthMismatch = "length_mismatch",
        /// The bytes do not match their checksum.
        ChecksumMismatch = "checksum_mismatch",
        /// The handshake refused the token, or its absence.
        BadCredential = "bad_credential",
        /// The token lacks the tenant or the rights.
        NotPermitted = "not_permitted",
        /// The node could not free memory.
        OutOfMemory = "out_of_memory",
        /// The tenant is at its quota.
        QuotaExceeded = "quota_exceeded",
        /// The reservation expired or was purged before the commit.
        ReservationExpired = "reservation_expired",
        /// The block reached its tenant's maximum age during the call.
        MaxAgeReached = "max_age_reached",
        /// The network reported that it cannot reach the node's host.
        HostUnreachable = "host_unreachable",
        /// The ring has changed, and the call could not ask the candidates of the newest one.
        RingChanged = "ring_changed",
        /// No member takes the block: the ring has no target for it, or each one has a ring in which it is none.
        NoTarget = "no_target",
        /// The node has the block only on a drive that is stalled or has failed, or the block's record is damaged.
        DiskFailed = "disk_failed",
        /// The token has expired by the node's clock.
        TokenExpired = "token_expired",
        /// The node's configuration has revoked the token.
        TokenRevoked = "token_revoked",
    }
}

impl Reason {
    /// Whether the block counts for [`Outcome::prefix_blocks`] if all earlier ones do.
    pub(crate) fn extends_prefix(self) -> bool {
        matches!(self, Self::Ok | Self::AlreadyPresent)
    }

    /// Returns the status of a restored or looked-up block.
    pub(crate) fn to_read_status(self) -> Status {
        match self {
            Self::Ok => Status::Hit,
            Self::NotFound | Self::MaxAgeReached => Status::Miss,
            Self::BehindHole => Status::Skipped,
            Self::Deadline | Self::Cancelled | Self::NodeStalled => Status::Timeout,
            Self::NoLease | Self::EpochMismatch | Self::EpochRemoved | Self::LeaseExpired => Status::Fenced,
            Self::KeyMismatch | Self::LengthMismatch | Self::ChecksumMismatch => Status::Corrupt,
            Self::BadCredential | Self::TokenExpired | Self::TokenRevoked | Self::NotPermitted => {
                Status::Denied
            }
            _ => Status::Unavailable,
        }
    }

    /// Returns the status of a stored block that has no commit outstanding.
    pub(crate) fn to_store_status(self) -> Status {
        match self {
            Self::Ok => Status::Committed,
            Self::AlreadyPresent => Status::AlreadyPresent,
            Self::OtherWriter => Status::InProgress,
            Self::BadCredential | Self::TokenExpired | Self::TokenRevoked | Self::NotPermitted => {
                Status::Denied
            }
            Self::OutOfMemory
            | Self::QuotaExceeded
            | Self::Overloaded
            | Self::QueueFull
            | Self::ReservationExpired
            | Self::LengthMismatch
            | Self::ChecksumMismatch => Status::Refused,
            _ => Status::Aborted,
        }
    }
}

impl From<Violation> for Reason {
    fn from(violation: Violation) -> Self {
        match violation {
            Violation::KeyMismatch => Self::KeyMismatch,
            Violation::LengthMismatch => Self::LengthMismatch,
            Violation::ChecksumMismatch => Self::ChecksumMismatch,
            Violation::EpochMismatch => Self::EpochMismatch,
            Violation::EpochRemoved => Self::EpochRemoved,
            Violation::LeaseExpired => Self::LeaseExpired,
            Violation::MaxAgeReached => Self::MaxAgeReached,
        }
    }
}

impl From<&Rejection> for Reason {
    fn from(rejection: &Rejection) -> Self {
        match rejection {
            Rejection::NoLease => Self::NoLease,
            Rejection::EpochMismatch => Self::EpochMismatch,
            Rejection::NotTarget => Self::NoTarget,
            Rejection::Denied => Self::NotPermitted,
            Rejection::Expired => Self::Deadline,
            Rejection::Overloaded => Self::Overloaded,
            Rejection::Invalid(_) | Rejection::Failed(_) => Self::NodeError,
        }
    }
}

impl From<Refusal> for Reason {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::OutOfMemory => Self::OutOfMemory,
            Refusal::QuotaExceeded => Self::QuotaExceeded,
            Refusal::Overloaded => Self::Overloaded,
            Refusal::UnknownReservation => Self::ReservationExpired,
            Refusal::LengthMismatch => Self::LengthMismatch,
            Refusal::ChecksumMismatch => Self::ChecksumMismatch,
        }
    }
}

impl From<&NetError> for Reason {
    fn from(error: &NetError) -> Self {
        match error {
            _ if error.is_descriptor_limit() => Self::DescriptorLimit,
            NetError::Refused(HandshakeRefusal::ConnectionLimit) => Self::ConnectionLimit,
            NetError::Io(error)
                if matches!(
                    error.kind(),
                    ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable | ErrorKind::NetworkDown
                ) =>
            {
                Self::HostUnreachable
            }
            NetError::Closed | NetError::Io(_) => Self::ConnectionFailed,
            NetError::Frame(FrameError::VersionMismatch(_)) => Self::VersionMismatch,
            NetError::Frame(_) | NetError::Protocol(_) => Self::BadFrame,
            NetError::Refused(HandshakeRefusal::VersionMismatch) => Self::VersionMismatch,
            NetError::Refused(HandshakeRefusal::ClusterMismatch { .. }) => Self::ClusterMismatch,
            NetError::Refused(HandshakeRefusal::TokenExpired { .. }) => Self::TokenExpired,
            NetError::Refused(HandshakeRefusal::TokenRevoked { .. }) => Self::TokenRevoked,
            NetError::Refused(_) => Self::BadCredential,
            // A listener resets its unaccepted connections when its process exits. A node without TLS sends a FIN.
            NetError::Tls(error)
                if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe) =>
            {
                Self::ConnectionFailed
            }
            NetError::Tls(_) => Self::TlsFailed,
        }
    }
}

/// The result for one block.
#[derive(Clone, Debug)]
pub struct BlockOutcome {
    /// What happened.
    pub status: Status,
    /// Why.
    pub reason: Reason,
    /// The member that has the block, or else its owner in the ring that the call used; `None` if there was no ring,
    /// and for a block after the first 4,096 that the call did not reach.
    pub member: Option<Arc<Member>>,
    /// Where a restored hit came from; `None` for any other block.
    pub source: Option<BlockSource>,
}

/// The result of a call.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The number of leading hits. For a store, of leading blocks that are committed or already present.
    pub prefix_blocks: usize,
    /// One result for each key.
    pub blocks: Vec<BlockOutcome>,
}

impl Outcome {
    pub(crate) fn from_blocks(blocks: Vec<BlockOutcome>) -> Self {
        Self {
            prefix_blocks: blocks.iter().take_while(|block| block.reason.extends_prefix()).count(),
            blocks,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reset_in_the_tls_handshake_is_a_connection_failure() {
        for (kind, expected) in [
            (ErrorKind::ConnectionReset, Reason::ConnectionFailed),
            (ErrorKind::BrokenPipe, Reason::ConnectionFailed),
            (ErrorKind::UnexpectedEof, Reason::TlsFailed),
            (ErrorKind::InvalidData, Reason::TlsFailed),
        ] {
            assert_eq!(Reason::from(&NetError::Tls(kind.into())), expected, "error kind {kind:?}");
        }
    }
}
