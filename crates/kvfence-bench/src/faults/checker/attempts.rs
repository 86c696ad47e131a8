//! Matches each hit with the put attempt whose bytes it returned.

use std::collections::HashMap;
use std::time::Duration;

use super::facts::Facts;
use super::report::{Check, Report};
use crate::faults::history::{AttemptId, Call, Micros, Run, Status, TextIndex, to_micros};

/// A workload may use a prompt for at most this long after its first use.
pub const MAX_PROMPT_LIFETIME: Duration = Duration::from_secs(60);
/// An attempt is judged after this long without a record. The extra time covers paused clients.
const RETENTION: Micros = to_micros(MAX_PROMPT_LIFETIME) + 60_000_000;
const EXPIRY_INTERVAL: Micros = 10_000_000;

/// The hits on one attempt from one epoch.
struct Hits {
    epoch: TextIndex,
    positions: u64,
    count: u64,
    latest_start: Micros,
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
        let attempt = self.get_attempt(id, store.span.end);
        attempt.store = Some(store);
    }

    pub fn add_hits(&mut self, id: AttemptId, restore: &Call, run: &Run, positions: u64) {
        let groups = &mut self.get_attempt(id, restore.span.end).hits;
        let index = groups.iter().position(|hits| hits.epoch == run.epoch).unwrap_or_else(|| {
            groups.push(Hits { epoch: run.epoch, positions: 0, count: 0, latest_start: 0 });
            groups.len() - 1
        });
        groups[index].positions |= positions;
        groups[index].count += u64::from(run.block_count);
        groups[index].latest_start = groups[index].latest_start.max(restore.span.start);
    }

    /// Judges and forgets the attempts that no record after `now` can concern.
    pub fn expire_attempts(&mut self, now: Micros, facts: &Facts, report: &mut Report) {
        if now < self.next_expiry_time {
            return;
        }
        self.next_expiry_time = now.saturating_add(EXPIRY_INTERVAL);
        for (id, attempt) in self.open.extract_if(|_, attempt| attempt.last_record_time + RETENTION < now) {
            for hits in &attempt.hits {
                check_hits(id, &attempt, hits, facts, report);
            }
        }
    }
}

fn check_hits(id: AttemptId, attempt: &Attempt, hits: &Hits, facts: &Facts, report: &mut Report) {
    let describe = |positions: u64, problem: &str| {
        let (position, epoch) = (positions.trailing_zeros(), facts.texts.get(hits.epoch));
        format!("block {position} of {id:x?} was a hit under epoch {epoch}, but {problem}")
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
    let mut is_unknown = true;
    for (run, positions) in store.iterate_runs().filter(|(_, positions)| positions & hits.positions != 0) {
        let positions = positions & hits.positions;
        unmatched &= !positions;
        is_unknown &= run.status == Status::Unknown;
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
    for purge in &facts.purges {
        let is_purged = purge.tenant == store.tenant
            && purge.model_version.is_none_or(|version| version == store.model_version)
            && store.span.start + facts.max_clock_skew < purge.span.start;
        if is_purged && hits.latest_start > purge.span.end + facts.max_clock_skew {
            let problem = format!("its put ({:?}) began before a purge ({:?})", store.span, purge.span);
            report.add_violation(Check::Purge, || describe(hits.positions, &problem));
        }
    }
}
