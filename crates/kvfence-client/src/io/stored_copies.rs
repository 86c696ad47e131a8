//! The host cache's private copies of a store's blocks, from their uploads to the end of the call.

use std::collections::HashMap;

use kvfence_host_cache::{Admission, StoredCopy};

use crate::sync::Mutex;

#[derive(Default)]
struct Copies {
    /// By block index.
    uploaded: HashMap<usize, StoredCopy>,
    committed: Vec<Admission>,
}

/// It is `None` once the call has ended, because the caller may keep the call's context for any time.
pub(super) struct StoredCopies(Mutex<Option<Copies>>);

impl Default for StoredCopies {
    fn default() -> Self {
        Self(Mutex::new(Some(Copies::default())))
    }
}

impl StoredCopies {
    /// Drops `copy` if the call has ended.
    pub(super) fn insert(&self, index: usize, copy: StoredCopy) {
        if let Some(copies) = &mut *self.0.lock() {
            copies.uploaded.insert(index, copy);
        }
    }

    pub(super) fn take(&self, index: usize) -> Option<StoredCopy> {
        self.0.lock().as_mut()?.uploaded.remove(&index)
    }

    /// Publishes `admission` at the call's end, so that the cache's thread takes no core from the store, unless later
    /// blocks need the buffers.
    pub(super) fn schedule_admission(&self, admission: Admission) {
        let is_urgent = admission.is_urgent();
        let due_admissions = match &mut *self.0.lock() {
            Some(Copies { committed, .. }) => {
                committed.push(admission);
                if is_urgent { std::mem::take(committed) } else { Vec::new() }
            }
            None => vec![admission],
        };
        due_admissions.into_iter().for_each(Admission::publish);
    }

    /// Publishes the copies of the committed blocks, and drops the others.
    pub(super) fn close(&self) {
        let copies = self.0.lock().take();
        copies.into_iter().flat_map(|copies| copies.committed).for_each(Admission::publish);
    }
}
