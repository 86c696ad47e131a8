//! One connection to another node: an announcement, or a pull of its offers.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::lease::Lease;
use kvfence_core::message::moves::{MoveRequest, Receipt};
use kvfence_core::message::{Rejection, Reply, Request};
use kvfence_core::ring::{Member, Ring};
use kvfence_core::time::Timestamp;

use super::Handover;
use super::fetch::{Fetch, GET_TIMEOUT};
use super::outcome::Outcome;

/// The time for the connection, and for each reply without payload.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// After this time, a pull lets the next sender have its turn at the end of an offer. An offer from a drive that takes this
/// long by itself ends early, so that the sender's other drives get their turn too.
const PULL_DURATION: Duration = Duration::from_millis(500);

enum State {
    /// The request is not sent yet.
    Starting(MoveRequest),
    /// The announcement or the request for an offer was sent at this time.
    Waiting(Timestamp),
    Fetching(Fetch),
    Finished(Outcome),
}

/// The driver connects to [`Self::address`] as a member. It sends each [`Self::poll_request`], and passes each
/// frame to [`Self::handle_reply`], [`Self::write_payload`] and [`Self::finish_frame`]. It calls
/// [`Self::finish`] once [`Self::is_finished`], at [`Self::deadline`] or after an error.
pub struct Exchange {
    handover: Arc<Handover>,
    peer: Member,
    is_pull: bool,
    has_write_receipts: bool,
    state: State,
    started_at: Timestamp,
    deadline: Timestamp,
}

impl Exchange {
    pub(super) fn announce(handover: Arc<Handover>, peer: Member, block_count: u64, now: Timestamp) -> Self {
        let request =
            MoveRequest::Announce { sender: handover.store.epoch(), receiver: peer.epoch, block_count };
        Self::new(handover, peer, request, now)
    }

    pub(super) fn pull(
        handover: Arc<Handover>,
        peer: Member,
        receipt: Option<Receipt>,
        now: Timestamp,
    ) -> Self {
        let request = MoveRequest::List { sender: peer.epoch, receiver: handover.store.epoch(), receipt };
        Self::new(handover, peer, request, now)
    }

    fn new(handover: Arc<Handover>, peer: Member, request: MoveRequest, now: Timestamp) -> Self {
        let (is_pull, state) = (matches!(request, MoveRequest::List { .. }), State::Starting(request));
        let deadline = now + REPLY_TIMEOUT;
        Self { handover, peer, is_pull, has_write_receipts: false, state, started_at: now, deadline }
    }

    /// Says whether the connection has the capability `WRITE_RECEIPTS`. Call it before the first request.
    pub fn set_write_receipts(&mut self, has_write_receipts: bool) {
        self.has_write_receipts = has_write_receipts;
    }

    /// The other node's address.
    pub fn address(&self) -> &Arc<str> {
        &self.peer.address
    }

    /// The time at which the exchange has failed. Each request and each piece of payload moves it.
    pub fn deadline(&self) -> Timestamp {
        self.deadline
    }

    /// Whether the exchange needs its connection no more.
    pub fn is_finished(&self) -> bool {
        matches!(self.state, State::Finished(_))
    }

    /// Returns the next request, unless one is outstanding. `now` must be read before it is sent.
    pub fn poll_request(&mut self, now: Timestamp) -> Option<Request> {
        let request = match &mut self.state {
            State::Starting(request) => request.clone(),
            State::Fetching(fetch) if !fetch.is_request_outstanding() => {
                if self.has_write_receipts {
                    fetch.end_disk_offer_after(PULL_DURATION, now);
                }
                match fetch.start_request(&self.handover, now) {
                    Ok(Some(request)) => {
                        self.deadline = now + GET_TIMEOUT + REPLY_TIMEOUT;
                        return Some(request);
                    }
                    Ok(None) if now < self.started_at + PULL_DURATION => {
                        let (sender, receiver) = (self.peer.epoch, self.handover.store.epoch());
                        MoveRequest::List {
                            sender,
                            receiver,
                            receipt: Some(fetch.take_receipt(self.has_write_receipts)),
                        }
                    }
                    result => {
                        self.state = State::Finished(result.err().unwrap_or_else(|| {
                            Outcome::Yielded(fetch.take_receipt(self.has_write_receipts))
                        }));
                        return None;
                    }
                }
            }
            _ => return None,
        };
        (self.state, self.deadline) = (State::Waiting(now), now + REPLY_TIMEOUT);
        Some(Request::Move(request))
    }

    /// Handles the message of a frame. Request id 0 marks one that answers no request.
    pub fn handle_reply(&mut self, request_id: u64, reply: Reply) {
        let outcome = match (&mut self.state, reply) {
            // The other node closes the connection.
            (_, Reply::Rejected(_)) if request_id == 0 => Outcome::Failed,
            _ if request_id == 0 => return,
            (State::Waiting(_), Reply::Rejected(Rejection::Expired)) => Outcome::Postponed,
            (State::Waiting(_), Reply::Announced) if !self.is_pull => Outcome::Complete,
            (&mut State::Waiting(listed_at), Reply::Offer(offer)) if self.is_pull => {
                let has_progress = self.handover.handle_offer(self.peer.epoch, &offer);
                if offer.pending_count == 0 {
                    Outcome::Complete
                } else if !has_progress
                    || offer.member_revision > self.handover.store.get_ring_view().member_revision()
                {
                    Outcome::Postponed
                } else {
                    self.state = State::Fetching(Fetch::new(self.peer.epoch, offer, listed_at));
                    return;
                }
            }
            (State::Fetching(fetch), reply) => match fetch.handle_reply(reply) {
                Ok(()) => return,
                Err(outcome) => outcome,
            },
            _ => Outcome::Failed,
        };
        self.state = State::Finished(outcome);
    }

    /// Handles the next piece of the frame's payload.
    pub fn write_payload(&mut self, bytes: &[u8], now: Timestamp) {
        if let State::Fetching(fetch) = &mut self.state {
            fetch.write_payload(bytes, now);
            self.deadline = now + GET_TIMEOUT + REPLY_TIMEOUT;
        }
    }

    /// Ends a frame, and commits the blocks that it completes. `ring` and `lease` are this node's, and `now` must
    /// be read after the last byte was written.
    pub fn finish_frame(&mut self, ring: &Ring, lease: Option<Lease>, now: Timestamp) {
        if let State::Fetching(fetch) = &mut self.state
            && let Err(outcome) = fetch.finish_blocks(&self.handover, (ring, lease), now)
        {
            self.state = State::Finished(outcome);
        }
    }

    /// Ends the exchange, and aborts its reservations. Call [`Handover::poll`] afterwards.
    pub fn finish(self, now: Timestamp) {
        let outcome = if let State::Finished(outcome) = self.state { outcome } else { Outcome::Failed };
        match self.is_pull {
            true => self.handover.handle_pull_end(self.peer.epoch, outcome, now),
            false => self.handover.handle_announcement_end(self.peer.epoch, outcome, now),
        }
    }
}
