//! Admission under Zipf traffic with the nodes' noisy use counts, on a virtual clock.

use kvfence_core::message::{POPULARITY_HALF_LIFE, POPULARITY_PER_USE};
use kvfence_host_cache::Timing;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

use crate::support::*;

const PROMPT_COUNT: usize = 2000;
const PROMPT_BLOCKS: usize = 80;
const SLOT_COUNT: usize = 8192;
const HOST_COUNT: u32 = 100;
const CLUSTER_REQUESTS_PER_SECOND: usize = 325;

#[test]
fn one_host_of_many_comes_close_to_the_hit_rate_of_the_hottest_blocks() {
    let directory = create_directory();
    let cache =
        open_cache(&create_settings(directory.path(), SLOT_COUNT * (4096 + INDEX_BYTES_PER_SLOT) + 8192));
    fill_cache(&cache, &create_blocks("a", 1, SLOT_COUNT, 0));
    let mut blocks =
        create_blocks("a", 1, SLOT_COUNT + PROMPT_COUNT * PROMPT_BLOCKS, 0).split_off(SLOT_COUNT);
    let weights: Vec<_> = (1..=PROMPT_COUNT).map(|rank| 1.0 / rank as f64).collect();
    let (distribution, mut random) = (WeightedIndex::new(&weights).unwrap(), StdRng::seed_from_u64(1));
    let get_share =
        |index: usize| weights[index / PROMPT_BLOCKS] / distribution.total_weight() / PROMPT_BLOCKS as f64;
    let ideal_hit_rate: f64 = (0..SLOT_COUNT).map(get_share).sum();

    let mut use_counts = vec![0.0; PROMPT_COUNT];
    let mut cached_indexes = std::collections::BTreeSet::new();
    let mut hit_rates = Vec::new();
    for second in 1..=1800 {
        use_counts
            .iter_mut()
            .for_each(|count| *count *= 0.5f64.powf(1.0 / POPULARITY_HALF_LIFE.as_secs_f64()));
        for _ in 0..CLUSTER_REQUESTS_PER_SECOND {
            let prompt = distribution.sample(&mut random);
            use_counts[prompt] += f64::from(POPULARITY_PER_USE);
            if random.random_ratio(1, HOST_COUNT) {
                for (index, block) in
                    blocks.iter_mut().enumerate().skip(prompt * PROMPT_BLOCKS).take(PROMPT_BLOCKS)
                {
                    block.commit.popularity = use_counts[prompt] as u32;
                    if !block.record_hit(&cache) && block.try_insert(&cache) {
                        cached_indexes.insert(index);
                    }
                }
            }
        }
        // On the virtual clock, a second passes before the thread would wake.
        cache.flush(TIMEOUT);
        if second % Timing::default().recheck_interval.as_secs() == 0 {
            cached_indexes.retain(|index| {
                blocks[*index].commit.popularity = use_counts[index / PROMPT_BLOCKS] as u32;
                blocks[*index].confirm(&cache)
            });
            hit_rates.push(cached_indexes.iter().copied().map(get_share).sum::<f64>());
        }
    }
    let second_half = &hit_rates[hit_rates.len() / 2..];
    let hit_rate = second_half.iter().sum::<f64>() / second_half.len() as f64;
    println!(
        "hit rate {hit_rate:.4}, ideal {ideal_hit_rate:.4}; after 1, 2 and 5 min {:.4?}",
        [1, 2, 5].map(|minute| hit_rates[hit_rates.len() * minute / 30 - 1])
    );
    assert!(hit_rate > 0.98 * ideal_hit_rate, "the hit rate is {hit_rate}; the ideal is {ideal_hit_rate}");
}

#[test]
fn blocks_that_return_to_this_host_displace_popular_copies_that_do_not() {
    let directory = create_directory();
    let cache = open_cache(&create_settings(directory.path(), 64 * (4096 + INDEX_BYTES_PER_SLOT) + 8192));
    let mut idle_blocks = create_blocks("a", 4096, 72, 1000);
    let mut returning_blocks = idle_blocks.split_off(64);
    returning_blocks.iter_mut().for_each(|block| block.commit.popularity = 1);
    fill_cache(&cache, &idle_blocks);
    assert!(!returning_blocks[0].try_insert(&cache));
    fill_cache(&cache, &returning_blocks);
    assert_eq!(idle_blocks.iter().filter(|block| block.confirm(&cache)).count(), 56);
}
