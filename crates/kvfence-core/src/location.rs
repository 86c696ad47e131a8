//! Where a copy of a block may be: a function of its keys and the ring, and of nothing else.
//!
//! A node accepts a copy only as one of its *targets*, and keeps it only as one of its *candidates*. A reader asks
//! the candidates of every placement that the block can have. Breakers and splits choose among these members, so a
//! wrong choice costs a round trip and never a hit. Members are named by their index in `Ring::members`.

use serde::{Deserialize, Serialize};

use crate::keys::BlockKey;
use crate::rendezvous::Ranking;
use crate::ring::MemberState;

/// The two hashes that locate a copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    run_hash: u64,
    anchor_hash: u64,
}

impl Placement {
    /// `run_key` is the first key of the block's run. `anchor_key` is the key at which the run last split, from
    /// `run_key` up to the block's own.
    pub fn new(run_key: &BlockKey, anchor_key: &BlockKey) -> Self {
        Self { run_hash: run_key.to_short_hash(), anchor_hash: anchor_key.to_short_hash() }
    }

    /// Returns the placement of a run that begins with `run_key` and has not split.
    pub fn from_run_key(run_key: &BlockKey) -> Self {
        Self::new(run_key, run_key)
    }
}

/// Returns the members that accept a copy with `placement`, in the writer's order of preference: the first one for
/// the anchor, then the first two for the run's key. `Standby` members are left out.
pub fn list_targets(ranking: &Ranking, placement: Placement) -> Vec<usize> {
    let members = rank_for_placement(ranking, placement, MemberState::Transit);
    collect_distinct(members.filter(|&(_, state)| state != MemberState::Standby))
}

/// Returns the members that may hold a copy with `placement`: all through the first `Active` one for the anchor, and
/// through the second `Active` one for the run's key. They include its targets.
pub fn list_candidates(ranking: &Ranking, placement: Placement) -> Vec<usize> {
    collect_distinct(rank_for_placement(ranking, placement, MemberState::Active))
}

/// Returns the members that a reader must ask before it reports a miss. `run_keys` are the keys of the block's run,
/// from the first to the block's own. The result for a longer `run_keys` begins with that for a shorter one.
pub fn list_block_candidates(ranking: &Ranking, run_keys: &[BlockKey]) -> Vec<usize> {
    let Some((run_key, later_keys)) = run_keys.split_first() else { return Vec::new() };
    let for_run = ranking.rank_leading_members::<2>(run_key.to_short_hash(), MemberState::Active);
    let for_anchors = later_keys
        .iter()
        .flat_map(|key| ranking.rank_leading_members::<1>(key.to_short_hash(), MemberState::Active));
    collect_distinct(for_run.chain(for_anchors))
}

/// Returns the members through the first one in at least `counted_state` for the anchor, and then through the second
/// for the run's key.
fn rank_for_placement(
    ranking: &Ranking,
    placement: Placement,
    counted_state: MemberState,
) -> impl Iterator<Item = (usize, MemberState)> {
    let for_anchor = (placement.anchor_hash != placement.run_hash)
        .then(|| ranking.rank_leading_members::<1>(placement.anchor_hash, counted_state));
    for_anchor
        .into_iter()
        .flatten()
        .chain(ranking.rank_leading_members::<2>(placement.run_hash, counted_state))
}

fn collect_distinct(members: impl Iterator<Item = (usize, MemberState)>) -> Vec<usize> {
    let mut indexes = Vec::new();
    for (index, _) in members {
        if !indexes.contains(&index) {
            indexes.push(index);
        }
    }
    indexes
}
