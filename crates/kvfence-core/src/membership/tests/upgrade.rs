//! The records of release 0.1.0.
//!
//! Each line of the two files is a key, its creation revision, its last revision and its value, as read from
//! etcd. Four nodes of that release wrote them, with the weights 1 to 4, `--member-timeout 2s` and
//! `--outage-limit 10s`. They ran 34 purges, those with an even number for model version `v1`. Then all nodes
//! but `cache-0` were paused.

use std::time::Duration;

use super::driver::Driver;
use crate::membership::records::{
    GENERATION_KEY, PURGES_KEY, QUARANTINE_KEY, Snapshot, bump_version, format_member_key, put_value,
};
use crate::membership::store::{Entry, MemoryStore, Transaction, Write};
use crate::membership::{Output, PurgePosition, PurgeScope};
use crate::placement::RunLayout;

const RING: &str = include_str!("ring-0.1.0.txt");
const QUARANTINE: &str = include_str!("quarantine-0.1.0.txt");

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

#[test]
fn every_field_is_decoded() {
    let snapshot = Snapshot::decode(&parse_entries(RING)).unwrap();
    let ring = snapshot.build_ring();
    assert_eq!(ring.members[1].epoch.to_string(), "b4e25c982173de390b4422a6fa26a34e-7-41d43ef3c68076a8");
    assert_eq!((ring.version.revision, ring.members.len()), (1014, 4));
    assert_eq!(ring.run_layout, RunLayout { leading_run_lengths: [2, 5, 0, 0], run_length: 9 });
    for (index, member) in snapshot.members.values().enumerate() {
        let record = &member.record;
        assert_eq!(
            (&*record.address, record.weight),
            (&*format!("127.77.0.1:740{}", index + 1), index as u32 + 1)
        );
        assert_eq!([record.member_timeout, record.outage_limit], [2, 10].map(Duration::from_secs));
        assert_eq!((record.last_purge, record.removers.len()), (snapshot.purges.get_last_position(), 3));
        assert_eq!(record.votes, vec![ring.members[0].epoch.incarnation; index.min(1)]);
    }

    let second_purge = PurgePosition { sequence: 2, nonce: 0x2a8f_12aa_b7a7_85a1 };
    let purges = snapshot.purges.list_purges_after(second_purge).unwrap();
    let expected = (3..=34).map(|number| {
        let model_version = (number % 2 == 0).then(|| "v1".into());
        (number, PurgeScope { tenant: format!("tenant-{number}").into(), model_version })
    });
    assert!(purges.into_iter().map(|(position, scope)| (position.sequence, scope)).eq(expected));

    let quarantine = Snapshot::decode(&parse_entries(QUARANTINE)).unwrap().quarantine.unwrap();
    assert_eq!(quarantine.duration, Duration::from_secs(2));
}

/// Conditions compare bytes, so nodes of both releases can change each other's keys only if this holds.
#[test]
fn decoded_values_encode_to_the_same_bytes() {
    for text in [RING, QUARANTINE] {
        let snapshot = Snapshot::decode(&parse_entries(text)).unwrap();
        let mut writes = vec![put_value(GENERATION_KEY, &snapshot.generation.unwrap())];
        writes.extend(
            snapshot.members.iter().map(|(name, member)| put_value(&format_member_key(name), &member.record)),
        );
        writes.push(match snapshot.quarantine {
            Some(quarantine) => put_value(QUARANTINE_KEY, &quarantine),
            None => put_value(PURGES_KEY, &snapshot.purges),
        });
        writes.push(bump_version());
        assert_eq!(writes, list_puts(text));
    }
}

#[test]
fn node_replaces_the_members_and_continues_the_generation_and_the_purge_log() {
    let mut store = MemoryStore::default();
    store.execute(&Transaction { writes: list_puts(RING), ..Transaction::default() });
    let mut driver = Driver::new("cache-0", store, 1);
    let before = driver.read_store();
    driver.run_until(15);
    let scope = PurgeScope { tenant: "acme".into(), model_version: None };
    driver.machine.start_purge(1, scope.clone(), driver.now);
    driver.run_until(25);

    assert!(driver.outputs.contains(&Output::FinishPurge(1, Ok(0))));
    let after = driver.read_store();
    assert_eq!((after.generation, after.members.len()), (before.generation, 1));
    let purges = after.purges.list_purges_after(before.purges.get_last_position()).unwrap();
    assert_eq!(purges, [(after.members["cache-0"].record.last_purge, scope)]);
    assert_eq!(purges[0].0.sequence, 35);
}
