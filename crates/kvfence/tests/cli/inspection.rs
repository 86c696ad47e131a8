//! `status`, `explain` and `top`.

use std::process::Command;
use std::time::Duration;

use kvfence_client::ClientConfig;
use kvfence_core::frame::{HEADER_BYTES, PROTOCOL_VERSION, encode_frame, seal_header};
use kvfence_local::Process;
use kvfence_net::{Handshake, HandshakeRefusal};

use crate::proxy::NodeProxy;
use crate::support::{
    BLOCK_BYTES, EXECUTABLE, PROMPT_BLOCKS, PROMPT_TOKENS, SHORT_MEMBER_TIMEOUT, TIMEOUT, create_client,
    create_command, derive_keys, expect_json, expect_success, fetch_members, run_under_load, spawn_server,
    start_cluster, store_blocks, wait_until, write_file,
};

#[test]
fn status_shows_blocks_and_an_unreachable_member() {
    let mut cluster = start_cluster(3);
    let (seeds, keys) = (cluster.get_seeds(), derive_keys("acme", "v1"));
    let client = create_client(ClientConfig::new(&seeds));
    assert_eq!(store_blocks(&client, &keys), PROMPT_BLOCKS);
    let members = fetch_members(&seeds);
    assert!(members.iter().all(|member| member["member_state"] == "active"));
    let block_counts =
        members.iter().map(|member| member["status"]["memory"]["block_count"].as_u64().unwrap());
    assert_eq!(block_counts.sum::<u64>(), PROMPT_BLOCKS as u64);
    let owner = client.lookup(&keys, TIMEOUT).blocks[0].member.clone().unwrap();
    assert!(
        members
            .iter()
            .any(|member| member["name"] == *owner.name && member["epoch"] == owner.epoch.to_string())
    );

    // Without the coordinator, the ring cannot remove the node.
    cluster.get_coordinator_process().unwrap().pause().unwrap();
    cluster.pause_node(0).unwrap();
    let output = expect_success(&mut create_command(&format!("status --seeds {}", seeds.join(","))));
    assert!(
        output.lines().any(|line| line.starts_with("cache-0 ") && line.contains("unreachable")),
        "{output}"
    );
}

#[test]
fn member_with_another_protocol_version_is_named() {
    let (cluster, directory) = (start_cluster(1), tempfile::tempdir().unwrap());
    let proxy = NodeProxy::start();
    let _member = spawn_server(create_command(&format!(
        "node --name newer {} --memory 2MiB --threads 1 --membership {} {SHORT_MEMBER_TIMEOUT}",
        proxy.flags, cluster.membership_url
    )));
    // The second member's address now refuses every handshake under the next version.
    let mut refusal = Vec::new();
    encode_frame(&mut refusal, 0, &Handshake::Refused(HandshakeRefusal::VersionMismatch), 0);
    seal_header(&mut refusal[..HEADER_BYTES], PROTOCOL_VERSION + 1);
    proxy.replace_node(refusal);
    let seed = &cluster.nodes[0].address;
    wait_until("status names the version", || {
        let output = expect_success(&mut create_command(&format!("status --seeds {seed}")));
        output.lines().any(|line| line.starts_with("newer ") && line.contains("version_mismatch"))
    });
    let tokens = format!("{:?}", (0..PROMPT_TOKENS).collect::<Vec<_>>());
    let path = write_file(directory.path(), "tokens.json", &tokens);
    // Each model version places the blocks anew.
    let mut model_versions = 0..;
    wait_until("explain names the version", || {
        let arguments = format!(
            "explain --seeds {seed} --tokens {path} --tenant acme --layout layout --model-version {}",
            model_versions.next().unwrap()
        );
        expect_success(&mut create_command(&arguments)).contains("the node uses another protocol version")
    });
    let purge =
        create_command(&format!("purge --seeds {seed},{} --tenant acme", proxy.address)).output().unwrap();
    assert_eq!(purge.status.code(), Some(3), "{purge:?}");
}

#[test]
fn explain_shows_owners_a_hole_and_another_identity() {
    let (cluster, directory) = (start_cluster(3), tempfile::tempdir().unwrap());
    let (client, keys) = (create_client(ClientConfig::new(cluster.get_seeds())), derive_keys("acme", "v1"));
    let [head, tail] = [keys.slice(..40), keys.slice(41..)]
        .map(|keys| client.store(&keys, &vec![7; keys.len() * BLOCK_BYTES], TIMEOUT).unwrap());
    assert_eq!((head.prefix_blocks, tail.prefix_blocks), (40, PROMPT_BLOCKS - 41));
    // A lookup follows no split behind its first hole, so the stores name the nodes of the stored blocks.
    let hole = client.lookup(&keys, TIMEOUT).blocks[40].clone();
    let expected_blocks = head.blocks.iter().chain([&hole]).chain(&tail.blocks);
    let tokens = format!("{:?}", (0..PROMPT_TOKENS + 5).collect::<Vec<_>>());
    let arguments = format!(
        "explain --seeds {} --tokens {} --tenant acme --layout layout --block-bytes {BLOCK_BYTES}",
        cluster.nodes[0].address,
        write_file(directory.path(), "tokens.json", &tokens)
    );

    let explanation = expect_json(&mut create_command(&format!("{arguments} --model-version v1 --json")));
    assert_eq!(
        (&explanation["prefix_blocks"], &explanation["trailing_token_count"]),
        (&40.into(), &5.into())
    );
    for (index, expected) in expected_blocks.enumerate() {
        let block = &explanation["blocks"][index];
        assert_eq!(block["node"], *expected.member.as_ref().unwrap().name);
        let [targets, candidates] = ["targets", "candidates"].map(|name| block[name].as_array().unwrap());
        assert!(candidates.contains(&block["node"]) && targets.len() == 2, "{block}");
        assert!(targets.iter().all(|target| candidates.contains(target)), "{block}");
        assert_eq!(block["status"], if index == 40 { "miss" } else { "hit" });
        assert_eq!(block["explanation"] == "stored, but behind a hole", index > 40);
    }
    let output = expect_success(&mut create_command(&format!("{arguments} --model-version v2")));
    assert!(output.contains("gets 0 of 128 blocks") && output.contains("compare the identity"), "{output}");
}

#[test]
fn top_shows_load_and_a_removed_node_in_a_terminal() {
    let (mut cluster, directory) = (start_cluster(3), tempfile::tempdir().unwrap());
    let socket = directory.path().join("tmux");
    let create_tmux_command = |arguments: &str| {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "tmux", "-f", "/dev/null", "-S"]).arg(&socket);
        command.args(arguments.split(' '));
        command
    };
    let _server = Process::spawn(create_tmux_command("-D")).unwrap();
    wait_until("tmux listens", || create_tmux_command("-N start-server").output().unwrap().status.success());
    let mut new_session = create_tmux_command("new-session -d -x 140 -y 20");
    new_session.args(["sh", "-c", r#""$0" top --seeds "$1" --interval 300ms; echo exit code $?; read line"#]);
    expect_success(new_session.args([EXECUTABLE, &cluster.nodes[0].address]));
    let capture_screen = || expect_success(&mut create_tmux_command("capture-pane -p"));

    run_under_load(cluster.get_seeds(), Duration::from_secs(5), || {
        wait_until("each node shows a read rate", || {
            let screen = capture_screen();
            let rows = screen.lines().filter(|line| line.starts_with("cache-"));
            let read_rates = rows.filter_map(|row| row.split_whitespace().nth(3)?.parse::<u64>().ok());
            read_rates.filter(|&rate| rate > 0).count() == 3
        });
    });
    cluster.kill_node(0).unwrap();
    wait_until("the only seed has left the screen", || capture_screen().contains("2 of 2 members serving"));
    expect_success(&mut create_tmux_command("send-keys q"));
    wait_until("top has exited", || capture_screen().contains("exit code 0"));
}
