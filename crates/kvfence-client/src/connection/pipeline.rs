//! What one connection has yet to request, to upload and to hear back.
//!
//! Only a window of blocks is requested ahead. That bounds the work that a cancelled call wastes,
//! the node's queue, and the time that one call can make another wait.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock};
use kvfence_core::health::HealthSample;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{Request, ReservationId};
use kvfence_core::time::Timestamp;

use super::PongSender;
use super::task::Task;
use crate::call::{CallState, Operation};
use crate::outcome::Reason;

/// The most calls that wait on one connection.
const MAX_TASK_COUNT: usize = 4096;
/// The most requests that await a reply on one connection.
const MAX_REQUEST_COUNT: usize = 1024;
const MIN_WINDOW_BYTES: usize = 4 << 20;
/// The least window for a call on several connections, which cover each other's pauses. Requesting
/// later spreads the blocks better.
const MIN_SHARED_WINDOW_BYTES: usize = 2 << 20;
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// The window covers one round trip at this rate, which is about the most that one TCP stream reaches.
const STREAM_BYTES_PER_SECOND: f64 = 4e9;
/// A block takes at least this much of the window, which bounds the number of small blocks in it.
const MIN_BLOCK_CHARGE: usize = 16 << 10;
/// A store lets its connection's restores go first for this long, and for at most this share of its timeout.
const MAX_STORE_DELAY: Duration = Duration::from_millis(30);
const MAX_STORE_DELAY_SHARE: f64 = 0.125;

/// Blocks of one call, in ascending order.
pub(super) struct Blocks {
    pub(super) call: Arc<CallState>,
    pub(super) indexes: VecDeque<usize>,
}

impl Blocks {
    pub(super) fn from_index(call: Arc<CallState>, index: usize) -> Self {
        Self { call, indexes: VecDeque::from([index]) }
    }

    pub(super) fn fail(self, reason: Reason) {
        self.call.fail(self.indexes, reason);
    }
}

/// The reply that a request expects.
pub(super) enum Expected {
    /// The answers to a get, lookup or reserve, as the call's operation says.
    Batch(Blocks),
    Commit(Blocks),
    /// A pong that renews the lease of an answer.
    Renewal(Box<Answer>),
    Pong(PongSender),
}

pub(super) struct SentRequest {
    pub(super) request_id: u64,
    pub(super) sent_at: Timestamp,
    pub(super) expected: Expected,
}

/// An answer that has yet to pass the client's final check.
pub(super) struct Answer {
    pub(super) call: Arc<CallState>,
    /// The result of each block if the check passes.
    pub(super) results: Vec<(usize, Reason)>,
    /// The payload's hash, for a restored block.
    pub(super) block: Option<ReceivedBlock>,
    pub(super) evidence: LeaseEvidence,
}

impl Answer {
    pub(super) fn fail(&self, reason: Reason) {
        self.call.fail(self.results.iter().map(|&(index, _)| index), reason);
    }
}

/// A reserved block whose commit or abort is not queued yet.
#[derive(Clone)]
pub(super) struct Upload {
    pub(super) call: Arc<CallState>,
    pub(super) index: usize,
    pub(super) reservation: ReservationId,
}

#[derive(Default)]
pub(super) struct Pipeline {
    /// Blocks not yet requested: small reads first, and otherwise in the order of their calls.
    tasks: VecDeque<Task>,
    /// In the order of their replies.
    pub(super) requests: VecDeque<SentRequest>,
    pub(super) uploads: VecDeque<Upload>,
    /// Answers that outlasted their lease and need a ping.
    pub(super) expired_answers: Vec<Answer>,
    /// Unsent pings that belong to no call.
    pub(super) pings: Vec<PongSender>,
    /// The next report to this node, if it is a monitor.
    pub(super) health_samples: Vec<HealthSample>,
    /// Unsent reports of blocks that failed their checksum.
    pub(super) corruption_reports: Vec<Request>,
    /// The block whose payload is arriving.
    pub(super) arriving: Option<Blocks>,
    /// The part of the read window and of the write window that is in use.
    window_use: [usize; 2],
    min_round_trip: Option<Duration>,
}

fn get_direction(call: &CallState) -> usize {
    usize::from(call.operation == Operation::Store)
}

fn get_charge(call: &CallState) -> usize {
    if call.operation == Operation::Lookup { 0 } else { call.block_bytes().max(MIN_BLOCK_CHARGE) }
}

impl Pipeline {
    pub(super) fn push_task(&mut self, task: Task) -> bool {
        self.tasks.retain(Task::is_needed);
        let has_room = self.tasks.len() < MAX_TASK_COUNT;
        if has_room {
            let position = if task.call.is_small_read() {
                self.tasks.partition_point(|task| task.call.is_small_read())
            } else {
                self.tasks.len()
            };
            self.tasks.insert(position, task);
        }
        has_room
    }

    pub(super) fn get_backlog_bytes(&self) -> usize {
        let queued =
            self.tasks.iter().map(|task| task.estimate_block_count() * task.call.get_transfer_bytes());
        queued.chain(self.window_use).sum()
    }

    pub(super) fn observe_round_trip(&mut self, round_trip: Duration) {
        self.min_round_trip = Some(self.min_round_trip.map_or(round_trip, |known| known.min(round_trip)));
    }

    pub(super) fn get_min_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or_default()
    }

    fn compute_window_bytes(&self, task: &Task) -> usize {
        let round_trip_bytes = (self.get_min_round_trip().as_secs_f64() * STREAM_BYTES_PER_SECOND) as usize;
        let min_bytes = if task.is_shared() { MIN_SHARED_WINDOW_BYTES } else { MIN_WINDOW_BYTES };
        (2 * round_trip_bytes).clamp(min_bytes, MAX_WINDOW_BYTES)
    }

    /// Whether `task` may request blocks now. If not, a reply or an upload is due that changes this.
    fn can_request(&self, task: &Task) -> bool {
        let call = &task.call;
        // Refilling only a half-empty window keeps the batches of small blocks large. Taking more than
        // an even share only into an empty one leaves blocks for the connections that start later.
        let max_use = if task.has_share() { self.compute_window_bytes(task) / 2 } else { 0 };
        let has_room = get_charge(call) == 0 || self.window_use[get_direction(call)] <= max_use;
        let is_restoring = self.window_use[0] > 0 || self.arriving.is_some();
        let is_delayed = || {
            let delay = MAX_STORE_DELAY.min(call.get_timeout().mul_f64(MAX_STORE_DELAY_SHARE));
            call.started_at.elapsed() < delay
        };
        has_room && !(call.operation == Operation::Store && is_restoring && is_delayed())
    }

    /// Removes the next blocks to request from the queue and charges them to their window.
    pub(super) fn pop_batch(&mut self) -> Option<Blocks> {
        loop {
            self.tasks.retain(Task::is_needed);
            if self.requests.len() >= MAX_REQUEST_COUNT {
                return None;
            }
            let position = self.tasks.iter().position(|task| self.can_request(task))?;
            let window_bytes = self.compute_window_bytes(&self.tasks[position]);
            let task = &mut self.tasks[position];
            let (charge, window_use) =
                (get_charge(&task.call), &mut self.window_use[get_direction(&task.call)]);
            let block_limit =
                window_bytes.saturating_sub(*window_use).checked_div(charge).unwrap_or(usize::MAX);
            // Another connection may have taken the last blocks meanwhile.
            let indexes = task.take_batch(block_limit.clamp(1, MAX_REQUEST_BLOCKS));
            if !indexes.is_empty() {
                *window_use += indexes.len() * charge;
                return Some(Blocks { call: task.call.clone(), indexes });
            }
        }
    }

    /// Returns the window share of `block_count` blocks of `call`.
    pub(super) fn release_window(&mut self, call: &CallState, block_count: usize) {
        self.window_use[get_direction(call)] -= block_count * get_charge(call);
    }

    pub(super) fn has_tasks(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.tasks.is_empty()
            && self.requests.is_empty()
            && self.uploads.is_empty()
            && self.arriving.is_none()
            && self.expired_answers.is_empty()
            && self.pings.is_empty()
    }

    /// Whether a restore or lookup is waiting for this connection.
    pub(super) fn has_waiting_read(&self) -> bool {
        let requested = self.requests.iter().filter_map(|request| match &request.expected {
            Expected::Batch(blocks) => Some(&blocks.call),
            Expected::Renewal(answer) => Some(&answer.call),
            Expected::Commit(_) | Expected::Pong(_) => None,
        });
        let others =
            self.tasks.iter().map(|task| &task.call).chain(self.arriving.iter().map(|blocks| &blocks.call));
        requested.chain(others).any(|call| call.operation != Operation::Store)
    }

    pub(super) fn fail_all(self, reason: Reason) {
        self.arriving.into_iter().for_each(|blocks| blocks.fail(reason));
        self.tasks.iter().for_each(|task| task.call.fail(task.take_all(), reason));
        self.uploads.iter().for_each(|upload| upload.call.fail([upload.index], reason));
        self.expired_answers.iter().for_each(|answer| answer.fail(reason));
        for request in self.requests {
            match request.expected {
                Expected::Batch(blocks) | Expected::Commit(blocks) => blocks.fail(reason),
                Expected::Renewal(answer) => answer.fail(reason),
                Expected::Pong(_) => {}
            }
        }
    }
}
