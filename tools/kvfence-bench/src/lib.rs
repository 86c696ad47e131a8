//! The subcommands of `kvfence-bench`.

pub mod capacity;
pub mod compare;
pub mod faults;
pub mod links;
pub mod micro;
mod parallel;
mod peers;
pub mod replay;
pub mod scale;
pub mod shard;
pub mod simulate;
mod worker;
pub mod workload;
