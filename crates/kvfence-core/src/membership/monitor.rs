//! Times the heartbeats of other nodes, and decides when a record may be removed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::keys;
use super::peer::{PeerCall, PeerReply, PeerRequest};
use super::promise::{PromiseLedger, get_vote_quorum};
use super::records::{
    Heartbeat, LostRegistration, Stage, Stored, bump_member_version, delete_key, put_address, put_value,
    require_absence,
};
use super::ring_cache::{Record, RingCache, delete_incarnation};
use super::silent_lease::SilentLease;
use super::store::Transaction;
use super::timing::Timing;
use super::witness::GapFreeRun;
use crate::time::Timestamp;

/// The heartbeats that a transaction reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum HeartbeatSelection {
    All,
    Incarnations(BTreeSet<u64>),
}

/// What this node knows about the heartbeats of one record.
#[derive(Clone, Debug)]
struct Peer {
    /// `None` if an operator has deleted the key.
    heartbeat: Option<Stored<Heartbeat>>,
    /// A time after the store applied `heartbeat`.
    silent_since: Timestamp,
    /// The same, but store errors restart it only if this node had no result for a member timeout.
    unchanged_since: Timestamp,
    /// The revisions of `heartbeat` and of the one that this epoch read before it, or 0.
    revision: u64,
    previous_revision: u64,
    /// Whether the last result had the key.
    is_current: bool,
    /// The number of a heartbeat that the node itself has reported as acknowledged, and the receipt of that report.
    report: Option<(u64, Timestamp)>,
    /// What the node has answered since `heartbeat`.
    lease: SilentLease,
    /// The send time of the last [`Monitor::plan_process_checks`] for it since `heartbeat`, and whether another process has
    /// answered a check since then.
    checked_at: Option<Timestamp>,
    is_replaced: bool,
}

impl Peer {
    /// Whether the record has had no heartbeat for long, although store errors may keep restarting its timer.
    fn is_long_unchanged(&self, member_timeout: Duration, now: Timestamp) -> bool {
        now >= self.unchanged_since + member_timeout * 3
    }
}

/// A member that can vote.
pub(super) struct Voter<'a> {
    pub incarnation: u64,
    pub run: GapFreeRun,
    pub ledger: &'a mut PromiseLedger,
}

/// A step toward the removal of a silent record.
#[derive(Clone, Debug)]
pub(super) struct Removal {
    pub transaction: Transaction,
    pub is_deletion: bool,
}

/// The timers of the records whose heartbeats this node reads, and of all lost records.
///
/// An error of the store could be a restore that has undone later heartbeats. It restarts a member's timer, and only
/// a much longer one spans it.
#[derive(Clone, Debug, Default)]
pub(super) struct Monitor {
    peers: BTreeMap<u64, Peer>,
    /// A time after each lost record's last heartbeat. Such a record needs no reads, because it has no later one
    /// in any history that has this node's heartbeats. Only a gap leaves time for two restores, and restarts these timers.
    lost_since: BTreeMap<u64, Timestamp>,
}

impl Monitor {
    /// Records the `heartbeats` that a read of `selection` has returned. `cache` has had the same result.
    pub fn observe_heartbeats(
        &mut self,
        cache: &RingCache,
        selection: &HeartbeatSelection,
        heartbeats: &BTreeMap<u64, Stored<Heartbeat>>,
        now: Timestamp,
    ) {
        let lost = cache.iterate_lost().map(|record| record.registration.incarnation);
        self.lost_since =
            lost.map(|each| (each, self.lost_since.get(&each).copied().unwrap_or(now))).collect();
        self.peers.retain(|incarnation, peer| {
            peer.is_current = false;
            cache.find_record(*incarnation).is_some()
        });
        let incarnations = match selection {
            HeartbeatSelection::All => {
                cache.iterate_records().map(|record| record.registration.incarnation).collect()
            }
            HeartbeatSelection::Incarnations(incarnations) => incarnations.clone(),
        };
        for incarnation in incarnations {
            let heartbeat = heartbeats.get(&incarnation);
            let new_peer = Peer {
                heartbeat: None,
                silent_since: now,
                unchanged_since: now,
                revision: 0,
                previous_revision: 0,
                is_current: true,
                report: None,
                lease: SilentLease::default(),
                checked_at: None,
                is_replaced: false,
            };
            let peer = self.peers.entry(incarnation).or_insert(new_peer);
            let get_sequence = |heartbeat: &Stored<Heartbeat>| heartbeat.value.sequence;
            if peer.heartbeat.as_ref().map(get_sequence) != heartbeat.map(get_sequence) {
                (peer.silent_since, peer.lease) = (now, SilentLease::default());
                (peer.unchanged_since, peer.previous_revision) = (now, peer.revision);
                (peer.checked_at, peer.is_replaced) = (None, false);
            }
            peer.revision = heartbeat.map_or(0, get_write_revision);
            (peer.heartbeat, peer.is_current) = (heartbeat.cloned(), true);
        }
    }

    /// Records that `incarnation` has reported the heartbeat with `sequence` as acknowledged. If this node has not read that
    /// one, it restarts the timer, and returns the silence until then.
    pub fn record_report(&mut self, incarnation: u64, sequence: u64, now: Timestamp) -> Option<Duration> {
        let peer = self.peers.get_mut(&incarnation)?;
        (peer.heartbeat.as_ref()?.value.sequence < sequence).then(|| {
            (peer.report, peer.unchanged_since) = (Some((sequence, now)), now);
            now.duration_since(std::mem::replace(&mut peer.silent_since, now))
        })
    }

    /// Whether `heartbeats`, from a read that was sent at `sent_at`, lack one that its node had reported before. The store
    /// has then been reverted, or that node uses another copy of it.
    pub fn detects_lost_heartbeat(
        &self,
        heartbeats: &BTreeMap<u64, Stored<Heartbeat>>,
        sent_at: Timestamp,
    ) -> bool {
        heartbeats.iter().any(|(incarnation, stored)| {
            let report = self.peers.get(incarnation).and_then(|peer| peer.report);
            report.is_some_and(|(sequence, received_at)| {
                received_at < sent_at && stored.value.sequence < sequence
            })
        })
    }

    /// Keeps the timers for a new epoch. Revisions from before it may be of another history.
    pub fn forget_revisions(&mut self) {
        self.peers.values_mut().for_each(|peer| (peer.revision, peer.previous_revision) = (0, 0));
    }

    /// Gives every member a full timeout again.
    pub fn restart_timers(&mut self, now: Timestamp) {
        self.peers.values_mut().for_each(|peer| peer.silent_since = now);
    }

    /// Records the first result after a member timeout without one.
    pub fn record_outage_end(&mut self, now: Timestamp) {
        for peer in self.peers.values_mut() {
            (peer.unchanged_since, peer.lease) = (now, SilentLease::default());
        }
    }

    /// Whether this node monitors `incarnation`, and has read no heartbeat of it that is later than `revision`.
    pub fn is_silent_since(&self, incarnation: u64, revision: u64) -> bool {
        self.peers.get(&incarnation).is_some_and(|peer| peer.revision <= revision)
    }

    /// Returns the inquiries that are due for the silent members of the last result.
    pub fn plan_lease_inquiries(
        &mut self,
        cache: &RingCache,
        own_address: &Arc<str>,
        now: Timestamp,
    ) -> Vec<PeerCall> {
        let timeout = cache.find_longest_member_timeout();
        let plan_inquiry = |(incarnation, peer): (&u64, &mut Peer)| {
            let is_silent = peer.is_current
                && (now >= peer.silent_since + compute_removal_silence(timeout)
                    || peer.is_long_unchanged(timeout, now));
            let record = cache.find_record(*incarnation).filter(|record| is_silent && !record.is_lost)?;
            peer.lease.plan_inquiry(timeout, now).then(|| PeerCall {
                address: record.registration.address.clone(),
                request: PeerRequest::GetLease { address: own_address.clone() },
                sent_at: now,
            })
        };
        self.peers.iter_mut().filter_map(plan_inquiry).collect()
    }

    /// Records `reply` and returns `true` if it reports that a silent member serves on promises.
    pub fn record_lease_reply(&mut self, call: &PeerCall, reply: &PeerReply, now: Timestamp) -> bool {
        let PeerReply::Lease { lease: Some(report), .. } = reply else { return false };
        let peer = self.peers.get_mut(&report.epoch.incarnation);
        peer.is_some_and(|peer| peer.lease.record_report(call.sent_at, report, now))
    }

    /// Whether `incarnation` is silent, and has reported a lease on promises that still runs.
    pub fn serves_on_promises(&self, incarnation: u64, now: Timestamp) -> bool {
        self.peers.get(&incarnation).is_some_and(|peer| peer.lease.is_running(now))
    }

    /// Returns the silent members that are due for a check of the process at their address.
    pub fn plan_process_checks(&mut self, timing: &Timing, now: Timestamp) -> Vec<u64> {
        let due_peers = self.peers.iter_mut().filter(|(_, peer)| {
            peer.is_current
                && !peer.is_replaced
                && now >= peer.silent_since + timing.max_regular_silence()
                && peer.checked_at.is_none_or(|time| now >= time + timing.address_check_interval())
        });
        let start_check = |(incarnation, peer): (&u64, &mut Peer)| {
            peer.checked_at = Some(now);
            *incarnation
        };
        due_peers.map(start_check).collect()
    }

    /// Records that another process has answered a check of `incarnation` that was sent at `sent_at`.
    pub fn record_replacement(&mut self, incarnation: u64, sent_at: Timestamp) {
        if let Some(peer) = self.peers.get_mut(&incarnation) {
            peer.is_replaced |= peer.checked_at.is_some_and(|time| time <= sent_at);
        }
    }

    /// Whether `incarnation` is silent, and another process has its address. Nobody can then get its blocks.
    pub fn is_replaced(&self, incarnation: u64) -> bool {
        self.peers.get(&incarnation).is_some_and(|peer| peer.is_replaced)
    }

    /// Restarts the timers of the lost records with the next result.
    pub fn restart_lost_timers(&mut self) {
        self.lost_since.clear();
    }

    /// Returns the last heartbeat of `incarnation` that this node has read.
    pub fn find_heartbeat(&self, incarnation: u64) -> Option<&Heartbeat> {
        Some(&self.peers.get(&incarnation)?.heartbeat.as_ref()?.value)
    }

    /// Whether the last result had the heartbeat key of `incarnation`.
    pub fn is_current(&self, incarnation: u64) -> bool {
        self.peers.get(&incarnation).is_some_and(|peer| peer.is_current)
    }

    /// Whether the last result showed `incarnation` without a heartbeat for at least `duration`.
    pub fn is_silent(&self, incarnation: u64, duration: Duration, now: Timestamp) -> bool {
        self.peers
            .get(&incarnation)
            .is_some_and(|peer| peer.is_current && now >= peer.silent_since + duration)
    }

    /// Returns the records whose last heartbeat names `remover`.
    pub fn iterate_dependents(&self, remover: u64) -> impl Iterator<Item = u64> {
        let names_remover = move |each: &u64| {
            self.find_heartbeat(*each).is_some_and(|heartbeat| heartbeat.removers.contains(&remover))
        };
        self.peers.keys().copied().filter(names_remover)
    }

    /// Returns the highest revision after which a witness has sent a heartbeat, if the last result had one.
    ///
    /// It is the revision of that witness's previous heartbeat, on which the later one was conditional. The later one's
    /// own revision would not do, because a transaction can be delayed for any time.
    pub fn find_witness_revision(&self) -> Option<u64> {
        let is_witness =
            |peer: &&Peer| peer.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.value.is_witness);
        self.peers
            .values()
            .filter(|peer| peer.is_current)
            .filter(is_witness)
            .map(|peer| peer.previous_revision)
            .max()
    }

    /// Returns the time from which the lost `record` can be deleted without votes.
    pub fn find_expiry_time(&self, record: Record<'_>) -> Option<Timestamp> {
        let (incarnation, outage_limit) = (record.registration.incarnation, record.registration.outage_limit);
        let silent_since =
            self.peers.get(&incarnation).filter(|peer| peer.is_current).map(|peer| peer.silent_since);
        Some(silent_since.into_iter().chain(self.lost_since.get(&incarnation).copied()).min()? + outage_limit)
    }

    /// Returns the first time after `now` at which a record of the last result will have been silent for long enough.
    pub fn find_next_removal_time(&self, cache: &RingCache, now: Timestamp) -> Option<Timestamp> {
        let silence = compute_removal_silence(cache.find_longest_member_timeout());
        let times =
            self.peers.values().filter(|peer| peer.is_current).map(|peer| peer.silent_since + silence);
        times.filter(|time| now < *time).min()
    }

    /// Returns the steps that are safe at `now` for the records in the last result. `nonce` must be random.
    ///
    /// All records are timed by the ring's longest member timeout, because a remover reads heartbeats and checks addresses
    /// at its own pace. With a shorter one it could vote before a check has shown a revert, or find the record already lost.
    pub fn plan_removals(
        &self,
        cache: &RingCache,
        mut voter: Option<Voter<'_>>,
        nonce: u64,
        now: Timestamp,
    ) -> Vec<Removal> {
        let (mut removals, timeout) = (Vec::new(), cache.find_longest_member_timeout());
        for (incarnation, peer) in self.peers.iter().filter(|(_, peer)| peer.is_current) {
            let Some(record) = cache.find_record(*incarnation) else { continue };
            let silence = now.duration_since(peer.silent_since);
            let has_stopped = peer.lease.has_stopped(timeout, now);
            let step = SilentRecord { cache, record, silence, has_stopped, nonce: nonce ^ incarnation };
            if silence < compute_removal_silence(timeout) {
                let vote = peer.heartbeat.as_ref().zip(voter.as_mut()).and_then(|(heartbeat, voter)| {
                    step.plan_vote_across_errors(heartbeat, peer.unchanged_since, voter, now)
                });
                if vote.is_some() {
                    removals.extend(vote);
                    continue;
                }
                // A lost record stays listed for its outage limit, which must outlast a heartbeat that a restore has undone.
                let is_due = peer.is_long_unchanged(timeout, now)
                    && has_stopped
                    && !record.is_lost
                    && record.registration.outage_limit >= compute_removal_silence(timeout);
                removals.extend(
                    peer.heartbeat.as_ref().filter(|_| is_due).map(|each| step.build_move_to_lost(each)),
                );
                continue;
            }
            removals.extend(match &peer.heartbeat {
                Some(heartbeat) => step.plan_removal(heartbeat, voter.as_mut(), now),
                None => Some(step.build_deletion(None)),
            });
            // The member would be lost by now if it still had its registration.
            if silence >= timeout * 2 && has_stopped && !record.is_lost {
                removals.push(step.build_repair());
            }
        }
        removals
    }
}

/// Returns the silence after which a record may be removed. A whole `member_timeout` has then passed even if
/// this clock is fast.
fn compute_removal_silence(member_timeout: Duration) -> Duration {
    member_timeout * 21 / 20
}

/// Returns the revision at which the node itself wrote `heartbeat`.
fn get_write_revision(heartbeat: &Stored<Heartbeat>) -> u64 {
    heartbeat.value.write_revision.unwrap_or(heartbeat.entry.modify_revision)
}

/// A record without a recent heartbeat.
struct SilentRecord<'a> {
    cache: &'a RingCache,
    record: Record<'a>,
    silence: Duration,
    /// Whether the node was asked, and has reported no running lease on promises.
    has_stopped: bool,
    nonce: u64,
}

impl SilentRecord<'_> {
    fn plan_removal(
        &self,
        heartbeat: &Stored<Heartbeat>,
        voter: Option<&mut Voter<'_>>,
        now: Timestamp,
    ) -> Option<Removal> {
        let (registration, Heartbeat { removers, votes, .. }) = (self.record.registration, &heartbeat.value);
        if self.silence >= registration.outage_limit || (removers.is_empty() && !self.is_store_restorable()) {
            return Some(self.build_deletion(Some(heartbeat)));
        }
        let is_list_in_use = self.is_list_in_use(heartbeat, voter.as_deref());
        let has_voted = |remover: &&u64| votes.contains(remover) || self.cache.has_final_vote(**remover);
        let missing_count =
            get_vote_quorum(removers.len()).saturating_sub(removers.iter().filter(has_voted).count());
        if is_list_in_use && missing_count == 0 {
            return Some(self.build_deletion(Some(heartbeat)));
        }
        let voter = voter.filter(|_| is_list_in_use);
        if let Some(vote) = voter.and_then(|voter| self.plan_vote(heartbeat, missing_count, voter, now)) {
            return Some(vote);
        }
        (!self.record.is_lost
            && self.has_stopped
            && self.silence >= self.cache.find_longest_member_timeout() * 4 / 3)
            .then(|| self.build_move_to_lost(heartbeat))
    }

    fn is_store_restorable(&self) -> bool {
        self.cache.get_settings().stage != Stage::Complete
    }

    /// Across a gap, a restore may have brought back a list that the node no longer asks for promises.
    fn is_list_in_use(&self, heartbeat: &Stored<Heartbeat>, voter: Option<&Voter<'_>>) -> bool {
        !self.is_store_restorable()
            || voter.is_some_and(|voter| voter.run.contains_revision(get_write_revision(heartbeat)))
    }

    /// Returns a vote that needs no time without store errors.
    ///
    /// A restore can only have undone heartbeats between two of the voter's own, which are under a timeout apart. The first
    /// of them fell into a lease from `heartbeat` or from promises, and the last one's lease ends a timeout later. A
    /// stopped remover has not waited that long after its promises, so it does not count.
    fn plan_vote_across_errors(
        &self,
        heartbeat: &Stored<Heartbeat>,
        unchanged_since: Timestamp,
        voter: &mut Voter<'_>,
        now: Timestamp,
    ) -> Option<Removal> {
        let Heartbeat { removers, votes, .. } = &heartbeat.value;
        let silence = compute_removal_silence(self.cache.find_longest_member_timeout());
        let promise_end = voter.ledger.find_promise_end(self.record.registration.incarnation);
        let lease_end = (unchanged_since + silence).max(promise_end.unwrap_or_default());
        if now < lease_end + silence * 2 || !self.is_list_in_use(heartbeat, Some(voter)) {
            return None;
        }
        let vote_count = removers.iter().filter(|remover| votes.contains(remover)).count();
        self.plan_vote(heartbeat, get_vote_quorum(removers.len()).saturating_sub(vote_count), voter, now)
    }

    /// Returns the voter's vote, or the deletion if it is the only one of `missing_count`.
    fn plan_vote(
        &self,
        heartbeat: &Stored<Heartbeat>,
        missing_count: usize,
        voter: &mut Voter<'_>,
        now: Timestamp,
    ) -> Option<Removal> {
        let (registration, Heartbeat { sequence, removers, votes, .. }) =
            (self.record.registration, &heartbeat.value);
        if !removers.contains(&voter.incarnation)
            || votes.contains(&voter.incarnation)
            || !voter.ledger.cast_vote(registration.incarnation, *sequence, registration.outage_limit, now)
        {
            return None;
        }
        if missing_count == 1 {
            return Some(self.build_deletion(Some(heartbeat)));
        }
        let votes = [votes.as_slice(), &[voter.incarnation]].concat();
        let write_revision = Some(get_write_revision(heartbeat));
        let voted = Heartbeat { votes, write_revision, ..heartbeat.value.clone() };
        let (conditions, writes) =
            (vec![heartbeat.require_unchanged()], vec![put_value(heartbeat.entry.key.clone(), &voted)]);
        Some(Removal {
            transaction: Transaction { conditions, writes, reads: Vec::new() },
            is_deletion: false,
        })
    }

    fn build_deletion(&self, heartbeat: Option<&Stored<Heartbeat>>) -> Removal {
        let mut transaction = self.record.build_deletion(&self.cache.keys, false, self.nonce);
        transaction.conditions.push(
            heartbeat.map_or_else(
                || require_absence(self.format_key(keys::HEARTBEATS)),
                Stored::require_unchanged,
            ),
        );
        Removal { transaction, is_deletion: true }
    }

    fn build_move_to_lost(&self, heartbeat: &Stored<Heartbeat>) -> Removal {
        let Record { registration, entry, .. } = self.record;
        let lost =
            LostRegistration { epoch_revision: entry.create_revision, registration: registration.clone() };
        let mut writes = vec![delete_key(entry.key.clone()), put_value(self.format_key(keys::LOST), &lost)];
        // On a copy of the store, the lost records are all that links this ring to the original one.
        writes.push(put_address(&self.cache.keys, &registration.address));
        writes.extend(bump_member_version(&self.cache.keys, self.nonce));
        let conditions = vec![self.record.require_unchanged(), heartbeat.require_unchanged()];
        Removal { transaction: Transaction { conditions, writes, reads: Vec::new() }, is_deletion: false }
    }

    /// Completes an operator's deletion of the registration, which no cache would otherwise learn of.
    fn build_repair(&self) -> Removal {
        let mut writes = delete_incarnation(&self.cache.keys, self.record.registration.incarnation, false);
        writes.extend(bump_member_version(&self.cache.keys, self.nonce));
        let conditions =
            [self.record.entry.key.clone(), self.format_key(keys::LOST)].map(require_absence).into();
        Removal { transaction: Transaction { conditions, writes, reads: Vec::new() }, is_deletion: false }
    }

    fn format_key(&self, kind: &str) -> String {
        self.cache.keys.format_numbered_key(kind, self.record.registration.incarnation)
    }
}
