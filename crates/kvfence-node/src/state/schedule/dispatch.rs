//! Chooses the connection that gets an idle thread.

use std::cmp::Reverse;

use kvfence_core::time::Timestamp;

use super::flow::{Flow, FlowState};
use super::shares::{ShareId, Shares};
use super::state::Scheduler;
use super::thread::{Candidate, Thread};
use super::types::{ConnectionId, TransferId};

/// A grant has this fraction of the window, within the two limits below.
const GRANTS_PER_WINDOW: u64 = 4;
const MIN_GRANT_BYTES: u64 = 16 << 10;
const MAX_GRANT_BYTES: u64 = 2 << 20;
/// A transfer below this size is cheaper to send than to queue, which costs a further write and a wakeup.
const SMALL_TRANSFER_BYTES: u64 = 256 << 10;
/// The link is full while it delivers this share of its rate.
pub(super) const FULL_LINK_SHARE: f64 = 0.85;

/// The lowest choice goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Choice {
    virtual_bytes: u64,
    transfer: TransferId,
    connection: ConnectionId,
}

impl Scheduler {
    /// Lets an inactive connection with a transfer wait for a grant.
    pub(super) fn mark_ready(&mut self, connection: ConnectionId) {
        let flow = &mut self.flows[connection];
        if !flow.queues.is_empty() {
            flow.state = FlowState::Ready;
            let thread = &mut self.threads[flow.thread_index];
            flow.iter_candidates(connection).for_each(|candidate| thread.insert_candidate(candidate));
        }
    }

    /// Ends a connection's wait for a grant, and returns whether it was waiting.
    pub(super) fn mark_inactive(&mut self, connection: ConnectionId) -> bool {
        let flow = &mut self.flows[connection];
        let is_ready = flow.state == FlowState::Ready;
        if is_ready {
            flow.state = FlowState::Inactive;
            let thread = &mut self.threads[flow.thread_index];
            flow.iter_candidates(connection).for_each(|candidate| thread.remove_candidate(candidate));
        }
        is_ready
    }

    /// Changes the queues of a connection that may be waiting for a grant.
    pub(super) fn change_queues(
        &mut self,
        connection: ConnectionId,
        now: Timestamp,
        change: impl FnOnce(&mut Flow, &mut Shares),
    ) {
        let was_ready = self.mark_inactive(connection);
        change(&mut self.flows[connection], &mut self.shares);
        self.update_flow(connection, now);
        if was_ready {
            self.mark_ready(connection);
        }
    }

    pub(super) fn release_thread(&mut self, connection: ConnectionId) {
        let thread = &mut self.threads[self.flows[connection].thread_index];
        thread.running.take_if(|running| *running == connection);
        thread.resuming.retain(|&other| other != connection);
    }

    /// Issues grants until no idle thread has a connection that may send.
    pub(super) fn dispatch(&mut self, now: Timestamp) {
        while let Some(Choice { transfer, connection, .. }) = self.choose_connection(now) {
            let byte_count =
                if self.mark_inactive(connection) { self.issue_grant(connection, transfer, now) } else { 0 };
            self.threads[self.flows[connection].thread_index].begin_grant(connection, byte_count, now);
            self.granted.push_back(connection);
        }
        self.threads.iter_mut().for_each(Thread::check_idle);
    }

    /// Lets a connection that is running on its thread send a small backlog at once, if the windows have room. The
    /// holder of the thread runs only after all connections with new requests. If each small get waited for that,
    /// the thread would read requests faster than it answers them.
    pub(super) fn issue_small_grant(&mut self, connection: ConnectionId, now: Timestamp) {
        let flow = &self.flows[connection];
        if let (FlowState::Ready, [queue]) = (flow.state, &flow.queues[..])
            && queue.share != ShareId::MOVES
            && queue.byte_count < SMALL_TRANSFER_BYTES
            && self.may_send(flow, now)
        {
            let transfer = queue.transfers[0].id;
            self.mark_inactive(connection);
            self.issue_grant(connection, transfer, now);
        }
    }

    /// Returns the bytes in the link's window that delay no get. Moves to a distant node would hold it for their round trip.
    fn count_background_bytes(&self) -> u64 {
        if self.shares.move_fraction.is_some() { 0 } else { self.move_bytes }
    }

    /// Whether the link's window has room for a flow with `own_lagging_bytes`.
    fn has_link_room(&self, own_lagging_bytes: u64, now: Timestamp) -> bool {
        self.link.has_room(own_lagging_bytes, self.count_background_bytes(), now)
    }

    /// Whether the window of the host with `host_index` has room for a flow with `own_lagging_bytes`.
    fn has_host_room(&self, host_index: usize, own_lagging_bytes: u64, now: Timestamp) -> bool {
        let path = &self.hosts[host_index].path;
        !path.is_saturated(now) || path.has_room(own_lagging_bytes, 0, now)
    }

    /// Whether both windows and the link's queue have room for `flow`, and its client's kernel still answers.
    fn may_send(&self, flow: &Flow, now: Timestamp) -> bool {
        (!flow.is_stalled || flow.is_blocked)
            && self.has_link_room(flow.link_lagging_bytes, now)
            && self.has_host_room(flow.host_index, flow.host_lagging_bytes, now)
            && self.get_link_grant_bytes(flow, now).is_some()
    }

    /// A grant that resumes needs only its thread. A new one also needs room in the windows.
    fn choose_connection(&self, now: Timestamp) -> Option<Choice> {
        let idle_threads = self.threads.iter().filter(|thread| thread.running.is_none());
        let resuming = idle_threads.clone().flat_map(|thread| &thread.resuming).filter_map(|&connection| {
            let flow = &self.flows[connection];
            let FlowState::Sending(grant) = flow.state else { return None };
            let virtual_bytes = self.shares.get_virtual_bytes(flow.charged_share?);
            Some(Choice { virtual_bytes, transfer: grant.transfer, connection })
        });
        if !self.has_link_room(0, now) {
            return resuming.min();
        }
        let may_move = !self.link.is_window_full(now);
        let groups = idle_threads.flat_map(Thread::iter_candidates);
        let groups = groups.filter(|candidates| may_move || candidates[0].share != ShareId::MOVES);
        let leading_shares = self.list_leading_shares();
        let choices =
            groups.clone().filter_map(|candidates| self.choose_candidate(candidates, &leading_shares, now));
        let choice = resuming.chain(choices).min()?;
        let flow = &self.flows[choice.connection];
        let is_probe = flow.state == FlowState::Ready
            && !self.hosts[flow.host_index].is_same_host
            && self.link_queue.get_open_window(now).is_none();
        if is_probe { self.choose_probe(groups.flatten(), now) } else { Some(choice) }
    }

    /// Returns the candidate whose host has the latest proof that it is reachable. The oldest transfers may be those of
    /// hosts that are cut off, and each probe to one closes the link for its timeout, so each gets one before any gets more.
    /// A probe to a host with a saturated route would wait in that route's queue.
    fn choose_probe<'a>(
        &self,
        candidates: impl Iterator<Item = &'a Candidate>,
        now: Timestamp,
    ) -> Option<Choice> {
        let rank_candidate = |candidate: &&Candidate| {
            let host = &self.hosts[candidate.host_index];
            let has_own_queue = host.path.is_saturated(now);
            (
                Reverse(host.unanswered_grant_count),
                !has_own_queue,
                host.contact_at,
                Reverse(candidate.transfer),
            )
        };
        let &Candidate { share, transfer, connection, .. } = candidates
            .filter(|candidate| !self.hosts[candidate.host_index].is_same_host)
            .filter(|candidate| self.may_send(&self.flows[candidate.connection], now))
            .max_by_key(rank_candidate)?;
        Some(Choice { virtual_bytes: self.shares.get_virtual_bytes(share), transfer, connection })
    }

    /// Returns the tenants that are sending on a full link, and have sent more than another one with a backlog. The
    /// kernel shares a link by socket, so they get no further one. That ends if it leaves the link idle.
    fn list_leading_shares(&self) -> Vec<ShareId> {
        // Few hosts or uploads leave the link without an estimate. Its peak then shows whether this rule idles it.
        let rate = self.get_link_rate().unwrap_or(self.link.get_peak_rate());
        if self.shares.count_competitors(None) < 2 || self.link.mean_rate() <= rate * FULL_LINK_SHARE {
            return Vec::new();
        }
        let iter_flows = || {
            self.iter_backlogged_flows()
                .filter(|flow| !flow.is_stalled && !self.hosts[flow.host_index].is_same_host)
        };
        let queues = iter_flows().flat_map(|flow| &flow.queues);
        let min_bytes =
            queues.map(|queue| self.shares.get_virtual_bytes(queue.share)).min().unwrap_or(u64::MAX);
        iter_flows()
            .filter(|flow| matches!(flow.state, FlowState::Granted(_) | FlowState::Sending(_)))
            .filter_map(|flow| flow.charged_share)
            .filter(|&share| self.shares.get_virtual_bytes(share) > min_bytes)
            .collect()
    }

    /// Returns the oldest of one tenant's `candidates` whose host's window has room. A connection that cannot fill
    /// the link by itself is no candidate while its socket is full, so later transfers then use the rest.
    fn choose_candidate(
        &self,
        candidates: &[Candidate],
        leading_shares: &[ShareId],
        now: Timestamp,
    ) -> Option<Choice> {
        let virtual_bytes = self.shares.get_virtual_bytes(candidates[0].share);
        let mut full_host_index = None;
        // A reader on the node's own host does not use the link.
        let is_leading = leading_shares.contains(&candidates[0].share);
        let is_eligible =
            |candidate: &&Candidate| !is_leading || self.hosts[candidate.host_index].is_same_host;
        for &Candidate { transfer, connection, host_index, .. } in candidates.iter().filter(is_eligible) {
            if full_host_index != Some(host_index) && self.has_host_room(host_index, 0, now) {
                if self.may_send(&self.flows[connection], now) {
                    return Some(Choice { virtual_bytes, transfer, connection });
                }
            } else {
                full_host_index = Some(host_index);
            }
        }
        None
    }

    /// Returns the smaller of the link's and the host's window.
    fn get_window_bytes(&self, host_index: usize, now: Timestamp) -> u64 {
        let (link_window, host) = (self.link.get_window_bytes(now), &self.hosts[host_index].path);
        if host.is_saturated(now) { link_window.min(host.get_window_bytes(now)) } else { link_window }
    }

    /// Returns the largest grant that the link's queue allows for `flow`, or `None` if it must wait.
    pub(super) fn get_link_grant_bytes(&self, flow: &Flow, now: Timestamp) -> Option<u64> {
        // A receiver acknowledges this much at once.
        let probe_bytes = 2 * flow.segment_bytes;
        if self.hosts[flow.host_index].is_same_host {
            Some(u64::MAX)
        } else if let Some(window_bytes) = self.link_queue.get_open_window(now) {
            Some(probe_bytes.max(window_bytes / GRANTS_PER_WINDOW))
        } else {
            (flow.in_flight_bytes() == 0 && self.link_queue.may_probe(now)).then_some(probe_bytes)
        }
    }

    /// Returns the grant's size.
    fn issue_grant(&mut self, connection: ConnectionId, transfer: TransferId, now: Timestamp) -> u64 {
        let host_index = self.flows[connection].host_index;
        let window_bytes = self.get_window_bytes(host_index, now);
        let grant_bytes = (window_bytes / GRANTS_PER_WINDOW).clamp(MIN_GRANT_BYTES, MAX_GRANT_BYTES);
        let max_bytes =
            self.get_link_grant_bytes(&self.flows[connection], now).expect("the connection may send");
        let flow = &mut self.flows[connection];
        let (share, byte_count) = flow.issue_grant(transfer, grant_bytes.min(max_bytes), now);
        // Nothing waits for the acknowledgement of a single segment.
        if byte_count > flow.segment_bytes && !self.hosts[host_index].is_same_host {
            flow.set_last_position(self.link_queue.record_grant(connection, byte_count, now));
        }
        self.hosts[host_index].unanswered_grant_count += 1;
        self.shares.charge(share, byte_count, grant_bytes);
        self.update_flow(connection, now);
        self.update_paths(host_index, |path| path.record_grant(now));
        byte_count
    }
}
