//! The client's timers. They pace retries and bound waits; none decides where a block is.

use std::collections::{BTreeMap, BTreeSet};

use kvfence_core::time::Timestamp;

use super::action::{CallId, NodeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    /// A refresh of the ring starts, asks its next source or ends.
    Discovery,
    /// A store stops waiting for the ages of its blocks' other copies.
    Ages(CallId),
    /// A store asks again the targets that had an older ring.
    Reserve(CallId),
    /// The first of the reads that wait for stalled nodes gives up.
    StallWait,
    /// The node's circuit breaker sends a ping, or gives up on one.
    Breaker(NodeId),
    /// The node is checked for a connection with the current credential, which carries its announcements.
    Connect(NodeId),
    /// The limits that nodes state for their links are compared with other nodes' rates, and tested.
    Links,
    /// No trial has raised the limit of the node's link. The client tests its own link, and then opens the breaker.
    SlowLink(NodeId),
    /// The client tells the other clients on its link about its progress.
    Progress,
    /// The prefix reports are sent.
    Reports,
}

#[derive(Default)]
pub(super) struct Timers {
    times: BTreeMap<Timer, Timestamp>,
    queue: BTreeSet<(Timestamp, Timer)>,
}

impl Timers {
    /// Replaces the time of `timer`. `None` stops it.
    pub(super) fn set_time(&mut self, timer: Timer, time: Option<Timestamp>) {
        let previous_time = match time {
            Some(time) => self.times.insert(timer, time),
            None => self.times.remove(&timer),
        };
        if previous_time != time {
            previous_time.into_iter().for_each(|time| _ = self.queue.remove(&(time, timer)));
            self.queue.extend(time.map(|time| (time, timer)));
        }
    }

    /// Lets `timer` fire at `time` at the latest.
    pub(super) fn limit_time(&mut self, timer: Timer, time: Timestamp) {
        self.set_time(timer, Some(self.times.get(&timer).map_or(time, |&other| other.min(time))));
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        self.queue.first().map(|&(time, _)| time)
    }

    /// Stops and returns the earliest timer that is due at `now`.
    pub(super) fn pop_due(&mut self, now: Timestamp) -> Option<Timer> {
        let &(_, timer) = self.queue.first().filter(|(time, _)| *time <= now)?;
        self.set_time(timer, None);
        Some(timer)
    }
}
