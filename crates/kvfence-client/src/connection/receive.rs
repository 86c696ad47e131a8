//! Reads a connection's replies, pairs each with its request and settles the blocks.

use std::convert::Infallible;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock, Violation, accept_hit};
use kvfence_core::checksum::BlockHasher;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{CommitOutcome, Rejection, Reply, Request, ReserveOutcome, Response};
use kvfence_core::time::Timestamp;
use kvfence_net::clock::read_clock;
use kvfence_net::{Frame, NetError, Receiver};

use super::NodeConnection;
use super::pipeline::{Answer, Blocks, Expected, SentRequest, Upload};
use crate::call::Operation;
use crate::outcome::Reason;

const UNEXPECTED_REPLY: NetError = NetError::Protocol("the reply does not fit the oldest request");

/// Returns the number of the request's blocks that `reply` answers, if it fits the request.
fn count_answered_blocks(expected: &Expected, reply: &Reply) -> Option<usize> {
    match (expected, reply) {
        (Expected::Batch(Blocks { call, indexes }), reply) => match (call.operation, reply) {
            (_, Reply::Rejected(_)) => Some(indexes.len()),
            (Operation::Restore, Reply::Block { .. }) => Some(1),
            (Operation::Restore, &Reply::Missing { block_count }) => {
                Some(block_count as usize).filter(|count| (1..=indexes.len()).contains(count))
            }
            (Operation::Lookup, Reply::Presence { present, .. }) => {
                Some(present.len()).filter(|&count| count == indexes.len())
            }
            (Operation::Store, Reply::Reserved { outcomes, .. }) => {
                Some(outcomes.len()).filter(|&count| count == indexes.len())
            }
            _ => None,
        },
        (Expected::Commit(_), Reply::Committed { .. } | Reply::Rejected(_)) => Some(1),
        (Expected::Renewal(_) | Expected::Pong(_), Reply::Pong { .. }) => Some(0),
        _ => None,
    }
}

impl NodeConnection {
    pub(super) async fn receive_replies(&self, receiver: &mut Receiver) -> Result<Infallible, NetError> {
        loop {
            let Frame { request_id, message, payload_bytes } = receiver.receive().await?;
            let Response { ring_version, reply } = message;
            self.router.observe_version(&self.peer.member.address, ring_version);
            if request_id == 0 {
                self.router.handle_notice(&self.peer, &reply);
                continue;
            }
            self.record_progress();
            let SentRequest { sent_at, expected, .. } = self.take_request(request_id, &reply)?;
            match (expected, reply) {
                (Expected::Batch(blocks), Reply::Block { grant, key, checksum }) => {
                    let (call, index) = (blocks.call.clone(), blocks.indexes[0]);
                    let hasher = self.receive_block(receiver, blocks, payload_bytes).await?;
                    let block = Some(ReceivedBlock { echoed_key: key, checksum, hasher });
                    let evidence = self.create_evidence(sent_at, grant);
                    self.check_answer(
                        Answer { call, results: vec![(index, Reason::Ok)], block, evidence },
                        true,
                    );
                }
                (Expected::Batch(blocks) | Expected::Commit(blocks), reply) => {
                    self.handle_reply(blocks, sent_at, reply)
                }
                (Expected::Pong(sender), reply) => {
                    _ = sender.send(matches!(reply, Reply::Pong { grant: Some(_) }).then_some(ring_version));
                }
                (Expected::Renewal(mut answer), reply) => {
                    if let Reply::Pong { grant: Some(grant) } = reply {
                        answer.evidence.renew(sent_at, grant);
                    }
                    self.check_answer(*answer, false);
                }
            }
        }
    }

    /// Removes the part of the oldest request that `reply` answers.
    fn take_request(&self, request_id: u64, reply: &Reply) -> Result<SentRequest, NetError> {
        let mut pipeline = self.shared.pipeline.lock();
        let oldest = pipeline
            .requests
            .front_mut()
            .filter(|oldest| oldest.request_id == request_id)
            .ok_or(UNEXPECTED_REPLY)?;
        let block_count = count_answered_blocks(&oldest.expected, reply).ok_or(UNEXPECTED_REPLY)?;
        let request = match &mut oldest.expected {
            Expected::Batch(Blocks { call, indexes }) if block_count < indexes.len() => {
                let blocks = Blocks { call: call.clone(), indexes: indexes.drain(..block_count).collect() };
                SentRequest { request_id, sent_at: oldest.sent_at, expected: Expected::Batch(blocks) }
            }
            _ => pipeline.requests.pop_front().ok_or(UNEXPECTED_REPLY)?,
        };
        pipeline.observe_round_trip(read_clock().duration_since(request.sent_at));
        let mut upload_count = 0;
        if let Expected::Batch(Blocks { call, indexes }) = &request.expected {
            if let Reply::Reserved { outcomes, .. } = reply {
                for (&index, outcome) in indexes.iter().zip(outcomes) {
                    if let &ReserveOutcome::Granted(reservation) = outcome {
                        pipeline.uploads.push_back(Upload { call: call.clone(), index, reservation });
                        upload_count += 1;
                    }
                }
            }
            pipeline.release_window(call, block_count - upload_count);
        }
        if upload_count > 0 || pipeline.has_tasks() {
            self.shared.send_requested.notify_one();
        }
        Ok(request)
    }

    /// Hashes a block's payload and copies it to the caller. What the call does not need is discarded.
    async fn receive_block(
        &self,
        receiver: &mut Receiver,
        blocks: Blocks,
        payload_bytes: usize,
    ) -> Result<BlockHasher, NetError> {
        let (call, index) = (blocks.call.clone(), blocks.indexes[0]);
        self.shared.pipeline.lock().arriving = Some(blocks);
        if call.is_needed(index) {
            call.memory.prefault(index * call.block_bytes()..(index + 1) * call.block_bytes());
        }
        let mut hasher = BlockHasher::new(&call.keys.keys()[index]);
        let received = receiver.receive_payload(|piece| {
            self.record_progress();
            if payload_bytes == call.block_bytes() && call.is_needed(index) {
                if call.is_shadow {
                    hasher.update(piece);
                } else {
                    call.memory.write(index * payload_bytes + hasher.byte_count(), piece, &mut hasher);
                }
            }
        });
        received.await?;
        let mut pipeline = self.shared.pipeline.lock();
        pipeline.arriving = None;
        if pipeline.has_tasks() {
            self.shared.send_requested.notify_one();
        }
        Ok(hasher)
    }

    /// Settles the blocks of a reply that has no payload.
    fn handle_reply(&self, Blocks { call, indexes }: Blocks, sent_at: Timestamp, reply: Reply) {
        let (grant, reasons): (_, Vec<_>) = match reply {
            Reply::Presence { grant, present } => (
                grant,
                present
                    .into_iter()
                    .map(|is_present| Some(if is_present { Reason::Ok } else { Reason::NotFound }))
                    .collect(),
            ),
            // The connection's sender runs on this thread, so it finds the blocks settled and aborts them.
            Reply::Reserved { time_since_purge: Some(age), .. } if call.may_be_older_than(age) => {
                return call.settle(indexes.into_iter().map(|index| (index, Reason::ReservationExpired)));
            }
            Reply::Reserved { grant, outcomes, .. } => {
                (grant, outcomes.into_iter().map(describe_reserve_outcome).collect())
            }
            Reply::Committed { grant, outcome } => (grant, vec![Some(describe_commit_outcome(outcome))]),
            reply => {
                let reason =
                    if let Reply::Rejected(rejection) = &reply { rejection.into() } else { Reason::NotFound };
                if reply == Reply::Rejected(Rejection::EpochMismatch) {
                    self.router.refresh_requested.notify_one();
                }
                return call.settle(indexes.into_iter().map(|index| (index, reason)));
            }
        };
        let results: Vec<_> =
            indexes.into_iter().zip(reasons).filter_map(|(index, reason)| Some((index, reason?))).collect();
        if !results.is_empty() {
            self.check_answer(
                Answer { call, results, block: None, evidence: self.create_evidence(sent_at, grant) },
                true,
            );
        }
    }

    fn create_evidence(&self, sent_at: Timestamp, grant: LeaseGrant) -> LeaseEvidence {
        LeaseEvidence { expected_epoch: self.peer.member.epoch, sent_at, grant }
    }

    /// The client's final check. Every hit, commit and lookup result is settled here.
    fn check_answer(&self, answer: Answer, may_renew: bool) {
        let verdict = self.router.check_ring(|ring| match &answer.block {
            Some(block) => accept_hit(block, answer.call.block_bytes(), &answer.evidence, ring, read_clock()),
            None => answer.evidence.accept(ring, read_clock()),
        });
        match verdict {
            Ok(()) => answer.call.settle(answer.results),
            Err(Violation::LeaseExpired) if may_renew => {
                self.shared.pipeline.lock().expired_answers.push(answer);
                self.shared.send_requested.notify_one();
            }
            Err(violation) => {
                // A node would otherwise keep a damaged block, and answer each store with `already_present`.
                if let (Violation::ChecksumMismatch, Some(block)) = (violation, &answer.block) {
                    let namespace = answer.call.keys.identity().namespace().clone();
                    let report = Request::ReportCorruption { namespace, key: block.echoed_key };
                    self.shared.pipeline.lock().corruption_reports.push(report);
                    self.shared.send_requested.notify_one();
                }
                answer.fail(violation.into());
            }
        }
    }
}

/// Returns `None` for a block that goes on to its upload.
fn describe_reserve_outcome(outcome: ReserveOutcome) -> Option<Reason> {
    match outcome {
        ReserveOutcome::Granted(_) => None,
        ReserveOutcome::AlreadyPresent => Some(Reason::AlreadyPresent),
        ReserveOutcome::InProgress => Some(Reason::OtherWriter),
        ReserveOutcome::Refused(refusal) => Some(refusal.into()),
    }
}

fn describe_commit_outcome(outcome: CommitOutcome) -> Reason {
    match outcome {
        CommitOutcome::Committed => Reason::Ok,
        CommitOutcome::AlreadyPresent => Reason::AlreadyPresent,
        CommitOutcome::Refused(refusal) => refusal.into(),
    }
}
