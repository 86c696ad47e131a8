//! Scripted faults with the default timing. All durations are simulated.

use std::time::Duration;

use kvfence_core::membership::{Phase, PurgeScope};
use kvfence_core::ring::Epoch;
use kvfence_simulation::{Fault, HostId, STORE_HOST, Settings, World};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

/// A cluster in its steady state. Dropping it checks the invariants.
struct Cluster {
    world: World,
    hosts: Vec<HostId>,
}

impl Cluster {
    fn start(seed: u64, settings: Settings) -> Self {
        let mut world = World::new(seed, settings);
        world.run_until(SECOND * 10, World::has_converged).unwrap();
        world.run_for(SECOND * 5 + Duration::from_millis(seed * 97));
        Self { hosts: world.list_node_hosts(), world }
    }

    fn apply_fault(&mut self, fault: Fault, duration: Duration) {
        self.world.inject_fault(fault);
        self.world.run_for(duration);
    }

    fn list_serving_epochs(&self) -> Vec<Option<Epoch>> {
        self.hosts.iter().map(|host| self.world.get_serving_epoch(*host)).collect()
    }

    fn count_serving(&self) -> usize {
        self.list_serving_epochs().iter().flatten().count()
    }

    fn count_members(&self) -> usize {
        self.world.read_ring().members.len()
    }

    fn assert_convergence(&mut self, timeout: Duration) {
        assert!(
            self.world.run_until(timeout, World::has_converged).is_some(),
            "no convergence in {timeout:?}"
        );
    }

    fn assert_no_node_is_fenced(&mut self, duration: Duration) {
        let hosts = &self.hosts;
        let is_any_fenced = |world: &World| hosts.iter().any(|host| world.get_serving_epoch(*host).is_none());
        assert_eq!(self.world.run_until(duration, is_any_fenced), None);
    }

    fn purge_tenant(&mut self, index: usize) {
        let scope = PurgeScope { tenant: "acme".into(), model_version: None };
        self.world.inject_fault(Fault::Purge(self.hosts[index], scope));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        assert!(
            std::thread::panicking() || self.world.get_violations().is_empty(),
            "{:?}",
            self.world.get_violations()
        );
    }
}

/// Returns clusters of each size under several seeds.
fn start_clusters(node_counts: &[usize]) -> impl Iterator<Item = Cluster> {
    node_counts.iter().flat_map(|count| (0..10).map(|seed| Cluster::start(seed, Settings::new(*count))))
}

fn create_fail_closed_settings(node_count: usize) -> Settings {
    let mut settings = Settings::new(node_count);
    settings.timing.outage_limit = Duration::ZERO;
    settings
}

#[test]
fn new_cluster_serves_at_once_and_an_empty_store_waits_one_timeout() {
    let measure_start =
        |settings| World::new(0, settings).run_until(SECOND * 8, World::has_converged).unwrap();
    assert!(measure_start(Settings::new(48)) <= SECOND / 2);
    assert!(measure_start(Settings { is_new_cluster: false, ..Settings::new(48) }) > SECOND * 11 / 2);
}

#[test]
fn paused_node_leaves_the_ring_and_returns_under_a_new_epoch() {
    for mut cluster in start_clusters(&[2, 3, 4, 48]) {
        let epochs = cluster.list_serving_epochs();
        cluster.apply_fault(Fault::Pause(cluster.hosts[0], SECOND * 20), SECOND * 10);
        assert_eq!(cluster.count_members(), epochs.len() - 1);
        cluster.world.run_for(SECOND * 10);
        cluster.assert_convergence(SECOND * 2);
        assert_ne!(cluster.list_serving_epochs()[0], epochs[0]);
        assert_eq!(cluster.list_serving_epochs()[1..], epochs[1..]);
    }
}

#[test]
fn election_of_three_seconds_fences_no_node_even_without_promises() {
    for seed in 0..30 {
        let mut cluster = Cluster::start(seed, create_fail_closed_settings(12));
        cluster.world.inject_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 3));
        cluster.assert_no_node_is_fenced(SECOND * 15);
    }
}

#[test]
fn fenced_nodes_resume_warm_after_an_outage() {
    let mut cluster = Cluster::start(0, create_fail_closed_settings(12));
    let epochs = cluster.list_serving_epochs();
    cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 60), SECOND * 60);
    assert_eq!(cluster.count_serving(), 0);
    cluster.world.run_for(SECOND * 10);
    assert_eq!(cluster.list_serving_epochs(), epochs);
}

#[test]
fn ten_minute_outage_keeps_the_hits_and_the_limit_ends_them() {
    let mut cluster = Cluster::start(0, Settings { client_count: 20, ..Settings::new(48) });
    cluster.world.run_for(SECOND * 60);
    let (epochs, before) = (cluster.list_serving_epochs(), cluster.world.get_counters());
    cluster.world.inject_fault(Fault::Isolate(vec![STORE_HOST], SECOND * 1000));
    cluster.assert_no_node_is_fenced(SECOND * 600);
    let after = cluster.world.get_counters();
    let (hit_count, get_count) = (after.hit_count - before.hit_count, after.get_count - before.get_count);
    assert!(get_count > 20_000 && hit_count * 100 >= get_count * 99, "{hit_count} hits of {get_count} gets");
    cluster.world.run_for(SECOND * 300);
    assert_eq!(cluster.count_serving(), 0);
    cluster.world.run_for(SECOND * 110);
    assert_eq!(cluster.list_serving_epochs(), epochs);
}

#[test]
fn node_lost_during_an_outage_is_the_only_one_fenced() {
    for mut cluster in start_clusters(&[4, 12]) {
        cluster.apply_fault(Fault::Isolate(vec![STORE_HOST], HOUR), SECOND * 10);
        cluster.apply_fault(Fault::Isolate(vec![cluster.hosts[0]], SECOND * 20), SECOND * 19);
        assert_eq!(
            (cluster.list_serving_epochs()[0], cluster.count_serving()),
            (None, cluster.hosts.len() - 1)
        );
        cluster.world.run_for(SECOND * 3);
        assert_eq!(cluster.world.get_statistics(cluster.hosts[0]).phase, Phase::ServingOnPromises);
    }
}

#[test]
fn node_that_alone_is_cut_off_from_the_store_is_removed() {
    for mut cluster in start_clusters(&[2, 4, 12]) {
        cluster.apply_fault(Fault::Cut(vec![cluster.hosts[0]], vec![STORE_HOST], HOUR), SECOND * 10);
        assert_eq!(
            (cluster.list_serving_epochs()[0], cluster.count_members()),
            (None, cluster.hosts.len() - 1)
        );
    }
}

#[test]
fn silent_quarter_of_the_nodes_is_removed() {
    for mut cluster in start_clusters(&[8, 48]) {
        let lost_count = cluster.hosts.len() / 4;
        cluster.apply_fault(Fault::Isolate(cluster.hosts[..lost_count].to_vec(), HOUR), SECOND * 10);
        assert_eq!(cluster.count_members(), 3 * lost_count);
    }
}

#[test]
fn quorum_without_the_store_is_removed_only_after_the_outage_limit() {
    let mut cluster = Cluster::start(0, Settings::new(4));
    cluster.apply_fault(Fault::Isolate(cluster.hosts[1..].to_vec(), HOUR), SECOND * 780);
    assert_eq!((cluster.count_serving(), cluster.count_members()), (4, 4));
    cluster.world.run_for(SECOND * 170);
    assert_eq!((cluster.count_serving(), cluster.count_members()), (1, 1));
}

#[test]
fn restarted_nodes_wait_for_their_predecessors_and_get_new_epochs() {
    for mut cluster in start_clusters(&[1, 4, 48]) {
        let epochs = cluster.list_serving_epochs();
        cluster.hosts.clone().into_iter().for_each(|host| cluster.world.inject_fault(Fault::Restart(host)));
        cluster.world.run_for(SECOND * 5);
        assert_eq!(cluster.count_serving(), 0);
        cluster.assert_convergence(SECOND * 6);
        assert!(cluster.list_serving_epochs().iter().all(|epoch| !epochs.contains(epoch)));
    }
}

#[test]
fn second_process_with_a_live_name_never_joins() {
    let mut cluster = Cluster::start(0, Settings::new(3));
    cluster.world.inject_fault(Fault::AddNode("cache-0".into()));
    cluster.assert_no_node_is_fenced(SECOND * 60);
    let duplicate = cluster.world.list_node_hosts()[3];
    assert_eq!(cluster.world.get_statistics(duplicate).phase, Phase::WaitingForPredecessor);
}

#[test]
fn frozen_clock_extends_a_lease_only_until_the_next_heartbeat() {
    for mut cluster in start_clusters(&[4]) {
        let old_epoch = cluster.list_serving_epochs()[0];
        cluster.apply_fault(Fault::Freeze(cluster.hosts[0], SECOND * 20), SECOND * 20);
        assert_eq!((cluster.list_serving_epochs()[0], cluster.count_members()), (old_epoch, 3));
        cluster.world.run_for(SECOND * 3 / 2);
        assert_ne!(cluster.list_serving_epochs()[0], old_epoch);
    }
}

#[test]
fn purge_does_not_return_while_nodes_serve_on_promises() {
    let mut cluster = Cluster::start(0, Settings::new(4));
    cluster.world.inject_fault(Fault::Cut(cluster.hosts[1..].to_vec(), vec![STORE_HOST], SECOND * 60));
    cluster.purge_tenant(0);
    cluster.world.run_for(SECOND * 65);
    assert_eq!(cluster.world.get_counters().purge_count, 0);
    cluster.purge_tenant(0);
    cluster.world.run_for(SECOND * 9);
    assert_eq!(cluster.world.get_counters().purge_count, 1);
}

#[test]
fn node_that_misses_more_purges_than_the_log_holds_drops_its_epoch() {
    let mut cluster = Cluster::start(0, Settings::new(4));
    let epochs = cluster.list_serving_epochs();
    cluster.world.inject_fault(Fault::Pause(cluster.hosts[0], SECOND * 3));
    for index in 0..40 {
        cluster.purge_tenant(1 + index % 3);
        cluster.world.run_for(SECOND / 20);
    }
    cluster.world.run_for(SECOND * 25);
    assert_eq!((cluster.world.get_counters().purge_count, cluster.count_serving()), (40, 4));
    assert_ne!(cluster.list_serving_epochs()[0], epochs[0]);
    assert_eq!(cluster.list_serving_epochs()[1..], epochs[1..]);
}

#[test]
fn wipe_and_restore_start_a_new_generation() {
    for fault in [Fault::WipeStore, Fault::RestoreSnapshot] {
        for mut cluster in start_clusters(&[1, 4, 30]) {
            let old_generation = cluster.world.read_ring().version.generation;
            cluster.apply_fault(Fault::SaveSnapshot, SECOND * 3);
            cluster.apply_fault(fault.clone(), SECOND * 2);
            cluster.assert_convergence(SECOND * 8);
            assert_ne!(cluster.world.read_ring().version.generation, old_generation);
            assert_eq!(cluster.world.get_counters().split_epoch_count, 0);
        }
    }
}

#[test]
fn one_node_that_sees_a_wipe_ends_the_epochs_of_those_that_do_not() {
    for mut cluster in start_clusters(&[4, 20]) {
        cluster.apply_fault(Fault::Cut(cluster.hosts[1..].to_vec(), vec![STORE_HOST], HOUR), SECOND * 3);
        cluster.apply_fault(Fault::WipeStore, SECOND * 12);
        assert_eq!((cluster.count_serving(), cluster.count_members()), (1, 1));
        assert_eq!(cluster.world.get_counters().split_epoch_count, 0);
    }
}

#[test]
fn one_node_that_sees_a_wipe_holds_the_quarantine_while_a_quorum_is_unreachable() {
    for mut cluster in start_clusters(&[4, 48]) {
        cluster.apply_fault(Fault::Isolate(cluster.hosts[1..].to_vec(), SECOND * 60), SECOND * 3);
        cluster.world.inject_fault(Fault::AddNode("fresh".into()));
        cluster.apply_fault(Fault::WipeStore, SECOND * 55);
        assert_eq!(cluster.count_members(), 0);
        cluster.world.run_for(SECOND * 5);
        cluster.assert_convergence(SECOND * 10);
        assert_eq!(cluster.world.get_counters().split_epoch_count, 0);
    }
}

/// The documented limit: to a new node, this is the same as the first start of a cluster.
#[test]
fn wipe_that_only_new_nodes_see_splits_the_cluster_unless_promises_are_off() {
    for (settings, expected) in [(Settings::new(4), 4), (create_fail_closed_settings(4), 0)] {
        let mut cluster = Cluster::start(0, settings);
        cluster.world.inject_fault(Fault::Cut(cluster.hosts.clone(), vec![STORE_HOST], HOUR));
        cluster.world.inject_fault(Fault::WipeStore);
        cluster.apply_fault(Fault::AddNode("fresh".into()), SECOND * 10);
        assert_eq!((cluster.count_members(), cluster.world.get_counters().split_epoch_count), (1, expected));
    }
}

#[test]
fn idle_load_on_the_store_is_linear_in_the_node_count() {
    let mut cluster = Cluster::start(0, Settings::new(480));
    let before = cluster.world.get_counters();
    cluster.world.run_for(SECOND * 10);
    let after = cluster.world.get_counters();
    let transaction_count = after.transaction_count - before.transaction_count;
    assert!((4500..5100).contains(&transaction_count), "{transaction_count}");
    assert_eq!(after.entry_read_count - before.entry_read_count, transaction_count * 11);
    assert_eq!(after.peer_call_count, before.peer_call_count);
}
