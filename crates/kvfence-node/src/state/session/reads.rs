//! Answers authorized probes, and decides which blocks of a get are queued.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::message::{Admission, Batch, Purpose, Rejection, Reply};
use kvfence_core::time::Timestamp;

use super::transfer::{Transfer, check_read};
use super::transfer_queue::TransferQueue;
use crate::state::node::NodeState;
use crate::state::schedule::{Decision, Demand, MOVE_TENANT};

pub(super) struct GetRequest {
    pub(super) request_id: u64,
    pub(super) batch: Batch,
    /// The payload of each block.
    pub(super) block_bytes: usize,
    pub(super) max_wait: Duration,
    pub(super) is_probed: bool,
    /// Whether another node takes the blocks over. They then count as no hits, and wait for all other gets.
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
    let commits: Vec<_> = store.probe_batch(batch, purpose, now).collect();
    let hit_count = commits[context_count..].iter().flatten().count();
    node.metrics().record_probe(purpose, hit_count, commits.len() - context_count - hit_count);
    let tenant = Some(batch.namespace.tenant.clone());
    let (wait, demand_bytes) = transfers.scheduled().update(now, |scheduler, id, now| {
        (scheduler.estimate_wait(id, &tenant, now), scheduler.compute_demand_bytes(now))
    });
    Ok(Reply::Probed { grant, wait, demand_bytes, commits, disk: Default::default() })
}

pub(super) fn find_ages(node: &NodeState, batch: &Batch, now: Timestamp) -> Result<Reply, Rejection> {
    let (store, _) = check_read(node, batch, now + batch.timeout, now)?;
    let keys = &batch.keys[batch.context_count as usize..];
    Ok(Reply::Ages(keys.iter().map(|key| store.find_age(&batch.namespace, key, now)).collect()))
}

pub(super) fn admit_get(
    node: &NodeState,
    transfers: &mut TransferQueue,
    GetRequest { request_id, batch, block_bytes, max_wait, is_probed, is_move }: GetRequest,
    now: Timestamp,
) -> Result<Reply, Rejection> {
    let deadline = now + batch.timeout;
    let (store, _) = check_read(node, &batch, deadline, now)?;
    let (mut admissions, mut indexes) = (Vec::with_capacity(batch.keys.len()), VecDeque::new());
    let purpose = if is_probed { Purpose::Recheck } else { Purpose::Restore };
    for (index, commit) in (0..).zip(store.probe_batch(&batch, purpose, now)) {
        let (is_present, is_context) = (commit.is_some(), index < batch.context_count);
        admissions.push(if is_present { Admission::Refused } else { Admission::Absent });
        indexes.extend((is_present && !is_context).then_some(index));
    }
    let demand = Demand {
        tenant: Some(if is_move { MOVE_TENANT.into() } else { batch.namespace.tenant.clone() }),
        block_bytes: block_bytes as u64,
        block_count: if !is_move && node.is_link_reserved_for_drain(block_bytes) { 0 } else { indexes.len() },
        max_wait,
        timeout: deadline.duration_since(now),
    };
    let Decision { wait, block_count, transfer } = transfers.admit(demand, now);
    if !is_move {
        let counters = &node.metrics().counters;
        counters.get_misses.inc_by((batch.keys.len() - batch.context_count as usize - indexes.len()) as u64);
        counters.refused_gets.inc_by((indexes.len() - block_count) as u64);
    }
    indexes.truncate(block_count);
    indexes.iter().for_each(|&index| admissions[index as usize] = Admission::Queued);
    if block_count > 0 {
        transfers.insert(
            transfer,
            request_id,
            Transfer::from_get(batch, block_bytes, deadline, indexes, is_move),
        );
    }
    Ok(Reply::Admitted { wait, admissions })
}

pub(super) fn admit_ping(
    transfers: &mut TransferQueue,
    request_id: u64,
    payload_bytes: usize,
    now: Timestamp,
) -> Result<(), Rejection> {
    let (max_wait, timeout) = (Duration::MAX, Duration::MAX);
    let demand =
        Demand { tenant: None, block_bytes: payload_bytes as u64, block_count: 1, max_wait, timeout };
    let Decision { block_count: 1, transfer, .. } = transfers.admit(demand, now) else {
        return Err(Rejection::Overloaded);
    };
    transfers.insert(transfer, request_id, Transfer::Ping { remaining_bytes: payload_bytes });
    Ok(())
}
