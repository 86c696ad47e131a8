//! Promises, with which named removers extend a node's lease while the store is unreachable.
//!
//! A remover either promises not to vote against a node for a time, or votes. Every promise quorum
//! shares a remover with every vote quorum, so a node with a quorum of promises cannot be removed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::timing::MAX_MEMBER_TIMEOUT;
use crate::limits::MAX_MEMBER_COUNT;
use crate::time::Timestamp;

/// [`PromiseLedger::find_promise_end`] has a promise for this long after its end.
const PROMISE_RETENTION: Duration = MAX_MEMBER_TIMEOUT.saturating_mul(3);

/// Returns the number of votes that remove a node with `remover_count` removers: a majority of them. Promises from half of
/// them then prevent that, so both quorums survive the loss of any minority of the node and its removers together.
pub fn get_vote_quorum(remover_count: usize) -> usize {
    remover_count / 2 + 1
}

/// Returns the latest time until which a promise quorum of `removers` has promised.
pub fn find_quorum_time(
    removers: &[u64],
    get_promise_time: impl Fn(u64) -> Option<Timestamp>,
) -> Option<Timestamp> {
    let mut times: Vec<_> = removers.iter().map(|remover| get_promise_time(*remover)).collect();
    times.sort_unstable();
    // Only the removers before this index may vote, and they are one short of a vote quorum.
    times.get(get_vote_quorum(removers.len()) - 1).copied().flatten()
}

/// A vote that the store may have.
#[derive(Clone, Copy, Debug)]
struct Vote {
    /// The number of the heartbeat that the vote is conditional on, and is stored in.
    sequence: u64,
    /// The time at which the current epoch first read a later heartbeat.
    cleared_at: Option<Timestamp>,
    /// The time from which the vote may be forgotten, once its record is gone.
    expires_at: Timestamp,
}

/// The promises and votes of a process, by the incarnation that they concern. They outlive its epochs.
///
/// It never votes during a promise, and never promises while a vote can count.
#[derive(Clone, Debug, Default)]
pub(super) struct PromiseLedger {
    promise_ends: BTreeMap<u64, Timestamp>,
    votes: BTreeMap<u64, Vote>,
    is_closed: bool,
}

impl PromiseLedger {
    /// Returns whether the process promises to cast no vote against `incarnation` for `duration`. The caller limits that.
    pub fn grant_promise(&mut self, incarnation: u64, duration: Duration, now: Timestamp) -> bool {
        self.promise_ends.retain(|_, end| now < *end + PROMISE_RETENTION);
        let is_granted = !self.is_closed
            && !self.votes.contains_key(&incarnation)
            && self.promise_ends.len() < MAX_MEMBER_COUNT;
        if is_granted {
            let end = self.promise_ends.entry(incarnation).or_default();
            *end = (now + duration).max(*end);
        }
        is_granted
    }

    /// Returns the end of the last promise to `incarnation`, if that is recent.
    pub fn find_promise_end(&self, incarnation: u64) -> Option<Timestamp> {
        self.promise_ends.get(&incarnation).copied()
    }

    /// Returns whether the process may send a vote against the heartbeat `sequence` of `incarnation`, whose record has
    /// `outage_limit`.
    pub fn cast_vote(
        &mut self,
        incarnation: u64,
        sequence: u64,
        outage_limit: Duration,
        now: Timestamp,
    ) -> bool {
        let is_allowed = self.promise_ends.get(&incarnation).is_none_or(|end| *end <= now);
        if is_allowed {
            self.votes
                .insert(incarnation, Vote { sequence, cleared_at: None, expires_at: now + outage_limit });
        }
        is_allowed
    }

    /// Votes against every node, unless a promise runs. Returns whether it has.
    pub fn close(&mut self, now: Timestamp) -> bool {
        self.is_closed |= self.promise_ends.values().all(|end| *end <= now);
        self.is_closed
    }

    /// Forgets the votes against nodes that have no record and can have no lease.
    pub fn drop_old_votes(&mut self, has_record: impl Fn(u64) -> bool, now: Timestamp) {
        self.votes.retain(|incarnation, vote| now < vote.expires_at || has_record(*incarnation));
    }

    /// Forgets the votes that their nodes' later heartbeats have cleared, after an own heartbeat that was sent at `sent_at`.
    /// `find_sequence` returns the heartbeat numbers in its result.
    ///
    /// A restore can bring a vote back. After [`MAX_MEMBER_TIMEOUT`] that gives every other node a gap, and a node with a
    /// gap counts no votes.
    pub fn drop_cleared_votes(
        &mut self,
        find_sequence: impl Fn(u64) -> Option<u64>,
        sent_at: Timestamp,
        now: Timestamp,
    ) {
        self.votes.retain(|incarnation, vote| {
            if find_sequence(*incarnation) > Some(vote.sequence) {
                vote.cleared_at.get_or_insert(now);
            }
            vote.cleared_at.is_none_or(|time| sent_at < time + MAX_MEMBER_TIMEOUT)
        });
    }

    /// Restarts the waits of [`PromiseLedger::drop_cleared_votes`] for a new epoch, which may be in another history.
    pub fn restart_vote_timers(&mut self) {
        self.votes.values_mut().for_each(|vote| vote.cleared_at = None);
    }
}
