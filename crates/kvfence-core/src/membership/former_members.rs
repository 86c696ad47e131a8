//! Finds former members that serve in a ring on another store, which no purge of this ring reaches.
//!
//! The store keeps the addresses of former and lost members, so joins and restarts lose none. A member that completes purges asks
//! them in *rounds*, and stores each lease that its store does not list as a [`Sighting`]. A purge needs a round without
//! one after its acknowledgements, and its final wait begins only once the store has no sighting. Requests and answers
//! carry addresses, so two rings keep finding each other while their nodes are replaced.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::keys;
use super::peer::{LeaseReport, PeerCall, PeerReply, PeerRequest};
use super::records::{Sighting, Stored, Summary, delete_address, delete_key, put_address, put_value};
use super::ring_cache::RingCache;
use super::snapshot::Snapshot;
use super::store::{Selector, Write};
use super::timing::{MAX_MEMBER_TIMEOUT, Timing};
use crate::purge::{PurgeWait, PurgeWaitCause};
use crate::ring::Generation;
use crate::time::Timestamp;

/// The number of addresses that the store keeps, and that one round asks.
pub(super) const MAX_ADDRESS_COUNT: usize = 32;
/// The number of addresses that a process keeps for its next heartbeat. Its 16 neighbors and some sighted nodes fit.
const MAX_UNSTORED_COUNT: usize = 20;

fn has_member_at(cache: &RingCache, address: &str) -> bool {
    cache.get_ring().members.iter().any(|member| *member.address == *address)
}

/// Addresses that the store may lack: the neighbors and sighted nodes of an ended epoch, and the senders of [`PeerRequest::GetLease`].
#[derive(Clone, Debug, Default)]
pub(super) struct UnstoredAddresses(BTreeSet<Arc<str>>);

impl UnstoredAddresses {
    pub fn insert(&mut self, address: &Arc<str>) {
        if self.0.len() < MAX_UNSTORED_COUNT {
            self.0.insert(address.clone());
        }
    }

    /// Returns the writes for a heartbeat. Every heartbeat that acknowledges a purge thus comes with or after them.
    pub fn plan_writes(&self, cache: &RingCache) -> Vec<Write> {
        let others = self.0.iter().filter(|address| !has_member_at(cache, address));
        others.map(|address| put_address(&cache.keys, address)).collect()
    }

    /// Forgets the addresses that an acknowledged heartbeat has covered.
    pub fn remove_stored(&mut self, stored: &Self) {
        self.0.retain(|address| !stored.0.contains(address));
    }
}

#[derive(Clone, Debug)]
struct Round {
    sent_at: Timestamp,
    /// The last purge that all records had acknowledged before the round read the addresses.
    sequence: u64,
    /// The revision of the last purge with `are_old_nodes_stopped` at that time.
    assurance_revision: u64,
    answers: BTreeMap<Arc<str>, Answer>,
}

#[derive(Clone, Debug)]
enum Answer {
    /// A process of another cluster has the address.
    OtherCluster,
    /// The process has no lease, but clients may accept replies of an ended one.
    EndedLease,
    NoLease,
    Lease(LeaseReport),
}

/// What a member knows about former members.
#[derive(Clone, Debug, Default)]
pub(super) struct FormerMembers {
    /// The store's sightings by address, each with the time of its first read.
    sightings: BTreeMap<Arc<str>, (Stored<Sighting>, Timestamp)>,
    round: Option<Round>,
    /// Addresses from answers, which the end of the round stores while there is room.
    reported_addresses: BTreeSet<Arc<str>>,
    last_round_at: Option<Timestamp>,
    /// The sequence number through which purges need no further round.
    checked_sequence: u64,
    /// Whether the last heartbeat has read the addresses and found none, so that no purge needs a round.
    has_no_address: bool,
}

/// The state of the member at an acknowledged heartbeat that has read the addresses and the current ring.
pub(super) struct RoundInputs<'a> {
    pub snapshot: &'a Snapshot,
    pub cache: &'a RingCache,
    pub own_address: &'a Arc<str>,
    pub timing: Timing,
    /// The send time of the heartbeat.
    pub sent_at: Timestamp,
    pub acknowledged_sequence: u64,
    pub assurance_revision: u64,
}

impl FormerMembers {
    /// Reads the sightings from the result of an acknowledged heartbeat. Returns the addresses that have a new one of a
    /// node with a store.
    pub fn observe_sightings(&mut self, snapshot: &Snapshot, now: Timestamp) -> Vec<Arc<str>> {
        let (previous, mut new_addresses) = (std::mem::take(&mut self.sightings), Vec::new());
        for (address, sighting) in &snapshot.sightings {
            let known = previous.get(address);
            if sighting.value.ring.is_some() && known.is_none_or(|(known, _)| known.value.ring.is_none()) {
                new_addresses.push(address.clone());
            }
            let read_at =
                known.filter(|(known, _)| known.entry == sighting.entry).map_or(now, |(_, time)| *time);
            self.sightings.insert(address.clone(), (sighting.clone(), read_at));
        }
        self.has_no_address = false;
        if self.has_sighting() {
            self.checked_sequence = 0;
        }
        new_addresses
    }

    pub fn has_sighting(&self) -> bool {
        !self.sightings.is_empty()
    }

    pub fn iterate_sighted_addresses(&self) -> impl Iterator<Item = &Arc<str>> {
        self.sightings.keys()
    }

    /// Returns the sequence number through which no former member delays the purges.
    pub fn get_checked_sequence(&self) -> u64 {
        if self.has_no_address { u64::MAX } else { self.checked_sequence }
    }

    pub fn record_reply(&mut self, call: &PeerCall, reply: &PeerReply) {
        let Some(round) = self.round.as_mut().filter(|round| round.sent_at == call.sent_at) else { return };
        let answer = match reply {
            PeerReply::Absent => Answer::OtherCluster,
            PeerReply::Postponed => Answer::EndedLease,
            PeerReply::Lease { lease, addresses } => {
                let room = MAX_ADDRESS_COUNT.saturating_sub(self.reported_addresses.len());
                self.reported_addresses.extend(addresses.iter().take(room).cloned());
                lease.map_or(Answer::NoLease, Answer::Lease)
            }
            _ => return,
        };
        round.answers.insert(call.address.clone(), answer);
    }

    /// Ends and begins the rounds that are due. Returns the writes and the calls that this needs.
    pub fn advance_rounds(
        &mut self,
        inputs: &RoundInputs<'_>,
        now: Timestamp,
    ) -> (Vec<Write>, Vec<PeerCall>) {
        let RoundInputs { snapshot, cache, timing, acknowledged_sequence, .. } = *inputs;
        let mut addresses = Vec::from_iter(snapshot.former_members.keys().cloned());
        addresses.sort_by_key(|address| {
            Reverse((self.sightings.contains_key(address), snapshot.former_members[address]))
        });
        let mut obsolete = Vec::from_iter(addresses.extract_if(.., |address| has_member_at(cache, address)));
        obsolete.extend(addresses.drain(addresses.len().min(MAX_ADDRESS_COUNT)..));

        // One write for each key, because etcd refuses a transaction with two.
        let mut writes = BTreeMap::new();
        let mut add_write = |write: Write| {
            let (Write::Put(key, _) | Write::Delete(Selector::Key(key))) = &write else { return };
            writes.insert(key.clone(), write);
        };
        for address in obsolete.iter().take(MAX_ADDRESS_COUNT / 2) {
            add_write(delete_key(cache.keys.format_address_key(keys::FORMER_MEMBERS, address)));
        }
        let has_ended = |(sighting, read_at): &(Stored<Sighting>, Timestamp)| {
            now >= *read_at + sighting.value.limit
                || sighting.entry.modify_revision < inputs.assurance_revision
        };
        let ended =
            self.sightings.iter().filter(|(address, each)| has_ended(each) || has_member_at(cache, address));
        for (_, (sighting, _)) in ended.take(MAX_ADDRESS_COUNT / 2) {
            add_write(delete_key(sighting.entry.key.clone()));
        }
        // An outage, or a time in which the member completed no purges, has outdated the answers.
        self.round.take_if(|round| now >= round.sent_at + MAX_MEMBER_TIMEOUT);
        if let Some(round) =
            self.round.take_if(|round| inputs.sent_at >= round.sent_at + timing.request_timeout())
        {
            self.finish_round(round, inputs, now).into_iter().for_each(&mut add_write);
            let reported = std::mem::take(&mut self.reported_addresses).into_iter();
            let unknown =
                reported.filter(|address| !addresses.contains(address) && !has_member_at(cache, address));
            for address in unknown.take(MAX_ADDRESS_COUNT - addresses.len()) {
                add_write(put_address(&cache.keys, &address));
            }
        }

        let is_due = acknowledged_sequence > self.checked_sequence
            || self.has_sighting()
            || self.last_round_at.is_none_or(|time| now >= time + timing.member_timeout * 2);
        let mut calls = Vec::new();
        self.has_no_address = addresses.is_empty();
        if is_due && !self.has_no_address && self.round.is_none() {
            self.round = Some(Round {
                sent_at: now,
                sequence: acknowledged_sequence,
                assurance_revision: inputs.assurance_revision,
                answers: BTreeMap::new(),
            });
            self.last_round_at = Some(now);
            let request = PeerRequest::GetLease { address: inputs.own_address.clone() };
            let build_call = |address| PeerCall { address, request: request.clone(), sent_at: now };
            calls.extend(addresses.into_iter().map(build_call));
        }
        (writes.into_values().collect(), calls)
    }

    /// Compares the answers with a ring that was read after them, and returns the changes of the sightings.
    fn finish_round(&mut self, round: Round, inputs: &RoundInputs<'_>, now: Timestamp) -> Vec<Write> {
        let cache = inputs.cache;
        // A node may have answered just before the operator stopped it. The next round finds it if it still runs.
        let is_superseded = round.assurance_revision < inputs.assurance_revision;
        let (mut writes, mut is_clear) = (Vec::new(), !self.has_sighting());
        for (address, answer) in round.answers {
            let key = cache.keys.format_address_key(keys::SIGHTINGS, &address);
            let is_own = |lease: &LeaseReport| lease.epoch.generation == cache.keys.generation;
            // The store acknowledges no heartbeat of a lost record, so such a node without a gap uses another store.
            let is_listed = |lease: &LeaseReport| {
                let record = cache.find_record(lease.epoch.incarnation).filter(|_| is_own(lease));
                record.is_some_and(|record| !record.is_lost || lease.sighting.ring.is_none())
            };
            match answer {
                Answer::OtherCluster => writes.extend(delete_address(&cache.keys, &address)),
                Answer::EndedLease => is_clear = false,
                Answer::Lease(lease) if !is_listed(&lease) => {
                    is_clear = false;
                    // Once its lease has ended, this store may have removed the epoch.
                    if !is_superseded && (!is_own(&lease) || now < round.sent_at + lease.remaining) {
                        writes.push(put_value(key, &lease.sighting));
                    }
                }
                Answer::Lease(_) | Answer::NoLease => {
                    writes.extend(self.sightings.contains_key(&address).then(|| delete_key(key)));
                }
            }
        }
        self.checked_sequence = if is_clear { self.checked_sequence.max(round.sequence) } else { 0 };
        writes
    }

    /// Returns the wait that lasts longest, if the sighted nodes stop answering now.
    pub fn find_wait(&self, now: Timestamp) -> Option<PurgeWait> {
        let build_wait = |(sighting, read_at): &(Stored<Sighting>, Timestamp)| PurgeWait {
            cause: match sighting.value.ring {
                Some(_) => PurgeWaitCause::SecondRing,
                None => PurgeWaitCause::HiddenNodes,
            },
            remaining: (*read_at + sighting.value.limit).duration_since(now),
        };
        let waits = self.sightings.values().map(build_wait);
        waits.max_by_key(|wait| (wait.cause == PurgeWaitCause::SecondRing, wait.remaining))
    }

    /// Returns the rings on other stores that have answered recently.
    pub fn list_running_rings(&self, now: Timestamp) -> BTreeMap<Generation, Summary> {
        let recent = self.sightings.values().filter(|(_, read_at)| now < *read_at + MAX_MEMBER_TIMEOUT * 2);
        recent.filter_map(|(sighting, _)| sighting.value.ring).collect()
    }
}
