//! A client's metrics, as a Prometheus collector.
//!
//! The library's own families lock with `parking_lot`, which is unsafe across a `fork`; see `sync`.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use kvfence_host_cache::HostCache;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tokio::runtime::Handle;

use crate::outcome::{BlockSource, Operation, Reason, Status};
use crate::state::{LazyOutcome, Notice};
use crate::sync::Mutex;

/// The upper bounds of the latency histogram, in seconds.
const BUCKET_BOUNDS: [f64; 13] =
    [0.001, 0.0025, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.25, 0.5, 1.0, f64::MAX];

/// The thread that ends a call reads at most this many blocks for the metrics, which takes about a microsecond.
const MAX_INLINE_BLOCKS: usize = 256;
/// Longer calls are counted in batches, and after the deadlines that they may share with others have been met.
const COUNT_DELAY: Duration = Duration::from_millis(100);

type Labels = Vec<(&'static str, &'static str)>;

#[derive(Clone, Default)]
struct CallTotals {
    bucket_counts: [u64; BUCKET_BOUNDS.len()],
    seconds: f64,
    requested_blocks: u64,
    prefix_blocks: u64,
}

#[derive(Clone, Default)]
struct Totals {
    calls: BTreeMap<Operation, CallTotals>,
    blocks: BTreeMap<(Operation, Status, Reason), u64>,
    restored_blocks: BTreeMap<BlockSource, u64>,
    connection_errors: BTreeMap<Reason, u64>,
    avoided_nodes: BTreeMap<Reason, u64>,
    ring_changes: u64,
}

impl Totals {
    fn add_call(&mut self, outcome: &LazyOutcome, elapsed: Duration) {
        let (operation, unskipped_count) = (outcome.operation(), outcome.unskipped_count());
        let call = self.calls.entry(operation).or_default();
        call.bucket_counts[BUCKET_BOUNDS.partition_point(|&bound| bound < elapsed.as_secs_f64())] += 1;
        call.seconds += elapsed.as_secs_f64();
        call.requested_blocks += outcome.block_count() as u64;
        call.prefix_blocks += outcome.prefix_blocks as u64;
        let mut start = 0;
        while let Some(result @ (status, reason, source)) = outcome.find_result(start) {
            let end = match start < unskipped_count {
                true => (start + 1..unskipped_count)
                    .find(|&index| outcome.find_result(index) != Some(result))
                    .unwrap_or(unskipped_count),
                false => outcome.block_count(),
            };
            *self.blocks.entry((operation, status, reason)).or_default() += (end - start) as u64;
            if let Some(source) = source {
                *self.restored_blocks.entry(source).or_default() += (end - start) as u64;
            }
            start = end;
        }
    }
}

struct Counters {
    totals: Mutex<Totals>,
    /// The ended calls that `totals` lacks, with their durations.
    uncounted_sender: Sender<(Arc<LazyOutcome>, Duration)>,
    uncounted_calls: Mutex<Receiver<(Arc<LazyOutcome>, Duration)>>,
    /// Whether a task waits to count them.
    is_scheduled: AtomicBool,
}

impl Counters {
    fn count_queued_calls(&self) {
        for (outcome, elapsed) in self.uncounted_calls.lock().try_iter() {
            self.totals.lock().add_call(&outcome, elapsed);
        }
    }
}

/// Clones share their counters.
#[derive(Clone)]
pub(crate) struct Metrics {
    counters: Arc<Counters>,
    cache: Option<Arc<HostCache>>,
}

impl Metrics {
    pub(crate) fn new(cache: Option<Arc<HostCache>>) -> Self {
        let (uncounted_sender, receiver) = channel();
        let counters = Counters {
            totals: Mutex::default(),
            uncounted_sender,
            uncounted_calls: Mutex::new(receiver),
            is_scheduled: AtomicBool::new(false),
        };
        Self { counters: Arc::new(counters), cache }
    }

    /// Takes bounded time and waits for no reader. A long call is counted on `runtime`, or by the next reader.
    pub(crate) fn count_call(&self, outcome: &Arc<LazyOutcome>, elapsed: Duration, runtime: &Handle) {
        if outcome.unskipped_count() <= MAX_INLINE_BLOCKS
            && let Some(mut totals) = self.counters.totals.try_lock()
        {
            return totals.add_call(outcome, elapsed);
        }
        _ = self.counters.uncounted_sender.send((outcome.clone(), elapsed));
        if !self.counters.is_scheduled.swap(true, Ordering::AcqRel) {
            let counters = self.counters.clone();
            runtime.spawn(async move {
                tokio::time::sleep(COUNT_DELAY).await;
                counters.is_scheduled.swap(false, Ordering::AcqRel);
                counters.count_queued_calls();
            });
        }
    }

    #[cfg(test)]
    pub(crate) fn lock_totals(&self) -> impl Sized {
        self.counters.totals.lock()
    }

    pub(crate) fn count_notice(&self, notice: &Notice) {
        let totals = &mut *self.counters.totals.lock();
        let counter = match *notice {
            Notice::RingChanged => &mut totals.ring_changes,
            Notice::ConnectionFailed(reason) => totals.connection_errors.entry(reason).or_default(),
            Notice::BreakerOpened { reason, .. } => totals.avoided_nodes.entry(reason).or_default(),
            Notice::RingUnconfirmed { .. } | Notice::RingConfirmed | Notice::BreakerClosed(_) => return,
        };
        *counter += 1;
    }
}

impl fmt::Debug for Metrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Metrics").finish_non_exhaustive()
    }
}

fn list_by_label<K: Copy, V>(
    values: &BTreeMap<K, V>,
    label: &'static str,
    get_name: fn(K) -> &'static str,
    get_value: fn(&V) -> u64,
) -> Vec<(Labels, u64)> {
    values.iter().map(|(&key, value)| (vec![(label, get_name(key))], get_value(value))).collect()
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.counters.count_queued_calls();
        let totals = self.counters.totals.lock().clone();
        let list_calls = |get_value| list_by_label(&totals.calls, "operation", Operation::as_str, get_value);
        let list_reasons = |values| list_by_label(values, "reason", Reason::as_str, u64::clone);
        let blocks = totals.blocks.iter().map(|(&(operation, status, reason), &count)| {
            (
                vec![
                    ("operation", operation.as_str()),
                    ("status", status.as_str()),
                    ("reason", reason.as_str()),
                ],
                count,
            )
        });
        let sources = list_by_label(&totals.restored_blocks, "source", BlockSource::as_str, u64::clone);
        let counters = [
            ("calls", "Ended calls.", list_calls(|call| call.bucket_counts.iter().sum())),
            ("requested_blocks", "Blocks that calls named.", list_calls(|call| call.requested_blocks)),
            (
                "prefix_blocks",
                "Leading hits, or leading stored blocks.",
                list_calls(|call| call.prefix_blocks),
            ),
            ("blocks", "Blocks by their result.", blocks.collect()),
            ("restored_blocks", "Restored hits by their source.", sources),
            (
                "connection_errors",
                "Connections that failed or were lost.",
                list_reasons(&totals.connection_errors),
            ),
            (
                "avoided_nodes",
                "Times that a node's circuit breaker opened.",
                list_reasons(&totals.avoided_nodes),
            ),
            ("ring_changes", "Rings that the client took.", vec![(Labels::new(), totals.ring_changes)]),
        ];
        for (name, help, series) in counters {
            let name = format!("kvfence_client_{name}");
            let mut family = encoder.encode_descriptor(&name, help, None, MetricType::Counter)?;
            for (labels, value) in series {
                if labels.is_empty() {
                    family.encode_counter::<NoLabelSet, _, u64>(&value, None)?;
                } else {
                    family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&value, None)?;
                }
            }
        }
        let (name, help) = ("kvfence_client_call_duration_seconds", "Time from a call's entry to its end.");
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
        for (operation, call) in &totals.calls {
            let buckets: Vec<_> = BUCKET_BOUNDS.into_iter().zip(call.bucket_counts).collect();
            let (labels, count) = ([("operation", operation.as_str())], call.bucket_counts.iter().sum());
            family.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                call.seconds,
                count,
                &buckets,
                None,
            )?;
        }
        let Some(status) = self.cache.as_ref().map(|cache| cache.get_status()) else { return Ok(()) };
        let gauges = [
            ("capacity_bytes", "Configured size of the host cache.", status.capacity_bytes),
            ("used_bytes", "Bytes of the blocks in the host cache.", status.block_bytes),
        ];
        gauges.into_iter().try_for_each(|(name, help, value)| {
            let name = format!("kvfence_client_host_cache_{name}");
            encoder.encode_descriptor(&name, help, None, MetricType::Gauge)?.encode_gauge(&(value as i64))
        })
    }
}

/// Returns the registry's metrics in the OpenMetrics text format.
pub fn encode_registry(registry: &Registry) -> String {
    let mut output = String::new();
    text::encode(&mut output, registry).expect("writing to a String cannot fail");
    output
}

/// Returns the registry's series that have an integer value, under their Prometheus names.
pub fn list_series(registry: &Registry) -> BTreeMap<String, u64> {
    let output = encode_registry(registry);
    let samples =
        output.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
    samples.filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?))).collect()
}
