//! The C library of the kvfence client. `include/kvfence.h` is generated from this crate and states its contract.
//!
//! `arguments` checks the pointers and lengths of the caller. A function that can panic runs in `run_guarded`.
#![allow(unsafe_code)]
#![allow(clippy::missing_safety_doc, reason = "the header states one contract for all pointers")]

pub mod arguments;
pub mod call;
pub mod client;
pub mod error;
pub mod keys;
pub mod outcome;
