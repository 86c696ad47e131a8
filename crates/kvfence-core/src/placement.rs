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

use serde::{Deserialize, Serialize};

use crate::keys::{BlockKey, HashOrder, KeyChain};
use crate::ring::Ring;

/// The number of leading runs that avoid each other's members. Each such run can displace the later
/// ones when the ring changes, so a larger value moves more keys.
const DISTINCT_RUN_COUNT: usize = 14;
/// A run avoids a used member only in favor of one whose draw is in the top twelfth of the range.
/// Small rings rarely have such a member, so they keep the minimal movement of rendezvous hashing.
const MIN_ALTERNATIVE_DRAW: u64 = u64::MAX - u64::MAX / 12;
/// A deep run has its start position divided by this value as its length.
const DEEP_RUN_DIVISOR: usize = 16;
/// Deep runs grow to at most this multiple of [`RunLayout::run_length`].
const MAX_RUN_GROWTH: usize = 4;

/// How a chain is split into runs. Registrations in the membership store contain it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunLayout {
    /// The lengths of the first runs; zeros are ignored. Only registrations of release 0.1.0 have any.
    pub leading_run_lengths: [u8; 4],
    /// The length of the later runs. Deep runs are longer, so that a long chain spans few members.
    pub run_length: u8,
}

impl Default for RunLayout {
    fn default() -> Self {
        Self { leading_run_lengths: [0; 4], run_length: 8 }
    }
}

impl RunLayout {
    /// Returns the chain positions of each run, without end.
    pub fn iterate_runs(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let mut leading_lengths = self.leading_run_lengths.into_iter().filter(|&length| length > 0);
        let run_length = usize::from(self.run_length.max(1));
        let mut end = 0;
        iter::repeat_with(move || {
            let start = end;
            let later_length = (start / DEEP_RUN_DIVISOR).clamp(run_length, run_length * MAX_RUN_GROWTH);
            end += leading_lengths.next().map_or(later_length, usize::from);
            start..end
        })
    }
}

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
        let mut members_by_weight = BTreeMap::<u32, Vec<_>>::new();
        for (index, member) in ring.members.iter().enumerate() {
            let name_hash = BlockKey(blake3::derive_key("kvfence v1 member name", member.name.as_bytes()));
            members_by_weight.entry(member.weight).or_default().push((name_hash.to_short_hash(), index));
        }
        let groups = members_by_weight
            .into_iter()
            .map(|(weight, members)| WeightGroup { weight: weight.into(), members });
        Self { groups: groups.collect(), run_layout: ring.run_layout }
    }

    /// Returns the index in `Ring::members` of the owner of `hash`, or `None` for an empty ring.
    pub fn find_owner(&self, hash: u64) -> Option<usize> {
        self.find_best_member(hash, |_, _| true)
    }

    /// Returns the runs that overlap `chain`, or `None` for an empty ring. The owner of a run depends only on
    /// the keys up to its first block.
    pub fn find_runs(&self, chain: &KeyChain) -> Option<Vec<Run>> {
        let (whole, range, order) = chain.to_parts();
        if order == HashOrder::Unknown {
            let create_run = |position: usize| {
                let owner = self.find_owner(whole[position].to_short_hash())?;
                Some(Run { positions: position..position + 1, owner })
            };
            return range.map(create_run).collect();
        }
        let mut runs = Vec::new();
        let mut used_members = Vec::with_capacity(DISTINCT_RUN_COUNT);
        for run in self.run_layout.iterate_runs().take_while(|run| run.start < range.end) {
            let hash = whole[run.start].to_short_hash();
            let positions = run.start..run.end.min(range.end);
            let is_overlapping = positions.end > range.start;
            if used_members.len() < DISTINCT_RUN_COUNT {
                let owner = self.find_unused_owner(hash, &used_members)?;
                used_members.push(owner);
                runs.extend(is_overlapping.then_some(Run { positions, owner }));
            } else if is_overlapping {
                runs.push(Run { positions, owner: self.find_owner(hash)? });
            }
        }
        Some(runs)
    }

    /// Returns the owner of each block's run, which holds the block unless the run has split before it.
    pub fn find_owners(&self, chain: &KeyChain) -> Option<Vec<usize>> {
        let start = chain.to_parts().1.start;
        let repeat_owner =
            |run: Run| iter::repeat_n(run.owner, run.positions.end - run.positions.start.max(start));
        Some(self.find_runs(chain)?.into_iter().flat_map(repeat_owner).collect())
    }

    /// Prefers a member outside `used_members`, so that a popular chain does not load one member twice.
    fn find_unused_owner(&self, hash: u64, used_members: &[usize]) -> Option<usize> {
        let owner = self.find_owner(hash)?;
        if !used_members.contains(&owner) {
            return Some(owner);
        }
        let is_alternative = |draw, index| draw >= MIN_ALTERNATIVE_DRAW && !used_members.contains(&index);
        self.find_best_member(hash, is_alternative).or(Some(owner))
    }

    /// Returns the member with the highest score among those whose draw and index are eligible.
    fn find_best_member(&self, hash: u64, is_eligible: impl Fn(u64, usize) -> bool) -> Option<usize> {
        let finalists = self.groups.iter().filter_map(|group| {
            let draws =
                group.members.iter().map(|&(name_hash, index)| (compute_draw(hash, name_hash), index));
            let eligible_draws = draws.filter(|&(draw, index)| is_eligible(draw, index));
            let (draw, index) = eligible_draws.max_by_key(|&(draw, _)| draw)?;
            Some((compute_score(draw, group.weight), index))
        });
        finalists.max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, index)| index)
    }
}
