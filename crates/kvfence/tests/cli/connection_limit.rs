//! Excess and idle connections neither hide their cause nor keep others waiting.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Instant;

use kvfence_core::message::{Reply, Request, Response};
use kvfence_core::ring::MemberState;
use kvfence_net::{ClientSecurity, HandshakeRefusal, NetError, connect};

use crate::max_age::NodeConnection;
use crate::support::*;

const IDLE_SOCKET_COUNT: usize = 200;

fn open_idle_sockets(address: &str) -> Vec<TcpStream> {
    (0..IDLE_SOCKET_COUNT).map(|_| TcpStream::connect(address).unwrap()).collect()
}

/// Whether the server has not yet ended `socket` with its timeout.
fn is_open(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.read(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

#[test]
fn excess_connection_is_refused_by_name_and_open_ones_keep_working() {
    let store = start_cluster(0);
    let mut command = create_command("node --name a --listen 127.0.0.1:0 --memory 16MiB --max-connections 4");
    command.args(["--threads", "1", "--membership", &store.membership_url]);
    let (_process, announcement) = spawn_server(command);
    let (address, security) = (announcement["address"].as_str().unwrap(), ClientSecurity::default());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let try_connect = async || tokio::time::timeout(TIMEOUT, connect(address, &security)).await.unwrap();
        let mut connection = try_connect().await.unwrap();
        let _idle_sockets = open_idle_sockets(address);
        let error = try_connect().await.err().unwrap();
        assert!(matches!(error, NetError::Refused(HandshakeRefusal::ConnectionLimit)), "{error}");
        let response: Response = connection.call(&Request::GetRing).await.unwrap();
        assert!(matches!(response.reply, Reply::Ring { .. }));
    });
}

#[test]
fn node_at_its_connection_limit_gets_the_address_checks_that_its_join_needs() {
    let mut cluster = start_cluster_with_flags(1, "--max-connections=1");
    let (runtime, security) = (tokio::runtime::Runtime::new().unwrap(), ClientSecurity::default());
    let mut connection = None;
    wait_until("a client has the only connection", || {
        connection = runtime.block_on(connect(&cluster.nodes[0].address, &security)).ok();
        connection.is_some()
    });
    let mut command = create_command("node --name peer --listen 127.0.0.1:0 --memory 16MiB --threads 1");
    command.args([SHORT_MEMBER_TIMEOUT, "--membership", &cluster.membership_url]);
    let (_peer, announcement) = spawn_server(command);
    let is_active = || {
        let address = announcement["address"].as_str().unwrap();
        let Reply::Ring { ring, .. } = NodeConnection::open(address).call(Request::GetRing) else {
            panic!("the peer has no ring")
        };
        ring.members.iter().any(|member| &*member.name == "cache-0" && member.state == MemberState::Active)
    };
    cluster.pause_node(0).unwrap();
    wait_until("the node is removed", || !is_active());
    cluster.resume_node(0).unwrap();
    wait_until("the node has joined again", is_active);
}

/// Calls `check` with the admin address of a node that has `descriptor_limit`.
fn check_admin_address(descriptor_limit: usize, check: impl FnOnce(&str)) {
    let store = start_cluster(0);
    let mut command = Command::new("/bin/sh");
    command.env_clear().args([
        "-c",
        &format!("ulimit -n {descriptor_limit} && exec \"$@\""),
        "sh",
        EXECUTABLE,
    ]);
    command.args("node --name a --listen 127.0.0.1:0 --admin-listen 127.0.0.1:0 --memory 16MiB".split(' '));
    command.args(["--threads", "1", "--membership", &store.membership_url]);
    let (_process, announcement) = spawn_server(command);
    check(announcement["admin_address"].as_str().unwrap());
}

#[test]
fn health_probe_does_not_wait_for_the_timeout_of_idle_admin_connections() {
    check_admin_address(1024, |address| {
        let idle_sockets = open_idle_sockets(address);
        let mut probe = TcpStream::connect(address).unwrap();
        probe.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").unwrap();
        // Waiting for the timeouts of the idle connections, 32 at a time, would take 30 s.
        probe.set_read_timeout(Some(TIMEOUT / 6)).unwrap();
        assert!(std::io::read_to_string(probe).unwrap().starts_with("HTTP/1.0 200"));
        assert!(!is_open(&idle_sockets[0]) && is_open(&idle_sockets[IDLE_SOCKET_COUNT - 1]));
    });
}

#[test]
fn excess_admin_connection_does_not_close_the_oldest_one() {
    // This permits 128 admin connections.
    check_admin_address(4096, |address| {
        let started_at = Instant::now();
        let mut sockets = Vec::from_iter((0..128).map(|_| TcpStream::connect(address).unwrap()));
        for socket in &mut sockets[64..] {
            socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        }
        for socket in &sockets[64..] {
            assert!(std::io::read_to_string(socket).unwrap().ends_with("# EOF\n"));
        }
        sockets[0].set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(sockets[0].read(&mut [0]).unwrap(), 0);
        let elapsed = started_at.elapsed();
        assert!(
            elapsed.as_secs() >= 5,
            "the oldest admin connection was closed before its timeout: {elapsed:?}"
        );
    });
}
