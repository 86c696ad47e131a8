//! Each test changes one thing in a correct history and expects exactly one check to fail.

use super::report::Check;
use super::*;
use crate::faults::history::{
    AttemptId, Call, Content, Expectation, HistoryWriter, Micros, Move, Operation, RingObservation, Run,
    Span, Status, Usage,
};

const SECOND: Micros = 1_000_000;
const ATTEMPT: AttemptId = AttemptId { process_id: 1, sequence: 1 };
const TEXTS: [&str; 7] = ["text", "node", "old-epoch", "new-epoch", "third-epoch", "", "not_found"];
const OLD_EPOCH: u32 = 2;
const NEW_EPOCH: u32 = 3;
const THIRD_EPOCH: u32 = 4;
const NO_EPOCH: u32 = 5;
const NOT_FOUND: u32 = 6;

/// A put at 1 s and a hit at 2 s. The ring replaces the epoch at 10 s.
struct History {
    store: Call,
    restore: Call,
    are_commits_recorded: bool,
    committed_positions: Vec<u8>,
    records: Vec<Record>,
    node_log: String,
    /// The only call of a second process, and so the first record of its file that has a time.
    other_call: Option<Call>,
}

fn create_span(start: Micros, length: Micros) -> Span {
    Span { start, end: start + length }
}

fn create_call(operation: Operation, start: Micros, status: Status) -> Call {
    let content = Content::Attempt(ATTEMPT);
    Call {
        operation,
        span: create_span(start, 1000),
        timeout: 20 * SECOND,
        run_queue_delay: 0,
        tenant: 0,
        model_version: 0,
        is_authorized: true,
        digest: 0,
        first_position: 3,
        runs: vec![Run {
            block_count: 2,
            status,
            reason: 0,
            node: 1,
            epoch: OLD_EPOCH,
            is_cached: false,
            content,
        }],
    }
}

fn create_ring(time: Micros, generation: &str, revision: u64, epoch: &str) -> Record {
    let members = vec![("node".to_owned(), epoch.to_owned())];
    Record::Ring(RingObservation { time, generation: generation.to_owned(), revision, members })
}

fn check_variant(change: impl FnOnce(&mut History)) -> Report {
    let mut history = History {
        store: create_call(Operation::Store, SECOND, Status::Committed),
        restore: create_call(Operation::Restore, 2 * SECOND, Status::Hit),
        are_commits_recorded: true,
        committed_positions: vec![3, 4],
        records: vec![create_ring(0, "a", 5, "old-epoch"), create_ring(10 * SECOND, "a", 6, "new-epoch")],
        node_log: String::new(),
        other_call: None,
    };
    change(&mut history);
    let directory = tempfile::tempdir().unwrap();
    let writer = HistoryWriter::create(directory.path(), "test", ATTEMPT.process_id).unwrap();
    TEXTS.iter().for_each(|text| _ = writer.intern_text(text));
    if history.are_commits_recorded {
        writer.append(&Record::CommitsAreRecorded);
    }
    for position in history.committed_positions {
        writer.append(&Record::CommitSent { time: SECOND, attempt: ATTEMPT, position, epoch: OLD_EPOCH });
    }
    let calls = [history.store, history.restore].map(Record::Call);
    calls.iter().chain(&history.records).for_each(|record| writer.append(record));
    writer.finish().unwrap();
    if let Some(call) = history.other_call {
        let writer = HistoryWriter::create(directory.path(), "writer", ATTEMPT.process_id + 1).unwrap();
        TEXTS.iter().for_each(|text| _ = writer.intern_text(text));
        writer.append(&Record::Call(call));
        writer.finish().unwrap();
    }
    let log_path = directory.path().join("node.log");
    fs::write(&log_path, history.node_log).unwrap();
    check_history(&[directory.path().to_owned()], &[log_path], Duration::ZERO).unwrap()
}

/// Checks the variant with a hit from the node, and with one from the host cache.
#[track_caller]
fn assert_violations(expected: &[Check], change: impl Fn(&mut History)) {
    for is_cached in [false, true] {
        let report = check_variant(|history| {
            history.restore.runs[0].is_cached = is_cached;
            change(history);
        });
        assert_eq!(report.violations.keys().copied().collect::<Vec<_>>(), expected, "{report}");
    }
}

#[test]
fn correct_history_passes() {
    assert_violations(&[], |_| ());
    assert_violations(&[], |history| history.store.runs[0].status = Status::Unknown);
    assert_eq!(check_variant(|_| ()).compared_hit_count, 2);
}

#[test]
fn process_that_starts_late_does_not_expire_earlier_attempts() {
    let add_late_call = |history: &mut History| {
        history.other_call = Some(create_call(Operation::Lookup, 1000 * SECOND, Status::Miss))
    };
    assert_violations(&[], add_late_call);
    assert_violations(&[Check::I2], |history| {
        add_late_call(history);
        history.committed_positions = vec![3];
    });
}

#[test]
fn unknown_put_without_an_epoch_has_the_epoch_of_its_recorded_commit() {
    for (hit_epoch, expected) in [(OLD_EPOCH, &[][..]), (NEW_EPOCH, &[Check::I3])] {
        assert_violations(expected, |history| {
            (history.store.runs[0].status, history.store.runs[0].epoch) = (Status::Unknown, NO_EPOCH);
            history.restore.runs[0].epoch = hit_epoch;
        });
    }
}

#[test]
fn confirmed_block_must_be_found_while_the_nodes_keep_their_blocks() {
    type Change = fn(&mut History, &mut Call);
    let changes: [(Change, &[Check]); 7] = [
        (|_, _| (), &[Check::FalseMiss]),
        (|history, _| history.store.runs[0].status = Status::Unknown, &[]),
        (|history, _| history.records.retain(|record| *record != Record::BlocksAreKept), &[]),
        (|history, miss| miss.span.start = history.store.span.end, &[]),
        (|_, miss| miss.runs[0].reason = 0, &[]),
        (|_, miss| miss.first_position = 5, &[]),
        (|_, miss| miss.digest = 1, &[]),
    ];
    for (change, expected) in changes {
        assert_violations(expected, |history| {
            let mut miss = create_call(Operation::Lookup, SECOND * 3 / 2, Status::Miss);
            miss.runs[0].reason = NOT_FOUND;
            history.records.push(Record::BlocksAreKept);
            change(history, &mut miss);
            history.other_call = Some(miss);
        });
    }
}

#[test]
fn wrong_bytes_violate_i1() {
    assert_violations(&[Check::I1], |history| history.restore.runs[0].content = Content::Wrong);
}

#[test]
fn hit_on_an_uncommitted_attempt_violates_i2() {
    for status in [Status::Aborted, Status::Refused, Status::Denied, Status::AlreadyPresent] {
        assert_violations(&[Check::I2], |history| history.store.runs[0].status = status);
    }
    assert_violations(&[Check::I2], |history| history.committed_positions = vec![3]);
    assert_violations(&[Check::I2], |history| history.store.runs[0].block_count = 1);
    assert_violations(&[Check::I2], |history| history.store.runs[0].content = Content::Unspecified);
}

#[test]
fn hit_across_epochs_violates_i3() {
    assert_violations(&[Check::I3], |history| history.restore.runs[0].epoch = NEW_EPOCH);
}

#[test]
fn hit_across_epochs_needs_a_logged_move_of_the_same_bytes_under_a_live_lease() {
    let event = serde_json::json!({
        "timestamp": "1970-01-01T00:00:01.500000Z",
        "checksum": u64::MAX,
        "source_epoch": "old-epoch",
        "target_epoch": "new-epoch",
        "elapsed_us": 100,
        "lease_us": 100,
    });
    let changes: [(_, serde_json::Value, _); 6] = [
        ("message", "unchanged".into(), &[][..]),
        ("checksum", 1.into(), &[Check::I3]),
        ("source_epoch", "third-epoch".into(), &[Check::I3]),
        ("target_epoch", "third-epoch".into(), &[Check::I3]),
        ("elapsed_us", 101.into(), &[Check::I3]),
        ("timestamp", "1970-01-01T00:00:03.000000Z".into(), &[Check::I3]),
    ];
    for (field, value, expected) in changes {
        assert_violations(expected, |history| {
            (history.are_commits_recorded, history.committed_positions) = (false, Vec::new());
            history.restore.runs[0].epoch = NEW_EPOCH;
            let checksums = vec![7, u64::MAX];
            history.records.push(Record::Checksums {
                time: SECOND,
                attempt: ATTEMPT,
                first_position: 3,
                checksums,
            });
            let (mut first, mut second) = (event.clone(), event.clone());
            (first["checksum"], second[field]) = (7.into(), value.clone());
            history.node_log = format!("another line\n{first}\n{second}\n");
        });
    }
}

#[test]
fn hit_across_epochs_needs_a_recorded_move_even_if_commits_are_not_recorded() {
    for (has_moves, expected) in [(true, &[][..]), (false, &[Check::I3])] {
        assert_violations(expected, |history| {
            (history.are_commits_recorded, history.committed_positions) = (false, Vec::new());
            history.restore.runs[0].epoch = NEW_EPOCH;
            if has_moves {
                add_moves(history, (OLD_EPOCH, NEW_EPOCH), SECOND * 3 / 2);
            }
        });
    }
}

/// Records the moves of both blocks at `time`, under a lease that lasts another 100 ms.
fn add_moves(history: &mut History, (source_epoch, target_epoch): (u32, u32), time: Micros) {
    let read =
        Move { attempt: ATTEMPT, position: 0, source_epoch, target_epoch, lease_end: time + 100_000, time };
    history.records.extend([3, 4].map(|position| Record::Move(Move { position, ..read })));
}

#[test]
fn hit_across_epochs_needs_a_chain_of_moves_under_live_leases() {
    let (direct, time) = ((OLD_EPOCH, NEW_EPOCH), SECOND * 3 / 2);
    let (first, second) = ((OLD_EPOCH, THIRD_EPOCH), (THIRD_EPOCH, NEW_EPOCH));
    let assert_moves = |expected: &[Check], moves: &[((u32, u32), Micros)], change: &dyn Fn(&mut History)| {
        assert_violations(expected, |history| {
            history.restore.runs[0].epoch = NEW_EPOCH;
            moves.iter().for_each(|&(epochs, time)| add_moves(history, epochs, time));
            change(history);
        });
    };
    assert_moves(&[], &[(direct, time)], &|history| history.records.push(Record::MinMovedCount(2)));
    assert_moves(&[Check::Expectation], &[(direct, time)], &|history| {
        history.records.push(Record::MinMovedCount(3))
    });
    assert_moves(&[], &[(first, time), (second, time + 1)], &|_| ());
    for moves in [
        &[(first, time)][..],
        &[(second, time)],
        &[(second, time), (first, time + 1)],
        &[(direct, 3 * SECOND)],
    ] {
        assert_moves(&[Check::I3], moves, &|_| ());
    }
    // One block has no move, or was read after the lease.
    assert_moves(&[Check::I3], &[(direct, time)], &|history| _ = history.records.pop());
    assert_moves(&[Check::I3], &[(direct, time)], &|history| {
        let Some(Record::Move(read)) = history.records.last_mut() else { unreachable!() };
        read.lease_end = time - 1;
    });
    // The source's epoch was removed, or the target was paused until after the lease.
    for (time, expected) in [(10 * SECOND, &[][..]), (10 * SECOND + 1, &[Check::I3])] {
        assert_moves(expected, &[(direct, time)], &|history| {
            history.restore.span = create_span(11 * SECOND, 1000)
        });
    }
    for (length, expected) in [(100_001, &[][..]), (100_002, &[Check::I3])] {
        let pause = Record::Pause { node: "node".into(), span: create_span(time - 1, length) };
        assert_moves(expected, &[(direct, time)], &|history| history.records.push(pause.clone()));
    }
    // A move neither renews the age nor escapes a purge.
    let max_age = Record::MaxAge { tenant: "text".into(), max_age: SECOND * 3 / 4 };
    let purge =
        Record::Purge { span: create_span(SECOND + 1, 5000), tenant: "text".into(), model_version: None };
    for (check, record) in [(Check::MaxAge, max_age), (Check::Purge, purge)] {
        assert_moves(&[check], &[(direct, time)], &|history| history.records.push(record.clone()));
    }
}

#[test]
fn hit_on_a_duplicate_put_after_the_age_of_a_readable_copy_is_a_violation() {
    let second_attempt = AttemptId { sequence: 2, ..ATTEMPT };
    let add_duplicate = |history: &mut History, put_start, hit_start| {
        history.records.push(Record::MaxAge { tenant: "text".into(), max_age: 2 * SECOND });
        history.records.extend([3, 4].map(|position| Record::CommitSent {
            time: put_start,
            attempt: second_attempt,
            position,
            epoch: NEW_EPOCH,
        }));
        for mut call in [
            create_call(Operation::Store, put_start, Status::Committed),
            create_call(Operation::Restore, hit_start, Status::Hit),
        ] {
            (call.runs[0].epoch, call.runs[0].content) = (NEW_EPOCH, Content::Attempt(second_attempt));
            history.records.push(Record::Call(call));
        }
    };
    let (put_start, expiry_time) = (SECOND * 5 / 4, 3 * SECOND + 1000);
    for (put_start, hit_start, min_count, expected) in [
        (put_start, expiry_time, 2, &[][..]),
        (put_start, expiry_time + 1, 2, &[Check::DuplicatePut]),
        // No hit shows that the first copy outlasted this put.
        (2 * SECOND, expiry_time + 1, 0, &[]),
        (2 * SECOND, expiry_time + 1, 1, &[Check::Expectation]),
    ] {
        assert_violations(expected, |history| {
            add_duplicate(history, put_start, hit_start);
            history.records.push(Record::MinDuplicateCount(min_count));
        });
    }
    // Only the silence of the first copy's node starts a new age.
    for (node, expected) in [("node", &[][..]), ("other", &[Check::DuplicatePut])] {
        assert_violations(expected, |history| {
            add_duplicate(history, put_start, expiry_time + 1);
            let silence = Record::Silence { node: node.into(), span: create_span(put_start, 1000) };
            history.records.extend([Record::MinDuplicateCount(0), silence]);
        });
    }
    // So does a cutoff, but only for the writer that is cut off from that node.
    for (process_id, node, expected) in
        [(1, "node", &[][..]), (2, "node", &[Check::DuplicatePut]), (1, "other", &[Check::DuplicatePut])]
    {
        assert_violations(expected, |history| {
            add_duplicate(history, put_start, expiry_time + 1);
            let cutoff = Record::Cutoff { process_id, node: node.into(), span: create_span(put_start, 1000) };
            history.records.extend([Record::MinDuplicateCount(0), cutoff]);
        });
    }
    // It does not if the first copy is on the node of its run's first block, because an offer links the two.
    for (first_node, expected) in [(1, &[Check::DuplicatePut][..]), (0, &[])] {
        assert_violations(expected, |history| {
            add_duplicate(history, put_start, expiry_time + 1);
            let present = Run {
                block_count: 3,
                status: Status::AlreadyPresent,
                node: first_node,
                ..history.store.runs[0]
            };
            history.store.runs.insert(0, present);
            history.store.first_position = 0;
            let cutoff =
                Record::Cutoff { process_id: 1, node: "node".into(), span: create_span(put_start, 1000) };
            history.records.extend([Record::MinDuplicateCount(0), cutoff]);
        });
    }
    // The silence of its former node does not, if another node had the first copy before and after the put.
    for (first_hit_start, is_violation) in [(SECOND + 2000, true), (put_start, false)] {
        let report = check_variant(|history| {
            let members = vec![("other".to_owned(), "third-epoch".to_owned())];
            let ring = RingObservation { time: 20 * SECOND, generation: "a".into(), revision: 20, members };
            for start in [first_hit_start, 2 * SECOND] {
                let mut restore = create_call(Operation::Restore, start, Status::Hit);
                restore.runs[0].epoch = THIRD_EPOCH;
                history.records.push(Record::Call(restore));
            }
            add_duplicate(history, put_start, expiry_time + 1);
            let silence = Record::Silence { node: "node".into(), span: create_span(put_start, 1000) };
            history.records.extend([Record::MinDuplicateCount(0), silence, Record::Ring(ring)]);
        });
        assert_eq!(report.violations.contains_key(&Check::DuplicatePut), is_violation);
    }
}

#[test]
fn acceptance_after_the_removal_violates_i3() {
    assert_violations(&[Check::I3], |history| history.restore.span = create_span(11 * SECOND, 1000));
    assert_violations(&[Check::I3], |history| history.store.span = create_span(11 * SECOND, 1000));
    assert_violations(&[Check::I3], |history| history.restore.span.end = 11 * SECOND);
    assert_violations(&[Check::I3], |history| {
        history.records.push(create_ring(SECOND * 3 / 2, "b", 1, "other"))
    });
}

#[test]
fn acceptance_after_the_end_of_a_lease_violates_i3_without_a_removal() {
    for (time, expected) in [(SECOND * 3 / 2, &[Check::I3][..]), (3 * SECOND, &[])] {
        assert_violations(expected, |history| {
            history.records.push(Record::LeaseEnd { epoch: "old-epoch".into(), time })
        });
    }
}

#[test]
fn outage_limit_delays_only_the_removals_by_a_new_generation() {
    for (generation, limit, expected) in
        [("b", SECOND, &[][..]), ("b", SECOND / 4, &[Check::I3]), ("a", SECOND, &[Check::I3])]
    {
        assert_violations(expected, |history| {
            history.records[1] = create_ring(SECOND * 3 / 2, generation, 6, "other");
            history.records.push(Record::OutageLimit(limit));
        });
    }
}

#[test]
fn call_that_spans_the_removal_violates_i3_only_if_its_node_was_silent() {
    let wait_for_another_node = |history: &mut History| {
        history.restore.span.end = 12 * SECOND;
        let run = Run { status: Status::Timeout, content: Content::Unspecified, ..history.restore.runs[0] };
        history.restore.runs.push(run);
    };
    assert_violations(&[], wait_for_another_node);
    assert_violations(&[Check::I3], |history| {
        wait_for_another_node(history);
        history.records.push(Record::Silence { node: "node".into(), span: create_span(SECOND, 10 * SECOND) });
    });
}

#[test]
fn reissued_epoch_violates_i3() {
    assert_violations(&[Check::I3], |history| {
        history.records.push(create_ring(20 * SECOND, "a", 7, "old-epoch"))
    });
}

#[test]
fn late_call_violates_i4_unless_its_process_had_no_core() {
    let delay_return = |history: &mut History, overrun| {
        history.restore.timeout = SECOND;
        history.restore.span.end = 3 * SECOND + overrun;
    };
    let create_stall = |start, delay| Record::Stall { span: create_span(start, delay), delay };
    assert_violations(&[], |history| delay_return(history, 50_000));
    assert_violations(&[Check::I4], |history| delay_return(history, 50_001));
    // A stall before the deadline explains nothing, and a short one only its own length.
    for stall in [create_stall(2 * SECOND, 900_000), create_stall(3 * SECOND, 49_000)] {
        assert_violations(&[Check::I4], |history| {
            delay_return(history, 100_000);
            history.records.push(stall.clone());
        });
    }
    let report = check_variant(|history| {
        delay_return(history, 100_000);
        history.records.push(create_stall(3 * SECOND, 60_000));
    });
    assert_eq!((report.is_success(), report.late_while_descheduled_count), (true, 1));
}

#[test]
fn waits_of_io_threads_and_waits_before_the_deadline_excuse_no_late_call() {
    for (delay, stop, expected) in [
        (0, create_span(2 * SECOND, SECOND), &[Check::I4][..]),
        (20_000, create_span(3 * SECOND, 49_999), &[Check::I4]),
        (20_000, create_span(3 * SECOND, 50_000), &[]),
    ] {
        assert_violations(expected, |history| {
            let call = &mut history.restore;
            (call.timeout, call.span.end, call.run_queue_delay) = (SECOND, 3 * SECOND + 100_000, SECOND);
            history.records.extend([
                Record::Stall { span: create_span(3 * SECOND, 100_000), delay: 100_000 },
                Record::Stop(stop),
                Record::Overrun { span: call.span, delay },
            ]);
        });
    }
}

#[test]
fn overlapping_waits_count_once_and_completion_threads_alone_excuse_nothing() {
    for (caller_delay, delay, expected) in
        [(SECOND, 40_000, &[Check::I4][..]), (0, 100_000, &[Check::I4]), (50_000, 50_000, &[])]
    {
        assert_violations(expected, |history| {
            let call = &mut history.restore;
            (call.timeout, call.span.end, call.run_queue_delay) =
                (SECOND, 3 * SECOND + 100_000, caller_delay);
            history.records.extend([
                Record::Stop(create_span(3 * SECOND, 40_000)),
                Record::Overrun { span: call.span, delay },
            ]);
        });
    }
}

#[test]
fn late_buffer_access_violates_i5() {
    assert_violations(&[Check::I5], |history| {
        history.records.push(Record::LateBufferAccess { time: 0, is_write: true });
    });
}

fn create_usage(time: Micros, resident_bytes: u64, descriptor_count: u64) -> Record {
    let limit = Usage { resident_bytes: 1 << 30, descriptor_count: 1000 };
    Record::Usage { time, process: "node".into(), usage: Usage { resident_bytes, descriptor_count }, limit }
}

#[test]
fn usage_above_the_limit_violates_i6() {
    assert_violations(&[Check::I6], |history| history.records.push(create_usage(0, 2 << 30, 1)));
    assert_violations(&[Check::I6], |history| history.records.push(create_usage(0, 1, 1001)));
}

#[test]
fn access_to_another_tenant_violates_i7() {
    assert_violations(&[Check::I7], |history| history.restore.is_authorized = false);
    assert_violations(&[Check::I7], |history| history.store.is_authorized = false);
    assert_violations(&[Check::I7], |history| {
        let run = Run { status: Status::Corrupt, content: Content::OtherTenant, ..history.restore.runs[0] };
        history.restore.runs.push(run);
    });
}

#[test]
fn hit_after_a_matching_purge_is_a_violation() {
    for (model_version, expected) in
        [(None, &[Check::Purge][..]), (Some("text"), &[Check::Purge]), (Some("v2"), &[])]
    {
        assert_violations(expected, |history| {
            let (span, model_version) = (create_span(SECOND + 1, 5000), model_version.map(Into::into));
            history.records.push(Record::Purge { span, tenant: "text".into(), model_version });
        });
    }
}

#[test]
fn call_after_the_revocation_of_its_token_violates_i7() {
    for (time, expected) in [(2 * SECOND - 1, &[Check::I7][..]), (2 * SECOND, &[])] {
        let revocation = Record::Revocation { process_id: ATTEMPT.process_id, time };
        assert_violations(expected, |history| history.records.push(revocation.clone()));
    }
}

#[test]
fn hit_after_the_maximum_age_is_a_violation() {
    let set_max_age = |history: &mut History, tenant: &str, max_age| {
        history.records.push(Record::MaxAge { tenant: tenant.into(), max_age })
    };
    assert_violations(&[], |history| set_max_age(history, "text", SECOND - 1000));
    assert_violations(&[Check::MaxAge], |history| set_max_age(history, "text", SECOND - 1001));
    assert_violations(&[], |history| set_max_age(history, "other", 1));
    // The age counts at the final check, not at the call's start.
    assert_violations(&[Check::MaxAge], |history| {
        set_max_age(history, "text", 2 * SECOND);
        history.restore.span.end = 4 * SECOND;
    });
    // The first hit bounds the time of a commit that was not acknowledged.
    for (second_start, expected) in [(2 * SECOND + 2000, &[][..]), (2 * SECOND + 2001, &[Check::MaxAge])] {
        assert_violations(expected, |history| {
            set_max_age(history, "text", 1000);
            history.store.runs[0].status = Status::Unknown;
            history.other_call = Some(create_call(Operation::Restore, second_start, Status::Hit));
        });
    }
}

#[test]
fn hit_from_a_silent_node_violates_revalidation() {
    for (start, expected) in [(2 * SECOND - 1, &[Check::Revalidation][..]), (2 * SECOND + 1, &[])] {
        let silence = Record::Silence { node: "node".into(), span: create_span(start, SECOND) };
        assert_violations(expected, |history| history.records.push(silence.clone()));
    }
}

#[test]
fn hit_on_a_replaced_commit_violates_revalidation() {
    let add_rewrite = |history: &mut History, start, first_position| {
        let mut store = Call { first_position, ..create_call(Operation::Store, start, Status::Committed) };
        store.runs[0].content = Content::Attempt(AttemptId { process_id: 2, sequence: 1 });
        history.other_call = Some(store);
    };
    assert_violations(&[Check::Revalidation], |history| add_rewrite(history, SECOND * 3 / 2, 4));
    assert_violations(&[], |history| add_rewrite(history, SECOND * 3 / 2, 5));
    // The first commit has moved away and back, before or after the rewrite.
    for (time, expected) in [(SECOND * 5 / 4, &[Check::Revalidation][..]), (SECOND * 7 / 4, &[])] {
        assert_violations(expected, |history| {
            add_rewrite(history, SECOND * 3 / 2, 4);
            add_moves(history, (OLD_EPOCH, NEW_EPOCH), SECOND + 2000);
            add_moves(history, (NEW_EPOCH, OLD_EPOCH), time);
        });
    }
    // The move back follows the hit, or its source never had the block.
    for (source_epoch, time) in [(NEW_EPOCH, 3 * SECOND), (THIRD_EPOCH, SECOND * 7 / 4)] {
        assert_violations(&[Check::Revalidation], |history| {
            add_rewrite(history, SECOND * 3 / 2, 4);
            add_moves(history, (OLD_EPOCH, NEW_EPOCH), SECOND + 2000);
            add_moves(history, (source_epoch, OLD_EPOCH), time);
        });
    }
    for start in [SECOND / 2, SECOND, 2 * SECOND - 1000] {
        assert_violations(&[], |history| add_rewrite(history, start, 4));
    }
    for (is_cached, expected) in [(true, &[][..]), (false, &[Check::Expectation])] {
        assert_violations(expected, |history| {
            add_rewrite(history, 3 * SECOND, 4);
            history.restore.runs[0].is_cached = is_cached;
            history.records.push(Record::MinRewriteCount(1));
        });
    }
}

#[test]
fn only_a_first_hit_from_a_host_cache_counts_as_a_kept_store() {
    for (is_first_cached, expected_count) in [(true, 2), (false, 0)] {
        let report = check_variant(|history| {
            let mut later_restore = create_call(Operation::Restore, 3 * SECOND, Status::Hit);
            (history.restore.runs[0].is_cached, later_restore.runs[0].is_cached) = (is_first_cached, true);
            history.records.push(Record::Call(later_restore));
        });
        assert_eq!(report.kept_store_counts[TEXTS[0]], expected_count);
    }
}

#[test]
fn expectation_of_cached_hits_ignores_hits_from_nodes() {
    for (is_cached, expected) in [(true, &[][..]), (false, &[Check::Expectation])] {
        assert_violations(expected, |history| {
            history.restore.runs[0].is_cached = is_cached;
            let expectation = Expectation::new(
                String::new(),
                create_span(0, 5 * SECOND),
                Operation::Restore,
                &[Status::Hit],
            );
            history.records.push(Record::Expectation(Expectation { is_cached: Some(true), ..expectation }));
        });
    }
}

#[test]
fn cache_that_always_misses_fails() {
    assert_violations(&[Check::Expectation], |history| history.restore.runs[0].status = Status::Miss);
    assert_violations(&[Check::Expectation], |history| {
        history.restore.runs.push(Run { status: Status::Miss, ..history.restore.runs[0] });
        let expectation =
            Expectation::new(String::new(), create_span(0, 5 * SECOND), Operation::Restore, &[Status::Hit]);
        history.records.push(Record::Expectation(Expectation { min_share: 0.6, ..expectation }));
    });
}

#[test]
fn growth_of_memory_descriptors_or_latency_is_a_violation() {
    for (steps, expected) in [
        ([0, 0, 0], &[][..]),
        ([8 << 20, 0, 0], &[Check::Trend]),
        ([0, 8, 0], &[Check::Trend]),
        ([0, 0, 3000], &[Check::Trend]),
    ] {
        assert_violations(expected, |history| {
            for index in 0..12 {
                let span = create_span((20 + index) * SECOND, SECOND / 2);
                let mut call = create_call(Operation::Restore, span.start, Status::Miss);
                call.span.end += index * steps[2];
                let usage = create_usage(span.start, (64 << 20) + index * steps[0], 50 + index * steps[1]);
                history.records.extend([Record::Interval(span), Record::Call(call), usage]);
            }
        });
    }
}

#[test]
fn truncated_file_of_a_killed_process_is_read_up_to_its_last_record() {
    let directory = tempfile::tempdir().unwrap();
    let writer = HistoryWriter::create(directory.path(), "test", 1).unwrap();
    TEXTS.iter().for_each(|text| _ = writer.intern_text(text));
    (0..2).for_each(|_| writer.append(&Record::Call(create_call(Operation::Restore, 0, Status::Hit))));
    writer.flush().unwrap();
    let paths = find_history_files(&[directory.path().to_owned()]).unwrap();
    let bytes = fs::read(&paths[0]).unwrap();
    fs::write(&paths[0], &bytes[..bytes.len() - 3]).unwrap();
    let report = check_history(&paths, &[], Duration::ZERO).unwrap();
    assert_eq!((report.is_success(), report.call_count, report.unattributed_hit_count), (true, 1, 2));
}
