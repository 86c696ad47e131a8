//! Keeps the client's ring current. Nodes announce changes; polling covers lost announcements.
//!
//! A newer revision of the current generation is always taken. A ring of another history (a wiped or restored
//! membership store) is taken only if a node with a lease offers it and none confirms the current one. Another
//! generation may also be another cluster that has inherited a member's address, so only a seed can introduce it.
//!
//! A restore that undoes only what stopped nodes have read ends neither the generation nor an epoch. So once no node
//! reports the current version any more, a member with an earlier one counts as being of another history. That takes a lease,
//! unless the ring may lack a node with blocks before then.
//!
//! A new client takes the first ring that it gets. If that is stale, the nodes' answers show it, and calls wait for
//! the newer one.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::membership::MAX_MEMBER_TIMEOUT;
use kvfence_core::ring::{Member, Ring, RingVersion};
use kvfence_core::time::Timestamp;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::outcome::Reason;
use crate::state::action::{Action, NodeId, Notice, RingOffer};

/// Short enough that a client knows of a removal before a purge that has waited for it returns. A removed node whose
/// clocks were frozen still claims a lease.
const POLL_INTERVAL: Duration = Duration::from_secs(6);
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
/// How long a ring from another history waits for a member to confirm the current one, and how long a confirmed ring
/// waits for the node that has announced a newer one.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);

/// A failure, with the error's text if it has one.
pub(in crate::state) type Failure = (Reason, Option<String>);

/// What [`Discovery`] needs done.
#[allow(clippy::large_enum_variant, reason = "each event is handled at once")]
pub(in crate::state) enum DiscoveryEvent {
    /// Sends `GetRing` to `node`, or else to any usable member. Answered by [`Discovery::handle_answer`].
    AskMember {
        attempt_id: u64,
        node: Option<NodeId>,
    },
    Act(Action),
    RingChanged(Arc<Ring>),
    /// An attempt has ended, with a reason unless a node confirmed a ring.
    AttemptEnded(Option<Reason>),
}

#[derive(Clone, Copy)]
enum Source {
    Member(Option<NodeId>),
    Seed(usize),
}

struct Attempt {
    sources: VecDeque<Source>,
    /// The version whose announcement prompted it.
    announced_version: Option<RingVersion>,
    /// Whether a member with a lease has answered.
    is_confirmed: bool,
    unanswered_count: usize,
    next_request_at: Timestamp,
    ends_at: Timestamp,
    /// The most specific failure so far.
    failure: Failure,
    /// A confirmed ring of another history, which replaces the current one unless a node confirms that.
    foreign_ring: Option<Arc<Ring>>,
    /// Whether a node answered with the current generation.
    has_seen_generation: bool,
}

pub(in crate::state) struct Discovery {
    seed_count: usize,
    random: SmallRng,
    ring: Arc<Ring>,
    /// When a node last reported the version of `ring`.
    reported_at: Timestamp,
    /// The members that have reported it.
    reporters: BTreeSet<NodeId>,
    /// Whether a member with a lease has ever answered.
    was_confirmed: bool,
    attempt: Option<Attempt>,
    attempt_id: u64,
    wakes_at: Timestamp,
    last_ended_at: Timestamp,
    /// A node that is known to have another ring, and its version.
    hint: Option<(NodeId, RingVersion)>,
    /// The last announced version whose attempt has ended.
    attempted_version: Option<RingVersion>,
    retry_interval: Duration,
    last_failure: Option<Reason>,
    events: VecDeque<DiscoveryEvent>,
}

impl Discovery {
    /// The first timeout asks the seeds for a ring.
    pub(in crate::state) fn new(seed_count: usize, random_seed: u64, now: Timestamp) -> Self {
        Self {
            seed_count,
            random: SmallRng::seed_from_u64(random_seed),
            ring: Arc::default(),
            reported_at: now,
            reporters: BTreeSet::new(),
            was_confirmed: false,
            attempt: None,
            attempt_id: 0,
            wakes_at: now,
            last_ended_at: Timestamp::ZERO,
            hint: None,
            attempted_version: None,
            retry_interval: Duration::ZERO,
            last_failure: None,
            events: VecDeque::new(),
        }
    }

    pub(in crate::state) fn poll_event(&mut self) -> Option<DiscoveryEvent> {
        self.events.pop_front()
    }

    pub(in crate::state) fn poll_timeout(&self) -> Timestamp {
        self.wakes_at
    }

    /// Returns the announced versions that the client has not asked for or received yet.
    fn iterate_announced_versions(&self) -> impl Iterator<Item = RingVersion> {
        let requested_version = self.attempt.as_ref().and_then(|attempt| attempt.announced_version);
        self.hint.map(|(_, version)| version).into_iter().chain(requested_version)
    }

    /// Whether a node has announced a ring that the client lacks.
    pub(in crate::state) fn is_behind(&self) -> bool {
        self.iterate_announced_versions().next().is_some()
    }

    /// Whether a node has announced a ring that the client lacks, and no attempt to get it has ended.
    pub(in crate::state) fn expects_ring(&self) -> bool {
        self.iterate_announced_versions().any(|version| Some(version) != self.attempted_version)
    }

    /// Requests a refresh if `node` reported a `version` that may be newer.
    pub(in crate::state) fn observe_version(&mut self, node: NodeId, version: RingVersion, now: Timestamp) {
        self.record_report(version, now);
        self.reporters.extend((version == self.ring.version).then_some(node));
        // A node that has not reached the store since its start has no ring to offer.
        if version != RingVersion::default() && self.may_be_replaced_by(version, now) {
            if self.hint.is_none_or(|(_, known)| {
                known.generation != version.generation || known.revision <= version.revision
            }) {
                self.hint = Some((node, version));
            }
            self.request_refresh(now);
        }
    }

    fn may_precede(&self, version: RingVersion) -> bool {
        version.generation != self.ring.version.generation || version.revision > self.ring.version.revision
    }

    fn record_report(&mut self, version: RingVersion, now: Timestamp) {
        if version == self.ring.version {
            self.reported_at = now;
        }
    }

    /// Whether a restore that undoes the ring can give blocks to a node outside it within a lease. A lost node can be a member
    /// again. A join waits for the removal of the ring's source, unless the restore has undone that node's registration.
    fn is_at_risk(&self) -> bool {
        let Ring { version, members, lost_epochs, .. } = &*self.ring;
        !lost_epochs.is_empty()
            || members.iter().any(|member| member.epoch.revision == version.member_revision)
    }

    /// Whether a node with `version` may have a member that the current ring lacks because a restore has undone it.
    pub(in crate::state) fn may_lack_member(&self, version: RingVersion, now: Timestamp) -> bool {
        let known = self.ring.version;
        let has_other_members =
            version != RingVersion::default() && version.member_revision != known.member_revision;
        self.may_be_undone(version, now) || has_other_members && self.is_at_risk()
    }

    /// Whether a node's earlier `version` suggests that a restore has undone the current ring. A member that reaches the
    /// store reads each version within a lease. If none does, an earlier ring is as safe as it is for a new client.
    fn may_be_undone(&self, version: RingVersion, now: Timestamp) -> bool {
        let timeout = if self.is_at_risk() { CONFIRMATION_TIMEOUT } else { MAX_MEMBER_TIMEOUT };
        let known = self.ring.version;
        let is_reissued = version.revision == known.revision && version.nonce != known.nonce;
        version != known && !self.may_precede(version) && (is_reissued || now >= self.reported_at + timeout)
    }

    fn may_be_replaced_by(&self, version: RingVersion, now: Timestamp) -> bool {
        self.may_precede(version) || self.may_be_undone(version, now)
    }

    /// Requests a refresh without the random delay, because a call waits for it.
    pub(in crate::state) fn request_urgent_refresh(&mut self, now: Timestamp) {
        if self.attempt.is_none() {
            self.wakes_at = self.wakes_at.min(now.max(self.last_ended_at + MIN_REFRESH_INTERVAL));
        }
    }

    pub(in crate::state) fn request_refresh(&mut self, now: Timestamp) {
        let max_delay = (REFRESH_DELAY_PER_MEMBER * self.ring.members.len() as u32).min(MAX_REFRESH_DELAY);
        let earliest = now.max(self.last_ended_at + MIN_REFRESH_INTERVAL);
        if self.attempt.is_none() && self.wakes_at > earliest + max_delay {
            self.wakes_at = earliest + max_delay.mul_f64(self.random.random());
        }
    }

    /// Starts an attempt, asks its next source or ends it. Call this at the time of [`Self::poll_timeout`].
    pub(in crate::state) fn handle_timeout(&mut self, now: Timestamp) {
        let mut attempt = self.attempt.take().unwrap_or_else(|| self.create_attempt(now));
        if now >= attempt.next_request_at
            && let Some(source) = attempt.sources.pop_front()
        {
            let attempt_id = self.attempt_id;
            self.events.push_back(match source {
                Source::Member(node) => DiscoveryEvent::AskMember { attempt_id, node },
                Source::Seed(seed_index) => DiscoveryEvent::Act(Action::FetchRing {
                    attempt_id,
                    seed_index,
                    timeout: REFRESH_TIMEOUT,
                }),
            });
            attempt.unanswered_count += 1;
            attempt.next_request_at = now + HEDGE_DELAY;
        }
        if now < attempt.ends_at && (attempt.unanswered_count > 0 || !attempt.sources.is_empty()) {
            self.wakes_at =
                if attempt.sources.is_empty() { attempt.ends_at } else { attempt.next_request_at };
            self.attempt = Some(attempt);
            return;
        }
        self.attempted_version = attempt.announced_version.or(self.attempted_version);
        if attempt.is_confirmed {
            return self.end_attempt(None, now);
        }
        // While the old generation still answers, only a ring with one of its members continues this cluster.
        let is_known = |new: &Member| {
            self.ring.members.iter().any(|old| (&old.name, &old.address) == (&new.name, &new.address))
        };
        let is_successor = |ring: &Arc<Ring>| {
            !attempt.has_seen_generation
                || ring.version.generation == self.ring.version.generation
                || ring.members.iter().any(is_known)
        };
        match attempt.foreign_ring.filter(is_successor) {
            Some(ring) => {
                self.take_ring(ring, now);
                self.end_attempt(None, now);
            }
            None => self.end_attempt(Some(attempt.failure), now),
        }
    }

    fn create_attempt(&mut self, now: Timestamp) -> Attempt {
        let hint = self.hint.take();
        // Most members may still have an earlier version, so those that can confirm the current one come first.
        let reporter_count =
            hint.filter(|(_, version)| !self.may_precede(*version)).map_or(0, |_| MEMBER_SAMPLE_SIZE);
        let reporters = self.reporters.iter().copied().map(Some).take(reporter_count);
        let members = std::iter::repeat_n(None, MEMBER_SAMPLE_SIZE.min(self.ring.members.len()));
        let mut seeds: Vec<_> = (0..self.seed_count).map(Source::Seed).collect();
        seeds.shuffle(&mut self.random);
        self.attempt_id += 1;
        Attempt {
            sources: hint
                .map(|(node, _)| Some(node))
                .into_iter()
                .chain(reporters)
                .chain(members)
                .map(Source::Member)
                .chain(seeds)
                .collect(),
            announced_version: hint.map(|(_, version)| version),
            is_confirmed: false,
            unanswered_count: 0,
            next_request_at: now,
            ends_at: now + REFRESH_TIMEOUT,
            failure: (Reason::NoRing, None),
            foreign_ring: None,
            has_seen_generation: false,
        }
    }

    pub(in crate::state) fn handle_answer(
        &mut self,
        attempt_id: u64,
        answer: Result<RingOffer, Failure>,
        is_seed: bool,
        now: Timestamp,
    ) {
        let offer = answer.as_ref().ok().filter(|offer| !offer.ring.members.is_empty());
        if let Some(RingOffer { ring, confirming_epoch }) = offer {
            let is_newer =
                ring.version.generation == self.ring.version.generation && self.may_precede(ring.version);
            let is_first =
                self.ring.members.is_empty() || is_seed && confirming_epoch.is_some() && !self.was_confirmed;
            if is_newer || is_first && *ring != self.ring {
                self.take_ring(ring.clone(), now);
            }
            self.record_report(ring.version, now);
            self.was_confirmed |= confirming_epoch.is_some_and(|epoch| self.ring.contains_epoch(&epoch));
        }
        let is_undone = offer.is_some_and(|offer| self.may_be_undone(offer.ring.version, now));
        let Some(attempt) = self.attempt.as_mut().filter(|_| self.attempt_id == attempt_id) else { return };
        attempt.unanswered_count -= 1;
        (attempt.next_request_at, self.wakes_at) = (now, now);
        if let Some(RingOffer { ring, confirming_epoch }) = offer {
            let is_same_generation = ring.version.generation == self.ring.version.generation;
            attempt.has_seen_generation |= is_same_generation;
            match confirming_epoch {
                Some(epoch) if self.ring.contains_epoch(epoch) && !is_undone => {
                    let known = self.ring.version;
                    let is_newer = |version: RingVersion| {
                        version.generation == known.generation && version.revision > known.revision
                    };
                    if !attempt.announced_version.is_some_and(is_newer) {
                        // An earlier version is announced again only once this confirmation is old.
                        let is_foreign = |version: &RingVersion| {
                            version.generation != known.generation || version.revision == known.revision
                        };
                        self.attempted_version =
                            attempt.announced_version.filter(is_foreign).or(self.attempted_version);
                        return self.end_attempt(None, now);
                    }
                    attempt.sources.clear();
                    (attempt.is_confirmed, attempt.ends_at) =
                        (true, attempt.ends_at.min(now + CONFIRMATION_TIMEOUT));
                }
                Some(_) if attempt.foreign_ring.is_none() && (is_seed || is_same_generation) => {
                    attempt.foreign_ring = Some(ring.clone());
                    attempt.ends_at = now + CONFIRMATION_TIMEOUT;
                }
                _ => {}
            }
        } else if let Err(failure) = answer
            // A refused handshake says more than a dead seed.
            && matches!(attempt.failure.0, Reason::NoRing | Reason::ConnectionFailed | Reason::HostUnreachable)
        {
            attempt.failure = failure;
        }
    }

    fn take_ring(&mut self, ring: Arc<Ring>, now: Timestamp) {
        (self.ring, self.reported_at) = (ring.clone(), now);
        self.reporters.clear();
        self.events.push_back(DiscoveryEvent::RingChanged(ring));
    }

    fn end_attempt(&mut self, failure: Option<Failure>, now: Timestamp) {
        let reason = failure.as_ref().map(|failure| failure.0);
        if reason != self.last_failure {
            let notice = failure
                .map_or(Notice::RingConfirmed, |(reason, detail)| Notice::RingUnconfirmed { reason, detail });
            self.events.push_back(DiscoveryEvent::Act(Action::Notify(notice)));
        }
        self.events.push_back(DiscoveryEvent::AttemptEnded(reason));
        let interval = if reason.is_some() {
            self.retry_interval = (self.retry_interval * 2).clamp(MIN_REFRESH_INTERVAL, MAX_RETRY_INTERVAL);
            self.retry_interval
        } else {
            self.retry_interval = Duration::ZERO;
            POLL_INTERVAL.mul_f64(self.random.random_range(0.5..1.0))
        };
        (self.attempt, self.last_failure, self.last_ended_at, self.wakes_at) =
            (None, reason, now, now + interval);
        self.hint = self.hint.filter(|&(_, version)| self.may_be_replaced_by(version, now));
        if self.hint.is_some() {
            self.request_refresh(now);
        }
    }
}

#[cfg(test)]
mod tests;
