//! Calls whose bottleneck is the client's own link. See `journal/chain-order.md`.

mod support;

use std::ops::Range;
use std::time::Duration;

use bytesize::ByteSize;
use kvfence_client::Operation::{self, Lookup, Restore, Store};
use kvfence_client::{Identity, KeyChain};
use kvfence_simulation::{CallRecord, Fault, HostId, Link, Settings, Workload, World};
use support::{Cluster, HOUR, SECOND};

/// The least share of what the link can carry within the timeout that must be in a prefix.
/// A host's clock may be off by 4%, which counts against this.
const MIN_PREFIX_SHARE: f64 = 0.85;
const NODE_COUNT: usize = 16;
const MIB: usize = 1 << 20;
const MILLISECOND: Duration = Duration::from_millis(1);

/// Idle nodes, a client that stores and looks up over a fast link, and new clients on one host.
struct Fixture {
    cluster: Cluster,
    block_bytes: usize,
    writer: usize,
    client: usize,
    client_host: HostId,
}

impl Fixture {
    fn start(seed: u64, block_bytes: usize, client_link: Link) -> Self {
        Self::start_with_capacity(seed, block_bytes, client_link, 16_384)
    }

    /// The nodes together hold `block_count` blocks.
    fn start_with_capacity(seed: u64, block_bytes: usize, client_link: Link, block_count: u64) -> Self {
        let memory = ByteSize::kib(4 * block_count);
        let settings = Settings { client_count: 0, memory, ..Settings::new(NODE_COUNT) };
        let mut cluster = Cluster::start(seed, settings);
        let workload = Workload {
            block_bytes,
            compute_time_per_block: HOUR,
            timeout: 60 * SECOND,
            ..Workload::FEW_BLOCKS
        };
        let [writer, client] = [(); 2].map(|()| {
            let group = cluster.world.add_clients(1, workload);
            cluster.world.set_load_factor(group, 0.0);
            group
        });
        let client_host = cluster.hosts[NODE_COUNT - 1] + 2;
        cluster.apply_fault(Fault::SetLink(client_host, client_link), 2 * SECOND);
        Self { cluster, block_bytes, writer, client, client_host }
    }

    /// Returns a chain that is ready for `operation`.
    fn prepare_chain(&mut self, operation: Operation, prompt_index: u32, block_count: usize) -> KeyChain {
        let builder = Identity::builder("acme", "v1", "layout").block_tokens(1).block_bytes(self.block_bytes);
        let keys = builder.build().unwrap().derive_keys(&vec![prompt_index; block_count]).unwrap();
        if operation == Restore {
            assert_eq!(
                self.cluster.world.run_call(self.writer, Store, keys.clone()).successful_blocks,
                block_count
            );
        }
        keys
    }

    fn start_call(&mut self, operation: Operation, keys: &KeyChain, timeout: Duration) {
        self.cluster.world.start_call_with(self.client, (operation, keys.clone()), timeout, false);
    }

    /// Returns the client's next `count` ended calls in the order of their starts.
    fn wait_for_calls(&mut self, count: usize) -> Vec<CallRecord> {
        let (world, client) = (&mut self.cluster.world, self.client);
        let first = world.get_records(client).len();
        while world.get_records(client).len() < first + count {
            world.run_for(MILLISECOND);
        }
        let mut records = world.get_records(client)[first..].to_vec();
        records.sort_by_key(|record| record.started_at);
        records
    }

    fn run_call(&mut self, operation: Operation, keys: &KeyChain, timeout: Duration) -> CallRecord {
        self.start_call(operation, keys, timeout);
        self.wait_for_calls(1)[0]
    }

    /// Runs one call for each of the `slices` of each chain at once, with a timeout of 1 s. Returns the sum of the
    /// chains' prefixes.
    fn measure_prefixes(
        &mut self,
        operation: Operation,
        chains: &[KeyChain],
        slices: &[Range<usize>],
    ) -> usize {
        for (keys, slice) in chains.iter().flat_map(|keys| slices.iter().map(move |slice| (keys, slice))) {
            self.start_call(operation, &keys.slice(slice.clone()), SECOND);
            self.cluster.world.run_for(Duration::from_nanos(10));
        }
        let records = self.wait_for_calls(chains.len() * slices.len());
        self.cluster.world.run_for(SECOND);
        if operation == Store {
            let look_up = |keys: &KeyChain| self.cluster.world.run_call(self.writer, Lookup, keys.clone());
            return chains.iter().map(look_up).map(|record| record.successful_blocks).sum();
        }
        let count_prefix = |records: &[CallRecord]| -> usize {
            let is_complete = |record: &&CallRecord| record.successful_blocks == record.requested_blocks;
            let used_count = records.iter().take_while(is_complete).count() + 1;
            records.iter().take(used_count).map(|record| record.successful_blocks).sum()
        };
        records.chunks(slices.len()).map(count_prefix).sum()
    }

    /// Checks the prefixes of `chain_count` new chains of `block_count` blocks in slices of `slice_length`.
    #[track_caller]
    fn check_cut(
        &mut self,
        operation: Operation,
        link: Link,
        (chain_count, block_count, slice_length): Shape,
    ) {
        let first_index = self.cluster.world.get_records(self.client).len() as u32;
        let chains = Vec::from_iter(
            (first_index..first_index + chain_count)
                .map(|index| self.prepare_chain(operation, index, block_count)),
        );
        let slices =
            Vec::from_iter((0..block_count).step_by(slice_length).map(|start| start..start + slice_length));
        let prefix = self.measure_prefixes(operation, &chains, &slices);
        let share = (prefix * self.block_bytes) as f64 / link.bytes_per_second;
        assert!(share >= MIN_PREFIX_SHARE, "{operation:?}: a prefix of {prefix} is {share:.2}");
    }
}

/// The number of chains, their length, and that of each call's slice.
type Shape = (u32, usize, usize);

/// Checks each direction with a new client, and again once it knows its rate.
fn check_shape(block_bytes: usize, link: Link, shape: Shape) {
    for (seed, operation) in [(0, Restore), (1, Store)] {
        let mut fixture = Fixture::start(seed, block_bytes, link);
        (0..2).for_each(|_| fixture.check_cut(operation, link, shape));
    }
}

#[test]
fn prefix_of_a_cut_call_is_most_of_what_the_link_carries() {
    for (block_bytes, gigabits) in
        [(40 * MIB, 25.0), (10 * MIB, 6.25), (10 * MIB, 2.0), (MIB / 4, 0.1), (MIB / 8, 0.1)]
    {
        check_shape(block_bytes, Link::from_gigabits(gigabits), (1, 128, 128));
    }
}

#[test]
fn prefixes_of_concurrent_cut_calls_are_most_of_what_the_link_carries() {
    for shape in [(2, 128, 128), (8, 24, 24), (32, 16, 16)] {
        check_shape(10 * MIB, Link::from_gigabits(6.25), shape);
    }
}

#[test]
fn slices_of_a_chain_move_in_its_order() {
    for shape in [(1, 128, 1), (1, 128, 4), (2, 96, 8)] {
        check_shape(10 * MIB, Link::from_gigabits(6.25), shape);
    }
}

#[test]
fn restore_that_allows_holes_also_keeps_the_order() {
    let link = Link::from_gigabits(6.25);
    let mut fixture = Fixture::start(0, 10 * MIB, link);
    let keys = fixture.prepare_chain(Restore, 0, 128);
    fixture.cluster.world.start_call_with(fixture.client, (Restore, keys), SECOND, true);
    let prefix = fixture.wait_for_calls(1)[0].successful_blocks;
    assert!((prefix * 10 * MIB) as f64 >= MIN_PREFIX_SHARE * link.bytes_per_second, "{prefix}");
}

#[test]
fn window_follows_a_change_of_the_links_rate() {
    for operation in [Restore, Store] {
        let mut fixture = Fixture::start(0, 2 * MIB, Link::from_gigabits(8.0));
        for (gigabits, block_count) in [(8.0, 512), (1.0, 128), (8.0, 512)] {
            let link = Link::from_gigabits(gigabits);
            fixture.cluster.apply_fault(Fault::SetLink(fixture.client_host, link), SECOND);
            fixture.check_cut(operation, link, (1, block_count, block_count));
        }
    }
}

#[test]
fn first_call_after_a_drop_to_an_eighth_of_the_rate_keeps_its_prefix_with_blocks_of_40_mib() {
    let measure_share = |gigabits: f64| {
        let mut fixture = Fixture::start(0, 40 * MIB, Link::from_gigabits(25.0));
        let (keys, link) = (fixture.prepare_chain(Restore, 0, 64), Link::from_gigabits(gigabits));
        assert_eq!(fixture.run_call(Restore, &keys, 10 * SECOND).successful_blocks, 64);
        fixture.cluster.apply_fault(Fault::SetLink(fixture.client_host, link), SECOND);
        [(); 2].map(|()| {
            let prefix = fixture.measure_prefixes(
                Restore,
                std::slice::from_ref(&keys),
                std::slice::from_ref(&(0..64)),
            );
            (prefix * 40 * MIB) as f64 / link.bytes_per_second
        })
    };
    let shares = [25.0 / 4.0, 25.0 / 8.0].map(measure_share);
    assert!(shares.as_flattened().iter().all(|&share| share >= MIN_PREFIX_SHARE), "{shares:.2?}");
}

/// Returns the prefix of the first restore after a drop from 25 Gbit/s to `gigabits`, over what the link carries.
fn measure_share_after_drop(block_bytes: usize, gigabits: f64) -> f64 {
    let mut fixture = Fixture::start(0, block_bytes, Link::from_gigabits(25.0));
    let (keys, link) = (fixture.prepare_chain(Restore, 0, 64), Link::from_gigabits(gigabits));
    assert_eq!(fixture.run_call(Restore, &keys, 10 * SECOND).successful_blocks, 64);
    fixture.cluster.apply_fault(Fault::SetLink(fixture.client_host, link), SECOND);
    (fixture.run_call(Restore, &keys, SECOND).successful_blocks * block_bytes) as f64 / link.bytes_per_second
}

#[test]
#[should_panic(expected = "known issue")]
fn first_call_after_a_drop_to_a_fortieth_of_the_rate_keeps_its_prefix() {
    let [control, share] = [8.0, 40.0].map(|divisor| measure_share_after_drop(10 * MIB, 25.0 / divisor));
    assert!(control >= MIN_PREFIX_SHARE, "{control:.2}");
    assert!(share >= MIN_PREFIX_SHARE, "known issue: the prefix is {share:.2} of what the link carries");
}

#[test]
fn calls_that_fit_their_timeout_are_complete() {
    // The last link is faster than a node's, so it needs several runs in flight.
    for (chain_count, block_count, block_bytes, gigabits) in
        [(8, 80, 2 * MIB, 12.5), (1, 80, 10 * MIB, 8.0), (1, 160, 40 * MIB, 100.0)]
    {
        for operation in [Restore, Store] {
            let mut fixture = Fixture::start(0, block_bytes, Link::from_gigabits(gigabits));
            for round in 0..2 {
                let indexes = round * chain_count..(round + 1) * chain_count;
                let chains =
                    Vec::from_iter(indexes.map(|index| fixture.prepare_chain(operation, index, block_count)));
                let prefix =
                    fixture.measure_prefixes(operation, &chains, std::slice::from_ref(&(0..block_count)));
                assert_eq!(
                    prefix,
                    block_count * chains.len(),
                    "{operation:?}, {block_bytes} bytes, {gigabits} Gbit/s"
                );
            }
        }
    }
}

#[test]
fn long_round_trip_leaves_the_link_full() {
    for (round_trip, block_bytes, block_count) in
        [(40 * MILLISECOND, MIB, 256), (80 * MILLISECOND, MIB / 8, 2048)]
    {
        let link = Link { delay: round_trip / 2, ..Link::from_gigabits(1.0) };
        for operation in [Restore, Store] {
            let mut fixture = Fixture::start(0, block_bytes, link);
            // A new client first has to find the rate.
            for (index, max_round_trip_count) in [(0, 8), (1, 4)] {
                let keys = fixture.prepare_chain(operation, index, block_count);
                let record = fixture.run_call(operation, &keys, 10 * SECOND);
                let link_time =
                    Duration::from_secs_f64((block_count * block_bytes) as f64 / link.bytes_per_second);
                assert_eq!(record.successful_blocks, block_count, "{record:?}");
                assert!(
                    record.latency < link_time + round_trip * max_round_trip_count,
                    "{record:?}, {link_time:?}"
                );
            }
        }
    }
}

/// Returns the first two calls of a client for 96 blocks of 2 MiB, with a round trip of `round_trip`.
fn run_distant_calls(operation: Operation, round_trip: Duration, link: Link) -> [CallRecord; 2] {
    let mut fixture = Fixture::start(0, 2 * MIB, Link { delay: round_trip / 2, ..link });
    [0, 1].map(|index| {
        let keys = fixture.prepare_chain(operation, index, 96);
        let record = fixture.run_call(operation, &keys, 2 * SECOND);
        fixture.cluster.world.run_for(SECOND);
        record
    })
}

/// Slow start takes 9 round trips for the first 2 blocks of each run. All runs at once take 18 to 27.
#[test]
fn slow_starts_of_the_runs_overlap_on_a_fast_link() {
    let link = Link { has_slow_start: true, ..Link::from_gigabits(25.0) };
    for (operation, round_trip) in
        [(Restore, 5 * MILLISECOND), (Restore, 20 * MILLISECOND), (Store, 20 * MILLISECOND)]
    {
        let records = run_distant_calls(operation, round_trip, link);
        for (record, max_round_trip_count) in records.iter().zip([50, 30]) {
            assert!(
                record.successful_blocks == 96 && record.latency < round_trip * max_round_trip_count,
                "{round_trip:?}: {records:?}"
            );
        }
    }
}

#[test]
fn long_round_trip_keeps_the_prefix_on_a_full_link() {
    for round_trip in [5 * MILLISECOND, 20 * MILLISECOND] {
        check_shape(2 * MIB, Link { delay: round_trip / 2, ..Link::from_gigabits(1.0) }, (1, 96, 96));
    }
}

/// A run of 8 blocks takes 0.56 s. With one run at first, the four restores take 7.4 s together.
#[test]
fn new_client_with_a_distant_deadline_soon_uses_several_slow_nodes() {
    let latencies = [0, 1, 2, 3].map(|index| {
        let mut fixture = Fixture::start(0, 2 * MIB, Link::from_gigabits(2.8));
        let keys = fixture.prepare_chain(Restore, index, 80);
        for &host in &fixture.cluster.hosts {
            fixture.cluster.world.inject_fault(Fault::SetLink(host, Link::from_gigabits(0.24)));
        }
        let record = fixture.run_call(Restore, &keys, 8 * SECOND);
        assert_eq!(record.successful_blocks, 80, "{record:?}");
        record.latency
    });
    assert!(latencies.iter().sum::<Duration>() < 6900 * MILLISECOND, "{latencies:?}");
}

#[test]
fn new_client_finds_that_a_long_chain_is_present_within_few_round_trips() {
    let mut fixture =
        Fixture::start(0, 10 * MIB, Link { delay: 20 * MILLISECOND, ..Link::from_gigabits(25.0) });
    let keys = fixture.prepare_chain(Restore, 0, 128);
    assert_eq!(fixture.run_call(Store, &keys, SECOND).successful_blocks, 128);
}

#[test]
fn short_call_passes_a_long_one() {
    for operation in [Restore, Store] {
        // The first short call has few blocks, and the second a short timeout.
        for (long_timeout, block_count, timeout) in [(SECOND, 4, SECOND), (60 * SECOND, 32, SECOND / 2)] {
            let mut fixture = Fixture::start(0, 2 * MIB, Link::from_gigabits(5.0));
            let [long_keys, keys] = [(0, 1024), (1, block_count)]
                .map(|(index, count)| fixture.prepare_chain(operation, index, count));
            fixture.start_call(operation, &long_keys, long_timeout);
            fixture.cluster.world.run_for(100 * MILLISECOND);
            let record = fixture.run_call(operation, &keys, timeout);
            assert!(record.successful_blocks == block_count && record.latency < SECOND / 3, "{record:?}");
        }
    }
}

#[test]
fn slow_or_paused_node_leaves_the_window_to_calls_for_other_nodes() {
    for operation in [Restore, Store] {
        for is_paused in [false, true] {
            let mut fixture = Fixture::start(0, 2 * MIB, Link::from_gigabits(10.0));
            let chains = Vec::from_iter((0..9).map(|index| fixture.prepare_chain(operation, index, 8)));
            let long_keys = fixture.prepare_chain(operation, 9, 1024);
            let host = fixture.cluster.hosts[0];
            fixture.cluster.world.inject_fault(match is_paused {
                true => Fault::Pause(host, 4 * SECOND),
                false => Fault::SetLink(host, Link::from_gigabits(0.1)),
            });
            fixture.start_call(operation, &long_keys, 2 * SECOND);
            let mut latencies = Vec::new();
            for keys in &chains {
                fixture.cluster.world.run_for(100 * MILLISECOND);
                latencies.push(fixture.run_call(operation, keys, 2 * SECOND).latency);
            }
            // A chain takes 13 ms alone. One in 16 is on the faulty node.
            latencies.sort();
            assert!(latencies[6] < 100 * MILLISECOND, "{operation:?}: {latencies:?}");
        }
    }
}

/// Cuts a node off `delay` after the store's first commit there. A lookup meets the silence, which opens the node's breaker.
fn check_store_beside_stall(delay: Duration) {
    let link = Link::from_gigabits(6.25);
    let mut fixture = Fixture::start(0, 10 * MIB, link);
    let [lookup_keys, keys] =
        [(Restore, 0), (Store, 1)].map(|(operation, index)| fixture.prepare_chain(operation, index, 1024));
    let counts = Vec::from_iter(
        fixture.cluster.hosts.iter().map(|&host| (host, fixture.cluster.world.count_blocks(host))),
    );
    let find_receiver =
        |world: &World| counts.iter().find(|&&(host, count)| world.count_blocks(host) > count);
    fixture.start_call(Store, &keys, 2 * SECOND);
    fixture.cluster.world.run_until(SECOND, |world| find_receiver(world).is_some()).unwrap();
    let &(host, _) = find_receiver(&fixture.cluster.world).unwrap();
    fixture.cluster.world.run_for(delay);
    fixture.cluster.world.inject_fault(Fault::Isolate(vec![host], 400 * MILLISECOND));
    fixture.cluster.world.start_call_with(fixture.client, (Lookup, lookup_keys), SECOND, true);
    let stored_count = fixture.wait_for_calls(2)[0].successful_blocks;
    fixture.cluster.world.run_for(SECOND);
    let prefix = fixture.cluster.world.run_call(fixture.writer, Lookup, keys).successful_blocks;
    assert_eq!(fixture.cluster.world.take_event_counts().get("breakers opened for silent nodes"), Some(&1));
    assert!(
        (100..1024).contains(&stored_count) && prefix + 4 >= stored_count,
        "{delay:?}: {prefix} of {stored_count}"
    );
}

/// Some of the cutoffs begin within an upload, and the others between two.
#[test]
fn cut_store_repeats_the_uploads_that_a_stall_has_ended_before_later_blocks() {
    (0..6).for_each(|step| check_store_beside_stall(step * 9 * MILLISECOND));
}

/// Pauses the client for `pause_duration`, `start_delay` after the start of a store that its deadline cuts. Returns the
/// share of the committed blocks that is in the prefix.
fn measure_paused_store_share(start_delay: Duration, pause_duration: Duration) -> f64 {
    let link = Link::from_gigabits(6.25);
    let mut fixture = Fixture::start(0, 10 * MIB, link);
    let keys = fixture.prepare_chain(Store, 0, 128);
    fixture.start_call(Store, &keys, SECOND);
    fixture.cluster.world.run_for(start_delay);
    fixture.cluster.world.inject_fault(Fault::Pause(fixture.client_host, pause_duration));
    let stored_count = fixture.wait_for_calls(1)[0].successful_blocks;
    let link_bytes = link.bytes_per_second * (SECOND - pause_duration).as_secs_f64();
    assert!(
        (stored_count * fixture.block_bytes) as f64 >= MIN_PREFIX_SHARE * link_bytes,
        "only {stored_count} commits with a pause of {pause_duration:?} after {start_delay:?}"
    );
    fixture.cluster.world.run_for(SECOND);
    fixture.cluster.world.run_call(fixture.writer, Lookup, keys).successful_blocks as f64
        / stored_count as f64
}

/// The controls have no pause, and the same pause after the client has measured its round trip. See
/// `journal/bugs/holes-in-cut-stores.md`.
#[test]
fn cut_store_keeps_its_prefix_after_its_first_reply_was_delayed_by_100_ms() {
    let pause_duration = 100 * MILLISECOND;
    let controls =
        [Duration::ZERO, pause_duration].map(|duration| measure_paused_store_share(SECOND / 5, duration));
    assert!(
        controls.iter().all(|&share| share >= MIN_PREFIX_SHARE),
        "the controls' shares are {controls:.2?}"
    );
    let share = measure_paused_store_share(Duration::ZERO, pause_duration);
    assert!(share >= MIN_PREFIX_SHARE, "the prefix is {share:.2} of the committed blocks");
}

/// The pauses delay the first replies of a client, or those of a later call.
#[test]
fn cut_call_keeps_its_prefix_after_a_pause_of_the_client_or_of_half_of_the_nodes() {
    let link = Link::from_gigabits(6.25);
    for (operation, is_client_paused) in [(Restore, true), (Restore, false), (Store, true), (Store, false)] {
        let pause_duration = if is_client_paused { 300 } else { 180 } * MILLISECOND;
        for earlier_block_count in [0, 24] {
            let mut fixture = Fixture::start(1, 10 * MIB, link);
            let [earlier_keys, keys] =
                [(0, 24), (1, 112)].map(|(index, count)| fixture.prepare_chain(operation, index, count));
            if earlier_block_count > 0 {
                fixture.run_call(operation, &earlier_keys.slice(..earlier_block_count), SECOND);
            }
            fixture.cluster.world.run_for(SECOND);
            fixture.start_call(operation, &keys, SECOND);
            let hosts = if is_client_paused {
                &[fixture.client_host]
            } else {
                &fixture.cluster.hosts[..NODE_COUNT / 2]
            };
            hosts
                .iter()
                .for_each(|&host| fixture.cluster.world.inject_fault(Fault::Pause(host, pause_duration)));
            let mut prefix = fixture.wait_for_calls(1)[0].successful_blocks;
            if operation == Store {
                prefix = fixture.cluster.world.run_call(fixture.writer, Lookup, keys).successful_blocks;
            }
            let link_bytes = link.bytes_per_second * (SECOND - pause_duration).as_secs_f64();
            assert!(
                (prefix * fixture.block_bytes) as f64 >= MIN_PREFIX_SHARE * link_bytes,
                "{operation:?} after {earlier_block_count} blocks, with a pause of {pause_duration:?}: {prefix}"
            );
        }
    }
}

/// Returns the commits of a store of 40 blocks with a timeout of 0.8 s. The link needs 0.55 s for them, and the replies wait
/// behind a restore of `restored_count` blocks.
fn count_commits_beside_restore(seed: u64, restored_count: usize) -> usize {
    let mut fixture = Fixture::start(seed, 40 << 10, Link::from_gigabits(0.024));
    let restore_keys = fixture.prepare_chain(Restore, 0, restored_count);
    let keys = fixture.prepare_chain(Store, 1, 40);
    fixture.start_call(Store, &keys, 800 * MILLISECOND);
    fixture.cluster.world.run_for(50 * MILLISECOND);
    fixture.start_call(Restore, &restore_keys, 3 * SECOND);
    fixture.wait_for_calls(2)[0].successful_blocks
}

#[test]
#[should_panic(expected = "known issue")]
fn store_that_fits_its_timeout_is_complete_beside_a_restore_that_fills_the_other_direction() {
    assert_eq!(count_commits_beside_restore(5, 1), 40);
    let counts = [0, 1, 2, 3, 4, 5].map(|seed| count_commits_beside_restore(seed, 128));
    assert_eq!(counts, [40; 6], "known issue: the upload window does not cover a round trip that has grown");
}

#[test]
fn full_nodes_shorten_a_new_chain_only_from_its_end() {
    for seed in 0..4 {
        let mut fixture = Fixture::start_with_capacity(seed, MIB / 16, Link::from_gigabits(25.0), 2048);
        // Blocks that were read are worth more than new ones.
        for index in 0..64 {
            let keys = fixture.prepare_chain(Restore, index, 64);
            (0..2).for_each(|_| _ = fixture.run_call(Restore, &keys, SECOND));
        }
        // A node holds 128 blocks. The second chain is twice as large as the cluster.
        for (index, block_count, min_prefix) in [(64, 256, 256), (65, 4096, 512)] {
            let keys = fixture.prepare_chain(Store, index, block_count);
            let stored_count = fixture.run_call(Store, &keys, 10 * SECOND).successful_blocks;
            let prefix = fixture.run_call(Lookup, &keys, SECOND).successful_blocks;
            assert!(prefix >= min_prefix, "seed {seed}: a prefix of {prefix} after {stored_count} commits");
        }
    }
}

/// Starts calls for `block_count` blocks at random times, which ask for `load` times the link's rate. Returns the
/// share of the link's capacity that is in their prefixes, after 8 of 24 timeouts. See `journal/sustained-overload.md`.
fn measure_overload_share(
    operation: Operation,
    (block_bytes, link): (usize, Link),
    timeout: Duration,
    (block_count, load): (usize, f64),
) -> f64 {
    let mut fixture = Fixture::start(0, block_bytes, link);
    let interval = Duration::from_secs_f64((block_count * block_bytes) as f64 / link.bytes_per_second / load);
    let call_count = (24.0 * timeout.div_duration_f64(interval)).ceil() as u32;
    let chains =
        Vec::from_iter((0..call_count).map(|index| fixture.prepare_chain(operation, index, block_count)));
    for (index, keys) in chains.iter().enumerate() {
        fixture.start_call(operation, keys, timeout);
        // The fractions of multiples of the golden ratio give exponential intervals.
        let quantile = ((index + 1) as f64 * 0.618_034).fract();
        fixture.cluster.world.run_for(interval.mul_f64(-(1.0 - quantile).ln()));
    }
    fixture.cluster.world.run_for(timeout + SECOND);
    let mut records = fixture.cluster.world.get_records(fixture.client).to_vec();
    records.sort_by_key(|record| record.started_at);
    let first = chains.len() / 3;
    let prefix: usize = match operation {
        Store => (chains[first..].iter())
            .map(|keys| {
                fixture.cluster.world.run_call(fixture.writer, Lookup, keys.clone()).successful_blocks
            })
            .sum(),
        _ => records[first..].iter().map(|record| record.successful_blocks).sum(),
    };
    prefix as f64 * load / ((chains.len() - first) * block_count) as f64
}

#[test]
fn prefixes_under_sustained_overload_are_most_of_what_the_link_carries() {
    for (block_bytes, gigabits, timeout, block_count) in [
        (40 * MIB, 10.0, 1000, 7),
        (40 * MIB, 10.0, 170, 2),
        (2 * MIB, 1.0, 250, 4),
        (MIB / 32, 0.008, 1000, 8),
    ] {
        for (operation, load) in [(Restore, 3.0), (Restore, 6.0), (Store, 6.0)] {
            let (link, timeout) = (Link::from_gigabits(gigabits), timeout * MILLISECOND);
            let share = measure_overload_share(operation, (block_bytes, link), timeout, (block_count, load));
            assert!(share >= MIN_PREFIX_SHARE, "{operation:?}, {block_bytes} bytes, load {load}: {share:.2}");
        }
    }
}

/// Each call has 2 blocks, and each first reply of a node waits behind payload.
#[test]
fn new_client_on_a_link_of_4_megabits_keeps_its_prefixes_under_sixfold_overload() {
    let [control, share] = [(5, 3.0), (2, 6.0)].map(|shape| {
        measure_overload_share(Restore, (MIB / 64, Link::from_gigabits(0.004)), SECOND / 4, shape)
    });
    assert!(control.min(share) >= MIN_PREFIX_SHARE, "{control:.2}, {share:.2}");
}

/// A block takes a fifth of the timeout.
#[test]
#[should_panic(expected = "known issue")]
fn prefixes_of_two_large_blocks_are_most_of_what_the_link_carries_in_a_slight_overload() {
    let [control, share] = [3.0, 1.5].map(|load| {
        measure_overload_share(Restore, (40 * MIB, Link::from_gigabits(10.0)), 170 * MILLISECOND, (2, load))
    });
    assert!(control >= MIN_PREFIX_SHARE, "{control:.2}");
    assert!(share >= MIN_PREFIX_SHARE, "known issue: the prefixes are {share:.2} of what the link carries");
}
