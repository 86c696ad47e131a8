//! The handle that owns the state and starts the threads.

use std::io;
use std::sync::Arc;
use std::thread;

use kvfence_core::time::Timestamp;

use super::device::Device;
use super::host::Host;
use super::memory::SecretMemory;
use super::reader::Reader;
use super::writer::Writer;
use crate::block::TenantLimits;
use crate::layout::{PAGE_BYTES, SECTOR_BYTES};
use crate::shared_state::{SharedState, StateGuard};
use crate::state::{Config, ConfigError, DiskState, DriveHealth, ReadFailure};

/// The reader threads of each drive, and so its queue depth.
pub const READER_THREAD_COUNT: usize = 16;
/// The writer threads of each drive. One encrypts while the other waits for the drive.
pub const WRITER_THREAD_COUNT: usize = 2;

/// Why a tier cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StartError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("cannot get the disk tier's memory or threads: {0}")]
    Resources(#[from] io::Error),
}

/// Creates the state of empty drives, with its keys in [`SecretMemory::map_locked`].
pub fn create_state(config: Config, now: Timestamp) -> Result<DiskState, StartError> {
    config.validate()?;
    let key_memory = SecretMemory::map_locked(config.count_key_bytes())?;
    Ok(DiskState::new(config, Box::new(key_memory), now)?)
}

/// A running tier. Its drop overwrites every key and waits for no thread. Requests that are still queued then get
/// no answer.
pub struct DiskTier<H> {
    shared: Arc<SharedState>,
    host: Arc<H>,
    devices: Vec<Arc<dyn Device>>,
}

impl<H: Host> DiskTier<H> {
    /// Starts the threads.
    ///
    /// # Panics
    /// Unless `devices` has one element for each of [`Config::drives`].
    pub fn start(
        state: impl Into<Arc<SharedState>>,
        devices: Vec<Arc<dyn Device>>,
        host: Arc<H>,
    ) -> Result<Self, StartError> {
        let shared = state.into();
        assert_eq!(devices.len(), shared.lock().get_config().drives.len(), "each drive needs one device");
        let tier = Self { shared, host, devices };
        for (drive_index, device) in tier.devices.iter().enumerate() {
            let clone_handles = || (tier.shared.clone(), tier.host.clone(), device.clone());
            for _ in 0..READER_THREAD_COUNT {
                let (shared, host, device) = clone_handles();
                let (trailer, scratch) = (SecretMemory::map(SECTOR_BYTES)?, SecretMemory::map(PAGE_BYTES)?);
                let reader = Reader { shared, host, device, drive_index, trailer, scratch };
                thread::Builder::new().name(format!("disk-read-{drive_index}")).spawn(|| reader.run())?;
            }
            for _ in 0..WRITER_THREAD_COUNT {
                let (shared, host, device) = clone_handles();
                let staging =
                    SecretMemory::map_huge((PAGE_BYTES + SECTOR_BYTES).next_multiple_of(PAGE_BYTES))?;
                let writer = Writer { shared, host, device, drive_index, staging, trailer: [0; _] };
                thread::Builder::new().name(format!("disk-write-{drive_index}")).spawn(|| writer.run())?;
            }
        }
        Ok(tier)
    }

    /// Locks the state. Its holders do no I/O.
    pub fn lock(&self) -> StateGuard<'_> {
        self.shared.lock()
    }

    /// The state with its lock.
    pub fn shared_state(&self) -> &SharedState {
        &self.shared
    }

    /// Fails the requests that wait for an unhealthy drive, and runs one pass of [`DiskState::run_maintenance`].
    /// Call it without the store's lock. `get_limits` runs under the state's lock, so it must not take the store's.
    pub fn run_maintenance(&self, get_limits: impl Fn(&str) -> TenantLimits) {
        let now = self.host.get_time();
        let waiters = self.lock().check_health(now);
        if !waiters.is_empty() {
            self.host.fail_reads(waiters, ReadFailure::DriveFailed);
        }
        self.shared.run_maintenance(get_limits);
    }

    /// Stops the writes for good, and makes a drive's finished ones survive a reboot. Call it for each drive at a
    /// [checkpoint](super::checkpoint). It blocks on the drive, so an exit must not wait for it without a timeout.
    pub fn flush_drive(&self, drive_index: usize) {
        self.lock().stop_writes();
        let is_healthy = self.lock().get_drive_health(drive_index) == DriveHealth::Healthy;
        // A record that is lost does not verify, so one drive's error need not cost the others' records.
        if is_healthy && let Err(error) = self.devices[drive_index].sync() {
            tracing::warn!(drive_index, %error, "cannot flush a disk file");
        }
    }

    /// Stops the writes for good, and lets another process open the drives. A write that is still in flight can cost
    /// that process a record, which then does not verify.
    pub fn unlock_drives(&self) {
        self.lock().stop_writes();
        for (drive_index, device) in self.devices.iter().enumerate() {
            if let Err(error) = device.unlock() {
                tracing::warn!(drive_index, %error, "cannot unlock a disk file");
            }
        }
    }
}

impl<H> Drop for DiskTier<H> {
    fn drop(&mut self) {
        self.shared.close();
    }
}
