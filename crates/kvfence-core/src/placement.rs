//! Maps blocks to members by weighted rendezvous hashing of runs of consecutive blocks.

use serde::{Deserialize, Serialize};

use crate::keys::KeyChain;
use crate::ring::Ring;

/// How a chain is split into runs. All blocks of a run are placed by the run's first key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunLayout {
    /// The number of blocks in a run.
    pub run_length: u32,
}

impl Default for RunLayout {
    fn default() -> Self {
        Self { run_length: 8 }
    }
}

impl RunLayout {
    /// Returns the chain position of the first block of the run that contains `position`.
    pub fn get_run_start(&self, position: usize) -> usize {
        position - position % self.run_length.max(1) as usize
    }
}

/// The placement function of one ring.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    /// The name hash and the weight of each member.
    members: Vec<(u64, f64)>,
    run_layout: RunLayout,
}

impl Placement {
    /// Prepares the placement function of `ring`.
    pub fn new(ring: &Ring) -> Self {
        let members = ring.members.iter().map(|member| {
            let name_hash = blake3::derive_key("kvfence v1 member name", member.name.as_bytes());
            (crate::keys::BlockKey(name_hash).to_short_hash(), f64::from(member.weight))
        });
        Self { members: members.collect(), run_layout: ring.run_layout }
    }

    /// Returns the index in `Ring::members` of the owner of `hash`, or `None` for an empty ring.
    pub fn find_owner(&self, hash: u64) -> Option<usize> {
        let scores = self.members.iter().map(|&(name_hash, weight)| {
            let mut mixed = hash ^ name_hash;
            mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
            let uniform = (((mixed ^ (mixed >> 31)) >> 11) as f64 + 0.5) / (1u64 << 53) as f64;
            weight / -uniform.ln()
        });
        scores.enumerate().max_by(|left, right| left.1.total_cmp(&right.1)).map(|(index, _)| index)
    }

    /// Returns the owner's index for each block of `chain`, or `None` for an empty ring.
    pub fn find_owners(&self, chain: &KeyChain) -> Option<Vec<usize>> {
        let (whole, range, _) = chain.to_parts();
        let mut last_run = None;
        let owners = (0..chain.len()).map(|index| {
            let position = chain.get_position(index);
            let run_start =
                position.map_or(range.start + index, |position| self.run_layout.get_run_start(position));
            let owner = match last_run {
                Some((start, owner)) if start == run_start => owner,
                _ => self.find_owner(whole[run_start].to_short_hash())?,
            };
            last_run = Some((run_start, owner));
            Some(owner)
        });
        owners.collect()
    }
}
