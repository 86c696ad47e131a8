//! A run with faults, and its figures for each second.

use std::str::FromStr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use humantime::parse_duration;
use kvfence_replay::{Counts, Schedule};
use serde::Serialize;

use super::LinksOptions;
use super::network::{LinkState, set_links};
use super::options::parse_factor;
use super::run::Run;
use super::step::Figures;

/// The time that a system gets to react to the start or the end of a fault.
const REACTION_SECONDS: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum FaultKind {
    Kill,
    Pause,
    Cut,
    /// The node's link has this rate, in Gbit/s.
    Limit(f64),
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
    kind: FaultKind,
    pub start_seconds: u64,
    /// `None` if it lasts to the end of the run.
    pub end_seconds: Option<u64>,
    /// By default, the fault's index in the list, modulo the number of nodes.
    node_index: Option<usize>,
}

fn parse_seconds(text: &str) -> Result<u64> {
    let duration = parse_duration(text)?;
    ensure!(duration.subsec_nanos() == 0, "{text} is not a whole number of seconds");
    Ok(duration.as_secs())
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, period) = text.split_once('@').context("expected KIND@START[+DURATION][:NODE]")?;
        let kind = match name.split_once('=').unwrap_or((name, "")) {
            ("kill", "") => FaultKind::Kill,
            ("pause", "") => FaultKind::Pause,
            ("cut", "") => FaultKind::Cut,
            ("store-pause", "") => FaultKind::StorePause,
            ("store-kill", "") => FaultKind::StoreKill,
            ("limit", gbit) => FaultKind::Limit(parse_factor(gbit)?),
            ("load", load) => FaultKind::Load(parse_factor(load)?),
            _ => bail!("expected kill, pause, cut, limit=GBIT, store-pause, store-kill or load=F before @"),
        };
        let (period, node) =
            period.split_once(':').map_or((period, None), |(period, node)| (period, Some(node)));
        let (start, duration) =
            period.split_once('+').map_or((period, None), |(start, rest)| (start, Some(rest)));
        let start_seconds = parse_seconds(start)?;
        let end_seconds =
            duration.map(parse_seconds).transpose()?.map(|seconds| seconds.saturating_add(start_seconds));
        ensure!(end_seconds != Some(start_seconds), "the duration is 0");
        Ok(Self {
            name: name.to_owned(),
            kind,
            start_seconds,
            end_seconds,
            node_index: node.map(str::parse).transpose()?,
        })
    }
}

impl Fault {
    pub(super) fn validate(&self, options: &LinksOptions) -> Result<()> {
        let (name, run_seconds) = (&self.name, options.timeline.unwrap_or_default().as_secs());
        ensure!(
            self.start_seconds < run_seconds && self.end_seconds.is_none_or(|end| end <= run_seconds),
            "the fault {name} does not lie within the --timeline of {run_seconds}s"
        );
        let node_index = self.node_index.unwrap_or(0);
        ensure!(
            node_index < options.nodes.into(),
            "the fault {name} names node {node_index} of {}",
            options.nodes
        );
        Ok(())
    }

    fn get_load(&self, second: u64) -> Option<f64> {
        let FaultKind::Load(load) = self.kind else { return None };
        (self.start_seconds..self.end_seconds.unwrap_or(u64::MAX)).contains(&second).then_some(load)
    }

    /// Starts or ends the fault. memcached has no membership store, so that store's faults do nothing to it.
    fn set_active(&self, run: &mut Run, default_node_index: usize, is_active: bool) -> Result<()> {
        let node_index = self.node_index.unwrap_or(default_node_index % run.network.nodes.len());
        let machine = &run.network.nodes[node_index];
        let server = match self.kind {
            FaultKind::StorePause | FaultKind::StoreKill => run.servers.store.as_mut(),
            _ => run.servers.nodes.get_mut(node_index),
        };
        let Some(server) = server else { return Ok(()) };
        match (self.kind, is_active) {
            (FaultKind::Kill | FaultKind::StoreKill, true) => server.process.kill(),
            (FaultKind::Kill | FaultKind::StoreKill, false) => server.restart(),
            (FaultKind::Pause | FaultKind::StorePause, true) => server.process.pause(),
            (FaultKind::Pause | FaultKind::StorePause, false) => server.process.resume(),
            (FaultKind::Cut, true) => set_links(vec![(machine, LinkState::Cut)]),
            (FaultKind::Limit(gbit), true) => {
                set_links(vec![(machine, LinkState::Limited(run.options.scale_rate(gbit)))])
            }
            (FaultKind::Cut | FaultKind::Limit(_), false) => {
                set_links(vec![(machine, LinkState::Limited(machine.link_rate))])
            }
            (FaultKind::Load(_), _) => Ok(()),
        }
    }
}

/// The time between two changes of the faults.
#[derive(Serialize)]
pub struct Phase {
    /// `start`, a fault's name, or `after` and a fault's name.
    pub name: String,
    /// The longest restore of the whole phase.
    pub max_restore_ms: f64,
    /// Leaves out the first two seconds, unless the phase has no more.
    #[serde(flatten)]
    pub figures: Figures,
}

#[derive(Serialize)]
pub struct Timeline {
    /// The requests that arrived in each second.
    pub seconds: Vec<Figures>,
    pub phases: Vec<Phase>,
}

fn summarize_seconds(seconds: &[Counts]) -> Figures {
    let mut total = Counts::default();
    seconds.iter().for_each(|counts| total.merge(counts));
    Figures::new(&total, seconds.len() as f64)
}

/// Runs the load for `duration` with the faults of the options.
pub fn measure_timeline(run: &mut Run, duration: Duration) -> Result<Timeline> {
    let (options, second_count) = (run.options, duration.as_secs());
    let mut requests = Vec::new();
    for second in 0..second_count {
        let load =
            options.fault.iter().find_map(|fault| fault.get_load(second)).unwrap_or(options.timeline_load);
        requests.extend(run.traffic.take_requests(load, Duration::from_secs(second), Duration::from_secs(1)));
    }
    let mut events = Vec::new();
    for (index, fault) in options.fault.iter().enumerate() {
        events.push((fault.start_seconds, true, index));
        events.extend(fault.end_seconds.map(|second| (second, false, index)));
    }
    events.sort_unstable();
    run.prepare_workload(&mut requests)?;
    run.clients.prepare_schedule(&Schedule { duration, warmup_fraction: 0.0, ..Schedule::new(requests) })?;
    let start = run.start_schedule()?;
    let mut boundaries = vec![(0, "start".to_owned())];
    for (second, is_active, index) in events {
        thread::sleep((start + Duration::from_secs(second)).saturating_duration_since(Instant::now()));
        let fault = &options.fault[index];
        fault.set_active(run, index, is_active)?;
        boundaries.push((second, format!("{}{}", if is_active { "" } else { "after " }, fault.name)));
    }
    boundaries.push((second_count, String::new()));
    let mut seconds = run.collect_statistics()?.timeline;
    seconds.resize_with(second_count as usize, Counts::default);
    let phases = boundaries.windows(2).filter(|pair| pair[0].0 < pair[1].0).map(|pair| {
        let phase = &seconds[pair[0].0 as usize..pair[1].0 as usize];
        let settled = phase.get(REACTION_SECONDS as usize..).filter(|settled| !settled.is_empty());
        Phase {
            name: pair[0].1.clone(),
            max_restore_ms: summarize_seconds(phase).restore_ms.max,
            figures: summarize_seconds(settled.unwrap_or(phase)),
        }
    });
    Ok(Timeline { phases: phases.collect(), seconds: seconds.chunks(1).map(summarize_seconds).collect() })
}
