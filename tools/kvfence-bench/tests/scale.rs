//! `kvfence-bench scale` on a small cluster.

use std::process::Command;

use serde_json::Value;

#[test]
fn every_phase_is_reported_and_every_client_connects_to_every_node() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
    let output =
        command.args("scale --nodes 3 --clients 50 --joins 1 --interval 2s".split(' ')).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let lines = str::from_utf8(&output.stdout).unwrap().lines();
    let phases: Vec<Value> = lines.map(|line| serde_json::from_str(line).unwrap()).collect();
    let names: Vec<_> = phases.iter().map(|phase| &phase["phase"]).collect();
    assert_eq!(names, ["no_clients", "connect", "idle", "join"]);
    let count_descriptors = |index: usize| phases[index]["nodes"]["descriptors"].as_u64().unwrap();
    assert!(count_descriptors(0) < 150 && count_descriptors(2) > 150, "{phases:?}");
    assert!(phases[2]["etcd"]["writes"].as_f64().unwrap() > 0.0, "{phases:?}");
}
