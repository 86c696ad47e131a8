//! The tier's decisions. This module has no thread, file or clock, and draws no random number.
//!
//! The store calls [`DiskState::offer`], [`DiskState::probe`], [`DiskState::request_read`] and
//! [`DiskState::purge`], and periodically [`DiskState::run_maintenance`] and [`DiskState::check_health`].
//!
//! A driver, which is [`crate::io`] or a simulation, takes jobs and returns each one exactly once:
//!
//! | Job | Steps |
//! |---|---|
//! | [`WriteJob`] | [`DiskState::poll_write`], encrypt, [`DiskState::store_secret`], write, [`DiskState::finish_write`] |
//! | [`ReadJob`] | [`DiskState::poll_read`], [`DiskState::extend_read`], read, [`DiskState::load_secret`], decrypt, [`DiskState::finish_read`] |
//!
//! A job holds no key, so a stalled call delays no erasure. It pins its segments, so no later write reaches them.

mod admission;
mod budget;
mod config;
mod confirmations;
mod disk_state;
mod drive;
mod ended_copies;
mod file_state;
mod files;
mod forecast;
mod health;
mod index;
mod listing;
mod log;
mod maintenance;
mod read_queue;
mod reads;
mod reclamation;
mod retention;
mod secrets;
mod statistics;
#[cfg(test)]
mod tests;
mod writes;

pub use admission::{AdmissionMode, WriteCause};
pub use config::{
    Config, ConfigError, DEFAULT_RESTART_TIMEOUT, ENTRY_BYTES, MAX_DRIVE_COUNT, PARTITION_BYTES,
};
pub use disk_state::{DiskState, Probe};
pub use ended_copies::{EndCause, EndedCopy};
pub use file_state::{FileId, FileState};
pub use forecast::{MoveForecast, RecordState};
pub use health::{DriveHealth, MAX_CONSECUTIVE_ERRORS, RETRY_DELAY, STALL_TIMEOUT};
pub use listing::ListedBlock;
pub(crate) use listing::{ListCursor, LogSnapshot, RecordSnapshot};
pub use read_queue::{MAX_WAITER_COUNT, WaiterId};
pub use reads::{FinishedRead, ReadFailure, ReadJob, ReadStep};
pub use secrets::{KeyMemory, RecordSecret};
pub use statistics::{Counters, TenantUsage};
pub use writes::{Offer, RecordSource, RecordWrite, WriteJob, WriteOutcome, WriteStep};
