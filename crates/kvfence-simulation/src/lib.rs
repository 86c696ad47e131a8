//! A seeded, deterministic simulation of a cluster.
//!
//! It runs the production membership machine, store, lease check, block store and hit acceptance on a
//! simulated network and simulated clocks. The code that moves messages between them is its own.

mod checker;
mod client;
mod fault;
mod message;
mod network;
mod node;
mod random_run;
mod world;

pub use checker::{Counters, Violation};
pub use fault::{Defect, Fault};
pub use network::{HostId, STORE_HOST};
pub use random_run::{Summary, run_seed, run_seeds};
pub use world::{Settings, World};
