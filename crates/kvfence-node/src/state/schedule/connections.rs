//! A connection's calls, from its opening over its grants and reports to its end.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kvfence_core::popularity::Popularity;
use kvfence_core::time::Timestamp;
use slab::Slab;

use super::flow::{Flow, FlowState, SentGrant};
use super::link_monitor::{Acknowledgement, LinkMonitor};
use super::link_queue::LinkQueue;
use super::path::Path;
use super::shares::{ShareId, Shares};
use super::state::Overload;
use super::state::{Host, Scheduler};
use super::thread::Thread;
use super::types::{ConnectionId, Delivery, Route, SendGrant, SendResult, TransferId};
use super::uploads::Uploads;

/// The queueing delay that a window aims for.
const TARGET_DELAY: Duration = Duration::from_millis(2);
/// The same on the node's own host, where a shorter delay is the reader waiting for a core.
const SAME_HOST_TARGET_DELAY: Duration = Duration::from_millis(20);
/// A queue that delays fewer hosts may be at their own links.
pub(super) const MIN_LINK_HOST_COUNT: usize = 3;
/// A connection is stalled after this long without an acknowledgement, or after four latencies if that is longer.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(50);
/// A later report shows the thread's own delay and not that of a path. Timers alone are up to 2 ms late.
const MAX_REPORT_LATENESS: Duration = Duration::from_millis(4);
const MIN_REPORT_INTERVAL: Duration = Duration::from_micros(100);
const MIN_STALLED_REPORT_INTERVAL: Duration = Duration::from_millis(10);
const MAX_REPORT_INTERVAL: Duration = Duration::from_millis(250);

impl Scheduler {
    /// Without `link_bytes_per_second`, the link's rate is estimated whenever it is saturated.
    pub fn new(thread_count: usize, link_bytes_per_second: Option<f64>) -> Self {
        Self {
            configured_link_rate: link_bytes_per_second,
            link: Path::new(MIN_LINK_HOST_COUNT, TARGET_DELAY),
            link_queue: LinkQueue::default(),
            monitor: LinkMonitor::default(),
            overload: Overload::default(),
            samples: Default::default(),
            move_bytes: 0,
            uploads: Uploads::default(),
            hosts: Slab::new(),
            host_indexes: BTreeMap::new(),
            threads: (0..thread_count).map(|_| Thread::default()).collect(),
            shares: Shares::default(),
            flows: Slab::new(),
            backlogged: Vec::new(),
            granted: VecDeque::new(),
            last_transfer: TransferId(0),
            demand: Popularity::default(),
        }
    }

    /// Adds a connection.
    pub fn open_connection(&mut self, route: Route) -> ConnectionId {
        let host_index = *self.host_indexes.entry(route.host).or_insert_with(|| {
            let path = Path::new(1, if route.is_same_host { SAME_HOST_TARGET_DELAY } else { TARGET_DELAY });
            self.hosts.insert(Host {
                address: route.host,
                is_same_host: route.is_same_host,
                path,
                contact_at: Timestamp::ZERO,
                unanswered_grant_count: 0,
                connection_count: 0,
                backlogged_count: 0,
                episode: None,
            })
        });
        self.hosts[host_index].connection_count += 1;
        ConnectionId(self.flows.insert(Flow::new(route, host_index)))
    }

    /// Removes a connection with all its transfers.
    pub fn close_connection(&mut self, connection: ConnectionId, now: Timestamp) {
        self.mark_inactive(connection);
        let flow = &mut self.flows[connection];
        for queue in std::mem::take(&mut flow.queues) {
            queue.transfers.iter().for_each(|_| self.shares.remove_transfer(queue.share));
        }
        flow.state = FlowState::Inactive;
        if let (_, Some(SentGrant { position: Some(position), granted_at, .. })) = flow.acknowledge(0) {
            self.link_queue.record_wait(position, granted_at, now);
        }
        self.update_flow(connection, now);
        self.release_thread(connection);
        self.granted.retain(|&other| other != connection);
        let host_index = self.flows.remove(connection.0).host_index;
        self.hosts[host_index].connection_count -= 1;
        if self.hosts[host_index].connection_count == 0 {
            self.host_indexes.remove(&self.hosts.remove(host_index).address);
        }
        self.dispatch(now);
    }

    /// Returns the connection's grant, if it has one. Otherwise it waits until [`Self::pop_granted`] names it.
    pub fn take_grant(&mut self, connection: ConnectionId, now: Timestamp) -> Option<SendGrant> {
        if self.flows[connection].state == FlowState::Inactive {
            self.mark_ready(connection);
            self.dispatch(now);
            self.issue_small_grant(connection, now);
        }
        let flow = &mut self.flows[connection];
        let FlowState::Granted(grant) = flow.state else { return None };
        flow.begin_sending(grant, now);
        Some(grant)
    }

    /// Ends the grant that the connection took. The connection waits for its next one.
    pub fn finish_grant(&mut self, connection: ConnectionId, result: SendResult, now: Timestamp) {
        let flow = &mut self.flows[connection];
        let FlowState::Sending(grant) = flow.state else { panic!("the connection has not taken a grant") };
        flow.state = FlowState::Inactive;
        let unused_bytes = grant.byte_count - result.sent_bytes;
        flow.shorten_last_grant(unused_bytes, &mut self.link_queue);
        self.shares.refund(flow.charged_share.expect("a grant is charged"), unused_bytes);
        flow.resize_transfer(grant.transfer, result.remaining_bytes, &mut self.shares);
        flow.open_transfer = result.is_block_open.then_some(grant.transfer);
        self.update_flow(connection, now);
        self.release_thread(connection);
        self.mark_ready(connection);
        self.dispatch(now);
    }

    /// Tells that the connection's socket is full. Other connections get its thread. Within a grant it
    /// continues with [`Self::resume_grant`], and otherwise with [`Self::take_grant`].
    pub fn block_connection(&mut self, connection: ConnectionId, now: Timestamp) {
        self.mark_inactive(connection);
        self.release_thread(connection);
        self.dispatch(now);
    }

    /// Asks for the thread again, once the socket of a blocked grant has room. Returns whether the connection
    /// has it. Otherwise it waits until [`Self::pop_granted`] names it, and asks again.
    pub fn resume_grant(&mut self, connection: ConnectionId, now: Timestamp) -> bool {
        let thread_index = self.flows[connection].thread_index;
        let thread = &mut self.threads[thread_index];
        if thread.running != Some(connection) && !thread.resuming.contains(&connection) {
            thread.resuming.push(connection);
            self.dispatch(now);
        }
        self.threads[thread_index].running == Some(connection)
    }

    /// Whether to finish the connection's grant before its end, because the link's queue has become full since its issue.
    pub fn should_end_grant(&self, connection: ConnectionId, now: Timestamp) -> bool {
        self.get_link_grant_bytes(&self.flows[connection], now).is_none()
    }

    /// Shortens a transfer to `remaining_bytes`, which is 0 unless one of its blocks is open.
    pub fn cancel(&mut self, connection: ConnectionId, id: TransferId, remaining_bytes: u64, now: Timestamp) {
        self.change_queues(connection, now, |flow, shares| flow.resize_transfer(id, remaining_bytes, shares));
    }

    /// Records the state of the connection's socket. Returns the time until the next report is due, or
    /// `None` if no payload is in flight.
    pub fn report_delivery(
        &mut self,
        connection: ConnectionId,
        delivery: Delivery,
        now: Timestamp,
    ) -> Option<Duration> {
        let flow = &mut self.flows[connection];
        let (delivered_bytes, last_grant) = flow.acknowledge(delivery.unacknowledged_bytes);
        if let Some((grant, episode)) = last_grant.zip(self.hosts[flow.host_index].episode.as_mut()) {
            let acknowledgement = Acknowledgement {
                byte_count: delivered_bytes,
                latency: now.duration_since(grant.granted_at),
                age: grant.requested_at.map(|time| now.duration_since(time)),
            };
            self.monitor.record_acknowledgement(acknowledgement, episode, now);
        }
        let lateness = flow.report_at.map_or(Duration::ZERO, |time| now.duration_since(time));
        if let Some(SentGrant { position: Some(position), byte_count, granted_at, .. }) = last_grant {
            let acknowledged_at = flow.report_at.map_or(now, |time| time.min(now));
            self.link_queue.record_acknowledgement(
                delivered_bytes,
                (position, byte_count),
                granted_at,
                acknowledged_at,
            );
        }
        if delivery.is_blocked {
            flow.clear_positions();
        }
        let is_late = lateness > MAX_REPORT_LATENESS;
        let granted_at = last_grant.map(|grant| grant.granted_at).filter(|_| !is_late);
        if delivered_bytes > 0 {
            flow.progress_at = now;
            self.record_contact(connection, now);
        }
        let flow = &mut self.flows[connection];
        let (host_index, silence) = (flow.host_index, now.duration_since(flow.progress_at));
        let host_latency = self.hosts[host_index].path.latency();
        let stall_timeout = MIN_STALL_TIMEOUT.max(4 * host_latency.max(self.link.latency()));
        let is_in_flight = flow.in_flight_bytes() > 0;
        flow.is_stalled = is_in_flight && (delivery.is_blocked || silence > stall_timeout);
        flow.is_blocked = delivery.is_blocked;
        let interval = if flow.is_stalled {
            MIN_STALLED_REPORT_INTERVAL.max(silence / 4)
        } else if self.hosts[host_index].is_same_host {
            SAME_HOST_TARGET_DELAY / 2
        } else {
            host_latency.min(self.link.latency()) / 16
        };
        if is_late {
            self.update_paths(host_index, |path| path.record_late_report(lateness));
        }
        self.update_flow(connection, now);
        if delivered_bytes > 0 {
            self.hosts[host_index].path.set_upstream(&self.link, now);
            let route_latency = self.hosts[host_index].path.find_min_latency();
            let upload_rate = self.uploads.compute_bytes_per_second(now);
            self.update_paths(host_index, |path| {
                path.set_upload_rate(upload_rate);
                path.record_delivery((host_index, route_latency), delivered_bytes, granted_at, now)
            });
        }
        if self.flows[connection].charged_share != Some(ShareId::MOVES) {
            self.overload.delivered_bytes += delivered_bytes;
        }
        self.update_overload(now);
        self.dispatch(now);
        let interval = is_in_flight.then(|| interval.clamp(MIN_REPORT_INTERVAL, MAX_REPORT_INTERVAL));
        self.flows[connection].report_at = interval.map(|interval| now + interval);
        interval
    }

    /// Records that the connection's host is reachable. A client pings a node for which its gets wait.
    pub fn record_contact(&mut self, connection: ConnectionId, now: Timestamp) {
        let host = &mut self.hosts[self.flows[connection].host_index];
        (host.contact_at, host.unanswered_grant_count) = (now, 0);
    }

    /// Records that `byte_count` bytes of payload have arrived on the connection.
    pub fn record_upload(&mut self, connection: ConnectionId, byte_count: u64, now: Timestamp) {
        if !self.hosts[self.flows[connection].host_index].is_same_host {
            self.uploads.record_payload(byte_count, now);
        }
    }

    /// Returns the most bytes per second that the link carries, if that has made gets late.
    pub fn get_link_limit(&self) -> Option<u64> {
        self.monitor.limit()
    }

    /// Returns bytes per second that the link has recently carried to a typical host.
    pub fn compute_recent_link_rate(&self) -> u64 {
        self.monitor.compute_recent_rate()
    }

    /// Returns a connection that got a grant, and should call [`Self::take_grant`] unless it has done so.
    pub fn pop_granted(&mut self) -> Option<ConnectionId> {
        self.granted.pop_front()
    }
}
