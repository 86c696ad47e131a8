//! The records of releases 0.1.0 and 0.2.0.
//!
//! Each line of the files is a key, its creation revision, its last revision and its value, as read from etcd.
//! Four nodes of the release wrote them, with the weights 1 to 4, `--member-timeout 2s` and `--outage-limit 10s`.
//! They ran 34 purges, those with an even number for model version `v1`. With 0.1.0, all nodes but `cache-0` were
//! then paused. With 0.2.0, the last two purges removed 133 and 134 blocks, and `cache-3` joined after them with
//! an advertised address at which nothing listened.

use std::time::Duration;

use super::driver::Driver;
use crate::membership::reachability::AddressReport;
use crate::membership::records::{
    GENERATION_KEY, PURGES_KEY, QUARANTINE_KEY, Snapshot, bump_version, format_member_key, put_value,
};
use crate::membership::store::{Entry, MemoryStore, Transaction, Write};
use crate::membership::{Output, PurgePosition, PurgeScope};
use crate::ring::RunLayout;

const RING_0_1: &str = include_str!("ring-0.1.0.txt");
const RING_0_2: &str = include_str!("ring-0.2.0.txt");
const SECOND_PURGE_NONCE_0_2: u64 = 0x73f5_3d36_8966_9320;
const QUARANTINES: [&str; 2] = [include_str!("quarantine-0.1.0.txt"), include_str!("quarantine-0.2.0.txt")];

fn parse_entries(text: &str) -> Vec<Entry> {
    let parse_entry = |line: &str| {
        let fields = Vec::from_iter(line.split_whitespace());
        let [create_revision, modify_revision] = [1, 2].map(|index| fields[index].parse().unwrap());
        Entry {
            key: fields[0].into(),
            value: hex::decode(fields[3]).unwrap(),
            create_revision,
            modify_revision,
        }
    };
    text.lines().map(parse_entry).collect()
}

fn list_puts(text: &str) -> Vec<Write> {
    parse_entries(text).into_iter().map(|entry| Write::Put(entry.key, entry.value)).collect()
}

/// Checks the fields that both releases have. `ports` are those of the members' addresses.
fn decode_ring(text: &str, ports: [u16; 4], second_purge_nonce: u64) -> Snapshot {
    let snapshot = Snapshot::decode(&parse_entries(text)).unwrap();
    assert_eq!(snapshot.members.len(), 4);
    for ((member, port), weight) in snapshot.members.values().zip(ports).zip(1..) {
        let record = &member.record;
        assert_eq!((&*record.address, record.weight), (&*format!("127.77.0.1:{port}"), weight));
        assert_eq!([record.member_timeout, record.outage_limit], [2, 10].map(Duration::from_secs));
        assert_eq!((record.last_purge, record.removers.len()), (snapshot.purges.get_last_position(), 3));
    }

    let second_purge = PurgePosition { sequence: 2, nonce: second_purge_nonce };
    let purges = snapshot.purges.list_purges_after(second_purge).unwrap();
    let expected = (3..=34).map(|number| {
        let model_version = (number % 2 == 0).then(|| "v1".into());
        (number, PurgeScope { tenant: format!("tenant-{number}").into(), model_version })
    });
    assert!(purges.into_iter().map(|(position, scope)| (position.sequence, scope)).eq(expected));
    snapshot
}

#[test]
fn every_field_of_release_0_1_is_decoded() {
    let snapshot = decode_ring(RING_0_1, [7401, 7402, 7403, 7404], 0x2a8f_12aa_b7a7_85a1);
    let ring = snapshot.build_ring();
    assert_eq!(ring.members[1].epoch.to_string(), "b4e25c982173de390b4422a6fa26a34e-7-41d43ef3c68076a8");
    assert_eq!(ring.version.revision, 1014);
    assert_eq!(ring.run_layout, RunLayout { leading_run_lengths: [2, 5, 0, 0], run_length: 9 });
    for (index, member) in snapshot.members.values().enumerate() {
        assert_eq!(member.record.votes, vec![ring.members[0].epoch.incarnation; index.min(1)]);
    }
}

#[test]
fn every_field_of_release_0_2_is_decoded() {
    let snapshot = decode_ring(RING_0_2, [7401, 7402, 7403, 7499], SECOND_PURGE_NONCE_0_2);
    let ring = snapshot.build_ring();
    assert_eq!(ring.members[1].epoch.to_string(), "3e4f46d76d9151e1d2e127ad53047e0e-21-80634f7467be563a");
    assert_eq!(ring.version.revision, 1602);
    assert_eq!(ring.run_layout, RunLayout { leading_run_lengths: [0; 4], run_length: 9 });

    let purges = snapshot
        .purges
        .list_purges_after(PurgePosition { sequence: 2, nonce: SECOND_PURGE_NONCE_0_2 })
        .unwrap();
    let removed_counts = purges[29..].iter().map(|(position, _)| {
        snapshot.purge_counts.values().map(|counts| counts.get_count(*position)).sum::<u64>()
    });
    assert_eq!(Vec::from_iter(removed_counts), [0, 133, 134]);

    let expected_report = AddressReport {
        incarnation: ring.members[3].epoch.incarnation,
        sequence: 13,
        reporter: "cache-1".into(),
        cause: "Connection refused (os error 111)".into(),
    };
    assert_eq!(snapshot.address_report, Some(expected_report));
}

#[test]
fn quarantine_is_decoded() {
    for text in QUARANTINES {
        let quarantine = Snapshot::decode(&parse_entries(text)).unwrap().quarantine.unwrap();
        assert_eq!(quarantine.duration, Duration::from_secs(2));
    }
}

/// Conditions compare bytes, so nodes of different releases can change each other's keys only if this holds.
#[test]
fn decoded_values_encode_to_the_same_bytes() {
    for text in [[RING_0_1, RING_0_2], QUARANTINES].concat() {
        let snapshot = Snapshot::decode(&parse_entries(text)).unwrap();
        let mut writes = vec![put_value(GENERATION_KEY, &snapshot.generation.unwrap())];
        writes.extend(
            snapshot.members.iter().map(|(name, member)| put_value(&format_member_key(name), &member.record)),
        );
        let purge_counts = snapshot.purge_counts.iter();
        writes.extend(purge_counts.map(|(name, counts)| put_value(&format!("purge-counts/{name}"), counts)));
        writes.push(match snapshot.quarantine {
            Some(quarantine) => put_value(QUARANTINE_KEY, &quarantine),
            None => put_value(PURGES_KEY, &snapshot.purges),
        });
        writes.extend(snapshot.address_report.map(|report| put_value("unreachable/cache-3", &report)));
        writes.push(bump_version());
        assert_eq!(writes, list_puts(text));
    }
}

#[test]
fn node_replaces_the_members_and_continues_the_generation_and_the_purge_log() {
    [RING_0_1, RING_0_2].into_iter().for_each(check_replacement_of_members);
}

fn check_replacement_of_members(text: &str) {
    let mut store = MemoryStore::default();
    store.execute(&Transaction { writes: list_puts(text), ..Transaction::default() });
    let mut driver = Driver::new("cache-0", store, 1);
    let before = driver.read_store();
    driver.run_until(15);
    let scope = PurgeScope { tenant: "acme".into(), model_version: None };
    driver.machine.start_purge(1, 1, scope.clone(), driver.now);
    driver.run_until(25);

    assert!(driver.outputs.contains(&Output::FinishPurge(1, Ok(0))));
    let after = driver.read_store();
    assert_eq!((after.generation, after.members.len()), (before.generation, 1));
    let purges = after.purges.list_purges_after(before.purges.get_last_position()).unwrap();
    assert_eq!(purges, [(after.members["cache-0"].record.last_purge, scope)]);
    assert_eq!(purges[0].0.sequence, 35);
}
