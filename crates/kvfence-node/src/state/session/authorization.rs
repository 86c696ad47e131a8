//! Checks a request's limits and the client's credential.

use kvfence_core::credential::{Claims, Rights};
use kvfence_core::identity::{Namespace, check_range};
use kvfence_core::limits::{MAX_NAME_BYTES, MAX_PING_BYTES, MAX_REQUEST_BLOCKS};
use kvfence_core::message::{Batch, Rejection};

pub(super) fn authorize_namespace(
    namespace: &Namespace,
    claims: &Claims,
    rights: Rights,
) -> Result<(), Rejection> {
    namespace.validate().map_err(|error| Rejection::Invalid(error.to_string()))?;
    if claims.permits(&namespace.tenant, rights) { Ok(()) } else { Err(Rejection::Denied) }
}

/// Every batch passes here before it reaches the store.
pub(super) fn authorize_batch(batch: &Batch, claims: &Claims, rights: Rights) -> Result<(), Rejection> {
    check_range("the number of blocks", batch.keys.len(), 0, MAX_REQUEST_BLOCKS)
        .and_then(|()| check_range("context_count", batch.context_count as usize, 0, batch.keys.len()))
        .map_err(|error| Rejection::Invalid(error.to_string()))?;
    authorize_namespace(&batch.namespace, claims, rights)
}

pub(super) fn authorize_purge(
    tenant: &str,
    model_version: Option<&str>,
    claims: &Claims,
) -> Result<(), Rejection> {
    let version_bytes = model_version.map_or(1, str::len);
    check_range("the byte length of tenant", tenant.len(), 1, MAX_NAME_BYTES)
        .and_then(|()| check_range("the byte length of model_version", version_bytes, 1, MAX_NAME_BYTES))
        .map_err(|error| Rejection::Invalid(error.to_string()))?;
    if claims.permits(tenant, Rights::Admin) { Ok(()) } else { Err(Rejection::Denied) }
}

pub(super) fn check_ping(payload_bytes: u32) -> Result<usize, Rejection> {
    check_range("payload_bytes", payload_bytes as usize, 0, MAX_PING_BYTES)
        .map(|()| payload_bytes as usize)
        .map_err(|error| Rejection::Invalid(error.to_string()))
}
