//! Measures the CPU time of stores and restores of 2 MiB blocks, one round for each line of standard input.
//!
//! A line is `store` or `restore`, and gets one line of JSON. A script can thus alternate between several
//! clusters faster than a shared machine's speed changes.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use clap::Parser;
use kvfence_client::{Client, ClusterOptions, Status};
use kvfence_core::keys::KeyChain;
use kvfence_replay::build_identity;
use kvfence_replay::cpu::{read_cpu_seconds, read_own_cpu_seconds};
use kvfence_standin::{BLOCK_TOKENS, BlockSeed, StandinIdentity, generate_tokens};
use memmap2::{Advice, MmapMut};

const BLOCK_BYTES: usize = 2 << 20;
const CHAIN_BLOCKS: usize = 80;
const CALLER_COUNT: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Parser)]
struct Options {
    /// Process ids of the nodes
    #[arg(long, value_name = "PID")]
    server_pids: Vec<u32>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// Stores the same bytes under new keys, and restores the last keys.
struct Caller {
    memory: MmapMut,
    seeds: Vec<BlockSeed>,
    keys: KeyChain,
}

fn generate_keys() -> anyhow::Result<KeyChain> {
    let identity = build_identity(&StandinIdentity::default(), BLOCK_BYTES)?;
    Ok(identity.derive_keys(&generate_tokens(rand::random(), CHAIN_BLOCKS * BLOCK_TOKENS))?)
}

impl Caller {
    fn new() -> anyhow::Result<Self> {
        let mut memory = MmapMut::map_anon(CHAIN_BLOCKS * BLOCK_BYTES)?;
        _ = memory.advise(Advice::HugePage);
        let seeds: Vec<_> = (0..CHAIN_BLOCKS).map(|_| BlockSeed(rand::random())).collect();
        memory.chunks_mut(BLOCK_BYTES).zip(&seeds).for_each(|(block, seed)| seed.fill_block(block));
        Ok(Self { memory, seeds, keys: generate_keys()? })
    }

    fn prepare_call(&mut self, is_store: bool) -> anyhow::Result<()> {
        if is_store {
            self.keys = generate_keys()?;
        } else {
            self.memory.fill(0);
        }
        Ok(())
    }

    fn run_call(&mut self, client: &Client, is_store: bool) -> anyhow::Result<()> {
        let block_count = if is_store {
            let result = client.store_scattered(&self.keys, &[&self.memory], CALL_TIMEOUT)?;
            result.blocks.iter().filter(|block| block.status == Status::Committed).count()
        } else {
            client.restore_scattered(&self.keys, &mut [&mut self.memory], CALL_TIMEOUT)?.prefix_blocks
        };
        ensure!(block_count == CHAIN_BLOCKS, "the call transferred {block_count} of {CHAIN_BLOCKS} blocks");
        Ok(())
    }

    fn verify_memory(&self) -> anyhow::Result<()> {
        let mut blocks = self.memory.chunks(BLOCK_BYTES).zip(&self.seeds);
        ensure!(blocks.all(|(block, seed)| seed.matches_block(block)), "wrong hit: a restored block differs");
        Ok(())
    }
}

fn run_in_parallel(
    callers: &mut [Caller],
    run: impl Fn(&mut Caller) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = callers.iter_mut().map(|caller| scope.spawn(|| run(caller))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a caller panicked"))
    })
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let mut config = options.cluster.create_client_config()?;
    config.host_cache_bytes = Some(0);
    let client = Client::new(config)?;
    let mut callers = (0..CALLER_COUNT).map(|_| Caller::new()).collect::<Result<Vec<_>, _>>()?;
    let gigabytes = (CALLER_COUNT * CHAIN_BLOCKS * BLOCK_BYTES) as f64 / 1e9;
    for line in std::io::stdin().lines() {
        let is_store = match line?.as_str() {
            "store" => true,
            "restore" => false,
            operation => bail!("the operation is {operation:?}; expected store or restore"),
        };
        run_in_parallel(&mut callers, |caller| caller.prepare_call(is_store))?;
        let (start, server_start, client_start) =
            (Instant::now(), read_cpu_seconds(&options.server_pids)?, read_own_cpu_seconds());
        run_in_parallel(&mut callers, |caller| caller.run_call(&client, is_store))?;
        let report = serde_json::json!({
            "gb_per_second": gigabytes / start.elapsed().as_secs_f64(),
            "server_cpu_seconds_per_gb": (read_cpu_seconds(&options.server_pids)? - server_start) / gigabytes,
            "client_cpu_seconds_per_gb": (read_own_cpu_seconds() - client_start) / gigabytes,
        });
        if !is_store {
            run_in_parallel(&mut callers, |caller| caller.verify_memory())?;
        }
        println!("{report}");
    }
    Ok(())
}
