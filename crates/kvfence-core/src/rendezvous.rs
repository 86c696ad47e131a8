//! Orders the members of a ring for a hash, by weighted rendezvous hashing of their names.
//!
//! Every client and node must compute the same order, so this module uses only integer arithmetic, IEEE 754
//! division and the software logarithm of `libm`. `journal/placement.md` has the measurements.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;

use crate::keys::{BlockKey, KeyChain};
use crate::ring::{MemberState, Ring, RunLayout};

/// The members that have one weight and state. Their draws can be compared without a logarithm.
#[derive(Clone, Debug)]
struct MemberGroup {
    weight: f64,
    state: MemberState,
    /// The name hash and the index in `Ring::members` of each member.
    members: Vec<(u64, usize)>,
}

impl MemberGroup {
    /// Returns each member's draw for `hash`, with its index in `Ring::members`.
    fn iterate_draws(&self, hash: u64) -> impl Iterator<Item = (u64, usize)> {
        self.members.iter().map(move |&(name_hash, index)| (compute_draw(hash, name_hash), index))
    }

    fn compute_rank(&self, (draw, index): (u64, usize)) -> Rank {
        let uniform = ((draw >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
        Rank { score: self.weight / -libm::log(uniform), draw, index, state: self.state }
    }

    /// Returns the ranks of the group's first two members.
    fn rank_first_two(&self, hash: u64) -> impl Iterator<Item = Rank> {
        let best = self.iterate_draws(hash).fold([None, None], |[first, second], draw| match Some(draw) {
            draw if draw <= second => [first, second],
            draw if draw <= first => [first, draw],
            draw => [draw, first],
        });
        best.into_iter().flatten().map(|draw| self.compute_rank(draw))
    }
}

/// A member's standing for one hash. The score is the highest with a probability proportional to the weight.
#[derive(Clone, Copy, Debug)]
struct Rank {
    score: f64,
    draw: u64,
    index: usize,
    state: MemberState,
}

impl Rank {
    /// The member that comes first is less.
    fn compare_order(&self, other: &Self) -> Ordering {
        other.score.total_cmp(&self.score).then(other.draw.cmp(&self.draw))
    }
}

/// Returns a member's uniform draw for `hash`, with the SplitMix64 finalizer.
fn compute_draw(hash: u64, name_hash: u64) -> u64 {
    let mut mixed = hash ^ name_hash;
    mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}

/// The rendezvous order of one ring. Members are named by their index in `Ring::members`.
#[derive(Clone, Debug, Default)]
pub struct Ranking {
    groups: Vec<MemberGroup>,
    run_layout: RunLayout,
}

impl Ranking {
    /// Prepares the order of `ring`.
    pub fn new(ring: &Ring) -> Self {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (index, member) in ring.members.iter().enumerate() {
            let name_hash = BlockKey(blake3::derive_key("kvfence v1 member name", member.name.as_bytes()));
            groups.entry((member.weight, member.state)).or_default().push((name_hash.to_short_hash(), index));
        }
        let groups = groups.into_iter().map(|((weight, state), members)| MemberGroup {
            weight: weight.into(),
            state,
            members,
        });
        Self { groups: groups.collect(), run_layout: ring.run_layout }
    }

    /// Returns the first member for `hash` in any state, or `None` for an empty ring.
    pub fn find_owner(&self, hash: u64) -> Option<usize> {
        let finalists =
            self.groups.iter().filter_map(|group| Some(group.compute_rank(group.iterate_draws(hash).max()?)));
        finalists.min_by(Rank::compare_order).map(|rank| rank.index)
    }

    /// Returns all members in their order for `hash`, whatever their states.
    pub fn rank_members(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let ranks = self
            .groups
            .iter()
            .flat_map(|group| group.iterate_draws(hash).map(|draw| group.compute_rank(draw)));
        let mut ranks = Vec::from_iter(ranks);
        ranks.sort_unstable_by(Rank::compare_order);
        ranks.into_iter().map(|rank| rank.index)
    }

    /// Returns the members in their order for `hash`, with their states, through the `COUNT`th one whose state is at
    /// least `counted_state`. If there are fewer such members, it returns all.
    pub(crate) fn rank_leading_members<const COUNT: usize>(
        &self,
        hash: u64,
        counted_state: MemberState,
    ) -> impl Iterator<Item = (usize, MemberState)> + use<COUNT> {
        const { assert!(COUNT == 1 || COUNT == 2) };
        let counted_groups = self.groups.iter().filter(|group| group.state >= counted_state);
        let mut ranks = Vec::from_iter(counted_groups.flat_map(|group| group.rank_first_two(hash)));
        ranks.sort_unstable_by(Rank::compare_order);
        ranks.truncate(COUNT);
        let last = ranks.get(COUNT - 1).copied();
        for group in self.groups.iter().filter(|group| group.state < counted_state) {
            let group_ranks = group.iterate_draws(hash).map(|draw| group.compute_rank(draw));
            ranks
                .extend(group_ranks.filter(|rank| last.is_none_or(|last| rank.compare_order(&last).is_lt())));
        }
        ranks.sort_unstable_by(Rank::compare_order);
        ranks.into_iter().map(|rank| (rank.index, rank.state))
    }

    /// Returns the owner of each block's run, or `None` for an empty ring. In a ring of active members, it holds
    /// the block unless the run has split before it or a writer could not reach it.
    pub fn find_owners(&self, chain: &KeyChain) -> Option<Vec<usize>> {
        let (keys, slice, _) = chain.to_parts();
        let repeat_owner = |run: Range<usize>| {
            let owner = self.find_owner(keys[run.start].to_short_hash())?;
            Some(iter::repeat_n(owner, run.end - run.start.max(slice.start)))
        };
        let runs: Option<Vec<_>> = self.run_layout.split_chain(chain).into_iter().map(repeat_owner).collect();
        Some(runs?.into_iter().flatten().collect())
    }
}
