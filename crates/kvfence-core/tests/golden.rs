//! Freezes the values that different builds must agree on. A change needs a new protocol version.

mod common;

use std::collections::BTreeMap;
use std::time::Duration;

use common::{create_builder, create_chain, create_epoch, create_grant, create_ring};
use kvfence_core::checksum::Checksum;
use kvfence_core::credential::{Claims, Rights, Secrets, Side};
use kvfence_core::frame::encode_frame;
use kvfence_core::keys::{BlockKey, HashOrder};
use kvfence_core::location::{Placement, list_block_candidates, list_candidates, list_targets};
use kvfence_core::message::redirects::{Redirect, Redirection};
use kvfence_core::message::{
    Admission, Batch, Commit, CommitId, Purpose, Reply, Request, ReservationId, ReserveOutcome,
    ReserveRequest, Response,
};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::MemberState;
use kvfence_core::write_admission::{Completion, LastPurge};

fn format_frame(message: &impl serde::Serialize) -> String {
    let mut frame = Vec::new();
    encode_frame(&mut frame, 0x0102_0304_0506_0708, message, 0);
    hex::encode(frame)
}

/// Formats `list_members` for the first 4 runs of a chain, on 12 members that repeat the weights 1, 2 and the states
/// standby, transit, active. It gets the keys of one run.
fn format_locations(list_members: impl Fn(&Ranking, &[BlockKey]) -> Vec<usize>) -> String {
    let mut ring = create_ring(&[1, 2].repeat(6));
    let states = [MemberState::Standby, MemberState::Transit, MemberState::Active].repeat(4);
    ring.members.iter_mut().zip(states).for_each(|(member, state)| member.state = state);
    let (ranking, chain) = (Ranking::new(&ring), create_chain(1, 32));
    format!("{:?}", Vec::from_iter(chain.keys().chunks(8).map(|keys| list_members(&ranking, keys))))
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
        let owners = Ranking::new(&create_ring(weights)).find_owners(&create_chain(1, 300)).unwrap();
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
        (
            "targets",
            format_locations(|ranking, keys| list_targets(ranking, Placement::new(&keys[0], &keys[2]))),
        ),
        (
            "candidates",
            format_locations(|ranking, keys| list_candidates(ranking, Placement::new(&keys[0], &keys[2]))),
        ),
        ("block candidates", format_locations(|ranking, keys| list_block_candidates(ranking, &keys[..3]))),
        ("probe", format_frame(&Request::Probe { batch: batch.clone(), purpose: Purpose::Lookup })),
        (
            "probed",
            format_reply(Reply::Probed {
                grant,
                wait,
                demand_bytes: 1 << 33,
                commits: vec![Some(commit), None],
                disk: Default::default(),
            }),
        ),
        (
            "get",
            format_frame(&Request::Get {
                batch: batch.clone(),
                max_wait: wait,
                is_probed: true,
                redirection: Redirection::Allowed { max_backlog_bytes: 1 << 20 },
            }),
        ),
        (
            "admitted",
            format_reply(Reply::Admitted {
                wait,
                admissions: vec![
                    Admission::Queued,
                    Admission::Redirected(Redirect { incarnation: 9, backlog_bytes: 1 << 21, commit }),
                ],
            }),
        ),
        ("get ages", format_frame(&Request::GetAges(batch.clone()))),
        ("ages", format_reply(Reply::Ages(vec![Some(wait), None]))),
        (
            "reserve",
            format_frame(&Request::Reserve(ReserveRequest {
                batch,
                placement: Placement::from_run_key(&key),
                first_position: Some(1),
                store_id: 7,
                may_split: true,
            })),
        ),
        (
            "reserved",
            format_reply(Reply::Reserved {
                grant,
                accepted_count: 1,
                outcomes: vec![ReserveOutcome::Granted(ReservationId(300))],
                last_purge: LastPurge { age: wait, completion: Some(Completion { age: wait, revision: 7 }) },
                has_max_age: true,
            }),
        ),
        ("get link rate", format_frame(&Request::GetLinkRate)),
        ("link rate", format_reply(Reply::LinkRate { recent_rate: 1 << 20, limit: Some(1 << 33) })),
        ("commit", format_frame(&Request::Commit { reservation: ReservationId(300), checksum, age: wait })),
        ("block", format_reply(Reply::Block { index: 2, grant, key, commit })),
        ("ring", format_reply(Reply::Ring { ring: create_ring(&[1]).into(), grant: None })),
        ("credential", hex::encode(token.encode())),
        ("proof", hex::encode(token.create_proofs(Side::Client, &[[1; 32], [2; 32]])[0])),
    ];
    let actual: String = vectors.iter().map(|(name, value)| format!("{name}: {value}\n")).collect();
    assert!(actual == include_str!("golden_vectors.txt"), "the vectors changed to:\n{actual}");
}
