//! Drains and rebalances.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use kvfence_client::{Client, ClientConfig, Identity, KeyChain};
use kvfence_core::credential::{Claims, Rights, Secrets};
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::{Batch, Rejection, Reply, Request, Response};
use kvfence_local::{ClusterConfig, LocalCluster, fetch_metric, fetch_page};
use kvfence_net::{ClientSecurity, HandshakeRefusal, NetError, connect};

use crate::support::{
    BLOCK_BYTES, EXECUTABLE, PROMPT_BLOCKS, SHORT_MEMBER_TIMEOUT, TIMEOUT, create_certificate, create_client,
    create_command, derive_keys, expect_success, fetch_members, start_cluster, start_cluster_with_flags,
    wait_until, write_file,
};

const CHAIN_COUNT: usize = 8;
const BLOCK_COUNT: usize = CHAIN_COUNT * PROMPT_BLOCKS;
const SECRET: &str = "a secret that only this test uses";
/// A connection that is limited carries a status, but no offer of 128 blocks.
const MAX_LIMITED_BYTES: usize = 8 << 10;

fn list_chains() -> impl Iterator<Item = (KeyChain, Vec<u8>)> {
    (0..CHAIN_COUNT).map(|index| {
        let content = (0..PROMPT_BLOCKS * BLOCK_BYTES).map(|offset| (offset % 251 + index) as u8).collect();
        (derive_keys("acme", &format!("v{index}")), content)
    })
}

fn connect_client(cluster: &LocalCluster) -> Client {
    create_client(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(cluster.get_seeds()) })
}

fn store_chains(client: &Client) {
    for (keys, content) in list_chains() {
        assert_eq!(client.store(&keys, &content, TIMEOUT).unwrap().prefix_blocks, PROMPT_BLOCKS);
    }
}

/// Returns the number of prefix hits, and checks their bytes.
fn restore_chains(client: &Client) -> usize {
    let restore = |(keys, content): (KeyChain, Vec<u8>)| {
        let mut buffer = vec![0; content.len()];
        let block_count = client.restore(&keys, &mut buffer, TIMEOUT).unwrap().prefix_blocks;
        assert!(buffer[..block_count * BLOCK_BYTES] == content[..block_count * BLOCK_BYTES]);
        block_count
    };
    list_chains().map(restore).sum()
}

fn sum_metric(cluster: &LocalCluster, series: &str) -> usize {
    cluster.nodes.iter().map(|node| fetch_metric(&node.admin_address, series).unwrap() as usize).sum()
}

/// Copies bytes until either side closes, or until `is_limited` has held for [`MAX_LIMITED_BYTES`] of them.
fn forward_bytes(mut source: &TcpStream, mut target: &TcpStream, is_limited: &AtomicBool) {
    let (mut buffer, mut limited_bytes) = ([0; 4096], 0);
    while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
        limited_bytes += if is_limited.load(Ordering::Relaxed) { byte_count } else { 0 };
        if limited_bytes > MAX_LIMITED_BYTES || target.write_all(&buffer[..byte_count]).is_err() {
            break;
        }
    }
    _ = target.shutdown(Shutdown::Both);
}

/// Returns a cluster whose only node has the chains. No block can leave it while the flag is set, as it is at first.
fn start_node_with_blocked_moves(flags: &str) -> (LocalCluster, Arc<AtomicBool>) {
    let (mut cluster, is_limited) = (start_cluster_with_flags(0, flags), Arc::<AtomicBool>::default());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (mut spec, proxy_address) = (cluster.create_node_spec(0).unwrap(), listener.local_addr().unwrap());
    spec.listen = format!("127.0.0.2:{}", proxy_address.port());
    spec.arguments.push(format!("--advertise={proxy_address}"));
    let (node_address, flag) = (spec.listen.clone(), is_limited.clone());
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&node_address) else { continue };
            let [client, server] = [client, server].map(Arc::new);
            for (source, target, flag) in
                [(client.clone(), server.clone(), Arc::default()), (server, client, flag.clone())]
            {
                source.set_nodelay(true).unwrap();
                std::thread::spawn(move || forward_bytes(&source, &target, &flag));
            }
        }
    });
    cluster.add_nodes(vec![spec]).unwrap();
    cluster.wait_until_ready(0).unwrap();
    store_chains(&connect_client(&cluster));
    is_limited.store(true, Ordering::Relaxed);
    (cluster, is_limited)
}

#[test]
fn rolling_restart_keeps_every_block() {
    let mut cluster = start_cluster(3);
    store_chains(&connect_client(&cluster));
    for index in 0..3 {
        assert!(cluster.terminate_node(index).unwrap().success());
        assert_eq!(restore_chains(&connect_client(&cluster)), BLOCK_COUNT, "after the drain of node {index}");
        cluster.restart_node(index).unwrap();
        cluster.wait_until_ready(index).unwrap();
        assert_eq!(
            restore_chains(&connect_client(&cluster)),
            BLOCK_COUNT,
            "after the return of node {index}"
        );
    }
    wait_until("only the two targets of a block have it", || {
        sum_metric(&cluster, "kvfence_blocks") <= 2 * BLOCK_COUNT
    });
    assert_eq!(sum_metric(&cluster, r#"kvfence_put_blocks_total{result="committed"}"#), 0);
}

#[test]
fn joiner_is_ready_once_it_has_the_share_of_its_weight() {
    let mut cluster = start_cluster(1);
    store_chains(&connect_client(&cluster));
    let mut spec = cluster.create_node_spec(1).unwrap();
    spec.arguments.push("--weight=9".into());
    cluster.add_nodes(vec![spec]).unwrap();
    cluster.wait_until_ready(1).unwrap();
    let received_count = sum_metric(&cluster, r#"kvfence_moved_blocks_total{result="received"}"#);
    assert!(received_count > BLOCK_COUNT * 3 / 4, "{received_count}");
    assert_eq!(sum_metric(&cluster, r#"kvfence_get_blocks_total{result="hit"}"#), 0);
    assert_eq!(restore_chains(&connect_client(&cluster)), BLOCK_COUNT);
}

#[test]
fn drain_moves_blocks_of_many_frames_beside_small_ones() {
    let mut cluster = start_cluster(1);
    let (client, block_bytes) = (connect_client(&cluster), (5 << 20) + 1);
    let identity = Identity::builder("acme", "large", "layout").block_bytes(block_bytes).build().unwrap();
    let keys = identity.derive_keys(&(0..8 * 256).collect::<Vec<_>>()).unwrap();
    let content: Vec<_> = (0..keys.len() * block_bytes).map(|offset| (offset % 251) as u8).collect();
    assert_eq!(client.store(&keys, &content, TIMEOUT).unwrap().prefix_blocks, keys.len());
    store_chains(&client);
    cluster.add_node().unwrap();
    assert!(cluster.terminate_node(0).unwrap().success());
    let (client, mut buffer) = (connect_client(&cluster), vec![0; content.len()]);
    assert_eq!(client.restore(&keys, &mut buffer, TIMEOUT).unwrap().prefix_blocks, keys.len());
    assert!(buffer == content && restore_chains(&client) == BLOCK_COUNT);
}

#[test]
fn joiner_is_not_ready_while_a_member_has_not_handed_over() {
    let (mut cluster, is_limited) = start_node_with_blocked_moves("");
    let index = cluster.add_node().unwrap();
    let address = cluster.nodes[index].admin_address.clone();
    wait_until("a pull has failed", || fetch_metric(&address, "kvfence_move_failures_total").unwrap() > 0.0);
    assert!(
        fetch_page(&address, "/readyz").is_err() && fetch_metric(&address, "kvfence_filling").unwrap() == 1.0
    );
    is_limited.store(false, Ordering::Relaxed);
    cluster.wait_until_ready(index).unwrap();
    assert!(fetch_metric(&address, "kvfence_blocks").unwrap() > 0.0);
}

/// An only member cannot check its address, and is ready. `journal/handover.md` has the proof.
#[test]
fn first_node_that_no_member_reaches_is_not_ready_beside_several_members() {
    let (mut cluster, listener) = (start_cluster(0), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut spec = cluster.create_node_spec(0).unwrap();
    spec.arguments.push(format!("--advertise={}", listener.local_addr().unwrap()));
    cluster.add_nodes(vec![spec]).unwrap();
    cluster.wait_until_ready(0).unwrap();
    cluster.add_nodes((1..4).map(|index| cluster.create_node_spec(index).unwrap()).collect()).unwrap();
    wait_until("the members have reported the node", || {
        fetch_page(&cluster.nodes[0].admin_address, "/readyz").is_err()
    });
    (1..4).for_each(|index| cluster.wait_until_ready(index).unwrap());
}

#[test]
fn blocked_drain_shows_its_progress_and_ends_at_the_second_signal() {
    let (mut cluster, _) = start_node_with_blocked_moves("--drain-timeout=1h");
    cluster.add_node().unwrap();
    let (seeds, address) = (&cluster.get_seeds()[..1], cluster.nodes[0].admin_address.clone());
    let block_count = fetch_metric(&address, "kvfence_blocks").unwrap();
    cluster.nodes[0].process.request_termination().unwrap();
    wait_until("all blocks are queued", || {
        fetch_metric(&address, r#"kvfence_move_pending_blocks{direction="outgoing"}"#).unwrap() == block_count
    });
    let member = &fetch_members(seeds)[0];
    assert_eq!(member["state"], "draining");
    let table = expect_success(&mut create_command(&format!("status --seeds {}", seeds[0])));
    assert!(table.contains(&format!("{block_count} blocks to move")), "{table}");
    assert!(fetch_page(&address, "/readyz").is_err() && fetch_page(&address, "/healthz").is_ok());
    assert_eq!(cluster.terminate_node(0).unwrap().code(), Some(1));
}

#[test]
fn blocked_drain_ends_at_the_drain_timeout() {
    let (mut cluster, _) = start_node_with_blocked_moves("--drain-timeout=4s");
    cluster.add_node().unwrap();
    let started_at = Instant::now();
    assert!(cluster.terminate_node(0).unwrap().success());
    assert!(started_at.elapsed() >= Duration::from_secs(4));
}

#[test]
fn whole_cluster_stops_without_the_drain_timeout() {
    for is_coordinator_killed in [false, true] {
        let mut cluster = start_cluster_with_flags(3, "--drain-timeout=1h");
        store_chains(&connect_client(&cluster));
        if is_coordinator_killed {
            cluster.get_coordinator_process().unwrap().kill().unwrap();
        }
        cluster.nodes.iter_mut().for_each(|node| node.process.request_termination().unwrap());
        assert!(cluster.nodes.iter_mut().all(|node| node.process.wait_for_exit(TIMEOUT).unwrap().success()));
    }
}

#[test]
fn drain_that_begins_during_a_store_outage_moves_the_blocks_after_it() {
    let mut cluster = start_cluster(2);
    store_chains(&connect_client(&cluster));
    cluster.get_coordinator_process().unwrap().pause().unwrap();
    let address = cluster.nodes[0].admin_address.clone();
    wait_until("the node has noticed the outage", || {
        fetch_metric(&address, "kvfence_membership_store_unreachable").unwrap() == 1.0
    });
    cluster.nodes[0].process.request_termination().unwrap();
    // The outage outlasts the member timeout, counted from the signal.
    std::thread::sleep(Duration::from_secs(3));
    cluster.get_coordinator_process().unwrap().resume().unwrap();
    assert!(cluster.nodes[0].process.wait_for_exit(TIMEOUT).unwrap().success());
    assert_eq!(restore_chains(&connect_client(&cluster)), BLOCK_COUNT);
}

#[test]
fn node_at_its_connection_limit_refuses_clients_and_drains() {
    let mut cluster = start_cluster_with_flags(2, "--max-connections=16 --drain-timeout=10s");
    store_chains(&connect_client(&cluster));
    let address = cluster.nodes[0].address.clone();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut connections = Vec::new();
    // The permit of a closed connection can become free late.
    wait_until("idle clients hold all permits", || {
        match runtime.block_on(connect(&address, &ClientSecurity::default())) {
            Ok(connection) => connections.push(connection),
            Err(error) => assert!(matches!(error, NetError::Refused(HandshakeRefusal::ConnectionLimit))),
        }
        connections.len() == 16
    });
    let error = runtime.block_on(connect(&address, &ClientSecurity::default())).err().unwrap();
    assert!(matches!(error, NetError::Refused(HandshakeRefusal::ConnectionLimit)), "{error}");
    assert!(cluster.terminate_node(0).unwrap().success());
    assert_eq!(restore_chains(&connect_client(&cluster)), BLOCK_COUNT);
}

#[test]
fn drain_uses_tls_and_the_cluster_secret() {
    let directory = tempfile::tempdir().unwrap();
    create_certificate(directory.path(), "certificate.pem", "key.pem", "DNS:cache.test");
    let [certificate, key] = ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    let flags = format!(
        "--tls-certificate-file={0} --tls-key-file={1} --tls-authority-file={0} --tls-server-name=cache.test",
        certificate.display(),
        key.display()
    );
    let arguments: Vec<_> = flags.split(' ').map(str::to_owned).collect();
    let mut cluster = LocalCluster::start(ClusterConfig {
        secret_file: Some(write_file(directory.path(), "secret", SECRET).into()),
        node_arguments: [&arguments[..], &[SHORT_MEMBER_TIMEOUT.into()]].concat(),
        coordinator_arguments: arguments,
        threads_per_node: Some(1),
        ..ClusterConfig::new(EXECUTABLE, 2, 64 << 20)
    })
    .unwrap();
    let client = create_client(ClientConfig {
        token: Some(
            SECRET.parse::<Secrets>().unwrap().issue_token(Claims { tenants: None, rights: Rights::Admin }),
        ),
        tls: Some(kvfence_net::ClientTls::load(&certificate, Some("cache.test")).unwrap()),
        host_cache_bytes: Some(0),
        ..ClientConfig::new(cluster.get_seeds())
    });
    store_chains(&client);
    assert!(cluster.terminate_node(0).unwrap().success());
    assert_eq!(restore_chains(&client), BLOCK_COUNT);
}

#[tokio::test]
async fn admin_token_authorizes_no_move() {
    let directory = tempfile::tempdir().unwrap();
    let secret_file = Some(write_file(directory.path(), "secret", SECRET).into());
    let cluster =
        LocalCluster::start(ClusterConfig { secret_file, ..ClusterConfig::new(EXECUTABLE, 1, 16 << 20) })
            .unwrap();
    for rights in [Rights::Admin, Rights::Member] {
        let token = Some(SECRET.parse::<Secrets>().unwrap().issue_token(Claims { tenants: None, rights }));
        let security = ClientSecurity { token, ..ClientSecurity::default() };
        let mut connection = connect(&cluster.nodes[0].address, &security).await.unwrap();
        let Reply::Ring { ring, .. } = connection.call::<Response>(&Request::GetRing).await.unwrap().reply
        else {
            panic!("expected a ring")
        };
        let epoch = ring.members[0].epoch;
        let namespace = derive_keys("acme", "v1").identity().namespace().clone();
        let batch = Batch { epoch, namespace, keys: Vec::new(), context_count: 0, timeout: TIMEOUT };
        for request in [
            MoveRequest::Announce { sender: epoch, receiver: epoch, block_count: 0 },
            MoveRequest::List { sender: epoch, receiver: epoch, receipt: None },
            MoveRequest::Get(batch),
        ] {
            let reply = connection.call::<Response>(&Request::Move(request)).await.unwrap().reply;
            assert_eq!(reply == Reply::Rejected(Rejection::Denied), rights == Rights::Admin, "{reply:?}");
        }
    }
}
