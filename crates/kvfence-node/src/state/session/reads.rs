//! Answers authorized probes, and decides which blocks of a get are queued.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::limits::MAX_PING_BYTES;
use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{Admission, Batch, DiskProbe, Purpose, Rejection, Reply};
use kvfence_core::time::Timestamp;

use super::open_get::OpenGet;
use super::redirects::Redirector;
use super::transfer::{Transfer, check_read};
use super::transfer_queue::TransferQueue;
use crate::state::node::NodeState;
use crate::state::schedule::{Decision, Demand, SampleDecision, Scheduler};
use crate::state::store::FoundCopy;

pub(super) struct GetRequest {
    pub(super) request_id: u64,
    pub(super) batch: Batch,
    /// The payload of each block.
    pub(super) block_bytes: usize,
    pub(super) max_wait: Duration,
    pub(super) is_probed: bool,
    pub(super) redirection: Redirection,
    /// See [`OpenGet::is_move`].
    pub(super) is_move: bool,
}

pub(super) fn probe_blocks(
    node: &NodeState,
    transfers: &TransferQueue,
    batch: &Batch,
    purpose: Purpose,
    now: Timestamp,
) -> Result<Reply, Rejection> {
    let context_count = batch.context_count as usize;
    let (store, grant) = check_read(node, batch, now + batch.timeout, now)?;
    let (mut commits, mut disk) = (Vec::with_capacity(batch.keys.len()), DiskProbe::default());
    for copy in store.probe_batch(batch, purpose, now) {
        if let Some(wait) = copy.and_then(|copy| copy.disk_wait) {
            disk.is_on_disk.resize(batch.keys.len(), false);
            (disk.is_on_disk[commits.len()], disk.wait) = (true, disk.wait.max(wait));
        }
        commits.push(copy.map(|copy| copy.commit));
    }
    let hit_count = commits[context_count..].iter().flatten().count();
    node.metrics().record_probe(purpose, hit_count, commits.len() - context_count - hit_count);
    let tenant = Some(batch.namespace.tenant.clone());
    let (wait, demand_bytes) = transfers.scheduled().update(now, |scheduler, id, now| {
        (scheduler.announce_wait(id, &tenant, batch.timeout, now), scheduler.compute_demand_bytes(now))
    });
    Ok(Reply::Probed { grant, wait, demand_bytes, commits, disk })
}

pub(super) fn find_ages(node: &NodeState, batch: &Batch, now: Timestamp) -> Result<Reply, Rejection> {
    let (store, _) = check_read(node, batch, now + batch.timeout, now)?;
    let keys = &batch.keys[batch.context_count as usize..];
    Ok(Reply::Ages(keys.iter().map(|key| store.find_age(&batch.namespace, key, now)).collect()))
}

pub(super) fn admit_get(
    node: &NodeState,
    transfers: &mut TransferQueue,
    GetRequest { request_id, batch, block_bytes, max_wait, is_probed, redirection, is_move }: GetRequest,
    now: Timestamp,
) -> Result<Reply, Rejection> {
    let (store, _) = check_read(node, &batch, now + batch.timeout, now)?;
    let mut admissions = Vec::with_capacity(batch.keys.len());
    let (mut indexes, mut disk_indexes) = (VecDeque::new(), Vec::new());
    let is_use = !is_probed || matches!(redirection, Redirection::Followed { .. });
    let purpose = if is_use { Purpose::Restore } else { Purpose::Recheck };
    let mut redirector = Redirector::new((node, &store), transfers, (&batch, block_bytes), redirection, now);
    let mut redirected_count = 0;
    for (index, copy) in (0..).zip(store.probe_batch(&batch, purpose, now)) {
        admissions.push(if copy.is_some() { Admission::Refused } else { Admission::Absent });
        match copy.filter(|_| index >= batch.context_count) {
            Some(copy @ FoundCopy { disk_wait: None, .. }) => {
                match redirector.redirect_block(&batch.keys[index as usize], copy, now) {
                    Some(redirect) => {
                        admissions[index as usize] = Admission::Redirected(redirect);
                        redirected_count += 1;
                    }
                    None => indexes.push_back(index),
                }
            }
            Some(_) => disk_indexes.push(index),
            None => {}
        }
    }
    redirector.finish();
    // A replica is needed most when the link is full, so it does not wait for the gets as other moves do.
    let is_for_replica =
        is_move && batch.keys.first().is_some_and(|key| store.awaits_replica(&batch.namespace, key));
    let present_count = indexes.len() + disk_indexes.len();
    let may_queue = !transfers.is_full() && (is_move || !node.is_link_reserved());
    let get = OpenGet::new(request_id, batch, (block_bytes, is_move), transfers.memory_bytes(), now);
    let demand = Demand {
        tenant: get.select_tenant().filter(|_| !is_for_replica),
        block_bytes: block_bytes as u64,
        block_count: if may_queue { indexes.len() } else { 0 },
        max_wait,
        timeout: get.batch.timeout,
    };
    let Decision { wait, block_count, transfer } = transfers.admit(demand, now);
    // No block is read behind one that the link refuses.
    let is_link_late = wait > max_wait && (is_move || transfers.is_overloaded());
    let end_index =
        if may_queue && !is_link_late { indexes.get(block_count).copied().unwrap_or(u32::MAX) } else { 0 };
    disk_indexes.retain(|&index| index < end_index);
    transfers.disk_waits().queue_reads((&store, &get), &mut disk_indexes, max_wait, now);
    indexes.truncate(block_count);
    indexes.iter().chain(&disk_indexes).for_each(|&index| admissions[index as usize] = Admission::Queued);
    if !is_move {
        let counters = &node.metrics().counters;
        counters.get_misses.inc_by(
            (admissions.len() - get.batch.context_count as usize - present_count - redirected_count) as u64,
        );
        counters.redirected_gets.inc_by(redirected_count as u64);
        counters.refused_gets.inc_by((present_count - block_count - disk_indexes.len()) as u64);
    }
    if block_count > 0 {
        transfers.insert(transfer, request_id, Transfer::from_get(get, indexes));
    }
    Ok(Reply::Admitted { wait, admissions })
}

pub(super) fn measure_link(node: &NodeState, now: Timestamp) -> Reply {
    node.scheduler().update(now, |scheduler, _| Reply::LinkRate {
        recent_rate: scheduler.compute_recent_link_rate(),
        limit: scheduler.get_link_limit(),
    })
}

/// Returns the reply if it has no payload.
pub(super) fn admit_ping(
    node: &NodeState,
    transfers: &mut TransferQueue,
    request_id: u64,
    payload_bytes: usize,
    now: Timestamp,
) -> Result<Option<Reply>, Rejection> {
    let is_trial = payload_bytes == MAX_PING_BYTES;
    let ends_at = if is_trial {
        transfers.scheduled().update(now, Scheduler::join_trial)
    } else {
        match transfers.scheduled().update(now, Scheduler::decide_on_sample) {
            SampleDecision::SendUntil(time) => Some(time),
            SampleDecision::Unneeded => None,
            SampleDecision::Refused => return Err(Rejection::Overloaded),
        }
    };
    let Some(ends_at) = ends_at else { return Ok(Some(Reply::Pong { grant: node.get_grant(now) })) };
    let (max_wait, timeout) = (Duration::MAX, Duration::MAX);
    let block_count = usize::from(!transfers.is_full());
    let demand = Demand { tenant: None, block_bytes: payload_bytes as u64, block_count, max_wait, timeout };
    let Decision { block_count: 1, transfer, .. } = transfers.admit(demand, now) else {
        return Err(Rejection::Overloaded);
    };
    transfers.insert(
        transfer,
        request_id,
        Transfer::Ping { remaining_bytes: payload_bytes, ends_at, is_trial },
    );
    Ok(None)
}
