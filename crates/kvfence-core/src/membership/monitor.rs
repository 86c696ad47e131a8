//! Decides when another registration may be removed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::promise::{PeerCall, PeerRequest, get_vote_quorum};
use super::records::{MemberRecord, StoredMember, find_longest_timing};
use super::timing::Timing;
use crate::time::Timestamp;

/// What this node knows about one registration.
#[derive(Clone, Debug)]
struct Peer {
    member: StoredMember,
    /// A time after the store applied the heartbeat in `member`.
    silent_since: Timestamp,
    /// Whether the registration has sent a heartbeat since this node first read it.
    has_sent_heartbeat: bool,
    /// A time after the process stopped using the registration, if a probe showed that.
    absent_since: Option<Timestamp>,
    next_probe_at: Timestamp,
    /// This node casts no vote before this time.
    promised_until: Timestamp,
}

/// A vote that this node has sent, and that may have counted toward a removal.
#[derive(Clone, Copy, Debug, Default)]
struct Vote {
    /// After this time the outage limit keeps promises from extending the lease that the vote was against.
    expires_at: Timestamp,
    /// Whether the store may have been restored since the vote. A later heartbeat then does not clear it.
    is_final: bool,
}

/// A conditional change to a silent member's key.
#[derive(Clone, Debug)]
pub(super) struct Removal {
    pub name: Arc<str>,
    pub expected: MemberRecord,
    /// The record with this node's vote, or `None` to delete the key.
    pub replacement: Option<MemberRecord>,
}

/// The last record read of every member, with its timers.
#[derive(Clone, Debug, Default)]
pub(super) struct Monitor {
    peers: BTreeMap<Arc<str>, Peer>,
    /// The votes by incarnation. They outlive the entry in `peers`, because a restore can bring a key back.
    votes: BTreeMap<u64, Vote>,
    /// The incarnations that have left and can give no promise. Each counts as a vote wherever it is a remover.
    pub departures: BTreeSet<u64>,
    /// The end of the last promise that this node gave.
    pub promises_end_at: Timestamp,
}

impl Monitor {
    /// Records what a read of `name`'s key returned. `now` is after the receipt of the result.
    pub fn observe_member(&mut self, name: &Arc<str>, member: Option<&StoredMember>, now: Timestamp) {
        let Some(member) = member else {
            self.peers.remove(name);
            return;
        };
        match self.peers.get_mut(name) {
            Some(peer) if peer.member.record.incarnation == member.record.incarnation => {
                if peer.member.record.sequence != member.record.sequence {
                    peer.silent_since = now;
                    peer.has_sent_heartbeat = true;
                    // The heartbeat cleared any vote, and a vote still in flight will fail its condition.
                    if self.votes.get(&member.record.incarnation).is_some_and(|vote| !vote.is_final) {
                        self.votes.remove(&member.record.incarnation);
                    }
                }
                peer.member = member.clone();
            }
            _ => {
                let peer = Peer {
                    member: member.clone(),
                    silent_since: now,
                    has_sent_heartbeat: false,
                    absent_since: None,
                    next_probe_at: now,
                    promised_until: now,
                };
                self.peers.insert(name.clone(), peer);
            }
        }
    }

    /// Records a read of all members.
    pub fn observe_all(&mut self, members: &BTreeMap<Arc<str>, StoredMember>, now: Timestamp) {
        self.peers.retain(|name, _| members.contains_key(name));
        members.iter().for_each(|(name, member)| self.observe_member(name, Some(member), now));
    }

    /// Gives every member a full timeout again. The store may have been down for them too, or may have
    /// been restored from a snapshot that lacks their last heartbeats.
    pub fn restart_timers(&mut self, now: Timestamp) {
        self.peers.values_mut().for_each(|peer| peer.silent_since = now);
    }

    /// Records that the store may have been restored, and so may have lost the outcome of the votes.
    pub fn make_votes_final(&mut self) {
        self.votes.values_mut().for_each(|vote| vote.is_final = true);
    }

    /// Whether `member` has sent a heartbeat since the last read of `name`'s key.
    pub fn has_new_heartbeat(&self, name: &str, member: &StoredMember) -> bool {
        self.peers.get(name).is_some_and(|peer| peer.member.record.sequence != member.record.sequence)
    }

    /// Whether `name` has sent a heartbeat since this node first read its registration.
    pub fn has_sent_heartbeat(&self, name: &str) -> bool {
        self.peers.get(name).is_some_and(|peer| peer.has_sent_heartbeat)
    }

    pub fn contains_member(&self, name: &str) -> bool {
        self.peers.contains_key(name)
    }

    /// Returns the record of `name`, if it changed less than `max_silence` before `now`.
    pub fn find_live_record(
        &self,
        name: &str,
        max_silence: Duration,
        now: Timestamp,
    ) -> Option<&MemberRecord> {
        self.peers
            .get(name)
            .filter(|peer| now < peer.silent_since + max_silence)
            .map(|peer| &peer.member.record)
    }

    pub fn find_longest_timing(&self) -> Timing {
        find_longest_timing(self.peers.values().map(|peer| &peer.member.record))
    }

    pub fn find_removers(&self, name: &str) -> Option<&[u64]> {
        self.peers.get(name).map(|peer| peer.member.record.removers.as_slice())
    }

    /// Returns the members whose last record names `incarnation` as a remover.
    pub fn list_dependents(&self, incarnation: u64) -> impl Iterator<Item = &Arc<str>> {
        let peers = self.peers.iter();
        peers
            .filter(move |(_, peer)| peer.member.record.removers.contains(&incarnation))
            .map(|(name, _)| name)
    }

    /// Returns the departures that no member's last record names as a remover.
    pub fn list_unused_departures(&self) -> impl Iterator<Item = u64> {
        self.departures
            .iter()
            .copied()
            .filter(|incarnation| self.list_dependents(*incarnation).next().is_none())
    }

    /// Promises to cast no vote against `incarnation` for `duration`, unless a vote may still count.
    pub fn grant_promise(
        &mut self,
        name: &str,
        incarnation: u64,
        duration: Duration,
        now: Timestamp,
    ) -> bool {
        let has_voted = self.votes.get(&incarnation).is_some_and(|vote| now < vote.expires_at);
        let peer = self.find_peer(name, incarnation).filter(|_| !has_voted);
        let Some(peer) = peer else { return false };
        peer.promised_until = peer.promised_until.max(now + duration);
        self.promises_end_at = self.promises_end_at.max(now + duration);
        true
    }

    /// Records that no process uses `incarnation` any more.
    pub fn mark_absent(&mut self, name: &str, incarnation: u64, now: Timestamp) {
        if let Some(peer) = self.find_peer(name, incarnation) {
            peer.absent_since.get_or_insert(now);
        }
    }

    /// Returns a probe for `name` if it has missed heartbeats and votes might not suffice to remove it.
    pub fn plan_probe(&mut self, name: &Arc<str>, now: Timestamp) -> Option<PeerCall> {
        let peer = self.peers.get_mut(name)?;
        let MemberRecord { address, incarnation, member_timeout, removers, .. } = &peer.member.record;
        if now < peer.silent_since + *member_timeout / 3 {
            // A member that sends heartbeats is not absent, whatever a probe returned.
            peer.absent_since = None;
            return None;
        }
        if removers.is_empty() || peer.absent_since.is_some() || now < peer.next_probe_at {
            return None;
        }
        peer.next_probe_at = now + *member_timeout / 6;
        let request = PeerRequest::Probe { name: name.clone(), incarnation: *incarnation };
        Some(PeerCall { address: address.clone(), request, sent_at: now })
    }

    /// Returns the vote against `name`, or its deletion, if one is safe at `now`. `voter` is this
    /// node's incarnation.
    pub fn plan_removal(&mut self, name: &Arc<str>, voter: Option<u64>, now: Timestamp) -> Option<Removal> {
        let peer = self.peers.get(name)?;
        let record = &peer.member.record;
        let silence = now.duration_since(peer.silent_since);
        if silence < record.member_timeout {
            return None;
        }
        let has_voted = |remover: &&u64| record.votes.contains(remover) || self.departures.contains(remover);
        let missing_vote_count = get_vote_quorum(record.removers.len())
            .saturating_sub(record.removers.iter().filter(has_voted).count());
        let cannot_hold_promises = record.removers.is_empty()
            || missing_vote_count == 0
            || silence >= record.outage_limit
            || peer.absent_since.is_some_and(|since| now >= since + record.member_timeout);
        let mut replacement = None;
        if !cannot_hold_promises {
            let voter = voter.filter(|voter| record.removers.contains(voter))?;
            if record.votes.contains(&voter) || now < peer.promised_until {
                return None;
            }
            self.votes.retain(|_, vote| now < vote.expires_at);
            self.votes.entry(record.incarnation).or_default().expires_at = now + record.outage_limit;
            if missing_vote_count > 1 {
                let votes = [record.votes.as_slice(), &[voter]].concat();
                replacement = Some(MemberRecord { votes, ..record.clone() });
            }
        }
        Some(Removal { name: name.clone(), expected: record.clone(), replacement })
    }

    fn find_peer(&mut self, name: &str, incarnation: u64) -> Option<&mut Peer> {
        self.peers.get_mut(name).filter(|peer| peer.member.record.incarnation == incarnation)
    }
}
