//! An outage of the store while two of a node's removers are down.

use super::cluster::{Cluster, SECOND};

#[test]
#[should_panic(expected = "running nodes have lost their epochs")]
fn running_nodes_keep_their_epochs_if_two_peers_crash_in_an_outage() {
    let mut cluster = Cluster::default().start(6);
    cluster.set_store_reachable(false);
    cluster.nodes[0].is_running = false;
    cluster.run_for(SECOND * 20);
    assert_eq!(cluster.list_serving_epochs().len(), 5);

    cluster.nodes[1].is_running = false;
    cluster.run_for(SECOND * 20);
    assert_eq!(cluster.list_serving_epochs().len(), 4, "running nodes have lost their epochs");
}
