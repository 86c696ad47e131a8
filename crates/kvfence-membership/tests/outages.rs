//! Nodes keep their epochs through outages of etcd under the default outage limit, also behind proxies, and lose them
//! with their leases.

mod support;

use std::time::Duration;

use kvfence_core::membership::store::{Selector, Transaction, Write};
use kvfence_local::{EtcdCluster, EtcdConfig, allocate_address};
use kvfence_net::ClientSecurity;
use support::proxy::{Proxy, run_least_connections_proxy, run_slow_reply_proxy, start_grpc_proxy};
use support::{
    TestCluster, TestCoordinator, TestNode, complete_purge, create_store_client_with_timeout, wait_until,
};
use tokio::net::TcpListener;
use tokio::time::sleep;

const FLAGS: [&str; 2] = ["--member-timeout", "3s"];
/// More than two leases.
const OUTAGE_DURATION: Duration = Duration::from_secs(7);

fn start_single_member() -> EtcdCluster {
    EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap()
}

async fn start_nodes(url: &str) -> TestCluster {
    let cluster = TestCluster::start(url, &FLAGS, 3).await;
    cluster.wait_until_removers_are_stored().await;
    cluster
}

/// Runs `outage`, and asserts that afterwards each node sends heartbeats under its epoch, and never lacked a lease.
async fn assert_epochs_survive(cluster: &TestCluster, outage: impl AsyncFnOnce()) {
    let epochs = cluster.list_epochs();
    outage().await;
    cluster.wait_for_two_heartbeats().await;
    assert_eq!(cluster.list_epochs(), epochs);
    assert!(cluster.nodes.iter().all(TestNode::was_never_fenced));
}

async fn wait_until_fenced(cluster: &TestCluster) {
    wait_until("all leases end", || !cluster.nodes.iter().any(TestNode::is_serving)).await;
}

/// Kills the members with `indexes` for [`OUTAGE_DURATION`].
async fn restart_members(etcd: &mut EtcdCluster, indexes: &[usize]) {
    indexes.iter().for_each(|index| etcd.get_process(*index).unwrap().kill().unwrap());
    sleep(OUTAGE_DURATION).await;
    indexes.iter().for_each(|index| etcd.restart_member(*index).unwrap());
}

async fn pause_members(etcd: &mut EtcdCluster) {
    etcd.pause_all().unwrap();
    sleep(OUTAGE_DURATION).await;
    etcd.resume_all().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pause_loss_of_quorum_and_full_restart_keep_the_epochs() {
    let mut etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let cluster = start_nodes(&etcd.get_membership_url()).await;
    assert_epochs_survive(&cluster, async || pause_members(&mut etcd).await).await;
    assert_epochs_survive(&cluster, async || restart_members(&mut etcd, &[0, 1]).await).await;
    assert_epochs_survive(&cluster, async || restart_members(&mut etcd, &[0, 1, 2]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partition_that_closes_all_connections_keeps_the_epochs() {
    let etcd = start_single_member();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = start_nodes(&proxy.url).await;
    assert_epochs_survive(&cluster, async || proxy.close_connections_for(OUTAGE_DURATION).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_that_stay_silent_after_an_outage_keep_the_epochs() {
    let mut etcd = start_single_member();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = start_nodes(&proxy.url).await;
    assert_epochs_survive(&cluster, async || proxy.silence_connections()).await;
    proxy.silence_connections();
    assert_epochs_survive(&cluster, async || pause_members(&mut etcd).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_member_behind_one_address_keeps_the_epochs_without_promises() {
    let mut etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = TestCluster::start(&proxy.url, &["--outage-limit", "0s"], 3).await;
    let follower_index = (etcd.find_leader().unwrap() + 1) % 3;
    etcd.get_process(follower_index).unwrap().pause().unwrap();
    assert_epochs_survive(&cluster, async || sleep(OUTAGE_DURATION).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_of_the_only_selected_member_behind_a_least_connections_proxy_keeps_the_epochs() {
    let mut etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let [busy_address, idle_address] = [0, 1].map(|index| etcd.get_addresses()[index].parse().unwrap());
    let listener = TcpListener::bind(allocate_address()).await.unwrap();
    let url = format!("etcd://{}", listener.local_addr().unwrap());
    tokio::spawn(run_least_connections_proxy(listener, [(busy_address, 100), (idle_address, 0)]));
    let cluster = start_nodes(&url).await;
    assert_epochs_survive(&cluster, async || restart_members(&mut etcd, &[1, 2]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outage_after_a_join_with_slow_connections_keeps_the_epochs() {
    let etcd = start_single_member();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    // This is 80% of the request timeout.
    proxy.set_setup_delay(Duration::from_millis(400));
    let cluster = start_nodes(&proxy.url).await;
    proxy.set_setup_delay(Duration::ZERO);
    assert_epochs_survive(&cluster, async || proxy.close_connections_for(OUTAGE_DURATION).await).await;
}

/// Returns whether one of three attempts gets a result while new connections take twice the request timeout.
async fn connects_slowly(scheme: &str, address: &str, has_earlier_result: bool) -> bool {
    let (proxy, timeout) = (Proxy::start(vec![address.to_owned()]).await, Duration::from_secs(1));
    let url = proxy.url.replace("etcd", scheme);
    let mut client = create_store_client_with_timeout(&url, &[], ClientSecurity::default(), timeout);
    let transaction = Transaction::default();
    if has_earlier_result {
        client.execute(&transaction).await.unwrap();
        proxy.close_connections_for(timeout / 5).await;
    }
    proxy.set_setup_delay(timeout * 2);
    for _ in 0..3 {
        if client.execute(&transaction).await.is_ok() {
            return true;
        }
    }
    false
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_client_connects_to_a_store_with_slow_replies() {
    let (etcd, coordinator) = (start_single_member(), TestCoordinator::start_new_cluster());
    let addresses = etcd.get_addresses();
    let results = tokio::join!(
        connects_slowly("etcd", &addresses[0], false),
        connects_slowly("embedded", &coordinator.address, false)
    );
    assert_eq!(results, (true, true));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_client_reconnects_to_a_store_with_slow_replies() {
    let (etcd, coordinator) = (start_single_member(), TestCoordinator::start_new_cluster());
    let addresses = etcd.get_addresses();
    let results = tokio::join!(
        connects_slowly("etcd", &addresses[0], true),
        connects_slowly("embedded", &coordinator.address, true)
    );
    assert_eq!(results, (true, true));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outage_after_a_rejoin_beside_silent_connections_keeps_the_epochs() {
    let etcd = start_single_member();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = start_nodes(&proxy.url).await;
    let old_epoch = cluster.nodes[0].get_epoch();
    cluster.nodes[0].set_paused(true);
    wait_until("the node is removed", || cluster.nodes[1].get_ring().members.len() == 2).await;
    proxy.silence_connections();
    cluster.nodes[0].set_paused(false);
    cluster.wait_until_converged().await;
    assert_ne!(cluster.nodes[0].get_epoch(), old_epoch);
    cluster.nodes[0].hooks.state.lock().unwrap().lapse_count = 0;
    cluster.wait_until_removers_are_stored().await;
    assert_epochs_survive(&cluster, async || proxy.close_connections_for(OUTAGE_DURATION).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn isolated_node_ends_its_epoch_with_its_lease_and_so_keeps_no_purged_block() {
    let etcd = start_single_member();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster =
        TestCluster::start(&proxy.url, &["--member-timeout", "3s", "--outage-limit", "0s"], 1).await;
    let old_epoch = cluster.nodes[0].get_epoch();
    proxy.close_connections_for(OUTAGE_DURATION).await;
    assert_ne!(cluster.nodes[0].get_epoch(), old_epoch);
    cluster.wait_until_converged().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_behind_silent_connections_ends_the_epochs() {
    let mut etcd = start_single_member();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = TestCluster::start(&proxy.url, &FLAGS, 2).await;
    let epochs = cluster.list_epochs();
    // The snapshot has every write that the nodes have seen, so its contents do not show the restore.
    cluster.nodes.iter().for_each(|node| node.set_paused(true));
    wait_until_fenced(&cluster).await;
    proxy.silence_connections();
    let snapshot_path = etcd.save_snapshot().unwrap();
    etcd.restore_snapshot(&snapshot_path).unwrap();
    cluster.nodes.iter().for_each(|node| node.set_paused(false));
    cluster.wait_until_converged().await;
    assert!(cluster.list_epochs().iter().all(|epoch| !epochs.contains(epoch)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wipe_behind_silent_connections_starts_a_new_generation() {
    let mut etcd = start_single_member();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = TestCluster::start(&proxy.url, &FLAGS, 2).await;
    let old_epoch = cluster.nodes[0].get_epoch().unwrap();
    proxy.silence_connections();
    etcd.wipe().unwrap();
    cluster.wait_for_new_generation(old_epoch).await;
}

/// etcd's gRPC proxy keeps its clients' connections open through a restore.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_that_loses_a_purge_behind_a_grpc_proxy_ends_the_epochs() {
    let mut etcd = start_single_member();
    let (_proxy, url) = start_grpc_proxy(&etcd);
    let cluster = TestCluster::start(&url, &FLAGS, 2).await;
    let (node, snapshot_path) = (&cluster.nodes[0], etcd.save_snapshot().unwrap());
    let (old_epoch, mut request) = (node.get_epoch().unwrap(), node.create_purge("acme"));
    request.are_old_nodes_stopped = true;
    complete_purge(&node.membership, request).await.unwrap();
    etcd.restore_snapshot(&snapshot_path).unwrap();
    cluster.wait_for_new_generation(old_epoch).await;
}

/// Asserts that a transaction outlasts a queue of three request timeouts, and that a silent connection is replaced.
async fn assert_only_a_lost_reply_fails(url: &str, proxy: &Proxy) {
    let (request_timeout, transaction) = (Duration::from_secs(1), Transaction::default());
    let mut store = create_store_client_with_timeout(url, &[], ClientSecurity::default(), request_timeout);
    store.execute(&transaction).await.unwrap();
    let ((), result) =
        tokio::join!(biased; proxy.fill_queue(3 * request_timeout), store.execute(&transaction));
    result.unwrap();
    proxy.silence_connections();
    let error = store.execute(&transaction).await.unwrap_err();
    assert!(format!("{error:#}").contains("a new connection was opened first"), "{error:#}");
    store.execute(&transaction).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reply_of_the_coordinator_outlasts_a_deep_queue() {
    let coordinator = TestCoordinator::start_new_cluster();
    let proxy = Proxy::start(vec![coordinator.address.clone()]).await;
    assert_only_a_lost_reply_fails(&proxy.url.replace("etcd", "embedded"), &proxy).await;
}

/// With a slow disk, new connections and local reads stay fast.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn first_slow_commit_of_etcd_keeps_its_reply() {
    let (etcd, listener) = (start_single_member(), TcpListener::bind(allocate_address()).await.unwrap());
    let (url, request_timeout) =
        (format!("etcd://{}", listener.local_addr().unwrap()), Duration::from_secs(1));
    tokio::spawn(run_slow_reply_proxy(
        listener,
        etcd.get_addresses().remove(0),
        b"slow-key",
        request_timeout * 2,
    ));
    let mut store = create_store_client_with_timeout(&url, &[], ClientSecurity::default(), request_timeout);
    store.execute(&Transaction::default()).await.unwrap();
    let (writes, reads) =
        (vec![Write::Put("slow-key".into(), Vec::new())], vec![Selector::Key("slow-key".into())]);
    assert!(store.execute(&Transaction { writes, reads, ..Transaction::default() }).await.unwrap().succeeded);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reply_of_etcd_outlasts_a_deep_queue() {
    let etcd = start_single_member();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    assert_only_a_lost_reply_fails(&proxy.url, &proxy).await;
}
