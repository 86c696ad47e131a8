//! The life of a record: writing, reclamation, limits and erasure.

use super::*;

#[test]
fn t1_no_write_reaches_a_segment_with_a_read_in_flight() {
    let mut fixture = Fixture::new(create_config(4, 1));
    fixture.store_blocks("a", 0..1);
    let read = fixture.hold_read(&Block::new("a", 0));
    for number in 1..9 {
        fixture.offer(&Block::new("a", number));
        while let Some(mut job) = fixture.start_write(0) {
            assert_ne!(job.records_mut()[0].offset(), read.offset());
            fixture.finish_write(job, WriteOutcome::Written);
        }
    }
    assert_eq!(fixture.list_records("a", 0..9), [1, 2, 3], "the wait evicts no further segment");
    assert_eq!(fixture.finish_read(read).result, Err(ReadFailure::NotFound));
    fixture.run_writes();
    assert_eq!(fixture.list_records("a", 0..9), [6, 7, 8]);
}

#[test]
fn t1_no_write_reaches_a_segment_with_a_write_in_flight() {
    let mut fixture = Fixture::new(create_config(4, 1));
    fixture.offer(&Block::new("a", 0));
    let mut held_job = fixture.start_write(0).unwrap();
    for number in 1..9 {
        fixture.offer(&Block::new("a", number));
        while let Some(mut job) = fixture.start_write(0) {
            assert_ne!(job.records_mut()[0].offset(), held_job.records_mut()[0].offset());
            fixture.finish_write(job, WriteOutcome::Written);
        }
    }
    fixture.finish_write(held_job, WriteOutcome::Written);
    fixture.run_writes();
    assert_eq!(fixture.list_records("a", 0..9), [6, 7, 8]);
}

#[test]
fn a_write_that_outlasts_a_purge_and_a_new_commit_lists_nothing() {
    let mut fixture = Fixture::new(create_config(4, 4));
    let mut block = Block::new("a", 1);
    fixture.offer(&block);
    let old_job = fixture.start_write(0).unwrap();
    assert_eq!(fixture.state.purge("a", None), 1);
    fixture.run_maintenance(NO_LIMITS);
    block.info.commit_id = CommitId(2);
    assert_eq!(fixture.offer(&block), Offer::Queued);
    fixture.finish_write(old_job, WriteOutcome::Written);
    assert!(!fixture.has_record(&block) && fixture.list_secrets().is_empty());
    fixture.run_writes();
    assert_eq!(fixture.state.probe(block.name(), NO_LIMITS).unwrap().info, block.info);
}

#[test]
fn t9_a_block_that_moves_between_tiers_is_written_once() {
    let mut fixture = Fixture::new(create_config(4, 4));
    let block = Block::new("a", 0);
    fixture.store_blocks("a", 0..1);
    for _ in 0..10 {
        fixture.state.cancel_write(block.name());
        let read = fixture.hold_read(&block);
        let info = fixture.finish_read(read).result.unwrap();
        assert_eq!(
            fixture.state.offer(block.name(), info, WriteCause::Reuse, NO_LIMITS, fixture.now),
            Offer::Present
        );
        fixture.run_writes();
    }
    assert_eq!(fixture.state.get_counters().written_bytes, BLOCK_BYTES);
}

#[test]
fn t11_a_used_record_stays_a_hit_while_its_segment_is_reclaimed() {
    let mut fixture = Fixture::new(create_config(4, 4));
    let block = Block::new("a", 0);
    fixture.store_blocks("a", 0..1);
    for number in 1..200 {
        fixture.state.record_use(block.name(), false);
        let read = fixture.hold_read(&block);
        fixture.store_blocks("a", number..number + 1);
        assert_eq!(fixture.finish_read(read).result, Ok(block.info));
    }
    assert!(fixture.state.get_counters().copied_bytes >= 10 * BLOCK_BYTES);
}

#[test]
fn t11_a_failed_read_keeps_a_record_that_has_moved() {
    let mut fixture = Fixture::new(create_config(4, 2));
    let block = Block::new("a", 0);
    fixture.store_blocks("a", 0..6);
    fixture.state.record_use(block.name(), false);
    for is_moved in [true, false] {
        let read = fixture.hold_read(&block);
        if is_moved {
            fixture.store_blocks("a", 6..7);
        }
        let finished = fixture.state.finish_read(read, Err(ReadFailure::DriveFailed), NO_LIMITS, fixture.now);
        assert_eq!(finished.result, Err(ReadFailure::DriveFailed));
        assert_eq!(fixture.has_record(&block), is_moved);
    }
}

#[test]
fn reclamation_keeps_the_most_recent_and_then_the_shallowest_half() {
    let mut fixture = Fixture::new(create_config(5, 8));
    fixture.state.drives[0].reclamation.credit_bytes = 0;
    for number in 0..8 {
        let mut block = Block::new("a", number);
        block.info.position = 100 - number as u32;
        fixture.offer(&block);
    }
    // The use of block 7 is in the first half of the log's lifetime, and block 6 has none.
    for (used_numbers, stored_numbers) in [(7..8, 8..24), (1..6, 24..32), (0..1, 32..33)] {
        fixture.run_writes();
        used_numbers.for_each(|number| fixture.state.record_use(Block::new("a", number).name(), false));
        fixture.store_blocks("a", stored_numbers);
    }
    assert_eq!(fixture.list_records("a", 0..8), [0, 3, 4, 5]);
}

#[test]
fn a_full_index_removes_the_oldest_records_and_keeps_used_ones() {
    let index_bytes = 2 * PARTITION_BYTES + 1000 * ENTRY_BYTES;
    let mut fixture = Fixture::new(Config { index_bytes, ..create_config(1000, 16) });
    for number in 0..5000 {
        fixture.store_blocks("a", number..number + 1);
        fixture.state.record_use(Block::new("a", 0).name(), false);
        assert!(fixture.state.count_index_bytes() <= index_bytes);
    }
    let numbers = fixture.list_records("a", 0..5000);
    assert!(
        numbers.len() > 950 && numbers[0] == 0 && numbers[1] >= 4000,
        "{} {:?}",
        numbers.len(),
        &numbers[..2]
    );
}

#[test]
fn an_index_that_is_smaller_than_a_segment_stays_full() {
    let index_bytes = 2 * PARTITION_BYTES + 100 * ENTRY_BYTES;
    let mut fixture = Fixture::new(Config { index_bytes, ..create_config(4, 500) });
    for number in 0..3000 {
        fixture.store_blocks("a", number..number + 1);
        assert_eq!(fixture.state.count_entries() as u64, (number + 1).min(100));
    }
}

#[test]
fn a_quota_removes_only_its_tenants_oldest_records() {
    let mut fixture = Fixture::new(create_config(8, 8));
    let limit_blocks = |count: u64| TenantLimits { quota_bytes: Some(count * BLOCK_BYTES), ..NO_LIMITS };
    fixture.store_blocks("other", 0..2);
    for (number, quota, expected) in
        (2..8).map(|number| (number, 4, Offer::Queued)).chain([(8, 0, Offer::OverTenantLimit)])
    {
        let block = Block::new("a", number);
        assert_eq!(
            fixture.state.offer(
                block.name(),
                block.info,
                WriteCause::Commit,
                limit_blocks(quota),
                fixture.now
            ),
            expected
        );
    }
    fixture.run_writes();
    assert_eq!(fixture.list_records("a", 0..9), [4, 5, 6, 7]);
    fixture.run_maintenance(limit_blocks(2));
    assert_eq!(fixture.list_records("a", 0..9), [6, 7]);
    let usage = TenantUsage { block_count: 2, record_bytes: 2 * BLOCK_BYTES };
    assert_eq!(fixture.state.list_tenants(), [("a".into(), usage), ("other".into(), usage)]);
}

#[test]
fn purge_expiry_and_close_overwrite_keys_without_io() {
    let mut fixture = Fixture::new(create_config(8, 1000));
    fixture.store_blocks("a", 0..2000);
    fixture.store_blocks("b", 0..10);
    assert_eq!(fixture.state.purge("a", Some("v2")), 0);
    assert_eq!(fixture.state.purge("a", Some("v1")), 2000);
    assert!(fixture.list_records("a", 0..2000).is_empty());
    assert!(!fixture.state.run_maintenance(|_| NO_LIMITS), "one call does bounded work");
    fixture.state.raise_age(Block::new("b", 9).name(), AgeOrigin(-1));
    fixture.run_maintenance(TenantLimits { expired_through: Some(AgeOrigin(5)), ..NO_LIMITS });
    assert_eq!(fixture.list_records("b", 0..10), [6, 7, 8]);
    assert_eq!(fixture.list_secrets().len(), 3);
    fixture.state.close();
    assert!(fixture.list_secrets().is_empty() && fixture.list_records("b", 0..10).is_empty());
    assert_eq!(fixture.offer(&Block::new("b", 20)), Offer::Unavailable);
}

#[test]
fn drives_get_runs_in_proportion_to_their_size() {
    let mut config = create_config(100, 100);
    config.drives.push(DriveLayout { segment_count: 300, ..config.drives[0] });
    let mut fixture = Fixture::new(config);
    let mut run_counts = [0; 2];
    for run in 0..1000 {
        let drive_indexes = [2 * run, 2 * run + 1].map(|number| {
            let mut block = Block::new("a", number);
            block.info.placement = Block::new("a", run).info.placement;
            fixture.offer(&block);
            fixture.run_writes();
            fixture.state.probe(block.name(), NO_LIMITS).unwrap().drive_index
        });
        assert_eq!(drive_indexes[0], drive_indexes[1]);
        run_counts[drive_indexes[0]] += 1;
    }
    assert!((190..310).contains(&run_counts[0]), "{run_counts:?}");
}

#[test]
fn a_record_of_several_pages_is_spared_once_it_has_begun_however_long_the_queue() {
    let mut fixture = Fixture::new(create_config(4, 4096));
    let mut blocks = [0, 1].map(|number| Block::new("a", number));
    for block in &mut blocks {
        block.namespace.block_bytes = 2 * crate::layout::PAGE_BYTES;
        fixture.offer(block);
    }
    let _job = fixture.start_write(0).unwrap();
    let hasher = crate::block::IdHasher::new(fixture.state.get_config().seed, &blocks[0].namespace);
    let is_spared = |block: Block| fixture.state.is_write_imminent(hasher.compute_id(&block.key), 0);
    assert_eq!(blocks.map(is_spared), [true, false]);
}

#[test]
fn a_listing_has_each_readable_block_with_its_idle_time() {
    let mut fixture = Fixture::new(create_config(8, 2));
    fixture.store_blocks("a", 0..5);
    fixture.store_blocks("purged", 5..6);
    fixture.state.purge("purged", None);
    fixture.state.record_use(Block::new("a", 1).name(), true);
    fixture.offer(&Block::new("a", 6));
    let blocks = fixture.state.list_blocks(0..fixture.state.count_slots());
    let blocks = blocks.inspect(|block| assert_eq!(fixture.state.find_block(block.id), Some(*block)));
    let idle_counts: Vec<_> =
        blocks.map(|block| (block.info.commit_id.0, block.idle_segment_count)).collect();
    assert_eq!(idle_counts, [(0, 2), (1, 0), (2, 1), (3, 1), (4, 0), (6, 0)]);
}

#[test]
fn invalid_sizes_are_refused() {
    let validate_size =
        |drive_bytes| Config::new(vec![DriveLayout::from_size(drive_bytes)], 1 << 30, 0).validate();
    assert!(
        [0, 8192, u64::MAX].iter().all(|&size| matches!(validate_size(size), Err(ConfigError::Layout(_))))
    );
    assert_eq!(validate_size(30 << 40), Ok(()));
    assert_eq!(Config::new(vec![], 1 << 30, 0).validate(), Err(ConfigError::DriveCount(0)));
    let mut block = Block::new("a", 0);
    block.namespace.block_bytes = kvfence_core::limits::MAX_BLOCK_BYTES;
    for (drive_bytes, expected) in [(3854 << 20, Offer::TooLarge), (3855 << 20, Offer::Queued)] {
        let config = Config::new(vec![DriveLayout::from_size(drive_bytes)], 1 << 30, 0);
        assert_eq!(Fixture::new(config).offer(&block), expected);
    }
}

#[test]
fn a_used_prompt_that_fills_whole_segments_is_kept_but_copies_never_displace_new_records() {
    let mut fixture = Fixture::new(create_config(64, 4));
    let mut store_while_using = |used_numbers: std::ops::Range<u64>, numbers: std::ops::Range<u64>| {
        for number in numbers {
            used_numbers
                .clone()
                .for_each(|used| fixture.state.record_use(Block::new("a", used).name(), false));
            fixture.store_blocks("a", number..number + 1);
            assert!(fixture.has_record(&Block::new("a", number)));
        }
        (fixture.list_records("a", used_numbers).len(), fixture.state.get_counters())
    };
    assert_eq!(store_while_using(100..124, 0..700).0, 24);
    let (_, counters) = store_while_using(0..1500, 700..1500);
    assert!(counters.copied_bytes <= counters.written_bytes, "{counters:?}");
}

#[test]
fn a_low_budget_copies_only_the_most_recently_used_records() {
    for (write_burst_bytes, expected) in [(1 << 40, vec![0, 1]), (140 * BLOCK_BYTES, vec![1])] {
        let mut fixture = Fixture::new(Config { write_burst_bytes, ..create_config(16, 4) });
        for (number, stored_numbers) in [(0, 0..44), (1, 44..60)] {
            fixture.store_blocks("a", stored_numbers);
            fixture.state.record_use(Block::new("a", number).name(), false);
        }
        fixture.store_blocks("a", 60..61);
        assert_eq!(fixture.list_records("a", 0..4), expected);
    }
}

#[test]
fn a_block_that_is_committed_during_a_stall_is_written_after_it() {
    let mut fixture = Fixture::new(create_config(8, 8));
    fixture.offer(&Block::new("a", 0));
    let stalled_job = fixture.start_write(0).unwrap();
    fixture.advance_time(STALL_TIMEOUT);
    assert_eq!(fixture.state.check_health(fixture.now), []);
    (1..4).for_each(|number| _ = fixture.offer(&Block::new("a", number)));
    fixture.state.cancel_write(Block::new("a", 2).name());
    assert!(fixture.start_write(0).is_none());
    fixture.finish_write(stalled_job, WriteOutcome::Written);
    fixture.run_writes();
    assert_eq!(fixture.list_records("a", 0..4), [0, 1, 3]);
}

#[test]
fn a_large_block_at_the_quota_replaces_as_many_small_ones_as_it_needs() {
    let mut fixture = Fixture::new(create_config(10, 2048));
    let limits = TenantLimits { quota_bytes: Some(2048 * BLOCK_BYTES), ..NO_LIMITS };
    fixture.store_blocks("a", 0..2048);
    let mut block = Block::new("a", 2048);
    block.namespace.block_bytes = 1024 * SECTOR_BYTES;
    let offer = fixture.state.offer(block.name(), block.info, WriteCause::Commit, limits, fixture.now);
    assert_eq!((offer, fixture.list_records("a", 0..2048)[0]), (Offer::Queued, 1025));
}

#[test]
fn the_first_wrap_copies_a_preload_that_is_in_use() {
    let mut fixture = Fixture::new(create_config(100, 10));
    fixture.store_blocks("a", 0..100);
    for number in 100..1200 {
        fixture.store_blocks("a", number..number + 1);
        fixture.state.record_use(Block::new("a", number % 100).name(), false);
    }
    assert_eq!(fixture.list_records("a", 0..100).len(), 100);
}
