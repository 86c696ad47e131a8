//! The few members that each node monitors and is monitored by.

use crate::ring::{Member, Ring};

/// The number of removers that a node names, and of peers that it monitors.
pub(super) const NEIGHBOR_COUNT: usize = 8;

/// A node's neighbors in a circular order of the ring. The order is by name hash, because nodes with adjacent names
/// often fail together.
#[derive(Clone, Debug, Default)]
pub(super) struct Neighbors {
    /// The members that the node names as its removers, and that check its address.
    pub successors: Vec<Member>,
    /// The members that name the node.
    pub predecessors: Vec<Member>,
}

impl Neighbors {
    pub fn select(ring: &Ring, name: &str) -> Self {
        let others = sort_other_members(ring, name);
        Self {
            successors: others.iter().take(NEIGHBOR_COUNT).map(|member| (*member).clone()).collect(),
            predecessors: others.iter().rev().take(NEIGHBOR_COUNT).map(|member| (*member).clone()).collect(),
        }
    }
}

/// Returns the members that follow `name` in the circular order.
pub(super) fn sort_other_members<'a>(ring: &'a Ring, name: &str) -> Vec<&'a Member> {
    let hash_name = |name: &str| *blake3::hash(name.as_bytes()).as_bytes();
    let own_hash = hash_name(name);
    let mut others = Vec::from_iter(ring.members.iter().filter(|member| *member.name != *name));
    others.sort_by_cached_key(|member| {
        let hash = hash_name(&member.name);
        (hash < own_hash, hash)
    });
    others
}
