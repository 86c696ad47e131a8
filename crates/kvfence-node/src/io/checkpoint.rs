//! The file that carries the disk tier's index to the next process.
//!
//! It has one byte with a length, that many with the epoch in the postcard encoding, and a
//! [checkpoint](kvfence_disk::io::checkpoint) whose context is the epoch's last purge.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use kvfence_core::message::CommitId;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::AgeOrigin;
use kvfence_disk::io::checkpoint::{self, ImportedIndex};
use kvfence_disk::io::{DiskTier, create_state};
use kvfence_disk::shared_state::SharedState;
use kvfence_net::clock::read_clock;
use tokio::sync::oneshot;

use crate::io::disk::DiskHost;
use crate::state::node::NodeState;
use crate::state::retention::{CheckpointContent, DiskLoss, Import, RetainedRecords};

/// The longest time for which the checkpoint delays the exit.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
const BUFFER_BYTES: usize = 1 << 20;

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
    mut input: impl Read,
    now: Timestamp,
) -> anyhow::Result<CheckpointContent> {
    decode_epoch(&mut input)?;
    let (config, release, mut last_serial) = (disk.lock().get_config().clone(), &import.release, 0);
    // The origin of the writer's clock, on this one.
    let reference =
        AgeOrigin::new(release.depositor_clock.duration_since(Timestamp::ZERO), release.requested_at);
    let index = ImportedIndex::read(input, &release.key, create_state(config, now)?, reference, || {
        last_serial += 1;
        CommitId(last_serial)
    })?;
    let applied_purge = postcard::from_bytes(index.context())?;
    Ok(CheckpointContent { state: index.into_state(), applied_purge, last_serial })
}

/// The file beside the first drive's. That drive's lock covers it.
#[derive(Clone)]
pub(crate) struct CheckpointFile(PathBuf);

impl CheckpointFile {
    pub(crate) fn new(disk_path: &Path) -> Self {
        let mut path = disk_path.as_os_str().to_owned();
        path.push(".checkpoint");
        Self(path.into())
    }

    pub(crate) fn read_epoch(&self) -> Result<Epoch, DiskLoss> {
        let epoch = match File::open(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(DiskLoss::NoCheckpoint),
            file => file.map_err(Into::into).and_then(|mut file| decode_epoch(&mut file)),
        };
        epoch.inspect_err(|error| self.log_error("read", error)).map_err(|_| DiskLoss::BadCheckpoint)
    }

    /// Runs `import`, if the claim has had a release, and deletes the file. The drives' next writes outdate it.
    pub(crate) fn finish_claim(&self, node: &NodeState, import: Option<Import>) {
        let read_checkpoint = |import| {
            let disk = node.store_context().disk().context("the node has no disk")?;
            let input = BufReader::with_capacity(BUFFER_BYTES, File::open(&self.0)?);
            decode_checkpoint(disk, import, input, read_clock())
        };
        if let Some(import) = &import {
            node.import_disk(import, || {
                read_checkpoint(import).inspect_err(|error| self.log_error("read", error)).ok()
            });
        }
        self.delete();
    }

    pub(crate) fn delete(&self) {
        if let Err(error) = fs::remove_file(&self.0)
            && error.kind() != ErrorKind::NotFound
        {
            self.log_error("delete", &error.into());
        }
    }

    /// Writes the records that the node's last epoch has left, if any. It returns after [`WRITE_TIMEOUT`] at the latest.
    pub(crate) async fn save_records(&self, node: &Arc<NodeState>, tier: DiskTier<DiskHost>) {
        let Some((records, disk)) = node.get_retained_records().zip(node.store_context().disk().cloned())
        else {
            return;
        };
        let (file, started_at, (sender, receiver)) = (self.clone(), read_clock(), oneshot::channel());
        let write_file = move || {
            tier.flush_drives();
            _ = sender.send(file.write_file(&disk, &records));
        };
        let wait_for_write = async {
            std::thread::Builder::new().name("kvfence-checkpoint".into()).spawn(write_file)?;
            tokio::time::timeout(WRITE_TIMEOUT, receiver)
                .await
                .context("the drive did not finish in time")??
        };
        match wait_for_write.await {
            Ok(()) => {
                let elapsed = read_clock().duration_since(started_at);
                tracing::info!(path = ?self.0, ?elapsed, "wrote the checkpoint of the disk");
            }
            Err(error) => self.log_error("write", &error),
        }
    }

    /// An incomplete file fails its authentication, so this needs no rename.
    fn write_file(&self, disk: &SharedState, records: &RetainedRecords) -> anyhow::Result<()> {
        self.delete();
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&self.0)?;
        encode_checkpoint(disk, records, BufWriter::with_capacity(BUFFER_BYTES, &file))?;
        file.sync_all()?;
        let path = std::path::absolute(&self.0)?;
        Ok(File::open(path.parent().ok_or(io::Error::from(ErrorKind::NotFound))?)?.sync_all()?)
    }

    fn log_error(&self, operation: &str, error: &anyhow::Error) {
        tracing::warn!(path = ?self.0, error = format!("{error:#}"), "cannot {operation} the checkpoint of the disk");
    }
}
