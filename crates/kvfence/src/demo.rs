//! `kvfence demo`: verified load on a local cluster, before, during and after the pause of a node.

mod paused_node;

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use kvfence_client::ClientConfig;
use kvfence_local::ClusterConfig;
use kvfence_replay::{
    BufferPool, KvfenceBackend, Replay, Report, Schedule, Statistics, Verification, build_identity,
};
use kvfence_standin::Tellwick;

use self::paused_node::PausedNode;
use crate::output::{format_percentage, print_line, print_table};
use crate::up::start_cluster;

// The arenas and the buffers together take 3.25 GiB.
const NODE_COUNT: usize = 5;
const NODE_MEMORY: ByteSize = ByteSize::mib(512);
const BLOCK_BYTES: usize = 2 << 20;
const BUFFER_COUNT: usize = 384;
const CLIENT_COUNT: usize = 4;
const PROMPT_COUNT: usize = 6;
/// The load grows with the cores, because every hit is also recomputed on this machine.
const LOOKUPS_PER_SECOND_PER_CORE: usize = 150;
const MAX_LOADED_CORE_COUNT: usize = 8;
const HEALTHY_DURATION: Duration = Duration::from_secs(6);
/// Longer than the default member timeout, so that the ring removes the node.
const PAUSE_DURATION: Duration = Duration::from_secs(10);
const RECOVERY_DURATION: Duration = Duration::from_secs(6);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Blocks until the demo ends. Must be called on a blocking thread of a runtime.
pub fn run_demo() -> Result<()> {
    print_line(format_args!("[1/5] Starting {NODE_COUNT} nodes with {NODE_MEMORY} each"))?;
    let mut cluster = start_cluster(ClusterConfig {
        log_filter: "error".into(),
        inherits_settings: false,
        ..ClusterConfig::new(std::env::current_exe()?, NODE_COUNT, NODE_MEMORY.0)
    })?;
    // A host cache would keep gigabytes of stand-in blocks in shared memory after the demo has ended.
    let config = ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(cluster.get_seeds()) };
    let backend = Arc::new(KvfenceBackend::new(config.clone(), None)?);
    let replay = Replay::new(backend, BufferPool::new(BLOCK_BYTES, BUFFER_COUNT, Verification::Full)?)?;
    let core_count = thread::available_parallelism()?.get().min(MAX_LOADED_CORE_COUNT);
    let workload = Tellwick {
        client_count: CLIENT_COUNT,
        prompt_count: PROMPT_COUNT,
        lookups_per_second: (LOOKUPS_PER_SECOND_PER_CORE * core_count) as f64,
        ..Tellwick::new(1.0, rand::random())
    };

    print_line(format_args!("[2/5] Storing {PROMPT_COUNT} prompts of 8k to 32k tokens, in blocks of 2 MiB"))?;
    let prompts: Vec<_> = workload.generate_prefill()?.collect();
    let prefill = replay.run_prefill(&prompts)?;

    print_line(format_args!(
        "[3/5] {CLIENT_COUNT} clients restore prompts, recompute every hit and store new tails"
    ))?;
    let healthy = run_phase(&replay, &workload, HEALTHY_DURATION, || {})?;

    let popular_prompt = &prompts[prompts.len() - 1];
    let keys =
        build_identity(&workload.identity, BLOCK_BYTES)?.derive_keys(&popular_prompt.generate_tokens())?;
    let mut node = PausedNode::pause_owner(&mut cluster, config, &keys)?;
    print_line(format_args!(
        "[4/5] Pausing {} with SIGSTOP for {PAUSE_DURATION:?}, under load",
        node.name()
    ))?;
    let paused = run_phase(&replay, &workload, PAUSE_DURATION, || node.observe_ring())?;

    print_line(format_args!("[5/5] Resuming {}", node.name()))?;
    node.resume_process()?;
    let resumed = run_phase(&replay, &workload, RECOVERY_DURATION, || node.observe_ring())?;

    let phases = [("all nodes serving", healthy), ("one node paused", paused), ("node resumed", resumed)];
    print_results(&phases, &node.describe_events(), &prefill)
}

/// Runs open-loop load for `duration` and calls `on_tick` at each update of the progress bar.
fn run_phase(
    replay: &Replay,
    workload: &Tellwick,
    duration: Duration,
    mut on_tick: impl FnMut(),
) -> Result<Report> {
    let workload = Tellwick { request_seed: rand::random(), ..workload.clone() };
    let requests = workload.generate_requests(duration)?.collect();
    let schedule = Schedule { duration, warmup_fraction: 0.0, ..Schedule::new(requests) };
    let style = ProgressStyle::with_template("      {bar:24} {msg}")?;
    let progress_bar = ProgressBar::new(duration.as_millis() as u64).with_style(style);
    let start = Instant::now();
    let statistics = thread::scope(|scope| {
        let load = scope.spawn(|| replay.run_schedule(&schedule));
        while !load.is_finished() || start.elapsed() < duration {
            thread::sleep(PROGRESS_INTERVAL);
            on_tick();
            let Statistics { measured, wrong_hits, .. } = replay.get_progress();
            let hit_rate = format_percentage(measured.prefix_blocks as f64, measured.requested_blocks as f64);
            progress_bar.set_position(start.elapsed().as_millis() as u64);
            progress_bar.set_message(format!(
                "{} restores, hit rate {hit_rate}, {wrong_hits} wrong",
                measured.requests
            ));
        }
        load.join().map_err(|_| anyhow!("the load generator panicked"))?
    });
    progress_bar.finish_and_clear();
    Ok(statistics?.build_report())
}

fn print_results(phases: &[(&str, Report)], events: &str, prefill: &Statistics) -> Result<()> {
    let rows = phases.iter().map(|(name, report)| {
        let latency = &report.restore_ms;
        let [p50, p99, max] = [latency.p50, latency.p99, latency.max].map(|value| format!("{value:.1} ms"));
        let hit_rate = format_percentage(report.prefix_hit_rate, 1.0);
        [
            name.to_string(),
            report.requests.to_string(),
            hit_rate,
            p50,
            p99,
            max,
            report.wrong_hits.to_string(),
        ]
    });
    print_line("")?;
    print_table(["PHASE", "RESTORES", "PREFIX HIT RATE", "P50", "P99", "MAX", "WRONG HITS"], rows)?;
    let unique_share = format_percentage(Tellwick::new(1.0, 0).unique_fraction, 1.0);
    print_line(format_args!(
        "About {unique_share} of the requested blocks are new and cannot hit.\n\n{events}\n"
    ))?;

    let sum_counts =
        |get_count: fn(&Report) -> u64| phases.iter().map(|(_, report)| get_count(report)).sum::<u64>();
    let (hit_count, wrong_count) =
        (sum_counts(|report| report.verified_hits), sum_counts(|report| report.wrong_hits));
    let violation_count = prefill.deadline_violations + sum_counts(|report| report.deadline_violations);
    print_line(format_args!(
        "{wrong_count} wrong hits in {hit_count} compared byte for byte with recomputation; \
         {violation_count} deadline violations."
    ))?;
    ensure!(wrong_count == 0 && violation_count == 0, "the demo had wrong hits or deadline violations");
    ensure!(hit_count > 0, "the demo had no hit");
    Ok(())
}
