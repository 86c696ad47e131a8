//! Pairs each reply with its request. One that does not fit closes the connection.

use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Admission, CommitOutcome, Rejection, Reply, Response};
use kvfence_core::time::Timestamp;

use super::action::{Action, CallId, ConnectionId, RingOffer};
use super::call::Step;
use super::machine::State;
use super::peer::{Answer, Get, PeerId, Pending, Phase, SentRequest};
use super::write::Reserved;
use crate::outcome::Reason;

/// The reply does not fit its request.
struct Misfit;

impl State {
    /// Handles any frame but a block that an `Action::Fetch` expects, and its chunks.
    pub fn handle_response(&mut self, now: Timestamp, id: ConnectionId, request_id: u64, response: Response) {
        self.process_event(now, |state| {
            let Some(peer) = state.find_open_peer(id) else { return };
            state.observe_ring_version(peer, response.ring_version);
            if request_id == 0 {
                if let Reply::Advice(advice) = response.reply {
                    state.consider_advice(advice);
                }
                return;
            }
            state.record_progress(id);
            if state.apply_reply(id, peer, request_id, response.reply).is_err() {
                state.close_connection(id, Reason::BadFrame);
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
        self.process_event(now, |state| {
            let Some(peer) = state.find_open_peer(id) else { return false };
            state.record_progress(id);
            state.baseline.last_block_at = now;
            let Some(SentRequest { sent_at, pending: Pending::Get(get) }) =
                state.connections[&id].requests.get(&request_id)
            else {
                return false;
            };
            let evidence = state.create_evidence(peer, *sent_at, grant);
            if let Some((wait, byte_count)) = get.admission.filter(|_| get.unanswered_count == 1) {
                let service_time = now.duration_since(*sent_at).saturating_sub(wait);
                state.baseline.seconds_per_byte.record(service_time.as_secs_f64() / byte_count as f64);
            }
            let Some((call_id, index)) = state.take_block(id, request_id, position) else { return false };
            let Some(call) = state.calls.get_mut(&call_id) else { return false };
            call.fetched_count += 1;
            state.check_answer(call_id, index, Answer::Block(Box::new(block)), &evidence, true)
        })
    }

    fn find_open_peer(&self, id: ConnectionId) -> Option<PeerId> {
        self.connections
            .get(&id)
            .filter(|connection| connection.phase == Phase::Open)
            .map(|connection| connection.peer)
    }

    fn create_evidence(&self, peer: PeerId, sent_at: Timestamp, grant: LeaseGrant) -> LeaseEvidence {
        LeaseEvidence { expected_epoch: self.peers[&peer].member.epoch, sent_at, grant }
    }

    fn get_unanswered_get(&mut self, id: ConnectionId, request_id: u64) -> Option<&mut Get> {
        match &mut self.connections.get_mut(&id)?.requests.get_mut(&request_id)?.pending {
            Pending::Get(get) => Some(get),
            _ => None,
        }
    }

    /// Marks block `position` of a get as answered, and returns its call and its index there.
    fn take_block(&mut self, id: ConnectionId, request_id: u64, position: usize) -> Option<(CallId, usize)> {
        let get = self.get_unanswered_get(id, request_id)?;
        let block = (get.call, get.indexes.get_mut(position)?.take()?);
        get.unanswered_count -= 1;
        let (is_complete, block_bytes) = (get.unanswered_count == 0, get.block_bytes);
        self.connections.get_mut(&id)?.download_bytes -= block_bytes;
        if is_complete {
            self.take_request(id, request_id);
        }
        Some(block)
    }

    fn apply_reply(
        &mut self,
        id: ConnectionId,
        peer: PeerId,
        request_id: u64,
        mut reply: Reply,
    ) -> Result<(), Misfit> {
        let connection = &self.connections[&id];
        let Some(request) = connection.requests.get(&request_id) else {
            // The replies to a cancelled get may still arrive.
            return if request_id <= connection.last_request_id { Ok(()) } else { Err(Misfit) };
        };
        let sent_at = request.sent_at;
        if !is_fitting(&request.pending, &reply) {
            return Err(Misfit);
        }
        if let Reply::Probed { wait, .. } | Reply::Admitted { wait, .. } = reply {
            self.peers.get_mut(&peer).expect("an open connection has a peer").wait = wait;
        }
        if let Reply::Probed { demand_bytes, commits, .. } = &mut reply {
            let peer = self.peers.get_mut(&peer).expect("an open connection has a peer");
            let demand = *demand_bytes as f64 / f64::from(peer.member.weight.max(1));
            peer.cache_weight = self.baseline.demand.record_demand(demand, self.now);
            commits
                .iter_mut()
                .flatten()
                .for_each(|commit| *commit = peer.cache_weight.scale_popularity(*commit));
        }
        if matches!(reply, Reply::Probed { .. } | Reply::Admitted { .. } | Reply::Reserved { .. }) {
            self.record_round_trip(id, sent_at);
        }
        match reply {
            Reply::Admitted { wait, admissions } => self.apply_admissions(id, request_id, wait, &admissions),
            Reply::Missing { index } => {
                let (call, index) = self.take_block(id, request_id, index as usize).ok_or(Misfit)?;
                self.fail_blocks(call, [index], Reason::NotFound);
            }
            reply => {
                let pending = self.take_request(id, request_id).ok_or(Misfit)?;
                self.apply_final_reply(id, peer, sent_at, pending, reply);
            }
        }
        Ok(())
    }

    fn apply_admissions(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        wait: Duration,
        admissions: &[Admission],
    ) {
        let get = self.get_unanswered_get(id, request_id).expect("the reply fits a get");
        let queued_count = admissions.iter().filter(|&&admission| admission == Admission::Queued).count();
        get.admission = Some((wait, queued_count * get.block_bytes));
        let (call_id, indexes) = (get.call, get.indexes.clone());
        for (position, (&admission, index)) in admissions.iter().zip(indexes).enumerate() {
            if admission != Admission::Queued {
                self.take_block(id, request_id, position);
            }
            let Some((call, index)) = self.change_call(call_id).zip(index) else { continue };
            match admission {
                Admission::Queued => call.set_step(index, Step::Fetching),
                Admission::Absent if call.get_step(index) == Step::Asked => {
                    call.set_step(index, Step::Unlocated)
                }
                Admission::Absent => call.fail(index, Reason::NotFound),
                Admission::Refused => call.fail(index, Reason::Overloaded),
            }
        }
    }

    fn apply_final_reply(
        &mut self,
        id: ConnectionId,
        peer: PeerId,
        sent_at: Timestamp,
        pending: Pending,
        reply: Reply,
    ) {
        match (pending, reply) {
            (Pending::Probe { call, indexes }, Reply::Probed { grant, wait, commits, .. }) => {
                let evidence = self.create_evidence(peer, sent_at, grant);
                self.apply_probe(call, indexes.into_iter().zip(commits), wait, evidence);
            }
            (Pending::Renewal { call, index, answer }, Reply::Probed { grant, commits, .. }) => {
                self.renew_answer(
                    call,
                    index,
                    answer,
                    commits[0],
                    &self.create_evidence(peer, sent_at, grant),
                );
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
            (
                Pending::Reserve { call, indexes, context_count, charge },
                Reply::Reserved { grant, accepted_count, outcomes, time_since_purge },
            ) => {
                let accepted_count = accepted_count as usize;
                let reserved =
                    Reserved { indexes, context_count, charge, accepted_count, outcomes, time_since_purge };
                self.apply_reserve(id, call, reserved, &self.create_evidence(peer, sent_at, grant));
            }
            (Pending::Commit { call, index }, Reply::Committed { grant, outcome }) => {
                let answer = Answer::Result(match outcome {
                    CommitOutcome::Committed => Reason::Ok,
                    CommitOutcome::AlreadyPresent => Reason::AlreadyPresent,
                    CommitOutcome::Refused(refusal) => refusal.into(),
                });
                self.check_answer(call, index, answer, &self.create_evidence(peer, sent_at, grant), true);
            }
            (Pending::Check { subject, check_id }, reply) => {
                self.record_check_reply(peer, subject, check_id, matches!(reply, Reply::Pong { .. }));
            }
            (Pending::Ring { attempt_id }, reply) => {
                let offer = match reply {
                    Reply::Ring { ring, grant } => Ok(RingOffer::new(ring, grant, sent_at, self.now)),
                    _ => Err((Reason::NodeError, None)),
                };
                self.apply_ring_answer(attempt_id, offer, false);
            }
            (pending, Reply::Rejected(rejection)) => self.apply_rejection(&pending, &rejection),
            _ => {}
        }
    }

    fn apply_rejection(&mut self, pending: &Pending, rejection: &Rejection) {
        if *rejection == Rejection::EpochMismatch {
            self.request_refresh();
        }
        let Some((id, indexes)) = pending.list_blocks() else { return };
        match (pending, self.change_call(id)) {
            // Only the rejection of the commit itself proves that nothing was committed.
            (Pending::Commit { index, .. }, Some(call)) => call.settle(*index, rejection.into()),
            _ => self.fail_blocks(id, indexes, rejection.into()),
        }
    }
}

fn is_fitting(pending: &Pending, reply: &Reply) -> bool {
    match (pending, reply) {
        (Pending::Probe { indexes, .. }, Reply::Probed { commits, .. }) => commits.len() == indexes.len(),
        (Pending::Recheck { keys, .. }, Reply::Probed { commits, .. }) => commits.len() == keys.len(),
        (Pending::Renewal { .. }, Reply::Probed { commits, .. }) => commits.len() == 1,
        (Pending::Get(get), Reply::Admitted { admissions, .. }) => {
            get.admission.is_none() && admissions.len() == get.indexes.len()
        }
        (Pending::Get(get), Reply::Missing { .. }) => get.admission.is_some(),
        (
            Pending::Reserve { indexes, context_count, .. },
            Reply::Reserved { accepted_count, outcomes, .. },
        ) => {
            let accepted_count = *accepted_count as usize;
            (1..=context_count + indexes.len()).contains(&accepted_count)
                && outcomes.len() == accepted_count.saturating_sub(*context_count)
        }
        (Pending::Commit { .. }, Reply::Committed { .. })
        | (Pending::Keepalive | Pending::Check { .. }, Reply::Pong { .. })
        | (Pending::Ring { .. }, Reply::Ring { .. })
        | (_, Reply::Rejected(_)) => true,
        _ => false,
    }
}
