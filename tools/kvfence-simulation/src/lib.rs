//! A seeded, deterministic simulation of a cluster.
//!
//! It runs the production client state machine, membership machine, node sessions, scheduler and block store on
//! simulated links and simulated clocks. The drivers that move frames between them are its own, and processes
//! take no CPU time.

mod checker;
mod client;
mod context;
mod experiment;
mod fault;
mod host_cache;
mod ids;
mod message;
mod network;
mod node;
mod prefill;
mod random_run;
mod workload;
mod world;

pub use checker::{Counters, Violation};
pub use context::{CpuCosts, DiskSettings, Settings};
pub use experiment::{Figures, Report, Scenario, Setup};
pub use fault::{Defect, Fault};
pub use network::{HostId, Link, STORE_HOST};
pub use random_run::{
    Summary, run_disk_seed, run_fuzzed_seed, run_hot_seed, run_mixed_timing_seed, run_restart_seed, run_seed,
    run_seeds,
};
pub use workload::{CallRecord, Workload};
pub use world::World;
