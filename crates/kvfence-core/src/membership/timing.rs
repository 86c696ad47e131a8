//! The durations of the membership protocol.

use std::time::Duration;

/// The shortest member timeout that a node accepts.
pub const MIN_MEMBER_TIMEOUT: Duration = Duration::from_millis(300);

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
        Self { member_timeout: Duration::from_secs(6), outage_limit: Duration::ZERO }
    }
}

impl Timing {
    /// The time between heartbeats, and between rounds of promise requests.
    pub fn heartbeat_interval(&self) -> Duration {
        self.member_timeout / 6
    }

    /// The time after which a driver abandons a transaction or a peer call.
    pub fn request_timeout(&self) -> Duration {
        self.member_timeout / 6
    }

    /// The time between two checks of a member's address by one peer, and the timeout of a check.
    pub fn address_check_interval(&self) -> Duration {
        self.member_timeout / 2
    }

    /// The time for which working connections to the store wait for a proof that the store was not restored. After a
    /// partition of `partition_duration`, TCP can take as long again to retransmit the proof, but at most 2 minutes.
    pub fn proof_timeout(&self, partition_duration: Duration) -> Duration {
        self.request_timeout() * 15 + partition_duration.min(Duration::from_secs(120))
    }

    /// The time for which a member can serve a purge's blocks after it was recorded: a lease on a slow clock, as a fast
    /// clock measures it. It is below the purge's own wait, so state from after a purge has returned is accepted.
    ///
    /// On promises, a member can serve them for as long as a purge can take: 5 member timeouts, its wait, and drift.
    pub fn purge_delay(&self) -> Duration {
        self.member_timeout * if self.outage_limit.is_zero() { 1 } else { 7 }
    }

    /// The time between attempts after an error, and between reads while waiting to join.
    pub fn retry_interval(&self) -> Duration {
        self.member_timeout / 30
    }
}

/// Returns the part of `duration` that a lease may use. The rest covers clocks that each run up to 4%
/// fast or slow.
pub fn subtract_drift_margin(duration: Duration) -> Duration {
    duration - duration / 12
}
