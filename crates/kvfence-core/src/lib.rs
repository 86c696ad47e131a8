//! The logic of kvfence. This crate opens no socket and reads no clock: time and randomness are
//! arguments, so tests and the simulation run the same code as production.

pub mod acceptance;
pub mod block_metadata;
pub mod checksum;
pub mod credential;
pub mod eviction;
pub mod first_child;
pub mod frame;
pub mod identity;
pub mod keys;
pub mod lease;
pub mod limits;
pub mod location;
pub mod membership;
pub mod message;
pub mod popularity;
pub mod purge;
pub mod rendezvous;
pub mod report;
pub mod ring;
pub mod time;
pub mod write_admission;
