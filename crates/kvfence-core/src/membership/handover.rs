//! Ends a generation that the store no longer has.
//!
//! Nodes that cannot reach the new store could serve on each other's promises for the whole outage
//! limit. A node that sees the change therefore tells its successors in the old ring, and keeps the
//! new generation in quarantine while those that have not answered could still form a quorum.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::monitor::Monitor;
use super::promise::{PeerCall, PeerRequest, REMOVER_COUNT, find_quorum_time, list_other_members};
use super::timing::Timing;
use crate::ring::{Generation, Ring};
use crate::time::Timestamp;

/// The number of successors whose quorums a node checks.
const CHECKED_COUNT: usize = 2 * REMOVER_COUNT;

#[derive(Clone, Debug)]
pub(super) struct Handover {
    generation: Generation,
    /// The address of each incarnation that may still be in the generation.
    unconfirmed: BTreeMap<u64, Arc<str>>,
    /// The remover lists that each checked incarnation may have.
    remover_lists: Vec<(u64, Vec<u64>)>,
    /// After this time no promise extends a lease of the generation.
    expires_at: Timestamp,
    next_round_at: Timestamp,
}

impl Handover {
    /// Starts the handover from `ring`, the last one that the node `name` read.
    pub fn new(ring: &Ring, monitor: &Monitor, name: &str, timing: &Timing, now: Timestamp) -> Self {
        let others = list_other_members(ring, name);
        let own = ring.members.iter().find(|member| *member.name == *name);
        let sorted_members: Vec<_> =
            others.iter().copied().chain(own).map(|member| member.epoch.incarnation).collect();
        let mut remover_lists = Vec::new();
        for (index, member) in others.iter().enumerate().take(CHECKED_COUNT) {
            let successors = sorted_members
                .iter()
                .cycle()
                .skip(index + 1)
                .take(REMOVER_COUNT.min(sorted_members.len() - 1));
            remover_lists.push((member.epoch.incarnation, successors.copied().collect()));
            // The member may not have sent a heartbeat since the last ring change.
            remover_lists.extend(
                monitor.find_removers(&member.name).map(|list| (member.epoch.incarnation, list.to_vec())),
            );
        }
        let notified = others.iter().take(CHECKED_COUNT + REMOVER_COUNT);
        Self {
            generation: ring.version.generation,
            unconfirmed: notified.map(|member| (member.epoch.incarnation, member.address.clone())).collect(),
            remover_lists,
            expires_at: now + timing.outage_limit,
            next_round_at: now,
        }
    }

    /// Records that `incarnation` of `generation` neither serves nor promises any more.
    pub fn confirm_end(&mut self, generation: Generation, incarnation: u64) {
        if generation == self.generation {
            self.unconfirmed.remove(&incarnation);
        }
    }

    /// Whether a checked member could still obtain a quorum of promises.
    pub fn is_quorum_possible(&self, now: Timestamp) -> bool {
        let get_promise_time = |incarnation| self.unconfirmed.contains_key(&incarnation).then_some(now);
        now < self.expires_at
            && self.remover_lists.iter().any(|(incarnation, removers)| {
                self.unconfirmed.contains_key(incarnation)
                    && find_quorum_time(removers, get_promise_time).is_some()
            })
    }

    /// Returns the notices for the unconfirmed members, if a round is due.
    pub fn plan_round(&mut self, timing: &Timing, now: Timestamp) -> Option<Vec<PeerCall>> {
        if now < self.next_round_at {
            return None;
        }
        self.next_round_at = now + timing.heartbeat_interval();
        let calls = self.unconfirmed.iter().map(|(incarnation, address)| PeerCall {
            address: address.clone(),
            request: PeerRequest::EndGeneration { generation: self.generation, incarnation: *incarnation },
            sent_at: now,
        });
        Some(calls.collect())
    }
}
