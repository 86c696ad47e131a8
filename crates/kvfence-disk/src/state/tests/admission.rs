//! The write limit, and the tenants that pay for it.

use super::*;

const CAPACITY_BLOCKS: u64 = 36_000;
const BURST_BLOCKS: u64 = CAPACITY_BLOCKS / 36;
/// The write limit.
const BLOCKS_PER_STEP: u64 = 10;
const STEPS_PER_BURST: u64 = BURST_BLOCKS / BLOCKS_PER_STEP;
/// A reusing tenant reads each block this long after its commit, when it has left memory.
const REUSE_STEPS: u64 = 2 * STEPS_PER_BURST;

struct Tenant {
    name: &'static str,
    blocks_per_step: u64,
    is_reusing: bool,
}

struct Traffic {
    fixture: Fixture,
    step: u64,
    step_duration: Duration,
}

impl Traffic {
    /// At a `speedup` of 1, a step is 6 s, so that the limit and the burst are the defaults.
    fn new(speedup: u64) -> Self {
        let config = Config {
            write_bytes_per_second: BLOCKS_PER_STEP * BLOCK_BYTES * speedup / 6,
            write_burst_bytes: BURST_BLOCKS * BLOCK_BYTES,
            ..create_config(360, CAPACITY_BLOCKS / 360)
        };
        Self {
            fixture: Fixture::new(config),
            step: 0,
            step_duration: Duration::from_secs(6) / speedup as u32,
        }
    }

    /// Returns the share of each tenant's commits that was written.
    fn run_bursts(&mut self, burst_count: u64, tenants: &[Tenant]) -> Vec<f64> {
        let mut written_counts = vec![0; tenants.len()];
        for _ in 0..burst_count * STEPS_PER_BURST {
            self.step += 1;
            self.fixture.advance_time(self.step_duration);
            for (tenant, written_count) in tenants.iter().zip(&mut written_counts) {
                for index in 0..tenant.blocks_per_step {
                    let create_block = |step: u64| Block::new(tenant.name, step * 1000 + index);
                    *written_count +=
                        u32::from(self.fixture.offer(&create_block(self.step)) == Offer::Queued);
                    if tenant.is_reusing && self.step > REUSE_STEPS {
                        self.fixture.state.record_use(create_block(self.step - REUSE_STEPS).name(), false);
                    }
                }
            }
            self.fixture.run_writes();
            let counters = self.fixture.state.get_counters();
            assert!(
                counters.written_bytes + counters.copied_bytes
                    <= (BURST_BLOCKS + self.step * BLOCKS_PER_STEP) * BLOCK_BYTES
            );
        }
        let count_commits = |tenant: &Tenant| (tenant.blocks_per_step * burst_count * STEPS_PER_BURST) as f64;
        tenants
            .iter()
            .zip(written_counts)
            .map(|(tenant, count)| f64::from(count) / count_commits(tenant))
            .collect()
    }
}

fn create_tenant(name: &'static str, blocks_per_step: u64, is_reusing: bool) -> Tenant {
    Tenant { name, blocks_per_step, is_reusing }
}

#[test]
fn the_first_fill_is_free_by_default_and_a_full_drive_has_a_smaller_burst() {
    let mut config = Config::new(create_config(100, 10).drives, 1 << 30, 7);
    let count_written_blocks = |config: &Config| {
        let fixture = &mut Fixture::new(config.clone());
        for number in 0..2000 {
            fixture.offer(&Block::new("a", number));
            fixture.run_writes();
        }
        fixture.state.get_counters().written_bytes / BLOCK_BYTES
    };
    assert!((990..1030).contains(&count_written_blocks(&config)));
    config.set_write_limit(1 << 30);
    assert!((1115..=1250).contains(&count_written_blocks(&config)), "the burst is a quarter of the drive");
    config.set_write_limit(BLOCK_BYTES);
    assert!((300..=600).contains(&count_written_blocks(&config)));
}

#[test]
fn budget_that_remains_does_not_go_to_a_tenant_that_never_rereads() {
    let mut traffic = Traffic::new(1);
    let tenants = [create_tenant("a", 7, true), create_tenant("b", 8, false)];
    traffic.run_bursts(12, &tenants);
    assert_eq!(traffic.run_bursts(12, &tenants), [1.0, 0.0]);
}

#[test]
fn everything_within_the_limit_is_written() {
    let tenants = [create_tenant("a", 4, true), create_tenant("b", 5, false)];
    assert_eq!(Traffic::new(1).run_bursts(50, &tenants), [1.0, 1.0]);
}

#[test]
fn t9_the_tenant_that_never_rereads_pays_for_the_limit_and_a_change_is_followed() {
    for speedup in [1, 2400] {
        let mut traffic = Traffic::new(speedup);
        for is_swapped in [false, true] {
            let tenants = [
                create_tenant("a", 8, !is_swapped),
                create_tenant("b", 8, is_swapped),
                create_tenant("c", 30, false),
            ];
            traffic.run_bursts(12, &tenants);
            let shares = traffic.run_bursts(12, &tenants);
            println!("speedup {speedup}, swapped {is_swapped}: {shares:?}");
            assert_eq!(shares[usize::from(is_swapped)], 1.0, "{shares:?}");
        }
    }
}

#[test]
fn a_tenant_above_the_limit_uses_it_in_long_periods() {
    let mut traffic = Traffic::new(1);
    let tenants = [create_tenant("a", 15, false)];
    let mut modes = Vec::new();
    let share_sum: f64 = (0..40)
        .map(|_| {
            modes.push(traffic.fixture.state.get_admission_mode("a"));
            traffic.run_bursts(1, &tenants)[0]
        })
        .sum();
    let blocks_per_step = share_sum / 40.0 * 15.0;
    assert!(blocks_per_step > 0.7 * BLOCKS_PER_STEP as f64, "{blocks_per_step}");
    assert!(modes[20..].contains(&AdmissionMode::SecondUse) && modes[20..].contains(&AdmissionMode::All));
}

#[test]
fn a_restricted_tenant_writes_on_second_use_and_then_nothing() {
    let mut traffic = Traffic::new(1);
    let fixture = &mut traffic.fixture;
    let mut blocks = (0..).map(|number| Block::new("a", number));
    let refused = blocks.by_ref().find(|block| fixture.offer(block) == Offer::OverBudget).unwrap();
    assert_eq!(fixture.state.get_admission_mode("a"), AdmissionMode::SecondUse);
    let mut offer_reuse = |fixture: &mut Fixture| {
        let block = blocks.next().unwrap();
        fixture.state.offer(block.name(), block.info, WriteCause::Reuse, NO_LIMITS, fixture.now)
    };
    assert_eq!([fixture.offer(&refused), offer_reuse(fixture)], [Offer::Queued; 2]);
    while offer_reuse(fixture) == Offer::Queued {}
    assert_eq!(fixture.state.get_admission_mode("a"), AdmissionMode::Nothing);
    assert_eq!(fixture.offer(&Block::new("b", 0)), Offer::Queued);
}

#[test]
fn moves_leave_half_of_the_burst_and_cancelled_writes_cost_nothing() {
    let fixture = &mut Traffic::new(1).fixture;
    for _ in 0..2 {
        let offer_move = |block: &Block| {
            fixture.state.offer(block.name(), block.info, WriteCause::Move, NO_LIMITS, fixture.now)
                == Offer::Queued
        };
        let moved: Vec<_> =
            (0..BURST_BLOCKS).map(|number| Block::new("a", number)).filter(offer_move).collect();
        assert_eq!(moved.len() as u64, BURST_BLOCKS / 2);
        moved.iter().for_each(|block| fixture.state.cancel_write(block.name()));
    }
    assert!(fixture.start_write(0).is_none());
}

/// Restricting "early" would lose a tenth of its blocks and save no write, because the others are written on reuse.
#[test]
fn a_tenant_whose_blocks_are_all_reused_goes_after_one_with_more_late_reuses() {
    let mut traffic = Traffic::new(1);
    let fixture = &mut traffic.fixture;
    for number in 0.. {
        // The first 3,000 steps are within the limit.
        fixture.advance_time(Duration::from_millis(if number < 3000 { 1300 } else { 1000 }));
        let [early, mixed] = ["early", "mixed"].map(|tenant| Block::new(tenant, number));
        let offers = [fixture.offer(&early), fixture.offer(&mixed)];
        assert_eq!(offers[0], Offer::Queued);
        if offers[1] != Offer::Queued {
            break;
        }
        fixture.state.record_use(early.name(), number % 10 > 0);
        if number % 2 == 0 {
            fixture.state.record_use(mixed.name(), false);
        }
        fixture.run_writes();
    }
    assert_eq!(fixture.state.get_admission_mode("mixed"), AdmissionMode::SecondUse);
}

#[test]
fn blocks_that_leave_memory_unwritten_do_not_use_up_the_first_fill() {
    let mut fixture = Fixture::new(Config::new(create_config(100, 10).drives, 1 << 30, 7));
    for block in (0..2000).map(|number| Block::new("a", number)) {
        fixture.offer(&block);
        fixture.state.cancel_write(block.name());
    }
    fixture.store_blocks("a", 2000..2900);
    assert_eq!(fixture.list_records("a", 2000..2900).len(), 900);
}
