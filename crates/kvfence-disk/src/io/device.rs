//! The file of one drive.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, IoSliceMut};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, IFlags, OFlags, fallocate, fcntl_setfl, ioctl_getflags, ioctl_setflags};
use rustix::io::{preadv, pwrite, retry_on_intr};

use super::cipher::fill_random;
use crate::state::{FileId, FileState};

/// Blocking I/O at offsets. Every offset, length and address is a multiple of
/// [`SECTOR_BYTES`](crate::layout::SECTOR_BYTES). A short count is a failure.
pub trait Device: Send + Sync {
    /// Fills `buffers` in order, and returns the number of bytes.
    fn read_at(&self, buffers: &mut [IoSliceMut], offset: u64) -> io::Result<usize>;

    /// Writes `bytes`, and returns their number.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize>;

    /// Makes the acknowledged writes survive a reboot. Only a checkpoint needs this.
    fn sync(&self) -> io::Result<()>;

    /// Releases the lock against other processes, if the device has one.
    fn unlock(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Why a [`DriveFile`] cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OpenError {
    #[error("cannot open the disk file {0:?}: {1}")]
    Open(PathBuf, io::Error),
    #[error("the disk file {0:?} is not a regular file")]
    NotRegular(PathBuf),
    #[error("the disk file {0:?} is in use by another node, or is given twice")]
    InUse(PathBuf),
    #[error("{0:?} has data and is not a kvfence disk file; delete it or choose another path")]
    ForeignFile(PathBuf),
    #[error("the file system of {0:?} does not support O_DIRECT: {1}")]
    NoDirectIo(PathBuf, io::Error),
    #[error("cannot allocate {1} bytes for the disk file {0:?}: {2}")]
    Allocate(PathBuf, u64, io::Error),
}

/// The first bytes of the file. They keep a mistyped path from destroying another program's data.
/// The [`FileId`] follows as 8 little-endian bytes, which are zero in a file of release 0.4.0.
const MAGIC: &[u8] = b"kvfence disk file\n";
/// The offset of the log in the file. It keeps the records aligned to the drive's stripes and erase blocks.
pub const HEADER_BYTES: u64 = 1 << 20;

/// A preallocated file that is locked against other processes and bypasses the page cache.
#[derive(Debug)]
pub struct DriveFile(File, FileState);

impl DriveFile {
    /// Opens or creates the file, and allocates a header of 1 MiB and `log_bytes` for it. The records of an earlier
    /// process stay, for a checkpoint. The lock ends with [`Device::unlock`], with the last thread that uses the file, or with the process.
    pub fn open(path: &Path, log_bytes: u64) -> Result<Self, OpenError> {
        let to_open_error = |error| OpenError::Open(path.into(), error);
        let mut options = OpenOptions::new();
        let file =
            options.read(true).write(true).create(true).mode(0o600).open(path).map_err(to_open_error)?;
        if !file.metadata().map_err(to_open_error)?.is_file() {
            return Err(OpenError::NotRegular(path.into()));
        }
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse(path.into()),
            TryLockError::Error(error) => to_open_error(error),
        })?;
        let file_bytes = log_bytes.saturating_add(HEADER_BYTES);
        let file_state = claim_file(&file, file_bytes)
            .map_err(to_open_error)?
            .ok_or_else(|| OpenError::ForeignFile(path.into()))?;
        enable_direct_io(&file, path)?;
        allocate_file(&file, file_bytes)
            .map_err(|error| OpenError::Allocate(path.into(), file_bytes, error))?;
        Ok(Self(file, file_state))
    }

    /// Returns the argument for [`DiskState::set_file_state`](crate::state::DiskState::set_file_state).
    pub fn get_state(&self) -> FileState {
        self.1
    }
}

/// Marks an empty file, and gives an id to a marked one that has none. Returns `None` for a file without the mark.
///
/// A file above `file_bytes` gets a new id, so that no checkpoint matches it after its truncation, at any later size.
fn claim_file(file: &File, file_bytes: u64) -> io::Result<Option<FileState>> {
    let previous_bytes = file.metadata()?.len();
    let is_new = previous_bytes == 0;
    let mut header = [0; MAGIC.len() + size_of::<FileId>()];
    if is_new {
        // With copy-on-write, as on Btrfs, overwrites need space besides the allocation. Others refuse the flag.
        _ = ioctl_getflags(file).and_then(|flags| ioctl_setflags(file, flags | IFlags::NOCOW));
        header[..MAGIC.len()].copy_from_slice(MAGIC);
    } else if file.read_at(&mut header, 0)? < MAGIC.len() || !header.starts_with(MAGIC) {
        return Ok(None);
    }
    if previous_bytes > file_bytes || header[MAGIC.len()..].iter().all(|&byte| byte == 0) {
        fill_random(&mut header[MAGIC.len()..]);
        file.write_all_at(&header, 0)?;
        file.sync_data()?;
    }
    let id = FileId(u64::from_le_bytes(*header.last_chunk().expect("the header ends with the id")));
    Ok(Some(FileState::Open { id, is_new }))
}

fn enable_direct_io(file: impl AsFd, path: &Path) -> Result<(), OpenError> {
    fcntl_setfl(file, OFlags::DIRECT).map_err(|error| OpenError::NoDirectIo(path.into(), error.into()))
}

fn allocate_file(file: &File, file_bytes: u64) -> io::Result<()> {
    let metadata = file.metadata()?;
    let previous_bytes = metadata.len();
    // XFS needs free space for a range even if the file already has it.
    let has_holes = metadata.blocks() * 512 < previous_bytes;
    let start = if has_holes { 0 } else { previous_bytes };
    if start < file_bytes
        && let Err(error) =
            retry_on_intr(|| fallocate(file, FallocateFlags::empty(), start, file_bytes - start))
    {
        // A failed allocation keeps the blocks that it got, which would leave the file system full.
        _ = file.set_len(previous_bytes);
        return Err(error.into());
    }
    if previous_bytes > file_bytes { file.set_len(file_bytes) } else { Ok(()) }
}

impl Device for DriveFile {
    fn read_at(&self, buffers: &mut [IoSliceMut], offset: u64) -> io::Result<usize> {
        Ok(retry_on_intr(|| preadv(&self.0, buffers, HEADER_BYTES + offset))?)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        Ok(retry_on_intr(|| pwrite(&self.0, bytes, HEADER_BYTES + offset))?)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn unlock(&self) -> io::Result<()> {
        self.0.unlock()
    }
}

/// Returns whether a call transferred all of `expected_bytes`, and logs why if not.
pub(super) fn check_transfer(
    operation: &str,
    offset: u64,
    expected_bytes: usize,
    result: io::Result<usize>,
) -> bool {
    let is_complete = result.as_ref().is_ok_and(|&byte_count| byte_count == expected_bytes);
    if !is_complete {
        tracing::warn!(operation, offset, expected_bytes, ?result, "a call on a disk file failed");
    }
    is_complete
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn t12_missing_direct_io_is_a_named_error() {
        // The kernel refuses the flag for a socket as it does for a file system without direct I/O.
        let (socket, _peer) = std::os::unix::net::UnixStream::pair().unwrap();
        let message = enable_direct_io(&socket, Path::new("/mnt/disk")).unwrap_err().to_string();
        assert!(
            message.starts_with("the file system of \"/mnt/disk\" does not support O_DIRECT"),
            "{message}"
        );
    }

    #[test]
    fn allocated_file_is_not_allocated_again() {
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let path = directory.path().join("disk");
        drop(DriveFile::open(&path, 1 << 20).unwrap());
        // Like a full XFS volume, this descriptor refuses every allocation.
        let file = File::open(&path).unwrap();
        allocate_file(&file, HEADER_BYTES + (1 << 20)).unwrap();
        allocate_file(&file, HEADER_BYTES + (2 << 20)).unwrap_err();
    }

    #[test]
    fn file_without_an_id_gets_one_and_keeps_it() {
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let path = directory.path().join("disk");
        std::fs::write(&path, [MAGIC, &[0; 4096]].concat()).unwrap();
        let [first, second] = [(); 2].map(|()| DriveFile::open(&path, 1 << 20).unwrap().get_state());
        assert!(matches!(first, FileState::Open { id: FileId(1..), is_new: false }), "{first:?}");
        assert_eq!(first, second);
    }

    #[test]
    fn truncated_file_gets_a_new_id_and_a_failed_allocation_keeps_it() {
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let path = directory.path().join("disk");
        let open_file = |log_bytes| DriveFile::open(&path, log_bytes).map(|file| file.get_state());
        open_file(2 << 20).unwrap();
        let original_state = open_file(2 << 20).unwrap();
        open_file(u64::MAX).unwrap_err();
        assert_eq!(open_file(2 << 20).unwrap(), original_state);
        open_file(1 << 20).unwrap();
        assert_ne!(open_file(2 << 20).unwrap(), original_state);
    }

    #[test]
    fn t12_the_file_bypasses_the_page_cache() {
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let file = DriveFile::open(&directory.path().join("disk"), 1 << 20).unwrap();
        assert!(rustix::fs::fcntl_getfl(&file.0).unwrap().contains(OFlags::DIRECT));
    }
}
