//! One connection's queued transfers and unacknowledged payload.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::time::Timestamp;

use super::link_queue::{LinkQueue, QueuePosition};
use super::shares::{ShareId, Shares};
use super::thread::Candidate;
use super::types::{ConnectionId, Route, SendGrant, TransferId};

/// The request of a queued get.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub(super) requested_at: Timestamp,
    pub(super) timeout: Duration,
    /// A quarter of its call's timeout for a first get, and otherwise `timeout`.
    pub(super) max_wait: Duration,
    /// `Overload::delivered_bytes` at `requested_at`.
    pub(super) delivered_bytes: u64,
}

impl Arrival {
    /// Whether its client had no other get on the node.
    pub(super) fn is_first_get(&self) -> bool {
        self.max_wait < self.timeout
    }
}

pub(super) struct Transfer {
    pub(super) id: TransferId,
    /// The bytes that no grant covers yet.
    pub(super) byte_count: u64,
    /// `None` for a move or a ping, which no caller waits for.
    pub(super) arrival: Option<Arrival>,
}

/// The unacknowledged part of a grant.
#[derive(Clone, Copy)]
pub(super) struct SentGrant {
    pub(super) byte_count: u64,
    pub(super) granted_at: Timestamp,
    /// `None` if its acknowledgement shows nothing about the link's queue.
    pub(super) position: Option<QueuePosition>,
    /// That of its transfer.
    pub(super) requested_at: Option<Timestamp>,
}

/// The transfers of one tenant, in arrival order.
pub(super) struct Queue {
    pub(super) share: ShareId,
    pub(super) transfers: VecDeque<Transfer>,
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
    /// Whether it is stalled by a closed receive window.
    pub(super) is_blocked: bool,
    /// Whether it has payload in flight on the link, and an open receive window.
    pub(super) is_sending: bool,
    /// The bytes that the windows count for this flow.
    pub(super) counted_bytes: u64,
    /// Those of them that are moves on the link.
    pub(super) counted_move_bytes: u64,
    /// The others of them that may be waiting for the reader's route. They close the link's window only for this flow.
    pub(super) link_lagging_bytes: u64,
    /// The counted bytes that may be waiting for the reader's process. They close the host's window only for this flow.
    pub(super) host_lagging_bytes: u64,
    pub(super) progress_at: Timestamp,
    /// When the next report is due; `None` if no payload is in flight.
    pub(super) report_at: Option<Timestamp>,
    /// Whether the scheduler's list of flows with a backlog has this one.
    pub(super) is_listed: bool,
    pub(super) segment_bytes: u64,
    grants: VecDeque<SentGrant>,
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
            is_blocked: false,
            is_sending: false,
            counted_bytes: 0,
            counted_move_bytes: 0,
            link_lagging_bytes: 0,
            host_lagging_bytes: 0,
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

    pub(super) fn get_oldest_grant_time(&self) -> Option<Timestamp> {
        self.grants.front().map(|grant| grant.granted_at)
    }

    /// Returns each queued get with the bytes that no grant covers yet.
    pub(super) fn iter_gets(&self) -> impl Iterator<Item = (Arrival, u64)> + Clone {
        let transfers = self.queues.iter().flat_map(|queue| &queue.transfers);
        transfers.filter_map(|transfer| Some((transfer.arrival?, transfer.byte_count)))
    }

    pub(super) fn push_transfer(&mut self, share: ShareId, transfer: Transfer) {
        let index = self.queues.iter().position(|queue| queue.share == share).unwrap_or_else(|| {
            self.queues.push(Queue { share, transfers: VecDeque::new(), byte_count: 0 });
            self.queues.len() - 1
        });
        self.queues[index].byte_count += transfer.byte_count;
        self.queues[index].transfers.push_back(transfer);
    }

    /// Sets the bytes left of a transfer, if it exists, and removes it at 0.
    pub(super) fn resize_transfer(&mut self, id: TransferId, byte_count: u64, shares: &mut Shares) {
        for queue in &mut self.queues {
            let Ok(index) = queue.transfers.binary_search_by_key(&id, |transfer| transfer.id) else {
                continue;
            };
            queue.byte_count += byte_count;
            queue.byte_count -= std::mem::replace(&mut queue.transfers[index].byte_count, byte_count);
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
            transfer: queue.transfers[0].id,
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
        let queue = self.queues.iter_mut().find(|queue| queue.transfers[0].id == transfer);
        let queue = queue.expect("the transfer is first in its queue");
        let Transfer { id, byte_count: remaining_bytes, arrival } = &mut queue.transfers[0];
        let byte_count = grant_bytes.min(*remaining_bytes);
        *remaining_bytes -= byte_count;
        queue.byte_count -= byte_count;
        self.charged_share = Some(queue.share);
        self.state = FlowState::Granted(SendGrant { transfer: *id, byte_count });
        if self.in_flight_bytes == 0 {
            self.progress_at = now;
        }
        self.in_flight_bytes += byte_count;
        self.grants.push_back(SentGrant {
            byte_count,
            granted_at: now,
            position: None,
            requested_at: arrival.map(|arrival| arrival.requested_at),
        });
        (queue.share, byte_count)
    }

    pub(super) fn set_last_position(&mut self, position: QueuePosition) {
        self.grants.back_mut().expect("a grant was issued").position = Some(position);
    }

    /// Records that the payload in flight waits for its reader, so that its latency is not the link's.
    pub(super) fn clear_positions(&mut self) {
        self.grants.iter_mut().for_each(|grant| grant.position = None);
    }

    /// Begins to send under `grant`. Its latency counts from now, because the wait for the thread is no queue of a path.
    pub(super) fn begin_sending(&mut self, grant: SendGrant, now: Timestamp) {
        self.state = FlowState::Sending(grant);
        if let Some(SentGrant { granted_at, .. }) = self.grants.back_mut() {
            *granted_at = now;
        }
    }

    /// Takes back the `byte_count` bytes that the last grant did not use.
    pub(super) fn shorten_last_grant(&mut self, byte_count: u64, link_queue: &mut LinkQueue) {
        let Some(SentGrant { byte_count: grant_bytes, position, .. }) = self.grants.back_mut() else {
            return;
        };
        let byte_count = byte_count.min(*grant_bytes);
        if let Some(position) = position {
            link_queue.shorten_grant(position, byte_count);
        }
        *grant_bytes -= byte_count;
        self.in_flight_bytes -= byte_count;
        if *grant_bytes == 0 {
            self.grants.pop_back();
        }
    }

    /// Returns the newly delivered bytes, and the rest of the last grant of which some were acknowledged.
    pub(super) fn acknowledge(&mut self, unacknowledged_bytes: u64) -> (u64, Option<SentGrant>) {
        let previous_bytes = self.in_flight_bytes;
        let untaken_bytes = if let FlowState::Granted(grant) = self.state { grant.byte_count } else { 0 };
        let mut last_grant = self.release(unacknowledged_bytes + untaken_bytes);
        // A receiver may delay the acknowledgement of a single segment by 40 ms.
        if unacknowledged_bytes <= self.segment_bytes {
            self.release(untaken_bytes);
            last_grant.iter_mut().for_each(|grant| grant.byte_count = 0);
        }
        (previous_bytes - self.in_flight_bytes, last_grant)
    }

    /// Releases the oldest bytes until `remaining_bytes` are in flight.
    fn release(&mut self, remaining_bytes: u64) -> Option<SentGrant> {
        let mut last_grant = None;
        while self.in_flight_bytes > remaining_bytes
            && let Some(grant) = self.grants.front_mut()
        {
            let byte_count = (self.in_flight_bytes - remaining_bytes).min(grant.byte_count);
            self.in_flight_bytes -= byte_count;
            grant.byte_count -= byte_count;
            last_grant = Some(*grant);
            if grant.byte_count == 0 {
                self.grants.pop_front();
            }
        }
        last_grant
    }
}
