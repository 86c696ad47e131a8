//! Holds the client's ring, with a peer for each member, and finds the owners of a call's blocks.

use std::collections::HashMap;
use std::sync::{Arc, Condvar};
use std::time::{Duration, Instant};

use kvfence_core::health::{Suspicion, Verdict};
use kvfence_core::message::Reply;
use kvfence_core::placement::Placement;
use kvfence_core::ring::{Ring, RingVersion};
use kvfence_net::ClientSecurity;
use tokio::sync::Notify;

use crate::call::CallState;
use crate::config::{ClientConfig, Runtime};
use crate::dispatch::{Pacing, dispatch_call};
use crate::health_reports::measure_restore;
use crate::metrics::Metrics;
use crate::outcome::Reason;
use crate::peer::Peer;
use crate::sync::{Mutex, RwLock};

/// The most calls that wait for the first ring.
const MAX_WAITING_CALLS: usize = 4096;
/// The most connections to one node that are used by default, and at all.
const MAX_DEFAULT_CONNECTION_COUNT: usize = 16;
const MAX_CONNECTION_COUNT: usize = 64;

/// A ring with its placement, and one peer for each member.
#[derive(Default)]
pub(crate) struct View {
    ring: Arc<Ring>,
    placement: Placement,
    pub(crate) peers: Vec<Arc<Peer>>,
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
    /// The earliest start of the next restore that is reported to the monitors.
    pub(crate) next_report_at: Mutex<Instant>,
    pub(crate) pacing: Mutex<Pacing>,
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
            pacing: Mutex::default(),
        }
    }

    pub(crate) fn get_view(&self) -> Arc<View> {
        self.view.read().clone()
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
        let view = self.get_view();
        let Some(owners) = view.placement.find_owners(&call.keys) else { return self.defer_call(call) };
        _ = call.owners.set(owners.iter().map(|&owner| view.peers[owner].member.clone()).collect());
        dispatch_call(self, &view, &call, &owners);
        measure_restore(self, &view, &call, &owners);
    }

    /// Handles a reply of `sender` that answers no request.
    pub(crate) fn handle_notice(self: &Arc<Self>, sender: &Peer, notice: &Reply) {
        match *notice {
            Reply::Suspect(suspicion) => self.apply_suspicion(suspicion),
            Reply::Overloaded => sender.mark_overloaded(),
            _ => {}
        }
    }

    /// Follows a monitor's advice to avoid a node.
    fn apply_suspicion(self: &Arc<Self>, suspicion: Suspicion) {
        let view = self.get_view();
        if let Some(peer) = view.peers.iter().find(|peer| peer.member.epoch == suspicion.epoch) {
            match suspicion.verdict {
                Verdict::Stalled => peer.open_circuit(self, Reason::NodeSuspected),
                Verdict::Slow | Verdict::StillSlow => peer.mark_slow(),
            }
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
        let old_view = self.get_view();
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
        let view = self.get_view();
        view.peers.iter().for_each(|peer| peer.retire(Reason::ClientClosed));
        self.fail_waiting_calls(Reason::ClientClosed);
        self.ring_installed.notify_all();
    }
}
