//! Encodes the frames of one write, and sends them with their payload in place.

use std::io;

use kvfence_core::frame::encode_frame;
use kvfence_core::message::Response;
use kvfence_net::Sender;

use crate::state::session::Payload;

/// A shorter piece is cheaper to copy than to send by reference.
const MIN_REFERENCE_BYTES: usize = 32 << 10;
/// The most memory that each empty buffer keeps.
const IDLE_BUFFER_BYTES: usize = 2048;

static ZEROS: [u8; 256 << 10] = [0; 256 << 10];

/// Frames that leave together.
#[derive(Default)]
pub(super) struct Frames {
    /// The headers and messages.
    encoded: Vec<u8>,
    /// Each payload, with the offset in `encoded` at which it belongs.
    payloads: Vec<(usize, Payload)>,
    payload_bytes: usize,
}

impl Frames {
    /// The bytes without payload.
    pub(super) fn encoded_bytes(&self) -> usize {
        self.encoded.len()
    }

    pub(super) fn payload_bytes(&self) -> usize {
        self.payload_bytes
    }

    pub(super) fn push(&mut self, request_id: u64, response: &Response, payload: Option<Payload>) {
        let byte_count = payload.as_ref().map_or(0, Payload::byte_count);
        encode_frame(&mut self.encoded, request_id, response, byte_count);
        self.payloads.extend(payload.map(|payload| (self.encoded.len(), payload)));
        self.payload_bytes += byte_count;
    }

    /// Sends the whole pages of blocks by reference, if the connection can, and the rest by copy.
    pub(super) async fn send(&self, sender: &mut Sender) -> io::Result<()> {
        let (mut pieces, mut encoded_start) = (Vec::with_capacity(2 * self.payloads.len() + 1), 0);
        for (encoded_end, payload) in &self.payloads {
            pieces.push(&self.encoded[std::mem::replace(&mut encoded_start, *encoded_end)..*encoded_end]);
            let (block, range) = match payload {
                Payload::Block(block, range) => (block, range),
                Payload::Zeros(byte_count) => {
                    let offsets = (0..*byte_count).step_by(ZEROS.len());
                    pieces.extend(offsets.map(|offset| &ZEROS[..ZEROS.len().min(byte_count - offset)]));
                    continue;
                }
            };
            let is_by_reference = sender.can_send_by_reference() && range.len() >= MIN_REFERENCE_BYTES;
            let page_count = if is_by_reference { block.memory().share_pages() } else { 0 };
            let mut offset = 0;
            for (index, slice) in block.memory().iter_slices().enumerate() {
                let [start, end] =
                    [range.start, range.end].map(|at| at.saturating_sub(offset).min(slice.len()));
                offset += slice.len();
                if start < end && index < page_count {
                    sender.send_corked(&std::mem::take(&mut pieces)).await?;
                    sender.send_by_reference(&slice[start..end]).await?;
                } else if start < end {
                    pieces.push(&slice[start..end]);
                }
            }
        }
        pieces.extend(Some(&self.encoded[encoded_start..]).filter(|rest| !rest.is_empty()));
        sender.send_payload(&pieces).await
    }

    pub(super) fn clear(&mut self) {
        self.encoded.clear();
        self.encoded.shrink_to(IDLE_BUFFER_BYTES);
        self.payloads.clear();
        self.payloads.shrink_to(IDLE_BUFFER_BYTES / size_of::<(usize, Payload)>());
        self.payload_bytes = 0;
    }
}
