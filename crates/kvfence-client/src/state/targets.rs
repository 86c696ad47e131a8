//! A driver's table of the blocks that may still arrive on one connection.

use std::collections::BTreeMap;

use kvfence_core::message::{Admission, Reply};

struct Target<T> {
    destination: T,
    /// The call's block for each key of the get; `None` once no payload may come for it.
    indexes: Vec<Option<usize>>,
    remaining_count: usize,
}

/// Where the blocks of each `Action::Fetch` go. A block is handed out once, so no reply can overwrite a hit.
pub struct Targets<T>(BTreeMap<u64, Target<T>>);

impl<T> Default for Targets<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Clone> Targets<T> {
    /// Whether no block is expected.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Expects the blocks at `indexes` of `destination` in reply to `request_id`.
    pub fn insert(&mut self, request_id: u64, destination: T, indexes: Vec<usize>) {
        let indexes: Vec<_> = indexes.into_iter().map(Some).collect();
        self.0.insert(request_id, Target { destination, remaining_count: indexes.len(), indexes });
    }

    /// Forgets all blocks of `request_id`.
    pub fn remove(&mut self, request_id: u64) {
        self.0.remove(&request_id);
    }

    /// Returns the destination and the index of block `position` of a get, if that block is still expected.
    pub fn take_block(&mut self, request_id: u64, position: usize) -> Option<(T, usize)> {
        let target = self.0.get_mut(&request_id)?;
        let block = (target.destination.clone(), target.indexes.get_mut(position)?.take()?);
        target.remaining_count -= 1;
        if target.remaining_count == 0 {
            self.remove(request_id);
        }
        Some(block)
    }

    /// Forgets the blocks that `reply` says will not come.
    pub fn apply_reply(&mut self, request_id: u64, reply: &Reply) {
        match reply {
            Reply::Admitted { admissions, .. } => {
                let declined =
                    admissions.iter().enumerate().filter(|(_, admission)| **admission != Admission::Queued);
                declined.for_each(|(position, _)| _ = self.take_block(request_id, position));
            }
            &Reply::Missing { index } => _ = self.take_block(request_id, index as usize),
            Reply::Rejected(_) => self.remove(request_id),
            _ => {}
        }
    }
}
