//! `kvfence top`: polls the members and handles keys. `model` derives the rates, and `view` draws them.

mod model;
mod prefixes;
mod view;

use std::io::{self, IsTerminal};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use kvfence_client::admin::fetch_ring;
use kvfence_client::{ClientConfig, ClusterOptions, Ring};
use rand::seq::IndexedRandom;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

use crate::signals::StopSignals;
use crate::snapshot::{MemberSnapshot, collect_snapshots};

const MIN_INTERVAL: Duration = Duration::from_millis(100);
const MAX_INTERVAL: Duration = Duration::from_secs(3600);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The number of members that are asked for the ring besides the seeds, which may have left.
const EXTRA_SEED_COUNT: usize = 2;

#[derive(clap::Args)]
pub struct TopOptions {
    /// Time between two updates
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = kvfence_node::parse_duration)]
    interval: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

enum Update {
    Terminal(io::Result<Event>),
    Cluster(Arc<Ring>, Vec<MemberSnapshot>),
}

pub async fn run_top(options: TopOptions) -> Result<()> {
    let interval = options.interval;
    ensure!(
        (MIN_INTERVAL..=MAX_INTERVAL).contains(&interval),
        "--interval is {interval:?}; expected 100ms to 1h"
    );
    ensure!(io::stdout().is_terminal(), "the standard output is not a terminal; use `kvfence status --json`");
    let config = options.cluster.create_client_config()?;
    let ring = fetch_ring(&config, REQUEST_TIMEOUT).await?;
    let mut signals = StopSignals::install()?;
    let mut terminal = ratatui::try_init()?;

    let (sender, receiver) = mpsc::channel(16);
    tokio::spawn(poll_cluster(config, ring, interval, sender.clone()));
    std::thread::spawn(move || while sender.blocking_send(Update::Terminal(event::read())).is_ok() {});
    let result = tokio::select! {
        result = handle_updates(&mut terminal, receiver) => result,
        () = signals.wait_for_signal() => Ok(()),
    };
    ratatui::restore();
    result
}

async fn poll_cluster(
    config: ClientConfig,
    mut ring: Arc<Ring>,
    interval: Duration,
    updates: mpsc::Sender<Update>,
) {
    let mut ticks = tokio::time::interval(interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let mut ring_config = config.clone();
        let members = ring.members.choose_multiple(&mut rand::rng(), EXTRA_SEED_COUNT);
        ring_config.seeds.extend(members.map(|member| member.address.to_string()));
        // If nobody answers, the last ring stays, and its members show as unreachable.
        ring = fetch_ring(&ring_config, REQUEST_TIMEOUT).await.unwrap_or(ring);
        let snapshots = collect_snapshots(&ring, &config, REQUEST_TIMEOUT).await;
        if updates.send(Update::Cluster(ring.clone(), snapshots)).await.is_err() {
            return;
        }
    }
}

async fn handle_updates(terminal: &mut DefaultTerminal, mut updates: mpsc::Receiver<Update>) -> Result<()> {
    let (mut model, mut view) = (model::Model::default(), view::View::default());
    loop {
        terminal.draw(|frame| view.render_model(frame, &model))?;
        match updates.recv().await {
            Some(Update::Cluster(ring, snapshots)) => model.apply_snapshots(&ring, snapshots),
            Some(Update::Terminal(event)) => match event?.as_key_press_event() {
                Some(key) if matches!(key.code, KeyCode::Char('q') | KeyCode::Esc) => return Ok(()),
                Some(key) if (key.code, key.modifiers) == (KeyCode::Char('c'), KeyModifiers::CONTROL) => {
                    return Ok(());
                }
                Some(key) => view.handle_key(key.code),
                None => {}
            },
            None => return Ok(()),
        }
    }
}
