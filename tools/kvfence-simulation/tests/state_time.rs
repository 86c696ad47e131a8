//! A store of earlier state is refused after a purge, and accepted without one.

mod support;

use std::time::Duration;

use kvfence_client::{Identity, Operation};
use kvfence_core::membership::PurgeScope;
use kvfence_core::time::Timestamp;
use kvfence_simulation::{Fault, STORE_HOST, Settings, Workload};
use support::{Cluster, SECOND, create_etcd_settings, create_outage_settings};

/// Enough runs to reach each node.
const BLOCK_COUNT: usize = 128;
/// Longer than a purge, or the rejoin after a crash or a restore.
const SETTLING_TIME: Duration = Duration::from_secs(40);
const STEP: Duration = Duration::from_millis(1);

struct Writer {
    cluster: Cluster,
    group: usize,
    store_count: u32,
}

impl Writer {
    fn start(seed: u64) -> Self {
        Self::start_with(seed, create_etcd_settings(3))
    }

    fn start_with(seed: u64, settings: Settings) -> Self {
        let mut cluster = Cluster::start(seed, Settings { client_count: 0, ..settings });
        if !settings.is_new_cluster {
            cluster.state_old_nodes_stopped();
        }
        let mut writer = Self { cluster, group: 0, store_count: 0 };
        writer.replace_client();
        writer
    }

    /// Starts the client for all later stores, and returns its start time on its own clock.
    fn replace_client(&mut self) -> Timestamp {
        self.group = self.cluster.world.add_clients(1, Workload::FEW_BLOCKS);
        self.cluster.world.set_load_factor(self.group, 0.0);
        let started_at = self.read_clock();
        self.cluster.world.run_for(SECOND);
        started_at
    }

    /// Runs a purge of the tenant that stores until it returns.
    fn complete_purge(&mut self) {
        self.cluster.complete_purge(0, SETTLING_TIME);
    }

    fn read_clock(&self) -> Timestamp {
        self.cluster.world.read_client_clock(self.group)
    }

    fn purge_tenant(&mut self, tenant: &str) {
        let scope = PurgeScope { tenant: tenant.into(), model_version: None };
        self.cluster.apply_fault(Fault::Purge(self.cluster.hosts[0], scope), SETTLING_TIME);
    }

    fn restart_all_nodes(&mut self) {
        for host in self.cluster.hosts.clone() {
            self.cluster.world.inject_fault(Fault::Leave(host));
        }
        self.cluster.world.run_for(SETTLING_TIME);
        self.restart_nodes_in_turn();
    }

    fn restart_nodes_in_turn(&mut self) {
        for host in self.cluster.hosts.clone() {
            self.cluster.apply_fault(Fault::Restart(host), SETTLING_TIME);
        }
    }

    /// Stores a new prompt, and returns the number of its confirmed blocks.
    fn store_prompt(&mut self, state_time: Timestamp) -> usize {
        self.store_count += 1;
        let builder = Identity::builder("acme", "v1", "layout").block_tokens(1);
        let identity = builder.block_bytes(Workload::FEW_BLOCKS.block_bytes).build().unwrap();
        let keys =
            identity.derive_keys(&[self.store_count; BLOCK_COUNT]).unwrap().with_state_time(state_time);
        self.cluster.world.run_call(self.group, Operation::Store, keys).successful_blocks
    }
}

#[test]
fn only_state_from_before_a_purge_is_refused_after_restarts_and_long_times() {
    for mut writer in (0..3).map(Writer::start) {
        let first_time = writer.read_clock();
        writer.restart_nodes_in_turn();
        writer.purge_tenant("other");
        assert_eq!(writer.store_prompt(first_time), BLOCK_COUNT);

        writer.purge_tenant("acme");
        let times = [first_time, writer.read_clock()];
        // The margin for clock drift then exceeds the time from the purge to the second state.
        writer.cluster.world.run_for(25 * SETTLING_TIME);
        assert_eq!(times.map(|time| writer.store_prompt(time)), [0, BLOCK_COUNT]);
        writer.restart_nodes_in_turn();
        assert_eq!(times.map(|time| writer.store_prompt(time)), [0, BLOCK_COUNT]);
    }
}

#[test]
fn state_from_while_a_node_could_serve_a_purged_block_is_refused() {
    for mut writer in (0..3).map(Writer::start) {
        let scope = PurgeScope { tenant: "acme".into(), model_version: None };
        // The client has the purge's ring version by then, and a node without the store would still have its lease.
        writer.cluster.apply_fault(Fault::Purge(writer.cluster.hosts[0], scope), 4 * SECOND);
        let state_time = writer.read_clock();
        for duration in [4 * SECOND, 25 * SETTLING_TIME] {
            writer.cluster.world.run_for(duration);
            assert_eq!(writer.store_prompt(state_time), 0);
        }
    }
}

/// A client that gets the new ring from the joiner must ask an earlier member to confirm it.
#[test]
fn earlier_state_is_accepted_soon_after_each_restart() {
    for (seed, is_announced_by_joiner) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut writer = Writer::start(seed);
        let state_time = writer.read_clock();
        for host in writer.cluster.hosts.clone() {
            writer.cluster.apply_fault(Fault::Leave(host), SECOND / 2);
            if is_announced_by_joiner {
                while writer.cluster.world.is_running(host) {
                    writer.cluster.world.run_for(STEP);
                }
                let others = writer.cluster.hosts.iter().copied().filter(|&other| other != host).collect();
                writer.cluster.world.inject_fault(Fault::Cut(others, vec![STORE_HOST], 2 * SECOND));
            }
            writer.cluster.apply_fault(Fault::Restart(host), SECOND / 2);
            if is_announced_by_joiner {
                writer.store_prompt(writer.read_clock());
            }
            writer.cluster.assert_convergence(SETTLING_TIME);
            writer.cluster.world.run_for(2 * SECOND);
            assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
        }
    }
}

#[test]
fn state_from_before_a_purge_that_a_restore_lost_is_refused() {
    for mut writer in (0..3).map(Writer::start) {
        writer.cluster.world.inject_fault(Fault::SaveSnapshot);
        let state_time = writer.read_clock();
        writer.purge_tenant("acme");
        // No node sees the restore, so the generation stays.
        let (world, hosts) = (&mut writer.cluster.world, &writer.cluster.hosts);
        hosts.iter().for_each(|&host| world.inject_fault(Fault::Kill(host)));
        world.inject_fault(Fault::RestoreSnapshot(0));
        world.inject_fault(Fault::AdvanceRevision(10_000));
        for &host in hosts {
            world.inject_fault(Fault::Restart(host));
        }
        world.run_for(SETTLING_TIME);
        let times = [state_time, writer.read_clock()];
        assert_eq!(times.map(|time| writer.store_prompt(time)), [0, BLOCK_COUNT]);
    }
}

/// Some of the seeds give the node that is cut off a slow clock, and the client or another node a fast one.
#[test]
fn state_from_the_end_of_a_lease_on_a_slow_clock_is_refused() {
    for mut writer in (0..40).map(Writer::start) {
        assert_eq!(writer.store_prompt(writer.read_clock()), BLOCK_COUNT);
        let (world, host) = (&mut writer.cluster.world, writer.cluster.hosts[1]);
        let heartbeat_count = world.get_statistics(host).heartbeat_count;
        while world.get_statistics(host).heartbeat_count == heartbeat_count {
            world.run_for(STEP);
        }
        world.inject_fault(Fault::Cut(vec![host], vec![STORE_HOST], 10 * SECOND));
        writer.cluster.purge_tenant(0);
        let mut state_time = writer.read_clock();
        while writer.cluster.world.get_serving_epoch(host).is_some() {
            state_time = writer.read_clock();
            writer.cluster.world.run_for(STEP);
        }
        for duration in [STEP, SETTLING_TIME] {
            writer.cluster.world.run_for(duration);
            assert_eq!(writer.store_prompt(state_time), 0);
        }
    }
}

#[test]
fn state_from_the_return_of_a_purge_is_accepted_at_any_clock_rates() {
    for mut writer in (0..40).map(Writer::start) {
        assert_eq!(writer.store_prompt(writer.read_clock()), BLOCK_COUNT);
        writer.complete_purge();
        let state_time = writer.read_clock();
        writer.cluster.world.run_for(SETTLING_TIME);
        assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
    }
}

#[test]
fn state_from_right_after_many_ring_changes_is_accepted() {
    for change_count in [4, 12] {
        let mut writer = Writer::start_with(0, Settings::new(3 + change_count));
        let joiners = writer.cluster.hosts[3..].to_vec();
        joiners.iter().for_each(|&host| writer.cluster.world.inject_fault(Fault::Leave(host)));
        writer.cluster.world.run_for(SETTLING_TIME);
        let purged_time = writer.read_clock();
        // Its node ends before it records the purge's completion, which any later version would include.
        writer.cluster.purge_tenant(0);
        writer.cluster.world.run_for(2 * SECOND);
        writer.cluster.apply_fault(Fault::Kill(writer.cluster.hosts[0]), 15 * SECOND);
        for host in joiners {
            writer.cluster.apply_fault(Fault::Restart(host), 2 * SECOND / 5);
        }
        let times = [purged_time, writer.read_clock()];
        // Only the ring versions can then show that the second state follows the purge.
        writer.cluster.world.run_for(10 * SETTLING_TIME);
        assert_eq!(times.map(|time| writer.store_prompt(time)), [0, BLOCK_COUNT], "{change_count} changes");
    }
}

#[test]
fn new_node_accepts_state_from_between_a_purge_of_its_tenant_and_one_of_another() {
    let mut writer = Writer::start(0);
    writer.purge_tenant("acme");
    let state_time = writer.read_clock();
    writer.purge_tenant("other");
    assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
    writer.restart_nodes_in_turn();
    assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
}

#[test]
fn state_that_is_older_than_its_client_and_a_node_is_accepted() {
    for (purged_tenant, expected) in [("other", BLOCK_COUNT), ("acme", 0)] {
        let mut writer = Writer::start(0);
        writer.purge_tenant("acme");
        writer.cluster.world.run_for(SETTLING_TIME);
        writer.purge_tenant(purged_tenant);
        writer.restart_nodes_in_turn();
        // The state dates from 10 s before the second purge.
        let started_at = writer.replace_client().duration_since(Timestamp::ZERO);
        let state_time = Timestamp::from_origin(started_at - 4 * SETTLING_TIME - 10 * SECOND);
        assert_eq!(writer.store_prompt(state_time), expected);
    }
}

/// Stops all nodes and starts new ones. Returns the confirmed blocks of state from before that.
fn store_after_start_without_a_surviving_node(settings: Settings) -> usize {
    let mut writer = Writer::start_with(0, settings);
    let state_time = writer.read_clock();
    writer.restart_all_nodes();
    let block_count = writer.store_prompt(state_time);
    assert_eq!(writer.store_prompt(writer.read_clock()), BLOCK_COUNT);
    block_count
}

/// The nodes have the inputs of [`state_from_before_a_purge_that_a_restore_lost_is_refused`].
#[test]
fn state_from_before_a_start_without_a_surviving_node_is_refused() {
    assert_eq!(store_after_start_without_a_surviving_node(create_etcd_settings(3)), 0);
}

/// A coordinator cannot be restored, so it has every purge of its generation.
#[test]
fn state_from_before_a_restart_of_all_nodes_of_a_new_coordinator_is_accepted() {
    let block_count = store_after_start_without_a_surviving_node(Settings::new(3));
    assert_eq!(block_count, BLOCK_COUNT);
}

#[test]
fn state_from_before_a_purge_and_a_restart_of_all_nodes_of_a_new_coordinator_is_refused() {
    let mut writer = Writer::start_with(0, Settings::new(3));
    let state_time = writer.read_clock();
    writer.purge_tenant("acme");
    let later_time = writer.read_clock();
    writer.restart_all_nodes();
    assert_eq!([state_time, later_time].map(|time| writer.store_prompt(time)), [0, BLOCK_COUNT]);
}

#[test]
fn new_node_accepts_state_from_before_a_purge_of_another_tenant() {
    let mut writer = Writer::start(0);
    let state_time = writer.read_clock();
    writer.purge_tenant("other");
    assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
    writer.restart_nodes_in_turn();
    assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
}

/// Returns the confirmed blocks of state from before a purge of `scope`, `later_purge_count` others, and restarts.
fn store_after_purges_and_restarts(scope: PurgeScope, later_purge_count: usize) -> usize {
    let mut writer = Writer::start(0);
    let state_time = writer.read_clock();
    writer.cluster.apply_fault(Fault::Purge(writer.cluster.hosts[0], scope), SETTLING_TIME);
    (0..later_purge_count).for_each(|_| writer.purge_tenant("other"));
    writer.restart_nodes_in_turn();
    writer.store_prompt(state_time)
}

#[test]
fn new_node_refuses_state_from_before_a_purge_of_its_version_whether_or_not_the_log_has_it() {
    for (version, later_purge_count, expected) in
        [("v1", 31, 0), ("v1", 32, 0), ("v1", 70, 0), ("v2", 31, BLOCK_COUNT), ("v2", 70, BLOCK_COUNT)]
    {
        let scope = PurgeScope { tenant: "acme".into(), model_version: Some(version.into()) };
        assert_eq!(store_after_purges_and_restarts(scope, later_purge_count), expected);
    }
}

#[test]
fn new_node_accepts_state_from_before_33_purges_of_another_tenant() {
    let scope = PurgeScope { tenant: "other".into(), model_version: None };
    assert_eq!(store_after_purges_and_restarts(scope, 32), BLOCK_COUNT);
}

/// Returns the confirmed blocks of state from before purges of `tenant` and 50 others, whose names exceed 4 KiB.
fn store_after_purges_of_many_tenants(tenant: &str) -> usize {
    let mut writer = Writer::start(0);
    let state_time = writer.read_clock();
    writer.purge_tenant(tenant);
    (0..50).for_each(|index| writer.purge_tenant(&format!("{index:0200}")));
    writer.restart_nodes_in_turn();
    writer.store_prompt(state_time)
}

#[test]
fn new_node_refuses_state_from_before_a_purge_whose_scope_the_store_has_dropped() {
    assert_eq!(store_after_purges_of_many_tenants("acme"), 0);
}

#[test]
fn new_node_accepts_state_from_before_purges_of_many_other_tenants() {
    assert_eq!(store_after_purges_of_many_tenants("other"), BLOCK_COUNT);
}

#[test]
fn first_state_of_a_client_that_started_after_a_purge_is_accepted() {
    let mut writer = Writer::start(0);
    writer.purge_tenant("acme");
    writer.replace_client();
    let state_time = writer.read_clock();
    assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
    writer.restart_nodes_in_turn();
    assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
}

#[test]
fn first_state_of_a_client_that_started_after_a_failed_purge_is_accepted() {
    let mut writer = Writer::start(0);
    writer.cluster.purge_tenant(0);
    writer.cluster.world.run_for(SECOND);
    writer.restart_nodes_in_turn();
    writer.replace_client();
    let state_time = writer.read_clock();
    assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
    writer.restart_nodes_in_turn();
    assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
}

#[test]
fn state_from_after_a_purge_is_accepted_with_an_outage_limit() {
    for seed in 0..5 {
        let mut writer = Writer::start_with(seed, create_outage_settings(3));
        writer.complete_purge();
        // Each node reads the purge's completion with its next heartbeat.
        writer.cluster.world.run_for(SECOND);
        let state_time = writer.read_clock();
        assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
        writer.purge_tenant("other");
        assert_eq!(writer.store_prompt(state_time), BLOCK_COUNT);
        writer.purge_tenant("acme");
        assert_eq!(writer.store_prompt(state_time), 0);
    }
}

#[test]
fn state_from_the_return_of_a_purge_is_accepted_with_an_outage_limit() {
    for seed in 0..5 {
        let mut writer = Writer::start_with(seed, create_outage_settings(3));
        writer.complete_purge();
        assert_eq!(writer.store_prompt(writer.read_clock()), BLOCK_COUNT);
    }
}

#[test]
fn state_from_members_on_promises_is_refused_after_the_purge_is_complete() {
    for seed in 0..5 {
        let mut writer = Writer::start_with(seed, create_outage_settings(4));
        writer.complete_purge();
        let cut = Fault::Cut(writer.cluster.hosts[1..].to_vec(), vec![STORE_HOST], 20 * SECOND);
        writer.cluster.world.inject_fault(cut);
        writer.cluster.purge_tenant(0);
        writer.cluster.assert_no_node_is_fenced(19 * SECOND);
        let state_time = writer.read_clock();
        writer.cluster.world.run_until(18 * SECOND, |world| world.get_counters().purge_count == 3).unwrap();
        assert_eq!([state_time, writer.read_clock()].map(|time| writer.store_prompt(time)), [0, BLOCK_COUNT]);
        writer.restart_nodes_in_turn();
        assert_eq!(writer.store_prompt(state_time), 0);
    }
}
