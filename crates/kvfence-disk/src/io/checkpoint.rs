//! The index with its keys, encrypted under a restart key, so that the next process can use the drives.
//!
//! Whoever has the restart key can read every block in the checkpoint. So keep that key only in memory, use it for
//! one restart, and then erase it. Without it, the checkpoint and the drives are noise.
//!
//! | Bytes | Content |
//! |---|---|
//! | 16 | `kvfence index`, a zero, and the format version as 2 little-endian bytes |
//! | 32 | A random salt. The frames' key is the BLAKE3 hash of these 48 bytes, keyed with the restart key. |
//! | The rest | Frames: a little-endian `u32` length, that much AES-256-GCM ciphertext, and the tag |
//!
//! A frame's nonce is its index, and its plaintext is in the postcard encoding. The first has the caller's context,
//! the reference for the ages, the drives' segments and, optionally, their files' ids, which release 0.4.0 ignores. Each
//! further one has a namespace and some of its records. The last one is empty. So a changed, reordered or truncated checkpoint is rejected as a whole.

use std::io::{self, Read, Write};
use std::sync::Arc;

use kvfence_core::identity::Namespace;
use kvfence_core::membership::RestartKey;
use kvfence_core::message::CommitId;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::cipher::{Cipher, fill_random};
use super::device::Device;
use super::file_order::restore_file_order;
use super::memory::SecretMemory;
use crate::block::AgeOrigin;
use crate::layout::{KEY_BYTES, TAG_BYTES};
use crate::shared_state::SharedState;
use crate::state::{Config, DiskState, FileId, ListCursor, LogSnapshot, RecordSnapshot};

/// The largest context of a checkpoint.
pub const MAX_CONTEXT_BYTES: usize = 64 << 10;

/// The start of a checkpoint in every version of the format.
pub const FORMAT_NAME: &[u8] = MAGIC.split_at(MAGIC.len() - size_of::<u16>()).0;

const MAGIC: &[u8; 16] = b"kvfence index\0\x01\0";
const PREFIX_BYTES: usize = MAGIC.len() + 32;
const LENGTH_BYTES: usize = size_of::<u32>();
/// The records that are encoded in one hold of the state's lock.
const RECORDS_PER_FRAME: usize = 512;
const MAX_ENCODED_RECORD_BYTES: usize = 192;

/// Why a checkpoint cannot be written or imported. The next process then starts with empty drives.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CheckpointError {
    #[error("the checkpoint's I/O failed or ended early: {0}")]
    Io(#[from] io::Error),
    #[error("the file is not a checkpoint in this release's format")]
    UnknownFormat,
    #[error("the checkpoint is damaged, or was written under another restart key")]
    NotAuthentic,
    #[error("no disk file is one of those for which the checkpoint was written, with the same size")]
    OtherDrives,
    #[error("the context has {0} bytes; expected at most {MAX_CONTEXT_BYTES}")]
    ContextTooLarge(usize),
}

#[derive(Serialize, Deserialize)]
struct Header {
    context: Vec<u8>,
    age_reference: AgeOrigin,
    logs: Vec<LogSnapshot>,
}

/// Encrypts or decrypts consecutive frames in one buffer, which is the only place that has their plaintext.
struct FrameCodec {
    cipher: Cipher,
    frame_index: usize,
    buffer: SecretMemory,
}

impl FrameCodec {
    fn new(key: &RestartKey, prefix: &[u8; PREFIX_BYTES], config: &Config) -> io::Result<Self> {
        let frame_key = Zeroizing::new(<[u8; KEY_BYTES]>::from(blake3::keyed_hash(&key.0, prefix)));
        // A sequence number is encoded in at most 5 bytes.
        let segment_bytes: usize = config.drives.iter().map(|drive| drive.segment_count as usize * 5).sum();
        let buffer = SecretMemory::map_locked(
            MAX_CONTEXT_BYTES + segment_bytes + RECORDS_PER_FRAME * MAX_ENCODED_RECORD_BYTES,
        )?;
        Ok(Self { cipher: Cipher::new(&frame_key), frame_index: 0, buffer })
    }

    /// Encodes `value` at `offset` of the plaintext, and returns its end.
    fn encode(&mut self, offset: usize, value: &impl Serialize) -> usize {
        offset
            + postcard::to_slice(value, &mut self.buffer[LENGTH_BYTES + offset..])
                .expect("a frame fits the buffer")
                .len()
    }

    fn write_frame(&mut self, output: &mut impl Write, byte_count: usize) -> io::Result<()> {
        let frame = &mut self.buffer[..LENGTH_BYTES + byte_count + TAG_BYTES];
        frame[..LENGTH_BYTES].copy_from_slice(&(byte_count as u32).to_le_bytes());
        let (body, tag) = frame[LENGTH_BYTES..].split_at_mut(byte_count);
        self.cipher.seal_in_place(self.frame_index, body, tag);
        self.frame_index += 1;
        output.write_all(frame)
    }

    fn read_frame(&mut self, input: &mut impl Read) -> Result<&[u8], CheckpointError> {
        let mut length = [0; LENGTH_BYTES];
        input.read_exact(&mut length)?;
        let byte_count = u32::from_le_bytes(length) as usize;
        let frame = self.buffer.get_mut(..byte_count + TAG_BYTES).ok_or(CheckpointError::NotAuthentic)?;
        input.read_exact(frame)?;
        let (body, tag) = frame.split_at_mut(byte_count);
        if !self.cipher.open_in_place(self.frame_index, body, tag) {
            return Err(CheckpointError::NotAuthentic);
        }
        self.frame_index += 1;
        Ok(body)
    }
}

impl Drop for FrameCodec {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut *self.buffer);
    }
}

/// Stops the writes for good, and writes the index to `output`. Reads and purges continue meanwhile.
///
/// Ages are recorded as of `age_reference`, the origin of a block that is committed at the reference time.
/// `context`, of at most 64 KiB, is returned by the import. It must name the last purge that was applied
/// *before* this call, because the checkpoint may keep the blocks of any later one.
pub fn write_checkpoint(
    shared: &SharedState,
    mut output: impl Write,
    key: &RestartKey,
    age_reference: AgeOrigin,
    context: &[u8],
) -> Result<(), CheckpointError> {
    if context.len() > MAX_CONTEXT_BYTES {
        return Err(CheckpointError::ContextTooLarge(context.len()));
    }
    shared.lock().stop_writes();
    let mut prefix = [0; PREFIX_BYTES];
    prefix[..MAGIC.len()].copy_from_slice(MAGIC);
    fill_random(&mut prefix[MAGIC.len()..]);
    output.write_all(&prefix)?;
    let config = shared.lock().get_config().clone();
    let mut codec = FrameCodec::new(key, &prefix, &config)?;
    let header = Header { context: context.into(), age_reference, logs: shared.lock().export_logs() };
    let header_bytes = codec.encode(0, &(header, shared.lock().list_file_ids()));
    codec.write_frame(&mut output, header_bytes)?;
    let mut cursor = ListCursor::default();
    loop {
        let byte_count =
            shared.lock().export_records(&mut cursor, RECORDS_PER_FRAME).map_or(0, |(namespace, records)| {
                let namespace_bytes = codec.encode(0, namespace);
                records.fold(namespace_bytes, |offset, record| codec.encode(offset, &record))
            });
        codec.write_frame(&mut output, byte_count)?;
        if byte_count == 0 {
            return Ok(output.flush()?);
        }
    }
}

/// An imported index, with the exporter's context.
pub struct ImportedIndex {
    state: DiskState,
    context: Vec<u8>,
    has_file_ids: bool,
}

impl ImportedIndex {
    /// Reads a checkpoint into `state`, which must be new and have its file states. It leaves out the records of
    /// files that are replaced or resized, and keeps those of a closed one until it opens. It takes no lock and touches no drive.
    ///
    /// `age_reference` is the exporter's reference time on this process's clock, or an earlier time. Each block gets
    /// a commit id from `issue_commit_id`, because the old ones belong to another epoch. If the index is smaller than
    /// the exporter's, it evicts as usual.
    pub fn read(
        mut input: impl Read,
        key: &RestartKey,
        mut state: DiskState,
        age_reference: AgeOrigin,
        mut issue_commit_id: impl FnMut() -> CommitId,
    ) -> Result<Self, CheckpointError> {
        let mut prefix = [0; PREFIX_BYTES];
        input.read_exact(&mut prefix)?;
        if !prefix.starts_with(MAGIC) {
            return Err(CheckpointError::UnknownFormat);
        }
        let mut codec = FrameCodec::new(key, &prefix, state.get_config())?;
        let (header, rest) = decode::<Header>(codec.read_frame(&mut input)?)?;
        let file_ids: Vec<Option<FileId>> = if rest.is_empty() { Vec::new() } else { decode(rest)?.0 };
        let mut drive_indexes = state.match_drives(&header.logs, &file_ids);
        if drive_indexes.iter().all(Option::is_none) {
            return Err(CheckpointError::OtherDrives);
        }
        state.assign_closed_drives(&header.logs, &file_ids, &mut drive_indexes);
        let clock_offset = age_reference.0.saturating_sub(header.age_reference.0);
        state.import_logs(&header.logs, &drive_indexes, |state| {
            while let frame @ [_, ..] = codec.read_frame(&mut input)? {
                let (namespace, mut rest) = decode::<Namespace>(frame)?;
                while !rest.is_empty() {
                    let mut record: RecordSnapshot;
                    (record, rest) = decode(rest)?;
                    let Some(drive_index) = drive_indexes[usize::from(record.drive_index)] else { continue };
                    record.drive_index = drive_index as u8;
                    record.info.commit_id = issue_commit_id();
                    record.info.age_origin = AgeOrigin(record.info.age_origin.0.saturating_add(clock_offset));
                    state.import_record(&namespace, &record);
                }
            }
            Ok::<_, CheckpointError>(())
        })?;
        Ok(Self { state, context: header.context, has_file_ids: file_ids.iter().any(Option::is_some) })
    }

    /// Whether the drives were matched by their files' ids, and not by their order.
    pub fn has_file_ids(&self) -> bool {
        self.has_file_ids
    }

    /// Corrects the order of the drives if they were not matched by their files' ids. It reads from `devices`, which are
    /// those of the state's configuration, and waits for at most one read that stalls.
    pub fn restore_file_order(&mut self, devices: &[Arc<dyn Device>]) {
        if !self.has_file_ids {
            restore_file_order(&mut self.state, devices);
        }
    }

    /// The context that the exporter passed.
    pub fn context(&self) -> &[u8] {
        &self.context
    }

    /// Returns the state. It still has the blocks of every purge after the one that the context names.
    pub fn into_state(self) -> DiskState {
        self.state
    }
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), CheckpointError> {
    postcard::take_from_bytes(bytes).map_err(|_| CheckpointError::UnknownFormat)
}
