//! One machine on an in-memory store, without peers.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::membership::records::Snapshot;
use crate::membership::store::{HistoryId, MemoryStore, Selector, Transaction};
use crate::membership::{Config, Machine, Output, PeerRequest, ProbeResult, Timing};
use crate::ring::RunLayout;
use crate::time::Timestamp;

const STEP: Duration = Duration::from_millis(10);

pub struct Driver {
    pub machine: Machine,
    pub store: MemoryStore,
    pub history_id: HistoryId,
    pub now: Timestamp,
    /// The time that each transaction takes.
    pub latency: Duration,
    /// All outputs except transactions.
    pub outputs: Vec<Output>,
    /// The result of each probe, by the member's name. Other probes time out.
    pub probe_results: BTreeMap<&'static str, ProbeResult>,
}

impl Driver {
    pub fn new(name: &str, store: MemoryStore, seed: u8) -> Self {
        Self::with_timing(name, store, seed, Timing::default())
    }

    pub fn with_timing(name: &str, store: MemoryStore, seed: u8, timing: Timing) -> Self {
        let run_layout = RunLayout::default();
        let config = Config { name: name.into(), address: "node:7401".into(), weight: 1, run_layout, timing };
        let machine = Machine::new(config, [seed; 32]);
        Self {
            machine,
            store,
            history_id: HistoryId(1),
            now: Timestamp::ZERO,
            latency: Duration::ZERO,
            outputs: Vec::new(),
            probe_results: BTreeMap::new(),
        }
    }

    /// Advances the time until the machine sends a transaction.
    pub fn take_transaction(&mut self) -> Transaction {
        loop {
            self.now += STEP;
            self.machine.poll(self.now);
            while let Some(output) = self.machine.pop_output() {
                if let Output::CallPeer(call) = &output
                    && let PeerRequest::Probe { name, .. } = &call.request
                    && let Some(result) = self.probe_results.get(&**name)
                {
                    self.machine.record_probe_result(call, *result, self.now);
                }
                match output {
                    Output::Transact(transaction) => return transaction,
                    output => self.outputs.push(output),
                }
            }
        }
    }

    pub fn execute_transaction(&mut self) {
        let transaction = self.take_transaction();
        let result = self.store.execute(&transaction);
        self.now += self.latency;
        self.machine.handle_result(&result, self.history_id, self.now).unwrap();
    }

    /// Executes transactions until the time is `seconds`.
    pub fn run_until(&mut self, seconds: u64) {
        while self.now < Timestamp::ZERO + Duration::from_secs(seconds) {
            self.execute_transaction();
        }
    }

    pub fn read_store(&self) -> Snapshot {
        Snapshot::decode(self.store.select_entries(&Selector::Prefix(String::new()))).unwrap()
    }

    pub fn count_epochs(&self) -> u64 {
        self.machine.get_statistics(self.now).epoch_count
    }
}
