//! The block store of one epoch. It opens no socket and reads no clock.
//!
//! A put is [`BlockStore::reserve_run`], [`Reservation::write`] and [`Reservation::commit`]. Payload
//! is written and read outside the store's lock, and memory is released outside it.

mod age;
mod block;
mod block_store;
mod claims;
mod confirmations;
mod context;
mod disk_import;
mod disk_link;
mod disk_reads;
mod index;
mod maintenance;
mod memory;
mod migration;
mod partition;
mod policies;
mod put;
mod quota;
mod receipts;
mod removals;
mod replica_table;
mod replicas;
mod reservation;
mod reservation_table;
mod ring_view;
#[cfg(test)]
mod tests;

pub(crate) use block::BlockHandle;
pub use block::CommittedBlock;
pub use block_store::BlockStore;
pub(crate) use block_store::FoundCopy;
pub(crate) use confirmations::MovedRecord;
pub use context::{StoreContext, StoreCounters};
pub use disk_import::DiskOrigin;
pub(crate) use disk_reads::{ReadRequest, ReadStart};
pub use index::Usage;
pub use maintenance::MAINTENANCE_INTERVAL;
pub(crate) use migration::DiskCopy;
pub use policies::{Policies, TenantLimits};
pub use put::{NotReserved, ReservedRun};
pub(crate) use receipts::CopyReceipt;
pub(crate) use replicas::OtherCopy;
pub use reservation::Reservation;
pub use reservation_table::{RESERVATION_TIMEOUT, ReservationTable};
pub(crate) use ring_view::RingView;
