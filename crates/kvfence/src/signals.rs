//! The signals that stop a command.

use std::io;

use futures_util::StreamExt;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook_tokio::Signals;

/// Replaces the default action of SIGINT and SIGTERM for the rest of the process.
pub struct StopSignals(Signals);

impl StopSignals {
    pub fn install() -> io::Result<Self> {
        Signals::new([SIGINT, SIGTERM]).map(Self)
    }

    pub async fn wait_for_signal(&mut self) {
        self.0.next().await;
    }
}
