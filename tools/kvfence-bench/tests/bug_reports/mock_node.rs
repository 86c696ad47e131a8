//! A node that answers data requests as a test says.

use std::sync::Arc;
use std::time::Duration;

use kvfence_client::{Client, ClientConfig};
use kvfence_core::checksum::Checksum;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Admission, Commit, CommitId, Reply, Request, Response};
use kvfence_core::ring::{Epoch, Generation, Member, MemberState, Ring, RingVersion};
use kvfence_core::time::Timestamp;
use kvfence_net::{NetError, ServerSecurity, accept, bind_listener};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::fixture::{Blocks, create_client};

pub const EPOCH: Epoch = Epoch { generation: Generation([1; 16]), revision: 1, incarnation: 1 };
pub const GRANT: LeaseGrant =
    LeaseGrant { epoch: EPOCH, remaining: Duration::from_secs(600), checked_at: Timestamp::ZERO };

#[derive(Clone)]
pub struct Answer {
    pub reply: Reply,
    pub payload: Vec<u8>,
    /// Added to the request's id.
    pub id_offset: u64,
    pub delay: Duration,
    /// Replaces the node's epoch in the ring before the delay.
    pub next_epoch: Option<Epoch>,
}

impl From<Reply> for Answer {
    fn from(reply: Reply) -> Self {
        Self { reply, payload: Vec::new(), id_offset: 0, delay: Duration::ZERO, next_epoch: None }
    }
}

impl Answer {
    /// Returns a correct answer with block `index` of `blocks`.
    pub fn for_block(blocks: &Blocks, index: usize, grant: LeaseGrant) -> Self {
        let payload = blocks.bytes.chunks(blocks.prompt.get_block_bytes()).nth(index).unwrap().to_vec();
        let key = blocks.prompt.keys.keys()[index];
        let commit = Commit {
            id: CommitId(1),
            checksum: Checksum::compute(&key, &payload),
            popularity: 0,
            remaining_age: None,
        };
        let reply = Reply::Block { index: index as u32, grant, key, commit };
        Self { payload, ..reply.into() }
    }

    /// Returns the reply to a probe that finds the blocks of `answers`.
    pub fn for_probe(answers: &[Self], grant: LeaseGrant) -> Self {
        let get_commit =
            |answer: &Self| if let Reply::Block { commit, .. } = answer.reply { Some(commit) } else { None };
        Reply::Probed {
            grant,
            wait: Duration::ZERO,
            demand_bytes: 0,
            commits: answers.iter().map(get_commit).collect(),
            disk: Default::default(),
        }
        .into()
    }
}

type Handler = Arc<dyn Fn(&Request) -> Vec<Answer> + Send + Sync>;

pub struct MockNode {
    address: String,
    _runtime: Runtime,
}

fn create_ring(address: &str, epoch: Epoch) -> Arc<Ring> {
    let members = vec![Member {
        name: "mock".into(),
        address: address.into(),
        epoch,
        weight: 1,
        state: MemberState::Active,
    }];
    let version = RingVersion {
        generation: epoch.generation,
        revision: epoch.revision,
        member_revision: epoch.revision,
        nonce: 0,
    };
    Arc::new(Ring { version, members, ..Ring::default() })
}

impl MockNode {
    /// `handler` sees every request but ring requests. A ping that it ignores gets a valid lease, and every
    /// get is admitted.
    pub fn start(handler: impl Fn(&Request) -> Vec<Answer> + Send + Sync + 'static) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = bind_listener("127.0.0.1:0", &ServerSecurity::default()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (ring, handler): (_, Handler) =
            (watch::Sender::new(create_ring(&address, EPOCH)), Arc::new(handler));
        runtime.spawn(async move {
            let listener = TcpListener::from_std(listener).unwrap();
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_connection(stream, ring.clone(), handler.clone()));
            }
        });
        Self { address, _runtime: runtime }
    }

    pub fn create_client(&self) -> Client {
        create_client(ClientConfig::new([&self.address]))
    }
}

async fn serve_connection(
    stream: TcpStream,
    ring: watch::Sender<Arc<Ring>>,
    handler: Handler,
) -> Result<(), NetError> {
    let (mut connection, _) = accept(stream, &ServerSecurity::default()).await?;
    loop {
        let frame = connection.receiver.receive::<Request>().await?;
        let current = ring.borrow().clone();
        let grant = Some(LeaseGrant { epoch: current.members[0].epoch, ..GRANT });
        let answers = match (&frame.message, handler(&frame.message)) {
            (Request::GetRing, _) => vec![Reply::Ring { ring: current.clone(), grant }.into()],
            (Request::Ping { .. }, answers) if answers.is_empty() => vec![Reply::Pong { grant }.into()],
            (Request::Get { batch, .. }, answers) => {
                let admissions = vec![Admission::Queued; batch.keys.len()];
                [vec![Reply::Admitted { wait: Duration::ZERO, admissions }.into()], answers].concat()
            }
            (_, answers) => answers,
        };
        for Answer { reply, payload, id_offset, delay, next_epoch } in answers {
            if let Some(epoch) = next_epoch {
                ring.send_replace(create_ring(&current.members[0].address, epoch));
                let notice = Response { ring_version: ring.borrow().version, reply: Reply::RingChanged };
                connection.sender.queue(0, &notice, 0);
                connection.sender.flush().await?;
            }
            tokio::time::sleep(delay).await;
            let response = Response { ring_version: current.version, reply };
            connection.sender.queue(frame.request_id + id_offset, &response, payload.len());
            connection.sender.send_payload(&[&payload]).await?;
        }
    }
}
