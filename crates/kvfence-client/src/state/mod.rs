//! Every decision of the client, as one state machine without socket, clock, thread or lock.
//!
//! The driver calls a `handle_*` method of [`State`] for each event, with the time, and then carries out what
//! [`State::poll_action`] returns. It also ends each call at its deadline. Payload never passes through here, only
//! its hash. The client's `io` module is one driver, and the simulation is another.
//!
//! [`State`] only passes events between these types. Each depends only on those above it.
//!
//! | Type | Decides |
//! |---|---|
//! | `ConnectionPool` | Which connection carries a request, when it is silent, and when it is replaced |
//! | `Discovery` | Which ring is current |
//! | `RingHistory` | Which ring version existed at a past time |
//! | `CircuitBreaker` | Whether calls use one node, and when it is pinged |
//! | `Router` | Which members a run goes to, given the ring and the breakers |
//! | `Restore` | Whom a restore or lookup asks, where its prefix ends, and its window |
//! | `Store` | Where a store reserves, and whether it commits |
//!
//! `answers` has the final check of every hit, commit and lookup result.

mod action;
mod answers;
mod balance;
mod baseline;
mod blocks;
mod breaker;
mod call;
mod context;
mod discovery;
mod machine;
mod overload;
mod pool;
mod reports;
mod request;
mod request_table;
mod restore;
mod ring_history;
mod router;
mod scan;
mod store;
mod targets;

pub use action::{Action, CallId, CallRequest, ConnectionId, Notice, RingOffer, Settings, TICK};
pub use balance::CacheWeight;
pub use machine::State;
pub use targets::Targets;
