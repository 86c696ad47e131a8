//! Configuration, seeds by name and restarts.

use std::collections::HashSet;
use std::time::Duration;

use kvfence_client::ClientConfig;

use crate::support::{
    PROMPT_BLOCKS, create_client, create_command, derive_keys, fetch_members, run_under_load, spawn_server,
    start_cluster, store_blocks, write_file,
};

#[test]
fn flags_override_the_environment_which_overrides_the_file() {
    let (store, directory) = (start_cluster(0), tempfile::tempdir().unwrap());
    let content = format!(
        "name = 'file'\r\nweight = 2\r\nthreads = 1\r\nmemory = '16 mib'\r\nlisten = '127.0.0.1:0'\r\n\
         log_format = 'json'\r\nmembership = '{}'\r\n",
        store.membership_url
    );
    let mut command = create_command("node --name flag --config");
    command.arg(write_file(directory.path(), "node.toml", &content));
    command.envs([("KVFENCE_NAME", "environment"), ("KVFENCE_WEIGHT", "5")]);
    let (_process, announcement) = spawn_server(command);
    let member = &fetch_members(&[announcement["address"].as_str().unwrap().into()])[0];
    assert_eq!((&member["name"], &member["weight"]), (&"flag".into(), &5.into()));
    assert_eq!(member["status"]["memory"]["capacity_bytes"], 16 << 20);
}

#[test]
fn seed_may_be_a_dns_name() {
    let cluster = start_cluster(2);
    let seeds = [cluster.nodes[0].address.replace("127.0.0.1", "localhost")];
    assert_eq!(fetch_members(&seeds).len(), 2);
    assert_eq!(
        store_blocks(&create_client(ClientConfig::new(seeds)), &derive_keys("acme", "v1")),
        PROMPT_BLOCKS
    );
}

#[test]
fn rolling_restart_under_load_causes_only_misses() {
    let mut cluster = start_cluster(4);
    let seeds = cluster.get_seeds();
    let list_epochs =
        || fetch_members(&seeds).iter().map(|member| member["epoch"].to_string()).collect::<HashSet<_>>();
    let old_epochs = list_epochs();
    let report = run_under_load(seeds.clone(), Duration::from_secs(28), || {
        for index in 0..seeds.len() {
            assert!(cluster.terminate_node(index).unwrap().success());
            cluster.restart_node(index).unwrap();
        }
    });
    assert_eq!(list_epochs().difference(&old_epochs).count(), seeds.len());
    assert!(report.is_correct() && report.prefix_hit_rate > 0.8, "{report}");
    // A leaving node is `fenced`, and `unavailable` once it has exited. Both mean recomputation.
    let expected_statuses = ["hit", "miss", "skipped", "fenced", "unavailable"];
    assert!(report.restore_statuses.keys().all(|status| expected_statuses.contains(&&**status)), "{report}");
}

#[test]
fn status_prints_the_ring_and_fails_if_no_member_serves() {
    let mut cluster = crate::support::start_cluster_with_flags(1, "--outage-limit=0s");
    cluster.coordinator.as_mut().unwrap().process.pause().unwrap();
    let mut command = create_command(&format!("status --seeds {}", cluster.nodes[0].address));
    crate::support::wait_until("status fails for the fenced node", || {
        let output = command.output().unwrap();
        output.status.code() == Some(1) && String::from_utf8(output.stdout).unwrap().contains("fenced")
    });
}
