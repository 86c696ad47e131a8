//! Decides what happens to each copy under one ring. It runs outside the handover's lock.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use kvfence_core::location::Placement;
use kvfence_core::ring::{Epoch, MemberState};

use crate::state::store::{BlockHandle, BlockStore, CopyReceipt, RingView};

/// A copy that waits for a receipt.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub(super) handle: BlockHandle,
    /// Whether the handover is incomplete without that receipt.
    pub(super) is_required: bool,
    /// Whether the copy was only on a drive. It then waits for all copies in memory.
    pub(super) is_on_disk: bool,
    /// Whether the copy stays, and the receiver gets a replica.
    pub(super) is_replica: bool,
}

impl Entry {
    fn new(handle: BlockHandle) -> Self {
        Self { handle, is_required: false, is_on_disk: false, is_replica: false }
    }
}

/// The required entries, and the copies that have no target at all.
#[derive(Clone, Copy, Default)]
pub(super) struct RequiredCounts {
    pub(super) in_memory: u64,
    /// A join waits for these only until a timeout.
    pub(super) on_disk: u64,
}

impl RequiredCounts {
    pub(super) fn add(&mut self, entry: Entry) {
        *self.select_count(entry) += u64::from(entry.is_required);
    }

    pub(super) fn remove(&mut self, entry: Entry) {
        *self.select_count(entry) -= u64::from(entry.is_required);
    }

    pub(super) fn is_empty(self) -> bool {
        self.in_memory + self.on_disk == 0
    }

    fn select_count(&mut self, entry: Entry) -> &mut u64 {
        if entry.is_on_disk { &mut self.on_disk } else { &mut self.in_memory }
    }
}

/// One receiver's entries, in the order of their offers.
#[derive(Default)]
pub(super) struct EntryQueue {
    pub(super) in_memory: VecDeque<Entry>,
    pub(super) on_disk: VecDeque<Entry>,
}

impl EntryQueue {
    pub(super) fn select_part(&mut self, is_on_disk: bool) -> &mut VecDeque<Entry> {
        if is_on_disk { &mut self.on_disk } else { &mut self.in_memory }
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
    Excluded,
}

/// The default value has no ring.
#[derive(Default)]
pub(super) struct Router {
    view: Arc<RingView>,
    /// The targets that cannot get blocks from this node, sorted.
    failed_epochs: Vec<Epoch>,
}

impl Router {
    pub(super) fn new(view: Arc<RingView>, failed_epochs: Vec<Epoch>) -> Self {
        Self { view, failed_epochs }
    }

    pub(super) fn view(&self) -> &RingView {
        &self.view
    }

    pub(super) fn failed_epochs(&self) -> &[Epoch] {
        &self.failed_epochs
    }

    /// Plans all copies, and removes those that the ring excludes. The blocks of a run stay together, at the rank of
    /// the most valuable one.
    pub(super) fn scan_store(&self, store: &BlockStore) -> Plan {
        store.run_scan(|| {
            let mut plan = self.scan_memory(store);
            self.scan_disk(store, &mut plan);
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
            (!matches!(role, Role::Holder)).then_some((handle, role))
        });
        group_by_run(&mut copies);
        for (handle, role) in copies {
            // A joiner is ready only with its blocks, although readers would find these without it.
            let is_for_joiner =
                matches!(role, Role::Substitute { first_target } if self.is_in_transit(first_target));
            plan.add_copy(store, Entry { is_required: is_for_joiner, ..Entry::new(handle) }, role);
        }
        plan
    }

    /// A joiner does not wait for a substitute's disk, because a full share would take hours of its write budget.
    fn scan_disk(&self, store: &BlockStore, plan: &mut Plan) {
        let mut roles = HashMap::new();
        let mut copies = store.select_disk_copies(|handle| {
            let role = *roles.entry(handle.placement).or_insert_with(|| self.find_role(handle.placement));
            (!matches!(role, Role::Holder)).then_some((handle, role))
        });
        group_by_run(&mut copies);
        copies.sort_by_key(|(_, role)| matches!(role, Role::Substitute { .. }));
        for (handle, role) in copies {
            plan.add_copy(store, Entry { is_on_disk: true, ..Entry::new(handle) }, role);
        }
    }

    /// Plans copies that were accepted after the scan began, and so have no receipt.
    pub(super) fn route_copies(&self, store: &BlockStore, handles: &[BlockHandle]) -> Plan {
        let mut plan = Plan::default();
        for &handle in handles {
            plan.add_copy(store, Entry::new(handle), self.find_role(handle.placement));
        }
        plan
    }

    /// Plans a replica on the last target for each copy of which the node is the first one.
    pub(super) fn route_replicas(&self, handles: &[BlockHandle]) -> Plan {
        let mut plan = Plan::default();
        for &handle in handles {
            if let [first_target, .., last_target] = self.view.list_targets(handle.placement)[..]
                && Some(first_target) == self.view.own_index()
            {
                let queue = plan.queues.entry(last_target).or_default();
                queue.in_memory.push_back(Entry { is_replica: true, ..Entry::new(handle) });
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
            None if self.view.excludes_copy(placement) => Role::Excluded,
            None => Role::Displaced { receiver: self.choose_receiver(&targets) },
        }
    }

    /// Returns the first target that has not failed, or else the first. Only a drain skips a joiner: one that cannot
    /// get its blocks must not become ready, or a rolling restart would continue and lose them.
    fn choose_receiver(&self, targets: &[usize]) -> Option<usize> {
        let is_draining = self.view.get_own_state() == Some(MemberState::Standby);
        let is_skipped = |index: usize| {
            self.failed_epochs.contains(&self.view.members()[index].epoch)
                && (is_draining || !self.is_in_transit(index))
        };
        targets.iter().find(|&&index| !is_skipped(index)).or(targets.first()).copied()
    }

    fn is_in_transit(&self, index: usize) -> bool {
        self.view.members()[index].state == MemberState::Transit
    }

    /// A displaced copy needs a receipt under the current targets, because an earlier receiver may have relied on this
    /// copy since. No reader depends on a substitute's receipt, so that lasts as long as its first target.
    fn is_valid(&self, receipt: CopyReceipt, role: Role) -> bool {
        match role {
            Role::Substitute { first_target } => {
                receipt.receiver == self.view.members()[first_target].epoch.incarnation
            }
            Role::Displaced { .. } => receipt.targets_version == self.view.targets_version(),
            Role::Holder | Role::Excluded => false,
        }
    }
}

/// Moves the blocks of each run to the rank of its first one.
fn group_by_run(copies: &mut [(BlockHandle, Role)]) {
    let mut run_ranks = HashMap::new();
    for (rank, (handle, _)) in copies.iter().enumerate() {
        run_ranks.entry(handle.placement).or_insert(rank);
    }
    copies.sort_by_cached_key(|(handle, _)| run_ranks[&handle.placement]);
}

impl Plan {
    /// A displaced copy is always required.
    fn add_copy(&mut self, store: &BlockStore, mut entry: Entry, role: Role) {
        let receiver = match role {
            Role::Holder => return,
            Role::Excluded => return store.remove_excluded_copy(entry.handle),
            Role::Substitute { first_target } => Some(first_target),
            Role::Displaced { receiver } => {
                (self.has_displaced_copies, entry.is_required) = (true, true);
                receiver
            }
        };
        self.required.add(entry);
        if let Some(receiver) = receiver {
            self.queues.entry(receiver).or_default().select_part(entry.is_on_disk).push_back(entry);
        }
    }
}
