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
}

/// The copies to offer.
#[derive(Default)]
pub(super) struct Plan {
    /// By the receiver's index in the router's ring.
    pub(super) queues: BTreeMap<usize, VecDeque<Entry>>,
    /// The required entries, and the copies that have no target at all.
    pub(super) required_count: u64,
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
        let mut run_ranks = HashMap::new();
        for (rank, (handle, _)) in copies.iter().enumerate() {
            run_ranks.entry(handle.placement).or_insert(rank);
        }
        copies.sort_by_cached_key(|(handle, _)| run_ranks[&handle.placement]);
        for (handle, role) in copies {
            // A joiner is ready only with its blocks, although readers would find these without it.
            let is_for_joiner =
                matches!(role, Role::Substitute { first_target } if self.is_in_transit(first_target));
            plan.add_copy(store, handle, role, is_for_joiner);
        }
        plan
    }

    /// Plans copies that were accepted after the scan began, and so have no receipt.
    pub(super) fn route_copies(&self, store: &BlockStore, handles: &[BlockHandle]) -> Plan {
        let mut plan = Plan::default();
        for &handle in handles {
            plan.add_copy(store, handle, self.find_role(handle.placement), false);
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

impl Plan {
    fn add_copy(&mut self, store: &BlockStore, handle: BlockHandle, role: Role, is_for_joiner: bool) {
        let (receiver, is_required) = match role {
            Role::Holder => return,
            Role::Excluded => return store.remove_excluded_copy(handle),
            Role::Substitute { first_target } => (Some(first_target), is_for_joiner),
            Role::Displaced { receiver } => {
                self.has_displaced_copies = true;
                (receiver, true)
            }
        };
        self.required_count += u64::from(is_required);
        if let Some(receiver) = receiver {
            self.queues.entry(receiver).or_default().push_back(Entry { handle, is_required });
        }
    }
}
