//! The client's current ring, in terms of nodes. All calls use it, so a running call adopts each newer one.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use kvfence_core::keys::BlockKey;
use kvfence_core::location::{Placement, list_block_candidates, list_targets};
use kvfence_core::ring::{Epoch, Member, MemberState, Ring, RingVersion};

use crate::state::action::NodeId;
use crate::state::owners::Owners;

/// Changes whenever blocks may have other candidates. What nodes said under another id proves no miss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::state) struct ViewId(u64);

/// The nodes that a new ring adds, each with its index in the ring, and those that it removes.
#[derive(Default)]
pub(in crate::state) struct RingChange {
    pub(in crate::state) added_nodes: Vec<(usize, NodeId)>,
    pub(in crate::state) removed_nodes: Vec<NodeId>,
}

#[derive(Default)]
pub(in crate::state) struct View {
    id: ViewId,
    ring: Arc<Ring>,
    owners: Arc<Owners>,
    /// In the order of `Ring::members`.
    nodes: Vec<NodeId>,
    members: BTreeMap<NodeId, Arc<Member>>,
    last_node_id: u64,
}

impl View {
    pub(in crate::state) fn id(&self) -> ViewId {
        self.id
    }

    pub(in crate::state) fn ring(&self) -> &Arc<Ring> {
        &self.ring
    }

    pub(in crate::state) fn owners(&self) -> &Arc<Owners> {
        &self.owners
    }

    pub(in crate::state) fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    pub(in crate::state) fn install_ring(&mut self, ring: Arc<Ring>) -> RingChange {
        let (old_ring, mut change) = (std::mem::replace(&mut self.ring, ring), RingChange::default());
        if !self.ring.version.has_newer_members(&old_ring.version) && self.ring.members == old_ring.members {
            return change;
        }
        let get_identity = |member: &Member| (member.name.clone(), member.address.clone(), member.epoch);
        let mut old_nodes: HashMap<_, _> =
            old_ring.members.iter().map(get_identity).zip(self.nodes.drain(..)).collect();
        let mut old_members = std::mem::take(&mut self.members);
        for (index, member) in self.ring.members.iter().enumerate() {
            let node = old_nodes.remove(&get_identity(member)).unwrap_or_else(|| {
                self.last_node_id += 1;
                change.added_nodes.push((index, NodeId(self.last_node_id)));
                NodeId(self.last_node_id)
            });
            let unchanged_member = old_members.remove(&node).filter(|old_member| **old_member == *member);
            self.members.insert(node, unchanged_member.unwrap_or_else(|| Arc::new(member.clone())));
            self.nodes.push(node);
        }
        change.removed_nodes.extend(old_members.into_keys());
        let members = self.nodes.iter().map(|node| self.members[node].clone()).collect();
        (self.id, self.owners) = (ViewId(self.id.0 + 1), Arc::new(Owners::new(&self.ring, members)));
        change
    }

    /// Whether a node with `version` may know candidates that this ring lacks.
    pub(in crate::state) fn is_older_than(&self, version: RingVersion) -> bool {
        version != RingVersion::default() && version.has_newer_members(&self.ring.version)
    }

    /// Whether no member joins or leaves.
    pub(in crate::state) fn is_stable(&self) -> bool {
        self.ring.members.iter().all(|member| member.state == MemberState::Active)
    }

    /// Panics if the ring no longer has `node`.
    pub(in crate::state) fn get_member(&self, node: NodeId) -> &Arc<Member> {
        &self.members[&node]
    }

    pub(in crate::state) fn find_node(&self, epoch: Epoch) -> Option<NodeId> {
        self.ring.members.iter().position(|member| member.epoch == epoch).map(|index| self.nodes[index])
    }

    pub(in crate::state) fn find_incarnation(&self, incarnation: u64) -> Option<NodeId> {
        let index = self.ring.members.iter().position(|member| member.epoch.incarnation == incarnation)?;
        Some(self.nodes[index])
    }

    /// Returns the first member for `key` in any state, or `None` for an empty ring.
    pub(in crate::state) fn find_owner(&self, key: &BlockKey) -> Option<NodeId> {
        self.owners.ranking.find_owner(key.to_short_hash()).map(|index| self.nodes[index])
    }

    /// See [`list_targets`].
    pub(in crate::state) fn list_targets(&self, placement: Placement) -> Vec<NodeId> {
        list_targets(&self.owners.ranking, placement).into_iter().map(|index| self.nodes[index]).collect()
    }

    /// See [`list_block_candidates`].
    pub(in crate::state) fn list_candidates(&self, run_keys: &[BlockKey]) -> Vec<NodeId> {
        list_block_candidates(&self.owners.ranking, run_keys)
            .into_iter()
            .map(|index| self.nodes[index])
            .collect()
    }
}
