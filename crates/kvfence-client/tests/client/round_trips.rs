//! The requests of a restore with a host cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use kvfence_client::{BlockSource, Client, ClientConfig, Reason};
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Batch, Commit, CommitId, Purpose, Request};
use tempfile::TempDir;

use crate::mock::*;

const CACHED_BLOCK_COUNT: u32 = 3;

/// Returns a client whose host cache has copies of the first `CACHED_BLOCK_COUNT` blocks.
fn connect_with_copies(node: &MockNode) -> (Client, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let client = node.connect_as(ClientConfig {
        host_cache_bytes: Some(16 << 20),
        host_cache_directory: Some(directory.path().into()),
        stall_timeout: 10 * LONG_TIMEOUT,
        ..ClientConfig::new([&node.address])
    });
    wait_until(|| restore_sources(&client, CACHED_BLOCK_COUNT) == [BlockSource::HostCache; 3]);
    (client, directory)
}

fn restore_sources(client: &Client, block_count: u32) -> Vec<BlockSource> {
    restore_blocks(client, block_count).blocks.iter().map(|block| block.source.unwrap()).collect()
}

/// Returns how often block `index` was in a restore's probe, in a get after a probe, and in a get without one.
fn count_block_requests(node: &MockNode, index: u32) -> [usize; 3] {
    let key = create_keys(index + 1).keys()[index as usize];
    let classify_request = |request: &Request| {
        let (batch, class): (&Batch, _) = match request {
            Request::Probe { batch, purpose: Purpose::Restore } => (batch, 0),
            Request::Get { batch, is_probed, .. } => (batch, if *is_probed { 1 } else { 2 }),
            _ => return None,
        };
        batch.keys.contains(&key).then_some(class)
    };
    [0, 1, 2].map(|class| node.count_requests(|request| classify_request(request) == Some(class)))
}

#[test]
fn each_block_of_a_partly_cached_run_is_in_one_request() {
    let node = MockNode::start(serve_hits);
    let (client, _directory) = connect_with_copies(&node);
    let [probe_count, probed_get_count, get_count] = count_block_requests(&node, 2);
    let sources = restore_sources(&client, 5);
    assert_eq!(sources[..3], [BlockSource::HostCache; 3]);
    assert_eq!(sources[3..], [BlockSource::Node; 2]);
    assert_eq!(count_block_requests(&node, 2), [probe_count + 1, probed_get_count, get_count]);
    assert_eq!([3, 4].map(|index| count_block_requests(&node, index)), [[0, 0, 1]; 2]);
}

#[test]
fn copy_of_an_earlier_commit_is_replaced_after_its_probe() {
    let commit_id = Arc::new(AtomicU64::new(1));
    let node_commit_id = commit_id.clone();
    let node = MockNode::start(move |request| {
        let id = CommitId(node_commit_id.load(Ordering::SeqCst));
        let create_current_commit = |key: &BlockKey| Commit { id, ..create_commit(key) };
        match request {
            Request::Get { batch, .. } => serve_get(batch, GRANT, create_current_commit),
            Request::Probe { batch, purpose: Purpose::Restore } => {
                serve_probe(batch, Duration::ZERO, |key| Some(create_current_commit(key)))
            }
            // A recheck would erase the copy first.
            Request::Probe { .. } => Vec::new(),
            _ => serve_hits(request),
        }
    });
    let (client, _directory) = connect_with_copies(&node);
    let [probe_count, probed_get_count, get_count] = count_block_requests(&node, 0);
    commit_id.store(2, Ordering::SeqCst);
    assert_eq!(restore_sources(&client, 1), [BlockSource::Node]);
    assert_eq!(count_block_requests(&node, 0), [probe_count + 1, probed_get_count + 1, get_count]);
}

#[test]
fn blocks_without_a_copy_are_probed_while_their_node_announces_a_wait() {
    let node = MockNode::start(|request| match request {
        Request::Probe { batch, .. } => serve_probe(batch, LONG_TIMEOUT / 16, |key| Some(create_commit(key))),
        _ => serve_hits(request),
    });
    let (client, _directory) = connect_with_copies(&node);
    assert_eq!(restore_sources(&client, 4)[3], BlockSource::Node);
    assert_eq!(count_block_requests(&node, 3), [1, 1, 0]);
}

/// Starts a node that admits gets but sends no block while the flag is set. Its probes then report `held_commit_id`.
fn start_holding_node(held_commit_id: CommitId) -> (MockNode, Arc<AtomicBool>) {
    let is_holding = Arc::new(AtomicBool::new(false));
    let flag = is_holding.clone();
    let node = MockNode::start(move |request| match request {
        _ if !flag.load(Ordering::SeqCst) => serve_hits(request),
        Request::Get { batch, .. } => vec![create_admission(batch)],
        Request::Probe { batch, purpose: Purpose::Restore } => serve_probe(batch, Duration::ZERO, |key| {
            Some(Commit { id: held_commit_id, ..create_commit(key) })
        }),
        // A recheck would erase the copies of other commits.
        Request::Probe { .. } => Vec::new(),
        _ => serve_hits(request),
    });
    (node, is_holding)
}

#[test]
fn waiting_get_is_cancelled_once_another_restore_has_cached_its_blocks() {
    let (node, is_holding) = start_holding_node(CommitId(1));
    let (client, _directory) = connect_with_copies(&node);
    is_holding.store(true, Ordering::SeqCst);
    std::thread::scope(|scope| {
        let waiting_restore = scope.spawn(|| restore_sources(&client, 5));
        wait_until(|| count_block_requests(&node, 4) == [0, 0, 1]);
        is_holding.store(false, Ordering::SeqCst);
        wait_until(|| restore_sources(&client, 5) == [BlockSource::HostCache; 5]);
        assert_eq!(waiting_restore.join().unwrap(), [BlockSource::HostCache; 5]);
    });
    wait_until(|| node.count_requests(|request| matches!(request, Request::Cancel { .. })) == 1);
}

#[test]
fn copy_of_an_earlier_commit_cancels_only_one_get() {
    let (node, is_holding) = start_holding_node(CommitId(2));
    let (client, _directory) = connect_with_copies(&node);
    let probed_get_count = count_block_requests(&node, 0)[1];
    is_holding.store(true, Ordering::SeqCst);
    let outcome = client.restore(&create_keys(1), &mut [0; BLOCK_BYTES], Duration::from_secs(2)).unwrap();
    assert_eq!(outcome.blocks[0].reason, Reason::Deadline);
    assert_eq!(count_block_requests(&node, 0)[1], probed_get_count + 2);
}
