//! The rings under one cluster name, and the secrets that belong to each.
//!
//! A secret belongs to one ring, so a purge reaches every node that accepts the caller's secret. Nothing says which of
//! two secrets is correct: each gets a ring, and the smaller one reports that it is not ready.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::keys::{LINK_PREFIX, SUMMARY_PREFIX, format_link_key};
use super::records::{Fingerprint, Stored, Summary, delete_key, put_value, require_absence};
use super::snapshot::Snapshot;
use super::store::{Selector, Transaction};
use super::timing::MAX_MEMBER_TIMEOUT;
use crate::ring::Generation;
use crate::time::Timestamp;

#[derive(Clone, Debug)]
struct ObservedSummary {
    summary: Stored<Summary>,
    /// The time from which the ring counts as stopped, or `None` once that has passed.
    stops_at: Option<Timestamp>,
}

/// The last read of all links and summaries.
#[derive(Clone, Debug, Default)]
pub(super) struct Directory {
    links: BTreeMap<Fingerprint, Stored<Generation>>,
    summaries: BTreeMap<Generation, ObservedSummary>,
}

impl Directory {
    pub fn list_reads() -> [Selector; 2] {
        [LINK_PREFIX, SUMMARY_PREFIX].map(|prefix| Selector::Prefix(prefix.into()))
    }

    pub fn apply_snapshot(&mut self, snapshot: &Snapshot, now: Timestamp) {
        self.links = snapshot.links.clone();
        let summaries = snapshot.summaries.iter().map(|(generation, summary)| {
            let stops_at = match self.summaries.get(generation) {
                Some(known) if known.summary.entry == summary.entry => {
                    known.stops_at.filter(|time| now < *time)
                }
                _ => Some(now + MAX_MEMBER_TIMEOUT),
            };
            (*generation, ObservedSummary { summary: summary.clone(), stops_at })
        });
        self.summaries = summaries.collect();
    }

    /// Gives every running ring a full timeout again, because the store may have been down for it too.
    pub fn restart_timers(&mut self, now: Timestamp) {
        let times = self.summaries.values_mut().filter_map(|observed| observed.stops_at.as_mut());
        times.for_each(|time| *time = now + MAX_MEMBER_TIMEOUT);
    }

    /// Returns the link to the largest ring of any of `fingerprints`.
    pub fn choose_link(&self, fingerprints: &[Fingerprint]) -> Option<&Stored<Generation>> {
        let links = fingerprints.iter().filter_map(|fingerprint| self.links.get(fingerprint));
        links.min_by_key(|link| Reverse(self.find_running_ring(link.value).map(rank_ring)))
    }

    /// Returns the links to `generation` with their fingerprints.
    pub fn iterate_links(
        &self,
        generation: Generation,
    ) -> impl Iterator<Item = (&Fingerprint, &Stored<Generation>)> {
        self.links.iter().filter(move |(_, link)| link.value == generation)
    }

    pub fn is_linked(&self, fingerprint: &Fingerprint, generation: Generation) -> bool {
        self.links.get(fingerprint).is_some_and(|link| link.value == generation)
    }

    /// Whether `fingerprint` belongs to a running ring other than `generation`.
    pub fn has_conflict(&self, fingerprint: &Fingerprint, generation: Generation) -> bool {
        let link = self.links.get(fingerprint).filter(|link| link.value != generation);
        link.is_some_and(|link| self.find_running_ring(link.value).is_some())
    }

    /// Returns the transaction that links `fingerprint` to `generation`, unless it belongs to that or to a running ring.
    pub fn plan_link(&self, fingerprint: &Fingerprint, generation: Generation) -> Option<Transaction> {
        if self.is_linked(fingerprint, generation) || self.has_conflict(fingerprint, generation) {
            return None;
        }
        let key = format_link_key(fingerprint);
        let condition =
            self.links.get(fingerprint).map_or(require_absence(key.clone()), Stored::require_unchanged);
        Some(Transaction {
            conditions: vec![condition],
            writes: vec![put_value(key, &generation)],
            reads: Vec::new(),
        })
    }

    /// Returns the transaction that deletes the summary of a ring that has stopped.
    pub fn plan_summary_deletion(&self) -> Option<Transaction> {
        let stopped = self.summaries.values().find(|observed| observed.stops_at.is_none())?;
        Some(Transaction {
            writes: vec![delete_key(stopped.summary.entry.key.clone())],
            ..Transaction::default()
        })
    }

    /// Returns the running rings other than `generation`.
    pub fn iterate_foreign_rings(&self, generation: Option<Generation>) -> impl Iterator<Item = Summary> {
        let others = self.summaries.keys().filter(move |other| Some(**other) != generation);
        others.filter_map(|other| self.find_running_ring(*other))
    }

    fn find_running_ring(&self, generation: Generation) -> Option<Summary> {
        self.summaries
            .get(&generation)
            .filter(|observed| observed.stops_at.is_some())
            .map(|observed| observed.summary.value)
    }
}

/// Orders rings by their size, and equal ones by their age.
pub(super) fn rank_ring(summary: Summary) -> (u64, Reverse<u64>) {
    (summary.member_count, Reverse(summary.create_revision))
}
