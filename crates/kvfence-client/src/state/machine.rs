//! The data of the state machine.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::message::{PrefixCounts, Purpose};
use kvfence_core::ring::{Epoch, Ring};
use kvfence_core::time::Timestamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::action::{Action, CallId, ConnectionId, Notice, Settings};
use super::balance::MeanDemand;
use super::call::{Call, Step};
use super::peer::{Connection, Peer, PeerId, View};
use super::refresh::Refresh;
use crate::outcome::Status;

/// A timer only prompts a review, so one that is outdated does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    Deadline(CallId),
    Peer(PeerId),
    /// Resumes the watch of an avoided node's connection.
    Watch(ConnectionId),
    Refresh,
    Report,
}

/// An estimate of a median that takes a small step towards each sample, so that outliers hardly move it.
#[derive(Clone, Copy, Default)]
pub(super) struct Median(pub(super) Option<f64>);

impl Median {
    pub(super) fn record(&mut self, sample: f64) {
        const STEP: f64 = 1.125;
        let is_known = |estimate: &f64| *estimate > 0.0;
        let step_towards = |estimate: f64| sample.clamp(estimate / STEP, estimate * STEP);
        self.0 = Some(self.0.filter(is_known).map_or(sample, step_towards));
    }
}

/// Limits the rate of false suspicions. Their checks add load, so an overload must not multiply them.
#[derive(Clone, Copy, Default)]
pub(super) struct Budget {
    /// When the budget is full again.
    full_at: Timestamp,
}

impl Budget {
    const INTERVAL: Duration = Duration::from_secs(2);
    const CAPACITY: u32 = 4;

    pub(super) fn try_spend(&mut self, now: Timestamp) -> bool {
        let has_room = self.full_at.duration_since(now) <= Self::INTERVAL * (Self::CAPACITY - 1);
        if has_room {
            self.full_at = self.full_at.max(now) + Self::INTERVAL;
        }
        has_room
    }

    /// Returns what a suspicion that proved right has spent.
    pub(super) fn refund(&mut self, now: Timestamp) {
        self.full_at = now + self.full_at.duration_since(now).saturating_sub(Self::INTERVAL);
    }
}

/// How the nodes usually serve this client. A single node is judged against it.
#[derive(Default)]
pub(super) struct Baseline {
    pub(super) reply_seconds: Median,
    pub(super) seconds_per_byte: Median,
    pub(super) demand: MeanDemand,
    /// The longest recent silence that a node ended by itself, and when it did.
    pub(super) longest_silence: (Duration, Timestamp),
    /// When the last block arrived from any node.
    pub(super) last_block_at: Timestamp,
    /// The block size of the last call, or 0 before the first.
    pub(super) block_bytes: usize,
}

/// The state of one client.
pub struct State {
    pub(super) settings: Settings,
    /// The time of the current event.
    pub(super) now: Timestamp,
    pub(super) random: SmallRng,
    pub(super) is_closed: bool,
    pub(super) view: Arc<View>,
    pub(super) refresh: Refresh,
    pub(super) calls: BTreeMap<CallId, Call>,
    /// The calls, and the peers with waiting stores, that need a decision before the event ends.
    pub(super) changed_calls: BTreeSet<CallId>,
    pub(super) changed_peers: BTreeSet<PeerId>,
    pub(super) peers: BTreeMap<PeerId, Peer>,
    pub(super) connections: BTreeMap<ConnectionId, Connection>,
    /// The new peers that wait for their first handshake, and those handshakes that are running.
    pub(super) unconnected_peers: VecDeque<PeerId>,
    pub(super) eager_handshakes: BTreeSet<ConnectionId>,
    /// The peers that are avoided as slow. Each tick of a late request counts them.
    pub(super) slow_peers: BTreeSet<PeerId>,
    pub(super) baseline: Baseline,
    /// Until then, restores start with a small window.
    pub(super) paced_until: Timestamp,
    /// The suspicions that this client's own observations may still raise, and those that advice may.
    pub(super) suspicion_budgets: [Budget; 2],
    pub(super) unreported_counts: Vec<(Namespace, Purpose, PrefixCounts)>,
    pub(super) next_report_at: Timestamp,
    pub(super) timers: BTreeSet<(Timestamp, Timer)>,
    pub(super) actions: VecDeque<Action>,
    last_id: u64,
}

impl State {
    /// Creates a client whose first timer asks the seeds for a ring.
    pub fn new(settings: Settings, now: Timestamp) -> Self {
        Self {
            random: SmallRng::seed_from_u64(settings.random_seed),
            // A new client has no evidence that nodes answer quickly.
            baseline: Baseline { longest_silence: (settings.stall_timeout / 2, now), ..Baseline::default() },
            settings,
            now,
            is_closed: false,
            view: Arc::default(),
            refresh: Refresh::default(),
            calls: BTreeMap::new(),
            changed_calls: BTreeSet::new(),
            changed_peers: BTreeSet::new(),
            peers: BTreeMap::new(),
            connections: BTreeMap::new(),
            unconnected_peers: VecDeque::new(),
            eager_handshakes: BTreeSet::new(),
            slow_peers: BTreeSet::new(),
            paced_until: Timestamp::ZERO,
            suspicion_budgets: Default::default(),
            unreported_counts: Vec::new(),
            next_report_at: Timestamp::ZERO,
            timers: BTreeSet::from([(now, Timer::Refresh)]),
            actions: VecDeque::new(),
            last_id: 0,
        }
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns when `handle_timeout` is due.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.timers.first().map(|&(time, _)| time)
    }

    /// Returns the current ring, which is empty until a seed has answered.
    pub fn get_ring(&self) -> &Arc<Ring> {
        &self.view.ring
    }

    /// Returns the status of block `index` of a running call, and its node's epoch, once the block is settled.
    pub fn find_block_result(&self, id: CallId, index: usize) -> Option<(Status, Epoch)> {
        let call = self.calls.get(&id)?;
        let index = index + call.context_count;
        let Step::Settled(status, _) = call.get_step(index) else { return None };
        Some((status, call.view.ring.members.get(call.blocks[index].owner)?.epoch))
    }

    /// Whether no call is running, and no table has an entry or a byte count for one.
    pub fn is_drained(&self) -> bool {
        let is_unused =
            |connection: &Connection| connection.get_load_bytes() == 0 && connection.list_blocks().is_empty();
        self.calls.is_empty()
            && self.timers.iter().all(|(_, timer)| !matches!(timer, Timer::Deadline(_)))
            && self.peers.values().all(|peer| peer.waiting_runs.is_empty())
            && self.connections.values().all(is_unused)
    }

    pub(super) fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Returns the call, if it is running, and marks it for a decision.
    pub(super) fn change_call(&mut self, id: CallId) -> Option<&mut Call> {
        let call = self.calls.get_mut(&id)?;
        self.changed_calls.insert(id);
        Some(call)
    }

    pub(super) fn notify(&mut self, notice: Notice) {
        self.actions.push_back(Action::Notify(notice));
    }

    /// Returns a random time between half of `duration` and all of it.
    pub(super) fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration.mul_f64(self.random.random_range(0.5..1.0))
    }
}
