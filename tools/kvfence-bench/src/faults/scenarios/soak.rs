//! Faults of every kind in a random order, with a measured interval after each.

use std::time::Instant;

use anyhow::Result;
use clap::ValueEnum;
use rand::Rng;
use rand::seq::SliceRandom;

use super::millis;
use super::tenants::purge_without_hidden_nodes;
use crate::faults::content::Model;
use crate::faults::harness::{Harness, LoadId};
use crate::faults::history::{Record, Span};
use crate::faults::proxy::{Flow, Proxy};

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Fault {
    PauseNode,
    CutOffClients,
    FlipBits,
    CrashNode,
    CutFrames,
    Trickle,
    CutOffStore,
    LeaveAndRejoin,
    PauseClient,
    KillWriter,
    PauseStore,
    WipeStore,
    Purge,
}

pub fn inject_each_fault(harness: &mut Harness) -> Result<()> {
    let loads = harness.start_default_loads()?;
    for &fault in Fault::value_variants().iter().take(harness.select_form(4, usize::MAX)) {
        inject_fault(harness, fault, loads[0])?;
    }
    Ok(())
}

pub fn inject_random_faults(harness: &mut Harness) -> Result<()> {
    let started_at = Instant::now();
    let loads = harness.start_default_loads()?;
    let mut faults = Vec::new();
    while started_at.elapsed() < harness.settings.duration {
        if faults.is_empty() {
            faults.extend_from_slice(Fault::value_variants());
            faults.shuffle(&mut harness.random);
        }
        let recovered = inject_fault(harness, faults.remove(0), loads[0])?;
        let end = harness.run_for(harness.select_form(millis(0), millis(2000))).end;
        harness.history.append(&Record::Interval(Span { end, ..recovered }));
    }
    Ok(())
}

/// Injects `fault` for a random time, and returns a period after the recovery.
fn inject_fault(harness: &mut Harness, fault: Fault, load: LoadId) -> Result<Span> {
    let node_count = harness.testbed.links.len();
    let index = harness.random.random_range(0..node_count);
    // Node 0 is never restarted, so that a leak accumulates in it.
    let restart_index = harness.random.random_range(1..node_count);
    let duration = harness.get_member_timeout().mul_f64(harness.random.random_range(0.2..2.0));
    let mean_gap_bytes = 40 * harness.settings.block_bytes;
    let flow = match fault {
        Fault::FlipBits => Flow::FlipBits { mean_gap_bytes },
        Fault::CutFrames => Flow::Cut { mean_gap_bytes },
        Fault::Trickle => Flow::Trickle { byte_count: mean_gap_bytes / 100, interval: millis(5) },
        _ => Flow::Hold,
    };
    let (requests, responses) =
        [(flow, flow), (flow, Flow::Pass), (Flow::Pass, flow)][harness.random.random_range(0..3)];
    harness.add_note(format!(
        "{fault:?} for {duration:?}: node {index} or {restart_index}, {requests:?}, {responses:?}"
    ));
    let links = &harness.testbed.links[index];
    match fault {
        Fault::PauseNode => harness.pause_node(index)?,
        Fault::CutOffClients | Fault::FlipBits | Fault::CutFrames | Fault::Trickle => {
            links.front.set_flows(requests, responses);
        }
        Fault::CutOffStore => links.store.iter().for_each(|proxy| proxy.set_flows(requests, responses)),
        Fault::CrashNode => harness.testbed.kill_node(restart_index)?,
        Fault::LeaveAndRejoin => harness.testbed.terminate_node(restart_index)?,
        Fault::PauseClient => harness.get_load_process(load)?.pause()?,
        Fault::PauseStore => harness.testbed.pause_store()?,
        Fault::WipeStore => {
            let epoch = harness.testbed.find_epoch(index);
            harness.testbed.wipe_store()?;
            harness.testbed.wait_for_removal(epoch)?;
        }
        // The ring has all nodes, but after a wipe or an outage none of them can know that.
        Fault::Purge => _ = purge_without_hidden_nodes(harness, &Model::new(0).fields.tenant)?,
        Fault::KillWriter => {
            let mut spec = harness.create_load_spec();
            spec.workload.write_ahead = Some(millis(1000));
            let writer = harness.start_load("writer", &spec)?;
            harness.run_for(duration / 4);
            harness.kill_load(writer);
        }
    }
    harness.run_for(duration);
    match fault {
        Fault::PauseNode => harness.resume_node(index)?,
        Fault::CrashNode | Fault::LeaveAndRejoin => harness.testbed.respawn_node(restart_index)?,
        Fault::PauseClient => harness.get_load_process(load)?.resume()?,
        Fault::PauseStore => harness.testbed.resume_store()?,
        _ => {}
    }
    let links = &harness.testbed.links[index];
    links.store.iter().chain([&links.front]).for_each(Proxy::clear_faults);
    harness.expect_recovery(&format!("{fault:?}"))
}
