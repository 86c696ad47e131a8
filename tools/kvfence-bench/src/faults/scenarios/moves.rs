//! Faults and purges while a block is on its way between two nodes.

use anyhow::Result;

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

/// Starts the nodes that were killed or are leaving again.
fn restore_ring(harness: &mut Harness) -> Result<()> {
    let running = harness.testbed.list_running_nodes();
    for index in (0..harness.testbed.links.len()).filter(|index| !running.contains(index)) {
        harness.testbed.wait_for_exit(index)?;
        harness.testbed.respawn_node(index)?;
    }
    harness.testbed.wait_for_full_ring()
}

/// Reads all copies of the default loads' prompts, also of those that left the workload during the moves.
fn audit_default_prompts(harness: &mut Harness) -> Result<()> {
    let mut workload = harness.create_load_spec().workload;
    workload.prompt_count += 10 * workload.prompts_per_second;
    harness.audit_copies(&workload)
}

/// Calls `start_moves` for each fault, which affects node 0 or the other side of its moves.
fn run_rounds(harness: &mut Harness, start_moves: fn(&mut Harness) -> Result<()>) -> Result<()> {
    harness.history.append(&Record::MinMovedCount(500));
    harness.start_default_loads()?;
    // Readers still find the trapped blocks on the sender, so no writer takes over their reservations.
    start_moves(harness)?;
    harness.add_note("delay a move beyond the sender's lease");
    harness.run_for(harness.get_member_timeout());
    release_moves(harness);
    restore_ring(harness)?;
    // Only one block of each connection was delayed, and the loads may never read it from its receiver.
    audit_default_prompts(harness)?;

    let workload = start_tenants(harness)?.workload;
    for fault in [Fault::Fence, Fault::Pause, Fault::Kill] {
        for index in [MOVING_NODE, 1] {
            harness.run_for(millis(500));
            start_moves(harness)?;
            interrupt_moves(harness, index, fault, &workload)?;
            restore_ring(harness)?;
            harness.audit_copies(&workload)?;
        }
    }
    audit_past_max_age(harness, &workload)?;
    harness.expect_recovery("the interrupted moves").map(drop)
}

/// Flips bits in the blocks that a draining node sends to the others.
fn corrupt_moves(harness: &mut Harness) -> Result<()> {
    // A client would report a damaged block, and its node would remove it before the audit.
    harness.stop_loads()?;
    harness.add_note("drain node 0 through a link that flips bits");
    let flow = Flow::FlipBits { mean_gap_bytes: 64 << 10 };
    harness.testbed.links[MOVING_NODE].front.set_flows(Flow::Pass, flow);
    harness.testbed.terminate_node(MOVING_NODE)?;
    let flip_count = harness.testbed.links[MOVING_NODE].front.get_event_count(Event::FlippedBit);
    harness.require(flip_count > 0, format!("{flip_count} flipped bits in moves"));
    audit_default_prompts(harness)
}

pub fn interrupt_drains(harness: &mut Harness) -> Result<()> {
    run_rounds(harness, |harness| {
        harness.add_note("drain node 0");
        trap_moves(harness, &[MOVING_NODE], |harness| harness.testbed.begin_termination(MOVING_NODE))
    })?;
    corrupt_moves(harness)
}

pub fn interrupt_joins(harness: &mut Harness) -> Result<()> {
    run_rounds(harness, |harness| {
        harness.add_note("kill node 0, and start it again once the others have its keys");
        let epoch = harness.testbed.find_epoch(MOVING_NODE);
        harness.testbed.kill_node(MOVING_NODE)?;
        harness.testbed.wait_for_removal(epoch)?;
        harness.run_for(millis(1000));
        trap_moves(harness, &[1], |harness| harness.testbed.respawn_node(MOVING_NODE))
    })
}
