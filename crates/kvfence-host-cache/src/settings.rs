//! The size and location of a host cache, and its time limits.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, io};

use bytesize::ByteSize;
use kvfence_net::machine_memory::read_memory_budgets;

const SIZE_VARIABLE: &str = "KVFENCE_HOST_CACHE";
const DIRECTORY_VARIABLE: &str = "KVFENCE_HOST_CACHE_DIRECTORY";
const MAX_DEFAULT_BYTES: u64 = 16 << 30;
/// The largest host cache.
pub const MAX_CAPACITY_BYTES: u64 = 4 << 40;

/// The size and location of a host cache.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The limit for all of this user's cache files in `directory`, including their indexes.
    pub capacity_bytes: u64,
    /// Clients share copies only if they use the same directory.
    pub directory: PathBuf,
    /// The time limits. Only tests change them.
    pub timing: Timing,
}

/// The time limits of a host cache, which `docs/host-cache.md` states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// The interval of the sweep that erases bytes and repairs the index.
    pub sweep_interval: Duration,
    /// A copy is due for a recheck this long after its last confirmation.
    pub recheck_interval: Duration,
    /// A copy is erased this long after its last confirmation.
    pub confirmation_timeout: Duration,
    /// For this long after it attached, a process rechecks old copies instead of erasing them, if no process has swept
    /// their file for `recheck_interval`.
    pub grace_period: Duration,
    /// A slot is reclaimed from a writer that has not finished after this time.
    pub claim_timeout: Duration,
    /// The same for a slot that still has the bytes of an earlier copy.
    pub replacement_timeout: Duration,
    /// A file is removed this long after its last use.
    pub unused_file_timeout: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            sweep_interval: Duration::from_secs(1),
            recheck_interval: Duration::from_secs(20),
            confirmation_timeout: Duration::from_secs(60),
            grace_period: Duration::from_secs(15),
            claim_timeout: Duration::from_secs(10),
            replacement_timeout: Duration::from_secs(1),
            unused_file_timeout: Duration::from_secs(60),
        }
    }
}

impl Settings {
    /// Replaces each `None` by its environment variable, or else by the default. Returns `None` for 0 bytes.
    ///
    /// # Errors
    /// If a value is malformed. An unusable directory is no error; see [`Status::problem`](crate::Status).
    pub fn resolve(bytes: Option<u64>, directory: Option<PathBuf>) -> io::Result<Option<Self>> {
        let capacity_bytes = match (bytes, env::var_os(SIZE_VARIABLE).filter(|text| !text.is_empty())) {
            (Some(bytes), _) => bytes,
            (None, Some(text)) => parse_size(&text.to_string_lossy())?,
            (None, None) => compute_default_bytes(),
        };
        if capacity_bytes == 0 {
            return Ok(None);
        }
        if capacity_bytes > MAX_CAPACITY_BYTES {
            let (size, limit) = (ByteSize(capacity_bytes), ByteSize(MAX_CAPACITY_BYTES));
            return Err(create_input_error(format!(
                "the host cache size is {size}; expected at most {limit}"
            )));
        }
        Ok(Some(Self { capacity_bytes, directory: resolve_directory(directory)?, timing: Timing::default() }))
    }
}

/// Returns the absolute path of `directory`, or else of `KVFENCE_HOST_CACHE_DIRECTORY`, or else the default.
///
/// # Errors
/// If `directory` is empty, or relative while the working directory is unknown.
pub fn resolve_directory(directory: Option<PathBuf>) -> io::Result<PathBuf> {
    let directory = directory
        .or_else(|| env::var_os(DIRECTORY_VARIABLE).filter(|text| !text.is_empty()).map(PathBuf::from))
        .unwrap_or_else(get_default_directory);
    std::path::absolute(&directory).map_err(|error| {
        create_input_error(format!("the host cache directory {directory:?} is invalid: {error}"))
    })
}

pub(crate) fn get_default_directory() -> PathBuf {
    format!("/dev/shm/kvfence-{}", get_user_id()).into()
}

pub(crate) fn get_user_id() -> u32 {
    rustix::process::geteuid().as_raw()
}

fn parse_size(text: &str) -> io::Result<u64> {
    let size = text.trim().parse::<ByteSize>().map_err(|_| {
        create_input_error(format!("{SIZE_VARIABLE} is {text:?}; expected a size such as 4GiB, or 0"))
    })?;
    Ok(size.0)
}

fn compute_default_bytes() -> u64 {
    let memory_bytes = read_memory_budgets(Path::new("/")).iter().map(|budget| budget.total_bytes).min();
    (memory_bytes.unwrap_or(0) / 32).min(MAX_DEFAULT_BYTES)
}

fn create_input_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message)
}
