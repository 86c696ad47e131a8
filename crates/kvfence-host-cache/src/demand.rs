//! What one process asks of the directory's budget for one file.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use kvfence_net::sync::Mutex;

use crate::policy::Priority;

const MAX_LOSS_COUNT: usize = 4096;

/// The insertion attempts of this process in one file.
#[derive(Default)]
pub(crate) struct Demand {
    /// Halved at each sweep.
    pub(crate) recent_attempt_count: AtomicUsize,
    /// The priorities of the blocks that were refused or replaced, by the hash of the newcomer.
    pub(crate) losses: Mutex<HashMap<u64, Priority>>,
    /// A loss up to this priority cannot gain memory. It is 0 while the directory has room.
    pub(crate) threshold: AtomicU64,
}

impl Demand {
    /// Records an attempt that cost a block of `lost_priority`. Returns whether the file may gain memory.
    pub(crate) fn record_attempt(&self, hash: u64, lost_priority: Priority) -> bool {
        let threshold = self.threshold.load(Relaxed);
        if threshold == 0 {
            self.recent_attempt_count.fetch_add(1, Relaxed);
        }
        if lost_priority > threshold
            && let Some(mut losses) = self.losses.try_lock()
            && losses.len() < MAX_LOSS_COUNT
        {
            losses.insert(hash, lost_priority);
        }
        threshold == 0 || lost_priority > threshold
    }

    /// Whether the loss of a block of `priority` could give the file memory.
    pub(crate) fn may_gain_memory(&self, priority: Priority) -> bool {
        priority > self.threshold.load(Relaxed)
    }

    /// Whether the next round of allocation has attempts or losses to serve.
    pub(crate) fn is_pending(&self) -> bool {
        self.recent_attempt_count.load(Relaxed) > 0 || !self.losses.lock().is_empty()
    }

    /// Whether the file could not grow in the last round of allocation.
    pub(crate) fn is_full(&self) -> bool {
        self.threshold.load(Relaxed) != 0
    }

    pub(crate) fn decay(&self) {
        self.recent_attempt_count.store(self.recent_attempt_count.load(Relaxed) / 2, Relaxed);
    }
}
