//! A node serves whatever happens to the reader of its log.

use std::io::{self, PipeWriter, Write};

use kvfence_client::ClientConfig;
use rustix::io::ioctl_fionbio;

use crate::support::{
    PROMPT_BLOCKS, SHORT_MEMBER_TIMEOUT, TIMEOUT, create_client, create_command, derive_keys, expect_success,
    spawn_server, start_cluster, store_blocks,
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
