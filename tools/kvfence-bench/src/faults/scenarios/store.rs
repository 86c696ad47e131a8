//! Failures of the membership store.

use anyhow::{Context, Result};
use kvfence_client::admin::{AdminError, PurgeCall};
use kvfence_core::membership::{DEFAULT_OUTAGE_LIMIT, MAX_MEMBER_TIMEOUT};
use kvfence_core::purge::{PurgeWait, PurgeWaitCause};
use kvfence_local::EtcdCluster;
use kvfence_standin::StandinIdentity;

use super::millis;
use super::tenants::{purge_without_hidden_nodes, run_purge};
use crate::faults::harness::{HEALTHY_HIT_RATE, Harness};
use crate::faults::history::{Operation, Record, Status, to_micros};
use crate::faults::proxy::Flow;
use crate::faults::testbed::wait_until;

pub fn interrupt_store(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let (ring, member_timeout) = (harness.testbed.observer.get_ring(), harness.get_member_timeout());
    if let Some(etcd) = &mut harness.testbed.etcd {
        let leader_index = etcd.find_leader()?;
        etcd.get_process(leader_index)?.pause()?;
        harness.add_note("pause the etcd leader");
        let span = harness.run_for(millis(5000));
        harness.expect_hit_rate("without the etcd leader", span, HEALTHY_HIT_RATE);
        harness.testbed.resume_store()?;
        harness.run_for(member_timeout);
    }
    harness.add_note("pause the store");
    harness.testbed.pause_store()?;
    let span = harness.run_for(member_timeout * harness.select_form(3, 6));
    harness.expect_hit_rate("during the outage", span, HEALTHY_HIT_RATE);
    // Timeouts are the load's own cancellations.
    let served = [Status::Hit, Status::Miss, Status::Skipped, Status::Timeout];
    harness.expect_blocks("reads served during the outage", span, (Operation::Restore, &served), |blocks| {
        blocks.min_share = 0.999;
    });
    harness.testbed.resume_store()?;
    harness.run_for(member_timeout);
    harness.require(harness.testbed.observer.get_ring() == ring, "the outage changed no epoch");

    harness.add_note("pause the store and a node, which wakes after the store");
    let epoch = harness.testbed.find_epoch(0);
    harness.testbed.pause_store()?;
    harness.run_for(member_timeout);
    harness.pause_node(0)?;
    let span = harness.run_for(member_timeout * 3 / 2);
    harness.expect_hit_rate("during the outage without one node", span, 0.25);
    harness.testbed.links[0].store.iter().for_each(|proxy| proxy.set_flows(Flow::Hold, Flow::Hold));
    harness.testbed.resume_store()?;
    // After an outage of a store that can be restored, nobody votes, and the ring lists the node as lost.
    wait_until("the node is no member", || Ok(harness.testbed.find_epoch(0) != epoch))?;
    harness.resume_node(0)?;
    harness.run_for(member_timeout / 2);
    let is_fenced = harness.testbed.connect_directly(0)?.fetch_grant()?.is_none();
    harness.require(is_fenced, "the woken node obtains no lease from its peers");
    harness.testbed.links[0].store.iter().for_each(|proxy| proxy.clear_faults());
    harness.expect_recovery("the outages").map(drop)
}

/// One node misses the change, so a lease of the old generation is still running when it happens.
pub fn wipe_store(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let snapshot = harness.testbed.etcd.as_mut().map(|etcd| etcd.save_snapshot()).transpose()?;
    harness.run_for(harness.get_member_timeout() / 2);
    for snapshot in snapshot.map(Some).into_iter().chain([None]) {
        let fault = if snapshot.is_some() { "a snapshot restore" } else { "a wipe" };
        harness.add_note(fault);
        let (generation, epoch) =
            (harness.testbed.observer.get_ring().version.generation, harness.testbed.find_epoch(0));
        harness.testbed.links[0].store.iter().for_each(|proxy| proxy.set_flows(Flow::Hold, Flow::Hold));
        match (snapshot, &mut harness.testbed.etcd) {
            (Some(path), Some(etcd)) => etcd.restore_snapshot(&path)?,
            _ => harness.testbed.wipe_store()?,
        }
        harness.testbed.wait_for_removal(epoch)?;
        harness.run_for(millis(1000));
        harness.testbed.links[0].store.iter().for_each(|proxy| proxy.clear_faults());
        harness.testbed.wait_for_full_ring()?;
        let is_new = harness.testbed.observer.get_ring().version.generation != generation;
        harness.require(is_new, format!("{fault} began a new generation"));
        harness.expect_recovery(fault)?;
    }
    if harness.testbed.etcd.is_some() { restore_removed_registration(harness) } else { Ok(()) }
}

/// Restores a snapshot that predates the removal of a paused node and a purge. The nodes that saw later
/// data are killed, so no running node can detect the restore from the store's contents.
fn restore_removed_registration(harness: &mut Harness) -> Result<()> {
    let epoch = harness.testbed.find_epoch(0);
    harness.pause_node(0)?;
    let snapshot_path = get_etcd(harness)?.save_snapshot()?;
    harness.testbed.wait_for_removal(epoch)?;
    purge_without_hidden_nodes(harness, &StandinIdentity::default().tenant)?;

    harness.add_note("kill the other nodes and restore the snapshot");
    let other_indexes = 1..harness.testbed.links.len();
    other_indexes.clone().try_for_each(|index| harness.testbed.kill_node(index))?;
    let ring_revision = harness.testbed.observer.get_ring().version.revision;
    let etcd = get_etcd(harness)?;
    etcd.restore_snapshot(&snapshot_path)?;
    // The history checker orders rings by revision, so another user of etcd advances the revision.
    let agent =
        ureq::Agent::config_builder().proxy(None).timeout_global(Some(millis(10_000))).build().new_agent();
    let url = format!("http://{}/v3/kv/put", etcd.get_addresses()[0]);
    wait_until("etcd passes the revision of the last ring", || {
        // The key is "other" in base64. A process of `etcdctl` for each revision would take up to 20 s.
        (0..20).try_for_each(|_| agent.post(&url).send(r#"{"key": "b3RoZXI="}"#).map(drop))?;
        Ok(etcd.fetch_status(0)?["header"]["revision"].as_u64() >= Some(ring_revision))
    })?;

    harness.resume_node(0)?;
    wait_until("the resumed node has a lease", || {
        Ok(harness.testbed.connect_directly(0)?.fetch_grant()?.is_some())
    })?;
    let grant = harness.testbed.connect_directly(0)?.fetch_grant()?;
    harness.require(grant.map(|grant| grant.epoch) != epoch, "the resumed node has a new epoch");
    harness.run_for(harness.get_member_timeout());
    other_indexes.into_iter().try_for_each(|index| harness.testbed.respawn_node(index))?;
    harness.expect_recovery("a restore that no node can detect").map(drop)
}

/// The nodes miss a wipe and serve the load on each other's promises, while new nodes form a ring on the empty store.
pub fn hide_nodes(harness: &mut Harness) -> Result<()> {
    harness.history.append(&Record::OutageLimit(to_micros(DEFAULT_OUTAGE_LIMIT)));
    harness.start_default_loads()?;
    harness.add_note("cut all nodes off from the store, wipe it and add two nodes");
    let set_store_flows = |harness: &Harness, flow| {
        let proxies = harness.testbed.links.iter().flat_map(|links| &links.store);
        proxies.for_each(|proxy| proxy.set_flows(flow, flow));
    };
    set_store_flows(harness, Flow::Hold);
    harness.testbed.wipe_store()?;
    harness.testbed.add_nodes(2)?;

    let tenant = StandinIdentity::default().tenant;
    // The timeout exceeds the wait for leases, so only the hidden nodes can be the cause.
    let result = run_purge(harness, PurgeCall::new(&tenant, None, MAX_MEMBER_TIMEOUT * 3 / 2), |_| Ok(()));
    let is_waiting = matches!(
        result.as_ref().map_err(anyhow::Error::downcast_ref),
        Err(Some(AdminError::PurgePending(PurgeWait { cause: PurgeWaitCause::HiddenNodes, .. })))
    );
    let outcome = result.map_err(|error| error.to_string());
    harness.require(is_waiting, format!("a purge on the new ring waits for the hidden nodes: {outcome:?}"));
    let span = harness.run_for(millis(1000));
    harness.expect_hit_rate("on the hidden nodes", span, HEALTHY_HIT_RATE);

    harness.add_note("let the hidden nodes find the new ring");
    set_store_flows(harness, Flow::Pass);
    harness.testbed.wait_for_full_ring()?;
    purge_without_hidden_nodes(harness, &tenant)?;
    harness.expect_recovery("the purge").map(drop)
}

fn get_etcd(harness: &mut Harness) -> Result<&mut EtcdCluster> {
    harness.testbed.etcd.as_mut().context("the testbed has no etcd")
}
