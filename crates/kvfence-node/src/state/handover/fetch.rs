//! Takes the blocks of one offer: reserves them, reads them from the sender and commits them.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, Violation};
use kvfence_core::lease::{Lease, LeaseGrant};
use kvfence_core::membership::subtract_drift_margin;
use kvfence_core::message::moves::{Decision, MoveRequest, Offer, OfferedBlock, Receipt};
use kvfence_core::message::{
    Admission, Batch, Commit, CommitOutcome, Purpose, Refusal, Rejection, Reply, Request, UnreadCause,
};
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;

use super::Handover;
use super::outcome::Outcome;
use crate::state::store::{MovedRecord, NotReserved, Reservation};

/// A get has this many blocks, within the two limits below. Their time on the link bounds the delay that a pull
/// causes for clients' requests to the receiver.
const GET_BLOCK_COUNT: usize = 8;
const MIN_GET_BYTES: usize = 256 << 10;
const MAX_GET_BYTES: usize = 32 << 20;
/// The sender drops the blocks of a get that it has not begun within this time.
pub(super) const GET_TIMEOUT: Duration = Duration::from_secs(3);

/// The decision on a block that the sender could not read, or had no time for.
const UNREAD: Decision = Decision::Later { is_disk_out_of_use: false };

/// A block of the outstanding get.
struct RequestedBlock {
    /// The block's index in the get, and in the offer.
    get_index: u32,
    offer_index: usize,
    reservation: Reservation,
    /// What the sender said about the block, once it has begun to arrive.
    header: Option<(LeaseGrant, Commit)>,
}

pub(super) struct Fetch {
    sender: Epoch,
    offer: Offer,
    /// When the offer was requested, which is before the sender read the blocks' ages.
    listed_at: Timestamp,
    /// One entry for each block that has been decided or requested.
    decisions: Vec<Decision>,
    requested: VecDeque<RequestedBlock>,
    /// The blocks whose transfer outlasted the sender's lease grant. They wait for the grant of a probe.
    unconfirmed: Vec<RequestedBlock>,
    is_probe_outstanding: bool,
    /// When the last get or probe was sent.
    get_sent_at: Timestamp,
    /// Whether the admissions of the outstanding get have yet to arrive.
    is_awaiting_admission: bool,
    /// Whether the sender had no time for a block, so that the offer must be repeated.
    is_incomplete: bool,
    /// Whether a put in progress here holds a block's key or its room, or the disk's write budget is used up. That will
    /// end, so the offer is repeated.
    has_open_put: bool,
}

impl Fetch {
    pub(super) fn new(sender: Epoch, offer: Offer, listed_at: Timestamp) -> Self {
        Self {
            sender,
            offer,
            listed_at,
            decisions: Vec::new(),
            requested: VecDeque::new(),
            unconfirmed: Vec::new(),
            is_probe_outstanding: false,
            get_sent_at: Timestamp::ZERO,
            is_awaiting_admission: false,
            is_incomplete: false,
            has_open_put: false,
        }
    }

    pub(super) fn is_request_outstanding(&self) -> bool {
        !self.requested.is_empty() || self.is_probe_outstanding
    }

    /// Leaves the remaining blocks from a drive to a later offer, if this one has lasted for `duration` and had a get.
    pub(super) fn end_disk_offer_after(&mut self, duration: Duration, now: Timestamp) {
        if now >= self.listed_at + duration
            && !self.decisions.is_empty()
            && self.offer.blocks.iter().any(|block| block.is_on_disk)
        {
            self.decisions.resize(self.offer.blocks.len(), UNREAD);
        }
    }

    /// Returns the next probe or get, or `None` if all blocks are decided.
    pub(super) fn start_request(
        &mut self,
        handover: &Handover,
        now: Timestamp,
    ) -> Result<Option<Request>, Outcome> {
        let Some(first) = self.unconfirmed.first() else {
            return Ok(self.start_get(handover, now)?.map(|batch| Request::Move(MoveRequest::Get(batch))));
        };
        let batch = Batch {
            epoch: self.sender,
            namespace: self.offer.blocks[first.offer_index].namespace.clone(),
            keys: self.unconfirmed.iter().map(|block| self.offer.blocks[block.offer_index].key).collect(),
            context_count: 0,
            timeout: GET_TIMEOUT,
        };
        (self.get_sent_at, self.is_probe_outstanding) = (now, true);
        Ok(Some(Request::Probe { batch, purpose: Purpose::Recheck }))
    }

    /// Reserves the next blocks and returns their get, or `None` if all blocks are decided.
    fn start_get(&mut self, handover: &Handover, now: Timestamp) -> Result<Option<Batch>, Outcome> {
        if self.is_incomplete {
            return Err(Outcome::Postponed);
        }
        let mut batch = None::<Batch>;
        for (offer_index, block) in self.offer.blocks.iter().enumerate().skip(self.decisions.len()) {
            if batch.as_ref().is_some_and(|batch| batch.namespace != block.namespace || is_full(batch)) {
                break;
            }
            block.namespace.validate().map_err(|_| Outcome::Failed)?;
            let result = match self.is_purged(handover, offer_index)? {
                true => None,
                false if block.is_replica => {
                    Some(handover.store.reserve_replica(block, self.sender, self.listed_at, now))
                }
                false => {
                    let name = (&block.namespace, &block.key);
                    Some(handover.store.reserve_moved(
                        name,
                        (block.metadata, block.is_on_disk),
                        self.listed_at,
                        now,
                    ))
                }
            };
            let tenant = &block.namespace.tenant;
            match result {
                // The reservations of `batch` count toward the limit.
                Some(Err(NotReserved::LimitReached(_))) if batch.is_some() => break,
                Some(Err(NotReserved::LimitReached(_))) => {
                    self.has_open_put |= handover.handle_limit_refusal(tenant, now)
                }
                Some(Err(NotReserved::InProgress)) if block.is_on_disk && batch.is_some() => break,
                Some(Err(NotReserved::InProgress)) => self.has_open_put = true,
                Some(Ok(_)) => handover.handle_reservation(tenant),
                _ => {}
            }
            self.decisions.push(match result {
                Some(Err(NotReserved::AlreadyPresent)) => self.create_held_decision(handover, block, now),
                Some(Err(NotReserved::NotTarget)) => Decision::NotTarget,
                Some(Err(NotReserved::LimitReached(_))) => UNREAD,
                Some(Err(NotReserved::Refused(refusal))) => {
                    self.decide_on_refusal(handover, block, refusal, now)
                }
                None => Decision::Purged,
                _ => Decision::Declined,
            });
            let Some(Ok(reservation)) = result else { continue };
            let batch = batch.get_or_insert_with(|| Batch {
                epoch: self.sender,
                namespace: block.namespace.clone(),
                keys: Vec::new(),
                context_count: 0,
                timeout: GET_TIMEOUT,
            });
            let get_index = batch.keys.len() as u32;
            self.requested.push_back(RequestedBlock { get_index, offer_index, reservation, header: None });
            batch.keys.push(block.key);
        }
        if batch.is_none() && self.has_open_put {
            return Err(Outcome::Postponed);
        }
        (self.get_sent_at, self.is_awaiting_admission) = (now, true);
        Ok(batch)
    }

    /// Whether this node has applied a purge of the block that the sender had not. If either node has a purge
    /// that the other cannot place, the pull waits until both have read the log.
    fn is_purged(&self, handover: &Handover, offer_index: usize) -> Result<bool, Outcome> {
        let namespace = &self.offer.blocks[offer_index].namespace;
        handover.store.is_purged_after(self.offer.last_purge, namespace).ok_or(Outcome::Postponed)
    }

    /// Handles a reply to the outstanding get or probe. A block on the sender's disk can follow later ones.
    pub(super) fn handle_reply(&mut self, reply: Reply) -> Result<(), Outcome> {
        if self.is_probe_outstanding {
            return self.handle_probe_reply(reply);
        }
        let was_awaiting_admission = std::mem::take(&mut self.is_awaiting_admission);
        if let Reply::Block { index, .. } | Reply::Missing { index } | Reply::Unread { index, .. } = reply {
            let position = self.requested.iter().position(|block| block.get_index == index);
            let block =
                position.and_then(|position| self.requested.remove(position)).ok_or(Outcome::Failed)?;
            // A reply without payload can come between the pieces of a block.
            match reply {
                Reply::Block { .. } => self.requested.push_front(block),
                Reply::Unread { cause: UnreadCause::Overloaded, .. } => self.is_incomplete = true,
                Reply::Unread { .. } => self.decisions[block.offer_index] = UNREAD,
                _ => {}
            }
            if !matches!(reply, Reply::Block { .. }) {
                return Ok(());
            }
        }
        let next = self.requested.front_mut().ok_or(Outcome::Failed)?;
        match reply {
            Reply::Admitted { admissions, .. } if was_awaiting_admission => {
                self.is_incomplete = admissions.contains(&Admission::Refused);
                self.requested
                    .retain(|block| admissions.get(block.get_index as usize) == Some(&Admission::Queued));
            }
            Reply::Block { index, grant, commit, .. } if index == next.get_index && next.header.is_none() => {
                next.header = Some((grant, commit));
            }
            Reply::Chunk if next.header.is_some() => {}

            Reply::Rejected(Rejection::Expired) => {
                self.is_incomplete = true;
                self.requested.clear();
            }
            _ => return Err(Outcome::Failed),
        }
        Ok(())
    }

    /// Gives the unconfirmed blocks that the sender still has the probe's grant, for [`Self::finish_blocks`].
    fn handle_probe_reply(&mut self, reply: Reply) -> Result<(), Outcome> {
        let Reply::Probed { grant, commits, .. } = reply else { return Err(Outcome::Failed) };
        for (block, commit) in self.unconfirmed.drain(..).zip(commits) {
            self.requested
                .extend(commit.map(|commit| RequestedBlock { header: Some((grant, commit)), ..block }));
        }
        Ok(())
    }

    pub(super) fn write_payload(&mut self, bytes: &[u8], now: Timestamp) {
        if let Some(block) = self.requested.front_mut().filter(|block| block.header.is_some()) {
            block.reservation.write(bytes);
            block.reservation.record_progress(now);
        }
    }

    /// Commits each block whose bytes have all arrived, if it passes the final check.
    pub(super) fn finish_blocks(
        &mut self,
        handover: &Handover,
        (ring, lease): (&Ring, Option<Lease>),
        now: Timestamp,
    ) -> Result<(), Outcome> {
        while self.requested.front().is_some_and(|block| block.reservation.count_missing_bytes() == 0) {
            self.finish_block(handover, (ring, lease), now)?;
        }
        // A frame that answers no request may precede the probe's reply.
        self.is_probe_outstanding &= !self.unconfirmed.is_empty();
        Ok(())
    }

    fn finish_block(
        &mut self,
        handover: &Handover,
        (ring, lease): (&Ring, Option<Lease>),
        now: Timestamp,
    ) -> Result<(), Outcome> {
        let requested = self.requested.pop_front().ok_or(Outcome::Failed)?;
        let (grant, commit) = requested.header.ok_or(Outcome::Failed)?;
        let (block, epoch) = (&self.offer.blocks[requested.offer_index], requested.reservation.epoch());

        // The sender's clock may run faster than this one.
        let grant = LeaseGrant { remaining: subtract_drift_margin(grant.remaining), ..grant };
        let evidence = LeaseEvidence { expected_epoch: self.sender, sent_at: self.get_sent_at, grant };
        let acceptance = evidence.accept(ring, now);
        let is_grant_expired = acceptance == Err(Violation::LeaseExpired);
        if is_grant_expired && !self.is_probe_outstanding && commit.id == block.commit_id {
            self.unconfirmed.push(requested);
            return Ok(());
        }
        let RequestedBlock { offer_index, reservation, .. } = requested;
        acceptance.map_err(|_| Outcome::Failed)?;
        lease.and_then(|lease| lease.check(now)).filter(|own| own.epoch == epoch).ok_or(Outcome::Failed)?;
        // The reservation precedes this check, so a later purge revokes it.
        if self.is_purged(handover, offer_index)? {
            self.decisions[offer_index] = Decision::Purged;
            return Ok(());
        } else if commit.id != block.commit_id {
            return Ok(());
        }
        // `kvfence-bench faults --node-logs` reads these fields.
        tracing::trace!(
            target: "moves",
            checksum = commit.checksum.0,
            source_epoch = %grant.epoch,
            target_epoch = %epoch,
            elapsed_us = now.duration_since(self.get_sent_at).as_micros() as u64,
            lease_us = grant.remaining.as_micros() as u64,
            "received a moved block"
        );
        // The checksum is the writer's, and is bound to the key that this node reserved.
        let outcome = reservation.commit(commit.checksum, now);
        handover
            .counters
            .received_blocks
            .inc_by((outcome == CommitOutcome::Committed && !block.is_replica).into());
        if outcome == CommitOutcome::Committed {
            handover.handle_commit(self.sender);
        }
        if outcome == CommitOutcome::Refused(Refusal::ChecksumMismatch)
            && handover.handle_damage(self.sender, commit.id)
        {
            return Err(Outcome::Failed);
        }
        self.decisions[offer_index] = match outcome {
            CommitOutcome::Refused(refusal) => self.decide_on_refusal(handover, block, refusal, now),
            _ => self.create_held_decision(handover, block, now),
        };
        Ok(())
    }

    /// Memory's refusal is final only if no drive will take the block either.
    fn decide_on_refusal(
        &self,
        handover: &Handover,
        block: &OfferedBlock,
        refusal: Refusal,
        now: Timestamp,
    ) -> Decision {
        if block.is_replica || !matches!(refusal, Refusal::OutOfMemory | Refusal::QuotaExceeded) {
            return Decision::Declined;
        }
        match handover.store.request_moved_record(block, now) {
            (MovedRecord::Refused, _) => Decision::Declined,
            (record, _) => Decision::Later { is_disk_out_of_use: record == MovedRecord::OutOfUse },
        }
    }

    /// Decides on a block that the store has just committed or confirmed. It may have been evicted since.
    fn create_held_decision(&self, handover: &Handover, block: &OfferedBlock, now: Timestamp) -> Decision {
        let offered_age = block.metadata.age.saturating_add(now.duration_since(self.listed_at));
        let higher_age =
            handover.store.find_age(&block.namespace, &block.key, now).filter(|&age| age > offered_age);
        if block.is_replica {
            return Decision::Held { higher_age };
        }
        let (record, has_copy) = handover.store.request_moved_record(block, now);
        let is_disk_out_of_use = record == MovedRecord::OutOfUse;
        match record {
            MovedRecord::Written => Decision::Written { higher_age },
            MovedRecord::Refused if has_copy => Decision::Held { higher_age },
            MovedRecord::Refused => Decision::Declined,
            _ if has_copy => Decision::Unwritten { higher_age, is_disk_out_of_use },
            _ => Decision::Later { is_disk_out_of_use },
        }
    }

    pub(super) fn take_receipt(&mut self, has_write_receipts: bool) -> Receipt {
        let mut decisions = std::mem::take(&mut self.decisions);
        if !has_write_receipts {
            decisions.iter_mut().for_each(|decision| *decision = decision.ignore_record());
        }
        Receipt { offer_id: self.offer.id, decisions }
    }
}

fn is_full(batch: &Batch) -> bool {
    let (block_count, block_bytes) = (batch.keys.len(), batch.namespace.block_bytes);
    (block_count >= GET_BLOCK_COUNT && block_count * block_bytes >= MIN_GET_BYTES)
        || (block_count + 1) * block_bytes > MAX_GET_BYTES
}
