//! Copies of popular and recently used blocks in shared memory, for the clients of one host.
//!
//! This crate only stores. It never decides that a copy is a hit: the client asks the owning node on
//! every use, and verifies the bytes against that node's checksum. No stopped process can block a
//! method, and every failure is a miss. The crate installs no signal handler and keeps no mapping of a file.
//! `docs/host-cache.md` describes the behaviour, and
//! `journal/host-cache.md` the reasons.

mod admission;
mod allocation;
mod backlog;
mod buckets;
mod budget;
mod candidate;
mod clock;
mod demand;
mod descriptor;
mod directory;
mod file;
mod headroom;
mod hit;
mod insertion;
mod layout;
mod locks;
mod maintenance;
mod pages;
mod policy;
mod reader;
mod record;
mod reservation;
mod settings;
mod shared_file;
mod slot_format;
mod sweep;
mod table;
mod thread;
mod victims;

use std::collections::HashSet;
use std::sync::{Arc, mpsc};
use std::time::Duration;

pub use admission::{Admission, StoredCopy};
use backlog::{Candidate, Job};
use clock::read_time_ms;
use directory::Directory;
pub use directory::Status;
pub use file::{Cleared, clear};
pub use insertion::Insertion;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, CommitId, POPULARITY_PER_USE};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_net::sync::RwLock;
pub use reader::Reader;
use record::{Label, Phase, Record};
pub use settings::{MAX_CAPACITY_BYTES, Settings, Timing, resolve_directory};
use slot_format::SlotFormat;
use table::Table;

/// Identifies a block on one node.
#[derive(Clone, Copy, Debug)]
pub struct CacheKey<'a> {
    /// The block's namespace.
    pub namespace: &'a Namespace,
    /// The block's key.
    pub key: &'a BlockKey,
    /// The epoch of the node that holds the block.
    pub epoch: Epoch,
}

impl CacheKey<'_> {
    fn to_label(self) -> Label {
        Label::new(self.namespace, self.key, &self.epoch)
    }
}

fn compute_slot_bytes(namespace: &Namespace) -> usize {
    namespace.block_bytes.next_multiple_of(rustix::param::page_size())
}

/// One client's access to the host cache.
pub struct HostCache {
    directory: Arc<Directory>,
    cluster_name: Arc<str>,
    tenants: RwLock<Option<HashSet<String>>>,
}

impl HostCache {
    /// Opens the cache for a client that may read `tenants`, or all tenants for `None`.
    ///
    /// The cache attaches in the background. It acts as empty until then, or if that is impossible.
    pub fn open(settings: Settings, cluster_name: &str, tenants: Option<&[String]>) -> Arc<Self> {
        let directory = thread::open_directory(settings);
        let cache = Self { directory, cluster_name: cluster_name.into(), tenants: RwLock::default() };
        cache.set_tenants(tenants);
        cache.start_maintenance();
        Arc::new(cache)
    }

    /// Replaces the `tenants` of [`Self::open`].
    pub fn set_tenants(&self, tenants: Option<&[String]>) {
        *self.tenants.write() = tenants.map(|tenants| tenants.iter().cloned().collect());
    }

    /// Starts the background thread, if every earlier attempt has failed.
    pub fn start_maintenance(&self) {
        thread::start_thread(&self.directory);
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
        self.tenants.read().as_ref().is_none_or(|tenants| tenants.contains(&*namespace.tenant))
    }

    fn may_access(&self, namespace: &Namespace) -> bool {
        !self.directory.is_inherited() && self.is_permitted(namespace)
    }

    fn find_table(&self, namespace: &Namespace) -> Option<Arc<Table>> {
        self.may_access(namespace)
            .then(|| self.directory.find_table(&self.cluster_name, SlotFormat::new(namespace)))?
    }

    /// Whether `cache_key` has a complete copy, of any commit. It writes nothing.
    pub fn has_copy(&self, cache_key: CacheKey<'_>) -> bool {
        let table = self.find_table(cache_key.namespace);
        table.is_some_and(|table| table.remember_copy(cache_key.to_label()))
    }

    /// Returns the copy of `cache_key` and `id`, if it is complete and has not reached its maximum age. It writes nothing.
    pub fn find_copy(&self, cache_key: CacheKey<'_>, id: CommitId) -> Option<Reader> {
        let table = self.find_table(cache_key.namespace)?;
        let slot = table.take_copy(cache_key.to_label(), |record| {
            record.commit_id == id.0 && read_time_ms() < record.deadline_ms
        })?;
        Some(Reader { directory: self.directory.clone(), table, slot })
    }

    /// Applies the owner's answer about `cache_key` to a request that was sent at `sent_at`. Returns whether a copy of
    /// `commit` is there.
    ///
    /// That copy gets the answer's popularity and age limit, unless it has those of a later request. Any other copy of
    /// `cache_key` is erased.
    pub fn confirm(&self, cache_key: CacheKey<'_>, commit: Option<&Commit>, sent_at: Timestamp) -> bool {
        let Some(table) = self.find_table(cache_key.namespace) else { return false };
        let (now_ms, mut is_present) = (read_time_ms(), false);
        for slot in table.find_copies(cache_key.to_label()) {
            let commit = commit.filter(|commit| commit.id.0 == slot.record.commit_id);
            let record = commit.map(|commit| slot.record.apply_answer(commit, sent_at));
            match record.filter(|record| now_ms < record.deadline_ms) {
                Some(record) if record.phase == Phase::Valid => {
                    table.update_slot(slot.index, record);
                    table.record_use();
                    is_present = true;
                }
                Some(_) => {}
                None => table.invalidate_slot(&slot),
            }
        }
        is_present
    }

    /// Begins to admit a block that is arriving, unless it would get no slot or the cache's thread has enough work.
    /// `commit` is the answer to a request that was sent at or after `sent_at`. It accesses no file.
    pub fn begin_admission(
        &self,
        cache_key: CacheKey<'_>,
        commit: &Commit,
        sent_at: Timestamp,
    ) -> Option<Admission> {
        Admission::begin(&self.directory, self.create_candidate(cache_key, commit, sent_at)?)
    }

    /// Like [`Self::begin_admission`], but the calling thread claims the slot and writes to the file, and so can wait
    /// for other writes to it. The attempt is refused if the cache's thread has not allocated a slot yet.
    pub fn begin_insert(
        &self,
        cache_key: CacheKey<'_>,
        commit: &Commit,
        sent_at: Timestamp,
    ) -> Option<Insertion> {
        self.create_candidate(cache_key, commit, sent_at)?.claim_slot(&self.directory).ok()
    }

    /// Begins to copy a block that is being stored, if this process tends to restore what it stores, and on the
    /// conditions of [`Self::begin_admission`]. The store then counts as one use. It accesses no file.
    pub fn begin_store(&self, namespace: &Namespace, key: &BlockKey) -> Option<StoredCopy> {
        self.may_access(namespace).then_some(())?;
        let label = Label::create_without_epoch(namespace, key);
        let protected_until_ms = {
            let mut policy = self.directory.policy.lock();
            policy.record_store(label.compute_key_hash(), compute_slot_bytes(namespace)).then_some(())?;
            policy.compute_protection_end(read_time_ms())
        };
        let record = Record::new(Phase::Valid, label, CommitId(0));
        let record = Record { popularity: POPULARITY_PER_USE, protected_until_ms, ..record };
        let candidate =
            Candidate { cluster_name: self.cluster_name.clone(), namespace: namespace.clone(), record };
        Admission::begin(&self.directory, candidate).map(StoredCopy)
    }

    /// Records a miss of `cache_key`.
    fn create_candidate(
        &self,
        cache_key: CacheKey<'_>,
        commit: &Commit,
        sent_at: Timestamp,
    ) -> Option<Candidate> {
        let (label, namespace, now_ms) = (cache_key.to_label(), cache_key.namespace, read_time_ms());
        let mut record = Record::new(Phase::Valid, label, commit.id).apply_answer(commit, sent_at);
        if record.deadline_ms <= now_ms || !self.may_access(namespace) {
            return None;
        }
        let mut policy = self.directory.policy.lock();
        policy.record_miss(label.compute_key_hash(), compute_slot_bytes(namespace));
        record.protected_until_ms = policy.compute_protection_end(now_ms);
        Some(Candidate { cluster_name: self.cluster_name.clone(), namespace: namespace.clone(), record })
    }

    /// Returns once the cache's thread has done the work that was submitted before, or after `timeout`.
    pub fn flush(&self, timeout: Duration) {
        if !self.directory.is_inherited() {
            let (sender, receiver) = mpsc::sync_channel(1);
            self.directory.submit_job(Job::Notify(sender));
            _ = receiver.recv_timeout(timeout);
        }
    }

    /// Returns the copies that this client should ask their owners about, and then [`confirm`](Self::confirm). The
    /// iterator reads the files as it advances, with a buffer of fixed size.
    ///
    /// A copy stays due for all clients until one has confirmed it, because any client may fail to get an answer.
    /// Copies of epochs outside the ring are left to other clients, and to the confirmation timeout.
    pub fn list_rechecks<F: Fn(&Epoch) -> bool + Clone>(
        self: &Arc<Self>,
        is_in_ring: F,
    ) -> impl Iterator<Item = (Namespace, Epoch, BlockKey)> + use<F> {
        let cache = self.clone();
        self.list_tables().into_iter().flat_map(move |table| {
            let cache = cache.clone();
            table.list_rechecks(is_in_ring.clone(), move |namespace| cache.is_permitted(namespace))
        })
    }

    /// Lets any new block replace the copies of `epochs`, which have left the ring.
    pub fn demote_copies(&self, epochs: &[Epoch]) {
        self.list_tables().iter().for_each(|table| table.demote_copies(epochs));
    }

    fn list_tables(&self) -> Vec<Arc<Table>> {
        if self.directory.is_inherited() {
            return Vec::new();
        }
        let clusters = self.directory.tables.read();
        let tables = clusters.get(&*self.cluster_name).into_iter().flat_map(|tables| tables.values());
        tables.cloned().collect()
    }
}
