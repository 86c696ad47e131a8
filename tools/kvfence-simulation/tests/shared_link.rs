//! Calls and processes that share one client link. See `journal/link-check.md`.

mod support;

use std::time::Duration;

use bytesize::ByteSize;
use kvfence_client::Operation::{self, Lookup, Restore, Store};
use kvfence_client::{Identity, KeyChain};
use kvfence_simulation::{CallRecord, Fault, Link, Settings, Workload};
use support::{Cluster, HOUR, SECOND};

const MIN_PREFIX_SHARE: f64 = 0.85;
const MIB: usize = 1 << 20;
const MILLISECOND: Duration = Duration::from_millis(1);

/// Idle nodes, a writer with a fast link, and a group of clients on one host.
struct Fixture {
    cluster: Cluster,
    block_bytes: usize,
    writer: usize,
    clients: usize,
    chain_count: u32,
}

impl Fixture {
    fn start(seed: u64, [node_count, client_count]: [usize; 2], block_bytes: usize, link: Link) -> Self {
        let (memory, clients_per_host) = (ByteSize::mib(64), client_count);
        let settings = Settings { client_count: 0, clients_per_host, memory, ..Settings::new(node_count) };
        let mut cluster = Cluster::start(seed, settings);
        let [writer, clients] = [(1, 60 * SECOND), (client_count, SECOND)].map(|(count, timeout)| {
            let workload =
                Workload { block_bytes, compute_time_per_block: HOUR, timeout, ..Workload::FEW_BLOCKS };
            let group = cluster.world.add_clients(count, workload);
            cluster.world.set_load_factor(group, 0.0);
            group
        });
        cluster.apply_fault(Fault::SetLink(cluster.hosts[node_count - 1] + 2, link), 2 * SECOND);
        Self { cluster, block_bytes, writer, clients, chain_count: 0 }
    }

    /// Returns a new chain that is ready for `operation`.
    fn prepare_chain(&mut self, operation: Operation, block_count: usize) -> KeyChain {
        self.prepare_tenant_chain("acme", operation, block_count)
    }

    fn prepare_tenant_chain(&mut self, tenant: &str, operation: Operation, block_count: usize) -> KeyChain {
        self.chain_count += 1;
        let builder = Identity::builder(tenant, "v1", "layout").block_tokens(1).block_bytes(self.block_bytes);
        let keys = builder.build().unwrap().derive_keys(&vec![self.chain_count; block_count]).unwrap();
        if operation == Restore {
            assert_eq!(
                self.cluster.world.run_call(self.writer, Store, keys.clone()).successful_blocks,
                block_count
            );
        }
        keys
    }

    /// Returns the next `count` calls that the clients end.
    fn wait_for_calls(&mut self, count: usize) -> Vec<CallRecord> {
        let first = self.cluster.world.get_records(self.clients).len();
        while self.cluster.world.get_records(self.clients).len() < first + count {
            self.cluster.world.run_for(MILLISECOND);
        }
        self.cluster.world.get_records(self.clients)[first..].to_vec()
    }

    /// Restores each chain on a client of its own, and returns the prefixes.
    fn restore_chains(&mut self, chains: &[KeyChain]) -> Vec<usize> {
        self.cluster.world.start_call_on_each_client(self.clients, Restore, chains);
        let records = self.wait_for_calls(chains.len());
        self.cluster.world.run_for(SECOND / 50);
        records.iter().map(|record| record.successful_blocks).collect()
    }
}

const SHORT_CALL_COUNT: usize = 8;

/// Returns how many calls for one block of 54 ms succeed within `timeout` beside a long call on the same node.
fn count_complete_short_calls(operation: Operation, timeout: Duration) -> usize {
    let mut fixture = Fixture::start(0, [1, 1], 40 * MIB, Link::from_gigabits(6.25));
    let (group, long_keys) = (fixture.clients, fixture.prepare_chain(operation, 128));
    let chains = [(); SHORT_CALL_COUNT].map(|()| fixture.prepare_chain(operation, 1));
    fixture.cluster.world.start_call_with(group, (operation, long_keys), 60 * SECOND, false);
    let block_counts = chains.map(|keys| {
        fixture.cluster.world.run_for(170 * MILLISECOND);
        fixture.cluster.world.start_call_with(group, (operation, keys), timeout, false);
        fixture.wait_for_calls(1)[0].successful_blocks
    });
    assert_eq!(fixture.wait_for_calls(1)[0].successful_blocks, 128);
    block_counts.iter().sum()
}

/// The long call's window has two runs, which are at least 16 blocks.
#[test]
fn short_call_waits_for_few_blocks_of_a_long_one_on_the_same_node() {
    let counts = [Restore, Store].map(|operation| count_complete_short_calls(operation, SECOND / 4));
    assert_eq!(counts, [SHORT_CALL_COUNT; 2]);
}

#[test]
#[should_panic(expected = "known issue")]
fn short_call_waits_for_no_block_of_a_long_one() {
    let count = count_complete_short_calls(Restore, 80 * MILLISECOND);
    assert_eq!(count, SHORT_CALL_COUNT, "known issue: requested blocks are never taken back");
}

/// Returns the means of the prefixes' sum, and of the shortest one times their number, over what the link can carry.
fn measure_shard_shares(shard_count: usize) -> [f64; 2] {
    const SAMPLE_COUNT: usize = 12;
    let (link, block_bytes) = (Link::from_gigabits(25.0), 40 * MIB / shard_count);
    let mut fixture = Fixture::start(0, [16, shard_count], block_bytes, link);
    let mut block_counts = [0, 0];
    for _ in 0..SAMPLE_COUNT {
        let chains = Vec::from_iter((0..shard_count).map(|_| fixture.prepare_chain(Restore, 128)));
        let prefixes = fixture.restore_chains(&chains);
        block_counts[0] += prefixes.iter().sum::<usize>();
        block_counts[1] += prefixes.iter().min().unwrap() * shard_count;
    }
    block_counts.map(|count| (count * block_bytes / SAMPLE_COUNT) as f64 / link.bytes_per_second)
}

/// With tensor parallelism, each process restores one shard of a prompt, and the engine uses the shortest prefix.
#[test]
fn shortest_prefix_of_the_shards_on_one_link_is_most_of_what_it_carries() {
    let shares = [1, 4, 8].map(measure_shard_shares);
    assert!(shares.as_flattened().iter().all(|&share| share >= MIN_PREFIX_SHARE), "{shares:.2?}");
}

#[test]
fn shards_on_one_link_store_equal_prefixes() {
    let (link, block_bytes) = (Link::from_gigabits(10.0), 5 * MIB);
    let mut fixture = Fixture::start(0, [16, 8], block_bytes, link);
    for _ in 0..3 {
        let chains = [(); 8].map(|()| fixture.prepare_chain(Store, 48));
        fixture.cluster.world.start_call_on_each_client(fixture.clients, Store, &chains);
        fixture.wait_for_calls(chains.len());
        let prefixes =
            chains.map(|keys| fixture.cluster.world.run_call(fixture.writer, Lookup, keys).successful_blocks);
        let byte_count = prefixes.iter().min().unwrap() * prefixes.len() * block_bytes;
        assert!(byte_count as f64 >= MIN_PREFIX_SHARE * link.bytes_per_second, "{prefixes:?}");
    }
}

/// Returns the sum of the prefixes of four processes over what their link can carry, for each of `round_count` rounds.
fn measure_shares(fixture: &mut Fixture, link: Link, round_count: usize) -> Vec<f64> {
    let chains = [(); 4].map(|()| fixture.prepare_chain(Restore, 256));
    let byte_counts =
        (0..round_count).map(|_| fixture.restore_chains(&chains).iter().sum::<usize>() * fixture.block_bytes);
    byte_counts.map(|byte_count| byte_count as f64 / link.bytes_per_second).collect()
}

/// A new client assumes 10 MB/s, which is eight times its share of the slower link.
#[test]
fn first_restores_of_new_clients_keep_their_prefixes_on_a_link_of_40_megabits() {
    let [control, share] = [(0.4, 400 << 10), (0.04, 40 << 10)].map(|(gigabits, block_bytes)| {
        let link = Link::from_gigabits(gigabits);
        measure_shares(&mut Fixture::start(0, [8, 4], block_bytes, link), link, 1)[0]
    });
    assert!(control.min(share) >= MIN_PREFIX_SHARE, "{control:.2}, {share:.2}");
}

/// A process whose share of the link fell during a call would have too much in flight at its deadline.
#[test]
fn four_processes_on_one_link_keep_their_prefixes_in_every_round() {
    let link = Link::from_gigabits(4.0);
    let measure_seed = |seed| measure_shares(&mut Fixture::start(seed, [8, 4], 4 * MIB, link), link, 12);
    let mut shares = Vec::from_iter((0..8).flat_map(measure_seed));
    shares.sort_by(f64::total_cmp);
    assert!(shares[0] >= MIN_PREFIX_SHARE, "{shares:.2?}");
}

/// Another host makes the nodes look fast, so the client tests a limit that is its own link's with zeros.
#[test]
fn link_trials_leave_a_client_link_of_40_megabits_to_its_restores() {
    let [control, share] = [false, true].map(|has_fast_reader| {
        let link = Link::from_gigabits(0.04);
        let mut fixture = Fixture::start(0, [2, 1], 40 << 10, link);
        let chains = [fixture.prepare_chain(Restore, 256)];
        let prefixes = (0..8).map(|_| {
            if has_fast_reader {
                fixture.cluster.world.run_call(fixture.writer, Restore, chains[0].clone());
            }
            fixture.restore_chains(&chains)[0]
        });
        (prefixes.sum::<usize>() / 8 * fixture.block_bytes) as f64 / link.bytes_per_second
    });
    assert!(control >= MIN_PREFIX_SHARE, "{control:.2}");
    assert!(share >= MIN_PREFIX_SHARE, "the prefix is {share:.2} of what the link carries");
}

/// Returns how many breakers open while four processes keep their link full, and nobody else reads.
fn count_opened_breakers(seed: u64) -> u64 {
    let mut fixture = Fixture::start(seed, [16, 4], MIB, Link::from_gigabits(0.8));
    let rounds = [(); 4].map(|()| [(); 4].map(|()| fixture.prepare_chain(Restore, 20)));
    rounds.iter().cycle().take(40).for_each(|chains| _ = fixture.restore_chains(chains));
    let counts = fixture.cluster.world.take_event_counts();
    assert!(counts.contains_key("link notices"), "no node has stated a limit");
    counts.get("breakers opened for slow nodes").copied().unwrap_or(0)
}

/// See `journal/bugs/full-client-link-opens-breakers.md`.
#[test]
fn full_link_of_the_only_reader_opens_no_breaker() {
    for seed in 0..32 {
        assert_eq!(count_opened_breakers(seed), 0, "seed {seed}");
    }
}

/// The link can carry both restores in 0.75 s. At equal progress the large one would get only half of it.
#[test]
fn restore_that_needs_most_of_the_link_is_complete_beside_a_client_with_a_slow_node() {
    let mut fixture = Fixture::start(0, [2, 2], MIB, Link::from_gigabits(0.8));
    let small_keys = fixture.prepare_chain(Restore, 8);
    fixture.block_bytes = 8 * MIB;
    let chains = [fixture.prepare_chain(Restore, 8), small_keys];
    for _ in 0..2 {
        assert_eq!(fixture.restore_chains(&chains), [8, 8]);
    }
    // Only the small chain is on this node.
    fixture
        .cluster
        .apply_fault(Fault::SetLink(fixture.cluster.hosts[0], Link::from_gigabits(0.08)), MILLISECOND);
    fixture.cluster.world.start_call_on_each_client(fixture.clients, Restore, &chains);
    let records = fixture.wait_for_calls(2);
    let is_complete = |record: &CallRecord| record.successful_blocks == 8;
    assert!(is_complete(&records[0]) && !is_complete(&records[1]), "{records:?}");
}

/// Returns the missed blocks of `shard_count` restores that need 0.7 of the link, and start 0.2 s after another process
/// has begun a restore of `tenant` that takes 1.5 s of `long_timeout`. All clients have shared the link before.
fn count_misses_beside_long_restore(
    seed: u64,
    tenant: &str,
    shard_count: usize,
    long_timeout: Duration,
) -> usize {
    const LONG_BLOCK_COUNT: usize = 144;
    let link = Link::from_gigabits(0.8);
    let mut fixture = Fixture::start(seed, [4, 1 + shard_count], MIB, link);
    let block_count = (0.7 * link.bytes_per_second) as usize / MIB / shard_count;
    let long_keys = fixture.prepare_tenant_chain(tenant, Restore, LONG_BLOCK_COUNT);
    let mut chains = vec![long_keys.slice(..8)];
    chains.extend((0..shard_count).map(|_| fixture.prepare_chain(Restore, block_count)));
    fixture.restore_chains(&chains);
    chains[0] = long_keys.slice(..0);
    let (world, group) = (&mut fixture.cluster.world, fixture.clients);
    let first_index = world.get_records(group).len();
    world.start_call_with(group, (Restore, long_keys), long_timeout, false);
    world.run_for(SECOND / 5);
    world.start_call_on_each_client(group, Restore, &chains);
    world.run_for(3 * SECOND);
    let (long_record, records) = world.get_records(group)[first_index..].split_last().unwrap();
    let hit_count: usize = records.iter().map(|record| record.successful_blocks).sum();
    // The link needs 2.2 s for all blocks.
    assert!(
        long_record.successful_blocks == LONG_BLOCK_COUNT && long_record.latency < SECOND * 5 / 2,
        "{long_record:?}"
    );
    shard_count * block_count - hit_count
}

#[test]
fn restores_that_fit_their_timeout_are_complete_beside_a_process_with_a_long_one() {
    for (tenant, shard_count) in [("acme", 1), ("other", 1), ("acme", 4), ("other", 4), ("other", 8)] {
        let miss_counts =
            [0, 1, 2, 3].map(|seed| count_misses_beside_long_restore(seed, tenant, shard_count, 60 * SECOND));
        assert_eq!(miss_counts, [0; 4], "{shard_count} shards beside the tenant {tenant}");
    }
}

/// The long restore needs 0.08 of the link.
#[test]
fn restores_that_fit_their_timeout_are_complete_beside_a_process_with_little_slack() {
    let miss_count: usize =
        (0..4).map(|seed| count_misses_beside_long_restore(seed, "other", 4, 20 * SECOND)).sum();
    assert_eq!(miss_count, 0);
}

/// The long restore needs 0.3 of the link. An equal share is too little for the other one, also with plain TCP.
#[test]
#[should_panic(expected = "known issue")]
fn restore_that_fits_its_timeout_is_complete_beside_a_process_that_needs_a_third_of_the_link() {
    let miss_count = count_misses_beside_long_restore(0, "acme", 1, 5 * SECOND);
    assert_eq!(miss_count, 0, "known issue: a call yields for at most an eighth of its timeout");
}

/// With a fifth of the link, the long restore takes 3.1 s.
#[test]
fn restore_with_a_long_timeout_gets_its_share_beside_processes_that_never_pause() {
    const LONG_BLOCK_COUNT: usize = 60;
    let mut fixture = Fixture::start(0, [6, 5], MIB, Link::from_gigabits(0.8));
    let long_keys = fixture.prepare_tenant_chain("other", Restore, LONG_BLOCK_COUNT);
    let mut chains = vec![long_keys.slice(..8)];
    chains.extend((0..4).map(|_| fixture.prepare_chain(Restore, 20)));
    fixture.restore_chains(&chains);
    chains[0] = long_keys.slice(..0);
    let group = fixture.clients;
    fixture.cluster.world.start_call_with(group, (Restore, long_keys), 8 * SECOND, false);
    let long_record = loop {
        fixture.cluster.world.start_call_on_each_client(group, Restore, &chains);
        let records = fixture.wait_for_calls(4);
        if let Some(&record) = records.iter().find(|record| record.requested_blocks == LONG_BLOCK_COUNT) {
            break record;
        }
    };
    assert!(
        long_record.successful_blocks == LONG_BLOCK_COUNT && long_record.latency < 4 * SECOND,
        "{long_record:?}"
    );
}

/// The long restores take 0.3 s each, and the short ones 3 ms alone.
#[test]
fn short_restore_waits_little_behind_the_long_one_of_another_process() {
    let mut fixture = Fixture::start(0, [48, 2], 4 << 10, Link::from_gigabits(0.1));
    let [long_keys, keys] = [900, 10].map(|block_count| fixture.prepare_chain(Restore, block_count));
    fixture.restore_chains(&[long_keys.slice(..80), keys.clone()]);
    let (group, chains) = (fixture.clients, [long_keys.slice(..0), keys]);
    for step in 1..8 {
        fixture.cluster.world.start_call(group, Restore, long_keys.clone());
        fixture.cluster.world.run_for(step * 30 * MILLISECOND);
        fixture.cluster.world.start_call_on_each_client(group, Restore, &chains);
        let records = fixture.wait_for_calls(2);
        assert!(records[0].successful_blocks == 10 && records[0].latency < 35 * MILLISECOND, "{records:?}");
        assert!(records[1].successful_blocks == 900 && records[1].latency < 330 * MILLISECOND, "{records:?}");
    }
}
