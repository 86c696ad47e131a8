//! Checks that a node's copies are where readers look for them.

use std::collections::HashSet;
use std::sync::Arc;

use kvfence_core::identity::Namespace;
use kvfence_core::location::{Placement, list_candidates};
use kvfence_core::message::Purpose;
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::{Epoch, Ring};

use super::Node;
use crate::checker::{Miss, PAYLOAD_BYTES, Violation, read_payload};
use crate::context::{Context, SHARED_MEMORY};

/// What has been checked under the ring that the node's machine published last.
#[derive(Default)]
pub(super) struct CopyCheck {
    ring: Arc<Ring>,
    ranking: Option<Ranking>,
    /// The epoch and the store's serial number at the last check.
    checked_state: Option<(Epoch, u64)>,
    checked_placements: HashSet<Placement>,
}

impl CopyCheck {
    pub(super) fn set_ring(&mut self, ring: Arc<Ring>) {
        *self = Self { ring, ..Self::default() };
    }
}

impl Node {
    /// Checks that the node is a candidate of each of its copies. A large world is checked only once for each ring,
    /// because the check reads all copies.
    pub fn check_copies(&mut self, context: &mut Context) {
        let Some(store) = self.state.get_store() else { return };
        let serial = if context.settings.memory <= SHARED_MEMORY { store.get_copy_serial() } else { 0 };
        let CopyCheck { ring, ranking, checked_state, checked_placements } = &mut self.copy_check;
        if *checked_state == Some((store.epoch(), serial)) || self.state.get_move_progress().is_scan_pending {
            return;
        }
        *checked_state = Some((store.epoch(), serial));
        // A lost node is in no ring, and its copies count as lost with it.
        let Some(index) = ring.members.iter().position(|member| member.epoch == store.epoch()) else {
            return;
        };
        store.visit_copies(|_, _, placement| {
            let is_misplaced = checked_placements.insert(placement)
                && !list_candidates(ranking.get_or_insert_with(|| Ranking::new(ring)), placement)
                    .contains(&index);
            context.checker.report_if(is_misplaced, Violation::MisplacedCopy);
        });
    }

    /// Whether the node keeps a copy from before the call of `miss` under the store's ring.
    pub fn has_findable_copy(&self, miss: &Miss, context: &Context) -> bool {
        let (ring, clock) = (&context.checker.ring, context.network.read_clock(self.host));
        let Some(store) = self.state.get_store().filter(|store| ring.contains_epoch(&store.epoch())) else {
            return false;
        };
        let namespace = Namespace { block_bytes: PAYLOAD_BYTES, ..miss.namespace.clone() };
        let find_on_drive = || {
            self.drive
                .as_ref()?
                .find_payload(store.probe(&namespace, &miss.key, Purpose::Recheck, clock)?.checksum)
                .copied()
        };
        // A clock that stops later revives expired blocks when it is read during the freeze.
        !context.checker.has_frozen_clock(store.epoch())
            && !context.checker.is_removed(store.epoch())
            && !ring.version.has_newer_members(&self.state.get_ring().version)
            && !self.state.get_move_progress().is_scan_pending
            && store
                .get(&namespace, &miss.key, clock)
                .map(|(block, _)| read_payload(&block))
                .or_else(find_on_drive)
                .is_some_and(|payload| context.checker.is_committed_before(&payload, miss.started_at))
    }
}
