//! Copies of popular blocks in shared memory, for the clients of one host.
//!
//! This crate only stores. It never decides that a copy is a hit: the client asks the owning node on
//! every use, and verifies the bytes against that node's checksum. No method waits for another
//! process, and every failure is a miss. `docs/host-cache.md` describes the behaviour, and
//! `journal/host-cache.md` the reasons.

mod budget;
mod bus_error;
mod directory;
mod file;
mod insertion;
mod layout;
mod maintenance;
mod mapping;
mod settings;
mod state;
mod sweep;
mod table;
mod victims;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{Ordering, fence};

use directory::Directory;
pub use file::{Cleared, clear};
pub use insertion::Insertion;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, CommitId};
use kvfence_core::ring::Epoch;
use kvfence_net::copy::Piece;
pub use settings::{MAX_CAPACITY_BYTES, Settings, Timing, resolve_directory};
use state::{Phase, read_time_ms};
use table::{Field, Label, Table, compute_priority};

/// The size of the pieces that [`HostCache::read`] passes. A reader stops after the one in which its slot is replaced.
const READ_PIECE_BYTES: usize = 64 << 10;

/// Names a block on one node.
#[derive(Clone, Copy, Debug)]
pub struct Name<'a> {
    /// The block's namespace.
    pub namespace: &'a Namespace,
    /// The block's key.
    pub key: &'a BlockKey,
    /// The epoch of the node that holds the block.
    pub epoch: Epoch,
}

impl Name<'_> {
    fn to_label(self) -> Label {
        Label::new(self.key, &self.epoch)
    }
}

/// The state of a cache directory, at most one sweep old. It covers all of the user's clients there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Whether the directory has been read.
    pub is_attached: bool,
    /// The configured size.
    pub capacity_bytes: u64,
    /// The memory of the files, including free slots and indexes.
    pub allocated_bytes: u64,
    /// The number of files, one for each namespace.
    pub file_count: usize,
    /// The number of complete copies.
    pub block_count: u64,
    /// The size of those copies.
    pub block_bytes: u64,
    /// Why the cache last failed to attach or to grow. It is cleared when the cache grows again.
    pub problem: Option<String>,
}

/// One client's access to the host cache.
pub struct HostCache {
    directory: Arc<Directory>,
    cluster_name: String,
    tenants: Option<HashSet<String>>,
}

impl HostCache {
    /// Opens the cache for a client that may read `tenants`, or all tenants for `None`.
    ///
    /// The cache attaches in the background. It acts as empty until then, or if that is impossible.
    pub fn open(settings: Settings, cluster_name: &str, tenants: Option<&[String]>) -> Arc<Self> {
        Arc::new(Self {
            directory: Directory::open(settings),
            cluster_name: cluster_name.to_owned(),
            tenants: tenants.map(|tenants| tenants.iter().cloned().collect()),
        })
    }

    /// Returns the figures of the directory, and what keeps the cache from working.
    pub fn get_status(&self) -> Status {
        if self.directory.is_inherited() {
            return Status {
                problem: Some("the cache was opened before a fork".into()),
                ..Status::default()
            };
        }
        self.directory.status.lock().clone()
    }

    fn is_permitted(&self, namespace: &Namespace) -> bool {
        self.tenants.as_ref().is_none_or(|tenants| tenants.contains(&*namespace.tenant))
    }

    fn prepare_access(&self, namespace: &Namespace) -> bool {
        self.is_permitted(namespace) && self.directory.prepare_access()
    }

    fn find_table(&self, namespace: &Namespace) -> Option<Arc<Table>> {
        self.prepare_access(namespace).then(|| self.directory.find_table(&self.cluster_name, namespace))?
    }

    /// Applies the owner's latest answer about `name`, and returns whether a copy of `commit` is there.
    ///
    /// That copy gets the answer's popularity and age limit. Any other copy of `name` is erased.
    pub fn confirm(&self, name: Name<'_>, commit: Option<&Commit>) -> bool {
        let Some(table) = self.find_table(name.namespace) else { return false };
        let commit = commit.filter(|commit| !is_expired(commit));
        let mut is_present = false;
        for slot in table.find_copies(&name.to_label()) {
            match commit {
                Some(commit) if table.holds_commit(slot, commit.id) => {
                    table.record_commit(slot.index, commit);
                    is_present = true;
                }
                Some(commit) if table.load_field(slot.index, Field::CommitId) == commit.id.0 => {}
                _ => _ = table.set_phase(slot, Phase::Stale),
            }
        }
        is_present
    }

    /// Passes the copy of `name` and `id` to `consume`, in order and in pieces, until that returns false.
    ///
    /// Returns whether the whole block was consumed. The pieces are never bytes of another namespace,
    /// which has its own file. They can be damaged or change, so the caller must verify the owner's checksum.
    pub fn read(&self, name: Name<'_>, id: CommitId, mut consume: impl FnMut(Piece<'_>) -> bool) -> bool {
        let Some(table) = self.find_table(name.namespace) else { return false };
        let Some(slot) = table.find_copies(&name.to_label()).find(|slot| table.holds_commit(*slot, id))
        else {
            return false;
        };
        if table.load_expiry_time(slot.index) <= read_time_ms() {
            return false;
        }
        let (start, block_bytes) =
            (table.layout.get_slot_range(slot.index).start, name.namespace.block_bytes);
        (0..block_bytes).step_by(READ_PIECE_BYTES).all(|offset| {
            let piece = table.mapping.get_piece(start + offset, READ_PIECE_BYTES.min(block_bytes - offset));
            let is_consumed = table.is_unchanged(slot) && consume(piece);
            fence(Ordering::Acquire);
            is_consumed && table.is_unchanged(slot)
        })
    }

    /// Erases the copy of `name`, whose checksum did not match.
    pub fn discard(&self, name: Name<'_>) {
        self.confirm(name, None);
    }

    /// Claims a slot for `name`, if one is free or holds a less popular block, and no copy exists.
    ///
    /// Memory is allocated in the background, ahead of the attempts. So the first attempts in a
    /// namespace, and part of a sudden burst, are refused even though the cache has room.
    pub fn begin_insert(&self, name: Name<'_>, commit: &Commit) -> Option<Insertion> {
        if is_expired(commit) || !self.prepare_access(name.namespace) {
            return None;
        }
        let Some(table) = self.directory.find_table(&self.cluster_name, name.namespace) else {
            self.directory.request_file(&self.cluster_name, name.namespace);
            return None;
        };
        let (label, priority) = (name.to_label(), compute_priority(commit));
        for slot in table.find_copies(&label) {
            if table.load_field(slot.index, Field::CommitId) == commit.id.0 {
                return None;
            }
            table.set_phase(slot, Phase::Stale);
        }
        table.record_use(read_time_ms());
        // Concurrent writers choose the same victim.
        let mut victims = (0..4).map_while(|_| table.find_victim(priority));
        let claim = victims.find_map(|(victim, victim_priority)| {
            let lost_priority = if victim.state.get_phase() == Phase::Valid { victim_priority } else { 0 };
            Some((table.claim_slot(victim, &label, commit)?, lost_priority))
        });
        if table
            .demand
            .record_attempt(label.compute_hash(), claim.map_or(priority, |(_, lost_priority)| lost_priority))
        {
            self.directory.wake_maintenance();
        }
        claim.map(|(slot, _)| Insertion::new(self.directory.clone(), table, slot))
    }

    /// Returns at most `limit` copies that this client should ask their owners about, and then [`confirm`](Self::confirm).
    ///
    /// Copies of epochs outside the ring are left to other clients, and to the confirmation timeout.
    pub fn claim_rechecks(
        &self,
        is_in_ring: impl Fn(&Epoch) -> bool,
        limit: usize,
    ) -> Vec<(Namespace, Epoch, BlockKey)> {
        self.list_tables().iter().flat_map(|table| table.claim_rechecks(&is_in_ring)).take(limit).collect()
    }

    /// Lets any new block replace the copies of `epochs`, which have left the ring.
    pub fn demote_copies(&self, epochs: &[Epoch]) {
        self.list_tables().iter().for_each(|table| table.demote_copies(epochs));
    }

    fn list_tables(&self) -> Vec<Arc<Table>> {
        if !self.directory.prepare_access() {
            return Vec::new();
        }
        let clusters = self.directory.tables.read();
        let tables = clusters.get(&self.cluster_name).into_iter().flat_map(|tables| tables.values());
        tables.filter(|table| self.is_permitted(&table.header.namespace)).cloned().collect()
    }
}

fn is_expired(commit: &Commit) -> bool {
    commit.remaining_age.is_some_and(|age| age.is_zero())
}
