//! Sizes the gets of pulls, which bounds the time that their payload waits for this node's incoming link. Replies to
//! heartbeats share that queue. `journal/incoming-queue.md` has the reasons.

use std::time::Duration;

/// A get has this many blocks, within the two limits below. Their time on the link bounds the delay that a pull
/// causes for clients' requests to the receiver.
const GET_BLOCK_COUNT: usize = 8;
const MIN_GET_BYTES: usize = 256 << 10;
const MAX_GET_BYTES: usize = 32 << 20;
/// After a get that took longer, the next one has what arrived in this time. It is half of a heartbeat's timeout.
const MAX_GET_TIME: Duration = Duration::from_millis(500);

/// The most bytes in a get of more than one block. All pulls share it, so a fast sender undoes the effect of a slow one.
#[derive(Clone, Copy)]
pub(super) struct GetWindow {
    max_bytes: usize,
}

impl Default for GetWindow {
    fn default() -> Self {
        Self { max_bytes: MAX_GET_BYTES }
    }
}

impl GetWindow {
    /// Whether a get of `block_count` blocks takes no further one.
    pub(super) fn is_full(self, block_count: usize, block_bytes: usize) -> bool {
        (block_count >= GET_BLOCK_COUNT && block_count * block_bytes >= MIN_GET_BYTES)
            || (block_count + 1) * block_bytes > self.max_bytes
    }

    /// Records that a get has delivered `byte_count` bytes in `duration`. A traffic shaper's burst looks like a fast
    /// link, so the window at most doubles.
    pub(super) fn record_get(&mut self, byte_count: usize, duration: Duration) {
        let timely_bytes = (byte_count as f64 * MAX_GET_TIME.div_duration_f64(duration)) as usize;
        self.max_bytes = match duration > MAX_GET_TIME {
            true => self.max_bytes.min(timely_bytes),
            false => self.max_bytes.max(timely_bytes.min(2 * byte_count).min(MAX_GET_BYTES)),
        };
    }
}
