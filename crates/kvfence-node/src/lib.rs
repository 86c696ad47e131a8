//! The kvfence cache node.
//!
//! [`run_node`] starts one. A request goes from `listener` over `connection`, which does the I/O, to its
//! [`session`]. It passes the lease check of [`NodeState`] and reaches the [`store`] of the current epoch, whose
//! blocks live in the [`arena`].
//! [`schedule`] decides when a get is sent.

mod admin;
pub mod arena;
mod config;
mod config_file;
mod connection;
pub mod handover;
mod listener;
mod load_shedder;
mod metrics;
mod node;
mod node_state;
mod policy_options;
mod run;
pub mod schedule;
mod scratch_eraser;
mod security;
pub mod session;
mod shared_scheduler;
mod snapshot;
pub mod status;
pub mod store;
mod task_window;
#[cfg(test)]
mod test_support;
mod wake_signal;
mod watchdog;

pub use config::{NodeConfig, SecurityOptions, read_secrets};
pub use config_file::{apply_config_file, watch_config_file};
pub use node_state::NodeState;
pub use policy_options::{PolicyOptions, list_max_age_tenants, parse_duration};
pub use run::{NodeInfo, run_node, run_reloadable_node};
pub use security::SecurityFiles;
