//! Checks that a put beside a readable copy does not outlast that copy's maximum age.
//!
//! A hit on the earlier put, after the later one has ended, proves that a copy existed throughout the later one.

use std::collections::HashMap;

use kvfence_core::ring::RunLayout;

use super::facts::Facts;
use super::hits::{HitTimes, Hits, iterate_positions};
use super::report::{Check, Report};
use crate::faults::history::{Call, Micros, Span, Status, TextIndex};

/// A node that is slow to answer counts as reachable again within this time.
const CATCH_UP_TIME: Micros = 500_000;

/// One committed block.
struct Lifetime {
    put: Span,
    /// The start of the last call that hit it.
    readable_at: Micros,
    /// Whether it is on a target of its run's first block. A writer that is cut off from that node uses the other
    /// target, and an offer between the two links the copies.
    is_on_run_target: bool,
    /// The nodes that have held it.
    nodes: Vec<TextIndex>,
    /// The nodes with a hit, each with a period throughout which it had the block.
    holding_spans: Vec<(TextIndex, Span)>,
}

/// The committed blocks of tenants with a maximum age, by the prompt's digest and the position.
#[derive(Default)]
pub struct Lifetimes(HashMap<(u64, usize), Vec<Lifetime>>);

/// Returns the positions that `store` committed, if the run checks its duplicates.
fn list_committed(store: &Call, facts: &Facts) -> impl Iterator<Item = usize> {
    let is_checked = facts.min_duplicate_count.is_some() && facts.max_ages.contains_key(&store.tenant);
    let runs = store.iterate_runs().filter(move |(run, _)| is_checked && run.status == Status::Committed);
    runs.flat_map(|(_, positions)| iterate_positions(positions))
}

/// Whether `store` used one node for the block at `position` and for the first block of its run.
fn is_on_run_target(store: &Call, position: usize) -> bool {
    let find_node = |position: usize| {
        store.iterate_runs().find(|(_, positions)| positions >> position & 1 == 1).map(|(run, _)| run.node)
    };
    let run = RunLayout::default().iterate_runs().find(|run| run.contains(&position));
    run.and_then(|run| find_node(run.start)) == find_node(position)
}

impl Lifetimes {
    pub fn add_store(&mut self, store: &Call, hits: &[Hits], facts: &Facts) {
        for position in list_committed(store, facts) {
            let readable_at = HitTimes::merge_epochs(hits, position).latest_start;
            let holders = hits.iter().filter_map(|hits| facts.nodes.get(&hits.epoch).copied());
            let writers = store.iterate_runs().filter(|(_, positions)| positions >> position & 1 == 1);
            let find_holding_span = |hits: &Hits| {
                let times = HitTimes::merge_epochs(std::slice::from_ref(hits), position);
                let is_writer = store
                    .iterate_runs()
                    .any(|(run, positions)| positions >> position & 1 == 1 && run.epoch == hits.epoch);
                let start = if is_writer { store.span.end } else { times.earliest_end };
                Some((*facts.nodes.get(&hits.epoch)?, Span { start, end: times.latest_start }))
            };
            let holding_spans = hits.iter().filter_map(find_holding_span).collect();
            let nodes = holders.chain(writers.map(|(run, _)| run.node)).collect();
            self.0.entry((store.digest, position)).or_default().push(Lifetime {
                put: store.span,
                readable_at,
                is_on_run_target: is_on_run_target(store, position),
                nodes,
                holding_spans,
            });
        }
    }

    /// Every store whose hits ended before those of `store` must have been added.
    pub fn check_store(
        &self,
        writer_id: u32,
        store: &Call,
        hits: &[Hits],
        facts: &Facts,
        report: &mut Report,
    ) {
        let skew = facts.max_clock_skew;
        let inquiry = Span {
            start: store.span.start.saturating_sub(CATCH_UP_TIME),
            end: store.span.end + CATCH_UP_TIME,
        };
        let is_silent = |copy: &Lifetime, node: &TextIndex| {
            facts.silences.iter().any(|(silent, span)| silent == node && span.overlaps(&inquiry))
                || !copy.is_on_run_target
                    && facts.cutoffs.iter().any(|(id, cut_off, span)| {
                        (*id, cut_off) == (writer_id, node) && span.overlaps(&inquiry)
                    })
        };
        for position in list_committed(store, facts) {
            let copies = self.0[&(store.digest, position)].iter().filter(|copy| {
                let covers_put = |span: Span| {
                    span.start.saturating_add(skew) < store.span.start && span.end > inquiry.end + skew
                };
                // A block that moved during the put was on one of its nodes at any time.
                (covers_put(Span { start: copy.put.end, end: copy.readable_at })
                    && !copy.nodes.iter().any(|node| is_silent(copy, node)))
                    || copy
                        .holding_spans
                        .iter()
                        .any(|(node, span)| covers_put(*span) && !is_silent(copy, node))
            });
            let Some(put) = copies.map(|copy| copy.put).min_by_key(|put| put.end) else { continue };
            report.duplicate_block_count += 1;
            let acceptance_time = HitTimes::merge_epochs(hits, position).latest_acceptance;
            if acceptance_time > put.end + facts.max_ages[&store.tenant] + skew {
                report.add_violation(Check::DuplicatePut, || {
                    format!(
                        "block {position} of prompt {:016x} was a hit after {acceptance_time}, although its put ({:?}) \
                         duplicated a readable one ({put:?})",
                        store.digest, store.span
                    )
                });
            }
        }
    }

    /// Forgets the blocks whose puts all ended before `time`.
    pub fn remove_before(&mut self, time: Micros) {
        self.0.retain(|_, lifetimes| lifetimes.iter().any(|lifetime| lifetime.put.end >= time));
    }
}
