//! Carries out the state machine's actions: sockets, timers, the host cache and the caller's memory.
//!
//! One lock guards the state machine. An I/O thread queues its event and never waits for that lock: whichever thread
//! holds it runs the queued events, and carries out their actions after releasing it. A caller's thread never waits
//! for it either, and runs only its own call. Payload is copied and hashed outside the lock.

mod cached;
mod call_context;
mod commands;
mod connection;
mod copy_queue;
mod deadlines;
mod dispatcher;
mod driver;
mod effects;
mod end_times;
mod events;
mod progress_file;
mod receive;
mod send;
mod stored_copies;
mod ticks;

pub(crate) use call_context::CallContext;
pub(crate) use driver::Driver;

/// For a caller's thread, whose own generator is inherited by a forked child, and destroyed before the exit handlers run.
fn generate_random_id() -> u64 {
    rand::TryRngCore::try_next_u64(&mut rand::rngs::OsRng).expect("the kernel supplies random bytes")
}
