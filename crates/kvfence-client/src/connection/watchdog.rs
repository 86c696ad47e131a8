//! Notices that a node has stopped answering.
//!
//! Silence is counted in timer ticks, not in elapsed time. When the client itself is paused or
//! starved of CPU its ticks stop too, and it does not blame the node.

use std::sync::atomic::{AtomicU64, Ordering};

use super::NodeConnection;

const TICKS_PER_STALL_TIMEOUT: u32 = 16;
/// A connection that only writes, or whose node serves other connections, gets this many stall timeouts.
const CONNECTION_TIMEOUT_FACTOR: u32 = 10;

/// Counts the ticks since a progress counter last changed.
struct Silence<'a> {
    counter: &'a AtomicU64,
    last_value: u64,
    tick_count: u32,
}

impl<'a> Silence<'a> {
    fn new(counter: &'a AtomicU64) -> Self {
        Self { counter, last_value: counter.load(Ordering::Relaxed), tick_count: 0 }
    }

    fn count_tick(&mut self) -> u32 {
        let value = self.counter.load(Ordering::Relaxed);
        self.tick_count = if value == self.last_value { self.tick_count + 1 } else { 0 };
        self.last_value = value;
        self.tick_count
    }
}

impl NodeConnection {
    /// Completes when the connection has work and the node has been silent for too long. An idle connection has no timer.
    pub(super) async fn wait_for_stall(&self) {
        loop {
            self.shared.work_submitted.notified().await;
            let mut node_silence = Silence::new(&self.peer.progress_count);
            let mut connection_silence = Silence::new(&self.shared.progress_count);
            let round_trip = self.shared.pipeline.lock().get_min_round_trip();
            let stall_timeout = self.router.config.stall_timeout.max(4 * round_trip);
            loop {
                tokio::time::sleep(stall_timeout / TICKS_PER_STALL_TIMEOUT).await;
                let (node_ticks, connection_ticks) =
                    (node_silence.count_tick(), connection_silence.count_tick());
                let pipeline = self.shared.pipeline.lock();
                if pipeline.is_idle() {
                    break;
                }
                if node_ticks >= TICKS_PER_STALL_TIMEOUT && pipeline.has_waiting_read()
                    || connection_ticks >= TICKS_PER_STALL_TIMEOUT * CONNECTION_TIMEOUT_FACTOR
                {
                    return;
                }
            }
        }
    }
}
