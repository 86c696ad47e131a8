//! A running tier whose first drive can have faults.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use kvfence_core::time::Timestamp;
use kvfence_disk::io::{Device, DiskTier, DriveFile, Host, OpenError, create_state};
use kvfence_disk::layout::DriveLayout;
use kvfence_disk::state::{Config, DiskState, Offer, ReadFailure, WaiterId, WriteCause};
use tempfile::TempDir;

use crate::device::{FaultyDevice, TIMEOUT};
use crate::host::{Answer, Block, PLAINTEXT_MARK, TestHost};

pub const BLOCK_BYTES: usize = 16 << 10;

pub fn wait_until(description: &str, mut is_met: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_met() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_micros(200));
    }
}

/// The system's temporary directory may be a file system without `O_DIRECT`.
pub fn create_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// One drive without a write limit.
pub fn create_config(segment_count: u32, segment_bytes: usize) -> Config {
    let layout = DriveLayout { segment_bytes: segment_bytes as u64, segment_count };
    Config { write_burst_bytes: 1 << 50, ..Config::new(vec![layout], 64 << 20, 7) }
}

pub fn create_block(number: u64) -> Block {
    Block::new("a", number, number, BLOCK_BYTES)
}

pub fn has_plaintext(bytes: &[u8]) -> bool {
    bytes.windows(PLAINTEXT_MARK.len()).any(|window| window == PLAINTEXT_MARK)
}

pub struct Fixture {
    pub tier: DiskTier<TestHost>,
    pub host: Arc<TestHost>,
    pub device: Arc<FaultyDevice>,
    pub path: PathBuf,
    directory: TempDir,
    waiter_count: AtomicU64,
}

impl Fixture {
    pub fn new(config: Config) -> Self {
        Self::start(create_directory(), create_state(config, Timestamp::ZERO).unwrap())
    }

    fn start(directory: TempDir, state: DiskState) -> Self {
        let path = directory.path().join("disk");
        let device = Arc::new(FaultyDevice::new(open_when_unlocked(
            &path,
            state.get_config().drives[0].count_bytes(),
        )));
        let host = Arc::new(TestHost::default());
        let mut devices = vec![device.clone() as Arc<dyn Device>];
        for (index, layout) in state.get_config().drives.iter().enumerate().skip(1) {
            devices.push(Arc::new(open_when_unlocked(
                &path.with_extension(index.to_string()),
                layout.count_bytes(),
            )));
        }
        let tier = DiskTier::start(state, devices, host.clone()).unwrap();
        Self { tier, host, device, path, directory, waiter_count: 0.into() }
    }

    /// Starts another tier on the same file. A drop writes nothing, so for the file this equals a crash.
    pub fn restart(self, state: DiskState) -> Self {
        self.restart_with(|_| state)
    }

    /// Like [`Self::restart`], with the state that `create_state` returns for the first file's path after the stop.
    pub fn restart_with(self, create_state: impl FnOnce(&Path) -> DiskState) -> Self {
        drop((self.tier, self.device));
        Self::start(self.directory, create_state(&self.path))
    }

    pub fn create_empty_state(&self) -> DiskState {
        create_state(self.tier.lock().get_config().clone(), Timestamp::ZERO).unwrap()
    }

    pub fn commit(&self, block: &Block) -> Offer {
        let mut store = self.host.store.lock();
        store.blocks.insert(block.info.commit_id, block.clone());
        self.tier.lock().offer(
            block.name(),
            block.info,
            WriteCause::Commit,
            store.limits,
            self.host.get_time(),
        )
    }

    pub fn evict(&self, block: &Block) {
        let mut store = self.host.store.lock();
        store.blocks.remove(&block.info.commit_id);
        self.tier.lock().cancel_write(block.name());
    }

    pub fn has_record(&self, block: &Block) -> bool {
        self.tier.lock().probe(block.name(), Default::default()).is_some_and(|probe| probe.is_written)
    }

    /// Leaves the block only on the drive.
    pub fn store_block(&self, block: &Block) {
        assert_eq!(self.commit(block), Offer::Queued);
        wait_until("the block has a record", || self.has_record(block));
        self.evict(block);
    }

    pub fn store_blocks(&self, numbers: std::ops::Range<u64>) -> Vec<Block> {
        numbers.map(create_block).inspect(|block| self.store_block(block)).collect()
    }

    pub fn request_read(&self, block: &Block) -> Result<WaiterId, ReadFailure> {
        let waiter = WaiterId(self.waiter_count.fetch_add(1, Ordering::SeqCst));
        let store = self.host.store.lock();
        let mut state = self.tier.lock();
        state.record_use(block.name(), false);
        state.request_read(block.name(), store.limits, waiter, 0).map(|()| waiter)
    }

    pub fn wait_for_answer(&self, waiter: WaiterId) -> Answer {
        let mut store = self.host.store.lock();
        self.host.answered.wait_while_for(&mut store, |store| !store.answers.contains_key(&waiter), TIMEOUT);
        store.answers.remove(&waiter).expect("the request is answered before the timeout")
    }

    /// Waits for the answer, and checks the bytes of a hit.
    pub fn verify_answer(&self, waiter: WaiterId, block: &Block) -> Result<(), ReadFailure> {
        self.wait_for_answer(waiter).map(|(_, bytes)| assert!(bytes == *block.bytes, "a hit has wrong bytes"))
    }

    pub fn read_block(&self, block: &Block) -> Result<(), ReadFailure> {
        self.verify_answer(self.request_read(block)?, block)
    }

    pub fn advance_time(&self, duration: Duration) {
        *self.host.now.lock() += duration;
        let limits = self.host.store.lock().limits;
        self.tier.run_maintenance(|_| limits);
    }
}

/// An earlier tier's threads keep the file locked until they have ended.
pub fn open_when_unlocked(path: &Path, log_bytes: u64) -> DriveFile {
    let mut result = DriveFile::open(path, log_bytes);
    wait_until("the file is unlocked", || {
        if matches!(result, Err(OpenError::InUse(_))) {
            result = DriveFile::open(path, log_bytes);
        }
        !matches!(result, Err(OpenError::InUse(_)))
    });
    result.unwrap()
}
