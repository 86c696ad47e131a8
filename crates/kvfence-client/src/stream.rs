//! Transfers through a bounded ring of the caller's slots, for memory that the client cannot address.
//!
//! A *stream* is one restore or store of any length. The ring splits it into calls of one slot each, and
//! passes slots to the caller as [`Batch`]es, so that the caller's copies overlap the network.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Condvar};
use std::time::{Duration, Instant};

use kvfence_core::keys::KeyChain;

use crate::client::{Client, UsageError};
use crate::memory::{Destination, Source};
use crate::outcome::{BlockOutcome, Outcome, Reason};
use crate::pending::{Call, Pending};
use crate::sync::Mutex;

/// The resolution of the timeout of a stream that waits for a slot.
const MIN_EXPIRY_WAIT: Duration = Duration::from_millis(5);

/// The memory of one slot.
pub trait Slot: Source + Destination {
    /// Makes the segments cover `byte_count` bytes, at most the `slot_bytes` of the ring.
    fn set_length(&mut self, byte_count: usize);
}

impl Slot for Vec<u8> {
    fn set_length(&mut self, byte_count: usize) {
        self.resize(byte_count, 0);
    }
}

/// What the streams of a ring do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// A batch holds verified hits. The caller copies them out, and releasing it frees the slot.
    Restore,
    /// A batch is empty. The caller fills it, and releasing it stores its bytes.
    Store,
}

/// Names a stream within its ring.
pub type StreamId = u64;

/// A slot that the caller owns until [`SlotRing::release`]. A stream's batches arrive in order.
#[must_use = "a stream ends only after its batches are released"]
pub struct Batch<B> {
    stream: StreamId,
    blocks: std::ops::Range<usize>,
    slot_index: usize,
    buffer: B,
}

impl<B> Batch<B> {
    /// The stream that the blocks belong to.
    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// The blocks at the start of the slot, as indices into the stream's keys.
    pub fn blocks(&self) -> std::ops::Range<usize> {
        self.blocks.clone()
    }

    /// The slot's index in the list that the ring was created with.
    pub fn slot_index(&self) -> usize {
        self.slot_index
    }

    /// The slot's memory.
    pub fn buffer_mut(&mut self) -> &mut B {
        &mut self.buffer
    }
}

/// What [`SlotRing::receive`] returns.
pub enum Event<B> {
    /// A slot for the caller to empty or fill.
    Batch(Batch<B>),
    /// The stream's calls have ended and its batches are released. In a restore, exactly the delivered
    /// blocks are hits.
    End(StreamId, Outcome),
}

/// Shares slots among streams. Dropping it cancels them.
///
/// Free slots go to the stream with the fewest blocks left, and no stream holds more than three quarters of
/// them, so that a short stream passes a long or stalled one.
pub struct SlotRing<B: Slot>(Arc<Shared<B>>);

struct Shared<B> {
    state: Mutex<State<B>>,
    has_events: Condvar,
}

struct State<B> {
    /// `None` after [`SlotRing::release_client`].
    client: Option<Arc<Client>>,
    direction: Direction,
    slot_bytes: usize,
    max_slots_per_stream: usize,
    /// The lowest index is used first, so that the caller can merge the copies of adjacent slots.
    free_slots: BTreeMap<usize, B>,
    streams: BTreeMap<StreamId, Stream<B>>,
    /// The streams that may take a slot, by their number of blocks left.
    waiting_streams: BTreeSet<(usize, StreamId)>,
    /// The streams with blocks left, by deadline.
    deadlines: BTreeSet<(Duration, StreamId)>,
    next_stream: StreamId,
    clock: CallClock,
    events: VecDeque<Event<B>>,
    /// Calls that still need their callback, which must not be registered under the lock.
    new_calls: Vec<(StreamId, usize, Call)>,
}

struct Stream<B> {
    keys: KeyChain,
    results: Vec<BlockOutcome>,
    /// The first block that has no slot yet.
    next_block: usize,
    /// No block from here on is transferred or delivered. A miss or a cancellation lowers it.
    end_block: usize,
    slot_count: usize,
    /// Its number of blocks left at the last [`State::index_stream`].
    indexed_count: usize,
    /// By first block: the slot's index and the call. An ended restore waits here for its predecessors.
    calls: BTreeMap<usize, (usize, Pending<B>)>,
    /// A time on the ring's `CallClock`.
    deadline: Duration,
    submitted_at: Instant,
}

/// Advances while any call of the ring runs. A stream that waits for a slot therefore spends its timeout on
/// the other streams' calls, and none spends it while the ring waits only for the caller.
struct CallClock {
    running_count: usize,
    /// The time at `running_since`, or the present time if no call runs.
    elapsed: Duration,
    running_since: Instant,
}

impl CallClock {
    fn get_time(&self) -> Duration {
        if self.running_count == 0 { self.elapsed } else { self.elapsed + self.running_since.elapsed() }
    }

    fn start_call(&mut self) {
        if self.running_count == 0 {
            self.running_since = Instant::now();
        }
        self.running_count += 1;
    }

    fn finish_call(&mut self) {
        if self.running_count == 1 {
            self.elapsed = self.get_time();
        }
        self.running_count -= 1;
    }
}

impl<B: Slot> SlotRing<B> {
    /// Creates a ring of `slots`, each of which can hold `slot_bytes`.
    ///
    /// # Panics
    /// If `slots` is empty.
    pub fn new(client: Arc<Client>, direction: Direction, slots: Vec<B>, slot_bytes: usize) -> Self {
        assert!(!slots.is_empty(), "a ring needs at least one slot");
        let state = State {
            client: Some(client),
            direction,
            slot_bytes,
            max_slots_per_stream: (slots.len() * 3 / 4).max(1),
            free_slots: slots.into_iter().enumerate().collect(),
            streams: BTreeMap::new(),
            waiting_streams: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            next_stream: 0,
            clock: CallClock { running_count: 0, elapsed: Duration::ZERO, running_since: Instant::now() },
            events: VecDeque::new(),
            new_calls: Vec::new(),
        };
        Self(Arc::new(Shared { state: Mutex::new(state), has_events: Condvar::new() }))
    }

    /// Starts a stream. `timeout` elapses while any call of the ring runs, not while all wait for the caller.
    pub fn submit(&self, keys: &KeyChain, timeout: Duration) -> Result<StreamId, UsageError> {
        self.0.update(|state| {
            let block_bytes = keys.identity().block_bytes();
            if block_bytes > state.slot_bytes {
                let actual = state.slot_bytes;
                return Err(UsageError::BufferTooSmall { actual, block_count: 1, expected: block_bytes });
            }
            let id = state.next_stream;
            state.next_stream += 1;
            let stream = Stream {
                keys: keys.clone(),
                results: vec![state.direction.create_result(Reason::BehindHole); keys.len()],
                next_block: 0,
                end_block: keys.len(),
                slot_count: 0,
                indexed_count: 0,
                calls: BTreeMap::new(),
                deadline: state.clock.get_time().saturating_add(timeout),
                submitted_at: Instant::now(),
            };
            state.streams.insert(id, stream);
            state.index_stream(id);
            // A waiting `receive` must learn of the new deadline.
            self.0.has_events.notify_all();
            Ok(id)
        })
    }

    /// Waits up to `timeout` for an event, and returns all that are ready.
    pub fn receive(&self, timeout: Duration) -> Vec<Event<B>> {
        let started_at = Instant::now();
        loop {
            // No call's end is due at the deadline of a stream that has no slot.
            let (next_stream, expiry_wait) =
                self.0.update(|state| (state.next_stream, state.find_expiry_wait()));
            let wait = timeout.saturating_sub(started_at.elapsed()).min(expiry_wait);
            let mut state = self.0.state.wait_while(&self.0.has_events, wait, |state| {
                state.events.is_empty() && state.next_stream == next_stream
            });
            if !state.events.is_empty() || started_at.elapsed() >= timeout {
                return state.events.drain(..).collect();
            }
        }
    }

    /// Returns batches of this ring. To discard a store's batch instead of storing it, cancel its stream first.
    pub fn release(&self, batches: impl IntoIterator<Item = Batch<B>>) {
        self.0.update(|state| {
            for batch in batches {
                let is_active =
                    state.streams.get(&batch.stream).is_some_and(|s| batch.blocks.end <= s.end_block);
                if state.direction == Direction::Store && is_active {
                    state.start_call(batch);
                } else {
                    state.free_slot(batch.stream, batch.slot_index, batch.buffer);
                }
            }
        });
    }

    /// Ends the stream's calls and starts no more. Batches that were delivered must still be released.
    pub fn cancel(&self, id: StreamId) {
        self.0.update(|state| {
            let cancelled = state.direction.create_result(Reason::Cancelled);
            if let Some(stream) = state.streams.get_mut(&id) {
                let untransferred =
                    stream.results.iter_mut().filter(|each| each.reason == Reason::BehindHole);
                untransferred.for_each(|each| *each = cancelled.clone());
                stream.stop_at(0);
            }
            state.index_stream(id);
        });
    }

    /// Lets go of a closed client, so that its threads can end before the ring. Later calls count as cancelled.
    pub fn release_client(&self) {
        let client = self.0.state.lock().client.take();
        drop(client);
    }
}

impl<B: Slot> Drop for SlotRing<B> {
    fn drop(&mut self) {
        // A callback may hold the state for longer, but the calls must let go of the slots now.
        let mut state = self.0.state.lock();
        state.streams.clear();
        state.waiting_streams.clear();
        state.deadlines.clear();
    }
}

impl Direction {
    fn create_result(self, reason: Reason) -> BlockOutcome {
        let status = if self == Self::Restore { reason.to_read_status() } else { reason.to_store_status() };
        BlockOutcome { status, reason, member: None, source: None }
    }
}

impl<B: Slot> Shared<B> {
    /// Applies `change`, and then does all that has become possible.
    fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut State<B>) -> T) -> T {
        let (result, mut new_calls) = self.apply_change(change);
        while let Some((id, first_block, call)) = new_calls.pop() {
            // The callback of an ended call would run at once, and recurse for each waiting stream.
            if call.is_done() {
                new_calls.extend(self.apply_change(|state| state.finish_call(id, first_block)).1);
            } else {
                self.watch_call(id, first_block, &call);
            }
        }
        result
    }

    /// Returns the result of `change`, and the calls that have started.
    fn apply_change<T>(&self, change: impl FnOnce(&mut State<B>) -> T) -> (T, Vec<(StreamId, usize, Call)>) {
        let mut state = self.state.lock();
        let result = change(&mut state);
        state.expire_streams();
        state.assign_slots();
        let new_calls = std::mem::take(&mut state.new_calls);
        if !state.events.is_empty() {
            self.has_events.notify_all();
        }
        (result, new_calls)
    }

    fn watch_call(self: &Arc<Self>, id: StreamId, first_block: usize, call: &Call) {
        let shared = Arc::downgrade(self);
        call.on_done(move || {
            if let Some(shared) = shared.upgrade() {
                shared.update(|state| state.finish_call(id, first_block));
            }
        });
    }
}

impl<B> Stream<B> {
    fn stop_at(&mut self, end_block: usize) {
        self.end_block = self.end_block.min(end_block);
        self.calls.range(self.end_block..).for_each(|(_, (_, pending))| pending.call().cancel());
    }
}

impl<B: Slot> State<B> {
    /// Returns a time before which no stream with blocks left reaches its deadline.
    fn find_expiry_wait(&self) -> Duration {
        let deadline = self.deadlines.first().map_or(Duration::MAX, |entry| entry.0);
        deadline.saturating_sub(self.clock.get_time()).max(MIN_EXPIRY_WAIT)
    }

    /// Gives no further slot to a stream whose deadline has passed. Its running calls end by themselves.
    fn expire_streams(&mut self) {
        let now = self.clock.get_time();
        while let Some(&(_, id)) = self.deadlines.first().filter(|entry| entry.0 <= now) {
            let stream = self.streams.get_mut(&id).expect("an indexed stream exists");
            let result = self.direction.create_result(Reason::Deadline);
            // As in any restore, the blocks behind the first failure are skipped.
            let end =
                if self.direction == Direction::Restore { stream.next_block + 1 } else { stream.end_block };
            stream.results[stream.next_block..end].fill(result);
            stream.end_block = stream.next_block;
            self.index_stream(id);
        }
    }

    fn assign_slots(&mut self) {
        while let Some(&(_, id)) = self.waiting_streams.first()
            && let Some((slot_index, mut buffer)) = self.free_slots.pop_first()
        {
            let stream = self.streams.get_mut(&id).expect("an indexed stream exists");
            let block_bytes = stream.keys.identity().block_bytes();
            let blocks =
                stream.next_block..stream.end_block.min(stream.next_block + self.slot_bytes / block_bytes);
            buffer.set_length(blocks.len() * block_bytes);
            stream.next_block = blocks.end;
            stream.slot_count += 1;
            self.index_stream(id);
            let batch = Batch { stream: id, blocks, slot_index, buffer };
            match self.direction {
                Direction::Restore => self.start_call(batch),
                Direction::Store => self.events.push_back(Event::Batch(batch)),
            }
        }
    }

    fn start_call(&mut self, Batch { stream: id, blocks, slot_index, buffer }: Batch<B>) {
        let stream = self.streams.get_mut(&id).expect("a stream outlives its slots");
        let Some(client) = &self.client else {
            let cancelled = self.direction.create_result(Reason::Cancelled);
            if self.direction == Direction::Store {
                stream.results[blocks].fill(cancelled);
            } else {
                stream.results[blocks.start] = cancelled;
                stream.stop_at(blocks.start);
            }
            return self.free_slot(id, slot_index, buffer);
        };
        self.clock.start_call();
        let timeout = stream.deadline.saturating_sub(self.clock.get_time());
        let keys = stream.keys.slice(blocks.clone());
        let pending = match self.direction {
            Direction::Restore => client.submit_restore(&keys, buffer, timeout),
            // Every call has the start time of the stream, because a purge must cover a put that began before it.
            Direction::Store => {
                let timeout = timeout.saturating_add(stream.submitted_at.elapsed());
                client.submit_store_since(&keys, buffer, timeout.into(), stream.submitted_at)
            }
        };
        let pending = pending.expect("a slot keeps the length that the ring has set");
        self.new_calls.push((id, blocks.start, pending.call().clone()));
        stream.calls.insert(blocks.start, (slot_index, pending));
    }

    fn finish_call(&mut self, id: StreamId, first_block: usize) {
        // A restore's callback can run after its stream has ended.
        self.clock.finish_call();
        let Some(stream) = self.streams.get_mut(&id) else { return };
        if self.direction == Direction::Store {
            let (slot_index, pending) = stream.calls.remove(&first_block).expect("a store ends once");
            let (outcome, buffer) = pending.finish();
            stream.results[first_block..][..outcome.blocks.len()].clone_from_slice(&outcome.blocks);
            return self.free_slot(id, slot_index, buffer);
        }
        // An earlier callback may have seen this call end and delivered it.
        if let Some((_, pending)) = stream.calls.get(&first_block) {
            let outcome = pending.call().wait();
            if outcome.prefix_blocks < outcome.blocks.len() {
                stream.stop_at(first_block + outcome.prefix_blocks + 1);
            }
        }
        self.deliver_restores(id);
        self.index_stream(id);
    }

    /// Delivers the ended calls that have no running predecessor.
    fn deliver_restores(&mut self, id: StreamId) {
        while let Some(stream) = self.streams.get_mut(&id)
            && let Some(entry) = stream.calls.first_entry().filter(|entry| entry.get().1.call().is_done())
        {
            let (first_block, (slot_index, pending)) = entry.remove_entry();
            let (outcome, buffer) = pending.finish();
            let mut hit_count = 0;
            if first_block < stream.end_block {
                hit_count = outcome.prefix_blocks;
                let known = &outcome.blocks[..outcome.blocks.len().min(hit_count + 1)];
                stream.results[first_block..][..known.len()].clone_from_slice(known);
                if hit_count < outcome.blocks.len() {
                    stream.stop_at(first_block + hit_count);
                }
            }
            if hit_count == 0 {
                self.free_slot(id, slot_index, buffer);
            } else {
                let blocks = first_block..first_block + hit_count;
                self.events.push_back(Event::Batch(Batch { stream: id, blocks, slot_index, buffer }));
            }
        }
    }

    fn free_slot(&mut self, id: StreamId, slot_index: usize, buffer: B) {
        self.streams.get_mut(&id).expect("a stream outlives its slots").slot_count -= 1;
        self.free_slots.insert(slot_index, buffer);
        self.index_stream(id);
    }

    /// Call this after a change of the stream's blocks left or slots. Ends the stream if it has neither.
    fn index_stream(&mut self, id: StreamId) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let block_count = stream.end_block.saturating_sub(stream.next_block);
        self.waiting_streams.remove(&(std::mem::replace(&mut stream.indexed_count, block_count), id));
        if block_count > 0 {
            self.deadlines.insert((stream.deadline, id));
            self.waiting_streams
                .extend((stream.slot_count < self.max_slots_per_stream).then_some((block_count, id)));
            return;
        }
        self.deadlines.remove(&(stream.deadline, id));
        if stream.slot_count == 0
            && let Some(stream) = self.streams.remove(&id)
        {
            self.events.push_back(Event::End(id, Outcome::from_blocks(stream.results)));
        }
    }
}
