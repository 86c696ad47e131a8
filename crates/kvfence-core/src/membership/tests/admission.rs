//! Nodes with different secrets on one store.

use super::driver::Driver;
use crate::membership::records::{build_new_cluster_transaction, format_member_key, put_value};
use crate::membership::store::{MemoryStore, Transaction};
use crate::membership::{Fingerprint, Phase, ProbeResult, PurgePosition};
use crate::ring::Generation;

const OLD: Fingerprint = [1; 16];
const NEW: Fingerprint = [2; 16];

fn create_node(index: u8, fingerprints: &[Fingerprint]) -> Driver {
    let mut store = MemoryStore::default();
    store.execute(&build_new_cluster_transaction(Generation([1; 16])));
    let mut driver = Driver::new(&format!("cache-{index}"), store, index);
    driver.machine.set_fingerprints(fingerprints.to_vec());
    driver
}

/// Executes the transactions of `nodes` on the store of the first, in the order of their clocks, and returns their phases.
fn run_nodes(nodes: &mut [Driver], seconds: u64) -> Vec<Phase> {
    let end = nodes[0].now + std::time::Duration::from_secs(seconds);
    let mut store = nodes[0].store.clone();
    while let Some(node) = nodes.iter_mut().filter(|node| node.now < end).min_by_key(|node| node.now) {
        node.store = store;
        node.execute_transaction();
        store = node.store.clone();
    }
    nodes.iter_mut().for_each(|node| node.store = store.clone());
    nodes.iter().map(|node| node.machine.get_statistics(node.now).phase).collect()
}

fn add_node(nodes: &mut Vec<Driver>, fingerprints: &[Fingerprint]) -> Phase {
    nodes.push(Driver { now: nodes[0].now, ..create_node(nodes.len() as u8, fingerprints) });
    *run_nodes(nodes, 20).last().unwrap()
}

/// Adds a node whose probes of the member `name` have `result`.
fn add_probing_node(
    nodes: &mut Vec<Driver>,
    fingerprint: Fingerprint,
    name: &'static str,
    result: ProbeResult,
) -> Phase {
    let node = create_node(nodes.len() as u8, &[fingerprint]);
    nodes.push(Driver { now: nodes[0].now, probe_results: [(name, result)].into(), ..node });
    *run_nodes(nodes, 20).last().unwrap()
}

/// Replaces the process of `node` with one that has the same name and `fingerprint`.
fn restart_node(node: &mut Driver, index: u8, fingerprint: Fingerprint) {
    *node =
        Driver { now: node.now, ..Driver::new(&format!("cache-{index}"), node.store.clone(), index + 100) };
    node.machine.set_fingerprints(vec![fingerprint]);
}

/// Gives all `nodes` the store and the time of the last one, and runs them.
fn resume_nodes(nodes: &mut [Driver]) -> Vec<Phase> {
    let (store, now) = nodes.last().map(|node| (node.store.clone(), node.now)).unwrap();
    nodes.iter_mut().for_each(|node| (node.store, node.now) = (store.clone(), now));
    run_nodes(nodes, 20)
}

#[test]
fn only_one_secret_forms_the_ring_if_nodes_start_together() {
    let mut nodes = [create_node(0, &[OLD]), create_node(1, &[NEW]), create_node(2, &[OLD])];
    assert_eq!(run_nodes(&mut nodes, 30), [Phase::Serving, Phase::SecretMismatch, Phase::Serving]);
    assert_eq!(nodes.each_ref().map(Driver::count_epochs), [1, 0, 1]);
}

#[test]
fn rotation_admits_the_new_secret_and_then_refuses_the_old_one() {
    let mut nodes = vec![create_node(0, &[OLD])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[NEW, OLD]), Phase::Serving);
    assert_eq!(add_node(&mut nodes, &[OLD]), Phase::Serving);
    nodes.iter_mut().for_each(|node| node.machine.set_fingerprints(vec![NEW]));
    run_nodes(&mut nodes, 3);
    assert_eq!(add_node(&mut nodes, &[NEW]), Phase::Serving);
    assert_eq!(add_node(&mut nodes, &[OLD]), Phase::SecretMismatch);
    nodes[4].machine.set_fingerprints(vec![NEW]);
    assert_eq!(run_nodes(&mut nodes, 3), [Phase::Serving; 5]);
    assert!(nodes.iter().all(|node| node.count_epochs() == 1));
}

#[test]
fn as_many_nodes_with_another_secret_replace_members_that_have_crashed() {
    let mut nodes = [create_node(0, &[OLD]), create_node(1, &[OLD])];
    run_nodes(&mut nodes, 1);
    let mut nodes = [2, 3].map(|index| Driver {
        store: nodes[0].store.clone(),
        probe_results: ["cache-0", "cache-1"].map(|name| (name, ProbeResult::Exited)).into(),
        ..create_node(index, &[NEW])
    });
    assert_eq!(run_nodes(&mut nodes, 4), [Phase::SecretMismatch; 2]);
    assert_eq!(run_nodes(&mut nodes, 5), [Phase::Serving; 2]);
}

#[test]
fn crashed_members_restart_with_another_secret_at_new_addresses() {
    let mut nodes = [0, 1, 2].map(|index| create_node(index, &[OLD]));
    run_nodes(&mut nodes, 1);
    nodes.iter_mut().zip(0..).for_each(|(node, index)| restart_node(node, index, NEW));
    assert_eq!(run_nodes(&mut nodes, 10), [Phase::Serving; 3]);
}

#[test]
fn one_node_with_another_secret_does_not_take_the_ring_of_two_crashed_members() {
    let mut nodes = [create_node(0, &[OLD]), create_node(1, &[OLD]), create_node(2, &[NEW])];
    run_nodes(&mut nodes[..2], 1);
    nodes[2].store = nodes[0].store.clone();
    nodes[2].probe_results = ["cache-0", "cache-1"].map(|name| (name, ProbeResult::Exited)).into();
    run_nodes(&mut nodes[2..], 100);
    nodes[..2].iter_mut().zip(0..).for_each(|(node, index)| restart_node(node, index, OLD));
    assert_eq!(resume_nodes(&mut nodes), [Phase::Serving, Phase::Serving, Phase::SecretMismatch]);
}

#[test]
fn node_with_another_secret_that_starts_beside_a_silent_member_does_not_remove_it() {
    let mut nodes = [create_node(0, &[OLD]), create_node(1, &[NEW])];
    run_nodes(&mut nodes[..1], 1);
    nodes[1].store = nodes[0].store.clone();
    run_nodes(&mut nodes[1..], 100);
    assert_eq!(resume_nodes(&mut nodes), [Phase::Serving, Phase::SecretMismatch]);
    assert_eq!(nodes[0].count_epochs(), 1);
}

#[test]
fn node_with_another_secret_does_not_remove_a_member_that_has_run_under_its_name() {
    let mut nodes = [create_node(0, &[OLD]), create_node(1, &[])];
    restart_node(&mut nodes[1], 0, NEW);
    run_nodes(&mut nodes, 5);
    run_nodes(&mut nodes[1..], 100);
    assert_eq!(resume_nodes(&mut nodes), [Phase::Serving, Phase::SecretMismatch]);
}

#[test]
#[should_panic(expected = "the member is locked out")]
fn member_restarts_after_a_node_with_another_secret_has_found_the_ring_empty() {
    let mut nodes = [create_node(0, &[OLD]), create_node(1, &[NEW])];
    run_nodes(&mut nodes[..1], 1);
    nodes[0].machine.start_leave();
    nodes[0].execute_transaction();
    nodes[1].store = nodes[0].store.clone();
    run_nodes(&mut nodes[1..], 20);
    restart_node(&mut nodes[0], 0, OLD);
    assert_eq!(resume_nodes(&mut nodes)[0], Phase::Serving, "the member is locked out");
}

#[test]
fn member_of_an_earlier_release_admits_a_node_at_once_even_under_a_name_with_other_fingerprints() {
    let mut nodes = [create_node(0, &[OLD])];
    run_nodes(&mut nodes, 1);
    let mut driver = Driver { store: nodes[0].store.clone(), ..create_node(1, &[NEW]) };
    let record = super::create_member(1, PurgePosition::default()).record;
    let writes = vec![put_value(&format_member_key("cache-0"), &record)];
    driver.store.execute(&Transaction { writes, ..Transaction::default() });
    driver.probe_results.insert("cache-0", ProbeResult::SharedSecret);
    assert_eq!(run_nodes(&mut [driver], 1), [Phase::Serving]);
}

#[test]
fn member_of_an_earlier_release_refuses_a_node_until_it_accepts_its_credential() {
    let mut nodes = vec![create_node(0, &[])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_probing_node(&mut nodes, NEW, "cache-0", ProbeResult::OtherSecret), Phase::SecretMismatch);
    nodes[1].probe_results.clear();
    assert_eq!(run_nodes(&mut nodes[1..], 100), [Phase::SecretMismatch]);
    nodes[1].probe_results.insert("cache-0", ProbeResult::SharedSecret);
    assert_eq!(resume_nodes(&mut nodes), [Phase::Serving; 2]);
}

#[test]
#[should_panic(expected = "the ring has two secrets")]
fn node_with_another_secret_does_not_join_a_paused_member_of_an_earlier_release() {
    let mut nodes = [create_node(0, &[]), create_node(1, &[NEW])];
    run_nodes(&mut nodes[..1], 1);
    nodes[1].store = nodes[0].store.clone();
    run_nodes(&mut nodes[1..], 20);
    nodes[1].probe_results.insert("cache-0", ProbeResult::OtherSecret);
    assert_ne!(resume_nodes(&mut nodes), [Phase::Serving; 2], "the ring has two secrets");
}

#[test]
fn refused_node_takes_the_ring_neither_from_silent_members_nor_after_a_wipe() {
    let mut nodes = vec![create_node(0, &[OLD])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[NEW]), Phase::SecretMismatch);
    assert_eq!(run_nodes(&mut nodes[1..], 20), [Phase::SecretMismatch]);
    assert_eq!(nodes[1].read_store().members.len(), 1);
    nodes[1].store = MemoryStore::default();
    assert_eq!(run_nodes(&mut nodes[1..], 20), [Phase::SecretMismatch]);
}

#[test]
fn node_with_another_secret_does_not_block_an_upgrade() {
    let mut nodes = vec![create_node(0, &[])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[NEW]), Phase::Serving);
    assert_eq!(add_probing_node(&mut nodes, OLD, "cache-0", ProbeResult::SharedSecret), Phase::Serving);
}

#[test]
fn node_that_was_refused_joins_once_the_other_node_has_stopped() {
    let mut nodes = vec![create_node(0, &[NEW])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[OLD]), Phase::SecretMismatch);
    nodes[1].probe_results.insert("cache-0", ProbeResult::Exited);
    assert_eq!(run_nodes(&mut nodes[1..], 60), [Phase::Serving], "the node stays out");
}

#[test]
fn outage_of_the_store_does_not_end_a_refusal() {
    let mut nodes = vec![create_node(0, &[OLD])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[NEW]), Phase::SecretMismatch);
    nodes[1].probe_results.insert("cache-0", ProbeResult::Exited);
    nodes[1].now += std::time::Duration::from_secs(600);
    assert_eq!(run_nodes(&mut nodes[1..], 40), [Phase::SecretMismatch]);
}

#[test]
fn member_that_missed_a_rotation_does_not_lock_out_the_others() {
    for is_wiped in [false, true] {
        let mut nodes = [create_node(0, &[OLD]), create_node(1, &[OLD])];
        for fingerprints in [vec![OLD], vec![NEW, OLD], vec![NEW]] {
            nodes[1].machine.set_fingerprints(fingerprints);
            run_nodes(&mut nodes, 3);
        }
        if is_wiped {
            nodes[0].store = MemoryStore::default();
        }
        assert_eq!(run_nodes(&mut nodes[..1], 20), [Phase::Serving]);
        assert_eq!(nodes[0].read_store().members.len(), 1);
        nodes[1].now = nodes[0].now;
        assert_eq!(run_nodes(&mut nodes, 20), [Phase::Serving; 2], "is_wiped: {is_wiped}");
    }
}

#[test]
fn secret_that_a_node_never_had_as_a_member_does_not_admit_it_later() {
    let mut nodes = [create_node(0, &[OLD]), create_node(1, &[OLD])];
    nodes[1].machine.set_fingerprints(vec![NEW]);
    assert_eq!(run_nodes(&mut nodes, 90), [Phase::Serving, Phase::SecretMismatch]);
}

#[test]
fn member_returns_from_a_long_partition_beside_a_node_with_another_secret() {
    let mut nodes = vec![create_node(0, &[OLD])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[NEW]), Phase::SecretMismatch);
    nodes.reverse();
    run_nodes(&mut nodes[..1], 60);
    nodes[1].now = nodes[0].now;
    assert_eq!(run_nodes(&mut nodes, 90)[1], Phase::Serving, "the member is locked out");
}

#[test]
fn member_does_not_join_a_new_node_with_a_retired_secret() {
    let mut nodes = vec![create_node(0, &[OLD])];
    run_nodes(&mut nodes, 3);
    nodes[0].machine.set_fingerprints(vec![NEW]);
    run_nodes(&mut nodes, 3);
    let node = Driver { store: MemoryStore::default(), now: nodes[0].now, ..create_node(1, &[OLD]) };
    nodes.insert(0, node);
    assert_eq!(run_nodes(&mut nodes[..1], 20), [Phase::Serving]);
    nodes[1].now = nodes[0].now;
    assert_eq!(run_nodes(&mut nodes, 20), [Phase::Serving, Phase::SecretMismatch]);
}

#[test]
fn member_of_an_earlier_release_does_not_prolong_a_refusal() {
    let mut nodes = vec![create_node(0, &[NEW])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[OLD]), Phase::SecretMismatch);
    assert_eq!(add_node(&mut nodes, &[]), Phase::Serving);
    assert_eq!(run_nodes(&mut nodes[1..], 60), [Phase::Serving; 2]);
}

#[test]
fn member_does_not_join_a_member_that_restarted_with_a_retired_secret() {
    for is_wiped in [false, true] {
        let mut nodes = [create_node(0, &[OLD]), create_node(1, &[OLD])];
        run_nodes(&mut nodes, 3);
        nodes.iter_mut().for_each(|node| node.machine.set_fingerprints(vec![NEW]));
        run_nodes(&mut nodes, 3);
        restart_node(&mut nodes[1], 1, OLD);
        let mut expected = [Phase::Serving, Phase::SecretMismatch];
        if is_wiped {
            nodes[1].store = MemoryStore::default();
            expected.reverse();
        }
        run_nodes(&mut nodes[1..], 20);
        assert_eq!(resume_nodes(&mut nodes), expected, "is_wiped: {is_wiped}");
    }
}

/// Returns nodes with the `NEW` secret and the given `indexes`, on the store of `member_count` crashed members with the
/// `OLD` one. The members' addresses refuse connections if `has_exited`, and time out otherwise.
fn create_replacements(member_count: u8, indexes: &[u8], has_exited: bool) -> Vec<Driver> {
    let mut members = Vec::from_iter((0..member_count).map(|index| create_node(index, &[OLD])));
    run_nodes(&mut members, 1);
    let results =
        ["cache-0", "cache-1", "cache-2", "cache-3", "cache-4"].map(|name| (name, ProbeResult::Exited));
    let nodes = indexes.iter().map(|index| {
        let mut node = Driver { store: members[0].store.clone(), ..create_node(*index, &[]) };
        restart_node(&mut node, *index, NEW);
        node.probe_results.extend(results.into_iter().filter(|_| has_exited));
        node
    });
    nodes.collect()
}

#[test]
fn majority_of_the_members_serves_on_a_snapshot_from_before_a_rotation() {
    assert_eq!(run_nodes(&mut create_replacements(3, &[0, 1], true), 10), [Phase::Serving; 2]);
    assert_eq!(run_nodes(&mut create_replacements(5, &[0, 2, 4], true), 10), [Phase::Serving; 3]);
}

#[test]
fn majority_of_the_members_removes_an_unreachable_member_after_eight_member_timeouts() {
    let mut nodes = create_replacements(3, &[0, 1], false);
    assert_eq!(run_nodes(&mut nodes, 45), [Phase::SecretMismatch; 2]);
    assert_eq!(run_nodes(&mut nodes, 7), [Phase::Serving; 2]);
}

#[test]
fn ring_keeps_its_secret_unless_a_majority_of_its_names_has_another() {
    for (member_count, indexes) in [(3, &[0][..]), (5, &[0, 1]), (3, &[3, 4])] {
        let phases = run_nodes(&mut create_replacements(member_count, indexes, true), 100);
        assert_eq!(phases, vec![Phase::SecretMismatch; indexes.len()], "indexes: {indexes:?}");
    }
}

#[test]
#[should_panic(expected = "the node is refused")]
fn one_node_with_another_secret_replaces_two_members_that_have_crashed() {
    let mut nodes = create_replacements(2, &[2], true);
    assert_eq!(run_nodes(&mut nodes, 4), [Phase::SecretMismatch]);
    assert_eq!(run_nodes(&mut nodes, 200), [Phase::Serving], "the node is refused");
}

#[test]
#[should_panic(expected = "the node is refused")]
fn one_of_two_members_serves_on_a_snapshot_from_before_a_rotation() {
    assert_eq!(
        run_nodes(&mut create_replacements(2, &[0], true), 60),
        [Phase::Serving],
        "the node is refused"
    );
}

#[test]
#[should_panic(expected = "the node is refused")]
fn node_that_was_refused_joins_once_the_host_of_the_other_node_is_lost() {
    let mut nodes = vec![create_node(0, &[NEW])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[OLD]), Phase::SecretMismatch);
    assert_eq!(run_nodes(&mut nodes[1..], 60), [Phase::Serving], "the node is refused");
}

#[test]
#[should_panic(expected = "the members are locked out")]
fn nodes_with_the_same_names_and_another_secret_do_not_replace_paused_members() {
    let mut nodes = [0, 1, 2, 3].map(|index| create_node(index, &[OLD]));
    run_nodes(&mut nodes[..2], 1);
    nodes[2].store = nodes[0].store.clone();
    nodes[2..].iter_mut().zip(0..).for_each(|(node, index)| restart_node(node, index, NEW));
    run_nodes(&mut nodes[2..], 12);
    assert_eq!(resume_nodes(&mut nodes)[..2], [Phase::Serving; 2], "the members are locked out");
}

#[test]
#[should_panic(expected = "the member is locked out")]
fn restarts_of_one_node_with_another_secret_do_not_replace_all_crashed_members() {
    let mut nodes = create_replacements(3, &[3], true);
    for _ in 0..2 {
        assert_eq!(run_nodes(&mut nodes, 11), [Phase::SecretMismatch]);
        let probe_results = nodes[0].probe_results.clone();
        restart_node(&mut nodes[0], 3, NEW);
        nodes[0].probe_results = probe_results;
    }
    run_nodes(&mut nodes, 11);
    assert_eq!(add_node(&mut nodes, &[OLD]), Phase::Serving, "the member is locked out");
}
