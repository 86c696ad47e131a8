//! The entries, their keys, and their grouping by namespace and tenant.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashTable;
use kvfence_core::eviction::BlockId;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use slab::Slab;

use super::config::{Config, ENTRY_BYTES, PARTITION_BYTES};
use super::secrets::{KeyMemory, SecretSlab};
use super::statistics::TenantUsage;
use crate::block::{AgeOrigin, BlockInfo, BlockName, Confirmation, IdHasher};
use crate::layout::compute_record_bytes;

/// The shards are resized separately, which bounds the time of one insertion.
const SHARD_COUNT: usize = 256;
const NO_SLOT: u32 = u32::MAX;

// `ENTRY_BYTES` assumes this size.
const _: () = assert!(size_of::<Entry>() <= 128);

/// Names one entry. It never matches a later entry in the same slot, even one of the same commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EntryId {
    pub(super) slot: u32,
    serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// In its drive's write queue, without an offset.
    Queued,
    /// In its segment's list, but not readable.
    Writing,
    Stored,
}

/// Towards higher or lower offsets.
#[derive(Clone, Copy)]
pub(super) enum Direction {
    Forward,
    Backward,
}

pub(super) struct Entry {
    pub(super) key: BlockKey,
    pub(super) info: BlockInfo,
    pub(super) offset: u64,
    /// The sequence number of the drive's newest segment at the last use, or 0 without a use.
    pub(super) last_use: u32,
    pub(super) drive_index: u8,
    pub(super) stage: Stage,
    /// Whether the host's memory lacks the block.
    pub(super) is_evicted: bool,
    pub(super) confirmation: Confirmation,
    /// Whether the block is from another node, and has had no use here since that node can no longer return with its own record.
    pub(super) is_moved: bool,
    serial: u64,
    partition_slot: u32,
    previous: u32,
    next: u32,
}

impl Entry {
    pub(super) fn is_sole_copy(&self) -> bool {
        self.is_evicted && self.confirmation == Confirmation::None
    }

    pub(super) fn is_duplicate(&self) -> bool {
        self.confirmation == Confirmation::Written
    }
}

/// A list that is linked through the entries. Each entry is in exactly one.
#[derive(Clone, Copy)]
pub(super) struct EntryList {
    first: u32,
    last: u32,
    pub(super) length: u32,
}

impl Default for EntryList {
    fn default() -> Self {
        Self { first: NO_SLOT, last: NO_SLOT, length: 0 }
    }
}

impl EntryList {
    pub(super) fn get_first(&self) -> Option<u32> {
        (self.length > 0).then_some(self.first)
    }
}

/// The entries that one namespace received between two purges. It is never empty.
pub(super) struct Partition {
    pub(super) namespace: Namespace,
    pub(super) is_purged: bool,
    pub(super) by_age: BTreeSet<(AgeOrigin, u32)>,
    hasher: IdHasher,
    /// The entries with [`Entry::is_evicted`].
    evicted_count: u64,
    /// The entries with [`Entry::is_sole_copy`].
    pub(super) sole_copy_count: u64,
    /// The entries with [`Entry::is_duplicate`].
    duplicate_count: u64,
}

impl Partition {
    fn count_record_bytes(&self) -> u64 {
        compute_record_bytes(self.namespace.block_bytes) as u64
    }
}

#[derive(Default)]
struct Tenant {
    usage: TenantUsage,
    /// The partitions that are not purged, by model version and block size.
    partition_slots: BTreeMap<(Arc<str>, usize), u32>,
}

pub(super) struct Index {
    entries: Slab<Entry>,
    shards: Vec<HashTable<u32>>,
    pub(super) secrets: SecretSlab,
    pub(super) partitions: Slab<Partition>,
    tenants: BTreeMap<Arc<str>, Tenant>,
    /// The partition's slot and the own one of each entry with [`Entry::is_duplicate`].
    duplicates: BTreeSet<(u32, u32)>,
    seed: u64,
    last_serial: u64,
    slot_count: usize,
}

pub(super) fn compute_hash(seed: u64, value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    (seed, value).hash(&mut hasher);
    hasher.finish()
}

/// A table uses the lowest and the highest bits of a hash, so the shard comes from the middle.
fn select_shard(hash: u64) -> usize {
    (hash >> 32) as usize % SHARD_COUNT
}

impl Index {
    pub(super) fn new(config: &Config, key_memory: KeyMemory) -> Self {
        assert!(key_memory.len() >= config.count_key_bytes(), "key_memory is smaller than count_key_bytes");
        Self {
            entries: Slab::with_capacity(config.count_max_entries()),
            // Growing a table reads and hashes every entry again, which would slow down an import.
            shards: (0..SHARD_COUNT)
                .map(|_| HashTable::with_capacity(config.count_max_entries() / SHARD_COUNT))
                .collect(),
            secrets: SecretSlab(key_memory),
            partitions: Slab::new(),
            tenants: BTreeMap::new(),
            duplicates: BTreeSet::new(),
            seed: config.seed,
            last_serial: 0,
            slot_count: 0,
        }
    }

    pub(super) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn count_memory_bytes(&self) -> u64 {
        self.entries.len() as u64 * ENTRY_BYTES + self.partitions.len() as u64 * PARTITION_BYTES
    }

    pub(super) fn get(&self, slot: u32) -> &Entry {
        &self.entries[slot as usize]
    }

    pub(super) fn get_mut(&mut self, slot: u32) -> &mut Entry {
        &mut self.entries[slot as usize]
    }

    pub(super) fn get_id(&self, slot: u32) -> EntryId {
        EntryId { slot, serial: self.get(slot).serial }
    }

    pub(super) fn get_partition(&self, slot: u32) -> &Partition {
        &self.partitions[self.get(slot).partition_slot as usize]
    }

    pub(super) fn count_record_bytes(&self, slot: u32) -> u64 {
        self.get_partition(slot).count_record_bytes()
    }

    /// Whether the entry exists, purged or not.
    pub(super) fn contains(&self, id: EntryId) -> bool {
        self.entries.get(id.slot as usize).is_some_and(|entry| entry.serial == id.serial)
    }

    /// Whether the entry exists and is not purged.
    pub(super) fn is_live(&self, id: EntryId) -> bool {
        self.contains(id) && !self.get_partition(id.slot).is_purged
    }

    /// The only way from a name to an entry. No name leads to a purged partition.
    pub(super) fn find(&self, name: BlockName) -> Option<u32> {
        let Namespace { tenant, model_version, block_bytes } = name.namespace;
        let partition_slot =
            *self.tenants.get(tenant)?.partition_slots.get(&(model_version.clone(), *block_bytes))?;
        let hash = self.partitions[partition_slot as usize].hasher.compute_id(name.key);
        let is_match =
            |&slot: &u32| self.get(slot).key == *name.key && self.get(slot).partition_slot == partition_slot;
        self.shards[select_shard(hash)].find(hash, is_match).copied()
    }

    pub(super) fn compute_block_id(&self, slot: u32) -> BlockId {
        self.get_partition(slot).hasher.compute_id(&self.get(slot).key)
    }

    /// Like [`Self::find`], for the id of a name.
    pub(super) fn find_by_block_id(&self, id: BlockId) -> Option<u32> {
        let is_match = |&slot: &u32| !self.get_partition(slot).is_purged && self.compute_block_id(slot) == id;
        self.shards[select_shard(id)].find(id, is_match).copied()
    }

    /// Every slot is below this number.
    pub(super) fn count_slots(&self) -> usize {
        self.slot_count
    }

    /// Whether `slot` has an entry that is not purged.
    pub(super) fn is_slot_live(&self, slot: u32) -> bool {
        self.entries.contains(slot as usize) && !self.get_partition(slot).is_purged
    }

    /// Whether `slot` has an entry in a segment, purged or not.
    pub(super) fn has_record(&self, slot: u32) -> bool {
        self.entries.get(slot as usize).is_some_and(|entry| entry.stage != Stage::Queued)
    }

    pub(super) fn set_evicted(&mut self, slot: u32, is_evicted: bool) {
        self.update_entry(slot, |entry| entry.is_evicted = is_evicted);
    }

    /// The entry must be in no segment, or within [`Log::update_record`](super::log::Log::update_record).
    pub(super) fn set_confirmation(&mut self, slot: u32, confirmation: Confirmation) {
        let entry = &self.entries[slot as usize];
        if confirmation == Confirmation::Written {
            self.duplicates.insert((entry.partition_slot, slot));
        } else if entry.is_duplicate() {
            self.duplicates.remove(&(entry.partition_slot, slot));
        }
        self.update_entry(slot, |entry| entry.confirmation = confirmation);
    }

    fn update_entry(&mut self, slot: u32, update: impl FnOnce(&mut Entry)) {
        let entry = &mut self.entries[slot as usize];
        let partition = &mut self.partitions[entry.partition_slot as usize];
        partition.evicted_count -= u64::from(entry.is_evicted);
        partition.sole_copy_count -= u64::from(entry.is_sole_copy());
        partition.duplicate_count -= u64::from(entry.is_duplicate());
        update(entry);
        partition.duplicate_count += u64::from(entry.is_duplicate());
        partition.evicted_count += u64::from(entry.is_evicted);
        partition.sole_copy_count += u64::from(entry.is_sole_copy());
    }

    /// Returns the index memory that remains if the duplicates are removed.
    pub(super) fn count_kept_memory_bytes(&self) -> u64 {
        self.count_memory_bytes() - self.duplicates.len() as u64 * ENTRY_BYTES
    }

    /// Returns the size of the tenant's records without its duplicates.
    pub(super) fn count_kept_record_bytes(&self, tenant: &str) -> u64 {
        let Some(tenant) = self.tenants.get(tenant) else { return 0 };
        let partitions = tenant.partition_slots.values().map(|&slot| &self.partitions[slot as usize]);
        let duplicate_bytes =
            partitions.map(|partition| partition.duplicate_count * partition.count_record_bytes());
        tenant.usage.record_bytes - duplicate_bytes.sum::<u64>()
    }

    pub(super) fn find_duplicate(&self) -> Option<u32> {
        self.duplicates.first().map(|&(_, slot)| slot)
    }

    pub(super) fn find_duplicate_of_tenant(&self, tenant: &str) -> Option<u32> {
        let mut partition_slots = self.tenants.get(tenant)?.partition_slots.values();
        let duplicate =
            partition_slots.find_map(|&slot| self.duplicates.range((slot, 0)..=(slot, u32::MAX)).next());
        duplicate.map(|&(_, slot)| slot)
    }

    /// Counts the entries with [`Entry::is_evicted`] that [`Self::purge`] would cover.
    pub(super) fn count_evicted(&self, tenant: &str, model_version: Option<&str>) -> u64 {
        let partitions = self.tenants.get(tenant).into_iter().flat_map(|tenant| &tenant.partition_slots);
        partitions
            .filter(|((version, _), _)| model_version.is_none_or(|expected| expected == &**version))
            .map(|(_, &slot)| self.partitions[slot as usize].evicted_count)
            .sum()
    }

    /// Adds a queued entry that is in no list. The caller has checked that `name` is absent, and the memory limit.
    pub(super) fn insert(&mut self, name: BlockName, info: BlockInfo, drive_index: usize) -> u32 {
        let Namespace { tenant, model_version, block_bytes } = name.namespace;
        let tenant = self.tenants.entry(tenant.clone()).or_default();
        let partition_slot =
            *tenant.partition_slots.entry((model_version.clone(), *block_bytes)).or_insert_with(|| {
                let (namespace, hasher) = (name.namespace.clone(), IdHasher::new(self.seed, name.namespace));
                self.partitions.insert(Partition {
                    namespace,
                    is_purged: false,
                    by_age: BTreeSet::new(),
                    hasher,
                    evicted_count: 0,
                    sole_copy_count: 0,
                    duplicate_count: 0,
                }) as u32
            });
        self.last_serial += 1;
        let slot = self.entries.insert(Entry {
            key: *name.key,
            info,
            offset: 0,
            last_use: 0,
            drive_index: drive_index as u8,
            stage: Stage::Queued,
            is_evicted: false,
            confirmation: Confirmation::None,
            is_moved: false,
            serial: self.last_serial,
            partition_slot,
            previous: NO_SLOT,
            next: NO_SLOT,
        }) as u32;
        self.slot_count = self.slot_count.max(slot as usize + 1);
        let partition = &mut self.partitions[partition_slot as usize];
        partition.by_age.insert((info.age_origin, slot));
        tenant.usage.block_count += 1;
        tenant.usage.record_bytes += partition.count_record_bytes();
        let hash_slot = |&slot: &u32| {
            let entry = &self.entries[slot as usize];
            self.partitions[entry.partition_slot as usize].hasher.compute_id(&entry.key)
        };
        let hash = hash_slot(&slot);
        self.shards[select_shard(hash)].insert_unique(hash, slot, hash_slot);
        slot
    }

    /// Removes an entry that is in no list, and overwrites its key.
    pub(super) fn remove(&mut self, slot: u32) {
        self.secrets.erase(slot);
        self.set_evicted(slot, false);
        self.set_confirmation(slot, Confirmation::None);
        let hash = self.compute_block_id(slot);
        let entry = self.entries.remove(slot as usize);
        let table_entry = self.shards[select_shard(hash)].find_entry(hash, |&other| other == slot);
        table_entry.expect("each entry is in the table").remove();
        let partition = &mut self.partitions[entry.partition_slot as usize];
        assert!(partition.by_age.remove(&(entry.info.age_origin, slot)), "each entry is in its partition");
        if !partition.is_purged {
            let Namespace { tenant: tenant_name, model_version, block_bytes } = &partition.namespace;
            let tenant = self.tenants.get_mut(tenant_name).expect("a live partition has a tenant");
            tenant.usage.block_count -= 1;
            tenant.usage.record_bytes -= partition.count_record_bytes();
            if tenant.usage.block_count == 0 {
                self.tenants.remove(tenant_name);
            } else if partition.by_age.is_empty() {
                tenant.partition_slots.remove(&(model_version.clone(), *block_bytes));
            }
        }
        if partition.by_age.is_empty() {
            self.partitions.remove(entry.partition_slot as usize);
        }
    }

    /// Makes the entry at least as old as `age_origin` says.
    pub(super) fn raise_age(&mut self, slot: u32, age_origin: AgeOrigin) {
        let entry = &mut self.entries[slot as usize];
        if age_origin < entry.info.age_origin {
            let by_age = &mut self.partitions[entry.partition_slot as usize].by_age;
            by_age.remove(&(entry.info.age_origin, slot));
            by_age.insert((age_origin, slot));
            entry.info.age_origin = age_origin;
        }
    }

    /// Makes every entry older by `added_age`.
    pub(super) fn add_age(&mut self, added_age: Duration) {
        let nanoseconds = i64::try_from(added_age.as_nanos()).unwrap_or(i64::MAX);
        let shift = |origin: AgeOrigin| AgeOrigin(origin.0.saturating_sub(nanoseconds));
        self.entries.iter_mut().for_each(|(_, entry)| entry.info.age_origin = shift(entry.info.age_origin));
        for (_, partition) in &mut self.partitions {
            let entries = std::mem::take(&mut partition.by_age).into_iter();
            partition.by_age = entries.map(|(origin, slot)| (shift(origin), slot)).collect();
        }
    }

    /// Marks the matching partitions as purged and returns their number of entries. It visits no entry.
    pub(super) fn purge(&mut self, tenant_name: &str, model_version: Option<&str>) -> u64 {
        let Some(tenant) = self.tenants.get_mut(tenant_name) else { return 0 };
        let previous_count = tenant.usage.block_count;
        tenant.partition_slots.retain(|(version, _), &mut partition_slot| {
            let partition = &mut self.partitions[partition_slot as usize];
            partition.is_purged = model_version.is_none_or(|purged_version| purged_version == &**version);
            if partition.is_purged {
                tenant.usage.block_count -= partition.by_age.len() as u64;
                tenant.usage.record_bytes -= partition.by_age.len() as u64 * partition.count_record_bytes();
            }
            !partition.is_purged
        });
        let remaining_count = tenant.usage.block_count;
        if remaining_count == 0 {
            self.tenants.remove(tenant_name);
        }
        previous_count - remaining_count
    }

    /// Purges every tenant, and overwrites every key now.
    pub(super) fn erase_all(&mut self) {
        self.tenants.clear();
        self.partitions.iter_mut().for_each(|(_, partition)| partition.is_purged = true);
        self.entries.iter().for_each(|(slot, _)| self.secrets.erase(slot as u32));
    }

    pub(super) fn get_usage(&self, tenant: &str) -> TenantUsage {
        self.tenants.get(tenant).map(|tenant| tenant.usage).unwrap_or_default()
    }

    pub(super) fn iter_tenants(&self) -> impl Iterator<Item = (&Arc<str>, TenantUsage)> {
        self.tenants.iter().map(|(name, tenant)| (name, tenant.usage))
    }

    pub(super) fn find_oldest_of_tenant(&self, tenant: &str) -> Option<u32> {
        let partition_slots = self.tenants.get(tenant)?.partition_slots.values();
        let oldest = partition_slots.filter_map(|&slot| self.partitions[slot as usize].by_age.first()).min();
        oldest.map(|&(_, slot)| slot)
    }

    pub(super) fn link(&mut self, list: &mut EntryList, slot: u32) {
        let entry = self.get_mut(slot);
        (entry.previous, entry.next) = (list.last, NO_SLOT);
        match list.last {
            NO_SLOT => list.first = slot,
            last => self.get_mut(last).next = slot,
        }
        list.last = slot;
        list.length += 1;
    }

    pub(super) fn unlink(&mut self, list: &mut EntryList, slot: u32) {
        let Entry { previous, next, .. } = *self.get(slot);
        let from_previous =
            if previous == NO_SLOT { &mut list.first } else { &mut self.get_mut(previous).next };
        assert_eq!(std::mem::replace(from_previous, next), slot, "the entry is in another list");
        let from_next = if next == NO_SLOT { &mut list.last } else { &mut self.get_mut(next).previous };
        assert_eq!(std::mem::replace(from_next, previous), slot, "the entry is in another list");
        list.length -= 1;
    }

    /// Returns the neighbour of a record in its segment's list, if it has the same partition and no gap separates them.
    pub(super) fn find_adjacent_record(&self, slot: u32, direction: Direction) -> Option<EntryId> {
        let (entry, record_bytes) = (self.get(slot), self.count_record_bytes(slot));
        let (other_slot, offset) = match direction {
            Direction::Forward => (entry.next, entry.offset + record_bytes),
            Direction::Backward => (entry.previous, entry.offset.checked_sub(record_bytes)?),
        };
        let other = self.entries.get(other_slot as usize)?;
        (other.partition_slot == entry.partition_slot && other.offset == offset)
            .then(|| self.get_id(other_slot))
    }

    pub(super) fn iter_list(&self, list: &EntryList) -> impl Iterator<Item = u32> {
        std::iter::successors(list.get_first(), |&slot| {
            Some(self.get(slot).next).filter(|&next| next != NO_SLOT)
        })
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        self.erase_all();
    }
}
