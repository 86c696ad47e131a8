//! Nodes keep their epochs unless etcd may have been restored, also behind a slow proxy for all members.

mod support;

use std::time::Duration;

use kvfence_local::{EtcdCluster, EtcdConfig};
use support::{TestCluster, TestNode, wait_until};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const FLAGS: [&str; 2] = ["--member-timeout", "3s"];

/// A TCP proxy that distributes connections over its targets in turn.
struct Proxy {
    url: String,
    /// A change to `true` suspends the connections that exist at that time.
    is_suspended: watch::Sender<bool>,
    _tasks: JoinSet<()>,
}

impl Proxy {
    async fn start(targets: Vec<String>) -> Self {
        let listener = TcpListener::bind((EtcdCluster::get_host(), 0)).await.unwrap();
        let url = format!("etcd://{}", listener.local_addr().unwrap());
        let is_suspended = watch::Sender::new(false);
        let (mut tasks, suspension) = (JoinSet::new(), is_suspended.clone());
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            for target in targets.into_iter().cycle() {
                let (stream, _) = listener.accept().await.unwrap();
                connections.spawn(forward_bytes(stream, target, suspension.subscribe()));
            }
        });
        Self { url, is_suspended, _tasks: tasks }
    }
}

async fn forward_bytes(
    mut client: TcpStream,
    target: String,
    is_suspended: watch::Receiver<bool>,
) -> anyhow::Result<()> {
    let (mut server, mut is_suspended) = (TcpStream::connect(target).await?, is_suspended);
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let mut copy = std::pin::pin!(tokio::io::copy_bidirectional(&mut client, &mut server));
    loop {
        tokio::select! {
            biased;
            _ = is_suspended.changed() => {}
            _ = &mut copy => return Ok(()),
        }
        is_suspended.wait_for(|is_suspended| !is_suspended).await?;
    }
}

/// Starts two nodes, and gives them the heartbeats that they need to find every member.
async fn start_nodes(proxy: &Proxy) -> TestCluster {
    let cluster = TestCluster::start(&proxy.url, &FLAGS, 2).await;
    cluster.wait_until_removers_are_stored().await;
    cluster
}

async fn wait_until_fenced(cluster: &TestCluster) {
    wait_until("all leases end", || !cluster.nodes.iter().any(TestNode::is_serving)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_answer_on_a_standby_connection_keeps_the_epoch() {
    let mut etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = start_nodes(&proxy).await;
    let epochs = cluster.list_epochs();
    etcd.pause_all().unwrap();
    proxy.is_suspended.send_replace(true);
    wait_until_fenced(&cluster).await;
    etcd.resume_all().unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!cluster.nodes.iter().any(TestNode::is_serving), "a node serves without a proof");
    proxy.is_suspended.send_replace(false);
    cluster.wait_until_converged().await;
    assert_eq!(cluster.list_epochs(), epochs);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_behind_silent_standby_connections_ends_the_epoch() {
    let mut etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = start_nodes(&proxy).await;
    let epochs = cluster.list_epochs();
    // The snapshot has every write that the nodes have seen, so its contents do not show the restore.
    cluster.nodes.iter().for_each(|node| node.set_paused(true));
    wait_until_fenced(&cluster).await;
    proxy.is_suspended.send_replace(true);
    let snapshot_path = etcd.save_snapshot().unwrap();
    etcd.restore_snapshot(&snapshot_path).unwrap();
    cluster.nodes.iter().for_each(|node| node.set_paused(false));
    cluster.wait_until_converged().await;
    assert!(cluster.list_epochs().iter().all(|epoch| !epochs.contains(epoch)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_surviving_member_behind_one_address_keeps_the_epoch() {
    let mut etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = TestCluster::start(&proxy.url, &FLAGS, 1).await;
    let epochs = cluster.list_epochs();
    for restarted_indexes in [[0, 1], [1, 2]] {
        let count_heartbeats = || cluster.nodes[0].membership.get_statistics().heartbeat_count;
        let initial_count = count_heartbeats();
        wait_until("the node has searched for all members", || count_heartbeats() > initial_count + 16).await;
        restarted_indexes.iter().for_each(|index| etcd.get_process(*index).unwrap().kill().unwrap());
        wait_until_fenced(&cluster).await;
        restarted_indexes.iter().for_each(|index| etcd.restart_member(*index).unwrap());
        cluster.wait_until_converged().await;
        assert_eq!(cluster.list_epochs(), epochs);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wipe_behind_silent_standby_connections_starts_a_new_generation() {
    let mut etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = start_nodes(&proxy).await;
    let old_epoch = cluster.nodes[0].get_epoch().unwrap();
    etcd.pause_all().unwrap();
    proxy.is_suspended.send_replace(true);
    wait_until_fenced(&cluster).await;
    etcd.wipe().unwrap();
    cluster.wait_for_new_generation(old_epoch).await;
}
