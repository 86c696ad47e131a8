//! Replays requests against a cache, open-loop, and compares every hit with the stand-in state.
//!
//! ```no_run
//! # use std::{sync::Arc, time::Duration};
//! # use kvfence_replay::*;
//! let workload = kvfence_standin::Tellwick::new(0.01, 1);
//! let config = kvfence_client::ClientConfig::new(vec!["127.0.0.1:7401".to_owned()]);
//! let backend = Arc::new(KvfenceBackend::new(config, None)?);
//! let replay = Replay::new(backend, BufferPool::new(2 << 20, 512, Verification::Full)?)?;
//! let schedule = Schedule::new(workload.generate_requests(Duration::from_secs(10))?.collect());
//! println!("{}", replay.run_schedule(&schedule)?.build_report());
//! # anyhow::Ok(())
//! ```

mod backend;
mod buffers;
pub mod cpu;
mod deadline_monitor;
mod engine;
mod executor;
mod histogram;
mod kvfence_backend;
mod prefix_order;
mod report;
pub mod stalls;
mod statistics;

pub use backend::{Backend, BlockResult, CacheClient, CallFuture, CallLimits, CallResult, Operation};
pub use buffers::{BlockBuffer, BufferPool, Verification};
pub use engine::{Replay, Schedule, build_identity};
pub use histogram::{LatencyHistogram, Percentiles};
pub use kvfence_backend::KvfenceBackend;
pub use report::{IntervalReport, Report};
pub use statistics::{Counts, Statistics};
