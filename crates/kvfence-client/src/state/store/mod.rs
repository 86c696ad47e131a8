//! Stores: reserve, upload, commit.

mod ages;
mod reserver;
mod steps;

use std::collections::BTreeMap;
use std::time::Duration;

use ages::AgeInquiries;
use kvfence_core::acceptance::LeaseEvidence;
use kvfence_core::checksum::Checksum;
use kvfence_core::message::{Request, ReservationId, ReserveOutcome};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_core::write_admission::{EarlierState, LastPurge};
use reserver::Reserver;
pub(super) use reserver::find_upload_room;
use steps::{WriteBlocks, WriteStep};

use super::action::{CallRequest, ConnectionId, NodeId};
use super::answers::{Decision, check_answer};
use super::blocks::Blocks;
use super::context::{Context, Failure, Recovery, Responder};
use super::pool::{Answer, AwaitedBlocks, Pending, RequestKind, Reserve, Upload};
use super::timers::Timer;
use crate::outcome::Reason;
use crate::state::LazyOutcome;

/// The fields of a `Reply::Reserved`.
pub(super) struct Reserved {
    pub(super) evidence: LeaseEvidence,
    pub(super) accepted_count: usize,
    pub(super) outcomes: Vec<ReserveOutcome>,
    pub(super) last_purge: LastPurge,
    pub(super) has_max_age: bool,
}

/// A block whose whole payload has been sent. It counts towards its connection's reservation limit until its commit.
pub(super) struct SentBlock {
    pub(super) connection: ConnectionId,
    pub(super) reservation: ReservationId,
    pub(super) checksum: Checksum,
}

/// Returns why the node with `epoch` must not get the blocks of `request`, if `last_purge` may cover them.
fn find_purge_refusal(
    request: &CallRequest,
    last_purge: LastPurge,
    epoch: &Epoch,
    context: &Context,
) -> Option<Reason> {
    let (now, history) = (context.now, &context.history);
    let is_admitted = |is_history_unbroken: bool| {
        let state = request.keys.state_time().map(|time| EarlierState {
            age: now.duration_since(time),
            ring_revision: history.find_revision(time).filter(|_| is_history_unbroken),
        });
        last_purge.admits_write(now.duration_since(request.started_at), state)
    };
    if is_admitted(false) {
        None
    } else if !is_admitted(true) {
        Some(Reason::ReservationExpired)
    } else {
        // Unlike the refusal above, this ends once an earlier member has confirmed the node's ring.
        let is_shared = last_purge
            .completion
            .is_some_and(|completion| history.shares_revision(epoch, completion.revision));
        (!is_shared).then_some(Reason::EpochMismatch)
    }
}

pub(super) struct Store {
    blocks: WriteBlocks,
    reserver: Reserver,
    ages: AgeInquiries,
    /// By index, the blocks whose commits wait for their ages.
    sent_blocks: BTreeMap<usize, SentBlock>,
}

impl Store {
    pub(super) fn new(blocks: Blocks) -> Self {
        Self {
            reserver: Reserver::new(blocks.len()),
            blocks: WriteBlocks::new(blocks),
            ages: AgeInquiries::default(),
            sent_blocks: BTreeMap::new(),
        }
    }

    pub(super) fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    pub(super) fn blocks_mut(&mut self) -> &mut Blocks {
        &mut self.blocks
    }

    /// Queues, asks about and commits the blocks of each changed run.
    pub(super) fn advance(&mut self, context: &mut Context) {
        while let Some(run_index) = self.blocks.pop_changed_run() {
            self.reserver.queue_run(run_index, &mut self.blocks, context);
            self.ages.advance_run(run_index, &mut self.blocks, context);
            for (index, block) in
                Vec::from_iter(self.sent_blocks.extract_if(self.blocks.get_run(run_index), |_, _| true))
            {
                self.commit_block(index, block, context);
            }
        }
        self.reserver.resume_limited_runs(&mut self.blocks, context);
        self.reserver.remove_settled_runs(&mut self.blocks);
        self.ages.remove_settled_runs(&mut self.blocks);
    }

    pub(super) fn finish(self, reason: Reason, context: &mut Context) -> LazyOutcome {
        let id = self.blocks.call();
        context.timers.set_time(Timer::Ages(id), None);
        context.timers.set_time(Timer::Reserve(id), None);
        self.sent_blocks
            .into_values()
            .for_each(|block| context.pool.abort_upload(block.connection, block.reservation));
        self.blocks.into_outcome(reason, &context.view)
    }

    /// See [`Reserver::reserve_run`].
    pub(super) fn reserve_run(
        &mut self,
        run_index: usize,
        node: NodeId,
        room: (ConnectionId, usize),
        context: &mut Context,
    ) {
        self.reserver.reserve_run(run_index, node, room, &mut self.blocks, context);
    }

    /// A block whose upload or commit was lost is reserved again. Its run goes before the later ones, whose blocks would
    /// be of no use behind a hole.
    pub(super) fn handle_failure(&mut self, awaited: &AwaitedBlocks, failure: Failure) {
        let (blocks, indexes) = (&mut self.blocks, awaited.indexes.iter().copied());
        match awaited.kind {
            RequestKind::Ages => self.ages.handle_failure(&awaited.indexes, failure, blocks),
            RequestKind::Reserve => {
                indexes.for_each(|index| self.reserver.handle_failure(index, failure, blocks))
            }
            RequestKind::Upload | RequestKind::Commit if failure.recovery == Recovery::Repeat => {
                for index in indexes {
                    blocks.record_loss(index, failure.reason);
                    self.reserver.handle_failure(index, failure, blocks);
                }
            }
            _ => indexes.for_each(|index| blocks.fail(index, failure.reason)),
        }
    }

    /// Uploads the granted blocks, settles the others and moves the rest of a split run to its next target.
    pub(super) fn handle_reserved(
        &mut self,
        (connection, responder): (ConnectionId, Responder),
        reserve: &Reserve,
        Reserved { evidence, accepted_count, outcomes, last_purge, has_max_age }: Reserved,
        context: &mut Context,
    ) {
        let blocks = &mut self.blocks;
        blocks.record_node_delay(context.pool.get_min_round_trip(responder.node));
        let refusal = find_purge_refusal(blocks.request(), last_purge, &evidence.expected_epoch, context);
        if outcomes.len() < reserve.indexes.len() {
            self.reserver.split_run(reserve, accepted_count, has_max_age, blocks);
        }
        for (&index, outcome) in reserve.indexes.iter().zip(outcomes) {
            refusal.into_iter().for_each(|reason| blocks.settle(index, reason));
            let reason = match outcome {
                _ if blocks.get_step(index) != WriteStep::Reserving => {
                    context.pool.abort_reservation(connection, outcome);
                    continue;
                }
                ReserveOutcome::Granted(reservation) => {
                    if has_max_age {
                        self.ages.add_block(index, responder, blocks, context);
                    }
                    blocks.set_step(index, WriteStep::Uploading);
                    let upload = Upload {
                        call: reserve.call,
                        index,
                        charge: reserve.charge,
                        reserved_at: context.now,
                        is_abandoned: false,
                    };
                    context.pool.start_upload(connection, reservation, upload);
                    continue;
                }
                ReserveOutcome::AlreadyPresent => Reason::AlreadyPresent,
                ReserveOutcome::InProgress => Reason::OtherWriter,
                ReserveOutcome::Refused(refusal) => refusal.into(),
            };
            let decision = check_answer(blocks, index, Answer::Result(reason), &evidence, context);
            blocks.apply_decision(index, decision);
        }
    }

    /// Handles the answer to a request for the ages of the blocks at `indexes`, which was sent at `sent_at`.
    pub(super) fn handle_ages(
        &mut self,
        indexes: &[usize],
        ages: &[Option<Duration>],
        sent_at: Timestamp,
        responder: Responder,
    ) {
        let delay = sent_at.duration_since(self.blocks.request().started_at);
        self.ages.record_ages(indexes, ages, delay, responder, &mut self.blocks);
    }

    /// Handles [`Timer::Ages`] and [`Timer::Reserve`].
    pub(super) fn handle_timeout(&mut self, context: &mut Context) {
        self.reserver.handle_timeout(&mut self.blocks, context);
        self.ages.handle_timeout(&mut self.blocks, context);
    }

    /// Sends the commit of block `index` once its age is known, unless the block was reported as aborted.
    pub(super) fn commit_block(&mut self, index: usize, block: SentBlock, context: &mut Context) {
        let SentBlock { connection, reservation, checksum } = block;
        if self.blocks.get_step(index) != WriteStep::Uploading {
            return context.pool.abort_upload(connection, reservation);
        }
        let Some(age_at_start) = self.ages.find_age(index, &self.blocks) else {
            self.sent_blocks.insert(index, block);
            return;
        };
        // Otherwise the connection is closing, which fails the block.
        if let Some(Upload { call, reserved_at, .. }) = context.pool.take_upload(connection, reservation) {
            self.blocks.set_step(index, WriteStep::CommitSent);
            let age =
                age_at_start.saturating_add(reserved_at.duration_since(self.blocks.request().started_at));
            let request = Request::Commit { reservation, checksum, age };
            context.pool.send_request(
                connection,
                request,
                Pending::Commit { call, index, reserved_at },
                context.now,
            );
        }
    }

    pub(super) fn apply_decision(&mut self, index: usize, decision: Decision) {
        self.blocks.apply_decision(index, decision);
    }
}
