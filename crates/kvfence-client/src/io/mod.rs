//! Carries out the state machine's actions: sockets, timers, the host cache and the caller's memory.
//!
//! One lock guards the state machine. A thread that has an event takes the lock, applies the event, and carries out
//! the resulting actions after releasing it. Payload is copied and hashed outside the lock.

mod cached;
mod connection;
mod driver;
mod events;
mod loan;
mod receive;
mod send;

pub(crate) use driver::Driver;
pub(crate) use loan::Loan;
