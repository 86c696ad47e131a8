//! Which copies another node has taken or declined.

use std::collections::{BTreeMap, BTreeSet};

use kvfence_core::eviction::BlockId;

/// A target's decision on an offered copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CopyReceipt {
    /// The target's `Epoch::incarnation`.
    pub(crate) receiver: u64,
    /// The `RingView::targets_version` under which the copy was offered.
    pub(crate) targets_version: u64,
    /// Whether the target has a copy, or knows that this one is purged. Otherwise it has declined it.
    pub(crate) is_redundant: bool,
}

/// A tenant is named by its hash.
#[derive(Default)]
pub(super) struct ReceiptTable {
    receipts: BTreeMap<BlockId, CopyReceipt>,
    /// The tenant and the id of each copy that is evicted first.
    redundant_copies: BTreeSet<(u64, BlockId)>,
}

impl ReceiptTable {
    pub(super) fn get(&self, id: BlockId) -> Option<CopyReceipt> {
        self.receipts.get(&id).copied()
    }

    pub(super) fn set(&mut self, tenant: u64, id: BlockId, receipt: Option<CopyReceipt>) {
        _ = match receipt {
            Some(receipt) => self.receipts.insert(id, receipt),
            None => self.receipts.remove(&id),
        };
        _ = match receipt.is_some_and(|receipt| receipt.is_redundant) {
            true => self.redundant_copies.insert((tenant, id)),
            false => self.redundant_copies.remove(&(tenant, id)),
        };
    }

    /// Keeps the copy from being evicted first, until its receipt is set again.
    pub(super) fn spare_copy(&mut self, tenant: u64, id: BlockId) {
        self.redundant_copies.remove(&(tenant, id));
    }

    /// Returns a copy that a target holds too, of `tenant` or else of any.
    pub(super) fn find_redundant_copy(&self, tenant: Option<u64>) -> Option<BlockId> {
        let range = (tenant.unwrap_or(0), 0)..=(tenant.unwrap_or(u64::MAX), BlockId::MAX);
        self.redundant_copies.range(range).next().map(|&(_, id)| id)
    }
}
