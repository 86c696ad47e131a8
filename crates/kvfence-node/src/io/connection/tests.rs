//! Drives a node over loopback sockets. The tests set its epoch and lease directly.

mod overload;
mod recovery;
mod reports;
mod stopped_reader;
mod transfers;

use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfence_core::checksum::Checksum;
use kvfence_core::credential::{Claims, Rights, Secrets};
use kvfence_core::frame::{HEADER_BYTES, encode_frame, seal_header};
use kvfence_core::identity::Namespace;
use kvfence_core::lease::Lease;
use kvfence_core::limits::{MAX_BLOCK_BYTES, MAX_REQUEST_BLOCKS, MAX_REQUEST_BYTES};
use kvfence_core::message::purge::PurgeRequest;
use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{
    Admission, Batch, CommitOutcome, Purpose, Refusal, Rejection, Reply, Request, ReservationId,
    ReserveOutcome, Response,
};
use kvfence_core::ring::{Epoch, Ring, RingVersion};
use kvfence_membership::NodeHooks;
use kvfence_net::clock::read_clock;
use kvfence_net::{ClientSecurity, Frame, ServerSecurity, WorkerPool};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;
use crate::io::admin::serve_admin;
use crate::io::listener::serve_clients;
use crate::state::store::Policies;
use crate::status::NodeStatus;
use crate::test_support::*;

const SECRET: &str = "the-first-secret-of-the-cluster";
const CONNECTION_LIMIT: usize = 8;
/// A test node then closes its connections, so that a test fails instead of waiting for a reply without end.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const PING: Request = Request::Ping { payload_bytes: 0 };

struct TestNode {
    node: Arc<Node>,
    address: String,
    admin_address: String,
}

fn create_security(secret_text: &str) -> ServerSecurity {
    ServerSecurity { secrets: Some(secret_text.parse().unwrap()), ..ServerSecurity::default() }
}

impl TestNode {
    async fn start(memory_bytes: usize) -> Self {
        let context = create_context(memory_bytes, Policies::default());
        let node = Node::new("cache-0".into(), context, create_security(SECRET), 2, None);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let admin_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let [address, admin_address] =
            [&listener, &admin_listener].map(|bound| bound.local_addr().unwrap().to_string());
        let workers = WorkerPool::new("test", 2).unwrap();
        tokio::spawn(timeout(TEST_TIMEOUT, serve_clients(listener, node.clone(), workers, CONNECTION_LIMIT)));
        tokio::spawn(timeout(TEST_TIMEOUT, serve_admin(admin_listener, node.clone())));
        let started = Self { node, address, admin_address };
        started.node.begin_epoch(EPOCH, Default::default());
        started.node.set_ring(create_ring(EPOCH));
        started.grant_lease(EPOCH, Duration::from_secs(3600));
        started
    }

    fn grant_lease(&self, epoch: Epoch, duration: Duration) {
        self.node.set_lease(Some(Lease { epoch, expires_at: read_clock() + duration }));
    }

    async fn try_connect(&self, claims: Claims) -> Result<TestClient, NetError> {
        TestClient::connect(&self.address, claims).await
    }

    async fn connect(&self) -> TestClient {
        self.try_connect(Claims::UNRESTRICTED).await.unwrap()
    }

    async fn wait_until(&self, condition: impl Fn(&NodeStatus) -> bool) {
        let started_at = Instant::now();
        while !condition(&NodeStatus::collect(&self.node, &Claims::UNRESTRICTED)) {
            assert!(started_at.elapsed() < Duration::from_secs(30), "the condition did not become true");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    async fn fetch_page(&self, path: &str) -> String {
        let mut stream = TcpStream::connect(&self.admin_address).await.unwrap();
        stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).await.unwrap();
        let mut text = String::new();
        stream.read_to_string(&mut text).await.unwrap();
        text
    }
}

fn create_batch(namespace: &Namespace, numbers: &[u64]) -> Batch {
    let keys = numbers.iter().copied().map(create_key).collect();
    Batch {
        epoch: EPOCH,
        namespace: namespace.clone(),
        keys,
        context_count: 0,
        timeout: Duration::from_secs(600),
    }
}

fn create_get(batch: Batch) -> Request {
    Request::Get { batch, max_wait: Duration::MAX, is_probed: false, redirection: Redirection::Forbidden }
}

fn create_lookup(batch: Batch) -> Request {
    Request::Probe { batch, purpose: Purpose::Lookup }
}

fn create_reserve(batch: Batch) -> Request {
    Request::Reserve(create_reserve_request(&batch, None, 1))
}

struct TestClient(Connection);

impl TestClient {
    async fn connect(address: &str, claims: Claims) -> Result<Self, NetError> {
        let token = Some(SECRET.parse::<Secrets>().unwrap().issue_token(claims));
        kvfence_net::connect(address, &ClientSecurity { token, ..ClientSecurity::default() }).await.map(Self)
    }

    async fn send(&mut self, request: &Request, payload: &[u8]) -> u64 {
        let request_id = self.0.sender.allocate_request_id();
        self.0.sender.queue(request_id, request, payload.len());
        self.0.sender.send_payload(&[payload]).await.unwrap();
        request_id
    }

    async fn receive(&mut self) -> Reply {
        self.0.receiver.receive::<Response>().await.unwrap().message.reply
    }

    async fn call(&mut self, request: Request) -> Reply {
        self.0.call::<Response>(&request).await.unwrap().reply
    }

    async fn expect_rejection(&mut self, request: Request, expected: Rejection) {
        assert_eq!(self.call(request).await, Reply::Rejected(expected));
    }

    /// Sends a get, expects all its blocks to be queued, and returns its request id.
    async fn begin_get(&mut self, namespace: &Namespace, numbers: &[u64]) -> u64 {
        let request_id = self.send(&create_get(create_batch(namespace, numbers)), &[]).await;
        assert_eq!(self.receive_admissions().await, vec![Admission::Queued; numbers.len()]);
        request_id
    }

    async fn receive_admissions(&mut self) -> Vec<Admission> {
        match self.receive().await {
            Reply::Admitted { admissions, .. } => admissions,
            reply => panic!("expected admissions, not {reply:?}"),
        }
    }

    async fn expect_block(&mut self, namespace: &Namespace, number: u64) {
        let first_frame = self.0.receiver.receive().await.unwrap();
        assert_eq!(self.finish_block(first_frame, namespace, number).await, []);
    }

    /// Receives and checks the block that `frame` begins. Returns the replies that came between its chunks.
    async fn finish_block(
        &mut self,
        frame: Frame<Response>,
        namespace: &Namespace,
        number: u64,
    ) -> Vec<Reply> {
        let Reply::Block { key, commit, .. } = frame.message.reply else {
            panic!("expected block {number}, not {frame:?}")
        };
        let (mut bytes, mut replies) = (Vec::new(), Vec::new());
        loop {
            self.0.receiver.receive_payload(|piece| bytes.extend_from_slice(piece)).await.unwrap();
            if bytes.len() >= namespace.block_bytes {
                break;
            }
            let next = self.0.receiver.receive::<Response>().await.unwrap();
            if next.payload_bytes == 0 {
                replies.push(next.message.reply);
            } else {
                assert_eq!((next.request_id, next.message.reply), (frame.request_id, Reply::Chunk));
            }
        }
        assert!(bytes == generate_content(number, namespace.block_bytes));
        assert_eq!((key, commit.checksum), (create_key(number), Checksum::compute(&key, &bytes)));
        replies
    }

    async fn reserve(&mut self, namespace: &Namespace, number: u64) -> ReservationId {
        let reply = self.call(create_reserve(create_batch(namespace, &[number]))).await;
        let Reply::Reserved { outcomes, .. } = &reply else { panic!("expected outcomes, not {reply:?}") };
        let [ReserveOutcome::Granted(id)] = outcomes[..] else {
            panic!("expected a reservation, not {reply:?}")
        };
        id
    }

    /// Sends the block's bytes and returns its commit request.
    async fn upload(&mut self, reservation: ReservationId, namespace: &Namespace, number: u64) -> Request {
        let bytes = generate_content(number, namespace.block_bytes);
        for piece in bytes.chunks(256 << 10) {
            self.send(&Request::Data { reservation }, piece).await;
        }
        Request::Commit {
            reservation,
            checksum: Checksum::compute(&create_key(number), &bytes),
            age: Duration::ZERO,
        }
    }

    async fn begin_put(&mut self, namespace: &Namespace, number: u64) -> Request {
        let reservation = self.reserve(namespace, number).await;
        self.upload(reservation, namespace, number).await
    }

    async fn commit(&mut self, request: Request) -> CommitOutcome {
        let Reply::Committed { outcome, .. } = self.call(request).await else {
            panic!("expected a commit outcome")
        };
        outcome
    }

    async fn put(&mut self, namespace: &Namespace, number: u64) {
        let request = self.begin_put(namespace, number).await;
        assert_eq!(self.commit(request).await, CommitOutcome::Committed);
    }

    async fn look_up(&mut self, batch: Batch) -> Vec<bool> {
        let Reply::Probed { commits, .. } = self.call(create_lookup(batch)).await else {
            panic!("expected commits")
        };
        commits.iter().map(Option::is_some).collect()
    }
}

#[tokio::test]
async fn a_client_can_upload_before_it_reads_its_blocks() {
    let (node, namespace) = (TestNode::start(64 * MIB).await, create_namespace("acme", 32 * MIB));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    let reservation = client.reserve(&namespace, 2).await;
    client.begin_get(&namespace, &[1]).await;
    let commit = client.upload(reservation, &namespace, 2).await;
    client.expect_block(&namespace, 1).await;
    assert_eq!(client.commit(commit).await, CommitOutcome::Committed);
}

#[tokio::test]
async fn a_fenced_node_rejects_data_requests_and_resumes_warm() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 100));
    let (mut client, batch) = (node.connect().await, create_batch(&namespace, &[1, 2]));
    client.put(&namespace, 1).await;
    let commit = client.begin_put(&namespace, 2).await;
    node.grant_lease(EPOCH, Duration::ZERO);
    for request in
        [create_get(batch.clone()), create_lookup(batch.clone()), create_reserve(batch.clone()), commit]
    {
        client.expect_rejection(request, Rejection::NoLease).await;
    }
    assert!(matches!(client.call(Request::GetRing).await, Reply::Ring { grant: None, .. }));
    assert!(node.fetch_page("/readyz").await.starts_with("HTTP/1.1 503"));
    assert!(node.fetch_page("/healthz").await.starts_with("HTTP/1.1 200"));
    node.grant_lease(EPOCH, Duration::from_secs(3600));
    assert_eq!(client.look_up(batch).await, [true, false]);
    assert!(node.fetch_page("/readyz").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn the_lease_is_checked_for_each_block_of_a_get() {
    let (node, namespace) = (TestNode::start(32 * MIB).await, create_namespace("acme", 32 * MIB));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    client.begin_get(&namespace, &[1; 8]).await;
    let first_frame = client.0.receiver.receive().await.unwrap();
    node.node.set_lease(None);
    client.finish_block(first_frame, &namespace, 1).await;
    assert_eq!(client.receive().await, Reply::Rejected(Rejection::NoLease));
}

#[tokio::test]
async fn neither_blocks_nor_reservations_cross_epochs() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 100));
    let (mut client, batch) = (node.connect().await, create_batch(&namespace, &[1, 2]));
    client.put(&namespace, 1).await;
    let commit = client.begin_put(&namespace, 2).await;
    let epoch = Epoch { revision: 2, ..EPOCH };
    node.node.begin_epoch(epoch, Default::default());
    node.grant_lease(epoch, Duration::from_secs(3600));
    client.expect_rejection(commit, Rejection::EpochMismatch).await;
    client.expect_rejection(create_get(batch.clone()), Rejection::EpochMismatch).await;
    assert_eq!(client.look_up(Batch { epoch, ..batch }).await, [false, false]);
}

#[tokio::test]
async fn a_credential_reaches_only_its_tenants_and_rights() {
    let node = TestNode::start(2 * MIB).await;
    let (own, other) = (create_namespace("acme", 100), create_namespace("other", 100));
    let mut owner = node.connect().await;
    owner.put(&own, 1).await;
    owner.put(&other, 1).await;
    let create_claims = |rights| Claims { tenants: Some(vec!["acme".into()]), rights };
    let create_purge = |tenant: &str| {
        let request = PurgeRequest {
            tenant: tenant.into(),
            model_version: None,
            call_id: 1,
            are_old_nodes_stopped: false,
            may_purge_all_tenants: false,
            ring_version: RingVersion::default(),
        };
        Request::Purge(request)
    };

    let mut admin = node.try_connect(create_claims(Rights::Admin)).await.unwrap();
    for create_request in [create_get, create_lookup, create_reserve, Request::GetAges] {
        admin.expect_rejection(create_request(create_batch(&other, &[1])), Rejection::Denied).await;
    }
    admin.expect_rejection(create_purge("other"), Rejection::Denied).await;
    let Reply::Status { json } = admin.call(Request::GetStatus).await else { panic!("expected a status") };
    let tenants = serde_json::from_str::<NodeStatus>(&json).unwrap().tenants;
    assert_eq!(tenants.iter().map(|tenant| &tenant.name).collect::<Vec<_>>(), ["acme"]);

    let mut writer = node.try_connect(create_claims(Rights::ReadWrite)).await.unwrap();
    writer.expect_rejection(create_purge("acme"), Rejection::Denied).await;
    let mut reader = node.try_connect(create_claims(Rights::Read)).await.unwrap();
    reader.expect_rejection(create_reserve(create_batch(&own, &[2])), Rejection::Denied).await;
    assert_eq!(reader.look_up(create_batch(&own, &[1, 2])).await, [true, false]);
}

#[tokio::test]
async fn a_reservation_belongs_to_its_connection_and_ends_with_it() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 100));
    let (mut owner, mut other) = (node.connect().await, node.connect().await);
    let reservation = owner.reserve(&namespace, 1).await;
    let commit = other.upload(reservation, &namespace, 1).await;
    assert_eq!(other.commit(commit).await, CommitOutcome::Refused(Refusal::UnknownReservation));
    drop(owner);
    node.wait_until(|status| status.memory.used_bytes == 0 && status.counters.aborted_puts == 1).await;
    other.put(&namespace, 1).await;
}

#[tokio::test]
async fn requests_outside_the_limits_are_rejected_and_the_connection_continues() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 100));
    let mut client = node.connect().await;
    for (batch, field_name) in [
        (create_batch(&namespace, &[0; MAX_REQUEST_BLOCKS + 1]), "the number of blocks"),
        (create_batch(&create_namespace("acme", 0), &[1]), "block_bytes"),
        (create_batch(&create_namespace("acme", usize::MAX), &[1]), "block_bytes"),
        (create_batch(&create_namespace("", 100), &[1]), "tenant"),
    ] {
        for create_request in [create_get, create_lookup, create_reserve, Request::GetAges] {
            let reply = client.call(create_request(batch.clone())).await;
            assert!(
                matches!(&reply, Reply::Rejected(Rejection::Invalid(cause)) if cause.contains(field_name)),
                "{reply:?}"
            );
        }
    }
    for create_request in [create_get, create_lookup, create_reserve, Request::GetAges] {
        let batch = Batch { timeout: Duration::ZERO, ..create_batch(&namespace, &[1]) };
        client.expect_rejection(create_request(batch), Rejection::Expired).await;
    }
    assert_eq!(
        client.look_up(Batch { timeout: Duration::MAX, ..create_batch(&namespace, &[1]) }).await,
        [false]
    );
}

#[tokio::test]
async fn a_bad_frame_gets_a_named_error_and_the_node_loses_nothing() {
    fn encode(request_id: u64, message: &impl serde::Serialize, payload_bytes: usize) -> Vec<u8> {
        let mut frame = Vec::new();
        encode_frame(&mut frame, request_id, message, payload_bytes);
        frame
    }
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 100));
    let mut other_client = node.connect().await;
    other_client.put(&namespace, 1).await;
    let (mut flipped, mut other_version) = (encode(1, &PING, 0), encode(1, &PING, 0));
    flipped[9] ^= 1;
    seal_header(&mut other_version, 99);
    for (frame, expected_cause) in [
        (vec![0; HEADER_BYTES], "magic bytes"),
        (flipped, "header checksum"),
        (other_version, "protocol version 99"),
        (encode(1, &200u32, 0), "malformed"),
        (encode(1, &vec![0u8; MAX_REQUEST_BYTES], 0)[..HEADER_BYTES].to_vec(), "the limit is"),
        (encode(1, &Request::Data { reservation: ReservationId(1) }, MAX_BLOCK_BYTES + 1), "the limit is"),
        (encode(1, &PING, 1), "only Data has a payload"),
        (encode(0, &PING, 0), "id 0"),
    ] {
        let mut client = node.connect().await;
        client.0.sender.send_payload(&[&frame]).await.unwrap();
        let reply = client.receive().await;
        assert!(
            matches!(&reply, Reply::Rejected(Rejection::Invalid(cause)) if cause.contains(expected_cause)),
            "{reply:?}"
        );
        assert!(client.0.receiver.receive::<Response>().await.is_err());
        node.wait_until(|status| status.connection_count == 1).await;
    }
    let errors = node.node.state().metrics().collect_connection_errors();
    assert_eq!([errors["bad_frame"], errors["version_mismatch"], errors["protocol"]], [5, 1, 2]);
    assert_eq!(other_client.look_up(create_batch(&namespace, &[1])).await, [true]);
}

#[tokio::test]
async fn a_paused_reader_neither_pins_its_page_nor_sees_the_next_tenant() {
    let node = TestNode::start(2 * MIB).await;
    let [first, second] = ["first", "second"].map(|tenant| create_namespace(tenant, 2 * MIB));
    let mut writer = node.connect().await;
    writer.put(&first, 1).await;
    let (block, _) =
        node.node.state().get_store().unwrap().get(&first, &create_key(1), read_clock()).unwrap();
    let mut frames = frames::Frames::default();
    let response = Response { ring_version: node.node.state().get_ring().version, reply: Reply::Chunk };
    frames.push(1, &response, Some(crate::state::session::Payload::Block(block, 0..2 * MIB)));

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut reader = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let mut sender = Connection::from_stream(listener.accept().await.unwrap().0).sender;
    // The reader pauses before the last 4 KiB, which stay in the kernel after the connection closes.
    let mut bytes = vec![0; 2 * MIB - 4096];
    let (sent, read) = tokio::join!(frames.send(&mut sender), reader.read_exact(&mut bytes));
    assert!(sent.is_ok() && read.is_ok());
    drop((sender, frames));

    writer.put(&second, 2).await;
    assert_eq!(writer.look_up(create_batch(&first, &[1])).await, [false]);
    reader.read_to_end(&mut bytes).await.unwrap();
    let mut header = Vec::new();
    encode_frame(&mut header, 1, &response, 2 * MIB);
    assert!(bytes == [header, generate_content(1, 2 * MIB)].concat());
}

#[tokio::test]
async fn stalled_clients_release_their_memory_and_connections() {
    let (node, namespace) = (TestNode::start(8 * MIB).await, create_namespace("acme", 2 * MIB));
    let (mut reader, mut idle_writer, mut stalled_writer) =
        (node.connect().await, node.connect().await, node.connect().await);
    let _silent_stream = TcpStream::connect(&node.address).await.unwrap();
    reader.put(&namespace, 1).await;
    reader.send(&create_get(create_batch(&namespace, &[1; 256])), &[]).await;
    let late_commit = idle_writer.begin_put(&namespace, 2).await;
    let reservation = stalled_writer.reserve(&namespace, 3).await;
    stalled_writer.0.sender.queue(1, &Request::Data { reservation }, 100);
    stalled_writer.0.sender.flush().await.unwrap();
    // The stalled writer's reservation expires or ends with its connection, whichever is first.
    node.wait_until(|status| {
        status.connection_count == 1 && status.counters.expired_puts + status.counters.aborted_puts == 2
    })
    .await;

    let errors = node.node.state().metrics().collect_connection_errors();
    assert_eq!([errors["stalled_reader"], errors["stalled_writer"], errors["handshake_timeout"]], [1, 1, 1]);
    assert_eq!(idle_writer.commit(late_commit).await, CommitOutcome::Refused(Refusal::UnknownReservation));
    node.node.apply_purge(Default::default(), &create_purge_scope("acme"));
    node.node.state().get_store().unwrap().run_maintenance(read_clock());
    assert_eq!(node.node.state().store_context().arena.free_bytes(), 8 * MIB);
}

#[tokio::test]
async fn client_with_tls_counts_as_refused_and_a_port_probe_does_not() {
    let node = TestNode::start(2 * MIB).await;
    for (bytes, expected) in [(&[][..], false), (&[0x16; HEADER_BYTES], true)] {
        let mut stream = TcpStream::connect(&node.address).await.unwrap();
        stream.write_all(bytes).await.and(stream.shutdown().await).unwrap();
        _ = stream.read_to_end(&mut Vec::new()).await;
        node.wait_until(|_| node.node.state().metrics().connections.get() == 0).await;
        assert_eq!(node.node.take_refusal(), expected);
    }
}

#[tokio::test]
async fn http_request_does_not_count_as_a_refused_peer() {
    let node = TestNode::start(2 * MIB).await;
    let mut stream = TcpStream::connect(&node.address).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\nHost: cache\r\nUser-Agent: health-check\r\n\r\n").await.unwrap();
    _ = stream.read_to_end(&mut Vec::new()).await;
    node.wait_until(|_| node.node.state().metrics().connections.get() == 0).await;
    assert!(!node.node.take_refusal());
}

#[tokio::test]
#[should_panic(expected = "the HTTPS health check counts as a refused peer")]
async fn https_request_does_not_count_as_a_refused_peer() {
    let client_hello = [
        // The headers of the record and of the message, the version TLS 1.2, and the random value.
        &b"\x16\x03\x01\x00\x4e\x01\x00\x00\x4a\x03\x03"[..],
        &[7; 32],
        // No session, one cipher suite, no compression, and the length of the extensions.
        b"\x00\x00\x02\xc0\x2b\x01\x00\x00\x1f",
        // One group, one signature scheme, and an ALPN protocol that no peer offers.
        b"\x00\x0a\x00\x04\x00\x02\x00\x17",
        b"\x00\x0d\x00\x04\x00\x02\x04\x03",
        b"\x00\x10\x00\x0b\x00\x09\x08http/1.1",
    ];
    let node = TestNode::start(2 * MIB).await;
    let mut stream = TcpStream::connect(&node.address).await.unwrap();
    stream.write_all(&client_hello.concat()).await.unwrap();
    _ = stream.read_to_end(&mut Vec::new()).await;
    node.wait_until(|_| node.node.state().metrics().connections.get() == 0).await;
    assert!(!node.node.take_refusal(), "the HTTPS health check counts as a refused peer");
}

#[tokio::test]
async fn connections_are_bounded_and_notified_of_ring_changes() {
    let node = TestNode::start(2 * MIB).await;
    let mut clients = Vec::new();
    for _ in 0..CONNECTION_LIMIT {
        clients.push(node.connect().await);
    }
    assert!(!node.node.take_refusal());
    assert!(node.try_connect(Claims::UNRESTRICTED).await.is_err());
    assert_eq!(node.node.state().metrics().collect_connection_errors()["connection_limit"], 1);
    assert_eq!([node.node.take_refusal(), node.node.take_refusal()], [true, false]);
    let ring_version =
        RingVersion { generation: EPOCH.generation, revision: 7, member_revision: 7, nonce: 0 };
    node.node.set_ring(Arc::new(Ring { version: ring_version, ..Ring::default() }));
    for client in &mut clients {
        let frame = client.0.receiver.receive::<Response>().await.unwrap();
        assert_eq!(
            (frame.request_id, frame.message),
            (0, Response { ring_version, reply: Reply::RingChanged })
        );
    }
}

#[tokio::test]
async fn a_ring_change_during_the_handshake_is_announced() {
    let node = TestNode::start(2 * MIB).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = proxy.accept().await.unwrap().0.into_split();
        let (mut node_reader, mut node_writer) =
            TcpStream::connect(&node.address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut node_writer).await });
        // The node's challenge has arrived, and the client cannot have answered it.
        node_reader.peek(&mut [0]).await.unwrap();
        let version = RingVersion { generation: EPOCH.generation, revision: 7, member_revision: 7, nonce: 0 };
        node.node.set_ring(Arc::new(Ring { version, ..Ring::default() }));
        tokio::io::copy(&mut node_reader, &mut client_writer).await
    });
    let mut client = TestClient::connect(&proxy_address, Claims::UNRESTRICTED).await.unwrap();
    assert_eq!(client.receive().await, Reply::RingChanged);
}

#[tokio::test]
async fn adding_a_secret_keeps_connections_and_removing_one_closes_them() {
    const NEW_SECRET: &str = "the-second-secret-of-the-cluster";
    let node = TestNode::start(2 * MIB).await;
    let mut client = node.connect().await;
    node.node.set_security(create_security(&format!("{NEW_SECRET}\n{SECRET}")));
    assert!(matches!(client.call(PING).await, Reply::Pong { .. }));
    node.connect().await;
    node.node.set_security(create_security(NEW_SECRET));
    assert!(client.0.call::<Response>(&PING).await.is_err());
    assert!(matches!(node.try_connect(Claims::UNRESTRICTED).await, Err(NetError::Refused(_))));
}

#[tokio::test]
async fn metrics_count_blocks_and_escape_tenant_names() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("a\"} 1\nkvfence_x\\", 100));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    client.look_up(create_batch(&namespace, &[1, 2, 3])).await;
    let page = node.fetch_page("/metrics").await;
    for line in [
        r#"kvfence_tenant_blocks{tenant="a\"} 1\nkvfence_x\\"} 1"#,
        r#"kvfence_put_blocks_total{result="committed"} 1"#,
        r#"kvfence_lookup_blocks_total{result="miss"} 2"#,
        "kvfence_received_bytes_total 100",
    ] {
        assert!(page.lines().any(|actual| actual == line), "{line} is not in {page}");
    }
    assert!(node.fetch_page("/other").await.starts_with("HTTP/1.1 404"));
}
