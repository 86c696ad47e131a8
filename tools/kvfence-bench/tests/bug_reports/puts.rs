//! Puts that are incomplete, damaged, abandoned or late.

use std::time::{Duration, Instant};

use kvfence_bench::faults::content::Model;
use kvfence_bench::faults::proxy::{Event, Faults, Flow, PutTrap, TrapPoint};
use kvfence_bench::faults::raw_client::{create_batch, create_get, create_lookup, create_reserve};
use kvfence_bench::faults::testbed::wait_until;
use kvfence_client::{Reason, Status};
use kvfence_core::checksum::Checksum;
use kvfence_core::credential::{Claims, Rights};
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::{CommitOutcome, Refusal, Rejection, Reply, Request};

use crate::fixture::{Blocks, Fixture, LONG_TIMEOUT};

#[track_caller]
fn assert_commit_outcome(reply: Reply, expected: CommitOutcome) {
    assert!(matches!(reply, Reply::Committed { outcome, .. } if outcome == expected), "{reply:?}");
}

fn wait_for_released_reservations(fixture: &Fixture) {
    let mut client = fixture.connect_raw().0;
    wait_until("no reservation is left", || Ok(client.fetch_status()?.memory.reserved_bytes == 0)).unwrap();
}

/// <https://github.com/LMCache/LMCache/issues/207>
#[test]
fn block_is_unreadable_before_its_commit() {
    let fixture = Fixture::start(1, 8 << 20);
    let client = fixture.create_client();
    for byte_count in [0, 1, 50_000, 99_999, 100_000] {
        let blocks = Blocks::new(byte_count as u64, 1, 100_000);
        let (mut writer, epoch) = fixture.connect_raw();
        writer.begin_put(epoch, &blocks.prompt.keys, &blocks.bytes[..byte_count]).unwrap();
        assert!(writer.fetch_status().unwrap().memory.reserved_bytes >= 100_000);
        blocks.assert_absent(&client);
        drop(writer);
        wait_for_released_reservations(&fixture);
        blocks.assert_absent(&client);
    }
}

#[test]
fn commit_of_a_short_block_is_refused_even_with_a_matching_checksum() {
    let fixture = Fixture::start(1, 8 << 20);
    let (blocks, (mut writer, epoch)) = (Blocks::new(1, 1, 100_000), fixture.connect_raw());
    let commit = writer.prepare_commit(epoch, &blocks.prompt.keys, &blocks.bytes[..99_999]).unwrap();
    assert_commit_outcome(writer.call(&commit).unwrap(), CommitOutcome::Refused(Refusal::LengthMismatch));
    blocks.assert_absent(&fixture.create_client());
}

/// <https://github.com/kvcache-ai/Mooncake/pull/2850>
#[test]
fn put_succeeds_only_after_the_node_has_verified_it() {
    let fixture = Fixture::start(1, 16 << 20);
    let (client, blocks) = (fixture.create_client(), Blocks::new(1, 1, 2_400_000));
    fixture.proxy().set_flows(Flow::HoldAfter { byte_count: blocks.bytes.len() - (64 << 10) }, Flow::Pass);
    let pending = fixture.wait_for_event(Event::HeldWrite, || {
        client.submit_store(&blocks.prompt.keys, blocks.bytes.clone(), LONG_TIMEOUT).unwrap()
    });
    assert!(pending.call().wait_timeout(Duration::from_millis(300)).is_none());
    fixture.proxy().reset_connections();
    assert!(matches!(pending.finish().0.blocks[0].status, Status::Unknown | Status::Aborted));
    fixture.proxy().clear_faults();
    wait_for_released_reservations(&fixture);

    let (client, flip) = (fixture.create_client(), Flow::FlipByte { offset: 100_000 });
    fixture.proxy().set_flows(flip, Flow::Pass);
    let result = &blocks.try_store(&client).blocks[0];
    assert_eq!((result.status, result.reason), (Status::Refused, Reason::ChecksumMismatch));
    fixture.proxy().clear_faults();
    blocks.assert_absent(&client);
    blocks.store(&client);
    fixture.proxy().set_flows(Flow::Pass, flip);
    assert_eq!(blocks.restore(&client).blocks[0].status, Status::Corrupt);
}

/// <https://github.com/kvcache-ai/Mooncake/issues/849>
#[test]
fn paused_writer_neither_blocks_nor_damages_the_next_one() {
    let fixture = Fixture::start(1, 8 << 20);
    let client = fixture.create_client();
    let attempts = [1, 2].map(|segment_id| [(); 2].map(|()| Blocks::new(segment_id, 1, 100_000)));
    let (mut writer, epoch) = fixture.connect_raw();
    let reservations = attempts
        .each_ref()
        .map(|[first, _]| writer.begin_put(epoch, &first.prompt.keys, &first.bytes[..50_000]).unwrap());
    writer.fetch_grant().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    attempts.iter().for_each(|[_, second]| second.store(&client));
    wait_for_released_reservations(&fixture);

    let first = &attempts[0][0];
    let checksum = Checksum::compute(&first.prompt.keys.keys()[0], &first.bytes);
    writer.send(&Request::Data { reservation: reservations[0] }, &first.bytes[50_000..]).unwrap();
    writer.send(&Request::Abort { reservation: reservations[1] }, &[]).unwrap();
    let reply = writer
        .call(&Request::Commit { reservation: reservations[0], checksum, age: Duration::ZERO })
        .unwrap();
    assert_commit_outcome(reply, CommitOutcome::Refused(Refusal::UnknownReservation));
    attempts.iter().for_each(|[_, second]| assert_eq!(second.restore(&client).prefix_blocks, 1));
}

/// <https://github.com/kvcache-ai/Mooncake/issues/3826>
#[test]
fn restarted_node_refuses_the_old_epoch_and_its_commits() {
    let mut fixture = Fixture::start(1, 8 << 20);
    let (blocks, (mut writer, old_epoch)) = (Blocks::new(1, 1, 4096), fixture.connect_raw());
    let commit = writer.prepare_commit(old_epoch, &blocks.prompt.keys, &blocks.bytes).unwrap();
    fixture.testbed.respawn_node(0).unwrap();
    fixture.testbed.wait_for_full_ring().unwrap();

    let (mut writer, new_epoch) = fixture.connect_raw();
    assert_ne!(new_epoch, old_epoch);
    assert_commit_outcome(writer.call(&commit).unwrap(), CommitOutcome::Refused(Refusal::UnknownReservation));
    let client = fixture.create_client();
    blocks.assert_absent(&client);
    blocks.store(&client);
    for create_request in [create_get, create_lookup, create_reserve] {
        let reply = writer.call(&create_request(create_batch(old_epoch, &blocks.prompt.keys))).unwrap();
        assert_eq!(reply, Reply::Rejected(Rejection::EpochMismatch));
    }
}

/// <https://github.com/sgl-project/sglang/issues/24758>
#[test]
fn put_that_spans_a_model_upgrade_stays_with_its_version() {
    let fixture = Fixture::start(1, 8 << 20);
    let (client, old) = (fixture.create_client(), Blocks::new(1, 4, 4096));
    let model = Model::new(4096).derive_variant(|model| model.fields.model_version = "next".into());
    let put_trap = Some(PutTrap { point: TrapPoint::MidPayload, process_id: None });
    fixture.proxy().set_faults(Faults { put_trap, ..Faults::default() });
    let pending = fixture.wait_for_event(Event::TrappedPut, || {
        client.submit_store(&old.prompt.keys, old.bytes.clone(), LONG_TIMEOUT).unwrap()
    });
    let new = Blocks::for_model(&model, 1, 4);
    fixture.proxy().clear_faults();
    assert_eq!(pending.finish().0.prefix_blocks, 4);
    new.assert_absent(&client);
    assert_eq!(old.restore(&client).prefix_blocks, 4);
}

#[test]
fn put_that_began_before_a_purge_does_not_commit_after_it() {
    let put_trap = Some(PutTrap { point: TrapPoint::BeforeCommit, process_id: None });
    let delays = [
        (Faults { put_trap, ..Faults::default() }, Event::TrappedPut),
        // The reserve itself arrives after the purge.
        (Faults { requests: Flow::Hold, ..Faults::default() }, Event::HeldWrite),
    ];
    let fixture = Fixture::start(1, 8 << 20);
    let client = fixture.create_client();
    for (segment_id, (faults, event)) in (0..).zip(delays) {
        let blocks = Blocks::new(segment_id, 4, 4096);
        blocks.assert_absent(&client);
        fixture.proxy().set_faults(faults);
        let pending = fixture.wait_for_event(event, || {
            client.submit_store(&blocks.prompt.keys, blocks.bytes.clone(), LONG_TIMEOUT).unwrap()
        });
        let started_at = Instant::now();
        fixture.purge_default_tenant();
        fixture.proxy().clear_faults();
        let outcome = pending.finish().0;
        assert_eq!(outcome.prefix_blocks, 0, "{event:?}, after a purge of {:?}", started_at.elapsed());
        blocks.assert_absent(&client);
        blocks.store(&client);
    }
}

#[test]
fn no_client_token_authorizes_a_move() {
    let fixture = Fixture::start(1, 8 << 20);
    let (mut member, epoch) = fixture.connect_raw();
    let claims = Claims { tenants: None, rights: Rights::Admin };
    let mut admin = fixture.testbed.connect_through_proxy(0, claims).unwrap();
    let keys = Model::new(1024).create_prompt(&[1; 8]).unwrap().keys;
    for request in [
        MoveRequest::Announce { sender: epoch, receiver: epoch, block_count: 1 },
        MoveRequest::List { sender: epoch, receiver: epoch, receipt: None },
        MoveRequest::Get(create_batch(epoch, &keys)),
    ] {
        let request = Request::Move(request);
        assert_eq!(admin.call(&request).unwrap(), Reply::Rejected(Rejection::Denied));
        assert_ne!(member.call(&request).unwrap(), Reply::Rejected(Rejection::Denied));
    }
}
