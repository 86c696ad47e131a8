//! The data of the scheduler.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use kvfence_core::popularity::Popularity;
use kvfence_core::time::Timestamp;
use slab::Slab;

use super::flow::Flow;
use super::link_monitor::{Episode, LinkMonitor};
use super::link_queue::LinkQueue;
use super::path::Path;
use super::shares::{ShareId, Shares};
use super::thread::Thread;
use super::types::{ConnectionId, TransferId};
use super::uploads::Uploads;

pub(super) struct Host {
    pub(super) address: IpAddr,
    /// Its payload does not pass the link.
    pub(super) is_same_host: bool,
    pub(super) path: Path,
    /// Its last get, ping or acknowledgement.
    pub(super) contact_at: Timestamp,
    /// The grants since `contact_at`.
    pub(super) unanswered_grant_count: u64,
    pub(super) connection_count: usize,
    /// Its connections with payload that is queued or in flight.
    pub(super) backlogged_count: usize,
    /// `None` unless it has a backlog, of which some has been sent over the link.
    pub(super) episode: Option<Episode>,
}

impl Index<ConnectionId> for Slab<Flow> {
    type Output = Flow;

    fn index(&self, connection: ConnectionId) -> &Flow {
        &self[connection.0]
    }
}

impl IndexMut<ConnectionId> for Slab<Flow> {
    fn index_mut(&mut self, connection: ConnectionId) -> &mut Flow {
        &mut self[connection.0]
    }
}

/// The order of service of one node. Its methods panic on the id of a closed connection.
pub struct Scheduler {
    pub(super) configured_link_rate: Option<f64>,
    pub(super) link: Path,
    pub(super) link_queue: LinkQueue,
    pub(super) monitor: LinkMonitor,
    pub(super) overload: Overload,
    pub(super) samples: Samples,
    /// The bytes of moves in the link's window.
    pub(super) move_bytes: u64,
    pub(super) uploads: Uploads,
    pub(super) hosts: Slab<Host>,
    pub(super) host_indexes: BTreeMap<IpAddr, usize>,
    pub(super) threads: Vec<Thread>,
    pub(super) shares: Shares,
    pub(super) flows: Slab<Flow>,
    /// The connections with payload that is queued or in flight.
    pub(super) backlogged: Vec<ConnectionId>,
    pub(super) granted: VecDeque<ConnectionId>,
    pub(super) last_transfer: TransferId,
    /// Each byte that a get asks for is one use.
    pub(super) demand: Popularity,
}

impl Scheduler {
    pub(super) fn update_paths(&mut self, host_index: usize, update: impl Fn(&mut Path)) {
        let host = &mut self.hosts[host_index];
        update(&mut host.path);
        if !host.is_same_host {
            update(&mut self.link);
        }
    }

    /// Brings the windows and the list of backlogged connections up to date with a connection's flow.
    pub(super) fn update_flow(&mut self, connection: ConnectionId, now: Timestamp) {
        let flow = &mut self.flows[connection];
        flow.is_stalled &= flow.in_flight_bytes() > 0;
        flow.is_blocked &= flow.is_stalled;
        let byte_count = if flow.is_stalled { 0 } else { flow.in_flight_bytes() };
        let (previous_bytes, host_index) =
            (std::mem::replace(&mut flow.counted_bytes, byte_count), flow.host_index);
        let is_move = flow.charged_share == Some(ShareId::MOVES) && !self.hosts[host_index].is_same_host;
        let move_bytes = if is_move { byte_count } else { 0 };
        self.move_bytes =
            self.move_bytes - std::mem::replace(&mut flow.counted_move_bytes, move_bytes) + move_bytes;
        let is_sending =
            flow.in_flight_bytes() > 0 && !flow.is_blocked && !self.hosts[host_index].is_same_host;
        let was_sending = std::mem::replace(&mut flow.is_sending, is_sending);
        let is_backlogged = !flow.queues.is_empty() || flow.in_flight_bytes() > 0;
        match (std::mem::replace(&mut flow.is_listed, is_backlogged), is_backlogged) {
            (false, true) => self.insert_backlogged(connection, host_index),
            (true, false) => self.remove_backlogged(connection, host_index),
            _ => {}
        }
        if was_sending != is_sending {
            self.monitor.count_sender(is_sending, now);
        }
        if !is_sending {
            self.link_queue.end_probe(connection);
        }
        let host = &mut self.hosts[host_index];
        if is_sending {
            host.episode.get_or_insert(Episode::new(now));
        } else if let Some(episode) = host.episode.take_if(|_| host.backlogged_count == 0) {
            self.monitor.finish_episode(episode, now);
        }
        if previous_bytes != byte_count {
            self.update_paths(host_index, |path| path.update_in_flight(previous_bytes, byte_count, now));
        }
        let link_lagging_bytes = self.count_link_lagging_bytes(&self.flows[connection], now);
        let (flow, path) = (&mut self.flows[connection], &mut self.hosts[host_index].path);
        let host_lagging_bytes = byte_count.saturating_sub(path.get_connection_limit(flow.progress_at, now));
        self.link.replace_lagging_bytes(&mut flow.link_lagging_bytes, link_lagging_bytes);
        path.replace_lagging_bytes(&mut flow.host_lagging_bytes, host_lagging_bytes);
    }

    fn count_link_lagging_bytes(&self, flow: &Flow, now: Timestamp) -> u64 {
        let host = &self.hosts[flow.host_index];
        let Some(granted_at) = flow.get_oldest_grant_time().filter(|_| !host.is_same_host) else { return 0 };
        let limit_bytes = self.link.get_host_limit(granted_at, now) / host.backlogged_count as u64;
        (flow.counted_bytes - flow.counted_move_bytes).saturating_sub(limit_bytes)
    }

    fn insert_backlogged(&mut self, connection: ConnectionId, host_index: usize) {
        self.backlogged.push(connection);
        self.hosts[host_index].backlogged_count += 1;
        if self.hosts[host_index].backlogged_count == 1 {
            self.update_paths(host_index, Path::add_backlogged_host);
            if !self.link.lacks_demand() {
                self.link_queue.start_window();
            }
        }
    }

    fn remove_backlogged(&mut self, connection: ConnectionId, host_index: usize) {
        self.backlogged.retain(|&other| other != connection);
        self.hosts[host_index].backlogged_count -= 1;
        if self.hosts[host_index].backlogged_count == 0 {
            self.update_paths(host_index, Path::remove_backlogged_host);
        }
    }
}

#[derive(Default)]
pub(super) struct Overload {
    /// The acknowledged payload without that of moves.
    pub(super) delivered_bytes: u64,
    /// On the gets that wait for the link or a thread. It applies to all readers.
    pub(super) node: Verdict,
    /// On the gets that wait for the routes to some hosts. It applies only to these, because their own links may be the
    /// bottleneck.
    pub(super) routes: Verdict,
    /// The hosts to which `routes` applies.
    pub(super) route_hosts: BTreeSet<usize>,
    pub(super) next_check_at: Timestamp,
}

/// Whether one part of the backlog shows an overload.
#[derive(Clone, Copy, Default)]
pub(super) struct Verdict {
    pub(super) is_active: bool,
    /// The last check that found an overload, and how long that verdict lasts.
    pub(super) confirmation: (Timestamp, Duration),
    /// The backlog at the first of the consecutive checks that found an old get.
    pub(super) initial_backlog_bytes: Option<u64>,
}

/// The samples of the current interval.
#[derive(Default)]
pub(super) struct Samples {
    pub(super) started_at: Option<Timestamp>,
    /// At most `MIN_LINK_HOST_COUNT`.
    pub(super) hosts: Vec<IpAddr>,
}
