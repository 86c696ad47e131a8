//! Nodes that reach the store and not each other. All durations are simulated.

mod support;

use kvfence_core::membership::Phase;
use kvfence_simulation::{Fault, Settings, Workload};
use support::{Cluster, HOUR, SECOND, start_clusters};

fn assert_epochs_survive(cluster: &mut Cluster, fault: Fault) {
    let epochs = cluster.list_serving_epochs();
    cluster.world.inject_fault(fault);
    cluster.assert_no_node_is_fenced(SECOND * 60);
    assert_eq!(cluster.list_serving_epochs(), epochs);
}

#[test]
fn unreachable_node_leaves_within_20_seconds_and_returns_only_when_it_is_reachable() {
    for (index, mut cluster) in start_clusters(&[2, 3, 4, 20]).enumerate() {
        let (epochs, host) = (cluster.list_serving_epochs(), cluster.hosts[0]);
        // With two nodes, a cut in both directions does not show which of them is at fault.
        let fault = match index % 2 == 0 || epochs.len() == 2 {
            true => Fault::BlockAddress(host, SECOND * 80),
            false => Fault::Cut(vec![host], cluster.hosts[1..].to_vec(), SECOND * 80),
        };
        cluster.apply_fault(fault, SECOND * 20);
        assert_eq!(cluster.count_members(), epochs.len() - 1);
        cluster.world.run_for(SECOND * 59);
        let statistics = cluster.world.get_statistics(host);
        assert_eq!((statistics.phase, statistics.epoch_count), (Phase::Unreachable, 1));
        cluster.assert_rejoin(SECOND * 6);
        assert_eq!(cluster.list_serving_epochs()[1..], epochs[1..]);
    }
}

#[test]
fn short_block_of_an_address_ends_no_epoch() {
    for mut cluster in start_clusters(&[2, 4]) {
        let fault = Fault::BlockAddress(cluster.hosts[0], SECOND * 5);
        assert_epochs_survive(&mut cluster, fault);
    }
}

#[test]
fn node_stays_while_one_peer_reaches_it() {
    for mut cluster in start_clusters(&[3, 8]) {
        let fault = Fault::Cut(vec![cluster.hosts[0]], cluster.hosts[2..].to_vec(), HOUR);
        assert_epochs_survive(&mut cluster, fault);
    }
}

/// Some members have only joiners as their successors.
#[test]
fn members_stay_beside_many_joiners_that_reach_only_each_other() {
    let mut cluster = Cluster::start(0, Settings::new(3));
    let epochs = cluster.list_serving_epochs();
    (0..24).for_each(|index| _ = cluster.add_node(&format!("joiner-{index}")));
    let (members, joiners) = cluster.hosts.split_at(epochs.len());
    cluster.apply_fault(Fault::Cut(members.to_vec(), joiners.to_vec(), HOUR), SECOND * 60);
    assert_eq!(cluster.list_serving_epochs()[..epochs.len()], epochs);
}

#[test]
fn joiner_becomes_ready_although_one_member_cannot_exchange_blocks_with_it() {
    let mut cluster = Cluster::start(0, Settings { client_count: 0, ..Settings::new(5) });
    let group = cluster.world.add_clients(1, Workload { prompt_count: 200, ..Workload::FEW_BLOCKS });
    cluster.world.set_load_factor(group, 0.0);
    cluster.world.run_for(SECOND);
    cluster.world.prefill_prompts(group);
    let index = cluster.add_node("joiner");
    let joiner = cluster.hosts[index];
    cluster.apply_fault(Fault::Cut(vec![cluster.hosts[0]], vec![joiner], HOUR), SECOND * 120);
    assert_eq!(cluster.count_serving(), 6);
    assert!(cluster.world.is_ready(joiner));
}

/// No node can tell the first one's inbound rule from the second one's outbound rule. `journal/control-plane.md` has the proof.
#[test]
fn node_of_two_that_its_peer_cannot_reach_leaves_and_the_peer_keeps_its_epoch() {
    let mut cluster = Cluster::start(0, Settings::new(2));
    let epochs = cluster.list_serving_epochs();
    cluster.apply_fault(Fault::BlockAddress(cluster.hosts[0], HOUR), SECOND * 30);
    assert_eq!(cluster.list_serving_epochs(), [None, epochs[1]]);
}

#[test]
fn nodes_that_all_block_each_other_stay() {
    for mut cluster in start_clusters(&[2, 4, 12]) {
        let fault = Fault::Cut(cluster.hosts.clone(), cluster.hosts.clone(), HOUR);
        assert_epochs_survive(&mut cluster, fault);
    }
}

#[test]
fn partition_into_halves_ends_no_epoch() {
    for mut cluster in start_clusters(&[4, 8]) {
        let (first, second) = cluster.hosts.split_at(cluster.hosts.len() / 2);
        let fault = Fault::Cut(first.to_vec(), second.to_vec(), HOUR);
        assert_epochs_survive(&mut cluster, fault);
    }
}

#[test]
fn unreachable_node_joins_again_when_its_peers_are_gone() {
    let mut cluster = Cluster::start(0, Settings::new(3));
    cluster.apply_fault(Fault::BlockAddress(cluster.hosts[0], HOUR), SECOND * 30);
    cluster.hosts.split_off(1).into_iter().for_each(|host| cluster.world.inject_fault(Fault::Kill(host)));
    cluster.assert_convergence(SECOND * 20);
}

#[test]
fn unreachable_node_stops_on_request() {
    for delay in [SECOND * 12, SECOND * 30] {
        let mut cluster = Cluster::start(0, Settings::new(3));
        cluster.apply_fault(Fault::BlockAddress(cluster.hosts[0], SECOND * 31), delay);
        assert_eq!(cluster.world.get_statistics(cluster.hosts[0]).phase, Phase::Unreachable);
        cluster.apply_fault(Fault::Leave(cluster.hosts[0]), SECOND * 40);
        assert!(cluster.world.has_converged() && cluster.count_members() == 2);
    }
}
