//! What the client knows about the ring.

mod discovery;
mod history;
mod view;

pub(super) use discovery::{Discovery, DiscoveryEvent};
pub(super) use history::RingHistory;
pub(super) use view::{View, ViewId};
