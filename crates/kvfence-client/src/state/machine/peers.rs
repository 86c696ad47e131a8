//! Exchanges progress with the other clients on the host's link, while a window has a long transfer.

use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::State;
use crate::state::action::Action;
use crate::state::context::Context;
use crate::state::link_peers::{EXCHANGE_INTERVAL, ProgressReport};
use crate::state::timers::Timer;

/// The exchanges are a call's remaining time divided by this apart, because the peers' progress needs to be equal only at
/// the deadline. A lack of CPU time makes every transfer long, so frequent exchanges would sustain it.
const REMAINING_TIME_DIVISOR: u32 = 32;

impl State {
    /// Handles the answer to an `Action::ShareProgress`: the id and the last report of each other client on the link.
    pub fn handle_peer_progress(&mut self, now: Timestamp, reports: &[(u64, ProgressReport)]) {
        self.process_event(now, |state| {
            let interval = state.compute_exchange_interval();
            let Context { download_window, upload_window, timers, .. } = &mut state.context;
            for (index, window) in [download_window, upload_window].into_iter().enumerate() {
                let peers = reports.iter().filter_map(|(id, report)| Some((*id, report[index]?)));
                window.record_peers(&peers.collect(), now);
            }
            timers.set_time(Timer::Progress, Some(now + interval));
        });
    }

    /// Starts the exchanges if a long transfer has begun.
    pub(super) fn start_exchanges(&mut self) {
        if !self.is_exchanging && self.has_long_transfer() {
            self.is_exchanging = true;
            self.context.timers.set_time(Timer::Progress, Some(self.context.now + EXCHANGE_INTERVAL));
        }
    }

    fn compute_exchange_interval(&self) -> Duration {
        let Context { download_window, upload_window, now, .. } = &self.context;
        let times = [download_window, upload_window].map(|window| window.find_remaining_time(*now));
        let remaining_time = times.into_iter().flatten().min().unwrap_or_default();
        (remaining_time / REMAINING_TIME_DIVISOR).max(EXCHANGE_INTERVAL)
    }

    fn has_long_transfer(&self) -> bool {
        let Context { download_window, upload_window, now, .. } = &self.context;
        download_window.has_long_transfer(*now) || upload_window.has_long_transfer(*now)
    }

    /// Handles [`Timer::Progress`].
    pub(super) fn share_progress(&mut self) {
        self.is_exchanging = self.has_long_transfer();
        let Context { download_window, upload_window, now, actions, .. } = &mut self.context;
        let report = [download_window, upload_window].map(|window| window.update_progress(*now));
        actions.push_back(Action::ShareProgress { report, needs_answer: self.is_exchanging });
    }
}
