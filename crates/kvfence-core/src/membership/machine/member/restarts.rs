//! A member's three parts in [`restart_keys`](crate::membership::restart_keys): depositor, holder and claimant.

use super::Member;
use crate::membership::interface::Output;
use crate::membership::machine::process::Process;
use crate::membership::peer::{Deposit, PeerCall, PeerReply, PeerRequest};
use crate::membership::restart_keys::Claim;
use crate::ring::Epoch;
use crate::time::Timestamp;

impl Member {
    /// The lease shows that no purge has returned without this epoch, at a time after the checker's epoch began.
    pub fn create_deposit(&self, process: &Process, now: Timestamp) -> Option<Deposit> {
        let key = self.restart_key.clone().filter(|_| now < self.get_end_time())?;
        Some(Deposit { key, clock: now, timeout: process.restart_timeout })
    }

    pub fn release_key(&self, epoch: Epoch, claimant: Epoch, now: Timestamp) -> PeerReply {
        match now < self.get_end_time() {
            true => self.held_keys.release_key(epoch, claimant, self.view.cache.get_ring(), now),
            false => PeerReply::Declined,
        }
    }

    /// Erases the keys, and starts the requests, that are due.
    pub(super) fn poll_restart_keys(&mut self, process: &mut Process, now: Timestamp) {
        let (cache, timing) = (&self.view.cache, process.config.timing);
        self.held_keys.erase_old_keys(|name| cache.find_member(name), now);
        self.claim.take_if(|claim| Some(claim.epoch) != process.claimed_epoch);
        let Some(epoch) = process.claimed_epoch else { return };
        let claim = self.claim.get_or_insert_with(|| Claim::new(epoch, now));
        let is_reachable = process.own_address.is_reached_by_most(&self.view.neighbors.successors);
        match claim.plan_round(
            (&process.config.name, self.epoch),
            cache.get_ring(),
            is_reachable,
            &timing,
            now,
        ) {
            Ok(calls) => process.outputs.extend(calls.into_iter().map(Output::CallPeer)),
            Err(error) => process.outputs.push_back(Output::FinishClaim(epoch, Err(error))),
        }
    }

    /// Takes a deposit or a release from `reply`. A reply to a call of an earlier epoch says nothing about this one.
    pub(super) fn handle_key_reply(&mut self, call: &PeerCall, reply: &PeerReply, process: &mut Process) {
        match (&call.request, reply) {
            (
                &PeerRequest::CheckAddress { incarnation, checker, .. },
                PeerReply::Reached { deposit: Some(deposit), .. },
            ) if checker == self.epoch.incarnation => {
                let mut members = self.view.cache.get_ring().members.iter();
                if let Some(member) = members.find(|member| member.epoch.incarnation == incarnation) {
                    self.held_keys.record_deposit(member, deposit.clone(), call.sent_at);
                }
            }
            (&PeerRequest::ClaimKey { epoch, claimant }, _) if claimant == self.epoch => {
                let claim = self.claim.as_mut().filter(|claim| claim.epoch == epoch);
                let release = claim.and_then(|claim| claim.handle_reply(call, reply));
                process.outputs.extend(release.map(|release| Output::FinishClaim(epoch, Ok(release))));
            }
            _ => {}
        }
    }
}
