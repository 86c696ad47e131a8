//! The memory of unfinished background stores: its limit and its release.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

#[derive(Default)]
pub(crate) struct BackgroundUsage {
    pub(crate) pending_bytes: AtomicUsize,
    pub(crate) dropped_blocks: AtomicU64,
}

impl BackgroundUsage {
    /// Counts `byte_count` as pending, unless the total would exceed `max_bytes`.
    pub(crate) fn try_charge(self: &Arc<Self>, byte_count: usize, max_bytes: usize) -> Option<Arc<Charge>> {
        let add = |pending: usize| pending.checked_add(byte_count).filter(|&total| total <= max_bytes);
        self.pending_bytes.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Arc::new(Charge { usage: self.clone(), byte_count: byte_count.into() }))
    }
}

/// The share of one store. The I/O thread or the caller releases it, whichever sees the end first.
pub(crate) struct Charge {
    usage: Arc<BackgroundUsage>,
    byte_count: AtomicUsize,
}

impl Charge {
    pub(crate) fn release(&self) {
        self.usage.pending_bytes.fetch_sub(self.byte_count.swap(0, Relaxed), Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release();
    }
}

/// Frees a store's copy of `byte_count` bytes. Unmapping a large one would delay the calling thread
/// past a deadline, so that gets a thread of its own.
pub(crate) fn release_copy(copy: impl Send + 'static, byte_count: usize) {
    if byte_count > 64 << 20 {
        _ = kvfence_net::spawn_client_thread("kvfence-free", move || drop(copy));
    }
}
