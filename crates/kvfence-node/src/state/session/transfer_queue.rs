//! A connection's queued gets and pings, which it sends under the scheduler's grants.

use std::collections::BTreeMap;

use kvfence_core::time::Timestamp;

use super::action::OutgoingFrame;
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
    transfers: BTreeMap<TransferId, (u64, Transfer)>,
    memory_bytes: usize,
    active: Option<ActiveGrant>,
    /// Whether the scheduler has had a transfer since the last look for a grant.
    may_have_grant: bool,
    is_block_open: bool,
    report_at: Option<Timestamp>,
}

impl TransferQueue {
    pub(super) fn new(scheduled: ScheduledConnection, segment_bytes: u64, max_write_bytes: usize) -> Self {
        Self {
            scheduled,
            segment_bytes,
            max_write_bytes,
            transfers: BTreeMap::new(),
            memory_bytes: 0,
            active: None,
            may_have_grant: false,
            is_block_open: false,
            report_at: None,
        }
    }

    pub(super) fn scheduled(&self) -> &ScheduledConnection {
        &self.scheduled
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
    pub(super) fn admit(&self, mut demand: Demand, now: Timestamp) -> Decision {
        if self.memory_bytes >= MAX_TRANSFER_MEMORY_BYTES {
            demand.block_count = 0;
        }
        self.scheduled.update(now, |scheduler, id, now| scheduler.admit(id, &demand, now))
    }

    pub(super) fn insert(&mut self, id: TransferId, request_id: u64, transfer: Transfer) {
        self.memory_bytes += transfer.count_memory_bytes();
        self.transfers.insert(id, (request_id, transfer));
        self.may_have_grant = true;
    }

    fn remove(&mut self, id: TransferId) {
        let transfer = self.transfers.remove(&id);
        self.memory_bytes -= transfer.map_or(0, |(_, transfer)| transfer.count_memory_bytes());
    }

    pub(super) fn cancel(&mut self, node: &NodeState, request_id: u64, now: Timestamp) {
        let mut transfers = self.transfers.iter_mut();
        let Some((&transfer_id, (_, transfer))) = transfers.find(|(_, (id, _))| *id == request_id) else {
            return;
        };
        transfer.cancel(node);
        let remaining_bytes = transfer.count_remaining_bytes();
        self.scheduled
            .update(now, |scheduler, id, now| scheduler.cancel(id, transfer_id, remaining_bytes, now));
        if remaining_bytes == 0 {
            self.remove(transfer_id);
        }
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
        if let Some((request_id, transfer)) = self.transfers.get_mut(&grant.transfer) {
            let max_bytes = self.max_write_bytes.min((grant.byte_count - *sent_bytes) as usize);
            *sent_bytes += transfer.emit_replies(node, max_bytes, now, |reply, payload| {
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
        transfer.map_or(0, |(_, transfer)| transfer.count_sendable_bytes(grant.byte_count - sent_bytes))
    }

    pub(super) fn finish_write(&mut self, now: Timestamp, read_delivery: impl FnOnce() -> Delivery) -> bool {
        let is_finished = self.count_unwritten_bytes() == 0;
        let Some(ActiveGrant { grant, sent_bytes }) = self.active.take_if(|_| is_finished) else {
            return false;
        };
        let transfer = self.transfers.get(&grant.transfer);
        let remaining_bytes = transfer.map_or(0, |(_, transfer)| transfer.count_remaining_bytes());
        if remaining_bytes == 0 {
            self.remove(grant.transfer);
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

    pub(super) fn block_write(&self, now: Timestamp) {
        self.scheduled.update(now, Scheduler::block_connection);
    }

    pub(super) fn try_resume_write(&self, now: Timestamp) -> bool {
        self.active.is_none() || self.scheduled.update(now, Scheduler::resume_grant)
    }

    pub(super) fn report_delivery(&mut self, mut delivery: Delivery, now: Timestamp) {
        delivery.unacknowledged_bytes += self.count_unwritten_bytes();
        let interval =
            self.scheduled.update(now, |scheduler, id, now| scheduler.report_delivery(id, delivery, now));
        self.report_at = interval.map(|interval| now + interval);
    }
}
