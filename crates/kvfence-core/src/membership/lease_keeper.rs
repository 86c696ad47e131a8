//! The lease that heartbeats and promises give one epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::peer::{PeerCall, PeerRequest};
use super::promise::{find_quorum_time, get_vote_quorum};
use super::timing::{MAX_MEMBER_TIMEOUT, Timing};
use crate::lease::subtract_drift_margin;
use crate::ring::{Epoch, Member};
use crate::time::Timestamp;

/// A remover list that the store has, or that a restore could bring back while its removers may still vote.
#[derive(Clone, Debug)]
struct RemoverList {
    /// `None` stands for the store before the join. No promise satisfies it.
    removers: Option<Vec<u64>>,
    /// The revision of the heartbeat that has replaced the list, and a time after it.
    replacement: Option<(u64, Timestamp)>,
}

/// Computes a time before which no history of the store removes the epoch.
///
/// The owner ends the epoch at [`LeaseKeeper::get_end_time`], so a lease is only ever extended while it runs.
#[derive(Clone, Debug)]
pub(super) struct LeaseKeeper {
    timing: Timing,
    /// Whether the store can be restored, and so can forget a remover list or the epoch.
    is_store_restorable: bool,
    /// The send time of the last acknowledged heartbeat.
    renewed_at: Timestamp,
    end_time: Timestamp,
    lists: Vec<RemoverList>,
    /// For each remover in `lists`, its address and a time before the end of its promises.
    removers: BTreeMap<u64, (Arc<str>, Option<Timestamp>)>,
    next_round_at: Timestamp,
    /// The earliest time of the next requests for a promise of the whole outage limit.
    next_long_round_at: Timestamp,
}

impl LeaseKeeper {
    /// Begins with the join that is sent at `sent_at`.
    pub fn new(timing: Timing, is_store_restorable: bool, sent_at: Timestamp) -> Self {
        Self {
            timing,
            is_store_restorable,
            renewed_at: sent_at,
            end_time: sent_at + subtract_drift_margin(timing.member_timeout),
            lists: vec![RemoverList { removers: None, replacement: None }],
            removers: BTreeMap::new(),
            next_round_at: sent_at,
            next_long_round_at: sent_at,
        }
    }

    pub fn get_end_time(&self) -> Timestamp {
        self.end_time
    }

    /// Returns the end of the last heartbeat's lease. If no other one is acknowledged before it, the node has a gap.
    pub fn get_gap_time(&self) -> Timestamp {
        self.renewed_at + subtract_drift_margin(self.timing.member_timeout)
    }

    /// Returns a time after which the lease has ended, unless another heartbeat is acknowledged.
    pub fn get_limit_time(&self) -> Timestamp {
        self.renewed_at + self.timing.outage_limit.max(MAX_MEMBER_TIMEOUT)
    }

    /// Records that a heartbeat with `members` as the removers is sent, and returns their incarnations.
    pub fn propose_removers(&mut self, members: &[Member]) -> Vec<u64> {
        let removers = Vec::from_iter(members.iter().map(|member| member.epoch.incarnation));
        for member in members {
            self.removers.entry(member.epoch.incarnation).or_insert((member.address.clone(), None));
        }
        self.lists.retain(|list| list.removers.as_ref() != Some(&removers));
        self.lists.push(RemoverList { removers: Some(removers.clone()), replacement: None });
        removers
    }

    /// Extends the lease after the store has applied the heartbeat with the last proposed removers at `revision`.
    pub fn renew_by_heartbeat(&mut self, sent_at: Timestamp, revision: u64, now: Timestamp) {
        assert!(now < self.end_time, "a lease that has ended is not renewed");
        self.renewed_at = sent_at;
        self.end_time = self.end_time.max(self.get_gap_time());
        // A restore of an older list then gives every other node a gap, and a remover with a gap does not vote.
        let current = self.lists.pop();
        self.lists.retain_mut(|list| {
            self.is_store_restorable
                && sent_at < list.replacement.get_or_insert((revision, now)).1 + MAX_MEMBER_TIMEOUT
        });
        self.lists.extend(current);
        let lists = self.lists.iter().filter_map(|list| list.removers.as_ref());
        self.removers.retain(|remover, _| lists.clone().any(|list| list.contains(remover)));
    }

    /// Records that every member has had a heartbeat acknowledged at `revision` or later. A restore to an earlier one
    /// then ends all of their epochs, so it leaves neither a voter nor a witness.
    pub fn confirm_revision(&mut self, revision: u64) {
        self.lists.retain(|list| list.replacement.is_none_or(|(replaced, _)| revision < replaced));
    }

    /// Whether a replaced list has so few removers with `is_member` that they are no promise quorum.
    pub fn has_list_without_quorum(&self, is_member: impl Fn(u64) -> bool) -> bool {
        self.lists.iter().filter_map(|list| list.removers.as_ref()).any(|removers| {
            removers.iter().filter(|remover| !is_member(**remover)).count() >= get_vote_quorum(removers.len())
        })
    }

    /// Returns the time of the next promise requests, unless a heartbeat renews the lease before it.
    pub fn get_round_time(&self) -> Option<Timestamp> {
        let first_round_at = self.renewed_at + self.timing.max_regular_silence();
        (!self.timing.outage_limit.is_zero()).then_some(first_round_at.max(self.next_round_at))
    }

    /// Returns the promise requests that are due. A node without removers extends its lease in their place.
    ///
    /// After a gap it also asks for promises of its whole outage limit, which a remover gives only before it stops.
    pub fn plan_round(&mut self, epoch: Epoch, now: Timestamp) -> Vec<PeerCall> {
        if self.get_round_time().is_none_or(|time| now < time) {
            return Vec::new();
        }
        self.next_round_at = now + self.timing.heartbeat_interval();
        self.extend_by_promises(now);
        let mut durations = vec![self.timing.member_timeout];
        if now >= self.get_gap_time().max(self.next_long_round_at)
            && self.timing.outage_limit > MAX_MEMBER_TIMEOUT
        {
            self.next_long_round_at = now + self.timing.member_timeout / 2;
            durations.push(self.timing.outage_limit);
        }
        let build_calls = |duration| {
            self.removers.iter().map(move |(&remover, (address, _))| {
                let request = PeerRequest::Promise { remover, epoch, duration };
                PeerCall { address: address.clone(), request, sent_at: now }
            })
        };
        durations.into_iter().flat_map(build_calls).collect()
    }

    /// Records a promise that lasts at least until `end_time`.
    pub fn record_promise(&mut self, remover: u64, end_time: Timestamp, now: Timestamp) {
        if let Some((_, promise_end)) = self.removers.get_mut(&remover) {
            *promise_end = Some(end_time).max(*promise_end);
            self.extend_by_promises(now);
        }
    }

    fn extend_by_promises(&mut self, now: Timestamp) {
        assert!(now < self.end_time, "a lease that has ended is not renewed");
        let longest_end = now + subtract_drift_margin(self.timing.member_timeout);
        let find_time = |list: &RemoverList| match list.removers.as_deref()? {
            // Nobody can vote. A store that cannot be restored removes such a record without a vote instead.
            [] => self.is_store_restorable.then_some(longest_end),
            removers => find_quorum_time(removers, |remover| self.removers.get(&remover)?.1),
        };
        if let Some(quorum_time) = self.lists.iter().map(find_time).min().flatten() {
            let limit = self.renewed_at + subtract_drift_margin(self.timing.outage_limit);
            self.end_time = self.end_time.max(quorum_time.min(longest_end).min(limit));
        }
    }
}
