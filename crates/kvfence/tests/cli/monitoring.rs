//! The dashboard and the alert rules of `deploy/`, against a real Prometheus.

use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use kvfence_client::ClientConfig;
use kvfence_local::{ClusterConfig, LocalCluster, Process, fetch_page};
use serde_json::{Value, json};

use crate::support::{
    create_client, create_cluster_config, derive_keys, expect_success, run_under_load, store_blocks,
    wait_until, write_file,
};
use crate::tokens::Fixture;

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// Returns the values of an instant query.
fn query_values(address: &str, expression: &str) -> Vec<f64> {
    let mut command = Command::new("promtool");
    command
        .args(["query", "instant", "--format=json", &format!("http://{address}"), expression])
        .env("NO_PROXY", "*");
    let samples: Vec<Value> = serde_json::from_str(&expect_success(&mut command)).unwrap();
    samples.iter().map(|sample| sample["value"][1].as_str().unwrap().parse().unwrap()).collect()
}

fn list_dashboard_queries() -> Vec<String> {
    let text = fs::read_to_string(format!("{DEPLOY_DIRECTORY}/grafana/dashboard.json")).unwrap();
    let dashboard: Value =
        serde_json::from_str(&text.replace("$job", "kvfence").replace("$__rate_interval", "1m")).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    targets.map(|target| target["expr"].as_str().unwrap().to_owned()).collect()
}

/// Returns each `kvfence_NAME` or `kvfence_NAME{...}` in the alert rules for nodes.
fn list_alert_selectors() -> Vec<String> {
    let text = fs::read_to_string(format!("{DEPLOY_DIRECTORY}/prometheus/alerts.yml")).unwrap();
    let (text, _) = text.split_once("- name: kvfence-engines").unwrap();
    let selectors = text
        .match_indices("kvfence_")
        .map(|(start, _)| text[start..].split([' ', '[', ')', '\n']).next().unwrap().to_owned());
    selectors.collect()
}

#[test]
fn alert_rules_pass_their_tests() {
    for arguments in ["check config prometheus.yml", "test rules alerts_test.yml"] {
        let mut command = Command::new("promtool");
        command.args(arguments.split(' ')).current_dir(format!("{DEPLOY_DIRECTORY}/prometheus"));
        assert!(expect_success(&mut command).contains("SUCCESS"));
    }
}

#[test]
fn every_dashboard_query_and_alert_selector_has_data_under_load() {
    // `/tmp` may lack `O_DIRECT`.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let config = create_cluster_config(
        3,
        "--link-rate=100Gbit/s --default-tenant-quota=64MiB --tenant-quota=limited=64KiB",
    );
    let disk = Some((directory.path().into(), 128 << 20));
    let cluster = LocalCluster::start(ClusterConfig { disk, ..config }).unwrap();
    let targets: Vec<_> = cluster.nodes.iter().map(|node| &node.admin_address).collect();
    // Only a cluster with a secret has tokens in use.
    let secured = Fixture::start(1);
    let _connection = secured.open_connection(0);
    let config = json!({
        "global": {"scrape_interval": "1s"},
        "scrape_configs": [
            {"job_name": "kvfence", "static_configs": [{"targets": targets}]},
            {"job_name": "secured", "static_configs": [{"targets": [secured.cluster.nodes[0].admin_address]}]},
        ],
    });
    write_file(directory.path(), "prometheus.yml", &config.to_string());
    let log_path = directory.path().join("log");
    let mut command = Command::new("setpriv");
    command.args([
        "--pdeathsig",
        "KILL",
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
    ]);
    command
        .arg("--web.listen-address=127.0.0.1:0")
        .current_dir(&directory)
        .stderr(File::create(&log_path).unwrap());
    let _prometheus = Process::spawn(command).unwrap();
    let read_address = || {
        let log = fs::read_to_string(&log_path).unwrap();
        Some(log.split_once("msg=\"Listening on\" address=")?.1.split_once('\n')?.0.to_owned())
    };
    wait_until("Prometheus is ready", || {
        read_address().is_some_and(|address| fetch_page(&address, "/-/ready").is_ok())
    });
    let address = read_address().unwrap();
    wait_until("Prometheus has scraped all nodes", || query_values(&address, "sum(up)") == [4.0]);

    // The load has no removal and no prefill, and a rate needs an increase after the first scrape.
    let client =
        create_client(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(cluster.get_seeds()) });
    let (identity, mut token) = (derive_keys("limited", "v1").identity().clone(), 0);
    wait_until("Prometheus has seen removals", || {
        token += 1;
        let keys = identity.derive_keys(&vec![token; 16 * identity.block_tokens()]).unwrap();
        client.lookup(&keys, crate::support::TIMEOUT);
        store_blocks(&client, &keys);
        client.report_prefill(&identity, 1000, Duration::from_millis(100));
        ["tenant_removed_blocks", "prefix_requested_blocks"]
            .iter()
            .all(|name| !query_values(&address, &format!("rate(kvfence_{name}_total[1m]) > 0")).is_empty())
    });
    let report = run_under_load(cluster.get_seeds(), Duration::from_secs(4), || {});
    wait_until("Prometheus has counted every hit", || {
        query_values(&address, r#"sum(kvfence_get_blocks_total{result="hit"})"#)[0]
            >= report.verified_hits as f64
    });
    let queries = [list_dashboard_queries(), list_alert_selectors()];
    assert!(report.verified_hits > 0 && queries.iter().all(|queries| queries.len() > 10));
    for query in queries.concat() {
        let values = query_values(&address, &query);
        assert!(
            !values.is_empty() && values.iter().all(|value| value.is_finite()),
            "{query} gave {values:?}"
        );
    }
}
