//! Values that the store's and the connection's tests share.

use bytesize::ByteSize;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::BlockReference;
use kvfence_core::ring::{Epoch, Generation};

use crate::arena::Arena;
use crate::store::{Quotas, StoreContext, StoreCounters};

pub(crate) const MIB: usize = 1 << 20;
pub(crate) const EPOCH: Epoch = Epoch { generation: Generation([1; 16]), revision: 1, incarnation: 1 };

pub(crate) fn create_context(memory_bytes: usize, quotas: Quotas) -> StoreContext {
    let arena = Arena::new(ByteSize(memory_bytes as u64)).unwrap();
    StoreContext { arena, quotas, counters: StoreCounters::default(), hash_seed: 1 }
}

pub(crate) fn create_namespace(tenant: &str, block_bytes: usize) -> Namespace {
    Namespace { tenant: tenant.into(), model_version: "v1".into(), block_bytes }
}

/// The keys differ only in their last bytes.
pub(crate) fn create_reference(number: u64) -> BlockReference {
    let mut key = [0; 32];
    key[24..].copy_from_slice(&number.to_le_bytes());
    BlockReference { key: BlockKey(key), position: None }
}

/// Returns bytes that depend on `number` and whose period divides no extent size.
pub(crate) fn generate_content(number: u64, byte_count: usize) -> Vec<u8> {
    let period: Vec<_> = (1..=127).flat_map(|index| (number + 1).wrapping_mul(index).to_le_bytes()).collect();
    let mut bytes = period.repeat(byte_count.div_ceil(period.len()));
    bytes.truncate(byte_count);
    bytes
}
