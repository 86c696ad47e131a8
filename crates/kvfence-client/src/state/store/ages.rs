//! Finds the oldest copy of each block whose tenant has a maximum age, so that a duplicate does not extend its life.
//!
//! The candidates hold every copy. A grant begins one inquiry for its run and the following ones, which are
//! new too, so a node gets one request however many of them it is a candidate for.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::Request;
use kvfence_core::time::Timestamp;

use crate::state::action::NodeId;
use crate::state::blocks::{Blocks, MAX_RETRY_COUNT};
use crate::state::context::{Context, Failure, Recovery, Responder};
use crate::state::pool::Pending;
use crate::state::ring::ViewId;
use crate::state::timers::Timer;

/// The requests for the blocks of consecutive runs.
struct Inquiry {
    runs: Range<usize>,
    /// The first block that it is about, and the node that has granted that one.
    first_index: usize,
    reserving_node: NodeId,
    /// From that block on, the age that the oldest known copy had at the call's start.
    ages: Vec<Duration>,
    /// The ring whose candidates were asked, and whether a node has a newer one.
    view_id: Option<ViewId>,
    has_newer_ring: bool,
    /// One entry for each unanswered request.
    silent_nodes: Vec<NodeId>,
    retry_count: u8,
    is_complete: bool,
}

impl Inquiry {
    /// Returns the blocks that each candidate of the current ring is asked about.
    fn list_questions(&self, blocks: &Blocks, context: &Context) -> BTreeMap<NodeId, Vec<usize>> {
        let mut questions = BTreeMap::<_, Vec<_>>::new();
        for run in self.runs.clone().map(|run_index| blocks.get_run(run_index)) {
            let indexes = run.start.max(self.first_index)..run.end;
            for node in context.view.list_candidates(blocks.get_run_keys(run.end - 1)) {
                // A node that had a copy of the run's last block would not have granted it.
                if run.end - 1 != self.first_index || node != self.reserving_node {
                    questions.entry(node).or_default().extend(indexes.clone());
                }
            }
        }
        questions
    }

    fn mark_runs_changed(&self, blocks: &mut Blocks) {
        self.runs.clone().for_each(|run_index| blocks.mark_run_changed(run_index));
    }
}

#[derive(Default)]
pub(super) struct AgeInquiries {
    /// By last run. No run is in two of them.
    inquiries: BTreeMap<usize, Inquiry>,
    /// When each inquiry stops waiting for answers, in that order.
    deadlines: VecDeque<(Timestamp, usize)>,
}

impl AgeInquiries {
    fn find_inquiry(&self, run_index: usize) -> Option<&Inquiry> {
        let (_, inquiry) = self.inquiries.range(run_index..).next()?;
        inquiry.runs.contains(&run_index).then_some(inquiry)
    }

    fn find_inquiry_mut(&mut self, run_index: usize) -> Option<&mut Inquiry> {
        let (_, inquiry) = self.inquiries.range_mut(run_index..).next()?;
        inquiry.runs.contains(&run_index).then_some(inquiry)
    }

    /// Records that `responder` has granted block `index` of a tenant with a maximum age.
    pub(super) fn add_block(
        &mut self,
        index: usize,
        responder: Responder,
        blocks: &Blocks,
        context: &mut Context,
    ) {
        let run_index = blocks.find_run(index);
        if self.find_inquiry(run_index).is_some() {
            return;
        }
        // Another piece of the run may be granted later, but its earlier settled blocks need no age.
        let first_index = (blocks.get_run(run_index).start..index)
            .find(|&earlier| !blocks.is_located(earlier))
            .unwrap_or(index);
        let joins_inquiry = |&later_index: &usize| {
            let run = blocks.get_run(later_index);
            // A run of one block takes a request less after its own grant.
            run.len() > 1
                && run.end - first_index <= MAX_REQUEST_BLOCKS
                && !blocks.is_located(run.end - 1)
                && self.find_inquiry(later_index).is_none()
        };
        let later_runs = run_index + 1..blocks.find_run(blocks.len());
        let last_run_index = later_runs.take_while(joins_inquiry).last().unwrap_or(run_index);
        // The commits need time too.
        let timeout = context.settings.stall_timeout.min(blocks.deadline().duration_since(context.now) / 2);
        self.deadlines.push_back((context.now + timeout, last_run_index));
        context.timers.set_time(Timer::Ages(blocks.call()), Some(self.deadlines[0].0));
        let inquiry = Inquiry {
            runs: run_index..last_run_index + 1,
            first_index,
            reserving_node: responder.node,
            ages: vec![Duration::ZERO; blocks.get_run(last_run_index).end - first_index],
            view_id: None,
            has_newer_ring: responder.has_newer_ring,
            silent_nodes: Vec::new(),
            retry_count: 0,
            is_complete: false,
        };
        self.inquiries.insert(last_run_index, inquiry);
    }

    /// Asks the candidates of the current ring, unless they have been asked.
    pub(super) fn advance_run(&mut self, run_index: usize, blocks: &mut Blocks, context: &mut Context) {
        let is_due = |inquiry: &&mut Inquiry| !inquiry.is_complete && inquiry.silent_nodes.is_empty();
        let Some(inquiry) = self.find_inquiry_mut(run_index).filter(is_due) else { return };
        if inquiry.view_id != Some(context.view.id()) {
            let is_first_round = inquiry.view_id.replace(context.view.id()).is_none();
            inquiry.has_newer_ring &= is_first_round;
            for (node, indexes) in inquiry.list_questions(blocks, context) {
                if context.find_failure(node).is_some() {
                    continue;
                }
                for indexes in indexes.chunks(MAX_REQUEST_BLOCKS) {
                    let batch = blocks.create_batch(context.pool.get_epoch(node), indexes, context.now);
                    let pending = Pending::Ages { call: blocks.call(), indexes: indexes.to_vec() };
                    context.send_request(node, Request::GetAges(batch), pending);
                    inquiry.silent_nodes.push(node);
                }
            }
        }
        inquiry.is_complete = inquiry.silent_nodes.is_empty()
            && !(inquiry.has_newer_ring && context.wait_for_ring((blocks.call(), run_index)));
        if inquiry.is_complete {
            inquiry.mark_runs_changed(blocks);
        }
    }

    /// Handles the end of a request about the blocks at `indexes`, which was sent `delay` after the call's start. A
    /// failed one has no `ages`.
    pub(super) fn record_ages(
        &mut self,
        indexes: &[usize],
        ages: &[Option<Duration>],
        delay: Duration,
        responder: Responder,
        blocks: &mut Blocks,
    ) {
        let Some(inquiry) = self.find_inquiry_mut(blocks.find_run(indexes[0])) else { return };
        for (index, age) in indexes.iter().zip(ages) {
            let oldest_age = &mut inquiry.ages[index - inquiry.first_index];
            *oldest_age = age.unwrap_or_default().saturating_sub(delay).max(*oldest_age);
        }
        inquiry.has_newer_ring |= responder.has_newer_ring;
        if let Some(position) = inquiry.silent_nodes.iter().position(|&node| node == responder.node) {
            inquiry.silent_nodes.swap_remove(position);
        }
        if inquiry.silent_nodes.is_empty() {
            blocks.mark_run_changed(inquiry.runs.start);
        }
    }

    /// Handles the failure of a request about the blocks at `indexes`. A lost one starts its inquiry again.
    pub(super) fn handle_failure(&mut self, indexes: &[usize], failure: Failure, blocks: &mut Blocks) {
        self.record_ages(indexes, &[], Duration::ZERO, failure.responder, blocks);
        if let Some(inquiry) = self.find_inquiry_mut(blocks.find_run(indexes[0]))
            && failure.recovery == Recovery::Repeat
            && inquiry.retry_count < MAX_RETRY_COUNT
            && inquiry.view_id.take().is_some()
        {
            inquiry.retry_count += 1;
        }
    }

    /// Ends the inquiries that are due.
    pub(super) fn handle_timeout(&mut self, blocks: &mut Blocks, context: &mut Context) {
        while let Some(&(deadline, run_index)) = self.deadlines.front()
            && deadline <= context.now
        {
            self.deadlines.pop_front();
            let Some(inquiry) = self.inquiries.get_mut(&run_index) else { continue };
            inquiry.is_complete = true;
            inquiry.mark_runs_changed(blocks);
            // An open breaker spares later stores this wait. A ping behind payload would look like a stall.
            for node in inquiry.silent_nodes.drain(..) {
                context.pool.watch_waiting_connections(node);
                if context.find_failure(node).is_none() && !context.pool.has_writes(node) {
                    context.request_ping(node);
                }
            }
        }
        context.timers.set_time(Timer::Ages(blocks.call()), self.deadlines.front().map(|entry| entry.0));
    }

    /// Returns the age that block `index` had at the call's start, or `None` while its candidates are being asked.
    pub(super) fn find_age(&self, index: usize, blocks: &Blocks) -> Option<Duration> {
        let Some(inquiry) = self.find_inquiry(blocks.find_run(index)) else { return Some(Duration::ZERO) };
        let age =
            index.checked_sub(inquiry.first_index).map_or(Duration::ZERO, |offset| inquiry.ages[offset]);
        inquiry.is_complete.then_some(age)
    }

    pub(super) fn remove_settled_runs(&mut self, blocks: &mut Blocks) {
        blocks.remove_settled_runs(&mut self.inquiries);
    }
}
