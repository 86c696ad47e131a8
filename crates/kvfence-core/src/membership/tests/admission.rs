//! Nodes with different secrets on one store.

use super::driver::Driver;
use crate::membership::records::{build_new_cluster_transaction, format_member_key, put_value};
use crate::membership::store::{MemoryStore, Transaction};
use crate::membership::{Fingerprint, Phase, PurgePosition};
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
fn node_with_another_secret_replaces_members_that_have_crashed() {
    let mut nodes = [create_node(0, &[OLD]), create_node(1, &[OLD])];
    run_nodes(&mut nodes, 1);
    let mut nodes = [Driver { store: nodes[0].store.clone(), ..create_node(2, &[NEW]) }];
    assert_eq!(run_nodes(&mut nodes, 4), [Phase::SecretMismatch]);
    assert_eq!(run_nodes(&mut nodes, 5), [Phase::Serving]);
}

#[test]
fn member_of_an_earlier_release_refuses_nobody_even_under_a_name_with_fingerprints() {
    let mut nodes = [create_node(0, &[OLD])];
    run_nodes(&mut nodes, 1);
    let mut driver = Driver { store: nodes[0].store.clone(), ..create_node(1, &[NEW]) };
    let record = super::create_member(1, PurgePosition::default()).record;
    let writes = vec![put_value(&format_member_key("cache-0"), &record)];
    driver.store.execute(&Transaction { writes, ..Transaction::default() });
    assert_eq!(run_nodes(&mut [driver], 1), [Phase::Serving]);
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
    add_node(&mut nodes, &[NEW]);
    assert_eq!(add_node(&mut nodes, &[OLD]), Phase::Serving);
}

#[test]
fn node_that_was_refused_joins_once_the_other_node_has_stopped() {
    let mut nodes = vec![create_node(0, &[NEW])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[OLD]), Phase::SecretMismatch);
    assert_eq!(run_nodes(&mut nodes[1..], 60), [Phase::Serving], "the node stays out");
}

#[test]
fn outage_of_the_store_does_not_end_a_refusal() {
    let mut nodes = vec![create_node(0, &[OLD])];
    run_nodes(&mut nodes, 1);
    assert_eq!(add_node(&mut nodes, &[NEW]), Phase::SecretMismatch);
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
#[should_panic(expected = "the member is locked out")]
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
    let node = Driver { store: nodes[0].store.clone(), now: nodes[0].now, ..create_node(1, &[OLD]) };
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
#[should_panic(expected = "the ring has two secrets")]
fn member_does_not_join_a_member_that_restarted_with_a_retired_secret() {
    let mut nodes = [create_node(0, &[OLD]), create_node(1, &[OLD])];
    run_nodes(&mut nodes, 3);
    nodes.iter_mut().for_each(|node| node.machine.set_fingerprints(vec![NEW]));
    run_nodes(&mut nodes, 3);
    nodes[0] = Driver { now: nodes[0].now, ..Driver::new("cache-0", nodes[0].store.clone(), 2) };
    nodes[0].machine.set_fingerprints(vec![OLD]);
    run_nodes(&mut nodes[..1], 20);
    nodes[1].now = nodes[0].now;
    assert_ne!(run_nodes(&mut nodes, 20), [Phase::Serving; 2], "the ring has two secrets");
}
