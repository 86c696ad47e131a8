//! Blocks with known bytes, and caches with short time limits.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, CommitId};
use kvfence_core::ring::{Epoch, Generation};
use kvfence_host_cache::{Admission, CacheKey, HostCache, Insertion, Settings, Timing};
use kvfence_net::clock::read_clock;
use tempfile::TempDir;

pub const EPOCH: Epoch = Epoch { generation: Generation([7; 16]), revision: 3, incarnation: 9 };
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// The record, the buckets and the descriptor of a small block.
pub const INDEX_BYTES_PER_SLOT: usize = 280;
pub const MIB: usize = 1 << 20;

/// A block whose bytes have the tenant's first letter in their high four bits.
#[derive(Clone)]
pub struct Block {
    pub namespace: Namespace,
    pub key: BlockKey,
    pub commit: Commit,
    index: u64,
}

impl Block {
    pub fn new(tenant: &str, block_bytes: usize, index: u64, popularity: u32) -> Self {
        Self {
            namespace: Namespace { tenant: tenant.into(), model_version: "model".into(), block_bytes },
            key: BlockKey(*blake3::hash(&index.to_le_bytes()).as_bytes()),
            commit: Commit { id: CommitId(index), checksum: Checksum(0), popularity, remaining_age: None },
            index,
        }
    }

    pub fn get_cache_key(&self) -> CacheKey<'_> {
        CacheKey { namespace: &self.namespace, key: &self.key, epoch: EPOCH }
    }

    pub fn get_tenant_bits(&self) -> u8 {
        self.namespace.tenant.as_bytes()[0] << 4
    }

    pub fn generate_bytes(&self) -> Vec<u8> {
        let pattern: Vec<u8> = (0..61)
            .map(|shift| self.get_tenant_bits() | ((self.index >> shift) + shift) as u8 & 15)
            .collect();
        let mut bytes = pattern.repeat(self.namespace.block_bytes.div_ceil(61));
        bytes.truncate(self.namespace.block_bytes);
        bytes
    }

    pub fn confirm(&self, cache: &HostCache) -> bool {
        cache.confirm(self.get_cache_key(), Some(&self.commit), read_clock())
    }

    pub fn record_hit(&self, cache: &HostCache) -> bool {
        let reader = cache.find_copy(self.get_cache_key(), self.commit.id);
        reader.map(|reader| reader.record_hit(&self.commit, read_clock())).is_some()
    }

    pub fn discard(&self, cache: &HostCache) {
        cache.confirm(self.get_cache_key(), None, read_clock());
    }

    pub fn begin_admission(&self, cache: &HostCache) -> Option<Admission> {
        cache.begin_admission(self.get_cache_key(), &self.commit, read_clock())
    }

    pub fn try_admit(&self, cache: &HostCache) -> bool {
        let Some(mut admission) = self.begin_admission(cache) else { return false };
        self.generate_bytes().chunks(100_000).for_each(|piece| admission.write(piece));
        admission.publish();
        true
    }

    pub fn begin_insert(&self, cache: &HostCache) -> Option<Insertion> {
        cache.begin_insert(self.get_cache_key(), &self.commit, read_clock())
    }

    pub fn try_insert(&self, cache: &HostCache) -> bool {
        let Some(mut insertion) = self.begin_insert(cache) else { return false };
        self.generate_bytes().chunks(100_000).for_each(|piece| insertion.write(piece));
        insertion.publish();
        true
    }

    pub fn read(&self, cache: &HostCache) -> Option<Vec<u8>> {
        self.read_and_inspect(cache, |_| ())
    }

    pub fn read_and_inspect(&self, cache: &HostCache, mut inspect: impl FnMut(&[u8])) -> Option<Vec<u8>> {
        let reader = cache.find_copy(self.get_cache_key(), self.commit.id)?;
        let mut bytes = Vec::new();
        let is_complete = reader.read(|piece| {
            inspect(piece);
            bytes.extend(piece);
            true
        });
        is_complete.then_some(bytes)
    }

    /// Acts as a client does, and returns whether the block came from the cache.
    pub fn restore(&self, cache: &HostCache) -> bool {
        if self.record_hit(cache) {
            if self.read(cache) == Some(self.generate_bytes()) {
                return true;
            }
            self.discard(cache);
        }
        self.try_insert(cache);
        false
    }
}

pub fn create_blocks(tenant: &str, block_bytes: usize, count: usize, popularity: u32) -> Vec<Block> {
    (0..count as u64).map(|index| Block::new(tenant, block_bytes, index, popularity)).collect()
}

pub fn count_hits(cache: &HostCache, blocks: &[Block]) -> usize {
    blocks.iter().filter(|block| block.restore(cache)).count()
}

/// Restores `blocks` until all of them are hits in one pass.
#[track_caller]
pub fn fill_cache(cache: &HostCache, blocks: &[Block]) {
    wait_until("all blocks are cached", || count_hits(cache, blocks) == blocks.len());
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out until: {description}");
        sleep(Duration::from_millis(2));
    }
}

pub fn create_directory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

/// Returns settings with frequent sweeps, in which no copy expires during a test.
pub fn create_settings(directory: &Path, capacity_bytes: usize) -> Settings {
    let timing = Timing {
        sweep_interval: Duration::from_millis(20),
        confirmation_timeout: Duration::from_secs(600),
        replacement_timeout: Duration::from_secs(10),
        unused_file_timeout: Duration::from_secs(600),
        ..Timing::default()
    };
    Settings { capacity_bytes: capacity_bytes as u64, directory: directory.to_owned(), timing }
}

pub fn open_cache(settings: &Settings) -> Arc<HostCache> {
    HostCache::open(settings.clone(), "cluster", None)
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

pub fn measure_allocated_bytes(directory: &Path) -> usize {
    list_files(directory)
        .iter()
        .filter_map(|path| fs::metadata(path).ok())
        .map(|file| file.blocks() as usize * 512)
        .sum()
}

/// Whether a page of `content` starts as `block` does.
pub fn contains_block(content: &[u8], block: &Block) -> bool {
    let start = &block.generate_bytes()[..61];
    content.chunks(4096).any(|page| page.starts_with(start))
}

pub fn contains_bytes(directory: &Path, block: &Block) -> bool {
    list_files(directory).iter().any(|path| contains_block(&fs::read(path).unwrap_or_default(), block))
}

pub fn begin_insertion(cache: &HostCache, block: &Block) -> Insertion {
    let mut insertion = None;
    wait_until("a slot is free", || {
        insertion = block.begin_insert(cache);
        insertion.is_some()
    });
    insertion.unwrap()
}

#[track_caller]
pub fn wait_for_problem(cache: &HostCache, block: &Block, expected: &str) {
    wait_until(expected, || {
        assert!(!block.restore(cache));
        cache.get_status().problem.is_some_and(|problem| problem.contains(expected))
    });
}
