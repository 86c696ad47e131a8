//! Nodes that crash, join and leave.

use std::net::TcpStream;
use std::time::Instant;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;

use super::millis;
use crate::faults::harness::{FAILED_READS, HITS, Harness};
use crate::faults::history::{Operation, Record, Span, Status, read_time};
use crate::faults::testbed::wait_until;

const MAX_RESTART_ATTEMPTS: usize = 5;

pub fn crash_nodes(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let start = read_time();
    let epoch = harness.testbed.find_epoch(0);
    // A busy machine may start the process too slowly to count as a quick restart.
    let mut restart_time = millis(u64::MAX);
    for _ in 0..MAX_RESTART_ATTEMPTS {
        if restart_time >= millis(200) {
            harness.add_note("kill and restart node 0");
            let killed_at = Instant::now();
            harness.testbed.respawn_node(0)?;
            wait_until("the node listens", || {
                Ok(TcpStream::connect(&harness.testbed.cluster.nodes[0].spec.listen).is_ok())
            })?;
            restart_time = killed_at.elapsed();
        }
    }
    harness
        .require(restart_time < millis(200), format!("the address had a new process after {restart_time:?}"));
    harness.testbed.wait_for_removal(epoch)?;
    harness.expect_blocks("failed reads after the restart", Span::until_now(start), FAILED_READS, |_| ());
    harness.expect_recovery("a quick restart")?;

    harness.add_note("kill half of the nodes");
    let lost_indexes = 0..harness.testbed.links.len() / 2;
    lost_indexes.clone().try_for_each(|index| harness.testbed.kill_node(index))?;
    let span = harness.run_for(millis(1000));
    harness.expect_hit_rate("from the surviving half", span, 0.05);
    harness.expect_recovery("the loss of half of the nodes")?;

    harness.add_note("restart all nodes");
    (0..harness.testbed.links.len()).try_for_each(|index| harness.testbed.respawn_node(index))?;
    harness.expect_recovery("a restart of all nodes").map(drop)
}

pub fn join_and_leave(harness: &mut Harness) -> Result<()> {
    harness.history.append(&Record::BlocksAreKept);
    harness.start_default_loads()?;
    harness.history.append(&Record::MinMovedCount(100));
    put_prompts_anywhere(harness)?;
    harness.add_note("add two nodes");
    let first_added = harness.testbed.links.len();
    harness.testbed.add_nodes(2)?;
    put_prompts_anywhere(harness)?;
    let span = harness.expect_recovery("two joins")?;
    for index in first_added..harness.testbed.links.len() {
        let node = harness.testbed.get_node_name(index);
        harness.expect_blocks(format!("hits from the added {node}"), span, HITS, |blocks| {
            blocks.node = Some(node)
        });
    }
    // Leaving returns keys to nodes that may still have their blocks from before the join.
    for index in [first_added, 0] {
        harness.add_note(format!("terminate node {index}"));
        let epoch = harness.testbed.find_epoch(index);
        harness.testbed.terminate_node(index)?;
        harness.testbed.wait_for_removal(epoch)?;
    }
    harness.expect_recovery("two graceful leaves").map(drop)
}

/// Doubles the ring while two nodes drain and another pauses within its lease. One load is idle meanwhile, so it
/// continues with an old ring, and one starts during the changes.
pub fn overlap_ring_changes(harness: &mut Harness) -> Result<()> {
    harness.history.append(&Record::BlocksAreKept);
    harness.history.append(&Record::MinMovedCount(100));
    let [_, idle_load] = harness.start_default_loads()?;
    for _ in 0..harness.select_form(2, 4) {
        let mut indexes = harness.testbed.list_running_nodes();
        indexes.shuffle(&mut harness.random);
        let (leaving_indexes, paused_index) = (&indexes[..2], indexes[2]);
        put_prompts_anywhere(harness)?;
        harness.get_load_process(idle_load)?.pause()?;
        harness.add_note(format!("terminate nodes {leaving_indexes:?} and add four"));
        harness.testbed.begin_termination(leaving_indexes[0])?;
        harness.testbed.add_nodes(4)?;
        harness.testbed.begin_termination(leaving_indexes[1])?;
        harness.pause_node(paused_index)?;
        harness.run_for(harness.get_member_timeout() / 4);
        harness.resume_node(paused_index)?;
        let new_load = harness.start_load("new", &harness.create_load_spec())?;
        for &index in leaving_indexes {
            let status = harness.testbed.wait_for_exit(index)?;
            harness.require(status.success(), format!("node {index} left with {status}"));
        }
        harness.get_load_process(idle_load)?.resume()?;
        harness.expect_recovery("overlapping joins and drains")?;
        harness.stop_load(new_load)?;
    }
    Ok(())
}

/// Offers each of the load's next prompts to a random node. The load must find every block that the node accepts.
fn put_prompts_anywhere(harness: &mut Harness) -> Result<()> {
    let (mut workload, mut nodes) = (harness.create_load_spec().workload, harness.connect_to_nodes()?);
    for offset in 1..=12 {
        workload.write_ahead = Some(millis(offset * 1000 / workload.prompts_per_second));
        let (prompt, index) =
            (workload.draw_prompt(&mut harness.random)?, harness.random.random_range(0..nodes.len()));
        harness.auditor.put_copies(&mut nodes, index, &prompt, None)?;
    }
    Ok(())
}

pub fn restart_sequentially(harness: &mut Harness) -> Result<()> {
    harness.history.append(&Record::BlocksAreKept);
    harness.start_default_loads()?;
    let start = read_time();
    for index in 0..harness.testbed.links.len() {
        harness.add_note(format!("terminate and restart node {index}"));
        let epoch = harness.testbed.find_epoch(index);
        harness.testbed.terminate_node(index)?;
        harness.testbed.respawn_node(index)?;
        harness.testbed.wait_for_full_ring()?;
        harness.require(harness.testbed.find_epoch(index) != epoch, format!("node {index} has a new epoch"));
        harness.run_for(millis(500));
    }
    let span = Span::until_now(start);
    harness.expect_hit_rate("during the restarts", span, 0.4);
    let permitted_statuses =
        [Status::Hit, Status::Miss, Status::Skipped, Status::Fenced, Status::Timeout, Status::Unavailable];
    harness.expect_blocks(
        "reads that hit or missed",
        span,
        (Operation::Restore, &permitted_statuses),
        |blocks| {
            blocks.min_share = 1.0;
        },
    );
    harness.expect_recovery("the restarts").map(drop)
}
