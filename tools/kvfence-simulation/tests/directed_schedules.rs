//! Schedules for the defects that few random ones detect. Each breaks an invariant with its defect, and none without.

mod support;

use std::collections::BTreeSet;
use std::time::Duration;

use kvfence_client::{Identity, KeyChain, Operation};
use kvfence_core::membership::PurgeScope;
use kvfence_simulation::{Defect, Fault, HostId, Link, STORE_HOST, Settings, Violation, Workload, World};
use support::{HOUR, SECOND};

/// Two nodes can remove a third while the fourth is paused.
const NODE_COUNT: usize = 4;
const SEED_COUNT: u64 = 16;
/// Enough prompts of one block to reach each node.
const PROMPT_COUNT: u32 = 32;

fn create_keys(tokens: &[u32]) -> KeyChain {
    let builder = Identity::builder("acme", "v1", "layout").block_tokens(1);
    builder.block_bytes(Workload::FEW_BLOCKS.block_bytes).build().unwrap().derive_keys(tokens).unwrap()
}

/// A cluster whose one client makes only the calls of its schedule.
struct Run {
    world: World,
    hosts: Vec<HostId>,
    client_host: HostId,
    group: usize,
}

impl Run {
    fn start(seed: u64, defect: Option<Defect>) -> Self {
        let settings =
            Settings { client_count: 0, stall_timeout: SECOND * 2, defect, ..Settings::new(NODE_COUNT) };
        let mut world = World::new(seed, settings);
        world.run_until(SECOND * 10, World::has_converged).unwrap();
        let workload =
            Workload { compute_time_per_block: HOUR, timeout: SECOND * 30, ..Workload::FEW_BLOCKS };
        let (hosts, group) = (world.list_node_hosts(), world.add_clients(1, workload));
        world.set_load_factor(group, 0.0);
        world.run_for(SECOND * 2 + Duration::from_millis(seed * 97));
        Self { world, client_host: hosts[NODE_COUNT - 1] + 1, hosts, group }
    }

    /// Runs `operation` on each prompt.
    fn run_calls(&mut self, operation: Operation) {
        (0..PROMPT_COUNT)
            .for_each(|token| _ = self.world.run_call(self.group, operation, create_keys(&[token])));
    }

    fn start_purge(&mut self) {
        let scope = PurgeScope { tenant: "acme".into(), model_version: None };
        self.world.inject_fault(Fault::Purge(self.hosts[1], scope));
    }
}

#[track_caller]
fn check_detection(run_schedule: fn(&mut Run), defect: Defect, expected: Violation) {
    let list_violations = |seed, defect| {
        let mut run = Run::start(seed, defect);
        run_schedule(&mut run);
        run.world.get_violations().clone()
    };
    (0..SEED_COUNT).for_each(|seed| assert_eq!(list_violations(seed, None), BTreeSet::new(), "seed {seed}"));
    let count =
        (0..SEED_COUNT).filter(|seed| list_violations(*seed, Some(defect)).contains(&expected)).count();
    println!("{defect:?}: detected by {count} of {SEED_COUNT} seeds");
    assert!(count > 0, "no seed detects {defect:?}");
}

/// The client is paused while the blocks are on their way to it, until a purge has returned.
#[test]
fn renewal_across_a_purge_is_detected() {
    let run_schedule = |run: &mut Run| {
        let (keys, link) = (create_keys(&[0]), Settings::new(0).client_link);
        run.world.run_call(run.group, Operation::Store, keys.clone());
        let slow_link = Link { delay: Duration::from_millis(10), ..link };
        run.world.inject_fault(Fault::SetLink(run.client_host, slow_link));
        run.world.start_call(run.group, Operation::Restore, keys);
        run.world.run_for(slow_link.delay * 3 / 2);
        run.world.inject_fault(Fault::Pause(run.client_host, SECOND * 12));
        run.start_purge();
        run.world.run_for(SECOND * 14);
    };
    check_detection(run_schedule, Defect::RenewAcrossPurge, Violation::PurgedHit);
}

/// A draining node cannot reach the others until they have applied a purge, which it misses.
#[test]
fn move_across_a_purge_is_detected() {
    let run_schedule = |run: &mut Run| {
        run.run_calls(Operation::Store);
        let sender = run.hosts[0];
        run.world.inject_fault(Fault::Cut(vec![sender], run.hosts[1..].to_vec(), SECOND * 5 / 2));
        run.world.inject_fault(Fault::Drain(sender));
        run.world.run_for(SECOND * 5 / 4);
        run.world.inject_fault(Fault::Cut(vec![sender], vec![STORE_HOST], HOUR));
        run.start_purge();
        run.world.run_until(SECOND * 30, |world| world.get_counters().purge_count == 1).unwrap();
        run.run_calls(Operation::Restore);
    };
    check_detection(run_schedule, Defect::MoveAcrossPurge, Violation::PurgedHit);
}

/// A draining node sends blocks near the end of its last lease, and a receiver is paused until the others have removed it.
#[test]
fn move_after_the_removal_of_its_sender_is_detected() {
    let run_schedule = |run: &mut Run| {
        run.run_calls(Operation::Store);
        let (sender, receiver, link) = (run.hosts[0], run.hosts[1], Settings::new(0).node_link);
        let slow_link = Link { delay: Duration::from_millis(10), ..link };
        run.world.inject_fault(Fault::SetLink(sender, slow_link));
        run.world.inject_fault(Fault::Cut(vec![sender], run.hosts[1..].to_vec(), SECOND * 4));
        run.world.inject_fault(Fault::Drain(sender));
        run.world.run_for(SECOND / 2);
        run.world.inject_fault(Fault::Cut(vec![sender], vec![STORE_HOST], HOUR));
        let end = run.world.get_time() + SECOND * 5;
        while run.world.get_counters().move_get_count == 0 && run.world.get_time() < end {
            run.world.run_for(slow_link.delay / 4);
        }
        run.world.inject_fault(Fault::Pause(receiver, SECOND * 4));
        run.world.run_for(SECOND * 5);
    };
    check_detection(run_schedule, Defect::IgnoreSenderLease, Violation::MovedAfterRemoval);
}

/// The client is paused while nodes join and take blocks, and resumes with its old ring.
#[test]
fn hidden_member_revision_is_detected() {
    let run_schedule = |run: &mut Run| {
        run.run_calls(Operation::Store);
        let pause = SECOND * 5 / 2;
        run.world.inject_fault(Fault::Pause(run.client_host, pause));
        (0..3).for_each(|index| run.world.inject_fault(Fault::AddNode(format!("added-{index}"))));
        run.world.run_for(pause);
        (0..PROMPT_COUNT)
            .for_each(|token| run.world.start_call(run.group, Operation::Restore, create_keys(&[token])));
        run.world.run_for(SECOND);
    };
    check_detection(run_schedule, Defect::HideMemberRevision, Violation::FalseMiss);
}
