//! Decodes arbitrary contents of the membership store.

#![no_main]

use kvfence_core::membership::records::{
    GENERATION_KEY, MEMBER_PREFIX, PURGES_KEY, QUARANTINE_KEY, Snapshot, VERSION_KEY,
};
use kvfence_core::membership::store::Entry;
use kvfence_core::placement::Placement;

const KEY_PREFIXES: [&str; 6] = [GENERATION_KEY, QUARANTINE_KEY, VERSION_KEY, PURGES_KEY, MEMBER_PREFIX, ""];

libfuzzer_sys::fuzz_target!(|input: Vec<(u8, &str, u64, &[u8])>| {
    let entries = input.into_iter().map(|(prefix_index, suffix, revision, value)| Entry {
        key: [KEY_PREFIXES[usize::from(prefix_index) % KEY_PREFIXES.len()], suffix].concat(),
        value: value.to_vec(),
        create_revision: revision,
        modify_revision: revision,
    });
    if let Ok(snapshot) = Snapshot::decode(&entries.collect::<Vec<_>>()) {
        let ring = snapshot.build_ring();
        assert!(ring.members.is_sorted_by(|left, right| left.name < right.name));
        assert_eq!(Placement::new(&ring).find_owner(1).is_some(), !ring.members.is_empty());
    }
});
