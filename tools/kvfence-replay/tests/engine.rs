//! The replay engine against an in-memory cache with injected defects.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kvfence_core::keys::{BlockKey, KeyChain};
use kvfence_replay::*;
use kvfence_standin::{Request, TokenSegment};

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    None,
    FlipsOneBit,
    ReportsHitsWithoutWriting,
    ReturnsLate,
}

struct MemoryCache {
    blocks: Mutex<HashMap<BlockKey, Vec<u8>>>,
    defect: Defect,
}

impl MemoryCache {
    fn transfer_block(&self, operation: Operation, key: &BlockKey, buffer: &mut [u8]) -> &'static str {
        let mut blocks = self.blocks.lock().unwrap();
        if operation == Operation::Store {
            blocks.insert(*key, buffer.to_vec());
            return "committed";
        }
        let Some(block) = blocks.get(key) else { return "miss" };
        if self.defect != Defect::ReportsHitsWithoutWriting {
            buffer.copy_from_slice(block);
        }
        buffer[777] ^= u8::from(self.defect == Defect::FlipsOneBit);
        "hit"
    }
}

impl CacheClient for MemoryCache {
    fn call(
        &self,
        operation: Operation,
        keys: KeyChain,
        mut buffers: Vec<BlockBuffer>,
        limits: CallLimits,
    ) -> CallFuture<'_> {
        Box::pin(async move {
            if self.defect == Defect::ReturnsLate {
                tokio::time::sleep(limits.timeout + Duration::from_millis(60)).await;
            }
            let blocks = keys.keys().iter().zip(&mut buffers).map(|(key, buffer)| BlockResult {
                status: self.transfer_block(operation, key, buffer.as_mut_slice()),
                reason: "test",
            });
            CallResult { blocks: blocks.collect(), buffers }
        })
    }
}

impl Backend for MemoryCache {
    fn create_clients(self: Arc<Self>, client_count: usize) -> anyhow::Result<Vec<Arc<dyn CacheClient>>> {
        Ok(vec![self; client_count])
    }
}

fn create_request(arrival_ms: u64, block_count: usize) -> Request {
    Request {
        arrival: Duration::from_millis(arrival_ms),
        client: arrival_ms,
        identity: Arc::default(),
        segments: vec![TokenSegment { id: 1, token_count: block_count * 256 + 100 }],
        deadline: Duration::from_secs(30),
        cancel_after: None,
        engine_blocks: 0,
    }
}

/// Returns a generator whose cache holds the first `block_count` blocks of the requests' prompt.
fn create_replay(
    defect: Defect,
    verification: Verification,
    block_count: usize,
    buffer_count: usize,
) -> Replay {
    let cache = Arc::new(MemoryCache { blocks: Mutex::default(), defect: Defect::None });
    let pool = BufferPool::new(4100, buffer_count, verification).unwrap();
    Replay::new(cache.clone(), pool.clone()).unwrap().run_prefill(&[create_request(0, block_count)]).unwrap();
    let blocks = Mutex::new(cache.blocks.lock().unwrap().clone());
    Replay::new(Arc::new(MemoryCache { blocks, defect }), pool).unwrap()
}

#[test]
fn report_leaves_out_warmup_and_cancelled_requests() {
    let replay = create_replay(Defect::None, Verification::Full, 3, 16);
    let cancelled = Request { cancel_after: Some(Duration::ZERO), ..create_request(30, 2) };
    let requests = vec![create_request(0, 3), cancelled, create_request(40, 0), create_request(50, 4)];
    let report = replay.run_schedule(&Schedule::new(requests)).unwrap().build_report();
    assert_eq!((report.total_requests, report.requests, report.cancelled_requests), (4, 2, 1));
    assert_eq!((report.verified_hits, report.wrong_hits, report.deadline_violations), (8, 0, 0));
    assert_eq!(report.prefix_hit_rate, 0.75);
    assert_eq!(report.store_statuses["committed"], 1);
    assert_eq!(report.timeline[0].requests, 3);
}

#[test]
fn full_verification_detects_one_flipped_bit() {
    let replay = create_replay(Defect::FlipsOneBit, Verification::Full, 3, 16);
    let report = replay.run_schedule(&Schedule::new(vec![create_request(0, 3)])).unwrap().build_report();
    assert_eq!(report.wrong_hits, 3);
    assert!(!report.is_correct());
}

#[test]
fn stale_buffer_contents_do_not_pass_as_a_hit() {
    for verification in [Verification::Full, Verification::Sampled] {
        // The pool's only buffer held the same block during the prefill.
        let replay = create_replay(Defect::ReportsHitsWithoutWriting, verification, 1, 1);
        let statistics = replay.run_schedule(&Schedule::new(vec![create_request(0, 1)])).unwrap();
        assert_eq!(statistics.wrong_hits, 1, "{verification:?}");
    }
}

#[test]
fn late_call_is_a_violation_and_counts_at_its_full_duration() {
    let replay = create_replay(Defect::ReturnsLate, Verification::Full, 2, 2);
    let request = Request { deadline: Duration::from_millis(20), ..create_request(0, 2) };
    let report = replay.run_schedule(&Schedule::new(vec![request])).unwrap().build_report();
    assert_eq!(report.deadline_violations, 1);
    assert!(report.restore_ms.max >= 80.0, "{}", report.restore_ms);
}

#[test]
fn request_without_a_buffer_by_its_deadline_is_a_timeout() {
    let replay = create_replay(Defect::None, Verification::Full, 2, 2);
    let _held_buffers = replay.runtime().block_on(replay.pool().acquire_buffers(1));
    let request = Request { deadline: Duration::from_millis(20), ..create_request(0, 2) };
    let report = replay.run_schedule(&Schedule::new(vec![request])).unwrap().build_report();
    assert_eq!(report.restore_reasons["timeout"]["no_replay_buffer"], 2);
    assert!(report.restore_ms.p50 >= 20.0, "{}", report.restore_ms);
}

#[test]
fn amplification_covers_the_measured_requests_of_all_processes() {
    let run_requests = |first_seen_blocks: &[usize]| {
        let create_other = |id, request: Request| Request {
            segments: vec![TokenSegment { id, token_count: 256 }],
            ..request
        };
        let cancelled = Request { cancel_after: Some(Duration::ZERO), ..create_request(30, 1) };
        let requests =
            vec![create_other(2, create_request(0, 1)), create_other(3, cancelled), create_request(50, 9)];
        let replay = create_replay(Defect::None, Verification::Sampled, 3, 16);
        replay.run_schedule_with_baseline(&Schedule::new(requests), first_seen_blocks).unwrap()
    };
    let mut statistics = run_requests(&[1, 1, 2]);
    assert_eq!(statistics.build_report().amplification, 3.0);
    statistics.merge(&run_requests(&[1, 1, 6]));
    assert_eq!(statistics.build_report().amplification, 1.5);
    assert_eq!(run_requests(&[]).build_report().amplification, 0.0);
}

#[test]
fn statistics_merge_after_serialization() {
    let replay = create_replay(Defect::None, Verification::Sampled, 3, 16);
    let mut statistics = replay.run_schedule(&Schedule::new(vec![create_request(0, 4)])).unwrap();
    let single = statistics.build_report();
    let copy: Statistics = serde_json::from_str(&serde_json::to_string(&statistics).unwrap()).unwrap();
    statistics.merge(&copy);
    let merged = statistics.build_report();
    assert_eq!((merged.requests, merged.restore_statuses["hit"], merged.timeline[0].requests), (2, 6, 2));
    assert_eq!(merged.restore_ms, single.restore_ms);
    assert_eq!(merged.lookups_per_second, 2.0 * single.lookups_per_second);
}

#[test]
fn missed_blocks_are_stored_only_after_their_compute_time_and_hold_no_buffer() {
    // The pool has buffers for one request. Both arrive before the first store is due.
    let replay = create_replay(Defect::None, Verification::Full, 3, 5);
    let compute_time_per_block = Duration::from_secs(1);
    let requests = vec![create_request(0, 5), create_request(200, 5)];
    let schedule = Schedule { warmup_fraction: 0.0, compute_time_per_block, ..Schedule::new(requests) };
    let report = replay.run_schedule(&schedule).unwrap().build_report();
    assert_eq!((report.compute_seconds, report.store_statuses["committed"]), (4.0, 4));
    assert!(report.ready_ms.p50 >= 2000.0, "{}", report.ready_ms);
    let report = replay.run_schedule(&schedule).unwrap().build_report();
    assert_eq!((report.compute_seconds, report.prefix_hit_rate, report.wrong_hits), (0.0, 1.0, 0));
}

#[test]
fn request_that_is_cancelled_while_it_computes_stores_nothing() {
    let replay = create_replay(Defect::None, Verification::Full, 3, 5);
    let request = Request { cancel_after: Some(Duration::from_secs(5)), ..create_request(0, 5) };
    let schedule =
        Schedule { compute_time_per_block: Duration::from_secs(10), ..Schedule::new(vec![request]) };
    assert_eq!(replay.run_schedule(&schedule).unwrap().cancelled_requests, 1);
    let report = replay.run_schedule(&Schedule::new(vec![create_request(0, 5)])).unwrap().build_report();
    assert_eq!(report.prefix_hit_rate, 0.6);
}

#[test]
fn a_request_can_wait_for_the_one_that_computes_its_prefix() {
    let replay = create_replay(Defect::None, Verification::Full, 0, 16);
    let schedule = Schedule {
        warmup_fraction: 0.0,
        compute_time_per_block: Duration::from_millis(50),
        waits_for_prefix: true,
        ..Schedule::new(vec![create_request(0, 4), create_request(1, 4)])
    };
    assert_eq!(replay.run_schedule(&schedule).unwrap().build_report().prefix_hit_rate, 0.5);
}
