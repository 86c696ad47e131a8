//! Decides whether an epoch may take over the disk of an earlier one. `docs/disk.md` states the rules.
//!
//! A restore of the store can undo a purge that returned while the node had no epoch. So the node needs a peer whose
//! own epoch covers that time: it has applied every such purge, and would have ended at that restore. Each epoch
//! deposits a random key with its answers to address checks, and the key's release is that peer's statement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::peer::{Deposit, PeerCall, PeerReply, PeerRequest, RestartKey};
use super::timing::Timing;
use crate::limits::MAX_MEMBER_COUNT;
use crate::ring::{Epoch, Member, Ring};
use crate::time::Timestamp;

/// A peer erases a key this long after it has read the node's next epoch.
const CLAIM_PERIOD: Duration = Duration::from_secs(30);

/// A peer's permission to take over a disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Release {
    /// The earlier epoch's key.
    pub key: RestartKey,
    /// A time on this process's clock.
    pub requested_at: Timestamp,
    /// A running clock of the earlier epoch would not have been past this reading at `requested_at`.
    pub depositor_clock: Timestamp,
}

/// Why an epoch gets no [`Release`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimError {
    /// The earlier epoch belongs to another generation.
    OtherGeneration,
    /// No successor has the key.
    NoKey,
    /// The successors that may have it did not answer in time.
    Timeout,
}

#[derive(Clone, Debug)]
struct HeldKey {
    name: Arc<str>,
    deposit: Deposit,
    /// A time before the depositor read its clock.
    checked_at: Timestamp,
    erase_at: Timestamp,
}

/// The keys that one epoch has received. They end with it.
#[derive(Clone, Debug, Default)]
pub(super) struct HeldKeys(BTreeMap<Epoch, HeldKey>);

impl HeldKeys {
    /// Records the answer to a check that this epoch sent at `checked_at`.
    pub fn record_deposit(&mut self, member: &Member, deposit: Deposit, checked_at: Timestamp) {
        let erase_at = checked_at + deposit.timeout;
        self.0.insert(member.epoch, HeldKey { name: member.name.clone(), deposit, checked_at, erase_at });
        if self.0.len() > MAX_MEMBER_COUNT {
            self.0.pop_first();
        }
    }

    /// `find_epoch` returns the epoch that has a name in the ring.
    pub fn erase_old_keys(&mut self, find_epoch: impl Fn(&str) -> Option<Epoch>, now: Timestamp) {
        self.0.retain(|epoch, held| {
            if find_epoch(&held.name).is_some_and(|current| current != *epoch) {
                held.erase_at = held.erase_at.min(now + CLAIM_PERIOD);
            }
            now < held.erase_at
        });
    }

    /// Answers [`PeerRequest::ClaimKey`]. `ring` must come from an acknowledged heartbeat. If it has `claimant`, both
    /// epochs share a history of the store, so `claimant` reads every purge that this one has.
    pub fn release_key(&self, epoch: Epoch, claimant: Epoch, ring: &Ring, now: Timestamp) -> PeerReply {
        match self.0.get(&epoch).filter(|held| now < held.erase_at) {
            None => PeerReply::Declined,
            Some(_) if !ring.contains_epoch(&claimant) => PeerReply::Postponed,
            Some(HeldKey { deposit, checked_at, .. }) => {
                // This inverts `subtract_drift_margin`, because the depositor's clock may be the faster one.
                let elapsed = now.duration_since(*checked_at);
                PeerReply::Released {
                    key: deposit.key.clone(),
                    clock: deposit.clock + elapsed + elapsed / 11,
                }
            }
        }
    }
}

/// A member's requests for the key of an earlier epoch.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub epoch: Epoch,
    /// `None` once the claim has a result.
    pub next_round_at: Option<Timestamp>,
    deadline: Timestamp,
    /// The addresses of the peers that have no key.
    declined_addresses: BTreeSet<Arc<str>>,
}

impl Claim {
    pub fn new(epoch: Epoch, timing: &Timing, now: Timestamp) -> Self {
        let deadline = now + timing.member_timeout;
        Self { epoch, next_round_at: Some(now), deadline, declined_addresses: BTreeSet::new() }
    }

    /// Returns the requests that are due. An error is returned once.
    pub fn plan_round(
        &mut self,
        claimant: Epoch,
        successors: &[Member],
        timing: &Timing,
        now: Timestamp,
    ) -> Result<Vec<PeerCall>, ClaimError> {
        if self.next_round_at.take_if(|time| *time <= now).is_none() {
            return Ok(Vec::new());
        }
        let request = PeerRequest::ClaimKey { epoch: self.epoch, claimant };
        let peers = successors.iter().filter(|peer| !self.declined_addresses.contains(&peer.address));
        let calls = Vec::from_iter(peers.map(|peer| PeerCall {
            address: peer.address.clone(),
            request: request.clone(),
            sent_at: now,
        }));
        if claimant.generation != self.epoch.generation {
            Err(ClaimError::OtherGeneration)
        } else if calls.is_empty() {
            Err(ClaimError::NoKey)
        } else if now >= self.deadline {
            Err(ClaimError::Timeout)
        } else {
            self.next_round_at = Some(now + timing.retry_interval());
            Ok(calls)
        }
    }

    /// Returns the first release.
    pub fn handle_reply(&mut self, call: &PeerCall, reply: &PeerReply) -> Option<Release> {
        match reply {
            PeerReply::Released { key, clock } => self.next_round_at.take().map(|_| Release {
                key: key.clone(),
                requested_at: call.sent_at,
                depositor_clock: *clock,
            }),
            PeerReply::Declined => {
                self.declined_addresses.insert(call.address.clone());
                None
            }
            _ => None,
        }
    }
}
