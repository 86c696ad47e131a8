//! The contract of the eviction policies, and the default policy's order.

use std::collections::HashSet;

use kvfence_core::eviction::{EvictionPolicy, LruPolicy, PutContext, UseKind, create_default_policy};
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
fn blocks_without_reuse_go_oldest_first() {
    let mut policy = create_default_policy();
    for id in 0..5000 {
        if id >= 100 {
            assert_eq!(policy.pop_victim(), Some(id - 100));
        }
        policy.insert(id, 4096, PutContext::default());
    }
}

proptest! {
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
                        policy.insert(id, size_bytes, PutContext { position, store_id, reserved_at: Some(policy.get_clock()).filter(|_| id % 2 == 0) });
                        resident_ids.insert(id);
                    }
                }
                prop_assert_eq!(policy.len(), resident_ids.len());
            }
            prop_assert_eq!(std::iter::from_fn(|| policy.pop_victim()).collect::<HashSet<_>>(), resident_ids);
        }
    }
}
