//! The kvfence cache node.
//!
//! [`run_node`] starts one. `io` has the sockets, threads and clocks, and `state` has all decisions, so that the
//! simulation runs them too. A request goes from a connection to its [`session`]. It passes the lease check of
//! [`NodeState`] and reaches the [`store`] of the current epoch, whose blocks live in the [`arena`]. [`schedule`]
//! decides when a get is sent, and [`handover`] moves blocks between nodes.

pub mod arena;
mod config;
pub mod evidence;
mod io;
mod metrics;
mod run;
mod state;
pub mod status;
#[cfg(test)]
mod test_support;

pub use config::disk::{DiskFile, DiskOptions};
pub use config::file::{apply_config_file, apply_config_path, watch_config_file};
pub use config::flags::{NodeConfig, SecurityOptions, read_secrets};
pub use config::policies::parse_rate;
pub use config::policies::{PolicyOptions, list_max_age_tenants};
pub use config::security::SecurityFiles;
pub use io::checkpoint::{decode_checkpoint, decode_epoch, encode_checkpoint};
pub use kvfence_membership::parse_duration;
pub use run::{NodeInfo, run_node, run_reloadable_node};
pub use state::node::NodeState;
pub use state::{handover, retention, schedule, session, store};
