//! Runs the C++ example, `api.c` and `process.c` against real nodes.

mod common;

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use common::{create_compiler, expect_success, get_library_directory};
use kvfence_local::{ClusterConfig, LocalCluster, find_kvfence_executable};

fn create_cluster_config() -> ClusterConfig {
    ClusterConfig {
        threads_per_node: Some(1),
        inherits_settings: false,
        ..ClusterConfig::new(find_kvfence_executable().unwrap(), 2, 256 << 20)
    }
}

#[test]
fn example_restores_its_bytes_through_the_shared_library() {
    let directory = tempfile::tempdir().unwrap();
    let executable = directory.path().join("round_trip");
    let mut compiler = create_compiler("g++", "c++17");
    compiler.args(["../../examples/round_trip.cpp", "-o"]).arg(&executable);
    expect_success(compiler.arg("-L").arg(get_library_directory()).arg("-lkvfence_c"));
    let cluster = LocalCluster::start(create_cluster_config()).unwrap();
    let mut example = Command::new(executable);
    example.env_clear().env("LD_LIBRARY_PATH", get_library_directory()).env("KVFENCE_HOST_CACHE", "0");
    let output = expect_success(example.arg(cluster.get_seeds().join(",")).args(["2097152", "4", "2"]));
    assert!(output.starts_with("verified 8 blocks;"), "{output}");
}

#[test]
fn c_program_passes_with_the_static_library_and_derives_the_golden_keys() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name).display().to_string();
    let write_file = |name: &str, content: &str| {
        fs::write(get_path(name), content).unwrap();
        get_path(name)
    };
    let mut compiler = create_compiler("cc", "c99");
    compiler
        .args(["tests/api.c", "-s", "-o", &get_path("api")])
        .arg(get_library_directory().join("libkvfence_c.a"));
    expect_success(compiler.args(["-pthread", "-ldl", "-lm"]));

    let config = create_cluster_config();
    let secret_file = write_file("secret", "0123456789abcdef");
    let token_flags = ["token", "--tenant", "acme", "--secret-file", &secret_file];
    let token = expect_success(Command::new(&config.executable).args(token_flags));
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let certificate_file = write_file("node.pem", &certified.cert.pem());
    let tls_flags = vec![
        format!("--tls-certificate-file={certificate_file}"),
        format!("--tls-authority-file={certificate_file}"),
        format!("--tls-key-file={}", write_file("node.key", &certified.signing_key.serialize_pem())),
    ];
    let config = ClusterConfig {
        secret_file: Some(secret_file.into()),
        coordinator_arguments: tls_flags.clone(),
        node_arguments: tls_flags,
        ..config
    };
    let cluster = LocalCluster::start(config).unwrap();
    let silent_seed = TcpListener::bind("127.0.0.1:0").unwrap();
    let output = expect_success(Command::new(get_path("api")).args([
        &cluster.get_seeds().join(", "),
        token.trim(),
        &write_file("token", &token),
        &certificate_file,
        &silent_seed.local_addr().unwrap().to_string(),
    ]));
    let golden_lines = include_str!("../../kvfence-core/tests/golden_vectors.txt").lines();
    assert_eq!(
        Vec::from_iter(output.lines()),
        Vec::from_iter(golden_lines.filter(|line| line.contains(" key: ")))
    );
}

fn run_process_scenario(scenario: &str) {
    let directory = tempfile::tempdir().unwrap();
    let executable = directory.path().join("process");
    let mut compiler = create_compiler("cc", "c99");
    compiler.args(["tests/process.c", "-o"]).arg(&executable);
    expect_success(compiler.arg("-L").arg(get_library_directory()).args(["-lkvfence_c", "-pthread", "-ldl"]));
    let cluster = LocalCluster::start(create_cluster_config()).unwrap();
    let mut program = Command::new(executable);
    program.env("LD_LIBRARY_PATH", get_library_directory()).env("KVFENCE_HOST_CACHE", "16MiB");
    program.env("KVFENCE_HOST_CACHE_DIRECTORY", directory.path().join("cache"));
    expect_success(program.arg(scenario).arg(cluster.get_seeds().join(",")));
}

#[test]
fn client_of_a_daemon_reads_none_of_its_other_descriptors() {
    run_process_scenario("daemon");
}

#[test]
fn last_client_has_closed_its_descriptors_when_it_is_freed() {
    run_process_scenario("free");
}

#[test]
fn child_that_is_forked_during_a_name_lookup_resolves_names() {
    run_process_scenario("lookup");
}

#[test]
fn child_with_the_process_id_of_its_parent_detects_the_fork() {
    run_process_scenario("process-id");
}

#[test]
fn client_works_in_an_exit_handler() {
    run_process_scenario("atexit");
}

/// Cargo unifies features, so any crate of a build could give tokio's process-wide socket pair to the library.
#[test]
fn no_crate_of_the_workspace_enables_signals_in_tokio() {
    let mut command = Command::new(env!("CARGO"));
    command.args("tree --offline --workspace --invert tokio --depth 0 --format {f}".split(' '));
    let features = expect_success(&mut command);
    assert!(features.contains("net") && !features.contains("signal"), "{features}");
}
