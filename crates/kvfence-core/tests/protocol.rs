//! Checksums, frames, credentials and hit acceptance refuse every changed input.

mod common;

use std::time::Duration;

use common::{create_builder, create_epoch, create_grant, create_ring};
use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock, Violation, accept_hit};
use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::credential::{Claims, Rights, Secrets, Side, Token};
use kvfence_core::frame::{FrameError, HEADER_BYTES, Header, PROTOCOL_VERSION, encode_frame, seal_header};
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::message::{Batch, Commit, CommitId, Request, ReserveRequest};
use kvfence_core::time::Timestamp;
use proptest::prelude::*;

fn decode_frame(frame: &[u8], limit: usize) -> Result<(u64, usize, Request), FrameError> {
    let header = Header::decode(frame.first_chunk().unwrap(), limit)?;
    Ok((header.request_id, header.payload_bytes, header.decode_message(&frame[HEADER_BYTES..])?))
}

proptest! {
    #[test]
    fn a_checksum_ignores_splits_and_detects_a_bit_flip(
        key: [u8; 32], bytes in prop::collection::vec(any::<u8>(), 1..3000), piece_bytes in 1..700usize, bit: usize,
    ) {
        let expected = Checksum::compute(&BlockKey(key), &bytes);
        let mut hasher = BlockHasher::new(&BlockKey(key));
        bytes.chunks(piece_bytes).for_each(|piece| hasher.update(piece));
        prop_assert_eq!(hasher.finish(), expected);
        let mut input = [&key[..], &bytes].concat();
        let index = bit / 8 % input.len();
        input[index] ^= 1 << (bit % 8);
        let (key, bytes) = input.split_first_chunk().unwrap();
        prop_assert_ne!(Checksum::compute(&BlockKey(*key), bytes), expected);
    }

    #[test]
    fn a_frame_round_trips_and_every_bit_flip_is_refused(
        request_id: u64, payload_bytes in 0..1usize << 26, keys: [[u8; 32]; 2], first_position: Option<u32>, timeout: u64,
    ) {
        let placement = Placement::new(&BlockKey(keys[0]), &BlockKey(keys[1]));
        let request = Request::Reserve(ReserveRequest { placement, first_position, store_id: timeout, may_split: true, batch: Batch {
            epoch: create_epoch(request_id),
            namespace: create_builder().build().unwrap().namespace().clone(),
            keys: keys.map(BlockKey).into(),
            context_count: 1,
            timeout: Duration::from_nanos(timeout),
        }});
        let mut frame = Vec::new();
        encode_frame(&mut frame, request_id, &request, payload_bytes);
        prop_assert_eq!(decode_frame(&frame, 1024), Ok((request_id, payload_bytes, request)));
        for bit in 0..frame.len() * 8 {
            frame[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(decode_frame(&frame, 1024).is_err(), "bit {}", bit);
            frame[bit / 8] ^= 1 << (bit % 8);
        }
    }
}

#[test]
fn oversized_frames_and_other_versions_have_named_errors() {
    let mut frame = Vec::new();
    encode_frame(&mut frame, 1, &Request::GetRing, 0);
    assert!(matches!(decode_frame(&frame, 0), Err(FrameError::Oversized { .. })));
    seal_header(&mut frame, PROTOCOL_VERSION + 1);
    assert_eq!(decode_frame(&frame, 9), Err(FrameError::VersionMismatch(PROTOCOL_VERSION + 1)));
}

#[test]
fn a_proof_is_bound_to_secret_claims_side_and_nonces() {
    let claims = Claims { tenants: Some(vec!["acme".into()]), rights: Rights::Read };
    assert!(claims.permits("acme", Rights::Read));
    assert!(!claims.permits("acme", Rights::ReadWrite) && !claims.permits("other", Rights::Read));
    let secrets: Secrets = "0123456789abcdef".parse().unwrap();
    let token: Token = secrets.issue_token(claims.clone()).encode().parse().unwrap();
    let nonces = [[1; 32], [2; 32]];
    let proofs = token.create_proofs(Side::Client, &nonces);
    let verify_proofs = |text: &str, claims: &Claims, side, nonces| {
        text.parse::<Secrets>().unwrap().derive_token(claims.clone()).verify_proofs(side, &nonces, &proofs)
    };
    assert!(verify_proofs("fedcba9876543210\r\n0123456789abcdef\r\n", &claims, Side::Client, nonces));
    assert!(!verify_proofs("fedcba9876543210", &claims, Side::Client, nonces));
    assert!(!verify_proofs("0123456789abcdef", &Claims::UNRESTRICTED, Side::Client, nonces));
    assert!(!verify_proofs("0123456789abcdef", &claims, Side::Server, nonces));
    assert!(!verify_proofs("0123456789abcdef", &claims, Side::Client, [[1; 32], [3; 32]]));
}

#[test]
fn each_condition_of_a_hit_is_checked() {
    let (key, other_key) = (BlockKey([1; 32]), BlockKey([2; 32]));
    let get_time = |milliseconds| Timestamp::from_origin(Duration::from_millis(milliseconds));
    let valid =
        LeaseEvidence { expected_epoch: create_epoch(0), sent_at: get_time(0), grant: create_grant(0) };
    let (checksum, remaining_age) = (Checksum::compute(&key, b"data"), Some(Duration::from_millis(1200)));
    let commit = Commit { id: CommitId(1), checksum, popularity: 0, remaining_age };
    let check_hit = |echoed_key, bytes: &[u8], evidence: LeaseEvidence, milliseconds| {
        let mut hasher = BlockHasher::new(&key);
        hasher.update(bytes);
        let block = ReceivedBlock { echoed_key, commit, hasher };
        accept_hit(&block, 4, &evidence, &create_ring(&[1, 1]), get_time(milliseconds))
    };
    assert_eq!(check_hit(key, b"data", valid, 999), Ok(()));
    assert_eq!(check_hit(key, b"data", valid, 1000), Err(Violation::LeaseExpired));
    assert_eq!(check_hit(other_key, b"data", valid, 0), Err(Violation::KeyMismatch));
    assert_eq!(check_hit(key, b"dat", valid, 0), Err(Violation::LengthMismatch));
    assert_eq!(check_hit(key, b"date", valid, 0), Err(Violation::ChecksumMismatch));
    let other_epoch = LeaseEvidence { grant: create_grant(1), ..valid };
    assert_eq!(check_hit(key, b"data", other_epoch, 0), Err(Violation::EpochMismatch));
    let removed = LeaseEvidence { expected_epoch: create_epoch(2), grant: create_grant(2), ..valid };
    assert_eq!(check_hit(key, b"data", removed, 0), Err(Violation::EpochRemoved));
    let mut long_lease = valid;
    long_lease.grant.remaining *= 2;
    assert_eq!(check_hit(key, b"data", long_lease, 1199), Ok(()));
    assert_eq!(check_hit(key, b"data", long_lease, 1200), Err(Violation::MaxAgeReached));
}
