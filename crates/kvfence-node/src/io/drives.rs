//! Opens the `--disk` files, each on its own thread, so that a failed or hung drive does not prevent the start.

use std::io::{self, ErrorKind, IoSliceMut};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use kvfence_disk::io::{Device, DriveFile, OpenError};
use kvfence_disk::shared_state::SharedState;
use kvfence_disk::state::FileState;

use crate::config::disk::DiskFile;
use crate::io::checkpoint::{CheckpointFile, FoundCheckpoint};

/// The longest time for which a drive delays the start. It comes into use when its file opens.
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// The time between the attempts to open a file.
const REOPEN_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) type Devices = Vec<Arc<dyn Device>>;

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
    let (deadline, mut devices, mut receivers) = (Instant::now() + OPEN_TIMEOUT, Vec::new(), Vec::new());
    for (index, file) in files.iter().enumerate() {
        state.lock().set_file_state(index, FileState::Closed);
        let drive =
            Arc::new(Drive { index, path: file.path.clone(), state: state.clone(), file: OnceLock::new() });
        devices.push(drive.clone() as Arc<dyn Device>);
        // Without a buffer, a result that is too late returns to its thread.
        let (sender, receiver) = mpsc::sync_channel(0);
        receivers.push(receiver);
        let thread = std::thread::Builder::new().name(format!("disk-open-{index}"));
        thread.spawn(move || drive.run_opener(&sender)).context("cannot start a thread for a disk file")?;
    }
    let (mut checkpoints, mut errors) = (Vec::new(), Vec::new());
    for (drive_index, (receiver, file)) in receivers.into_iter().zip(files).enumerate() {
        match receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(Ok(checkpoint)) => checkpoints.push(checkpoint),
            Ok(Err(error)) => errors.push((drive_index, error)),
            Err(_) => {
                tracing::error!(drive_index, path = ?file.path, timeout = ?OPEN_TIMEOUT, "the node starts without a drive whose file has not opened in time")
            }
        }
    }
    for (drive_index, error) in errors {
        if is_fatal(&error, !checkpoints.is_empty()) {
            return Err(error.into());
        }
        tracing::error!(drive_index, %error, "the node starts without a drive");
    }
    Ok((devices, checkpoints))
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
    /// Sends the result of the first attempt, and repeats a failed open while the tier has the drive.
    fn run_opener(self: Arc<Self>, sender: &mpsc::SyncSender<Result<FoundCheckpoint, OpenError>>) {
        let checkpoint = CheckpointFile::new(&self.path);
        loop {
            let result = self.open_file().map(|()| checkpoint.read_epoch());
            // Each failed allocation would fill the file system for a moment.
            let is_final = !matches!(result, Err(OpenError::Open(..)));
            match sender.send(result).map_err(|error| error.0) {
                // The node has started without this copy.
                Err(Ok(_)) => checkpoint.delete(),
                Err(Err(error)) if is_final => {
                    tracing::error!(drive_index = self.index, %error, "a drive stays out of use until a restart");
                }
                _ => {}
            }
            if is_final {
                return;
            }
            std::thread::sleep(REOPEN_INTERVAL);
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
}
