//! Eviction, placement and sizing, through `kvfence-bench simulate` and `kvfence-bench size`.

use std::process::Command;

use serde_json::Value;

/// Runs a subcommand on a tenth of `tellwick`, and returns its results.
fn run_command(arguments: &str) -> Vec<Value> {
    run_json(&format!("{arguments} --workload tellwick --seed 7 --scale 0.1"))
}

fn run_json(arguments: &str) -> Vec<Value> {
    let output = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"))
        .args(arguments.split_whitespace())
        .arg("--json")
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

/// Returns the share of the distance from LRU's hit rate to the offline rule's that the default gains.
fn measure_gain(flags: &str) -> f64 {
    let result = &run_command(&format!("simulate --nodes 4 --memory 1GiB --duration 160s {flags}"))[0];
    let [default, lru, offline] =
        ["", "lru_", "offline_"].map(|prefix| result[format!("{prefix}prefix_hit_rate")].as_f64().unwrap());
    assert!(default <= offline && lru < offline, "{result}");
    (default - lru) / (offline - lru)
}

#[test]
fn the_default_policy_is_half_way_to_the_offline_rule_on_tellwick() {
    let gain = measure_gain("");
    assert!(gain >= 0.5, "the gain is {gain}");
}

#[test]
fn the_default_policy_beats_lru_on_other_patterns() {
    for flags in ["--pattern scans", "--pattern shifts", "--pattern conversations", "--block-bytes 1MiB,4MiB"]
    {
        let gain = measure_gain(flags);
        assert!(gain > 0.0, "the gain with {flags} is {gain}");
    }
}

#[test]
fn the_default_policy_keeps_up_with_lru_through_a_version_change() {
    let flags = "simulate --pattern version-change --nodes 4 --memory 1GiB,4GiB,8GiB --duration 240s";
    for result in run_command(flags) {
        assert!(result["worst_window_gain"].as_f64().unwrap() >= -0.01, "{result}");
    }
}

#[test]
fn a_shared_prefix_that_ends_inside_a_run_costs_no_hits() {
    let [aligned, unaligned] = [8, 9].map(|block_count| {
        let flags = format!(
            "simulate --nodes 16 --memory 512MiB --duration 60s --shared-leading-blocks {block_count}"
        );
        run_command(&flags)[0]["prefix_hit_rate"].as_f64().unwrap()
    });
    assert!(unaligned >= aligned, "the hit rates are {aligned} and {unaligned}");
}

#[test]
fn a_host_cache_saves_nodes_and_tls_costs_nodes() {
    let flags = "size --duration 20s --memory 64GiB --cores 1 --link-gbit 25 --host-cache 0,16GiB";
    let results = run_command(flags);
    let [plain, tls, cached, _] =
        [0, 1, 2, 3].map(|index| results[index]["cluster"]["node_count"].as_u64().unwrap());
    assert!(cached < plain && plain < tls, "{results:?}");
    assert!(results.iter().all(|result| result["cluster"]["run_length"] == 8), "{results:?}");
    assert_eq!([&results[0]["limit"], &results[1]["limit"]], ["link", "cpu"]);
    // The stream reads at least 2,000 blocks of 2 MiB a second, and the links must carry twice that.
    assert!(plain as f64 * 25e9 / 8.0 >= 2.0 * 2000.0 * f64::from(2 << 20), "{results:?}");
}

/// A 480th of `agents`, whose first-seen blocks are 17.5 MB/s, and nodes with that share of the recommended memory.
const AGENTS: &str = "--workload agents --rate 62.5 --seed 7 --duration 4h --warmup 0.5";

#[test]
fn a_disk_lowers_the_amplification_within_its_write_limit() {
    let flags = format!("simulate {AGENTS} --nodes 2 --memory 2458MiB");
    let [without, with] = ["", "--disk 58GiB --disk-write-limit 12MB/s"]
        .map(|disk| run_json(&format!("{flags} {disk}")).remove(0));
    let get_number = |result: &Value, name: &str| result[name].as_f64().unwrap();
    assert!(get_number(&without, "amplification") > 1.5, "{without}");
    assert!((1.0..1.05).contains(&get_number(&with, "amplification")), "{with}");
    assert!((5e6..12e6).contains(&get_number(&with, "disk_write_bytes_per_second")), "{with}");
}

#[test]
fn size_chooses_by_amplification_and_counts_disks() {
    let flags = format!("size {AGENTS} --memory 16GiB --link-gbit 100 --host-cache 0");
    let [without, with] = ["", "--disk 128GiB --disk-write-limit 1GB/s"]
        .map(|disk| run_json(&format!("{flags} {disk}")).remove(0));
    assert_eq!(without["limit"], "memory", "{without}");
    assert!(without["cluster"]["amplification"].as_f64().unwrap() <= 1.05, "{without}");
    assert_eq!(with["cluster"]["node_count"], 1, "{with}");
}

#[test]
fn a_pattern_refuses_the_flags_that_it_would_ignore() {
    for (flags, cause) in [("agents", "--pattern needs"), ("tellwick --speed 2", "--speed cannot")] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
        command.args(["simulate", "--pattern=scans", "--workload"]).args(flags.split(' '));
        let output = command.output().unwrap();
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(cause),
            "{output:?}"
        );
    }
}
