//! The event queue, the hosts' clocks and pauses, and the links between hosts.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::time::Timestamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::message::Message;

/// Identifies the store, a client or the address of a node.
pub type HostId = usize;
/// The host of the membership store.
pub const STORE_HOST: HostId = 0;

/// The longest delay of a slow message, and the longest pause between two steps.
const MAX_STALL: Duration = Duration::from_secs(14);

/// The probabilities of the faults that need no schedule.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    /// That a message is lost.
    pub loss: f64,
    /// That a message takes seconds.
    pub delay: f64,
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
}

pub struct Network {
    /// The true time.
    pub now: Duration,
    pub random: SmallRng,
    pub noise: Noise,
    hosts: Vec<Host>,
    /// The time until which each link drops all messages in one direction.
    cut_links: BTreeMap<(HostId, HostId), Duration>,
    events: BTreeMap<(Duration, u64), (HostId, Box<Message>)>,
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
            events: BTreeMap::new(),
            last_id: 0,
        }
    }

    /// Adds a host whose clock is exact or off by the whole of `max_drift`, the worst case.
    pub fn add_host(&mut self, max_drift: f64) -> HostId {
        let clock_rate = 1.0 + max_drift * f64::from(self.random.random_range(-1..=1));
        self.hosts.push(Host { clock_rate, frozen_duration: Duration::ZERO, paused_until: Duration::ZERO });
        self.hosts.len() - 1
    }

    pub fn count_hosts(&self) -> usize {
        self.hosts.len()
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn draw_duration(&mut self, maximum: Duration) -> Duration {
        maximum.mul_f64(self.random.random())
    }

    /// Each host's clock has its own origin, so a comparison across hosts would show.
    pub fn read_clock(&self, host_id: HostId) -> Timestamp {
        let host = &self.hosts[host_id];
        let elapsed = self.now.saturating_sub(host.frozen_duration).mul_f64(host.clock_rate);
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
        let is_paused = self.random.random_bool(self.noise.pause);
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
        if self.random.random_bool(self.noise.corruption) {
            bytes[self.random.random_range(0..bytes.len())] ^= 1 << self.random.random_range(0..8);
        }
    }

    pub fn schedule(&mut self, host_id: HostId, delay: Duration, message: Message) {
        let id = self.allocate_id();
        self.events.insert((self.now + delay, id), (host_id, Box::new(message)));
    }

    pub fn send(&mut self, sender: HostId, receiver: HostId, message: Message) {
        let is_cut = self.cut_links.get(&(sender, receiver)).is_some_and(|cut_until| self.now < *cut_until);
        if !is_cut && !self.random.random_bool(self.noise.loss) {
            let is_slow = self.random.random_bool(self.noise.delay);
            let delay = self.draw_duration(if is_slow { MAX_STALL } else { Duration::from_millis(3) });
            self.schedule(receiver, delay, message);
        }
    }

    /// Advances to the next event, or to `end` if there is none before it.
    pub fn pop_event(&mut self, end: Duration) -> Option<(HostId, Message)> {
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((time, _), (host_id, message)) = entry.remove_entry();
            self.now = time;
            let remaining_pause = self.hosts[host_id].paused_until.saturating_sub(time);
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
