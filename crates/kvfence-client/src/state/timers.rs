//! Runs the timers that are due.

use kvfence_core::time::Timestamp;

use super::machine::{State, Timer};
use crate::outcome::Reason;

impl State {
    /// Handles the passing of time. It may be called at any time.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.process_event(now, |state| {
            while let Some(&(time, timer)) = state.timers.first()
                && time <= now
            {
                state.timers.pop_first();
                match timer {
                    Timer::Deadline(call) => state.finish_call(call, Reason::Deadline),
                    Timer::Peer(peer) => state.review_peer(peer),
                    Timer::Watch(connection) => state.resume_watch(connection),
                    Timer::Refresh => state.review_refresh(),
                    Timer::Report => state.send_reports(),
                }
            }
        });
    }
}
