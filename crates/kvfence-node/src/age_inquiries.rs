//! Which keys the other members have yet to be asked about, so that a new copy inherits the age of an existing one.
//!
//! A key can be on any member, after a split, a failover or a ring change. Each reserved key of a tenant with a
//! maximum age therefore enters a log, through which every peer has its own cursor. A commit waits until all
//! responsive peers have passed its key. An unresponsive or new peer catches up later, and its answers then raise
//! the age of the committed blocks. This module has no socket, clock or thread.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::task::Waker;
use std::time::Duration;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use parking_lot::Mutex;
use tokio::sync::watch;

/// The log keeps a key this long after the responsive peers have answered, for the other peers.
const RETENTION: Duration = Duration::from_secs(30);
/// It keeps at most this many such keys.
const MAX_RETAINED_KEY_COUNT: usize = 1 << 16;
/// The most keys that a responsive peer may have left. It exceeds the retained keys, with which a new peer starts.
pub(crate) const MAX_UNANSWERED_KEY_COUNT: u64 = 2 * MAX_RETAINED_KEY_COUNT as u64;
/// The most keys of one [`Round`].
const MAX_ROUND_KEY_COUNT: usize = 4096;

/// The number of keys that have entered the log up to some point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogPosition(u64);

/// The next keys that one peer is asked about.
pub(crate) struct Round {
    pub(crate) keys: HashMap<Namespace, Vec<BlockKey>>,
    /// When the first of the keys was reserved.
    pub(crate) first_reserved_at: Timestamp,
    end: LogPosition,
}

#[derive(Clone, Copy)]
struct Peer {
    /// The peer has answered for the keys before this position.
    cursor: LogPosition,
    /// Whether commits wait for it.
    is_responsive: bool,
}

#[derive(Default)]
struct Log {
    /// Each key with the time of its reservation.
    entries: VecDeque<(Namespace, BlockKey, Timestamp)>,
    /// The position of the first entry.
    start: LogPosition,
    peers: BTreeMap<Epoch, Peer>,
    /// The sessions that wait for each position.
    wakers: BTreeMap<LogPosition, Waker>,
}

impl Log {
    fn get_end(&self) -> LogPosition {
        LogPosition(self.start.0 + self.entries.len() as u64)
    }

    /// Returns the position up to which all responsive peers have answered.
    fn find_answered(&self) -> LogPosition {
        let cursors = self.peers.values().filter(|peer| peer.is_responsive).map(|peer| peer.cursor);
        cursors.min().unwrap_or(self.get_end())
    }

    fn wake_sessions(&mut self) {
        let answered = self.find_answered();
        self.wakers.extract_if(..=answered, |_, _| true).for_each(|(_, waker)| waker.wake());
    }

    fn trim_entries(&mut self, now: Timestamp) {
        let answered = self.find_answered();
        while let Some(&(_, _, reserved_at)) = self.entries.front()
            && self.start < answered
            && (now >= reserved_at + RETENTION || self.entries.len() > MAX_RETAINED_KEY_COUNT)
        {
            self.entries.pop_front();
            self.start.0 += 1;
        }
    }
}

/// The log and the peers' cursors.
#[derive(Default)]
pub(crate) struct AgeInquiries {
    log: Mutex<Log>,
    /// Changes when the log gets keys.
    pub(crate) key_signal: watch::Sender<()>,
}

impl AgeInquiries {
    /// Replaces the peers. A new one starts at the oldest key, because it may have taken a put before this node
    /// learned of it.
    pub(crate) fn set_peers(&self, epochs: impl Iterator<Item = Epoch>) {
        let log = &mut *self.log.lock();
        let new_peer = Peer { cursor: log.start, is_responsive: true };
        log.peers = epochs.map(|epoch| (epoch, log.peers.get(&epoch).copied().unwrap_or(new_peer))).collect();
        log.wake_sessions();
    }

    /// Whether the caller must add no keys. A writer that aborts its puts does not wait for the answers, so only
    /// this bounds the log.
    pub(crate) fn is_full(&self) -> bool {
        let log = self.log.lock();
        log.get_end().0 - log.find_answered().max(log.start).0 >= MAX_UNANSWERED_KEY_COUNT
    }

    /// Adds reserved keys, and returns the position that their commits wait for.
    pub(crate) fn add_keys(
        &self,
        namespace: &Namespace,
        keys: impl Iterator<Item = BlockKey>,
        now: Timestamp,
    ) -> LogPosition {
        let mut log = self.log.lock();
        log.entries.extend(keys.map(|key| (namespace.clone(), key, now)));
        log.trim_entries(now);
        let end = log.get_end();
        drop(log);
        self.key_signal.send_replace(());
        end
    }

    /// Whether the commits for `position` may proceed. If not, `waker` is woken once they may. Only the caller of
    /// [`Self::add_keys`] may wait for its result.
    pub(crate) fn poll_answered(&self, position: LogPosition, waker: &Waker) -> bool {
        let mut log = self.log.lock();
        // A position with a waker has not been answered since that was added.
        let is_answered = !log.wakers.contains_key(&position) && position <= log.find_answered();
        if !is_answered {
            log.wakers.insert(position, waker.clone());
        }
        is_answered
    }

    /// Returns the next keys for `peer`, or `None` if it has answered for all.
    pub(crate) fn begin_round(&self, peer: Epoch) -> Option<Round> {
        let log = &mut *self.log.lock();
        let start = log.start;
        let peer = log.peers.get_mut(&peer)?;
        peer.cursor = peer.cursor.max(start);
        let first_index = (peer.cursor.0 - start.0) as usize;
        let &(_, _, first_reserved_at) = log.entries.get(first_index)?;
        let mut round = Round { keys: HashMap::new(), first_reserved_at, end: peer.cursor };
        for (namespace, key, _) in log.entries.range(first_index..).take(MAX_ROUND_KEY_COUNT) {
            round.keys.entry(namespace.clone()).or_default().push(*key);
            round.end.0 += 1;
        }
        Some(round)
    }

    /// Records that the answers of `peer` for `round` are in the block store.
    pub(crate) fn finish_round(&self, peer: Epoch, round: &Round, is_responsive: bool) {
        let mut log = self.log.lock();
        log.peers.entry(peer).and_modify(|peer| *peer = Peer { cursor: round.end, is_responsive });
        log.wake_sessions();
    }

    /// Lets commits proceed without `peer` until it finishes a round in time. Returns whether they waited for it.
    pub(crate) fn mark_unresponsive(&self, peer: Epoch) -> bool {
        let mut log = self.log.lock();
        let was_responsive =
            log.peers.get_mut(&peer).is_some_and(|peer| std::mem::take(&mut peer.is_responsive));
        log.wake_sessions();
        was_responsive
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::task::Wake;

    use super::*;
    use crate::test_support::{EPOCH, create_key, create_namespace};

    const PEERS: [Epoch; 2] = [EPOCH, Epoch { revision: 2, ..EPOCH }];

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn add_keys(inquiries: &AgeInquiries, numbers: std::ops::Range<u64>, now: Timestamp) -> LogPosition {
        inquiries.add_keys(&create_namespace("acme", 1), numbers.map(create_key), now)
    }

    /// Returns the number of keys of the round.
    fn run_round(inquiries: &AgeInquiries, peer: Epoch) -> usize {
        let Some(round) = inquiries.begin_round(peer) else { return 0 };
        inquiries.finish_round(peer, &round, true);
        round.keys.values().flatten().count()
    }

    #[test]
    fn a_commit_waits_for_each_peer_until_it_answers_is_unresponsive_or_leaves() {
        let steps: [fn(&AgeInquiries); 3] = [
            |inquiries| assert_eq!(run_round(inquiries, PEERS[1]), 3),
            |inquiries| assert!(inquiries.mark_unresponsive(PEERS[1])),
            |inquiries| inquiries.set_peers([PEERS[0]].into_iter()),
        ];
        for step in steps {
            let (inquiries, counter) = (AgeInquiries::default(), Arc::new(WakeCounter::default()));
            inquiries.set_peers(PEERS.into_iter());
            let position = add_keys(&inquiries, 0..3, Timestamp::ZERO);
            let poll = || {
                (
                    inquiries.poll_answered(position, &counter.clone().into()),
                    counter.0.load(Ordering::Relaxed),
                )
            };
            assert_eq!(poll(), (false, 0));
            assert_eq!((run_round(&inquiries, PEERS[0]), run_round(&inquiries, PEERS[0])), (3, 0));
            assert_eq!(poll(), (false, 0));
            step(&inquiries);
            assert_eq!(poll(), (true, 1));
        }
    }

    #[test]
    fn an_unresponsive_or_new_peer_catches_up_on_a_bounded_log() {
        let inquiries = AgeInquiries::default();
        inquiries.set_peers([PEERS[0]].into_iter());
        inquiries.mark_unresponsive(PEERS[0]);
        add_keys(&inquiries, 0..3, Timestamp::ZERO);
        add_keys(&inquiries, 3..5, Timestamp::ZERO + RETENTION);
        inquiries.set_peers(PEERS.into_iter());
        assert_eq!(PEERS.map(|peer| run_round(&inquiries, peer)), [2, 2]);

        inquiries.mark_unresponsive(PEERS[0]);
        let key_count = 2 * MAX_RETAINED_KEY_COUNT;
        let count_keys = |peer| (0..key_count).map(|_| run_round(&inquiries, peer)).sum::<usize>();
        add_keys(&inquiries, 0..key_count as u64, Timestamp::ZERO + RETENTION);
        assert_eq!(count_keys(PEERS[1]), key_count);
        add_keys(&inquiries, 0..1, Timestamp::ZERO + RETENTION);
        assert_eq!(count_keys(PEERS[0]), MAX_RETAINED_KEY_COUNT);
    }
}
