//! The short form of every fault scenario.

use std::process::Command;

fn run_scenario(name: &str, flags: &[&str]) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
    let output = command.args(["faults", "--short", "--scenario", name]).args(flags).output().unwrap();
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
    etcd_store_cutoff: "store-cutoff" "--etcd",
    etcd_store_outage: "store-outage" "--etcd",
    etcd_store_wipe: "store-wipe" "--etcd",
    identity_change: "identity-change",
    join_leave: "join-leave",
    memory_pressure: "memory-pressure",
    node_crash: "node-crash",
    node_pause: "node-pause",
    purge: "purge",
    quota: "quota",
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
