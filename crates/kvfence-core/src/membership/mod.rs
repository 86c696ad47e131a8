//! The membership protocol as a state machine without I/O. `docs/membership.md` has the argument.
//!
//! A driver feeds a [`Machine`] with clock readings, store results and peer messages, and carries
//! out its [`Output`]s in order.

mod admission;
mod handover;
mod machine;
mod monitor;
mod promise;
mod purge;
mod purge_history;
mod purge_log;
mod reachability;
pub mod records;
mod registration;
pub mod store;
#[cfg(test)]
mod tests;
mod timing;

pub use admission::{Fingerprint, ProbeResult};
pub use machine::{Config, Machine, Output, Phase, Statistics};
pub use promise::{PeerCall, PeerReply, PeerRequest, find_quorum_time, get_vote_quorum};
pub use purge::{PurgeCall, PurgeError};
pub use purge_history::{MAX_RETAINED_PURGE_COUNT, PurgeHistory};
pub use purge_log::{PurgeCompletion, PurgeDelay, PurgePosition, PurgeScope};
pub use reachability::AddressReport;
pub use timing::{MIN_MEMBER_TIMEOUT, Timing, subtract_drift_margin};
