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

    fn has_opened_breaker(&mut self) -> bool {
        self.cluster.world.take_event_counts().contains_key("breakers opened for silent nodes")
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

/// By 200 ms, the queue on the client's link has raised the stall timeout, so only a longer fault opens a breaker.
#[test]
fn restore_outlasts_a_pause_or_a_cutoff_that_begins_within_its_transfer() {
    for (is_cut_off, delay_ms, fault_ms, opens_breaker) in [
        (false, 50, 800, true),
        (false, 200, 800, false),
        (false, 200, 1050, true),
        (true, 50, 550, true),
        (true, 200, 550, false),
        (true, 200, 800, true),
    ] {
        let mut fixture = Fixture::start();
        let hosts = fixture.cluster.hosts.clone();
        fixture.cluster.world.inject_fault(Fault::SetLink(hosts[7] + 1, Link::from_gigabits(0.05)));
        fixture.start_call(Restore, fixture.keys.clone(), LONG_TIMEOUT);
        fixture.cluster.world.run_for(delay_ms * MILLISECOND);
        for &host in &hosts[..3] {
            fixture.cluster.world.inject_fault(match is_cut_off {
                true => Fault::Isolate(vec![host], fault_ms * MILLISECOND),
                false => Fault::Pause(host, fault_ms * MILLISECOND),
            });
        }
        assert_result(fixture.wait_for_call(), None, 1300..3000);
        assert!(fixture.has_opened_breaker() || !opens_breaker);
    }
}

#[test]
fn cutoff_of_the_client_host_is_no_stall_of_a_node() {
    for block_count in [1, BLOCK_COUNT] {
        let mut fixture = Fixture::start();
        let client_host = fixture.cluster.hosts[7] + 1;
        fixture.cluster.world.inject_fault(Fault::Isolate(vec![client_host], 300 * MILLISECOND));
        fixture.start_call(Restore, fixture.keys.slice(..block_count), SECOND);
        assert_result(fixture.wait_for_call(), None, 300..400);
        assert!(!fixture.has_opened_breaker());
    }
}

#[test]
fn restore_outlasts_a_pause_for_30_seconds_after_a_shorter_one_of_any_node() {
    for first_index in 0..2 {
        let mut fixture = Fixture::start();
        let host = fixture.cluster.hosts[first_index];
        fixture.cluster.world.inject_fault(Fault::Pause(host, 160 * MILLISECOND));
        assert_result(fixture.restore_chain(SECOND), None, 160..200);
        fixture.pause_node(600 * MILLISECOND);
        assert_result(fixture.restore_chain(SECOND), None, 600..650);
        assert!(!fixture.has_opened_breaker());
        fixture.cluster.world.run_for(30 * SECOND);
        fixture.pause_node(20 * SECOND);
        assert_result(fixture.restore_chain(SECOND), Some(Reason::NodeStalled), 200..250);
    }
}

#[test]
fn stall_timeout_grows_to_at_most_four_times_its_setting() {
    let mut fixture = Fixture::start();
    for pause_ms in [190, 700] {
        fixture.pause_node(pause_ms as u32 * MILLISECOND);
        assert_result(fixture.restore_chain(SECOND), None, pause_ms..pause_ms + 50);
    }
    fixture.pause_node(20 * SECOND);
    assert_result(fixture.restore_chain(SECOND), Some(Reason::NodeStalled), 800..850);
}

/// Starts a store of new blocks with `timeout`, and pauses their first node `delay` later. Returns the blocks.
fn pause_node_in_store(
    fixture: &mut Fixture,
    timeout: Duration,
    delay: Duration,
    pause: Duration,
) -> KeyChain {
    let (world, hosts) = (&mut fixture.cluster.world, &fixture.cluster.hosts);
    let keys = derive_keys(1, BLOCK_COUNT + 1);
    let counts = Vec::from_iter(hosts.iter().map(|&host| (host, world.count_blocks(host))));
    world.run_call(fixture.client, Store, keys.slice(..1));
    (fixture.host, _) = counts.into_iter().find(|&(host, count)| world.count_blocks(host) > count).unwrap();
    world.inject_fault(Fault::SetLink(hosts[7] + 1, Link::from_gigabits(2.0)));
    fixture.start_call(Store, keys.slice(1..), timeout);
    fixture.cluster.world.run_for(delay);
    fixture.pause_node(pause);
    keys.slice(1..)
}

#[test]
fn store_that_begins_in_a_pause_uses_a_substitute_after_the_stall_timeout() {
    let mut fixture = Fixture::start();
    pause_node_in_store(&mut fixture, SECOND, Duration::ZERO, 20 * SECOND);
    let record = fixture.wait_for_call();
    assert_result(record, None, 200..300);
    assert_eq!(record.successful_blocks, BLOCK_COUNT);
}

#[test]
fn pause_within_an_upload_delays_only_that_store() {
    let mut fixture = Fixture::start();
    let keys = pause_node_in_store(&mut fixture, SECOND, MILLISECOND, 20 * SECOND);
    assert_result(fixture.wait_for_call(), None, 950..1010);
    fixture.start_call(Store, keys, SECOND);
    let record = fixture.wait_for_call();
    assert_result(record, None, 0..100);
    assert_eq!(record.successful_blocks, BLOCK_COUNT);
}

#[test]
fn store_outlasts_a_cutoff_of_its_own_host() {
    let mut fixture = Fixture::start();
    let client_host = fixture.cluster.hosts[7] + 1;
    fixture.cluster.world.inject_fault(Fault::Isolate(vec![client_host], 1500 * MILLISECOND));
    fixture.start_call(Store, derive_keys(1, BLOCK_COUNT), LONG_TIMEOUT);
    assert_eq!(fixture.wait_for_call().successful_blocks, BLOCK_COUNT);
}

/// After an outage, TCP's backoff lets the connections resume at different times.
#[test]
fn store_outlasts_a_silence_of_all_nodes_that_ends_for_one_of_them_first() {
    let mut fixture = Fixture::start();
    for host in fixture.cluster.hosts.clone() {
        let pause_ms = if host == fixture.host { 1200 } else { 1500 };
        fixture.cluster.world.inject_fault(Fault::Pause(host, pause_ms * MILLISECOND));
    }
    fixture.start_call(Store, derive_keys(1, BLOCK_COUNT), LONG_TIMEOUT);
    assert_eq!(fixture.wait_for_call().successful_blocks, BLOCK_COUNT);
}

#[test]
fn store_outlasts_a_pause_of_the_only_node() {
    let mut fixture = Fixture::start_with(Settings::new(1));
    fixture.pause_node(1500 * MILLISECOND);
    fixture.start_call(Store, derive_keys(1, BLOCK_COUNT), LONG_TIMEOUT);
    assert_eq!(fixture.wait_for_call().successful_blocks, BLOCK_COUNT);
}

#[test]
fn store_with_time_left_outlasts_a_pause_within_its_upload() {
    let mut fixture = Fixture::start();
    pause_node_in_store(&mut fixture, LONG_TIMEOUT, MILLISECOND, 1500 * MILLISECOND);
    assert_eq!(fixture.wait_for_call().successful_blocks, BLOCK_COUNT);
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

/// The breaker's hold time grows beyond the time between the pauses.
#[test]
fn node_that_keeps_pausing_serves_all_reads_between_its_pauses() {
    let mut fixture = Fixture::start();
    for pause_ms in [[300; 6], [1200; 6]].concat() {
        fixture.pause_node(pause_ms as u32 * MILLISECOND);
        assert_result(fixture.restore_chain(LONG_TIMEOUT), None, pause_ms..pause_ms + 50);
        fixture.cluster.world.run_for(2 * SECOND);
    }
    let counts = fixture.cluster.world.take_event_counts();
    assert_eq!(counts["breakers opened for silent nodes"], counts["breakers closed"] + 1);
    for timeout in [SECOND, LONG_TIMEOUT] {
        assert_result(fixture.restore_chain(timeout), None, 0..50);
    }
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
