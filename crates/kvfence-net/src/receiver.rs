//! Reads frames. Payloads pass through one scratch buffer per thread, which stays in the CPU's
//! cache, so a connection needs no large buffer and an abandoned payload needs no special case.

use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use kvfence_core::frame::{HEADER_BYTES, Header};
use kvfence_core::limits::MAX_REQUEST_BYTES;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, ReadBuf};

use crate::arrival::ArrivalTime;
use crate::low_water_mark::LowWaterMark;
use crate::scratch::{READ_AHEAD_BYTES, SCRATCH_BYTES, Scratch};
use crate::tls_stream::{RECORD_BYTES, TlsReader};
use crate::{Capabilities, NetError};

/// A busy connection lets the thread's other tasks run after this many bytes.
const YIELD_INTERVAL_BYTES: usize = 8 << 20;

/// A received frame. Its payload is still unread.
#[derive(Debug)]
pub struct Frame<M> {
    /// See [`Header::request_id`].
    pub request_id: u64,
    /// The decoded message.
    pub message: M,
    /// The length of the payload.
    pub payload_bytes: usize,
}

enum Stream {
    Plain(Box<dyn AsyncRead + Send + Unpin>),
    Tls(TlsReader),
}

/// The reading half of a connection. Its futures can be dropped and created again without loss.
pub struct Receiver {
    stream: Stream,
    /// Bytes that were read but not yet consumed.
    buffered: Vec<u8>,
    /// The bytes after `buffered` that a batched read has left in the scratch buffer; never empty.
    batch: Option<(Scratch, Range<usize>)>,
    has_batched_reads: bool,
    unread_payload_bytes: usize,
    bytes_since_yield: usize,
    message_limit: usize,
    capabilities: Capabilities,
    arrival_time: Option<ArrivalTime>,
    low_water_mark: Option<LowWaterMark>,
}

impl Receiver {
    /// Reads frames from `stream`.
    pub fn new(stream: Box<dyn AsyncRead + Send + Unpin>) -> Self {
        Self::from_stream(Stream::Plain(stream))
    }

    pub(crate) fn from_tls(reader: TlsReader) -> Self {
        Self::from_stream(Stream::Tls(reader))
    }

    fn from_stream(stream: Stream) -> Self {
        let message_limit = MAX_REQUEST_BYTES;
        Self {
            stream,
            buffered: Vec::new(),
            batch: None,
            has_batched_reads: false,
            unread_payload_bytes: 0,
            bytes_since_yield: 0,
            message_limit,
            capabilities: Capabilities(0),
            arrival_time: None,
            low_water_mark: None,
        }
    }

    /// The features that both sides have. It is empty before the handshake.
    pub fn capabilities(&self) -> Capabilities {
        self.capabilities
    }

    pub(crate) fn set_capabilities(&mut self, capabilities: Capabilities) {
        self.capabilities = capabilities;
    }

    /// Sets the largest encoded message that [`Self::receive`] accepts, in bytes.
    pub fn set_message_limit(&mut self, message_limit: usize) {
        self.message_limit = message_limit;
    }

    /// Makes each read of a connection without TLS take all waiting frames that fit the scratch buffer.
    ///
    /// The receiver keeps that buffer until they are consumed, so this suits only a reader that never pauses between
    /// frames. A node does, and it also needs each request's own arrival time.
    pub fn enable_batched_reads(&mut self) {
        self.has_batched_reads = true;
    }

    pub(crate) fn set_arrival_time(&mut self, arrival_time: ArrivalTime) {
        self.arrival_time = Some(arrival_time);
    }

    /// `low_water_mark` must belong to the socket that this receiver reads.
    pub(crate) fn set_low_water_mark(&mut self, low_water_mark: LowWaterMark) {
        self.low_water_mark = Some(low_water_mark);
    }

    /// Returns the time since the last frame, or data behind it, reached the socket. It is zero on a client's
    /// connection and where the kernel gives no timestamps.
    pub fn measure_queue_delay(&self) -> Duration {
        self.arrival_time.as_ref().map_or(Duration::ZERO, ArrivalTime::measure_age)
    }

    /// Returns the next frame, after discarding what is unread of the last one's payload.
    pub async fn receive<M: DeserializeOwned>(&mut self) -> Result<Frame<M>, NetError> {
        self.receive_payload(|_| ()).await?;
        self.fill_buffer(HEADER_BYTES).await?;
        let header_bytes = self.buffered.first_chunk().expect("the buffer holds a header");
        let header = Header::decode(header_bytes, self.message_limit)?;
        let end = HEADER_BYTES + header.message_bytes;
        self.fill_buffer(end).await?;
        let message = header.decode_message(&self.buffered[HEADER_BYTES..end])?;
        self.buffered.drain(..end);
        self.buffered.shrink_to(4 * READ_AHEAD_BYTES);
        self.unread_payload_bytes = header.payload_bytes;
        Ok(Frame { request_id: header.request_id, message, payload_bytes: header.payload_bytes })
    }

    /// Passes the unread payload of the last frame to `consume`, in pieces.
    pub async fn receive_payload(&mut self, mut consume: impl FnMut(&[u8])) -> Result<(), NetError> {
        let buffered_count = self.buffered.len().min(self.unread_payload_bytes);
        if buffered_count > 0 {
            consume(&self.buffered[..buffered_count]);
            self.buffered.drain(..buffered_count);
            self.unread_payload_bytes -= buffered_count;
        }
        self.unread_payload_bytes -= consume_batch(&mut self.batch, self.unread_payload_bytes, &mut consume);
        while self.unread_payload_bytes > 0 {
            if self.bytes_since_yield >= YIELD_INTERVAL_BYTES {
                self.bytes_since_yield = 0;
                tokio::task::yield_now().await;
            }
            poll_fn(|context| self.poll_read(context, self.unread_payload_bytes, &mut consume)).await?;
        }
        Ok(())
    }

    async fn fill_buffer(&mut self, byte_count: usize) -> Result<(), NetError> {
        while let missing_bytes @ 1.. = byte_count.saturating_sub(self.buffered.len()) {
            if consume_batch(&mut self.batch, missing_bytes, |bytes| self.buffered.extend(bytes)) == 0 {
                poll_fn(|context| self.poll_read(context, missing_bytes, &mut |_| ())).await?;
            }
        }
        Ok(())
    }

    /// Reads once, about `needed_bytes`. Payload goes to `consume`, and the rest to `batch` or `buffered`.
    fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        needed_bytes: usize,
        consume: &mut impl FnMut(&[u8]),
    ) -> Poll<Result<(), NetError>> {
        let result = self.poll_stream(context, needed_bytes, consume);
        match &mut self.low_water_mark {
            Some(mark) if result.is_pending() => {
                // A part of the next TLS record may have left the socket already.
                let held_bytes = if matches!(self.stream, Stream::Tls(_)) { RECORD_BYTES } else { 0 };
                let expected_bytes = self.unread_payload_bytes.saturating_sub(held_bytes);
                mark.prepare_wait(context, expected_bytes.min(SCRATCH_BYTES))?;
            }
            Some(mark) => mark.record_read(self.unread_payload_bytes > 0),
            None => {}
        }
        result
    }

    fn poll_stream(
        &mut self,
        context: &mut Context<'_>,
        needed_bytes: usize,
        consume: &mut impl FnMut(&[u8]),
    ) -> Poll<Result<(), NetError>> {
        debug_assert!(self.batch.is_none(), "the batch precedes the stream's bytes");
        let mut scratch = Scratch::acquire();
        let limit =
            if needed_bytes > SCRATCH_BYTES { SCRATCH_BYTES } else { needed_bytes + READ_AHEAD_BYTES };
        let mut distribute = |bytes: &[u8]| {
            let (payload, rest) = bytes.split_at(bytes.len().min(self.unread_payload_bytes));
            if !payload.is_empty() {
                consume(payload);
            }
            self.unread_payload_bytes -= payload.len();
            self.buffered.extend_from_slice(rest);
        };
        let byte_count = match &mut self.stream {
            Stream::Plain(stream) => {
                let limit = if self.has_batched_reads { limit.max(SCRATCH_BYTES) } else { limit };
                let mut target = ReadBuf::new(&mut scratch[..limit]);
                ready!(Pin::new(stream).poll_read(context, &mut target))?;
                let byte_count = target.filled().len();
                let end = if self.has_batched_reads { byte_count.min(needed_bytes) } else { byte_count };
                distribute(&scratch[..end]);
                self.batch = (end < byte_count).then_some((scratch, end..byte_count));
                byte_count
            }
            // The next header is readable only together with the rest of its record.
            Stream::Tls(reader) => ready!(reader.poll_read(context, &mut scratch, limit, distribute))?,
        };
        if byte_count == 0 {
            return Poll::Ready(Err(NetError::Closed));
        }
        self.bytes_since_yield += byte_count;
        Poll::Ready(Ok(()))
    }
}

/// Passes the first `max_bytes` of `batch` to `consume`, if there are any, and returns their number.
fn consume_batch(
    batch: &mut Option<(Scratch, Range<usize>)>,
    max_bytes: usize,
    consume: impl FnOnce(&[u8]),
) -> usize {
    let Some((scratch, range)) = batch.as_mut().filter(|_| max_bytes > 0) else { return 0 };
    let byte_count = range.len().min(max_bytes);
    consume(&scratch[range.start..][..byte_count]);
    range.start += byte_count;
    batch.take_if(|(_, range)| range.start == range.end);
    byte_count
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use kvfence_core::frame::encode_frame;
    use proptest::collection::vec;
    use proptest::prop_oneof;

    use super::*;

    /// Returns at most one packet for each read, and counts the reads.
    struct PacketStream(VecDeque<Vec<u8>>, Arc<AtomicUsize>);

    impl AsyncRead for PacketStream {
        fn poll_read(
            mut self: Pin<&mut Self>,
            _: &mut Context<'_>,
            target: &mut ReadBuf<'_>,
        ) -> Poll<std::io::Result<()>> {
            self.1.fetch_add(1, Ordering::Relaxed);
            if let Some(packet) = self.0.front_mut() {
                target.put_slice(packet.drain(..packet.len().min(target.remaining())).as_slice());
                self.0.retain(|packet| !packet.is_empty());
            }
            Poll::Ready(Ok(()))
        }
    }

    fn create_payload(seed: u64, byte_count: usize) -> Vec<u8> {
        (0..byte_count).map(|offset| ((seed + offset as u64) % 251) as u8).collect()
    }

    /// Two receivers on one thread take turns, and leave every third payload unread. Returns the reads of both.
    fn receive_frames(payload_sizes: &[usize], packet_bytes: usize) -> usize {
        let read_count = Arc::<AtomicUsize>::default();
        let mut receivers = [1, 1000].map(|first_id| {
            let mut bytes = Vec::new();
            for (request_id, &byte_count) in (first_id..).zip(payload_sizes) {
                encode_frame(&mut bytes, request_id, &request_id.to_string(), byte_count);
                bytes.extend(create_payload(request_id, byte_count));
            }
            let packets = bytes.chunks(packet_bytes).map(Vec::from).collect();
            let mut receiver = Receiver::new(Box::new(PacketStream(packets, read_count.clone())));
            receiver.enable_batched_reads();
            (first_id, receiver)
        });
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            for (index, &byte_count) in (0..).zip(payload_sizes) {
                for (first_id, receiver) in &mut receivers {
                    let (request_id, frame) =
                        (*first_id + index, receiver.receive::<String>().await.unwrap());
                    assert_eq!((frame.request_id, frame.message), (request_id, request_id.to_string()));
                    if index % 3 != 1 {
                        let mut payload = Vec::new();
                        receiver.receive_payload(|piece| payload.extend_from_slice(piece)).await.unwrap();
                        assert!(
                            payload == create_payload(request_id, byte_count),
                            "payload {request_id} differs"
                        );
                    }
                }
            }
        });
        read_count.load(Ordering::Relaxed)
    }

    #[test]
    fn waiting_small_frames_take_one_read() {
        assert_eq!(receive_frames(&[4096; 32], usize::MAX), 2);
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config::with_cases(64))]

        #[test]
        fn batched_frames_are_intact_at_any_split(
            payload_sizes in vec(prop_oneof![1 => 0..1usize, 8 => 0..5000usize, 1 => 0..2 * SCRATCH_BYTES], 1..12),
            packet_bytes in prop_oneof![300..9000usize, 0x8000..4 * SCRATCH_BYTES],
        ) {
            receive_frames(&payload_sizes, packet_bytes);
        }
    }
}
