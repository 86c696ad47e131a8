//! What the reader and the writer of a connection share.

use kvfence_core::message::{Reply, Response};
use tokio::task::JoinSet;

use super::frames::Frames;
use crate::state::session::NodeSession;

/// The most responses that wait for a write, which they do only while the client does not read. Beyond it the
/// node stops reading.
const MAX_PENDING_BYTES: usize = 512 << 10;

pub(super) struct SharedState {
    pub(super) session: NodeSession,
    /// The frames of the next write.
    pub(super) pending: Frames,
    /// Each returns its request id.
    pub(super) membership_calls: JoinSet<(u64, Reply)>,
    /// Whether the writer ends once it has nothing to send.
    pub(super) is_closing: bool,
}

impl SharedState {
    pub(super) fn new(session: NodeSession) -> Self {
        Self { session, pending: Frames::default(), membership_calls: JoinSet::new(), is_closing: false }
    }

    pub(super) fn is_full(&self) -> bool {
        self.pending.encoded_bytes() >= MAX_PENDING_BYTES
    }

    /// Queues the response that names the error with which the connection ends.
    pub(super) fn queue_last_response(&mut self, response: &Response) {
        self.pending.push(0, response, None);
        self.is_closing = true;
    }
}
