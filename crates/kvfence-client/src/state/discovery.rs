//! Keeps the client's ring current. Nodes announce changes; polling covers lost announcements.
//!
//! A newer revision of the current generation is always taken. A ring of another history (a wiped or restored
//! membership store) is taken only if a node with a lease offers it and none confirms the current one. Another
//! generation may also be another cluster that has inherited a member's address, so only a seed can introduce it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::Request;
use kvfence_core::placement::Placement;
use kvfence_core::ring::{Member, Ring, RingVersion};
use kvfence_core::time::Timestamp;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::action::{Action, Notice, RingOffer};
use super::machine::{State, Timer};
use super::peer::{PeerId, Pending, View};
use super::refresh::{Attempt, Source};
use crate::outcome::Reason;

const POLL_INTERVAL: Duration = Duration::from_secs(15);
/// The pause after a refresh. It doubles, up to `MAX_RETRY_INTERVAL`, while refreshes fail.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// All clients hear of a change from the same node at the same time. A random delay spreads their
/// requests over the nodes that have announced it by then. It grows with the size of the ring.
const REFRESH_DELAY_PER_MEMBER: Duration = Duration::from_millis(1);
const MAX_REFRESH_DELAY: Duration = Duration::from_millis(500);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// The next source is asked if the earlier ones have not answered after this long.
const HEDGE_DELAY: Duration = Duration::from_millis(30);
/// The number of members that one refresh may ask, besides the hint and the seeds.
const MEMBER_SAMPLE_SIZE: usize = 3;
/// How long a ring from another history waits for a member to confirm the current one.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);

/// A failure, with the error's text if it has one.
type Failure = (Reason, Option<String>);

impl State {
    /// Handles the answer to an `Action::FetchRing`.
    pub fn handle_seed_answer(
        &mut self,
        now: Timestamp,
        attempt_id: u64,
        answer: Result<RingOffer, (Reason, String)>,
    ) {
        self.process_event(now, |state| {
            if let Err((reason, _)) = answer {
                state.notify(Notice::ConnectionFailed(reason));
            }
            state.apply_ring_answer(attempt_id, answer.map_err(|(reason, text)| (reason, Some(text))), true);
        });
    }

    /// Requests a refresh if `peer` reported a `version` that may be newer.
    pub(super) fn observe_ring_version(&mut self, peer: PeerId, version: RingVersion) {
        let known = self.view.ring.version;
        if version.generation != known.generation || version.revision > known.revision {
            self.refresh.hint = Some(peer);
            self.request_refresh();
        }
    }

    /// Whether a node has announced a ring that the client has not asked for or received yet.
    pub(super) fn is_refreshing(&self) -> bool {
        self.refresh.hint.is_some() || self.refresh.attempt.is_some()
    }

    pub(super) fn request_refresh(&mut self) {
        let max_delay = (REFRESH_DELAY_PER_MEMBER * self.view.members.len() as u32).min(MAX_REFRESH_DELAY);
        let earliest = self.now.max(self.refresh.last_ended_at + MIN_REFRESH_INTERVAL);
        if self.refresh.attempt.is_none() && self.refresh.next_attempt_at > earliest + max_delay {
            let delay = max_delay.mul_f64(self.random.random());
            self.schedule_refresh(earliest + delay);
        }
    }

    fn schedule_refresh(&mut self, time: Timestamp) {
        self.timers.remove(&(self.refresh.next_attempt_at, Timer::Refresh));
        self.refresh.next_attempt_at = time;
        self.timers.insert((time, Timer::Refresh));
    }

    /// Starts an attempt, asks its next source or ends it, whichever is due.
    pub(super) fn review_refresh(&mut self) {
        if self.refresh.attempt.is_none() && self.now >= self.refresh.next_attempt_at {
            self.refresh.attempt = Some(self.create_attempt());
        }
        let Some(mut attempt) = self.refresh.attempt.take() else { return };
        while self.now >= attempt.next_request_at
            && let Some(source) = attempt.sources.pop_front()
        {
            match source {
                Source::Member(peer) => {
                    let Some(connection) = self.find_healthy_connection(peer) else { continue };
                    self.send_request(connection, Request::GetRing, Pending::Ring { attempt_id: attempt.id });
                }
                Source::Seed(seed_index) => {
                    let action =
                        Action::FetchRing { attempt_id: attempt.id, seed_index, timeout: REFRESH_TIMEOUT };
                    self.actions.push_back(action);
                }
            }
            attempt.unanswered_count += 1;
            attempt.next_request_at = self.now + HEDGE_DELAY;
        }
        if self.now < attempt.ends_at && (attempt.unanswered_count > 0 || !attempt.sources.is_empty()) {
            let time = if attempt.sources.is_empty() { attempt.ends_at } else { attempt.next_request_at };
            self.schedule_refresh(time);
            self.refresh.attempt = Some(attempt);
            return;
        }
        // While the old generation still answers, only a ring with one of its members continues this cluster.
        let has_common_member = |ring: &Ring| {
            let is_known = |new: &Member| {
                self.view
                    .ring
                    .members
                    .iter()
                    .any(|old| (&old.name, &old.address) == (&new.name, &new.address))
            };
            ring.members.iter().any(is_known)
        };
        let is_same_generation = |ring: &Ring| ring.version.generation == self.view.ring.version.generation;
        let is_successor = |ring: &Arc<Ring>| {
            !attempt.has_seen_generation || is_same_generation(ring) || has_common_member(ring)
        };
        match attempt.foreign_ring.filter(is_successor) {
            Some(ring) => {
                self.install_ring(ring);
                self.end_attempt(None);
            }
            None => self.end_attempt(Some(attempt.failure)),
        }
    }

    fn create_attempt(&mut self) -> Attempt {
        let members =
            self.view.members.choose_multiple(&mut self.random, MEMBER_SAMPLE_SIZE).map(|&(id, _)| id);
        let members: Vec<_> =
            self.refresh.hint.take().into_iter().chain(members).map(Source::Member).collect();
        let mut seeds: Vec<_> = (0..self.settings.seed_count).map(Source::Seed).collect();
        seeds.shuffle(&mut self.random);
        Attempt {
            id: self.allocate_id(),
            sources: members.into_iter().chain(seeds).collect(),
            unanswered_count: 0,
            next_request_at: self.now,
            ends_at: self.now + REFRESH_TIMEOUT,
            failure: (Reason::NoRing, None),
            foreign_ring: None,
            has_seen_generation: false,
        }
    }

    pub(super) fn apply_ring_answer(
        &mut self,
        attempt_id: u64,
        answer: Result<RingOffer, Failure>,
        is_seed: bool,
    ) {
        let offer = answer.as_ref().ok().filter(|offer| !offer.ring.members.is_empty() && !self.is_closed);
        if let Some(RingOffer { ring, .. }) = offer {
            let (offered, current) = (ring.version, self.view.ring.version);
            let is_newer = offered.generation == current.generation && offered.revision > current.revision;
            if is_newer || self.view.members.is_empty() {
                self.install_ring(ring.clone());
            }
        }
        let Some(attempt) = self.refresh.attempt.as_mut().filter(|attempt| attempt.id == attempt_id) else {
            return;
        };
        attempt.unanswered_count -= 1;
        attempt.next_request_at = self.now;
        if let Some(RingOffer { ring, confirming_epoch }) = offer {
            let is_same_generation = ring.version.generation == self.view.ring.version.generation;
            attempt.has_seen_generation |= is_same_generation;
            match confirming_epoch {
                Some(epoch) if self.view.ring.contains_epoch(epoch) => return self.end_attempt(None),
                Some(_) if attempt.foreign_ring.is_none() && (is_seed || is_same_generation) => {
                    attempt.foreign_ring = Some(ring.clone());
                    attempt.ends_at = self.now + CONFIRMATION_TIMEOUT;
                }
                _ => {}
            }
        } else if let Err(failure) = answer
            // A refused handshake says more than a dead seed.
            && matches!(attempt.failure.0, Reason::NoRing | Reason::ConnectionFailed)
        {
            attempt.failure = failure;
        }
        self.review_refresh();
    }

    fn end_attempt(&mut self, failure: Option<Failure>) {
        let reason = failure.as_ref().map(|failure| failure.0);
        let interval = if let Some((reason, detail)) = failure {
            if self.refresh.last_failure != Some(reason) {
                self.notify(Notice::RingUnconfirmed { reason, detail });
            }
            self.list_unrouted_calls().into_iter().for_each(|id| self.finish_call(id, reason));
            self.refresh.retry_interval =
                (self.refresh.retry_interval * 2).clamp(MIN_REFRESH_INTERVAL, MAX_RETRY_INTERVAL);
            self.refresh.retry_interval
        } else {
            if self.refresh.last_failure.is_some() {
                self.notify(Notice::RingConfirmed);
            }
            self.refresh.retry_interval = Duration::ZERO;
            self.add_jitter(POLL_INTERVAL)
        };
        (self.refresh.attempt, self.refresh.last_failure, self.refresh.last_ended_at) =
            (None, reason, self.now);
        self.schedule_refresh(self.now + interval);
        if self.refresh.hint.is_some() {
            self.request_refresh();
        }
    }

    fn install_ring(&mut self, ring: Arc<Ring>) {
        let old_view = self.view.clone();
        let mut old_peers: HashMap<_, _> = old_view.members.iter().map(|entry| (&*entry.1, entry)).collect();
        let connection_count = self.get_connection_limit(ring.members.len());
        // Spreads the connections of clients that share a runtime over its threads.
        let thread_offset = usize::from(self.settings.random_seed as u16);
        let members = ring.members.iter().enumerate().map(|(index, member)| {
            old_peers.remove(member).cloned().unwrap_or_else(|| {
                let member = Arc::new(member.clone());
                (self.add_peer(member.clone(), thread_offset + index * connection_count), member)
            })
        });
        let members = members.collect();
        self.view = Arc::new(View { placement: Placement::new(&ring), ring, members });
        for (id, member) in &old_view.members {
            if old_peers.contains_key(&**member) {
                self.remove_peer(*id, Reason::EpochRemoved);
            }
        }
        for id in self.list_unrouted_calls() {
            let call = self.calls.remove(&id).expect("the call is running");
            self.route_call(id, call.request);
        }
        self.notify(Notice::RingChanged);
    }
}
