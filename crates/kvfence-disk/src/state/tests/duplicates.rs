//! Duplicates and removed records give up their space before any sole copy does.

use std::ops::Range;

use super::*;
use crate::block::IdHasher;

impl Fixture {
    fn confirm_blocks(&mut self, numbers: impl Iterator<Item = u64>, confirmation: Confirmation) {
        for Block { namespace, key, .. } in numbers.map(|number| Block::new("a", number)) {
            let id = IdHasher::new(self.state.get_config().seed, &namespace).compute_id(&key);
            self.state.set_confirmation(id, confirmation);
        }
    }

    /// Returns how many of the blocks the tier takes from another node.
    fn move_blocks(&mut self, numbers: Range<u64>) -> usize {
        let is_taken = |block: &Block| {
            let offer = self.state.offer(block.name(), block.info, WriteCause::Move, NO_LIMITS, self.now);
            self.run_writes();
            offer == Offer::Queued
        };
        numbers.map(|number| Block::new("a", number)).filter(is_taken).count()
    }

    fn count_records(&self, numbers: Range<u64>) -> usize {
        self.list_records("a", numbers).len()
    }
}

#[test]
fn a_full_drive_drops_its_duplicates_and_copies_the_records_between_them() {
    for (confirmation, expected_count) in [(Confirmation::Written, 32), (Confirmation::Held, 8)] {
        let mut fixture = Fixture::new(create_config(10, 8));
        fixture.store_blocks("a", 0..72);
        fixture.confirm_blocks((32..72).filter(|number| number % 4 > 0), confirmation);
        fixture.store_blocks("a", 72..96);
        assert_eq!(fixture.count_records(0..32), expected_count);
        assert!((32..72).step_by(4).all(|number| fixture.has_record(&Block::new("a", number))));
    }
}

#[test]
fn a_full_index_drops_its_duplicates_first() {
    let index_bytes = 2 * PARTITION_BYTES + 1000 * ENTRY_BYTES;
    let mut fixture = Fixture::new(Config { index_bytes, ..create_config(1000, 16) });
    fixture.store_blocks("a", 0..900);
    fixture.confirm_blocks(400..900, Confirmation::Written);
    fixture.store_blocks("a", 900..1400);
    assert_eq!((fixture.count_records(0..400), fixture.count_records(900..1400)), (400, 500));
}

#[test]
fn a_quota_drops_duplicates_first() {
    let mut fixture = Fixture::new(create_config(10, 8));
    fixture.store_blocks("a", 0..6);
    fixture.confirm_blocks(3..5, Confirmation::Written);
    fixture.run_maintenance(TenantLimits { quota_bytes: Some(3 * BLOCK_BYTES), ..NO_LIMITS });
    assert_eq!(fixture.list_records("a", 0..6), [1, 2, 5]);
}

#[test]
fn a_tenant_at_its_quota_displaces_no_record_of_another() {
    let mut fixture = Fixture::new(create_config(10, 8));
    let limits = TenantLimits { quota_bytes: Some(8 * BLOCK_BYTES), ..NO_LIMITS };
    for number in 0..400 {
        let block = Block::new("greedy", number);
        fixture.state.offer(block.name(), block.info, WriteCause::Commit, limits, fixture.now);
        fixture.run_writes();
        fixture.store_blocks("a", number.div_ceil(20)..(number + 1).div_ceil(20));
    }
    assert_eq!(fixture.count_records(0..20), 20);
}

#[test]
fn moves_evict_only_after_a_write_of_a_client_has() {
    let small_index = Config { index_bytes: PARTITION_BYTES + 80 * ENTRY_BYTES, ..create_config(100, 8) };
    for config in [create_config(10, 8), small_index] {
        let mut fixture = Fixture::new(config);
        fixture.store_blocks("a", 0..40);
        let moved_count = fixture.move_blocks(100..200);
        assert!((24..40).contains(&moved_count) && fixture.count_records(0..40) == 40, "{moved_count}");
        fixture.store_blocks("a", 40..90);
        assert_eq!(fixture.move_blocks(200..300), 100);
    }
}

#[test]
fn a_record_in_the_victim_is_not_confirmed() {
    let mut fixture = Fixture::new(create_config(4, 4));
    fixture.store_blocks("a", 0..12);
    fixture.confirm_blocks(4..7, Confirmation::Written);
    let block = Block::new("a", 7);
    assert_eq!(fixture.state.get_record_state(block.name()), Some(RecordState::Written));
    fixture.offer(&Block::new("a", 12));
    let copy = fixture.start_write(0).unwrap();
    assert_eq!(fixture.state.get_record_state(block.name()), Some(RecordState::Pending));
    fixture.finish_write(copy, WriteOutcome::Written);
    assert_eq!(fixture.state.get_record_state(block.name()), Some(RecordState::Written));
}

#[test]
fn the_first_fill_pays_for_the_move_of_a_whole_segment() {
    let layout = create_config(10, 8).drives[0];
    let mut fixture = Fixture::new(Config {
        write_burst_bytes: 2 * layout.segment_bytes,
        ..Config::new(vec![layout], 1 << 30, 7)
    });
    let mut block = Block::new("a", 0);
    block.namespace.block_bytes = layout.segment_bytes as usize;
    let forecast =
        fixture.state.predict_move(&block.namespace, block.info.placement, NO_LIMITS, 0, fixture.now);
    let offer = fixture.state.offer(block.name(), block.info, WriteCause::Move, NO_LIMITS, fixture.now);
    assert_eq!((forecast, offer), (MoveForecast::Queued(0), Offer::Queued));
}

#[test]
fn stores_displace_the_last_unused_moved_records_before_the_first_eviction() {
    let mut fixture = Fixture::new(create_config(20, 8));
    fixture.store_blocks("a", 0..100);
    let moved_count = fixture.move_blocks(1000..1100) as u64;
    let used_block = Block::new("a", 1000 + moved_count - 10);
    fixture.now += fixture.state.get_config().restart_timeout;
    _ = fixture.state.check_health(fixture.now);
    fixture.state.record_use(used_block.name(), true);
    fixture.store_blocks("a", 100..124);
    fixture.move_blocks(1100..1200);
    assert_eq!((fixture.count_records(0..124), fixture.count_records(1000..1008)), (124, 8));
    assert!(fixture.has_record(&used_block) && fixture.state.get_counters().evicted_blocks > 0);
}

#[test]
fn uses_of_moved_records_evict_no_other_record_while_their_sender_may_return() {
    let mut fixture = Fixture::new(create_config(20, 8));
    fixture.store_blocks("a", 0..100);
    fixture.move_blocks(1000..1100);
    (1000..1100).for_each(|number| fixture.state.record_use(Block::new("a", number).name(), true));
    fixture.store_blocks("a", 100..124);
    assert_eq!(fixture.count_records(0..124), 124);
    for block in (1000..1100).map(|number| Block::new("a", number)) {
        fixture.state.offer(block.name(), block.info, WriteCause::Reuse, NO_LIMITS, fixture.now);
        fixture.run_writes();
    }
    assert_eq!(fixture.count_records(0..124), 124);
}

#[test]
fn duplicates_leave_their_part_of_the_quota_to_an_older_moved_block() {
    let mut fixture = Fixture::new(create_config(10, 8));
    let limits = TenantLimits { quota_bytes: Some(6 * BLOCK_BYTES), ..NO_LIMITS };
    fixture.store_blocks("a", 10..16);
    fixture.confirm_blocks(13..14, Confirmation::Written);
    let results = [1, 0].map(|number| {
        let (block, Fixture { state, now, .. }) = (Block::new("a", number), &mut fixture);
        let forecast = state.predict_move(&block.namespace, block.info.placement, limits, 0, *now);
        (forecast, state.offer(block.name(), block.info, WriteCause::Move, limits, *now))
    });
    assert_eq!(
        results,
        [(MoveForecast::Queued(0), Offer::Queued), (MoveForecast::Refused, Offer::OverTenantLimit)]
    );
    fixture.run_writes();
    assert_eq!(fixture.list_records("a", 0..16), [1, 10, 11, 12, 14, 15]);
}
