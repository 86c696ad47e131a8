//! Values that the store's and the connection's tests share.

use std::sync::Arc;

use bytesize::ByteSize;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::membership::{PurgePosition, PurgeScope};
use kvfence_core::message::{Batch, ReserveRequest};
use kvfence_core::ring::{Epoch, Generation, Member, MemberState, Ring};

use crate::arena::Arena;
use crate::state::store::{BlockStore, Policies, StoreContext};

pub(crate) const MIB: usize = 1 << 20;
pub(crate) const EPOCH: Epoch = Epoch { generation: Generation([1; 16]), revision: 1, incarnation: 1 };

pub(crate) fn create_context(memory_bytes: usize, policies: Policies) -> StoreContext {
    let arena = Arena::new(ByteSize(memory_bytes as u64)).unwrap();
    StoreContext::new(arena, policies, 1)
}

/// Returns a ring whose only member is active and has `epoch`.
pub(crate) fn create_ring(epoch: Epoch) -> Arc<Ring> {
    let member =
        Member { name: "a".into(), address: "a".into(), epoch, weight: 1, state: MemberState::Active };
    Arc::new(Ring { members: vec![member], ..Ring::default() })
}

/// Returns a store that is the first target of every block.
pub(crate) fn create_store_with_policies(memory_bytes: usize, policies: Policies) -> Arc<BlockStore> {
    let store = BlockStore::new(EPOCH, create_context(memory_bytes, policies), Arc::default());
    store.set_ring(create_ring(EPOCH));
    store
}

/// Returns a request that may split, with the placement of a run that begins with the first key of `batch`.
pub(crate) fn create_reserve_request(
    batch: &Batch,
    first_position: Option<u32>,
    store_id: u64,
) -> ReserveRequest {
    let placement = Placement::from_run_key(&batch.keys[0]);
    ReserveRequest { batch: batch.clone(), placement, first_position, store_id, may_split: true }
}

/// Applies a purge that is in no history, and returns its number of copies.
pub(crate) fn purge_store(store: &BlockStore, tenant: &str, model_version: Option<&str>) -> usize {
    let scope = PurgeScope { tenant: tenant.into(), model_version: model_version.map(Into::into) };
    store.apply_purge(PurgePosition::default(), &scope)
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

/// The inverse of [`create_key`].
pub(crate) fn get_key_number(key: &BlockKey) -> u64 {
    u64::from_le_bytes(key.0[..8].try_into().unwrap()).rotate_right(1)
}

/// Returns bytes that depend on `number` and whose period divides no extent size.
pub(crate) fn generate_content(number: u64, byte_count: usize) -> Vec<u8> {
    let period: Vec<_> = (1..=127).flat_map(|index| (number + 1).wrapping_mul(index).to_le_bytes()).collect();
    let mut bytes = period.repeat(byte_count.div_ceil(period.len()));
    bytes.truncate(byte_count);
    bytes
}
