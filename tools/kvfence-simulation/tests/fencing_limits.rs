//! Expected failures for the assumptions of fencing. `journal/bug-limits-of-fencing.md` has the arguments.

mod support;

use kvfence_simulation::{Defect, Fault, STORE_HOST, Settings};
use support::{Cluster, HOUR, SECOND, create_outage_settings};

fn assert_ring_has_all_serving_epochs(cluster: &Cluster) {
    let ring = cluster.world.read_ring();
    let mut epochs = cluster.list_serving_epochs().into_iter().flatten();
    assert!(epochs.all(|epoch| ring.contains_epoch(&epoch)), "known issue: a node serves outside the ring");
}

#[test]
#[should_panic(expected = "known issue")]
fn wipe_that_only_new_nodes_see_fences_nodes_that_serve_on_promises() {
    let mut cluster = Cluster::start(0, create_outage_settings(4));
    cluster.world.inject_fault(Fault::Cut(cluster.hosts.clone(), vec![STORE_HOST], HOUR));
    cluster.world.inject_fault(Fault::WipeStore);
    cluster.apply_fault(Fault::AddNode("fresh".into()), SECOND * 10);
    assert_ring_has_all_serving_epochs(&cluster);
}

#[test]
#[should_panic(expected = "known issue")]
fn node_whose_clock_was_frozen_is_fenced_when_it_resumes() {
    let mut cluster = Cluster::start(0, Settings::new(4));
    cluster.apply_fault(Fault::Freeze(cluster.hosts[0], SECOND * 20), SECOND * 20);
    assert_ring_has_all_serving_epochs(&cluster);
}

#[test]
#[should_panic(expected = "known issue")]
fn node_that_joined_after_a_restored_snapshot_is_fenced_at_once() {
    let mut cluster = Cluster::start(0, Settings::new(1));
    cluster.world.inject_fault(Fault::SaveSnapshot);
    cluster.apply_fault(Fault::AddNode("late".into()), SECOND * 2);
    cluster.hosts = cluster.world.list_node_hosts();
    cluster.world.inject_fault(Fault::Cut(cluster.hosts.clone(), vec![STORE_HOST], HOUR));
    cluster.world.inject_fault(Fault::RestoreSnapshot(0));
    cluster.apply_fault(Fault::AddNode("fresh".into()), SECOND);
    assert_ring_has_all_serving_epochs(&cluster);
}

#[test]
#[should_panic(expected = "known issue")]
fn restore_that_closes_no_connection_revives_no_epoch() {
    let mut cluster =
        Cluster::start(0, Settings { defect: Some(Defect::IgnoreStoreRestart), ..Settings::new(2) });
    let old_epoch = cluster.list_serving_epochs()[0];
    cluster.apply_fault(Fault::Pause(cluster.hosts[0], SECOND * 20), SECOND / 10);
    cluster.apply_fault(Fault::SaveSnapshot, SECOND * 15);
    cluster.world.inject_fault(Fault::Kill(cluster.hosts[1]));
    cluster.apply_fault(Fault::RestoreSnapshot(0), SECOND * 10);
    assert_ne!(cluster.list_serving_epochs()[0], old_epoch, "known issue: a removed epoch serves again");
}
