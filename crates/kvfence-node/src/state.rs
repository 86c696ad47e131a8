//! The node's decisions. Nothing here opens a socket, spawns a task or reads a clock.

mod disk;
mod disk_waiters;
pub mod handover;
mod imports;
pub(crate) mod load_shedder;
pub(crate) mod node;
pub mod retention;
pub mod schedule;
pub mod session;
pub(crate) mod shared_scheduler;
pub mod store;
