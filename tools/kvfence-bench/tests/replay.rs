//! `kvfence-bench replay` against a local cluster and against a small memcached and RESP server.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Output};
use std::sync::{Arc, Mutex};
use std::thread;

use kvfence_local::{ClusterConfig, LocalCluster, find_kvfence_executable};
use serde_json::{Value, json};

const WORKLOAD: &str =
    "--workload tellwick --clients 6 --prompts 5 --rate 3000 --duration 1s --seed 1 --deadline 30s --prefill";

fn run_replay(seeds: &[String], flags: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
    command.args(["replay", "--json", "--block-bytes", "4KiB", "--seeds", &seeds.join(",")]);
    command.args(flags.split(' ')).output().unwrap()
}

fn parse_report(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("no report: {output:?}"))
}

fn start_cluster() -> LocalCluster {
    LocalCluster::start(ClusterConfig::new(find_kvfence_executable().unwrap(), 2, 64 << 20)).unwrap()
}

#[test]
fn several_processes_report_the_same_requests_as_one() {
    let [single, merged] = [1, 3].map(|process_count| {
        let cluster = start_cluster();
        let output = run_replay(&cluster.get_seeds(), &format!("{WORKLOAD} --processes {process_count}"));
        assert!(output.status.success(), "{output:?}");
        parse_report(&output)
    });
    assert_eq!(merged["processes"], 3);
    assert!(single["prefix_hit_rate"].as_f64().unwrap() > 0.8, "{single}");
    for field in ["requests", "total_requests", "verified_hits", "prefix_hit_rate", "store_statuses"] {
        assert_eq!(single[field], merged[field], "{field}");
    }
}

#[test]
fn merged_shards_report_the_same_requests_as_one_run() {
    let run_on_new_cluster = |flags: &str| {
        let cluster = start_cluster();
        let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
        command.args(["replay", "--block-bytes", "4KiB", "--seeds", &cluster.get_seeds().join(",")]);
        command.args(WORKLOAD.split(' ')).args(flags.split(' ')).output().unwrap()
    };
    let directory = tempfile::tempdir().unwrap();
    let paths = [0, 1].map(|index| {
        let path = directory.path().join(format!("{index}.json"));
        std::fs::write(&path, run_on_new_cluster(&format!("--shard {index}/2")).stdout).unwrap();
        path
    });
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfence-bench"));
    let merged = parse_report(&command.args(["merge", "--json"]).args(paths).output().unwrap());
    let single = parse_report(&run_on_new_cluster("--json"));
    assert!(single["requests"].as_u64().unwrap() > 10, "{single}");
    for field in ["requests", "total_requests"] {
        assert_eq!(single[field], merged[field], "{field}");
    }
    let late = run_on_new_cluster("--start-at 2020-01-01T00:00:00Z");
    assert!(String::from_utf8_lossy(&late.stderr).contains("after --start-at"), "{late:?}");
    let late = run_on_new_cluster("--connect-at 2020-01-01T00:00:00Z");
    assert!(String::from_utf8_lossy(&late.stderr).contains("after --connect-at"), "{late:?}");
}

#[test]
fn trace_requests_hit_only_under_their_own_identity() {
    let cluster = start_cluster();
    let replay_trace = |model_version: &str| {
        let mut trace = tempfile::NamedTempFile::new().unwrap();
        for segments in [json!([[901, 300], [7, 640]]), json!([[5, 100]])] {
            let line = json!({"time_ms": 0, "client": 17, "tenant": "acme", "model_version": model_version,
                "layout": "fp8", "segments": segments, "deadline_ms": 30_000});
            writeln!(trace, "{line}").unwrap();
        }
        parse_report(&run_replay(&cluster.get_seeds(), &format!("--trace {}", trace.path().display())))
    };
    assert_eq!(["a", "a", "b"].map(|version| replay_trace(version)["verified_hits"].clone()), [0, 3, 0]);
}

type Values = Arc<Mutex<HashMap<String, Vec<u8>>>>;

/// Serves GET and SET in either protocol. With `corrupts_values`, flips one bit of each value.
fn serve_connection(mut stream: TcpStream, values: &Values, corrupts_values: bool) -> Option<()> {
    stream.set_nodelay(true).unwrap();
    let mut reader = BufReader::new(stream.try_clone().unwrap());
    loop {
        let mut lines = reader.by_ref().lines().map_while(Result::ok);
        let first_line = lines.next()?;
        let words: Vec<String> = match first_line.as_str() {
            "*2" => lines.take(4).collect(),
            "*3" => lines.take(5).collect(),
            line => line.split(' ').map(String::from).collect(),
        };
        let is_resp = first_line.starts_with('*');
        let key = words[if is_resp { 3 } else { 1 }].clone();
        let response = if let Some(length) = words.get(4) {
            let mut value = vec![0; length.trim_start_matches('$').parse::<usize>().unwrap() + 2];
            reader.read_exact(&mut value).unwrap();
            value[100] ^= u8::from(corrupts_values);
            values.lock().unwrap().insert(key, value);
            Vec::from(if is_resp { "+OK\r\n" } else { "STORED\r\n" })
        } else {
            match (values.lock().unwrap().get(&key), is_resp) {
                (Some(value), true) => [b"$4096\r\n", &value[..]].concat(),
                (Some(value), false) => {
                    [format!("VALUE {key} 0 4096\r\n").as_bytes(), value, b"END\r\n"].concat()
                }
                (None, _) => Vec::from(if is_resp { "$-1\r\n" } else { "END\r\n" }),
            }
        };
        stream.write_all(&response).ok()?;
    }
}

fn start_peer(corrupts_values: bool) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, values) = (listener.local_addr().unwrap().to_string(), Values::default());
    thread::spawn(move || {
        for stream in listener.incoming().map_while(Result::ok) {
            let values = values.clone();
            thread::spawn(move || serve_connection(stream, &values, corrupts_values));
        }
    });
    address
}

#[test]
fn peer_backends_restore_what_they_stored() {
    for backend in ["memcached", "resp"] {
        let output =
            run_replay(&[start_peer(false), start_peer(false)], &format!("{WORKLOAD} --backend {backend}"));
        let report = parse_report(&output);
        assert!(output.status.success() && report["prefix_hit_rate"].as_f64().unwrap() > 0.8, "{report}");
        assert_eq!(report["write_success_rate"], 1.0);
    }
}

#[test]
fn wrong_hit_fails_the_exit_code() {
    let output = run_replay(&[start_peer(true)], &format!("{WORKLOAD} --backend memcached"));
    let report = parse_report(&output);
    assert!(!output.status.success() && report["wrong_hits"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(report["wrong_hits"], report["verified_hits"]);
}

#[test]
fn silent_peer_gives_timeouts() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let flags = "--workload tellwick --scale 0.1 --duration 300ms --seed 1 --deadline 50ms --backend resp";
    let report = parse_report(&run_replay(&[listener.local_addr().unwrap().to_string()], flags));
    assert!(report["restore_statuses"]["timeout"].as_u64().unwrap() > 0, "{report}");
    assert!(report["restore_ms"]["p50"].as_f64().unwrap() >= 50.0, "{report}");
}
