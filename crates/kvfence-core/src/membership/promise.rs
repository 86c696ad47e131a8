//! Promises, with which named removers extend a node's lease while the store is unreachable.
//!
//! A remover either promises not to vote against a node for a time, or votes. Every promise quorum
//! shares a remover with every vote quorum, so a node with a quorum of promises cannot be removed.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ring::{Epoch, Generation, Member, Ring};
use crate::time::Timestamp;

/// The number of removers that a node names, and of peers that it monitors.
pub(super) const REMOVER_COUNT: usize = 8;

/// A message from one node to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerRequest {
    /// Asks a remover not to vote against the sender.
    Promise {
        /// The incarnation that the sender named as a remover.
        remover: u64,
        /// The sender's name.
        name: Arc<str>,
        /// The sender's epoch.
        epoch: Epoch,

        /// The length of the promise, from its receipt.
        duration: Duration,
    },
    /// Asks whether the process at a member's address still uses the registration.
    Probe {
        /// The member's name.
        name: Arc<str>,
        /// The registration's incarnation.
        incarnation: u64,
    },
    /// Tells a member that the store no longer has its generation. It ends its epoch and answers
    /// [`PeerReply::Absent`].
    EndGeneration {
        /// The generation that has ended.
        generation: Generation,
        /// The receiver's incarnation in it.
        incarnation: u64,
    },
    /// Tests that a member's address leads to it. It is sent on a new connection, because a firewall may
    /// let only established ones pass. The member answers [`PeerReply::Reached`].
    CheckAddress {
        /// The member's incarnation.
        incarnation: u64,
    },
    /// Asks a peer to send a [`PeerRequest::CheckAddress`] to a node that has left as unreachable.
    RequestCheck {
        /// The sender's advertised address.
        address: Arc<str>,
        /// The incarnation under which the sender left.
        incarnation: u64,
    },
}

/// The answer to a [`PeerRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerReply {
    /// The remover gives the promise.
    Promised,
    /// The remover gives no promise, or the probed registration is in use. A driver also reports this when
    /// the peer refuses the handshake of an address check, as one of another protocol version does.
    Declined,
    /// The process at the address does not have the incarnation. A driver also reports this when a
    /// connection on loopback is refused.
    Absent,
    /// The checked address leads to the member.
    Reached,
}

/// A request that the driver sends and then passes back with its reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerCall {
    /// The receiver's address.
    pub address: Arc<str>,
    /// The message.
    pub request: PeerRequest,
    /// A time at or before the sending.
    pub sent_at: Timestamp,
}

/// Returns the number of votes that remove a node with `remover_count` removers. Two votes let a
/// cluster of four or more nodes lose one during an outage.
pub fn get_vote_quorum(remover_count: usize) -> usize {
    if remover_count < 3 { 1 } else { 2 }
}

/// Returns the latest time since which a promise quorum of `removers` has promised.
pub fn find_quorum_time(
    removers: &[u64],
    get_promise_time: impl Fn(u64) -> Option<Timestamp>,
) -> Option<Timestamp> {
    let mut times: Vec<_> = removers.iter().map(|remover| get_promise_time(*remover)).collect();
    times.sort_unstable();
    // Only the removers before this index may vote, and they are one short of a vote quorum.
    times.get(get_vote_quorum(removers.len()) - 1).copied().flatten()
}

/// A node's neighbors in a circular order of the ring.
#[derive(Clone, Debug, Default)]
pub(super) struct Neighbors {
    /// The members that the node names as its removers.
    pub successors: Vec<Member>,
    /// The members that name the node.
    pub predecessors: Vec<Member>,
}

impl Neighbors {
    pub fn select(ring: &Ring, name: &str) -> Self {
        let others = list_other_members(ring, name);
        Self {
            successors: others.iter().take(REMOVER_COUNT).map(|member| (*member).clone()).collect(),
            predecessors: others.iter().rev().take(REMOVER_COUNT).map(|member| (*member).clone()).collect(),
        }
    }
}

/// Returns the members other than `name` in circular order, starting after `name`. The order is by name
/// hash, because nodes with adjacent names often fail together.
pub(super) fn list_other_members<'a>(ring: &'a Ring, name: &str) -> Vec<&'a Member> {
    let hash_name = |name: &str| *blake3::hash(name.as_bytes()).as_bytes();
    let own_hash = hash_name(name);
    let mut others: Vec<_> = ring.members.iter().filter(|member| *member.name != *name).collect();
    others.sort_by_cached_key(|member| {
        let hash = hash_name(&member.name);
        (hash < own_hash, hash)
    });
    others
}
