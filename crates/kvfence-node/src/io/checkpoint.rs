//! The file that carries the disk tier's index to the next process.
//!
//! It has one byte with a length, that many with the epoch in the postcard encoding, and a
//! [checkpoint](kvfence_disk::io::checkpoint) whose context is the epoch's last purge.
//!
//! Two drives get a copy, so that the fault of one does not cost the records of the others.

use std::cmp::Reverse;
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use kvfence_core::message::CommitId;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::AgeOrigin;
use kvfence_disk::io::checkpoint::{self, ImportedIndex};
use kvfence_disk::io::{Device, DiskTier, Host, create_state};
use kvfence_disk::shared_state::SharedState;
use kvfence_disk::state::{DriveHealth, FileState};
use kvfence_net::clock::read_clock;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::config::disk::DiskFile;
use crate::state::node::NodeState;
use crate::state::retention::{CheckpointContent, DiskLoss, Import, RetainedRecords};

pub(crate) type Devices = Vec<Arc<dyn Device>>;

/// The longest time for which the checkpoint delays the exit.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
/// The number of paths that replace `PATH.checkpoint` while it has unrecognized data, which may be a damaged checkpoint.
const FALLBACK_PATH_COUNT: usize = 7;
const BUFFER_BYTES: usize = 1 << 20;
/// The length, the longest epoch and the name of the format.
const MAX_PREFIX_BYTES: u64 = (1 + u8::MAX as usize + checkpoint::FORMAT_NAME.len()) as u64;

/// Writes the records that are in `disk`, and stops its writes for good.
pub fn encode_checkpoint(
    disk: &SharedState,
    RetainedRecords { origin, key }: &RetainedRecords,
    mut output: impl Write,
) -> anyhow::Result<()> {
    let epoch = postcard::to_stdvec(&origin.epoch)?;
    output.write_all(&[&[epoch.len().try_into()?], &epoch[..]].concat())?;
    let context = postcard::to_stdvec(&origin.applied_purge)?;
    Ok(checkpoint::write_checkpoint(disk, output, key, AgeOrigin(0), &context)?)
}

/// Reads the start of a checkpoint. The epoch is not authenticated, but only its key opens the rest.
pub fn decode_epoch(input: &mut impl Read) -> anyhow::Result<Epoch> {
    let (mut length, mut bytes) = ([0], [0; u8::MAX as usize]);
    input.read_exact(&mut length)?;
    input.read_exact(&mut bytes[..length[0].into()])?;
    Ok(postcard::from_bytes(&bytes[..length[0].into()])?)
}

/// Reads a checkpoint into a new index with the configuration of `disk`.
pub fn decode_checkpoint(
    disk: &SharedState,
    import: &Import,
    input: impl Read,
    now: Timestamp,
) -> anyhow::Result<CheckpointContent> {
    decode_copy((disk, &[]), import, input, true, now)
}

/// Release 0.4.0 writes no file ids, and only beside its first drive. Anywhere else, its records would match the wrong files.
fn decode_copy(
    (disk, devices): (&SharedState, &[Arc<dyn Device>]),
    import: &Import,
    mut input: impl Read,
    is_beside_first_drive: bool,
    now: Timestamp,
) -> anyhow::Result<CheckpointContent> {
    decode_epoch(&mut input)?;
    let (config, release, mut last_serial) = (disk.lock().get_config().clone(), &import.release, 0);
    // The origin of the writer's clock, on this one.
    let reference =
        AgeOrigin::new(release.depositor_clock.duration_since(Timestamp::ZERO), release.requested_at);
    let mut state = create_state(config, now)?;
    state.copy_file_states(&disk.lock());
    let mut index = ImportedIndex::read(input, &release.key, state, reference, || {
        last_serial += 1;
        CommitId(last_serial)
    })?;
    ensure!(
        is_beside_first_drive || index.has_file_ids(),
        "the checkpoint has no file ids, and the order of the --disk flags has changed"
    );
    index.restore_file_order(devices);
    let applied_purge = postcard::from_bytes(index.context())?;
    Ok(CheckpointContent { state: index.into_state(), applied_purge, last_serial })
}

/// The checkpoint's file beside each drive's, and the copies that the start has found.
#[derive(Clone)]
pub(crate) struct Checkpoints {
    files: Vec<CheckpointFile>,
    devices: Devices,
    /// The newest first. A drive that was out of use at the last start can have an older checkpoint.
    found_copies: Vec<CheckpointCopy>,
    epoch: Result<Epoch, DiskLoss>,
}

/// What is beside a disk file that has opened.
pub(crate) type FoundCheckpoint = Result<CheckpointCopy, DiskLoss>;

/// A file that starts like a checkpoint.
#[derive(Clone)]
pub(crate) struct CheckpointCopy {
    file: CheckpointFile,
    epoch: Epoch,
    modified_at: SystemTime,
}

impl Checkpoints {
    pub(crate) fn new(
        disk_files: &[DiskFile],
        disk: &SharedState,
        devices: Devices,
        found: Vec<FoundCheckpoint>,
    ) -> Self {
        let is_damaged = found.iter().any(|result| matches!(result, Err(DiskLoss::BadCheckpoint)));
        let mut found_copies = Vec::from_iter(found.into_iter().flatten());
        found_copies.sort_by_key(|copy| Reverse(copy.modified_at));
        let has_old_file = (0..disk_files.len())
            .any(|index| matches!(disk.lock().get_file_state(index), FileState::Open { is_new: false, .. }));
        let epoch = match found_copies.first() {
            Some(copy) if has_old_file => Ok(copy.epoch),
            None if is_damaged => Err(DiskLoss::BadCheckpoint),
            _ => Err(DiskLoss::NoCheckpoint),
        };
        let files = disk_files.iter().map(|file| CheckpointFile::new(&file.path)).collect();
        Self { files, devices, found_copies, epoch }
    }

    /// Returns the epoch of the previous process's records.
    pub(crate) fn get_epoch(&self) -> Result<Epoch, DiskLoss> {
        self.epoch
    }

    /// Runs `import`, if the claim of `epoch` has had a release. Then deletes the copies, which the drives' next writes
    /// outdate, unless the next epoch must repeat the claim.
    pub(crate) fn finish_claim(&self, node: &NodeState, epoch: Epoch, import: Option<Import>) {
        let read_copy = |file: &CheckpointFile, import| {
            let disk = node.store_context().disk().context("the node has no disk")?;
            let input = BufReader::with_capacity(BUFFER_BYTES, File::open(&file.0)?);
            decode_copy((disk, &self.devices), import, input, file.0 == self.files[0].0, read_clock())
        };
        if let Some(import) = &import {
            let mut files =
                self.found_copies.iter().filter(|copy| copy.epoch == epoch).map(|copy| &copy.file);
            node.import_disk(import, || {
                files.find_map(|file| {
                    read_copy(file, import).inspect_err(|error| file.log_error("read", error)).ok()
                })
            });
        }
        if self.epoch == Ok(epoch) && node.get_claimed_epoch() != Some(epoch) {
            self.delete_found_copies();
        }
    }

    /// Waits for no drive.
    pub(crate) fn delete_found_copies(&self) {
        for CheckpointCopy { file, .. } in &self.found_copies {
            file.spawn_thread("delete", CheckpointFile::delete);
        }
    }

    /// Writes the records that the node's last epoch has left, if any. It returns after [`WRITE_TIMEOUT`] at the latest.
    ///
    /// Then it unlocks the drives for the next process, because a thread in a hung call can prevent this one's exit.
    pub(crate) async fn save_records(&self, node: &Arc<NodeState>, tier: DiskTier<impl Host>) {
        let tier = Arc::new(tier);
        if let Some(records) = node.get_retained_records() {
            self.write_copies(records, tier.clone()).await;
        }
        tier.unlock_drives();
    }

    /// The first usable drive gets a copy, where release 0.4.0 reads it. So does the first other one that succeeds.
    async fn write_copies(&self, records: RetainedRecords, tier: Arc<DiskTier<impl Host>>) {
        let mut drive_indexes = Vec::from_iter(0..self.files.len());
        drive_indexes.retain(|&index| tier.lock().get_file_state(index) != FileState::Closed);
        let is_healthy = |index: &usize| tier.lock().get_drive_health(*index) == DriveHealth::Healthy;
        if drive_indexes.iter().any(is_healthy) {
            drive_indexes.retain(is_healthy);
        }
        let has_copies = Arc::new([Mutex::new(false), Mutex::new(false)]);
        let (sender, mut receiver) = mpsc::unbounded_channel();
        for (rank, &drive_index) in drive_indexes.iter().enumerate() {
            let (tier, has_copies, records, sender) =
                (tier.clone(), has_copies.clone(), records.clone(), sender.clone());
            self.files[drive_index].spawn_thread("write", move |file| {
                tier.flush_drive(drive_index);
                file.delete_copies();
                let mut has_copy = has_copies[rank.min(1)].lock();
                *has_copy = *has_copy || file.save_records(tier.shared_state(), &records);
                _ = sender.send(drive_index);
            });
        }
        drop(sender);
        let wait_for_drives = async {
            while let Some(drive_index) = receiver.recv().await {
                drive_indexes.retain(|&index| index != drive_index);
            }
        };
        if tokio::time::timeout(WRITE_TIMEOUT, wait_for_drives).await.is_err() {
            let error = anyhow::anyhow!("the drive did not finish in time");
            drive_indexes.iter().for_each(|&index| self.files[index].log_error("write", &error));
        }
    }
}

/// The file beside a drive's. That drive's lock covers it.
#[derive(Clone)]
pub(crate) struct CheckpointFile(PathBuf);

impl CheckpointFile {
    pub(crate) fn new(disk_path: &Path) -> Self {
        let mut path = disk_path.as_os_str().to_owned();
        path.push(".checkpoint");
        Self(path.into())
    }

    /// Returns this file, and then those at its fallback paths.
    fn iter_candidates(&self) -> impl Iterator<Item = Self> {
        let fallbacks = (1..=FALLBACK_PATH_COUNT)
            .map(|number| Self(self.0.with_added_extension(format!("kvfence-{number}"))));
        std::iter::once(self.clone()).chain(fallbacks)
    }

    /// Returns the first copy at this path or a fallback path.
    pub(crate) fn find_copy(&self) -> FoundCheckpoint {
        let mut loss = DiskLoss::NoCheckpoint;
        for file in self.iter_candidates() {
            match file.read_epoch() {
                Ok(copy) => return Ok(copy),
                Err(DiskLoss::NoCheckpoint) => {}
                Err(error) => loss = error,
            }
        }
        Err(loss)
    }

    /// Deletes the checkpoints at this path and the fallback paths.
    pub(crate) fn delete_copies(&self) {
        self.iter_candidates().for_each(|file| file.delete());
    }

    fn read_epoch(&self) -> FoundCheckpoint {
        let read_copy = |file: Option<File>| {
            let Some(mut file) = file else { return Ok(None) };
            let (modified_at, epoch) = (file.metadata()?.modified()?, decode_epoch(&mut file)?);
            Ok(Some(CheckpointCopy { file: self.clone(), epoch, modified_at }))
        };
        let copy =
            self.open_own_file().and_then(read_copy).inspect_err(|error| self.log_error("read", error));
        copy.map_err(|_| DiskLoss::BadCheckpoint)?.ok_or(DiskLoss::NoCheckpoint)
    }

    /// Returns `None` if there is no file. Fails for one with another program's data. A crash can leave an empty one.
    fn open_own_file(&self) -> anyhow::Result<Option<File>> {
        const FOREIGN_FILE: &str =
            "the path has a damaged checkpoint or another program's data; delete or move it";
        let metadata = match self.0.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            metadata => metadata?,
        };
        ensure!(metadata.is_file(), FOREIGN_FILE);
        let (mut file, mut start) = (File::open(&self.0)?, Vec::new());
        Read::take(&file, MAX_PREFIX_BYTES).read_to_end(&mut start)?;
        let has_magic = |&length: &u8| {
            start.get(1 + usize::from(length)..).is_some_and(|rest| rest.starts_with(checkpoint::FORMAT_NAME))
        };
        ensure!(start.first().is_none_or(has_magic), FOREIGN_FILE);
        file.rewind()?;
        Ok(Some(file))
    }

    /// Deletes the file, if it is a checkpoint.
    fn delete(&self) {
        let delete_file = |file: Option<File>| Ok(file.map_or(Ok(()), |_| fs::remove_file(&self.0))?);
        _ = self.open_own_file().and_then(delete_file).inspect_err(|error| self.log_error("delete", error));
    }

    fn spawn_thread(&self, operation: &str, run: impl FnOnce(&Self) + Send + 'static) {
        let (file, thread) = (self.clone(), std::thread::Builder::new().name("kvfence-checkpoint".into()));
        if let Err(error) = thread.spawn(move || run(&file)) {
            self.log_error(operation, &error.into());
        }
    }

    /// Writes to the first candidate path that is unused. Returns whether it has succeeded.
    fn save_records(&self, disk: &SharedState, records: &RetainedRecords) -> bool {
        let is_unused = |file: &Self| file.0.symlink_metadata().is_err();
        let file = self.iter_candidates().find(is_unused).unwrap_or_else(|| self.clone());
        let (started_at, result) = (read_clock(), file.write_file(disk, records));
        let elapsed = read_clock().duration_since(started_at);
        match &result {
            Ok(()) => tracing::info!(path = ?file.0, ?elapsed, "wrote the checkpoint of the disk"),
            Err(error) => file.log_error("write", error),
        }
        result.is_ok()
    }

    /// An incomplete file fails its authentication, so this needs no rename.
    fn write_file(&self, disk: &SharedState, records: &RetainedRecords) -> anyhow::Result<()> {
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&self.0)?;
        encode_checkpoint(disk, records, BufWriter::with_capacity(BUFFER_BYTES, &file))
            .inspect_err(|_| _ = fs::remove_file(&self.0))?;
        file.sync_all()?;
        let path = std::path::absolute(&self.0)?;
        Ok(File::open(path.parent().ok_or(io::Error::from(ErrorKind::NotFound))?)?.sync_all()?)
    }

    fn log_error(&self, operation: &str, error: &anyhow::Error) {
        tracing::warn!(path = ?self.0, error = format!("{error:#}"), "cannot {operation} the checkpoint of the disk");
    }
}

#[cfg(test)]
mod tests;
