//! The purge log as one epoch has read it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::keys::{self, RingKeys};
use super::purge_history::{CompletionAges, MAX_RETAINED_PURGE_COUNT, PurgeHistory};
use super::records::{
    PurgePosition, PurgeRecord, PurgeScope, bump_version, encode_value, put_value, require_absence,
};
use super::snapshot::Snapshot;
use super::store::{Condition, Selector, Transaction, Write};
use crate::purge::PurgeRequest;
use crate::time::Timestamp;

/// The largest number of counts in one heartbeat.
const MAX_REPORTED_COUNT: usize = 32;
/// The sums of this many purges stay after a later completion, for the calls that have yet to read them.
const RETAINED_COUNT_DISTANCE: u64 = 512;

/// The store has dropped a purge that the epoch has not applied.
#[derive(Clone, Copy, Debug)]
pub(super) struct MissedPurge;

/// The last purges of the store's log.
///
/// Only acknowledged heartbeats extend it, so it is a part of every history in which the epoch can send another one.
#[derive(Clone, Debug)]
pub(super) struct PurgeLog {
    /// Consecutive purges, each with its revision.
    purges: VecDeque<(PurgeRecord, u64)>,
    history: Arc<PurgeHistory>,
    completed_sequence: u64,
    /// The revision of the last purge with `are_old_nodes_stopped`, or 0.
    assurance_revision: u64,
    /// By tenant, the sequence number and the revision of the last incomplete purge with `has_tenant_assurance`.
    tenant_assurances: BTreeMap<Arc<str>, (u64, u64)>,
    /// The number of blocks that purges have removed on this node, until the store has it. Zeros are left out.
    unreported_counts: BTreeMap<u64, u64>,
}

impl PurgeLog {
    /// Begins with a `snapshot` of the whole log.
    pub fn new(snapshot: &Snapshot, now: Timestamp) -> Self {
        let first = snapshot.purges.first();
        let first_sequence = first.map_or(1, |first| first.value.position.sequence);
        let dropped = snapshot.dropped_purges.as_ref();
        let dropped = dropped.filter(|dropped| dropped.last_position.sequence + 1 == first_sequence);
        // Without the dropped purges, the first retained one stands for them.
        let base = first.filter(|_| first_sequence > 1 && dropped.is_none());
        let history = match dropped {
            Some(dropped) => PurgeHistory::from_dropped(dropped, now),
            None => PurgeHistory::new(base.map(|base| base.value.position).unwrap_or_default(), now),
        };
        Self {
            purges: base.iter().map(|base| (base.value.clone(), base.entry.modify_revision)).collect(),
            history: Arc::new(history),
            completed_sequence: 0,
            assurance_revision: 0,
            tenant_assurances: BTreeMap::new(),
            unreported_counts: BTreeMap::new(),
        }
    }

    /// Returns the reads of the purges and the completions that `log` lacks.
    pub fn list_reads(log: Option<&Self>, keys: &RingKeys) -> impl Iterator<Item = Selector> {
        let (last, completed) = log.map_or((0, 0), |log| (log.get_last_sequence(), log.completed_sequence));
        [(keys::PURGES, last), (keys::COMPLETIONS, completed)]
            .map(|(kind, known)| keys.select_numbers(kind, known.saturating_add(1), u64::MAX))
            .into_iter()
            .chain(log.is_none().then(|| Selector::Key(keys.format_key(keys::DROPPED_PURGES))))
    }

    /// Adds what [`PurgeLog::list_reads`] has returned, and returns the new purges.
    pub fn apply_snapshot(
        &mut self,
        snapshot: &Snapshot,
        now: Timestamp,
    ) -> Result<Vec<PurgeRecord>, MissedPurge> {
        let known_sequence = self.get_last_sequence();
        let mut added = Vec::new();
        for stored in snapshot.purges.iter().filter(|stored| stored.value.position.sequence > known_sequence)
        {
            let (purge, revision) = (&stored.value, stored.entry.modify_revision);
            if purge.position.sequence - 1 != self.get_last_sequence() {
                return Err(MissedPurge);
            }
            if purge.are_old_nodes_stopped {
                self.assurance_revision = revision;
            }
            if purge.has_tenant_assurance {
                self.tenant_assurances
                    .insert(purge.scope.tenant.clone(), (purge.position.sequence, revision));
            }
            Arc::make_mut(&mut self.history).append_purge(purge.position, purge.scope.clone(), now);
            self.purges.push_back((purge.clone(), revision));
            added.push(purge.clone());
        }
        self.purges.drain(..self.purges.len().saturating_sub(MAX_RETAINED_PURGE_COUNT));
        for &(sequence, revision) in &snapshot.completions {
            Arc::make_mut(&mut self.history).record_completion(sequence, revision, now);
            self.completed_sequence = sequence;
        }
        let obsolete_sequence = self.completed_sequence.max(self.get_dropped_sequence());
        self.tenant_assurances.retain(|_, (sequence, _)| *sequence > obsolete_sequence);
        Ok(added)
    }

    /// See [`PurgeHistory::inherit_completions`].
    pub fn inherit_completions(&mut self, peer: &CompletionAges, now: Timestamp) -> bool {
        Arc::make_mut(&mut self.history).inherit_completions(peer, now)
    }

    pub fn get_history(&self) -> &Arc<PurgeHistory> {
        &self.history
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.history.get_last_position().sequence
    }

    pub fn get_completed_sequence(&self) -> u64 {
        self.completed_sequence
    }

    /// Returns the sequence number of the last purge that the store has dropped.
    pub fn get_dropped_sequence(&self) -> u64 {
        self.get_last_sequence().saturating_sub(MAX_RETAINED_PURGE_COUNT as u64)
    }

    pub fn get_assurance_revision(&self) -> u64 {
        self.assurance_revision
    }

    /// Whether the purge with `sequence` has `are_old_nodes_stopped`, or the tenants' assurances cover all through it.
    pub fn has_assurance(&self, sequence: u64) -> bool {
        let mut purges = self.purges.iter().rev();
        purges.any(|(purge, _)| purge.position.sequence == sequence && purge.are_old_nodes_stopped)
            || sequence <= self.find_assured_sequence(self.completed_sequence, |_| true)
    }

    /// Returns the sequence number through which each purge after `sequence` is complete, or has an assurance of its own
    /// tenant whose revision `is_valid` accepts.
    pub fn find_assured_sequence(&self, sequence: u64, is_valid: impl Fn(u64) -> bool) -> u64 {
        let sequence = sequence.max(self.completed_sequence);
        let first_index = self.purges.partition_point(|(purge, _)| purge.position.sequence <= sequence);
        let later = self.purges.range(first_index..).map(|(purge, _)| purge).zip(sequence + 1..);
        let assured = later.take_while(|(purge, expected)| {
            let assurance = self.tenant_assurances.get(&purge.scope.tenant);
            purge.position.sequence == *expected
                && assurance.is_some_and(|(last, revision)| last >= expected && is_valid(*revision))
        });
        sequence + assured.count() as u64
    }

    /// Returns the sequence number of the purge that `request` has recorded.
    pub fn find_call(&self, request: &PurgeRequest) -> Option<u64> {
        let mut purges = self.purges.iter().rev().map(|(purge, _)| purge);
        purges.find(|purge| is_same_call(purge, request)).map(|purge| purge.position.sequence)
    }

    /// Whether the log has dropped a purge that may be from after the ring with `revision`.
    pub fn has_dropped_purge_after(&self, revision: u64) -> bool {
        self.purges
            .front()
            .is_some_and(|(first, first_revision)| first.position.sequence > 1 && revision < *first_revision)
    }

    /// Returns the transaction that appends a purge for each distinct one of `requests`, if there are any.
    pub fn plan_append<'a>(
        &self,
        requests: impl Iterator<Item = &'a PurgeRequest>,
        keys: &RingKeys,
        is_store_restorable: bool,
        nonce: u64,
    ) -> Option<Transaction> {
        let previous = self.history.get_last_position();
        let mut purges: Vec<PurgeRecord> = Vec::new();
        for request in requests {
            if !purges.iter().any(|purge| is_same_call(purge, request)) {
                purges.push(build_record(
                    request,
                    purges.last().map_or(previous, |last| last.position),
                    keys,
                ));
            }
        }
        let (last, last_key) = (purges.last()?.position, keys.format_key(keys::LAST_PURGE));
        let put_purge = |purge: &PurgeRecord| {
            put_value(keys.format_numbered_key(keys::PURGES, purge.position.sequence), purge)
        };
        let mut writes = Vec::from_iter(purges.iter().map(put_purge));
        writes.extend([put_value(last_key.clone(), &last), bump_version(keys, nonce)]);
        if let Some(dropped) = last.sequence.checked_sub(MAX_RETAINED_PURGE_COUNT as u64) {
            writes.extend(
                [keys::PURGES, keys::COMPLETIONS, keys::PURGE_COUNTS]
                    .map(|kind| Write::Delete(keys.select_numbers(kind, 0, dropped + 1))),
            );
            // On any other store, a restart of all nodes refuses all earlier state, so the value would have no use.
            if !is_store_restorable {
                let key = keys.format_key(keys::DROPPED_PURGES);
                writes.push(put_value(key, &self.history.describe_dropped(&purges)));
            }
        }
        let expected = (previous.sequence > 0).then(|| encode_value(&previous));
        Some(Transaction {
            conditions: vec![Condition { key: last_key, expected }],
            writes,
            reads: Vec::new(),
        })
    }

    /// Returns the transaction that records the completion of the purges through `sequence`, unless the log has it.
    pub fn plan_completion(&self, sequence: u64, keys: &RingKeys, nonce: u64) -> Option<Transaction> {
        if sequence <= self.completed_sequence {
            return None;
        }
        let key = keys.format_numbered_key(keys::COMPLETIONS, sequence);
        let mut writes = vec![put_value(key.clone(), &()), bump_version(keys, nonce)];
        if self.completed_sequence > RETAINED_COUNT_DISTANCE {
            let end = self.completed_sequence - RETAINED_COUNT_DISTANCE;
            writes.push(Write::Delete(keys.select_numbers(keys::PURGE_COUNTS, 0, end)));
        }
        Some(Transaction { conditions: vec![require_absence(key)], writes, reads: Vec::new() })
    }

    pub fn record_count(&mut self, sequence: u64, block_count: u64) {
        if block_count > 0 {
            self.unreported_counts.insert(sequence, block_count);
        }
    }

    /// Returns the sequence number that the next heartbeat acknowledges, and the writes of the counts through it.
    pub fn plan_acknowledgement(&self, keys: &RingKeys, incarnation: u64) -> (u64, Vec<Write>) {
        let put_count = |(sequence, count): (&u64, &u64)| {
            put_value(
                format!("{}/{incarnation:016x}", keys.format_numbered_key(keys::PURGE_COUNTS, *sequence)),
                count,
            )
        };
        let writes = self.unreported_counts.iter().take(MAX_REPORTED_COUNT).map(put_count).collect();
        let first_omitted = self.unreported_counts.keys().nth(MAX_REPORTED_COUNT);
        (first_omitted.map_or(self.get_last_sequence(), |sequence| sequence - 1), writes)
    }

    /// Records that the store has a heartbeat which acknowledges `sequence`.
    pub fn confirm_acknowledgement(&mut self, sequence: u64) {
        self.unreported_counts.retain(|each, _| *each > sequence);
    }
}

fn is_same_call(purge: &PurgeRecord, request: &PurgeRequest) -> bool {
    (purge.call_id, &purge.scope.tenant, &purge.scope.model_version)
        == (request.call_id, &request.tenant, &request.model_version)
}

fn build_record(request: &PurgeRequest, previous: PurgePosition, keys: &RingKeys) -> PurgeRecord {
    let scope = PurgeScope { tenant: request.tenant.clone(), model_version: request.model_version.clone() };
    let hash = blake3::hash(&encode_value(&(previous, keys.generation, request.call_id, &scope)));
    let nonce = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
    let position = PurgePosition { sequence: previous.sequence + 1, nonce };
    PurgeRecord {
        position,
        call_id: request.call_id,
        scope,
        are_old_nodes_stopped: request.are_old_nodes_stopped && request.may_purge_all_tenants,
        has_tenant_assurance: request.are_old_nodes_stopped && !request.may_purge_all_tenants,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_NAME_BYTES;
    use crate::membership::interface::MAX_CALL_COUNT;
    use crate::membership::records::{DroppedPurge, DroppedPurges};
    use crate::membership::store::MAX_TRANSACTION_BYTES;
    use crate::ring::{Generation, RingVersion};

    #[test]
    fn largest_append_is_within_the_size_limit_of_a_transaction() {
        let last_position = PurgePosition { sequence: 1 << 63, nonce: u64::MAX };
        let base = DroppedPurge { sequence: last_position.sequence, completion_revision: Some(u64::MAX) };
        let scopes = vec![(base, u64::MAX); MAX_RETAINED_PURGE_COUNT];
        let history =
            PurgeHistory::from_dropped(&DroppedPurges { last_position, base, scopes }, Timestamp::ZERO);
        let log =
            PurgeLog { history: history.into(), ..PurgeLog::new(&Snapshot::default(), Timestamp::ZERO) };
        let name: Arc<str> = "n".repeat(MAX_NAME_BYTES).into();
        let requests = Vec::from_iter((0..MAX_CALL_COUNT as u64).map(|index| PurgeRequest {
            tenant: name.clone(),
            model_version: Some(name.clone()),
            call_id: u64::MAX - index,
            ring_version: RingVersion::default(),
            are_old_nodes_stopped: false,
            may_purge_all_tenants: false,
        }));
        let append = log.plan_append(requests.iter(), &RingKeys::new(Generation([1; 16])), false, u64::MAX);
        // The margin covers the condition on the member's heartbeat.
        assert!(encode_value(&append.unwrap()).len() + 1024 < MAX_TRANSACTION_BYTES);
    }
}
