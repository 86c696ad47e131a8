//! Maps blocks to members by weighted rendezvous hashing of runs of consecutive blocks.
//!
//! A run starts on its owner. A later block of the run lives on its parent's node if it is the parent's first
//! child there, and otherwise on the owner of its own key. Runs therefore split where chains diverge.
//!
//! Every client must compute the same owners, so this module uses only integer arithmetic, IEEE 754
//! division and the software logarithm of `libm`. `journal/placement.md` has the measurements.

use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;

use crate::keys::{BlockKey, KeyChain};
use crate::ring::Ring;
pub use crate::ring::RunLayout;

/// Consecutive blocks that start on one member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// The positions in the whole chain. They may begin before a slice, and end with it at the latest.
    pub positions: Range<usize>,
    /// The index in `Ring::members` of the member that holds the first block.
    pub owner: usize,
}

/// The members that have one weight. Their draws can be compared without a logarithm.
#[derive(Clone, Debug)]
struct WeightGroup {
    weight: f64,
    /// The name hash and the index in `Ring::members` of each member.
    members: Vec<(u64, usize)>,
}

impl WeightGroup {
    /// Returns each member's draw for `hash`, with its index in `Ring::members`.
    fn iterate_draws(&self, hash: u64) -> impl Iterator<Item = (u64, usize)> {
        self.members.iter().map(move |&(name_hash, index)| (compute_draw(hash, name_hash), index))
    }
}

/// The placement function of one ring.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    groups: Vec<WeightGroup>,
    run_layout: RunLayout,
}

/// Returns a member's uniform draw for `hash`, with the SplitMix64 finalizer.
fn compute_draw(hash: u64, name_hash: u64) -> u64 {
    let mut mixed = hash ^ name_hash;
    mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}

/// Returns a score that is the highest with a probability proportional to `weight`.
fn compute_score(draw: u64, weight: f64) -> f64 {
    let uniform = ((draw >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
    weight / -libm::log(uniform)
}

impl Placement {
    /// Prepares the placement function of `ring`.
    pub fn new(ring: &Ring) -> Self {
        Self::with_weights(ring, |index| ring.members[index].weight)
    }

    /// The same with the weight that `get_weight` returns for each index in `Ring::members`. A member of weight 0
    /// owns nothing, unless all have it.
    pub fn with_weights(ring: &Ring, get_weight: impl Fn(usize) -> u32) -> Self {
        let mut members_by_weight = BTreeMap::<u32, Vec<_>>::new();
        for (index, member) in ring.members.iter().enumerate() {
            let name_hash = BlockKey(blake3::derive_key("kvfence v1 member name", member.name.as_bytes()));
            members_by_weight.entry(get_weight(index)).or_default().push((name_hash.to_short_hash(), index));
        }
        let groups = members_by_weight
            .into_iter()
            .map(|(weight, members)| WeightGroup { weight: weight.into(), members });
        Self { groups: groups.collect(), run_layout: ring.run_layout }
    }

    /// Returns the index in `Ring::members` of the owner of `hash`, or `None` for an empty ring.
    pub fn find_owner(&self, hash: u64) -> Option<usize> {
        let finalists = self.groups.iter().filter_map(|group| {
            let (draw, index) = group.iterate_draws(hash).max_by_key(|&(draw, _)| draw)?;
            Some((compute_score(draw, group.weight), index))
        });
        finalists.max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, index)| index)
    }

    /// Returns the indexes in `Ring::members` in the order in which they own `hash` as the earlier ones leave.
    pub fn rank_members(&self, hash: u64) -> impl Iterator<Item = usize> {
        let owner = self.find_owner(hash);
        // Most callers need only the owner, which takes no sorting.
        let rank_others = move || {
            let draws = self
                .groups
                .iter()
                .flat_map(|group| group.iterate_draws(hash).map(|draw| (group.weight, draw)));
            let mut others: Vec<_> = draws
                .filter(|&(_, (_, index))| Some(index) != owner)
                .map(|(weight, (draw, index))| (compute_score(draw, weight), draw, index))
                .collect();
            others.sort_unstable_by(|left, right| right.0.total_cmp(&left.0).then(right.1.cmp(&left.1)));
            others.into_iter().map(|(.., index)| index)
        };
        owner.into_iter().chain(iter::once_with(rank_others).flatten())
    }

    /// Returns the runs that overlap `chain`, or `None` for an empty ring. The owner of a run depends only on
    /// the key of its first block.
    pub fn find_runs(&self, chain: &KeyChain) -> Option<Vec<Run>> {
        let create_run = |positions: Range<usize>| {
            Some(Run {
                owner: self.find_owner(chain.to_parts().0[positions.start].to_short_hash())?,
                positions,
            })
        };
        self.run_layout.split_chain(chain).into_iter().map(create_run).collect()
    }

    /// Returns the owner of each block's run, which holds the block unless the run has split before it.
    pub fn find_owners(&self, chain: &KeyChain) -> Option<Vec<usize>> {
        let start = chain.to_parts().1.start;
        let repeat_owner =
            |run: Run| iter::repeat_n(run.owner, run.positions.end - run.positions.start.max(start));
        Some(self.find_runs(chain)?.into_iter().flat_map(repeat_owner).collect())
    }
}
