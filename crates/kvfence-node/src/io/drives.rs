//! Opens the `--disk` files, each on its own thread, so that a failed or hung drive does not prevent the start.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, IoSliceMut};
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use kvfence_disk::io::{Device, DriveFile, OpenError};
use kvfence_disk::shared_state::SharedState;
use kvfence_disk::state::FileState;

use crate::config::disk::DiskFile;
use crate::io::checkpoint::{CheckpointFile, Devices, FoundCheckpoint};

/// The time for which a drive that hangs or fails to open delays the start. It comes into use when its file opens.
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// Replaces [`OPEN_TIMEOUT`] if no file has opened by then and a call is still pending, because all blocks would be lost.
const FIRST_OPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// The time between the attempts to open a file while the start waits for it.
const START_REOPEN_INTERVAL: Duration = Duration::from_millis(200);
/// The time between the later attempts.
const REOPEN_INTERVAL: Duration = Duration::from_secs(5);

/// A drive's index, and the result of one attempt to open its file.
type OpenAttempt = (usize, Result<FoundCheckpoint, OpenError>);

/// A drive whose file may not be open yet.
struct Drive {
    index: usize,
    path: PathBuf,
    state: Arc<SharedState>,
    file: OnceLock<DriveFile>,
}

/// Returns a device for each of `files`, and the checkpoints beside those that have opened in time.
pub(crate) fn open_drives(
    files: &[DiskFile],
    state: &Arc<SharedState>,
) -> anyhow::Result<(Devices, Vec<FoundCheckpoint>)> {
    let (started_at, mut devices) = (Instant::now(), Vec::new());
    // Without a buffer, a result that is too late returns to its thread.
    let (sender, receiver) = mpsc::sync_channel(0);
    for (index, file) in files.iter().enumerate() {
        state.lock().set_file_state(index, FileState::Closed);
        let drive =
            Arc::new(Drive { index, path: file.path.clone(), state: state.clone(), file: OnceLock::new() });
        devices.push(drive.clone() as Arc<dyn Device>);
        let sender = sender.clone();
        let thread = std::thread::Builder::new().name(format!("disk-open-{index}"));
        thread.spawn(move || drive.run_opener(&sender)).context("cannot start a thread for a disk file")?;
    }
    drop(sender);
    let result = wait_for_drives(files, &receiver, started_at).map(|checkpoints| (devices, checkpoints));
    // A failed start has dropped `devices` by now, so no opener deletes its checkpoint.
    drop(receiver);
    Ok(result?)
}

/// Waits until each drive has opened or has failed for good, or for the timeout. The checkpoint beside a later one is lost.
fn wait_for_drives(
    files: &[DiskFile],
    receiver: &mpsc::Receiver<OpenAttempt>,
    started_at: Instant,
) -> Result<Vec<FoundCheckpoint>, OpenError> {
    let (mut checkpoints, mut errors, mut timeout) = (BTreeMap::new(), BTreeMap::new(), OPEN_TIMEOUT);
    loop {
        match receiver.recv_timeout(timeout.saturating_sub(started_at.elapsed())) {
            Ok((drive_index, Ok(checkpoint))) => {
                errors.remove(&drive_index);
                checkpoints.insert(drive_index, checkpoint);
            }
            Ok((drive_index, Err(error))) => _ = errors.insert(drive_index, error),
            Err(RecvTimeoutError::Timeout)
                if timeout == OPEN_TIMEOUT && checkpoints.is_empty() && errors.len() < files.len() =>
            {
                timeout = FIRST_OPEN_TIMEOUT;
            }
            Err(_) => break,
        }
        let has_all_results = errors.len() + checkpoints.len() == files.len();
        if has_all_results && errors.values().any(|error| is_fatal(error, !checkpoints.is_empty())) {
            break;
        }
    }
    for (drive_index, file) in files.iter().enumerate() {
        match errors.remove(&drive_index) {
            Some(error) if is_fatal(&error, !checkpoints.is_empty()) => return Err(error),
            Some(error) => tracing::error!(drive_index, %error, "the node starts without a drive"),
            None if checkpoints.contains_key(&drive_index) => {}
            None => {
                tracing::error!(drive_index, path = ?file.path, ?timeout, "the node starts without a drive whose file has not opened in time")
            }
        }
    }
    Ok(checkpoints.into_values().collect())
}

/// Whether `error` prevents the start. A wrong path or size looks like a drive that is not mounted, so it does that only
/// if no other drive works.
fn is_fatal(error: &OpenError, has_open_file: bool) -> bool {
    use ErrorKind::*;
    let (OpenError::Open(_, cause) | OpenError::Allocate(_, _, cause)) = error else { return true };
    !has_open_file
        && matches!(
            cause.kind(),
            NotFound
                | PermissionDenied
                | NotADirectory
                | IsADirectory
                | InvalidFilename
                | InvalidInput
                | Unsupported
                | StorageFull
                | QuotaExceeded
                | FileTooLarge
        )
}

impl Drive {
    /// Sends the result of each attempt, and repeats a failed open while the tier has the drive.
    fn run_opener(self: Arc<Self>, sender: &mpsc::SyncSender<OpenAttempt>) {
        let checkpoint = CheckpointFile::new(&self.path);
        loop {
            let result = self.open_file().map(|()| checkpoint.find_copy());
            // Each failed allocation would fill the file system for a moment.
            let is_final = !matches!(result, Err(OpenError::Open(..)));
            let delivery = sender.send((self.index, result)).map_err(|error| error.0.1);
            let interval = if delivery.is_ok() { START_REOPEN_INTERVAL } else { REOPEN_INTERVAL };
            match delivery {
                // The node has started without this copy.
                Err(Ok(_)) if Arc::strong_count(&self) > 1 => checkpoint.delete_copies(),
                Err(Err(error)) if is_final => {
                    tracing::error!(drive_index = self.index, %error, "a drive stays out of use until a restart");
                }
                _ => {}
            }
            if is_final {
                return;
            }
            std::thread::sleep(interval);
            if Arc::strong_count(&self) == 1 {
                return;
            }
        }
    }

    fn open_file(&self) -> Result<(), OpenError> {
        let layout = self.state.lock().get_config().drives[self.index];
        let file = DriveFile::open(&self.path, layout.count_bytes())?;
        tracing::info!(drive_index = self.index, path = ?self.path, capacity_bytes = layout.count_bytes(), max_record_bytes = layout.segment_bytes, "opened a disk file");
        let file_state = self.file.get_or_init(|| file).get_state();
        self.state.lock().set_file_state(self.index, file_state);
        Ok(())
    }

    fn get_file(&self) -> io::Result<&DriveFile> {
        self.file.get().ok_or_else(|| io::Error::other("the disk file is not open"))
    }
}

impl Device for Drive {
    fn read_at(&self, buffers: &mut [IoSliceMut], offset: u64) -> io::Result<usize> {
        self.get_file()?.read_at(buffers, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.get_file()?.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.get_file()?.sync()
    }

    fn unlock(&self) -> io::Result<()> {
        self.file.get().map_or(Ok(()), DriveFile::unlock)
    }
}
