//! The receiver's side: which members to pull from, and in which order.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use kvfence_core::message::moves::{Offer, Receipt};
use kvfence_core::message::{CommitId, Rejection};
use kvfence_core::ring::{Epoch, Member, MemberState};
use kvfence_core::time::Timestamp;

use super::POLL_INTERVAL;
use super::outcome::Outcome;
use super::timers::{Backoff, Timer, TimerTable};
use crate::state::store::RingView;

/// Each pull has one get outstanding. Two keep the link busy, and bound the queue before this node's ingress.
pub(crate) const MAX_RUNNING_PULLS: usize = 2;
/// The first pause after a failed pull, which keeps a silent member from occupying a pull all the time.
const FAILURE_DELAY: Duration = Duration::from_secs(1);
/// After this many failed pulls in a row, the source's announcements are rejected, so that it tries the next target.
const MAX_FAILURE_COUNT: u32 = 3;
/// A leaving member is asked for blocks at this interval, in case it cannot connect to this node.
const DRAIN_PULL_INTERVAL: Duration = Duration::from_secs(5);
/// After this time in `Transit`, a joiner needs answers from half of the active members. A member that cannot reach it
/// announces nothing, and stops waiting for it after 30 s.
const MAX_UNCHECKED_JOIN_DURATION: Duration = Duration::from_secs(10);

/// A member that may have blocks for this node.
struct Source {
    member: Member,
    /// The blocks that it has last announced or offered.
    pending_count: u64,
    /// The receipt that the next pull sends first.
    receipt: Option<Receipt>,
    is_running: bool,
    /// Whether the member has announced blocks since the running pull began.
    is_announced: bool,
    /// Whether a joiner only asks if the member has blocks for it. It takes them after an announcement.
    is_probe: bool,
    backoff: Backoff,
    /// The pulls that have failed since the last offer.
    failure_count: u32,
    /// The member's commits that have arrived with a wrong checksum.
    damaged_commits: HashSet<CommitId>,
}

impl Source {
    fn new(member: &Member) -> Self {
        Self {
            member: member.clone(),
            pending_count: 0,
            receipt: None,
            is_running: false,
            is_announced: false,
            is_probe: false,
            backoff: Backoff::default(),
            failure_count: 0,
            damaged_commits: HashSet::new(),
        }
    }
}

#[derive(Default)]
pub(super) struct Receiver {
    /// The sources take turns in this order.
    sources: VecDeque<Source>,
    running_count: usize,
    has_disk_offer: bool,
    /// The members that have answered the joining node, and have not failed since.
    answered_epochs: HashSet<Epoch>,
    /// The first poll in `Transit`.
    join_started_at: Option<Timestamp>,
    /// Whether most active members have not answered within [`MAX_UNCHECKED_JOIN_DURATION`].
    has_silent_majority: bool,
}

impl Receiver {
    fn find_index(&self, sender: Epoch) -> Option<usize> {
        self.sources.iter().position(|source| source.member.epoch == sender)
    }

    /// Schedules a pull, also if it rejects the announcement.
    pub(super) fn handle_announcement(
        &mut self,
        view: &RingView,
        sender: Epoch,
        block_count: u64,
        timers: &mut TimerTable,
    ) -> Result<(), Rejection> {
        let member = view.find_member(sender);
        let member =
            member.ok_or_else(|| Rejection::Failed("the receiver's ring lacks the sender".to_owned()))?;
        let index = self.find_index(sender).unwrap_or_else(|| {
            self.sources.push_back(Source::new(member));
            self.sources.len() - 1
        });
        let source = &mut self.sources[index];
        (source.pending_count, source.is_announced, source.is_probe) = (block_count, true, false);
        timers.stop(Timer::Pull(sender));
        match source.failure_count < MAX_FAILURE_COUNT {
            true => Ok(()),
            false => Err(Rejection::Failed("the receiver cannot connect to the sender".to_owned())),
        }
    }

    /// Returns the members to pull from, each with its receipt. [`Self::handle_pull_end`] must follow.
    pub(super) fn poll_pulls(
        &mut self,
        view: &RingView,
        timers: &mut TimerTable,
        now: Timestamp,
    ) -> Vec<(Member, Option<Receipt>)> {
        self.sources.retain(|source| source.is_running || view.find_member(source.member.epoch).is_some());
        self.update_probes(view, now);
        if view.get_own_state() > Some(MemberState::Standby) {
            for &epoch in view.leaving_epochs() {
                if self.find_index(epoch).is_none() {
                    self.sources.extend(view.find_member(epoch).map(Source::new));
                    timers.start(Timer::Pull(epoch), now + DRAIN_PULL_INTERVAL);
                }
            }
        }
        let is_due =
            |source: &&mut Source| !source.is_running && !timers.is_running(Timer::Pull(source.member.epoch));
        let due_sources = self.sources.iter_mut().filter(is_due).take(MAX_RUNNING_PULLS - self.running_count);
        let pulls = Vec::from_iter(due_sources.map(|source| {
            (source.is_running, source.is_announced) = (true, false);
            (source.member.clone(), source.receipt.take())
        }));
        self.running_count += pulls.len();
        pulls
    }

    /// Probes the active members that have neither answered nor announced blocks, while those are the majority.
    fn update_probes(&mut self, view: &RingView, now: Timestamp) {
        let is_joining = view.get_own_state() == Some(MemberState::Transit);
        self.join_started_at = is_joining.then(|| self.join_started_at.unwrap_or(now));
        if !is_joining {
            self.answered_epochs.clear();
        }
        let active_members = || view.members().iter().filter(|member| member.state == MemberState::Active);
        let silent_members =
            || active_members().filter(|member| !self.answered_epochs.contains(&member.epoch));
        self.has_silent_majority =
            self.join_started_at.is_some_and(|time| now >= time + MAX_UNCHECKED_JOIN_DURATION)
                && 2 * silent_members().count() > active_members().count();
        let probed_members = self.has_silent_majority.then(silent_members).into_iter().flatten();
        let mut probed_members = BTreeMap::from_iter(probed_members.map(|member| (member.epoch, member)));
        self.sources.retain(|source| {
            probed_members.remove(&source.member.epoch).is_some() || !source.is_probe || source.is_running
        });
        self.sources.extend(
            probed_members.into_values().map(|member| Source { is_probe: true, ..Source::new(member) }),
        );
    }

    /// Returns `false` if `sender` has only blocks that it cannot offer yet, or has not announced them to a joiner.
    pub(super) fn handle_offer(&mut self, sender: Epoch, offer: &Offer) -> bool {
        if offer.pending_count > 0
            && self.find_index(sender).is_some_and(|index| self.sources[index].is_probe)
        {
            return false;
        }
        self.answered_epochs.insert(sender);
        self.has_disk_offer |= offer.blocks.iter().any(|block| block.is_on_disk);
        let Some(source) = self.find_index(sender).map(|index| &mut self.sources[index]) else { return true };
        let has_progress = !offer.blocks.is_empty() || offer.pending_count < source.pending_count;
        (source.pending_count, source.failure_count) = (offer.pending_count, 0);
        has_progress
    }

    /// Whether more sources fail than members have answered, or most active members are silent. The fault is then probably this node's.
    pub(super) fn has_failed_sources(&self) -> bool {
        let failed = self.sources.iter().filter(|source| source.failure_count >= MAX_FAILURE_COUNT);
        self.has_silent_majority || failed.count() > self.answered_epochs.len()
    }

    pub(super) fn has_disk_offer(&self) -> bool {
        self.has_disk_offer
    }

    /// Records that a block of `sender` has arrived, so that a pull which is then postponed resumes soon.
    pub(super) fn handle_commit(&mut self, sender: Epoch) {
        if let Some(index) = self.find_index(sender) {
            self.sources[index].backoff = Backoff::default();
        }
    }

    /// Returns whether to read the commit again. A second failure suggests damage in the memory of `sender`.
    pub(super) fn handle_damage(&mut self, sender: Epoch, commit_id: CommitId) -> bool {
        self.find_index(sender).is_some_and(|index| self.sources[index].damaged_commits.insert(commit_id))
    }

    /// Returns whether the pull counts as failed. One without an announcement does not, because its member may have left.
    pub(super) fn handle_pull_end(
        &mut self,
        sender: Epoch,
        outcome: Outcome,
        timers: &mut TimerTable,
        now: Timestamp,
    ) -> bool {
        self.running_count -= 1;
        let index = self.find_index(sender).expect("a source stays during its pull");
        let mut source = self.sources.remove(index).expect("the index is valid");
        let is_failed = matches!(outcome, Outcome::Failed) && !source.is_probe;
        let delay = match outcome {
            Outcome::Complete if source.is_announced => None,
            Outcome::Complete => return false,
            Outcome::Failed if source.is_probe => Some(source.backoff.compute_next_delay(FAILURE_DELAY)),
            Outcome::Failed if source.pending_count == 0 && source.failure_count == 0 => return false,
            Outcome::Yielded(receipt) => {
                (source.receipt, source.backoff) = (Some(receipt), Backoff::default());
                None
            }
            Outcome::Postponed => Some(source.backoff.compute_next_delay(POLL_INTERVAL)),
            Outcome::Failed => {
                source.failure_count = source.failure_count.saturating_add(1);
                if source.failure_count >= MAX_FAILURE_COUNT {
                    self.answered_epochs.remove(&sender);
                }
                Some(source.backoff.compute_next_delay(FAILURE_DELAY))
            }
        };
        delay.inspect(|&delay| timers.start(Timer::Pull(sender), now + delay));
        source.is_running = false;
        self.sources.push_back(source);
        is_failed
    }

    pub(super) fn count_pending_blocks(&self) -> u64 {
        self.sources.iter().fold(0, |sum, source| sum.saturating_add(source.pending_count))
    }
}
