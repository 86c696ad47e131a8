//! End-to-end tests of the `kvfence` command, on real processes.

mod alerts;
mod check_engine;
mod connection_limit;
mod demo;
mod descriptor_limit;
mod diagnose;
mod disk;
mod errors;
mod host_cache;
mod inspection;
mod lifecycle;
mod logging;
mod max_age;
mod monitoring;
mod moves;
mod proxy;
mod reservations;
mod retransmission;
mod rotation;
mod security;
mod seeds;
mod support;
mod tokens;
mod up;
