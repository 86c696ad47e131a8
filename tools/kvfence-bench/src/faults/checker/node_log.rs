//! Reads the moves of a run without proxies from the logs of the nodes that received them.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::Deserialize;

use super::facts::Texts;
use crate::faults::history::{AttemptId, Micros, Move, TextIndex, to_micros};

/// A line of a node with `--log info,moves=trace --log-format json`.
#[derive(Deserialize)]
struct MoveEvent {
    timestamp: String,
    checksum: u64,
    source_epoch: String,
    target_epoch: String,
    /// The time since the target sent its get.
    elapsed_us: Micros,
    /// The source's lease, counted from that get.
    lease_us: Micros,
    /// Whether the block was on the target's own disk, after a restart or a pause.
    #[serde(default)]
    is_import: bool,
}

/// A [`Move`] whose block is known only by its checksum.
struct LoggedMove {
    source_epoch: TextIndex,
    target_epoch: TextIndex,
    lease_end: Micros,
    time: Micros,
}

/// The logged moves, by the block's checksum.
#[derive(Default)]
pub struct LoggedMoves(HashMap<u64, Vec<LoggedMove>>);

impl LoggedMoves {
    /// Ignores all other lines of the files. A lost line can only add a violation.
    pub fn read_logs(paths: &[PathBuf], texts: &mut Texts) -> Result<Self> {
        let mut moves = Self::default();
        for path in paths {
            let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
            for line in BufReader::new(file).split(b'\n') {
                let Ok(event) = serde_json::from_slice::<MoveEvent>(&line?) else { continue };
                let time = humantime::parse_rfc3339(&event.timestamp)?;
                let time = to_micros(time.duration_since(SystemTime::UNIX_EPOCH)?);
                moves.0.entry(event.checksum).or_default().push(LoggedMove {
                    source_epoch: texts.intern(&event.source_epoch),
                    target_epoch: texts.intern(&event.target_epoch),
                    lease_end: match event.is_import {
                        true => Move::IMPORT_LEASE_END,
                        false => time.saturating_sub(event.elapsed_us).saturating_add(event.lease_us),
                    },
                    time,
                });
            }
        }
        Ok(moves)
    }

    /// Returns the moves of the block that `attempt` wrote at `position` with `checksum`.
    pub fn list_moves(&self, attempt: AttemptId, position: u8, checksum: u64) -> impl Iterator<Item = Move> {
        self.0.get(&checksum).into_iter().flatten().map(
            move |&LoggedMove { source_epoch, target_epoch, lease_end, time }| Move {
                attempt,
                position,
                source_epoch,
                target_epoch,
                lease_end,
                time,
            },
        )
    }
}
