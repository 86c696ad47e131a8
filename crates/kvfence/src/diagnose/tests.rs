//! The decision, on the evidence of three nodes.

use kvfence_core::report::{Cause, Count, IdentityDescription, Total};
use kvfence_node::evidence::{Evidence, IdentityEvidence, LostMember, RemovalCause, RemovalCounts};

use super::decision::diagnose_tenant;
use super::findings::{Finding, LikelyCause};
use super::summary::Summary;

const PROMPT_BLOCKS: usize = 40;

/// Builds the evidence that each node has.
#[derive(Clone)]
struct Scenario(Evidence);

impl Scenario {
    fn new() -> Self {
        let (active_seconds, idle_seconds) = (Some(3600.0), Some(0.1));
        Self(Evidence {
            is_serving: true,
            active_seconds,
            idle_seconds,
            memory_bytes: 1 << 30,
            ..Evidence::default()
        })
    }

    fn add(mut self, count: impl Into<Count> + Copy, amount: f64) -> Self {
        self.0.windows.iter_mut().for_each(|window| window.counts[count] += amount);
        self
    }

    /// Adds `read_count` restores whose prefix ends at `depth` for `cause`.
    fn add_reads(self, read_count: f64, depth: usize, cause: Cause) -> Self {
        let missed_count = read_count * (PROMPT_BLOCKS - depth) as f64;
        let is_not_found = f64::from(cause == Cause::NotFound);
        self.add(Total::Reads, read_count)
            .add(Total::RestoreBlocks, read_count * PROMPT_BLOCKS as f64)
            .add(Total::RestoreHits, read_count * depth as f64)
            .add(Count::Missed(cause), missed_count)
            .add(Count::from_position(depth), read_count * is_not_found)
            .add(Total::EarlyMisses, missed_count * is_not_found * f64::from(depth * 4 < PROMPT_BLOCKS))
    }

    /// Adds 100 restores with a new tail.
    fn add_hits(self) -> Self {
        self.add_reads(100.0, 36, Cause::NotFound)
    }

    /// Adds `read_count` restores of removed prompts, of which twice the limit would have kept half.
    fn add_removed(mut self, read_count: f64, cause: RemovalCause) -> Self {
        let misses = read_count * PROMPT_BLOCKS as f64;
        let avoidable_misses = [0.0, misses / 2.0, misses, misses, misses, misses];
        let counts = RemovalCounts { blocks: 10.0, age_seconds: 70.0, misses, avoidable_misses };
        self.0.windows.iter_mut().for_each(|window| window.removals[cause as usize] = counts);
        self.add_reads(read_count, 0, Cause::NotFound)
    }

    fn add_identity(mut self, model_version: &str, fields: &[(&str, &str)]) -> Self {
        let fields =
            [("layout", "fp8")].iter().chain(fields).map(|&(name, value)| (name.into(), value.into()));
        self.0.identities.push(IdentityEvidence {
            id: self.0.identities.len() as u64 + 1,
            model_version: model_version.into(),
            blocks: [[100.0, 50.0, 50.0]; 2],
            repeatable_blocks: Default::default(),
            description: Some(IdentityDescription {
                fields: fields.collect(),
                ..IdentityDescription::default()
            }),
            host_names: Vec::new(),
        });
        self
    }

    fn add_loss(mut self, seconds_ago: f64) -> Self {
        self.0.lost_members.push(LostMember { name: "cache-3".into(), seconds_ago });
        self
    }

    fn diagnose(&self) -> Vec<Finding> {
        diagnose_tenant(&Summary::new(&["a", "b", "c"].map(|name| (name.to_owned(), Some(self.0.clone())))))
    }

    #[track_caller]
    fn expect_cause(&self, expected: LikelyCause) {
        let findings = self.diagnose();
        assert_eq!(findings[0].cause, expected, "{findings:#?}");
    }
}

#[test]
fn new_content_and_a_cold_start_are_healthy() {
    Scenario::new().expect_cause(LikelyCause::NoTraffic);
    Scenario::new().add_hits().expect_cause(LikelyCause::Healthy);
    Scenario::new().add_reads(100.0, 12, Cause::NotFound).expect_cause(LikelyCause::Healthy);
    let mut cold = Scenario::new().add_hits().add_reads(150.0, 0, Cause::NotFound);
    cold.expect_cause(LikelyCause::ChangingPrefix);
    cold.0.active_seconds = Some(5.0);
    cold.expect_cause(LikelyCause::Healthy);
}

#[test]
fn each_removal_has_its_cause_even_if_most_prompts_are_new() {
    for (removal, expected) in [
        (RemovalCause::Memory, LikelyCause::LowCapacity),
        (RemovalCause::Disk, LikelyCause::LowCapacity),
        (RemovalCause::Quota, LikelyCause::SmallQuota),
        (RemovalCause::DiskQuota, LikelyCause::SmallDiskQuota),
        (RemovalCause::MaxAge, LikelyCause::ShortMaxAge),
        (RemovalCause::Purge, LikelyCause::RecentPurge),
    ] {
        Scenario::new().add_reads(90.0, 0, Cause::NotFound).add_removed(10.0, removal).expect_cause(expected);
    }
}

#[test]
fn gain_names_the_sizes_that_help() {
    let findings = Scenario::new().add_hits().add_removed(100.0, RemovalCause::Memory).diagnose();
    let text = findings[0].evidence.join(" ");
    assert!(
        text.contains("mean age of 7.0 s")
            && text.contains("25 points with 6.0 GiB, 50 points with 12.0 GiB."),
        "{text}"
    );
}

#[test]
fn small_gain_names_each_number_of_points_once() {
    let mut scenario = Scenario::new().add_hits().add_removed(2.5, RemovalCause::Memory);
    for window in &mut scenario.0.windows {
        let counts = &mut window.removals[RemovalCause::Memory as usize];
        counts.avoidable_misses = [0.1, 0.3, 0.5, 0.7, 0.9, 1.0].map(|share| share * counts.misses);
    }
    let findings = scenario.diagnose();
    let expected = "The hit rate would gain about 1 point with 6.0 GiB, 2 points with 24.0 GiB.";
    assert_eq!(findings[1].evidence.last().unwrap(), expected);
}

#[test]
fn loss_without_early_misses_does_not_name_them() {
    let findings = Scenario::new().add_loss(20.0).add_hits().diagnose();
    assert_eq!(findings[0].evidence, ["cache-3 left the ring without a drain 20 s ago."]);
}

#[test]
fn failed_calls_have_their_causes() {
    for (failure, expected) in [
        (Cause::Deadline, LikelyCause::SlowLink),
        (Cause::Overloaded, LikelyCause::OverloadedNodes),
        (Cause::NodeFailed, LikelyCause::UnreachableNode),
        (Cause::DiskFailed, LikelyCause::FailedDisk),
    ] {
        Scenario::new().add_hits().add_reads(30.0, 5, failure).expect_cause(expected);
        let adapter = Scenario::new().add_reads(100.0, 0, Cause::NotFound);
        adapter.add(Count::FailedLookups(failure), 4000.0).expect_cause(expected);
    }
    for (failure, expected) in
        [(Cause::Quota, LikelyCause::SmallQuota), (Cause::Denied, LikelyCause::DeniedStores)]
    {
        let scenario = Scenario::new().add_reads(100.0, 0, Cause::NotFound).add(Total::StoreBlocks, 4000.0);
        scenario.add(Count::Unstored(failure), 3900.0).expect_cause(expected);
    }
}

#[test]
fn split_names_the_setting_and_shards_are_no_split() {
    let first = [
        ("settings", "#1"),
        ("settings.dtype", "#2"),
        ("settings.seed", "#3"),
        ("rank", "0"),
        ("settings.", ""),
    ];
    let second = [
        ("settings", "#4"),
        ("settings.dtype", "#5"),
        ("settings.seed", "#3"),
        ("rank", "0"),
        ("settings.", ""),
    ];
    let engine = Scenario::new().add_hits().add_identity("v1", &first).add_identity("v1", &[("rank", "1")]);
    engine.clone().add_identity("v1", &[("pool", "mamba")]).expect_cause(LikelyCause::Healthy);
    let findings = engine.clone().add_identity("v1", &second).diagnose();
    assert_eq!(
        (findings[0].cause, &*findings[0].fields),
        (LikelyCause::SplitIdentity, &["settings.dtype".to_owned()][..])
    );
    assert_eq!(engine.add_identity("v1", &[second[0], second[3]]).diagnose()[0].fields, ["settings"]);
}

#[test]
fn salts_and_model_versions_are_a_split_only_with_misses() {
    for (version, fields) in [("v1", &[("salt", "#1")][..]), ("v2", &[])] {
        let scenario = Scenario::new().add_identity("v1", &[]).add_identity(version, fields).add_hits();
        scenario.expect_cause(LikelyCause::Healthy);
        scenario.add_reads(100.0, 0, Cause::NotFound).expect_cause(LikelyCause::SplitIdentity);
    }
    let models =
        Scenario::new().add_identity("v1", &[("weights", "#1")]).add_identity("v2", &[("weights", "#2")]);
    models.add_reads(100.0, 0, Cause::NotFound).expect_cause(LikelyCause::ChangingPrefix);
}

#[test]
fn lost_node_explains_holes_but_not_another_fault() {
    let lost = Scenario::new().add_loss(20.0);
    lost.clone()
        .add_reads(60.0, 0, Cause::NotFound)
        .add_reads(40.0, 8, Cause::NotFound)
        .expect_cause(LikelyCause::LostNode);
    lost.clone().add_hits().add_reads(50.0, 0, Cause::NodeFailed).expect_cause(LikelyCause::LostNode);
    lost.clone().add_reads(100.0, 1, Cause::NotFound).expect_cause(LikelyCause::ChangingPrefix);
    lost.clone().add_hits().add_removed(50.0, RemovalCause::Quota).expect_cause(LikelyCause::SmallQuota);
    lost.add_reads(100.0, 10, Cause::Deadline).expect_cause(LikelyCause::SlowLink);
    Scenario::new().add_loss(300.0).add_hits().expect_cause(LikelyCause::Healthy);
    let mut later_tenant = Scenario::new().add_loss(20.0).add_hits();
    later_tenant.0.active_seconds = Some(10.0);
    later_tenant.expect_cause(LikelyCause::Healthy);
}

#[test]
fn silent_member_is_lost_and_one_witness_is_not_enough() {
    let healthy = Scenario::new().add_hits();
    let diagnose_with = |third| {
        let answers =
            [Some(healthy.0.clone()), Some(healthy.0.clone()), third].map(|node| (String::new(), node));
        diagnose_tenant(&Summary::new(&answers))[0].cause
    };
    assert_eq!(diagnose_with(None), LikelyCause::LostNode);
    assert_eq!(diagnose_with(Some(healthy.clone().add_loss(5.0).0)), LikelyCause::Healthy);
}

#[test]
fn short_window_decides_unless_it_has_few_reads() {
    let mut scenario = Scenario::new().add_hits().add_removed(100.0, RemovalCause::Quota);
    scenario.0.windows[0] = Scenario::new().add_hits().0.windows[0].clone();
    scenario.expect_cause(LikelyCause::Healthy);
    scenario.0.windows[0] = Scenario::new().add_reads(1.0, 36, Cause::NotFound).0.windows[0].clone();
    scenario.expect_cause(LikelyCause::SmallQuota);
}

#[test]
fn few_reads_show_a_sudden_drop() {
    let mut scenario = Scenario::new().add_hits();
    scenario.0.windows[0] = Scenario::new().add_reads(2.0, 3, Cause::Deadline).0.windows[0].clone();
    scenario.expect_cause(LikelyCause::SlowLink);
}
