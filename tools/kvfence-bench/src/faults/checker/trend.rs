//! Checks that memory, descriptors and latency stay flat over the intervals of a long run.

use hdrhistogram::Histogram;

use super::facts::Facts;
use super::report::{Check, IntervalSummary, Report};
use crate::faults::history::{Call, Operation};

/// A late median may be `ratio` times the early median, plus `offset`.
struct Tolerance {
    ratio: f64,
    offset: f64,
}

const MEMORY_TOLERANCE: Tolerance = Tolerance { ratio: 1.05, offset: (8 << 20) as f64 };
const DESCRIPTOR_TOLERANCE: Tolerance = Tolerance { ratio: 1.1, offset: 8.0 };
const LATENCY_TOLERANCE: Tolerance = Tolerance { ratio: 1.5, offset: 2.0 };

pub struct Trend<'a> {
    facts: &'a Facts,
    latencies: Vec<Histogram<u32>>,
}

impl<'a> Trend<'a> {
    pub fn new(facts: &'a Facts) -> Self {
        let create_histogram = |_| Histogram::new(2).expect("two significant digits are supported");
        Self { facts, latencies: facts.intervals.iter().map(create_histogram).collect() }
    }

    pub fn add_call(&mut self, call: &Call) {
        let index = self.facts.intervals.partition_point(|interval| interval.end < call.span.start);
        let interval = self.facts.intervals.get(index);
        if call.operation == Operation::Restore && interval.is_some_and(|span| span.start <= call.span.start)
        {
            self.latencies[index].record(call.span.get_length()).expect("the histogram resizes itself");
        }
    }

    pub fn finish(self, report: &mut Report) {
        let summaries = self.facts.intervals.iter().zip(&self.latencies).map(|(span, latencies)| {
            let samples =
                self.facts.usages.iter().filter(|(time, ..)| (span.start..=span.end).contains(time));
            IntervalSummary {
                start_seconds: span.start.saturating_sub(self.facts.intervals[0].start) / 1_000_000,
                restore_p99_ms: latencies.value_at_quantile(0.99) as f64 / 1000.0,
                usages: samples
                    .map(|&(_, name, usage)| (self.facts.texts.get(name).to_owned(), usage))
                    .collect(),
            }
        });
        let summaries: Vec<_> = summaries.collect();
        let latencies = summaries.iter().map(|summary| summary.restore_p99_ms);
        check_growth("restore p99 in ms", latencies.collect(), LATENCY_TOLERANCE, report);
        for name in summaries.iter().take(1).flat_map(|summary| summary.usages.keys()) {
            let usages = summaries.iter().filter_map(|summary| summary.usages.get(name));
            let memory = usages.clone().map(|usage| usage.resident_bytes as f64).collect();
            check_growth(&format!("resident bytes of {name}"), memory, MEMORY_TOLERANCE, report);
            let descriptors = usages.map(|usage| usage.descriptor_count as f64).collect();
            check_growth(&format!("descriptors of {name}"), descriptors, DESCRIPTOR_TOLERANCE, report);
        }
        report.intervals = summaries;
    }
}

/// Compares the medians of the second and the last quarter. The first quarter is the warm-up.
fn check_growth(name: &str, mut values: Vec<f64>, tolerance: Tolerance, report: &mut Report) {
    let (count, quarter) = (values.len(), values.len() / 4);
    if quarter == 0 {
        return;
    }
    let [early, late] = [quarter, count - quarter]
        .map(|start| *values[start..start + quarter].select_nth_unstable_by(quarter / 2, f64::total_cmp).1);
    if late > early * tolerance.ratio + tolerance.offset {
        report.add_violation(Check::Trend, || format!("{name} grew from {early} to {late}"));
    }
}
