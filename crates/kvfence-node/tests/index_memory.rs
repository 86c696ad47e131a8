//! The memory outside the arena stays within the figure of `docs/configuration.md`. This file has one
//! test, because it measures the whole process.

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::message::{Batch, CommitOutcome, ReserveRequest};
use kvfence_core::ring::{Epoch, Generation, Member, MemberState, Ring};
use kvfence_core::time::Timestamp;
use kvfence_node::arena::{Arena, GRANULE_BYTES};
use kvfence_node::store::{BlockStore, Policies, StoreContext};

const MEMORY: ByteSize = ByteSize::mib(128);
const DOCUMENTED_BYTES_PER_BLOCK: u64 = 420;
const BLOCK_COUNT: usize = MEMORY.0 as usize / GRANULE_BYTES;

/// Returns the resident memory without the pages of files. Those hold the program's code, and their number varies.
fn read_data_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let read_kibibytes = |name: &str| -> u64 {
        let value = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        value.split_whitespace().next().unwrap().parse().unwrap()
    };
    (read_kibibytes("VmRSS:") - read_kibibytes("RssFile:")) << 10
}

#[test]
fn the_index_keeps_its_documented_size_after_many_evictions() {
    let epoch = Epoch { generation: Generation::default(), revision: 1, incarnation: 1 };
    let namespace = Namespace { tenant: "acme".into(), model_version: "v1".into(), block_bytes: 8 };
    // Both stores stay alive, so that the second cannot reuse the memory of the first.
    let _stores = [None, Some(MEMORY.0)].map(|quota| {
        let mut policies = Policies::default();
        policies.quotas.default = quota;
        let store = BlockStore::new(
            epoch,
            StoreContext::new(Arena::new(MEMORY).unwrap(), policies, 1),
            Arc::default(),
        );
        let member =
            Member { name: "a".into(), address: "a".into(), epoch, weight: 1, state: MemberState::Active };
        store.set_ring(Arc::new(Ring { members: vec![member], ..Ring::default() }));
        let initial_bytes = read_data_bytes();
        for store_id in 0..BLOCK_COUNT as u64 {
            let keys = (0..8).map(|_| BlockKey(rand::random())).collect();
            let batch =
                Batch { epoch, namespace: namespace.clone(), keys, context_count: 0, timeout: Duration::MAX };
            let placement = Placement::from_run_key(&batch.keys[0]);
            let request =
                ReserveRequest { batch, placement, first_position: Some(0), store_id, may_split: true };
            let run = store.reserve_run(&request, Timestamp::ZERO, || true).unwrap();
            for (key, result) in request.batch.keys.iter().zip(run.results) {
                let mut reservation = result.unwrap();
                reservation.write(&[1; 8]);
                let outcome = reservation.commit(Checksum::compute(key, &[1; 8]), Timestamp::ZERO);
                assert_eq!(outcome, CommitOutcome::Committed);
            }
        }
        assert_eq!(store.get_usage().block_count, BLOCK_COUNT);
        let bytes_per_block = (read_data_bytes() - initial_bytes) / BLOCK_COUNT as u64;
        println!("quota {quota:?}: {bytes_per_block} bytes for each block");
        assert!((200..=DOCUMENTED_BYTES_PER_BLOCK).contains(&bytes_per_block));
        store
    });
}
