//! Which file a drive has.

use kvfence_core::time::Timestamp;
use serde::{Deserialize, Serialize};

/// The random number in a file's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId(pub u64);

/// What the driver has reported about a drive's file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FileState {
    /// The drive is usable, and only its index identifies it.
    #[default]
    Unidentified,
    /// The file is not open, so the drive is [failed](super::DriveHealth::Failed).
    Closed,
    /// The file is open.
    Open {
        /// The id in its header.
        id: FileId,
        /// Whether it was missing or empty, and so has no record of a checkpoint.
        is_new: bool,
    },
}

/// The file whose records a closed drive has imported.
#[derive(Clone, Copy)]
pub(super) enum AwaitedFile {
    /// The first check of the health sets the deadline, and the import counts the blocks. A checkpoint of release 0.4.0
    /// has no `id`, so any file that is not new matches.
    Expected { id: Option<FileId>, deadline: Option<Timestamp>, block_count: u64 },
    /// Another file has opened, or none in time. The maintenance removes the records.
    Missing,
}

impl FileState {
    pub(super) fn get_id(self) -> Option<FileId> {
        if let Self::Open { id, .. } = self { Some(id) } else { None }
    }
}
