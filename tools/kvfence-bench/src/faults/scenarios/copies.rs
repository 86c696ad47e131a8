//! Purges and maximum ages while keys are on several nodes, or reach nodes that have just started.

use std::time::{Duration, Instant};

use anyhow::Result;
use kvfence_core::credential::{Claims, Rights};
use kvfence_core::ring::Ring;

use super::millis;
use super::tenants::{purge_tenant, purge_without_hidden_nodes};
use crate::faults::auditor::AUDITOR_ID;
use crate::faults::harness::{FAILED_READS, HITS, Harness, LoadSpec};
use crate::faults::history::{Operation, Record, Span, Status, read_time, to_micros};
use crate::faults::load::Workload;
use crate::faults::load_only::{EXPIRING_TENANT, PURGED_TENANT};
use crate::faults::proxy::{Faults, Flow};
use crate::faults::testbed::TestbedConfig;

const MAX_AGE: Duration = Duration::from_secs(3);
/// No reader stores its prompts, so every hit is on a stream.
const STREAMED_TENANT: &str = "streamed";
const AUDIT_INTERVAL: Duration = Duration::from_millis(100);

pub fn set_max_age(config: &mut TestbedConfig) {
    config.node_arguments.push(format!("--tenant-max-age={EXPIRING_TENANT}={}ms", MAX_AGE.as_millis()));
}

/// Returns a load of few prompts, which share their first blocks and so split their runs.
fn create_spec(harness: &Harness, tenants: &[&str]) -> LoadSpec {
    let mut spec = harness.create_load_spec();
    let derive_model = |tenant: &&str| {
        spec.workload.models[0].derive_variant(|model| model.fields.tenant = (*tenant).into())
    };
    spec.workload.models = tenants.iter().map(derive_model).collect();
    (spec.workload.prompt_count, spec.workload.prompts_per_second) = (24, 1);
    spec
}

/// Starts a load on a tenant with a maximum age and on one for purges, and returns its specification.
pub(super) fn start_tenants(harness: &mut Harness) -> Result<LoadSpec> {
    harness.history.append(&Record::MaxAge { tenant: EXPIRING_TENANT.into(), max_age: to_micros(MAX_AGE) });
    let spec = create_spec(harness, &[EXPIRING_TENANT, PURGED_TENANT]);
    harness.start_load("tenants", &spec)?;
    Ok(spec)
}

/// Reads all copies of `workload` again and again, for long enough that a renewed age shows.
pub(super) fn audit_past_max_age(harness: &mut Harness, workload: &Workload) -> Result<()> {
    audit_for(harness, workload, MAX_AGE, |_| Ok(()))
}

fn audit_for(
    harness: &mut Harness,
    workload: &Workload,
    duration: Duration,
    step: impl Fn(&mut Harness) -> Result<()>,
) -> Result<()> {
    let end = Instant::now() + duration;
    while Instant::now() < end {
        step(harness)?;
        harness.audit_copies(workload)?;
        harness.run_for(AUDIT_INTERVAL);
    }
    Ok(())
}

/// Offers each node a random prompt of `workload`. `ring` is passed to [`Auditor::put_copies`].
///
/// [`Auditor::put_copies`]: crate::faults::auditor::Auditor::put_copies
fn put_on_each_node(harness: &mut Harness, workload: &Workload, ring: Option<&Ring>) -> Result<()> {
    let mut nodes = harness.connect_to_nodes()?;
    (0..nodes.len()).try_for_each(|index| {
        harness.auditor.put_copies(&mut nodes, index, &workload.draw_prompt(&mut harness.random)?, ring)
    })
}

/// Starts two writers that store the same prompts 1.5 s apart, and returns those prompts.
///
/// The later prompts of a group split their run. The second writer stores one of them just after the group's first
/// prompt has expired, so without a split, beside its older copy. Each model gives one such put for each group.
fn start_duplicating_writers(harness: &mut Harness, base: &Workload) -> Result<Workload> {
    let derive_model =
        |index| base.models[0].derive_variant(|model| model.fields.model_version = format!("split-{index}"));
    let workload = Workload {
        models: (0..6).map(derive_model).collect(),
        prompt_count: 10,
        prompts_per_second: 2,
        min_blocks: 3,
        max_blocks: 3,
        write_ahead: Some(MAX_AGE / 2),
        ..base.clone()
    };
    let mut spec = LoadSpec { thread_count: 2, workload: workload.clone(), ..harness.create_load_spec() };
    harness.start_load("first-writer", &spec)?;
    spec.workload.write_ahead = Some(millis(0));
    harness.start_load("second-writer", &spec)?;
    Ok(workload)
}

/// Besides the load's own puts after splits, joins and restarts, the auditor puts random prompts on every target.
pub fn put_duplicates(harness: &mut Harness) -> Result<()> {
    harness.history.append(&Record::MinDuplicateCount(100));
    start_tenants(harness)?;
    let workload = create_spec(harness, &[EXPIRING_TENANT]).workload;
    let split_workload = start_duplicating_writers(harness, &workload)?;
    let put_duplicate = |harness: &mut Harness| {
        put_on_each_node(harness, &workload, None)?;
        harness.audit_copies(&split_workload)
    };
    audit_for(harness, &workload, MAX_AGE * harness.select_form(1, 4), put_duplicate)?;
    harness.add_note("add two nodes");
    harness.testbed.add_nodes(2)?;
    audit_for(harness, &workload, MAX_AGE, put_duplicate)?;
    harness.add_note("kill and restart node 0");
    harness.testbed.respawn_node(0)?;
    harness.testbed.wait_for_full_ring()?;
    audit_for(harness, &workload, MAX_AGE, put_duplicate)?;
    audit_past_max_age(harness, &workload)
}

/// Streams begin before a purge, and release their blocks to nodes that never saw it.
pub fn start_nodes_after_purges(harness: &mut Harness) -> Result<()> {
    let tenants = start_tenants(harness)?;
    let mut spec = create_spec(harness, &[STREAMED_TENANT]);
    let audited = Workload { prompt_count: 60, min_blocks: 48, ..spec.workload.clone() };
    spec.workload = Workload { request_rate: 0.0, write_ahead: Some(millis(0)), ..audited.clone() };
    spec.thread_count = 1;
    let writer = harness.start_load("stream-writer", &spec)?;
    let mut holding = spec.clone();
    (holding.workload.request_rate, holding.workload.holds_stores) = (10.0, true);

    type Fault = fn(&mut Harness) -> Result<()>;
    let restart_all: Fault =
        |harness| (0..harness.testbed.links.len()).try_for_each(|index| harness.testbed.respawn_node(index));
    let faults: [(&str, Fault); 3] = [
        ("four joins", |harness| harness.testbed.add_nodes(4)),
        ("a restart of all nodes", restart_all),
        ("the loss of the purge log", |harness| {
            harness.testbed.wipe_store()?;
            (0..harness.testbed.links.len()).try_for_each(|index| harness.testbed.respawn_node(index))
        }),
    ];
    for (description, inject_fault) in faults {
        harness.set_workload(writer, &holding)?;
        harness.run_for(millis(1000));
        // After the restart of all nodes, nobody else can know that the earlier processes have stopped.
        let purge = purge_without_hidden_nodes(harness, STREAMED_TENANT)?;
        harness.add_note(description);
        let epochs: Vec<_> =
            harness.testbed.observer.get_ring().members.iter().map(|member| member.epoch).collect();
        inject_fault(harness)?;
        harness.testbed.wait_for_full_ring()?;
        let ring = harness.testbed.observer.get_ring();
        harness.require(
            ring.members.iter().any(|member| !epochs.contains(&member.epoch)),
            format!("new epochs after {description}"),
        );
        // The writer's clients learn the ring from their own calls.
        harness.run_for(millis(1000));
        harness.set_workload(writer, &spec)?;
        harness.run_for(spec.workload.timeout);
        let refused = (Operation::Store, &[Status::Refused][..]);
        harness.expect_blocks(
            format!("refused blocks of a stream after {description}"),
            purge,
            refused,
            |blocks| {
                blocks.process_id = Some(writer);
            },
        );
        harness.audit_copies(&audited)?;
    }

    // A stream that begins after the purges is stored, and the audit finds it.
    let start = read_time();
    harness.set_workload(writer, &holding)?;
    harness.run_for(millis(1000));
    harness.set_workload(writer, &spec)?;
    harness.run_for(spec.workload.timeout);
    harness.audit_copies(&audited)?;
    harness.expect_blocks("hits on a later stream", Span::until_now(start), HITS, |blocks| {
        (blocks.process_id, blocks.tenant) = (Some(AUDITOR_ID), Some(STREAMED_TENANT.into()));
    });
    harness.audit_copies(&tenants.workload)
}

/// Two processes are each cut off from another node and fail over, while a third uses all owners.
pub fn disagree_about_owners(harness: &mut Harness) -> Result<()> {
    harness.history.append(&Record::MinDuplicateCount(100));
    let spec = start_tenants(harness)?;
    let mut cut_off = Vec::new();
    for index in 0..2 {
        // The last tenant only tells the proxies whose connection it is.
        let tenants = [EXPIRING_TENANT, PURGED_TENANT, &format!("client-{index}")].map(String::from).into();
        let claims = Claims { tenants: Some(tenants), rights: Rights::ReadWrite };
        let id = harness
            .start_load(&format!("cut-off-{index}"), &LoadSpec { claims: claims.clone(), ..spec.clone() })?;
        cut_off.push((id, claims));
    }
    harness.run_for(millis(1000));
    // A writer cannot learn the ages on a node that it is cut off from, but a substitute must get its first target's.
    let (expiring, ring) =
        (create_spec(harness, &[EXPIRING_TENANT]).workload, harness.testbed.observer.get_ring());
    let put_on_substitutes = |harness: &mut Harness| put_on_each_node(harness, &expiring, Some(&ring));
    for _ in 0..harness.select_form(2, 4) {
        harness.add_note("cut off one process from node 0 and another from node 1");
        let start = read_time();
        for (links, (_, claims)) in harness.testbed.links.iter().zip(&cut_off) {
            let claims = Some(claims.clone());
            links.front.set_faults(Faults {
                requests: Flow::Hold,
                responses: Flow::Hold,
                claims,
                ..Faults::default()
            });
        }
        audit_for(harness, &spec.workload, MAX_AGE, put_on_substitutes)?;
        // The purge finds the keys on their owners and on the substitutes, and puts in the cut-off connections.
        purge_tenant(harness, PURGED_TENANT, None, |harness| audit_past_max_age(harness, &spec.workload))?;
        harness.audit_copies(&spec.workload)?;
        let span = Span::until_now(start);
        for (index, &(id, _)) in cut_off.iter().enumerate() {
            let (node, other_id) = (harness.testbed.get_node_name(index), cut_off[1 - index].0);
            harness.expect_blocks(format!("hit rate without {node}"), span, HITS, |blocks| {
                (blocks.process_id, blocks.min_share) = (Some(id), 0.5);
            });
            harness.expect_blocks(format!("failed reads of {node}"), span, FAILED_READS, |blocks| {
                (blocks.process_id, blocks.node) = (Some(id), Some(node.clone()));
            });
            harness.expect_blocks(format!("another process's hits from {node}"), span, HITS, |blocks| {
                (blocks.process_id, blocks.node) = (Some(other_id), Some(node));
            });
        }
        harness.add_note("end the cutoffs, so that readers fall back to the substitutes");
        harness.testbed.links.iter().for_each(|links| links.front.clear_faults());
        for (index, &(process_id, _)) in cut_off.iter().enumerate() {
            let (node, span) = (harness.testbed.get_node_name(index), Span::until_now(start));
            harness.history.append(&Record::Cutoff { process_id, node, span });
        }
        audit_for(harness, &spec.workload, MAX_AGE, put_on_substitutes)?;
    }
    Ok(())
}
