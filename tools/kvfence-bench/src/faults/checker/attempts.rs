//! Matches each hit with the put attempt whose bytes it returned.

use std::collections::HashMap;
use std::time::Duration;

use super::facts::Facts;
use super::report::{Check, Report};
use crate::faults::history::{
    AttemptId, Call, MAX_PROMPT_BLOCKS, Micros, Run, Span, Status, TextIndex, to_micros,
};

/// A workload may use a prompt for at most this long after its first use.
pub const MAX_PROMPT_LIFETIME: Duration = Duration::from_secs(60);
/// An attempt is judged after this long without a record. The extra time covers paused clients.
const RETENTION: Micros = to_micros(MAX_PROMPT_LIFETIME) + 60_000_000;
const EXPIRY_INTERVAL: Micros = 10_000_000;

/// The hits on one attempt from one epoch.
struct Hits {
    epoch: TextIndex,
    positions: u64,
    /// The positions with a hit from a host cache.
    cached_positions: u64,
    count: u64,
    times: [HitTimes; MAX_PROMPT_BLOCKS],
}

impl Hits {
    /// Returns those of `positions` that had a hit and whose times meet `condition`.
    fn select_positions(&self, positions: u64, condition: impl Fn(&HitTimes) -> bool) -> u64 {
        let selected = iterate_positions(positions & self.positions)
            .filter(|&position| condition(&self.times[position]));
        selected.fold(0, |set, position| set | 1 << position)
    }
}

/// The extremes of the calls that hit one block.
#[derive(Clone, Copy)]
struct HitTimes {
    earliest_end: Micros,
    latest_start: Micros,
    /// The latest of the lower bounds on the calls' final checks.
    latest_acceptance: Micros,
}

/// The blocks of one prompt that one store committed on one epoch.
struct Commits {
    span: Span,
    positions: u64,
}

fn iterate_positions(positions: u64) -> impl Iterator<Item = usize> {
    let end = (u64::BITS - positions.leading_zeros()) as usize;
    (positions.trailing_zeros() as usize..end).filter(move |position| positions >> position & 1 == 1)
}

#[derive(Default)]
struct Attempt {
    last_record_time: Micros,
    /// The positions whose commit a proxy saw.
    sent_commits: u64,
    store: Option<Call>,
    hits: Vec<Hits>,
}

#[derive(Default)]
pub struct Attempts {
    open: HashMap<AttemptId, Attempt>,
    /// By the prompt's digest and the epoch.
    commits: HashMap<(u64, TextIndex), Vec<Commits>>,
    next_expiry_time: Micros,
}

impl Attempts {
    fn get_attempt(&mut self, id: AttemptId, time: Micros) -> &mut Attempt {
        let attempt = self.open.entry(id).or_default();
        attempt.last_record_time = attempt.last_record_time.max(time);
        attempt
    }

    pub fn add_commit(&mut self, time: Micros, id: AttemptId, position: u8) {
        self.get_attempt(id, time).sent_commits |= 1u64.unbounded_shl(position.into());
    }

    pub fn add_store(&mut self, id: AttemptId, store: Call) {
        for (run, positions) in store.iterate_runs().filter(|(run, _)| run.status == Status::Committed) {
            self.commits
                .entry((store.digest, run.epoch))
                .or_default()
                .push(Commits { span: store.span, positions });
        }
        let attempt = self.get_attempt(id, store.span.end);
        attempt.store = Some(store);
    }

    pub fn add_hits(
        &mut self,
        id: AttemptId,
        restore: &Call,
        run: &Run,
        positions: u64,
        acceptance_time: Micros,
    ) {
        let groups = &mut self.get_attempt(id, restore.span.end).hits;
        let index = groups.iter().position(|hits| hits.epoch == run.epoch).unwrap_or_else(|| {
            let times = [HitTimes { earliest_end: Micros::MAX, latest_start: 0, latest_acceptance: 0 }; _];
            groups.push(Hits { epoch: run.epoch, positions: 0, cached_positions: 0, count: 0, times });
            groups.len() - 1
        });
        let hits = &mut groups[index];
        hits.positions |= positions;
        hits.cached_positions |= if run.is_cached { positions } else { 0 };
        hits.count += u64::from(run.block_count);
        for position in iterate_positions(positions) {
            let times = &mut hits.times[position];
            times.earliest_end = times.earliest_end.min(restore.span.end);
            times.latest_start = times.latest_start.max(restore.span.start);
            times.latest_acceptance = times.latest_acceptance.max(acceptance_time);
        }
    }

    /// Judges and forgets the attempts that no record after `now` can concern.
    pub fn expire_attempts(&mut self, now: Micros, facts: &Facts, report: &mut Report) {
        if now < self.next_expiry_time {
            return;
        }
        self.next_expiry_time = now.saturating_add(EXPIRY_INTERVAL);
        for (id, attempt) in self.open.extract_if(|_, attempt| attempt.last_record_time + RETENTION < now) {
            for hits in &attempt.hits {
                let commits =
                    attempt.store.as_ref().and_then(|store| self.commits.get(&(store.digest, hits.epoch)));
                check_hits(id, &attempt, hits, commits.map_or(&[], Vec::as_slice), facts, report);
            }
        }
        // An attempt stays open for up to one retention after its prompt's lifetime.
        self.commits
            .retain(|_, commits| commits.iter().any(|commits| commits.span.end + 2 * RETENTION >= now));
    }
}

/// `commits` are those of the attempt's prompt on the epoch of `hits`.
fn check_hits(
    id: AttemptId,
    attempt: &Attempt,
    hits: &Hits,
    commits: &[Commits],
    facts: &Facts,
    report: &mut Report,
) {
    let describe = |positions: u64, problem: &str| {
        let (position, epoch) = (positions.trailing_zeros(), facts.texts.get(hits.epoch));
        let source = if positions & hits.cached_positions != 0 { "cached " } else { "" };
        format!("block {position} of {id:x?} was a {source}hit under epoch {epoch}, but {problem}")
    };
    let uncommitted = hits.positions & !attempt.sent_commits;
    if facts.are_commits_recorded && uncommitted != 0 {
        report.add_violation(Check::I2, || describe(uncommitted, "its commit was never sent"));
    }
    let Some(store) = &attempt.store else {
        if facts.processes.iter().any(|process| process.id == id.process_id && process.is_complete) {
            report.add_violation(Check::I2, || describe(hits.positions, "its writer made no such attempt"));
        }
        report.unattributed_hit_count += hits.count;
        return;
    };
    let mut unmatched = hits.positions;
    let (mut is_unknown, mut committed) = (true, 0);
    for (run, positions) in store.iterate_runs().filter(|(_, positions)| positions & hits.positions != 0) {
        let positions = positions & hits.positions;
        unmatched &= !positions;
        is_unknown &= run.status == Status::Unknown;
        committed |= if run.status == Status::Committed { positions } else { 0 };
        if !matches!(run.status, Status::Committed | Status::Unknown) {
            let problem = format!("it was reported as {:?} ({})", run.status, facts.texts.get(run.reason));
            report.add_violation(Check::I2, || describe(positions, &problem));
        } else if run.epoch != hits.epoch {
            let problem = format!("it was stored under epoch {}", facts.texts.get(run.epoch));
            report.add_violation(Check::I3, || describe(positions, &problem));
        }
    }
    if unmatched != 0 {
        report.add_violation(Check::I2, || describe(unmatched, "the attempt did not include it"));
    }
    if is_unknown {
        report.unknown_attempt_hit_count += hits.count;
    }
    let skew = facts.max_clock_skew;
    for purge in &facts.purges {
        let is_purged = purge.tenant == store.tenant
            && purge.model_version.is_none_or(|version| version == store.model_version)
            && store.span.start + skew < purge.span.start;
        let late = hits.select_positions(u64::MAX, |times| times.latest_start > purge.span.end + skew);
        if is_purged && late != 0 {
            let problem = format!("its put ({:?}) began before a purge ({:?})", store.span, purge.span);
            report.add_violation(Check::Purge, || describe(late, &problem));
        }
    }
    if let Some(&max_age) = facts.max_ages.get(&store.tenant) {
        // A commit precedes its acknowledgement and its first hit. An `unknown` one may follow its store's end.
        let expired = hits
            .select_positions(committed, |times| times.latest_acceptance > store.span.end + max_age + skew)
            | hits.select_positions(u64::MAX, |times| {
                times.latest_acceptance > times.earliest_end + max_age + skew
            });
        if expired != 0 {
            let problem = format!("more than {max_age} us after the commit of its put ({:?})", store.span);
            report.add_violation(Check::MaxAge, || describe(expired, &problem));
        }
    }
    // A node commits a key again only after it has dropped the earlier block.
    let mut rewritten = 0;
    for rewrite in commits.iter().filter(|rewrite| rewrite.span.start > store.span.end + skew) {
        let positions = rewrite.positions & committed;
        rewritten |= positions;
        let stale = hits.select_positions(positions, |times| times.latest_start > rewrite.span.end + skew);
        if stale != 0 {
            let problem = format!("a later put ({:?}) had replaced it", rewrite.span);
            report.add_violation(Check::Revalidation, || describe(stale, &problem));
        }
    }
    report.rewritten_block_count += u64::from((rewritten & hits.cached_positions).count_ones());
}
