//! Holds the client's ring and splits each call among the owners of its blocks.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Condvar};
use std::time::{Duration, Instant};

use kvfence_core::health::{HealthSample, MAX_HOLD, Suspicion, classify_transfers, select_monitors};
use kvfence_core::placement::Placement;
use kvfence_core::ring::{Ring, RingVersion};
use kvfence_net::ClientSecurity;
use tokio::sync::Notify;

use crate::call::{CallState, Operation};
use crate::config::{ClientConfig, Runtime};
use crate::metrics::Metrics;
use crate::outcome::Reason;
use crate::peer::Peer;
use crate::sync::{Mutex, RwLock};

/// The most calls that wait for the first ring.
const MAX_WAITING_CALLS: usize = 4096;
/// The most connections to one node that are used by default, and at all.
const MAX_DEFAULT_CONNECTION_COUNT: usize = 16;
const MAX_CONNECTION_COUNT: usize = 64;

/// A client reports on at most one restore in this time.
const HEALTH_REPORT_INTERVAL: Duration = Duration::from_millis(50);

/// A ring with its placement, and one peer for each member.
#[derive(Default)]
struct View {
    ring: Arc<Ring>,
    placement: Placement,
    peers: Vec<Arc<Peer>>,
}

/// What changes only under one lock, together with the view.
#[derive(Default)]
struct Control {
    is_closed: bool,
    waiting_calls: Vec<Arc<CallState>>,
    /// A node that is known to have another ring.
    refresh_hint: Option<Arc<str>>,
}

pub(crate) struct Router {
    pub(crate) config: ClientConfig,
    pub(crate) security: ClientSecurity,
    pub(crate) runtime: Runtime,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) refresh_requested: Notify,
    /// When the last refresh for a readmission ended. Held while one runs.
    pub(crate) readmission_refresh: tokio::sync::Mutex<Option<Instant>>,
    /// Spreads the connections of clients that share a runtime over its threads.
    first_thread_index: usize,
    view: RwLock<Arc<View>>,
    control: Mutex<Control>,
    ring_installed: Condvar,
    next_report_at: Mutex<Instant>,
}

impl Router {
    pub(crate) fn new(config: ClientConfig, runtime: Runtime) -> Self {
        Self {
            security: config.to_security(),
            config,
            runtime,
            metrics: Arc::default(),
            refresh_requested: Notify::new(),
            readmission_refresh: tokio::sync::Mutex::default(),
            first_thread_index: rand::random::<u16>().into(),
            view: RwLock::default(),
            control: Mutex::default(),
            ring_installed: Condvar::new(),
            next_report_at: Mutex::new(Instant::now()),
        }
    }

    pub(crate) fn get_ring(&self) -> Arc<Ring> {
        self.view.read().ring.clone()
    }

    /// Runs `check` on the current ring, which cannot be replaced meanwhile.
    pub(crate) fn check_ring<T>(&self, check: impl FnOnce(&Ring) -> T) -> T {
        check(&self.view.read().ring)
    }

    pub(crate) fn wait_for_ring(&self, timeout: Duration) -> bool {
        let is_empty = || self.view.read().peers.is_empty();
        drop(
            self.control
                .wait_while(&self.ring_installed, timeout, |control| !control.is_closed && is_empty()),
        );
        !is_empty()
    }

    /// The most connections that one call uses for one node.
    pub(crate) fn get_connection_count(&self, member_count: usize) -> usize {
        let default = self
            .runtime
            .workers
            .thread_count()
            .div_ceil(member_count.max(1))
            .min(MAX_DEFAULT_CONNECTION_COUNT);
        self.config.connections_per_node.unwrap_or(default).clamp(1, MAX_CONNECTION_COUNT)
    }

    pub(crate) fn route(self: &Arc<Self>, call: Arc<CallState>) {
        if call.keys.is_empty() {
            return call.finish(Reason::Ok);
        }
        let view = self.view.read().clone();
        let Some(owners) = view.placement.find_owners(&call.keys) else { return self.defer_call(call) };
        _ = call.owners.set(owners.iter().map(|&owner| view.peers[owner].member.clone()).collect());
        let mut indexes_by_owner = BTreeMap::<usize, Vec<usize>>::new();
        for (index, owner) in owners.into_iter().enumerate() {
            indexes_by_owner.entry(owner).or_default().push(index);
        }
        // In chain order, so that an unavailable owner spares the later ones their work.
        let mut parts: Vec<_> = indexes_by_owner.into_iter().collect();
        parts.sort_unstable_by_key(|(_, indexes)| indexes[0]);
        let connection_count = self.get_connection_count(view.peers.len());
        let is_sampled = call.operation == Operation::Restore && parts.len() > 1 && self.take_report_turn();
        for (owner, indexes) in parts {
            if call.is_needed(indexes[0]) {
                view.peers[owner].submit(self, &call, &indexes, connection_count);
            }
        }
        if is_sampled {
            let (router, ended_call) = (self.clone(), call.clone());
            call.add_callback(move || {
                router.report_health(&classify_transfers(&ended_call.list_transfers()))
            });
        }
    }

    /// Selects restores for reports before their outcome is known, so that the samples are unbiased.
    fn take_report_turn(&self) -> bool {
        let (mut next_report_at, now) = (self.next_report_at.lock(), Instant::now());
        let is_due = now >= *next_report_at;
        if is_due {
            *next_report_at = now + HEALTH_REPORT_INTERVAL;
        }
        is_due
    }

    pub(crate) fn report_health(&self, samples: &[HealthSample]) {
        let view = self.view.read().clone();
        if !samples.is_empty() {
            select_monitors(view.peers.len()).for_each(|index| view.peers[index].send_report(samples));
        }
    }

    /// Follows a monitor's advice to avoid a node.
    pub(crate) fn apply_suspicion(self: &Arc<Self>, suspicion: Suspicion) {
        let view = self.view.read().clone();
        if let Some(peer) = view.peers.iter().find(|peer| peer.member.epoch == suspicion.epoch) {
            peer.open_circuit(self, Reason::NodeSuspected, suspicion.hold.min(MAX_HOLD));
        }
    }

    /// Holds a call until the next attempt to get a ring has ended.
    fn defer_call(self: &Arc<Self>, call: Arc<CallState>) {
        let mut control = self.control.lock();
        control.waiting_calls.retain(|call| call.is_needed(0));
        let failure = if control.is_closed {
            Some(Reason::ClientClosed)
        } else if !self.view.read().peers.is_empty() {
            None
        } else if control.waiting_calls.len() >= MAX_WAITING_CALLS {
            Some(Reason::QueueFull)
        } else {
            control.waiting_calls.push(call);
            return self.refresh_requested.notify_one();
        };
        drop(control);
        match failure {
            Some(reason) => call.finish(reason),
            None => self.route(call),
        }
    }

    /// Ends the calls that wait for a ring.
    pub(crate) fn fail_waiting_calls(&self, reason: Reason) {
        let calls = std::mem::take(&mut self.control.lock().waiting_calls);
        calls.into_iter().for_each(|call| call.finish(reason));
    }

    /// Requests a refresh if the node at `address` reported a `version` that may be newer.
    pub(crate) fn observe_version(&self, address: &Arc<str>, version: RingVersion) {
        let known = self.view.read().ring.version;
        if version.generation != known.generation || version.revision > known.revision {
            self.control.lock().refresh_hint = Some(address.clone());
            self.refresh_requested.notify_one();
        }
    }

    pub(crate) fn take_refresh_hint(&self) -> Option<Arc<str>> {
        self.control.lock().refresh_hint.take()
    }

    /// Replaces the ring with `ring` if `is_replacement` holds for the current one.
    pub(crate) fn install_ring(
        self: &Arc<Self>,
        ring: Arc<Ring>,
        is_replacement: impl FnOnce(&Ring) -> bool,
    ) {
        let mut control = self.control.lock();
        let old_view = self.view.read().clone();
        if control.is_closed || !is_replacement(&old_view.ring) {
            return;
        }
        let mut old_peers: HashMap<_, _> = old_view.peers.iter().map(|peer| (&*peer.member, peer)).collect();
        let connection_count = self.get_connection_count(ring.members.len());
        let peers = ring.members.iter().enumerate().map(|(index, member)| {
            let first_thread_index = self.first_thread_index + index * connection_count;
            old_peers
                .remove(member)
                .cloned()
                .unwrap_or_else(|| Peer::start(self, member.clone(), first_thread_index))
        });
        let peers = peers.collect();
        *self.view.write() = Arc::new(View { placement: Placement::new(&ring), ring, peers });
        let waiting_calls = std::mem::take(&mut control.waiting_calls);
        drop(control);
        self.metrics.count_ring_change();
        self.ring_installed.notify_all();
        old_peers.into_values().for_each(|peer| peer.retire(Reason::EpochRemoved));
        waiting_calls.into_iter().for_each(|call| self.route(call));
    }

    pub(crate) fn close(&self) {
        self.control.lock().is_closed = true;
        let view = self.view.read().clone();
        view.peers.iter().for_each(|peer| peer.retire(Reason::ClientClosed));
        self.fail_waiting_calls(Reason::ClientClosed);
        self.ring_installed.notify_all();
    }
}
