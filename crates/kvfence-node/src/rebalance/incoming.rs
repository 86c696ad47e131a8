//! The receiver's side: which members to pull from, and whether a new member has its blocks.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::message::CommitId;
use kvfence_core::message::moves::Receipt;
use kvfence_core::ring::{Epoch, Member, Ring};
use kvfence_core::time::Timestamp;

use super::POLL_INTERVAL;
use super::outcome::Outcome;
use super::outgoing::ANNOUNCEMENT_INTERVAL;

/// Each pull has one get outstanding. Two keep the link busy, and bound the queue before this node's ingress.
pub(crate) const MAX_RUNNING_PULLS: usize = 2;
/// A new member counts as filled after this time, even if a member still has blocks for it, unless it is
/// unreachable or most members do not answer its pulls.
pub(super) const FILL_TIMEOUT: Duration = Duration::from_secs(60);
/// A new member asks this many members, and the others only once one has a block for it. A cold start would
/// otherwise open a connection between every two nodes.
pub(super) const SAMPLE_COUNT: usize = 8;
/// The sample includes this many of the oldest members. In a large scale-up, all others in it may be new and empty.
const OLDEST_SAMPLE_COUNT: usize = 2;
/// The first pause after a failed pull, which keeps a silent member from occupying a pull all the time.
const FAILURE_DELAY: Duration = Duration::from_secs(1);
/// After this many pulls without an answer, clients and a draining sender are told that the blocks may not arrive.
const UNREACHABLE_FAILURE_COUNT: u32 = 3;
/// A pause doubles this often while pulls get no offer.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// A draining member is asked for blocks at this interval, in case it cannot connect to this node.
const DRAIN_PULL_INTERVAL: Duration = Duration::from_secs(5);
/// A node that no member has contacted, and that has no source, asks one member at this interval.
const CONTACT_PULL_INTERVAL: Duration = Duration::from_secs(2);
/// A new member takes a draining one's blocks without knowing that it is reachable only after this time, because the
/// sender then copies them to substitutes too.
const REACHABILITY_TIMEOUT: Duration = Duration::from_secs(2);

/// A member that may have blocks for this node.
struct Source {
    member: Member,
    pending_count: u64,
    /// The receipt that the next pull sends first.
    receipt: Option<Receipt>,
    next_pull_at: Timestamp,
    backoff_exponent: u32,
    is_running: bool,
    /// Whether the member has announced blocks since the running pull began.
    is_announced: bool,
    /// Whether the member was in the ring at this node's join, and has not yet run out of blocks.
    is_initial: bool,
    /// Whether the member is asked only because of its drain, or for a contact. It may just as well have left.
    is_speculative: bool,
    /// The pulls that have started since the member's last answer, including a running one.
    unanswered_pull_count: u32,
    /// The member's commits that have arrived with a wrong checksum.
    damaged_commits: HashSet<CommitId>,
}

impl Source {
    fn new(member: &Member, is_initial: bool) -> Self {
        Self {
            member: member.clone(),
            pending_count: 0,
            receipt: None,
            next_pull_at: Timestamp::ZERO,
            backoff_exponent: 0,
            is_running: false,
            is_announced: false,
            is_initial,
            is_speculative: false,
            unanswered_pull_count: 0,
            damaged_commits: HashSet::new(),
        }
    }

    /// Counts the pulls that have ended since the member's last answer, and had none themselves.
    fn count_failed_connections(&self) -> u32 {
        self.unanswered_pull_count.saturating_sub(self.is_running.into())
    }

    fn is_unreachable(&self) -> bool {
        self.count_failed_connections() >= UNREACHABLE_FAILURE_COUNT
    }

    fn delay_pull(&mut self, first_delay: Duration, now: Timestamp) {
        self.next_pull_at = now + first_delay * (1 << self.backoff_exponent);
        self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
    }
}

/// What a new member knows about the reachability of its advertised address.
#[derive(Default)]
struct AddressEvidence {
    /// Whether an announcement, a pull or an address check has arrived.
    has_member_contact: bool,
    has_client_contact: bool,
    /// Whether an initial source that could connect to this node has answered a pull.
    has_reply: bool,
    /// The last other member that has answered a pull. Its own settings may keep it from connecting to this node, so
    /// it counts only while it is in the ring and no client has reached this node.
    later_responder: Option<Epoch>,
    /// The members whose announcement has arrived, or that cannot send one because they refuse the handshake.
    /// An offer does not count: the previous release, and a draining member, make it without reaching this node.
    approvals: HashSet<Epoch>,
}

#[derive(Default)]
pub(super) struct Incoming {
    ring: Arc<Ring>,
    /// The sources take turns in this order.
    sources: VecDeque<Source>,
    /// The members at this node's join that are not in the sample.
    unsampled: Vec<Member>,
    /// The members that have announced nothing during their drain, each with the time of its next pull.
    drains: Vec<(Member, Timestamp)>,
    running_count: usize,
    /// `None` before the first ring.
    fill_deadline: Option<Timestamp>,
    /// Whether the node has stopped waiting for its initial sources. See [`Self::update_fill_timeout`].
    is_fill_timed_out: bool,
    /// The initial sources that answered their last pull, including those that have run out of blocks.
    initial_responders: HashSet<Epoch>,
    /// See [`REACHABILITY_TIMEOUT`]. `None` once it has passed.
    reachability_deadline: Option<Timestamp>,
    /// See [`CONTACT_PULL_INTERVAL`].
    next_contact_pull_at: Timestamp,
    contact_pull_count: usize,
    own_index: usize,
    is_draining: bool,
    evidence: AddressEvidence,
    /// Whether `evidence` has shown that the node's advertised address is reachable.
    is_reached: bool,
}

impl Incoming {
    /// A new member asks the others, so it learns when it has all its blocks. A draining one takes none.
    pub(super) fn follow_ring(&mut self, ring: &Arc<Ring>, own_index: usize, now: Timestamp) {
        if self.fill_deadline.is_none() {
            self.fill_deadline = Some(now + FILL_TIMEOUT);
            self.reachability_deadline = Some(now + REACHABILITY_TIMEOUT);
            // Members that join together start with different sources.
            let others = ring.members[own_index + 1..].iter().chain(&ring.members[..own_index]);
            let mut oldest_epochs: Vec<_> = others.clone().map(|member| member.epoch).collect();
            oldest_epochs.sort_unstable();
            oldest_epochs.truncate(OLDEST_SAMPLE_COUNT);
            // Members that join together often have adjacent names, so the rest of the sample spans the ring.
            let step =
                (ring.members.len() - 1 - oldest_epochs.len()).div_ceil(SAMPLE_COUNT - OLDEST_SAMPLE_COUNT);
            let newer_epochs =
                others.clone().map(|member| member.epoch).filter(|epoch| !oldest_epochs.contains(epoch));
            let spanning_epochs: Vec<_> = newer_epochs.step_by(step.max(1)).collect();
            for member in others {
                if oldest_epochs.contains(&member.epoch) || spanning_epochs.contains(&member.epoch) {
                    self.sources.push_back(Source::new(member, true));
                } else {
                    self.unsampled.push(member.clone());
                }
            }
        }
        let known: HashSet<_> =
            self.ring.members.iter().filter(|member| member.weight == 0).map(|member| member.epoch).collect();
        let draining =
            ring.members.iter().filter(|member| member.weight == 0 && !known.contains(&member.epoch));
        self.drains.extend(draining.map(|member| (member.clone(), now + DRAIN_PULL_INTERVAL)));
        if self.ring.members.len() <= 1 {
            self.next_contact_pull_at = now + CONTACT_PULL_INTERVAL;
        }
        self.own_index = own_index;
        (self.ring, self.is_draining) = (ring.clone(), ring.members[own_index].weight == 0);
        self.sources.retain(|source| !self.is_draining && ring.contains_epoch(&source.member.epoch));
        self.drains.retain(|(member, _)| !self.is_draining && ring.contains_epoch(&member.epoch));
    }

    /// Records that a member has connected to this node's advertised address.
    pub(super) fn record_contact(&mut self) {
        self.evidence.has_member_contact = true;
    }

    /// Records that a client has sent this node a read or a write.
    pub(super) fn record_client_contact(&mut self) {
        self.evidence.has_client_contact = true;
    }

    /// Records that `member` gives no sign of being unable to reach this node.
    pub(super) fn record_approval(&mut self, member: Epoch) {
        self.evidence.approvals.extend((!self.is_reached).then_some(member));
    }

    /// Records that the running pull has reached `sender`, even if that rejects it.
    pub(super) fn record_answer(&mut self, sender: Epoch) {
        if let Some(index) = self.find_index(sender) {
            self.sources[index].unanswered_pull_count = 0;
            self.initial_responders.extend(self.sources[index].is_initial.then_some(sender));
        }
    }

    pub(super) fn is_reached(&self) -> bool {
        self.is_reached
    }

    /// One member is not enough, because it may share this node's host or rack. A client must have reached the node
    /// too, or half of the members that it asks.
    fn update_reachability(&mut self) {
        let AddressEvidence { has_member_contact, has_client_contact, approvals, .. } = &self.evidence;
        if !self.is_reached && *has_member_contact {
            let missing = self
                .sources
                .iter()
                .filter(|source| source.is_initial && !approvals.contains(&source.member.epoch));
            self.is_reached = *has_client_contact || approvals.len() >= missing.count();
            if self.is_reached {
                self.sources.iter_mut().for_each(|source| source.next_pull_at = Timestamp::ZERO);
            }
        }
    }

    /// A node that gets no answer from most members has no share of the blocks, probably because of its own TLS settings
    /// or firewall. Whatever the cause, a rolling restart that continued would lose the blocks.
    fn update_fill_timeout(&mut self, now: Timestamp) {
        if !self.is_fill_timed_out && self.fill_deadline.is_some_and(|deadline| now >= deadline) {
            let failed_sources = self
                .sources
                .iter()
                .filter(|source| source.is_initial && source.count_failed_connections() > 0);
            self.is_fill_timed_out = failed_sources.count() <= self.initial_responders.len();
        }
    }

    /// An announcement from outside the ring is ignored. Its sender repeats it.
    pub(super) fn handle_announcement(&mut self, sender: Epoch, block_count: u64) {
        self.record_contact();
        self.record_approval(sender);
        if block_count > 0 {
            self.extend_sample();
        }
        let member = self.ring.members.iter().find(|member| member.epoch == sender);
        let Some(member) = member.filter(|_| !self.is_draining) else { return };
        let index = self.find_index(sender).unwrap_or_else(|| {
            self.sources.push_back(Source::new(member, false));
            self.sources.len() - 1
        });
        self.drains.retain(|(member, _)| member.epoch != sender);
        let source = &mut self.sources[index];
        // Such an announcement stands for the empty offer that its sender has withheld.
        if block_count == 0 && source.pending_count == 0 && !source.is_running {
            self.sources.remove(index);
            return;
        }
        (source.pending_count, source.is_announced, source.next_pull_at) =
            (block_count, true, Timestamp::ZERO);
        source.is_speculative = false;
    }

    /// Adds the members outside the sample, unless the sample has already shown that there is nothing to wait for.
    fn extend_sample(&mut self) {
        let mut members = std::mem::take(&mut self.unsampled);
        if !members.is_empty() && self.sources.iter().any(|source| source.is_initial) {
            members.retain(|member| self.ring.contains_epoch(&member.epoch));
            self.sources.extend(members.iter().map(|member| Source::new(member, true)));
        }
    }

    /// The first node of a ring had no member to ask at its join. A pull makes a later member check its address.
    fn request_contact(&mut self, now: Timestamp) {
        let member_count = self.ring.members.len();
        let is_needed = !self.evidence.has_member_contact && !self.is_draining && self.sources.is_empty();
        if is_needed && member_count > 1 && now >= self.next_contact_pull_at {
            let index = (self.own_index + 1 + self.contact_pull_count % (member_count - 1)) % member_count;
            self.sources
                .push_back(Source { is_speculative: true, ..Source::new(&self.ring.members[index], false) });
            self.contact_pull_count += 1;
            self.next_contact_pull_at = now + CONTACT_PULL_INTERVAL;
        }
    }

    fn find_index(&self, sender: Epoch) -> Option<usize> {
        self.sources.iter().position(|source| source.member.epoch == sender)
    }

    /// Returns the members to pull from, each with its receipt. [`Self::finish_pull`] must follow.
    pub(super) fn start_pulls(&mut self, now: Timestamp) -> Vec<(Member, Option<Receipt>)> {
        self.update_reachability();
        self.update_fill_timeout(now);
        self.reachability_deadline.take_if(|deadline| now >= *deadline);
        self.request_contact(now);
        for (member, pull_at) in self.drains.iter_mut().filter(|(_, pull_at)| now >= *pull_at) {
            *pull_at = now + DRAIN_PULL_INTERVAL;
            if !self.sources.iter().any(|source| source.member.epoch == member.epoch) {
                self.sources.push_back(Source { is_speculative: true, ..Source::new(member, false) });
            }
        }
        let due_sources =
            self.sources.iter_mut().filter(|source| !source.is_running && now >= source.next_pull_at);
        let pulls = due_sources.take(MAX_RUNNING_PULLS - self.running_count).map(|source| {
            (source.is_running, source.is_announced) = (true, false);
            source.unanswered_pull_count = source.unanswered_pull_count.saturating_add(1);
            let is_reached = self.is_reached
                || (self.evidence.has_member_contact && is_member_draining(&self.ring, source.member.epoch));
            (source.member.clone(), source.receipt.take().or(is_reached.then_some(Receipt::REACHED)))
        });
        let pulls: Vec<_> = pulls.collect();
        self.running_count += pulls.len();
        pulls
    }

    /// Records that `sender` has `block_count` blocks left, including those of its offer. Returns whether this node
    /// may take them. Only a draining sender's blocks are no safer there than on a node that may be unreachable.
    pub(super) fn record_offer(&mut self, sender: Epoch, block_count: u64) -> bool {
        self.record_reply(sender);
        if block_count > 0 {
            self.extend_sample();
        }
        self.update_reachability();
        let is_accepted = self.is_reached
            || (self.reachability_deadline.is_none() && is_member_draining(&self.ring, sender));
        if let Some(index) = self.find_index(sender) {
            let source = &mut self.sources[index];
            (source.pending_count, source.is_speculative) = (block_count, false);
            if is_accepted {
                source.backoff_exponent = 0;
            }
        }
        is_accepted
    }

    /// Records that `sender` has answered a pull, with or without an offer.
    pub(super) fn record_reply(&mut self, sender: Epoch) {
        if self.find_index(sender).is_some_and(|index| self.sources[index].is_initial) {
            self.evidence.has_reply = true;
        } else {
            self.evidence.later_responder = Some(sender);
        }
    }

    /// Returns whether to read the commit again. A second failure suggests damage in the memory of `sender`.
    pub(super) fn record_damage(&mut self, sender: Epoch, commit_id: CommitId) -> bool {
        self.find_index(sender).is_some_and(|index| self.sources[index].damaged_commits.insert(commit_id))
    }

    /// Whether `sender` drains, and its last [`UNREACHABLE_FAILURE_COUNT`] pulls had no answer.
    pub(super) fn is_draining_source_unreachable(&self, sender: Epoch) -> bool {
        self.find_index(sender).is_some_and(|index| self.sources[index].is_unreachable())
            && is_member_draining(&self.ring, sender)
    }

    /// Whether a member that does not answer this node's pulls has announced blocks for it.
    pub(super) fn has_unreachable_blocks(&self) -> bool {
        self.sources.iter().any(|source| source.pending_count > 0 && source.is_unreachable())
    }

    pub(super) fn is_speculative(&self, sender: Epoch) -> bool {
        self.find_index(sender).is_some_and(|index| self.sources[index].is_speculative)
    }

    pub(super) fn finish_pull(&mut self, sender: Epoch, outcome: Outcome, now: Timestamp) {
        self.running_count -= 1;
        let Some(mut source) = self.find_index(sender).and_then(|index| self.sources.remove(index)) else {
            return;
        };
        if source.unanswered_pull_count > 0 {
            self.initial_responders.remove(&sender);
        }
        match outcome {
            Outcome::Complete if source.is_announced => source.is_initial = false,
            Outcome::Complete | Outcome::Unsupported => return,
            Outcome::Yielded(receipt) => source.receipt = Some(receipt),
            // Each offer postpones the announcement that this node needs, so a shorter delay would prevent it.
            Outcome::Unaccepted if !self.is_reached => {
                source.next_pull_at = now + ANNOUNCEMENT_INTERVAL * 3 / 2
            }
            Outcome::Postponed | Outcome::Unaccepted => source.delay_pull(POLL_INTERVAL, now),
            Outcome::Failed if source.is_speculative => return,
            Outcome::Failed => source.delay_pull(FAILURE_DELAY, now),
        }
        source.is_running = false;
        self.sources.push_back(source);
    }

    pub(super) fn count_pending_blocks(&self) -> u64 {
        self.sources.iter().fold(0, |sum, source| sum.saturating_add(source.pending_count))
    }

    pub(super) fn is_filling(&self, now: Timestamp) -> bool {
        let is_awaiting_blocks = |deadline| {
            (now < deadline || !self.is_fill_timed_out) && self.sources.iter().any(|source| source.is_initial)
        };
        let later_responder = self.evidence.later_responder.filter(|_| !self.evidence.has_client_contact);
        let has_reply =
            self.evidence.has_reply || later_responder.is_some_and(|epoch| self.ring.contains_epoch(&epoch));
        self.fill_deadline.is_none_or(is_awaiting_blocks)
            || (has_reply && !self.is_reached && !self.is_draining)
    }
}

fn is_member_draining(ring: &Ring, epoch: Epoch) -> bool {
    ring.members.iter().any(|member| member.epoch == epoch && member.weight == 0)
}
