//! An LRU cache of blocks that the processes of one host share. It is the fastest cache that a
//! peer's client could have: it never asks a server, verifies nothing and does not survive a crash.

#![allow(unsafe_code)]

use std::fs::File;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use kvfence_core::keys::BlockKey;
use memmap2::{MmapOptions, MmapRaw};

/// Slots in which one key can be. The least recently used of them is replaced.
const WAY_COUNT: usize = 64;
const WRITER_FLAG: u64 = 1 << 63;

#[repr(C)]
struct Slot {
    /// The key's short hash.
    tag: AtomicU64,
    last_use_nanoseconds: AtomicU64,
    /// The number of readers, plus [`WRITER_FLAG`] during a replacement.
    lock: AtomicU64,
}

/// A mapped file with the slots, followed by their blocks.
pub struct SharedLru {
    mapping: MmapRaw,
    slot_count: usize,
    block_bytes: usize,
}

fn read_time_nanoseconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

impl SharedLru {
    /// Opens or creates the cache in `directory`, and prefaults it.
    pub fn open(directory: &Path, capacity_bytes: usize, block_bytes: usize) -> anyhow::Result<Self> {
        let slot_count = capacity_bytes / block_bytes.max(1) / WAY_COUNT * WAY_COUNT;
        ensure!(
            slot_count > 0,
            "the host cache has {capacity_bytes} bytes; expected {WAY_COUNT} blocks or more"
        );
        let path = directory.join(format!("lru-{slot_count}-{block_bytes}"));
        let length = (slot_count * (size_of::<Slot>() + block_bytes)) as u64;
        let map_file = || {
            let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
            rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, length)?;
            MmapOptions::new().populate().map_raw(&file)
        };
        let mapping = map_file().with_context(|| format!("cannot map {}", path.display()))?;
        Ok(Self { mapping, slot_count, block_bytes })
    }

    /// Returns each slot that `key` can be in, with the address of its block.
    fn list_ways(&self, key: &BlockKey) -> impl Iterator<Item = (&Slot, *mut u8)> {
        // SAFETY: the page-aligned mapping starts with `slot_count` slots, which consist of atomics.
        let slots =
            unsafe { std::slice::from_raw_parts(self.mapping.as_ptr().cast::<Slot>(), self.slot_count) };
        let blocks = self.mapping.as_mut_ptr().wrapping_add(size_of_val(slots));
        // The short hash selects the server, so other bytes select the set.
        let set_index = usize::from_le_bytes(key.0.as_chunks().0[1]) % (self.slot_count / WAY_COUNT);
        let indexes = set_index * WAY_COUNT..(set_index + 1) * WAY_COUNT;
        indexes.map(move |index| (&slots[index], blocks.wrapping_add(index * self.block_bytes)))
    }

    /// Copies the block of `key` to `destination`. Returns whether the cache held it.
    pub fn read_block(&self, key: &BlockKey, destination: &mut [u8]) -> bool {
        let has_key = |slot: &Slot| slot.tag.load(Relaxed) == key.to_short_hash();
        let Some((slot, address)) = self.list_ways(key).find(|(slot, _)| has_key(slot)) else { return false };
        let is_hit = slot.lock.fetch_add(1, Acquire) < WRITER_FLAG && has_key(slot);
        if is_hit {
            // SAFETY: the block lies in the mapping, and the reader count excludes writers.
            destination.copy_from_slice(unsafe { std::slice::from_raw_parts(address, self.block_bytes) });
            slot.last_use_nanoseconds.store(read_time_nanoseconds(), Relaxed);
        }
        slot.lock.fetch_sub(1, Release);
        is_hit
    }

    /// Inserts `block`, unless the cache holds `key` or the victim is in use.
    pub fn insert_block(&self, key: &BlockKey, block: &[u8]) {
        if self.list_ways(key).any(|(slot, _)| slot.tag.load(Relaxed) == key.to_short_hash()) {
            return;
        }
        let victim = self.list_ways(key).min_by_key(|(slot, _)| slot.last_use_nanoseconds.load(Relaxed));
        let (slot, address) = victim.expect("a set has slots");
        if slot.lock.compare_exchange(0, WRITER_FLAG, Acquire, Relaxed).is_ok() {
            slot.last_use_nanoseconds.store(read_time_nanoseconds(), Relaxed);
            slot.tag.store(key.to_short_hash(), Relaxed);
            // SAFETY: the block lies in the mapping, and the writer flag excludes all other access.
            unsafe { std::slice::from_raw_parts_mut(address, self.block_bytes) }.copy_from_slice(block);
            slot.lock.fetch_sub(WRITER_FLAG, Release);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_mappings_share_blocks_and_evict_the_least_recently_used() {
        let directory = tempfile::tempdir().unwrap();
        let [writer, reader] =
            [(); 2].map(|()| SharedLru::open(directory.path(), WAY_COUNT * 64, 64).unwrap());
        let insert_block = |value: u8| writer.insert_block(&BlockKey([value; 32]), &[value; 64]);
        let holds_block = |value: u8| {
            let mut block = [0; 64];
            reader.read_block(&BlockKey([value; 32]), &mut block) && block == [value; 64]
        };
        (1..=WAY_COUNT as u8).for_each(insert_block);
        assert!(holds_block(1));
        insert_block(200);
        assert_eq!([1, 2, 3, 200].map(holds_block), [true, false, true, true]);
    }
}
