//! The kvfence client: restores and stores verified prompt state.
//!
//! ```
//! use std::time::Duration;
//! use kvfence_client::{Client, ClientConfig, Identity};
//!
//! # fn serve(tokens: &[u32]) -> Result<(), Box<dyn std::error::Error>> {
//! let identity = Identity::builder("acme", "m-2027-01", "fp8-tp1").build()?;
//! let keys = identity.derive_keys(tokens)?;
//! let client = Client::new(ClientConfig::new(["127.0.0.1:7401"]))?;
//!
//! let mut state = vec![0; keys.len() * identity.block_bytes()];
//! let count = client.restore(&keys, &mut state, Duration::from_millis(250))?.prefix_blocks;
//! let computed = &mut state[count * identity.block_bytes()..];
//! // The engine computes the remaining blocks here.
//! client.store(&keys.slice(count..), computed, Duration::from_secs(1))?;
//! # Ok(())
//! # }
//! ```
//!
//! `state` makes every decision, and `io` carries them out with sockets, timers and the caller's memory.

mod access;
pub mod admin;
#[doc(hidden)]
pub mod bindings;
mod borrowing;
mod callbacks;
mod client;
#[cfg(feature = "clap")]
mod cluster_options;
mod config;
mod event_time;
mod io;
mod log;
mod memory;
pub mod metrics;
mod outcome;
mod panics;
mod pending;
mod runtime;
// Public for the simulation, without any promise of stability.
#[doc(hidden)]
pub mod state;
pub mod stream;
use kvfence_net::sync;

pub use client::{Client, UsageError};
#[cfg(feature = "clap")]
pub use cluster_options::ClusterOptions;
pub use config::{CallOptions, ClientConfig, LookupMode};
pub use kvfence_core::credential::Token;
pub use kvfence_core::identity::Identity;
pub use kvfence_core::keys::{HashOrder, KeyChain};
pub use kvfence_core::ring::{Member, Ring};
pub use kvfence_net::{ClientTls, TokenFile};
pub use memory::{Destination, Segment, Source};
pub use outcome::{BlockOutcome, BlockSource, Operation, Outcome, Reason, Status};
pub use pending::{Call, Pending};
pub use runtime::Runtime;
