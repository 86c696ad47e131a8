//! The block store of one epoch. It opens no socket and reads no clock.
//!
//! A put is [`BlockStore::reserve_run`], [`Reservation::write`] and [`Reservation::commit`]. Payload
//! is written and read outside the store's lock, and memory is released outside it.

mod age;
mod age_report;
mod age_sketch;
mod block;
mod block_store;
mod claims;
mod context;
mod index;
mod maintenance;
mod memory;
mod migration;
mod partition;
mod policies;
mod purge_log;
mod put;
mod reported_ages;
mod reservation;
mod reservation_table;
#[cfg(test)]
mod tests;

pub use age_report::AgeReport;
pub use block::{BlockHandle, CommittedBlock};
pub use block_store::BlockStore;
pub use context::{StoreContext, StoreCounters};
pub use index::Usage;
pub use maintenance::MAINTENANCE_INTERVAL;
pub use policies::{Policies, TenantLimits};
pub use put::{NotReserved, ReservedRun, RunOptions};
pub use reservation::Reservation;
pub use reservation_table::{RESERVATION_TIMEOUT, ReservationTable};
