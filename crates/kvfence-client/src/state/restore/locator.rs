//! Chooses whom to ask about the unlocated blocks of each run, and is the only source of `not_found`.
//!
//! It asks the run's first target, then that of the first missing block's own key, and then all other candidates at
//! once. That order is a heuristic. The rule is that a block is `not_found` only if each of its candidates in the
//! current ring has said so, and none has a newer ring. `journal/block-location.md` has the reasons.
//!
//! While a candidate joins or leaves, a block can move to a target that has already answered, and its sender can then
//! evict it. So the targets must also have said so after all other candidates.

use std::collections::{BTreeMap, BTreeSet};

use kvfence_core::keys::BlockKey;
use kvfence_core::location::Placement;
use kvfence_core::ring::MemberState;

use super::stalls::{StallDecision, decide_on_stall};
use super::steps::{ReadBlocks, ReadStep};
use crate::outcome::Reason;
use crate::state::action::NodeId;
use crate::state::blocks::MAX_RETRY_COUNT;
use crate::state::context::{Context, Failure, Recovery, Responder};
use crate::state::ring::ViewId;

/// A run's search starts again for at most this many rings, so that a miss does not last as long as a cluster's start.
const MAX_RESTART_COUNT: u8 = 8;

/// The next requests for a run.
pub(super) enum Query {
    /// The node that most likely has the blocks. A get may stand in for its probe.
    Target(NodeId),
    /// The remaining candidates.
    Candidates(Vec<NodeId>),
}

/// What the nodes have said about one run under one ring.
#[derive(Default)]
struct Answers {
    view_id: ViewId,
    has_newer_ring: bool,
    /// The index of a block, and a node that does not have it.
    absences: BTreeSet<(usize, NodeId)>,
    /// The blocks whose targets are asked a second time.
    repeated_indexes: BTreeSet<usize>,
    /// The nodes that are not asked again, and why.
    failures: BTreeMap<NodeId, Reason>,
    /// The nodes whose requests were lost since the last decision, and why.
    losses: BTreeMap<NodeId, Reason>,
    loss_counts: BTreeMap<NodeId, u8>,
    /// A failure after which no node is asked, and the node that caused it, if one did.
    final_failure: Option<(Option<NodeId>, Reason)>,
    restart_count: u8,
}

impl Answers {
    fn is_absent(&self, index: usize, node: NodeId) -> bool {
        self.absences.contains(&(index, node))
    }

    /// Stops asking the nodes whose requests were lost too often. One round of requests counts once.
    fn count_losses(&mut self) {
        while let Some((node, reason)) = self.losses.pop_first() {
            let loss_count = self.loss_counts.entry(node).or_default();
            *loss_count += 1;
            if *loss_count > MAX_RETRY_COUNT {
                self.failures.insert(node, reason);
            }
        }
    }

    /// Returns the first target whose breaker is closed, for the placement with `run_key` and `anchor_key`.
    fn choose_target(&self, run_key: &BlockKey, anchor_key: &BlockKey, context: &Context) -> Option<NodeId> {
        let is_usable = |node: &NodeId| context.health.is_closed(*node) && !self.failures.contains_key(node);
        // The anchor's first member is the first target unless it takes no blocks, and is much cheaper to find.
        let is_target = |node: &NodeId| context.view.get_member(*node).state != MemberState::Standby;
        let first_target = context.view.find_owner(anchor_key).filter(is_target).filter(is_usable);
        first_target.or_else(|| {
            context.view.list_targets(Placement::new(run_key, anchor_key)).into_iter().find(is_usable)
        })
    }

    /// Returns why the candidate `node` is not asked about the run with `run_keys`.
    ///
    /// A slow node is avoided so that its blocks are recomputed and stored on a faster one. That gains nothing if it
    /// takes no blocks anyway, or if no other target does. A node without a lease rejects a request at once.
    fn find_failure(&self, node: NodeId, run_keys: &[BlockKey], context: &Context) -> Option<Reason> {
        self.failures.get(&node).copied().or_else(|| context.find_failure(node)).or_else(|| {
            context.health.find_cause(node).map(|cause| cause.to_reason()).filter(|&reason| {
                reason != Reason::NoLease
                    && context.view.get_member(node).state != MemberState::Standby
                    && self.choose_target(&run_keys[0], &run_keys[0], context).is_some()
            })
        })
    }

    /// Discards the targets' first answers about those blocks at `indexes` that have no unanswered candidate and may be
    /// moving. Returns whether there were any.
    fn repeat_targets(&mut self, indexes: &[usize], blocks: &ReadBlocks, context: &Context) -> bool {
        let (view, previous_count) = (&context.view, self.repeated_indexes.len());
        if view.is_stable() || self.has_newer_ring {
            return false;
        }
        for &index in indexes {
            let run_keys = blocks.get_run_keys(index);
            let candidates = view.list_candidates(run_keys);
            if candidates.iter().all(|&node| self.is_absent(index, node))
                && candidates.iter().any(|&node| view.get_member(node).state != MemberState::Active)
                && self.repeated_indexes.insert(index)
            {
                let targets =
                    run_keys.iter().flat_map(|key| view.list_targets(Placement::new(&run_keys[0], key)));
                targets.for_each(|node| _ = self.absences.remove(&(index, node)));
            }
        }
        self.repeated_indexes.len() > previous_count
    }

    /// Returns the next requests for the run's unlocated blocks at `indexes`, or else settles the needed ones.
    fn choose_query(
        &mut self,
        indexes: &[usize],
        blocks: &mut ReadBlocks,
        context: &mut Context,
    ) -> Option<Query> {
        let (first, run_keys) = (indexes[0], blocks.get_run_keys(indexes[0]));
        let anchor_keys = [run_keys.first(), run_keys[1..].last()].into_iter().flatten();
        let targets = anchor_keys.filter_map(|key| self.choose_target(&run_keys[0], key, context));
        if let Some(node) = { targets }.find(|&node| !self.is_absent(first, node)) {
            return Some(Query::Target(node));
        }
        self.choose_candidates(indexes, blocks, context)
    }

    /// The part of [`Self::choose_query`] that asks all remaining candidates at once.
    fn choose_candidates(
        &mut self,
        indexes: &[usize],
        blocks: &mut ReadBlocks,
        context: &mut Context,
    ) -> Option<Query> {
        let (first, run_keys) = (indexes[0], blocks.get_run_keys(indexes[0]));
        // The candidates of a block include those of the earlier blocks of its run.
        let indexes = if blocks.stops_at_hole() { &indexes[..1] } else { indexes };
        let mut unanswered_nodes =
            context.view.list_candidates(blocks.get_run_keys(indexes[indexes.len() - 1]));
        unanswered_nodes.retain(|&node| indexes.iter().any(|&index| !self.is_absent(index, node)));
        let is_usable = |&node: &NodeId| self.find_failure(node, run_keys, context).is_none();
        let usable_nodes = Vec::from_iter(unanswered_nodes.iter().copied().filter(is_usable));
        if !usable_nodes.is_empty() {
            return Some(Query::Candidates(usable_nodes));
        }
        let mut stalled_node = None;
        for &node in unanswered_nodes.iter().filter(|node| !self.failures.contains_key(node)) {
            match decide_on_stall(node, blocks, context) {
                StallDecision::Ask if context.find_failure(node).is_none() => {
                    return Some(Query::Candidates(vec![node]));
                }
                StallDecision::WaitUntil(end_time) => _ = stalled_node.get_or_insert((node, end_time)),
                _ => {}
            }
        }
        if let Some((node, end_time)) = stalled_node {
            blocks.set_node(first, node, &context.view);
            blocks.suspend_block(first);
            context.wait_for_stalled_node((blocks.call(), blocks.find_run(first)), end_time);
        } else if self.repeat_targets(indexes, blocks, context) {
            return self.choose_candidates(indexes, blocks, context);
        } else if !(self.has_newer_ring && context.wait_for_ring((blocks.call(), blocks.find_run(first)))) {
            self.settle_blocks(indexes, !unanswered_nodes.is_empty(), blocks, context);
        }
        None
    }

    /// Settles the blocks at `indexes`, about which no candidate is left to ask.
    fn settle_blocks(
        &self,
        indexes: &[usize],
        has_failure: bool,
        blocks: &mut ReadBlocks,
        context: &Context,
    ) {
        let mut failed_node = None;
        for &index in indexes {
            let (run_keys, is_unanswered) =
                (blocks.get_run_keys(index), |&node: &NodeId| !self.is_absent(index, node));
            if has_failure && !failed_node.as_ref().is_some_and(is_unanswered) {
                failed_node = context.view.list_candidates(run_keys).into_iter().find(is_unanswered);
            }
            let reason = match failed_node {
                Some(node) => {
                    self.find_failure(node, run_keys, context).expect("a usable candidate was asked")
                }
                None if self.has_newer_ring => Reason::RingChanged,
                None => Reason::NotFound,
            };
            failed_node.into_iter().for_each(|node| blocks.set_node(index, node, &context.view));
            blocks.settle(index, reason);
        }
    }
}

#[derive(Default)]
struct Search {
    answers: Answers,
    /// The number of the run's blocks in each node's unanswered probes.
    probe_counts: BTreeMap<NodeId, usize>,
}

/// The searches of one call, by run.
#[derive(Default)]
pub(super) struct Locator(BTreeMap<usize, Search>);

impl Locator {
    /// Returns the next requests for the run and its blocks that they name, or settles those that no node can supply.
    pub(super) fn choose_query(
        &mut self,
        run_index: usize,
        blocks: &mut ReadBlocks,
        context: &mut Context,
    ) -> Option<(Query, Vec<usize>)> {
        let first = blocks.list_blocks_in(run_index, ReadStep::Unlocated).next()?;
        let Search { answers, probe_counts } = self.0.entry(run_index).or_default();
        // Most runs that their first target lacks are behind the end of the prefix.
        let may_follow_hole = blocks.stops_at_hole()
            && !answers.absences.is_empty()
            && first == blocks.get_run(run_index).start
            && first.checked_sub(1).is_some_and(|previous| !blocks.is_located(previous));
        let has_gets = blocks.list_blocks_in(run_index, ReadStep::Requested).next().is_some();
        if may_follow_hole || !probe_counts.is_empty() || has_gets && answers.view_id != context.view.id() {
            return None;
        }
        // No request is outstanding, so all answers to those under an earlier ring are discarded.
        if answers.view_id != context.view.id() && answers.final_failure.is_none() {
            let restart_count = answers.restart_count + u8::from(answers.view_id != ViewId::default());
            let final_failure = (restart_count > MAX_RESTART_COUNT).then_some((None, Reason::RingChanged));
            *answers =
                Answers { view_id: context.view.id(), restart_count, final_failure, ..Answers::default() };
        }
        let indexes = Vec::from_iter(blocks.list_blocks_in(run_index, ReadStep::Unlocated));
        if let Some((node, reason)) = answers.final_failure {
            for index in indexes {
                node.into_iter().for_each(|node| blocks.set_node(index, node, &context.view));
                blocks.settle(index, reason);
            }
            return None;
        }
        answers.count_losses();
        // The blocks that the gets do not find will share the next requests.
        answers.choose_query(&indexes, blocks, context).filter(|_| !has_gets).map(|query| (query, indexes))
    }

    fn get_search(&mut self, index: usize, blocks: &mut ReadBlocks) -> &mut Search {
        let run_index = blocks.find_run(index);
        blocks.mark_run_changed(run_index);
        self.0.entry(run_index).or_default()
    }

    /// Records that a probe of `node` names the block at `index`.
    pub(super) fn record_probe(&mut self, index: usize, node: NodeId, blocks: &ReadBlocks) {
        *self.0.entry(blocks.find_run(index)).or_default().probe_counts.entry(node).or_default() += 1;
    }

    /// Records that the probe of [`Self::record_probe`] was answered or has failed.
    pub(super) fn record_probe_end(&mut self, index: usize, node: NodeId, blocks: &mut ReadBlocks) {
        let probe_counts = &mut self.get_search(index, blocks).probe_counts;
        match probe_counts.get_mut(&node) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = probe_counts.remove(&node),
        }
    }

    /// Records that `responder` does not have the block at `index`.
    pub(super) fn record_absence(&mut self, index: usize, responder: Responder, blocks: &mut ReadBlocks) {
        let answers = &mut self.get_search(index, blocks).answers;
        answers.has_newer_ring |= responder.has_newer_ring;
        answers.absences.insert((index, responder.node));
    }

    /// Records that a node could not say whether it has the block at `index`.
    pub(super) fn record_failure(&mut self, index: usize, failure: Failure, blocks: &mut ReadBlocks) {
        let (answers, node) = (&mut self.get_search(index, blocks).answers, failure.responder.node);
        answers.has_newer_ring |= failure.responder.has_newer_ring;
        match failure.recovery {
            Recovery::Repeat => _ = answers.losses.insert(node, failure.reason),
            Recovery::UseOtherNodes => _ = answers.failures.insert(node, failure.reason),
            Recovery::GiveUp => _ = answers.final_failure.get_or_insert((Some(node), failure.reason)),
        }
    }

    /// Searches again for the located block at `index`, which may have moved to a node that did not have it.
    pub(super) fn relocate_block(&mut self, index: usize, blocks: &mut ReadBlocks) {
        let Answers { absences, repeated_indexes, .. } = &mut self.get_search(index, blocks).answers;
        repeated_indexes.remove(&index);
        absences.extract_if((index, NodeId(0))..(index + 1, NodeId(0)), |_| true).for_each(drop);
        blocks.set_step(index, ReadStep::Unlocated);
    }

    pub(super) fn remove_settled_runs(&mut self, blocks: &mut ReadBlocks) {
        blocks.remove_settled_runs(&mut self.0);
    }

    /// Gives each unlocated block a node that its search waits for, which the outcome at a deadline then names.
    pub(super) fn assign_silent_nodes(&self, blocks: &mut ReadBlocks, context: &Context) {
        for (&run_index, search) in &self.0 {
            let Some(&node) = search.probe_counts.keys().next() else { continue };
            for index in Vec::from_iter(blocks.list_blocks_in(run_index, ReadStep::Unlocated)) {
                blocks.set_node(index, node, &context.view);
            }
        }
    }
}
