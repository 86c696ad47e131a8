//! Links that go silent, slow down or damage bytes.

use anyhow::{Context, Result};
use kvfence_core::frame::PROTOCOL_VERSION;
use kvfence_core::rendezvous::Ranking;

use super::millis;
use crate::faults::content::Prompt;
use crate::faults::harness::{FAILED_READS, HITS, Harness};
use crate::faults::history::{Operation, Record, Span, Status, read_time};
use crate::faults::load::Workload;
use crate::faults::proxy::{Event, Faults, Flow};

const CUTOFFS: [(&str, Flow, Flow); 3] = [
    ("requests", Flow::Hold, Flow::Pass),
    ("responses", Flow::Pass, Flow::Hold),
    ("both directions", Flow::Hold, Flow::Hold),
];

pub fn cut_off_clients(harness: &mut Harness) -> Result<()> {
    harness.history.append(&Record::BlocksAreKept);
    harness.start_default_loads()?;
    for (index, (direction, requests, responses)) in CUTOFFS.into_iter().enumerate() {
        harness.add_note(format!("hold {direction} between the clients and node {index}"));
        harness.testbed.links[index].front.set_flows(requests, responses);
        let span = harness.run_for(harness.get_member_timeout() * 3 / 2);
        harness.testbed.links[index].front.clear_faults();
        let node = harness.testbed.get_node_name(index);
        harness.expect_blocks(format!("failed reads without {direction}"), span, FAILED_READS, |blocks| {
            blocks.node = Some(node);
        });
        harness.expect_hit_rate("from the other nodes", span, 0.2);
        harness.expect_recovery(&format!("a cutoff of {direction}"))?;
    }
    Ok(())
}

/// The clients still reach the node, so only its lease and their checks stop it from serving.
pub fn cut_off_store(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    for (index, (direction, requests, responses)) in CUTOFFS.into_iter().enumerate() {
        harness.add_note(format!("hold {direction} between node {index} and the store"));
        let (epoch, start) = (harness.testbed.find_epoch(index), read_time());
        harness.testbed.links[index].store.iter().for_each(|proxy| proxy.set_flows(requests, responses));
        if requests == Flow::Hold {
            harness.testbed.wait_for_removal(epoch)?;
            harness.run_for(millis(500));
        } else {
            // Heartbeats that arrive may keep the registration, but the node cannot know that.
            harness.run_for(harness.get_member_timeout() * 2);
        }
        let is_fenced = harness.testbed.connect_directly(index)?.fetch_grant()?.is_none();
        harness.require(is_fenced, format!("the node has no lease without {direction}"));
        let fenced = (Operation::Restore, &[Status::Fenced][..]);
        harness.expect_blocks(
            format!("fenced reads without {direction}"),
            Span::until_now(start),
            fenced,
            |_| (),
        );
        harness.testbed.links[index].store.iter().for_each(|proxy| proxy.clear_faults());
        harness.expect_recovery(&format!("a cutoff of {direction}"))?;
    }
    Ok(())
}

/// Steady progress keeps the circuit breaker closed, so only deadlines and leases end these calls.
pub fn trickle_responses(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    harness.add_note("node 0 sends one byte at a time");
    let flow = Flow::Trickle { byte_count: 1, interval: millis(1) };
    harness.testbed.links[0].front.set_flows(Flow::Pass, flow);
    let span = harness.run_for(millis(3000));
    harness.testbed.links[0].front.clear_faults();
    harness.expect_blocks("timeouts behind one byte at a time", span, FAILED_READS, |blocks| {
        blocks.min_count = 4
    });
    harness.expect_recovery("the trickle")?;

    // Single blocks that take longer to arrive than the node stays in the ring.
    let transfer_time = harness.get_member_timeout() * 2;
    let mut spec = harness.create_load_spec();
    (spec.thread_count, spec.client_count) = (32, 32);
    // One pause of the proxy for the default stall timeout would end all transfers before the lease does.
    spec.stall_timeout = Some(transfer_time * 2);
    // Each piece holds a whole frame header, which the client counts as progress.
    let byte_count = 1 << 10;
    spec.workload.models[0].block_bytes = 64 * byte_count;
    (spec.workload.max_blocks, spec.workload.prompt_count, spec.workload.prompts_per_second) = (1, 60, 1);
    spec.workload.request_rate = 20.0;
    spec.workload.timeout = transfer_time * 2;
    // The workload has only about 16 keys, so a fixed node could have none of them.
    let index = find_busiest_node(harness, &spec.workload)?;
    let first_connection = harness.testbed.links[index].front.get_event_count(Event::AcceptedConnection);
    let slow_reader = harness.start_load("slow-reader", &spec)?;
    harness.run_for(millis(500));
    harness.add_note(format!("node {index} trickles and loses the store"));
    let epoch = harness.testbed.find_epoch(index);
    let links = &harness.testbed.links[index];
    // The other clients would report the node as slow, which ends the transfers early.
    let connections = Some(first_connection..links.front.get_event_count(Event::AcceptedConnection));
    let responses = Flow::Trickle { byte_count, interval: transfer_time / 64 };
    links.front.set_faults(Faults { responses, connections, ..Faults::default() });
    links.store.iter().for_each(|proxy| proxy.set_flows(Flow::Hold, Flow::Hold));
    let in_transfer = harness.run_for(harness.get_member_timeout() / 2).end;
    let count_pieces =
        |harness: &Harness| harness.testbed.links[index].front.get_event_count(Event::TrickledWrite);
    let initial_count = count_pieces(harness);
    harness.testbed.wait_for_removal(epoch)?;
    let piece_count = count_pieces(harness) - initial_count;
    harness.require(piece_count >= 32, format!("{piece_count} pieces of blocks as the lease ended"));
    // These calls end fenced or continue on another candidate. A hit from the removed epoch would violate I3.
    let span = Span { start: in_transfer, end: in_transfer };
    harness.expect_blocks("transfers that began under a lease", span, (Operation::Restore, &[]), |blocks| {
        (blocks.process_id, blocks.min_count) = (Some(slow_reader), 8);
    });
    harness.run_for(transfer_time / 2);
    let links = &harness.testbed.links[index];
    links.store.iter().chain([&links.front]).for_each(|proxy| proxy.clear_faults());
    harness.stop_load(slow_reader)?;
    harness.expect_recovery("the removal").map(drop)
}

/// Returns the index of the node that is the first target of the most first blocks of `workload`.
fn find_busiest_node(harness: &Harness, workload: &Workload) -> Result<usize> {
    let ring = harness.testbed.observer.get_ring();
    let ranking = Ranking::new(&ring);
    let find_owner = |prompt: &Prompt| Some(ring.members[ranking.find_owners(&prompt.keys)?[0]].epoch);
    let owners = Vec::from_iter(workload.list_prompts()?.iter().map(find_owner));
    let count_blocks =
        |&index: &usize| owners.iter().filter(|&&owner| owner == harness.testbed.find_epoch(index)).count();
    harness.testbed.list_running_nodes().into_iter().max_by_key(count_blocks).context("no node is running")
}

pub fn corrupt_streams(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    // Another process turns its prompts over quickly, so that requests carry payload too.
    let mut spec = harness.create_load_spec();
    spec.workload.models[0].fields.tenant = "writer".into();
    (spec.workload.prompt_count, spec.workload.prompts_per_second) = (30, 30);
    harness.start_load("writer", &spec)?;
    let mean_gap_bytes = 40 * harness.settings.block_bytes;
    let (flip, cut) = (Flow::FlipBits { mean_gap_bytes }, Flow::Cut { mean_gap_bytes: 4 * mean_gap_bytes });
    let frequent_cut = Flow::Cut { mean_gap_bytes: 4 * harness.settings.block_bytes };
    let phases = [
        (
            "flipped response bits",
            Flow::Pass,
            flip,
            Event::FlippedBit,
            (Operation::Restore, &[Status::Corrupt][..]),
        ),
        ("flipped request bits", flip, Flow::Pass, Event::FlippedBit, (Operation::Store, &[Status::Refused])),
        ("cut responses", Flow::Pass, cut, Event::CutConnection, HITS),
        (
            "cut responses and retries",
            Flow::Pass,
            frequent_cut,
            Event::CutConnection,
            (Operation::Restore, &[Status::Unavailable]),
        ),
        ("cut requests", cut, Flow::Pass, Event::CutConnection, (Operation::Store, &[Status::Committed])),
        (
            "cut requests and retries",
            frequent_cut,
            Flow::Pass,
            Event::CutConnection,
            (Operation::Store, &[Status::Unknown]),
        ),
    ];
    for (description, requests, responses, event, selection) in phases {
        harness.add_note(description);
        let count_events = |harness: &Harness| -> u64 {
            harness.testbed.links.iter().map(|links| links.front.get_event_count(event)).sum()
        };
        let initial_count = count_events(harness);
        for links in &harness.testbed.links {
            links.store.iter().chain([&links.front]).for_each(|proxy| proxy.set_flows(requests, responses));
        }
        let span = harness.run_for(harness.select_form(millis(2500), millis(8000)));
        let event_count = count_events(harness) - initial_count;
        harness.require(event_count >= 5, format!("{event_count} {description}"));
        harness.expect_blocks(format!("{:?} after {description}", selection.1[0]), span, selection, |_| ());
        if selection == HITS {
            // A client repeats a read on a new connection.
            harness.expect_hit_rate(&format!("with {description}"), span, 0.7);
        }
    }
    for links in &harness.testbed.links {
        links.store.iter().chain([&links.front]).for_each(|proxy| proxy.clear_faults());
    }
    harness.expect_recovery("the corruption").map(drop)
}

pub fn mismatch_versions(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    for (index, version) in [PROTOCOL_VERSION - 1, PROTOCOL_VERSION + 1].into_iter().enumerate() {
        harness.add_note(format!("requests to node {index} have protocol version {version}"));
        harness.testbed.links[index]
            .front
            .set_faults(Faults { protocol_version: Some(version), ..Faults::default() });
        let span = harness.run_for(millis(1500));
        harness.testbed.links[index].front.clear_faults();
        let node = harness.testbed.get_node_name(index);
        let selection = (Operation::Restore, &[Status::Unavailable][..]);
        harness.expect_blocks(format!("reads refused for version {version}"), span, selection, |blocks| {
            blocks.node = Some(node);
        });
        let counters = harness.testbed.connect_directly(index)?.fetch_status()?.counters;
        let count = counters.connection_errors.get("version_mismatch").copied().unwrap_or(0);
        harness.require(count > 0, format!("the node counted {count} version mismatches"));
        harness.expect_recovery("the mismatch")?;
    }
    Ok(())
}
