//! Restores and lookups: probe, plan, fill.
//!
//! Each run is probed on the members of its route, and after a split on those of the first key that no reply had.
//! A [`Scan`] precedes a miss inside a run.
//!
//! The prefix ends at the first hole, or at the first block whose node announces too long a wait. The blocks before
//! it come from the host cache or, within the call's window, from their nodes.
//!
//! While the owners are idle, gets stand in for the probes of the blocks that the host cache has no copy of. Each
//! block then takes one round trip.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{Admission, Commit, Purpose, Request};
use kvfence_core::time::Timestamp;

use super::action::{Action, ConnectionId, NodeId};
use super::answers::check_answer;
use super::blocks::{Blocks, Step};
use super::context::Context;
use super::request::{Answer, Get, Pending};
use super::router::{Route, Router};
use super::scan::Scan;
use crate::outcome::{BlockSource, Operation, Reason};

/// A restore gives up on a node that announces a longer wait than its timeout divided by this.
const WAIT_DIVISOR: u32 = 4;
/// An announced wait is only an estimate. A restore gives up on a busy node that has begun no block by this share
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

fn probe_member(blocks: &Blocks, member: usize, indexes: &[usize], purpose: Purpose, context: &mut Context) {
    for indexes in indexes.chunks(MAX_REQUEST_BLOCKS) {
        let request = Request::Probe { batch: blocks.create_batch(member, indexes, context.now), purpose };
        let pending = Pending::Probe { call: context.call, indexes: indexes.to_vec() };
        context.send_request(blocks.get_node(member), request, pending);
    }
}

/// The progress of locating the blocks of one run.
#[derive(Default)]
struct Search {
    /// The block whose key selects the members that are being asked.
    anchor: usize,
    asked_members: Vec<usize>,
    /// Whether the last of them is a fallback member, after whose failure the search continues.
    is_fallback: bool,
    /// An owner that was not asked, and why. It is the result of the blocks that no other member has.
    skipped_owner: Option<(usize, Reason)>,
    /// The fallback and scanned members that failed or were skipped, and why. That is a block's result if one may still
    /// hold the block, or is among `owners`.
    failed_members: Vec<(usize, Reason)>,
    /// The members that may hold the unlocated blocks after all moves, or that a scan has found them on.
    owners: BTreeSet<usize>,
    scan: Scan,
}

impl Search {
    fn record_skipped_members(&mut self, route: &Route) {
        self.skipped_owner = self.skipped_owner.or(route.skipped_owner);
        let is_new = |failure: &(usize, Reason)| {
            !self.asked_members.contains(&failure.0) && !self.failed_members.contains(failure)
        };
        self.failed_members.extend(route.skipped_fallback.filter(is_new));
    }
}

/// The searches by run. A settled run has none, because freeing a million of them would delay the end of a call.
#[derive(Default)]
struct Searches(BTreeMap<usize, Search>);

impl Searches {
    fn get_or_create(&mut self, blocks: &Blocks, run_index: usize) -> &mut Search {
        let create_search = || Search { anchor: blocks.runs()[run_index].start, ..Search::default() };
        self.0.entry(run_index).or_insert_with(create_search)
    }

    /// Keeps run 0, whose context can be unsettled after the caller's blocks.
    fn remove_settled(&mut self, blocks: &mut Blocks) {
        let settled_count = blocks.count_settled_blocks();
        self.0.extract_if(1..blocks.find_run(settled_count).max(1), |_, _| true).for_each(drop);
    }
}

/// The client's state that a restore starts with.
#[derive(Clone, Copy)]
pub(super) struct RestoreOptions {
    pub(super) has_host_cache: bool,
    /// Whether the window starts small.
    pub(super) is_paced: bool,
}

pub(super) struct Restore {
    blocks: Blocks,
    options: RestoreOptions,
    searches: Searches,
    /// For each block of the runs that have begun, the wait that its node's probe reply announced.
    waits: Vec<Duration>,
    /// The gets, each with its first block.
    gets: Vec<(usize, ConnectionId, u64)>,
    fetched_count: usize,
    /// Whether gets stand in for probes.
    skips_probes: bool,
}

impl Restore {
    pub(super) fn new(blocks: Blocks, options: RestoreOptions, router: &Router, now: Timestamp) -> Self {
        let mut restore = Self {
            options: RestoreOptions { is_paced: options.is_paced && blocks.stops_at_hole(), ..options },
            searches: Searches::default(),
            waits: Vec::new(),
            gets: Vec::new(),
            fetched_count: 0,
            skips_probes: false,
            blocks,
        };
        // For a block without a copy, a probe would only add a round trip unless an owner was busy.
        let (blocks, request) = (&restore.blocks, restore.blocks.request());
        let is_idle = |run: &std::ops::Range<usize>| {
            let node = blocks.get_node(blocks.get_member(run.start));
            router.get_wait(node) <= request.timeout / IDLE_WAIT_DIVISOR
        };
        restore.skips_probes = request.operation == Operation::Restore
            && blocks.len() <= restore.compute_window_blocks(now)
            && blocks.runs().iter().all(is_idle);
        restore
    }

    pub(super) fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    pub(super) fn blocks_mut(&mut self) -> &mut Blocks {
        &mut self.blocks
    }

    /// Sends the requests that have become possible.
    pub(super) fn advance(&mut self, context: &mut Context) {
        self.locate_blocks(context);
        self.fetch_blocks(context);
        self.searches.remove_settled(&mut self.blocks);
    }

    /// Cancels the gets. Returns whether the call was unpaced and still had blocks in transfer.
    pub(super) fn finish(&self, context: &mut Context) -> bool {
        self.gets
            .iter()
            .for_each(|&(_, connection, request_id)| context.pool.cancel_get(connection, request_id));
        self.blocks.fetching_count() > 0 && !self.options.is_paced
    }

    /// Returns the node of each get that stands in for a probe and has no reply yet.
    pub(super) fn list_unanswered_nodes(&self) -> impl Iterator<Item = NodeId> {
        let indexes = self.gets.iter().map(|get| get.0);
        let unanswered = indexes.filter(|&index| self.blocks.get_step(index) == Step::Asked);
        unanswered.map(|index| self.blocks.get_node(self.blocks.get_member(index)))
    }

    /// Handles the loss of the request for block `index`, which is repeated if `may_retry` is set.
    pub(super) fn handle_lost_block(&mut self, index: usize, reason: Reason, may_retry: bool) {
        if self.blocks.get_step(index) == Step::Scanning {
            let run_index = self.blocks.find_run(index);
            self.searches.get_or_create(&self.blocks, run_index).scan.record_answer(
                &mut self.blocks,
                run_index,
                Err(reason),
            );
        } else if reason == Reason::NotFound {
            self.relocate_block(index);
        } else if !may_retry
            || !self.blocks.has_retry_left(index)
            || reason == Reason::NoLease
                && self.searches.get_or_create(&self.blocks, self.blocks.find_run(index)).is_fallback
        {
            self.fail_block(index, reason);
        } else if self.blocks.retry(index, reason) {
            self.restart_search(index);
        }
    }

    /// Handles a node's failure to answer for block `index`.
    pub(super) fn fail_block(&mut self, index: usize, reason: Reason) {
        let search = self.searches.get_or_create(&self.blocks, self.blocks.find_run(index));
        if self.blocks.get_step(index) == Step::Asked && search.is_fallback {
            search.failed_members.push((self.blocks.get_member(index), reason));
            self.blocks.set_step(index, Step::Unlocated);
        } else {
            self.blocks.fail(index, reason);
        }
    }

    /// Searches again for block `index`, which its member no longer has. It may have moved to another one.
    fn relocate_block(&mut self, index: usize) {
        if self.blocks.view().members.len() == 1 {
            return self.blocks.fail(index, Reason::NotFound);
        }
        self.blocks.retry(index, Reason::NotFound);
        if self.blocks.get_step(index) == Step::Located {
            self.blocks.set_step(index, Step::Unlocated);
            self.restart_search(index);
        }
    }

    fn restart_search(&mut self, index: usize) {
        let run_index = self.blocks.find_run(index);
        let search = self.searches.get_or_create(&self.blocks, run_index);
        search.anchor = self.blocks.runs()[run_index].start;
        search.asked_members.clear();
        search.failed_members.clear();
        search.scan.end = 0;
    }

    fn compute_window_blocks(&self, now: Timestamp) -> usize {
        let limit = (WINDOW_BYTES / self.blocks.block_bytes()).min(MAX_WINDOW_BLOCKS);
        if !self.options.is_paced {
            return limit;
        }
        let elapsed = now.duration_since(self.blocks.request().started_at);
        let horizon = self.blocks.deadline().duration_since(now).mul_f64(PACED_WINDOW_SHARE);
        ((self.fetched_count as f64 * horizon.div_duration_f64(elapsed)) as usize)
            .clamp(PACED_WINDOW_BLOCKS, limit)
    }

    /// Asks the next member about each changed run that has unlocated blocks.
    fn locate_blocks(&mut self, context: &mut Context) {
        let (mut probes, mut gets) = (Groups::new(), Groups::new());
        while let Some(run_index) = self.blocks.pop_changed_run() {
            self.waits.resize(self.waits.len().max(self.blocks.runs()[run_index].end), Duration::ZERO);
            let Some(member) = self.choose_next_member(run_index, context) else { continue };
            let indexes: Vec<_> = self.blocks.list_blocks_in(run_index, Step::Unlocated).collect();
            for &index in &indexes {
                self.blocks.set_member(index, member);
                self.blocks.set_step(index, Step::Asked);
            }
            if let Some(reason) = context.find_failure(self.blocks.get_node(member)) {
                indexes.into_iter().for_each(|index| self.fail_block(index, reason));
                continue;
            }
            // A get cannot name context. A failed one may still write its blocks, so they cannot go elsewhere.
            let is_get = self.skips_probes
                && indexes[0] >= self.blocks.context_count()
                && !self.searches.get_or_create(&self.blocks, run_index).is_fallback;
            if is_get { &mut gets } else { &mut probes }.entry(member).or_default().extend(indexes);
        }
        self.send_probes(probes, context);
        if !self.options.has_host_cache {
            self.send_gets(gets, false, context);
        } else if !gets.is_empty() {
            let (members, context_count) = (&self.blocks.view().ring.members, self.blocks.context_count());
            let blocks = gets.into_iter().flat_map(|(member, indexes)| {
                indexes.into_iter().map(move |index| (index - context_count, members[member].epoch))
            });
            context.actions.push_back(Action::CheckCached { call: context.call, blocks: blocks.collect() });
        }
    }

    /// Probes the blocks that the host cache has a copy of, and gets the others.
    pub(super) fn handle_cache_check(&mut self, results: &[(usize, bool)], context: &mut Context) {
        let (mut probes, mut gets) = (Groups::new(), Groups::new());
        for &(slice_index, has_copy) in results {
            let index = slice_index + self.blocks.context_count();
            if self.blocks.is_needed(index) && self.check_member(index, context) {
                let groups = if has_copy { &mut probes } else { &mut gets };
                groups.entry(self.blocks.get_member(index)).or_default().push(index);
            }
        }
        self.send_probes(probes, context);
        self.send_gets(gets, false, context);
    }

    /// Returns whether a request may still go to the member of block `index`. If not, the block fails or is located
    /// again.
    fn check_member(&mut self, index: usize, context: &Context) -> bool {
        match context.find_failure(self.blocks.get_node(self.blocks.get_member(index))) {
            None => return true,
            Some(Reason::QueueFull) => self.blocks.fail(index, Reason::QueueFull),
            Some(_) => {
                self.blocks.set_step(index, Step::Unlocated);
                self.restart_search(index);
            }
        }
        false
    }

    fn send_probes(&mut self, probes: Groups, context: &mut Context) {
        let purpose = self.blocks.request().operation.to_purpose().expect("the call is a read");
        for (member, mut indexes) in list_in_chain_order(probes) {
            indexes.sort_unstable();
            probe_member(&self.blocks, member, &indexes, purpose, context);
        }
    }

    /// Returns the member to ask about the run's unlocated blocks, or starts a scan. Settles those that no member has.
    fn choose_next_member(&mut self, run_index: usize, context: &mut Context) -> Option<usize> {
        let (search, blocks) = (self.searches.get_or_create(&self.blocks, run_index), &mut self.blocks);
        // A request behind a hole may have been cancelled, or never sent.
        if search.scan.is_running()
            || blocks.list_blocks_in(run_index, Step::Asked).any(|index| blocks.is_needed(index))
        {
            return None;
        }
        let find_unlocated = |blocks: &Blocks| {
            blocks.list_blocks_in(run_index, Step::Unlocated).next().filter(|&index| blocks.is_needed(index))
        };
        let mut index = find_unlocated(blocks)?;
        search.failed_members.extend(search.scan.take_failures());
        if let Some(member) = search.scan.holders.pop_first() {
            search.owners.insert(member);
            search.is_fallback = true;
            return Some(member);
        }
        let (router, now) = (context.router, context.now);
        let find_route =
            |blocks: &Blocks, index| router.find_route(blocks.view(), blocks.get_placement_hash(index), now);
        loop {
            let route = find_route(blocks, search.anchor);
            search.record_skipped_members(&route);
            let is_unasked = |member: &usize| !search.asked_members.contains(member);
            if let Some(position) = route.candidates.iter().position(is_unasked) {
                search.asked_members.push(route.candidates[position]);
                search.is_fallback = position > 0;
                return Some(route.candidates[position]);
            }
            if search.anchor == index {
                let start =
                    std::mem::replace(&mut search.scan.end, index + 1).max(blocks.runs()[run_index].start);
                let mut members = BTreeSet::new();
                for earlier_route in (start..index).map(|earlier| find_route(blocks, earlier)) {
                    search.record_skipped_members(&earlier_route);
                    search.owners.insert(earlier_route.get_first_member());
                    members.extend(earlier_route.candidates);
                }
                members.retain(|member| !search.asked_members.contains(member));
                members.retain(|&member| {
                    let failure = context.find_failure(blocks.get_node(member));
                    search.failed_members.extend(failure.map(|reason| (member, reason)));
                    failure.is_none()
                });
                if !members.is_empty() {
                    let indexes = search.scan.start_probes(blocks, run_index, &members);
                    for member in members {
                        search.asked_members.push(member);
                        probe_member(blocks, member, &indexes, Purpose::Recheck, context);
                    }
                    return None;
                }
                let owner = route.get_first_member();
                search.owners.insert(owner);
                let failure = search.failed_members.iter().copied().find(|&failure| {
                    search.owners.contains(&failure.0) || blocks.view().may_hold_blocks(failure)
                });
                let (member, reason) = search.skipped_owner.or(failure).unwrap_or((owner, Reason::NotFound));
                blocks.set_member(index, member);
                blocks.settle(index, reason);
                index = find_unlocated(blocks)?;
            }
            search.anchor = index;
        }
    }

    /// Requests the located blocks that fit the window, and cancels the gets that are behind a hole.
    fn fetch_blocks(&mut self, context: &mut Context) {
        let blocks = &self.blocks;
        for (_, connection, request_id) in self.gets.extract_if(.., |get| !blocks.is_needed(get.0)) {
            context.pool.cancel_get(connection, request_id);
        }
        let window_blocks = self.compute_window_blocks(context.now);
        let end = if blocks.stops_at_hole() { self.blocks.count_located_blocks() } else { blocks.len() };
        // Refilling only a half-empty window keeps the gets large. The first gap never waits for the window,
        // which blocks behind a hole may occupy.
        let first_gap = self.blocks.count_settled_blocks();
        if self.blocks.fetching_count() > window_blocks / 2
            && self.blocks.get_step(first_gap) != Step::Located
        {
            return;
        }
        let remaining_time = self.blocks.deadline().duration_since(context.now);
        let max_wait = (self.blocks.request().timeout / WAIT_DIVISOR).min(remaining_time);
        let mut gets = Groups::new();
        while let Some(index) = self.blocks.find_first_located()
            && index < end
            && self.blocks.is_needed(index)
            && (self.blocks.fetching_count() < window_blocks || index == first_gap)
        {
            if !self.check_member(index, context) {
                continue;
            }
            if self.waits[index] > max_wait {
                self.blocks.fail(index, Reason::Overloaded);
            } else {
                self.blocks.set_step(index, Step::Fetching);
                gets.entry(self.blocks.get_member(index)).or_default().push(index);
            }
        }
        self.send_gets(gets, true, context);
    }

    fn send_gets(&mut self, gets: Groups, is_probed: bool, context: &mut Context) {
        for (member, indexes) in list_in_chain_order(gets) {
            self.send_member_gets(member, &indexes, is_probed, context);
        }
    }

    /// Splits `indexes` over the member's least busy connections. A busy link serves the parts in their order.
    fn send_member_gets(&mut self, member: usize, indexes: &[usize], is_probed: bool, context: &mut Context) {
        let (blocks, call, now) = (&self.blocks, context.call, context.now);
        let (block_bytes, node, timeout) =
            (blocks.block_bytes(), blocks.get_node(member), blocks.request().timeout);
        let part_bytes =
            if context.pool.are_all_receiving(node) { MIN_BUSY_PART_BYTES } else { MIN_PART_BYTES };
        let part_count = (indexes.len() * block_bytes / part_bytes).clamp(1, indexes.len());
        let connections = context.pool.choose_connections(node, part_count, now);
        // The node cannot tell that a get waits for the same call's other gets, which is no overload.
        let is_only_get = connections.len() == 1
            && indexes.len() <= MAX_REQUEST_BLOCKS
            && self.gets.iter().all(|get| blocks.get_member(get.0) != member);
        let max_wait = if is_only_get { timeout.mul_f64(START_SHARE) } else { timeout };
        let cache_weight = context.router.get_cache_weight(node);
        let get_boundary = |part_index: usize| part_index * indexes.len() / connections.len();
        for (part_index, &connection) in connections.iter().enumerate() {
            for part in
                indexes[get_boundary(part_index)..get_boundary(part_index + 1)].chunks(MAX_REQUEST_BLOCKS)
            {
                let request =
                    Request::Get { batch: blocks.create_batch(member, part, now), max_wait, is_probed };
                let get = Get {
                    call,
                    indexes: part.iter().copied().map(Some).collect(),
                    unanswered_count: part.len(),
                    block_bytes,
                    admission: None,
                };
                let indexes = part.iter().map(|index| index - blocks.context_count()).collect();
                let request_id = context.pool.send_with(connection, Pending::Get(get), now, |request_id| {
                    Action::Fetch { connection, request_id, request, call, indexes, cache_weight }
                });
                self.gets.push((part[0], connection, request_id));
            }
        }
    }

    /// Whether a busy node has left `get` waiting for so long that the prefix should end at it.
    pub(super) fn is_get_overdue(&self, get: &Get, sent_at: Timestamp, now: Timestamp) -> bool {
        let (Some((wait, _)), Some(&index)) = (get.admission, get.indexes.iter().flatten().next()) else {
            return false;
        };
        let (timeout, started_at) = (self.blocks.request().timeout, self.blocks.request().started_at);
        // A get that the window has held back gets the full time, unless the node is clearly busy.
        let start = if wait > timeout / IDLE_WAIT_DIVISOR { started_at } else { sent_at };
        !wait.is_zero()
            && now >= start + timeout.mul_f64(START_SHARE)
            && !self.blocks.has_block_from(self.blocks.get_member(index))
    }

    /// Whether the host cache may replace `get`, which waits at its node. A block is withdrawn only once, because a
    /// copy of an earlier commit would otherwise cancel each of its gets.
    pub(super) fn may_withdraw(&self, get: &Get) -> bool {
        self.options.has_host_cache
            && get
                .admission
                .is_some_and(|(_, byte_count)| byte_count == get.unanswered_count * get.block_bytes)
            && get.indexes.iter().flatten().all(|&index| self.blocks.is_first_attempt(index))
    }

    /// Probes the blocks of a withdrawn get, so that they can come from the host cache.
    pub(super) fn handle_withdrawn(
        &mut self,
        get: (ConnectionId, u64),
        indexes: Vec<usize>,
        context: &mut Context,
    ) {
        self.gets.retain(|&(_, connection, request_id)| (connection, request_id) != get);
        let mut probes = Groups::new();
        for index in indexes {
            self.blocks.retry(index, Reason::Cancelled);
            if self.check_member(index, context) {
                self.blocks.set_step(index, Step::Asked);
                probes.entry(self.blocks.get_member(index)).or_default().push(index);
            }
        }
        self.send_probes(probes, context);
    }

    /// Records what a probe found.
    pub(super) fn handle_probe(
        &mut self,
        node: NodeId,
        answers: impl Iterator<Item = (usize, Option<Commit>)>,
        wait: Duration,
        evidence: LeaseEvidence,
        context: &mut Context,
    ) {
        let (blocks, mut searched_blocks) = (&mut self.blocks, Vec::new());
        for (index, commit) in answers {
            self.waits[index] = wait;
            match commit {
                _ if blocks.get_step(index) == Step::Scanning => {
                    let (run_index, answer) = (blocks.find_run(index), (node, commit.is_some()));
                    self.searches.get_or_create(blocks, run_index).scan.record_answer(
                        blocks,
                        run_index,
                        Ok(answer),
                    );
                }
                _ if blocks.get_step(index) != Step::Asked => {}
                None => blocks.set_step(index, Step::Unlocated),
                Some(_) if index < blocks.context_count() => blocks.settle(index, Reason::Ok),
                Some(commit) if blocks.request().operation == Operation::Lookup => {
                    check_answer(blocks, index, Answer::Present(commit), &evidence, true, context);
                }
                Some(commit) if self.options.has_host_cache => {
                    blocks.set_step(index, Step::Searching);
                    searched_blocks.push((index - blocks.context_count(), commit));
                }
                Some(_) => blocks.set_step(index, Step::Located),
            }
        }
        if !searched_blocks.is_empty() {
            context.actions.push_back(Action::ReadCached {
                call: context.call,
                evidence,
                blocks: searched_blocks,
            });
        }
    }

    pub(super) fn handle_admission(&mut self, index: usize, admission: Admission) {
        match admission {
            Admission::Queued => self.blocks.set_step(index, Step::Fetching),
            Admission::Absent if self.blocks.get_step(index) == Step::Asked => {
                self.blocks.set_step(index, Step::Unlocated)
            }
            Admission::Absent => self.relocate_block(index),
            Admission::Refused => self.blocks.fail(index, Reason::Overloaded),
        }
    }

    /// Handles block `index` from a node, and returns whether it is a hit.
    pub(super) fn handle_block(
        &mut self,
        index: usize,
        block: ReceivedBlock,
        evidence: &LeaseEvidence,
        context: &mut Context,
    ) -> bool {
        self.fetched_count += 1;
        check_answer(&mut self.blocks, index, Answer::Block(Box::new(block)), evidence, true, context)
    }

    pub(super) fn handle_cache_search(&mut self, slice_index: usize, is_cached: bool) {
        let index = slice_index + self.blocks.context_count();
        self.blocks.set_step(index, if is_cached { Step::Copying } else { Step::Located });
    }

    pub(super) fn handle_cached_block(
        &mut self,
        slice_index: usize,
        block: Option<ReceivedBlock>,
        evidence: &LeaseEvidence,
        context: &mut Context,
    ) {
        let (index, blocks) = (slice_index + self.blocks.context_count(), &mut self.blocks);
        match block.filter(|block| block.verify(blocks.block_bytes()).is_ok()) {
            Some(block) => {
                blocks.set_source(index, BlockSource::HostCache);
                check_answer(blocks, index, Answer::Block(Box::new(block)), evidence, true, context);
            }
            None => blocks.set_step(index, Step::Located),
        }
    }
}
