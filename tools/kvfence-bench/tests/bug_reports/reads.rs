//! Reads against a real node: tenants, eviction and bad requests.

use std::collections::HashSet;
use std::time::Duration;

use kvfence_bench::faults::content::Model;
use kvfence_bench::faults::procfs::read_usage;
use kvfence_bench::faults::proxy::{Event, Flow};
use kvfence_bench::faults::raw_client::{create_batch, create_get, create_lookup, create_reserve};
use kvfence_client::{CallOptions, HashOrder, Identity, Status};
use kvfence_core::credential::{Claims, Rights};
use kvfence_core::frame::{HEADER_BYTES, PROTOCOL_VERSION, encode_frame, seal_header};
use kvfence_core::message::{Admission, CommitOutcome, Refusal, Rejection, Reply, Request};
use kvfence_core::purge::PurgeRequest;
use kvfence_replay::cpu::read_cpu_seconds;

use crate::fixture::{Blocks, Fixture, LONG_TIMEOUT};

/// An engine's hashes cover no identity field, so only the key's own binding separates these.
/// <https://github.com/sgl-project/sglang/pull/36420>
#[test]
fn each_identity_field_separates_the_same_engine_hash() {
    let fixture = Fixture::start(1, 8 << 20);
    let client = fixture.create_client();
    let create_builder =
        |tenant, model_version, layout| Identity::builder(tenant, model_version, layout).block_bytes(64);
    let base = create_builder("a", "b", "c");
    let builders = [
        create_builder("x", "b", "c"),
        create_builder("a", "x", "c"),
        create_builder("a", "b", "x"),
        base.clone().block_tokens(16),
        base.clone().block_bytes(128),
        base.clone().extra("adapter", "1"),
        base.clone().extra("adapter", "2"),
        base.clone().extra("salt", "1"),
        base,
    ];
    let mut seen_keys = HashSet::new();
    for builder in builders {
        let keys = builder.build().unwrap().derive_keys_from_hashes(&[[7; 32]], HashOrder::Unknown).unwrap();
        assert!(seen_keys.insert(keys.keys()[0]), "{:?}", keys.identity());
        let outcome = client.store(&keys, &vec![1; keys.identity().block_bytes()], LONG_TIMEOUT).unwrap();
        assert_eq!(outcome.blocks[0].status, Status::Committed, "{:?}", keys.identity());
    }
}

/// <https://github.com/LMCache/LMCache/issues/4825>
#[test]
fn tenant_reads_nothing_of_another_tenant_even_with_its_keys() {
    let fixture = Fixture::start(1, 8 << 20);
    let (client, blocks) = (fixture.create_client(), Blocks::new(1, 1, 4096));
    blocks.store(&client);
    let model = Model::new(4096).derive_variant(|model| model.fields.tenant = "other".into());
    Blocks::for_model(&model, 1, 1).assert_absent(&client);

    let claims = Claims { tenants: Some(vec!["other".into()]), rights: Rights::Admin };
    let mut other = fixture.testbed.connect_through_proxy(0, claims).unwrap();
    let mut batch = create_batch(other.fetch_epoch().unwrap(), &blocks.prompt.keys);
    let purge = Request::Purge(PurgeRequest {
        tenant: batch.namespace.tenant.clone(),
        model_version: None,
        call_id: 1,
        ring_version: fixture.testbed.observer.get_ring().version,
        are_old_nodes_stopped: false,
        may_purge_all_tenants: false,
    });
    let requests =
        [create_get, create_lookup, create_reserve].map(|create_request| create_request(batch.clone()));
    for request in requests.iter().chain([&purge]) {
        assert_eq!(other.call(request).unwrap(), Reply::Rejected(Rejection::Denied));
    }
    batch.namespace.tenant = "other".into();
    let reply = other.call(&create_get(batch)).unwrap();
    assert!(
        matches!(&reply, Reply::Admitted { admissions, .. } if *admissions == [Admission::Absent]),
        "{reply:?}"
    );
}

/// <https://github.com/kvcache-ai/Mooncake/issues/850>
#[test]
fn slow_read_keeps_its_block_while_the_node_is_overwritten() {
    // The block is larger than the socket buffers, so the node is stopped in the middle of it.
    const BLOCK_BYTES: usize = 32 << 20;
    let fixture = Fixture::start(1, 2 * BLOCK_BYTES as u64);
    let (client, (mut writer, epoch)) = (fixture.create_client(), fixture.connect_raw());
    let other_model = Model::new(BLOCK_BYTES).derive_variant(|model| model.fields.tenant = "other".into());
    for (round, allow_holes) in (0..).zip([false, true]) {
        let blocks = Blocks::new(round, 1, BLOCK_BYTES);
        blocks.store(&client);
        fixture.proxy().set_flows(Flow::Pass, Flow::HoldAfter { byte_count: 1 << 20 });
        let pending = fixture.wait_for_event(Event::HeldWrite, || {
            let options = CallOptions { timeout: LONG_TIMEOUT, allow_holes };
            client.submit_restore(&blocks.prompt.keys, vec![0; BLOCK_BYTES], options).unwrap()
        });
        // A purge removes the block whatever the eviction policy prefers.
        assert_eq!(fixture.purge_default_tenant(), 1);
        for index in 0..4 {
            let other = Blocks::for_model(&other_model, 4 * round + index, 1);
            let commit = writer.prepare_commit(epoch, &other.prompt.keys, &other.bytes).unwrap();
            let reply = writer.call(&commit).unwrap();
            assert!(matches!(reply, Reply::Committed { outcome: CommitOutcome::Committed, .. }), "{reply:?}");
        }
        fixture.proxy().clear_faults();
        // The client may refuse the block, but whatever arrived must be the block's own bytes.
        let (outcome, buffer) = pending.finish();
        assert!(buffer == blocks.bytes, "{outcome:?}");
    }
}

/// A send without a copy leaves the block's pages in the socket, even after the node has closed it.
#[test]
fn unread_socket_never_shows_another_tenants_bytes() {
    const BLOCK_BYTES: usize = 2 << 20;
    let fixture = Fixture::start(1, 8 * BLOCK_BYTES as u64);
    let (client, epoch) = (fixture.create_client(), fixture.connect_raw().1);
    let other_model = Model::new(BLOCK_BYTES).derive_variant(|model| model.fields.tenant = "other".into());
    let readers = (0..).zip([false, true]).map(|(segment_id, is_closed_by_node)| {
        let (blocks, mut reader) = (Blocks::new(segment_id, 1, BLOCK_BYTES), fixture.connect_raw().0);
        blocks.store(&client);
        reader.send(&create_get(create_batch(epoch, &blocks.prompt.keys)), &[]).unwrap();
        if is_closed_by_node {
            reader.send_bytes(&[0; HEADER_BYTES]).unwrap();
        }
        (blocks, reader)
    });
    let readers: Vec<_> = readers.collect();
    std::thread::sleep(Duration::from_millis(200));
    assert_eq!(fixture.purge_default_tenant(), 2);
    (0..24).for_each(|segment_id| Blocks::for_model(&other_model, segment_id, 1).store(&client));
    for (blocks, mut reader) in readers {
        assert!(reader.receive_answers(1, BLOCK_BYTES).unwrap()[0].1 == blocks.bytes);
    }
}

/// <https://github.com/LMCache/LMCache/pull/4867>
#[test]
fn chain_loses_its_tail_first_and_a_missing_head_can_be_stored() {
    const BLOCK_BYTES: usize = 64 << 10;
    let fixture = Fixture::start(1, 128 * BLOCK_BYTES as u64);
    let (client, chain) = (fixture.create_client(), Blocks::new(1, 128, BLOCK_BYTES));
    let store_range = |start: usize, end: usize| {
        let bytes = &chain.bytes[start * BLOCK_BYTES..end * BLOCK_BYTES];
        client.store(&chain.prompt.keys.slice(start..end), bytes, LONG_TIMEOUT).unwrap().prefix_blocks
    };
    for start in (0..128).step_by(32) {
        assert_eq!(store_range(start, start + 32), 32);
    }
    Blocks::new(2, 32, BLOCK_BYTES).store(&client);
    assert_eq!(fixture.connect_raw().0.fetch_status().unwrap().counters.capacity_evictions, 32);
    let prefix_blocks = chain.restore(&client).prefix_blocks;
    assert!(prefix_blocks >= 96, "32 evictions left a prefix of {prefix_blocks} blocks");

    let fixture = Fixture::start(1, 128 * BLOCK_BYTES as u64);
    let client = fixture.create_client();
    client.store(&chain.prompt.keys.slice(1..), &chain.bytes[BLOCK_BYTES..], LONG_TIMEOUT).unwrap();
    assert_eq!(chain.restore(&client).prefix_blocks, 0);
    let outcome = chain.try_store(&client);
    assert_eq!(
        [outcome.blocks[0].status, outcome.blocks[127].status],
        [Status::Committed, Status::AlreadyPresent]
    );
    assert_eq!(chain.restore(&client).prefix_blocks, 128);
}

/// <https://github.com/kvcache-ai/Mooncake/issues/2313>
#[test]
fn bad_headers_and_foreign_reservations_are_refused() {
    let fixture = Fixture::start(1, 8 << 20);
    let pid = fixture.testbed.cluster.nodes[0].process.pid();
    let (blocks, (mut owner, epoch)) = (Blocks::new(1, 1, 4096), fixture.connect_raw());
    let commit = owner.prepare_commit(epoch, &blocks.prompt.keys, &blocks.bytes).unwrap();
    let reply = fixture.connect_raw().0.call(&commit).unwrap();
    let refused = CommitOutcome::Refused(Refusal::UnknownReservation);
    assert!(matches!(reply, Reply::Committed { outcome, .. } if outcome == refused), "{reply:?}");
    owner.call(&commit).unwrap();

    let initial_bytes = read_usage(pid).unwrap().resident_bytes;
    let mut frames = [(); 3].map(|()| Vec::new());
    for (frame, length_offset) in frames.iter_mut().zip([16, 20]) {
        encode_frame(frame, 1, &Request::Ping { payload_bytes: 0 }, 0);
        frame[length_offset..][..4].fill(0xFF);
        seal_header(frame, PROTOCOL_VERSION);
    }
    let unknown_opcode = 99u8;
    encode_frame(&mut frames[2], 1, &unknown_opcode, 0);
    for frame in frames {
        let mut client = fixture.connect_raw().0;
        client.send_bytes(&frame).unwrap();
        assert!(matches!(client.receive().unwrap().0, Reply::Rejected(Rejection::Invalid(_))));
    }
    assert!(read_usage(pid).unwrap().resident_bytes < initial_bytes + (16 << 20));
    let initial_seconds = read_cpu_seconds(&[pid]).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    assert!(read_cpu_seconds(&[pid]).unwrap() - initial_seconds < 0.195, "the idle node spins");
    assert_eq!(blocks.restore(&fixture.create_client()).prefix_blocks, 1);
}
