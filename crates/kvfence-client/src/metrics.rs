//! A client's counters.

use std::collections::BTreeMap;

use crate::outcome::{Operation, Outcome, Reason, Status};
use crate::sync::Mutex;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Counter {
    Calls(Operation),
    Blocks(Operation, Status, Reason),
    ConnectionErrors(Reason),
    RingChanges,
}

#[derive(Default)]
pub(crate) struct Metrics(Mutex<BTreeMap<Counter, u64>>);

impl Metrics {
    fn add(&self, counter: Counter, amount: usize) {
        *self.0.lock().entry(counter).or_default() += amount as u64;
    }

    pub(crate) fn count_call(&self, operation: Operation, outcome: &Outcome) {
        self.add(Counter::Calls(operation), 1);
        for run in
            outcome.blocks.chunk_by(|left, right| (left.status, left.reason) == (right.status, right.reason))
        {
            self.add(Counter::Blocks(operation, run[0].status, run[0].reason), run.len());
        }
    }

    pub(crate) fn count_connection_error(&self, reason: Reason) {
        self.add(Counter::ConnectionErrors(reason), 1);
    }

    pub(crate) fn count_ring_change(&self) {
        self.add(Counter::RingChanges, 1);
    }

    /// Returns each nonzero counter under its Prometheus series name.
    pub(crate) fn get_series(&self) -> BTreeMap<String, u64> {
        let counters = self.0.lock().clone();
        let format_name = |counter| match counter {
            Counter::Calls(operation) => format!("calls_total{{operation=\"{}\"}}", operation.as_str()),
            Counter::Blocks(operation, status, reason) => {
                format!(
                    "blocks_total{{operation=\"{}\",status=\"{status}\",reason=\"{reason}\"}}",
                    operation.as_str()
                )
            }
            Counter::ConnectionErrors(reason) => format!("connection_errors_total{{reason=\"{reason}\"}}"),
            Counter::RingChanges => "ring_changes_total".to_owned(),
        };
        counters
            .into_iter()
            .map(|(counter, value)| (format!("kvfence_client_{}", format_name(counter)), value))
            .collect()
    }
}
