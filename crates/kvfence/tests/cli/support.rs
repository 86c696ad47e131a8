//! Runs commands and load.

use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kvfence_client::{Client, ClientConfig, Identity, KeyChain};
use kvfence_local::{ClusterConfig, LocalCluster, Process};
use kvfence_replay::{BufferPool, KvfenceBackend, Replay, Report, Schedule, Verification};
use kvfence_standin::Tellwick;
use serde_json::Value;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_kvfence");
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const BLOCK_BYTES: usize = 4096;
pub const PROMPT_BLOCKS: usize = 128;
pub const PROMPT_TOKENS: u32 = PROMPT_BLOCKS as u32 * 256;
/// Shortens leave, rejoin and purge, which each take about one member timeout.
pub const SHORT_MEMBER_TIMEOUT: &str = "--member-timeout=2s";

/// Returns `kvfence` with the white-space separated `arguments`, without inherited settings.
pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split_whitespace()).env_clear().stdin(Stdio::null());
    command
}

/// Asserts success and returns the standard output.
pub fn expect_success(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(status.success(), "{command:?} ended with {status}:\n{stdout}\n{stderr}");
    stdout
}

pub fn expect_json(command: &mut Command) -> Value {
    serde_json::from_str(&expect_success(command)).unwrap()
}

/// Asserts that `command` fails without a panic, prints no result and names `expected_cause`.
pub fn expect_error(command: &mut Command, expected_cause: &str) {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let stderr = String::from_utf8(stderr).unwrap();
    assert!(matches!(status.code(), Some(1 | 2)), "{command:?} ended with {status}: {stderr}");
    assert!(stdout.is_empty() && stderr.contains(expected_cause), "{command:?} printed: {stderr}");
}

/// Starts a server command and returns it with the JSON line that it prints.
pub fn spawn_server(mut command: Command) -> (Process, Value) {
    command.stdout(Stdio::piped());
    let mut process = Process::spawn(command).unwrap();
    let line = process.read_line(Instant::now() + TIMEOUT).unwrap();
    (process, serde_json::from_str(&line).unwrap())
}

pub fn get_seeds(announcement: &Value) -> Vec<String> {
    serde_json::from_value(announcement["seeds"].clone()).unwrap()
}

pub fn start_cluster(node_count: usize) -> LocalCluster {
    start_cluster_with_flags(node_count, "")
}

pub fn start_cluster_with_flags(node_count: usize, flags: &str) -> LocalCluster {
    LocalCluster::start(create_cluster_config(node_count, flags)).unwrap()
}

pub fn create_cluster_config(node_count: usize, flags: &str) -> ClusterConfig {
    let config = ClusterConfig::new(EXECUTABLE, node_count, 64 << 20);
    let node_arguments = flags.split_whitespace().chain([SHORT_MEMBER_TIMEOUT]).map(str::to_owned).collect();
    ClusterConfig { threads_per_node: Some(1), node_arguments, ..config }
}

/// Returns a socket that holds the coordinator's port and refuses connections. Otherwise another test's coordinator
/// can get that port, and the nodes join it.
pub fn kill_coordinator(cluster: &mut LocalCluster) -> tokio::net::TcpSocket {
    cluster.get_coordinator_process().unwrap().kill().unwrap();
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(cluster.coordinator.as_ref().unwrap().address.parse().unwrap()).unwrap();
    socket
}

/// Returns the `nodes` of `kvfence status --json`.
pub fn fetch_members(seeds: &[String]) -> Vec<Value> {
    let status = expect_json(&mut create_command(&format!("status --json --seeds {}", seeds.join(","))));
    status["nodes"].as_array().unwrap().clone()
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn write_file(directory: &Path, name: &str, content: &str) -> String {
    let path = directory.join(name);
    std::fs::write(&path, content).unwrap();
    path.display().to_string()
}

/// Returns the keys of the tokens `0..PROMPT_TOKENS` in layout `layout`.
pub fn derive_keys(tenant: &str, model_version: &str) -> KeyChain {
    let identity =
        Identity::builder(tenant, model_version, "layout").block_bytes(BLOCK_BYTES).build().unwrap();
    identity.derive_keys(&(0..PROMPT_TOKENS).collect::<Vec<_>>()).unwrap()
}

pub fn create_client(config: ClientConfig) -> Client {
    Client::new(ClientConfig { stall_timeout: TIMEOUT, ..config }).unwrap()
}

/// Returns the number of leading blocks that were stored.
pub fn store_blocks(client: &Client, keys: &KeyChain) -> usize {
    client.store(keys, &vec![7; keys.len() * BLOCK_BYTES], TIMEOUT).unwrap().prefix_blocks
}

/// Runs 8 clients with about 30 requests a second for `duration`, and `action` meanwhile.
pub fn run_under_load(seeds: Vec<String>, duration: Duration, action: impl FnOnce()) -> Report {
    let workload =
        Tellwick { client_count: 8, prompt_count: 20, lookups_per_second: 3000.0, ..Tellwick::new(1.0, 1) };
    let config = ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(seeds) };
    let backend = Arc::new(KvfenceBackend::new(config, Some(2)).unwrap());
    let replay =
        Replay::new(backend, BufferPool::new(BLOCK_BYTES, 8192, Verification::Full).unwrap()).unwrap();
    replay.run_prefill(&workload.generate_prefill().unwrap().collect::<Vec<_>>()).unwrap();
    let requests = workload.generate_requests(duration).unwrap().collect();
    let schedule = Schedule { warmup_fraction: 0.0, ..Schedule::new(requests) };
    thread::scope(|scope| {
        let load = scope.spawn(|| replay.run_schedule(&schedule).unwrap());
        action();
        assert!(!load.is_finished(), "the action outlasted {duration:?} of load");
        load.join().unwrap().build_report()
    })
}

/// Writes a self-signed certificate for `alternative_name`, and its key, to files in `directory`.
pub fn create_certificate(directory: &Path, certificate_file: &str, key_file: &str, alternative_name: &str) {
    let request = format!(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={certificate_file} -keyout {key_file} \
         -addext subjectAltName={alternative_name} -addext basicConstraints=CA:FALSE -out {certificate_file}"
    );
    expect_success(Command::new("openssl").args(request.split_whitespace()).current_dir(directory));
}
