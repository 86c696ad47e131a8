//! A node whose replies a test scripts.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use kvfence_client::{
    Client, ClientConfig, Identity, KeyChain, Member, Outcome, Reason, Ring, Runtime, Status,
};
use kvfence_core::checksum::Checksum;
use kvfence_core::keys::BlockKey;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Admission, Batch, Commit, CommitId, Reply, Request, Response};
use kvfence_core::ring::{Epoch, Generation, MemberState, RingVersion};
use kvfence_core::time::Timestamp;
use kvfence_core::write_admission::LastPurge;
use kvfence_net::{Connection, Frame, NetError, ServerSecurity, WorkerPool, accept, bind_listener};
use socket2::{SockFilter, SockRef, Socket};
use tokio::net::{TcpListener, TcpStream};

pub const BLOCK_BYTES: usize = 4096;
/// Longer than any test, so that a call that needs its deadline shows in its reason.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(20);
pub const EPOCH: Epoch = Epoch { generation: Generation([1; 16]), revision: 1, incarnation: 1 };
pub const GRANT: LeaseGrant =
    LeaseGrant { epoch: EPOCH, remaining: LONG_TIMEOUT, checked_at: Timestamp::ZERO };
pub const LAST_PURGE: LastPurge = LastPurge { age: Duration::from_secs(3600), completion: None };
/// For [`MockNode::offer_nodes`]: a member that takes no blocks.
pub const STANDBY: u32 = 0;

/// The replies to one request. A [`Reply::Block`] gets the payload of [`generate_block`], in two frames,
/// and [`Reply::RingChanged`] closes the connection.
type Script = Box<dyn Fn(&Request) -> Vec<Reply> + Send + Sync>;

struct State {
    script: Script,
    /// The answer to `GetRing`.
    offer: Mutex<(Arc<Ring>, Option<LeaseGrant>)>,
    requests: Mutex<Vec<Request>>,
    /// The pause between the two frames of a block.
    chunk_delay: Mutex<Duration>,
    connection_count: AtomicUsize,
    accepted_count: AtomicUsize,
    sockets: Mutex<Vec<Weak<Socket>>>,
}

pub struct MockNode {
    pub address: String,
    state: Arc<State>,
    _workers: WorkerPool,
}

impl MockNode {
    /// Starts the only member of a ring.
    pub fn start(script: impl Fn(&Request) -> Vec<Reply> + Send + Sync + 'static) -> Self {
        let listener = bind_listener("127.0.0.1:0", &ServerSecurity::default()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let state = Arc::new(State {
            script: Box::new(script),
            offer: Mutex::new((create_ring(&address, EPOCH), Some(GRANT))),
            requests: Mutex::default(),
            chunk_delay: Mutex::default(),
            connection_count: AtomicUsize::new(0),
            accepted_count: AtomicUsize::new(0),
            sockets: Mutex::default(),
        });
        let (workers, server_state) = (WorkerPool::new("mock", 1).unwrap(), state.clone());
        workers.spawn(async move {
            let listener = TcpListener::from_std(listener).unwrap();
            while let Ok((stream, _)) = listener.accept().await {
                let state = server_state.clone();
                tokio::spawn(async move {
                    let socket = SockRef::from(&stream).try_clone().map(Arc::new);
                    state.sockets.lock().unwrap().extend(socket.as_ref().map(Arc::downgrade));
                    state.accepted_count.fetch_add(1, Ordering::SeqCst);
                    state.connection_count.fetch_add(1, Ordering::SeqCst);
                    _ = serve_connection(stream, &state).await;
                    state.connection_count.fetch_sub(1, Ordering::SeqCst);
                });
            }
        });
        Self { address, state, _workers: workers }
    }

    /// Makes the node offer a ring in which it has `epoch`, with or without a lease.
    pub fn offer_ring(&self, epoch: Epoch, has_lease: bool) {
        let grant = has_lease.then_some(LeaseGrant { epoch, ..GRANT });
        *self.state.offer.lock().unwrap() = (create_ring(&self.address, epoch), grant);
    }

    /// Sets the lease time of the ring offer, if that has a lease.
    pub fn set_remaining_lease(&self, remaining: Duration) {
        self.state.offer.lock().unwrap().1.iter_mut().for_each(|grant| grant.remaining = remaining);
    }

    /// Makes the node offer a ring in which only the node at `address` is a member.
    pub fn offer_other_member(&self, address: &str) {
        self.state.offer.lock().unwrap().0 = create_ring(address, EPOCH);
    }

    /// Makes the node offer a ring in which it is each of `member_count` members.
    pub fn offer_members(&self, member_count: usize) {
        let ring = &mut self.state.offer.lock().unwrap().0;
        let create_member =
            |index| Member { name: format!("mock-{index}").into(), ..ring.members[0].clone() };
        Arc::make_mut(ring).members = (0..member_count).map(create_member).collect();
    }

    /// Makes the node offer a ring of `nodes`, each with its weight or [`STANDBY`].
    pub fn offer_nodes(&self, nodes: &[(&MockNode, u32)]) {
        let ring = &mut self.state.offer.lock().unwrap().0;
        let create_member = |(index, (node, weight)): (usize, &(&MockNode, u32))| Member {
            name: format!("mock-{index}").into(),
            address: node.address.as_str().into(),
            epoch: EPOCH,
            weight: (*weight).max(1),
            state: if *weight == STANDBY { MemberState::Standby } else { MemberState::Active },
        };
        Arc::make_mut(ring).members = nodes.iter().enumerate().map(create_member).collect();
    }

    pub fn set_chunk_delay(&self, delay: Duration) {
        *self.state.chunk_delay.lock().unwrap() = delay;
    }

    /// Makes the kernel discard every further segment of the established connections, without an acknowledgement.
    pub fn drop_connections_silently(&self) {
        const BPF_RET: u16 = 6;
        for socket in self.state.sockets.lock().unwrap().iter().filter_map(Weak::upgrade) {
            socket.attach_filter(&[SockFilter::new(BPF_RET, 0, 0, 0)]).unwrap();
        }
    }

    pub fn count_connections(&self) -> usize {
        self.state.connection_count.load(Ordering::SeqCst)
    }

    pub fn count_accepted_connections(&self) -> usize {
        self.state.accepted_count.load(Ordering::SeqCst)
    }

    pub fn count_requests(&self, is_match: impl Fn(&Request) -> bool) -> usize {
        self.state.requests.lock().unwrap().iter().filter(|request| is_match(request)).count()
    }

    /// Returns a client with one connection that never gives up on a silent node.
    pub fn connect(&self) -> Client {
        self.connect_with(10 * LONG_TIMEOUT)
    }

    pub fn connect_with(&self, stall_timeout: Duration) -> Client {
        self.connect_as(ClientConfig { stall_timeout, ..create_config([&self.address]) })
    }

    pub fn connect_as(&self, config: ClientConfig) -> Client {
        let client = Client::with_runtime(config, &Runtime::new(Some(1)).unwrap());
        assert!(client.wait_until_ready(LONG_TIMEOUT));
        client
    }
}

/// Returns the settings of a client without a host cache.
pub fn create_config<'a>(seeds: impl IntoIterator<Item = &'a String>) -> ClientConfig {
    ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(seeds) }
}

fn create_ring(address: &str, epoch: Epoch) -> Arc<Ring> {
    Arc::new(Ring {
        version: RingVersion {
            generation: epoch.generation,
            revision: epoch.revision,
            member_revision: epoch.revision,
            nonce: 0,
        },
        members: vec![Member {
            name: "mock".into(),
            address: address.into(),
            epoch,
            weight: 1,
            state: MemberState::Active,
        }],
        ..Ring::default()
    })
}

async fn serve_connection(stream: TcpStream, state: &State) -> Result<(), NetError> {
    let (Connection { mut receiver, mut sender }, _) = accept(stream, &ServerSecurity::default()).await?;
    loop {
        let Frame { request_id, message: request, .. } = receiver.receive().await?;
        let (ring, grant) = state.offer.lock().unwrap().clone();
        let ring_version = ring.version;
        let replies = match &request {
            Request::GetRing => vec![Reply::Ring { ring, grant }],
            request => (state.script)(request),
        };
        state.requests.lock().unwrap().push(request);
        let mut replies = replies.into_iter().peekable();
        while let Some(reply) = replies.next() {
            // In one write with the first block, because a client may withdraw a get that waits between them.
            if matches!((&reply, replies.peek()), (Reply::Admitted { .. }, Some(Reply::Block { .. }))) {
                sender.queue(request_id, &Response { ring_version, reply }, 0);
                continue;
            }
            let payload = match &reply {
                Reply::Block { key, .. } => generate_block(key),
                Reply::RingChanged => return Ok(()),
                _ => Vec::new(),
            };
            let request_id = if reply == Reply::Overloaded { 0 } else { request_id };
            let (start, rest) = payload.split_at(payload.len() / 3);
            sender.queue(request_id, &Response { ring_version, reply }, start.len());
            sender.send_payload(&[start]).await?;
            if !rest.is_empty() {
                let delay = *state.chunk_delay.lock().unwrap();
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                sender.queue(0, &Response { ring_version, reply: Reply::RingChanged }, 0);
                sender.queue(request_id, &Response { ring_version, reply: Reply::Chunk }, rest.len());
                sender.send_payload(&[rest]).await?;
            }
        }
    }
}

pub fn generate_block(key: &BlockKey) -> Vec<u8> {
    key.0.repeat(BLOCK_BYTES / key.0.len())
}

pub fn create_commit(key: &BlockKey) -> Commit {
    let checksum = Checksum::compute(key, &generate_block(key));
    Commit { id: CommitId(1), checksum, popularity: 256, remaining_age: None }
}

pub fn create_admission(batch: &Batch) -> Reply {
    Reply::Admitted { wait: Duration::ZERO, admissions: vec![Admission::Queued; batch.keys.len()] }
}

/// Returns the replies to a get whose blocks all have `grant` and the result of `create_commit`.
pub fn serve_get(
    batch: &Batch,
    grant: LeaseGrant,
    create_commit: impl Fn(&BlockKey) -> Commit,
) -> Vec<Reply> {
    let create_block =
        |(index, key): (u32, &BlockKey)| Reply::Block { index, grant, key: *key, commit: create_commit(key) };
    [create_admission(batch)].into_iter().chain((0..).zip(&batch.keys).map(create_block)).collect()
}

pub fn serve_probe(
    batch: &Batch,
    wait: Duration,
    find_commit: impl Fn(&BlockKey) -> Option<Commit>,
) -> Vec<Reply> {
    vec![Reply::Probed {
        grant: GRANT,
        wait,
        demand_bytes: 0,
        commits: batch.keys.iter().map(find_commit).collect(),
        disk: Default::default(),
    }]
}

/// The script of a node that has every block.
pub fn serve_hits(request: &Request) -> Vec<Reply> {
    match request {
        Request::Get { batch, .. } => serve_get(batch, GRANT, create_commit),
        Request::Probe { batch, .. } => serve_probe(batch, Duration::ZERO, |key| Some(create_commit(key))),
        Request::Ping { .. } => vec![Reply::Pong { grant: Some(GRANT) }],
        _ => Vec::new(),
    }
}

pub fn create_keys(block_count: u32) -> KeyChain {
    let identity = Identity::builder("acme", "v1", "fp8").block_tokens(1).block_bytes(BLOCK_BYTES);
    identity.build().unwrap().derive_keys(&Vec::from_iter(0..block_count)).unwrap()
}

pub fn restore_blocks(client: &Client, block_count: u32) -> Outcome {
    let mut buffer = vec![0; block_count as usize * BLOCK_BYTES];
    client.restore(&create_keys(block_count), &mut buffer, LONG_TIMEOUT).unwrap()
}

pub fn list_results(outcome: &Outcome) -> Vec<(Status, Reason)> {
    outcome.blocks.iter().map(|block| (block.status, block.reason)).collect()
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < LONG_TIMEOUT, "the condition did not become true");
        std::thread::sleep(Duration::from_millis(2));
    }
}
