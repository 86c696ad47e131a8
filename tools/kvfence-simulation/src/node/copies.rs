//! Checks that a node's copies are where readers look for them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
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
    /// The imported copies of which the node is no candidate, each with the true time at which it was gone.
    moving_imports: HashMap<BlockKey, Option<Duration>>,
    /// The store's epoch and last serial number after each change, with the true time.
    serial_history: Vec<(Duration, (Epoch, u64))>,
}

impl CopyCheck {
    pub(super) fn set_ring(&mut self, ring: Arc<Ring>) {
        let Self { moving_imports, serial_history, .. } = std::mem::take(self);
        *self = Self { ring, moving_imports, serial_history, ..Self::default() };
    }
}

impl Node {
    /// Checks that the node is a candidate of each of its copies, except the imported ones that it has yet to move. A large
    /// world is checked only once for each ring, because the check reads all copies.
    pub fn check_copies(&mut self, context: &mut Context) {
        let Some(store) = self.state.get_store() else { return };
        let serial = if context.settings.memory <= SHARED_MEMORY { store.get_copy_serial() } else { 0 };
        let CopyCheck { ring, ranking, checked_state, checked_placements, moving_imports, serial_history } =
            &mut self.copy_check;
        let last_serial = (store.epoch(), store.get_last_serial());
        if serial_history.last().is_none_or(|&(_, previous)| previous != last_serial) {
            serial_history.push((context.network.now, last_serial));
        }
        if *checked_state == Some((store.epoch(), serial)) || self.state.get_move_progress().is_scan_pending {
            return;
        }
        *checked_state = Some((store.epoch(), serial));
        // A lost node is in no ring, and its copies count as lost with it.
        let Some(index) = ring.members.iter().position(|member| member.epoch == store.epoch()) else {
            return;
        };
        moving_imports.values_mut().for_each(|gone_at| _ = gone_at.get_or_insert(context.network.now));
        store.visit_copies(|_, key, placement, is_imported| {
            let is_misplaced = (is_imported || checked_placements.insert(placement))
                && !list_candidates(ranking.get_or_insert_with(|| Ranking::new(ring)), placement)
                    .contains(&index);
            if is_misplaced && is_imported {
                moving_imports.insert(*key, None);
                *checked_state = None;
            }
            context.checker.report_if(is_misplaced && !is_imported, Violation::MisplacedCopy);
        });
    }

    /// Whether the node has an imported copy of which it is no candidate. An expired one does not move, and no simulated
    /// node sweeps its memory.
    pub fn has_moving_import(&self, context: &Context) -> bool {
        let Some(store) = self.state.get_store() else { return false };
        let mut names = Vec::new();
        store.visit_copies(|namespace, key, _, _| {
            names.extend(
                (self.copy_check.moving_imports.get(key) == Some(&None)).then(|| (namespace.clone(), *key)),
            );
        });
        let now = context.network.read_clock(self.host);
        names.iter().any(|(namespace, key)| store.probe(namespace, key, Purpose::Recheck, now).is_some())
    }

    /// Whether the node had an imported copy during the call of `miss`, and was no candidate of it.
    pub fn was_moving_import(&self, miss: &Miss) -> bool {
        let gone_at = self.copy_check.moving_imports.get(&miss.key);
        gone_at.is_some_and(|gone_at| gone_at.is_none_or(|time| time >= miss.started_at))
    }

    /// Whether the node's copy is no import on its way, and has been here since before the call of `miss`.
    pub fn had_copy_throughout(&self, miss: &Miss, context: &Context) -> bool {
        let history = &self.copy_check.serial_history;
        let earlier = &history[..history.partition_point(|&(time, _)| time < miss.started_at)];
        let (Some(store), Some(&(_, (epoch, serial)))) = (self.state.get_store(), earlier.last()) else {
            return false;
        };
        let namespace = Namespace { block_bytes: PAYLOAD_BYTES, ..miss.namespace.clone() };
        let commit =
            store.probe(&namespace, &miss.key, Purpose::Recheck, context.network.read_clock(self.host));
        !self.was_moving_import(miss)
            && epoch == store.epoch()
            && commit.is_some_and(|commit| commit.id.0 <= serial)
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
