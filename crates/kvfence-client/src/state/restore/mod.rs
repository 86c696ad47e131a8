//! Restores and lookups: locate, then fill.
//!
//! The prefix ends at the first hole, or at the first block whose node announces too long a wait. The blocks before
//! it come from the host cache or from their nodes, while the search for the later ones continues.
//!
//! While the targets are idle, gets stand in for the probes of the runs before the frontier, as far as the host cache
//! has no copy. Each block on its first target then takes one round trip.

mod fetcher;
mod locator;
mod redirects;
mod stalls;
mod steps;

use std::time::Duration;

use fetcher::{Fetcher, Groups, is_idle};
use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{Admission, Commit, Request, UnreadCause};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use locator::{Locator, Query};
use steps::{ReadBlocks, ReadStep};

use super::action::{Action, ConnectionId, NodeId};
use super::answers::{Decision, check_answer};
use super::blocks::Blocks;
use super::context::{Context, Failure, Recovery, Responder};
use super::pool::{Answer, AwaitedBlocks, Get, Pending, RequestKind};
use crate::outcome::{BlockSource, Operation, Reason};
use crate::state::LazyOutcome;

pub(super) struct Restore {
    blocks: ReadBlocks,
    locator: Locator,
    fetcher: Fetcher,
    /// Whether gets stand in for probes.
    skips_probes: bool,
}

impl Restore {
    pub(super) fn new(blocks: Blocks) -> Self {
        let (locator, fetcher) = Default::default();
        Self { blocks: ReadBlocks::new(blocks), locator, fetcher, skips_probes: true }
    }

    pub(super) fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    pub(super) fn blocks_mut(&mut self) -> &mut Blocks {
        &mut self.blocks
    }

    /// Sends the requests that have become possible.
    pub(super) fn advance(&mut self, is_serial: bool, context: &mut Context) {
        self.locate_blocks(is_serial, context);
        self.fetcher.fetch_blocks(&mut self.blocks, &mut self.locator, context);
        self.locator.remove_settled_runs(&mut self.blocks);
        let located_count = self.blocks.count_located_blocks();
        self.blocks.results().set_located_count(located_count);
    }

    pub(super) fn finish(mut self, reason: Reason, context: &mut Context) -> LazyOutcome {
        self.fetcher.cancel_gets(
            matches!(reason, Reason::Deadline | Reason::Cancelled),
            &self.blocks,
            context,
        );
        self.locator.assign_silent_nodes(&mut self.blocks, context);
        let (results, owners) = (self.blocks.results().clone(), context.view.owners().clone());
        LazyOutcome::new(results, owners, reason, move |_| reason.to_read_status())
    }

    /// Sends the locator's next requests for each changed run, with `is_serial` to one candidate at a time.
    fn locate_blocks(&mut self, is_serial: bool, context: &mut Context) {
        let (mut probes, mut target_queries) = (Groups::default(), Vec::new());
        while let Some(run_index) = self.blocks.pop_changed_run() {
            match self.locator.choose_query(run_index, &mut self.blocks, context) {
                None => {}
                Some((Query::Target(node), indexes)) => {
                    indexes.iter().for_each(|&index| self.blocks.set_node(index, node, &context.view));
                    if let Some(reason) = context.find_failure(node) {
                        indexes.into_iter().for_each(|index| self.blocks.settle(index, reason));
                        continue;
                    }
                    // For a block without a copy, a probe would only add a round trip unless a target is busy.
                    self.skips_probes &= is_idle(context.health.get_wait(node), &self.blocks);
                    indexes.iter().for_each(|&index| self.blocks.set_step(index, ReadStep::Requested));
                    target_queries.push((node, indexes));
                }
                Some((Query::Candidates(nodes), indexes)) => {
                    for node in nodes.into_iter().take(if is_serial { 1 } else { usize::MAX }) {
                        self.blocks.add_member(node, &context.view);
                        self.add_probe(node, &indexes, &mut probes);
                    }
                }
            }
        }
        let (mut gets, mut checks) = (Groups::default(), Vec::new());
        let node_limit = self.blocks.compute_node_limit(&context.download_window);
        for (node, indexes) in target_queries {
            let may_get = indexes.len() <= node_limit && indexes[indexes.len() - 1] < self.blocks.frontier();
            if !(self.skips_probes && may_get) {
                self.add_probe(node, &indexes, &mut probes);
            } else if context.settings.has_host_cache {
                checks.extend(indexes.into_iter().map(|index| (index, context.pool.get_epoch(node))));
            } else {
                gets.add_blocks(node, &indexes);
            }
        }
        self.send_probes(probes, context);
        self.fetcher.send_gets(gets, false, &self.blocks, context);
        if !checks.is_empty() {
            context.actions.push_back(Action::CheckCached { call: self.blocks.call(), blocks: checks });
        }
    }

    fn add_probe(&mut self, node: NodeId, indexes: &[usize], probes: &mut Groups) {
        for &index in indexes {
            self.locator.record_probe(index, node, &self.blocks);
            if self.blocks.get_step(index) != ReadStep::Unlocated {
                self.blocks.set_step(index, ReadStep::Unlocated);
            }
        }
        probes.add_blocks(node, indexes);
    }

    fn send_probes(&self, probes: Groups, context: &mut Context) {
        let purpose = self.blocks.request().get_purpose().expect("the call is a read");
        for (node, indexes) in probes.into_chain_order() {
            for indexes in indexes.chunks(MAX_REQUEST_BLOCKS) {
                let batch = self.blocks.create_batch(context.pool.get_epoch(node), indexes, context.now);
                let pending = Pending::Probe { call: self.blocks.call(), indexes: indexes.to_vec() };
                context.send_request(node, Request::Probe { batch, purpose }, pending);
            }
        }
    }

    /// Probes the node of each block at an index in `results` if the host cache has a copy, and otherwise gets it.
    pub(super) fn handle_cache_check(&mut self, results: &[(usize, bool)], context: &mut Context) {
        let (mut probes, mut gets) = (Groups::default(), Groups::default());
        for &(index, has_copy) in results {
            let node = self.blocks.get_node(index);
            if !self.blocks.is_needed(index) || context.find_failure(node).is_some() {
                self.blocks.set_step(index, ReadStep::Unlocated);
            } else if has_copy {
                self.add_probe(node, &[index], &mut probes);
            } else {
                gets.add_blocks(node, &[index]);
            }
        }
        self.send_probes(probes, context);
        self.fetcher.send_gets(gets, false, &self.blocks, context);
    }

    /// See [`fetcher::is_get_overdue`].
    pub(super) fn is_get_overdue(&self, get: &Get, sent_at: Timestamp, context: &Context) -> bool {
        fetcher::is_get_overdue(get, sent_at, &self.blocks, context)
    }

    /// Whether the host cache may replace `get`, which waits at its node. A block is withdrawn only once, because a
    /// copy of an earlier commit would otherwise cancel each of its gets.
    pub(super) fn may_withdraw(&self, get: &Get) -> bool {
        get.admission.is_some_and(|(_, byte_count)| byte_count == get.unanswered_count * get.block_bytes)
            && get.indexes.iter().flatten().all(|&index| self.blocks.is_first_attempt(index))
    }

    /// Returns the epoch under which the host cache keeps the blocks of `get`, unless that is its node's.
    pub(super) fn find_cache_epoch(&self, get: &Get) -> Option<Epoch> {
        self.fetcher.redirects.find_cache_epoch(*get.indexes.iter().flatten().next()?, &self.blocks)
    }

    /// Probes the blocks of a withdrawn get, so that they can come from the host cache.
    pub(super) fn handle_withdrawn(
        &mut self,
        get: (ConnectionId, u64),
        indexes: &[usize],
        context: &mut Context,
    ) {
        self.fetcher.remove_get(get);
        for &index in indexes {
            self.blocks.count_retry(index);
            self.fetcher.redirects.return_block(index, false, &mut self.blocks);
        }
        self.handle_cache_check(&Vec::from_iter(indexes.iter().map(|&index| (index, true))), context);
    }

    /// Records what a probe found. Each answer has the time after which a get of its block would start.
    pub(super) fn handle_probe(
        &mut self,
        responder: Responder,
        answers: impl Iterator<Item = (usize, Option<Commit>, Duration)>,
        evidence: LeaseEvidence,
        context: &mut Context,
    ) {
        let mut searched_blocks = Vec::new();
        for (index, commit, wait) in answers {
            self.locator.record_probe_end(index, responder.node, &mut self.blocks);
            if self.blocks.get_step(index) != ReadStep::Unlocated {
                continue;
            }
            let Some(commit) = commit else {
                self.locator.record_absence(index, responder, &mut self.blocks);
                continue;
            };
            self.blocks.set_node(index, responder.node, &context.view);
            if self.blocks.request().operation == Operation::Lookup {
                self.check_answer(index, Answer::Present(commit), &evidence, context);
                continue;
            }
            self.fetcher.record_wait(index, wait);
            self.blocks.record_node_delay(wait + context.pool.get_min_round_trip(responder.node));
            if context.settings.has_host_cache {
                self.blocks.set_step(index, ReadStep::Searching);
                searched_blocks.push((index, commit));
            } else {
                self.blocks.set_step(index, ReadStep::Located);
            }
        }
        if !searched_blocks.is_empty() {
            let call = self.blocks.call();
            context.actions.push_back(Action::ReadCached { call, evidence, blocks: searched_blocks });
        }
    }

    /// Handles a get's answer for block `index`. A block that was removed while it was queued is `Absent` too.
    pub(super) fn handle_admission(
        &mut self,
        index: usize,
        admission: Admission,
        responder: Responder,
        context: &Context,
    ) {
        let redirects = &mut self.fetcher.redirects;
        match admission {
            Admission::Queued => self.blocks.set_step(index, ReadStep::Fetching),
            Admission::Redirected(redirect) => {
                if !redirects.follow_redirect(index, redirect, &mut self.blocks, context) {
                    self.blocks.settle(index, Reason::NodeError);
                }
            }
            _ if redirects.return_block(index, admission == Admission::Absent, &mut self.blocks) => {}
            Admission::Refused => self.blocks.settle(index, Reason::Overloaded),
            Admission::Absent => {
                if self.blocks.get_step(index) == ReadStep::Requested {
                    self.blocks.set_step(index, ReadStep::Unlocated);
                } else if self.blocks.count_retry(index) {
                    self.locator.relocate_block(index, &mut self.blocks);
                } else {
                    self.blocks.settle(index, Reason::NodeError);
                }
                self.locator.record_absence(index, responder, &mut self.blocks);
            }
        }
    }

    /// Ends block `index`, which the node has on a drive and does not send.
    pub(super) fn handle_unread(&mut self, index: usize, cause: UnreadCause) {
        let reason = match cause {
            UnreadCause::DiskFailed => Reason::DiskFailed,
            UnreadCause::Overloaded => Reason::Overloaded,
        };
        if !self.fetcher.redirects.return_block(index, true, &mut self.blocks) {
            self.blocks.settle(index, reason);
        }
    }

    pub(super) fn handle_failure(&mut self, awaited: &AwaitedBlocks, failure: Failure) {
        for &index in &awaited.indexes {
            let step = self.blocks.get_step(index);
            if awaited.kind == RequestKind::Probe {
                self.locator.record_probe_end(index, failure.responder.node, &mut self.blocks);
                self.locator.record_failure(index, failure, &mut self.blocks);
            } else if self.fetcher.redirects.return_block(index, false, &mut self.blocks) {
                if failure.reason == Reason::Overloaded {
                    self.fetcher.redirects.record_overload(index);
                }
            } else if step == ReadStep::Requested && failure.recovery != Recovery::GiveUp {
                self.blocks.set_step(index, ReadStep::Unlocated);
                self.locator.record_failure(index, failure, &mut self.blocks);
            } else if step != ReadStep::Fetching
                || failure.recovery == Recovery::GiveUp
                || !self.blocks.count_retry(index)
            {
                self.blocks.settle(index, failure.reason);
            } else if failure.recovery == Recovery::Repeat {
                self.blocks.set_step(index, ReadStep::Located);
            } else {
                self.locator.relocate_block(index, &mut self.blocks);
                self.locator.record_failure(index, failure, &mut self.blocks);
            }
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
        self.check_answer(index, Answer::Block(Box::new(block)), evidence, context)
    }

    pub(super) fn handle_cache_search(&mut self, index: usize, is_cached: bool) {
        self.blocks.set_step(index, if is_cached { ReadStep::Copying } else { ReadStep::Located });
    }

    pub(super) fn handle_cached_block(
        &mut self,
        index: usize,
        block: Option<ReceivedBlock>,
        evidence: &LeaseEvidence,
        context: &mut Context,
    ) {
        match block.filter(|block| block.verify(self.blocks.block_bytes()).is_ok()) {
            Some(block) => {
                self.blocks.set_source(index, BlockSource::HostCache);
                self.check_answer(index, Answer::Block(Box::new(block)), evidence, context);
            }
            None => self.blocks.set_step(index, ReadStep::Located),
        }
    }

    /// Returns whether block `index` is a hit.
    fn check_answer(
        &mut self,
        index: usize,
        answer: Answer,
        evidence: &LeaseEvidence,
        context: &mut Context,
    ) -> bool {
        let decision = check_answer(&self.blocks, index, answer, evidence, context);
        self.apply_decision(index, decision)
    }

    /// Returns whether block `index` is a hit.
    pub(super) fn apply_decision(&mut self, index: usize, decision: Decision) -> bool {
        match decision {
            Decision::Rejected(_) if self.fetcher.redirects.return_block(index, false, &mut self.blocks) => {}
            Decision::Accepted(reason) | Decision::Rejected(reason) => self.blocks.settle(index, reason),
            Decision::Renewing => self.blocks.set_step(index, ReadStep::Renewing),
        }
        matches!(decision, Decision::Accepted(_))
    }
}
