//! `kvfence-bench links` on a small testbed. The assertions hold on a machine of any speed.

use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use kvfence_local::{Process, find_kvfence_executable, is_running};
use serde_json::Value;

const DEPLOYMENT: &str = "links --nodes 2 --hosts 2 --clients-per-host 2 --divisor 256 --prompts 10 \
                          --node-memory 8GiB --host-cache 4GiB --warmup 3s --step-duration 1s --no-search --seed 1";

/// Returns `None`, with a message, if this process cannot create namespaces.
fn create_command(flags: &str) -> Option<Command> {
    let probe = Command::new("unshare").args(["--net", "--mount", "true"]).output();
    if !probe.is_ok_and(|output| output.status.success()) {
        eprintln!("skipped: `kvfence-bench links` needs the privilege to create namespaces");
        return None;
    }
    find_kvfence_executable().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
    command.args(DEPLOYMENT.split(' ')).args(flags.split(' '));
    Some(command)
}

fn parse_runs(output: &Output) -> Vec<Value> {
    let results: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("no results: {output:?}"));
    let runs = results["runs"].as_array().unwrap();
    assert!(runs.iter().all(|run| run["wrong_hits"] == 0 && run["verified_hits"] != 0), "{results}");
    runs.clone()
}

fn get_number(value: &Value, pointer: &str) -> f64 {
    value.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {pointer} in {value}"))
}

#[test]
fn links_limit_the_goodput_and_only_host_caches_exceed_it() {
    let flags = "--systems memcached,memcached-lru,kvfence-uncached --node-gbit 5 --loads 3 --json --plot";
    let Some(mut command) = create_command(flags) else { return };
    let plot = tempfile::NamedTempFile::with_suffix(".svg").unwrap();
    let runs = parse_runs(&command.arg(plot.path()).output().unwrap());
    for run in [&runs[0], &runs[2]] {
        assert!(get_number(run, "/steps/0/roofline") < 1.0, "{run}");
        assert!((0.05..1.1).contains(&get_number(run, "/steps/0/busiest_link_use")), "{run}");
        assert!(!run["steps"][0]["failures"].as_array().unwrap().is_empty(), "{run}");
        assert_eq!(get_number(run, "/steps/0/host_cache_share"), 0.0);
    }
    assert!(get_number(&runs[1], "/steps/0/host_cache_share") > 0.5, "{}", runs[1]);
    assert!(std::fs::read_to_string(plot.path()).unwrap().contains("kvfence-uncached"));
}

#[test]
fn a_node_that_is_cut_off_lowers_the_hit_rate_until_the_fault_ends() {
    let flags = "--systems memcached --loads --timeline 6s --fault cut@0s+3s --json";
    let Some(mut command) = create_command(flags) else { return };
    let run = &parse_runs(&command.output().unwrap())[0];
    assert!(get_number(run, "/timeline/seconds/0/prefix_hit_rate") < 0.3, "{run}");
    assert!(get_number(run, "/timeline/seconds/5/prefix_hit_rate") > 0.5, "{run}");
}

#[test]
fn a_killed_node_costs_recomputation_beyond_the_reference_run() {
    let flags = "--systems memcached --loads --timeline 4s --fault kill@1s --compute-time-per-block 12ms \
                 --fill-nodes --process-per-host --json";
    let Some(mut command) = create_command(flags) else { return };
    let run = &parse_runs(&command.output().unwrap())[0];
    // Without the node, nearly all of about 3,700 blocks are computed, instead of an eighth.
    assert!(get_number(run, "/timeline/faults/0/recomputation_seconds") > 15.0, "{run}");
    assert!(get_number(run, "/timeline/reference/phases/0/prefix_hit_rate") > 0.7, "{run}");
    assert_eq!(run["timeline"]["faults"][0]["is_complete"], false);
}

#[test]
fn the_round_trip_and_a_delay_add_up_and_a_loss_ends() {
    let flags = "--systems memcached --loads --timeline 9s --timeline-load 0.4 --round-trip 30ms \
                 --fault delay=100ms@0s+3s:0-1,loss=100%@3s+3s:0-1 --json";
    let Some(mut command) = create_command(flags) else { return };
    let run = &parse_runs(&command.output().unwrap())[0];
    assert!(get_number(run, "/timeline/seconds/1/restore_ms/p50") >= 130.0, "{run}");
    assert_eq!(get_number(run, "/timeline/seconds/4/prefix_hit_rate"), 0.0, "{run}");
    assert!(get_number(run, "/timeline/phases/2/prefix_hit_rate") > 0.0, "{run}");
    assert!(get_number(run, "/timeline/phases/2/restore_ms/p50") >= 30.0, "{run}");
}

#[test]
fn pauses_and_cpu_quotas_delay_restores() {
    for fault in ["pauses=900ms/1s@1s:0-1", "cpu=0.01@1s:0-1"] {
        let flags = format!("--systems memcached --loads --timeline 3s --fault {fault} --json");
        let Some(mut command) = create_command(&flags) else { return };
        let run = &parse_runs(&command.output().unwrap())[0];
        assert!(get_number(run, "/timeline/phases/1/max_restore_ms") > 500.0, "{run}");
    }
}

#[test]
fn a_rolling_restart_waits_for_each_node_on_the_client_hosts() {
    let flags = "--systems memcached --colocate --loads --timeline 8s --fault rolling-restart@0s --json";
    let Some(mut command) = create_command(flags) else { return };
    let run = &parse_runs(&command.output().unwrap())[0];
    assert_eq!(run["timeline"]["faults"][0]["restart_seconds"].as_array().unwrap().len(), 2, "{run}");
    assert!(get_number(run, "/timeline/phases/0/first_10s/prefix_hit_rate") < 0.8, "{run}");
}

#[test]
fn a_node_that_joins_becomes_ready() {
    let Some(mut command) = create_command("--systems kvfence --loads --timeline 8s --fault join@0s --json")
    else {
        return;
    };
    let run = &parse_runs(&command.output().unwrap())[0];
    assert!(get_number(run, "/timeline/faults/0/last_event_seconds") > 0.0, "{run}");
}

fn list_children(pid: u32) -> Vec<u32> {
    let is_child = |path: &Path| {
        std::fs::read_to_string(path.join("status"))
            .is_ok_and(|text| text.contains(&format!("\nPPid:\t{pid}\n")))
    };
    let entries = std::fs::read_dir("/proc").unwrap().flatten().filter(|entry| is_child(&entry.path()));
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after 60 s");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn no_process_outlives_a_killed_benchmark() {
    let Some(mut command) = create_command("--systems kvfence --loads --timeline 100s") else { return };
    command.stderr(Stdio::null());
    let (mut process, mut children) = (Process::spawn(command).unwrap(), Vec::new());
    wait_until(|| {
        children = list_children(process.pid());
        // The coordinator, two nodes and four clients.
        children.len() >= 7
    });
    process.kill().unwrap();
    wait_until(|| !children.iter().any(|&pid| is_running(pid)));
}

#[test]
fn flags_that_cannot_work_are_refused_with_their_cause() {
    for (flags, cause) in [
        ("--workload trace", "--trace"),
        ("--workload shared-65", "shared leading blocks"),
        ("--timeline 5s --fault kill@9s", "--timeline"),
        ("--timeline 5s --fault kill@1s:48", "node 48"),
        ("--timeline 5s --fault cut@1s:40-48", "node 48"),
        ("--timeline 5s --fault leave@1s:0-47", "none returns"),
        ("--timeline 5s --fault pauses=2s/1s@1s", "period"),
        ("--timeline 5s --fault join@1s --colocate", "--colocate"),
        ("--plot load.png", ".svg"),
        ("--divisor 1 --nodes 1000", "--divisor"),
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
        command.args(["links", "--node-memory=1GiB", "--host-cache=0", "--buffer-memory=1GiB"]);
        let output = command.args(flags.split(' ')).output().unwrap();
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(cause),
            "{output:?}"
        );
    }
}

/// The median of three measurements counts, each with new clients. A delay of the machine disorders single calls.
#[test]
fn calls_that_the_engines_link_cuts_deliver_a_prefix_of_what_it_carried() {
    const CASE_COUNT: usize = 14;
    let Some(mut command) = create_command("--engine-link 10MiB,10MiB,10MiB --host-gbit 20 --json") else {
        return;
    };
    let output = command.output().unwrap();
    let results: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("no results: {output:?}"));
    let measurements = results["measurements"].as_array().unwrap();
    assert!(output.status.success() && measurements.len() == 3 * CASE_COUNT, "{output:?}");
    let is_cut_in_order = |measurement: &&Value| {
        let carried_blocks = get_number(measurement, "/carried_blocks");
        (1.0..340.0).contains(&carried_blocks)
            && get_number(measurement, "/prefix_blocks") >= 0.85 * carried_blocks
    };
    // At this scale, the first windows of eight new clients take 0.4 s of the link. The simulation tests that case.
    for index in (0..CASE_COUNT).filter(|&index| measurements[index]["case"] != "eight-shards") {
        let repeats = Value::from_iter(measurements[index..].iter().step_by(CASE_COUNT).cloned());
        assert!(repeats.as_array().unwrap().iter().filter(is_cut_in_order).count() >= 2, "{repeats:#}");
    }
}
