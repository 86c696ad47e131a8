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

    pub fn assert_convergence(&mut self, timeout: Duration) {
        assert!(
            self.world.run_until(timeout, World::has_converged).is_some(),
            "no convergence in {timeout:?}"
        );
    }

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

/// Returns clusters of each size under several seeds, by default and with `--outage-limit`.
pub fn start_clusters(node_counts: &[usize]) -> impl Iterator<Item = Cluster> {
    start_clusters_with(node_counts, Settings::new)
        .chain(start_clusters_with(node_counts, create_outage_settings))
}

pub fn start_clusters_with(
    node_counts: &[usize],
    create_settings: fn(usize) -> Settings,
) -> impl Iterator<Item = Cluster> {
    node_counts
        .iter()
        .flat_map(move |count| (0..10).map(move |seed| Cluster::start(seed, create_settings(*count))))
}

/// Returns the settings of `--outage-limit 15m`.
pub fn create_outage_settings(node_count: usize) -> Settings {
    let mut settings = Settings::new(node_count);
    settings.timing.outage_limit = SECOND * 15 * 60;
    settings
}
