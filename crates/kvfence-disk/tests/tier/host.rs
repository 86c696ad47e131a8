//! A block store with a manual clock. Its blocks and buffers are scattered, as in an arena.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{AgeOrigin, BlockInfo, BlockName, TenantLimits};
use kvfence_disk::completion::{LoadedBlock, ReadCompletion};
use kvfence_disk::io::{Host, PinnedBlock, ReadBuffer, SecretMemory};
use kvfence_disk::layout::{PAGE_BYTES, SECTOR_BYTES};
use kvfence_disk::state::{FinishedRead, ReadFailure, WaiterId};
use parking_lot::{Condvar, Mutex};

/// Every 16 bytes of a block begin with this.
pub const PLAINTEXT_MARK: &[u8; 8] = b"PLAINTXT";

#[derive(Clone)]
pub struct Block {
    pub namespace: Namespace,
    pub key: BlockKey,
    pub info: BlockInfo,
    pub bytes: Arc<[u8]>,
}

impl Block {
    /// `commit_number` determines the bytes, and is also the age origin.
    pub fn new(tenant: &str, key_number: u64, commit_number: u64, block_bytes: usize) -> Self {
        let mut key = BlockKey([0; 32]);
        key.0[..8].copy_from_slice(PLAINTEXT_MARK);
        key.0[8..16].copy_from_slice(&key_number.to_le_bytes());
        let create_word = |index: u64| [*PLAINTEXT_MARK, (commit_number << 32 | index).to_le_bytes()];
        let words: Vec<_> = (0..block_bytes.div_ceil(16) as u64).map(create_word).collect();
        let bytes: Arc<[u8]> = words.as_flattened().as_flattened()[..block_bytes].into();
        let info = BlockInfo {
            commit_id: CommitId(commit_number),
            checksum: Checksum::compute(&key, &bytes),
            age_origin: AgeOrigin(commit_number as i64),
            placement: Placement::from_run_key(&BlockKey([key_number as u8; 32])),
            first_child: Default::default(),
            position: 3,
        };
        Self {
            namespace: Namespace { tenant: tenant.into(), model_version: "v1".into(), block_bytes },
            key,
            info,
            bytes,
        }
    }

    pub fn name(&self) -> BlockName<'_> {
        BlockName { namespace: &self.namespace, key: &self.key }
    }
}

/// Counts itself while it exists.
struct Counted(Arc<AtomicUsize>);

impl Counted {
    fn new(counter: &Arc<AtomicUsize>) -> Self {
        counter.fetch_add(1, Ordering::SeqCst);
        Self(counter.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::SeqCst);
    }
}

/// Whole pages are contiguous, and the tail has pieces of three sectors.
fn iter_piece_sizes(byte_count: usize) -> impl Iterator<Item = usize> {
    let tail_bytes = byte_count % PAGE_BYTES;
    let tail = (0..tail_bytes)
        .step_by(3 * SECTOR_BYTES)
        .map(move |start| (tail_bytes - start).min(3 * SECTOR_BYTES));
    std::iter::repeat_n(PAGE_BYTES, byte_count / PAGE_BYTES).chain(tail)
}

pub struct Pinned {
    bytes: Arc<[u8]>,
    _counted: Counted,
}

impl PinnedBlock for Pinned {
    fn iter_slices(&self) -> impl Iterator<Item = &[u8]> {
        iter_piece_sizes(self.bytes.len()).scan(&*self.bytes, |rest, size| rest.split_off(..size))
    }
}

pub struct Buffer {
    pieces: Vec<SecretMemory>,
    _counted: Counted,
}

impl ReadBuffer for Buffer {
    fn iter_slices_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.pieces.iter_mut().map(|piece| &mut **piece)
    }
}

pub type Answer = Result<(BlockInfo, Vec<u8>), ReadFailure>;

#[derive(Default)]
pub struct Store {
    pub blocks: HashMap<CommitId, Block>,
    pub answers: HashMap<WaiterId, Answer>,
    pub limits: TenantLimits,
    pub is_memory_full: bool,
    /// Runs under the store's lock for each block that returns from a drive.
    #[allow(clippy::type_complexity, reason = "a closure type")]
    pub check_hit: Option<Box<dyn Fn(BlockName, BlockInfo, &[u8]) + Send>>,
}

impl Store {
    fn answer_waiters(&mut self, waiters: Vec<WaiterId>, answer: &Answer) {
        for waiter in waiters {
            assert!(self.answers.insert(waiter, answer.clone()).is_none(), "a waiter ends once");
        }
    }
}

#[derive(Default)]
pub struct TestHost {
    pub store: Mutex<Store>,
    pub answered: Condvar,
    pub now: Mutex<Timestamp>,
    pub pin_count: Arc<AtomicUsize>,
    pub buffer_count: Arc<AtomicUsize>,
}

impl Host for TestHost {
    type Block = Pinned;
    type Buffer = Buffer;

    fn get_time(&self) -> Timestamp {
        *self.now.lock()
    }

    fn pin_block(&self, name: BlockName, commit_id: CommitId) -> Option<Pinned> {
        let block = self.store.lock().blocks.get(&commit_id).cloned()?;
        assert_eq!(block.name(), name);
        Some(Pinned { bytes: block.bytes, _counted: Counted::new(&self.pin_count) })
    }

    fn allocate_buffer(&self, name: BlockName) -> Option<Buffer> {
        let sizes = iter_piece_sizes(name.namespace.block_bytes.next_multiple_of(SECTOR_BYTES));
        let pieces = sizes.map(|size| SecretMemory::map(size).unwrap()).collect();
        (!self.store.lock().is_memory_full)
            .then(|| Buffer { pieces, _counted: Counted::new(&self.buffer_count) })
    }

    fn complete_reads(&self, mut completion: ReadCompletion<Buffer>) {
        let mut store = self.store.lock();
        for FinishedRead { waiters, result } in completion.finish(store.limits, self.get_time()) {
            let answer = result.map(|LoadedBlock { key, info, buffer }| {
                let name = BlockName { namespace: completion.namespace(), key: &key };
                let mut bytes = Vec::from_iter(buffer.pieces.iter().map(|piece| &**piece)).concat();
                assert!(
                    bytes.drain(name.namespace.block_bytes..).all(|byte| byte == 0),
                    "the padding is not zeroed"
                );
                store.check_hit.iter().for_each(|check_hit| check_hit(name, info, &bytes));
                (info, bytes)
            });
            store.answer_waiters(waiters, &answer);
        }
        self.answered.notify_all();
    }

    fn fail_reads(&self, waiters: Vec<WaiterId>, failure: ReadFailure) {
        self.store.lock().answer_waiters(waiters, &Err(failure));
        self.answered.notify_all();
    }
}
