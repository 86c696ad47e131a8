//! A simulated cluster for scripted faults.

#![allow(dead_code, reason = "each test executable uses a part of this module")]

use std::time::Duration;

use kvfence_core::membership::PurgeScope;
use kvfence_core::ring::Epoch;
use kvfence_simulation::{Fault, HostId, Settings, World};

pub const SECOND: Duration = Duration::from_secs(1);
pub const HOUR: Duration = Duration::from_secs(3600);

/// A cluster in its steady state. Dropping it checks the invariants.
pub struct Cluster {
    pub world: World,
    pub hosts: Vec<HostId>,
}

impl Cluster {
    pub fn start(seed: u64, settings: Settings) -> Self {
        let mut world = World::new(seed, settings);
        world.run_until(SECOND * 10, World::has_converged).unwrap();
        world.run_for(SECOND * 5 + Duration::from_millis(seed * 97));
        Self { hosts: world.list_node_hosts(), world }
    }

    /// Ends the wait of a new etcd's first purges, as an operator would. It counts as one purge.
    pub fn state_old_nodes_stopped(&mut self) {
        let scope = PurgeScope { tenant: "unused".into(), model_version: None };
        let expected = self.world.get_counters().purge_count + 1;
        self.world.inject_fault(Fault::PurgeWithOldNodesStopped(self.hosts[0], scope));
        self.world.run_until(SECOND * 12, |world| world.get_counters().purge_count == expected).unwrap();
    }

    /// Purges on the node with `index`, and returns the time until the call has returned.
    #[track_caller]
    pub fn complete_purge(&mut self, index: usize, timeout: Duration) -> Duration {
        let expected = self.world.get_counters().purge_count + 1;
        self.purge_tenant(index);
        self.world.run_until(timeout, |world| world.get_counters().purge_count >= expected).unwrap()
    }

    /// Starts a node at a new address, and returns its index in `hosts`.
    pub fn add_node(&mut self, name: &str) -> usize {
        self.world.inject_fault(Fault::AddNode(name.into()));
        self.hosts.extend(self.world.list_node_hosts().last());
        self.hosts.len() - 1
    }

    /// Returns the number of nodes that serve under an epoch which the store does not list.
    pub fn count_hidden(&self) -> usize {
        let ring = self.world.read_ring();
        let epochs = self.list_serving_epochs().into_iter().flatten();
        epochs.filter(|epoch| !ring.contains_epoch(epoch) && !ring.lost_epochs.contains(epoch)).count()
    }

    pub fn apply_fault(&mut self, fault: Fault, duration: Duration) {
        self.world.inject_fault(fault);
        self.world.run_for(duration);
    }

    pub fn list_serving_epochs(&self) -> Vec<Option<Epoch>> {
        self.hosts.iter().map(|host| self.world.get_serving_epoch(*host)).collect()
    }

    pub fn count_serving(&self) -> usize {
        self.list_serving_epochs().iter().flatten().count()
    }

    pub fn count_members(&self) -> usize {
        self.world.read_ring().members.len()
    }

    /// Checks that all running nodes have a lease within `timeout`, and are `Active` within 4 s more.
    #[track_caller]
    pub fn assert_rejoin(&mut self, timeout: Duration) {
        let hosts = &self.hosts;
        let are_all_serving = |world: &World| {
            hosts.iter().all(|host| !world.is_running(*host) || world.get_serving_epoch(*host).is_some())
        };
        assert!(
            self.world.run_until(timeout, are_all_serving).is_some(),
            "a node has no lease after {timeout:?}"
        );
        self.assert_convergence(SECOND * 4);
    }

    #[track_caller]
    pub fn assert_convergence(&mut self, timeout: Duration) {
        assert!(
            self.world.run_until(timeout, World::has_converged).is_some(),
            "no convergence in {timeout:?}"
        );
    }

    #[track_caller]
    pub fn assert_no_node_is_fenced(&mut self, duration: Duration) {
        let hosts = &self.hosts;
        let is_any_fenced = |world: &World| hosts.iter().any(|host| world.get_serving_epoch(*host).is_none());
        assert_eq!(self.world.run_until(duration, is_any_fenced), None);
    }

    pub fn purge_tenant(&mut self, index: usize) {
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

/// Returns clusters of each size under several seeds: by default on etcd, with `--outage-limit 0s` on etcd, and by
/// default on a new coordinator.
pub fn start_clusters(node_counts: &[usize]) -> impl Iterator<Item = Cluster> {
    let variants = [create_etcd_settings, create_strict_settings, Settings::new];
    variants.into_iter().flat_map(|create_settings| start_clusters_with(node_counts, create_settings))
}

pub fn start_clusters_with(
    node_counts: &[usize],
    create_settings: fn(usize) -> Settings,
) -> impl Iterator<Item = Cluster> {
    node_counts
        .iter()
        .flat_map(move |count| (0..10).map(move |seed| Cluster::start(seed, create_settings(*count))))
}

/// Returns the default settings on a store that can be restored.
pub fn create_etcd_settings(node_count: usize) -> Settings {
    Settings { is_new_cluster: false, ..Settings::new(node_count) }
}

/// Returns the settings of `--outage-limit 0s` on etcd.
pub fn create_strict_settings(node_count: usize) -> Settings {
    let mut settings = create_etcd_settings(node_count);
    settings.timing.outage_limit = Duration::ZERO;
    settings
}

/// Returns the settings of `--outage-limit 15m` on etcd.
pub fn create_outage_settings(node_count: usize) -> Settings {
    let mut settings = create_etcd_settings(node_count);
    settings.timing.outage_limit = SECOND * 15 * 60;
    settings
}
