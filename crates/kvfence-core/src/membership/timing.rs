//! The durations of the membership protocol.

use std::time::Duration;

/// The shortest member timeout that a node accepts.
pub const MIN_MEMBER_TIMEOUT: Duration = Duration::from_millis(300);
/// The longest member timeout. It bounds the lease of a node that the store has forgotten, so every wait for such a
/// node uses it in place of the configured timeout.
pub const MAX_MEMBER_TIMEOUT: Duration = Duration::from_secs(6);
/// The default of [`Timing::outage_limit`], and the least that a new generation assumes of nodes that it does not list.
pub const DEFAULT_OUTAGE_LIMIT: Duration = Duration::from_secs(300);

/// Returns the longest wait for a slow transaction. Two of this length fit into one lease.
pub fn extend_timeout(request_timeout: Duration) -> Duration {
    request_timeout * 5 / 2
}

/// The two configured durations. All others derive from them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// The time without a heartbeat after which peers may remove the node.
    pub member_timeout: Duration,
    /// The time without a heartbeat after which promises no longer protect the node. Zero
    /// disables serving through a store outage.
    pub outage_limit: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self { member_timeout: MAX_MEMBER_TIMEOUT, outage_limit: DEFAULT_OUTAGE_LIMIT }
    }
}

impl Timing {
    /// The time between heartbeats, and between rounds of promise requests.
    pub fn heartbeat_interval(&self) -> Duration {
        self.member_timeout / 6
    }

    /// The time without a heartbeat that shows that a node has missed one.
    pub fn max_regular_silence(&self) -> Duration {
        self.heartbeat_interval() * 2
    }

    /// The time after which a driver abandons a transaction or a peer call.
    pub fn request_timeout(&self) -> Duration {
        self.member_timeout / 6
    }

    /// The time between two checks of a member's address by one peer, and the timeout of a check.
    pub fn address_check_interval(&self) -> Duration {
        self.member_timeout / 2
    }

    /// The shortest mean time between two heartbeats. It limits a ring of `member_count` to 2,048 for each heartbeat
    /// interval, or to one for each member if that is more.
    pub fn heartbeat_spacing(&self, member_count: usize) -> Duration {
        self.heartbeat_interval() / 2048 * member_count.clamp(8, 2048) as u32
    }

    /// The shortest time between two scans of a ring of `member_count` by one node. Up to 1,024 members, the store
    /// thus visits at most 2^18 keys in each heartbeat interval, which takes etcd 0.4 s.
    pub fn scan_spacing(&self, member_count: usize) -> Duration {
        self.heartbeat_interval() * (member_count * member_count.min(1024)) as u32 / (1 << 18)
    }

    /// The time between attempts after an error, and between reads while waiting to join.
    pub fn retry_interval(&self) -> Duration {
        self.member_timeout / 30
    }
}
