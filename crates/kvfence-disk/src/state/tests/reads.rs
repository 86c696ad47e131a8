//! The order of reads, their end, and the drives' health.

use super::*;

fn create_fixture(tenants: &[&str]) -> Fixture {
    let mut fixture = Fixture::new(create_config(16, 100));
    tenants.iter().for_each(|tenant| fixture.store_blocks(tenant, 0..100));
    fixture
}

/// Runs `count` reads, and returns each one's tenant and number.
fn run_reads(fixture: &mut Fixture, count: usize) -> Vec<String> {
    let run_read = || {
        let job = fixture.start_read()?;
        let tenant = job.name().namespace.tenant.clone();
        Some(format!("{tenant}{}", fixture.finish_read(job).result.unwrap().commit_id.0))
    };
    std::iter::from_fn(run_read).take(count).collect()
}

#[test]
fn t3_no_hit_follows_a_purge_an_expiry_a_close_or_a_new_commit() {
    let block = Block::new("a", 50);
    let expire_through = |origin| TenantLimits { expired_through: Some(AgeOrigin(origin)), ..NO_LIMITS };
    for event in ["nothing", "purge", "expiry", "inherited age", "close", "removal", "new commit"] {
        let mut fixture = create_fixture(&["a"]);
        let read = fixture.hold_read(&block);
        match event {
            "purge" => _ = fixture.state.purge("a", None),
            "inherited age" => fixture.state.raise_age(block.name(), AgeOrigin(49)),
            "close" => fixture.state.close(),
            "removal" => assert!(fixture.state.remove(block.name())),
            "new commit" => _ = fixture.offer(&Block { info: Block::new("a", 51).info, ..block.clone() }),
            _ => {}
        }
        // The entry that takes over the slot has the same name, and in some cases the same commit id.
        if ["purge", "removal"].contains(&event) {
            fixture.run_maintenance(NO_LIMITS);
            fixture.offer(&block);
        }
        fixture.run_writes();
        let limits = expire_through(if event == "expiry" { 50 } else { 49 });
        let expected = if event == "nothing" { Ok(block.info) } else { Err(ReadFailure::NotFound) };
        assert_eq!(fixture.state.finish_read(read, Ok(()), limits, fixture.now).result, expected, "{event}");
    }
}

#[test]
fn requests_share_one_read_and_can_be_cancelled() {
    let mut fixture = create_fixture(&["a"]);
    let [first, second, cancelled] =
        [0, 0, 1].map(|number| fixture.request_read(&Block::new("a", number), 0).unwrap());
    assert!(fixture.state.cancel_read(first) && fixture.state.cancel_read(cancelled));
    let job = fixture.start_read().unwrap();
    let late = fixture.request_read(&Block::new("a", 0), 0).unwrap();
    assert!(fixture.start_read().is_none());
    assert_eq!(fixture.finish_read(job).waiters, [second, late]);
    assert!(!fixture.state.cancel_read(late));
}

#[test]
fn first_blocks_go_first_and_tenants_alternate() {
    let mut fixture = create_fixture(&["a", "b"]);
    (0..50).for_each(|number| _ = fixture.request_read(&Block::new("a", number), number as u32));
    assert_eq!(run_reads(&mut fixture, 3), ["a0", "a1", "a2"]);
    // A short request, and one that shares the long request's last block.
    [90, 49].into_iter().for_each(|number| _ = fixture.request_read(&Block::new("a", number), 0));
    (0..3).for_each(|number| _ = fixture.request_read(&Block::new("b", number), 1000));
    assert_eq!(run_reads(&mut fixture, 7), ["b0", "a90", "b1", "a49", "b2", "a3", "a4"]);
}

#[test]
fn a_batch_has_the_adjacent_queued_records_of_one_namespace_and_is_charged_in_full() {
    let mut fixture = Fixture::new(create_config(4, 1000));
    fixture.store_blocks("a", 0..200);
    fixture.store_blocks("b", 0..200);
    let start_batch = |fixture: &mut Fixture| {
        let job = fixture.start_read().unwrap();
        let jobs = fixture.state.extend_read(job, fixture.now);
        Vec::from_iter(jobs.iter().map(|job| job.offset() / BLOCK_BYTES))
    };
    for number in [197, 199, 198, 196, 194, 10] {
        fixture.request_read(&Block::new("a", number), 0).unwrap();
    }
    for number in [0, 2, 4, 6, 8] {
        fixture.request_read(&Block::new("b", number), 0).unwrap();
    }
    assert_eq!(start_batch(&mut fixture), [196, 197, 198, 199]);
    assert_eq!([(); 7].map(|()| start_batch(&mut fixture)), [[200], [202], [204], [206], [194], [208], [10]]);
    (20..190).for_each(|number| _ = fixture.request_read(&Block::new("a", number), 0));
    assert_eq!(start_batch(&mut fixture), Vec::from_iter(20..148), "a batch ends at 512 KiB");
}

#[test]
fn a_tenant_that_sends_one_read_at_a_time_gets_no_more_than_its_share() {
    let mut fixture = create_fixture(&["a", "b"]);
    (0..50).for_each(|number| _ = fixture.request_read(&Block::new("b", number), 0));
    let mut order = Vec::new();
    for _ in 0..40 {
        fixture.request_read(&Block::new("a", 0), 0).unwrap();
        order.extend(run_reads(&mut fixture, 1));
    }
    assert_eq!(order.iter().filter(|name| *name == "a0").count(), 20);
}

#[test]
fn reads_stay_within_their_memory_and_their_queue() {
    let mut fixture = Fixture::new(Config { read_buffer_bytes: 3 * BLOCK_BYTES, ..create_config(4, 100) });
    fixture.store_blocks("a", 0..10);
    let results =
        (0..=MAX_WAITER_COUNT as u64).map(|number| fixture.request_read(&Block::new("a", number % 10), 0));
    assert_eq!(results.filter_map(Result::err).collect::<Vec<_>>(), [ReadFailure::Overloaded]);
    assert_eq!(std::iter::from_fn(|| fixture.start_read()).count(), 3);
}

#[test]
fn the_wait_follows_the_drives_rate_and_the_tenants_share() {
    let mut fixture = create_fixture(&["a", "b"]);
    (0..60).for_each(|number| _ = fixture.request_read(&Block::new("a", number), 0));
    (0..15).for_each(|number| _ = fixture.request_read(&Block::new("b", number), 0));
    for _ in 0..20 {
        let job = fixture.start_read().unwrap();
        fixture.advance_time(Duration::from_millis(2));
        assert!(fixture.finish_read(job).result.is_ok());
    }
    let estimate_milliseconds = |tenant| {
        (fixture.state.estimate_read_wait(0, tenant, u32::MAX, fixture.now).as_secs_f64() * 1e3).round()
    };
    assert_eq!(["a", "b", "c"].map(estimate_milliseconds), [110.0, 20.0, 0.0]);
    let _held_job = fixture.start_read().unwrap();
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.state.estimate_read_wait(0, "c", 0, fixture.now), Duration::from_secs(1));
}

#[test]
fn t8_a_stalled_drive_fails_its_requests_and_keeps_its_records() {
    let mut fixture =
        Fixture::new(Config { drives: create_config(16, 100).drives.repeat(2), ..create_config(16, 100) });
    fixture.store_blocks("a", 0..100);
    let is_on_first_drive =
        |block: &Block| fixture.state.probe(block.name(), NO_LIMITS).unwrap().drive_index == 0;
    let (stalled, others): (Vec<_>, Vec<_>) =
        (0..100).map(|number| Block::new("a", number)).partition(is_on_first_drive);
    let job = fixture.hold_read(&stalled[0]);
    fixture.request_read(&stalled[1], 0).unwrap();
    fixture.request_read(&others[0], 0).unwrap();
    fixture.advance_time(STALL_TIMEOUT - Duration::from_millis(1));
    assert_eq!(fixture.state.check_health(fixture.now), []);
    fixture.advance_time(Duration::from_secs(30));
    assert_eq!(fixture.state.check_health(fixture.now), [WaiterId(1), WaiterId(2)]);
    assert_eq!(
        [0, 1].map(|index| fixture.state.get_drive_health(index)),
        [DriveHealth::Stalled, DriveHealth::Healthy]
    );
    assert_eq!(fixture.request_read(&stalled[2], 0), Err(ReadFailure::DriveFailed));
    assert!(!fixture.state.probe(stalled[2].name(), NO_LIMITS).unwrap().is_readable);
    fixture.store_blocks("a", 100..150);
    assert_eq!(fixture.list_records("a", 100..150).len(), 50, "the other drive takes the writes");
    assert_eq!(fixture.finish_read(job).waiters, []);
    let job = fixture.hold_read(&stalled[2]);
    assert_eq!(fixture.finish_read(job).result, Ok(stalled[2].info));
}

#[test]
fn consecutive_errors_disable_a_drive_until_a_retry_succeeds() {
    let mut fixture = create_fixture(&["a"]);
    let mut numbers = 0..;
    let mut run_read = |fixture: &mut Fixture, outcome| {
        let job = fixture.hold_read(&Block::new("a", numbers.next().unwrap()));
        assert_eq!(fixture.state.finish_read(job, outcome, NO_LIMITS, fixture.now).result.map(drop), outcome);
        fixture.state.get_drive_health(0)
    };
    let error = Err(ReadFailure::DriveFailed);
    for outcome in [[error; 7].as_slice(), &[Ok(())], &[error; 7], &[Err(ReadFailure::Overloaded)]].concat() {
        assert_eq!(run_read(&mut fixture, outcome), DriveHealth::Healthy);
    }
    for _ in 0..2 {
        assert_eq!(run_read(&mut fixture, error), DriveHealth::Failed);
        fixture.offer(&Block::new("a", 100));
        assert!(fixture.start_write(0).is_none());
        fixture.advance_time(RETRY_DELAY);
        assert_eq!(fixture.state.check_health(fixture.now), []);
    }
    assert_eq!([Ok(()), error].map(|outcome| run_read(&mut fixture, outcome)), [DriveHealth::Healthy; 2]);
}

#[test]
fn a_block_that_leaves_memory_during_its_write_is_overloaded_until_that_ends() {
    for (outcome, expected) in
        [(WriteOutcome::Written, Ok(())), (WriteOutcome::Failed, Err(ReadFailure::NotFound))]
    {
        let (mut fixture, block) = (Fixture::new(create_config(8, 8)), Block::new("a", 0));
        fixture.offer(&block);
        let job = fixture.start_write(0).unwrap();
        fixture.state.cancel_write(block.name());
        assert!(fixture.state.probe(block.name(), NO_LIMITS).is_some_and(|probe| !probe.is_written));
        assert_eq!(fixture.request_read(&block, 0), Err(ReadFailure::Overloaded));
        fixture.finish_write(job, outcome);
        assert_eq!(fixture.request_read(&block, 0).map(drop), expected);
    }
}

#[test]
fn one_slow_read_does_not_outlast_an_idle_time_or_a_light_load() {
    for (interval_milliseconds, read_count) in [(5000, 0), (100, 80), (1, 0), (1, 3)] {
        let mut fixture = Fixture::new(create_config(16, 100));
        fixture.store_blocks("a", 0..200);
        for number in 0..=read_count {
            let job = fixture.hold_read(&Block::new("a", number));
            fixture.advance_time(Duration::from_millis(if number == 0 { 4000 } else { 1 }));
            assert!(fixture.finish_read(job).result.is_ok());
            fixture.advance_time(Duration::from_millis(interval_milliseconds));
        }
        (100..200).for_each(|number| _ = fixture.request_read(&Block::new("a", number), 0).unwrap());
        let wait = fixture.state.estimate_read_wait(0, "a", u32::MAX, fixture.now);
        assert!(wait < Duration::from_millis(500), "{wait:?} after {read_count} further reads");
    }
}
