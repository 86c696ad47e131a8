//! Blocks that a process keeps when it stores them.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::CommitId;
use kvfence_host_cache::{Admission, HostCache, StoredCopy};
use kvfence_net::clock::read_clock;
use tempfile::TempDir;

use crate::support::*;

const BLOCK_BYTES: usize = 300 << 10;

/// Returns a cache that has seen one store, and a restore of it.
fn open_cache_that_keeps_stores() -> (TempDir, Arc<HostCache>) {
    let directory = create_directory();
    let cache = open_cache(&create_settings(directory.path(), 64 * MIB));
    let block = Block::new("a", BLOCK_BYTES, 0, 1);
    assert!(cache.begin_store(&block.namespace, &block.key).is_none());
    drop(block.begin_admission(&cache));
    (directory, cache)
}

fn upload_block(cache: &HostCache, block: &Block) -> StoredCopy {
    let mut copy = cache.begin_store(&block.namespace, &block.key).unwrap();
    block.generate_bytes().chunks(100_000).for_each(|piece| copy.write(piece));
    copy
}

#[test]
fn store_is_readable_only_after_its_commit_and_under_its_commit_id() {
    let ((directory, cache), block) = (open_cache_that_keeps_stores(), Block::new("a", BLOCK_BYTES, 1, 0));
    let copy = upload_block(&cache, &block);
    cache.flush(TIMEOUT);
    assert!(!cache.has_copy(block.get_cache_key()) && !contains_bytes(directory.path(), &block));
    copy.confirm_commit(EPOCH, &block.commit, read_clock()).publish();
    cache.flush(TIMEOUT);
    assert_eq!(block.read(&cache), Some(block.generate_bytes()));
    assert!(cache.find_copy(block.get_cache_key(), CommitId(0)).is_none());
}

#[test]
fn kept_store_is_erased_at_its_maximum_age_and_after_a_purge() {
    let (directory, cache) = open_cache_that_keeps_stores();
    let mut blocks = [1, 2].map(|index| Block::new("a", BLOCK_BYTES, index, 0));
    blocks[0].commit.remaining_age = Some(Duration::from_millis(500));
    blocks.iter().for_each(|block| {
        upload_block(&cache, block).confirm_commit(EPOCH, &block.commit, read_clock()).publish()
    });
    cache.flush(TIMEOUT);
    wait_until("the expired block is erased", || !contains_bytes(directory.path(), &blocks[0]));
    assert!(blocks[1].read(&cache).is_some());
    blocks[1].discard(&cache);
    wait_until("the purged block is erased", || !contains_bytes(directory.path(), &blocks[1]));
}

#[test]
fn store_of_a_tenant_outside_the_token_is_not_kept() {
    let ((_directory, cache), block) = (open_cache_that_keeps_stores(), Block::new("b", BLOCK_BYTES, 1, 0));
    cache.set_tenants(Some(&["a".into()]));
    assert!(cache.begin_store(&block.namespace, &block.key).is_none());
    assert!(cache.begin_store(&Block::new("a", BLOCK_BYTES, 1, 0).namespace, &block.key).is_some());
}

#[test]
fn admission_becomes_urgent_when_half_of_the_buffers_are_in_use() {
    let (_directory, cache) = open_cache_that_keeps_stores();
    let mut admissions = Vec::new();
    for block in create_blocks("a", MIB, 4, 1) {
        assert!(admissions.iter().all(|admission: &Admission| !admission.is_urgent()));
        wait_until("the admission begins", || {
            block.begin_admission(&cache).map(|admission| admissions.push(admission)).is_some()
        });
    }
    admissions.extend(Block::new("a", MIB, 5, 1).begin_admission(&cache));
    assert!(admissions[0].is_urgent());
}
