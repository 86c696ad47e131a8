//! The second pass: the checks on each call.

use anyhow::Result;

use super::attempts::Attempts;
use super::facts::{Facts, Process};
use super::misses::Confirmations;
use super::report::{Check, Report};
use super::trend::Trend;
use crate::faults::history::{Call, Content, Micros, Move, Operation, Run, Span, Status, TextIndex};

/// The promised bound on a call's overrun.
const DEADLINE_SLACK: Micros = 50_000;
/// See [`Record::KeptStores`](crate::faults::history::Record::KeptStores).
const MIN_KEPT_STORE_COUNT: u64 = 20;

/// The blocks that an expectation selects, and how many of them count.
#[derive(Clone, Copy, Default)]
struct BlockCounts {
    selected_count: u64,
    matching_count: u64,
    /// The selected calls, and their callers' time without a core. A load that lacks CPU time makes fewer calls.
    call_count: u64,
    run_queue_delay: Micros,
}

pub struct CallChecker<'a> {
    facts: &'a Facts,
    pub attempts: Attempts,
    confirmations: Confirmations,
    block_counts: Vec<BlockCounts>,
    trend: Trend<'a>,
    report: Report,
}

impl<'a> CallChecker<'a> {
    pub fn new(facts: &'a Facts, report: Report) -> Self {
        let block_counts = vec![BlockCounts::default(); facts.expectations.len()];
        let (attempts, confirmations) = Default::default();
        Self { facts, attempts, confirmations, block_counts, trend: Trend::new(facts), report }
    }

    pub fn check_call(&mut self, process: &Process, mut call: Call) -> Result<()> {
        let run_texts = call.runs.iter_mut().flat_map(|run| [&mut run.reason, &mut run.node, &mut run.epoch]);
        process.translate_texts(run_texts.chain([&mut call.tenant, &mut call.model_version]))?;
        self.report.call_count += 1;
        self.check_deadline(process, &call);
        for (run, positions) in call.iterate_runs() {
            self.count_blocks(&call, run);
            self.check_run(process, &call, run, positions);
        }
        self.update_tallies(process, &call);
        self.trend.add_call(&call);
        self.attempts.expire_attempts(call.span.end, self.facts, &mut self.report);
        if let (Operation::Store, Some(&Run { content: Content::Attempt(id), .. })) =
            (call.operation, call.runs.first())
        {
            self.attempts.add_store(id, call);
        }
        Ok(())
    }

    pub fn add_move(&mut self, process: &Process, mut read: Move) -> Result<()> {
        process.translate_texts([&mut read.source_epoch, &mut read.target_epoch])?;
        self.attempts.add_move(read);
        Ok(())
    }

    fn check_deadline(&mut self, process: &Process, call: &Call) {
        let overrun = Span { start: call.span.start + call.timeout, end: call.span.end };
        if overrun.get_length() == 0 {
            return;
        }
        let descheduled = process.sum_overrun_waits(call, overrun);
        let scheduled_overrun = overrun.get_length().saturating_sub(descheduled);
        self.report.max_overrun_ms = self.report.max_overrun_ms.max(scheduled_overrun as f64 / 1000.0);
        if scheduled_overrun > DEADLINE_SLACK {
            self.report.add_violation(Check::I4, || {
                let (name, late) = (&process.name, overrun.get_length());
                let stalled = process.sum_stalls(overrun);
                format!(
                    "{name}: {late} us past the deadline, {descheduled} us without a core \
                     (I/O threads: {stalled} us): {call:?}"
                )
            });
        } else if overrun.get_length() > DEADLINE_SLACK {
            self.report.late_while_descheduled_count += 1;
        }
    }

    fn count_blocks(&mut self, call: &Call, run: &Run) {
        let reasons =
            self.report.block_counts.entry(call.operation).or_default().entry(run.status).or_default();
        let reason = self.facts.texts.get(run.reason);
        match reasons.get_mut(reason) {
            Some(count) => *count += u64::from(run.block_count),
            None => _ = reasons.insert(reason.to_owned(), run.block_count.into()),
        }
    }

    fn check_run(&mut self, process: &Process, call: &Call, run: &Run, positions: u64) {
        let texts = &self.facts.texts;
        let describe = |problem: &str| {
            let Call { operation, span, digest, .. } = call;
            format!(
                "{}: {operation:?} of prompt {digest:016x} during {span:?}: block {} is {:?} from {}{} ({}): {problem}",
                process.name,
                positions.trailing_zeros(),
                run.status,
                if run.is_cached { "the cached copy of " } else { "" },
                texts.get(run.node),
                texts.get(run.epoch),
            )
        };
        if (call.operation, run.status) == (Operation::Restore, Status::Hit) {
            self.report.compared_hit_count += u64::from(run.block_count);
            self.report.cached_hit_count += if run.is_cached { run.block_count.into() } else { 0 };
            match run.content {
                Content::Attempt(id) => {
                    let acceptance_time = self.find_earliest_acceptance(process, call, run);
                    self.attempts.add_hits(id, call, run, positions, acceptance_time)
                }
                _ => self.report.add_violation(Check::I1, || describe("the bytes differ from recomputation")),
            }
        }
        if run.content == Content::OtherTenant {
            self.report.add_violation(Check::I7, || describe("the buffer holds another tenant's bytes"));
        }
        if self.facts.are_blocks_kept {
            if let Some((position, time)) =
                self.confirmations.find_false_miss(call, run, positions, self.facts)
            {
                let problem = format!("block {position} was confirmed at {time}");
                self.report.add_violation(Check::FalseMiss, || describe(&problem));
            }
            self.confirmations.add_run(call, run, positions);
        }
        let reveals_index = matches!(
            run.status,
            Status::Hit | Status::Miss | Status::Committed | Status::AlreadyPresent | Status::InProgress
        );
        let revocation_time = self.facts.revocation_times.get(&process.id);
        let is_revoked =
            revocation_time.is_some_and(|time| call.span.start > time + self.facts.max_clock_skew);
        if reveals_index && (is_revoked || !call.is_authorized) {
            self.report.add_violation(Check::I7, || describe("the credential does not permit the call"));
        }
        let covers_call = |(node, span): &(TextIndex, Span)| {
            *node == run.node && span.start < call.span.start && call.span.end < span.end
        };
        if run.status == Status::Hit && self.facts.silences.iter().any(covers_call) {
            self.report
                .add_violation(Check::Revalidation, || describe("the node was silent during the call"));
        }
        if let (Status::Hit | Status::Committed, Some(&removal_time)) =
            (run.status, self.facts.removal_times.get(&run.epoch))
        {
            let acceptance_time = self.find_earliest_acceptance(process, call, run);
            if acceptance_time > removal_time + self.facts.max_clock_skew {
                let problem = format!("accepted after {acceptance_time}; epoch removed by {removal_time}");
                self.report.add_violation(Check::I3, || describe(&problem));
            }
        }
    }

    /// Returns a time before which the client cannot have finished its final checks on `run`.
    fn find_earliest_acceptance(&self, process: &Process, call: &Call, run: &Run) -> Micros {
        let start = call.span.start;
        let silences =
            self.facts.silences.iter().filter(|(node, span)| *node == run.node && span.start < start);
        let after_silence = silences.map(|(_, span)| span.end.min(call.span.end)).max().unwrap_or(0);
        // A call that waits for nothing else returns right after its last acceptance.
        let is_only_source =
            call.runs.iter().all(|other| (other.status, other.epoch) == (run.status, run.epoch));
        let return_delay = DEADLINE_SLACK + call.run_queue_delay + process.sum_stalls(call.span);
        let before_return = if is_only_source { call.span.end.saturating_sub(return_delay) } else { 0 };
        start.max(after_silence).max(before_return)
    }

    fn update_tallies(&mut self, process: &Process, call: &Call) {
        let is_selected = |name: &Option<String>, index: TextIndex| {
            name.as_ref().is_none_or(|name| name == self.facts.texts.get(index))
        };
        for (expectation, counts) in self.facts.expectations.iter().zip(&mut self.block_counts) {
            if expectation.span.overlaps(&call.span)
                && expectation.operation == call.operation
                && expectation.process_id.is_none_or(|id| id == process.id)
                && is_selected(&expectation.tenant, call.tenant)
            {
                counts.call_count += 1;
                counts.run_queue_delay += call.run_queue_delay;
                for run in call.runs.iter().filter(|run| is_selected(&expectation.node, run.node)) {
                    counts.selected_count += u64::from(run.block_count);
                    if (expectation.statuses.is_empty() || expectation.statuses.contains(&run.status))
                        && expectation.is_cached.is_none_or(|is_cached| is_cached == run.is_cached)
                    {
                        counts.matching_count += u64::from(run.block_count);
                    }
                }
            }
        }
    }

    pub fn finish(mut self) -> Report {
        self.attempts.expire_attempts(Micros::MAX, self.facts, &mut self.report);
        for (expectation, counts) in self.facts.expectations.iter().zip(self.block_counts) {
            let BlockCounts { selected_count, matching_count, call_count, run_queue_delay } = counts;
            let share = matching_count as f64 / selected_count.max(1) as f64;
            let (min_count, min_share) = (expectation.min_count, expectation.min_share);
            let description = format!(
                "{}: {matching_count} of {selected_count} blocks, {:.1}% (at least {min_count} and {:.0}%), \
                 in {call_count} calls that waited {} ms for a core",
                expectation.description,
                share * 100.0,
                min_share * 100.0,
                run_queue_delay / 1000
            );
            self.report.add_evidence(description, matching_count >= min_count && share >= min_share);
        }
        let (facts, report) = (self.facts, &self.report);
        for (min_count, count, subject) in [
            (facts.min_rewrite_count, report.rewritten_block_count, "rewritten after a cached hit"),
            (facts.min_moved_count, report.moved_block_count, "read after a move"),
            (facts.min_duplicate_count, report.duplicate_block_count, "committed beside a readable copy"),
        ] {
            if let Some(min_count) = min_count {
                let description = format!("{count} blocks {subject} (at least {min_count})");
                self.report.add_evidence(description, count >= min_count);
            }
        }
        for tenant in &facts.kept_store_tenants {
            let count = self.report.kept_store_counts.get(tenant).copied().unwrap_or(0);
            let description =
                format!("{count} kept stores of {tenant} were hits (at least {MIN_KEPT_STORE_COUNT})");
            self.report.add_evidence(description, count >= MIN_KEPT_STORE_COUNT);
        }
        if self.report.compared_hit_count == 0 {
            self.report.add_violation(Check::Expectation, || "the history has no hit".to_owned());
        }
        self.trend.finish(&mut self.report);
        self.report
    }
}
