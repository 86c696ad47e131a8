//! A connection's queued gets and pings, which it sends under the scheduler's grants.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use kvfence_core::message::{Purpose, Reply};
use kvfence_core::time::Timestamp;
use kvfence_disk::state::ReadFailure;

use super::action::OutgoingFrame;
use super::disk_waits::{DiskWaits, create_failure_reply};
use super::open_get::{MemoryCharge, OpenGet};
use super::transfer::Transfer;
use crate::state::node::NodeState;
use crate::state::schedule::{Decision, Delivery, Demand, Scheduler, SendGrant, SendResult, TransferId};
use crate::state::shared_scheduler::ScheduledConnection;

/// The memory of a connection's queued gets and pings, about 25,000 blocks. Beyond it they are refused.
pub(crate) const MAX_TRANSFER_MEMORY_BYTES: usize = 1 << 20;

/// A grant that has been taken and not finished.
#[derive(Clone, Copy)]
struct ActiveGrant {
    grant: SendGrant,
    sent_bytes: u64,
}

pub(super) struct TransferQueue {
    scheduled: ScheduledConnection,
    segment_bytes: u64,
    max_write_bytes: usize,
    /// Each with its request id.
    transfers: BTreeMap<TransferId, (u64, Transfer, MemoryCharge)>,
    disk_waits: DiskWaits,
    memory_bytes: Arc<AtomicUsize>,
    active: Option<ActiveGrant>,
    /// Whether the scheduler has had a transfer since the last look for a grant.
    may_have_grant: bool,
    is_block_open: bool,
    was_write_blocked: bool,
    report_at: Option<Timestamp>,
}

impl TransferQueue {
    pub(super) fn new(
        scheduled: ScheduledConnection,
        disk_waits: DiskWaits,
        segment_bytes: u64,
        max_write_bytes: usize,
    ) -> Self {
        Self {
            scheduled,
            segment_bytes,
            max_write_bytes,
            transfers: BTreeMap::new(),
            disk_waits,
            memory_bytes: Arc::default(),
            active: None,
            may_have_grant: false,
            is_block_open: false,
            was_write_blocked: false,
            report_at: None,
        }
    }

    pub(super) fn scheduled(&self) -> &ScheduledConnection {
        &self.scheduled
    }

    pub(super) fn disk_waits(&mut self) -> &mut DiskWaits {
        &mut self.disk_waits
    }

    pub(super) fn get_disk_poll_time(&self) -> Option<Timestamp> {
        self.disk_waits.get_poll_time()
    }

    pub(super) fn memory_bytes(&self) -> &Arc<AtomicUsize> {
        &self.memory_bytes
    }

    /// Whether a further get or ping is refused.
    pub(super) fn is_full(&self) -> bool {
        self.memory_bytes.load(Ordering::Relaxed) >= MAX_TRANSFER_MEMORY_BYTES
    }

    pub(super) fn is_empty(&self) -> bool {
        self.transfers.is_empty()
    }

    pub(super) fn is_block_open(&self) -> bool {
        self.is_block_open
    }

    pub(super) fn get_report_time(&self) -> Option<Timestamp> {
        self.report_at
    }

    pub(super) fn should_shed_writes(&self, now: Timestamp) -> bool {
        self.scheduled.update(now, |scheduler, id, _| scheduler.should_shed_writes(id))
    }

    /// If the decision has blocks, the caller must [`Self::insert`] their transfer.
    pub(super) fn admit(&self, demand: Demand, now: Timestamp) -> Decision {
        self.scheduled.update(now, |scheduler, id, now| scheduler.admit(id, &demand, now))
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.scheduled.is_overloaded()
    }

    pub(super) fn insert(&mut self, id: TransferId, request_id: u64, transfer: Transfer) {
        let memory = MemoryCharge::new(&self.memory_bytes, 2 * size_of::<Transfer>());
        self.transfers.insert(id, (request_id, transfer, memory));
        self.may_have_grant = true;
    }

    /// Queues the blocks whose reads have ended for the link, and passes the replies without payload to `emit`.
    pub(super) fn poll_disk(&mut self, node: &NodeState, now: Timestamp, mut emit: impl FnMut(u64, Reply)) {
        let ended_blocks = self.disk_waits.take_ended_blocks(now);
        for blocks in ended_blocks.chunk_by(|((left, _), _), ((right, _), _)| Arc::ptr_eq(left, right)) {
            let get = &blocks[0].0.0;
            if get.is_rejected() {
                get.record_dropped(node, blocks.len());
                continue;
            }
            let mut fail_block =
                |index, failure| emit(get.request_id, create_failure_reply(node, (get, index), failure));
            let mut indexes = VecDeque::new();
            for &((_, index), result) in blocks {
                match result {
                    // Only a transfer says that a block is absent, because that needs the lease.
                    Ok(()) | Err(ReadFailure::NotFound) => indexes.push_back(index),
                    Err(failure) => fail_block(index, failure),
                }
            }
            self.queue_read_blocks(node, get, indexes, now)
                .into_iter()
                .for_each(|index| fail_block(index, ReadFailure::Overloaded));
        }
        self.disk_waits.take_notice(now).into_iter().for_each(|reply| emit(0, reply));
    }

    /// Returns the blocks for which the link has no time.
    fn queue_read_blocks(
        &mut self,
        node: &NodeState,
        get: &Arc<OpenGet>,
        mut indexes: VecDeque<u32>,
        now: Timestamp,
    ) -> VecDeque<u32> {
        if indexes.is_empty() {
            return indexes;
        }
        // The probe found no block in memory to count its use for.
        if let Some(store) = node.get_store().filter(|_| !get.is_move) {
            for &index in &indexes {
                store.probe(&get.batch.namespace, &get.batch.keys[index as usize], Purpose::Restore, now);
            }
        }
        let demand = Demand {
            tenant: get.select_tenant(),
            block_bytes: get.block_bytes as u64,
            block_count: indexes.len(),
            max_wait: Duration::MAX,
            timeout: get.deadline.duration_since(now),
        };
        let Decision { block_count, transfer, .. } = self.admit(demand, now);
        let refused_indexes = indexes.split_off(block_count);
        if block_count > 0 {
            self.insert(transfer, get.request_id, Transfer::from_get(get.clone(), indexes));
        }
        refused_indexes
    }

    pub(super) fn cancel(&mut self, node: &NodeState, request_id: u64, now: Timestamp) {
        self.disk_waits.cancel_get(request_id);
        self.transfers.retain(|&transfer_id, (id, transfer, _)| {
            if *id != request_id {
                return true;
            }
            transfer.cancel(node);
            let remaining_bytes = transfer.count_remaining_bytes();
            self.scheduled
                .update(now, |scheduler, id, now| scheduler.cancel(id, transfer_id, remaining_bytes, now));
            remaining_bytes > 0
        });
    }

    pub(super) fn begin_write(
        &mut self,
        node: &NodeState,
        now: Timestamp,
        mut emit: impl FnMut(OutgoingFrame),
    ) -> bool {
        if self.active.is_none() && std::mem::replace(&mut self.may_have_grant, !self.transfers.is_empty()) {
            let grant = self.scheduled.update(now, Scheduler::take_grant);
            self.active = grant.map(|grant| ActiveGrant { grant, sent_bytes: 0 });
        }
        let Some(ActiveGrant { grant, sent_bytes }) = &mut self.active else { return false };
        if let Some((request_id, transfer, _)) = self.transfers.get_mut(&grant.transfer) {
            let max_bytes = self.max_write_bytes.min((grant.byte_count - *sent_bytes) as usize);
            *sent_bytes +=
                transfer.emit_replies((node, &mut self.disk_waits), max_bytes, now, |reply, payload| {
                    emit(OutgoingFrame {
                        request_id: *request_id,
                        response: node.create_response(reply),
                        payload,
                    });
                }) as u64;
            self.is_block_open = transfer.is_block_open();
        }
        true
    }

    /// Returns the bytes that the active grant will still be used for.
    fn count_unwritten_bytes(&self) -> u64 {
        let Some(ActiveGrant { grant, sent_bytes }) = self.active else { return 0 };
        let transfer = self.transfers.get(&grant.transfer);
        transfer.map_or(0, |(_, transfer, _)| transfer.count_sendable_bytes(grant.byte_count - sent_bytes))
    }

    pub(super) fn finish_write(&mut self, now: Timestamp, read_delivery: impl FnOnce() -> Delivery) -> bool {
        let is_finished = self.count_unwritten_bytes() == 0
            || std::mem::take(&mut self.was_write_blocked)
                && self.scheduled.update(now, |scheduler, id, now| scheduler.should_end_grant(id, now));
        let Some(ActiveGrant { grant, sent_bytes }) = self.active.take_if(|_| is_finished) else {
            return false;
        };
        let transfer = self.transfers.get(&grant.transfer);
        let remaining_bytes = transfer.map_or(0, |(_, transfer, _)| transfer.count_remaining_bytes());
        if remaining_bytes == 0 {
            self.transfers.remove(&grant.transfer);
        }
        let delivery = if self.report_at.is_none() && sent_bytes <= self.segment_bytes {
            // The scheduler does not wait for the acknowledgement of one segment.
            Delivery { unacknowledged_bytes: sent_bytes, is_blocked: false }
        } else {
            read_delivery()
        };
        let result = SendResult { sent_bytes, remaining_bytes, is_block_open: self.is_block_open };
        let interval = self.scheduled.update(now, |scheduler, id, now| {
            scheduler.finish_grant(id, result, now);
            scheduler.report_delivery(id, delivery, now)
        });
        self.report_at = interval.map(|interval| now + interval);
        self.may_have_grant = !self.transfers.is_empty();
        true
    }

    pub(super) fn block_write(&mut self, now: Timestamp) {
        self.was_write_blocked = true;
        self.scheduled.update(now, Scheduler::block_connection);
    }

    pub(super) fn try_resume_write(&self, now: Timestamp) -> bool {
        self.active.is_none() || self.scheduled.update(now, Scheduler::resume_grant)
    }

    pub(super) fn report_delivery(&mut self, mut delivery: Delivery, now: Timestamp) {
        // The cancelled part of a grant would look delivered, so it counts until the grant ends.
        delivery.unacknowledged_bytes +=
            self.active.map_or(0, |active| active.grant.byte_count - active.sent_bytes);
        let interval =
            self.scheduled.update(now, |scheduler, id, now| scheduler.report_delivery(id, delivery, now));
        self.report_at = interval.map(|interval| now + interval);
    }
}
