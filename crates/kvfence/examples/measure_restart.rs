//! Restarts a node whose disk is full of small blocks, and prints for how long those were misses.
//!
//! ```sh
//! cargo build --release -p kvfence
//! cargo run --release -p kvfence --example measure_restart -- --directory /mnt/nvme0 --memory 64GiB --blocks 4000000
//! ```

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use kvfence_client::{Client, ClientConfig, Identity, KeyChain};
use kvfence_local::{ClusterConfig, LocalCluster, fetch_metric, find_kvfence_executable};

/// A record of this block has one sector.
const BLOCK_BYTES: usize = 1024;
const CHAIN_BLOCKS: usize = 500;
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Parser)]
struct Options {
    /// Directory for the disk file, which takes 4.2 kB a block
    #[arg(long)]
    directory: PathBuf,
    /// Block memory of the node
    #[arg(long)]
    memory: ByteSize,
    /// Blocks to store
    #[arg(long)]
    blocks: usize,
}

fn derive_chain(number: usize) -> Result<KeyChain> {
    let identity = Identity::builder("acme", "v1", "layout").block_bytes(BLOCK_BYTES).build()?;
    Ok(identity.derive_keys(&vec![number as u32; CHAIN_BLOCKS * 256])?)
}

fn wait_until(description: &str, mut is_done: impl FnMut() -> Result<bool>) -> Result<Instant> {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done()? {
        ensure!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(Instant::now())
}

fn main() -> Result<()> {
    let Options { directory, memory, blocks } = Options::parse();
    let directory = tempfile::tempdir_in(directory)?;
    let mut cluster = LocalCluster::start(ClusterConfig::new(find_kvfence_executable()?, 0, 2 << 20))?;
    // The peer only holds the key. Its quota refuses the samples that a drain would move.
    let mut peer = cluster.create_node_spec(0)?;
    peer.arguments.push("--default-tenant-quota=1KiB".into());
    let mut spec = cluster.create_node_spec(1)?;
    spec.arguments.extend([
        format!("--memory={}", memory.0),
        format!("--disk={}:{}", directory.path().join("disk").display(), blocks * 4200 + (64 << 20)),
    ]);
    spec.arguments
        .extend(["--weight=10000", "--disk-write-limit=10GB/s", "--drain-timeout=0s"].map(String::from));
    cluster.add_nodes(vec![peer, spec])?;
    cluster.wait_until_ready(1)?;
    let client =
        Client::new(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(cluster.get_seeds()) })?;
    let (chain_count, admin_address) = (blocks / CHAIN_BLOCKS, cluster.nodes[1].admin_address.clone());
    for number in 0..chain_count {
        client.store(&derive_chain(number)?, &vec![number as u8; CHAIN_BLOCKS * BLOCK_BYTES], TIMEOUT)?;
    }
    let numbers = Vec::from_iter((0..chain_count).step_by(chain_count.div_ceil(32)));
    let samples =
        numbers.iter().map(|&number| Ok(derive_chain(number)?.slice(..1))).collect::<Result<Vec<_>>>()?;
    let are_all_found =
        || samples.iter().all(|keys| client.lookup(keys, Duration::from_secs(1)).prefix_blocks == 1);
    for _ in 0..3 {
        wait_until("the samples are found", || Ok(are_all_found()))?;
        cluster.nodes[1].process.request_termination()?;
        let missed_at = wait_until("a sample is missed", || Ok(!are_all_found()))?;
        cluster.nodes[1].process.wait_for_exit(TIMEOUT)?;
        let exit_time = missed_at.elapsed();
        cluster.respawn_node(1)?;
        let absence = wait_until("the samples are found again", || Ok(are_all_found()))? - missed_at;
        cluster.wait_until_ready(1)?;
        let (ready_time, block_count) =
            (missed_at.elapsed(), fetch_metric(&admin_address, "kvfence_disk_blocks")?);
        println!("blocks={block_count} exit={exit_time:.1?} absence={absence:.1?} ready={ready_time:.1?}");
    }
    for (keys, &number) in samples.iter().zip(&numbers) {
        let mut buffer = [0; BLOCK_BYTES];
        let is_hit = client.restore(keys, &mut buffer, TIMEOUT)?.prefix_blocks == 1;
        ensure!(is_hit && buffer == [number as u8; BLOCK_BYTES], "chain {number} is missing or wrong");
    }
    Ok(())
}
