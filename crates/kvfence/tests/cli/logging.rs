//! A node's log names what an operator looks for, and the node serves whatever happens to the log's reader.

use std::io::{self, PipeWriter, Write};

use kvfence_client::ClientConfig;
use kvfence_local::{ClusterConfig, LocalCluster};
use rustix::io::ioctl_fionbio;

use crate::support::{
    EXECUTABLE, PROMPT_BLOCKS, SHORT_MEMBER_TIMEOUT, TIMEOUT, create_client, create_command, derive_keys,
    expect_success, spawn_server, start_cluster, store_blocks, wait_until, write_file,
};

/// Joining, purging and leaving all write to the log, from several threads.
fn check_life_cycle(log: PipeWriter) {
    let store = start_cluster(0);
    let mut command = create_command(&format!(
        "node --name a --listen 127.0.0.1:0 --memory 16MiB --threads 1 --log trace {SHORT_MEMBER_TIMEOUT}"
    ));
    command.args(["--membership", &store.membership_url]).stderr(log);
    let (mut process, announcement) = spawn_server(command);
    let address = announcement["address"].as_str().unwrap();
    expect_success(&mut create_command(&format!("status --seeds {address} --timeout 60s")));
    let client = create_client(ClientConfig::new([address]));
    assert_eq!(store_blocks(&client, &derive_keys("acme", "v1")), PROMPT_BLOCKS);
    expect_success(&mut create_command(&format!("purge --seeds {address} --tenant acme")));
    assert_eq!(store_blocks(&client, &derive_keys("globex", "v1")), PROMPT_BLOCKS);
    process.request_termination().unwrap();
    assert!(process.wait_for_exit(TIMEOUT).unwrap().success());
}

#[test]
fn node_serves_with_a_closed_log() {
    let (reader, writer) = io::pipe().unwrap();
    drop(reader);
    check_life_cycle(writer);
}

#[test]
fn node_serves_with_a_blocked_log() {
    let (_reader, mut writer) = io::pipe().unwrap();
    ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"x").is_ok() {}
    ioctl_fionbio(&writer, false).unwrap();
    check_life_cycle(writer);
}

#[test]
fn log_names_limits_and_removed_members() {
    let directory = tempfile::tempdir().unwrap();
    let write_config = |content| write_file(directory.path(), "node.toml", content);
    let config_flag = format!("--config={}", write_config("default_tenant_quota = '1MiB'"));
    let mut cluster = LocalCluster::start(ClusterConfig {
        threads_per_node: Some(1),
        node_arguments: vec![config_flag, SHORT_MEMBER_TIMEOUT.into()],
        log_directory: Some(directory.path().into()),
        log_filter: "info".into(),
        ..ClusterConfig::new(EXECUTABLE, 2, 16 << 20)
    })
    .unwrap();
    let read_log = || std::fs::read_to_string(directory.path().join("cache-0.log")).unwrap();
    let wait_for_log = |text| wait_until(text, || read_log().contains(text));
    wait_for_log("default_quota_bytes=1048576");
    write_config("default_tenant_quota = '1MiB'\n[tenant_max_age]\nacme = '1h'");
    wait_for_log(r#"max_ages={"acme": 3600s}"#);

    cluster.kill_node(1).unwrap();
    wait_for_log(r#"added=[] removed=["cache-1"]"#);
}
