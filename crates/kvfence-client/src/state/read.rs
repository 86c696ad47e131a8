//! Restores and lookups: probe, plan, fill.
//!
//! Each run is probed on its owner, and after a split on the owner of the first key that no reply had. The prefix
//! ends at the first hole, or at the first block whose node announces too long a wait. The blocks before it come
//! from the host cache or, within the call's window, from their nodes.

use std::collections::BTreeMap;

use kvfence_core::acceptance::LeaseEvidence;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{Commit, Request};
use kvfence_core::time::Timestamp;

use super::action::{Action, CallId, ConnectionId};
use super::call::{Call, Step};
use super::machine::State;
use super::peer::{Answer, Get, Pending, SentRequest};
use crate::outcome::{Operation, Reason};

/// A restore gives up on a node that announces a longer wait than its timeout divided by this.
const WAIT_DIVISOR: u32 = 4;
/// An announced wait is only an estimate. A restore gives up on a busy node that has sent it no block by this share
/// of its timeout.
const START_SHARE: f64 = 0.29;
/// A node counts as idle if its last wait was at most the timeout divided by this.
const IDLE_WAIT_DIVISOR: u32 = 32;
/// The window of an unpaced restore. It covers a usual prompt, so that its waits at the nodes overlap.
const WINDOW_BYTES: usize = 512 << 20;
const MAX_WINDOW_BLOCKS: usize = 4096;
/// A paced restore starts with this many blocks, and then requests what it can expect, at its rate so far, within
/// this share of its remaining time. At its deadline, few blocks have then arrived behind a gap.
const PACED_WINDOW_BLOCKS: usize = 4;
const PACED_WINDOW_SHARE: f64 = 0.25;
/// A get is split over a further connection for each this many bytes.
const MIN_PART_BYTES: usize = 1 << 20;
/// The same while every connection to the node is receiving, so that more parts bring no more threads to work.
const MIN_BUSY_PART_BYTES: usize = 8 << 20;

/// The blocks to ask each member about, in chain order.
type Groups = BTreeMap<usize, Vec<usize>>;

fn list_in_chain_order(groups: Groups) -> Vec<(usize, Vec<usize>)> {
    let mut groups = Vec::from_iter(groups);
    groups.sort_unstable_by_key(|(_, indexes)| indexes[0]);
    groups
}

impl State {
    /// Whether a probe would only add a round trip: nothing can be cached, and no owner was busy.
    pub(super) fn can_skip_probes(&self, call: &Call) -> bool {
        let is_idle = |owner: usize| {
            let peer = self.peers.get(&call.view.members[owner].0);
            peer.is_some_and(|peer| peer.wait <= call.request.timeout / IDLE_WAIT_DIVISOR)
        };
        call.request.operation == Operation::Restore
            && !self.settings.has_host_cache
            && call.blocks.len() <= self.compute_window_blocks(call)
            && call.runs.iter().all(|run| is_idle(run.owner))
    }

    fn compute_window_blocks(&self, call: &Call) -> usize {
        let limit = (WINDOW_BYTES / call.block_bytes()).min(MAX_WINDOW_BLOCKS);
        if !call.is_paced {
            return limit;
        }
        let elapsed = self.now.duration_since(call.request.started_at);
        let horizon = call.deadline().duration_since(self.now).mul_f64(PACED_WINDOW_SHARE);
        ((call.fetched_count as f64 * horizon.div_duration_f64(elapsed)) as usize)
            .clamp(PACED_WINDOW_BLOCKS, limit)
    }

    /// Asks the next member about each changed run that has unlocated blocks.
    pub(super) fn locate_blocks(&mut self, id: CallId, call: &mut Call) {
        let (mut probes, mut gets) = (Groups::new(), Groups::new());
        while let Some(run_index) = call.changed_runs.pop_first() {
            let Some((owner, indexes)) = self.choose_next_owner(call, run_index) else { continue };
            // A get cannot name context.
            let is_get = call.skips_probes && indexes[0] >= call.context_count;
            if is_get { &mut gets } else { &mut probes }.entry(owner).or_default().extend(indexes);
        }
        for (owner, indexes) in list_in_chain_order(probes) {
            let purpose = call.request.operation.to_purpose().expect("the call is a read");
            for indexes in indexes.chunks(MAX_REQUEST_BLOCKS) {
                let request = Request::Probe { batch: call.create_batch(owner, indexes, self.now), purpose };
                let connection = self.choose_connections(call.view.members[owner].0, 1)[0];
                self.send_request(
                    connection,
                    request,
                    Pending::Probe { call: id, indexes: indexes.to_vec() },
                );
            }
        }
        for (owner, indexes) in list_in_chain_order(gets) {
            self.send_gets(id, call, owner, &indexes, false);
        }
    }

    /// Returns the member to ask about the run's unlocated blocks, and those blocks. Settles the absent ones.
    fn choose_next_owner(&self, call: &mut Call, run_index: usize) -> Option<(usize, Vec<usize>)> {
        if call.list_blocks_in(run_index, Step::Asked).next().is_some() {
            return None;
        }
        let owner = loop {
            let index = call
                .list_blocks_in(run_index, Step::Unlocated)
                .next()
                .filter(|&index| call.is_needed(index))?;
            let run = &call.runs[run_index];
            let is_on_run_owner = index == run.indexes.start || run.asked_owners.is_empty();
            let owner = if is_on_run_owner { run.owner } else { call.find_split_owner(index) };
            if !run.asked_owners.contains(&owner) {
                break owner;
            }
            call.settle(index, Reason::NotFound);
        };
        let indexes: Vec<_> = call.list_blocks_in(run_index, Step::Unlocated).collect();
        let failure = self.find_failure(call.view.members[owner].0);
        call.runs[run_index].asked_owners.push(owner);
        for &index in &indexes {
            call.blocks[index].owner = owner;
            match failure {
                Some(reason) => call.fail(index, reason),
                None => call.set_step(index, Step::Asked),
            }
        }
        failure.is_none().then_some((owner, indexes))
    }

    /// Requests the located blocks that fit the window, and cancels the gets that are behind a hole.
    pub(super) fn fetch_blocks(&mut self, id: CallId, call: &mut Call) {
        if !call.is_needed(call.blocks.len() - 1) {
            let gets = std::mem::take(&mut call.gets);
            let (needed, unneeded): (_, Vec<_>) = gets.into_iter().partition(|get| call.is_needed(get.0));
            call.gets = needed;
            unneeded
                .into_iter()
                .for_each(|(_, connection, request_id)| self.cancel_get(connection, request_id));
        }
        let window_blocks = self.compute_window_blocks(call);
        let end = if call.stops_at_hole() { call.count_located_blocks() } else { call.blocks.len() };
        // Refilling only a half-empty window keeps the gets large. The first gap never waits for the window,
        // which blocks behind a hole may occupy.
        let first_gap = call.count_settled_blocks();
        if call.fetching_count > window_blocks / 2 && !call.located_indexes.contains(&first_gap) {
            return;
        }
        let max_wait = (call.request.timeout / WAIT_DIVISOR).min(call.deadline().duration_since(self.now));
        let mut gets = Groups::new();
        while let Some(&index) = call.located_indexes.first()
            && index < end
            && call.is_needed(index)
            && (call.fetching_count < window_blocks || index == first_gap)
        {
            let (owner, wait) = (call.blocks[index].owner, call.blocks[index].wait);
            match self.find_failure(call.view.members[owner].0) {
                Some(reason) => call.fail(index, reason),
                None if wait > max_wait => call.fail(index, Reason::Overloaded),
                None => {
                    call.set_step(index, Step::Fetching);
                    gets.entry(owner).or_default().push(index);
                }
            }
        }
        for (owner, indexes) in list_in_chain_order(gets) {
            self.send_gets(id, call, owner, &indexes, true);
        }
    }

    /// Splits `indexes` over the member's least busy connections. A busy link serves the parts in their order.
    fn send_gets(&mut self, id: CallId, call: &mut Call, owner: usize, indexes: &[usize], is_probed: bool) {
        let block_bytes = call.block_bytes();
        let peer = call.view.members[owner].0;
        let is_busy = self.peers[&peer].connections.len()
            >= self.get_connection_limit(self.view.members.len())
            && self.peers[&peer].connections.iter().all(|id| self.connections[id].download_bytes > 0);
        let part_bytes = if is_busy { MIN_BUSY_PART_BYTES } else { MIN_PART_BYTES };
        let part_count = (indexes.len() * block_bytes / part_bytes).clamp(1, indexes.len());
        let connections = self.choose_connections(peer, part_count);
        // The node cannot tell that a get waits for the same call's other gets, which is no overload.
        let is_only_get = connections.len() == 1
            && indexes.len() <= MAX_REQUEST_BLOCKS
            && call.gets.iter().all(|get| call.blocks[get.0].owner != owner);
        let max_wait =
            if is_only_get { call.request.timeout.mul_f64(START_SHARE) } else { call.request.timeout };
        let cache_weight = self.peers[&peer].cache_weight;
        let get_boundary = |part_index: usize| part_index * indexes.len() / connections.len();
        for (part_index, &connection) in connections.iter().enumerate() {
            for part in
                indexes[get_boundary(part_index)..get_boundary(part_index + 1)].chunks(MAX_REQUEST_BLOCKS)
            {
                let request =
                    Request::Get { batch: call.create_batch(owner, part, self.now), max_wait, is_probed };
                let get = Get {
                    call: id,
                    indexes: part.iter().copied().map(Some).collect(),
                    unanswered_count: part.len(),
                    block_bytes,
                    admission: None,
                };
                let request_id = self.register_request(connection, Pending::Get(get));
                let indexes = part.iter().map(|index| index - call.context_count).collect();
                self.actions.push_back(Action::Fetch {
                    connection,
                    request_id,
                    request,
                    call: id,
                    indexes,
                    cache_weight,
                });
                call.gets.push((part[0], connection, request_id));
            }
        }
    }

    /// Ends the prefix at each get of the connection that a busy node has left waiting for too long.
    pub(super) fn abandon_late_gets(&mut self, id: ConnectionId) {
        let is_late = |request: &SentRequest| {
            let Pending::Get(get @ Get { admission: Some((wait, _)), .. }) = &request.pending else {
                return None;
            };
            let call = self.calls.get(&get.call)?;
            let (timeout, owner) =
                (call.request.timeout, call.blocks[*get.indexes.iter().flatten().next()?].owner);
            // A get that the window has held back gets the full time, unless the node is clearly busy.
            let start =
                if *wait > timeout / IDLE_WAIT_DIVISOR { call.request.started_at } else { request.sent_at };
            let is_overdue = !wait.is_zero() && self.now >= start + timeout.mul_f64(START_SHARE);
            (is_overdue && !call.has_block_from(owner)).then(|| request.pending.list_blocks())?
        };
        let requests = self.connections[&id].requests.iter();
        let late_gets: Vec<_> =
            requests.filter_map(|(&request_id, request)| Some((request_id, is_late(request)?))).collect();
        for (request_id, (call, indexes)) in late_gets {
            self.fail_blocks(call, indexes, Reason::Overloaded);
            self.cancel_get(id, request_id);
        }
    }

    /// Records what a probe found.
    pub(super) fn apply_probe(
        &mut self,
        id: CallId,
        answers: impl Iterator<Item = (usize, Option<Commit>)>,
        wait: std::time::Duration,
        evidence: LeaseEvidence,
    ) {
        let has_host_cache = self.settings.has_host_cache;
        let Some(call) = self.change_call(id) else { return };
        let (mut searched_blocks, mut found_blocks) = (Vec::new(), Vec::new());
        for (index, commit) in answers {
            call.blocks[index].wait = wait;
            match commit {
                _ if call.get_step(index) != Step::Asked => {}
                None => call.set_step(index, Step::Unlocated),
                Some(_) if index < call.context_count => call.settle(index, Reason::Ok),
                Some(commit) if call.request.operation == Operation::Lookup => {
                    found_blocks.push((index, commit))
                }
                Some(commit) if has_host_cache => {
                    call.set_step(index, Step::Searching);
                    searched_blocks.push((index - call.context_count, commit));
                }
                Some(_) => call.set_step(index, Step::Located),
            }
        }
        if !searched_blocks.is_empty() {
            self.actions.push_back(Action::ReadCached { call: id, evidence, blocks: searched_blocks });
        }
        for (index, commit) in found_blocks {
            self.check_answer(id, index, Answer::Present(commit), &evidence, true);
        }
    }

    /// Handles the search of an `Action::ReadCached`: each block's index, and whether it will be copied.
    pub fn handle_cache_search(&mut self, now: Timestamp, id: CallId, results: &[(usize, bool)]) {
        self.process_event(now, |state| {
            let Some(call) = state.change_call(id) else { return };
            for &(index, is_cached) in results {
                call.set_step(
                    index + call.context_count,
                    if is_cached { Step::Copying } else { Step::Located },
                );
            }
        });
    }
}
