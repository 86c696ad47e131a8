//! Drives a client against scripted nodes on loopback sockets.

mod calls;
mod congestion;
mod discovery;
mod mock;
mod replies;
mod scheduling;
