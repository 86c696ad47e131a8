//! Random fault schedules, and evidence that their checks can fail.

use kvfence_simulation::{Defect, Violation, run_seed, run_seeds};

#[test]
fn no_schedule_breaks_an_invariant() {
    let summary = run_seeds(0..5000, 4);
    assert_eq!(summary.failures, []);
    let counters = summary.counters;
    assert!(counters.hit_count > counters.get_count / 5, "{counters:?}");
    let event_counts = [
        counters.rejected_hit_count,
        counters.commit_count,
        counters.removal_count,
        counters.promise_renewal_count,
        counters.purge_count,
        counters.restored_removed_epoch_count,
    ];
    assert!(event_counts.iter().all(|count| *count > 500), "{counters:?}");
}

#[test]
fn equal_seeds_give_equal_runs() {
    assert_eq!(run_seeds(0..60, 1), run_seeds(0..60, 3));
    assert_ne!(run_seed(1, None), run_seed(2, None));
}

#[test]
fn each_defect_is_detected() {
    for (defect, expected) in [
        (Defect::SkipChecksum, Violation::WrongBytes),
        (Defect::CommitWithoutRequest, Violation::UncommittedHit),
        (Defect::KeepBlocksAcrossEpochs, Violation::CrossedEpoch),
        (Defect::CountLeaseFromReceipt, Violation::AcceptedAfterRemoval),
        (Defect::SkipLeaseCheck, Violation::AcceptedAfterRemoval),
        (Defect::SkipPurge, Violation::PurgedHit),
        (Defect::RenewAcrossPurge, Violation::PurgedHit),
        (Defect::TreatDeclineAsPromise, Violation::LeaseAfterRemoval),
        (Defect::TreatSilenceAsExit, Violation::LeaseAfterRemoval),
        (Defect::SkipQuarantine, Violation::LeaseAfterRemoval),
        (Defect::DeleteUnconditionally, Violation::LeaseAfterRemoval),
        (Defect::IgnoreStoreRestart, Violation::AcceptedAfterRemoval),
        (Defect::IgnoreStoreRestart, Violation::PurgedHit),
        (Defect::ExceedDriftMargin, Violation::LeaseAfterRemoval),
    ] {
        let seed = (0..5000).find(|seed| run_seed(*seed, Some(defect)).failures.contains(&(*seed, expected)));
        assert!(seed.is_some(), "{defect:?} did not cause {expected:?}");
        println!("{defect:?}: first detected at seed {seed:?}");
    }
}
