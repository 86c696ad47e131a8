//! Matches each hit with the put attempt whose bytes it returned.

use std::collections::HashMap;
use std::time::Duration;

use super::duplicates::Lifetimes;
use super::facts::Facts;
use super::hits::{HitTimes, Hits};
use super::moves::Moves;
use super::report::{Check, Report};
use super::sent_commits::{SentCommits, is_epoch_missing};
use crate::faults::history::{AttemptId, Call, Micros, Move, Run, Span, Status, TextIndex, to_micros};

/// A workload may use a prompt for at most this long after its first use.
pub const MAX_PROMPT_LIFETIME: Duration = Duration::from_secs(60);
/// An attempt is checked after this long without a record. The extra time covers paused clients.
const RETENTION: Micros = to_micros(MAX_PROMPT_LIFETIME) + 60_000_000;
const EXPIRY_INTERVAL: Micros = 10_000_000;

/// The blocks of one prompt that one store committed on one epoch.
struct Commits {
    span: Span,
    positions: u64,
}

#[derive(Default)]
struct Attempt {
    last_record_time: Micros,
    sent_commits: SentCommits,
    store: Option<Call>,
    hits: Vec<Hits>,
    moves: Moves,
}

#[derive(Default)]
pub struct Attempts {
    open: HashMap<AttemptId, Attempt>,
    /// By the prompt's digest and the epoch.
    commits: HashMap<(u64, TextIndex), Vec<Commits>>,
    lifetimes: Lifetimes,
    next_expiry_time: Micros,
}

impl Attempts {
    fn get_attempt(&mut self, id: AttemptId, time: Micros) -> &mut Attempt {
        let attempt = self.open.entry(id).or_default();
        attempt.last_record_time = attempt.last_record_time.max(time);
        attempt
    }

    pub fn add_commit(&mut self, time: Micros, id: AttemptId, position: u8, epoch: TextIndex) {
        self.get_attempt(id, time).sent_commits.add_commit(position, epoch);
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
            groups.push(Hits::new(run.epoch));
            groups.len() - 1
        });
        groups[index].add_run(restore, run, positions, acceptance_time);
    }

    pub fn add_move(&mut self, read: Move) {
        self.get_attempt(read.attempt, read.time).moves.add_move(read);
    }

    /// Checks and removes the attempts that no record after `now` can concern.
    pub fn expire_attempts(&mut self, now: Micros, facts: &Facts, report: &mut Report) {
        if now < self.next_expiry_time {
            return;
        }
        self.next_expiry_time = now.saturating_add(EXPIRY_INTERVAL);
        let mut expired: Vec<_> =
            self.open.extract_if(|_, attempt| attempt.last_record_time + RETENTION < now).collect();
        for (_, Attempt { store, sent_commits, .. }) in &mut expired {
            store.iter_mut().for_each(|store| sent_commits.fill_missing_epochs(store, &facts.texts));
        }
        let list_stores =
            || expired.iter().filter_map(|(id, attempt)| Some((id, attempt.store.as_ref()?, &attempt.hits)));
        list_stores().for_each(|(_, store, hits)| self.lifetimes.add_store(store, hits, facts));
        list_stores().for_each(|(id, store, hits)| {
            self.lifetimes.check_store(id.process_id, store, hits, facts, report)
        });
        for (id, attempt) in expired {
            for hits in &attempt.hits {
                let commits =
                    attempt.store.as_ref().and_then(|store| self.commits.get(&(store.digest, hits.epoch)));
                check_hits(id, &attempt, hits, commits.map_or(&[], Vec::as_slice), facts, report);
            }
        }
        // An attempt stays open for up to one retention after its prompt's lifetime.
        self.commits
            .retain(|_, commits| commits.iter().any(|commits| commits.span.end + 2 * RETENTION >= now));
        self.lifetimes.remove_before(now.saturating_sub(2 * RETENTION));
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
    let uncommitted = hits.positions & !attempt.sent_commits.collect_positions();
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
    let skew = facts.max_clock_skew;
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
        } else if run.epoch != hits.epoch && !is_epoch_missing(run, &facts.texts) {
            let untraced = hits.select_positions(positions, |position, times| {
                let mut arrivals = attempt.moves.list_arrivals(position, (run.epoch, hits.epoch), facts);
                arrivals.all(|(_, time)| time > times.earliest_end + skew)
            });
            report.moved_block_count += u64::from((positions & !untraced).count_ones());
            if untraced != 0 {
                let epoch = facts.texts.get(run.epoch);
                let problem =
                    format!("no recorded moves under live leases lead there from epoch {epoch} of its put");
                report.add_violation(Check::I3, || describe(untraced, &problem));
                report.untraced_violation_count += 1;
                let writer = facts.processes.iter().find(|process| process.id == id.process_id);
                let writer_name = writer.map(|process| process.name.to_string()).unwrap_or_default();
                *report.untraced_violation_counts_by_writer.entry(writer_name).or_default() += 1;
            }
        }
    }
    if unmatched != 0 {
        report.add_violation(Check::I2, || describe(unmatched, "the attempt did not include it"));
    }
    if is_unknown {
        report.unknown_attempt_hit_count += hits.count;
    }
    for purge in &facts.purges {
        let is_purged = purge.tenant == store.tenant
            && purge.model_version.is_none_or(|version| version == store.model_version)
            && store.span.start + skew < purge.span.start;
        let late = hits.select_positions(u64::MAX, |_, times| times.latest_start > purge.span.end + skew);
        if is_purged && late != 0 {
            let problem = format!("its put ({:?}) began before a purge ({:?})", store.span, purge.span);
            report.add_violation(Check::Purge, || describe(late, &problem));
        }
    }
    if let Some(&max_age) = facts.max_ages.get(&store.tenant) {
        // A commit precedes its acknowledgement and its first hit. An `unknown` one may follow its store's end.
        let expired = hits.select_positions(committed, |_, times| {
            times.latest_acceptance > store.span.end + max_age + skew
        }) | hits.select_positions(u64::MAX, |position, times| {
            times.latest_acceptance
                > HitTimes::merge_epochs(&attempt.hits, position).earliest_end + max_age + skew
        });
        if expired != 0 {
            let problem = format!("more than {max_age} us after the commit of its put ({:?})", store.span);
            report.add_violation(Check::MaxAge, || describe(expired, &problem));
        }
    }
    // A node commits a key again only after it has dropped the earlier block, which only a move brings back.
    let mut rewritten = 0;
    for rewrite in commits.iter().filter(|rewrite| rewrite.span.start > store.span.end + skew) {
        let positions = rewrite.positions & committed;
        rewritten |= positions;
        let stale = hits.select_positions(positions, |position, times| {
            let put = store.iterate_runs().find(|(_, positions)| positions >> position & 1 == 1);
            let epochs = (put.expect("the store committed the position").0.epoch, hits.epoch);
            let may_have_returned =
                attempt.moves.list_arrivals(position, epochs, facts).any(|(read, time)| {
                    read.lease_end + skew >= rewrite.span.start && time <= times.latest_end + skew
                });
            times.latest_start > rewrite.span.end + skew && !may_have_returned
        });
        if stale != 0 {
            let problem = format!("a later put ({:?}) had replaced it", rewrite.span);
            report.add_violation(Check::Revalidation, || describe(stale, &problem));
        }
    }
    *report.kept_store_counts.entry(facts.texts.get(store.tenant).to_owned()).or_default() +=
        u64::from(hits.kept_positions.count_ones());
    report.rewritten_block_count += u64::from((rewritten & hits.cached_positions).count_ones());
}
