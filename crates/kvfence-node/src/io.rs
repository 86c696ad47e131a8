//! Connects the node's state to sockets, threads and clocks.

pub(crate) mod admin;
pub(crate) mod checkpoint;
mod connection;
pub(crate) mod disk;
pub(crate) mod drives;
pub(crate) mod listener;
pub(crate) mod node;
pub(crate) mod peers;
mod scratch_eraser;
mod snapshot;
mod task_window;
mod wake_signal;
mod watchdog;
