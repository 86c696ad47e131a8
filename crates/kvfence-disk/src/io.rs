//! Runs a [`DiskState`](crate::state::DiskState) on real drives.
//!
//! Each drive has its own reader and writer threads, which use blocking calls with `O_DIRECT`. So a drive that hangs
//! blocks no other drive and no caller, and the page cache stays empty.
//!
//! The host's lock is acquired before the state's. No thread holds the state's lock during I/O, during encryption
//! of a block, or while it calls the [`Host`] for anything but the time.

pub mod checkpoint;
mod cipher;
mod device;
mod file_order;
mod host;
mod memory;
mod reader;

mod tier;
mod writer;

pub use device::{Device, DriveFile, HEADER_BYTES, OpenError};
pub use host::{Host, PinnedBlock, ReadBuffer};
pub use memory::{SecretMemory, has_swap};

pub use tier::{DiskTier, READER_THREAD_COUNT, StartError, WRITER_THREAD_COUNT, create_state};
