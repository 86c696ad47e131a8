//! Nodes keep their epochs unless etcd may have been restored, also behind a slow proxy for all members.

mod support;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use kvfence_core::membership::records::MEMBER_PREFIX;
use kvfence_core::membership::store::{Condition, Transaction};
use kvfence_local::{EtcdCluster, EtcdConfig};
use kvfence_membership::StoreClient;
use kvfence_net::ClientSecurity;
use support::{TestCluster, TestNode, create_store_client, parse_options, wait_until};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::io::InspectReader;

const FLAGS: [&str; 2] = ["--member-timeout", "3s"];

/// A TCP proxy that distributes connections over its targets in turn.
struct Proxy {
    url: String,
    /// A change to `true` suspends the connections that exist at that time.
    is_suspended: watch::Sender<bool>,
    /// For each connection, the time of its start and of its last request.
    activities: Arc<Mutex<Vec<(Instant, Instant)>>>,
    /// Whether new connections are closed at once, as after failed health checks of all targets.
    is_unhealthy: Arc<AtomicBool>,
    /// Whether each connection is closed at its next request.
    is_partitioned: Arc<AtomicBool>,
    /// The time between the accept of a connection and its first forwarded byte.
    setup_delay: Arc<Mutex<Duration>>,
    _tasks: JoinSet<()>,
}

impl Proxy {
    async fn start(targets: Vec<String>) -> Self {
        let listener = TcpListener::bind((EtcdCluster::get_host(), 0)).await.unwrap();
        let url = format!("etcd://{}", listener.local_addr().unwrap());
        let is_suspended = watch::Sender::new(false);
        let (mut tasks, suspension) = (JoinSet::new(), is_suspended.clone());
        let activities = Arc::new(Mutex::new(Vec::new()));
        let is_unhealthy = Arc::new(AtomicBool::new(false));
        let (shared_activities, shared_is_unhealthy) = (activities.clone(), is_unhealthy.clone());
        let is_partitioned = Arc::new(AtomicBool::new(false));
        let shared_is_partitioned = is_partitioned.clone();
        let setup_delay = Arc::new(Mutex::new(Duration::ZERO));
        let shared_setup_delay = setup_delay.clone();
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            for (index, target) in targets.into_iter().cycle().enumerate() {
                let (stream, _) = listener.accept().await.unwrap();
                stream.set_nodelay(true).unwrap();
                let activities = shared_activities.clone();
                activities.lock().unwrap().push((Instant::now(), Instant::now()));
                if shared_is_unhealthy.load(Relaxed) {
                    continue;
                }
                let (socket, is_partitioned) =
                    (socket2::SockRef::from(&stream).try_clone().unwrap(), shared_is_partitioned.clone());
                let stream = InspectReader::new(stream, move |bytes| {
                    if !bytes.is_empty() {
                        activities.lock().unwrap()[index].1 = Instant::now();
                        if is_partitioned.load(Relaxed) {
                            _ = socket.shutdown(std::net::Shutdown::Both);
                        }
                    }
                });
                let forwarding = forward_bytes(stream, target, suspension.subscribe());
                let setup_delay = *shared_setup_delay.lock().unwrap();
                connections.spawn(async move {
                    if !setup_delay.is_zero() {
                        tokio::time::sleep(setup_delay).await;
                    }
                    forwarding.await
                });
            }
        });
        Self { url, is_suspended, activities, is_unhealthy, is_partitioned, setup_delay, _tasks: tasks }
    }
}

async fn forward_bytes(
    mut client: impl AsyncRead + AsyncWrite + Unpin,
    target: String,
    is_suspended: watch::Receiver<bool>,
) -> anyhow::Result<()> {
    let (mut server, mut is_suspended) = (TcpStream::connect(target).await?, is_suspended);
    server.set_nodelay(true)?;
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
    // The answer is later than the 7.5 s that a node waits at least, by less than the outage.
    tokio::time::sleep(Duration::from_secs(6)).await;
    etcd.resume_all().unwrap();
    tokio::time::sleep(Duration::from_secs(9)).await;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_stalls_do_not_extend_the_wait_for_silent_standby_connections() {
    let mut etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let mut store = create_store_client(&proxy.url, &FLAGS, ClientSecurity::default());
    let transaction = Transaction::default();
    // An unproven result takes 250 ms, so each round has results for 5.5 s. The wait is 7.5 s plus 1 s for each stall.
    for round in 0..4 {
        let mut result_count = 0;
        while result_count < 11 {
            result_count += usize::from(store.execute(&transaction).await.is_ok());
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        if round > 0 && !store.is_history_unproven() {
            return;
        }
        etcd.pause_all().unwrap();
        if round == 0 {
            proxy.is_suspended.send_replace(true);
        }
        store.execute(&transaction).await.unwrap_err();
        etcd.resume_all().unwrap();
    }
    panic!("the history is still unproven");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standby_connection_is_not_idle_during_a_loss_of_quorum() {
    check_keepalive_without_quorum(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standby_connection_is_not_idle_while_a_proxy_closes_new_connections() {
    check_keepalive_without_quorum(true).await;
}

async fn check_keepalive_without_quorum(has_health_check: bool) {
    let mut etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()[..1].to_vec()).await;
    let cluster = start_nodes(&proxy).await;
    proxy.is_unhealthy.store(has_health_check, Relaxed);
    (1..3).for_each(|index| etcd.get_process(index).unwrap().kill().unwrap());
    wait_until_fenced(&cluster).await;
    let fenced_at = Instant::now();
    wait_until("a connection from before the outage has carried a request", || {
        let activities = proxy.activities.lock().unwrap();
        activities.iter().any(|(opened_at, read_at)| {
            *opened_at < fenced_at && *read_at > fenced_at + Duration::from_secs(3)
        })
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partition_behind_a_proxy_that_resets_connections_with_requests_keeps_the_epoch() {
    let etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = start_nodes(&proxy).await;
    let epochs = cluster.list_epochs();
    proxy.is_partitioned.store(true, Relaxed);
    wait_until_fenced(&cluster).await;
    // Keepalives are 5 s apart.
    tokio::time::sleep(Duration::from_secs(4)).await;
    proxy.is_partitioned.store(false, Relaxed);
    cluster.wait_until_converged().await;
    assert_eq!(cluster.list_epochs(), epochs);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn periodic_check_finds_an_added_member() {
    let etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let cluster = TestCluster::start(&proxy.url, &FLAGS, 1).await;
    let count_heartbeats = || cluster.nodes[0].membership.get_statistics().heartbeat_count;
    wait_until("the node has searched for all members", || count_heartbeats() > 20).await;
    let peer_url = format!("--peer-urls=http://{}:1", EtcdCluster::get_host());
    wait_until("etcd adds a member", || etcd.run_etcdctl(0, &["member", "add", "added", &peer_url]).is_ok())
        .await;
    let count_connections = || proxy.activities.lock().unwrap().len();
    let initial_count = count_connections();
    wait_until("the node searches for that member", || count_connections() > initial_count + 12).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn address_without_a_member_is_retried_between_periodic_checks() {
    let etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(vec![format!("{}:1", EtcdCluster::get_host())]).await;
    let cluster = TestCluster::start(&format!("{},{}", proxy.url, etcd.get_addresses()[0]), &FLAGS, 1).await;
    cluster.wait_until_removers_are_stored().await;
    let initial_count = proxy.activities.lock().unwrap().len();
    // Retries are 0.5 s apart, and periodic checks 10 s.
    wait_until("the address gets 5 connections within 9 s", || {
        let activities = proxy.activities.lock().unwrap();
        activities[initial_count..]
            .windows(5)
            .any(|window| window[4].0 - window[0].0 < Duration::from_secs(9))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_connection_to_a_removed_member_does_not_delay_the_search_for_its_replacement() {
    let etcd = EtcdCluster::start(EtcdConfig::default()).unwrap();
    let addresses = etcd.get_addresses();
    let proxy = Proxy::start(addresses[2..].to_vec()).await;
    let cluster = TestCluster::start(&format!("{},{}", proxy.url, addresses[..2].join(",")), &FLAGS, 1).await;
    cluster.wait_until_removers_are_stored().await;
    let members = etcd.run_etcdctl(0, &["member", "list"]).unwrap();
    let line = members.lines().find(|line| line.contains(&format!("{},", addresses[2]))).unwrap();
    proxy.is_suspended.send_replace(true);
    let member_id = line.split(',').next().unwrap();
    wait_until("etcd removes the member", || {
        _ = etcd.run_etcdctl(0, &["member", "remove", member_id]);
        etcd.run_etcdctl(0, &["member", "list"]).is_ok_and(|members| !members.contains(member_id))
    })
    .await;
    let initial_count = proxy.activities.lock().unwrap().len();
    // Retries are 0.5 s apart, and periodic checks 10 s.
    wait_until("the address is tried 12 times within 19 s", || {
        let activities = proxy.activities.lock().unwrap();
        let mut times = Vec::from_iter(activities[initial_count..].iter().map(|(opened_at, _)| *opened_at));
        // A failed transaction opens several connections at once.
        times.dedup_by(|later, earlier| *later - *earlier < Duration::from_millis(250));
        times.windows(12).any(|window| window[11] - window[0] < Duration::from_secs(19))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn silent_connections_do_not_fence_a_node_with_a_longer_member_timeout() {
    let etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let mut cluster = TestCluster::start(&etcd.get_membership_url(), &FLAGS, 1).await;
    cluster.options = parse_options(&proxy.url, &["--member-timeout", "18s"]);
    cluster.add_node("long-timeout");
    cluster.wait_until_converged().await;
    cluster.wait_until_removers_are_stored().await;
    let node = &cluster.nodes[1];
    let get_statistics = || node.membership.get_statistics();
    let error_count = get_statistics().store_error_count;
    proxy.is_suspended.send_replace(true);
    wait_until("a transaction times out", || get_statistics().store_error_count > error_count).await;
    let heartbeat_count = get_statistics().heartbeat_count;
    wait_until("a heartbeat succeeds or the lease ends", || {
        get_statistics().heartbeat_count > heartbeat_count || !node.is_serving()
    })
    .await;
    assert!(node.was_never_fenced(), "the lease ended although new connections work");
}

/// A node joins with its second transaction at the earliest.
#[tokio::test]
async fn pause_directly_after_the_second_transaction_keeps_the_history_id() {
    let mut etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    // The request timeout is 5 s, of which the client waits half for its standby connections.
    let flags = ["--member-timeout", "30s"];
    let mut store = create_store_client(&etcd.get_membership_url(), &flags, ClientSecurity::default());
    let transaction = Transaction::default();
    for _ in 0..2 {
        store.execute(&transaction).await.unwrap();
    }
    let expected_id = store.get_history_id();
    etcd.pause_all().unwrap();
    while store.execute(&transaction).await.is_ok() {}
    etcd.resume_all().unwrap();
    while store.execute(&transaction).await.is_err() || store.is_history_unproven() {}
    assert_eq!(store.get_history_id(), expected_id, "no standby connection is older than the pause");
}

/// Returns a transaction with the condition of a join: the node's member key is absent.
fn build_join_transaction() -> Transaction {
    let condition = Condition { key: format!("{MEMBER_PREFIX}cache-0"), expected: None };
    Transaction { conditions: vec![condition], ..Transaction::default() }
}

/// Retries an empty transaction until it has a result whose history is decided.
async fn wait_for_decided_result(store: &mut StoreClient) {
    let retries = async {
        while store.execute(&Transaction::default()).await.is_err() || store.is_history_unproven() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), retries).await.expect("no decided result within 120 s");
}

/// Returns a client directly after its first result from a restarted etcd, which has closed the standby connections.
async fn create_client_after_restart(etcd: &mut EtcdCluster, proxy: &Proxy) -> StoreClient {
    // The request timeout is 50 s, so a wait for standby connections has a timeout of 25 s.
    let mut store = create_store_client(&proxy.url, &["--member-timeout", "300s"], ClientSecurity::default());
    for _ in 0..2 {
        wait_for_decided_result(&mut store).await;
    }
    let initial_id = store.get_history_id();
    etcd.get_process(0).unwrap().kill().unwrap();
    etcd.restart_member(0).unwrap();
    wait_for_decided_result(&mut store).await;
    assert_ne!(store.get_history_id(), initial_id, "the restart did not change the history id");
    store
}

/// Fails one transaction by closing its connection, and waits for the next decided result.
async fn inject_connection_failure(store: &mut StoreClient, proxy: &Proxy) {
    proxy.is_partitioned.store(true, Relaxed);
    store.execute(&Transaction::default()).await.unwrap_err();
    proxy.is_partitioned.store(false, Relaxed);
    wait_for_decided_result(store).await;
}

#[tokio::test]
async fn outage_directly_after_a_rejoin_keeps_the_history_id() {
    let mut etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let mut store = create_client_after_restart(&mut etcd, &proxy).await;
    store.execute(&build_join_transaction()).await.unwrap();
    let expected_id = store.get_history_id();
    inject_connection_failure(&mut store, &proxy).await;
    assert_eq!(store.get_history_id(), expected_id, "no standby connection is older than the outage");
}

/// A known issue: a join does not wait for new standby connections while the old ones are open but silent.
///
/// A new connection becomes a standby connection only at the second decided result, and the join is the first.
#[tokio::test]
#[should_panic(expected = "known issue: the node rejoined with only silent standby connections")]
async fn outage_directly_after_a_rejoin_with_silent_standby_connections_keeps_the_history_id() {
    let etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    // The request timeout is 5 s.
    let mut store = create_store_client(&proxy.url, &["--member-timeout", "30s"], ClientSecurity::default());
    for _ in 0..2 {
        wait_for_decided_result(&mut store).await;
    }
    proxy.is_partitioned.store(true, Relaxed);
    store.execute(&Transaction::default()).await.unwrap_err();
    proxy.is_partitioned.store(false, Relaxed);
    proxy.is_suspended.send_replace(true);
    store.execute(&Transaction::default()).await.unwrap();
    store.commit_history_id();
    store.execute(&build_join_transaction()).await.unwrap();
    let expected_id = store.get_history_id();
    proxy.is_partitioned.store(true, Relaxed);
    store.execute(&Transaction::default()).await.unwrap_err();
    proxy.is_partitioned.store(false, Relaxed);
    store.execute(&Transaction::default()).await.unwrap();
    assert_eq!(
        store.get_history_id(),
        expected_id,
        "known issue: the node rejoined with only silent standby connections"
    );
}

#[tokio::test]
async fn heartbeat_after_a_restart_does_not_wait_for_standby_connections() {
    let mut etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    let mut store = create_client_after_restart(&mut etcd, &proxy).await;
    proxy.is_unhealthy.store(true, Relaxed);
    let mut heartbeat = build_join_transaction();
    heartbeat.conditions[0].expected = Some(b"record".to_vec());
    let result = tokio::time::timeout(Duration::from_secs(24), store.execute(&heartbeat)).await;
    result.expect("the heartbeat waits for standby connections").unwrap();
}

/// A known issue: a node joins without standby connections if their setup exceeds half of the request timeout.
///
/// The runtime has one thread, so the client's timeout always starts and expires before the proxy's `setup_delay` does.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn outage_directly_after_a_join_with_slow_standby_connections_keeps_the_history_id() {
    let etcd = EtcdCluster::start(EtcdConfig { member_count: 1, tls: None }).unwrap();
    let proxy = Proxy::start(etcd.get_addresses()).await;
    // The request timeout is 5 s.
    let mut store = create_store_client(&proxy.url, &["--member-timeout", "30s"], ClientSecurity::default());
    wait_for_decided_result(&mut store).await;
    *proxy.setup_delay.lock().unwrap() = Duration::from_secs(4);
    store.execute(&build_join_transaction()).await.unwrap();
    *proxy.setup_delay.lock().unwrap() = Duration::ZERO;
    let expected_id = store.get_history_id();
    inject_connection_failure(&mut store, &proxy).await;
    assert_eq!(
        store.get_history_id(),
        expected_id,
        "known issue: the node joined without standby connections"
    );
}
