//! Runs the membership protocol of [`kvfence_core::membership`] over etcd or the embedded coordinator.

mod attempts;
mod coordinator;
mod driver;
mod etcd;
mod fingerprints;
mod handle;
mod hooks;
mod logging;
mod old_ring;
mod options;
mod peers;
mod reply;
mod store;
mod wall_clock;

pub use coordinator::{CoordinatorOptions, run_coordinator, run_reloadable_coordinator};
pub use etcd::{CompactionMode, EtcdOptions};
pub use handle::Membership;
pub use hooks::NodeHooks;
pub use kvfence_core::membership::{Phase, PurgeError, Statistics};
pub use options::{MembershipOptions, StoreUrl, parse_duration};
pub use peers::may_come_from_member;
pub use store::StoreClient;
