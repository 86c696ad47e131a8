//! Pairs each reply with its request. An unexpected one closes the connection.

use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Admission, CommitOutcome, Rejection, Reply, Request, Response};
use kvfence_core::time::Timestamp;

use super::{SERIAL_PERIOD, State};
use crate::outcome::Reason;
use crate::state::action::{Action, ConnectionId, NodeId, RingOffer};
use crate::state::answers::{Decision, check_answer, renew_answer};
use crate::state::compute_retry_delay;
use crate::state::context::{Failure, Recovery, Responder};
use crate::state::health::{Cause, Verdict};
use crate::state::peak_rate::Delivery;
use crate::state::pool::{Answer, Get, Pending, SentRequest};
use crate::state::store::Reserved;

/// The reply answers no request, or has another type or length than its request calls for.
struct UnexpectedReply;

/// Where a reply came from, and when its request was sent.
#[derive(Clone, Copy)]
struct Origin {
    connection: ConnectionId,
    responder: Responder,
    sent_at: Timestamp,
}

impl State {
    /// Handles any frame but a block that an `Action::Fetch` expects, and its chunks.
    pub fn handle_response(&mut self, now: Timestamp, id: ConnectionId, request_id: u64, response: Response) {
        self.process_event(now, |state| {
            let Some((node, _)) = state.context.pool.find_open(id) else { return };
            state.context.history.record_report(state.context.pool.get_epoch(node), response.ring_version);
            let has_newer_ring = state.context.view.is_older_than(response.ring_version)
                || state.context.discovery.may_lack_member(response.ring_version, now);
            let responder = Responder { node, has_newer_ring };
            if let Reply::LinkRate { recent_rate, limit } = response.reply {
                state.handle_link_rate(node, recent_rate, limit);
            }
            if request_id != 0 {
                state.context.pool.record_reply(id, request_id);
                if state.apply_reply(id, responder, request_id, response.reply).is_err() {
                    state.context.pool.close_connection(id, Reason::BadFrame);
                }
            } else if response.reply == Reply::Waiting {
                state.context.pool.record_progress(id);
            } else if response.reply == Reply::Overloaded {
                state.context.overload_reported_at = Some(now);
            }
            state.observe_version(node, response.ring_version);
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
            state.context.pool.find_open(id)?;
            state.context.pool.record_progress(id);
            let (node, table) = state.context.pool.find_open(id)?;
            let SentRequest { sent_at, pending: Pending::Get(get) } = table.find_request(request_id)? else {
                return None;
            };
            let sent_at = *sent_at;
            let (byte_count, elapsed) = (get.block_bytes, now.duration_since(sent_at));
            state.context.download_window.record_block(Delivery {
                connection: id,
                byte_count,
                elapsed,
                ended_at: now,
            });
            let evidence = state.create_evidence(node, sent_at, grant);
            let (call, index) = state.context.pool.get_table(id).take_block(request_id, position)?;
            state.update_restore(call, |restore, context| {
                restore.handle_block(index, block, &evidence, context)
            })
        });
        is_hit == Some(true)
    }

    fn create_evidence(&mut self, node: NodeId, sent_at: Timestamp, grant: LeaseGrant) -> LeaseEvidence {
        self.context.clocks.create_evidence(
            self.context.pool.get_epoch(node),
            sent_at,
            grant,
            self.context.now,
        )
    }

    /// Records and returns the round trip of a request that a node answers at once.
    fn record_round_trip(&mut self, Origin { connection, responder, sent_at }: Origin) -> Duration {
        let node = responder.node;
        let round_trip = self.context.pool.record_round_trip(connection, sent_at, self.context.now);
        self.context.health.record_delay(
            node,
            round_trip - self.context.pool.get_min_round_trip(node),
            self.context.now,
        );
        round_trip
    }

    fn apply_reply(
        &mut self,
        id: ConnectionId,
        responder: Responder,
        request_id: u64,
        mut reply: Reply,
    ) -> Result<(), UnexpectedReply> {
        let (now, (node, table)) =
            (self.context.now, self.context.pool.find_open(id).ok_or(UnexpectedReply)?);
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
        let origin = Origin { connection: id, responder, sent_at: request.sent_at };
        let (request_bytes, _) = request.pending.count_load_bytes();
        if !request.pending.is_answered_by(&reply) {
            return Err(UnexpectedReply);
        }
        if let Reply::Probed { wait, .. } | Reply::Admitted { wait, .. } = &mut reply {
            let round_trip = self.record_round_trip(origin);
            let is_node_idle = self.context.pool.count_download_bytes(node) <= request_bytes;
            let min_round_trip = self.context.pool.get_min_round_trip(node);
            self.context.download_window.rate.record_round_trip(round_trip, min_round_trip, is_node_idle);
            self.context.health.record_reply(node, round_trip, *wait, &mut self.context.timers, now);
            *wait = self.context.subtract_own_wait(node, *wait, request_bytes);
        }
        if let Reply::Probed { demand_bytes, commits, .. } = &mut reply {
            let demand = *demand_bytes as f64 / f64::from(self.context.view.get_member(node).weight.max(1));
            self.context.health.record_demand(node, demand, commits, now);
        }
        match reply {
            Reply::Admitted { wait, admissions } => {
                self.apply_admissions(origin, request_id, wait, &admissions)
            }
            Reply::Missing { index } => {
                let (call, index) = self
                    .context
                    .pool
                    .get_table(id)
                    .take_block(request_id, index as usize)
                    .ok_or(UnexpectedReply)?;
                self.update_restore(call, |restore, context| {
                    restore.handle_admission(index, Admission::Absent, responder, context)
                });
            }
            Reply::Unread { index, cause } => {
                let block = self.context.pool.get_table(id).take_block(request_id, index as usize);
                let (call, index) = block.ok_or(UnexpectedReply)?;
                self.update_restore(call, |restore, _| restore.handle_unread(index, cause));
            }
            reply => {
                let pending = self.context.pool.take_request(id, request_id).ok_or(UnexpectedReply)?;
                self.apply_final_reply(origin, pending, reply);
            }
        }
        Ok(())
    }

    fn abort_reservations(&mut self, id: ConnectionId, reply: Reply) {
        if let Reply::Reserved { outcomes, .. } = reply {
            outcomes.into_iter().for_each(|outcome| self.context.pool.abort_reservation(id, outcome));
        }
    }

    fn apply_admissions(
        &mut self,
        Origin { connection: id, responder, .. }: Origin,
        request_id: u64,
        wait: Duration,
        admissions: &[Admission],
    ) {
        // A node without notices reports an overload only by its refusals.
        if admissions.contains(&Admission::Refused) {
            self.context.overload_reported_at = Some(self.context.now);
        }
        let queued_count = admissions.iter().filter(|&&admission| admission == Admission::Queued).count();
        let Some((call, indexes)) = self.context.pool.get_table(id).admit_get(request_id, wait, queued_count)
        else {
            return;
        };
        for (position, _) in admissions.iter().enumerate().filter(|entry| *entry.1 != Admission::Queued) {
            self.context.pool.get_table(id).take_block(request_id, position);
        }
        self.update_restore(call, |restore, context| {
            restore.blocks_mut().record_node_delay(wait + context.pool.get_min_round_trip(responder.node));
            for (index, &admission) in indexes.into_iter().zip(admissions) {
                index
                    .into_iter()
                    .for_each(|index| restore.handle_admission(index, admission, responder, context));
            }
        });
    }

    fn apply_final_reply(&mut self, origin: Origin, pending: Pending, reply: Reply) {
        let Origin { connection, responder, sent_at } = origin;
        // These are the only readings of a node's clock that an idle client gets.
        if let Reply::Pong { grant: Some(grant) } | Reply::Ring { grant: Some(grant), .. } = reply {
            self.create_evidence(responder.node, sent_at, grant);
        }
        match (pending, reply) {
            (Pending::Probe { call, indexes }, Reply::Probed { grant, wait, commits, disk, .. }) => {
                let evidence = self.create_evidence(responder.node, sent_at, grant);
                let answers =
                    indexes.into_iter().zip(commits).enumerate().map(|(position, (index, commit))| {
                        (
                            index,
                            commit,
                            if disk.is_on_disk.get(position) == Some(&true) {
                                wait.max(disk.wait)
                            } else {
                                wait
                            },
                        )
                    });
                self.update_restore(call, |restore, context| {
                    restore.handle_probe(responder, answers, evidence, context)
                });
            }
            (Pending::Renewal { call, index, answer }, Reply::Probed { grant, commits, .. }) => {
                let evidence = self.create_evidence(responder.node, sent_at, grant);
                self.update_call(call, |call, context| {
                    call.apply_decision(
                        index,
                        renew_answer(call.blocks(), answer, commits[0], &evidence, context),
                    );
                });
            }
            (Pending::Recheck { namespace, keys }, Reply::Probed { grant, commits, .. }) => {
                let answers = keys.into_iter().zip(commits).collect();
                self.context.actions.push_back(Action::ConfirmCached {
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
                Reply::Reserved { grant, accepted_count, outcomes, last_purge, has_max_age },
            ) => {
                let round_trip = self.context.pool.record_round_trip(connection, sent_at, self.context.now);
                let delay = round_trip - self.context.pool.get_min_round_trip(responder.node);
                self.context.health.record_peak_delay(responder.node, delay, self.context.now);
                let is_node_idle = self.context.pool.is_idle(responder.node);
                let min_round_trip = self.context.pool.get_min_round_trip(responder.node);
                // A block takes one round trip for its reserve, and one for its commit.
                self.context.upload_window.rate.record_round_trip(
                    2 * round_trip,
                    2 * min_round_trip,
                    is_node_idle,
                );
                let (evidence, accepted_count) =
                    (self.create_evidence(responder.node, sent_at, grant), accepted_count as usize);
                let reserved = Reserved { evidence, accepted_count, outcomes, last_purge, has_max_age };
                self.update_store(reserve.call, |store, context| {
                    store.handle_reserved((connection, responder), &reserve, reserved, context)
                });
            }
            (Pending::Ages { call, indexes }, Reply::Ages(ages)) => {
                self.update_store(call, |store, _| store.handle_ages(&indexes, &ages, sent_at, responder));
            }
            (Pending::Commit { call, index, reserved_at }, Reply::Committed { grant, outcome, commit }) => {
                let answer = Answer::Result(match outcome {
                    CommitOutcome::Committed => Reason::Ok,
                    CommitOutcome::AlreadyPresent => Reason::AlreadyPresent,
                    CommitOutcome::Refused(refusal) => refusal.into(),
                });
                let evidence = self.create_evidence(responder.node, sent_at, grant);
                self.update_call(call, |call, context| {
                    let (byte_count, ended_at) = (call.blocks().block_bytes(), context.now);
                    let elapsed = ended_at.duration_since(reserved_at)
                        + context.pool.get_min_round_trip(responder.node);
                    context.upload_window.record_block(Delivery {
                        connection,
                        byte_count,
                        elapsed,
                        ended_at,
                    });
                    let decision = check_answer(call.blocks(), index, answer, &evidence, context);
                    if let (Decision::Accepted(Reason::Ok), Some(commit)) = (&decision, commit)
                        && context.settings.has_host_cache
                    {
                        let call = call.blocks().call();
                        context.actions.push_back(Action::CacheStored { call, index, evidence, commit });
                    }
                    call.apply_decision(index, decision);
                });
            }
            (Pending::Ping, Reply::Pong { grant }) => {
                let has_lease = grant
                    .is_some_and(|grant| grant.epoch == self.context.pool.get_epoch(origin.responder.node));
                self.apply_pong(origin, has_lease)
            }
            (Pending::Ping, _) => self.apply_pong(origin, true),
            (Pending::Sample { slow_node, deadline }, reply) => {
                if let (Some(deadline), Reply::Pong { .. }) = (deadline, reply) {
                    self.handle_sample(slow_node, deadline);
                }
            }
            // A client that has made no call has no other round trips to judge a recovered link's pings by.
            (Pending::LinkRate, _) => {
                let now = self.context.now;
                self.context.health.record_round_trip(responder.node, now.duration_since(sent_at), now)
            }
            (Pending::Ring { attempt_id }, reply) => {
                let offer = match reply {
                    Reply::Ring { ring, grant } => Ok(RingOffer::new(ring, grant, sent_at, self.context.now)),
                    _ => Err((Reason::NodeError, None)),
                };
                offer.iter().for_each(|offer| self.context.history.record_offer(offer, self.context.now));
                self.context.discovery.handle_answer(attempt_id, offer, false, self.context.now);
            }
            (pending, Reply::Rejected(rejection)) => self.apply_rejection(responder, &pending, &rejection),
            _ => {}
        }
    }

    fn apply_pong(&mut self, origin: Origin, may_have_lease: bool) {
        let node = origin.responder.node;
        let (now, previous_cause) = (self.context.now, self.context.health.find_cause(node));
        let round_trip = self.record_round_trip(origin);
        let verdict = if may_have_lease {
            let min_round_trip = self.context.pool.get_min_round_trip(node);
            self.context.health.judge_ping(node, round_trip, min_round_trip, now)
        } else {
            Verdict::NoLease
        };
        let may_close = !self.context.discovery.is_behind();
        // Pings must keep a node with a long queue from looking silent.
        let ping_interval = self.context.settings.stall_timeout / 4;
        let is_overloaded = self.context.health.is_overloaded(now);
        // The first reply after a stall is always late.
        let is_deferred = verdict == Verdict::Late && !matches!(previous_cause, Some(Cause::Unreachable(_)));
        let retry_delay = compute_retry_delay(self.context.view.nodes().len());
        self.context.update_breaker(node, |breaker| {
            if is_overloaded && may_close {
                breaker.forget_stall(now);
            }
            breaker.handle_pong(verdict, may_close, ping_interval, now);
            if is_deferred {
                breaker.defer_ping(retry_delay);
            }
        });
        self.context.pool.watch_stalled_connections(node);
        for reference in self.context.health.list_outdated_references(node) {
            if let Some(connection) = self.find_usable_connection(reference) {
                self.context.pool.send_request(connection, Request::GetLinkRate, Pending::LinkRate, now);
            }
        }
        if matches!(previous_cause, Some(Cause::Unreachable(_))) {
            self.wake_stall_waiters();
        }
        // A node whose clock stood still may not know of its removal, so another one is asked during the hold time.
        let is_holding = |cause| matches!(cause, Some(Cause::Degraded(Verdict::Passed)));
        if !is_holding(previous_cause)
            && is_holding(self.context.health.find_cause(node))
            && let Some(connection) = self.choose_any_connection()
        {
            self.context.pool.send_plain_ping(connection, now);
        }
    }

    /// A node that rejects only reserves still has time for some of them.
    fn handle_shedding(&mut self, node: NodeId, is_read: bool) {
        self.serial_until = self.context.now + SERIAL_PERIOD;
        if is_read {
            self.context.pool.mark_shedding(node, self.serial_until);
        }
    }

    fn apply_rejection(&mut self, responder: Responder, pending: &Pending, rejection: &Rejection) {
        let (now, node, reason) = (self.context.now, responder.node, rejection.into());
        let may_use_other_nodes = match rejection {
            Rejection::NoLease => {
                self.context.update_breaker(node, |breaker| breaker.handle_no_lease(now));
                // In an outage of the membership store, no other node has a lease either.
                self.context.health.has_closed_breaker()
            }
            Rejection::EpochMismatch | Rejection::NotTarget => {
                self.context.discovery.request_refresh(now);
                true
            }
            Rejection::Overloaded => {
                self.handle_shedding(node, pending.is_read());
                false
            }
            _ => false,
        };
        if let Pending::Commit { call, index, .. } = *pending {
            // Only the rejection of the commit itself proves that nothing was committed.
            self.update_store(call, |store, _| store.apply_decision(index, Decision::Accepted(reason)));
        } else {
            let has_begun = matches!(pending, Pending::Get(Get { admission: Some(_), .. }));
            let recovery =
                if may_use_other_nodes && !has_begun { Recovery::UseOtherNodes } else { Recovery::GiveUp };
            self.fail_requests(pending.list_blocks(), Failure { responder, reason, recovery });
        }
    }
}
