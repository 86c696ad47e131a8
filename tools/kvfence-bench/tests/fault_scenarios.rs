//! The short form of every fault scenario, and the load-only mode.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use kvfence_local::{ClusterConfig, LocalCluster, find_kvfence_executable};

fn create_command() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
    command.arg("faults");
    command
}

fn run_scenario(name: &str, flags: &[&str]) {
    let output = create_command().args(["--short", "--scenario", name]).args(flags).output().unwrap();
    let (report, log) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && report.contains("): passed"), "{report}{log}");
}

macro_rules! define_scenario_tests {
    ($($test:ident: $name:literal $($flag:literal)*,)*) => {
        $(#[test]
        fn $test() {
            run_scenario($name, &[$($flag),*]);
        })*

        #[test]
        fn every_scenario_has_a_test() {
            for scenario in kvfence_bench::faults::SCENARIOS {
                assert!([$($name),*].contains(&scenario.name), "{} has no test", scenario.name);
            }
        }
    };
}

define_scenario_tests! {
    cancellation_storm: "cancellation-storm",
    client_cutoff: "client-cutoff",
    corruption: "corruption",
    credentials: "credentials",
    disk: "disk",
    disk_restart: "disk-restart",
    drain_faults: "drain-faults",
    duplicate_puts: "duplicate-puts",
    etcd_store_cutoff: "store-cutoff" "--etcd",
    etcd_store_outage: "store-outage" "--etcd",
    etcd_store_wipe: "store-wipe" "--etcd",
    failover: "failover",
    hidden_nodes: "hidden-nodes",
    host_cache: "host-cache",
    identity_change: "identity-change",
    join_faults: "join-faults",
    join_leave: "join-leave",
    max_age: "max-age",
    memory_pressure: "memory-pressure",
    node_crash: "node-crash",
    node_pause: "node-pause",
    purge: "purge",
    purge_restart: "purge-restart",
    quota: "quota",
    ring_churn: "ring-churn",
    rolling_restart: "rolling-restart",
    short_pauses: "short-pauses",
    soak: "soak" "--duration=12s",
    store_cutoff: "store-cutoff",
    store_outage: "store-outage",
    store_wipe: "store-wipe",
    tls: "tls",
    trickle: "trickle",
    version_mismatch: "version-mismatch",
    writer_faults: "writer-faults",
}

/// Starts three nodes that log each received block to a file in `directory`.
fn start_logged_cluster(directory: &Path, node_arguments: &[&str]) -> LocalCluster {
    let mut config = ClusterConfig::new(find_kvfence_executable().unwrap(), 3, 32 << 20);
    let arguments = ["--member-timeout=2s", "--log-format=json"].iter().chain(node_arguments);
    (config.threads_per_node, config.node_arguments) =
        (Some(1), arguments.map(|&flag| flag.into()).collect());
    (config.log_filter, config.log_directory) = ("info,moves=trace".into(), Some(directory.into()));
    LocalCluster::start(config).unwrap()
}

/// Checks the histories in `directory` with the logs of the nodes at `node_indexes`, and returns the JSON output.
fn check_history(directory: &Path, node_indexes: &[usize]) -> serde_json::Value {
    let logs = node_indexes.iter().map(|index| directory.join(format!("cache-{index}.log")));
    let flags = logs.map(|path| format!("--node-logs={}", path.display()));
    let output = create_command().args(flags).args(["--json", "--check"]).arg(directory).output().unwrap();
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(result["passed"], output.status.success(), "{result}");
    result
}

#[test]
fn histories_of_load_only_processes_are_checked_together() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = start_logged_cluster(directory.path(), &["--tenant-max-age=expiring=2s"]);
    let cache_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let loads = ["first", "second"].map(|name| {
        let mut command = create_command();
        command.args(["--seeds", &cluster.get_seeds().join(","), "--duration=8s", "--prompts=50"]);
        command.args(["--purge-interval=1s", "--max-age=2s", "--uncached-clients=1"]);
        command.env_remove("KVFENCE_HOST_CACHE").env("KVFENCE_HOST_CACHE_DIRECTORY", cache_directory.path());
        command.arg("--output-directory").arg(directory.path().join(name)).spawn().unwrap()
    });
    std::thread::sleep(Duration::from_secs(2));
    cluster.pause_node(0).unwrap();
    assert_eq!(loads.map(|mut load| load.wait().unwrap().success()), [true; 2]);

    // A writer that finds a running node stalled uses a substitute, which hands the block over. So each hit must have
    // the epoch of its put, or a chain of logged moves from there.
    let result = check_history(directory.path(), &[0, 1, 2]);
    let report = &result["report"];
    assert_eq!(result["passed"], true, "{report}");
    assert_eq!((&report["removed_epoch_count"], &report["unattributed_hit_count"]), (&1.into(), &0.into()));
    for name in ["cached_hit_count", "purge_count", "rewritten_block_count"] {
        assert!(report[name].as_u64() > Some(0), "{name}: {report}");
    }
}

#[test]
fn moves_of_a_load_only_run_are_traced_only_with_the_logs_of_the_nodes() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = start_logged_cluster(directory.path(), &[]);
    let mut command = create_command();
    command.args(["--seeds", &cluster.get_seeds().join(","), "--duration=8s", "--prompts=50"]);
    command.env("KVFENCE_HOST_CACHE", "0").arg("--output-directory").arg(directory.path());
    let mut load = command.spawn().unwrap();
    std::thread::sleep(Duration::from_secs(2));
    cluster.terminate_node(0).unwrap();
    assert!(load.wait().unwrap().success());

    let result = check_history(directory.path(), &[0, 1, 2]);
    assert!(result["passed"] == true && result["report"]["moved_block_count"].as_u64() > Some(0), "{result}");
    let result = check_history(directory.path(), &[0, 1]);
    assert!(
        result["passed"] == false && result["report"]["untraced_violation_count"].as_u64() > Some(0),
        "{result}"
    );
}
