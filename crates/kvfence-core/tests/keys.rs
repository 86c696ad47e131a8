//! Keys differ whenever the bytes that they name may differ.

mod common;

use std::collections::{BTreeMap, HashSet};

use common::create_builder;
use kvfence_core::identity::Identity;
use kvfence_core::keys::HashOrder;
use proptest::prelude::*;

#[test]
fn every_identity_field_and_boundary_changes_the_keys() {
    let build = |tenant, version, layout| Identity::builder(tenant, version, layout).block_tokens(2);
    let builders = [
        create_builder(),
        build("other", "v1", "fp8"),
        build("Acme", "v1", "fp8"),
        build("acme", "v2", "fp8"),
        build("acme", "v1", "bf16"),
        build("acmev", "1", "fp8"),
        build("v1", "acme", "fp8"),
        create_builder().block_tokens(1),
        create_builder().block_bytes(1),
        create_builder().extra("adapter", ""),
        create_builder().extra("adapter", "a"),
        create_builder().extra("adapter", "b"),
        create_builder().extra("adaptera", ""),
        create_builder().extra("salt", "a"),
        create_builder().extra("adapter", "a").extra("salt", ""),
        create_builder().extra("adapter", "").extra("salt", "a"),
    ];
    let mut keys = HashSet::new();
    for builder in builders {
        let identity = builder.build().unwrap();
        assert!(keys.insert(identity.derive_keys(&[1, 2]).unwrap().keys()[0]), "{identity:?}");
        let hashed = identity.derive_keys_from_hashes(&[[5; 32]], HashOrder::Unknown).unwrap();
        assert!(keys.insert(hashed.keys()[0]), "{identity:?}");
    }
}

#[test]
fn empty_fields_and_short_engine_hashes_are_refused() {
    for (tenant, version, layout) in [("", "v", "l"), ("t", "", "l"), ("t", "v", "")] {
        assert!(Identity::builder(tenant, version, layout).build().is_err());
    }
    let identity = create_builder().build().unwrap();
    assert!(identity.derive_keys_from_hashes(&[[5; 31]], HashOrder::Unknown).is_err());
}

proptest! {
    #[test]
    fn a_token_bit_changes_its_block_and_all_later_ones(mut tokens: [u32; 17], index in 0..17usize, bit in 0..32u32) {
        let identity = create_builder().build().unwrap();
        let original = identity.derive_keys(&tokens).unwrap();
        tokens[index] ^= 1u32 << bit;
        let changed = identity.derive_keys(&tokens).unwrap();
        prop_assert_eq!(original.len(), 8);
        for block in 0..8 {
            prop_assert_eq!(original.keys()[block] == changed.keys()[block], block < index / 2);
        }
    }

    #[test]
    fn an_attachment_bit_changes_its_block_and_all_later_ones(mut digest: [u8; 32], index in 0..4usize, bit in 0..256usize) {
        let identity = create_builder().build().unwrap();
        let derive_keys = |digest: [u8; 32]| {
            identity.derive_keys_with_attachments(&[0; 8], &BTreeMap::from([(index, digest.to_vec())])).unwrap()
        };
        let original = derive_keys(digest);
        digest[bit / 8] ^= 1 << (bit % 8);
        let changed = derive_keys(digest);
        for block in 0..4 {
            prop_assert_eq!(original.keys()[block] == changed.keys()[block], block < index);
        }
    }
}
