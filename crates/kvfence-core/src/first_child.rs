//! The rule by which a node splits a run where chains diverge. Nodes and the sizing tool share it.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::keys::BlockKey;

/// The hashes of children are odd.
const NO_CHILD_HASH: Option<NonZeroU64> = NonZeroU64::new(2);

/// The short hash of the one child that a block keeps on its own node. It is set once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstChild(Option<NonZeroU64>);

impl FirstChild {
    /// Returns `self` if it is set, and otherwise `other`.
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        Self(self.0.or(other.0))
    }

    /// Returns the record for another node, which matches no key if this one is set. A child that moves along
    /// is accepted there because it is held. One that does not may be readable on the owner of its own key, and
    /// a second, shorter copy of its run would hide the blocks behind it.
    #[must_use]
    pub fn to_moved(self) -> Self {
        Self(self.0.and(NO_CHILD_HASH))
    }
}

/// A key of a reserve request, other than the first, which a node always accepts.
#[derive(Clone, Copy, Debug)]
pub struct LaterKey<'a> {
    /// The key.
    pub key: &'a BlockKey,
    /// Whether the node has the key reserved or committed.
    pub is_held: bool,
    /// Whether the key only locates later ones.
    pub is_context: bool,
}

impl LaterKey<'_> {
    /// Returns whether the key belongs on this node, and makes it the first child of a parent that has
    /// none. `parent` is `None` unless the node holds the previous key.
    pub fn try_accept(self, parent: Option<&mut FirstChild>) -> bool {
        let hash = NonZeroU64::MIN | self.key.to_short_hash();
        let parent = parent.filter(|_| !self.is_context);
        let is_first_child = parent.is_some_and(|parent| *parent.0.get_or_insert(hash) == hash);
        is_first_child || self.is_held
    }
}
