//! The order of copies, and their share of an I/O thread.
#![allow(unsafe_code)]

use std::sync::mpsc;
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::CommitId;
use kvfence_core::ring::{Epoch, Generation, Ring};
use kvfence_core::time::Timestamp;
use kvfence_host_cache::Settings;
use kvfence_net::clock::read_clock;

use super::*;
use crate::memory::{CallerMemory, Destination};
use crate::state::CallRequest;
use crate::{Identity, Operation};

const EPOCH: Epoch = Epoch { generation: Generation([0; 16]), revision: 1, incarnation: 1 };
/// A block takes two batches.
const BLOCK_BYTES: usize = 2 * BATCH_BYTES;
const BLOCK_COUNT: usize = 3;
/// The batches of both calls.
const PART_COUNT: usize = 2 * BLOCK_COUNT * BLOCK_BYTES / BATCH_BYTES;
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
struct DiscardingSink;

impl EventSink for DiscardingSink {
    fn queue(&self, _: Event) {}

    fn flush(&self) {}

    fn get_ring(&self) -> Arc<Ring> {
        Arc::default()
    }
}

/// Returns a restore into memory that is never freed.
fn create_context(timeout: Duration) -> Arc<CallContext> {
    let identity = Identity::builder("acme", "v1", "fp8").block_tokens(1).block_bytes(BLOCK_BYTES);
    let request = CallRequest {
        operation: Operation::Restore,
        keys: identity.build().unwrap().derive_keys(&[1; BLOCK_COUNT]).unwrap(),
        started_at: read_clock(),
        timeout,
        allow_holes: false,
        lookup_mode: Default::default(),
    };
    let buffer = Box::leak(Box::new(vec![0; BLOCK_COUNT * BLOCK_BYTES]));
    // SAFETY: nothing else uses `buffer`.
    let memory = unsafe { CallerMemory::new(buffer.get_segments_mut()) };
    Arc::new(CallContext::new(&request, memory, Instant::now()))
}

fn insert_block(cache: &HostCache, context: &CallContext, index: usize) -> Commit {
    let (cache_key, bytes) = (context.get_cache_key(index, EPOCH), vec![1; BLOCK_BYTES]);
    let checksum = Checksum::compute(cache_key.key, &bytes);
    let commit = Commit { id: CommitId(1), checksum, popularity: 1, remaining_age: None };
    while !cache.has_copy(cache_key) {
        assert!(
            context.started_at.elapsed() < TIMEOUT,
            "block {index} is not cached: {:?}",
            cache.get_status()
        );
        if let Some(mut insertion) = cache.begin_insert(cache_key, &commit, read_clock()) {
            insertion.write(&bytes);
            insertion.publish();
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    commit
}

/// Returns whether each part of `BATCH_BYTES` has been written, for one call after the other.
fn list_written_parts(contexts: &[Arc<CallContext>]) -> Vec<bool> {
    let ends = (BATCH_BYTES..=BLOCK_COUNT * BLOCK_BYTES).step_by(BATCH_BYTES);
    let is_written = |context: &CallContext, end| {
        let mut byte = [0];
        assert!(context.memory.read(end - 1, &mut byte, &mut BlockHasher::new(&context.keys.keys()[0])));
        byte == [1]
    };
    contexts.iter().flat_map(|context| ends.clone().map(|end| is_written(context, end))).collect()
}

#[test]
fn copies_follow_deadlines_and_chains_and_let_other_tasks_run() {
    let directory = tempfile::tempdir().unwrap();
    let settings = Settings::resolve(Some(64 << 20), Some(directory.path().into())).unwrap().unwrap();
    let (cache, contexts) =
        (HostCache::open(settings, "test", None), [TIMEOUT, 2 * TIMEOUT].map(create_context));
    let commits = Vec::from_iter((0..BLOCK_COUNT).map(|index| insert_block(&cache, &contexts[0], index)));
    let workers = Arc::new(WorkerPool::new("test", 1).unwrap());
    let (queue, (sender, receiver)) = (CopyQueue::new(workers.clone()), mpsc::channel());
    let later_context = contexts[1].clone();
    contexts[0].results.set_located_count(BLOCK_COUNT);
    workers.spawn(async move {
        let grant = LeaseGrant { epoch: EPOCH, remaining: TIMEOUT, checked_at: Timestamp::ZERO };
        let evidence = LeaseEvidence { expected_epoch: EPOCH, sent_at: read_clock(), grant };
        for context in contexts.iter().rev() {
            for (index, &commit) in commits.iter().enumerate().rev() {
                queue.add_blocks(
                    &DiscardingSink,
                    &cache,
                    (CallId(1), context.clone()),
                    evidence,
                    vec![(index, commit)],
                );
            }
        }
        while sender.send(list_written_parts(&contexts)).is_ok() {
            tokio::task::yield_now().await;
        }
    });
    let (mut previous_count, started_at) = (0, Instant::now());
    while previous_count < PART_COUNT {
        let parts = receiver.recv_timeout(TIMEOUT).unwrap();
        assert!(
            parts.is_sorted_by(|first, second| first >= second),
            "the written parts are no prefix: {parts:?}"
        );
        let written_count = parts.iter().filter(|is_written| **is_written).count();
        // Tokio may resume two yielded tasks in either order.
        assert!(
            written_count <= previous_count + 2,
            "{previous_count} parts became {written_count} in one turn"
        );
        assert!(started_at.elapsed() < TIMEOUT, "the copies have stopped: {parts:?}");
        // The later call's first block is not located, so one thread copies only two of its blocks.
        if written_count == PART_COUNT - 2 && later_context.results.get_located_count() == 0 {
            std::thread::sleep(20 * RETRY_INTERVAL);
            assert_eq!(list_written_parts(std::slice::from_ref(&later_context))[3..], [true, false, false]);
            later_context.results.set_located_count(1);
        }
        previous_count = written_count;
    }
    assert_eq!(later_context.results.get_located_count(), 1, "the copies did not wait for the first block");
}
