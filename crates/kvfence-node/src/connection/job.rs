//! What the reader hands to the responder, and the checks before that.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::credential::{Claims, Rights};
use kvfence_core::identity::{Namespace, check_range};
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::membership::PeerRequest;
use kvfence_core::message::{Batch, Purpose, Rejection, Reply};
use kvfence_core::time::Timestamp;
use tokio::sync::SemaphorePermit;

/// The memory of the requests that wait for their first answer, which happens only while the client
/// does not read. Beyond it the node stops reading.
pub(super) const MAX_QUEUE_BYTES: usize = 512 << 10;

/// What the responder does for a request. The request is already validated and authorized.
pub(super) enum Work {
    Send(Reply),
    Ping { payload_bytes: usize },
    GetRing,
    GetStatus,
    Probe { batch: Batch, deadline: Timestamp, purpose: Purpose },
    Get { batch: Batch, deadline: Timestamp, max_wait: Duration, is_probed: bool },
    Cancel,
    Peer(PeerRequest),
    Purge { tenant: Arc<str>, model_version: Option<Arc<str>> },
}

impl Work {
    /// Returns the memory of a job with this work.
    pub(super) fn count_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::Probe { batch, .. } | Self::Get { batch, .. } => count_heap_bytes(batch),
            Self::Send(Reply::Reserved { outcomes, .. }) => size_of_val(&**outcomes),
            _ => 0,
        };
        size_of::<Job>() + heap_bytes
    }
}

pub(super) struct Job<'a> {
    pub(super) request_id: u64,
    pub(super) work: Work,
    /// The job's share of [`MAX_QUEUE_BYTES`].
    pub(super) _permit: SemaphorePermit<'a>,
}

pub(super) fn count_heap_bytes(batch: &Batch) -> usize {
    size_of_val(&*batch.keys) + batch.namespace.tenant.len() + batch.namespace.model_version.len()
}

pub(super) fn authorize_namespace(
    namespace: &Namespace,
    claims: &Claims,
    rights: Rights,
) -> Result<(), Rejection> {
    namespace.validate().map_err(|error| Rejection::Invalid(error.to_string()))?;
    if claims.permits(&namespace.tenant, rights) { Ok(()) } else { Err(Rejection::Denied) }
}

/// Checks a batch's limits and the credential. Every batch passes here before it reaches the store.
pub(super) fn authorize_batch(batch: &Batch, claims: &Claims, rights: Rights) -> Result<(), Rejection> {
    check_range("the number of blocks", batch.keys.len(), 0, MAX_REQUEST_BLOCKS)
        .and_then(|()| check_range("context_count", batch.context_count as usize, 0, batch.keys.len()))
        .map_err(|error| Rejection::Invalid(error.to_string()))?;
    authorize_namespace(&batch.namespace, claims, rights)
}
