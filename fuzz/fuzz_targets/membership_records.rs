//! Decodes arbitrary contents of the membership store.

#![no_main]

use kvfence_core::membership::read_rings;
use kvfence_core::membership::records::{KEY_PREFIX, build_new_cluster_transaction};
use kvfence_core::membership::store::{MemoryStore, Selector, Transaction, Write};
use kvfence_core::ring::Generation;

const KINDS: [&str; 10] = [
    "ring/settings",
    "ring/members/",
    "ring/lost/",
    "ring/removed/00000000000000",
    "heartbeats/00000000000000",
    "purges/",
    "purge-counts/00000000000000",
    "unreachable/",
    "progress",
    "",
];

libfuzzer_sys::fuzz_target!(|input: Vec<(u8, &str, &[u8])>| {
    let (mut store, generation) = (MemoryStore::default(), Generation::default());
    store.execute(&build_new_cluster_transaction(generation));
    for (kind_index, suffix, value) in input {
        let kind = KINDS[usize::from(kind_index) % KINDS.len()];
        let writes = vec![Write::Put(format!("{KEY_PREFIX}{generation}/{kind}{suffix}"), value.to_vec())];
        store.execute(&Transaction { writes, ..Transaction::default() });
    }
    for ring in read_rings(store.select_entries(&Selector::Prefix(KEY_PREFIX.into()))).unwrap_or_default() {
        assert!(ring.members.is_sorted_by(|left, right| left.name < right.name));
        assert!(ring.members.iter().all(|member| member.weight > 0));
    }
});
