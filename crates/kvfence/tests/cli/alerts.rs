//! Each alert of `deploy/prometheus`, against the fault that it is for.

mod disks;
mod evaluation;
mod rings;
mod tokens;

use std::os::unix::process::CommandExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use evaluation::{Metrics, RULES_PATH, expect_alerts, parse_metrics, scrape_metrics};
use kvfence_client::{Client, ClientConfig, Identity, KeyChain};
use kvfence_core::checksum::Checksum;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::membership::store::{Transaction, Write};
use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{Batch, Purpose, Reply, Request, ReserveOutcome, ReserveRequest, Response};
use kvfence_local::{EtcdCluster, EtcdConfig, LocalCluster, Process, allocate_address};
use kvfence_membership::{MembershipOptions, StoreClient};
use kvfence_net::{ClientSecurity, Connection, connect};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::proxy::NodeProxy;
use crate::support::*;

/// A healthy cluster under load, with its metrics before and after that load.
struct Scenario {
    cluster: LocalCluster,
    client: Client,
    keys: KeyChain,
    admin_addresses: Vec<String>,
    healthy_scrapes: [Metrics; 2],
}

fn run_async<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

async fn call(connection: &mut Connection, request: Request) -> Reply {
    connection.call::<Response>(&request).await.unwrap().reply
}

impl Scenario {
    fn start(node_count: usize, flags: &str) -> Self {
        let cluster = start_cluster_with_flags(node_count, flags);
        let (host_cache_bytes, connections_per_node) = (Some(0), Some(1));
        let config = ClientConfig::new(cluster.get_seeds());
        let client = create_client(ClientConfig { host_cache_bytes, connections_per_node, ..config });
        let admin_addresses: Vec<_> = cluster.nodes.iter().map(|node| node.admin_address.clone()).collect();
        let healthy_scrapes = [scrape_metrics(&admin_addresses), Metrics::new()];
        let mut scenario =
            Self { cluster, client, keys: derive_keys("acme", "v1"), admin_addresses, healthy_scrapes };
        assert_eq!(store_blocks(&scenario.client, &scenario.keys), PROMPT_BLOCKS);
        assert_eq!(scenario.look_up_and_restore(&scenario.keys), PROMPT_BLOCKS);
        scenario.healthy_scrapes[1] =
            scenario.wait_for_sum("prefix_requested_blocks", 2.0 * PROMPT_BLOCKS as f64);
        scenario
    }

    fn look_up_and_restore(&self, keys: &KeyChain) -> usize {
        let count = self.client.lookup(keys, TIMEOUT).prefix_blocks;
        let mut buffer = vec![0; count * BLOCK_BYTES];
        self.client.restore(&keys.slice(..count), &mut buffer, TIMEOUT).unwrap().prefix_blocks
    }

    /// Returns the first scrape in which the series that contain `name` add up to at least `minimum`.
    fn wait_for_sum(&self, name: &str, minimum: f64) -> Metrics {
        let mut metrics = Metrics::new();
        wait_until(name, || {
            metrics = scrape_metrics(&self.admin_addresses);
            metrics.iter().filter(|(series, _)| series.contains(name)).map(|(_, value)| value).sum::<f64>()
                >= minimum
        });
        metrics
    }

    /// Starts a further node with `flags`, and returns once its admin address answers.
    fn add_node(&mut self, flags: &str, configure: impl FnOnce(&mut std::process::Command)) -> Process {
        let address = allocate_address().to_string();
        let mut command = create_command(&format!(
            "node --name new --listen 127.0.0.1:0 --admin-listen {address} --memory 2MiB --threads 1 \
             --membership {} {SHORT_MEMBER_TIMEOUT} {flags}",
            self.cluster.membership_url
        ));
        configure(command.stdout(std::process::Stdio::null()));
        let process = Process::spawn(command).unwrap();
        self.admin_addresses.push(address);
        self.wait_for_sum("up{", self.admin_addresses.len() as f64);
        process
    }

    /// Connects to the first node, and returns a batch of `keys` for it.
    async fn connect_directly(&self, keys: Vec<BlockKey>) -> (Connection, Batch) {
        let mut connection =
            connect(&self.cluster.nodes[0].address, &ClientSecurity::default()).await.unwrap();
        let Reply::Ring { grant: Some(grant), .. } = call(&mut connection, Request::GetRing).await else {
            panic!("expected a confirmed ring")
        };
        let namespace = self.keys.identity().namespace().clone();
        (connection, Batch { epoch: grant.epoch, namespace, keys, context_count: 0, timeout: TIMEOUT })
    }

    fn expect_alerts(&self, expected: &[&str]) {
        self.expect_alerts_in(scrape_metrics(&self.admin_addresses), expected);
    }

    fn expect_alerts_in(&self, metrics: Metrics, expected: &[&str]) {
        let [first, second] = self.healthy_scrapes.clone();
        expect_alerts([first, second, metrics], expected);
    }
}

#[test]
fn every_alert_has_a_test_and_a_runbook_entry() {
    let rules = std::fs::read_to_string(RULES_PATH).unwrap();
    let names: Vec<_> = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).collect();
    assert!(names.len() > 10);
    for name in names {
        let tests = concat!(
            include_str!("alerts.rs"),
            include_str!("alerts/disks.rs"),
            include_str!("alerts/rings.rs"),
            include_str!("alerts/tokens.rs")
        );
        assert!(tests.contains(&format!("\"{name}\"")), "{name} has no test");
        assert!(include_str!("../../../../docs/operations.md").contains(&format!("| `{name}`")), "{name}");
    }
}

#[test]
fn killed_node() {
    let mut scenario = Scenario::start(2, "");
    scenario.cluster.kill_node(0).unwrap();
    scenario.expect_alerts(&["KvfenceNodeDown", "KvfenceClusterDegraded"]);
}

#[test]
fn lost_membership_store() {
    let mut scenario = Scenario::start(2, "--outage-limit=0s");
    let _port = kill_coordinator(&mut scenario.cluster);
    scenario.wait_for_sum("phase=\"fenced\"", 2.0);
    scenario.expect_alerts(&["KvfenceStoreUnreachable", "KvfenceNodeFenced", "KvfenceClusterDegraded"]);
}

#[test]
fn etcd_with_keys_of_another_application() {
    let etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let url = etcd.get_membership_url();
    run_async(async {
        let flags = ["--membership", &url, "--etcd-prefix=/other"];
        let (_, security) = tokio::sync::watch::channel(ClientSecurity::default());
        let mut store =
            StoreClient::new(&MembershipOptions::parse_flags(flags).unwrap(), TIMEOUT, security).unwrap();
        let put =
            Transaction { writes: vec![Write::Put("key".into(), Vec::new())], ..Transaction::default() };
        // The first compaction is due at revision 2,048.
        while store.execute(&put).await.unwrap().revision < 2040 {}
    });
    let mut scenario = Scenario::start(1, "");
    let _process = scenario.add_node(&format!("--membership {url}"), |_| ());
    scenario
        .expect_alerts_in(scenario.wait_for_sum("compaction_failures", 1.0), &["KvfenceCompactionFailing"]);
}

#[test]
fn node_that_pauses_beyond_the_member_timeout() {
    let mut scenario = Scenario::start(2, "");
    scenario.cluster.pause_node(0).unwrap();
    let other_address = &scenario.admin_addresses[1..];
    wait_until("the paused node is removed", || {
        scrape_metrics(other_address)
            .iter()
            .any(|(name, &count)| name.contains("ring_members") && count == 1.0)
    });
    scenario.cluster.resume_node(0).unwrap();
    scenario.expect_alerts_in(scenario.wait_for_sum("epochs_total", 3.0), &["KvfenceEpochChurn"]);
}

#[test]
fn two_clusters_in_one_job() {
    let (mut scenario, other_cluster) = (Scenario::start(2, ""), start_cluster(1));
    scenario.admin_addresses.push(other_cluster.nodes[0].admin_address.clone());
    scenario.expect_alerts(&["KvfenceRingDisagreement"]);
}

#[test]
fn wrong_advertised_address() {
    let mut scenario = Scenario::start(3, "");
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _process =
        scenario.add_node(&format!("--advertise {}", silent_listener.local_addr().unwrap()), |_| ());
    let metrics = scenario.wait_for_sum("phase=\"unreachable\"", 1.0);
    scenario.expect_alerts_in(metrics, &["KvfenceNodeUnreachableForPeers"]);
}

#[test]
fn draining_node_whose_connections_are_closed() {
    let mut scenario = Scenario::start(1, "");
    // Some of these chains belong to the new node.
    for model_version in 0..32 {
        store_blocks(&scenario.client, &derive_keys("acme", &model_version.to_string()).slice(..16));
    }
    let proxy = NodeProxy::start();
    let mut process = scenario.add_node(&proxy.flags, |_| ());
    wait_until("the new node is ready", || {
        kvfence_local::fetch_page(&scenario.admin_addresses[1], "/readyz").is_ok()
    });
    proxy.replace_node(Vec::new());
    process.request_termination().unwrap();
    scenario.expect_alerts_in(scenario.wait_for_sum("move_failures", 1.0), &["KvfenceMovesFailing"]);
}

#[test]
fn clients_that_reach_only_the_other_node() {
    let scenario = Scenario::start(2, "");
    run_async(async {
        let (mut connection, batch) = scenario.connect_directly(vec![BlockKey([1; 32]); 100]).await;
        call(&mut connection, Request::Probe { batch, purpose: Purpose::Restore }).await;
    });
    scenario.expect_alerts(&["KvfenceNodeUnreachableForClients"]);
}

#[test]
fn clients_that_stop_using_the_cluster() {
    Scenario::start(2, "").expect_alerts(&["KvfenceClusterUnused"]);
}

#[test]
fn client_that_loses_the_cluster() {
    let mut scenario = Scenario::start(1, "");
    let scrape_client = |client: &Client| {
        let lines = client.get_metrics().into_iter().map(|(series, value)| format!("{series} {value}\n"));
        parse_metrics(&lines.collect::<String>(), "engines", 0)
    };
    let healthy_scrape = scrape_client(&scenario.client);
    scenario.cluster.kill_node(0).unwrap();
    assert_eq!(scenario.client.lookup(&scenario.keys, Duration::from_secs(1)).prefix_blocks, 0);
    expect_alerts(
        [Metrics::new(), healthy_scrape, scrape_client(&scenario.client)],
        &["KvfenceClientFailing"],
    );
}

/// `python/tests/adapters` checks that the adapters export this series.
#[test]
fn adapter_that_turns_itself_off() {
    let text = r#"kvfence_adapter_disabled{adapter="vllm",reason="untested_release"} 1.0"#;
    expect_alerts(
        [Metrics::new(), Metrics::new(), parse_metrics(text, "engines", 0)],
        &["KvfenceAdapterDisabled"],
    );
}

/// `python/tests/adapters` checks that the adapters export this series.
#[test]
fn audit_that_fails() {
    let text =
        r#"kvfence_adapter_audits_total{adapter="vllm",tenant="a",model_version="m",result="failed"} 1"#;
    expect_alerts(
        [Metrics::new(), Metrics::new(), parse_metrics(text, "engines", 0)],
        &["KvfenceAuditFailed"],
    );
}

#[test]
fn lookups_that_miss_before_restores_that_hit() {
    let scenario = Scenario::start(2, "");
    let tokens: Vec<_> = (0..PROMPT_TOKENS).map(|token| token.min(PROMPT_TOKENS / 4)).collect();
    let keys = scenario.keys.identity().derive_keys(&tokens).unwrap();
    assert_eq!(scenario.look_up_and_restore(&keys), PROMPT_BLOCKS / 4);
    let metrics = scenario.wait_for_sum("prefix_requested_blocks", 3.25 * PROMPT_BLOCKS as f64);
    scenario.expect_alerts_in(metrics, &["KvfenceHitRateDropped"]);
}

#[test]
fn tenant_whose_quota_holds_no_block() {
    let scenario = Scenario::start(1, "--tenant-quota=small=1KiB");
    assert_eq!(store_blocks(&scenario.client, &derive_keys("small", "v1")), 0);
    scenario.expect_alerts(&["KvfenceWritesRefused"]);
}

#[test]
fn link_that_is_too_slow_for_the_timeout() {
    let scenario = Scenario::start(1, "--link-rate=1Mbit/s");
    let mut buffer = vec![0; PROMPT_BLOCKS * BLOCK_BYTES];
    scenario.client.restore(&scenario.keys, &mut buffer, Duration::from_secs(1)).unwrap();
    scenario.expect_alerts(&["KvfenceGetsRefused"]);
}

#[test]
fn more_gets_than_a_thread_can_send() {
    const READER_COUNT: usize = 8;
    const QUEUED_GET_COUNT: usize = 32;
    let (scenario, is_done) = (Scenario::start(1, ""), AtomicBool::new(false));
    let read_continuously = async || {
        let (mut connection, batch) = scenario.connect_directly(vec![scenario.keys.keys()[0]; 512]).await;
        let get =
            Request::Get { batch, max_wait: TIMEOUT, is_probed: true, redirection: Redirection::Forbidden };
        (0..QUEUED_GET_COUNT).for_each(|_| connection.sender.queue(1, &get, 0));
        while !is_done.load(Ordering::Relaxed) {
            connection.sender.flush().await.unwrap();
            let reply = connection.receiver.receive::<Response>().await.unwrap().message.reply;
            if matches!(reply, Reply::Block { index: 511, .. }) {
                connection.sender.queue(1, &get, 0);
            }
        }
    };
    let metrics = std::thread::scope(|scope| {
        for _ in 0..READER_COUNT {
            scope.spawn(|| run_async(read_continuously()));
        }
        let metrics = scope.spawn(|| scenario.wait_for_sum("overloaded_threads", 1.0)).join();
        is_done.store(true, Ordering::Relaxed);
        metrics.unwrap()
    });
    scenario.expect_alerts_in(metrics, &["KvfenceNodeOverloaded", "KvfenceNodeBacklogged"]);
}

#[test]
fn bytes_that_change_on_their_way_to_the_node() {
    let (scenario, key) = (Scenario::start(1, ""), BlockKey([1; 32]));
    run_async(async {
        let (mut connection, batch) = scenario.connect_directly(vec![key]).await;
        let placement = Placement::from_run_key(&key);
        let reserve =
            ReserveRequest { batch, placement, first_position: None, store_id: 1, may_split: false };
        let reply = call(&mut connection, Request::Reserve(reserve)).await;
        let Reply::Reserved { outcomes, .. } = reply else { panic!("expected outcomes, not {reply:?}") };
        let [ReserveOutcome::Granted(reservation)] = outcomes[..] else { panic!("expected a reservation") };
        connection.sender.queue(0, &Request::Data { reservation }, BLOCK_BYTES);
        connection.sender.send_payload(&[&[1; BLOCK_BYTES]]).await.unwrap();
        let checksum = Checksum::compute(&key, &[0; BLOCK_BYTES]);
        call(&mut connection, Request::Commit { reservation, checksum, age: Duration::ZERO }).await;
    });
    scenario.expect_alerts(&["KvfenceChecksumMismatch"]);
}

#[test]
fn configuration_file_with_an_invalid_maximum_age() {
    let directory = tempfile::tempdir().unwrap();
    let write_config = |content| write_file(directory.path(), "node.toml", content);
    let scenario = Scenario::start(1, &format!("--config {}", write_config("[tenant_quota]")));
    write_config("default_tenant_max_age = 'short'");
    scenario.expect_alerts_in(scenario.wait_for_sum("unusable_files", 1.0), &["KvfenceFileUnusable"]);
    write_config("default_tenant_max_age = '1h'");
    let metrics = scenario.wait_for_sum("tenant_max_age_seconds", 3600.0);
    assert_eq!(metrics[r#"kvfence_unusable_files{job="kvfence",instance="0",}"#], 0.0);
}

#[test]
fn client_of_another_cluster() {
    let scenario = Scenario::start(1, "");
    let security = ClientSecurity { cluster_name: "other".into(), ..ClientSecurity::default() };
    assert!(run_async(connect(&scenario.cluster.nodes[0].address, &security)).is_err());
    scenario.expect_alerts_in(scenario.wait_for_sum("cluster_mismatch", 1.0), &["KvfenceHandshakesRefused"]);
}

#[test]
#[allow(unsafe_code, reason = "changes a setting of the child process before it starts")]
fn process_without_huge_pages() {
    let mut scenario = Scenario::start(1, "");
    let _process = scenario.add_node("", |command| {
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(rustix::thread::disable_transparent_huge_pages(true)?)) };
    });
    scenario.expect_alerts(&["KvfenceHugePagesDisabled"]);
}

#[test]
fn node_that_cannot_open_a_pipe() {
    let scenario = Scenario::start(1, "");
    let keys = Identity::builder("acme", "v1", "layout").build().unwrap().derive_keys(&[1; 256]).unwrap();
    let mut buffer = vec![7; 2 << 20];
    assert_eq!(scenario.client.store(&keys, &buffer, TIMEOUT).unwrap().prefix_blocks, 1);
    let (pid, maximum) =
        (Pid::from_raw(scenario.cluster.nodes[0].process.pid() as i32), getrlimit(Resource::Nofile).maximum);
    let limit = prlimit(pid, Resource::Nofile, Rlimit { current: Some(3), maximum }).unwrap();
    assert_eq!(scenario.client.restore(&keys, &mut buffer, TIMEOUT).unwrap().prefix_blocks, 1);
    prlimit(pid, Resource::Nofile, limit).unwrap();
    scenario.expect_alerts(&["KvfenceZeroCopyLost"]);
}
