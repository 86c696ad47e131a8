//! The parts of the client that all calls share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kvfence_core::acceptance::NodeClocks;
use kvfence_core::message::Request;
use kvfence_core::time::Timestamp;
use rand::Rng;

use super::action::{Action, CallId, NodeId, Notice, Settings};
use super::health::{CircuitBreaker, Health};
use super::pool::{ConnectionPool, Pending};
use super::ring::{Discovery, RingHistory, View};
use super::timers::{Timer, Timers};
use super::window::{Rank, Window};
use crate::outcome::{Operation, Reason};

/// A call and the index of one of its runs.
pub(super) type RunId = (CallId, usize);

/// The node that answered a request.
#[derive(Clone, Copy)]
pub(super) struct Responder {
    pub(super) node: NodeId,
    /// Whether its ring may have candidates that the client's lacks.
    pub(super) has_newer_ring: bool,
}

/// How a call may continue after a request has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Recovery {
    /// The request was lost, and may be repeated.
    Repeat,
    /// The node would reject it again, but another one may not.
    UseOtherNodes,
    /// Further requests would fail too, or prolong an overload.
    GiveUp,
}

/// The loss or the rejection of a request.
#[derive(Clone, Copy)]
pub(super) struct Failure {
    pub(super) responder: Responder,
    pub(super) reason: Reason,
    pub(super) recovery: Recovery,
}

impl Failure {
    /// Describes a failure without a reply.
    pub(super) fn new(node: NodeId, reason: Reason, recovery: Recovery) -> Self {
        Self { responder: Responder { node, has_newer_ring: false }, reason, recovery }
    }
}

pub(super) struct Context {
    pub(super) settings: Settings,
    /// The time of the current event.
    pub(super) now: Timestamp,
    pub(super) timers: Timers,
    pub(super) discovery: Discovery,
    pub(super) view: View,
    pub(super) history: RingHistory,
    pub(super) clocks: NodeClocks,
    pub(super) pool: ConnectionPool,
    pub(super) health: Health,
    /// When a node last reported an overload: by a notice, a refusal or a long wait in a probe's reply.
    pub(super) overload_reported_at: Option<Timestamp>,
    pub(super) download_window: Window,
    pub(super) upload_window: Window,
    /// The runs that continue when the ring changes, or its refresh ends.
    pub(super) ring_waiters: BTreeSet<RunId>,
    /// The reads' runs that continue when a stalled node answers or fails, the ring changes or [`Timer::StallWait`] fires.
    pub(super) stall_waiters: BTreeSet<RunId>,
    /// The stores' runs that are before their frontiers, and wait for a node's reserved memory to be committed.
    /// Each is named by its call's rank in the window and its index, so that a node keeps the window's order.
    pub(super) upload_waiters: BTreeMap<NodeId, BTreeSet<(Rank, usize)>>,
    pub(super) actions: VecDeque<Action>,
}

impl Context {
    pub(super) fn new(settings: Settings, random: &mut impl Rng, now: Timestamp) -> Self {
        Self {
            now,
            timers: Timers::default(),
            discovery: Discovery::new(settings.seed_count, random.random(), now),
            view: View::default(),
            history: RingHistory::default(),
            clocks: NodeClocks::default(),
            pool: ConnectionPool::new(settings.clone(), random.random()),
            health: Health::new(&settings),
            download_window: Window::default(),
            upload_window: Window::default(),
            ring_waiters: BTreeSet::new(),
            stall_waiters: BTreeSet::new(),
            overload_reported_at: None,
            upload_waiters: BTreeMap::new(),
            actions: VecDeque::new(),
            settings,
        }
    }

    pub(super) fn notify(&mut self, notice: Notice) {
        self.actions.push_back(Action::Notify(notice));
    }

    /// Returns the window of the calls of a kind. A lookup has no payload.
    pub(super) fn find_window(&mut self, operation: Operation) -> Option<&mut Window> {
        match operation {
            Operation::Restore => Some(&mut self.download_window),
            Operation::Store => Some(&mut self.upload_window),
            _ => None,
        }
    }

    /// Returns the part of the node's announced `wait` that other clients cause. The reply is for `request_bytes`.
    pub(super) fn subtract_own_wait(&self, node: NodeId, wait: Duration, request_bytes: usize) -> Duration {
        if !wait.is_zero() && self.pool.count_download_bytes(node) > request_bytes {
            wait.saturating_sub(self.download_window.estimate_drain_time())
        } else {
            wait
        }
    }

    /// Removes the store's runs from the queues of all nodes. Its window must still have it.
    pub(super) fn remove_upload_waiters(&mut self, call: CallId) {
        let Some(rank) = self.upload_window.find_rank(call) else { return };
        self.upload_waiters.retain(|_, runs| {
            runs.extract_if((rank, 0)..=(rank, usize::MAX), |_| true).for_each(drop);
            !runs.is_empty()
        });
    }

    /// Returns why no request may go to the node.
    pub(super) fn find_failure(&self, node: NodeId) -> Option<Reason> {
        self.health.find_failure(node).or_else(|| self.pool.is_queue_full(node).then_some(Reason::QueueFull))
    }

    /// Sends `request` on the node's least busy connection.
    pub(super) fn send_request(&mut self, node: NodeId, request: Request, pending: Pending) {
        let connection = self.pool.choose_connection(node, self.now);
        self.pool.send_request(connection, request, pending, self.now);
    }

    /// Lets `run` wait for a ring that a node has reported. Returns `false` if its refresh has ended without it.
    pub(super) fn wait_for_ring(&mut self, run: RunId) -> bool {
        let expects_ring = self.discovery.expects_ring();
        if expects_ring {
            self.discovery.request_urgent_refresh(self.now);
            self.ring_waiters.insert(run);
        }
        expects_ring
    }

    /// Lets `run` wait for a stalled node, at most until `end_time`.
    pub(super) fn wait_for_stalled_node(&mut self, run: RunId, end_time: Timestamp) {
        self.stall_waiters.insert(run);
        self.timers.limit_time(Timer::StallWait, end_time);
    }

    /// Changes the node's breaker, and reports if that opens or closes it.
    pub(super) fn update_breaker(&mut self, node: NodeId, update: impl FnOnce(&mut CircuitBreaker)) {
        let was_closed = self.health.is_closed(node);
        self.health.update_breaker(node, &mut self.timers, update);
        if self.health.is_closed(node) != was_closed {
            let member = self.view.get_member(node).clone();
            self.notify(match self.health.find_cause(node) {
                Some(cause) => Notice::BreakerOpened { member, reason: cause.to_reason() },
                None => Notice::BreakerClosed(member),
            });
        }
    }

    /// Has the node's breaker check whether it is silent.
    pub(super) fn request_ping(&mut self, node: NodeId) {
        let now = self.now;
        self.update_breaker(node, |breaker| breaker.request_ping(now));
    }
}
