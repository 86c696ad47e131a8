//! The host cache's private copies of a store's blocks, between their uploads and their commits.

use std::collections::HashMap;

use kvfence_host_cache::StoredCopy;

use crate::sync::Mutex;

/// By block index. It is `None` once the call has ended, because the caller may keep the call's context for any time.
pub(super) struct StoredCopies(Mutex<Option<HashMap<usize, StoredCopy>>>);

impl Default for StoredCopies {
    fn default() -> Self {
        Self(Mutex::new(Some(HashMap::new())))
    }
}

impl StoredCopies {
    /// Drops `copy` if the call has ended.
    pub(super) fn insert(&self, index: usize, copy: StoredCopy) {
        if let Some(copies) = &mut *self.0.lock() {
            copies.insert(index, copy);
        }
    }

    pub(super) fn take(&self, index: usize) -> Option<StoredCopy> {
        self.0.lock().as_mut()?.remove(&index)
    }

    /// Drops the copies of the blocks that were not committed.
    pub(super) fn close(&self) {
        let _copies = self.0.lock().take();
    }
}
