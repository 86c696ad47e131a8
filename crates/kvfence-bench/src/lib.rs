//! The subcommands of `kvfence-bench`.

pub mod workload;
