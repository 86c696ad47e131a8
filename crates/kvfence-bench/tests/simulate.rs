//! The default eviction policy against LRU and the offline rule, through `kvfence-bench simulate`.

use std::process::Command;

/// Returns the share of the distance from LRU's hit rate to the offline rule's that the default gains.
fn measure_gain(flags: &str) -> f64 {
    let arguments =
        "simulate --json --workload tellwick --seed 7 --scale 0.1 --nodes 4 --memory 1GiB --duration 160s";
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
    let output = command.args(arguments.split(' ')).args(flags.split_whitespace()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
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
