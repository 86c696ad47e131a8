//! The names, headers and permissions of cache files.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use kvfence_core::identity::Namespace;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

use crate::layout::{HEADER_BYTES, Layout};
use crate::settings::MAX_CAPACITY_BYTES;
use crate::state::read_time_ms;
use crate::table::Counter;

/// Changes with the layout. Files of other formats are left to their own clients and to [`clear`].
const FORMAT_VERSION: u32 = 2;
pub(crate) const FILE_EXTENSION: &str = "cache";
const TEMPORARY_EXTENSION: &str = "new";

/// The immutable start of a cache file, which holds copies of one namespace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) cluster_name: String,
    pub(crate) namespace: Namespace,
    pub(crate) capacity_bytes: u64,
}

impl Header {
    pub(crate) fn get_file_name(&self) -> String {
        let identity = postcard::to_stdvec(&(&self.cluster_name, &self.namespace)).unwrap_or_default();
        format!("{}{}.{FILE_EXTENSION}", get_format_prefix(), &blake3::hash(&identity).to_hex()[..32])
    }

    /// Returns the fields, padded, followed by their digest.
    pub(crate) fn encode(&self) -> io::Result<[u8; HEADER_BYTES]> {
        let mut bytes = [0; HEADER_BYTES];
        let (fields, digest) = bytes.split_at_mut(HEADER_BYTES - blake3::OUT_LEN);
        postcard::to_slice(self, fields).map_err(io::Error::other)?;
        digest.copy_from_slice(blake3::hash(fields).as_bytes());
        Ok(bytes)
    }

    /// Returns `None` if the file at `path` is damaged or has the name of another namespace.
    pub(crate) fn read(file: &File, path: &Path) -> Option<Self> {
        let mut bytes = [0; HEADER_BYTES];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let header: Self = postcard::from_bytes(&bytes).ok()?;
        let is_valid = header.encode().ok()? == bytes
            && header.namespace.validate().is_ok()
            && header.capacity_bytes <= MAX_CAPACITY_BYTES
            && path.ends_with(header.get_file_name());
        is_valid.then_some(header)
    }
}

pub(crate) fn get_user_id() -> u32 {
    rustix::process::geteuid().as_raw()
}

fn get_user_prefix() -> String {
    format!("kvfence-{}-", get_user_id())
}

fn get_format_prefix() -> String {
    format!("{}v{FORMAT_VERSION}-", get_user_prefix())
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

pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    check_directory(directory)
}

/// Returns this user's complete and temporary files of the current format.
pub(crate) fn list_files(directory: &Path) -> io::Result<Vec<(PathBuf, Metadata)>> {
    list_files_with_prefix(directory, &get_format_prefix())
}

fn list_files_with_prefix(directory: &Path, prefix: &str) -> io::Result<Vec<(PathBuf, Metadata)>> {
    let entries = match check_directory(directory).and_then(|()| fs::read_dir(directory)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut files = Vec::new();
    for entry in entries {
        let entry = entry?;
        let path = entry.path();
        if entry.file_name().to_string_lossy().starts_with(prefix)
            && path
                .extension()
                .is_some_and(|extension| extension == FILE_EXTENSION || extension == TEMPORARY_EXTENSION)
            && let Ok(metadata) = entry.metadata()
            && metadata.uid() == get_user_id()
        {
            files.push((path, metadata));
        }
    }
    Ok(files)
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

/// Creates a sparse file atomically, unless another process of this user just did.
pub(crate) fn create_file(directory: &Path, header: &Header) -> io::Result<()> {
    let layout = Layout::compute(header)?;
    // Exceeding the limit would raise SIGXFSZ.
    let size_limit = rustix::process::getrlimit(rustix::process::Resource::Fsize).current;
    if let Some(limit) = size_limit.filter(|limit| *limit < layout.file_bytes as u64) {
        return Err(io::Error::other(format!(
            "RLIMIT_FSIZE is {limit}; a cache file needs {}",
            layout.file_bytes
        )));
    }
    create_directory(directory)?;
    let file = tempfile::Builder::new()
        .prefix(&get_format_prefix())
        .suffix(&format!(".{TEMPORARY_EXTENSION}"))
        .tempfile_in(directory)?;
    file.as_file().set_len(layout.file_bytes as u64)?;
    file.as_file().write_all_at(&header.encode()?, 0)?;
    for counter in [Counter::UseTime, Counter::CapacityTime] {
        file.as_file()
            .write_all_at(&read_time_ms().to_ne_bytes(), (HEADER_BYTES + counter as usize * 8) as u64)?;
    }
    let path = directory.join(header.get_file_name());
    match file.persist_noclobber(&path) {
        Err(failure) if failure.error.kind() == io::ErrorKind::AlreadyExists => open_file(&path).map(drop),
        result => result.map(drop).map_err(|failure| failure.error),
    }
}

/// Unlinks `path` if it still is `inode`, and frees its pages, which other processes may have mapped.
pub(crate) fn remove_file(path: &Path, inode: u64) -> io::Result<()> {
    let file = open_file(path);
    let result = fs::symlink_metadata(path)
        .and_then(|metadata| if metadata.ino() == inode { fs::remove_file(path) } else { Ok(()) });
    // A file with another link is not the cache's to erase.
    if let Ok((file, metadata)) = file
        && file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
    {
        _ = fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, metadata.len());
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
    for (path, metadata) in list_files_with_prefix(directory, &get_user_prefix())? {
        remove_file(&path, metadata.ino())?;
        cleared.file_count += 1;
        cleared.byte_count += get_allocated_bytes(&metadata);
    }
    Ok(cleared)
}
