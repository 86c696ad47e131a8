//! The ring: the members of a cluster at one version.

use std::fmt;
use std::iter;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::keys::{HashOrder, KeyChain};

/// A deep run has its start position divided by this value as its length.
const DEEP_RUN_DIVISOR: usize = 16;
/// Deep runs grow to at most this multiple of [`RunLayout::run_length`].
const MAX_RUN_GROWTH: usize = 4;

/// How a chain is split into runs. It is fixed while a ring has members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunLayout {
    /// The length of the first runs. Deep runs are longer, so that a long chain spans few members.
    pub run_length: u8,
}

impl Default for RunLayout {
    fn default() -> Self {
        Self { run_length: 8 }
    }
}

impl RunLayout {
    /// Returns the chain positions of each run, without end.
    pub fn iterate_runs(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let run_length = usize::from(self.run_length.max(1));
        let mut end = 0;
        iter::repeat_with(move || {
            let start = end;
            end += (start / DEEP_RUN_DIVISOR).clamp(run_length, run_length * MAX_RUN_GROWTH);
            start..end
        })
    }

    /// Returns the positions in the whole chain of the runs that overlap `chain`. They may begin before a slice,
    /// and end with it at the latest. Blocks without known positions are runs of their own.
    pub fn split_chain(&self, chain: &KeyChain) -> Vec<Range<usize>> {
        let (_, range, order) = chain.to_parts();
        if order == HashOrder::Unknown {
            return range.map(|position| position..position + 1).collect();
        }
        let runs = self.iterate_runs().take_while(|run| run.start < range.end);
        runs.map(|run| run.start..run.end.min(range.end)).filter(|run| run.end > range.start).collect()
    }
}

/// Identifies one history of the membership store. It is random, so generations have no order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub [u8; 16]);

impl fmt::Display for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// Identifies one registration of one node. No epoch is issued twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The history of the membership store that issued the epoch.
    pub generation: Generation,
    /// The store revision that created the registration.
    pub revision: u64,
    /// A random number that the node chose for this registration.
    pub incarnation: u64,
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{:016x}", self.generation, self.revision, self.incarnation)
    }
}

/// Identifies a ring. Revisions are ordered only within one generation. The default value means that no ring is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RingVersion {
    /// The history of the membership store.
    pub generation: Generation,
    /// The store revision of the last change, which includes the start and the completion of a purge.
    pub revision: u64,
    /// The store revision at which a member last registered, changed its state or left the list.
    pub member_revision: u64,
    /// A random number of the last change. A restored store can issue both revisions again, but not this.
    pub nonce: u64,
}

impl RingVersion {
    /// Whether blocks may have other candidates under this version than under `other`, which is not known to be newer.
    pub fn has_newer_members(&self, other: &Self) -> bool {
        self.generation != other.generation || self.member_revision > other.member_revision
    }
}

/// A member's part in [`location`](crate::location). Readers ask members in all states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// It takes no blocks: it has just registered, or hands its blocks over before it leaves.
    Standby,
    /// It takes blocks, but others may still hold blocks of which it is the first target.
    Transit,
    /// It takes blocks, and ends a reader's search.
    Active,
}

/// A registered node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The stable name that placement hashes.
    pub name: Arc<str>,
    /// The `HOST:PORT` that clients connect to.
    pub address: Arc<str>,
    /// The epoch of this registration.
    pub epoch: Epoch,
    /// The node's share of the keys, relative to the other members. It is at least 1.
    pub weight: u32,
    /// Whether the node takes blocks, and whether it ends a search.
    pub state: MemberState,
}

/// The members of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ring {
    /// The version of this member list.
    pub version: RingVersion,
    /// The members, sorted by name.
    pub members: Vec<Member>,
    /// Silent epochs that have lost their names and keys, but may still serve clients with an older ring.
    pub lost_epochs: Vec<Epoch>,
    /// How chains are split into runs that share a node.
    pub run_layout: RunLayout,
    /// Whether the membership store cannot be restored, so that it issues each revision of the generation only once.
    pub is_history_linear: bool,
}

impl Ring {
    /// Whether a member has `epoch`.
    pub fn contains_epoch(&self, epoch: &Epoch) -> bool {
        self.members.iter().any(|member| member.epoch == *epoch)
    }
}
