//! Writes a connection's requests and uploads. Requests go out between the chunks of an upload.

use std::convert::Infallible;
use std::future::poll_fn;
use std::ops::Range;
use std::time::Instant;

use kvfence_core::checksum::BlockHasher;
use kvfence_core::message::{Batch, BlockReference, Request};
use kvfence_net::clock::read_clock;
use kvfence_net::{NetError, Sender};

use super::NodeConnection;
use super::pipeline::{Blocks, Expected, Pipeline, SentRequest, Upload};
use crate::call::{CallState, Operation};

/// The payload of one data frame. It is still in the CPU's cache from hashing when the kernel copies it.
const CHUNK_BYTES: usize = 256 << 10;
/// Completes a data frame whose call ended. The put is then aborted, so these bytes are never readable.
static PADDING: [u8; 16 << 10] = [0; 16 << 10];

fn queue_request(pipeline: &mut Pipeline, sender: &mut Sender, request: &Request, expected: Expected) {
    let request_id = sender.allocate_request_id();
    pipeline.requests.push_back(SentRequest { request_id, sent_at: read_clock(), expected });
    sender.queue(request_id, request, 0);
}

impl NodeConnection {
    pub(super) async fn send_requests(&self, sender: &mut Sender) -> Result<Infallible, NetError> {
        loop {
            self.queue_requests(sender);
            let upload = self.shared.pipeline.lock().uploads.front().cloned();
            if let Some(upload) = upload {
                self.send_upload(sender, upload).await?;
            } else {
                sender.flush().await?;
                self.shared.send_requested.notified().await;
            }
        }
    }

    fn queue_requests(&self, sender: &mut Sender) {
        let mut pipeline = self.shared.pipeline.lock();
        if !pipeline.health_samples.is_empty() {
            sender.queue(0, &Request::ReportHealth(std::mem::take(&mut pipeline.health_samples)), 0);
        }
        pipeline.corruption_reports.drain(..).for_each(|report| sender.queue(0, &report, 0));
        while let Some(answer) = pipeline.expired_answers.pop() {
            queue_request(&mut pipeline, sender, &Request::Ping, Expected::Renewal(Box::new(answer)));
        }
        while let Some(ping) = pipeline.pings.pop() {
            queue_request(&mut pipeline, sender, &Request::Ping, Expected::Pong(ping));
        }
        while let Some(blocks) = pipeline.pop_batch() {
            queue_request(&mut pipeline, sender, &self.create_request(&blocks), Expected::Batch(blocks));
        }
    }

    fn create_request(&self, Blocks { call, indexes }: &Blocks) -> Request {
        let blocks = indexes.iter().map(|&index| BlockReference {
            key: call.keys.keys()[index],
            position: call.keys.get_position(index).map(|position| position as u32),
        });
        let batch = Batch {
            epoch: self.peer.member.epoch,
            namespace: call.keys.identity().namespace().clone(),
            blocks: blocks.collect(),
            timeout: call.deadline.saturating_duration_since(Instant::now()),
        };
        match call.operation {
            Operation::Restore => Request::Get(batch),
            Operation::Lookup => Request::Lookup(batch),
            Operation::Store => Request::Reserve(batch),
        }
    }

    /// Streams one reserved block, then queues its commit, or its abort if the call has ended.
    async fn send_upload(&self, sender: &mut Sender, upload: Upload) -> Result<(), NetError> {
        let Upload { call, index, reservation } = upload;
        let mut hasher = BlockHasher::new(&call.keys.keys()[index]);
        let end = (index + 1) * call.block_bytes();
        for start in (index * call.block_bytes()..end).step_by(CHUNK_BYTES) {
            let chunk = start..end.min(start + CHUNK_BYTES);
            if call
                .memory
                .read(chunk.clone(), |pieces| pieces.iter().for_each(|piece| hasher.update(piece)))
                .is_none()
            {
                break;
            }
            self.queue_requests(sender);
            sender.queue(0, &Request::Data { reservation }, chunk.len());
            self.send_chunk(sender, &call, chunk).await?;
        }
        // Memory is revoked only by the call's end, so a permitted commit follows no padding.
        let is_permitted = call.begin_commit(index);
        {
            let mut pipeline = self.shared.pipeline.lock();
            pipeline.uploads.pop_front();
            pipeline.release_window(&call, 1);
            if is_permitted {
                let commit = Request::Commit { reservation, checksum: hasher.finish() };
                queue_request(
                    &mut pipeline,
                    sender,
                    &commit,
                    Expected::Commit(Blocks::from_index(call, index)),
                );
            } else {
                sender.queue(0, &Request::Abort { reservation }, 0);
            }
        }
        if hasher.byte_count() >= CHUNK_BYTES {
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn send_chunk(
        &self,
        sender: &mut Sender,
        call: &CallState,
        mut chunk: Range<usize>,
    ) -> Result<(), NetError> {
        while !chunk.is_empty() {
            let sent = poll_fn(|context| {
                let sent = call
                    .memory
                    .read(chunk.clone(), |pieces| sender.poll_send_payload(context, pieces.iter().copied()));
                sent.unwrap_or_else(|| {
                    sender
                        .poll_send_payload(context, [&PADDING[..chunk.len().min(PADDING.len())]].into_iter())
                })
            });
            chunk.start += sent.await?;
            self.record_progress();
        }
        Ok(())
    }
}
