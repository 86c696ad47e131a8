//! Decides whether an epoch may take over the disk of an earlier one. `docs/disk.md` states the rules.
//!
//! A restore of the store can undo a purge that returned while the node had no epoch. So the node needs a peer whose
//! own epoch covers that time: it has applied every such purge, and would have ended at that restore. Each epoch
//! deposits a random key with its answers to address checks, and the key's release is that peer's statement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::neighbors::{NEIGHBOR_COUNT, sort_other_members};
use super::peer::{Deposit, PeerCall, PeerReply, PeerRequest, RestartKey};
use super::timing::Timing;
use crate::limits::MAX_MEMBER_COUNT;
use crate::ring::{Epoch, Member, MemberState, Ring};
use crate::time::Timestamp;

/// A peer erases a key this long after it has read that a later epoch of the node has left `Standby`, which ends its claim.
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
    /// No member has the key.
    NoKey,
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

    /// `find_member` returns the member that has a name in the ring.
    pub fn erase_old_keys<'a>(&mut self, find_member: impl Fn(&str) -> Option<&'a Member>, now: Timestamp) {
        self.0.retain(|epoch, held| {
            if find_member(&held.name)
                .is_some_and(|member| member.epoch != *epoch && member.state != MemberState::Standby)
            {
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

/// A member's requests for the key of an earlier epoch. It has no timeout: the node withdraws it after
/// `--restart-timeout`, when the peers have erased the key.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub epoch: Epoch,
    /// `None` once the claim has a result.
    pub next_round_at: Option<Timestamp>,
    /// The addresses of the peers that have no key.
    declined_addresses: BTreeSet<Arc<str>>,
}

impl Claim {
    pub fn new(epoch: Epoch, now: Timestamp) -> Self {
        Self { epoch, next_round_at: Some(now), declined_addresses: BTreeSet::new() }
    }

    /// Returns the requests that are due. An error is returned once.
    ///
    /// Until `is_reachable`, no peer may have the key of `claimant`, so its end would lose what it had imported.
    pub fn plan_round(
        &mut self,
        (name, claimant): (&str, Epoch),
        ring: &Ring,
        is_reachable: bool,
        timing: &Timing,
        now: Timestamp,
    ) -> Result<Vec<PeerCall>, ClaimError> {
        if self.next_round_at.take_if(|time| *time <= now).is_none() {
            return Ok(Vec::new());
        } else if claimant.generation != self.epoch.generation {
            return Err(ClaimError::OtherGeneration);
        }
        let mut peers = self.list_possible_holders(ring, name);
        peers.retain(|peer| !self.declined_addresses.contains(&peer.address));
        if peers.is_empty() {
            return Err(ClaimError::NoKey);
        }
        self.next_round_at = Some(now + timing.retry_interval());
        let request = PeerRequest::ClaimKey { epoch: self.epoch, claimant };
        let create_call = |peer: &Member| PeerCall {
            address: peer.address.clone(),
            request: request.clone(),
            sent_at: now,
        };
        Ok(peers.into_iter().take(if is_reachable { NEIGHBOR_COUNT } else { 0 }).map(create_call).collect())
    }

    /// Returns the members that can have been successors of the claimed epoch. Later joins may have displaced them,
    /// but none follows [`NEIGHBOR_COUNT`] members that are older than that epoch.
    fn list_possible_holders<'a>(&self, ring: &'a Ring, name: &str) -> Vec<&'a Member> {
        let mut older_count = 0;
        let members = sort_other_members(ring, name).into_iter().take_while(|member| {
            let is_possible = older_count < NEIGHBOR_COUNT;
            older_count += usize::from(member.epoch.revision < self.epoch.revision);
            is_possible
        });
        members.collect()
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
