//! One connection to another node: an announcement, or a pull of its offers.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::frame::FrameError;
use kvfence_core::lease::Lease;
use kvfence_core::message::moves::{MoveRequest, Receipt};
use kvfence_core::message::{Rejection, Reply, Request};
use kvfence_core::ring::{Epoch, Member, Ring};
use kvfence_core::time::Timestamp;

use super::Rebalancer;
use super::fetch::{Fetch, GET_TIMEOUT};
use super::outcome::Outcome;
use crate::store::AgeReport;

/// The time for the connection, and for each reply without payload.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// After this time, a pull lets the next sender have its turn at the end of an offer.
const PULL_DURATION: Duration = Duration::from_millis(500);

/// Whether `rejection` comes from a release that lacks the request. Only an intact frame can have a malformed message.
pub(crate) fn is_unknown_request(rejection: &Rejection) -> bool {
    let prefix = FrameError::Malformed(String::new()).to_string();
    matches!(rejection, Rejection::Invalid(cause) if cause.starts_with(&prefix))
}

/// Why a member has refused a handshake, or was refused. Only the first cause can lie in this node's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HandshakeFailure {
    /// The nodes have different TLS settings or secrets.
    SecurityMismatch,
    /// The other node's certificate has expired.
    ExpiredCertificate,
    /// The other node has another protocol version, or is at its connection limit.
    PeerUnavailable,
}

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
    rebalancer: Arc<Rebalancer>,
    peer: Member,
    is_pull: bool,
    state: State,
    started_at: Timestamp,
    deadline: Timestamp,
    /// The ages of all offered blocks.
    age_reports: Vec<AgeReport>,
}

impl Exchange {
    pub(super) fn announce(
        rebalancer: Arc<Rebalancer>,
        peer: Member,
        block_count: u64,
        now: Timestamp,
    ) -> Self {
        let request =
            MoveRequest::Announce { sender: rebalancer.store.epoch(), receiver: peer.epoch, block_count };
        Self::new(rebalancer, peer, request, now)
    }

    pub(super) fn pull(
        rebalancer: Arc<Rebalancer>,
        peer: Member,
        receipt: Option<Receipt>,
        now: Timestamp,
    ) -> Self {
        let request = MoveRequest::List { sender: peer.epoch, receiver: rebalancer.store.epoch(), receipt };
        Self::new(rebalancer, peer, request, now)
    }

    fn new(rebalancer: Arc<Rebalancer>, peer: Member, request: MoveRequest, now: Timestamp) -> Self {
        let (is_pull, state) = (matches!(request, MoveRequest::List { .. }), State::Starting(request));
        Self {
            rebalancer,
            peer,
            is_pull,
            state,
            started_at: now,
            deadline: now + REPLY_TIMEOUT,
            age_reports: Vec::new(),
        }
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
                match fetch.start_request(&self.rebalancer, now) {
                    Ok(Some(request)) => {
                        self.deadline = now + GET_TIMEOUT + REPLY_TIMEOUT;
                        return Some(request);
                    }
                    Ok(None) if now < self.started_at + PULL_DURATION => {
                        let (sender, receiver) = (self.peer.epoch, self.rebalancer.store.epoch());
                        MoveRequest::List {
                            sender,
                            receiver,
                            receipt: Some(fetch.take_receipt(&self.rebalancer)),
                        }
                    }
                    result => {
                        self.state = State::Finished(
                            result
                                .err()
                                .unwrap_or_else(|| Outcome::Yielded(fetch.take_receipt(&self.rebalancer))),
                        );
                        return None;
                    }
                }
            }
            _ => return None,
        };
        (self.state, self.deadline) = (State::Waiting(now), now + REPLY_TIMEOUT);
        Some(Request::Move(request))
    }

    /// Records that the handshake has failed for `cause`, so the other node may be unable to announce blocks too.
    pub(crate) fn record_refused_handshake(&self, cause: HandshakeFailure) {
        let mut incoming = self.rebalancer.incoming.lock();
        incoming.record_approval(self.peer.epoch);
        if self.is_pull && cause != HandshakeFailure::SecurityMismatch {
            incoming.record_answer(self.peer.epoch);
            if cause == HandshakeFailure::ExpiredCertificate {
                // Such a member can still connect to a node with a valid certificate.
                incoming.record_reply(self.peer.epoch);
            }
        }
    }

    /// Handles the message of a frame. Request id 0 marks one that answers no request.
    pub fn handle_reply(&mut self, request_id: u64, reply: Reply) {
        let is_answer = request_id != 0 || matches!(reply, Reply::Rejected(_));
        if self.is_pull && is_answer && matches!(self.state, State::Waiting(_)) {
            self.rebalancer.incoming.lock().record_answer(self.peer.epoch);
        }
        let outcome = match (&mut self.state, reply) {
            // The other node closes the connection.
            (_, Reply::Rejected(rejection @ Rejection::Invalid(_))) if request_id == 0 => {
                if is_unknown_request(&rejection) {
                    Outcome::Unsupported
                } else {
                    Outcome::Failed
                }
            }
            _ if request_id == 0 => return,
            (State::Waiting(_), Reply::Rejected(Rejection::Expired)) => Outcome::Postponed,
            (State::Waiting(_), Reply::Offer(None)) => {
                self.rebalancer.incoming.lock().record_reply(self.peer.epoch);
                Outcome::Postponed
            }
            (State::Waiting(_), Reply::Pong { .. }) if !self.is_pull => Outcome::Complete,
            (&mut State::Waiting(listed_at), Reply::Offer(Some(offer))) if self.is_pull => {
                let is_accepted =
                    self.rebalancer.incoming.lock().record_offer(self.peer.epoch, offer.pending_count);
                for blocks in offer.blocks.chunk_by(|first, second| first.namespace == second.namespace) {
                    self.age_reports.push(AgeReport {
                        namespace: blocks[0].namespace.clone(),
                        blocks: blocks.iter().map(|block| (block.key, block.metadata.age)).collect(),
                        measured_at: listed_at,
                    });
                }
                if is_accepted && !offer.blocks.is_empty() {
                    self.state = State::Fetching(Fetch::new(self.peer.epoch, offer, listed_at));
                    return;
                }
                if offer.blocks.is_empty() { Outcome::Complete } else { Outcome::Unaccepted }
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
            && let Err(outcome) = fetch.finish_blocks(&self.rebalancer, (ring, lease), now)
        {
            self.state = State::Finished(outcome);
        }
    }

    /// Returns the other node's epoch, and the ages of the blocks that it has offered.
    pub(crate) fn take_age_reports(&mut self) -> (Epoch, Vec<AgeReport>) {
        (self.peer.epoch, std::mem::take(&mut self.age_reports))
    }

    /// Ends the exchange, and aborts its reservations. Call [`Rebalancer::poll`] afterwards.
    pub fn finish(self, now: Timestamp) {
        let outcome = if let State::Finished(outcome) = self.state { outcome } else { Outcome::Failed };
        if matches!(outcome, Outcome::Failed)
            && !self.rebalancer.incoming.lock().is_speculative(self.peer.epoch)
        {
            self.rebalancer.counters.failed_exchanges.inc();
        }
        if self.is_pull {
            self.rebalancer.incoming.lock().finish_pull(self.peer.epoch, outcome, now);
        } else {
            self.rebalancer.outgoing.lock().finish_announcement(self.peer.epoch, outcome, now);
        }
    }
}
