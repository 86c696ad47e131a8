//! Credentials, purges and quotas.

use std::time::Duration;

use anyhow::Result;
use kvfence_client::admin::PurgeCall;
use kvfence_core::credential::{Claims, Rights, Secrets};

use super::millis;
use crate::faults::content::Model;
use crate::faults::harness::{HEALTHY_HIT_RATE, HITS, Harness};
use crate::faults::history::{Operation, Record, Span, Status, read_time, to_micros};
use crate::faults::load_only::{EXPIRING_TENANT, PURGE_TIMEOUT, purge_and_record};
use crate::faults::proxy::{Event, Faults, Flow, PutTrap, TrapPoint};
use crate::faults::testbed::wait_until;

const OTHER_TENANT: &str = "other";
const QUOTA_BYTES: u64 = 4 << 20;
const MAX_AGE: Duration = Duration::from_secs(1);

fn create_claims(tenant: &str, rights: Rights) -> Claims {
    Claims { tenants: Some(vec![tenant.to_owned()]), rights }
}

pub fn exceed_credentials(harness: &mut Harness) -> Result<()> {
    let loads = harness.start_default_loads()?;
    let mut spec = harness.create_load_spec();
    spec.workload.cancel_share = 0.0;
    let own_model = spec.workload.models[0].clone();
    let tenant = own_model.fields.tenant.clone();
    spec.claims = create_claims(&tenant, Rights::Read);
    // A load stores only after a miss, and the default loads can store every prompt of `own_model` first.
    let unwritten_model = own_model.derive_variant(|model| model.fields.model_version = "unwritten".into());
    spec.workload.models.push(unwritten_model);
    let read_only = harness.start_load("read-only", &spec)?;
    spec.workload.models.pop();
    // The same connections carry permitted and denied calls for identical tokens.
    spec.claims = create_claims(OTHER_TENANT, Rights::ReadWrite);
    spec.workload.models.push(own_model.derive_variant(|model| model.fields.tenant = OTHER_TENANT.into()));
    let secret = Secrets::from_key(rand::random()).encode().concat();
    harness.testbed.add_secret(&secret)?;
    spec.secrets = Some(secret.parse()?);
    let other = harness.start_load("other-tenant", &spec)?;
    let span = harness.run_for(harness.select_form(millis(3000), millis(10_000)));
    let denied = &[Status::Denied][..];
    let expectations = [
        ("hits with a read-only token", read_only, &*tenant, HITS),
        ("denied stores with a read-only token", read_only, &tenant, (Operation::Store, denied)),
        ("hits on the token's own tenant", other, OTHER_TENANT, HITS),
        ("denied restores of another tenant", other, &tenant, (Operation::Restore, denied)),
        ("denied lookups of another tenant", other, &tenant, (Operation::Lookup, denied)),
        ("denied stores of another tenant", other, &tenant, (Operation::Store, denied)),
    ];
    for (description, id, tenant, selection) in expectations {
        harness.expect_blocks(description, span, selection, |blocks| {
            (blocks.process_id, blocks.tenant) = (Some(id), Some(tenant.to_owned()));
        });
    }
    harness.expect_both_sources("beside another tenant", span, &tenant);
    harness.expect_both_sources("beside another tenant", span, OTHER_TENANT);
    harness.history.append(&Record::KeptStores(OTHER_TENANT.into()));

    harness.add_note("retire the secret of the other tenant's token");
    harness.testbed.retire_secret(&secret)?;
    // A node closes each connection on that connection's own thread.
    let time = harness.run_for(millis(250)).end;
    harness.history.append(&Record::Revocation { process_id: other, time });
    // The copies in the host cache stay valid for a token of the remaining secret.
    spec.secrets = None;
    spec.workload.models.remove(0);
    harness.start_load("new-token", &spec)?;
    let span = harness.run_for(millis(1000));
    harness.expect_blocks(
        "denied restores with a retired secret",
        span,
        (Operation::Restore, denied),
        |blocks| {
            (blocks.process_id, blocks.tenant) = (Some(other), Some(OTHER_TENANT.into()));
        },
    );
    harness.expect_both_sources("with a new token", span, OTHER_TENANT);
    harness.expect_blocks("hit rate beside a retired secret", span, HITS, |blocks| {
        (blocks.process_id, blocks.min_share) = (Some(loads[0]), HEALTHY_HIT_RATE);
    });
    Ok(())
}

/// Purges and records it. `meanwhile` runs once the request is on its way.
pub(super) fn purge_tenant(
    harness: &mut Harness,
    tenant: &str,
    model_version: Option<&str>,
    meanwhile: impl FnOnce(&mut Harness) -> Result<()>,
) -> Result<Span> {
    let mut call = PurgeCall::new(tenant, model_version, PURGE_TIMEOUT);
    // Only the coordinator knows that its cluster is new.
    call.are_old_nodes_stopped = harness.testbed.config.uses_etcd;
    run_purge(harness, call, meanwhile)
}

/// Like [`purge_tenant`], with the statement that only the ring's members serve.
pub(super) fn purge_without_hidden_nodes(harness: &mut Harness, tenant: &str) -> Result<Span> {
    let mut call = PurgeCall::new(tenant, None, PURGE_TIMEOUT);
    call.are_old_nodes_stopped = true;
    run_purge(harness, call, |_| Ok(()))
}

/// Sends `call` to the last node.
pub(super) fn run_purge(
    harness: &mut Harness,
    call: PurgeCall,
    meanwhile: impl FnOnce(&mut Harness) -> Result<()>,
) -> Result<Span> {
    harness.add_note(format!("{call:?}"));
    let mut config = harness.testbed.create_client_config(create_claims(&call.tenant, Rights::Admin));
    config.seeds =
        harness.testbed.cluster.nodes.last().map(|node| node.spec.listen.clone()).into_iter().collect();
    let history = harness.history.clone();
    let purge =
        harness.testbed.runtime().spawn(async move { purge_and_record(&config, &call, &history).await });
    meanwhile(harness)?;
    Ok(harness.testbed.runtime().block_on(purge)??)
}

pub fn purge_blocks(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let mut spec = harness.create_load_spec();
    let model = spec.workload.models[0].derive_variant(|model| model.fields.tenant = OTHER_TENANT.into());
    let next_model = model.derive_variant(|model| model.fields.model_version = "m-2027-02".into());
    let model_version = model.fields.model_version.clone();
    spec.workload.models = vec![model, next_model];
    (spec.workload.prompt_count, spec.workload.prompts_per_second) = (60, 1);
    harness.start_load("reader", &spec)?;
    // This writer's prompts come into use after the purge, so the reader has not stored them by then.
    spec.workload.write_ahead = Some(harness.get_member_timeout() * 2);
    spec.workload.timeout = PURGE_TIMEOUT;
    let writer = harness.start_load("writer", &spec)?;
    let warm_up = harness.run_for(millis(1500));
    harness.expect_both_sources("before the purges", warm_up, OTHER_TENANT);
    let set_faults = |harness: &Harness, faults: Faults| {
        harness.testbed.links.iter().for_each(|links| links.front.set_faults(faults.clone()));
    };

    let put_trap = Some(PutTrap { point: TrapPoint::BeforeCommit, process_id: Some(writer) });
    set_faults(harness, Faults { put_trap, ..Faults::default() });
    wait_until("a commit is trapped", || {
        Ok(harness.testbed.links.iter().any(|links| links.front.get_event_count(Event::TrappedPut) > 0))
    })?;
    purge_tenant(harness, OTHER_TENANT, Some(&model_version), |_| Ok(()))?;
    set_faults(harness, Faults::default());
    let span = harness.run_for(harness.get_member_timeout() * 2);
    harness.expect_hit_rate("of another tenant", Span { start: warm_up.start, ..span }, HEALTHY_HIT_RATE);

    // One node is paused for less than its lease, and the other cannot receive the purge at all.
    harness.pause_node(0)?;
    harness.testbed.links[1].store.iter().for_each(|proxy| proxy.set_flows(Flow::Hold, Flow::Hold));
    purge_tenant(harness, OTHER_TENANT, None, |harness| {
        harness.run_for(harness.get_member_timeout() / 2);
        harness.resume_node(0)
    })?;
    harness.run_for(millis(500));
    harness.testbed.links[1].store.iter().for_each(|proxy| proxy.clear_faults());
    let span = harness.expect_recovery("the purges")?;
    harness.expect_blocks("hit rate of the purged tenant afterwards", span, HITS, |blocks| {
        (blocks.tenant, blocks.min_share) = (Some(OTHER_TENANT.into()), 0.6);
    });
    harness.expect_both_sources("after the purges", span, OTHER_TENANT);
    harness.history.append(&Record::KeptStores(OTHER_TENANT.into()));
    harness.history.append(&Record::MinRewriteCount(100));
    let purged_count = harness.testbed.connect_directly(2)?.fetch_status()?.counters.purged_blocks;
    harness.require(purged_count > 0, format!("one node purged {purged_count} blocks"));
    Ok(())
}

pub fn format_max_age_flag() -> String {
    format!("--tenant-max-age={EXPIRING_TENANT}={}ms", MAX_AGE.as_millis())
}

/// A few prompts stay in use for many times the maximum age.
pub fn exceed_max_age(harness: &mut Harness) -> Result<()> {
    harness.history.append(&Record::MaxAge { tenant: EXPIRING_TENANT.into(), max_age: to_micros(MAX_AGE) });
    harness.start_default_loads()?;
    let mut spec = harness.create_load_spec();
    spec.workload.models[0].fields.tenant = EXPIRING_TENANT.into();
    (spec.workload.prompt_count, spec.workload.prompts_per_second) = (20, 1);
    harness.start_load("reader", &spec)?;
    // This writer stores the newest prompt again and again.
    let mut writer = spec.clone();
    (writer.thread_count, writer.workload.write_ahead) = (1, Some(millis(0)));
    harness.start_load("writer", &writer)?;
    let span = harness.run_for(MAX_AGE * harness.select_form(3, 10));
    harness.expect_both_sources("within the maximum age", span, EXPIRING_TENANT);
    harness.history.append(&Record::KeptStores(EXPIRING_TENANT.into()));
    harness.history.append(&Record::MinRewriteCount(100));
    let duplicates = (Operation::Store, &[Status::AlreadyPresent][..]);
    harness.expect_blocks("duplicate puts", span, duplicates, |blocks| {
        blocks.tenant = Some(EXPIRING_TENANT.into())
    });
    harness.expect_hit_rate("of a tenant without a maximum age", span, HEALTHY_HIT_RATE);

    // The node answers in time and under a valid lease, so only the client's final check refuses these blocks.
    let delay = MAX_AGE * 6 / 5;
    (spec.thread_count, spec.stall_timeout) = (16, Some(delay * 10));
    (spec.workload.max_blocks, spec.workload.timeout) = (1, delay * 10);
    let slow_reader = harness.start_load("slow-reader", &spec)?;
    harness.run_for(millis(300));
    harness.add_note("hold all responses for longer than the maximum age");
    harness.testbed.links.iter().for_each(|links| links.front.set_flows(Flow::Pass, Flow::Hold));
    let end = harness.run_for(delay).end;
    harness.testbed.links.iter().for_each(|links| links.front.clear_faults());
    let misses = (Operation::Restore, &[Status::Miss][..]);
    harness.expect_blocks("misses of reads that were held", Span { start: end, end }, misses, |blocks| {
        blocks.process_id = Some(slow_reader);
    });
    harness.expect_recovery("the held responses").map(drop)
}

pub fn format_quota_flag() -> String {
    format!("--tenant-quota={OTHER_TENANT}={QUOTA_BYTES}")
}

pub fn exceed_quota(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let mut spec = harness.create_load_spec();
    spec.workload.models =
        vec![Model::new(64 << 10).derive_variant(|model| model.fields.tenant = OTHER_TENANT.into())];
    (spec.workload.prompt_count, spec.workload.prompts_per_second) = (100, 100);
    (spec.workload.max_blocks, spec.workload.request_rate) = (32, 25.0);
    harness.start_load("flood", &spec)?;
    let indexes = harness.testbed.list_running_nodes();
    let mut clients: Vec<_> =
        indexes.into_iter().map(|index| harness.testbed.connect_directly(index)).collect::<Result<_>>()?;
    let (start, mut max_used_bytes, mut max_capacity_evictions) = (read_time(), 0, 0);
    let memory_bytes = harness.testbed.config.memory_bytes;
    wait_until("the tenant has written twice each node's memory", || {
        harness.run_for(millis(50));
        let statuses: Vec<_> =
            clients.iter_mut().map(|client| client.fetch_status()).collect::<Result<_>>()?;
        for status in &statuses {
            let tenants = status.tenants.iter().filter(|tenant| tenant.name == OTHER_TENANT);
            max_used_bytes = tenants.map(|tenant| tenant.used_bytes).fold(max_used_bytes, u64::max);
            max_capacity_evictions = max_capacity_evictions.max(status.counters.capacity_evictions);
        }
        Ok(statuses.iter().all(|status| status.counters.quota_evictions * (64 << 10) >= 2 * memory_bytes))
    })?;
    harness.require(
        max_used_bytes <= QUOTA_BYTES,
        format!("the tenant held {max_used_bytes} of {QUOTA_BYTES} bytes"),
    );
    harness.require(max_capacity_evictions == 0, format!("{max_capacity_evictions} evictions for capacity"));
    harness.expect_hit_rate("beside the flood", Span::until_now(start), HEALTHY_HIT_RATE);
    Ok(())
}
