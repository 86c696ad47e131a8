//! Drives a client against scripted nodes on loopback sockets.

mod admin;
mod calls;
mod discovery;
mod failover;
mod mock;
mod overload;
mod replies;
mod round_trips;
mod streams;
