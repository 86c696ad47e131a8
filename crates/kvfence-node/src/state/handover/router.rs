//! Decides what happens to each copy under one ring. It runs outside the handover's lock.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use kvfence_core::location::Placement;
use kvfence_core::ring::{Epoch, MemberState};

use super::queue::{DiskQueueId, Entry, EntryKind, EntryQueue};
use crate::arena::GRANULE_BYTES;
use crate::state::store::{BlockHandle, BlockStore, CopyReceipt, DiskCopy, RingView};

/// The required entries, and the copies that have no target at all.
#[derive(Clone, Copy, Default)]
pub(super) struct RequiredCounts {
    pub(super) in_memory: u64,
    /// The size of the displaced ones among those.
    pub(super) displaced_bytes: u64,
    /// A join waits for these only until a timeout.
    pub(super) on_disk: u64,
}

impl RequiredCounts {
    pub(super) fn add(&mut self, entry: Entry) {
        *self.select_count(entry) += u64::from(entry.is_required());
        self.displaced_bytes += entry.count_memory_bytes();
    }

    pub(super) fn remove(&mut self, entry: Entry) {
        *self.select_count(entry) -= u64::from(entry.is_required());
        self.displaced_bytes -= entry.count_memory_bytes();
    }

    pub(super) fn is_empty(self) -> bool {
        self.in_memory + self.on_disk == 0
    }

    fn select_count(&mut self, entry: Entry) -> &mut u64 {
        if entry.disk_queue.is_some() { &mut self.on_disk } else { &mut self.in_memory }
    }
}

/// The copies to offer.
#[derive(Default)]
pub(super) struct Plan {
    /// By the receiver's index in the router's ring.
    pub(super) queues: BTreeMap<usize, EntryQueue>,
    pub(super) required: RequiredCounts,
    /// Whether a copy stays although the node is no target of it. A change of any member's state can exclude it.
    pub(super) has_displaced_copies: bool,
}

/// The node's part in one placement. Members are named by their index.
#[derive(Clone, Copy)]
enum Role {
    /// The node is the first target, or is not in the ring.
    Holder,
    /// The node is a later target. Readers find the copy here, but ask `first_target` first.
    Substitute { first_target: usize },
    /// The node is a candidate, but no target. It stops being one when it leaves, or when a joiner becomes active.
    Displaced { receiver: Option<usize> },
    /// No reader asks the node.
    Excluded { receiver: Option<usize> },
}

/// The targets that cannot get blocks from this node, sorted.
#[derive(Default, PartialEq, Eq)]
pub(super) struct FailedTargets {
    pub(super) epochs: Vec<Epoch>,
    /// Those among them that have failed for so long that their joins no longer wait for this node.
    pub(super) abandoned_epochs: Vec<Epoch>,
}

/// The default value has no ring.
#[derive(Default)]
pub(super) struct Router {
    view: Arc<RingView>,
    failed: FailedTargets,
}

impl Router {
    pub(super) fn new(view: Arc<RingView>, failed: FailedTargets) -> Self {
        Self { view, failed }
    }

    pub(super) fn view(&self) -> &RingView {
        &self.view
    }

    pub(super) fn failed_targets(&self) -> &FailedTargets {
        &self.failed
    }

    /// Plans all copies, and removes those that the ring excludes. The blocks of a run stay together, at the rank of
    /// the most valuable one. The records' confirmations are from the time of `previous`.
    pub(super) fn scan_store(&self, store: &BlockStore, previous: &Self) -> Plan {
        store.run_scan(|| {
            let mut plan = self.scan_memory(store);
            self.scan_disk(store, previous, &mut plan);
            plan
        })
    }

    fn scan_memory(&self, store: &BlockStore) -> Plan {
        let (mut plan, mut roles) = (Plan::default(), HashMap::new());
        let mut copies = store.select_copies(|handle, receipt| {
            let role = *roles.entry(handle.placement).or_insert_with(|| self.find_role(handle.placement));
            plan.has_displaced_copies |= matches!(role, Role::Displaced { .. });
            if receipt.is_some_and(|receipt| self.is_valid(receipt, role)) {
                return None;
            } else if receipt.is_some() {
                store.set_receipt(handle, None);
            }
            (!matches!(role, Role::Holder)).then_some((handle, role, ()))
        });
        group_by_run(&mut copies);
        for (handle, role, ()) in copies {
            let kind = match role {
                Role::Substitute { first_target } if self.is_awaited_joiner(first_target) => {
                    EntryKind::ForJoiner
                }
                _ => EntryKind::Substitute,
            };
            self.add_copy(&mut plan, store, Entry::new(handle, kind, None), role);
        }
        plan
    }

    fn scan_disk(&self, store: &BlockStore, previous: &Self, plan: &mut Plan) {
        let (mut roles, mut confirmations) = (HashMap::new(), HashMap::new());
        let mut copies = store.select_disk_copies(|copy @ DiskCopy { handle, drive_index, .. }| {
            let placement = handle.placement;
            let role = *roles.entry(placement).or_insert_with(|| self.find_role(placement));
            let is_valid =
                || previous.create_receipt(placement).is_some_and(|receipt| self.is_valid(receipt, role));
            if copy.is_confirmed && !*confirmations.entry(placement).or_insert_with(is_valid) {
                store.clear_confirmation(handle);
            }
            (copy.is_evicted && !matches!(role, Role::Holder)).then_some((handle, role, drive_index))
        });
        group_by_run(&mut copies);
        copies.sort_by_key(|(_, role, _)| matches!(role, Role::Substitute { .. }));
        for (handle, role, drive_index) in copies {
            let entry = Entry::new(handle, EntryKind::Substitute, Some(DiskQueueId::new(drive_index)));
            self.add_copy(plan, store, entry, role);
        }
    }

    /// Returns the receipt that a record's confirmation under this router stands for.
    fn create_receipt(&self, placement: Placement) -> Option<CopyReceipt> {
        let first_target = &self.view.members()[*self.view.list_targets(placement).first()?];
        let (receiver, targets_version) = (first_target.epoch.incarnation, self.view.targets_version());
        Some(CopyReceipt { receiver, targets_version, is_redundant: true })
    }

    /// Plans copies that were accepted after the scan began, and so have no receipt.
    pub(super) fn route_copies(&self, store: &BlockStore, handles: &[BlockHandle]) -> Plan {
        let mut plan = Plan::default();
        for &handle in handles {
            let entry = Entry::new(handle, EntryKind::Substitute, None);
            self.add_copy(&mut plan, store, entry, self.find_role(handle.placement));
        }
        plan
    }

    /// `entry` has the kind that it keeps as a substitute's. An imported copy was absent from the handover that has
    /// excluded it.
    fn add_copy(&self, plan: &mut Plan, store: &BlockStore, entry: Entry, role: Role) {
        let (kind, receiver) = match role {
            Role::Holder => return,
            Role::Substitute { first_target } => (entry.kind, Some(first_target)),
            Role::Displaced { receiver } => (EntryKind::Displaced, receiver),
            Role::Excluded { .. } if !store.is_imported(entry.handle) => {
                return store.remove_excluded_copy(entry.handle);
            }
            Role::Excluded { receiver } if self.view.is_leaving(store.epoch()) => {
                (EntryKind::Displaced, receiver)
            }
            Role::Excluded { receiver } => (EntryKind::Imported, receiver),
        };
        plan.has_displaced_copies |= !matches!(role, Role::Substitute { .. });
        let is_planned = kind == EntryKind::Displaced && entry.disk_queue.is_none();
        let granule_count = if is_planned { store.get_footprint(entry.handle) / GRANULE_BYTES } else { 0 };
        plan.add_entry(Entry { kind, granule_count: granule_count as u16, ..entry }, receiver);
    }

    /// Returns the target that a drain tries if `receiver` cannot take a copy. The first one follows the last.
    pub(super) fn find_next_receiver(&self, placement: Placement, receiver: Epoch) -> Option<usize> {
        let get_epoch = |index: usize| self.view.members()[index].epoch;
        let mut targets = self.view.list_targets(placement);
        let position = targets.iter().position(|&index| get_epoch(index) == receiver)?;
        targets.rotate_left(position);
        targets.into_iter().skip(1).find(|&index| !self.failed.epochs.contains(&get_epoch(index)))
    }

    /// Plans a replica on the last target for each copy of which the node is the first one.
    pub(super) fn route_replicas(&self, handles: &[BlockHandle]) -> Plan {
        let mut plan = Plan::default();
        for &handle in handles {
            if let [first_target, .., last_target] = self.view.list_targets(handle.placement)[..]
                && Some(first_target) == self.view.own_index()
            {
                plan.add_entry(Entry::new(handle, EntryKind::Replica, None), Some(last_target));
            }
        }
        plan
    }

    fn find_role(&self, placement: Placement) -> Role {
        let Some(own_index) = self.view.own_index() else { return Role::Holder };
        let targets = self.view.list_targets(placement);
        match targets.iter().position(|&index| index == own_index) {
            Some(0) => Role::Holder,
            Some(_) => Role::Substitute { first_target: targets[0] },
            None if self.view.excludes_copy(placement) => {
                Role::Excluded { receiver: self.choose_receiver(&targets) }
            }
            None => Role::Displaced { receiver: self.choose_receiver(&targets) },
        }
    }

    /// Returns the first target that has not failed, or else the first. Only a drain skips a joiner at once, so
    /// that a short fault lets none become ready without its blocks.
    fn choose_receiver(&self, targets: &[usize]) -> Option<usize> {
        let is_draining = self.view.get_own_state() == Some(MemberState::Standby);
        let is_skipped = |index: usize| {
            self.failed.epochs.contains(&self.view.members()[index].epoch)
                && (is_draining || !self.is_awaited_joiner(index))
        };
        targets.iter().find(|&&index| !is_skipped(index)).or(targets.first()).copied()
    }

    /// Whether a member is in `Transit` that was not under `earlier`.
    pub(super) fn has_new_joiner(&self, earlier: &Self) -> bool {
        let get_earlier_state = |epoch| earlier.view.find_member(epoch).map(|member| member.state);
        self.view.member_revision() != earlier.view.member_revision()
            && self.view.members().iter().any(|member| {
                member.state == MemberState::Transit && get_earlier_state(member.epoch) != Some(member.state)
            })
    }

    fn is_awaited_joiner(&self, index: usize) -> bool {
        let member = &self.view.members()[index];
        member.state == MemberState::Transit && !self.failed.abandoned_epochs.contains(&member.epoch)
    }

    /// A displaced copy needs a receipt under the current targets, because an earlier receiver may have relied on this
    /// copy since. No reader depends on a substitute's receipt, so that lasts as long as its first target.
    fn is_valid(&self, receipt: CopyReceipt, role: Role) -> bool {
        match role {
            Role::Substitute { first_target } => {
                receipt.receiver == self.view.members()[first_target].epoch.incarnation
            }
            Role::Displaced { .. } => receipt.targets_version == self.view.targets_version(),
            Role::Holder | Role::Excluded { .. } => false,
        }
    }
}

/// Moves the blocks of each run to the rank of its first one.
fn group_by_run<T>(copies: &mut [(BlockHandle, Role, T)]) {
    let mut run_ranks = HashMap::new();
    for (rank, (handle, ..)) in copies.iter().enumerate() {
        run_ranks.entry(handle.placement).or_insert(rank);
    }
    copies.sort_by_cached_key(|(handle, ..)| run_ranks[&handle.placement]);
}

impl Plan {
    pub(super) fn add_entry(&mut self, entry: Entry, receiver: Option<usize>) {
        self.required.add(entry);
        if let Some(receiver) = receiver {
            self.queues.entry(receiver).or_default().select_part(entry.disk_queue).push_back(entry);
        }
    }
}
