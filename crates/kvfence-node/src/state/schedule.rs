//! Decides which connection sends payload next, and which gets are queued at all. It has no socket,
//! clock, thread or lock. `journal/link-scheduling.md` has the reasons.
//!
//! A queued get is a *transfer*, which is sent under *send grants*. A grant needs an idle I/O thread and room in the
//! window of unacknowledged bytes, which keeps the backlog here and out of the kernel. It goes to the tenant
//! that has sent the least, and there to the oldest transfer.
//!
//! A connection calls [`Scheduler::admit`] for a get, then [`Scheduler::take_grant`] and
//! [`Scheduler::finish_grant`] until it is sent, and [`Scheduler::report_delivery`] until it is acknowledged.
//! Any call may issue grants to other connections, which [`Scheduler::pop_granted`] names.

mod admission;
mod connections;
mod dispatch;
mod flow;
mod link_monitor;
mod link_queue;
mod overload;
mod path;
mod samples;
mod shares;
mod state;
mod thread;
mod types;
mod uploads;

pub use admission::{Decision, Demand, Load};
pub use samples::SampleDecision;
pub use shares::{MOVE_TENANT, Tenant};
pub use state::Scheduler;
pub use types::{ConnectionId, Delivery, Route, SendGrant, SendResult, TransferId};
