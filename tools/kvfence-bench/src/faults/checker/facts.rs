//! The first pass: everything that calls are checked against.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::report::{Check, Report};
use crate::faults::history::{
    Call, Expectation, HistoryReader, Micros, Record, RingObservation, Span, TextIndex, Usage,
};

/// The strings of all files. An index means the same string for every process.
#[derive(Default)]
pub struct Texts {
    strings: Vec<String>,
    indexes: HashMap<String, TextIndex>,
}

impl Texts {
    pub fn intern(&mut self, text: &str) -> TextIndex {
        *self.indexes.entry(text.to_owned()).or_insert_with(|| {
            self.strings.push(text.to_owned());
            self.strings.len() as TextIndex - 1
        })
    }

    pub fn get(&self, index: TextIndex) -> &str {
        &self.strings[index as usize]
    }
}

/// The process that wrote one file.
#[derive(Default)]
pub struct Process {
    pub id: u32,
    pub name: String,
    /// Whether the file has all of the process's calls.
    pub is_complete: bool,
    /// Maps the file's text indexes to those of [`Texts`].
    pub text_indexes: Vec<TextIndex>,
    /// Sorted by their end.
    stalls: Vec<(Span, Micros)>,
    stops: Vec<Span>,
    /// The delay of each [`Record::Overrun`], by the start and the end of its call.
    overrun_delays: HashMap<(Micros, Micros), Micros>,
}

impl Process {
    /// Converts indexes of this process's file to those of [`Texts`].
    pub fn translate_texts<'a>(&self, indexes: impl IntoIterator<Item = &'a mut TextIndex>) -> Result<()> {
        for index in indexes {
            *index = *self.text_indexes.get(*index as usize).context("a record uses an undefined text")?;
        }
        Ok(())
    }

    /// Returns how long `call` lacked CPU time during `overrun`, which is from its deadline to its end.
    pub fn sum_overrun_waits(&self, call: &Call, overrun: Span) -> Micros {
        let max_delay = self.sum_stalls(overrun).max(call.run_queue_delay);
        let Some(delay) = self.overrun_delays.get(&(call.span.start, call.span.end)) else {
            // The history of an earlier release has no `Record::Overrun`.
            return max_delay;
        };
        let clip = |stop: &Span| stop.end.min(overrun.end).saturating_sub(stop.start.max(overrun.start));
        // A thread can wait for a core while the monitor is stopped, so the two do not add.
        self.stops.iter().map(clip).sum::<Micros>().max(*delay).min(max_delay)
    }

    /// Returns how long the process or an I/O thread was without a core during `span`.
    pub fn sum_stalls(&self, span: Span) -> Micros {
        let first_index = self.stalls.partition_point(|(stall, _)| stall.end < span.start);
        let stalls = self.stalls[first_index..].iter().take_while(|(stall, _)| stall.start <= span.end);
        let clip = |&(stall, delay): &(Span, Micros)| {
            delay.min(stall.end.min(span.end).saturating_sub(stall.start.max(span.start)))
        };
        stalls.map(clip).sum()
    }
}

pub struct Purge {
    pub span: Span,
    pub tenant: TextIndex,
    pub model_version: Option<TextIndex>,
}

#[derive(Default)]
pub struct Facts {
    pub max_clock_skew: Micros,
    pub texts: Texts,
    pub processes: Vec<Process>,
    pub are_commits_recorded: bool,
    pub are_blocks_kept: bool,
    /// For each epoch that has ended, a time by which its removal had committed or its lease had ended.
    pub removal_times: HashMap<TextIndex, Micros>,
    outage_limit: Micros,
    /// The node of each epoch.
    pub nodes: HashMap<TextIndex, TextIndex>,
    pub silences: Vec<(TextIndex, Span)>,
    /// Each with the id of the process that is cut off.
    pub cutoffs: Vec<(u32, TextIndex, Span)>,
    pub pauses: Vec<(TextIndex, Span)>,
    pub purges: Vec<Purge>,
    /// By tenant.
    pub max_ages: HashMap<TextIndex, Micros>,
    /// By process id.
    pub revocation_times: HashMap<u32, Micros>,
    pub expectations: Vec<Expectation>,
    pub min_rewrite_count: Option<u64>,
    pub kept_store_tenants: Vec<String>,
    pub min_moved_count: Option<u64>,
    pub min_duplicate_count: Option<u64>,
    pub intervals: Vec<Span>,
    pub usages: Vec<(Micros, TextIndex, Usage)>,
}

impl Facts {
    /// Reads `files`, and adds the violations that need no call to `report`.
    pub fn collect(files: &[PathBuf], max_clock_skew: Micros, report: &mut Report) -> Result<Self> {
        let mut facts = Self { max_clock_skew, ..Self::default() };
        let (mut rings, mut lease_ends) = (Vec::new(), Vec::new());
        for path in files {
            let mut reader = HistoryReader::open(path)?;
            let mut process = Process::default();
            while let Some(record) = reader.read_record().with_context(|| path.display().to_string())? {
                match record {
                    Record::Ring(ring) => rings.push(ring),
                    Record::LeaseEnd { epoch, time } => lease_ends.push((facts.texts.intern(&epoch), time)),
                    record => facts.add_record(&mut process, record, report),
                }
            }
            facts.processes.push(process);
        }
        facts.derive_removal_times(rings, report);
        for (epoch, time) in lease_ends {
            let removal_time = facts.removal_times.entry(epoch).or_insert(time);
            *removal_time = time.min(*removal_time);
        }
        Ok(facts)
    }

    fn add_record(&mut self, process: &mut Process, record: Record, report: &mut Report) {
        match record {
            Record::Start { process_id, name } => (process.id, process.name) = (process_id, name),
            Record::End => process.is_complete = true,
            Record::Text(text) => process.text_indexes.push(self.texts.intern(&text)),
            Record::Stall { span, delay } => process.stalls.push((span, delay)),
            Record::Stop(span) => process.stops.push(span),
            Record::Overrun { span, delay } => {
                _ = process.overrun_delays.insert((span.start, span.end), delay)
            }
            Record::LateBufferAccess { time, is_write } => report.add_violation(Check::I5, || {
                let access = if is_write { "written" } else { "read" };
                format!("{} saw at {time} that a buffer was {access} after its call", process.name)
            }),
            Record::CommitsAreRecorded => self.are_commits_recorded = true,
            Record::BlocksAreKept => self.are_blocks_kept = true,
            Record::OutageLimit(limit) => self.outage_limit = self.outage_limit.max(limit),
            Record::Silence { node, span } => self.silences.push((self.texts.intern(&node), span)),
            Record::Cutoff { process_id, node, span } => {
                self.cutoffs.push((process_id, self.texts.intern(&node), span))
            }
            Record::Pause { node, span } => self.pauses.push((self.texts.intern(&node), span)),
            Record::Purge { span, tenant, model_version } => {
                let model_version = model_version.map(|version| self.texts.intern(&version));
                self.purges.push(Purge { span, tenant: self.texts.intern(&tenant), model_version });
                report.purge_count += 1;
            }
            Record::MaxAge { tenant, max_age } => {
                _ = self.max_ages.insert(self.texts.intern(&tenant), max_age)
            }
            Record::Revocation { process_id, time } => _ = self.revocation_times.insert(process_id, time),
            Record::MinRewriteCount(count) => self.min_rewrite_count = Some(count),
            Record::KeptStores(tenant) => self.kept_store_tenants.push(tenant),
            Record::MinMovedCount(count) => self.min_moved_count = Some(count),
            Record::MinDuplicateCount(count) => self.min_duplicate_count = Some(count),
            Record::Usage { time, process, usage, limit } => {
                if usage.resident_bytes > limit.resident_bytes
                    || usage.descriptor_count > limit.descriptor_count
                {
                    report.add_violation(Check::I6, || {
                        format!("{process} has {usage:?}; the limit is {limit:?}")
                    });
                }
                self.usages.push((time, self.texts.intern(&process), usage));
            }
            Record::Interval(span) => self.intervals.push(span),
            Record::Expectation(expectation) => self.expectations.push(expectation),
            Record::Evidence { description, is_met } => report.add_evidence(description, is_met),
            Record::Call(_)
            | Record::Checksums { .. }
            | Record::CommitSent { .. }
            | Record::LeaseEnd { .. }
            | Record::Move(_)
            | Record::Ring(_)
            | Record::Note { .. } => {}
        }
    }

    /// An epoch is removed once a later ring lacks it, or one outage limit after that if the ring begins a generation.
    /// Generations are ordered by first observation.
    fn derive_removal_times(&mut self, mut rings: Vec<RingObservation>, report: &mut Report) {
        rings.sort_by_key(|ring| ring.time);
        let mut generation_times = HashMap::new();
        for ring in &rings {
            generation_times.entry(ring.generation.clone()).or_insert(ring.time);
        }
        rings.sort_by_key(|ring| (generation_times[&ring.generation], ring.revision));
        // A later ring proves the removals of the earlier ones, and may have been observed first.
        let mut earliest_time = Micros::MAX;
        for ring in rings.iter_mut().rev() {
            earliest_time = earliest_time.min(ring.time);
            ring.time = earliest_time;
        }
        let (mut previous_epochs, mut previous_generation) = (HashSet::new(), "");
        for ring in &rings {
            let mut epochs = HashSet::new();
            for (name, epoch_text) in &ring.members {
                let epoch = self.texts.intern(epoch_text);
                let node = self.texts.intern(name);
                let has_other_name = *self.nodes.entry(epoch).or_insert(node) != node;
                if !epochs.insert(epoch) || has_other_name || self.removal_times.contains_key(&epoch) {
                    report.add_violation(Check::I3, || {
                        format!(
                            "epoch {epoch_text} was issued again, to {name} at revision {}",
                            ring.revision
                        )
                    });
                }
            }
            let delay = if ring.generation == previous_generation { 0 } else { self.outage_limit };
            for &epoch in previous_epochs.difference(&epochs) {
                self.removal_times.entry(epoch).or_insert(ring.time + delay);
            }
            (previous_epochs, previous_generation) = (epochs, &ring.generation);
        }
        report.removed_epoch_count = self.removal_times.len() as u64;
    }
}
