//! Checks the history files of one run against the invariants. It uses no client or node code.
//!
//! The first pass collects the small records. The second merges the calls of all files by time and
//! forgets put attempts whose prompts have left the workload, so its memory stays bounded.

mod attempts;
mod calls;
mod duplicates;
mod facts;
mod hits;
mod misses;
mod moves;
mod node_log;
mod report;
mod sent_commits;
#[cfg(test)]
mod tests;
mod trend;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use attempts::MAX_PROMPT_LIFETIME;
pub use report::Report;

use self::calls::CallChecker;
use self::facts::Facts;
use self::node_log::LoggedMoves;
use super::history::{Call, FILE_EXTENSION, HistoryReader, Micros, Move, Record, Span, to_micros};

/// Checks the history files at or below `paths`, with the moves in `node_logs`. `max_clock_skew` bounds the
/// difference between the clocks of the processes that wrote them.
pub fn check_history(paths: &[PathBuf], node_logs: &[PathBuf], max_clock_skew: Duration) -> Result<Report> {
    let files = find_history_files(paths)?;
    ensure!(!files.is_empty(), "found no *.{FILE_EXTENSION} file in {paths:?}");
    let mut report = Report::default();
    let mut facts = Facts::collect(&files, to_micros(max_clock_skew), &mut report)?;
    let logged_moves = LoggedMoves::read_logs(node_logs, &mut facts.texts)?;
    let mut checker = CallChecker::new(&facts, report);
    let mut readers: Vec<_> = files.iter().map(|path| HistoryReader::open(path)).collect::<Result<_>>()?;
    let mut next_records: Vec<Option<Record>> = files.iter().map(|_| None).collect();
    let mut queue: BinaryHeap<_> = (0..files.len()).map(|file_index| Reverse((0, file_index))).collect();
    while let Some(Reverse((_, file_index))) = queue.pop() {
        match next_records[file_index].take() {
            Some(Record::Call(call)) => checker.check_call(&facts.processes[file_index], call)?,
            Some(Record::CommitSent { time, attempt, position, mut epoch }) => {
                facts.processes[file_index].translate_texts([&mut epoch])?;
                checker.attempts.add_commit(time, attempt, position, epoch)
            }
            Some(Record::Move(read)) => checker.add_move(&facts.processes[file_index], read)?,
            Some(Record::Checksums { attempt, first_position, checksums, .. }) => {
                for (checksum, position) in checksums.into_iter().zip(first_position..=u8::MAX) {
                    logged_moves
                        .list_moves(attempt, position, checksum)
                        .for_each(|read| checker.attempts.add_move(read));
                }
            }
            _ => {}
        }
        // A record waits for its own time. Checked earlier, it would expire attempts that are still in use.
        if let Some((time, record)) = read_timed_record(&mut readers[file_index])? {
            next_records[file_index] = Some(record);
            queue.push(Reverse((time, file_index)));
        }
    }
    Ok(checker.finish())
}

/// Returns the next call, commit, move or list of checksums, with its time.
fn read_timed_record(reader: &mut HistoryReader) -> Result<Option<(Micros, Record)>> {
    while let Some(record) = reader.read_record()? {
        match record {
            Record::Call(Call { span: Span { end: time, .. }, .. })
            | Record::Checksums { time, .. }
            | Record::CommitSent { time, .. }
            | Record::Move(Move { time, .. }) => {
                return Ok(Some((time, record)));
            }
            _ => {}
        }
    }
    Ok(None)
}

fn find_history_files(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        if fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?.is_dir() {
            let entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path()));
            files.extend(find_history_files(&entries.collect::<Result<Vec<_>>>()?)?);
        } else if path.extension().is_some_and(|extension| extension == FILE_EXTENSION) {
            files.push(path.clone());
        }
    }
    files.sort();
    Ok(files)
}
