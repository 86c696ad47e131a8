//! Decodes arbitrary bytes as a header, and as each kind of message under a valid checksum.

#![no_main]

use std::fmt::Debug;

use crc_fast::CrcAlgorithm;
use kvfence_core::frame::{HEADER_BYTES, Header, PROTOCOL_VERSION, encode_frame, seal_header};
use kvfence_core::identity::Identity;
use kvfence_core::limits::{MAX_BLOCK_BYTES, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
use kvfence_core::membership::store::{MemoryStore, Transaction, TransactionResult};
use kvfence_core::message::{Reply, Request, ReserveRequest, Response};
use kvfence_core::rendezvous::Ranking;
use kvfence_net::Handshake;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Decodes `bytes`, and checks that an accepted message survives a round trip.
fn decode_message<M: DeserializeOwned + Serialize + PartialEq + Debug>(
    header: &Header,
    bytes: &[u8],
) -> Option<M> {
    let message: M = header.decode_message(bytes).ok()?;
    let mut frame = Vec::new();
    encode_frame(&mut frame, 1, &message, 0);
    let header = Header::decode(frame.first_chunk()?, MAX_RESPONSE_BYTES).expect("the header is valid");
    assert_eq!(header.decode_message::<M>(&frame[HEADER_BYTES..]).as_ref(), Ok(&message));
    Some(message)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(mut header) = bytes.first_chunk::<HEADER_BYTES>().copied() {
        seal_header(&mut header, PROTOCOL_VERSION);
        if let Ok(header) = Header::decode(&header, MAX_REQUEST_BYTES) {
            assert!(header.message_bytes <= MAX_REQUEST_BYTES && header.payload_bytes <= MAX_BLOCK_BYTES);
        }
    }
    let mut frame = Vec::new();
    encode_frame(&mut frame, 1, &(), 0);
    let checksum = crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32;
    frame[24..28].copy_from_slice(&checksum.to_le_bytes());
    seal_header(&mut frame, PROTOCOL_VERSION);
    let header = Header::decode(frame.first_chunk().unwrap(), MAX_RESPONSE_BYTES).unwrap();

    decode_message::<Handshake>(&header, bytes);
    decode_message::<TransactionResult>(&header, bytes);
    if let Some(transaction) = decode_message::<Transaction>(&header, bytes) {
        MemoryStore::default().execute(&transaction);
    }
    if let Some(
        Request::Get { batch, .. }
        | Request::Probe { batch, .. }
        | Request::Reserve(ReserveRequest { batch, .. })
        | Request::GetAges(batch),
    ) = decode_message(&header, bytes)
    {
        _ = batch.namespace.validate();
    }
    if let Some(Response { reply: Reply::Ring { ring, .. }, .. }) = decode_message(&header, bytes) {
        let identity = Identity::builder("a", "b", "c").block_tokens(1).build().unwrap();
        let owners = Ranking::new(&ring).find_owners(&identity.derive_keys(&[0; 40]).unwrap());
        assert_eq!(owners.is_some(), !ring.members.is_empty());
    }
});
