//! What a node knows about one generation, and the reads that keep it current.

use std::collections::BTreeSet;

use super::process::Process;
use crate::membership::directory::Directory;
use crate::membership::interface::Output;
use crate::membership::keys::{self, RingKeys};
use crate::membership::monitor::{HeartbeatSelection, Monitor, Removal, Voter};
use crate::membership::neighbors::Neighbors;
use crate::membership::records::{Stage, Summary};
use crate::membership::ring_cache::RingCache;
use crate::membership::snapshot::Snapshot;
use crate::membership::store::{Selector, Transaction};
use crate::ring::{Generation, Member};
use crate::time::Timestamp;

/// A write that the last read has made due. It reads nothing, and the next read shows its effect.
#[derive(Clone, Debug)]
pub(super) struct Action {
    pub transaction: Transaction,
    /// Whether it deletes the record of another process.
    pub is_removal: bool,
}

impl From<Transaction> for Action {
    fn from(transaction: Transaction) -> Self {
        Self { transaction, is_removal: false }
    }
}

impl From<Removal> for Action {
    fn from(removal: Removal) -> Self {
        Self { transaction: removal.transaction, is_removal: removal.is_deletion }
    }
}

/// The optional reads of a transaction.
#[derive(Clone, Debug)]
pub(super) struct ViewReads {
    /// From [`RingCache::select_changes`].
    pub ring: Option<Selector>,
    pub heartbeats: HeartbeatSelection,
}

#[derive(Clone, Debug)]
pub(super) struct View {
    pub cache: RingCache,
    pub neighbors: Neighbors,
    /// The successors that are not stopping. A list thus retires while its removers still give promises.
    pub removers: Vec<Member>,
    pub monitor: Monitor,
    /// The time from which the node may scan the ring again.
    next_scan_at: Timestamp,
}

impl View {
    pub fn new(generation: Generation) -> Self {
        let cache = RingCache::new(RingKeys::new(generation));
        Self {
            cache,
            neighbors: Neighbors::default(),
            removers: Vec::new(),
            monitor: Monitor::default(),
            next_scan_at: Timestamp::ZERO,
        }
    }

    pub fn get_keys(&self) -> &RingKeys {
        &self.cache.keys
    }

    pub fn get_generation(&self) -> Generation {
        self.cache.keys.generation
    }

    pub fn count_members(&self) -> usize {
        self.cache.get_ring().members.len()
    }

    pub fn is_store_restorable(&self) -> bool {
        self.cache.get_settings().stage != Stage::Complete
    }

    pub fn build_summary(&self) -> Summary {
        Summary {
            member_count: self.count_members() as u64,
            create_revision: self.cache.get_create_revision(),
        }
    }

    /// Returns the time of the next scan, if the cache needs one.
    pub fn get_scan_time(&self) -> Option<Timestamp> {
        (!self.cache.is_current()).then_some(self.next_scan_at)
    }

    /// Chooses to read the heartbeats of the predecessors and of `others`, or all with `reads_all`.
    pub fn plan_reads(
        &self,
        mut others: BTreeSet<u64>,
        reads_all: bool,
        process: &Process,
        now: Timestamp,
    ) -> ViewReads {
        let predecessors = || self.neighbors.predecessors.iter().map(|member| member.epoch.incarnation);
        others.extend(predecessors());
        // No running node may be monitoring the members before a row of silent ones.
        let silence = process.config.timing.member_timeout / 3;
        let is_alone = predecessors().len() < self.count_members().saturating_sub(1)
            && predecessors().all(|incarnation| self.monitor.is_silent(incarnation, silence, now));
        let reads_all = reads_all || is_alone;
        ViewReads {
            ring: (reads_all || self.get_scan_time().is_some_and(|time| time <= now))
                .then(|| self.cache.select_changes()),
            heartbeats: if reads_all {
                HeartbeatSelection::All
            } else {
                HeartbeatSelection::Incarnations(others)
            },
        }
    }

    /// Returns the selectors for the directory, the version and `reads`.
    pub fn list_selectors(&self, reads: &ViewReads) -> Vec<Selector> {
        let keys = self.get_keys();
        let mut selectors = Vec::from(Directory::list_reads());
        selectors.push(Selector::Key(keys.format_key(keys::VERSION)));
        selectors.extend(reads.ring.clone());
        match &reads.heartbeats {
            HeartbeatSelection::All => selectors.push(Selector::Prefix(keys.format_key(keys::HEARTBEATS))),
            HeartbeatSelection::Incarnations(incarnations) => selectors.extend(
                incarnations
                    .iter()
                    .map(|each| Selector::Key(keys.format_numbered_key(keys::HEARTBEATS, *each))),
            ),
        }
        selectors
    }

    /// Applies the result of [`View::list_selectors`]. Returns whether the ring has changed.
    pub fn apply_snapshot(
        &mut self,
        reads: &ViewReads,
        snapshot: &Snapshot,
        process: &mut Process,
        now: Timestamp,
    ) -> bool {
        process.counters.ring_read_count += u64::from(matches!(reads.ring, Some(Selector::Prefix(_))));
        let has_changed = self.cache.apply_snapshot(snapshot, reads.ring.as_ref());
        if has_changed {
            if reads.ring.is_some() {
                self.next_scan_at = now + process.config.timing.scan_spacing(self.count_members());
            }
            self.neighbors = Neighbors::select(self.cache.get_ring(), &process.config.name);
            let stays = |member: &&Member| {
                self.cache
                    .find_record(member.epoch.incarnation)
                    .is_some_and(|record| !record.registration.is_draining)
            };
            self.removers = self.neighbors.successors.iter().filter(stays).cloned().collect();
            let limit = self.cache.get_settings().longest_outage_limit;
            process.longest_outage_limit = process.longest_outage_limit.max(limit);
        }
        self.monitor.observe_heartbeats(&self.cache, &reads.heartbeats, &snapshot.heartbeats, now);
        has_changed
    }

    pub fn publish_ring(&self, process: &mut Process) {
        process.outputs.push_back(Output::SetRing(self.cache.get_ring().clone()));
    }

    /// Asks the members that could become lost whether they serve on promises.
    pub fn ask_silent_members(&mut self, process: &mut Process, now: Timestamp) {
        let calls = self.monitor.plan_lease_inquiries(&self.cache, &process.config.address, now);
        process.outputs.extend(calls.into_iter().map(Output::CallPeer));
    }

    pub fn plan_removals(&self, voter: Option<Voter<'_>>, nonce: u64, now: Timestamp) -> Vec<Action> {
        self.monitor.plan_removals(&self.cache, voter, nonce, now).into_iter().map(Action::from).collect()
    }
}
