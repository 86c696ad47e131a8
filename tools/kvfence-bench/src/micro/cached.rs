//! Restores that the host cache serves completely.

use std::time::{Duration, Instant};

use anyhow::ensure;
use kvfence_client::{BlockSource, Client, ClientConfig};
use kvfence_replay::{Percentiles, build_identity};
use kvfence_standin::{BLOCK_TOKENS, StandinIdentity, generate_tokens};
use memmap2::{Advice, MmapMut};

use super::{CALL_TIMEOUT, Case, repeat_round, time_call};

const BLOCK_BYTES: usize = 2 << 20;
/// A case cycles through at least this many blocks, which exceed the processor's caches.
const MIN_TOTAL_BLOCK_COUNT: usize = 128;
/// Holds the largest case.
const CACHE_BYTES: u64 = 2 << 30;

pub(super) fn create_case(block_count: usize) -> Case {
    let chain_count = MIN_TOTAL_BLOCK_COUNT.div_ceil(block_count);
    Case::Cached { block_count, chain_count, block_bytes: BLOCK_BYTES, cache_bytes: CACHE_BYTES }
}

/// Stores `chain_count` chains of `block_count` blocks, and restores them in rotation from a new host cache.
pub(super) fn time_cached_restores(
    mut config: ClientConfig,
    block_count: usize,
    chain_count: usize,
    duration: Duration,
) -> anyhow::Result<Vec<Percentiles>> {
    let directory = tempfile::tempdir_in("/dev/shm")?;
    (config.host_cache_bytes, config.host_cache_directory) =
        (Some(CACHE_BYTES), Some(directory.path().into()));
    let (client, standin) = (Client::new(config)?, StandinIdentity::default());
    let identity = build_identity(&standin, BLOCK_BYTES)?;
    let chain_bytes = block_count * BLOCK_BYTES;
    let mut memory = MmapMut::map_anon(chain_count * chain_bytes)?;
    _ = memory.advise(Advice::HugePage);
    let mut chains = Vec::new();
    for buffer in memory.chunks_mut(chain_bytes) {
        let tokens = generate_tokens(rand::random(), block_count * BLOCK_TOKENS);
        let (keys, seeds) = (identity.derive_keys(&tokens)?, standin.derive_seeds(&tokens, BLOCK_TOKENS));
        buffer.chunks_mut(BLOCK_BYTES).zip(&seeds).for_each(|(block, seed)| seed.fill_block(block));
        client.store(&keys, buffer, CALL_TIMEOUT)?;
        chains.push((keys, seeds));
    }
    memory.fill(0);
    let (mut chain_index, mut deadline) = (0, Instant::now() + CALL_TIMEOUT);
    repeat_round(duration, || {
        // A restore is timed once all chains have come from the cache since the last block from a node.
        let mut remaining_count = if chain_index == 0 { chain_count } else { 1 };
        loop {
            let (keys, seeds) = &chains[chain_index % chain_count];
            let buffer = &mut memory[chain_index % chain_count * chain_bytes..][..chain_bytes];
            chain_index += 1;
            let (outcome, restore_time) = time_call(|| client.restore(keys, buffer, CALL_TIMEOUT));
            let outcome = outcome?;
            let hit_count = outcome.prefix_blocks;
            ensure!(hit_count == block_count, "restored {hit_count} of {block_count} blocks");
            let is_correct =
                buffer.chunks(BLOCK_BYTES).zip(seeds).all(|(block, seed)| seed.matches_block(block));
            ensure!(is_correct, "wrong hit: a restored block differs from the stand-in state");
            buffer.fill(0);
            let is_cached = outcome.blocks.iter().all(|block| block.source == Some(BlockSource::HostCache));
            remaining_count = if is_cached { remaining_count - 1 } else { chain_count };
            if remaining_count == 0 {
                deadline = Instant::now() + CALL_TIMEOUT;
                return Ok(vec![restore_time]);
            }
            ensure!(Instant::now() < deadline, "the host cache lacks blocks after {CALL_TIMEOUT:?}");
        }
    })
}
