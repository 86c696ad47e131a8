//! The life cycle of calls: callbacks, cancellation, limits and closing.

use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;

use kvfence_client::{Reason, Status, UsageError};
use kvfence_core::message::{Reply, Request};
use kvfence_core::report::{Report, ReportContent, Total};

use crate::mock::*;

/// Starts a node that answers a lookup only after the test has passed the returned barrier.
fn start_node_with_barrier() -> (MockNode, Arc<Barrier>) {
    start_scripted_node_with_barrier(serve_hits)
}

fn start_scripted_node_with_barrier(script: fn(&Request) -> Vec<Reply>) -> (MockNode, Arc<Barrier>) {
    let barrier = Arc::new(Barrier::new(2));
    let node_barrier = barrier.clone();
    let node = MockNode::start(move |request| {
        if matches!(request, Request::Probe { .. }) {
            node_barrier.wait();
        }
        script(request)
    });
    (node, barrier)
}

#[test]
fn panic_in_a_callback_affects_neither_other_callbacks_nor_the_connection() {
    let (node, barrier) = start_node_with_barrier();
    let client = node.connect();
    let (pending, (sender, receiver)) =
        (client.submit_lookup(&create_keys(1), LONG_TIMEOUT), mpsc::channel());
    pending.call().on_done(|| panic!("this panic is part of the test"));
    pending.call().on_done(move || sender.send(()).unwrap());
    barrier.wait();
    assert_eq!(pending.finish().0.prefix_blocks, 1);
    assert_eq!(list_results(&restore_blocks(&client, 1)), [(Status::Hit, Reason::Ok)]);
    assert_eq!(receiver.recv_timeout(LONG_TIMEOUT), Ok(()));
}

#[test]
fn callback_may_submit_a_call_and_close_the_client() {
    // The restore gets no reply, so it is still running at the close.
    let (node, barrier) = start_scripted_node_with_barrier(|request| match request {
        Request::Get { .. } => Vec::new(),
        request => serve_hits(request),
    });
    let client = Arc::new(node.connect());
    let (pending, (sender, receiver)) =
        (client.submit_lookup(&create_keys(1), LONG_TIMEOUT), mpsc::channel());
    pending.call().on_done(move || {
        let next = client.submit_restore(&create_keys(1), vec![0; BLOCK_BYTES], LONG_TIMEOUT).unwrap();
        client.close();
        sender.send(next).unwrap();
    });
    barrier.wait();
    let (outcome, _) = receiver.recv_timeout(LONG_TIMEOUT).unwrap().finish();
    assert_eq!(list_results(&outcome), [(Status::Unavailable, Reason::ClientClosed)]);
}

#[test]
fn blocked_callback_delays_neither_another_call_nor_its_callback() {
    let (node, barrier) = start_node_with_barrier();
    let client = node.connect();
    let ((release_sender, release_receiver), (sender, receiver)) = (mpsc::channel::<()>(), mpsc::channel());
    let pending = client.submit_lookup(&create_keys(1), LONG_TIMEOUT);
    pending.call().on_done(move || _ = release_receiver.recv());
    barrier.wait();
    assert_eq!(pending.finish().0.prefix_blocks, 1);
    let pending = client.submit_lookup(&create_keys(1), LONG_TIMEOUT);
    pending.call().on_done(move || sender.send(()).unwrap());
    barrier.wait();
    assert_eq!(receiver.recv_timeout(LONG_TIMEOUT), Ok(()));
    assert_eq!(pending.finish().0.prefix_blocks, 1);
    drop(release_sender);
}

#[tokio::test]
async fn async_restore_fills_a_borrowed_buffer_up_to_the_first_hole() {
    // More than one part of 16 MiB.
    let (keys, hole_index) = (create_keys(9000), 5000);
    let hole = keys.keys()[hole_index];
    let node = MockNode::start(move |request| match request {
        Request::Get { batch, .. } => {
            let position = batch.keys.iter().position(|key| *key == hole).map(|position| position as u32);
            let replace_hole = |reply| match reply {
                Reply::Block { index, .. } if Some(index) == position => Reply::Missing { index },
                reply => reply,
            };
            serve_hits(request).into_iter().map(replace_hole).collect()
        }
        request => serve_hits(request),
    });
    let mut buffer = vec![0; keys.len() * BLOCK_BYTES];
    let outcome = node.connect().restore_async(&keys, &mut buffer, LONG_TIMEOUT).await.unwrap();
    assert_eq!((outcome.prefix_blocks, outcome.blocks.len()), (hole_index, keys.len()));
    assert_eq!(
        (outcome.blocks[hole_index].status, outcome.blocks[8999].status),
        (Status::Miss, Status::Skipped)
    );
    assert!(
        buffer.starts_with(&keys.keys()[..hole_index].iter().flat_map(generate_block).collect::<Vec<_>>())
    );
}

#[tokio::test]
async fn async_calls_end_at_their_deadline_with_a_result_for_each_block() {
    let node = MockNode::start(|_| Vec::new());
    let (client, keys, timeout) = (node.connect(), create_keys(9000), Duration::from_millis(50));
    let mut buffer = vec![0; keys.len() * BLOCK_BYTES];
    let outcome = client.store_async(&keys, &buffer, timeout).await.unwrap();
    assert!(list_results(&outcome) == vec![(Status::Aborted, Reason::Deadline); keys.len()]);
    let outcome = client.restore_async(&keys, &mut buffer, timeout).await.unwrap();
    assert_eq!(
        list_results(&outcome)[..2],
        [(Status::Timeout, Reason::Deadline), (Status::Skipped, Reason::BehindHole)]
    );
    assert_eq!(outcome.blocks.len(), keys.len());
}

#[test]
fn metrics_have_the_latency_and_the_prefix_of_each_call() {
    let node = MockNode::start(serve_hits);
    let client = node.connect();
    restore_blocks(&client, 3);
    let metrics = client.get_metrics();
    assert_eq!(metrics[r#"kvfence_client_call_duration_seconds_bucket{le="+Inf",operation="restore"}"#], 1);
    assert_eq!(metrics[r#"kvfence_client_prefix_blocks_total{operation="restore"}"#], 3);
    assert_eq!(metrics[r#"kvfence_client_restored_blocks_total{source="node"}"#], 3);
    let is_report = |request: &Request| matches!(request, Request::Report(Report { content: ReportContent::Counts(counts), .. }) if counts[Total::RestoreHits] == 3);
    wait_until(|| node.count_requests(is_report) == 1);
}

#[test]
fn background_call_ends_at_its_deadline_without_a_waiter() {
    let node = MockNode::start(|_| Vec::new());
    let client = node.connect();
    let pending = client.submit_lookup(&create_keys(1), Duration::from_millis(20));
    wait_until(|| pending.call().is_done());
    assert_eq!(list_results(&pending.finish().0), [(Status::Timeout, Reason::Deadline)]);
}

#[test]
fn dropped_client_ends_its_calls_and_closes_its_connections() {
    let node = MockNode::start(|_| Vec::new());
    let client = node.connect();
    let pending = client.submit_store(&create_keys(1), vec![0; BLOCK_BYTES], LONG_TIMEOUT).unwrap();
    wait_until(|| node.count_requests(|request| matches!(request, Request::Reserve { .. })) == 1);
    drop(client);
    assert_eq!(list_results(&pending.finish().0), [(Status::Aborted, Reason::ClientClosed)]);
    wait_until(|| node.count_connections() == 0);
}

#[test]
fn queue_of_a_silent_node_is_bounded_and_cancelled_calls_leave_it() {
    let node = MockNode::start(|_| Vec::new());
    let (client, keys) = (node.connect(), create_keys(1));
    let calls: Vec<_> = (0..12_000).map(|_| client.submit_lookup(&keys, 10 * LONG_TIMEOUT)).collect();
    wait_until(|| calls.iter().any(|pending| pending.call().is_done()));
    let outcome = calls.iter().find(|pending| pending.call().is_done()).unwrap().call().wait();
    assert_eq!(list_results(&outcome), [(Status::Unavailable, Reason::QueueFull)]);
    drop(calls);
    let outcome = client.lookup(&keys, Duration::from_millis(20));
    assert_eq!(list_results(&outcome), [(Status::Timeout, Reason::Deadline)]);
}

#[test]
fn buffer_of_the_wrong_size_is_a_usage_error() {
    let node = MockNode::start(serve_hits);
    let (client, keys, expected) = (node.connect(), create_keys(2), 2 * BLOCK_BYTES);
    let error = client.restore(&keys, &mut vec![0; expected - 1], LONG_TIMEOUT).unwrap_err();
    assert_eq!(error, UsageError::BufferTooSmall { actual: expected - 1, block_count: 2, expected });
    let error = client.store(&keys, &vec![0; expected + 1], LONG_TIMEOUT).unwrap_err();
    assert_eq!(error, UsageError::BufferSizeMismatch { actual: expected + 1, block_count: 2, expected });
}

/// Under a sanitizer this also finds an access to a buffer that was freed.
#[test]
fn restores_that_race_with_their_cancellation_report_only_complete_blocks() {
    let node = MockNode::start(serve_hits);
    let (client, keys) = (node.connect(), create_keys(32));
    let expected: Vec<u8> = keys.keys().iter().flat_map(generate_block).collect();
    let restore_and_cancel = || {
        for delay_microseconds in (0..2000).step_by(20).chain([LONG_TIMEOUT.as_micros() as u64]) {
            let pending = client.submit_restore(&keys, vec![0; expected.len()], LONG_TIMEOUT).unwrap();
            pending.call().wait_timeout(Duration::from_micros(delay_microseconds));
            pending.call().cancel();
            let (outcome, buffer) = pending.finish();
            let byte_count = outcome.prefix_blocks * BLOCK_BYTES;
            assert!(buffer[..byte_count] == expected[..byte_count]);
            assert!(delay_microseconds < 2000 || outcome.prefix_blocks == keys.len());
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(restore_and_cancel)));
}

#[tokio::test]
async fn async_restore_copies_only_its_hits() {
    let (node, mut buffer) = (MockNode::start(|_| Vec::new()), vec![1; BLOCK_BYTES]);
    let outcome =
        node.connect().restore_async(&create_keys(1), &mut buffer, Duration::from_millis(50)).await.unwrap();
    assert_eq!(
        (list_results(&outcome), buffer),
        (vec![(Status::Timeout, Reason::Deadline)], vec![1; BLOCK_BYTES])
    );
}
