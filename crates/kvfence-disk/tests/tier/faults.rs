//! Calls that hang, fail or lie.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use kvfence_disk::block::AgeOrigin;
use kvfence_disk::io::WRITER_THREAD_COUNT;
use kvfence_disk::layout::PAGE_BYTES;
use kvfence_disk::state::{Config, DriveHealth, Offer, RETRY_DELAY, ReadFailure, WaiterId};
use parking_lot::Mutex;
use rand::prelude::*;
use rustix::io::Errno;

use crate::device::{Fault, Operation};
use crate::fixture::*;
use crate::host::Block;

#[test]
fn t1_a_log_that_wraps_around_a_held_call_returns_exact_bytes_or_a_miss() {
    for operation in [Operation::Read, Operation::Write] {
        let fixture = Fixture::new(create_config(4, BLOCK_BYTES));
        let gate = fixture.device.hold_calls(operation, 1);
        let blocks: Vec<_> = (0..9).map(create_block).collect();
        let waiter = match operation {
            Operation::Read => fixture.request_read(&fixture.store_blocks(0..1)[0]).ok(),
            Operation::Write => (fixture.commit(&blocks[0]), None).1,
        };
        wait_until("the call is held", || gate.arrival_count.load(SeqCst) == 1);
        blocks[1..].iter().for_each(|block| assert_eq!(fixture.commit(block), Offer::Queued));
        wait_until("the log has wrapped", || fixture.has_record(&blocks[3]));
        gate.release();
        assert!(
            waiter
                .is_none_or(|waiter| fixture.verify_answer(waiter, &blocks[0]) == Err(ReadFailure::NotFound))
        );
        wait_until("the queue is written", || blocks[6..].iter().all(|block| fixture.has_record(block)));
        assert_eq!(blocks.iter().filter(|block| fixture.read_block(block).is_ok()).count(), 3);
        assert_eq!(fixture.tier.lock().get_counters().read_errors, 0);
    }
}

#[test]
fn t2_a_buffer_stays_with_its_read_after_a_timeout_and_after_the_tiers_end() {
    let fixture = Fixture::new(create_config(4, 4 * BLOCK_BYTES));
    let blocks = fixture.store_blocks(0..4);
    let gate = fixture.device.hold_calls(Operation::Read, 1);
    let waiter = fixture.request_read(&blocks[0]).unwrap();
    wait_until("the read is held", || gate.arrival_count.load(SeqCst) == 1);
    blocks[1..].iter().for_each(|block| fixture.read_block(block).unwrap());
    fixture.advance_time(Duration::from_secs(30));
    assert_eq!(fixture.verify_answer(waiter, &blocks[0]), Err(ReadFailure::DriveFailed));
    let Fixture { tier, host, .. } = fixture;
    drop(tier);
    assert_eq!(host.buffer_count.load(SeqCst), 1);
    gate.release();
    wait_until("every thread has ended", || Arc::strong_count(&host) == 1);
    assert!(host.buffer_count.load(SeqCst) == 0 && host.store.lock().answers.is_empty());
}

#[test]
fn t3_a_held_read_is_no_hit_after_a_purge_an_expiry_or_the_end_of_the_epoch() {
    for event in ["nothing", "purge", "purge and new commit", "expiry", "close"] {
        let fixture = Fixture::new(create_config(4, 4 * BLOCK_BYTES));
        let block = fixture.store_blocks(5..6).remove(0);
        let gate = fixture.device.hold_calls(Operation::Read, 1);
        let waiters = [(); 3].map(|()| fixture.request_read(&block).unwrap());
        wait_until("the read is held", || gate.arrival_count.load(SeqCst) == 1);
        match event {
            "nothing" => {}
            "expiry" => fixture.host.store.lock().limits.expired_through = Some(AgeOrigin(5)),
            "close" => fixture.tier.lock().close(),
            _ => assert_eq!(fixture.tier.lock().purge("a", None), 1),
        }
        if event == "purge and new commit" {
            fixture.advance_time(Duration::ZERO);
            fixture.store_block(&Block::new("a", 5, 6, BLOCK_BYTES));
        }
        gate.release();
        let expected = if event == "nothing" { Ok(()) } else { Err(ReadFailure::NotFound) };
        assert_eq!(waiters.map(|waiter| fixture.verify_answer(waiter, &block)), [expected; 3], "{event}");
        assert_eq!(fixture.device.read_count.load(SeqCst), 1);
    }
}

#[test]
fn t5_a_failed_write_lists_nothing_and_a_new_store_succeeds() {
    let fixture = Fixture::new(create_config(4, 4 * BLOCK_BYTES));
    for (number, fault) in (0..).zip([Fault::Error(Errno::IO), Fault::Error(Errno::NOSPC), Fault::ShortCount])
    {
        let block = create_block(number);
        fixture.device.set_hook(move |_| Some(fault));
        fixture.commit(&block);
        wait_until("the write has failed", || fixture.tier.lock().get_counters().write_errors > number);
        assert_eq!(fixture.read_block(&block), Err(ReadFailure::NotFound));
        fixture.device.set_hook(|_| None);
        fixture.store_block(&block);
        fixture.read_block(&block).unwrap();
    }
}

#[test]
fn adjacent_records_take_one_call_and_an_error_removes_only_the_damaged_one() {
    let fixture = Fixture::new(create_config(4, 16 * BLOCK_BYTES));
    let blocks = fixture.store_blocks(0..10);
    let read_together = |first_waiter: u64| {
        let (mut state, waiters) = (fixture.tier.lock(), (first_waiter..).map(WaiterId).zip(&blocks));
        for (waiter, block) in waiters.clone() {
            state.request_read(block.name(), Default::default(), waiter, 0).unwrap();
        }
        drop(state);
        Vec::from_iter(waiters.map(|(waiter, block)| fixture.verify_answer(waiter, block)))
    };
    assert_eq!((read_together(0), fixture.device.read_count.load(SeqCst)), (vec![Ok(()); 10], 1));
    // The batch's call fails, and then that of its third record.
    let call_count = AtomicUsize::new(0);
    fixture.device.set_hook(move |_| {
        [0, 3].contains(&call_count.fetch_add(1, SeqCst)).then_some(Fault::Error(Errno::IO))
    });
    let mut expected = [Ok(()); 10];
    expected[2] = Err(ReadFailure::DriveFailed);
    assert_eq!(read_together(100), expected);
    assert_eq!(
        Vec::from_iter(blocks.iter().map(|block| fixture.has_record(block))),
        expected.map(|result| result.is_ok())
    );
}

#[test]
fn a_large_record_is_written_by_pages_and_ends_at_a_purge_or_an_eviction() {
    for event in ["nothing", "purge", "eviction"] {
        let fixture = Fixture::new(create_config(3, 4 * PAGE_BYTES));
        let block = Block::new("a", 0, 0, 3 * PAGE_BYTES);
        let gate = fixture.device.hold_calls(Operation::Write, 1);
        fixture.commit(&block);
        wait_until("the write is held", || gate.arrival_count.load(SeqCst) == 1);
        assert_eq!(
            (fixture.host.pin_count.load(SeqCst), fixture.device.written_bytes.load(SeqCst)),
            (0, PAGE_BYTES)
        );
        match event {
            "purge" => _ = fixture.tier.lock().purge("a", None),
            "eviction" => fixture.evict(&block),
            _ => {}
        }
        gate.release();
        wait_until("the job has ended", || {
            fixture.has_record(&block) || fixture.tier.lock().count_entries() == 0
        });
        let expected = if event == "nothing" { Ok(()) } else { Err(ReadFailure::NotFound) };
        assert_eq!(fixture.read_block(&block), expected, "{event}");
        assert_eq!(fixture.device.written_bytes.load(SeqCst) > PAGE_BYTES, expected.is_ok(), "{event}");
    }
}

#[test]
fn a_large_record_survives_its_copy() {
    let fixture = Fixture::new(create_config(4, 5 * PAGE_BYTES));
    let mut blocks = (0..).map(|number| Block::new("a", number, number, PAGE_BYTES + 50_000));
    let used = blocks.next().unwrap();
    fixture.store_block(&used);
    for block in blocks.take(18) {
        fixture.store_block(&block);
        fixture.read_block(&used).unwrap();
    }
    assert!(fixture.tier.lock().get_counters().copied_bytes > 0);
}

#[test]
fn a_read_without_memory_keeps_its_record() {
    let fixture = Fixture::new(create_config(4, BLOCK_BYTES));
    let block = fixture.store_blocks(0..1).remove(0);
    for (is_memory_full, expected) in [(true, Err(ReadFailure::Overloaded)), (false, Ok(()))] {
        fixture.host.store.lock().is_memory_full = is_memory_full;
        assert_eq!(fixture.read_block(&block), expected);
    }
}

#[test]
fn t8_a_hung_drive_pins_no_block_and_delays_no_call_or_erasure() {
    let fixture = Fixture::new(create_config(8, 64 * BLOCK_BYTES));
    let kept = Block::new("b", 0, 10_000, BLOCK_BYTES);
    fixture.store_block(&kept);
    let gate = fixture.device.hold_calls(Operation::Write, usize::MAX);
    for number in 0..WRITER_THREAD_COUNT {
        fixture.commit(&create_block(number as u64));
        wait_until("the write is held", || gate.arrival_count.load(SeqCst) > number);
    }
    for block in (10..1000).map(create_block) {
        assert_eq!(fixture.commit(&block), Offer::Queued);
        fixture.evict(&block);
    }
    assert_eq!((fixture.host.pin_count.load(SeqCst), fixture.tier.lock().count_entries()), (0, 3));
    assert_eq!(fixture.tier.lock().purge("a", None), 2);
    fixture.advance_time(Duration::from_secs(30));
    assert_eq!(fixture.tier.lock().count_entries(), 1);
    assert_eq!(fixture.commit(&create_block(1000)), Offer::Queued);
    fixture.evict(&create_block(1000));
    assert_eq!((fixture.host.pin_count.load(SeqCst), fixture.tier.lock().count_entries()), (0, 1));
    assert_eq!(fixture.read_block(&kept), Err(ReadFailure::DriveFailed));
    gate.release();
    wait_until("the drive has recovered", || fixture.tier.lock().get_drive_health(0) == DriveHealth::Healthy);
    fixture.read_block(&kept).unwrap();
}

#[test]
fn t9_the_devices_writes_stay_within_the_limit() {
    let (rate, burst) = (4 * BLOCK_BYTES as u64, 32 * BLOCK_BYTES as u64);
    let config = Config {
        write_bytes_per_second: rate,
        write_burst_bytes: burst,
        ..create_config(4, 8 * BLOCK_BYTES)
    };
    let fixture = Fixture::new(config);
    let used = fixture.store_blocks(0..1).remove(0);
    for second in 1..100 {
        fixture.advance_time(Duration::from_secs(1));
        for block in (second * 10..).take(6).map(create_block) {
            fixture.tier.lock().record_use(used.name(), true);
            if fixture.commit(&block) == Offer::Queued {
                wait_until("the block has a record", || fixture.has_record(&block));
            }
        }
        assert!(fixture.device.written_bytes.load(SeqCst) as u64 <= burst + second * rate);
    }
    let counters = fixture.tier.lock().get_counters();
    assert!(
        counters.copied_bytes > 0 && counters.written_bytes > 50 * rate && counters.refused_blocks > 0,
        "{counters:?}"
    );
}

#[test]
fn t11_a_block_that_is_read_continuously_survives_reclamation() {
    let fixture = Fixture::new(create_config(4, 4 * BLOCK_BYTES));
    let block = fixture.store_blocks(0..1).remove(0);
    let (is_done, hit_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                fixture.read_block(&block).unwrap();
                hit_count.fetch_add(1, SeqCst);
            }
        });
        let writer = scope.spawn(|| {
            for number in 1..120 {
                let previous_count = hit_count.load(SeqCst);
                fixture.store_blocks(number..number + 1);
                wait_until("the block was read again", || hit_count.load(SeqCst) > previous_count);
            }
        });
        let result = writer.join();
        is_done.store(true, SeqCst);
        result.unwrap();
    });
    assert!(fixture.tier.lock().get_counters().copied_bytes >= 5 * BLOCK_BYTES as u64);
}

fn draw_fault(rng: &Mutex<StdRng>) -> Option<Fault> {
    let (number, index) = rng.lock().random::<(u8, u16)>();
    if number > 240 {
        std::thread::sleep(Duration::from_millis(2));
    }
    let faults = [
        Fault::Error(Errno::IO),
        Fault::ShortCount,
        Fault::Torn,
        Fault::Lost,
        Fault::FlippedBit(index.into()),
    ];
    faults.get(usize::from(number) / 4).copied()
}

/// The seed fixes the calls and the sequence of faults, but not the order of the threads.
#[test]
fn every_hit_under_random_faults_is_the_current_commit() {
    for seed in 0..3 {
        let fixture = Fixture::new(create_config(6, 8 * BLOCK_BYTES));
        let (mut rng, fault_rng) = (StdRng::seed_from_u64(seed), Mutex::new(StdRng::seed_from_u64(!seed)));
        fixture.device.set_hook(move |_| draw_fault(&fault_rng));
        let current = Arc::new(Mutex::new(HashMap::<_, Block>::new()));
        let model = current.clone();
        fixture.host.store.lock().check_hit = Some(Box::new(move |name, info, bytes| {
            let block = &model.lock()[&(name.namespace.clone(), *name.key)];
            assert!(block.info == info && *block.bytes == *bytes, "seed {seed}");
        }));
        let (mut waiters, mut hit_count, mut commit_number) = (Vec::new(), 0, 0);
        // The run is measured in results, because a slow machine finishes fewer writes between the calls.
        wait_until("300 hits and 30 damaged reads", || {
            for _ in 0..8 {
                commit_number += 1;
                let key_number = rng.random_range(0..24);
                let block = Block::new(
                    ["a", "b"][rng.random_range(0..2)],
                    key_number,
                    commit_number,
                    100 + key_number as usize * 1500,
                );
                match rng.random_range(0..200) {
                    0..50 => {
                        let mut store = fixture.host.store.lock();
                        store.blocks.retain(|commit_id, _| commit_id.0 + 200 > commit_number);
                        fixture.tier.lock().remove(block.name());
                        current.lock().insert((block.namespace.clone(), block.key), block.clone());
                        drop(store);
                        fixture.commit(&block);
                    }
                    50 => {
                        let _store = fixture.host.store.lock();
                        fixture.tier.lock().purge(&block.namespace.tenant, None);
                        current.lock().retain(|(namespace, _), _| namespace.tenant != block.namespace.tenant);
                    }
                    _ => waiters.extend(fixture.request_read(&block)),
                }
            }
            // The clock stands still unless the drive has failed, so no call counts as stalled.
            while waiters.len() > 4 {
                let waiter = waiters.remove(0);
                wait_until("the request has ended", || {
                    recover_failed_drive(&fixture);
                    fixture.host.store.lock().answers.contains_key(&waiter)
                });
                hit_count += usize::from(fixture.wait_for_answer(waiter).is_ok());
            }
            recover_failed_drive(&fixture);
            hit_count >= 300 && fixture.tier.lock().get_counters().read_errors >= 30
        });
        assert!(!has_plaintext(&std::fs::read(&fixture.path).unwrap()));
    }
}

fn recover_failed_drive(fixture: &Fixture) {
    let has_failed = fixture.tier.lock().get_drive_health(0) == DriveHealth::Failed;
    fixture.advance_time(if has_failed { RETRY_DELAY } else { Duration::ZERO });
}
