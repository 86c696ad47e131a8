//! Finds the owner of a run.

use std::sync::Arc;

use kvfence_core::keys::BlockKey;
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::{Member, Ring, RunLayout};

/// The order of a ring's members. An outcome keeps it, to name the owners of the blocks that its call did not reach.
#[derive(Default)]
pub(crate) struct Owners {
    pub(super) run_layout: RunLayout,
    pub(super) ranking: Ranking,
    /// In the order of `Ring::members`.
    members: Vec<Arc<Member>>,
}

impl Owners {
    pub(crate) fn new(ring: &Ring, members: Vec<Arc<Member>>) -> Self {
        Self { run_layout: ring.run_layout, ranking: Ranking::new(ring), members }
    }

    /// See `View::find_owner`.
    pub(super) fn find_owner(&self, key: &BlockKey) -> Option<&Arc<Member>> {
        self.ranking.find_owner(key.to_short_hash()).map(|index| &self.members[index])
    }
}
