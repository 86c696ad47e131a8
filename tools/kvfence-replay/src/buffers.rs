//! A bounded pool of prefaulted block buffers, and the comparison of their contents.
//!
//! A popular block often returns to a buffer that held it before. Every byte that the comparison
//! of the next use is certain to read is therefore zeroed when a buffer is released, so that a
//! client that reports a hit without writing the block cannot pass.

#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, ensure};
use kvfence_core::limits::MAX_BLOCK_BYTES;
use kvfence_standin::BlockSeed;
use memmap2::{Advice, MmapMut, MmapRaw};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::sync::Semaphore;

use crate::cpu::count_cores;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const CACHE_LINE_BYTES: usize = 64;
/// Sampled verification compares the first word, the last word and this many evenly spaced words.
const SPACED_SAMPLE_COUNT: usize = 8;
/// Sampled verification compares all bytes of one hit in this many.
const FULL_COMPARISON_PERIOD: u32 = 128;

/// How much of each hit is compared with the stand-in state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Verification {
    /// Every byte of every hit.
    Full,
    /// Ten words of every hit, and every byte of one hit in 128.
    Sampled,
}

/// One mapping, divided into buffers of one block each.
pub struct BufferPool {
    mapping: MmapRaw,
    shared_file: Option<File>,
    block_bytes: usize,
    buffer_count: usize,
    verification: Verification,
    free_slots: Mutex<Vec<Slot>>,
    /// Has one permit for each free slot, and serves waiting requests in order of arrival.
    permits: Semaphore,
}

#[derive(Clone, Copy)]
struct Slot {
    offset: usize,
    /// Selects the sampled words of the current use.
    sample_phase: u32,
}

impl BufferPool {
    /// Maps and prefaults `buffer_count` buffers in private memory, on huge pages if available.
    pub fn new(
        block_bytes: usize,
        buffer_count: usize,
        verification: Verification,
    ) -> anyhow::Result<Arc<Self>> {
        Self::create(block_bytes, buffer_count, verification, None)
    }

    /// Like [`Self::new`], in memory that a child process can map through [`Self::get_shared_path`].
    pub fn new_shared(
        block_bytes: usize,
        buffer_count: usize,
        verification: Verification,
    ) -> anyhow::Result<Arc<Self>> {
        let file = memfd_create("kvfence-replay", MemfdFlags::CLOEXEC)?;
        Self::create(block_bytes, buffer_count, verification, Some(file.into()))
    }

    fn create(
        block_bytes: usize,
        buffer_count: usize,
        verification: Verification,
        shared_file: Option<File>,
    ) -> anyhow::Result<Arc<Self>> {
        ensure!(
            (CACHE_LINE_BYTES..=MAX_BLOCK_BYTES).contains(&block_bytes),
            "the block size is {block_bytes} bytes; expected {CACHE_LINE_BYTES} to {MAX_BLOCK_BYTES}"
        );
        let stride = block_bytes.next_multiple_of(CACHE_LINE_BYTES);
        let required_bytes = stride.saturating_mul(buffer_count.max(1));
        let machine_bytes = crate::cpu::read_memory_bytes();
        ensure!(
            required_bytes < machine_bytes,
            "{buffer_count} buffers of {block_bytes} bytes exceed the machine's {machine_bytes} bytes of memory"
        );
        let length = required_bytes.next_multiple_of(HUGE_PAGE_BYTES);
        let mapping = match &shared_file {
            Some(file) => file.set_len(length as u64).and_then(|()| MmapRaw::map_raw(file)),
            None => MmapMut::map_anon(length).map(MmapRaw::from),
        };
        let mapping = mapping.with_context(|| format!("cannot map {length} bytes of buffers"))?;
        prefault_mapping(&mapping, shared_file.is_some());
        let slots = (0..buffer_count)
            .rev()
            .map(|index| Slot { offset: index * stride, sample_phase: rand::random() });
        Ok(Arc::new(Self {
            mapping,
            shared_file,
            block_bytes,
            buffer_count,
            verification,
            free_slots: Mutex::new(slots.collect()),
            permits: Semaphore::new(buffer_count),
        }))
    }

    /// The size of each buffer.
    pub fn block_bytes(&self) -> usize {
        self.block_bytes
    }

    /// The number of buffers, free or in use.
    pub fn buffer_count(&self) -> usize {
        self.buffer_count
    }

    /// How the buffers are compared.
    pub fn verification(&self) -> Verification {
        self.verification
    }

    /// Returns the path under which another process can open a pool from [`Self::new_shared`].
    pub fn get_shared_path(&self) -> Option<PathBuf> {
        let descriptor = self.shared_file.as_ref()?.as_raw_fd();
        Some(format!("/proc/{}/fd/{descriptor}", std::process::id()).into())
    }

    /// Waits until `count` buffers are free and takes them.
    ///
    /// # Panics
    /// If `count` exceeds [`Self::buffer_count`].
    pub async fn acquire_buffers(self: &Arc<Self>, count: usize) -> Vec<BlockBuffer> {
        assert!(count <= self.buffer_count, "{count} buffers requested from a pool of {}", self.buffer_count);
        self.permits.acquire_many(count as u32).await.expect("the semaphore is never closed").forget();
        let mut free_slots = self.free_slots.lock();
        let start = free_slots.len() - count;
        free_slots.drain(start..).rev().map(|slot| BlockBuffer { pool: self.clone(), slot }).collect()
    }
}

/// Touches every page from several threads, because one thread faults only about 1 to 10 GB/s.
fn prefault_mapping(mapping: &MmapRaw, is_shared: bool) {
    // Huge pages are an optimization; the kernel may not offer them.
    _ = mapping.advise(Advice::HugePage);
    // SAFETY: the mapping is writable, and no buffer has been handed out yet.
    let memory = unsafe { std::slice::from_raw_parts_mut(mapping.as_mut_ptr(), mapping.len()) };
    let part_bytes = memory.len().div_ceil(count_cores().min(8)).next_multiple_of(HUGE_PAGE_BYTES);
    thread::scope(|scope| {
        for part in memory.chunks_mut(part_bytes) {
            scope.spawn(move || {
                for page in part.chunks_mut(HUGE_PAGE_BYTES) {
                    page[0] = std::hint::black_box(0);
                    if is_shared {
                        // Shared memory gets huge pages only on request.
                        const MADV_COLLAPSE: libc::c_int = 25;
                        // SAFETY: the range is mapped, and this advice preserves its contents.
                        unsafe { libc::madvise(page.as_mut_ptr().cast(), page.len(), MADV_COLLAPSE) };
                    }
                    page.iter_mut().step_by(4096).for_each(|byte| *byte = std::hint::black_box(0));
                }
            });
        }
    });
}

/// Exclusive use of the memory of one block. Dropping it erases the memory, which takes as long as
/// a `memset` under [`Verification::Full`], and returns it to the pool.
pub struct BlockBuffer {
    pool: Arc<BufferPool>,
    slot: Slot,
}

impl BlockBuffer {
    /// The buffer's byte offset in the pool's mapping.
    pub fn offset(&self) -> usize {
        self.slot.offset
    }

    pub(crate) fn get_address(&self) -> *mut u8 {
        self.pool.mapping.as_mut_ptr().wrapping_add(self.slot.offset)
    }

    pub(crate) fn block_bytes(&self) -> usize {
        self.pool.block_bytes
    }

    /// The buffer's memory.
    pub fn as_slice(&self) -> &[u8] {
        // SAFETY: the slot lies in the mapping, which `self.pool` keeps alive, and has one owner.
        unsafe { std::slice::from_raw_parts(self.get_address(), self.block_bytes()) }
    }

    /// The buffer's memory.
    pub fn as_mut_slice(&mut self) -> &mut [u8] {
        // SAFETY: as in `as_slice`; `&mut self` excludes other references to the slot.
        unsafe { std::slice::from_raw_parts_mut(self.get_address(), self.block_bytes()) }
    }

    /// Whether the buffer holds the block of `seed`, as far as the pool's verification compares it.
    pub fn matches_seed(&self, seed: &BlockSeed) -> bool {
        let block = self.as_slice();
        if self.pool.verification == Verification::Full || rand::random_ratio(1, FULL_COMPARISON_PERIOD) {
            return seed.matches_block(block);
        }
        let words = block.as_chunks::<8>().0;
        self.get_sample_indexes().all(|index| u64::from_le_bytes(words[index]) == seed.get_word(index))
    }

    fn get_sample_indexes(&self) -> impl Iterator<Item = usize> + use<> {
        let word_count = self.block_bytes() / 8;
        let spacing = word_count / SPACED_SAMPLE_COUNT;
        let first_index = self.slot.sample_phase as usize % spacing;
        (0..SPACED_SAMPLE_COUNT).map(move |sample| first_index + sample * spacing).chain([0, word_count - 1])
    }
}

impl Drop for BlockBuffer {
    fn drop(&mut self) {
        self.slot.sample_phase = rand::random();
        match self.pool.verification {
            Verification::Full => self.as_mut_slice().fill(0),
            Verification::Sampled => {
                for index in self.get_sample_indexes() {
                    self.as_mut_slice()[index * 8..][..8].fill(0);
                }
            }
        }
        self.pool.free_slots.lock().push(self.slot);
        self.pool.permits.add_permits(1);
    }
}
