//! The stand-in state against the vectors of its NumPy reference definition.

use std::collections::BTreeMap;

use kvfence_standin::{BlockSeed, StandinIdentity, generate_tokens};
use sha2::{Digest, Sha256};

#[test]
fn tokens_seeds_and_blocks_match_the_reference_vectors() {
    let tokens = generate_tokens(901, 600);
    assert_eq!(tokens[..4], [105_403, 78_953, 111_367, 1127]);
    let seeds = StandinIdentity::new("acme", "m-2027-01", "fp8-tp1").derive_seeds(&tokens, 256);
    let describe_block =
        |seed: &BlockSeed| [hex::encode(seed.0), hex::encode(Sha256::digest(seed.generate_block(2 << 20)))];
    assert_eq!(
        seeds.iter().flat_map(describe_block).collect::<Vec<_>>(),
        [
            "fd988d5913a973b643ed43ca33a7278621a47f3de6228dc569c32fa223cf9370",
            "51b5d98dea949d8eb5ab8fc0cc10f5caae1aef55885d20ae268b8ec6252bfa39",
            "481e6d19f5c3b570e3751f4ae78310d1fb69b8115f24950a830cdae8cc85c566",
            "0427408dc32b076b2d996169cfa8866ebecb55ea1d6674014f0fe16eca5184b9",
        ]
    );
}

#[test]
fn extras_attachments_and_odd_sizes_match_the_reference_vector() {
    let extras = [("salt", "s"), ("rank", "1")].map(|(name, value)| (name.into(), value.into())).into();
    let identity = StandinIdentity { extras, ..StandinIdentity::default() };
    let attachments = BTreeMap::from([(1, b"image".to_vec())]);
    let seeds = identity.derive_seeds_with_attachments(&generate_tokens(7, 48), 16, &attachments);
    assert_eq!(
        hex::encode(Sha256::digest(seeds[2].generate_block(1003))),
        "b9917d65850da45bf33d14df67edef0667d375ad79c0e06ba0122e6876486936"
    );
}

#[test]
fn comparison_detects_a_flipped_bit_at_every_offset() {
    let seed = BlockSeed([7; 32]);
    let mut block = seed.generate_block(1003);
    assert!(seed.matches_block(&block));
    for offset in 0..block.len() {
        assert_eq!(block[offset], seed.get_byte(offset));
        block[offset] ^= 1 << (offset % 8);
        assert!(!seed.matches_block(&block), "offset {offset}");
        block[offset] ^= 1 << (offset % 8);
    }
}
