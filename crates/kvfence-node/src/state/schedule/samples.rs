//! Decides who gets a *sample*: zeros with which a client checks that its own link is faster than another node's limit.
//!
//! Clients with the same verdict ask the same node. If several hosts do, their trials have all failed to raise that
//! limit, so it is no single host's, and an empty reply confirms it.

use std::net::IpAddr;
use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::connections::MIN_LINK_HOST_COUNT;
use super::link_monitor::{TRIAL_DURATION, TRIAL_INTERVAL};
use super::state::{Samples, Scheduler};
use super::types::ConnectionId;

/// Samples begin only within this time of each [`TRIAL_INTERVAL`], so zeros leave the link idle for over half of it.
const START_PERIOD: Duration = Duration::from_millis(200);

/// The answer to a request for a sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SampleDecision {
    /// The zeros end at this time at the latest.
    SendUntil(Timestamp),
    /// Several hosts have asked.
    Unneeded,
    /// It is too soon after the last samples.
    Refused,
}

impl Samples {
    fn decide_on_request(&mut self, host: IpAddr, now: Timestamp) -> SampleDecision {
        if self.started_at.take_if(|time| now >= *time + TRIAL_INTERVAL).is_some() {
            self.hosts.clear();
        }
        if self.hosts.len() < MIN_LINK_HOST_COUNT && !self.hosts.contains(&host) {
            self.hosts.push(host);
        }
        match *self.started_at.get_or_insert(now) {
            _ if self.hosts.len() == MIN_LINK_HOST_COUNT => SampleDecision::Unneeded,
            time if now < time + START_PERIOD => SampleDecision::SendUntil(now + TRIAL_DURATION),
            _ => SampleDecision::Refused,
        }
    }
}

impl Scheduler {
    /// Decides on a ping for a sample on `connection`.
    pub fn decide_on_sample(&mut self, connection: ConnectionId, now: Timestamp) -> SampleDecision {
        self.samples.decide_on_request(self.hosts[self.flows[connection].host_index].address, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_go_to_two_hosts_at_the_start_of_each_interval() {
        let mut samples = Samples::default();
        for start in [Timestamp::ZERO, Timestamp::ZERO + TRIAL_INTERVAL] {
            let (sent, later) = (SampleDecision::SendUntil(start + TRIAL_DURATION), start + START_PERIOD);
            let decisions = [(1, start), (2, start), (1, start), (2, later), (3, later), (1, later)]
                .map(|(host, now)| samples.decide_on_request([10, 0, 0, host].into(), now));
            let (refused, unneeded) = (SampleDecision::Refused, SampleDecision::Unneeded);
            assert_eq!(decisions, [sent, sent, sent, refused, unneeded, unneeded]);
        }
    }
}
