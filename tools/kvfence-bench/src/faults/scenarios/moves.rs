//! Faults and purges while a block is on its way between two nodes.

use anyhow::Result;
use kvfence_core::credential::Claims;

use super::copies::{audit_past_max_age, start_tenants};
use super::millis;
use super::tenants::purge_tenant;
use crate::faults::harness::Harness;
use crate::faults::history::Record;
use crate::faults::load::Workload;
use crate::faults::load_only::PURGED_TENANT;
use crate::faults::proxy::{Event, Faults, Flow};
use crate::faults::testbed::wait_until;

/// Node 0 is the sender or the receiver of all moves. Purges go through the last node.
const MOVING_NODE: usize = 0;

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// For longer than the lease.
    Pause,
    Kill,
    /// The node cannot reach the membership store, so it misses the purge while its lease runs.
    Fence,
}

/// Starts moves by `start_moves`, and returns once a block from one of `senders` lacks only its last byte.
fn trap_moves(
    harness: &mut Harness,
    senders: &[usize],
    start_moves: impl FnOnce(&mut Harness) -> Result<()>,
) -> Result<()> {
    let count_trapped = |harness: &Harness| {
        senders
            .iter()
            .map(|&index| harness.testbed.links[index].front.get_event_count(Event::TrappedMove))
            .sum::<u64>()
    };
    let initial_count = count_trapped(harness);
    for &index in senders {
        harness.testbed.links[index].front.set_faults(Faults { traps_moves: true, ..Faults::default() });
    }
    start_moves(harness)?;
    wait_until("a move is trapped", || Ok(count_trapped(harness) > initial_count))
}

fn release_moves(harness: &Harness) {
    harness.testbed.links.iter().for_each(|links| links.front.clear_faults());
}

fn set_store_flow(harness: &Harness, index: usize, flow: Flow) {
    harness.testbed.links[index].store.iter().for_each(|proxy| proxy.set_flows(flow, flow));
}

/// Injects `fault` into node `index`, and releases the trapped moves during a purge.
fn interrupt_moves(harness: &mut Harness, index: usize, fault: Fault, workload: &Workload) -> Result<()> {
    harness.add_note(format!("{fault:?} node {index} in the middle of a move"));
    let member_timeout = harness.get_member_timeout();
    match fault {
        Fault::Pause => harness.pause_node(index)?,
        Fault::Kill => harness.testbed.kill_node(index)?,
        Fault::Fence => set_store_flow(harness, index, Flow::Hold),
    }
    purge_tenant(harness, PURGED_TENANT, None, |harness| {
        // The other nodes apply the purge with their next heartbeat.
        harness.run_for(member_timeout / 4);
        if let Fault::Pause = fault {
            harness.run_for(member_timeout * 3 / 4);
            release_moves(harness);
            harness.run_for(millis(50));
            harness.resume_node(index)?;
        }
        release_moves(harness);
        Ok(())
    })?;
    harness.audit_copies(workload)?;
    set_store_flow(harness, index, Flow::Pass);
    Ok(())
}

/// Runs `round` for each fault, on node 0 and on the other side of its moves.
fn run_rounds(
    harness: &mut Harness,
    round: fn(&mut Harness, usize, Fault, &Workload) -> Result<()>,
) -> Result<()> {
    harness.history.append(&Record::MinMovedCount(500));
    harness.start_default_loads()?;
    let workload = start_tenants(harness)?.workload;
    for fault in [Fault::Fence, Fault::Pause, Fault::Kill] {
        for index in [MOVING_NODE, 1] {
            harness.run_for(millis(500));
            round(harness, index, fault, &workload)?;
            for index in 0..harness.testbed.links.len() {
                if harness.testbed.cluster.nodes[index].process.get_exit_status()?.is_some() {
                    harness.testbed.respawn_node(index)?;
                }
            }
            harness.testbed.wait_for_full_ring()?;
            harness.audit_copies(&workload)?;
        }
    }
    audit_past_max_age(harness, &workload)?;
    harness.expect_recovery("the interrupted moves").map(drop)
}

/// Flips bits in the blocks that a draining node sends to the others.
fn corrupt_moves(harness: &mut Harness, workload: &Workload) -> Result<()> {
    harness.add_note("drain node 0 through a link that flips bits");
    let front = &harness.testbed.links[MOVING_NODE].front;
    let (responses, claims) = (Flow::FlipBits { mean_gap_bytes: 64 << 10 }, Some(Claims::UNRESTRICTED));
    front.set_faults(Faults { responses, claims, ..Faults::default() });
    harness.testbed.terminate_node(MOVING_NODE)?;
    let flip_count = harness.testbed.links[MOVING_NODE].front.get_event_count(Event::FlippedBit);
    harness.require(flip_count > 0, format!("{flip_count} flipped bits in moves"));
    release_moves(harness);
    harness.audit_copies(workload)
}

pub fn interrupt_drains(harness: &mut Harness) -> Result<()> {
    run_rounds(harness, |harness, index, fault, workload| {
        harness.add_note("drain node 0");
        trap_moves(harness, &[MOVING_NODE], |harness| harness.testbed.begin_termination(MOVING_NODE))?;
        interrupt_moves(harness, index, fault, workload)?;
        harness.testbed.wait_for_exit(MOVING_NODE).map(drop)
    })?;
    corrupt_moves(harness, &harness.create_load_spec().workload)
}

pub fn interrupt_joins(harness: &mut Harness) -> Result<()> {
    run_rounds(harness, |harness, index, fault, workload| {
        harness.add_note("kill node 0, and start it again once the others have its keys");
        let epoch = harness.testbed.find_epoch(MOVING_NODE);
        harness.testbed.kill_node(MOVING_NODE)?;
        harness.testbed.wait_for_removal(epoch)?;
        harness.run_for(millis(1000));
        trap_moves(harness, &[1], |harness| harness.testbed.respawn_node(MOVING_NODE))?;
        interrupt_moves(harness, index, fault, workload)
    })
}
