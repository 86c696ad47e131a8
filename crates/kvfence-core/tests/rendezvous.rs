//! The rendezvous order is consistent across slices, member orders and ring changes.

mod common;

use common::{create_chain, create_ring};
use kvfence_core::rendezvous::Ranking;
use proptest::prelude::*;

#[test]
fn an_empty_ring_has_no_owner() {
    assert_eq!(Ranking::new(&create_ring(&[])).find_owners(&create_chain(0, 3)), None);
}

#[test]
fn shares_follow_the_weights() {
    let weights = [1, 1, 2, 4];
    let ranking = Ranking::new(&create_ring(&weights));
    let mut counts = [0.0; 4];
    for seed in 0..8000 {
        for owner in ranking.find_owners(&create_chain(seed, 40)).unwrap() {
            counts[owner] += 1.0 / 40_000.0;
        }
    }
    for (count, weight) in counts.into_iter().zip(weights) {
        assert!((count / f64::from(weight) - 1.0).abs() < 0.1, "{counts:?}");
    }
}

#[test]
fn one_member_of_48_moves_little_more_than_its_own_keys() {
    let (larger, smaller) = (Ranking::new(&create_ring(&[1; 48])), Ranking::new(&create_ring(&[1; 47])));
    let (mut moved_count, mut owned_count) = (0, 0);
    for seed in 0..20_000 {
        let chain = create_chain(seed, 32 + seed % 97);
        for (old, new) in
            larger.find_owners(&chain).unwrap().into_iter().zip(smaller.find_owners(&chain).unwrap())
        {
            moved_count += u32::from(old != new);
            owned_count += u32::from(old == 47);
        }
    }
    assert!(f64::from(moved_count) <= 1.2 * f64::from(owned_count), "{moved_count} of {owned_count}");
}

proptest! {
    #[test]
    fn slices_and_shorter_chains_keep_their_owners(
        weights in prop::collection::vec(1..4u32, 1..60), seed: u32, start in 0..200usize, length in 0..200usize,
    ) {
        let ranking = Ranking::new(&create_ring(&weights));
        let (chain, end) = (create_chain(seed, 400), start + length);
        let owners = ranking.find_owners(&chain).unwrap();
        prop_assert_eq!(&ranking.find_owners(&chain.slice(start..end)).unwrap(), &owners[start..end]);
        prop_assert_eq!(&ranking.find_owners(&create_chain(seed, end as u32)).unwrap(), &owners[..end]);
    }

    #[test]
    fn owners_do_not_depend_on_member_order(weights in prop::collection::vec(1..4u32, 1..60), seed: u32) {
        let (mut ring, chain) = (create_ring(&weights), create_chain(seed, 128));
        let owners = Ranking::new(&ring).find_owners(&chain).unwrap();
        ring.members.reverse();
        let expected: Vec<usize> = owners.iter().map(|owner| weights.len() - 1 - owner).collect();
        prop_assert_eq!(Ranking::new(&ring).find_owners(&chain).unwrap(), expected);
    }
}
