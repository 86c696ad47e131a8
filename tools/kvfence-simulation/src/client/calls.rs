//! Starts the workload's calls, holds their memory, and shows their results to the checker.

use std::time::Duration;

use kvfence_client::state::{CallId, CallRequest};
use kvfence_client::{BlockSource, KeyChain, Operation, Outcome, Reason, Status};
use kvfence_core::acceptance::ReceivedBlock;
use kvfence_core::checksum::BlockHasher;
use kvfence_core::message::Commit;
use kvfence_core::ring::Epoch;
use rand::Rng;

use super::Client;
use crate::checker::{Payload, Violation};
use crate::context::Context;
use crate::message::ClientMessage;
use crate::network::HostId;
use crate::workload::CallRecord;

/// A running process ends a call at most this long after its deadline.
const TIMER_PRECISION: Duration = Duration::from_millis(2);

/// The caller's memory for one block.
#[derive(Clone, Default)]
pub(super) struct Slot {
    payload: Option<Payload>,
    /// One for each upload of the block. Its status must hold for all of them.
    pub(super) attempt_ids: Vec<usize>,
    /// Whether the block has passed the final check.
    is_accepted: bool,
}

pub(super) struct RunningCall {
    pub(super) request: CallRequest,
    host: HostId,
    /// The true time of the call's start.
    started_at: Duration,
    pub(super) slots: Vec<Slot>,
}

impl RunningCall {
    /// Shows a block to the checker at the time at which it passed the final check.
    fn check_acceptance(&mut self, index: usize, status: Status, epoch: Epoch, context: &mut Context) {
        let (slot, keys) = (&mut self.slots[index], &self.request.keys);
        if !matches!(status, Status::Hit | Status::Committed)
            || std::mem::replace(&mut slot.is_accepted, true)
        {
            return;
        }
        context.checker.check_acceptance(self.host, epoch, self.started_at, context.network.now);
        context.checker.counters.commit_count += u64::from(status == Status::Committed);
        if self.request.operation == Operation::Restore {
            let name = (keys.identity().namespace(), keys.keys()[index]);
            context.checker.check_hit(self.host, name, epoch, slot.payload.as_ref(), context.network.now);
        }
    }
}

impl Client {
    pub fn schedule_arrival(&mut self, context: &mut Context) {
        let group = &context.groups[self.group_index];
        if group.load_factor > 0.0 {
            let interval = group.draw_interval(&mut self.request_random);
            self.schedule(interval, ClientMessage::Arrival(group.load_version), context);
        }
    }

    pub(super) fn start_request(&mut self, context: &mut Context) {
        let group = &context.groups[self.group_index];
        let mut keys = group.draw_request(&mut self.request_random);
        if self.draw_variation(context) {
            keys = keys.slice(self.request_random.random_range(0..=keys.len())..);
        }
        let operation = if self.draw_variation(context) { Operation::Lookup } else { Operation::Restore };
        let allow_holes = self.draw_variation(context);
        if context.network.draw_chance(context.network.noise.reset) {
            self.state.handle_credential_version(
                context.network.read_clock(self.host),
                context.network.allocate_id(),
            );
        }
        self.start_call(operation, keys, allow_holes, context);
        self.schedule_arrival(context);
    }

    pub(super) fn start_store(&mut self, keys: KeyChain, context: &mut Context) {
        self.start_call(Operation::Store, keys, false, context);
    }

    pub fn start_call(
        &mut self,
        operation: Operation,
        keys: KeyChain,
        allow_holes: bool,
        context: &mut Context,
    ) {
        let (now, workload) =
            (context.network.read_clock(self.host), context.groups[self.group_index].workload);
        let slots = vec![Slot::default(); keys.len()];
        let request = CallRequest {
            operation,
            keys,
            started_at: now,
            timeout: workload.timeout,
            allow_holes,
            lookup_mode: Default::default(),
        };
        let id = self.state.handle_call(now, request.clone());
        let delay = context.network.convert_to_delay(self.host, now + workload.timeout);
        self.schedule(delay, ClientMessage::Deadline(id), context);
        match operation {
            Operation::Lookup => self.unchecked_blocks.extend((0..slots.len()).map(|index| (id, index))),
            Operation::Restore => context.checker.counters.get_count += slots.len() as u64,
            _ => {}
        }
        self.calls
            .insert(id, RunningCall { request, host: self.host, started_at: context.network.now, slots });
        if context.network.draw_chance(workload.variation_probability) {
            // A call on an idle cluster takes a few round trips.
            let delay = context.network.draw_duration(12 * context.settings.node_link.delay);
            self.schedule(delay, ClientMessage::Cancel(id), context);
        }
    }

    /// Writes `payload` to the caller's memory, and returns it as a block of the size that the link was charged.
    pub(super) fn write_block(
        &mut self,
        id: CallId,
        index: usize,
        commit: Commit,
        payload: &Payload,
        context: &mut Context,
    ) -> Option<ReceivedBlock> {
        let call = self.calls.get_mut(&id)?;
        let (identity, key) = (call.request.keys.identity(), call.request.keys.keys()[index]);
        context.checker.check_tenant(identity.namespace(), payload);
        context.checker.report_if(call.slots[index].is_accepted, Violation::OverwrittenHit);
        call.slots[index].payload = Some(*payload);
        self.unchecked_blocks.push((id, index));
        let mut hasher = BlockHasher::new(&key);
        // The last word counts for the rest of the block, so the checksum is that of `payload`.
        let (head, last_word) = payload.split_last_chunk().expect("a payload has 8 bytes");
        hasher.update(head);
        hasher.update_folded(identity.block_bytes() - head.len(), |register| {
            (u64::from_le_bytes(*last_word) ^ register).to_le_bytes()
        });
        Some(ReceivedBlock { echoed_key: key, commit, hasher })
    }

    pub(super) fn check_accepted_blocks(&mut self, context: &mut Context) {
        self.unchecked_blocks.retain(|&(id, index)| {
            let Some(call) = self.calls.get_mut(&id) else { return false };
            let result = self.state.find_block_result(id, index);
            result.inspect(|&(status, epoch)| call.check_acceptance(index, status, epoch, context)).is_none()
        });
    }

    pub(super) fn finish_call(&mut self, id: CallId, outcome: &Outcome, context: &mut Context) {
        let Some(mut call) = self.calls.remove(&id) else {
            return context.checker.report_if(true, Violation::RepeatedResult);
        };
        assert_eq!(outcome.blocks.len(), call.slots.len(), "the outcome has a result for each block");
        let mut stored_blocks = 0;
        for (index, block) in outcome.blocks.iter().enumerate() {
            if let Some(member) = &block.member {
                call.check_acceptance(index, block.status, member.epoch, context);
            }
            if block.reason == Reason::NotFound {
                let keys = &call.request.keys;
                context.checker.record_miss(keys.identity().namespace(), keys.keys()[index], call.started_at);
            }
            let counters = &mut context.checker.counters;
            counters.cached_hit_count += u64::from(block.source == Some(BlockSource::HostCache));
            counters.rejected_hit_count +=
                u64::from(matches!(block.status, Status::Corrupt | Status::Fenced));
            let is_stored =
                matches!(block.status, Status::Committed | Status::AlreadyPresent | Status::InProgress);
            stored_blocks += usize::from(is_stored);
            for &attempt_id in &call.slots[index].attempt_ids {
                let may_be_committed = matches!(block.status, Status::Committed | Status::Unknown);
                context.checker.record_store_result(attempt_id, may_be_committed);
            }
        }
        let (network, CallRequest { operation, keys, started_at, timeout, .. }) =
            (&context.network, call.request);
        let is_late = network.read_clock(self.host) > started_at + timeout + TIMER_PRECISION
            && network.now > network.get_pause_end(self.host) + TIMER_PRECISION;
        context.checker.report_if(is_late, Violation::LateCall);
        let is_store = operation == Operation::Store;
        context.groups[self.group_index].records.push(CallRecord {
            is_store,
            started_at: call.started_at,
            latency: network.now - call.started_at,
            requested_blocks: keys.len(),
            successful_blocks: if is_store { stored_blocks } else { outcome.prefix_blocks },
            miss_reason: outcome
                .blocks
                .get(outcome.prefix_blocks)
                .filter(|_| !is_store)
                .map(|block| block.reason),
        });
        if !is_store && outcome.prefix_blocks < keys.len() {
            let keys = keys.slice(outcome.prefix_blocks..);
            match context.groups[self.group_index].workload.compute_time_per_block * keys.len() as u32 {
                Duration::ZERO => self.start_store(keys, context),
                compute_time => self.schedule(compute_time, ClientMessage::Computed(keys), context),
            }
        }
    }
}
