//! Parses the responses to a node that takes over blocks, to record its moves independently of both nodes and to
//! stop them midway.

use std::collections::HashMap;

use anyhow::Result;
use kvfence_core::frame::HEADER_BYTES;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::{CommitId, Reply, Request, Response};
use kvfence_core::ring::Epoch;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;

use super::flow::{Output, READ_BYTES, Reader};
use super::tap::find_frame;
use super::{Event, Shared};
use crate::faults::content::parse_header;
use crate::faults::history::{HistoryWriter, Micros, Move, Record, read_time, to_micros};

#[derive(Clone, Copy)]
struct Requests {
    receiver: Epoch,
    block_bytes: usize,
    /// When the proxy saw the last get or probe, which is after the receiver sent it.
    get_time: Micros,
}

/// What a connection has asked for. It is empty unless the connection takes over blocks.
#[derive(Default)]
pub(super) struct Pull(Mutex<Option<Requests>>);

impl Pull {
    fn get_requests(&self) -> Option<Requests> {
        *self.0.lock()
    }

    pub fn follow_request(&self, request: &Request) {
        match (request, &mut *self.0.lock()) {
            (&Request::Move(MoveRequest::List { receiver, .. }), requests) => {
                *requests = Some(Requests { receiver, block_bytes: usize::MAX, get_time: 0 });
            }
            (Request::Move(MoveRequest::Get(batch)), Some(requests)) => {
                (requests.block_bytes, requests.get_time) = (batch.namespace.block_bytes, read_time());
            }
            (Request::Probe { .. }, Some(requests)) => requests.get_time = read_time(),
            _ => {}
        }
    }

    /// The first request for an offer follows the handshake, so the responses are then at the start of a frame.
    pub async fn forward_responses(
        &self,
        mut reader: Reader,
        mut output: Output<'_>,
        shared: &Shared,
        history: &HistoryWriter,
    ) -> Result<()> {
        let mut bytes = Vec::with_capacity(READ_BYTES);
        let mut open_block = None::<(LeaseGrant, CommitId, Vec<u8>)>;
        let mut reads = HashMap::<(Epoch, CommitId), Move>::new();
        while let Ok(1..) = reader.read_buf(&mut bytes).await {
            if self.get_requests().is_none() {
                output.write(&mut bytes).await?;
                bytes.clear();
            }
            while let Some((header, requests)) = find_frame(&bytes)?.zip(self.get_requests()) {
                let payload_start = HEADER_BYTES + header.message_bytes;
                let mut frame: Vec<_> = bytes.drain(..payload_start + header.payload_bytes).collect();
                let response: Response = header.decode_message(&frame[HEADER_BYTES..payload_start])?;
                if let Reply::Block { grant, commit, .. } = response.reply {
                    open_block = Some((grant, commit.id, Vec::new()));
                }
                open_block.iter_mut().for_each(|(.., block)| block.extend(&frame[payload_start..]));
                let last_index = frame.len() - 1;
                let (head, last_byte) = frame.split_at_mut(last_index);
                output.write(head).await?;
                if let Some((grant, commit_id, block)) =
                    open_block.take_if(|(.., block)| block.len() >= requests.block_bytes)
                    && let Some((attempt, position)) = parse_header(&block)
                {
                    if shared.faults.borrow().traps_moves {
                        shared.count_event(Event::TrappedMove);
                        shared.faults.subscribe().wait_for(|faults| !faults.traps_moves).await?;
                    }
                    output.wait_for_flow().await?;
                    let [source_epoch, target_epoch] =
                        [grant.epoch, requests.receiver].map(|epoch| history.intern_text(&epoch.to_string()));
                    let (lease_end, time) = (requests.get_time + to_micros(grant.remaining), read_time());
                    let read = Move { attempt, position, source_epoch, target_epoch, lease_end, time };
                    history.append(&Record::Move(read));
                    reads.insert((grant.epoch, commit_id), read);
                }
                // A probe that finds a commit which this connection has read proves as much as a second read.
                if let Reply::Probed { grant, commits, .. } = response.reply {
                    output.wait_for_flow().await?;
                    let (lease_end, time) = (requests.get_time + to_micros(grant.remaining), read_time());
                    for read in
                        commits.iter().flatten().filter_map(|commit| reads.get(&(grant.epoch, commit.id)))
                    {
                        history.append(&Record::Move(Move { lease_end, time, ..*read }));
                    }
                }
                output.write(last_byte).await?;
            }
            bytes.reserve(READ_BYTES);
        }
        output.write(&mut bytes).await?;
        output.close().await
    }
}
