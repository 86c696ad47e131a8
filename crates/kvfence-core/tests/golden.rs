//! Freezes the values that different builds must agree on. A change needs a new protocol version.

mod common;

use std::collections::BTreeMap;
use std::time::Duration;

use common::{create_builder, create_chain, create_epoch, create_grant, create_ring};
use kvfence_core::checksum::Checksum;
use kvfence_core::credential::{Claims, Rights, Secrets, Side};
use kvfence_core::frame::encode_frame;
use kvfence_core::keys::HashOrder;
use kvfence_core::message::{
    Batch, Commit, CommitId, Purpose, Reply, Request, ReservationId, Response, StateOrigin,
};
use kvfence_core::placement::Placement;

fn format_frame(message: &impl serde::Serialize) -> String {
    let mut frame = Vec::new();
    encode_frame(&mut frame, 0x0102_0304_0506_0708, message, 0);
    hex::encode(frame)
}

#[test]
fn values_match_the_golden_vectors() {
    let identity = create_builder().extra("rank", "3").build().unwrap();
    let key = identity.derive_keys(&[1, 2, 3, u32::MAX]).unwrap().keys()[1];
    let attachments = BTreeMap::from([(0, vec![5; 32])]);
    let attached = identity.derive_keys_with_attachments(&[1, 2], &attachments).unwrap();
    let hashed = identity.derive_keys_from_hashes(&[[5; 32]], HashOrder::Unknown).unwrap();
    let checksum = Checksum::compute(&key, b"123456789");
    let format_runs = |weights: &[u32]| {
        let owners = Placement::new(&create_ring(weights)).find_owners(&create_chain(1, 300)).unwrap();
        let runs = owners.chunk_by(|left, right| left == right);
        runs.map(|run| format!("{}x{}", run[0], run.len())).collect::<Vec<_>>().join(" ")
    };
    let batch = Batch {
        epoch: create_epoch(1),
        namespace: identity.namespace().clone(),
        keys: vec![key],
        context_count: 0,
        timeout: Duration::from_millis(250),
    };
    let commit = Commit { id: CommitId(5), checksum, popularity: 300, remaining_age: Some(batch.timeout) };
    let (grant, wait) = (create_grant(1), Duration::from_millis(3));
    let format_reply = |reply| format_frame(&Response { ring_version: Default::default(), reply });
    let secrets: Secrets = "0123456789abcdef".parse().unwrap();
    let token = secrets.issue_token(Claims { tenants: Some(vec!["acme".into()]), rights: Rights::Read });
    let vectors = [
        ("identity", hex::encode(identity.digest())),
        ("token key", key.to_string()),
        ("attachment key", attached.keys()[0].to_string()),
        ("engine key", hashed.keys()[0].to_string()),
        ("checksum", format!("{:016x}", checksum.0)),
        ("equal placement", format_runs(&[1; 48])),
        ("weighted placement", format_runs(&[1, 2, 3, 4, 100, 100, 50])),
        ("probe", format_frame(&Request::Probe { batch: batch.clone(), purpose: Purpose::Lookup })),
        (
            "probed",
            format_reply(Reply::Probed {
                grant,
                wait,
                demand_bytes: 1 << 33,
                commits: vec![Some(commit), None],
            }),
        ),
        ("get", format_frame(&Request::Get { batch: batch.clone(), max_wait: wait, is_probed: true })),
        (
            "reserve",
            format_frame(&Request::Reserve { batch: batch.clone(), first_position: Some(1), store_id: 7 }),
        ),
        (
            "reserve unsplit",
            format_frame(&Request::ReserveUnsplit { batch, first_position: Some(1), store_id: 7 }),
        ),
        (
            "purge once",
            format_frame(&Request::PurgeOnce {
                tenant: "acme".into(),
                model_version: None,
                call_id: 7,
                ring_version: Default::default(),
            }),
        ),
        (
            "set write start",
            format_frame(&Request::SetWriteStart {
                reservation: ReservationId::MIN_WITH_WRITE_START,
                age: wait,
                state: Some(StateOrigin { age: wait, ring_versions: vec![(wait, Default::default())] }),
            }),
        ),
        ("get link rate", format_frame(&Request::GetLinkRate)),
        ("link rate", format_reply(Reply::LinkRate { bytes_per_second: Some(1 << 33) })),
        ("commit", format_frame(&Request::Commit { reservation: ReservationId(300), checksum })),
        ("block", format_reply(Reply::Block { index: 2, grant, key, commit })),
        ("ring", format_reply(Reply::Ring { ring: create_ring(&[1]).into(), grant: None })),
        ("credential", hex::encode(token.encode())),
        ("proof", hex::encode(token.create_proofs(Side::Client, &[[1; 32], [2; 32]])[0])),
    ];
    let actual: String = vectors.iter().map(|(name, value)| format!("{name}: {value}\n")).collect();
    assert!(actual == include_str!("golden_vectors.txt"), "the vectors changed to:\n{actual}");
}
