//! The membership protocol as a state machine without I/O. `docs/membership.md` has the argument.
//!
//! A driver feeds a [`Machine`] with clock readings, store results and peer messages, and carries
//! out its [`Output`]s in order.

mod directory;
mod former_members;
mod interface;
mod key_limit;
mod keys;
mod lease_keeper;
mod machine;
mod member_state;
mod monitor;
mod neighbors;
mod peer;
mod promise;
mod purge_calls;
mod purge_completion;
mod purge_counts;
mod purge_history;
mod purge_log;
mod reachability;
pub mod records;
mod restart_keys;
mod ring_cache;
mod ring_change;
mod rollback;
mod silent_lease;
mod snapshot;
pub mod store;
#[cfg(test)]
mod tests;
mod timing;
mod witness;

pub use interface::{Config, Output, Phase, PurgeError, Statistics};
pub use key_limit::{MAX_KEY_COUNT, exceeds_key_limit};
pub use machine::Machine;
pub use peer::{Deposit, LeaseReport, PeerCall, PeerReply, PeerRequest, RestartKey};
pub use promise::{find_quorum_time, get_vote_quorum};
pub use purge_history::{CompletionAges, MAX_RETAINED_PURGE_COUNT, PurgeHistory};
pub use reachability::CLOSED_CAUSE;
pub use records::{AddressReport, Fingerprint, PurgePosition, PurgeScope};
pub use restart_keys::{ClaimError, Release};
pub use ring_cache::read_rings;
pub use timing::{DEFAULT_OUTAGE_LIMIT, MAX_MEMBER_TIMEOUT, MIN_MEMBER_TIMEOUT, Timing, extend_timeout};

pub use crate::lease::subtract_drift_margin;
