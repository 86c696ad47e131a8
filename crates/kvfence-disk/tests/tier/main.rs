//! The tier's threads, cipher and checkpoint, on real files with injected faults.
//!
//! `tN` in a name refers to the table of failures in other caches' disk tiers, in `journal/disk-log.md`.

mod checkpoint;
mod device;
mod faults;
mod files;
mod fixture;
mod host;
