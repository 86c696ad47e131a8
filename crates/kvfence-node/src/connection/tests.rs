//! Drives a node over loopback sockets. The tests take the place of the membership protocol.

mod recovery;

use std::time::Instant;

use kvfence_core::checksum::Checksum;
use kvfence_core::credential::Secrets;
use kvfence_core::frame::{HEADER_BYTES, encode_frame, seal_header};
use kvfence_core::identity::Namespace;
use kvfence_core::lease::Lease;
use kvfence_core::limits::{MAX_BLOCK_BYTES, MAX_REQUEST_BYTES};
use kvfence_core::message::{CommitOutcome, Refusal, Request, ReservationId, ReserveOutcome, Response};
use kvfence_core::ring::{Epoch, Ring, RingVersion};
use kvfence_membership::NodeHooks;
use kvfence_net::clock::read_clock;
use kvfence_net::{ClientSecurity, ServerSecurity, WorkerPool};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;
use crate::admin::serve_admin;
use crate::listener::serve_clients;
use crate::status::NodeStatus;
use crate::store::Quotas;
use crate::test_support::*;

const SECRET: &str = "the first secret of the cluster";
const CONNECTION_LIMIT: usize = 8;

struct TestNode {
    node: Arc<Node>,
    address: String,
    admin_address: String,
    io_threads: [tokio::runtime::Handle; 2],
}

fn create_security(secret_text: &str) -> ServerSecurity {
    ServerSecurity { secrets: Some(secret_text.parse().unwrap()), ..ServerSecurity::default() }
}

impl TestNode {
    async fn start(memory_bytes: usize) -> Self {
        let context = create_context(memory_bytes, Quotas::default());
        let node = Node::new("cache-0".into(), context, create_security(SECRET), 2);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let admin_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let [address, admin_address] =
            [&listener, &admin_listener].map(|bound| bound.local_addr().unwrap().to_string());
        let workers = WorkerPool::new("test", 2).unwrap();
        let io_threads = [0, 1].map(|index| workers.get_handle(index).clone());
        tokio::spawn(serve_clients(listener, node.clone(), workers, CONNECTION_LIMIT));
        tokio::spawn(serve_admin(admin_listener, node.clone()));
        let started = Self { node, address, admin_address, io_threads };
        started.node.begin_epoch(EPOCH);
        started.grant_lease(EPOCH, Duration::from_secs(3600));
        started
    }

    fn grant_lease(&self, epoch: Epoch, duration: Duration) {
        self.node.set_lease(Some(Lease { epoch, expires_at: read_clock() + duration }));
    }

    async fn try_connect(&self, claims: Claims) -> Result<TestClient, NetError> {
        let token = Some(SECRET.parse::<Secrets>().unwrap().issue_token(claims));
        kvfence_net::connect(&self.address, &ClientSecurity { token, ..ClientSecurity::default() })
            .await
            .map(TestClient)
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
    let blocks = numbers.iter().copied().map(create_reference).collect();
    Batch { epoch: EPOCH, namespace: namespace.clone(), blocks, timeout: Duration::from_secs(600) }
}

struct TestClient(Connection);

impl TestClient {
    async fn send(&mut self, request: &Request, payload: &[u8]) {
        let request_id = self.0.sender.allocate_request_id();
        self.0.sender.queue(request_id, request, payload.len());
        self.0.sender.send_payload(&[payload]).await.unwrap();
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

    async fn expect_block(&mut self, namespace: &Namespace, number: u64) {
        let Reply::Block { key, checksum, .. } = self.receive().await else {
            panic!("expected block {number}")
        };
        let mut bytes = Vec::new();
        self.0.receiver.receive_payload(|piece| bytes.extend_from_slice(piece)).await.unwrap();
        assert!(bytes == generate_content(number, namespace.block_bytes));
        assert_eq!((key, checksum), (create_reference(number).key, Checksum::compute(&key, &bytes)));
    }

    async fn reserve(&mut self, namespace: &Namespace, number: u64) -> ReservationId {
        let reply = self.call(Request::Reserve(create_batch(namespace, &[number]))).await;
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
        Request::Commit { reservation, checksum: Checksum::compute(&create_reference(number).key, &bytes) }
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
        let Reply::Presence { present, .. } = self.call(Request::Lookup(batch)).await else {
            panic!("expected presence")
        };
        present
    }
}

#[tokio::test]
async fn pipelined_requests_are_answered_in_order() {
    let (node, namespace) = (TestNode::start(16 * MIB).await, create_namespace("acme", 2 * MIB + 5));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    client.put(&namespace, 4).await;
    client.send(&Request::Get(create_batch(&namespace, &[1, 2, 3, 4, 5])), &[]).await;
    client.send(&Request::Reserve(create_batch(&namespace, &[1])), &[]).await;
    client.send(&Request::Ping, &[]).await;
    client.expect_block(&namespace, 1).await;
    assert_eq!(client.receive().await, Reply::Missing { block_count: 2 });
    client.expect_block(&namespace, 4).await;
    assert_eq!(client.receive().await, Reply::Missing { block_count: 1 });
    assert!(
        matches!(client.receive().await, Reply::Reserved { outcomes, .. } if outcomes == [ReserveOutcome::AlreadyPresent])
    );
    assert!(matches!(client.receive().await, Reply::Pong { grant: Some(_) }));
}

#[tokio::test]
async fn a_client_can_upload_before_it_reads_its_blocks() {
    let (node, namespace) = (TestNode::start(64 * MIB).await, create_namespace("acme", 32 * MIB));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    let reservation = client.reserve(&namespace, 2).await;
    client.send(&Request::Get(create_batch(&namespace, &[1])), &[]).await;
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
        [Request::Get(batch.clone()), Request::Lookup(batch.clone()), Request::Reserve(batch.clone()), commit]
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
    client.send(&Request::Get(create_batch(&namespace, &[1; 8])), &[]).await;
    assert!(matches!(client.receive().await, Reply::Block { .. }));
    node.node.set_lease(None);
    assert_eq!(client.receive().await, Reply::Rejected(Rejection::NoLease));
}

#[tokio::test]
async fn neither_blocks_nor_reservations_cross_epochs() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 100));
    let (mut client, batch) = (node.connect().await, create_batch(&namespace, &[1, 2]));
    client.put(&namespace, 1).await;
    let commit = client.begin_put(&namespace, 2).await;
    let epoch = Epoch { revision: 2, ..EPOCH };
    node.node.begin_epoch(epoch);
    node.grant_lease(epoch, Duration::from_secs(3600));
    client.expect_rejection(commit, Rejection::EpochMismatch).await;
    client.expect_rejection(Request::Get(batch.clone()), Rejection::EpochMismatch).await;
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
    let create_purge = |tenant: &str| Request::Purge { tenant: tenant.into(), model_version: None };

    let mut admin = node.try_connect(create_claims(Rights::Admin)).await.unwrap();
    for create_request in [Request::Get, Request::Lookup, Request::Reserve] {
        admin.expect_rejection(create_request(create_batch(&other, &[1])), Rejection::Denied).await;
    }
    admin.expect_rejection(create_purge("other"), Rejection::Denied).await;
    let Reply::Status { json } = admin.call(Request::GetStatus).await else { panic!("expected a status") };
    let tenants = serde_json::from_str::<NodeStatus>(&json).unwrap().tenants;
    assert_eq!(tenants.iter().map(|tenant| &tenant.name).collect::<Vec<_>>(), ["acme"]);

    let mut writer = node.try_connect(create_claims(Rights::ReadWrite)).await.unwrap();
    writer.expect_rejection(create_purge("acme"), Rejection::Denied).await;
    let mut reader = node.try_connect(create_claims(Rights::Read)).await.unwrap();
    reader.expect_rejection(Request::Reserve(create_batch(&own, &[2])), Rejection::Denied).await;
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
        for create_request in [Request::Get, Request::Lookup, Request::Reserve] {
            let reply = client.call(create_request(batch.clone())).await;
            assert!(
                matches!(&reply, Reply::Rejected(Rejection::Invalid(cause)) if cause.contains(field_name)),
                "{reply:?}"
            );
        }
    }
    for create_request in [Request::Get, Request::Lookup, Request::Reserve] {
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
    let mut bystander = node.connect().await;
    bystander.put(&namespace, 1).await;
    let (mut flipped, mut other_version) = (encode(1, &Request::Ping, 0), encode(1, &Request::Ping, 0));
    flipped[9] ^= 1;
    seal_header(&mut other_version, 99);
    for (frame, expected_cause) in [
        (vec![0; HEADER_BYTES], "magic bytes"),
        (flipped, "header checksum"),
        (other_version, "protocol version 99"),
        (encode(1, &200u32, 0), "malformed"),
        (encode(1, &vec![0u8; MAX_REQUEST_BYTES], 0)[..HEADER_BYTES].to_vec(), "the limit is"),
        (encode(1, &Request::Data { reservation: ReservationId(1) }, MAX_BLOCK_BYTES + 1), "the limit is"),
        (encode(1, &Request::Ping, 1), "only Data has a payload"),
        (encode(0, &Request::Ping, 0), "id 0"),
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
    let errors = node.node.metrics.collect_connection_errors();
    assert_eq!([errors["bad_frame"], errors["version_mismatch"], errors["protocol"]], [5, 1, 2]);
    assert_eq!(bystander.look_up(create_batch(&namespace, &[1])).await, [true]);
}

#[tokio::test]
async fn a_paused_reader_neither_pins_its_page_nor_sees_the_next_tenant() {
    let node = TestNode::start(2 * MIB).await;
    let [first, second] = ["first", "second"].map(|tenant| create_namespace(tenant, 2 * MIB));
    let mut writer = node.connect().await;
    writer.put(&first, 1).await;
    let block = node.node.get_store().unwrap().get(&first, &create_reference(1).key).unwrap();

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut reader = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let mut sender = Connection::from_stream(listener.accept().await.unwrap().0).sender;
    // The reader pauses before the last 4 KiB, which stay in the kernel after the connection closes.
    let mut bytes = vec![0; 2 * MIB - 4096];
    let (sent, read) =
        tokio::join!(responder::send_block_payload(&mut sender, &block, true), reader.read_exact(&mut bytes));
    assert!(sent.is_ok() && read.is_ok());
    drop((sender, block));

    writer.put(&second, 2).await;
    assert_eq!(writer.look_up(create_batch(&first, &[1])).await, [false]);
    reader.read_to_end(&mut bytes).await.unwrap();
    assert!(bytes == generate_content(1, 2 * MIB));
}

#[tokio::test]
async fn stalled_clients_release_their_memory_and_connections() {
    let (node, namespace) = (TestNode::start(8 * MIB).await, create_namespace("acme", 2 * MIB));
    let (mut reader, mut idle_writer, mut stalled_writer) =
        (node.connect().await, node.connect().await, node.connect().await);
    let _silent_stream = TcpStream::connect(&node.address).await.unwrap();
    reader.put(&namespace, 1).await;
    reader.send(&Request::Get(create_batch(&namespace, &[1; 256])), &[]).await;
    let late_commit = idle_writer.begin_put(&namespace, 2).await;
    let reservation = stalled_writer.reserve(&namespace, 3).await;
    stalled_writer.0.sender.queue(1, &Request::Data { reservation }, 100);
    stalled_writer.0.sender.flush().await.unwrap();
    node.wait_until(|status| status.connection_count == 1 && status.counters.expired_puts == 1).await;

    let errors = node.node.metrics.collect_connection_errors();
    assert_eq!([errors["stalled_reader"], errors["stalled_writer"], errors["handshake_timeout"]], [1, 1, 1]);
    assert_eq!(idle_writer.commit(late_commit).await, CommitOutcome::Refused(Refusal::UnknownReservation));
    node.node.apply_purge("acme", None);
    assert_eq!(node.node.store_context.arena.free_bytes(), 8 * MIB);
}

#[tokio::test]
async fn connections_are_bounded_and_hear_of_ring_changes() {
    let node = TestNode::start(2 * MIB).await;
    let mut clients = Vec::new();
    for _ in 0..CONNECTION_LIMIT {
        clients.push(node.connect().await);
    }
    assert!(node.try_connect(Claims::UNRESTRICTED).await.is_err());
    assert_eq!(node.node.metrics.collect_connection_errors()["connection_limit"], 1);
    let ring_version = RingVersion { generation: EPOCH.generation, revision: 7 };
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
async fn adding_a_secret_keeps_connections_and_removing_one_closes_them() {
    const NEW_SECRET: &str = "the second secret of the cluster";
    let node = TestNode::start(2 * MIB).await;
    let mut client = node.connect().await;
    node.node.set_security(create_security(&format!("{NEW_SECRET}\n{SECRET}")));
    assert!(matches!(client.call(Request::Ping).await, Reply::Pong { .. }));
    node.connect().await;
    node.node.set_security(create_security(NEW_SECRET));
    assert!(client.0.call::<Response>(&Request::Ping).await.is_err());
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

#[tokio::test]
async fn an_overloaded_thread_sheds_writes_serves_reads_and_recovers() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 100));
    let mut client = node.connect().await;
    client.put(&namespace, 1).await;
    let backlogs = node.io_threads.each_ref().map(|thread| {
        thread.spawn(async {
            loop {
                std::thread::sleep(Duration::from_millis(100));
                tokio::task::yield_now().await;
            }
        })
    });
    let requests = async {
        loop {
            client.call(Request::Ping).await;
        }
    };
    tokio::select! {
        () = node.wait_until(|status| status.overloaded_thread_count == 1) => {}
        () = requests => {}
    }
    let expected = [ReserveOutcome::AlreadyPresent, ReserveOutcome::Refused(Refusal::Overloaded)];
    let reply = client.call(Request::Reserve(create_batch(&namespace, &[1, 2]))).await;
    assert!(matches!(&reply, Reply::Reserved { outcomes, .. } if *outcomes == expected), "{reply:?}");
    client.send(&Request::Get(create_batch(&namespace, &[1])), &[]).await;
    assert_eq!(client.receive().await, Reply::Overloaded);
    client.expect_block(&namespace, 1).await;

    backlogs.iter().for_each(|backlog| backlog.abort());
    node.wait_until(|status| status.overloaded_thread_count == 0).await;
    client.put(&namespace, 2).await;
}
