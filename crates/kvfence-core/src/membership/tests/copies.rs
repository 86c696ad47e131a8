//! Reverts and copies of the store, which close no connection.

use super::cluster::{Cluster, SECOND};
use crate::membership::{MIN_MEMBER_TIMEOUT, PeerCall, PeerRequest, Timing};

/// The revert undoes all heartbeats of the second node between two of the first one's.
#[test]
fn revert_removes_no_node_during_its_lease_if_its_remover_has_a_longer_member_timeout() {
    let timeouts = [MIN_MEMBER_TIMEOUT, SECOND, SECOND * 2, SECOND * 6];
    for (member_timeout, delay) in
        timeouts.into_iter().flat_map(|each| (0..3).map(move |delay| (each, delay)))
    {
        let mut cluster = Cluster::default().start(1);
        cluster.timing = Timing { member_timeout, ..Timing::default() };
        let mut cluster = cluster.start(1);
        cluster.run_for(SECOND * delay);
        let heartbeat_count = cluster.get_statistics(0).heartbeat_count;
        cluster.wait_until(SECOND * 2, |cluster| cluster.get_statistics(0).heartbeat_count > heartbeat_count);
        let (snapshot, epoch) = (cluster.store.clone(), cluster.nodes[1].lease.unwrap().epoch);
        cluster.run_for(SECOND * 95 / 100);
        (cluster.store, cluster.nodes[1].reaches_store) = (snapshot, false);
        cluster.wait_until(SECOND * 7, |cluster| {
            let is_serving = cluster.list_serving_epochs().contains(&epoch);
            let is_removed = cluster.read_rings().iter().any(|ring| {
                ring.version.generation == epoch.generation
                    && !ring.contains_epoch(&epoch)
                    && !ring.lost_epochs.contains(&epoch)
            });
            assert!(!(is_serving && is_removed), "a removed node with {member_timeout:?} has a lease");
            !is_serving
        });
    }
}

#[test]
fn two_histories_of_the_store_give_different_rings_different_versions() {
    let [first, second] = [1, 2].map(|running_index| {
        let mut cluster = Cluster::default().start(1);
        cluster.add_nodes(2);
        cluster.nodes[3 - running_index].is_running = false;
        cluster.wait_until(SECOND, |cluster| cluster.read_ring().members.len() == 2);
        cluster.read_ring()
    });
    let [first_revisions, second_revisions] = [first.version, second.version]
        .map(|version| (version.generation, version.revision, version.member_revision));
    assert!(first_revisions == second_revisions && first.members != second.members);
    assert_ne!(first.version, second.version);
}

/// The first node's results are so late that the second one reports later heartbeats than they have.
#[test]
fn report_that_overtakes_a_result_of_the_store_ends_no_generation() {
    let mut cluster = Cluster::default().start(2);
    let (epochs, epoch) = (cluster.list_serving_epochs(), cluster.nodes[1].lease.unwrap().epoch);
    let request = PeerRequest::CheckAddress {
        incarnation: epoch.incarnation,
        checker: 0,
        generation: epoch.generation,
    };
    cluster.nodes[0].result_delay = SECOND * 3 / 2;
    for _ in 0..100 {
        cluster.run_for(SECOND / 10);
        let call = PeerCall { address: "1".into(), request: request.clone(), sent_at: cluster.now };
        let reply = cluster.access_machine(1).handle_peer_request(&request, call.sent_at);
        cluster.access_machine(0).handle_peer_reply(&call, reply, call.sent_at);
    }
    assert_eq!(cluster.list_serving_epochs(), epochs);
}
