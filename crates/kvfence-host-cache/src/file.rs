//! The names, headers and permissions of cache files.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clock::{has_expired, read_time_ms};
use crate::layout::{Counter, HEADER_BYTES, Layout};
use crate::pages::free_file;
use crate::settings::{MAX_CAPACITY_BYTES, get_default_directory, get_user_id};
use crate::slot_format::SlotFormat;

/// Changes with the layout. Clients of format 2 take a name with their prefix and the extension `new` for a
/// temporary file. So they count it against their capacity, and remove it 10 s after its last sweep. Clients of
/// format 3 count it as a file of another format.
const FILE_SUFFIX: &str = ".v4.new";
const TEMPORARY_SUFFIX: &str = ".new";
/// A file of another format is abandoned after this time without a sweep.
const FOREIGN_FILE_TIMEOUT: Duration = Duration::from_secs(2);

/// The immutable start of a cache file, which holds copies of all namespaces with one slot format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) cluster_name: String,
    pub(crate) format: SlotFormat,
    pub(crate) capacity_bytes: u64,
}

impl Header {
    pub(crate) fn compute_layout(&self) -> io::Result<Layout> {
        Layout::compute(self.format, self.capacity_bytes)
    }

    pub(crate) fn get_file_name(&self) -> String {
        let identity = postcard::to_stdvec(&(&self.cluster_name, &self.format)).unwrap_or_default();
        format!("{}{}{FILE_SUFFIX}", get_file_prefix(), &blake3::hash(&identity).to_hex()[..32])
    }

    /// Returns the fields, padded, followed by their digest.
    pub(crate) fn encode(&self) -> io::Result<[u8; HEADER_BYTES]> {
        let mut bytes = [0; HEADER_BYTES];
        let (fields, digest) = bytes.split_at_mut(HEADER_BYTES - blake3::OUT_LEN);
        postcard::to_slice(self, fields).map_err(io::Error::other)?;
        digest.copy_from_slice(blake3::hash(fields).as_bytes());
        Ok(bytes)
    }

    /// Returns `None` if the file at `path` is damaged or has the name of another cluster or slot format.
    pub(crate) fn read(file: &File, path: &Path) -> Option<Self> {
        let mut bytes = [0; HEADER_BYTES];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let header: Self = postcard::from_bytes(&bytes).ok()?;
        let is_valid = header.encode().ok()? == bytes
            && header.format.is_valid()
            && header.capacity_bytes <= MAX_CAPACITY_BYTES
            && path.ends_with(header.get_file_name());
        is_valid.then_some(header)
    }
}

fn get_user_prefix() -> String {
    format!("kvfence-{}-", get_user_id())
}

fn get_file_prefix() -> String {
    format!("{}v2-", get_user_prefix())
}

/// Fails if `directory`, or the symbolic link that it is, belongs to another user than this one or root.
fn check_directory(directory: &Path) -> io::Result<()> {
    for metadata in [fs::symlink_metadata(directory)?, fs::metadata(directory)?] {
        if ![0, get_user_id()].contains(&metadata.uid()) {
            let message = format!(
                "the directory belongs to user {}; expected {} or root",
                metadata.uid(),
                get_user_id()
            );
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
    }
    Ok(())
}

/// Fails for the default directory unless it is on a tmpfs, because the kernel would write the blocks to a disk.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    check_directory(directory)?;
    if directory == get_default_directory()
        && i128::from(rustix::fs::statfs(directory)?.f_type) != i128::from(libc::TMPFS_MAGIC)
    {
        return Err(io::Error::other(
            "the default directory is not on a tmpfs; mount one, or set KVFENCE_HOST_CACHE_DIRECTORY",
        ));
    }
    Ok(())
}

/// Returns this user's complete and temporary files of all formats.
pub(crate) fn list_files(directory: &Path) -> io::Result<Vec<(PathBuf, Metadata)>> {
    let prefix = get_user_prefix();
    let entries = match check_directory(directory).and_then(|()| fs::read_dir(directory)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut files = Vec::new();
    for entry in entries {
        let entry = entry?;
        let path = entry.path();
        if entry.file_name().to_string_lossy().starts_with(&prefix)
            && path.extension().is_some_and(|extension| extension == "cache" || extension == "new")
            && let Ok(metadata) = entry.metadata()
            && metadata.uid() == get_user_id()
        {
            files.push((path, metadata));
        }
    }
    Ok(files)
}

/// Whether `path` names a complete file of this format.
pub(crate) fn has_current_format(path: &Path) -> bool {
    path.to_string_lossy().ends_with(FILE_SUFFIX)
}

/// Whether a temporary file, or one of another format, has no client left that would erase its bytes.
pub(crate) fn is_abandoned(path: &Path, metadata: &Metadata) -> bool {
    let age = metadata.modified().ok().and_then(|time| time.elapsed().ok());
    // Stores through a mapping do not change the modification time.
    let is_recent = |file: &File, counter: Counter| {
        let mut bytes = [0; 8];
        file.read_exact_at(&mut bytes, counter.get_offset() as u64).is_ok()
            && !has_expired(u64::from_ne_bytes(bytes), FOREIGN_FILE_TIMEOUT, read_time_ms())
    };
    let counters = [Counter::SweepTime, Counter::UseTime, Counter::CapacityTime];
    age.is_none_or(|age| age >= FOREIGN_FILE_TIMEOUT)
        && !open_file(path).is_ok_and(|(file, _)| counters.iter().any(|counter| is_recent(&file, *counter)))
}

/// Whether `metadata` describes a regular file that only this user can access.
pub(crate) fn is_private(metadata: &Metadata) -> bool {
    metadata.is_file() && metadata.uid() == get_user_id() && metadata.mode() & 0o077 == 0
}

/// Opens a private file without following a symbolic link or waiting for a pipe or a lease.
pub(crate) fn open_file(path: &Path) -> io::Result<(File, Metadata)> {
    let file = File::options()
        .read(true)
        .write(true)
        .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK)
        .open(path)?;
    let metadata = file.metadata()?;
    if !is_private(&metadata) {
        return Err(io::Error::other(format!(
            "{path:?} is not a private regular file of user {}",
            get_user_id()
        )));
    }
    Ok((file, metadata))
}

/// Fails if a write to a file with `layout` could raise SIGXFSZ.
pub(crate) fn check_size_limit(layout: &Layout) -> io::Result<()> {
    let size_limit = rustix::process::getrlimit(rustix::process::Resource::Fsize).current;
    if let Some(limit) = size_limit.filter(|limit| *limit < layout.file_bytes as u64) {
        return Err(io::Error::other(format!(
            "RLIMIT_FSIZE is {limit}; a cache file needs {}",
            layout.file_bytes
        )));
    }
    Ok(())
}

/// Creates a sparse file atomically, unless another process of this user just did.
pub(crate) fn create_file(directory: &Path, header: &Header) -> io::Result<()> {
    let layout = header.compute_layout()?;
    check_size_limit(&layout)?;
    create_directory(directory)?;
    let file = tempfile::Builder::new()
        .prefix(&get_file_prefix())
        .suffix(TEMPORARY_SUFFIX)
        .tempfile_in(directory)?;
    file.as_file().set_len(layout.file_bytes as u64)?;
    file.as_file().write_all_at(&header.encode()?, 0)?;
    for counter in [Counter::UseTime, Counter::CapacityTime] {
        file.as_file().write_all_at(&read_time_ms().to_ne_bytes(), counter.get_offset() as u64)?;
    }
    let path = directory.join(header.get_file_name());
    match file.persist_noclobber(&path) {
        Err(failure) if failure.error.kind() == io::ErrorKind::AlreadyExists => open_file(&path).map(drop),
        result => result.map(drop).map_err(|failure| failure.error),
    }
}

/// Unlinks `path` if it still is `inode`, and frees its pages, which other processes may have open.
pub(crate) fn remove_file(path: &Path, inode: u64) -> io::Result<()> {
    let file = open_file(path);
    let result = fs::symlink_metadata(path)
        .and_then(|metadata| if metadata.ino() == inode { fs::remove_file(path) } else { Ok(()) });
    // A file with another link is not the cache's to erase.
    if let Ok((file, metadata)) = file
        && file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
    {
        _ = free_file(&file, metadata.len() as usize);
    }
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(crate) fn get_allocated_bytes(metadata: &Metadata) -> u64 {
    metadata.blocks() * 512
}

/// What [`clear`] removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cleared {
    /// The number of files.
    pub file_count: usize,
    /// The memory that they held.
    pub byte_count: u64,
}

/// Erases and removes this user's cache files in `directory`. Attached clients continue with empty files.
///
/// # Errors
/// If `directory` exists but cannot be listed, or a file cannot be removed.
pub fn clear(directory: &Path) -> io::Result<Cleared> {
    let mut cleared = Cleared::default();
    for (path, metadata) in list_files(directory)? {
        remove_file(&path, metadata.ino())?;
        cleared.file_count += 1;
        cleared.byte_count += get_allocated_bytes(&metadata);
    }
    Ok(cleared)
}
