//! Targets and candidates follow their definition, and a reader's candidates cover every writer's targets.

mod common;

use common::{create_chain, create_ring};
use kvfence_core::keys::BlockKey;
use kvfence_core::location::{Placement, list_block_candidates, list_candidates, list_targets};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::MemberState::{Active, Standby, Transit};
use kvfence_core::ring::{MemberState, Ring};
use proptest::prelude::*;

fn generate_ring() -> impl Strategy<Value = Ring> {
    let state = prop::sample::select(vec![Standby, Transit, Active, Active]);
    prop::collection::vec((1..4u32, state), 0..20).prop_map(|members| {
        let mut ring = create_ring(&Vec::from_iter(members.iter().map(|&(weight, _)| weight)));
        ring.members.iter_mut().zip(members).for_each(|(member, (_, state))| member.state = state);
        ring
    })
}

/// Returns the members through the `count`th one in `counted_states`, from the complete order.
fn rank_prefix(ring: &Ring, key: &BlockKey, mut count: usize, counted_states: &[MemberState]) -> Vec<usize> {
    let is_needed = |&index: &usize| {
        let is_needed = count > 0;
        count -= usize::from(is_needed && counted_states.contains(&ring.members[index].state));
        is_needed
    };
    Ranking::new(ring).rank_members(key.to_short_hash()).take_while(is_needed).collect()
}

fn concatenate_distinct(mut first: Vec<usize>, mut second: Vec<usize>) -> Vec<usize> {
    second.retain(|index| !first.contains(index));
    first.append(&mut second);
    first
}

proptest! {
    #[test]
    fn lists_equal_their_definition(ring in generate_ring(), run_key: [u8; 32], anchor_key: [u8; 32]) {
        let (run_key, anchor_key, ranking) = (BlockKey(run_key), BlockKey(anchor_key), Ranking::new(&ring));
        let list_expected = |states: &[MemberState]| {
            concatenate_distinct(rank_prefix(&ring, &anchor_key, 1, states), rank_prefix(&ring, &run_key, 2, states))
        };
        let mut targets = list_expected(&[Transit, Active]);
        targets.retain(|&index| ring.members[index].state != Standby);
        prop_assert_eq!(list_targets(&ranking, Placement::new(&run_key, &anchor_key)), targets);
        prop_assert_eq!(list_candidates(&ranking, Placement::new(&run_key, &anchor_key)), list_expected(&[Active]));
    }

    #[test]
    fn reader_asks_every_member_that_may_hold_the_block(ring in generate_ring(), seed: u32, length in 1..9u32) {
        let (chain, ranking) = (create_chain(seed, length), Ranking::new(&ring));
        let asked = list_block_candidates(&ranking, chain.keys());
        for anchor_key in chain.keys() {
            let placement = Placement::new(&chain.keys()[0], anchor_key);
            let candidates = list_candidates(&ranking, placement);
            prop_assert!(list_targets(&ranking, placement).iter().all(|index| candidates.contains(index)));
            prop_assert!(candidates.iter().all(|index| asked.contains(index)));
        }
        prop_assert!(asked.starts_with(&list_block_candidates(&ranking, &chain.keys()[..length as usize - 1])));
    }

    #[test]
    fn only_a_member_that_becomes_active_ends_a_candidacy(
        mut ring in generate_ring(), run_key: [u8; 32], anchor_key: [u8; 32], index: prop::sample::Index,
        state in prop::sample::select(vec![Standby, Transit]),
    ) {
        prop_assume!(!ring.members.is_empty());
        let placement = Placement::new(&BlockKey(run_key), &BlockKey(anchor_key));
        let before = list_candidates(&Ranking::new(&ring), placement);
        index.get_mut(&mut ring.members).state = state;
        let after = list_candidates(&Ranking::new(&ring), placement);
        prop_assert!(before.iter().all(|index| after.contains(index)));
    }
}
