//! A ring from the standpoint of one epoch.

use std::sync::{Arc, OnceLock};

use kvfence_core::location::{Placement, list_candidates, list_targets};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::{Epoch, Member, MemberState, Ring};

/// Shows that the node was a target of a placement. Only [`RingView::check_target`] creates it, and no block is
/// reserved or confirmed without it.
#[derive(Clone, Copy, Debug)]
pub(super) struct TargetCheck {
    placement: Placement,
    targets_version: u64,
    is_first_target: bool,
}

impl TargetCheck {
    pub(super) fn placement(&self) -> Placement {
        self.placement
    }

    pub(super) fn is_first_target(&self) -> bool {
        self.is_first_target
    }

    /// The [`RingView::targets_version`] of the check.
    pub(super) fn targets_version(&self) -> u64 {
        self.targets_version
    }
}

/// A ring, and the node's part in it. The default value has no members.
#[derive(Default)]
pub(crate) struct RingView {
    ring: Arc<Ring>,
    /// A node without blocks or writes never needs it.
    ranking: OnceLock<Ranking>,
    own_index: Option<usize>,
    targets_version: u64,
    /// The members that take blocks, sorted.
    writable_epochs: Vec<Epoch>,
    /// The `Standby` members that took blocks in an earlier view, sorted.
    leaving_epochs: Vec<Epoch>,
    /// The node's state in the membership store.
    stored_state: Option<MemberState>,
    /// Whether `ring` has the node as `Standby`, whatever `stored_state` is.
    is_withdrawn: bool,
}

impl RingView {
    /// Returns the view that follows this one.
    pub(super) fn create_successor(&self, ring: Arc<Ring>, own_epoch: Epoch) -> Self {
        let stored_state =
            ring.members.iter().find(|member| member.epoch == own_epoch).map(|member| member.state);
        let view = Self { stored_state, ..self.derive_view(ring, own_epoch, self.is_withdrawn) };
        // The receipts from an outage can be old, and the ring does not yet show a receiver that has crashed since.
        let is_confirmed = self.is_withdrawn
            && stored_state == Some(MemberState::Standby)
            && stored_state != self.stored_state;
        Self { targets_version: view.targets_version + u64::from(is_confirmed), ..view }
    }

    /// Returns this view with the node as `Standby`, which it stays in all successors. Readers ask the node for the same
    /// copies in any state.
    pub(super) fn withdraw_node(&self, own_epoch: Epoch) -> Self {
        self.derive_view(self.ring.clone(), own_epoch, true)
    }

    fn derive_view(&self, mut ring: Arc<Ring>, own_epoch: Epoch, is_withdrawn: bool) -> Self {
        let own_index = ring.members.iter().position(|member| member.epoch == own_epoch);
        if let Some(index) =
            own_index.filter(|&index| is_withdrawn && ring.members[index].state != MemberState::Standby)
        {
            Arc::make_mut(&mut ring).members[index].state = MemberState::Standby;
        }
        let (mut writable_epochs, mut leaving_epochs) = (Vec::new(), Vec::new());
        for &Member { epoch, state, .. } in &ring.members {
            if state != MemberState::Standby {
                writable_epochs.push(epoch);
            } else if self.writable_epochs.binary_search(&epoch).is_ok() || self.is_leaving(epoch) {
                leaving_epochs.push(epoch);
            }
        }
        writable_epochs.sort_unstable();
        leaving_epochs.sort_unstable();
        Self {
            own_index,
            stored_state: self.stored_state,
            is_withdrawn,
            targets_version: self.targets_version + u64::from(writable_epochs != self.writable_epochs),
            ranking: OnceLock::new(),
            ring,
            writable_epochs,
            leaving_epochs,
        }
    }

    /// Returns this view with a higher [`Self::targets_version`], so that no earlier scan counts for it.
    pub(super) fn require_scan(&self, own_epoch: Epoch) -> Self {
        Self {
            targets_version: self.targets_version + 1,
            ..self.derive_view(self.ring.clone(), own_epoch, self.is_withdrawn)
        }
    }

    pub(crate) fn members(&self) -> &[Member] {
        &self.ring.members
    }

    pub(crate) fn member_revision(&self) -> u64 {
        self.ring.version.member_revision
    }

    /// Rises whenever a placement may get other targets. It has a meaning only within one store.
    pub(crate) fn targets_version(&self) -> u64 {
        self.targets_version
    }

    /// The node's index in [`Self::members`]. A node that is lost or not yet registered has none.
    pub(crate) fn own_index(&self) -> Option<usize> {
        self.own_index
    }

    pub(crate) fn get_own_state(&self) -> Option<MemberState> {
        self.own_index.map(|index| self.ring.members[index].state)
    }

    pub(crate) fn stored_state(&self) -> Option<MemberState> {
        self.stored_state
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.is_withdrawn
    }

    pub(crate) fn find_member(&self, epoch: Epoch) -> Option<&Member> {
        self.ring.members.iter().find(|member| member.epoch == epoch)
    }

    /// Whether the member with `epoch` hands over its blocks in order to leave.
    pub(crate) fn is_leaving(&self, epoch: Epoch) -> bool {
        self.leaving_epochs.binary_search(&epoch).is_ok()
    }

    pub(crate) fn leaving_epochs(&self) -> &[Epoch] {
        &self.leaving_epochs
    }

    /// Whether a member takes blocks, or may do so once it has joined.
    pub(crate) fn has_staying_member(&self) -> bool {
        self.leaving_epochs.len() < self.ring.members.len()
    }

    pub(crate) fn list_targets(&self, placement: Placement) -> Vec<usize> {
        list_targets(self.get_ranking(), placement)
    }

    /// Whether the ring has the node, and readers do not ask it for a copy with `placement`.
    pub(crate) fn excludes_copy(&self, placement: Placement) -> bool {
        self.own_index.is_some_and(|index| !list_candidates(self.get_ranking(), placement).contains(&index))
    }

    pub(crate) fn is_target(&self, placement: Placement) -> bool {
        self.check_target(placement).is_some()
    }

    pub(super) fn check_target(&self, placement: Placement) -> Option<TargetCheck> {
        let rank =
            self.list_targets(placement).into_iter().position(|index| Some(index) == self.own_index)?;
        Some(TargetCheck { placement, targets_version: self.targets_version, is_first_target: rank == 0 })
    }

    /// Repeats `check`, unless it is from a view with the same targets.
    pub(super) fn renew_check(&self, check: TargetCheck) -> Option<TargetCheck> {
        match check.targets_version == self.targets_version {
            true => Some(check),
            false => self.check_target(check.placement),
        }
    }

    /// Whether `check` shows that the node is the first target in this view, so that the copy need not move.
    pub(super) fn is_final(&self, check: TargetCheck) -> bool {
        check.is_first_target && check.targets_version == self.targets_version
    }

    fn get_ranking(&self) -> &Ranking {
        self.ranking.get_or_init(|| Ranking::new(&self.ring))
    }
}
