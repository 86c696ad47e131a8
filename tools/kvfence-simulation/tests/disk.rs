//! Nodes with a disk tier on a modelled drive.

use kvfence_simulation::{Counters, Defect, Violation, run_disk_seed};

#[test]
fn no_schedule_with_disks_breaks_an_invariant() {
    let (mut counters, mut failures) = (Counters::default(), Vec::new());
    for seed in 0..400 {
        let summary = run_disk_seed(seed, None);
        failures.extend(summary.failures);
        counters += summary.counters;
    }
    println!("{counters:?}");
    assert_eq!(failures, []);
    assert!(counters.disk_read_count > 4000, "{counters:?}");
    assert!(
        [counters.moved_hit_count, counters.checked_miss_count].iter().all(|&count| count > 500),
        "{counters:?}"
    );
    assert_eq!(run_disk_seed(1, None), run_disk_seed(1, None));
}

#[test]
fn checks_still_detect_defects() {
    for (defect, expected) in [
        (Defect::SkipPurge, Violation::PurgedHit),
        (Defect::ResetAgeInMove, Violation::ExpiredHit),
        (Defect::SkipRingChange, Violation::MisplacedCopy),
    ] {
        assert!(
            (0..2000).any(|seed| run_disk_seed(seed, Some(defect)).failures.contains(&(seed, expected))),
            "{defect:?}"
        );
    }
}
