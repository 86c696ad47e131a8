//! A connection's puts, from the reservation to the commit.

use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::message::{
    CommitOutcome, Refusal, Rejection, Reply, ReservationId, ReserveOutcome, ReserveRequest,
};
use kvfence_core::time::Timestamp;

use crate::state::node::NodeState;
use crate::state::store::{NotReserved, ReservationTable};

/// How often a connection with open reservations looks for expired ones.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct OpenPuts {
    reservations: ReservationTable,
    next_expiry_at: Timestamp,
}

impl OpenPuts {
    /// Reserves the blocks of an authorized `request`. With `should_shed`, it refuses the absent ones.
    pub(super) fn reserve(
        &mut self,
        node: &NodeState,
        request: &ReserveRequest,
        should_shed: bool,
        now: Timestamp,
    ) -> Result<Reply, Rejection> {
        let (store, grant) = node.check_lease(request.batch.epoch, now)?;
        if request.batch.timeout.is_zero() {
            return Err(Rejection::Expired);
        }
        if self.reservations.is_empty() {
            self.next_expiry_at = now + EXPIRY_INTERVAL;
        }
        let (namespace, mut granted_count) = (&request.batch.namespace, 0);
        let run = store.reserve_run(request, now, || {
            granted_count += 1;
            !should_shed && self.reservations.has_room(granted_count - 1, namespace.block_bytes)
        });
        let run = run.ok_or(Rejection::NotTarget)?;
        let outcomes = run.results.into_iter().map(|result| match result {
            Ok(reservation) => ReserveOutcome::Granted(self.reservations.insert(reservation)),
            Err(NotReserved::AlreadyPresent) => {
                node.metrics().counters.duplicate_puts.inc();
                ReserveOutcome::AlreadyPresent
            }
            Err(NotReserved::InProgress) => {
                node.metrics().counters.in_progress_puts.inc();
                ReserveOutcome::InProgress
            }
            Err(NotReserved::Refused(refusal) | NotReserved::LimitReached(refusal)) => {
                node.metrics().record_refusal(refusal);
                ReserveOutcome::Refused(refusal)
            }
            Err(NotReserved::NotTarget) => unreachable!("`reserve_run` returns `None` for it"),
        });
        Ok(Reply::Reserved {
            grant,
            accepted_count: run.accepted_count,
            outcomes: outcomes.collect(),
            // It is read after reserving: a purge either shows in it or revokes these reservations.
            last_purge: store.describe_last_purge(namespace, now),
            has_max_age: node.store_context().get_max_age(&namespace.tenant).is_some(),
        })
    }

    pub(super) fn receive_data(&mut self, node: &NodeState, id: ReservationId, bytes: &[u8], now: Timestamp) {
        if let Some(reservation) = self.reservations.begin_write(id, bytes.len(), now) {
            reservation.write(bytes);
        }
        node.metrics().counters.received_bytes.inc_by(bytes.len() as u64);
    }

    /// `age` is that of the block at its reservation.
    pub(super) fn commit(
        &mut self,
        node: &NodeState,
        id: ReservationId,
        checksum: Checksum,
        age: Duration,
        now: Timestamp,
    ) -> Result<Reply, Rejection> {
        let (grant, result) = match self.reservations.remove(id) {
            Some(mut reservation) => {
                reservation.raise_age(age);
                let (_, grant) = node.check_lease(reservation.epoch(), now)?;
                (grant, reservation.try_commit(checksum, now))
            }
            None => {
                let grant = node.get_grant(now).ok_or(Rejection::NoLease)?;
                (grant, Err(CommitOutcome::Refused(Refusal::UnknownReservation)))
            }
        };
        let outcome = result.err().unwrap_or(CommitOutcome::Committed);
        match outcome {
            CommitOutcome::Committed => _ = node.metrics().counters.committed_puts.inc(),
            CommitOutcome::AlreadyPresent => _ = node.metrics().counters.duplicate_puts.inc(),
            CommitOutcome::Refused(refusal) => node.metrics().record_refusal(refusal),
        }
        Ok(Reply::Committed { grant, outcome, commit: result.ok() })
    }

    pub(super) fn abort(&mut self, node: &NodeState, id: ReservationId) {
        node.metrics().counters.aborted_puts.inc_by(self.reservations.remove(id).is_some().into());
    }

    pub(super) fn abort_all(&mut self, node: &NodeState) {
        node.metrics().counters.aborted_puts.inc_by(self.reservations.clear() as u64);
    }

    pub(super) fn get_expiry_time(&self) -> Option<Timestamp> {
        (!self.reservations.is_empty()).then_some(self.next_expiry_at)
    }

    pub(super) fn expire(&mut self, node: &NodeState, now: Timestamp) {
        if self.get_expiry_time().is_some_and(|time| time <= now) {
            self.next_expiry_at = now + EXPIRY_INTERVAL;
            node.metrics().counters.expired_puts.inc_by(self.reservations.expire(now) as u64);
        }
    }
}
