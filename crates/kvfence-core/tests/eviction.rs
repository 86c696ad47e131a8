//! The contract of the eviction policies, and the default policy's order.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use kvfence_core::eviction::{
    EvictionPolicy, HitDensityPolicy, LruPolicy, PutContext, UseKind, VersionId, create_default_policy,
};
use kvfence_core::time::Timestamp;
use proptest::prelude::*;

/// Inserts the block at `position` of the chain whose ids start at `first_id`.
fn insert_chain_block(policy: &mut dyn EvictionPolicy, first_id: u64, position: u32) {
    let id = first_id + u64::from(position);
    policy.insert(id, 2 << 20, PutContext { position, store_id: Some(first_id), ..PutContext::default() });
}

#[test]
fn a_chain_loses_its_deepest_blocks_first() {
    let mut policy = create_default_policy();
    (0..128).for_each(|position| insert_chain_block(&mut *policy, 0, position));
    for position in 0..32 {
        assert_eq!(policy.pop_victim(), Some(127 - u64::from(position)));
        insert_chain_block(&mut *policy, 1000, position);
    }
}

#[test]
fn another_victim_is_found_behind_spared_blocks_of_the_same_class() {
    let mut policy = HitDensityPolicy::default();
    (0..8).for_each(|id| policy.insert(id, 2 << 20, PutContext::default()));
    assert_eq!(policy.select_other_victim(None, |id| id < 2), Some(2));
    assert_eq!(policy.select_other_victim(None, |_| true), None);
}

#[test]
fn blocks_without_reuse_go_oldest_first() {
    let mut policy = create_default_policy();
    for id in 0..5000 {
        if id >= 100 {
            assert_eq!(policy.pop_victim(), Some(id - 100));
        }
        policy.insert(id, 4096, PutContext::default());
    }
}

/// Requests 100 chains of 16 blocks in turn, from a cache of 2,000 blocks. Returns the prefix blocks.
fn run_pass(policy: &mut dyn EvictionPolicy, resident_ids: &mut HashSet<u64>, version: VersionId) -> usize {
    request_chains(policy, resident_ids, version, 0..100)
}

fn request_chains(
    policy: &mut dyn EvictionPolicy,
    resident_ids: &mut HashSet<u64>,
    version: VersionId,
    indexes: Range<u64>,
) -> usize {
    let mut prefix_blocks = 0;
    for first_id in indexes.map(|index| version.tenant << 40 | version.model_version << 20 | index << 4) {
        prefix_blocks += (first_id..first_id + 16).take_while(|id| resident_ids.contains(id)).count();
        for (position, id) in (0..16).zip(first_id..) {
            policy.record_use(id, UseKind::Read);
            if resident_ids.insert(id) && policy.len() == 2000 {
                resident_ids.remove(&policy.pop_victim().unwrap());
            }
            policy.insert(
                id,
                4096,
                PutContext { version, position, store_id: Some(first_id), reserved_at: None },
            );
        }
    }
    prefix_blocks
}

#[test]
fn a_replaced_model_version_keeps_no_block_of_its_successor_out() {
    let (mut policy, mut resident_ids) = (create_default_policy(), HashSet::new());
    for (model_version, pass_count) in [(1, 10), (2, 50), (3, 2)] {
        let version = VersionId { tenant: 1, model_version };
        let hit_counts: Vec<_> =
            (0..pass_count).map(|_| run_pass(&mut *policy, &mut resident_ids, version)).collect();
        assert!(hit_counts[1..].iter().all(|&count| count == 1600), "{version:?}: {hit_counts:?}");
    }
}

/// Version 1 has a pass each minute, beside `new_chain_count` new chains of version 2. Then `burst_version` has one pass,
/// which leaves no room for both. Returns the prefix blocks of the next passes, which are those of `surviving_version`.
fn run_passes_after_burst(new_chain_count: u64, burst_version: u64, surviving_version: u64) -> [usize; 6] {
    let (mut policy, mut resident_ids) = (HitDensityPolicy::default(), HashSet::new());
    let mut request_at = |seconds, model_version, indexes| {
        policy.advance_timestamp(Timestamp::ZERO + Duration::from_secs(seconds));
        request_chains(&mut policy, &mut resident_ids, VersionId { tenant: 1, model_version }, indexes)
    };
    for minute in 1..=20 {
        request_at(minute * 60, 1, 0..100);
        request_at(minute * 60 + 1, 2, minute * 100..minute * 100 + new_chain_count);
    }
    request_at(1202, burst_version, 0..100);
    let interval_seconds = if surviving_version == 1 { 60 } else { 3 };
    [1, 2, 3, 4, 5, 6].map(|index| request_at(1200 + index * interval_seconds, surviving_version, 0..100))
}

#[test]
fn version_that_stays_in_use_after_a_burst_of_another_recovers_within_two_passes() {
    for new_chain_count in [0, 1, 10, 100] {
        for (burst_version, surviving_version) in [(2, 1), (2, 2), (3, 1), (3, 3)] {
            let hit_counts = run_passes_after_burst(new_chain_count, burst_version, surviving_version);
            let case = format!("{new_chain_count} chains, versions {burst_version} and {surviving_version}");
            assert!(hit_counts[1] >= 1200 && hit_counts[2..] == [1600; 4], "{case}: {hit_counts:?}");
        }
    }
}

#[test]
fn only_a_version_of_the_same_tenant_displaces_the_popular_blocks_of_an_idle_one() {
    let version = VersionId { tenant: 1, model_version: 1 };
    let scanners = [VersionId { tenant: 2, model_version: 2 }, VersionId { model_version: 2, ..version }];
    let hit_counts = scanners.map(|scanner| {
        let (mut policy, mut resident_ids) = (create_default_policy(), HashSet::new());
        let versions = [version, version, version, version, version, scanner, version];
        versions.map(|version| run_pass(&mut *policy, &mut resident_ids, version))[6]
    });
    assert!(hit_counts[0] > hit_counts[1] + 200, "{hit_counts:?}");
}

/// Returns the rounds that miss a block of `rare_version`, which each round requests once.
fn list_missed_rounds(rare_version: u64) -> Vec<u64> {
    const CAPACITY_BLOCKS: usize = 2000;
    let (mut policy, mut resident_ids) = (create_default_policy(), HashSet::new());
    let mut request_block = |model_version, id| {
        policy.record_use(id, UseKind::Read);
        let is_miss = resident_ids.insert(id);
        if is_miss && policy.len() == CAPACITY_BLOCKS {
            resident_ids.remove(&policy.pop_victim().unwrap());
        }
        let version = VersionId { tenant: 1, model_version };
        policy.insert(id, 4096, PutContext { version, ..PutContext::default() });
        is_miss
    };
    // The first version alternates between a recurring and a unique block. Each round is a fifth of a turnover.
    let missed_rounds = (0..100u64).filter(|round| {
        for number in round * 400..(round + 1) * 400 {
            request_block(1, 1 + number % 1700);
            request_block(1, 1 << 32 | number);
        }
        request_block(rare_version, 0)
    });
    missed_rounds.collect()
}

#[test]
fn a_second_model_version_keeps_its_blocks_after_its_first_idle_period() {
    let [control, second] = [1, 2].map(list_missed_rounds);
    assert!(control.len() < 20 && second.len() <= control.len() + 1, "{second:?} against {control:?}");
}

#[test]
fn a_chain_that_is_stored_again_is_as_recent_as_a_new_one() {
    let mut policy = create_default_policy();
    let mut put_chain = |first_id| {
        let put_block = |position| {
            let victim = (policy.len() == 256).then(|| policy.pop_victim().unwrap());
            insert_chain_block(&mut *policy, first_id, position);
            victim
        };
        (0..8).filter_map(put_block).collect::<Vec<_>>()
    };
    let victims: Vec<_> = (0..64).flat_map(|index| put_chain(index * 8)).collect();
    assert!((0..8).all(|id| victims.contains(&id)));
    let victims = [0, 1000, 2000].map(put_chain).concat();
    assert!(victims.iter().all(|&id| id >= 8), "{victims:?}");
}

/// Inserts a chain whose ids start at `first_id`, within a quota of `max_block_count`.
fn put_chain_with_quota(
    policy: &mut HitDensityPolicy,
    (tenant, block_count, max_block_count): (u64, &mut usize, usize),
    first_id: u64,
    length: u32,
) {
    let version = VersionId { tenant, model_version: 0 };
    for (position, id) in (0..length).zip(first_id..) {
        if *block_count == max_block_count {
            let victim = policy.select_tenant_victim(tenant, None).unwrap();
            assert!(policy.remove(victim) && victim >> 40 == tenant, "tenant {tenant} evicted {victim:#x}");
        } else {
            *block_count += 1;
        }
        policy.insert(
            id,
            4096,
            PutContext { version, position, store_id: Some(first_id), reserved_at: None },
        );
    }
}

#[test]
fn a_tenant_at_its_quota_keeps_its_popular_chain_and_its_newest_one_beside_other_writers() {
    // More tenants than can have a model of their own.
    let (mut policy, mut block_counts) = (HitDensityPolicy::default(), [0; 300]);
    for round in 0..20 {
        for (tenant, block_count) in (0..).zip(&mut block_counts) {
            let (popular_id, new_id) = (tenant << 40, tenant << 40 | round << 8);
            put_chain_with_quota(&mut policy, (tenant, block_count, 64), new_id, 16);
            for id in (popular_id..popular_id + 16).chain(new_id..new_id + 16) {
                assert!(policy.get_value(id).is_some(), "round {round} evicted {id:#x}");
            }
            if round < 12 {
                (popular_id..popular_id + 16).for_each(|id| policy.record_use(id, UseKind::Read));
            }
        }
    }
}

proptest! {
    #[test]
    fn tenants_lose_only_their_own_blocks(
        operations in prop::collection::vec((0..6u8, 0..60u64, 0..200u32, 0..4u64), 0..600),
    ) {
        let (mut policy, mut resident_ids) = (HitDensityPolicy::default(), Vec::new());
        for (operation, id, position, store_id) in operations {
            let version = VersionId { tenant: id % 3, model_version: id % 2 };
            match operation {
                0 => {
                    let victim = policy.select_tenant_victim(version.tenant, None);
                    let has_blocks = resident_ids.iter().any(|id| id % 3 == version.tenant);
                    prop_assert_eq!(victim.map(|id| id % 3), has_blocks.then_some(version.tenant));
                    prop_assert_eq!(victim.and_then(|id| policy.remove_block(id)), victim.map(|id| !id));
                    resident_ids.retain(|&id| Some(id) != victim);
                }
                1 | 2 => policy.use_block(id, UseKind::Read),
                _ => {
                    let context = PutContext { version, position, store_id: Some(store_id), reserved_at: None };
                    policy.insert_block(id, !id, 4096, context);
                    resident_ids.extend(Some(id).filter(|id| !resident_ids.contains(id)));
                }
            }
        }
    }

    #[test]
    fn exactly_the_resident_blocks_are_evicted(
        operations in prop::collection::vec((0..8u8, 0..60u64, 1..1u64 << 26, 0..200u32, prop::option::of(0..60u64)), 0..600),
    ) {
        for mut policy in [create_default_policy(), Box::new(LruPolicy::default()) as Box<dyn EvictionPolicy>] {
            let mut resident_ids = HashSet::new();
            for &(operation, id, size_bytes, position, store_id) in &operations {
                match operation {
                    0 => prop_assert_eq!(policy.remove(id), resident_ids.remove(&id)),
                    1 => prop_assert!(policy.pop_victim().map_or(resident_ids.is_empty(), |id| resident_ids.remove(&id))),
                    2 => policy.record_use(id, UseKind::Read),
                    3 => policy.record_use(id, UseKind::DuplicatePut),
                    _ => {
                        policy.insert(id, size_bytes, PutContext { version: VersionId { tenant: id % 2, model_version: id % 7 }, position, store_id, reserved_at: Some(policy.get_clock()).filter(|_| id % 2 == 0) });
                        resident_ids.insert(id);
                    }
                }
                prop_assert_eq!(policy.len(), resident_ids.len());
            }
            prop_assert_eq!(std::iter::from_fn(|| policy.pop_victim()).collect::<HashSet<_>>(), resident_ids);
        }
    }
}
