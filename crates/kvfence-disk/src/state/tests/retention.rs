//! How long each tenant's records stay.

use super::*;

const SEGMENT_COUNT: u32 = 64;
const BLOCKS_PER_SEGMENT: u64 = 10;
/// The steps in which two tenants fill the drive, with one block each in a step.
const STEPS_PER_FILL: u64 = SEGMENT_COUNT as u64 * BLOCKS_PER_SEGMENT / 2;

/// Runs `fill_count` fills from `step` on, in which `reader` uses every 16th block once after a third of a fill.
/// Returns the number of records of the tenants "a" and "b".
fn run_fills(fixture: &mut Fixture, step: &mut u64, fill_count: u64, reader: &str) -> [usize; 2] {
    for _ in 0..fill_count * STEPS_PER_FILL {
        ["a", "b"].into_iter().for_each(|tenant| fixture.store_blocks(tenant, *step..*step + 1));
        if let Some(number) = step.checked_sub(STEPS_PER_FILL / 3).filter(|number| number % 16 == 0) {
            fixture.state.record_use(Block::new(reader, number).name(), false);
        }
        *step += 1;
    }
    ["a", "b"].map(|tenant| fixture.list_records(tenant, 0..*step).len())
}

#[test]
fn the_tenant_with_late_uses_keeps_its_records_twice_as_long_and_a_change_is_followed() {
    let (fixture, step) = (&mut Fixture::new(create_config(SEGMENT_COUNT, BLOCKS_PER_SEGMENT)), &mut 0);
    for (reader, index) in [("a", 0), ("b", 1)] {
        let counts = run_fills(fixture, step, 12, reader);
        let ratio = counts[index] as f64 / counts[1 - index] as f64;
        assert!((1.8..2.2).contains(&ratio), "{counts:?}");
        assert!(counts[0] + counts[1] >= 2 * STEPS_PER_FILL as usize * 9 / 10, "{counts:?}");
    }
}

#[test]
fn the_head_of_a_stream_without_writes_is_reclaimed() {
    let (fixture, step) = (&mut Fixture::new(create_config(SEGMENT_COUNT, BLOCKS_PER_SEGMENT)), &mut 0);
    run_fills(fixture, step, 4, "a");
    fixture.store_blocks("c", 0..6 * STEPS_PER_FILL);
    assert_eq!(fixture.list_records("a", 0..*step), []);
}

/// A hundredth of one of 48 nodes with 7.68 TB and the default limit: of 2,000 prompts of 80 blocks, and of 4,000
/// first-seen blocks a second.
#[test]
fn a_preload_outlasts_an_hour_of_peak_writes_on_a_full_drive() {
    let fixture = &mut Fixture::new(Config::new(create_config(366, 100).drives, 1 << 30, 7));
    let store_peak_blocks = |fixture: &mut Fixture, numbers: std::ops::Range<u64>| {
        for number in numbers {
            fixture.advance_time(Duration::from_millis(1200));
            fixture.offer(&Block::new("chat", number));
            fixture.run_writes();
        }
    };
    store_peak_blocks(fixture, 0..40_000);
    fixture.store_blocks("prompts", 0..34);
    store_peak_blocks(fixture, 40_000..43_000);
    assert!(fixture.state.get_counters().evicted_blocks > 3000);
    assert_eq!(fixture.list_records("prompts", 0..34).len(), 34);
}
