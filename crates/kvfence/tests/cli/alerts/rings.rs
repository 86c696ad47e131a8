//! Second rings, lost members and purges that wait: their alerts, and what `status` and `purge` print.

use std::process::Stdio;

use kvfence_local::{EtcdCluster, EtcdConfig, LocalCluster, Process, fetch_page};

use super::Scenario;
use super::evaluation::{expect_alerts, scrape_metrics};
use crate::support::*;

fn print_status(seed: &str) -> String {
    expect_success(&mut create_command(&format!("status --seeds {seed}")))
}

#[test]
fn node_with_a_wrong_secret() {
    let etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let [secret, wrong_secret] = ["the-secret-of-the-cluster\n", "the-secret-of-another-cluster\n"];
    let start_ring = |name: &str, secret: &str, node_count| {
        let mut config = create_cluster_config(node_count, "");
        config.membership_url = Some(etcd.get_membership_url());
        config.secret_file = Some(write_file(directory.path(), name, secret).into());
        LocalCluster::start(config).unwrap()
    };
    let (cluster, mut stray) = (start_ring("secret", secret, 2), start_ring("wrong-secret", wrong_secret, 0));
    let addresses = Vec::from_iter(cluster.nodes.iter().map(|node| node.admin_address.clone()));
    let healthy_scrape = scrape_metrics(&addresses);
    let wait_for_series = |name: &str| {
        wait_until(name, || {
            scrape_metrics(&addresses).iter().any(|(series, &value)| series.contains(name) && value > 0.0)
        });
    };

    stray.add_node().unwrap();
    wait_for_series("foreign_rings");
    assert!(fetch_page(&stray.nodes[0].admin_address, "/readyz").is_err());
    fetch_page(&addresses[0], "/readyz").unwrap();
    std::fs::rename(
        write_file(directory.path(), "next", &[secret, wrong_secret].concat()),
        directory.path().join("secret"),
    )
    .unwrap();
    wait_for_series("secret_conflict");
    let scrapes = [healthy_scrape.clone(), healthy_scrape, scrape_metrics(&addresses)];
    expect_alerts(scrapes, &["KvfenceSecondRing", "KvfenceSecretConflict"]);

    let create_status_command = |secret: &str| {
        let path = write_file(directory.path(), "issuer", secret);
        let token = expect_success(&mut create_command(&format!("token --secret-file {path} --tenant acme")));
        let mut command = create_command(&format!("status --seeds {}", cluster.nodes[0].address));
        command.env("KVFENCE_TOKEN", token.trim());
        command
    };
    let output = expect_success(&mut create_status_command(secret));
    assert!(
        output.contains("Rings with another secret") && output.contains("another ring has it"),
        "{output}"
    );
    expect_error(&mut create_status_command(wrong_secret), "does not derive");
}

#[test]
fn purge_after_the_loss_of_most_nodes() {
    let mut scenario = Scenario::start(4, "");
    // Until then, a node may have no removers, and is then removed without their votes.
    scenario.wait_for_sum("membership_heartbeats", 80.0);
    (1..4).for_each(|index| scenario.cluster.kill_node(index).unwrap());
    scenario.wait_for_sum("lost_members", 3.0);
    let seed = &scenario.cluster.nodes[0].address;
    let purge = format!("purge --seeds {seed} --tenant acme");
    expect_error(&mut create_command(&format!("{purge} --timeout 5s")), "lost members (3) may serve");
    scenario.expect_alerts(&["KvfenceMembersLost", "KvfencePurgeWaiting"]);
    let output = print_status(seed);
    assert!(output.contains("1 of 1 members serving; 3 lost") && output.contains("(1 pending)"), "{output}");
    expect_success(&mut create_command(&format!("{purge} --old-nodes-stopped")));
}

#[test]
fn purge_after_a_restart_of_the_coordinator_names_its_wait_and_the_flag_that_ends_it() {
    let (mut cluster, log) = (start_cluster(1), tempfile::NamedTempFile::new().unwrap());
    let old_epoch = fetch_members(&cluster.get_seeds())[0]["epoch"].clone();
    cluster.restart_coordinator().unwrap();
    cluster.restart_node(0).unwrap();
    assert_ne!(fetch_members(&cluster.get_seeds())[0]["epoch"], old_epoch);
    let purge = format!("purge --seeds {} --tenant acme", cluster.nodes[0].address);
    let mut command = create_command(&purge);
    command.stdout(Stdio::null()).stderr(log.reopen().unwrap());
    let mut waiting_purge = Process::spawn(command).unwrap();
    wait_until("the purge names its wait", || {
        let text = std::fs::read_to_string(&log).unwrap();
        ["s more, because the membership store is new", "--old-nodes-stopped"]
            .iter()
            .all(|part| text.contains(part))
    });
    assert!(print_status(&cluster.nodes[0].address).contains("Purges (1 pending) complete in about"));
    assert_eq!(waiting_purge.get_exit_status().unwrap(), None);
    expect_success(&mut create_command(&format!("{purge} --old-nodes-stopped")));
    assert!(waiting_purge.wait_for_exit(TIMEOUT).unwrap().success());
}

#[test]
fn node_that_restarts_on_another_store() {
    let (mut cluster, other_store) = (start_cluster(3), start_cluster(0));
    let addresses = Vec::from_iter(cluster.nodes.iter().map(|node| node.admin_address.clone()));
    let (seed, healthy_scrape) = (cluster.nodes[0].address.clone(), scrape_metrics(&addresses));
    cluster.nodes[2].spec.membership_url.clone_from(&other_store.membership_url);
    cluster.respawn_node(2).unwrap();
    wait_until("both rings have found the other", || {
        scrape_metrics(&addresses)
            .iter()
            .filter(|(name, value)| name.contains("second_store") && **value == 1.0)
            .count()
            == 3
    });
    assert!(print_status(&seed).contains("in a second ring on another membership store"));
    assert_eq!([0, 2].map(|index| fetch_page(&addresses[index], "/readyz").is_ok()), [true, false]);
    expect_alerts(
        [healthy_scrape.clone(), healthy_scrape, scrape_metrics(&addresses)],
        &["KvfenceSecondRing"],
    );

    let log = tempfile::NamedTempFile::new().unwrap();
    let mut command = create_command(&format!("purge --seeds {seed} --tenant acme"));
    command.stdout(Stdio::null()).stderr(log.reopen().unwrap());
    let mut purge = Process::spawn(command).unwrap();
    wait_until("the purge names its wait and the remedy", || {
        let text = std::fs::read_to_string(&log).unwrap();
        text.contains("serve in a second ring") && text.contains("another --cluster-name")
    });
    cluster.nodes[2].spec.arguments.push("--cluster-name=other".into());
    cluster.respawn_node(2).unwrap();
    assert!(purge.wait_for_exit(TIMEOUT).unwrap().success());
}
