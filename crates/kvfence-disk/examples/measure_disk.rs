//! Measures the tier. `journal/disk-log.md` has the results, and the fio commands to compare with.
//!
//! - `measure_disk io FILE BLOCK_KIB TOTAL_MIB` writes blocks, and reads them in random order. It keeps FILE.
//! - `measure_disk index FILE ENTRY_COUNT` fills an index without a drive, and writes its checkpoint to FILE.

use std::error::Error;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::membership::RestartKey;
use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{AgeOrigin, BlockInfo, BlockName, TenantLimits};
use kvfence_disk::completion::ReadCompletion;
use kvfence_disk::io::checkpoint::{ImportedIndex, write_checkpoint};
use kvfence_disk::io::{
    Device, DiskTier, DriveFile, Host, PinnedBlock, READER_THREAD_COUNT, ReadBuffer, SecretMemory,
    create_state,
};
use kvfence_disk::layout::{DriveLayout, PAGE_BYTES, compute_record_bytes};
use kvfence_disk::state::{Config, ENTRY_BYTES, Offer, ReadFailure, WaiterId, WriteCause};
use parking_lot::Mutex;
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

type Result<T> = std::result::Result<T, Box<dyn Error>>;
type Answer = std::result::Result<(), ReadFailure>;

/// The size of the blocks in memory, and of the read buffers. It exceeds the processor's cache, as an arena does.
const POOL_BYTES: usize = 512 << 20;

struct Block(Arc<SecretMemory>, std::ops::Range<usize>);

impl PinnedBlock for Block {
    fn iter_slices(&self) -> impl Iterator<Item = &[u8]> {
        self.0[self.1.clone()].chunks(PAGE_BYTES)
    }
}

struct Buffer(&'static mut [u8]);

impl ReadBuffer for Buffer {
    fn iter_slices_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.0.chunks_mut(PAGE_BYTES)
    }
}

struct Store {
    started_at: Instant,
    namespace: Namespace,
    source: Arc<SecretMemory>,
    buffers: Mutex<std::collections::VecDeque<Buffer>>,
    answers: mpsc::Sender<Answer>,
}

impl Store {
    fn new(block_bytes: usize, pool_bytes: usize) -> Result<(Arc<Self>, mpsc::Receiver<Answer>)> {
        let mut source = SecretMemory::map_huge(pool_bytes)?;
        rand::rng().fill_bytes(&mut source);
        let pool =
            Box::leak(Box::new(SecretMemory::map_huge(pool_bytes.max(READER_THREAD_COUNT * block_bytes))?));
        pool.fill(1);
        let buffers = Mutex::new(pool.chunks_exact_mut(block_bytes).map(Buffer).collect());
        let namespace = Namespace { tenant: "tenant".into(), model_version: "model".into(), block_bytes };
        let (answers, receiver) = mpsc::channel();
        Ok((
            Arc::new(Self { started_at: Instant::now(), namespace, source: source.into(), buffers, answers }),
            receiver,
        ))
    }

    fn locate_block(&self, number: u64) -> std::ops::Range<usize> {
        let start =
            number as usize % (self.source.len() / self.namespace.block_bytes) * self.namespace.block_bytes;
        start..start + self.namespace.block_bytes
    }

    fn create_blocks(&self, block_count: u64) -> Vec<(BlockKey, BlockInfo)> {
        let create_block = |number| {
            let key = BlockKey(rand::random());
            let info = BlockInfo {
                commit_id: CommitId(number),
                checksum: Checksum::compute(&key, &self.source[self.locate_block(number)]),
                age_origin: AgeOrigin::new(Duration::ZERO, self.get_time()),
                placement: Placement::from_run_key(&key),
                first_child: Default::default(),
                position: 0,
            };
            (key, info)
        };
        (0..block_count).map(create_block).collect()
    }
}

impl Host for Store {
    type Block = Block;
    type Buffer = Buffer;

    fn get_time(&self) -> Timestamp {
        Timestamp::from_origin(self.started_at.elapsed())
    }

    fn pin_block(&self, _: BlockName, commit_id: CommitId) -> Option<Block> {
        Some(Block(self.source.clone(), self.locate_block(commit_id.0)))
    }

    fn allocate_buffer(&self, _: BlockName) -> Option<Buffer> {
        self.buffers.lock().pop_front()
    }

    fn complete_reads(&self, mut completion: ReadCompletion<Buffer>) {
        let mut buffers = self.buffers.lock();
        for read in completion.finish(TenantLimits::default(), self.get_time()) {
            _ = self.answers.send(read.result.map(|block| buffers.push_back(block.buffer)));
        }
    }

    fn fail_reads(&self, _: Vec<WaiterId>, failure: ReadFailure) {
        _ = self.answers.send(Err(failure));
    }
}

struct NullDevice;

impl Device for NullDevice {
    fn read_at(&self, _: &mut [IoSliceMut], _: u64) -> io::Result<usize> {
        Ok(0)
    }

    fn write_at(&self, bytes: &[u8], _: u64) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Runs `work`, and prints its wall and CPU time, in total and for each of `unit_count` units.
fn measure<T>(label: &str, unit: &str, unit_count: f64, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (started_at, cpu_time) = (Instant::now(), read_cpu_time()?);
    let result = work()?;
    let (seconds, cpu_seconds) =
        (started_at.elapsed().as_secs_f64(), (read_cpu_time()? - cpu_time).as_secs_f64());
    println!(
        "{label} seconds={seconds:.3} {unit}_per_s={:.2} cpu_s_per_{unit}={:.3}",
        unit_count / seconds,
        cpu_seconds / unit_count
    );
    Ok(result)
}

fn create_config(layout: DriveLayout, entry_count: u64) -> Config {
    let index_bytes = (entry_count * ENTRY_BYTES * 11 / 10).max(64 << 20);
    Config { index_bytes, write_burst_bytes: 1 << 50, ..Config::new(vec![layout], 64 << 30, rand::random()) }
}

fn write_blocks(tier: &DiskTier<Store>, store: &Store, blocks: &[(BlockKey, BlockInfo)]) -> Result<()> {
    for (key, info) in blocks {
        let name = BlockName { namespace: &store.namespace, key };
        while tier.lock().offer(name, *info, WriteCause::Commit, TenantLimits::default(), store.get_time())
            == Offer::Unavailable
        {
            check_progress(tier, store)?;
        }
    }
    while tier.lock().get_counters().written_bytes
        < (blocks.len() * compute_record_bytes(store.namespace.block_bytes)) as u64
    {
        check_progress(tier, store)?;
    }
    Ok(())
}

fn check_progress(tier: &DiskTier<Store>, store: &Store) -> Result<()> {
    std::thread::sleep(Duration::from_millis(1));
    let counters = tier.lock().get_counters();
    let has_failed = counters.write_errors > 0 || store.started_at.elapsed() > Duration::from_secs(600);
    if has_failed { Err(format!("the writes failed or timed out: {counters:?}").into()) } else { Ok(()) }
}

fn measure_io(path: &Path, block_bytes: usize, total_bytes: u64) -> Result<()> {
    let (store, answers) = Store::new(block_bytes, POOL_BYTES)?;
    let mut blocks = store.create_blocks(total_bytes / block_bytes as u64);
    let layout = DriveLayout {
        segment_count: total_bytes.div_ceil(256 << 20) as u32 + 2,
        ..DriveLayout::from_size(1 << 40)
    };
    let state = create_state(create_config(layout, blocks.len() as u64), store.get_time())?;
    let tier =
        DiskTier::start(state, vec![Arc::new(DriveFile::open(path, layout.count_bytes())?)], store.clone())?;
    let gigabytes = (blocks.len() * block_bytes) as f64 / 1e9;
    measure("write", "gb", gigabytes, || write_blocks(&tier, &store, &blocks))?;
    blocks.shuffle(&mut rand::rng());
    measure("read", "gb", gigabytes, || {
        // As in a get, a request names many blocks. The next one arrives before it has ended.
        let mut pending_count = 0;
        for (request_index, request) in blocks.chunks(64).enumerate() {
            let mut state = tier.lock();
            for (rank, (key, _)) in request.iter().enumerate() {
                let (name, waiter) = (
                    BlockName { namespace: &store.namespace, key },
                    WaiterId((request_index * 64 + rank) as u64),
                );
                state.request_read(name, TenantLimits::default(), waiter, rank as u32)?;
            }
            drop(state);
            answers.iter().take(std::mem::replace(&mut pending_count, request.len())).collect::<Answer>()?;
        }
        Ok(answers.iter().take(pending_count).collect::<Answer>()?)
    })
}

fn read_resident_bytes() -> Result<u64> {
    let text = std::fs::read_to_string("/proc/self/statm")?;
    Ok(text.split(' ').nth(1).ok_or("statm has no second field")?.parse::<u64>()?
        * rustix::param::page_size() as u64)
}

fn measure_index(path: &Path, entry_count: u64) -> Result<()> {
    let (store, _) = Store::new(4096, PAGE_BYTES)?;
    let blocks = store.create_blocks(entry_count);
    let (config, millions) =
        (create_config(DriveLayout::from_size(15 << 40), entry_count), entry_count as f64 / 1e6);
    let resident_bytes = read_resident_bytes()?;
    let tier = DiskTier::start(
        create_state(config.clone(), store.get_time())?,
        vec![Arc::new(NullDevice)],
        store.clone(),
    )?;
    measure("write", "million", millions, || write_blocks(&tier, &store, &blocks))?;
    println!("resident_bytes_per_entry={}", (read_resident_bytes()? - resident_bytes) / entry_count);
    measure("probe_and_use", "million", millions, || {
        let mut state = tier.lock();
        for index in 0..blocks.len() {
            let name =
                BlockName { namespace: &store.namespace, key: &blocks[index * 1_000_003 % blocks.len()].0 };
            state.probe(name, TenantLimits::default()).ok_or("a block has no record")?;
            state.record_use(name, false);
        }
        Ok(())
    })?;
    let key = RestartKey([1; 32].into());
    measure("export", "million", millions, || {
        let file = File::create_new(path)?;
        write_checkpoint(tier.shared_state(), &file, &key, AgeOrigin(0), b"")?;
        Ok(file.sync_data()?)
    })?;
    println!("checkpoint_bytes_per_entry={}", path.metadata()?.len() / entry_count);
    let file = File::open(path)?;
    std::fs::remove_file(path)?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    let mut state = measure("import", "million", millions, || {
        let state = create_state(config, store.get_time())?;
        Ok(ImportedIndex::read(file, &key, state, AgeOrigin(0), || CommitId(0))?.into_state())
    })?;
    assert_eq!(state.count_entries() as u64, entry_count);
    measure("close", "million", millions, || {
        state.close();
        Ok(())
    })?;
    measure("purge_and_erase", "million", millions, || {
        tier.lock().purge("tenant", None);
        tier.run_maintenance(|_| TenantLimits::default());
        Ok(())
    })
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["io", path, block_kib, total_mib] => {
            measure_io(path.as_ref(), block_kib.parse::<usize>()? << 10, total_mib.parse::<u64>()? << 20)
        }
        ["index", path, entry_count] => measure_index(path.as_ref(), entry_count.parse()?),
        _ => {
            Err("usage: measure_disk io FILE BLOCK_KIB TOTAL_MIB | measure_disk index FILE ENTRY_COUNT"
                .into())
        }
    }
}
