//! Values that the store's and the connection's tests share.

use bytesize::ByteSize;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::membership::PurgeScope;
use kvfence_core::ring::{Epoch, Generation};

use crate::arena::Arena;
use crate::store::{Policies, StoreContext};

pub(crate) const MIB: usize = 1 << 20;
pub(crate) const EPOCH: Epoch = Epoch { generation: Generation([1; 16]), revision: 1, incarnation: 1 };

pub(crate) fn create_context(memory_bytes: usize, policies: Policies) -> StoreContext {
    let arena = Arena::new(ByteSize(memory_bytes as u64)).unwrap();
    StoreContext::new(arena, policies, 1)
}

pub(crate) fn create_namespace(tenant: &str, block_bytes: usize) -> Namespace {
    Namespace { tenant: tenant.into(), model_version: "v1".into(), block_bytes }
}

pub(crate) fn create_purge_scope(tenant: &str) -> PurgeScope {
    PurgeScope { tenant: tenant.into(), model_version: None }
}

pub(crate) fn create_key(number: u64) -> BlockKey {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&number.rotate_left(1).to_le_bytes());
    BlockKey(key)
}

/// Returns bytes that depend on `number` and whose period divides no extent size.
pub(crate) fn generate_content(number: u64, byte_count: usize) -> Vec<u8> {
    let period: Vec<_> = (1..=127).flat_map(|index| (number + 1).wrapping_mul(index).to_le_bytes()).collect();
    let mut bytes = period.repeat(byte_count.div_ceil(period.len()));
    bytes.truncate(byte_count);
    bytes
}
