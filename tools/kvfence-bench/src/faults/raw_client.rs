//! A client without any check, deadline or ring refresh. It shows what a node itself enforces.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use kvfence_core::checksum::Checksum;
use kvfence_core::keys::KeyChain;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::location::Placement;
use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{
    Admission, Batch, Purpose, Reply, Request, ReservationId, ReserveOutcome, ReserveRequest, Response,
};
use kvfence_core::ring::Epoch;
use kvfence_net::{ClientSecurity, Connection};
use kvfence_node::status::NodeStatus;
use tokio::runtime::Handle;

const IO_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout that requests state. It outlasts every pause.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns a request for all blocks of `keys` under `epoch`.
pub fn create_batch(epoch: Epoch, keys: &KeyChain) -> Batch {
    let namespace = keys.identity().namespace().clone();
    Batch { epoch, namespace, keys: keys.keys().to_vec(), context_count: 0, timeout: REQUEST_TIMEOUT }
}

pub fn create_get(batch: Batch) -> Request {
    Request::Get { max_wait: batch.timeout, batch, is_probed: false, redirection: Redirection::Forbidden }
}

pub fn create_lookup(batch: Batch) -> Request {
    Request::Probe { batch, purpose: Purpose::Lookup }
}

/// Returns a reserve for the keys of `batch` as a run of their own.
pub fn create_reserve(batch: Batch) -> Request {
    let placement = Placement::from_run_key(&batch.keys[0]);
    Request::Reserve(ReserveRequest { batch, placement, first_position: None, store_id: 0, may_split: true })
}

fn block_on<T, E: Into<anyhow::Error>>(
    runtime: &Handle,
    future: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    let result = runtime.block_on(async { tokio::time::timeout(IO_TIMEOUT, future).await });
    result.context("the node did not answer")?.map_err(Into::into)
}

/// One blocking connection to a node.
pub struct RawClient {
    runtime: Handle,
    connection: Connection,
}

impl RawClient {
    pub fn connect(runtime: &Handle, address: &str, security: &ClientSecurity) -> Result<Self> {
        let connection = block_on(runtime, kvfence_net::connect(address, security))?;
        Ok(Self { runtime: runtime.clone(), connection })
    }

    /// Sends any message with `payload`, without waiting for an answer.
    pub fn send(&mut self, message: &impl serde::Serialize, payload: &[u8]) -> Result<()> {
        let sender = &mut self.connection.sender;
        let request_id = sender.allocate_request_id();
        sender.queue(request_id, message, payload.len());
        block_on(&self.runtime, sender.send_payload(&[payload]))
    }

    /// Sends `bytes` without framing them.
    pub fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        block_on(&self.runtime, self.connection.sender.send_payload(&[bytes]))
    }

    /// Returns the next answer or rejection, and its payload.
    pub fn receive(&mut self) -> Result<(Reply, Vec<u8>)> {
        self.receive_frame().map(|(_, reply, payload)| (reply, payload))
    }

    fn receive_frame(&mut self) -> Result<(u64, Reply, Vec<u8>)> {
        let receiver = &mut self.connection.receiver;
        block_on(&self.runtime, async {
            loop {
                let frame = receiver.receive::<Response>().await?;
                if frame.request_id != 0 || matches!(frame.message.reply, Reply::Rejected(_)) {
                    let mut payload = Vec::new();
                    receiver.receive_payload(|bytes| payload.extend_from_slice(bytes)).await?;
                    return anyhow::Ok((frame.request_id, frame.message.reply, payload));
                }
            }
        })
    }

    /// Returns the answers to the requests with the next `request_count` ids to finish, in the order of those ids.
    /// A get must name one block of `block_bytes`, and its answer is that block if the node admits it.
    pub fn receive_answers(
        &mut self,
        request_count: usize,
        block_bytes: usize,
    ) -> Result<Vec<(Reply, Vec<u8>)>> {
        let mut answers = BTreeMap::<u64, (Reply, Vec<u8>)>::new();
        let is_complete = |(reply, payload): &(Reply, Vec<u8>)| match reply {
            Reply::Admitted { admissions, .. } => !admissions.contains(&Admission::Queued),
            Reply::Block { .. } => payload.len() >= block_bytes,
            _ => true,
        };
        while answers.len() < request_count || !answers.values().all(is_complete) {
            match self.receive_frame()? {
                (id, Reply::Chunk, piece) => {
                    answers.get_mut(&id).context("a chunk has no block")?.1.extend(piece)
                }
                // The node names a bad frame when it reads it, which can be before it sends an earlier block.
                (0, ..) => {}
                (id, reply, payload) => _ = answers.insert(id, (reply, payload)),
            }
        }
        Ok(answers.into_values().collect())
    }

    pub fn call(&mut self, request: &Request) -> Result<Reply> {
        self.send(request, &[])?;
        Ok(self.receive()?.0)
    }

    /// Returns the node's lease, or `None` if it is fenced.
    pub fn fetch_grant(&mut self) -> Result<Option<LeaseGrant>> {
        match self.call(&Request::Ping { payload_bytes: 0 })? {
            Reply::Pong { grant } => Ok(grant),
            reply => bail!("a ping was answered with {reply:?}"),
        }
    }

    pub fn fetch_epoch(&mut self) -> Result<Epoch> {
        Ok(self.fetch_grant()?.context("the node has no lease")?.epoch)
    }

    pub fn fetch_status(&mut self) -> Result<NodeStatus> {
        match self.call(&Request::GetStatus)? {
            Reply::Status { json } => Ok(serde_json::from_str(&json)?),
            reply => bail!("a status request was answered with {reply:?}"),
        }
    }

    /// Reserves the one block of `keys`, sends `bytes`, and returns the reservation.
    pub fn begin_put(&mut self, epoch: Epoch, keys: &KeyChain, bytes: &[u8]) -> Result<ReservationId> {
        let reply = self.call(&create_reserve(create_batch(epoch, keys)))?;
        let Reply::Reserved { outcomes, .. } = &reply else { bail!("a reserve was answered with {reply:?}") };
        let [ReserveOutcome::Granted(reservation)] = outcomes[..] else { bail!("not granted: {reply:?}") };
        if !bytes.is_empty() {
            self.send(&Request::Data { reservation }, bytes)?;
        }
        Ok(reservation)
    }

    /// Sends the one block of `keys` and returns the commit that would complete the put.
    pub fn prepare_commit(&mut self, epoch: Epoch, keys: &KeyChain, block: &[u8]) -> Result<Request> {
        let reservation = self.begin_put(epoch, keys, block)?;
        Ok(Request::Commit {
            reservation,
            checksum: Checksum::compute(&keys.keys()[0], block),
            age: Duration::ZERO,
        })
    }
}
