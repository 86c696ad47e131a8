//! Faults that come from the clients' own behavior.

use anyhow::Result;

use super::millis;
use crate::faults::content::Model;
use crate::faults::harness::{HEALTHY_HIT_RATE, HITS, Harness, LoadSpec};
use crate::faults::history::{Operation, Span, Status, read_time};
use crate::faults::load::Workload;
use crate::faults::proxy::Flow;

type ModelChange = fn(&mut Model);

const MODEL_CHANGES: [(&str, ModelChange); 7] = [
    ("model version", |model| model.fields.model_version = "m-2027-02".into()),
    ("layout", |model| model.fields.layout = "fp8-tp2".into()),
    ("tenant", |model| model.fields.tenant = "other".into()),
    ("extra's value", |model| _ = model.fields.extras.insert("adapter".into(), "b".into())),
    ("extra's name", |model| model.fields.extras = [("salt".into(), "a".into())].into()),
    ("block_tokens", |model| model.block_tokens *= 2),
    ("block_bytes", |model| model.block_bytes *= 2),
];

/// Moves a quarter of the clients, one process after the other, to another identity and back.
pub fn change_identities(harness: &mut Harness) -> Result<()> {
    let mut spec = LoadSpec { thread_count: 2, client_count: 2, ..harness.create_load_spec() };
    spec.workload.models[0].fields.extras.insert("adapter".into(), "a".into());
    spec.workload.prompt_count = 30;
    spec.workload.prompts_per_second = 1;
    let start_load = |index| harness.start_load(&format!("load-{index}"), &spec);
    let loads: Vec<_> = (0..8).map(start_load).collect::<Result<_>>()?;
    let (upgraded, unchanged) = (&loads[..2], loads[2]);
    harness.expect_recovery("the start")?;
    for (field, change) in MODEL_CHANGES {
        harness.add_note(format!("change the {field}"));
        let mut changed = spec.clone();
        change(&mut changed.workload.models[0]);
        let start = read_time();
        for &id in upgraded {
            harness.set_workload(id, &changed)?;
            harness.run_for(millis(300));
        }
        let mixed = harness.run_for(harness.select_form(millis(700), millis(2000)));
        for &id in upgraded {
            harness.set_workload(id, &spec)?;
            harness.run_for(millis(100));
        }
        // The other clients have stored these tokens, so only the changed field explains so many commits.
        let commits = (Operation::Store, &[Status::Committed][..]);
        harness.expect_blocks(
            format!("another {field} starts cold"),
            Span::until_now(start),
            commits,
            |blocks| {
                (blocks.process_id, blocks.min_count) = (Some(upgraded[0]), 100);
            },
        );
        for (group, id, floor) in [("with", upgraded[1], 0.5), ("beside", unchanged, HEALTHY_HIT_RATE)] {
            harness.expect_blocks(format!("hit rate {group} another {field}"), mixed, HITS, |blocks| {
                (blocks.process_id, blocks.min_share) = (Some(id), floor);
            });
        }
    }
    harness.expect_recovery("the last rollback").map(drop)
}

/// Returns a load of another tenant, with large blocks.
fn create_large_load(harness: &Harness, tenant: &str, block_sizes: &[usize]) -> LoadSpec {
    let create_model = |&size| Model::new(size).derive_variant(|model| model.fields.tenant = tenant.into());
    let mut spec = LoadSpec { client_count: 2, ..harness.create_load_spec() };
    spec.workload =
        Workload { models: block_sizes.iter().map(create_model).collect(), max_blocks: 8, ..spec.workload };
    spec
}

/// Cancels calls and lets them time out while a slow link keeps their bytes in flight.
pub fn cancel_calls(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let mut spec = create_large_load(harness, "storm", &[300_000]);
    spec.workload = Workload { prompt_count: 10, prompts_per_second: 4, request_rate: 50.0, ..spec.workload };
    let storm = harness.start_load("storm", &spec)?;
    let slow = Flow::Trickle { byte_count: 64 << 10, interval: millis(1) };
    let phases = [
        ("cancelled", Flow::Pass, 0.9, millis(1), millis(1000)),
        ("cancelled on a slow link", slow, 0.9, millis(40), millis(1000)),
        ("timed out on a slow link", slow, 0.0, millis(0), millis(15)),
    ];
    for (description, flow, cancel_share, max_cancel_delay, timeout) in phases {
        harness.add_note(format!("calls are {description}"));
        spec.workload = Workload { cancel_share, max_cancel_delay, timeout, ..spec.workload };
        harness.set_workload(storm, &spec)?;
        harness.testbed.links.iter().for_each(|links| links.front.set_flows(flow, flow));
        let span = harness.run_for(harness.select_form(millis(2000), millis(6000)));
        let selections =
            [(Operation::Restore, &[Status::Timeout][..]), (Operation::Store, &[Status::Aborted])];
        for selection in selections {
            harness.expect_blocks(
                format!("{:?} calls {description}", selection.0),
                span,
                selection,
                |blocks| {
                    (blocks.process_id, blocks.min_count) = (Some(storm), 20);
                },
            );
        }
        harness.expect_hit_rate(&format!("beside calls {description}"), span, HEALTHY_HIT_RATE);
    }
    harness.testbed.links.iter().for_each(|links| links.front.clear_faults());
    spec.workload = Workload { timeout: millis(1000), ..spec.workload };
    harness.set_workload(storm, &spec)?;
    let span = harness.expect_recovery("the storm")?;
    harness.expect_blocks("hit rate of the same clients afterwards", span, HITS, |blocks| {
        (blocks.process_id, blocks.min_share) = (Some(storm), 0.5);
    });
    Ok(())
}

/// Two tenants overwrite the arena again and again while slow links keep blocks pinned.
pub fn exhaust_memory(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let mut loads = Vec::new();
    for tenant in ["first", "second"] {
        let mut spec = create_large_load(harness, tenant, &[70_000, 1 << 20, 5 << 20]);
        spec.thread_count = 3;
        spec.workload = Workload {
            prompt_count: 4,
            prompts_per_second: 3,
            max_blocks: 3,
            request_rate: 15.0,
            timeout: millis(2000),
            ..spec.workload
        };
        loads.push(harness.start_load(tenant, &spec)?);
    }
    let start = read_time();
    for _ in 0..harness.select_form(6, 20) {
        let slow = Flow::Trickle { byte_count: 16 << 10, interval: millis(1) };
        for responses in [slow, Flow::Pass] {
            harness.testbed.links.iter().for_each(|links| links.front.set_flows(Flow::Pass, responses));
            harness.run_for(millis(600));
        }
    }
    let mut eviction_count = 0;
    for index in harness.testbed.list_running_nodes() {
        eviction_count +=
            harness.testbed.connect_directly(index)?.fetch_status()?.counters.capacity_evictions;
    }
    harness.require(eviction_count >= 100, format!("the nodes evicted {eviction_count} blocks"));
    for id in loads {
        harness.expect_blocks("hits under pressure", Span::until_now(start), HITS, |blocks| {
            (blocks.process_id, blocks.min_count) = (Some(id), 20);
        });
        harness.stop_load(id)?;
    }
    harness.expect_recovery("the pressure").map(drop)
}
