//! Random fault schedules, and evidence that their checks can fail.

use kvfence_simulation::{Defect, Violation, run_fuzzed_seed, run_seed, run_seeds};

const THREAD_COUNT: usize = 4;

#[test]
fn no_schedule_breaks_an_invariant() {
    let summary = run_seeds(0..5000, THREAD_COUNT);
    assert_eq!(summary.failures, []);
    let counters = summary.counters;
    assert!(counters.hit_count > counters.get_count / 5, "{counters:?}");
    let event_counts = [
        counters.rejected_hit_count,
        counters.cached_hit_count,
        counters.commit_count,
        counters.move_count,
        counters.moved_hit_count,
        counters.removal_count,
        counters.promise_renewal_count,
        counters.purge_count,
        counters.restored_removed_epoch_count,
        counters.hidden_hit_count,
        counters.checked_miss_count,
    ];
    assert!(event_counts.iter().all(|count| *count > 500), "{counters:?}");
}

#[test]
fn every_call_ends_once_by_its_deadline_whatever_nodes_send() {
    // A node that answers the wrong request can misreport its lease or a commit, but cannot cause these.
    let forbidden = [
        Violation::WrongBytes,
        Violation::OverwrittenHit,
        Violation::LateCall,
        Violation::RepeatedResult,
        Violation::UndrainedClient,
    ];
    let mut hit_count = 0;
    for seed in 0..100 {
        let summary = run_fuzzed_seed(seed);
        assert!(
            summary.failures.iter().all(|(_, violation)| !forbidden.contains(violation)),
            "{:?}",
            summary.failures
        );
        hit_count += summary.counters.hit_count;
    }
    assert!(hit_count > 10_000, "{hit_count}");
}

#[test]
fn equal_seeds_give_equal_runs() {
    assert_eq!(run_seeds(0..60, 1), run_seeds(0..60, 3));
    assert_ne!(run_seed(1, None), run_seed(2, None));
}

/// `directed_schedules.rs` has the other defects.
#[test]
fn each_defect_is_detected() {
    let cases = [
        (Defect::SkipChecksum, Violation::WrongBytes),
        (Defect::CommitWithoutRequest, Violation::UncommittedHit),
        (Defect::KeepBlocksAcrossEpochs, Violation::CrossedEpoch),
        (Defect::CountLeaseFromReceipt, Violation::AcceptedAfterRemoval),
        (Defect::SkipLeaseCheck, Violation::AcceptedAfterRemoval),
        (Defect::SkipPurge, Violation::PurgedHit),
        (Defect::SkipRevalidation, Violation::PurgedHit),
        (Defect::SkipRevalidation, Violation::AcceptedAfterRemoval),
        (Defect::SkipRevalidation, Violation::ExpiredHit),
        (Defect::TrustCachedCommit, Violation::PurgedHit),
        (Defect::TrustCachedCommit, Violation::CrossedEpoch),
        (Defect::ShareCacheAcrossTenants, Violation::ForeignBytes),
        (Defect::IgnoreRemainingAge, Violation::ExpiredHit),
        (Defect::ResetAgeInMove, Violation::ExpiredHit),
        (Defect::IgnoreSenderLease, Violation::MovedAfterLease),
        (Defect::SkipChecksumInMove, Violation::WrongBytes),
        (Defect::TreatDeclineAsPromise, Violation::LeaseAfterRemoval),
        (Defect::SkipQuarantine, Violation::LeaseAfterQuarantine),
        (Defect::AssumeOldNodesStopped, Violation::PurgedHit),
        (Defect::SkipRingChange, Violation::MisplacedCopy),
        (Defect::ExceedDriftMargin, Violation::LeaseAfterRemoval),
    ];
    let is_undetected = |&(defect, expected): &(Defect, Violation)| {
        let seed = (0..5000).find(|seed| run_seed(*seed, Some(defect)).failures.contains(&(*seed, expected)));
        println!("{defect:?}: first detected at seed {seed:?}");
        seed.is_none()
    };
    let undetected = std::thread::scope(|scope| {
        let spawn_thread = |index| {
            let cases = cases.into_iter().skip(index).step_by(THREAD_COUNT);
            scope.spawn(move || Vec::from_iter(cases.filter(is_undetected)))
        };
        let threads = Vec::from_iter((0..THREAD_COUNT).map(spawn_thread));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    assert_eq!(undetected, []);
}
