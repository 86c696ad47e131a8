//! `kvfence-bench micro`: single calls on an idle cluster, by size, from Rust and from Python.

mod cached;
mod concurrent;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use bytesize::ByteSize;
use kvfence_client::{Client, ClusterOptions, Status};
use kvfence_local::{ClusterConfig, LocalCluster, find_kvfence_executable};
use kvfence_replay::{LatencyHistogram, Percentiles, build_identity};
use kvfence_standin::{BLOCK_TOKENS, StandinIdentity, generate_tokens};
use memmap2::{Advice, MmapMut};
use serde::Serialize;

use crate::worker::{WorkerProcess, create_bound_command, read_output, write_message};

const PYTHON_SOURCE: &str = include_str!("../python/timed_calls.py");
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Each case runs at least this often, after one untimed round.
const MIN_ROUND_COUNT: usize = 3;
const NODE_COUNT: usize = 4;
const NODE_BYTES: u64 = 1 << 30;

/// A group of cases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Sweep {
    /// Key derivation of 1k to 128k tokens
    Keys,
    /// 1 to 512 blocks of 2 MiB
    BlockCount,
    /// 128 MiB in blocks of 64 KiB to 32 MiB
    BlockSize,
    /// 128 MiB in segments of 4 KiB to 1 MiB
    Scattered,
    /// Restores of 1 to 512 blocks of 2 MiB from a host cache; with --python, also through the vLLM tier's transfers
    Cached,
    /// Small reads beside a 512-block restore, and 64 clients that store one prompt at once; Rust only
    Concurrent,
}

/// The flags of `micro`.
#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("seeds", |seeds| seeds.required(false).env(None)))]
pub struct MicroOptions {
    /// Groups of cases to run
    #[arg(
        long = "sweep",
        value_name = "NAME",
        value_delimiter = ',',
        default_value = "keys,block-count,block-size,scattered"
    )]
    sweeps: Vec<Sweep>,
    /// Block counts of the block-count and cached sweeps
    #[arg(long = "block-count", value_name = "N", value_delimiter = ',', default_value = "1,4,16,80,512")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=512))]
    block_counts: Vec<u16>,
    /// Also time the Python client, with this interpreter
    #[arg(long, value_name = "FILE", conflicts_with = "seeds")]
    python: Option<PathBuf>,
    /// Least time for each case, including untimed generation and comparison
    #[arg(long, default_value = "500ms", value_parser = kvfence_node::parse_duration)]
    case_duration: Duration,
    /// Print one JSON line for each row
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Clone, Copy, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Case {
    Keys { token_count: usize },
    Transfer { block_count: usize, block_bytes: usize, segment_bytes: usize },
    Cached { block_count: usize, chain_count: usize, block_bytes: usize, cache_bytes: u64 },
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    case: Case,
    operation: &'static str,
    rust_ms: Percentiles,
    python_ms: Option<Percentiles>,
}

impl Sweep {
    fn create_cases(self, block_counts: &[u16]) -> Vec<Case> {
        const TOTAL_BYTES: usize = 128 << 20;
        let create_transfer = |total_bytes: usize, block_bytes, segment_bytes| Case::Transfer {
            block_count: total_bytes / block_bytes,
            block_bytes,
            segment_bytes,
        };
        match self {
            Self::Concurrent => Vec::new(),
            Self::Cached => block_counts.iter().map(|&count| cached::create_case(count.into())).collect(),
            Self::Keys => [1, 8, 32, 128].map(|count| Case::Keys { token_count: count << 10 }).into(),
            Self::BlockCount => {
                let totals = block_counts.iter().map(|&count| usize::from(count) << 21);
                totals.map(|total_bytes| create_transfer(total_bytes, 2 << 20, total_bytes)).collect()
            }
            Self::BlockSize => [64 << 10, 256 << 10, 2 << 20, 8 << 20, 32 << 20]
                .map(|size| create_transfer(TOTAL_BYTES, size, TOTAL_BYTES))
                .into(),
            Self::Scattered => {
                [4 << 10, 64 << 10, 1 << 20].map(|size| create_transfer(TOTAL_BYTES, 2 << 20, size)).into()
            }
        }
    }
}

/// Starts `python/timed_calls.py` with a client of the cluster at `seeds`.
pub fn start_python_client(python: &Path, seeds: &[String]) -> anyhow::Result<WorkerProcess> {
    read_output(Command::new(python).args(["-c", "import kvfence.standin"]))?;
    let mut command = create_bound_command(python);
    // NumPy's BLAS threads would spin beside the measurement.
    command.args(["-c", PYTHON_SOURCE]).args(seeds).env("OPENBLAS_NUM_THREADS", "1");
    WorkerProcess::spawn(command)
}

/// Sends `case` to the Python client and returns the distribution of each of its operations.
pub fn run_python_case(
    client: &mut WorkerProcess,
    case: &impl Serialize,
    duration: Duration,
) -> anyhow::Result<Vec<Percentiles>> {
    client.send(&(case, duration.as_secs_f64()))?;
    let rounds: Vec<Vec<f64>> = client.receive()?;
    let rounds = rounds.into_iter().map(|round| round.into_iter().map(Duration::from_secs_f64).collect());
    Ok(summarize_rounds(&rounds.collect::<Vec<_>>()))
}

/// Each round has one duration for each operation.
fn summarize_rounds(rounds: &[Vec<Duration>]) -> Vec<Percentiles> {
    let summarize_operation = |index: usize| {
        let mut histogram = LatencyHistogram::default();
        rounds.iter().for_each(|round| histogram.record(round[index]));
        histogram.compute_percentiles()
    };
    (0..rounds[0].len()).map(summarize_operation).collect()
}

fn time_call<T>(call: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (black_box(call()), start.elapsed())
}

fn repeat_round(
    duration: Duration,
    mut run_round: impl FnMut() -> anyhow::Result<Vec<Duration>>,
) -> anyhow::Result<Vec<Percentiles>> {
    run_round()?;
    let (start, mut rounds) = (Instant::now(), Vec::new());
    while rounds.len() < MIN_ROUND_COUNT || start.elapsed() < duration {
        rounds.push(run_round()?);
    }
    Ok(summarize_rounds(&rounds))
}

fn run_rust_case(client: &Client, case: Case, options: &MicroOptions) -> anyhow::Result<Vec<Percentiles>> {
    let duration = options.case_duration;
    let standin = StandinIdentity::default();
    let (block_count, block_bytes, segment_bytes) = match case {
        Case::Transfer { block_count, block_bytes, segment_bytes } => {
            (block_count, block_bytes, segment_bytes)
        }
        Case::Cached { block_count, chain_count, .. } => {
            let config = options.cluster.create_client_config()?;
            return cached::time_cached_restores(config, block_count, chain_count, duration);
        }
        Case::Keys { token_count } => {
            let (identity, tokens) = (build_identity(&standin, 2 << 20)?, generate_tokens(1, token_count));
            return repeat_round(duration, || {
                Ok(vec![time_call(|| identity.derive_keys(black_box(&tokens))).1])
            });
        }
    };
    let identity = build_identity(&standin, block_bytes)?;
    let mut memory = MmapMut::map_anon(block_count * block_bytes)?;
    _ = memory.advise(Advice::HugePage);
    repeat_round(duration, || {
        let tokens = generate_tokens(rand::random(), block_count * BLOCK_TOKENS);
        let (keys, seeds) = (identity.derive_keys(&tokens)?, standin.derive_seeds(&tokens, BLOCK_TOKENS));
        memory.chunks_mut(block_bytes).zip(&seeds).for_each(|(block, seed)| seed.fill_block(block));
        // The segments are in descending address order, so no two can be coalesced.
        let segments: Vec<&[u8]> = memory.rchunks(segment_bytes).collect();
        let (stored, store_time) = time_call(|| client.store_scattered(&keys, &segments, CALL_TIMEOUT));
        if let Some(block) = stored?.blocks.iter().find(|block| block.status != Status::Committed) {
            return Err(anyhow!("a block was {} ({})", block.status.as_str(), block.reason.as_str()));
        }
        memory.fill(0);
        let (found, lookup_time) = time_call(|| client.lookup(&keys, CALL_TIMEOUT));
        let mut segments: Vec<&mut [u8]> = memory.rchunks_mut(segment_bytes).collect();
        let (restored, restore_time) =
            time_call(|| client.restore_scattered(&keys, &mut segments, CALL_TIMEOUT));
        let counts = [found.prefix_blocks, restored?.prefix_blocks];
        ensure!(counts == [block_count; 2], "lookup and restore found {counts:?} of {block_count} blocks");
        let is_correct =
            memory.chunks(block_bytes).zip(&seeds).all(|(block, seed)| seed.matches_block(block));
        ensure!(is_correct, "wrong hit: a restored block differs from the stand-in state");
        Ok(vec![store_time, lookup_time, restore_time])
    })
}

fn format_row(row: &Row) -> String {
    let (description, moved_bytes) = match row.case {
        Case::Keys { token_count } => (format!("{token_count} tokens"), None),
        Case::Cached { block_count, block_bytes, .. } => (
            format!("{block_count} x {}, host cache", ByteSize(block_bytes as u64)),
            Some((block_count * block_bytes) as f64),
        ),
        Case::Transfer { block_count, block_bytes, segment_bytes } => {
            let total_bytes = block_count * block_bytes;
            let description = format!(
                "{block_count} x {}, {} segment(s)",
                ByteSize(block_bytes as u64),
                total_bytes / segment_bytes
            );
            (description, (row.operation != "lookup").then_some(total_bytes as f64))
        }
    };
    let format_cells = |times: Percentiles| {
        let rate = moved_bytes.map(|bytes| format!("{:.1}", bytes / times.p50 / 1e6));
        format!("{:>14.3}{:>10.3}{:>7}", times.p50, times.p99, rate.unwrap_or_default())
    };
    let python_cells = row.python_ms.map(format_cells).unwrap_or_default();
    format!("{:<12}{description:<34}{}{python_cells}", row.operation, format_cells(row.rust_ms))
}

fn report_concurrent_cases(client: &Client, options: &MicroOptions) -> anyhow::Result<()> {
    let times = concurrent::time_small_reads(client, options.case_duration)?;
    let uploads = concurrent::count_uploads_per_block(client, &options.cluster.create_client_config()?)?;
    if options.json {
        let times: BTreeMap<_, _> = times.into_iter().collect();
        let row = serde_json::json!({"kind": "concurrent", "rust_ms": times, "uploads_per_block": uploads});
        write_message(io::stdout(), &row)?;
    } else {
        times.iter().for_each(|(name, time)| println!("{name:<46}{:>14.3}{:>10.3}", time.p50, time.p99));
        println!("uploads of each block of a prompt that many clients store at once: {uploads:.2}");
    }
    Ok(())
}

/// Runs the command on the cluster at `--seeds`, or on a local cluster of four nodes with 1 GiB each.
pub fn run_micro(mut options: MicroOptions) -> anyhow::Result<ExitCode> {
    let _local_cluster = if options.cluster.seeds.is_empty() {
        let config = ClusterConfig::new(find_kvfence_executable()?, NODE_COUNT, NODE_BYTES);
        let cluster = LocalCluster::start(config)?;
        options.cluster.seeds = cluster.get_seeds();
        Some(cluster)
    } else {
        None
    };
    let client = Client::new(options.cluster.create_client_config()?)?;
    let python = options.python.as_ref().map(|python| start_python_client(python, &options.cluster.seeds));
    let mut python = python.transpose()?;
    if !options.json {
        let format_header =
            |language| format!("{:>14}{:>10}{:>7}", format!("{language} p50 ms"), "p99 ms", "GB/s");
        let python_header = python.as_ref().map(|_| format_header("Python")).unwrap_or_default();
        println!("{:<46}{}{python_header}", "", format_header("Rust"));
    }
    for case in options.sweeps.iter().flat_map(|sweep| sweep.create_cases(&options.block_counts)) {
        let rust_times = run_rust_case(&client, case, &options)?;
        let python_times = python
            .as_mut()
            .map(|python| run_python_case(python, &case, options.case_duration))
            .transpose()?;
        let operations = match case {
            Case::Keys { .. } => &["derive_keys"][..],
            Case::Transfer { .. } => &["store", "lookup", "restore"],
            Case::Cached { .. } if python.is_some() => &["restore", "tier load"],
            Case::Cached { .. } => &["restore"],
        };
        for (index, operation) in operations.iter().enumerate() {
            let python_ms = python_times.as_ref().map(|times| times[index]);
            // The tier exists only in Python, so its row repeats Rust's restore.
            let row =
                Row { case, operation, rust_ms: rust_times[index.min(rust_times.len() - 1)], python_ms };
            if options.json {
                write_message(io::stdout(), &row)?;
            } else {
                println!("{}", format_row(&row));
            }
        }
    }
    if options.sweeps.contains(&Sweep::Concurrent) {
        report_concurrent_cases(&client, &options)?;
    }
    Ok(ExitCode::SUCCESS)
}
