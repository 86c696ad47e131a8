//! The nodes and the purges that a caller's `are_old_nodes_stopped` covers.

use super::cluster::{Cluster, SECOND, create_request};
use crate::membership::records::{PurgePosition, PurgeRecord, PurgeScope, decode_value, encode_value};
use crate::membership::store::Entry;
use crate::purge::{PurgeReply, PurgeRequest, PurgeWait, PurgeWaitCause};

/// Returns a cluster whose first three nodes are lost.
fn lose_majority(mut cluster: Cluster) -> Cluster {
    cluster.nodes[..3].iter_mut().for_each(|node| node.is_running = false);
    cluster.wait_until(SECOND * 30, |cluster| cluster.read_ring().lost_epochs.len() == 3);
    cluster
}

fn create_tenant_request(tenant: &str, call_id: u64, are_old_nodes_stopped: bool) -> PurgeRequest {
    let request = create_request(call_id, are_old_nodes_stopped);
    PurgeRequest { tenant: tenant.into(), may_purge_all_tenants: false, ..request }
}

/// Asserts that `request` still waits after a minute, and returns the cause.
#[track_caller]
fn find_wait_cause(cluster: &mut Cluster, index: usize, request: &PurgeRequest) -> PurgeWaitCause {
    cluster.call_purge(index, request).unwrap();
    cluster.run_for(SECOND * 60);
    match cluster.call_purge(index, request) {
        Ok(PurgeReply::Waiting(PurgeWait { cause, .. })) => cause,
        answer => panic!("the purge does not wait: {answer:?}"),
    }
}

#[test]
fn statement_covers_no_member_that_is_lost_after_its_ring() {
    for may_purge_all_tenants in [true, false] {
        let cluster = Cluster::create_new().start(5);
        let ring_version = cluster.read_ring().version;
        let mut cluster = lose_majority(cluster);
        let request = PurgeRequest { ring_version, may_purge_all_tenants, ..create_request(1, true) };
        let cause = find_wait_cause(&mut cluster, 4, &request);
        assert_eq!(cause, PurgeWaitCause::LostMembers { member_count: 3 });

        let repetition = PurgeRequest { ring_version: cluster.read_ring().version, call_id: 2, ..request };
        assert!(cluster.complete_purge(4, &repetition).0 < SECOND * 11);
    }
}

#[test]
fn statement_covers_no_node_that_a_restore_has_hidden_after_its_ring() {
    let mut cluster = Cluster::default().start(1);
    let snapshot = cluster.store.clone();
    cluster = cluster.start(2);
    let ring_version = cluster.read_ring().version;
    cluster.nodes.iter_mut().for_each(|node| node.is_running = false);
    cluster.restore_store(&snapshot);
    cluster.add_nodes(1);
    cluster.run_for(SECOND * 15);
    let request = PurgeRequest { ring_version, ..create_request(1, true) };
    assert_eq!(cluster.read_ring().version.generation, ring_version.generation);
    assert_ne!(find_wait_cause(&mut cluster, 3, &request), PurgeWaitCause::Leases);
}

#[test]
fn statement_holds_across_joins_and_other_purges() {
    let mut cluster = Cluster::default().start(2);
    let ring_version = cluster.read_ring().version;
    cluster.call_purge(1, &create_request(1, false)).unwrap();
    cluster = cluster.start(1);
    let request = PurgeRequest { ring_version, ..create_request(2, true) };
    assert!(cluster.complete_purge(0, &request).0 < SECOND * 11);
}

#[test]
fn statement_of_one_tenant_ends_only_the_waits_of_its_own_purges() {
    for (mut cluster, expected_cause) in [
        (Cluster::default().start(5), PurgeWaitCause::HiddenNodes),
        (lose_majority(Cluster::create_new().start(5)), PurgeWaitCause::LostMembers { member_count: 3 }),
    ] {
        let earlier = create_tenant_request("globex", 1, false);
        cluster.call_purge(4, &earlier).unwrap();
        assert!(cluster.complete_purge(4, &create_tenant_request("globex", 2, true)).0 < SECOND * 11);
        assert!(cluster.complete_purge(3, &earlier).0 < SECOND * 3);

        let other = create_tenant_request("acme", 3, false);
        assert_eq!(find_wait_cause(&mut cluster, 4, &other), expected_cause);
        assert_eq!(
            find_wait_cause(&mut cluster, 4, &create_tenant_request("globex", 4, true)),
            expected_cause
        );
        assert_eq!(cluster.get_statistics(4).pending_purge_count, 2);

        assert!(cluster.complete_purge(3, &create_tenant_request("acme", 5, true)).0 < SECOND * 11);
        assert_eq!(cluster.get_statistics(4).pending_purge_count, 0);
    }
}

#[test]
fn purge_record_of_release_0_4_has_no_tenant_assurance() {
    let (position, scope) =
        (PurgePosition { sequence: 1, nonce: 2 }, PurgeScope { tenant: "acme".into(), model_version: None });
    let value = encode_value(&(position, 3_u64, &scope, true));
    let entry = Entry { key: String::new(), value, create_revision: 1, modify_revision: 1, put_count: 1 };
    let expected =
        PurgeRecord { position, call_id: 3, scope, are_old_nodes_stopped: true, has_tenant_assurance: false };
    assert_eq!(decode_value(&entry), Ok(expected));
}
