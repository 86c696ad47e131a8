//! A store of earlier state is refused after a purge, and accepted without one.

mod support;

use std::time::Duration;

use kvfence_client::{Identity, Operation};
use kvfence_core::membership::PurgeScope;
use kvfence_core::time::Timestamp;
use kvfence_simulation::{Fault, Settings, Workload};
use support::{Cluster, SECOND};

/// Enough runs to reach each node.
const BLOCK_COUNT: usize = 128;
/// Longer than a purge, or the rejoin after a crash or a restore.
const SETTLING_TIME: Duration = Duration::from_secs(40);

struct Writer {
    cluster: Cluster,
    group: usize,
    store_count: u32,
}

impl Writer {
    fn start(seed: u64) -> Self {
        let mut cluster = Cluster::start(seed, Settings { client_count: 0, ..Settings::new(3) });
        let group = cluster.world.add_clients(1, Workload::FEW_BLOCKS);
        cluster.world.set_load_factor(group, 0.0);
        cluster.world.run_for(SECOND);
        Self { cluster, group, store_count: 0 }
    }

    fn read_clock(&self) -> Timestamp {
        self.cluster.world.read_client_clock(self.group)
    }

    fn purge_tenant(&mut self, tenant: &str) {
        let scope = PurgeScope { tenant: tenant.into(), model_version: None };
        self.cluster.apply_fault(Fault::Purge(self.cluster.hosts[0], scope), SETTLING_TIME);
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

#[test]
fn earlier_state_is_accepted_soon_after_each_restart() {
    for mut writer in (0..10).map(Writer::start) {
        let state_time = writer.read_clock();
        for host in writer.cluster.hosts.clone() {
            writer.cluster.apply_fault(Fault::Leave(host), SECOND / 2);
            writer.cluster.apply_fault(Fault::Restart(host), SECOND / 2);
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
