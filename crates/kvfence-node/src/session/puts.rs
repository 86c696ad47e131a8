//! A connection's puts, from the reservation to the commit.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::message::{
    Batch, CommitOutcome, Refusal, Rejection, Reply, ReservationId, ReserveOutcome, StateOrigin,
};
use kvfence_core::time::Timestamp;

use crate::age_inquiries::LogPosition;
use crate::node_state::NodeState;
use crate::store::{NotReserved, ReservationTable, RunOptions};

/// How often a connection with open reservations looks for expired ones.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// A commit that waits for the ages of its key's other copies. Its reservation stays in the table.
struct DeferredCommit {
    request_id: u64,
    checksum: Checksum,
    inquiry: LogPosition,
}

pub(super) struct OpenPuts {
    reservations: ReservationTable,
    next_expiry_at: Timestamp,
    /// By reservation id, which is also the order of their inquiries.
    deferred_commits: BTreeMap<u64, DeferredCommit>,
    /// Woken when a deferred commit may proceed.
    waker: Waker,
}

impl OpenPuts {
    pub(super) fn new(waker: Waker) -> Self {
        let (reservations, deferred_commits) = Default::default();
        Self { reservations, next_expiry_at: Timestamp::ZERO, deferred_commits, waker }
    }

    /// Reserves the blocks of an authorized `batch`. With `should_shed`, it refuses the absent ones.
    pub(super) fn reserve(
        &mut self,
        node: &NodeState,
        batch: &Batch,
        options: RunOptions,
        should_shed: bool,
        now: Timestamp,
    ) -> Result<Reply, Rejection> {
        let (store, grant) = node.check_lease(batch.epoch, now)?;
        if batch.timeout.is_zero() {
            return Err(Rejection::Expired);
        }
        if self.reservations.is_empty() {
            self.next_expiry_at = now + EXPIRY_INTERVAL;
        }
        let has_max_age = node.store_context.get_max_age(&batch.namespace.tenant).is_some();
        let should_shed = should_shed || (has_max_age && node.age_inquiries.is_full());
        let mut granted_count = 0;
        let run = store.reserve_run(batch, options, now, || {
            granted_count += 1;
            !should_shed && self.reservations.has_room(granted_count - 1, batch.namespace.block_bytes)
        });
        let results = batch.keys[batch.context_count as usize..].iter().zip(&run.results);
        let mut keys = results.filter(|(_, result)| result.is_ok()).map(|(key, _)| *key).peekable();
        let inquiry = (has_max_age && keys.peek().is_some())
            .then(|| node.age_inquiries.add_keys(&batch.namespace, keys, now));
        let outcomes = run.results.into_iter().map(|result| match result {
            Ok(mut reservation) => {
                reservation.age_inquiry = inquiry;
                ReserveOutcome::Granted(self.reservations.insert(reservation))
            }
            Err(NotReserved::AlreadyPresent) => {
                node.metrics.counters.duplicate_puts.inc();
                ReserveOutcome::AlreadyPresent
            }
            Err(NotReserved::InProgress) => {
                node.metrics.counters.in_progress_puts.inc();
                ReserveOutcome::InProgress
            }
            Err(NotReserved::Refused(refusal) | NotReserved::LimitReached(refusal)) => {
                node.metrics.record_refusal(refusal);
                ReserveOutcome::Refused(refusal)
            }
        });
        let outcomes = outcomes.collect();
        // The purge time is read last: a purge either shows in it or revokes these reservations. One after
        // `now` shows as zero.
        let time_since_purge = store.get_time_since_purge(&batch.namespace, now);
        Ok(Reply::Reserved { grant, accepted_count: run.accepted_count, outcomes, time_since_purge })
    }

    /// Carries out a `Request::SetWriteStart`.
    pub(super) fn set_write_start(
        &mut self,
        node: &NodeState,
        id: ReservationId,
        age: Duration,
        state: Option<StateOrigin>,
    ) {
        self.reservations.raise_age(id, age);
        if state.is_some_and(|state| self.reservations.may_be_purged(id, &state, node.get_purge_delay())) {
            self.reservations.remove(id);
        }
    }

    pub(super) fn receive_data(&mut self, node: &NodeState, id: ReservationId, bytes: &[u8], now: Timestamp) {
        if let Some(reservation) = self.reservations.begin_write(id, bytes.len(), now) {
            reservation.write(bytes);
        }
        node.metrics.counters.received_bytes.inc_by(bytes.len() as u64);
    }

    /// Returns `None` if [`Self::take_deferred_reply`] has the reply later.
    pub(super) fn commit(
        &mut self,
        node: &NodeState,
        (request_id, id): (u64, ReservationId),
        checksum: Checksum,
        now: Timestamp,
    ) -> Result<Option<Reply>, Rejection> {
        if self.deferred_commits.contains_key(&id.0) {
            return Err(Rejection::Invalid(format!("reservation {} already has a commit", id.0)));
        }
        match self.reservations.get(id).and_then(|reservation| reservation.age_inquiry) {
            Some(inquiry) if !node.age_inquiries.poll_answered(inquiry, &self.waker) => {
                self.deferred_commits.insert(id.0, DeferredCommit { request_id, checksum, inquiry });
                Ok(None)
            }
            _ => self.finish_commit(node, id, checksum, now).map(Some),
        }
    }

    /// Carries out a deferred commit that may proceed, and returns its request id and its reply.
    pub(super) fn take_deferred_reply(&mut self, node: &NodeState, now: Timestamp) -> Option<(u64, Reply)> {
        let entry = self.deferred_commits.first_entry();
        let entry =
            entry.filter(|entry| node.age_inquiries.poll_answered(entry.get().inquiry, &self.waker))?;
        let (id, DeferredCommit { request_id, checksum, .. }) = entry.remove_entry();
        Some((
            request_id,
            self.finish_commit(node, ReservationId(id), checksum, now).unwrap_or_else(Reply::Rejected),
        ))
    }

    fn finish_commit(
        &mut self,
        node: &NodeState,
        id: ReservationId,
        checksum: Checksum,
        now: Timestamp,
    ) -> Result<Reply, Rejection> {
        let (grant, outcome) = match self.reservations.remove(id) {
            Some(reservation) => {
                let (_, grant) = node.check_lease(reservation.epoch(), now)?;
                (grant, reservation.commit(checksum, now))
            }
            None => {
                let grant = node.get_grant(now).ok_or(Rejection::NoLease)?;
                (grant, CommitOutcome::Refused(Refusal::UnknownReservation))
            }
        };
        match outcome {
            CommitOutcome::Committed => _ = node.metrics.counters.committed_puts.inc(),
            CommitOutcome::AlreadyPresent => _ = node.metrics.counters.duplicate_puts.inc(),
            CommitOutcome::Refused(refusal) => node.metrics.record_refusal(refusal),
        }
        Ok(Reply::Committed { grant, outcome })
    }

    pub(super) fn abort(&mut self, node: &NodeState, id: ReservationId) {
        node.metrics.counters.aborted_puts.inc_by(self.reservations.remove(id).is_some().into());
    }

    pub(super) fn abort_all(&mut self, node: &NodeState) {
        node.metrics.counters.aborted_puts.inc_by(self.reservations.clear() as u64);
    }

    pub(super) fn get_expiry_time(&self) -> Option<Timestamp> {
        (!self.reservations.is_empty()).then_some(self.next_expiry_at)
    }

    pub(super) fn expire(&mut self, node: &NodeState, now: Timestamp) {
        if self.get_expiry_time().is_some_and(|time| time <= now) {
            self.next_expiry_at = now + EXPIRY_INTERVAL;
            node.metrics.counters.expired_puts.inc_by(self.reservations.expire(now) as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kvfence_core::lease::Lease;
    use kvfence_core::ring::Epoch;

    use super::*;
    use crate::age_inquiries::MAX_UNANSWERED_KEY_COUNT;
    use crate::store::Policies;
    use crate::test_support::{EPOCH, MIB, create_context, create_key, create_namespace};

    /// Only the tenant `acme` has a maximum age.
    fn create_node(peer: Epoch, now: Timestamp) -> Arc<NodeState> {
        let mut policies = Policies::default();
        policies.max_ages.tenants.insert("acme".into(), Duration::from_secs(3600));
        let node = NodeState::new(create_context(2 * MIB, policies), 1, None);
        node.begin_epoch(EPOCH, Default::default(), now);
        node.set_lease(Some(Lease { epoch: EPOCH, expires_at: now + Duration::from_secs(1) }));
        node.age_inquiries.set_peers([peer].into_iter());
        node
    }

    #[test]
    fn only_the_commit_of_a_tenant_with_a_maximum_age_waits_for_the_peers_and_inherits_their_answer() {
        let (now, peer, key) = (Timestamp::ZERO, Epoch { revision: 2, ..EPOCH }, create_key(1));
        let node = create_node(peer, now);
        let mut puts = OpenPuts::new(Waker::noop().clone());
        let [limited, other] = ["acme", "other"].map(|tenant| create_namespace(tenant, 1));
        let [limited_id, other_id] = [&limited, &other].map(|namespace| {
            let (namespace, timeout) = (namespace.clone(), Duration::MAX);
            let batch = Batch { epoch: EPOCH, namespace, keys: vec![key], context_count: 0, timeout };
            let Ok(Reply::Reserved { outcomes, .. }) =
                puts.reserve(&node, &batch, RunOptions::new(None, 0), false, now)
            else {
                panic!("expected a reservation")
            };
            let ReserveOutcome::Granted(id) = outcomes[0] else { panic!("{outcomes:?}") };
            puts.receive_data(&node, id, &[1], now);
            id
        });
        let mut commit = |id| puts.commit(&node, (7, id), Checksum::compute(&key, &[1]), now);
        let committed =
            Reply::Committed { grant: node.get_grant(now).unwrap(), outcome: CommitOutcome::Committed };
        assert_eq!([commit(limited_id), commit(other_id)], [Ok(None), Ok(Some(committed.clone()))]);
        assert!(matches!(commit(limited_id), Err(Rejection::Invalid(_))));

        let (store, round) = (node.get_store().unwrap(), node.age_inquiries.begin_round(peer).unwrap());
        assert_eq!(round.keys, [(limited.clone(), vec![key])].into());
        store.limit_remaining_age(&limited, &key, Duration::from_secs(12), None, now);
        assert!(puts.take_deferred_reply(&node, now).is_none() && store.get(&limited, &key, now).is_none());
        node.age_inquiries.finish_round(peer, &round, true);
        assert_eq!(puts.take_deferred_reply(&node, now), Some((7, committed)));
        assert_eq!(store.get(&limited, &key, now).unwrap().1.remaining_age, Some(Duration::from_secs(11)));
    }

    #[test]
    fn a_tenant_with_a_maximum_age_is_refused_while_a_responsive_peer_is_far_behind() {
        let (now, peer) = (Timestamp::ZERO, Epoch { revision: 2, ..EPOCH });
        let (node, mut puts) = (create_node(peer, now), OpenPuts::new(Waker::noop().clone()));
        let mut reserve_and_abort = |tenant| {
            let (namespace, timeout) = (create_namespace(tenant, 1), Duration::MAX);
            let batch =
                Batch { epoch: EPOCH, namespace, keys: vec![create_key(1)], context_count: 0, timeout };
            let reply = puts.reserve(&node, &batch, RunOptions::new(None, 0), false, now);
            puts.abort_all(&node);
            let Ok(Reply::Reserved { mut outcomes, .. }) = reply else { panic!("{reply:?}") };
            outcomes.remove(0)
        };
        for _ in 0..MAX_UNANSWERED_KEY_COUNT {
            assert!(matches!(reserve_and_abort("acme"), ReserveOutcome::Granted(_)));
        }
        assert_eq!(reserve_and_abort("acme"), ReserveOutcome::Refused(Refusal::Overloaded));
        assert!(matches!(reserve_and_abort("other"), ReserveOutcome::Granted(_)));
        node.age_inquiries.finish_round(peer, &node.age_inquiries.begin_round(peer).unwrap(), true);
        assert!(matches!(reserve_and_abort("acme"), ReserveOutcome::Granted(_)));
    }
}
