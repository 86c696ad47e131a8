//! Writes a connection's frames and uploads. Frames go out between the chunks of an upload.

use std::cell::Cell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::message::{Request, ReservationId};
use kvfence_host_cache::HostCache;
use kvfence_net::{NetError, Sender};
use tokio::sync::Notify;

use super::call_context::CallContext;
use crate::sync::Mutex;

/// The payload of one data frame. It is still in the CPU's cache from hashing when the kernel copies it.
const CHUNK_BYTES: usize = 256 << 10;

thread_local! {
    /// The buffer of the thread's last upload. The next one finds it in the CPU's cache.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

#[derive(Default)]
pub(super) struct Outbox {
    frames: Mutex<Vec<(u64, Request)>>,
    uploads: Mutex<VecDeque<(Arc<CallContext>, usize, ReservationId)>>,
    filled: Notify,
    /// The socket's unacknowledged bytes at the last check; the maximum after a write of payload, and 0 once that has
    /// been acknowledged.
    unacknowledged_bytes: AtomicU64,
}

impl Outbox {
    pub(super) fn push_frame(&self, request_id: u64, request: Request) {
        self.frames.lock().push((request_id, request));
        self.filled.notify_one();
    }

    pub(super) fn push_upload(&self, context: Arc<CallContext>, index: usize, reservation: ReservationId) {
        self.uploads.lock().push_back((context, index, reservation));
        self.filled.notify_one();
    }

    /// Whether the peer has acknowledged payload since the last call. Small requests do not count, because the kernel
    /// of a paused node acknowledges those too.
    pub(super) fn is_payload_draining(&self, count_unacknowledged_bytes: impl FnOnce() -> u64) -> bool {
        self.unacknowledged_bytes.load(Ordering::Relaxed) > 0 && {
            let byte_count = count_unacknowledged_bytes();
            byte_count < self.unacknowledged_bytes.swap(byte_count, Ordering::Relaxed)
        }
    }

    pub(super) async fn send_all(
        &self,
        sender: &mut Sender,
        has_progress: &AtomicBool,
        cache: Option<&HostCache>,
        report_uploads: impl Fn(Vec<(ReservationId, Option<Checksum>)>),
    ) -> Result<Infallible, NetError> {
        let (mut sent_blocks, mut sent_bytes) = (Vec::new(), 0);
        loop {
            self.queue_frames(sender);
            let upload = self.uploads.lock().pop_front();
            let Some((context, index, reservation)) = upload else {
                sender.flush().await?;
                self.filled.notified().await;
                continue;
            };
            sent_bytes += context.block_bytes();
            // Small blocks share their packets and one event, unless a large one would hold up their commits.
            let next_bytes = self.uploads.lock().front().map(|(context, ..)| context.block_bytes());
            let ends_batch = next_bytes.is_none_or(|next_bytes| sent_bytes + next_bytes > CHUNK_BYTES);
            let block = (&*context, index, reservation);
            sent_blocks
                .push((reservation, self.send_block(sender, block, ends_batch, has_progress, cache).await?));
            if ends_batch {
                report_uploads(std::mem::take(&mut sent_blocks));
                sent_bytes = 0;
                // Lets the commits and the thread's other work go first.
                tokio::task::yield_now().await;
            }
        }
    }

    fn queue_frames(&self, sender: &mut Sender) {
        self.frames.lock().drain(..).for_each(|(request_id, request)| sender.queue(request_id, &request, 0));
    }

    /// Returns the block's checksum, or `None` if the call ended before it was read. The socket gets a copy of each
    /// chunk, because the call could not end while the kernel reads its memory.
    async fn send_block(
        &self,
        sender: &mut Sender,
        (context, index, reservation): (&CallContext, usize, ReservationId),
        ends_batch: bool,
        has_progress: &AtomicBool,
        cache: Option<&HostCache>,
    ) -> Result<Option<Checksum>, NetError> {
        let (range, mut hasher) =
            (context.get_block_range(index), BlockHasher::new(&context.keys.keys()[index]));
        let (namespace, key) = (context.keys.identity().namespace(), &context.keys.keys()[index]);
        let mut copy = cache.and_then(|cache| cache.begin_store(namespace, key));
        let mut buffer = SPARE_BUFFER.take();
        buffer.resize(buffer.len().max(range.len().min(CHUNK_BYTES)), 0);
        for start in range.clone().step_by(CHUNK_BYTES) {
            let chunk = &mut buffer[..CHUNK_BYTES.min(range.end - start)];
            if !context.memory.read(start, chunk, &mut hasher) {
                return Ok(None);
            }
            copy.iter_mut().for_each(|copy| copy.write(chunk));
            self.queue_frames(sender);
            sender.queue(0, &Request::Data { reservation }, chunk.len());
            let is_corked = !ends_batch || start + chunk.len() < range.end;
            self.unacknowledged_bytes.store(u64::MAX, Ordering::Relaxed);
            send_chunk(sender, chunk, is_corked, has_progress).await?;
        }
        SPARE_BUFFER.set(buffer);
        copy.into_iter().for_each(|copy| context.stored_copies.insert(index, copy));
        Ok(Some(hasher.finish()))
    }
}

async fn send_chunk(
    sender: &mut Sender,
    mut chunk: &[u8],
    is_corked: bool,
    has_progress: &AtomicBool,
) -> Result<(), NetError> {
    while !chunk.is_empty() {
        let sent = poll_fn(|context| sender.poll_send_payload(context, [chunk].into_iter(), is_corked));
        chunk = &chunk[sent.await?..];
        has_progress.store(true, Ordering::Relaxed);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acknowledgements_are_progress_only_until_the_payload_has_left_the_socket() {
        let outbox = Outbox { unacknowledged_bytes: u64::MAX.into(), ..Outbox::default() };
        let results = [9000, 9000, 9100, 5000, 0, 100, 0].map(|count| outbox.is_payload_draining(|| count));
        assert_eq!(results, [true, false, false, true, true, false, false]);
    }
}
