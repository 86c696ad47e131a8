//! How large the cache may be without endangering other users of the memory.

use std::fmt;
use std::fs::File;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use bytesize::ByteSize;
use kvfence_net::machine_memory::read_memory_budgets;
use rustix::fs::{FlockOperation, Timespec, Timestamps, UTIME_NOW, flock, futimens};

const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// A holder that has had the lock for this long is taken to be stopped.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that a new holder has to set the directory's modification time.
const MIN_LOCK_WAIT: Duration = Duration::from_millis(100);

/// What a process without the lock leaves to the others, which may be allocating at the same moment.
const UNLOCKED_RESERVE_BYTES: u64 = 256 << 20;

/// The size that one resource allows for the cache.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    pub(crate) limit_bytes: u64,
    resource: &'static str,
    free_bytes: u64,
    total_bytes: u64,
}

const UNLIMITED: Allowance = Allowance { limit_bytes: u64::MAX, resource: "", free_bytes: 0, total_bytes: 0 };

impl fmt::Display for Allowance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (free, total) = (ByteSize(self.free_bytes), ByteSize(self.total_bytes));
        write!(formatter, "{} has {free} of {total} free", self.resource)
    }
}

/// Returns the least allowance of the machine's memory and of the cgroups, for a cache that has `allocated_bytes`.
pub(crate) fn measure_memory(allocated_bytes: u64) -> Allowance {
    let allowances = read_memory_budgets(Path::new("/")).into_iter().map(|budget| {
        let (free_bytes, total_bytes) = (budget.available_bytes, budget.total_bytes);
        let headroom_bytes = free_bytes.saturating_sub((total_bytes / 4).min(4 << 30));
        let limit_bytes = allocated_bytes.saturating_add(headroom_bytes).min(total_bytes / 4 * 3);
        Allowance { limit_bytes, resource: "memory", free_bytes, total_bytes }
    });
    allowances.min_by_key(|allowance| allowance.limit_bytes).unwrap_or(UNLIMITED)
}

/// Returns the allowance of the file system of `directory`, which can be less than `allocated_bytes`.
pub(crate) fn measure_file_system(directory: &Path, allocated_bytes: u64) -> Allowance {
    let Some(statistics) = rustix::fs::statvfs(directory).ok().filter(|statistics| statistics.f_blocks > 0)
    else {
        return UNLIMITED;
    };
    let [total_bytes, free_bytes] =
        [statistics.f_blocks, statistics.f_bavail].map(|count| count.saturating_mul(statistics.f_frsize));
    // Engines need shared memory too, and crash without it.
    let limit_bytes =
        allocated_bytes.saturating_add(free_bytes).saturating_sub((total_bytes / 2).min(1 << 30));
    Allowance { limit_bytes, resource: "its file system", free_bytes, total_bytes }
}

/// Lets one process at a time measure a directory and allocate in it. Otherwise all would use up the same headroom.
#[derive(Default)]
pub(crate) struct GrowthLock {
    /// The directory's modification time, which each new holder sets, and since when attempts have failed with it.
    holder: Option<(Option<SystemTime>, Instant)>,
}

/// Has the directory if it is locked.
pub(crate) struct GrowthGuard(Option<File>);

impl GrowthLock {
    /// Returns `None` after a short wait if another process has the lock. The caller should then try again.
    pub(crate) fn acquire(&mut self, directory: &Path) -> Option<GrowthGuard> {
        let Ok(file) = File::open(directory) else { return Some(GrowthGuard(None)) };
        if flock(&file, FlockOperation::NonBlockingLockExclusive) != Err(rustix::io::Errno::WOULDBLOCK) {
            let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
            _ = futimens(&file, &Timestamps { last_access: now, last_modification: now });
            self.holder = None;
            return Some(GrowthGuard(Some(file)));
        }
        let modified = file.metadata().and_then(|metadata| metadata.modified()).ok();
        self.holder.take_if(|(previous, _)| *previous != modified);
        let wait_time = self.holder.get_or_insert((modified, Instant::now())).1.elapsed();
        // A process that starts later must not wait for the whole timeout again.
        let hold_time = modified.and_then(|time| time.elapsed().ok()).filter(|_| wait_time >= MIN_LOCK_WAIT);
        if wait_time.max(hold_time.unwrap_or_default()) >= LOCK_TIMEOUT {
            return Some(GrowthGuard(None));
        }
        thread::sleep(LOCK_RETRY_INTERVAL);
        None
    }
}

impl GrowthGuard {
    /// Returns the size up to which this process may grow a cache that `file_system` has measured.
    pub(crate) fn compute_growth_limit(&self, file_system: &Allowance) -> u64 {
        file_system.limit_bytes.saturating_sub(if self.0.is_some() { 0 } else { UNLOCKED_RESERVE_BYTES })
    }
}

impl Drop for GrowthGuard {
    fn drop(&mut self) {
        // Closing would not release the lock while a forked child has the descriptor.
        self.0.iter().for_each(|file| _ = flock(file, FlockOperation::Unlock));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_process_counts_the_timeout_from_the_start_of_the_hold() {
        let directory = tempfile::tempdir().unwrap();
        let guard = GrowthLock::default().acquire(directory.path()).unwrap();
        guard.0.as_ref().unwrap().set_modified(SystemTime::now() - 2 * LOCK_TIMEOUT).unwrap();
        let mut lock = GrowthLock::default();
        lock.acquire(directory.path());
        thread::sleep(MIN_LOCK_WAIT);
        assert!(lock.acquire(directory.path()).is_some_and(|guard| guard.0.is_none()));
    }
}
