//! A transfer that outlives its call must not touch the caller's buffer.
//! <https://github.com/sgl-project/sglang/pull/32564>

use std::time::Duration;

use kvfence_bench::faults::content::{SENTINEL, is_sentinel};
use kvfence_bench::faults::history::{HistoryReader, Record};
use kvfence_bench::faults::proxy::{Event, Faults, Flow, PutTrap, TrapPoint};
use kvfence_bench::faults::testbed::wait_until;
use kvfence_client::{Client, KeyChain, Outcome, Status};

use crate::fixture::{Blocks, Fixture, LONG_TIMEOUT, assert_deadline};

const TIMEOUT: Duration = Duration::from_millis(500);

/// Ends a call on `buffer` before its transfer. `wait_for_transfer` returns once that has begun.
type Interruption = fn(&Client, &KeyChain, &mut Vec<u8>, &dyn Fn()) -> Outcome;

#[test]
fn get_that_ends_mid_payload_writes_nothing_afterwards() {
    let interruptions: [Interruption; 4] = [
        |client, keys, buffer, _| {
            assert_deadline(TIMEOUT, |timeout| client.restore(keys, buffer, timeout)).unwrap()
        },
        |client, keys, buffer, _| {
            let mut segments: Vec<_> = buffer.chunks_mut(77_777).collect();
            assert_deadline(TIMEOUT, |timeout| client.restore_scattered(keys, &mut segments, timeout))
                .unwrap()
        },
        |client, keys, buffer, _| {
            let outcome;
            (outcome, *buffer) =
                client.submit_restore(keys, std::mem::take(buffer), TIMEOUT).unwrap().finish();
            outcome
        },
        |client, keys, buffer, wait_for_transfer| {
            let pending = client.submit_restore(keys, std::mem::take(buffer), LONG_TIMEOUT).unwrap();
            wait_for_transfer();
            pending.call().cancel();
            let outcome;
            (outcome, *buffer) = pending.finish();
            outcome
        },
    ];
    let fixture = Fixture::start(1, 32 << 20);
    let (client, blocks) = (fixture.create_client(), Blocks::new(1, 3, 1 << 20));
    blocks.store(&client);
    for interrupt in interruptions {
        let mut buffer = vec![0; blocks.bytes.len()];
        let count_held_writes = || fixture.proxy().get_event_count(Event::HeldWrite);
        let initial_count = count_held_writes();
        fixture.proxy().set_flows(Flow::Pass, Flow::HoldAfter { byte_count: 1 << 19 });
        let outcome = interrupt(&client, &blocks.prompt.keys, &mut buffer, &|| {
            wait_until("the proxy holds the response", || Ok(count_held_writes() > initial_count)).unwrap();
            std::thread::sleep(TIMEOUT);
        });
        assert_eq!(outcome.blocks[0].status, Status::Timeout);
        assert!(buffer[..4096] == blocks.bytes[..4096], "the call ended before its payload began");
        buffer.fill(SENTINEL);
        fixture.proxy().clear_faults();
        // The connection answers in order, so the late bytes have been read once this call returns.
        assert_eq!(blocks.restore(&client).prefix_blocks, 3);
        assert!(is_sentinel(&buffer));
    }
}

#[test]
fn put_that_ends_mid_payload_reads_nothing_afterwards() {
    let interruptions: [Interruption; 2] = [
        |client, keys, buffer, _| {
            assert_deadline(TIMEOUT, |timeout| client.store(keys, buffer, timeout)).unwrap()
        },
        |client, keys, buffer, wait_for_transfer| {
            let pending = client.submit_store(keys, std::mem::take(buffer), LONG_TIMEOUT).unwrap();
            wait_for_transfer();
            pending.call().cancel();
            let outcome;
            (outcome, *buffer) = pending.finish();
            outcome
        },
    ];
    let fixture = Fixture::start(1, 128 << 20);
    let client = fixture.create_client();
    for (segment_id, interrupt) in (0..).zip(interruptions) {
        // The block is larger than the socket buffers, so the client is stopped in the middle of it.
        let blocks = Blocks::new(segment_id, 1, 60 << 20);
        let mut buffer = blocks.bytes.clone();
        let put_trap = Some(PutTrap { point: TrapPoint::MidPayload, process_id: None });
        fixture.proxy().set_faults(Faults { put_trap, ..Faults::default() });
        let outcome = fixture.wait_for_event(Event::TrappedPut, || {
            interrupt(&client, &blocks.prompt.keys, &mut buffer, &|| std::thread::sleep(TIMEOUT))
        });
        assert_eq!(outcome.blocks[0].status, Status::Aborted);
        buffer.fill(SENTINEL);
        fixture.proxy().clear_faults();
        Blocks::new(segment_id, 1, 4096).store(&client);
        blocks.assert_absent(&client);
    }
    // The proxy records every data frame that carries the sentinel.
    fixture.history.flush().unwrap();
    let mut reader = HistoryReader::open(&fixture.directory.path().join("test-00000000.history")).unwrap();
    while let Some(record) = reader.read_record().unwrap() {
        assert!(!matches!(record, Record::LateBufferAccess { .. }));
    }
}
