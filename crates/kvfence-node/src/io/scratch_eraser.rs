//! Erases an I/O thread's receive buffer after payload, where a block could otherwise outlast its maximum age.

use std::cell::Cell;
use std::time::Duration;

const ERASURE_DELAY: Duration = Duration::from_millis(50);

thread_local! {
    static IS_ERASURE_SCHEDULED: Cell<bool> = const { Cell::new(false) };
}

/// Must be called on the thread that has received payload.
pub(crate) fn schedule_scratch_erasure() {
    if !IS_ERASURE_SCHEDULED.replace(true) {
        tokio::spawn(async {
            tokio::time::sleep(ERASURE_DELAY).await;
            kvfence_net::erase_scratch_buffer();
            IS_ERASURE_SCHEDULED.set(false);
        });
    }
}
