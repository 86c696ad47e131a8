//! A driver's table of the blocks that may still arrive on one connection.

use std::collections::BTreeMap;

use kvfence_core::message::{Admission, Reply};

struct Target<T> {
    destination: T,
    /// The call's block for each key of the get; `None` once no payload may come for it.
    indexes: Vec<Option<usize>>,
    remaining_count: usize,
    /// Whether a block was handed out, whose payload may still be arriving.
    has_begun: bool,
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
        self.0.insert(
            request_id,
            Target { destination, remaining_count: indexes.len(), indexes, has_begun: false },
        );
    }

    /// Forgets all blocks of `request_id`.
    pub fn remove(&mut self, request_id: u64) {
        self.0.remove(&request_id);
    }

    /// Forgets all blocks of `request_id` if none has begun and `is_cached` holds for each. Returns whether it did.
    pub fn withdraw_get(&mut self, request_id: u64, is_cached: impl Fn(&T, usize) -> bool) -> bool {
        let is_withdrawn = self.0.get(&request_id).is_some_and(|target| {
            !target.has_begun
                && target.indexes.iter().flatten().all(|&index| is_cached(&target.destination, index))
        });
        is_withdrawn && self.0.remove(&request_id).is_some()
    }

    /// Returns the destination and the index of block `position` of a get, if that block is still expected.
    pub fn take_block(&mut self, request_id: u64, position: usize) -> Option<(T, usize)> {
        self.0.get_mut(&request_id)?.has_begun = true;
        self.remove_block(request_id, position)
    }

    fn remove_block(&mut self, request_id: u64, position: usize) -> Option<(T, usize)> {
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
                declined.for_each(|(position, _)| _ = self.remove_block(request_id, position));
            }
            &Reply::Missing { index } | &Reply::Unread { index, .. } => {
                _ = self.remove_block(request_id, index as usize)
            }
            Reply::Rejected(_) => self.remove(request_id),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn get_is_withdrawn_only_if_all_its_blocks_are_cached_and_none_has_begun() {
        let mut targets = Targets::default();
        [1, 2].into_iter().for_each(|request_id| targets.insert(request_id, (), vec![5, 6, 7]));
        targets.take_block(1, 0).unwrap();
        assert!(!targets.withdraw_get(1, |(), _| true));
        assert!(!targets.withdraw_get(2, |(), index| index < 7));
        targets.apply_reply(2, &Reply::Missing { index: 2 });
        assert!(targets.withdraw_get(2, |(), index| index < 7));
        assert_eq!([1, 2].map(|request_id| targets.take_block(request_id, 1)), [Some(((), 6)), None]);
    }
}
