//! Equal shares of bytes for the tenants that have a backlog: start-time fair queueing.

use std::collections::BTreeMap;
use std::sync::Arc;

/// A tenant that has used less than its share may go first for this many full grants.
const BURST_GRANT_COUNT: u64 = 16;
/// Beyond this many tenants, those without a backlog are forgotten.
const MAX_REMEMBERED_COUNT: usize = 1024;

/// Whose share a transfer uses. `None` is the share of all pings and replicas.
pub type Tenant = Option<Arc<str>>;

/// The share of all moves to other nodes, which gets only what the other shares leave unless a drain is short of
/// time. No tenant has this name.
pub const MOVE_TENANT: &str = "";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ShareId(usize);

impl ShareId {
    /// The id of [`MOVE_TENANT`].
    pub(super) const MOVES: Self = Self(0);
}

#[derive(Default)]
struct Share {
    virtual_bytes: u64,
    transfer_count: usize,
}

pub(super) struct Shares {
    ids: BTreeMap<Tenant, ShareId>,
    shares: Vec<Share>,
    free_ids: Vec<ShareId>,
    /// The highest start tag of any grant.
    virtual_bytes: u64,
    active_count: usize,
    /// The fraction of the bytes that moves get at least, below 1.
    pub(super) move_fraction: Option<f64>,
}

impl Default for Shares {
    fn default() -> Self {
        let shares = vec![Share::default()];
        Self {
            ids: BTreeMap::new(),
            shares,
            free_ids: Vec::new(),
            virtual_bytes: 0,
            active_count: 0,
            move_fraction: None,
        }
    }
}

impl Shares {
    pub(super) fn find(&self, tenant: &Tenant) -> Option<ShareId> {
        if tenant.as_deref() == Some(MOVE_TENANT) {
            Some(ShareId::MOVES)
        } else {
            self.ids.get(tenant).copied()
        }
    }

    /// The returned id is valid until the matching [`Self::remove_transfer`].
    pub(super) fn add_transfer(&mut self, tenant: &Tenant) -> ShareId {
        let id = self.find(tenant).unwrap_or_else(|| self.insert(tenant));
        self.active_count += usize::from(self.shares[id.0].transfer_count == 0);
        self.shares[id.0].transfer_count += 1;
        id
    }

    pub(super) fn remove_transfer(&mut self, id: ShareId) {
        self.shares[id.0].transfer_count -= 1;
        self.active_count -= usize::from(self.shares[id.0].transfer_count == 0);
    }

    fn insert(&mut self, tenant: &Tenant) -> ShareId {
        if self.ids.len() >= MAX_REMEMBERED_COUNT + self.active_count {
            self.ids.retain(|_, id| {
                let is_active = self.shares[id.0].transfer_count > 0;
                self.free_ids.extend((!is_active).then_some(*id));
                is_active
            });
        }
        let id = self.free_ids.pop().unwrap_or_else(|| {
            self.shares.push(Share::default());
            ShareId(self.shares.len() - 1)
        });
        self.shares[id.0] = Share::default();
        self.ids.insert(tenant.clone(), id);
        id
    }

    /// Counts the tenants with a backlog, except `id`.
    pub(super) fn count_competitors(&self, id: Option<ShareId>) -> usize {
        self.active_count - usize::from(id.is_some_and(|id| self.shares[id.0].transfer_count > 0))
    }

    /// The share with the lowest value goes first.
    pub(super) fn get_virtual_bytes(&self, id: ShareId) -> u64 {
        if id == ShareId::MOVES && self.move_fraction.is_none() {
            u64::MAX
        } else {
            self.shares[id.0].virtual_bytes
        }
    }

    /// Returns the virtual bytes that `byte_count` bytes cost the share.
    fn weigh_bytes(&self, id: ShareId, byte_count: u64) -> u64 {
        let Some(fraction) = self.move_fraction.filter(|_| id == ShareId::MOVES) else { return byte_count };
        (byte_count as f64 * (1.0 - fraction) / fraction) as u64
            / self.count_competitors(Some(id)).max(1) as u64
    }

    /// Charges a grant of `byte_count` bytes. A full grant now has `grant_bytes`.
    pub(super) fn charge(&mut self, id: ShareId, byte_count: u64, grant_bytes: u64) {
        let (byte_count, share) = (self.weigh_bytes(id, byte_count), &mut self.shares[id.0]);
        let start =
            share.virtual_bytes.max(self.virtual_bytes.saturating_sub(BURST_GRANT_COUNT * grant_bytes));
        share.virtual_bytes = start + byte_count;
        self.virtual_bytes = self.virtual_bytes.max(start);
    }

    /// Takes back the charge for `byte_count` bytes that a grant did not use.
    pub(super) fn refund(&mut self, id: ShareId, byte_count: u64) {
        let (byte_count, share) = (self.weigh_bytes(id, byte_count), &mut self.shares[id.0]);
        share.virtual_bytes = share.virtual_bytes.saturating_sub(byte_count);
    }

    pub(super) fn iter_tenants(&self) -> impl Iterator<Item = (&Tenant, ShareId)> {
        self.ids.iter().map(|(tenant, &id)| (tenant, id))
    }
}
