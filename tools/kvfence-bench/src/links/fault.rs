//! The syntax of `--fault`, and the nodes that each fault affects.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kvfence_node::parse_duration;
use serde::Serialize;

use super::delay_line::Impairment;
use crate::replay::parse_short_duration;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultKind {
    Kill,
    Pause,
    /// A pause of `length` at the start of each `period`.
    Pauses {
        length: Duration,
        period: Duration,
    },
    Cut,
    /// The node's link has this rate, in Gbit/s.
    Limit(f64),
    Impair(Impairment),
    /// The node's CPU quota is this multiple of its mean use before the fault.
    CpuQuota(f64),
    Leave,
    /// This many new nodes run during the fault.
    Join(usize),
    RollingRestart,
    StorePause,
    StoreKill,
    /// The load is this multiple of the peak.
    Load(f64),
}

/// A fault and its period, in whole seconds.
#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    pub name: String,
    #[serde(skip)]
    pub kind: FaultKind,
    pub start_seconds: u64,
    /// `None` if it lasts to the end of the run.
    pub end_seconds: Option<u64>,
    /// `None` selects the default of [`place_faults`].
    node_indexes: Option<Range<usize>>,
}

/// Parses a load, a rate or another positive factor.
pub fn parse_factor(text: &str) -> Result<f64> {
    let value = text.parse()?;
    ensure!((0.001..=1000.0).contains(&value), "expected a value from 0.001 to 1000");
    Ok(value)
}

fn parse_seconds(text: &str) -> Result<u64> {
    let duration = parse_duration(text)?;
    ensure!(duration.subsec_nanos() == 0, "{text} is not a whole number of seconds");
    Ok(duration.as_secs())
}

fn parse_node_range(text: &str) -> Result<Range<usize>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first, last): (u16, u16) = (first.parse()?, last.parse()?);
    ensure!(first <= last, "the node range {text} is empty");
    Ok(first.into()..usize::from(last) + 1)
}

impl FromStr for FaultKind {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text.split_once('=').unwrap_or((text, "")) {
            ("kill", "") => Self::Kill,
            ("pause", "") => Self::Pause,
            ("cut", "") => Self::Cut,
            ("leave", "") => Self::Leave,
            ("join", "") => Self::Join(1),
            ("rolling-restart", "") => Self::RollingRestart,
            ("store-pause", "") => Self::StorePause,
            ("store-kill", "") => Self::StoreKill,
            ("pauses", times) => {
                let (length, period) = times.split_once('/').context("expected pauses=LENGTH/PERIOD")?;
                let (length, period) = (parse_short_duration(length)?, parse_period(period)?);
                ensure!(length < period, "the length {length:?} is not below the period {period:?}");
                Self::Pauses { length, period }
            }
            ("limit", gbit) => Self::Limit(parse_factor(gbit)?),
            ("delay", delay) => Self::Impair(Impairment::Delay(parse_short_duration(delay)?)),
            ("loss", percentage) => {
                let percentage: f64 = percentage.trim_end_matches('%').parse()?;
                ensure!((0.0..=100.0).contains(&percentage), "expected a loss from 0% to 100%");
                Self::Impair(Impairment::Loss(percentage / 100.0))
            }
            ("cpu", factor) => Self::CpuQuota(parse_factor(factor)?),
            ("join", count) => Self::Join(count.parse::<std::num::NonZero<u8>>()?.get().into()),
            ("load", load) => Self::Load(parse_factor(load)?),
            _ => bail!(
                "expected kill, pause, pauses=LENGTH/PERIOD, cut, limit=GBIT, delay=DURATION, loss=PERCENT, \
                 cpu=F, leave, join=N, rolling-restart, store-pause, store-kill or load=F before @"
            ),
        })
    }
}

/// Parses a duration from 1 s to 1 h.
pub fn parse_period(text: &str) -> Result<Duration> {
    let period = parse_duration(text)?;
    ensure!((1..=3600).contains(&period.as_secs()), "expected a duration from 1s to 1h");
    Ok(period)
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, period) = text.split_once('@').context("expected KIND@START[+DURATION][:NODE[-NODE]]")?;
        let kind = name.parse()?;
        let (period, nodes) =
            period.split_once(':').map_or((period, None), |(period, nodes)| (period, Some(nodes)));
        let (start, duration) =
            period.split_once('+').map_or((period, None), |(start, rest)| (start, Some(rest)));
        let start_seconds = parse_seconds(start)?;
        let end_seconds =
            duration.map(parse_seconds).transpose()?.map(|seconds| seconds.saturating_add(start_seconds));
        ensure!(end_seconds != Some(start_seconds), "the duration is 0");
        match kind {
            FaultKind::Join(_) => ensure!(nodes.is_none(), "join starts new nodes, and takes no :NODE"),
            FaultKind::RollingRestart => ensure!(duration.is_none(), "rolling-restart takes no +DURATION"),
            FaultKind::CpuQuota(_) => {
                ensure!(start_seconds > 0, "cpu measures the use before its start of 0s")
            }
            _ => {}
        }
        let node_indexes = nodes.map(parse_node_range).transpose()?;
        Ok(Self { name: name.to_owned(), kind, start_seconds, end_seconds, node_indexes })
    }
}

impl Fault {
    /// Returns the load that the fault sets in `second`, if any.
    pub fn get_load(&self, second: u64) -> Option<f64> {
        let FaultKind::Load(load) = self.kind else { return None };
        (self.start_seconds..self.end_seconds.unwrap_or(u64::MAX)).contains(&second).then_some(load)
    }

    pub fn is_impairment(&self) -> bool {
        matches!(self.kind, FaultKind::Impair(_))
    }

    pub fn count_joining_nodes(&self) -> usize {
        if let FaultKind::Join(count) = self.kind { count } else { 0 }
    }
}

/// Returns each fault with its nodes. By default a join has the next unused indexes from `node_count` on,
/// a rolling restart has all nodes, and another fault has its index in `faults`, modulo `node_count`.
pub fn place_faults(faults: &[Fault], node_count: usize) -> Vec<(&Fault, Range<usize>)> {
    let mut spare_index = node_count;
    let placed = faults.iter().enumerate().map(|(index, fault)| {
        spare_index += fault.count_joining_nodes();
        let default_indexes = match fault.kind {
            FaultKind::Join(count) => spare_index - count..spare_index,
            FaultKind::RollingRestart => 0..node_count,
            _ => index % node_count..index % node_count + 1,
        };
        (fault, fault.node_indexes.clone().unwrap_or(default_indexes))
    });
    placed.collect()
}

/// Returns the nodes that remain after the joins and leaves that last to the end.
pub fn list_final_nodes(faults: &[Fault], node_count: usize) -> Vec<usize> {
    let mut nodes = Vec::from_iter(0..node_count);
    for (fault, indexes) in place_faults(faults, node_count) {
        match (fault.kind, fault.end_seconds) {
            (FaultKind::Join(_), None) => nodes.extend(indexes),
            (FaultKind::Leave, None) => nodes.retain(|index| !indexes.contains(index)),
            _ => {}
        }
    }
    nodes
}

/// Refuses faults that lie outside a run of `duration`, or that name a node from `node_count` on.
pub fn validate_faults(faults: &[Fault], duration: Duration, node_count: usize) -> Result<()> {
    let run_seconds = duration.as_secs();
    for Fault { name, start_seconds, end_seconds, node_indexes, .. } in faults {
        ensure!(
            *start_seconds < run_seconds && end_seconds.is_none_or(|end| end <= run_seconds),
            "the fault {name} does not lie within the --timeline of {run_seconds}s"
        );
        let last_index = node_indexes.as_ref().map_or(0, |indexes| indexes.end - 1);
        ensure!(last_index < node_count, "the fault {name} names node {last_index} of {node_count}");
    }
    ensure!(
        !list_final_nodes(faults, node_count).is_empty(),
        "all {node_count} nodes leave and none returns"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_joins_and_leaves_without_an_end_change_the_final_nodes() {
        let texts =
            ["kill@1s", "leave@1s", "join=2@2s+3s", "join@9s", "leave@1s+5s:2-3", "rolling-restart@9s"];
        let faults = texts.map(|text| text.parse::<Fault>().unwrap());
        let indexes = Vec::from_iter(place_faults(&faults, 4).into_iter().map(|(_, indexes)| indexes));
        assert_eq!(indexes, [0..1, 1..2, 4..6, 6..7, 2..4, 0..4]);
        assert_eq!(list_final_nodes(&faults, 4), [0, 2, 3, 6]);
    }
}
