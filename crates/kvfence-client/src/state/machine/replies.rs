//! Pairs each reply with its request. An unexpected one closes the connection.

use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Admission, CommitOutcome, Rejection, Reply, Request, Response};
use kvfence_core::time::Timestamp;

use super::super::action::{Action, ConnectionId, NodeId, RingOffer};
use super::super::answers::{check_answer, renew_answer};
use super::super::breaker::{Cause, Verdict};
use super::super::call::Call;
use super::super::request::{Answer, Get, Pending, SentRequest};
use super::super::store::{Reserved, abort_reservation};
use super::{SERIAL_PERIOD, State};
use crate::outcome::Reason;

/// The reply answers no request, or has another type or length than its request calls for.
struct UnexpectedReply;

/// Where a reply came from, and when its request was sent.
#[derive(Clone, Copy)]
struct Origin {
    connection: ConnectionId,
    node: NodeId,
    sent_at: Timestamp,
}

impl State {
    /// Handles any frame but a block that an `Action::Fetch` expects, and its chunks.
    pub fn handle_response(&mut self, now: Timestamp, id: ConnectionId, request_id: u64, response: Response) {
        self.process_event(now, |state| {
            let Some((node, _)) = state.pool.find_open(id) else { return };
            state.discovery.observe_version(node, response.ring_version, now);
            if request_id != 0 {
                state.pool.record_reply(id, request_id);
                if state.apply_reply(id, request_id, response.reply).is_err() {
                    state.pool.close_connection(id, Reason::BadFrame);
                }
            } else if matches!(response.reply, Reply::Pong { .. }) {
                state.router.record_join(node, now);
            }
            if response.ring_version == state.get_ring().version && state.confirming_nodes.insert(node) {
                state.request_confirmation(node);
            }
        });
    }

    /// Handles block `position` of a get, once it is in the caller's memory. Returns whether it is a hit.
    pub fn handle_block(
        &mut self,
        now: Timestamp,
        (id, request_id): (ConnectionId, u64),
        position: usize,
        grant: LeaseGrant,
        block: ReceivedBlock,
    ) -> bool {
        let is_hit = self.process_event(now, |state| {
            state.pool.find_open(id)?;
            state.pool.record_progress(id);
            state.router.longest_grant = state.router.longest_grant.max(grant.remaining);
            let (node, table) = state.pool.find_open(id)?;
            let SentRequest { sent_at, pending: Pending::Get(get) } = table.find_request(request_id)? else {
                return None;
            };
            let evidence = state.create_evidence(Origin { connection: id, node, sent_at: *sent_at }, grant);
            if let Some((_, byte_count)) = get.admission.filter(|_| get.unanswered_count == 1) {
                state.router.record_get(node, byte_count, now.duration_since(*sent_at), now);
            }
            let (call, index) = state.pool.take_block(id, request_id, position)?;
            state.update_restore(call, |restore, context| {
                restore.handle_block(index, block, &evidence, context)
            })
        });
        is_hit == Some(true)
    }

    fn create_evidence(&self, origin: Origin, grant: LeaseGrant) -> LeaseEvidence {
        LeaseEvidence { expected_epoch: self.pool.get_epoch(origin.node), sent_at: origin.sent_at, grant }
    }

    /// Records and returns the round trip of a request that a node answers at once.
    fn record_round_trip(&mut self, Origin { connection, node, sent_at }: Origin) -> Duration {
        let round_trip = self.pool.record_round_trip(connection, sent_at, self.now);
        self.router.overload.record_delay(node, round_trip - self.pool.get_min_round_trip(node), self.now);
        round_trip
    }

    fn apply_reply(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        mut reply: Reply,
    ) -> Result<(), UnexpectedReply> {
        let (now, (node, table)) = (self.now, self.pool.find_open(id).ok_or(UnexpectedReply)?);
        if !table.has_issued(request_id) {
            return Err(UnexpectedReply);
        }
        // The replies to a cancelled get, or to a request that went to another node, may still arrive.
        let Some(request) = table.find_request(request_id) else {
            if reply == Reply::Rejected(Rejection::Overloaded) {
                self.handle_shedding(node, true);
            }
            self.abort_reservations(id, reply);
            return Ok(());
        };
        let origin = Origin { connection: id, node, sent_at: request.sent_at };
        if !request.pending.is_answered_by(&reply) {
            return Err(UnexpectedReply);
        }
        if let Reply::Probed { wait, .. } | Reply::Admitted { wait, .. } = reply {
            let round_trip = self.record_round_trip(origin);
            self.router.record_reply(node, round_trip, wait, now);
        }
        if let Reply::Probed { grant, .. }
        | Reply::Reserved { grant, .. }
        | Reply::Pong { grant: Some(grant) }
        | Reply::Ring { grant: Some(grant), .. } = reply
        {
            self.router.longest_grant = self.router.longest_grant.max(grant.remaining);
        }
        if let Reply::Probed { demand_bytes, commits, .. } = &mut reply {
            self.router.record_demand(node, *demand_bytes, commits, now);
        }
        match reply {
            Reply::Admitted { wait, admissions } => self.apply_admissions(id, request_id, wait, &admissions),
            Reply::Missing { index } => {
                let (call, index) =
                    self.pool.take_block(id, request_id, index as usize).ok_or(UnexpectedReply)?;
                self.lose_blocks([(call, vec![index])], Reason::NotFound, false);
            }
            reply => {
                let pending = self.pool.take_request(id, request_id).ok_or(UnexpectedReply)?;
                self.apply_final_reply(origin, pending, reply);
            }
        }
        Ok(())
    }

    fn abort_reservations(&mut self, id: ConnectionId, reply: Reply) {
        if let Reply::Reserved { outcomes, .. } = reply {
            outcomes.into_iter().for_each(|outcome| abort_reservation(&mut self.pool, id, outcome));
        }
    }

    fn apply_admissions(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        wait: Duration,
        admissions: &[Admission],
    ) {
        let queued_count = admissions.iter().filter(|&&admission| admission == Admission::Queued).count();
        let Some((call, indexes)) = self.pool.admit_get(id, request_id, wait, queued_count) else { return };
        for (position, _) in admissions.iter().enumerate().filter(|entry| *entry.1 != Admission::Queued) {
            self.pool.take_block(id, request_id, position);
        }
        self.update_restore(call, |restore, _| {
            for (index, &admission) in indexes.into_iter().zip(admissions) {
                index.into_iter().for_each(|index| restore.handle_admission(index, admission));
            }
        });
    }

    fn apply_final_reply(&mut self, origin: Origin, pending: Pending, reply: Reply) {
        let Origin { connection, sent_at, .. } = origin;
        match (pending, reply) {
            (Pending::Probe { call, indexes }, Reply::Probed { grant, wait, commits, .. }) => {
                let (evidence, answers) =
                    (self.create_evidence(origin, grant), indexes.into_iter().zip(commits));
                self.update_restore(call, |restore, context| {
                    restore.handle_probe(origin.node, answers, wait, evidence, context)
                });
            }
            (Pending::Renewal { call, index, answer }, Reply::Probed { grant, commits, .. }) => {
                let evidence = self.create_evidence(origin, grant);
                self.update_call(call, |call, context| {
                    renew_answer(call.blocks_mut(), index, answer, commits[0], &evidence, context);
                });
            }
            (Pending::Recheck { namespace, keys }, Reply::Probed { grant, commits, .. }) => {
                let answers = keys.into_iter().zip(commits).collect();
                self.actions.push_back(Action::ConfirmCached {
                    namespace,
                    epoch: grant.epoch,
                    sent_at,
                    answers,
                });
            }
            (Pending::Reserve(reserve), reply @ Reply::Reserved { .. })
                if !self.calls.contains_key(&reserve.call) =>
            {
                self.abort_reservations(connection, reply);
            }
            (
                Pending::Reserve(reserve),
                Reply::Reserved { grant, accepted_count, outcomes, time_since_purge },
            ) => {
                self.pool.record_round_trip(connection, sent_at, self.now);
                let (evidence, accepted_count) =
                    (self.create_evidence(origin, grant), accepted_count as usize);
                let reserved = Reserved { evidence, accepted_count, outcomes, time_since_purge };
                self.update_call(reserve.call, |call, context| {
                    if let Call::Store(store) = call {
                        store.handle_reserved(connection, reserve, reserved, context);
                    }
                });
            }
            (Pending::Commit { call, index }, Reply::Committed { grant, outcome }) => {
                let answer = Answer::Result(match outcome {
                    CommitOutcome::Committed => Reason::Ok,
                    CommitOutcome::AlreadyPresent => Reason::AlreadyPresent,
                    CommitOutcome::Refused(refusal) => refusal.into(),
                });
                let evidence = self.create_evidence(origin, grant);
                self.update_call(call, |call, context| {
                    check_answer(call.blocks_mut(), index, answer, &evidence, true, context);
                });
            }
            (Pending::Ping, Reply::LinkRate { bytes_per_second }) => {
                self.apply_pong(origin, bytes_per_second, true)
            }
            (Pending::Ping, Reply::Pong { grant }) => {
                let has_lease = grant.is_some_and(|grant| grant.epoch == self.pool.get_epoch(origin.node));
                self.apply_pong(origin, None, has_lease)
            }
            (Pending::Ping, _) => self.apply_pong(origin, None, true),
            (Pending::Ring { attempt_id }, reply) => {
                let offer = match reply {
                    Reply::Ring { ring, grant } => Ok(RingOffer::new(ring, grant, sent_at, self.now)),
                    _ => Err((Reason::NodeError, None)),
                };
                offer.iter().for_each(|offer| self.router.history.record_offer(offer, self.now));
                self.discovery.handle_answer(attempt_id, offer, false, self.now);
            }
            (pending, Reply::Rejected(rejection)) => self.apply_rejection(origin.node, &pending, &rejection),
            _ => {}
        }
    }

    fn apply_pong(
        &mut self,
        Origin { connection, node, sent_at }: Origin,
        bytes_per_second: Option<u64>,
        may_have_lease: bool,
    ) {
        let (now, previous_cause) = (self.now, self.router.find_cause(node));
        let round_trip = self.record_round_trip(Origin { connection, node, sent_at });
        let verdict = if may_have_lease {
            self.router.judge_ping(node, round_trip, bytes_per_second, now)
        } else {
            Verdict::NoLease
        };
        let may_close = !self.discovery.is_behind();
        // Pings must keep a node with a long queue from looking silent.
        let ping_interval = self.settings.stall_timeout / 4;
        let is_overloaded = self.router.overload.is_overloaded(now);
        self.update_breaker(node, |breaker| {
            if is_overloaded && may_close {
                breaker.forget_stall(now);
            }
            breaker.handle_pong(verdict, may_close, ping_interval, now)
        });
        self.pool.watch_stalled_connections(node);
        // A node whose clock stood still may not know of its removal, so another one is asked during the hold time.
        let holding = Some(Cause::Degraded(Verdict::Passed));
        if previous_cause != holding
            && self.router.find_cause(node) == holding
            && let Some(connection) = self.choose_any_connection()
        {
            self.pool.send_request(connection, Request::Ping { payload_bytes: 0 }, Pending::RingVersion, now);
        }
    }

    /// A node that rejects only reserves still has time for some of them.
    fn handle_shedding(&mut self, node: NodeId, is_read: bool) {
        self.serial_until = self.now + SERIAL_PERIOD;
        if is_read {
            self.pool.mark_shedding(node, self.serial_until);
        }
    }

    fn apply_rejection(&mut self, node: NodeId, pending: &Pending, rejection: &Rejection) {
        let (now, mut may_retry) = (self.now, false);
        match rejection {
            Rejection::NoLease => {
                self.update_breaker(node, |breaker| breaker.handle_no_lease(now));
                // In an outage of the membership store, no substitute has a lease either.
                may_retry = self.router.has_closed_breaker()
                    && matches!(
                        pending,
                        Pending::Probe { .. }
                            | Pending::Reserve(_)
                            | Pending::Get(Get { admission: None, .. })
                    );
            }
            Rejection::EpochMismatch => self.discovery.request_refresh(self.now),
            Rejection::Overloaded => self.handle_shedding(node, pending.is_read()),
            _ => {}
        }
        match *pending {
            // Only the rejection of the commit itself proves that nothing was committed.
            Pending::Commit { call, index } => {
                self.update_call(call, |call, _| call.blocks_mut().settle(index, rejection.into()));
            }
            _ => self.lose_blocks(pending.list_blocks(), rejection.into(), may_retry),
        }
    }
}
