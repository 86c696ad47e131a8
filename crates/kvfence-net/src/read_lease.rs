//! Detects a process that has a file open for writing, with a read lease (`F_SETLEASE`).
//!
//! The kernel grants a lease only to the file's owner, or with `CAP_LEASE`. Otherwise no writer is detected.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::threads::BlockedStopSignals;

/// The time that a writer gets to close a file.
const WRITER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// libc lacks this constant for glibc targets.
const F_SETSIG: libc::c_int = 10;
/// The `f_type` of ext2 to ext4, XFS, Btrfs, F2FS, ZFS, tmpfs, ramfs and OverlayFS. NFS and SMB return `EAGAIN`
/// also without a writer, unless the server has delegated the file.
const LOCAL_FILE_SYSTEM_TYPES: [u32; 8] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x2fc1_2fc1, 0x0102_1994, 0x8584_58f6, 0x794c_7630];

/// Until it is dropped, an `open` of the file for writing blocks. It has no effect if the file permits no lease.
#[must_use]
#[derive(Debug, Default)]
pub struct ReadLease(Option<File>);

impl ReadLease {
    /// Waits until no process has `path` open for writing, and fails after 10 s, or on SIGINT or SIGTERM.
    pub fn acquire(path: &Path) -> io::Result<Self> {
        Self::acquire_with_timeout(path, WRITER_TIMEOUT)
    }

    fn acquire_with_timeout(path: &Path, timeout: Duration) -> io::Result<Self> {
        if let Some(lease) = Self::try_acquire(path) {
            return Ok(lease);
        }
        // This thread may be the one that would act on the signal, and process 1 of a container has no default action.
        let (signals, deadline) = (BlockedStopSignals::block_signals(), Instant::now() + timeout);
        loop {
            match Self::try_acquire(path) {
                _ if signals.has_pending_signal() => {
                    return Err(io::Error::other("SIGINT or SIGTERM ended the wait for its writer"));
                }
                Some(lease) => return Ok(lease),
                None if Instant::now() < deadline => thread::sleep(RETRY_INTERVAL),
                None => {
                    return Err(io::Error::other(format!(
                        "it may be incomplete, because a process still has it open for writing after {timeout:?}; \
                         close it first"
                    )));
                }
            }
        }
    }

    /// Returns `None` if a process has `path` open for writing. The caller's read reports all other errors.
    pub fn try_acquire(path: &Path) -> Option<Self> {
        let Some(file) = open_local_file(path) else { return Some(Self(None)) };
        // A writer's `open` signals the holder. The default, SIGIO, would end the process, and SIGURG is ignored.
        let result = call_fcntl(&file, F_SETSIG, libc::SIGURG)
            .and_then(|()| call_fcntl(&file, libc::F_SETLEASE, libc::F_RDLCK));
        match result {
            Ok(()) => Some(Self(Some(file))),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => None,
            Err(_) => Some(Self(None)),
        }
    }
}

impl Drop for ReadLease {
    /// Closing the file would not end the lease if a forked child has the descriptor.
    fn drop(&mut self) {
        if let Some(file) = &self.0 {
            _ = call_fcntl(file, libc::F_SETLEASE, libc::F_UNLCK);
        }
    }
}

/// Skips a pipe, which an `open` would affect, and a file without a name, which exists only while it is open.
fn open_local_file(path: &Path) -> Option<File> {
    path.metadata().ok().filter(|metadata| metadata.is_file() && metadata.nlink() > 0)?;
    let file = File::open(path).ok()?;
    LOCAL_FILE_SYSTEM_TYPES.contains(&(rustix::fs::fstatfs(&file).ok()?.f_type as u32)).then_some(file)
}

#[allow(unsafe_code, reason = "rustix does not have these commands")]
fn call_fcntl(file: &File, command: libc::c_int, argument: libc::c_int) -> io::Result<()> {
    // SAFETY: the descriptor is open, and the commands of this module take an integer.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::OpenOptionsExt;

    use super::*;

    #[test]
    fn lease_excludes_writers_and_its_signal_does_not_end_the_process() {
        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let error = ReadLease::acquire_with_timeout(&path, RETRY_INTERVAL).unwrap_err();
        assert!(error.to_string().contains("open for writing after 20ms"), "{error}");
        drop(writer);
        let lease = ReadLease::acquire(&path).unwrap();
        let open_writer = || File::options().write(true).custom_flags(libc::O_NONBLOCK).open(&path);
        assert_eq!(open_writer().unwrap_err().kind(), io::ErrorKind::WouldBlock);
        drop(lease);
        open_writer().unwrap();
    }

    #[test]
    fn file_without_a_name_has_no_detected_writer() {
        let file = tempfile::tempfile().unwrap();
        assert!(ReadLease::try_acquire(Path::new(&format!("/proc/self/fd/{}", file.as_raw_fd()))).is_some());
    }
}
