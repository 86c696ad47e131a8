//! The cases of `micro` in which calls overlap.

use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kvfence_client::{Client, ClientConfig, KeyChain, Runtime, admin};
use kvfence_node::status::NodeStatus;
use kvfence_replay::{LatencyHistogram, Percentiles, build_identity};
use kvfence_standin::{BLOCK_TOKENS, StandinIdentity, generate_tokens};

use super::{CALL_TIMEOUT, time_call};

const BLOCK_BYTES: usize = 2 << 20;
const LARGE_BLOCK_COUNT: usize = 512;
const SMALL_BLOCK_COUNT: usize = 4;
const WRITER_COUNT: usize = 64;
const SHARED_PROMPT_BLOCK_COUNT: usize = 80;

/// A new prompt with its stand-in state.
struct Prompt {
    keys: KeyChain,
    state: Vec<u8>,
}

impl Prompt {
    fn generate(block_count: usize) -> anyhow::Result<Self> {
        let standin = StandinIdentity::default();
        let tokens = generate_tokens(rand::random(), block_count * BLOCK_TOKENS);
        let mut state = vec![0; block_count * BLOCK_BYTES];
        let seeds = standin.derive_seeds(&tokens, BLOCK_TOKENS);
        state.chunks_mut(BLOCK_BYTES).zip(&seeds).for_each(|(block, seed)| seed.fill_block(block));
        Ok(Self { keys: build_identity(&standin, BLOCK_BYTES)?.derive_keys(&tokens)?, state })
    }

    fn store(&self, client: &Client) -> anyhow::Result<()> {
        self.check_prefix(client.store(&self.keys, &self.state, CALL_TIMEOUT)?.prefix_blocks)
    }

    fn check_prefix(&self, prefix_blocks: usize) -> anyhow::Result<()> {
        let block_count = self.keys.len();
        ensure!(prefix_blocks == block_count, "prefix_blocks is {prefix_blocks}; expected {block_count}");
        Ok(())
    }

    fn check_restore(&self, prefix_blocks: usize, restored: &mut [u8]) -> anyhow::Result<()> {
        self.check_prefix(prefix_blocks)?;
        ensure!(*restored == self.state, "wrong hit: a restored block differs from the stand-in state");
        restored.fill(0);
        Ok(())
    }
}

/// Times lookups and small restores, first alone and then while the client runs a large restore.
pub(super) fn time_small_reads(
    client: &Client,
    duration: Duration,
) -> anyhow::Result<Vec<(&'static str, Percentiles)>> {
    let (large, small) = (Prompt::generate(LARGE_BLOCK_COUNT)?, Prompt::generate(SMALL_BLOCK_COUNT)?);
    large.store(client)?;
    small.store(client)?;
    let (mut large_buffer, mut small_buffer) = (vec![1; large.state.len()], vec![1; small.state.len()]);
    let mut time_round = |[lookups, restores]: &mut [LatencyHistogram; 2]| {
        let (found, lookup_time) = time_call(|| client.lookup(&small.keys, CALL_TIMEOUT));
        let (restored, restore_time) =
            time_call(|| client.restore(&small.keys, &mut small_buffer, CALL_TIMEOUT));
        lookups.record(lookup_time);
        restores.record(restore_time);
        small.check_prefix(found.prefix_blocks)?;
        small.check_restore(restored?.prefix_blocks, &mut small_buffer)
    };
    let [mut alone, mut beside]: [[LatencyHistogram; 2]; 2] = Default::default();
    let mut large_restores = LatencyHistogram::default();
    let start = Instant::now();
    while start.elapsed() < duration {
        time_round(&mut alone)?;
        let large_start = Instant::now();
        let pending = client.submit_restore(&large.keys, large_buffer, CALL_TIMEOUT)?;
        while !pending.call().is_done() {
            time_round(&mut beside)?;
        }
        large_restores.record(large_start.elapsed());
        let outcome;
        (outcome, large_buffer) = pending.finish();
        large.check_restore(outcome.prefix_blocks, &mut large_buffer)?;
    }
    let rows = [
        ("lookup of 4 blocks, alone", &alone[0]),
        ("lookup of 4 blocks, beside the large restore", &beside[0]),
        ("restore of 4 blocks, alone", &alone[1]),
        ("restore of 4 blocks, beside the large restore", &beside[1]),
        ("large restore of 512 blocks", &large_restores),
    ];
    Ok(rows.map(|(name, histogram)| (name, histogram.compute_percentiles())).into())
}

/// Returns the payload bytes that all nodes have received.
fn fetch_received_bytes(client: &Client, config: &ClientConfig) -> anyhow::Result<u64> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut byte_count = 0;
    for member in &client.get_ring().members {
        let status = runtime.block_on(admin::fetch_status(&member.address, config, CALL_TIMEOUT))?;
        byte_count += serde_json::from_str::<NodeStatus>(&status)?.counters.received_bytes;
    }
    Ok(byte_count)
}

/// Many clients store one new prompt at once. Returns the mean number of uploads of a block.
pub(super) fn count_uploads_per_block(client: &Client, config: &ClientConfig) -> anyhow::Result<f64> {
    let (prompt, runtime) = (Prompt::generate(SHARED_PROMPT_BLOCK_COUNT)?, Runtime::new(None)?);
    let (barrier, initial_bytes) = (Barrier::new(WRITER_COUNT), fetch_received_bytes(client, config)?);
    let store_prompt = || {
        let writer = Client::with_runtime(config.clone(), &runtime);
        writer.wait_until_ready(CALL_TIMEOUT);
        barrier.wait();
        writer.store(&prompt.keys, &prompt.state, CALL_TIMEOUT)
    };
    thread::scope(|scope| {
        let writers: Vec<_> = (0..WRITER_COUNT).map(|_| scope.spawn(store_prompt)).collect();
        writers.into_iter().try_for_each(|writer| writer.join().expect("a writer panicked").map(drop))
    })?;
    let mut restored = vec![0; prompt.state.len()];
    let outcome = client.restore(&prompt.keys, &mut restored, CALL_TIMEOUT)?;
    prompt.check_restore(outcome.prefix_blocks, &mut restored)?;
    Ok((fetch_received_bytes(client, config)? - initial_bytes) as f64 / prompt.state.len() as f64)
}
