//! Access to a file that other processes change, and may truncate, at any time.
//!
//! All access is by system calls. A mapping would need address space for the whole capacity, and would raise SIGBUS
//! after a truncation or on a full file system.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::IntoRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use kvfence_net::fork::get_process_key;
use kvfence_net::sync::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::clock::read_time_ms;
use crate::file::open_file;
use crate::locks::set_lock;

/// The process keeps at most `RLIMIT_NOFILE` divided by this open. Other files are opened for each access.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 16;
/// A lock excludes other processes only within one period, so a process that is stopped with it blocks nobody.
const LOCK_PERIOD_MS: u64 = 64;

static DESCRIPTOR_COUNT: AtomicU64 = AtomicU64::new(0);

/// A descriptor that stays open.
struct Descriptor {
    file: Option<File>,
    process_key: u64,
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        DESCRIPTOR_COUNT.fetch_sub(1, Relaxed);
        // A forked child may have closed the descriptor and reused its number.
        if self.process_key != get_process_key() {
            _ = self.file.take().map(File::into_raw_fd);
        }
    }
}

pub(crate) struct SharedFile {
    pub(crate) path: PathBuf,
    pub(crate) inode: u64,
    descriptor: OnceLock<Descriptor>,
    /// The threads of a process share the descriptor, and so its file locks.
    thread_lock: Mutex<()>,
}

impl SharedFile {
    pub(crate) fn new(path: PathBuf, inode: u64) -> Self {
        Self { path, inode, descriptor: OnceLock::new(), thread_lock: Mutex::new(()) }
    }

    pub(crate) fn open(&self) -> io::Result<File> {
        let (file, metadata) = open_file(&self.path)?;
        if metadata.ino() == self.inode { Ok(file) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    /// Keeps a descriptor for later accesses, if the process can spare one.
    pub(crate) fn keep_open(&self) {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTOR_LIMIT_DIVISOR;
        if DESCRIPTOR_COUNT.load(Relaxed) < limit
            && let Ok(file) = self.open()
        {
            DESCRIPTOR_COUNT.fetch_add(1, Relaxed);
            _ = self.descriptor.set(Descriptor { file: Some(file), process_key: get_process_key() });
        }
    }

    pub(crate) fn access<T>(&self, operation: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        match self.descriptor.get().and_then(|descriptor| descriptor.file.as_ref()) {
            Some(file) => operation(file),
            None => operation(&self.open()?),
        }
    }

    pub(crate) fn read_array<const N: usize>(&self, offset: usize) -> Option<[u8; N]> {
        let mut bytes = [0; N];
        self.read_bytes(offset, &mut bytes).then_some(bytes)
    }

    pub(crate) fn read_bytes(&self, offset: usize, bytes: &mut [u8]) -> bool {
        self.access(|file| file.read_exact_at(bytes, offset as u64)).is_ok()
    }

    pub(crate) fn write_bytes(&self, offset: usize, bytes: &[u8]) -> bool {
        self.access(|file| file.write_all_at(bytes, offset as u64)).is_ok()
    }

    pub(crate) fn write_zeros(&self, range: Range<usize>) {
        static ZEROS: [u8; 16 << 10] = [0; 16 << 10];
        for start in range.clone().step_by(ZEROS.len()) {
            self.write_bytes(start, &ZEROS[..ZEROS.len().min(range.end - start)]);
        }
    }

    /// Runs `operation` unless another process has the lock `lock_index`, which must be below 2^20.
    ///
    /// The lock only makes races rare: it ends with its period, and a file system may not support it.
    pub(crate) fn run_locked<T>(
        &self,
        lock_index: usize,
        operation: impl FnOnce() -> Option<T>,
    ) -> Option<T> {
        let _guard = self.thread_lock.lock();
        // The offsets below 2^20 are those of the reservations.
        let offset = (read_time_ms() / LOCK_PERIOD_MS + 1) << 20 | lock_index as u64;
        let result = self.access(|file| {
            if set_lock(file, offset..offset + 1, libc::F_WRLCK)
                .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
            {
                return Ok(None);
            }
            let result = operation();
            _ = set_lock(file, offset..offset + 1, libc::F_UNLCK);
            Ok(result)
        });
        result.ok()?
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn only_the_process_that_opened_a_descriptor_closes_it() {
        for (process_key, expects_open) in [(get_process_key(), false), (get_process_key() + 1, true)] {
            let temporary_file = tempfile::NamedTempFile::new().unwrap();
            let file = temporary_file.reopen().unwrap();
            let link = format!("/proc/self/fd/{}", file.as_raw_fd());
            DESCRIPTOR_COUNT.fetch_add(1, Relaxed);
            drop(Descriptor { file: Some(file), process_key });
            assert_eq!(
                std::fs::read_link(link).is_ok_and(|path| path == temporary_file.path()),
                expects_open
            );
        }
    }
}
