//! Hit rates of one host among many, on a virtual clock. `--nocapture` prints them.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use kvfence_core::message::POPULARITY_PER_USE;
use kvfence_core::popularity::Popularity;
use kvfence_core::time::Timestamp;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

use super::{Margin, Policy, compute_priority, compute_replacement_limit};
use crate::victims::Victims;

const SLOT_COUNT: usize = 8192;
const BLOCK_BYTES: usize = 2 << 20;
const HOST_COUNT: u32 = 100;
const PROMPT_COUNT: usize = 2000;
const PEAK_REQUESTS_PER_SECOND: u64 = 325;
/// Outside conversations, each request stores this many blocks that nobody reads.
const TAIL_BLOCK_COUNT: u64 = 12;
const RECHECK_INTERVAL_MS: u64 = 25_000;

#[derive(Clone, Copy, Debug)]
enum Traffic {
    Zipf {
        exponent: f64,
    },
    /// Each minute, half of the requests move to a new prompt.
    FlashCrowd,
    /// Each second, one of the 200 most popular prompts is replaced by a new one.
    Shifting,
    /// Each turn appends 1 to 16 blocks, and a conversation ends at 128.
    Conversations,
}

#[derive(Clone, Copy, Debug)]
struct Workload {
    traffic: Traffic,
    /// The share of the requests that go to the home host of their prompt.
    sticky_share: f64,
    /// The request rate over that of the peak.
    load: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Adaptive,
    PopularityOnly,
    RecencyOnly,
    /// The adaptive policy, if no store counted as a use.
    WithoutStores,
    /// Keeps every block forever, which gives the limit of any policy.
    Infinite,
}

const RANKINGS: [Variant; 3] = [Variant::Adaptive, Variant::PopularityOnly, Variant::RecencyOnly];

/// Consecutive blocks that are always requested together.
#[derive(Default)]
struct Segment {
    block_count: u64,
    popularity: Popularity,
}

#[derive(Clone, Copy)]
struct CachedBlock {
    /// The index of its segment, and its index there.
    id: (usize, u64),
    popularity: u32,
    protected_until_ms: u64,
    confirmed_at_ms: u64,
}

/// The real policy and victim order, with records in a vector instead of a file.
struct Host {
    variant: Variant,
    policy: Policy,
    victims: Victims,
    slots: Vec<CachedBlock>,
    indexes: HashMap<(usize, u64), usize>,
    hit_count: u64,
    kept_store_count: u64,
    replacement_count: u64,
}

fn hash_block((segment, index): (usize, u64)) -> u64 {
    (segment as u64 * 128 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn convert_to_timestamp(time_ms: u64) -> Timestamp {
    Timestamp::from_origin(Duration::from_millis(time_ms))
}

impl CachedBlock {
    fn compute_priority(&self, now_ms: u64) -> u64 {
        compute_priority(self.popularity, self.protected_until_ms, now_ms)
    }
}

impl Host {
    fn new(variant: Variant) -> Self {
        let (victims, slots, indexes) = Default::default();
        let policy = Policy::new((SLOT_COUNT * BLOCK_BYTES) as u64);
        Self {
            variant,
            policy,
            victims,
            slots,
            indexes,
            hit_count: 0,
            kept_store_count: 0,
            replacement_count: 0,
        }
    }

    fn find_victim(&mut self, limit: u64, now_ms: u64) -> Option<usize> {
        loop {
            let (bound, start) = self.victims.find_lowest_group(limit)?;
            let (priority, index) =
                self.victims.update_group(start, |index| self.slots[index].compute_priority(now_ms));
            if priority <= bound {
                return Some(index);
            }
        }
    }

    fn restore_block(&mut self, id: (usize, u64), popularity: u32, now_ms: u64) {
        if let Some(&index) = self.indexes.get(&id) {
            self.hit_count += 1;
            self.policy.record_hit(hash_block(id), self.slots[index].compute_priority(now_ms), BLOCK_BYTES);
        } else {
            self.policy.record_miss(hash_block(id), BLOCK_BYTES);
        }
        self.use_block(id, popularity, now_ms);
    }

    fn store_block(&mut self, id: (usize, u64), now_ms: u64) {
        let is_use = match self.variant {
            Variant::Adaptive => self.policy.record_store(hash_block(id), BLOCK_BYTES),
            Variant::Infinite => true,
            _ => false,
        };
        if is_use {
            self.kept_store_count += 1;
            self.use_block(id, POPULARITY_PER_USE, now_ms);
        }
    }

    fn use_block(&mut self, id: (usize, u64), popularity: u32, now_ms: u64) {
        let protected_until_ms = match self.variant {
            Variant::Adaptive | Variant::WithoutStores => self.policy.compute_protection_end(now_ms),
            Variant::PopularityOnly | Variant::Infinite => 0,
            Variant::RecencyOnly => now_ms + (1 << 40),
        };
        let block = CachedBlock { id, popularity, protected_until_ms, confirmed_at_ms: now_ms };
        let index = if let Some(&index) = self.indexes.get(&id) {
            index
        } else if self.slots.len() < SLOT_COUNT || self.variant == Variant::Infinite {
            self.slots.push(block);
            self.slots.len() - 1
        } else {
            let Some(index) =
                self.find_victim(compute_replacement_limit(block.compute_priority(now_ms)), now_ms)
            else {
                return self.policy.record_drop(hash_block(id), BLOCK_BYTES);
            };
            self.policy.record_drop(hash_block(self.slots[index].id), BLOCK_BYTES);
            self.indexes.remove(&self.slots[index].id);
            self.replacement_count += 1;
            index
        };
        self.indexes.insert(id, index);
        self.slots[index] = block;
        self.victims.set_priority(index, block.compute_priority(now_ms));
    }

    fn sweep(&mut self, segments: &[Segment], now_ms: u64) {
        let mut margin = Margin::default();
        for (index, block) in self.slots.iter_mut().enumerate() {
            if now_ms >= block.confirmed_at_ms + RECHECK_INTERVAL_MS {
                block.popularity =
                    segments[block.id.0].popularity.compute_value(convert_to_timestamp(now_ms));
                block.confirmed_at_ms = now_ms;
            }
            self.victims.set_priority(index, block.compute_priority(now_ms));
            margin.add_slot(block.compute_priority(now_ms), BLOCK_BYTES);
        }
        self.policy.update(margin, now_ms);
    }
}

/// The traffic of all hosts, and one host's cache under three variants.
struct Cluster {
    random: StdRng,
    now_ms: u64,
    segments: Vec<Segment>,
    /// By rank, the indexes of each prompt's segments.
    prompts: Vec<Vec<usize>>,
    hosts: [Host; 3],
}

impl Cluster {
    fn new(seed: u64, variants: [Variant; 3]) -> Self {
        let hosts = variants.map(Host::new);
        let prompts = vec![Vec::new(); PROMPT_COUNT];
        Self { random: StdRng::seed_from_u64(seed), now_ms: 1, segments: Vec::new(), prompts, hosts }
    }

    fn append_segment(&mut self, rank: usize, block_counts: Range<u64>) {
        self.prompts[rank].push(self.segments.len());
        self.segments
            .push(Segment { block_count: self.random.random_range(block_counts), ..Segment::default() });
    }

    /// Restores the prompt of `rank` on some host, stores what is new, and returns the blocks that this host restored.
    fn serve_request(&mut self, workload: Workload, rank: usize) -> u64 {
        let is_sticky = self.random.random_bool(workload.sticky_share);
        let is_local =
            if is_sticky { rank as u32 % HOST_COUNT == 7 } else { self.random.random_ratio(1, HOST_COUNT) };
        let (now, mut block_count) = (convert_to_timestamp(self.now_ms), 0);
        for &index in &self.prompts[rank] {
            let segment = &mut self.segments[index];
            segment.popularity.record_use(now);
            block_count += segment.block_count;
            for host in self.hosts.iter_mut().filter(|_| is_local) {
                let popularity = segment.popularity.compute_value(now);
                (0..segment.block_count)
                    .for_each(|block| host.restore_block((index, block), popularity, self.now_ms));
            }
        }
        let (first_new_index, is_tail_reused) =
            (self.segments.len(), matches!(workload.traffic, Traffic::Conversations));
        match workload.traffic {
            Traffic::Conversations if block_count == 0 => self.append_segment(rank, 16..49),
            Traffic::Conversations if block_count >= 128 => self.prompts[rank].clear(),
            Traffic::Conversations => self.append_segment(rank, 1..17),
            _ if block_count == 0 => self.append_segment(rank, 32..129),
            _ => {}
        }
        if !is_local {
            return 0;
        }
        if !is_tail_reused {
            self.segments.push(Segment { block_count: TAIL_BLOCK_COUNT, ..Segment::default() });
        }
        for (index, segment) in self.segments.iter().enumerate().skip(first_new_index) {
            for host in &mut self.hosts {
                (0..segment.block_count).for_each(|block| host.store_block((index, block), self.now_ms));
            }
        }
        block_count
    }

    /// Returns the hit rate of each variant.
    fn run_workload(&mut self, workload: Workload, seconds: u64) -> [f64; 3] {
        let exponent = match workload.traffic {
            Traffic::Zipf { exponent } => exponent,
            Traffic::FlashCrowd | Traffic::Shifting => 1.0,
            Traffic::Conversations => 0.0,
        };
        let ranks = WeightedIndex::new((1..=PROMPT_COUNT).map(|rank| (rank as f64).powf(-exponent))).unwrap();
        let (request_count, mut block_count) = (PEAK_REQUESTS_PER_SECOND * workload.load, 0);
        for second in 0..seconds {
            match workload.traffic {
                Traffic::FlashCrowd if second % 60 == 0 => self.prompts[PROMPT_COUNT - 1].clear(),
                Traffic::Shifting => self.prompts[self.random.random_range(0..200)].clear(),
                _ => {}
            }
            let start_ms = self.now_ms;
            for request_index in 1..=request_count {
                self.now_ms = start_ms + request_index * 1000 / request_count;
                let is_crowd = matches!(workload.traffic, Traffic::FlashCrowd) && self.random.random();
                let rank = if is_crowd { PROMPT_COUNT - 1 } else { ranks.sample(&mut self.random) };
                block_count += self.serve_request(workload, rank);
            }
            let finite_hosts = self.hosts.iter_mut().filter(|host| host.variant != Variant::Infinite);
            finite_hosts.for_each(|host| host.sweep(&self.segments, self.now_ms));
        }
        self.hosts.each_mut().map(|host| std::mem::take(&mut host.hit_count) as f64 / block_count as f64)
    }
}

const ZIPF: Traffic = Traffic::Zipf { exponent: 1.0 };

/// Runs `workloads` in turn, each with new prompts, for 5 minutes and then for 10 more. Returns the hit rates of the
/// last 10 minutes, for each of three seeds.
fn measure_hit_rates(workloads: &[Workload], variants: [Variant; 3]) -> [[f64; 3]; 3] {
    let hit_rates = [2, 3, 4].map(|seed| {
        let mut cluster = Cluster::new(seed, variants);
        let run_workload = |&workload| {
            cluster.prompts.iter_mut().for_each(Vec::clear);
            cluster.run_workload(workload, 300);
            cluster.run_workload(workload, 600)
        };
        Vec::from_iter(workloads.iter().map(run_workload))[workloads.len() - 1]
    });
    let means: [f64; 3] =
        std::array::from_fn(|index| hit_rates.iter().map(|rates| rates[index]).sum::<f64>() / 3.0);
    println!("{workloads:?}: {variants:?} {means:.3?}");
    hit_rates
}

#[test]
fn random_routing_loses_nothing_against_popularity_alone() {
    let zipf = [0.6, 1.0, 1.3].map(|exponent| Traffic::Zipf { exponent });
    for traffic in zipf.into_iter().chain([Traffic::FlashCrowd, Traffic::Shifting]) {
        for load in [1, 8] {
            for [adaptive, popularity, recency] in
                measure_hit_rates(&[Workload { traffic, sticky_share: 0.0, load }], RANKINGS)
            {
                assert!(
                    adaptive >= popularity - 0.005 && adaptive > recency,
                    "{traffic:?}, load {load}: {adaptive}"
                );
            }
        }
    }
}

#[test]
fn sticky_routing_comes_close_to_recency_alone() {
    for traffic in [Traffic::Conversations, ZIPF] {
        for load in [1, 8] {
            for [adaptive, popularity, recency] in
                measure_hit_rates(&[Workload { traffic, sticky_share: 0.9, load }], RANKINGS)
            {
                assert!(
                    adaptive >= popularity - 0.005 && adaptive > 0.9 * recency,
                    "{traffic:?}, load {load}: {adaptive}"
                );
            }
        }
    }
}

#[test]
fn policy_follows_a_change_of_the_routing_in_both_directions() {
    let sticky = Workload { traffic: Traffic::Conversations, sticky_share: 0.9, load: 8 };
    let random = Workload { traffic: ZIPF, sticky_share: 0.0, load: 8 };
    for [adaptive, popularity, _] in measure_hit_rates(&[sticky, random], RANKINGS) {
        assert!(adaptive >= popularity - 0.005, "{adaptive} against {popularity}");
    }
    for [adaptive, popularity, recency] in measure_hit_rates(&[random, sticky], RANKINGS) {
        assert!(adaptive > 2.0 * popularity && adaptive > 0.9 * recency, "{adaptive} against {recency}");
    }
}

#[test]
fn kept_stores_bring_sticky_conversations_close_to_an_infinite_cache() {
    let workload = Workload { traffic: Traffic::Conversations, sticky_share: 0.9, load: 1 };
    for [adaptive, without_stores, infinite] in
        measure_hit_rates(&[workload], [Variant::Adaptive, Variant::WithoutStores, Variant::Infinite])
    {
        assert!(
            adaptive > without_stores + 0.05 && adaptive > 0.95 * infinite,
            "{adaptive} against {without_stores} and {infinite}"
        );
    }
}

#[test]
fn stores_that_do_not_return_are_not_kept() {
    let sticky = Workload { traffic: Traffic::Conversations, sticky_share: 0.9, load: 1 };
    for (traffic, sticky_share) in
        [(ZIPF, 0.0), (ZIPF, 0.9), (Traffic::Shifting, 0.0), (Traffic::Conversations, 0.0)]
    {
        let (mut cluster, workload) =
            (Cluster::new(2, RANKINGS), Workload { traffic, sticky_share, load: 1 });
        cluster.run_workload(sticky, 120);
        assert!(cluster.hosts[0].kept_store_count > 0);
        cluster.prompts.iter_mut().for_each(Vec::clear);
        cluster.run_workload(workload, 180);
        cluster.hosts[0].kept_store_count = 0;
        cluster.run_workload(workload, 300);
        assert_eq!(cluster.hosts[0].kept_store_count, 0, "{workload:?}");
    }
}

#[test]
fn steady_popularity_causes_few_replacements() {
    let (mut cluster, workload) =
        (Cluster::new(2, RANKINGS), Workload { traffic: ZIPF, sticky_share: 0.0, load: 6 });
    cluster.run_workload(workload, 300);
    cluster.hosts[0].replacement_count = 0;
    cluster.run_workload(workload, 300);
    // Without a margin, the noise in the counts replaces 40% of the cache in this time.
    assert!(
        cluster.hosts[0].replacement_count < SLOT_COUNT as u64 / 20,
        "{}",
        cluster.hosts[0].replacement_count
    );
}

#[test]
fn only_kept_stores_open_the_window() {
    let mut policy = Policy::new((SLOT_COUNT * BLOCK_BYTES) as u64);
    let compute_protection_end = |policy: &mut Policy, now_ms| {
        let mut margin = Margin::default();
        margin.add_slot(1, SLOT_COUNT * BLOCK_BYTES);
        policy.update(margin, now_ms);
        policy.compute_protection_end(now_ms)
    };
    let list_hashes = |segment| (0..128).map(move |index| hash_block((segment, index)));
    // A preload that is read afterwards says nothing about recency.
    assert!(list_hashes(0).all(|hash| !policy.record_store(hash, BLOCK_BYTES)));
    list_hashes(0).for_each(|hash| policy.record_miss(hash, BLOCK_BYTES));
    assert_eq!(compute_protection_end(&mut policy, 1000), 0);
    assert!(list_hashes(1).all(|hash| policy.record_store(hash, BLOCK_BYTES)));
    assert!(compute_protection_end(&mut policy, 2000) > 2000);
}
