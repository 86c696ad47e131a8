//! Closed-loop stores of new keys.
//!
//! Each writer generates its blocks once and stores them under new keys again and again, because
//! generating tens of GB/s would take cores from the system under test.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::ensure;
use kvfence_core::keys::KeyChain;
use kvfence_replay::cpu::{read_cpu_seconds, read_own_cpu_seconds};
use kvfence_replay::{BlockBuffer, CacheClient, Operation, Replay, build_identity};
use kvfence_standin::{BLOCK_TOKENS, BlockSeed, StandinIdentity, generate_tokens};
use tokio::task::JoinSet;

use super::BLOCK_BYTES;
use super::results::Throughput;

const BATCH_BLOCKS: usize = 80;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

struct Writer {
    client: Arc<dyn CacheClient>,
    seeds: Vec<BlockSeed>,
    buffers: Vec<BlockBuffer>,
    last_keys: Option<KeyChain>,
}

/// Concurrent writers with their generated blocks.
pub struct WriterGroup<'a> {
    replay: &'a Replay,
    writers: Vec<Writer>,
}

impl<'a> WriterGroup<'a> {
    /// Prepares up to `max_writer_count` writers, as the buffer pool allows.
    pub fn new(replay: &'a Replay, max_writer_count: usize) -> anyhow::Result<Self> {
        // One batch of buffers stays free for `count_wrong_hits`.
        let writer_count = max_writer_count.min(replay.pool().buffer_count() / BATCH_BLOCKS - 1);
        let writers = replay.get_clients(&(0..writer_count as u64).collect())?.into_iter().map(|client| {
            let mut buffers = replay.runtime().block_on(replay.pool().acquire_buffers(BATCH_BLOCKS));
            let seeds: Vec<BlockSeed> = buffers.iter().map(|_| BlockSeed(rand::random())).collect();
            seeds.iter().zip(&mut buffers).for_each(|(seed, buffer)| seed.fill_block(buffer.as_mut_slice()));
            Writer { client, seeds, buffers, last_keys: None }
        });
        Ok(Self { replay, writers: writers.collect() })
    }

    /// Stores until `duration` has passed or `max_bytes` are committed.
    pub fn store_blocks(&mut self, duration: Duration, max_bytes: usize) -> anyhow::Result<Throughput> {
        let identity = build_identity(&StandinIdentity::default(), BLOCK_BYTES)?;
        let read_cpu = || {
            let client_seconds = read_own_cpu_seconds() + read_cpu_seconds(&self.replay.client_pids)?;
            anyhow::Ok((read_cpu_seconds(&self.replay.server_pids)?, client_seconds))
        };
        let (offered, committed) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
        let (start, start_cpu) = (Instant::now(), read_cpu()?);
        let mut tasks = JoinSet::new();
        for mut writer in self.writers.drain(..) {
            let (identity, offered, committed) = (identity.clone(), offered.clone(), committed.clone());
            let task = async move {
                while start.elapsed() < duration
                    && committed.load(Ordering::Relaxed) < max_bytes / BLOCK_BYTES
                {
                    let keys = identity
                        .derive_keys(&generate_tokens(rand::random(), BATCH_BLOCKS * BLOCK_TOKENS))?;
                    let result = writer
                        .client
                        .call(Operation::Store, keys.clone(), writer.buffers, CALL_TIMEOUT.into())
                        .await;
                    offered.fetch_add(BATCH_BLOCKS, Ordering::Relaxed);
                    committed.fetch_add(result.count_status("committed"), Ordering::Relaxed);
                    (writer.buffers, writer.last_keys) = (result.buffers, Some(keys));
                }
                anyhow::Ok(writer)
            };
            tasks.spawn_on(task, self.replay.runtime().handle());
        }
        let writers = self.replay.runtime().block_on(tasks.join_all());
        let (seconds, end_cpu) = (start.elapsed().as_secs_f64(), read_cpu()?);
        self.writers = writers.into_iter().collect::<Result<_, _>>()?;
        let (offered, committed) = (offered.load(Ordering::Relaxed), committed.load(Ordering::Relaxed));
        ensure!(committed > 0, "none of {offered} offered blocks was committed");
        let gigabytes = (committed * BLOCK_BYTES) as f64 / 1e9;
        Ok(Throughput {
            gb_per_second: gigabytes / seconds,
            success_rate: committed as f64 / offered as f64,
            server_cpu_seconds_per_gb: (end_cpu.0 - start_cpu.0) / gigabytes,
            client_cpu_seconds_per_gb: (end_cpu.1 - start_cpu.1) / gigabytes,
        })
    }

    /// Restores each writer's last batch and returns the number of hits that differ from it.
    pub fn count_wrong_hits(&self) -> anyhow::Result<u64> {
        let (mut hit_count, mut wrong_hits) = (0, 0);
        for writer in &self.writers {
            let Some(keys) = writer.last_keys.clone() else { continue };
            let result = self.replay.runtime().block_on(async {
                let buffers = self.replay.pool().acquire_buffers(BATCH_BLOCKS).await;
                writer.client.call(Operation::Restore, keys, buffers, CALL_TIMEOUT.into()).await
            });
            let prefix = &result.buffers[..result.count_prefix_blocks()];
            hit_count += prefix.len();
            wrong_hits +=
                prefix.iter().zip(&writer.seeds).filter(|(buffer, seed)| !buffer.matches_seed(seed)).count();
        }
        ensure!(hit_count > 0, "no block of the last stores could be restored");
        Ok(wrong_hits as u64)
    }
}
