//! A read waits for a stalled node if it has the time, and if that is cheaper than recomputing. See `journal/stall-wait.md`.

mod support;

use std::time::Duration;

use kvfence_client::Operation::{Lookup, Restore, Store};
use kvfence_client::{Identity, KeyChain, Operation, Reason};
use kvfence_simulation::{CallRecord, Fault, HostId, Link, Settings, Workload};
use support::{Cluster, HOUR, SECOND};

const MILLISECOND: Duration = Duration::from_millis(1);
const LONG_TIMEOUT: Duration = Duration::from_secs(8);
const BLOCK_COUNT: usize = 128;
const WORKLOAD: Workload =
    Workload { block_bytes: 64 << 10, compute_time_per_block: HOUR, ..Workload::FEW_BLOCKS };

/// Eight idle nodes, and a client that has stored a chain.
struct Fixture {
    cluster: Cluster,
    client: usize,
    keys: KeyChain,
    /// The node with the chain's first block.
    host: HostId,
}

fn derive_keys(token: u32, block_count: usize) -> KeyChain {
    let identity =
        Identity::builder("acme", "v1", "layout").block_bytes(WORKLOAD.block_bytes).build().unwrap();
    identity.derive_keys(&vec![token; block_count * identity.block_tokens()]).unwrap()
}

impl Fixture {
    fn start() -> Self {
        Self::start_with(Settings::new(8))
    }

    fn start_with(settings: Settings) -> Self {
        let mut cluster = Cluster::start(0, Settings { client_count: 0, ..settings });
        let (world, keys) = (&mut cluster.world, derive_keys(0, BLOCK_COUNT));
        let client = world.add_clients(1, WORKLOAD);
        world.set_load_factor(client, 0.0);
        world.run_for(SECOND);
        world.run_call(client, Store, keys.slice(..1));
        let host = *cluster.hosts.iter().find(|&&host| world.count_blocks(host) == 1).unwrap();
        assert_eq!(world.run_call(client, Store, keys.clone()).successful_blocks, BLOCK_COUNT);
        Self { cluster, client, keys, host }
    }

    fn pause_node(&mut self, duration: Duration) {
        self.cluster.world.inject_fault(Fault::Pause(self.host, duration));
    }

    fn start_call(&mut self, operation: Operation, keys: KeyChain, timeout: Duration) {
        self.cluster.world.start_call_with(self.client, (operation, keys), timeout, false);
    }

    fn wait_for_call(&mut self) -> CallRecord {
        let (world, client) = (&mut self.cluster.world, self.client);
        let count = world.get_records(client).len();
        while world.get_records(client).len() == count {
            world.run_for(MILLISECOND);
        }
        world.get_records(client)[count]
    }

    fn restore_chain(&mut self, timeout: Duration) -> CallRecord {
        self.start_call(Restore, self.keys.clone(), timeout);
        self.wait_for_call()
    }
}

#[track_caller]
fn assert_result(record: CallRecord, miss_reason: Option<Reason>, latency_ms: std::ops::Range<u128>) {
    assert!(
        record.miss_reason == miss_reason && latency_ms.contains(&record.latency.as_millis()),
        "{record:?}"
    );
}

#[test]
fn read_with_a_long_timeout_ends_soon_after_a_pause() {
    for (operation, pause_ms) in [(Restore, 300), (Restore, 1400), (Lookup, 300)] {
        let mut fixture = Fixture::start();
        fixture.pause_node(pause_ms as u32 * MILLISECOND);
        fixture.start_call(operation, fixture.keys.clone(), LONG_TIMEOUT);
        assert_result(fixture.wait_for_call(), None, pause_ms..pause_ms + 50);
    }
}

#[test]
fn restore_outlasts_a_pause_or_a_cutoff_that_begins_within_its_transfer() {
    for (is_cut_off, delay_ms) in [(false, 50), (false, 200), (true, 50), (true, 200)] {
        let mut fixture = Fixture::start();
        let hosts = fixture.cluster.hosts.clone();
        fixture.cluster.world.inject_fault(Fault::SetLink(hosts[7] + 1, Link::from_gigabits(0.05)));
        fixture.start_call(Restore, fixture.keys.clone(), LONG_TIMEOUT);
        fixture.cluster.world.run_for(delay_ms * MILLISECOND);
        for &host in &hosts[..3] {
            fixture.cluster.world.inject_fault(match is_cut_off {
                true => Fault::Isolate(vec![host], 550 * MILLISECOND),
                false => Fault::Pause(host, 800 * MILLISECOND),
            });
        }
        assert_result(fixture.wait_for_call(), None, 1300..3000);
        assert!(fixture.cluster.world.take_event_counts().contains_key("breakers opened for silent nodes"));
    }
}

#[test]
fn long_pause_delays_reads_only_for_a_fifth_of_their_timeout_from_its_start() {
    let mut fixture = Fixture::start();
    fixture.pause_node(20 * SECOND);
    assert_result(fixture.restore_chain(SECOND), Some(Reason::NodeStalled), 200..250);
    assert_result(fixture.restore_chain(LONG_TIMEOUT), Some(Reason::NodeStalled), 1300..1500);
    assert_result(fixture.restore_chain(LONG_TIMEOUT), Some(Reason::NodeStalled), 0..10);
}

#[test]
fn read_waits_no_longer_than_its_tokens_take_to_compute() {
    for (block_count, latency_ms) in [(8, 200..250), (64, 780..880)] {
        let mut fixture = Fixture::start();
        fixture.pause_node(20 * SECOND);
        fixture.start_call(Restore, derive_keys(0, block_count), LONG_TIMEOUT);
        assert_result(fixture.wait_for_call(), Some(Reason::NodeStalled), latency_ms);
    }
}

#[test]
fn lower_stall_timeout_shortens_the_wait() {
    for (timeout, latency_ms) in [(SECOND, 50..80), (LONG_TIMEOUT, 380..450)] {
        let mut fixture =
            Fixture::start_with(Settings { stall_timeout: 50 * MILLISECOND, ..Settings::new(8) });
        fixture.pause_node(20 * SECOND);
        assert_result(fixture.restore_chain(timeout), Some(Reason::NodeStalled), latency_ms);
    }
}

#[test]
fn wait_ends_when_the_stalled_node_refuses_connections() {
    let mut fixture = Fixture::start();
    fixture.pause_node(500 * MILLISECOND);
    fixture.start_call(Restore, fixture.keys.clone(), LONG_TIMEOUT);
    fixture.cluster.world.run_for(400 * MILLISECOND);
    fixture.cluster.world.inject_fault(Fault::Kill(fixture.host));
    assert_result(fixture.wait_for_call(), Some(Reason::ConnectionFailed), 400..600);
}

/// The breaker's hold time grows to 6.4 s.
#[test]
fn node_that_keeps_pausing_serves_only_the_reads_that_can_wait() {
    let mut fixture = Fixture::start();
    for _ in 0..6 {
        fixture.pause_node(300 * MILLISECOND);
        assert_result(fixture.restore_chain(LONG_TIMEOUT), None, 300..350);
        fixture.cluster.world.run_for(2 * SECOND);
    }
    assert_result(fixture.restore_chain(SECOND), Some(Reason::NodeSuspected), 0..10);
    assert_result(fixture.restore_chain(LONG_TIMEOUT), None, 0..50);
}

#[test]
fn waiting_restores_leave_the_window_to_other_calls() {
    let mut fixture = Fixture::start();
    let hosts = fixture.cluster.hosts.clone();
    // Three chains begin on three other nodes, and the last one is on none of them.
    let mut chains = Vec::<(HostId, KeyChain)>::new();
    for token in 1.. {
        let (world, keys) = (&mut fixture.cluster.world, derive_keys(token, BLOCK_COUNT));
        let counts = Vec::from_iter(hosts.iter().map(|&host| (host, world.count_blocks(host))));
        world.run_call(fixture.client, Store, keys.slice(..1));
        let (host, _) = counts.into_iter().find(|&(host, count)| world.count_blocks(host) > count).unwrap();
        if chains.iter().all(|chain| chain.0 != host) {
            world.run_call(fixture.client, Store, keys.clone());
            chains.push((host, keys));
        }
        if chains.len() == 4 {
            break;
        }
    }
    fixture.cluster.world.inject_fault(Fault::SetLink(hosts[7] + 1, Link::from_gigabits(0.05)));
    let (_, other_keys) = chains.pop().unwrap();
    for (host, keys) in chains {
        fixture.cluster.world.inject_fault(Fault::Pause(host, 3 * SECOND));
        fixture.start_call(Restore, keys, LONG_TIMEOUT);
    }
    fixture.cluster.world.run_for(SECOND);
    fixture.start_call(Restore, other_keys, LONG_TIMEOUT);
    let count_hits = |fixture: &Fixture| fixture.cluster.world.get_counters().hit_count;
    let first_count = count_hits(&fixture);
    fixture.cluster.world.run_for(300 * MILLISECOND);
    assert!(count_hits(&fixture) > first_count);
}
