//! The state that outlives a node's epochs.

use std::collections::VecDeque;
use std::time::Duration;

use crate::membership::directory::Directory;
use crate::membership::former_members::UnstoredAddresses;
use crate::membership::interface::{Config, Output, Statistics};
use crate::membership::promise::PromiseLedger;
use crate::membership::reachability::OwnAddress;
use crate::membership::records::{Fingerprint, NO_SECRET};
use crate::membership::rollback::RollbackDetector;
use crate::membership::timing::MAX_MEMBER_TIMEOUT;
use crate::ring::Epoch;
use crate::time::Timestamp;

/// What the driver has asked for. It only advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Goal {
    Serve,
    Drain,
    Leave,
}

/// The incarnations of a process, which are consecutive numbers from a random start.
#[derive(Clone, Copy, Debug)]
pub(super) struct Incarnations {
    first: u64,
    count: u64,
}

impl Incarnations {
    pub fn issue_next(&mut self) -> u64 {
        self.count += 1;
        self.get_last()
    }

    pub fn get_last(&self) -> u64 {
        self.first.wrapping_add(self.count).wrapping_sub(1)
    }

    pub fn contains(&self, incarnation: u64) -> bool {
        incarnation.wrapping_sub(self.first) < self.count
    }
}

#[derive(Clone, Debug)]
pub(super) struct Random([u8; 32]);

impl Random {
    pub fn generate_bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        let mut reader = blake3::Hasher::new_keyed(&self.0).finalize_xof();
        reader.fill(&mut self.0);
        reader.fill(&mut bytes);
        bytes
    }

    pub fn generate_nonce(&mut self) -> u64 {
        u64::from_le_bytes(self.generate_bytes())
    }
}

#[derive(Clone, Debug)]
pub(super) struct Process {
    pub config: Config,
    pub goal: Goal,
    pub random: Random,
    /// Distinct, and never empty.
    pub fingerprints: Vec<Fingerprint>,
    pub incarnations: Incarnations,
    /// No client accepts a reply of an ended epoch after this time, so the process may then delete that record.
    pub grants_end_at: Timestamp,
    /// The receipt of the last acknowledged heartbeat.
    pub heartbeat_at: Timestamp,
    /// The longest outage limit in any ring that the process has read since it last was a witness.
    pub longest_outage_limit: Duration,
    /// The longest time for which peers keep an epoch's key. With zero, an epoch has none.
    pub restart_timeout: Duration,
    /// The earlier epoch whose disk the node has yet to import or discard.
    pub claimed_epoch: Option<Epoch>,
    /// See [`Machine::set_failed_sources`](super::Machine::set_failed_sources).
    pub has_failed_sources: bool,
    pub directory: Directory,
    pub unstored_addresses: UnstoredAddresses,
    pub rollbacks: RollbackDetector,
    pub ledger: PromiseLedger,
    pub own_address: OwnAddress,
    pub outputs: VecDeque<Output>,
    /// Only the counters are kept up to date.
    pub counters: Statistics,
}

impl Process {
    pub fn new(mut config: Config, random_seed: [u8; 32]) -> Self {
        config.timing.member_timeout = config.timing.member_timeout.min(MAX_MEMBER_TIMEOUT);
        let mut random = Random(random_seed);
        Self {
            config,
            goal: Goal::Serve,
            fingerprints: vec![NO_SECRET],
            incarnations: Incarnations { first: random.generate_nonce(), count: 0 },
            random,
            grants_end_at: Timestamp::ZERO,
            heartbeat_at: Timestamp::ZERO,
            longest_outage_limit: Duration::ZERO,
            restart_timeout: Duration::ZERO,
            claimed_epoch: None,
            has_failed_sources: false,
            directory: Directory::default(),
            unstored_addresses: UnstoredAddresses::default(),
            rollbacks: RollbackDetector::default(),
            ledger: PromiseLedger::default(),
            own_address: OwnAddress::default(),
            outputs: VecDeque::new(),
            counters: Statistics::default(),
        }
    }
}
