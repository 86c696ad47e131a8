//! Every decision of the client, as one state machine without socket, clock, thread or lock.
//!
//! The driver calls a `handle_*` method of [`State`] for each event, with the time, and then carries out what
//! [`State::poll_action`] returns. It also ends each call at its deadline. Payload never passes through here, only
//! its hash. The client's `io` module is one driver, and the simulation is another.
//!
//! [`State`] only passes events between these modules. Each depends only on those above it.
//!
//! | Module | Decides |
//! |---|---|
//! | `timers` | What is due next |
//! | `retry_delay` | How much longer retries wait in a large ring |
//! | `ring` | Which ring is current, which members may hold a block, and which ring existed at a past time |
//! | `pool` | Which connection carries a request, when it is silent, and when it is replaced |
//! | `health` | Whether calls avoid a node, and when it is pinged. That never changes a block's candidates. |
//! | `window`, `link_rate`, `peak_rate`, `link_peers` | Which blocks of which calls may use the client's link |
//! | `restore` | Whom a restore or lookup asks, and where its prefix ends |
//! | `store` | Where a store reserves, and whether and with which age it commits |
//!
//! `answers` has the final check of every hit, commit and lookup result.

mod action;
mod answers;
mod balance;
mod blocks;
mod call;
mod call_request;
mod context;
mod health;
mod lazy_outcome;
mod link_peers;
mod link_rate;
mod machine;
mod owners;
mod peak_rate;
mod pool;
mod reports;
mod restore;
mod results;
mod retry_delay;
mod ring;
mod runs;
mod store;
mod timers;
mod window;

pub use action::{
    Action, CallId, CallRequest, ConnectionId, Notice, ReportSettings, RingOffer, Settings, TICK,
};
pub use balance::CacheRule;
pub use lazy_outcome::LazyOutcome;
pub use link_peers::{Progress, ProgressReport};
pub use machine::State;
pub(crate) use owners::Owners;
pub use pool::Targets;
pub use reports::CallerReport;
pub(crate) use results::BlockResults;
pub(crate) use retry_delay::compute_retry_delay;
