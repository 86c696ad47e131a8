//! This node's own registration, and the lease that heartbeats and promises give it.

use std::collections::BTreeMap;

use super::promise::find_quorum_time;
use super::purge_log::{PurgeCounts, PurgePosition};
use super::records::MemberRecord;
use super::timing::subtract_drift_margin;
use crate::lease::Lease;
use crate::ring::Epoch;
use crate::time::Timestamp;

#[derive(Clone, Debug)]
pub(super) struct Registration {
    pub epoch: Epoch,
    /// The last value read from the store. The next heartbeat is conditional on it.
    pub record: MemberRecord,
    /// The last purge applied.
    pub last_purge: PurgePosition,
    pub purge_counts: PurgeCounts,
    /// The send time of the last heartbeat that renewed the lease.
    pub renewed_at: Option<Timestamp>,
    pub lease_end: Timestamp,
    /// The value of `lease_end` when the node stopped serving. It publishes no later renewal.
    pub served_until: Option<Timestamp>,
    pub next_promise_round_at: Timestamp,
    last_sequence: u64,
    /// The remover lists in heartbeats that may still replace `record`.
    proposed_removers: Vec<Vec<u64>>,
    /// For each remover, the send time of the last request that it answered with a promise.
    promise_times: BTreeMap<u64, Timestamp>,
}

impl Registration {
    pub fn new(epoch: Epoch, record: MemberRecord) -> Self {
        Self {
            epoch,
            last_purge: record.last_purge,
            purge_counts: PurgeCounts::default(),
            renewed_at: None,
            lease_end: Timestamp::ZERO,
            served_until: None,
            next_promise_round_at: Timestamp::ZERO,
            last_sequence: record.sequence,
            proposed_removers: Vec::new(),
            promise_times: BTreeMap::new(),
            record,
        }
    }

    pub fn get_lease(&self) -> Lease {
        Lease { epoch: self.epoch, expires_at: self.lease_end }
    }

    /// Returns the value for the next heartbeat.
    pub fn build_heartbeat(&mut self, weight: u32, removers: Vec<u64>) -> MemberRecord {
        self.last_sequence += 1;
        if !self.proposed_removers.contains(&removers) {
            self.proposed_removers.push(removers.clone());
        }
        let (sequence, last_purge) = (self.last_sequence, self.last_purge);
        MemberRecord { weight, sequence, last_purge, removers, votes: Vec::new(), ..self.record.clone() }
    }

    /// Records the value that a read of the node's key returned.
    pub fn observe_record(&mut self, record: &MemberRecord) {
        if self.record != *record {
            // Every heartbeat sent so far is conditional on a value that is gone.
            self.proposed_removers.clear();
            self.promise_times.retain(|remover, _| record.removers.contains(remover));
            self.record = record.clone();
        }
    }

    /// Extends the lease after the store applied a heartbeat that was sent at `sent_at`.
    pub fn renew_by_heartbeat(&mut self, sent_at: Timestamp) {
        self.renewed_at = Some(sent_at);
        self.lease_end = self.lease_end.max(sent_at + subtract_drift_margin(self.record.member_timeout));
    }

    /// Returns every remover list that the store may hold.
    pub fn list_possible_removers(&self) -> impl Iterator<Item = &Vec<u64>> {
        self.proposed_removers.iter().chain([&self.record.removers])
    }

    /// Records a promise that was requested at `sent_at`. Returns whether it extended the lease.
    pub fn renew_by_promise(&mut self, remover: u64, sent_at: Timestamp) -> bool {
        let time = self.promise_times.entry(remover).or_default();
        *time = sent_at.max(*time);
        let get_promise_time = |remover| self.promise_times.get(&remover).copied();
        let quorum_times = self.list_possible_removers().map(|list| find_quorum_time(list, get_promise_time));
        let (Some(quorum_time), Some(renewed_at)) = (quorum_times.min().flatten(), self.renewed_at) else {
            return false;
        };
        let lease_end = (quorum_time + subtract_drift_margin(self.record.member_timeout))
            .min(renewed_at + subtract_drift_margin(self.record.outage_limit));
        let is_extended = lease_end > self.lease_end;
        self.lease_end = self.lease_end.max(lease_end);
        is_extended
    }
}
