//! The event queue, the hosts' clocks and pauses, and the links between hosts.

mod stream;

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use kvfence_core::time::Timestamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
pub use stream::{CHUNK_BYTES, Link, PACKET_BYTES};
use stream::{Connection, StreamEvent};

pub use crate::ids::{HostId, SocketId};
use crate::message::Message;

/// The host of the membership store.
pub const STORE_HOST: HostId = 0;

/// The longest delay of a slow message, and the longest pause between two steps.
const MAX_STALL: Duration = Duration::from_secs(14);

/// The probabilities of the faults that need no schedule.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    /// That a membership message or a packet is lost.
    pub loss: f64,
    /// That a membership message takes seconds.
    pub delay: f64,
    /// That a segment of a connection takes seconds.
    pub stream_delay: f64,
    /// That a connection is reset in place of a frame, and that the credential changes before a call.
    pub reset: f64,
    /// That a response also arrives for another request, as from a defective node.
    pub misdirection: f64,
    /// That a process pauses between two steps.
    pub pause: f64,
    /// That a bit of a payload flips.
    pub corruption: f64,
}

struct Host {
    clock_rate: f64,
    /// The true time that the clock has not counted.
    frozen_duration: Duration,
    paused_until: Duration,
    link: Link,
    /// The true times at which the link's queues are empty.
    egress_free_at: Duration,
    ingress_free_at: Duration,
}

enum Event {
    Process(HostId, Box<Message>),
    Stream(SocketId, StreamEvent),
}

/// Ordered by `key`: the time in nanoseconds, and then the order of scheduling.
struct ScheduledEvent {
    key: Reverse<(u64, u64)>,
    event: Event,
}

impl Ord for ScheduledEvent {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key.cmp(&other.key)
    }
}

impl PartialOrd for ScheduledEvent {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ScheduledEvent {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for ScheduledEvent {}

pub struct Network {
    /// The true time.
    pub now: Duration,
    pub random: SmallRng,
    pub noise: Noise,
    hosts: Vec<Host>,
    /// The time until which each link drops all messages in one direction.
    cut_links: BTreeMap<(HostId, HostId), Duration>,
    connections: Vec<Option<Box<Connection>>>,
    events: BinaryHeap<ScheduledEvent>,
    last_id: u64,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        Self {
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(seed),
            noise: Noise::default(),
            hosts: Vec::new(),
            cut_links: BTreeMap::new(),
            connections: Vec::new(),
            events: BinaryHeap::new(),
            last_id: 0,
        }
    }

    /// Adds a host whose clock is exact or off by the whole of `max_drift`, the worst case.
    pub fn add_host(&mut self, max_drift: f64, link: Link) -> HostId {
        let clock_rate = 1.0 + max_drift * f64::from(self.random.random_range(-1..=1));
        let (frozen_duration, paused_until, egress_free_at, ingress_free_at) = Default::default();
        self.hosts.push(Host {
            clock_rate,
            frozen_duration,
            paused_until,
            link,
            egress_free_at,
            ingress_free_at,
        });
        self.hosts.len() - 1
    }

    pub fn count_hosts(&self) -> usize {
        self.hosts.len()
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn set_link(&mut self, host_id: HostId, link: Link) {
        self.hosts[host_id].link = link;
    }

    pub fn get_pause_end(&self, host_id: HostId) -> Duration {
        self.hosts[host_id].paused_until
    }

    pub fn is_paused(&self, host_id: HostId) -> bool {
        self.now < self.get_pause_end(host_id)
    }

    pub fn draw_chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }

    pub fn draw_duration(&mut self, maximum: Duration) -> Duration {
        maximum.mul_f64(self.random.random())
    }

    /// Each host's clock has its own origin, so a comparison across hosts would show.
    pub fn read_clock(&self, host_id: HostId) -> Timestamp {
        let host = &self.hosts[host_id];
        let running_nanoseconds = self.now.saturating_sub(host.frozen_duration).as_nanos() as u64;
        let elapsed = Duration::from_nanos((running_nanoseconds as f64 * host.clock_rate) as u64);
        Timestamp::from_origin(elapsed + Duration::from_secs(1000 * host_id as u64))
    }

    /// Returns the true time until the clock of `host_id` shows `time`.
    pub fn convert_to_delay(&self, host_id: HostId, time: Timestamp) -> Duration {
        time.duration_since(self.read_clock(host_id)).div_f64(self.hosts[host_id].clock_rate)
    }

    /// Holds back all events of the host for `duration`.
    pub fn pause_host(&mut self, host_id: HostId, duration: Duration, is_clock_frozen: bool) {
        let host = &mut self.hosts[host_id];
        let extension = (self.now + duration).saturating_sub(host.paused_until.max(self.now));
        host.paused_until = host.paused_until.max(self.now + duration);
        if is_clock_frozen {
            host.frozen_duration += extension;
        }
    }

    /// Marks a point between two steps at which the host may pause. Returns whether it did.
    pub fn draw_pause(&mut self, host_id: HostId) -> bool {
        let is_paused = self.draw_chance(self.noise.pause);
        if is_paused {
            let duration = self.draw_duration(MAX_STALL);
            self.pause_host(host_id, duration, false);
        }
        is_paused
    }

    pub fn cut_link(&mut self, sender: HostId, receiver: HostId, duration: Duration) {
        let cut_until = self.cut_links.entry((sender, receiver)).or_default();
        *cut_until = (self.now + duration).max(*cut_until);
    }

    /// Restores all links and stops the noise. Pauses run out by themselves.
    pub fn heal(&mut self) {
        self.cut_links.clear();
        self.noise = Noise::default();
    }

    pub fn corrupt_payload(&mut self, bytes: &mut [u8]) {
        if self.draw_chance(self.noise.corruption) {
            bytes[self.random.random_range(0..bytes.len())] ^= 1 << self.random.random_range(0..8);
        }
    }

    pub fn schedule(&mut self, host_id: HostId, delay: Duration, message: Message) {
        self.push_event(self.now + delay, Event::Process(host_id, Box::new(message)));
    }

    fn push_event(&mut self, time: Duration, event: Event) {
        let key = Reverse((time.as_nanos() as u64, self.allocate_id()));
        self.events.push(ScheduledEvent { key, event });
    }

    fn is_cut(&self, sender: HostId, receiver: HostId) -> bool {
        self.cut_links.get(&(sender, receiver)).is_some_and(|cut_until| self.now < *cut_until)
    }

    /// Sends a membership message, which may be lost or overtaken and takes no time on a link.
    pub fn send(&mut self, sender: HostId, receiver: HostId, message: Message) {
        if !self.is_cut(sender, receiver) && !self.draw_chance(self.noise.loss) {
            let is_slow = self.draw_chance(self.noise.delay);
            let delay = self.draw_duration(if is_slow { MAX_STALL } else { Duration::from_millis(3) });
            self.schedule(receiver, delay, message);
        }
    }

    /// Advances to the next event, or to `end` if there is none before it.
    pub fn pop_event(&mut self, end: Duration) -> Option<(HostId, Message)> {
        while self.events.peek().is_some_and(|event| u128::from(event.key.0.0) <= end.as_nanos()) {
            let ScheduledEvent { key: Reverse((nanoseconds, _)), event } = self.events.pop()?;
            self.now = Duration::from_nanos(nanoseconds);
            let (host_id, message) = match event {
                Event::Process(host_id, message) => (host_id, message),
                Event::Stream(socket, event) => {
                    self.handle_stream_event(socket, event);
                    continue;
                }
            };
            let remaining_pause = self.hosts[host_id].paused_until.saturating_sub(self.now);
            if remaining_pause.is_zero() {
                return Some((host_id, *message));
            }
            // A resumed host handles its waiting events in any order.
            let delay = remaining_pause + self.draw_duration(Duration::from_millis(1));
            self.schedule(host_id, delay, *message);
        }
        self.now = end;
        None
    }
}
