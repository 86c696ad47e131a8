//! The departure that counts as a leaving node's vote.

use std::time::Duration;

use super::driver::Driver;
use super::{INCARNATION, OUTAGE_LIMIT, create_member};
use crate::membership::records::{bump_version, delete_key, delete_member, format_member_key, put_value};
use crate::membership::store::{MemoryStore, Transaction};
use crate::membership::{Output, PeerReply, PeerRequest, PurgePosition, Timing};
use crate::ring::Epoch;

#[test]
fn node_that_is_removed_while_it_waits_out_a_longer_promise_writes_its_departure() {
    let timing = Timing { outage_limit: OUTAGE_LIMIT, ..Timing::default() };
    let mut driver = Driver::with_timing("cache-0", MemoryStore::default(), 1, timing);
    driver.run_until(10);
    let own_epoch = driver.read_store().build_ring().members[0].epoch;
    let record = create_member(1, PurgePosition::default()).record;
    let writes = vec![put_value(&format_member_key("peer"), &record), bump_version()];
    driver.store.execute(&Transaction { writes, ..Transaction::default() });
    driver.run_until(12);

    driver.now += Duration::from_secs(2);
    let (remover, duration) = (own_epoch.incarnation, 3 * timing.member_timeout);
    let (epoch, promise_end) = (Epoch { incarnation: INCARNATION, ..own_epoch }, driver.now + duration);
    let request = PeerRequest::Promise { remover, name: "peer".into(), epoch, duration };
    assert_eq!(driver.machine.handle_peer_request(&request, driver.now), PeerReply::Promised);
    driver.machine.start_leave();
    driver.store.execute(&Transaction { writes: delete_member("cache-0"), ..Transaction::default() });
    let ring_revision = driver.read_store().ring_revision;
    while !driver.machine.has_left() {
        driver.execute_transaction();
        assert!((promise_end..promise_end + timing.heartbeat_interval()).contains(&driver.now));
    }
    assert!(driver.read_store().departures.contains(&remover));
    assert!(driver.read_store().ring_revision > ring_revision, "no other node reads the departure");
}

#[test]
fn member_whose_key_an_operator_deletes_leaves_the_ring_with_one_new_version() {
    let mut driver = Driver::new("cache-0", MemoryStore::default(), 1);
    driver.run_until(10);
    let (key, record) = (format_member_key("peer"), create_member(1, PurgePosition::default()).record);
    let writes = vec![put_value(&key, &record), bump_version()];
    driver.store.execute(&Transaction { writes, ..Transaction::default() });
    driver.run_until(30);
    assert_eq!(driver.read_store().members.len(), 2);

    driver.outputs.clear();
    driver.store.execute(&Transaction { writes: vec![delete_key(&key)], ..Transaction::default() });
    driver.run_until(40);
    let member_counts = driver.outputs.iter().filter_map(|output| match output {
        Output::SetRing(ring) => Some(ring.members.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(member_counts), [1]);
}

/// A known issue: the restored store looks like one whose members are cut off and serve on promises.
#[test]
#[should_panic(expected = "the node has not joined")]
fn node_at_a_new_address_joins_on_a_snapshot_that_lacks_the_departures() {
    let timing = Timing { outage_limit: OUTAGE_LIMIT, ..Timing::default() };
    let mut predecessor = Driver::with_timing("cache-0", MemoryStore::default(), 1, timing);
    predecessor.run_until(10);
    let mut record = predecessor.read_store().members["cache-0"].record.clone();
    let mut peer_record = create_member(1, PurgePosition::default()).record;
    (record.removers, peer_record.removers) = (vec![peer_record.incarnation], vec![record.incarnation]);
    let writes = [("cache-0", record), ("peer", peer_record)]
        .map(|(name, record)| put_value(&format_member_key(name), &record));
    predecessor.store.execute(&Transaction { writes: writes.into(), ..Transaction::default() });

    let mut driver = Driver::with_timing("cache-0", predecessor.store, 2, timing);
    driver.run_until(OUTAGE_LIMIT.as_secs() - 2);
    let early_epoch_count = driver.count_epochs();
    driver.run_until(OUTAGE_LIMIT.as_secs() + 10);
    assert_eq!(driver.count_epochs(), 1);
    assert_eq!(early_epoch_count, 1, "the node has not joined before the outage limit");
}
