//! One connection's queued transfers and unacknowledged payload.

use std::collections::VecDeque;

use kvfence_core::time::Timestamp;

use super::shares::{ShareId, Shares};
use super::thread::Candidate;
use super::types::{ConnectionId, Route, SendGrant, TransferId};

/// The transfers of one tenant, in arrival order, each with the bytes that no grant covers yet.
pub(super) struct Queue {
    pub(super) share: ShareId,
    pub(super) transfers: VecDeque<(TransferId, u64)>,
    pub(super) byte_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FlowState {
    /// It has nothing queued, or its socket is full.
    Inactive,
    /// It is among its thread's candidates, so its queues' first transfers must not change.
    Ready,
    /// It has a grant that it has not taken yet.
    Granted(SendGrant),
    Sending(SendGrant),
}

pub(super) struct Flow {
    pub(super) thread_index: usize,
    pub(super) host_index: usize,
    pub(super) state: FlowState,
    pub(super) queues: Vec<Queue>,
    /// The share that was charged for the last grant.
    pub(super) charged_share: Option<ShareId>,
    /// The transfer with a partly sent block, which must go next.
    pub(super) open_transfer: Option<TransferId>,
    /// Whether the reader holds up the payload. It then counts in no window and no other reader's wait.
    pub(super) is_stalled: bool,
    /// The bytes that the windows count for this flow.
    pub(super) counted_bytes: u64,
    /// Those of them that are moves on the link.
    pub(super) counted_move_bytes: u64,
    pub(super) progress_at: Timestamp,
    /// When the next report is due; `None` if no payload is in flight.
    pub(super) report_at: Option<Timestamp>,
    /// Whether the scheduler's list of flows with a backlog has this one.
    pub(super) is_listed: bool,
    segment_bytes: u64,
    /// The unacknowledged bytes of each grant, with its time.
    grants: VecDeque<(u64, Timestamp)>,
    in_flight_bytes: u64,
}

impl Flow {
    pub(super) fn new(route: Route, host_index: usize) -> Self {
        Self {
            thread_index: route.thread_index,
            host_index,
            state: FlowState::Inactive,
            queues: Vec::new(),
            charged_share: None,
            open_transfer: None,
            is_stalled: false,
            counted_bytes: 0,
            counted_move_bytes: 0,
            progress_at: Timestamp::ZERO,
            report_at: None,
            is_listed: false,
            segment_bytes: route.segment_bytes,
            grants: VecDeque::new(),
            in_flight_bytes: 0,
        }
    }

    pub(super) fn in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    pub(super) fn push_transfer(&mut self, share: ShareId, id: TransferId, byte_count: u64) {
        let index = self.queues.iter().position(|queue| queue.share == share).unwrap_or_else(|| {
            self.queues.push(Queue { share, transfers: VecDeque::new(), byte_count: 0 });
            self.queues.len() - 1
        });
        self.queues[index].transfers.push_back((id, byte_count));
        self.queues[index].byte_count += byte_count;
    }

    /// Sets the bytes left of a transfer, if it exists, and removes it at 0.
    pub(super) fn resize_transfer(&mut self, id: TransferId, byte_count: u64, shares: &mut Shares) {
        for queue in &mut self.queues {
            let Ok(index) = queue.transfers.binary_search_by_key(&id, |&(id, _)| id) else { continue };
            queue.byte_count += byte_count;
            queue.byte_count -= std::mem::replace(&mut queue.transfers[index].1, byte_count);
            if byte_count == 0 {
                queue.transfers.remove(index);
                shares.remove_transfer(queue.share);
            }
        }
        self.queues.retain(|queue| !queue.transfers.is_empty());
    }

    pub(super) fn iter_candidates(&self, connection: ConnectionId) -> impl Iterator<Item = Candidate> {
        self.queues.iter().map(move |queue| Candidate {
            share: queue.share,
            transfer: queue.transfers[0].0,
            connection,
            host_index: self.host_index,
        })
    }

    /// Grants at most `grant_bytes` of the open transfer, or else of `transfer`, which is first in its queue.
    pub(super) fn issue_grant(
        &mut self,
        transfer: TransferId,
        grant_bytes: u64,
        now: Timestamp,
    ) -> (ShareId, u64) {
        let transfer = self.open_transfer.unwrap_or(transfer);
        let queue = self.queues.iter_mut().find(|queue| queue.transfers[0].0 == transfer);
        let queue = queue.expect("the transfer is first in its queue");
        let (transfer, remaining_bytes) = &mut queue.transfers[0];
        let byte_count = grant_bytes.min(*remaining_bytes);
        *remaining_bytes -= byte_count;
        queue.byte_count -= byte_count;
        self.charged_share = Some(queue.share);
        self.state = FlowState::Granted(SendGrant { transfer: *transfer, byte_count });
        if self.in_flight_bytes == 0 {
            self.progress_at = now;
        }
        self.in_flight_bytes += byte_count;
        self.grants.push_back((byte_count, now));
        (queue.share, byte_count)
    }

    /// Begins to send under `grant`. Its latency counts from now, because the wait for the thread is no queue of a path.
    pub(super) fn begin_sending(&mut self, grant: SendGrant, now: Timestamp) {
        self.state = FlowState::Sending(grant);
        if let Some((_, granted_at)) = self.grants.back_mut() {
            *granted_at = now;
        }
    }

    /// Takes back the `byte_count` bytes that the last grant did not use.
    pub(super) fn shorten_last_grant(&mut self, byte_count: u64) {
        let Some((grant_bytes, _)) = self.grants.back_mut() else { return };
        let byte_count = byte_count.min(*grant_bytes);
        *grant_bytes -= byte_count;
        self.in_flight_bytes -= byte_count;
        if *grant_bytes == 0 {
            self.grants.pop_back();
        }
    }

    /// Returns the newly delivered bytes, and the time of the last grant of which some were acknowledged.
    pub(super) fn acknowledge(&mut self, unacknowledged_bytes: u64) -> (u64, Option<Timestamp>) {
        let previous_bytes = self.in_flight_bytes;
        let untaken_bytes = if let FlowState::Granted(grant) = self.state { grant.byte_count } else { 0 };
        let granted_at = self.release(unacknowledged_bytes + untaken_bytes);
        // A receiver may delay the acknowledgement of a single segment by 40 ms.
        if unacknowledged_bytes <= self.segment_bytes {
            self.release(untaken_bytes);
        }
        (previous_bytes - self.in_flight_bytes, granted_at)
    }

    /// Releases the oldest bytes until `remaining_bytes` are in flight.
    fn release(&mut self, remaining_bytes: u64) -> Option<Timestamp> {
        let mut last_granted_at = None;
        while self.in_flight_bytes > remaining_bytes
            && let Some((grant_bytes, granted_at)) = self.grants.front_mut()
        {
            let byte_count = (self.in_flight_bytes - remaining_bytes).min(*grant_bytes);
            self.in_flight_bytes -= byte_count;
            *grant_bytes -= byte_count;
            last_granted_at = Some(*granted_at);
            if *grant_bytes == 0 {
                self.grants.pop_front();
            }
        }
        last_granted_at
    }
}
