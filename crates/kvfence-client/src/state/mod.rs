//! Every decision of the client, as one state machine without socket, clock, thread or lock.
//!
//! The driver calls a `handle_*` method of [`State`] for each event, with the time, and then carries out what
//! [`State::poll_action`] returns. Payload never passes through here, only its hash. The client's `io` module is
//! one driver, and the simulation is another.
//!
//! | Module | Decides |
//! |---|---|
//! | `calls` | When a call starts and ends |
//! | `read` | Whom a restore or lookup asks, where its prefix ends, and its window |
//! | `balance` | Which nodes' blocks the host cache favours |
//! | `write` | Where a store reserves, and whether it commits |
//! | `answers` | Whether an answer passes the final check |
//! | `replies` | Which request a reply answers |
//! | `connections` | Which connection carries a request, and what its loss costs |
//! | `symptoms` | Whether a node is silent or late |
//! | `health` | Whether a node is healthy, suspected or avoided |
//! | `discovery` | Which ring is current |
//! | `reports` | When nodes hear of prefix hit rates |
//!
//! `action`, `call`, `peer` and `machine` hold the data.

mod action;
mod answers;
mod balance;
mod call;
mod calls;
mod connections;
mod discovery;
mod health;
mod machine;
mod peer;
mod read;
mod refresh;
mod replies;
mod reports;
mod symptoms;
mod targets;
mod timers;
mod write;

pub use action::{Action, CallId, CallRequest, ConnectionId, Notice, RingOffer, Settings, TICK};
pub use balance::CacheWeight;
pub use machine::State;
pub use targets::Targets;
