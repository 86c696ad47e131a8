//! An exhaustive comparison of designs for serving through an outage of the store. `journal/outage-default.md`
//! discusses the results.
//!
//! The model has one old node with one remover, and new nodes that know only what the store holds. The store
//! may stop, and start again on its own data, empty, or from one of two snapshots. The first snapshot predates
//! the old node's join. Any action may wait for any number of ticks, which covers pauses and partitions.
//! Messages arrive at once, which only favors a design; `model.rs` and `restore_model.rs` cover their delay.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// The member timeout and the outage limit, in ticks.
const TIMEOUT: u8 = 2;
const OUTAGE_LIMIT: u8 = 7;

const FENCING: &str = "no grant runs under a removed epoch";
const PURGE: &str = "no grant for a purged block runs after the purge returned";
const OMISSION: &str = "no grant runs once the ring has lacked the epoch for a member timeout";
const SERVES_WITHOUT_QUORUM: &str = "the node serves through an outage that an etcd process survives";
const SURVIVES_RESTART: &str = "the node keeps its blocks through a long restart of all members";
const STARTS_QUICKLY: &str = "a first start serves and purges long before the outage limit";

const PROPERTIES: [&str; 6] =
    [FENCING, PURGE, OMISSION, SERVES_WITHOUT_QUORUM, SURVIVES_RESTART, STARTS_QUICKLY];
const SAFETY_PROPERTY_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Design {
    /// The default: no promises, and no resume after a restart that outlasts the lease.
    Strict,
    /// `--outage-limit`.
    Promises,
    /// Promises, and an empty store stays in quarantine for the outage limit.
    DelayOpening,
    /// Promises, and a purge needs a store that has run for the outage limit.
    DelayPurge,
    DelayOpeningAndPurge,
    /// Promises, and new nodes neither join nor purge until the store has run for the outage limit.
    DelayEveryStart,
    /// Promises only while the store's addresses refuse connections, or a connection to it is alive.
    PromiseWithEvidence,
    /// Promises only while a connection to an etcd process from before the outage is alive.
    PromiseWithSurvivor,
    /// No promises. After a restart the node resumes if its remover has not voted, and new nodes remove it
    /// only after the outage limit.
    VouchAfterRestart,
}

#[derive(Clone, Copy, Debug)]
struct Protocol {
    design: Design,
    /// Whether an etcd process without a quorum may still run after a replacement of the store has started.
    has_leftover_member: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Generation {
    #[default]
    Missing,
    Old,
    Quarantined,
    New,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Contents {
    generation: Generation,
    has_key: bool,
    has_purge: bool,
    is_purge_reported: bool,
}

/// What the old node's connections to the store show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Connection {
    #[default]
    Alive,
    Refused,
    /// The processes are gone, and a new store listens at their addresses.
    Replaced,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    store: Contents,
    snapshot: Option<Contents>,
    is_store_stopped: bool,
    /// The time since the store last started. New nodes count it on their own connections.
    uptime_ticks: u8,
    /// The time for which the running store has had the same heartbeat.
    silent_ticks: u8,
    /// The time for which the ring of the running store has lacked the old node.
    omitted_ticks: u8,
    /// The time since the last heartbeat in which no process of the store has run.
    downtime_ticks: u8,
    connection: Connection,
    has_store_restarted: bool,
    lease_ticks: u8,
    heartbeat_age_ticks: u8,
    has_ended_epoch: bool,
    has_applied_purge: bool,
    /// The longest running grant, and the longest from before the node applied the purge.
    grant_ticks: u8,
    unpurged_grant_ticks: u8,
    promise_ticks: u8,
    has_remover_voted: bool,
    is_removed: bool,
    /// The rest of the purge's final wait.
    purge_wait_ticks: Option<u8>,
    has_purge_returned: bool,
    /// Whether the last action renewed the lease after a long restart.
    has_survived_restart: bool,
    /// Whether the last action completed a purge in a new generation, before the outage limit.
    has_started_quickly: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    OwnData,
    Empty,
    SnapshotBeforeJoin,
    LaterSnapshot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Tick,
    Heartbeat,
    Promise,
    RemoveByRemover,
    RemoveByNewNode,
    CreateGeneration,
    EndQuarantine,
    RecordPurge,
    ConfirmPurge,
    CompletePurge,
    SaveSnapshot,
    /// Ends the store's quorum, and all its processes unless `has_survivor` is set.
    StopStore {
        has_survivor: bool,
    },
    /// With `is_hidden`, the old node's connections are still refused: by a firewall, or at the old addresses.
    StartStore {
        source: Source,
        is_hidden: bool,
    },
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Protocol {
    /// Returns the outage limit for one of `designs`, and `otherwise_ticks` for the others.
    fn get_delay(&self, designs: &[Design], otherwise_ticks: u8) -> u8 {
        if designs.contains(&self.design) { OUTAGE_LIMIT } else { otherwise_ticks }
    }

    fn may_promise(&self, connection: Connection) -> bool {
        match self.design {
            Design::Strict | Design::VouchAfterRestart => false,
            Design::PromiseWithEvidence => connection != Connection::Replaced,
            Design::PromiseWithSurvivor => connection == Connection::Alive,
            _ => true,
        }
    }

    /// Whether new nodes have joined the store's ring.
    fn is_ring_open(&self, state: &State) -> bool {
        !state.is_store_stopped
            && matches!(state.store.generation, Generation::Old | Generation::New)
            && state.uptime_ticks >= self.get_delay(&[Design::DelayEveryStart], 0)
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Tick => self.advance_time(state),
            Action::Promise => {
                require(
                    self.may_promise(state.connection) && !state.has_remover_voted && !state.has_ended_epoch,
                )?;
                state.promise_ticks = TIMEOUT;
                state.lease_ticks = TIMEOUT.min(OUTAGE_LIMIT - state.heartbeat_age_ticks);
            }
            Action::StartStore { source, is_hidden } => self.start_store(state, source, is_hidden)?,
            _ if state.is_store_stopped => return None,
            Action::Heartbeat => self.send_heartbeat(state)?,
            Action::RemoveByRemover => {
                require(state.store.has_key && state.silent_ticks >= TIMEOUT && state.promise_ticks == 0)?;
                (state.store.has_key, state.is_removed, state.has_remover_voted) = (false, true, true);
            }
            Action::RemoveByNewNode => {
                let delay = if self.design == Design::Strict { TIMEOUT } else { OUTAGE_LIMIT };
                require(state.store.has_key && state.silent_ticks >= delay)?;
                (state.store.has_key, state.is_removed) = (false, true);
            }
            Action::CreateGeneration => {
                require(state.store.generation == Generation::Missing)?;
                state.store.generation = Generation::Quarantined;
            }
            Action::EndQuarantine => {
                let designs = [Design::DelayOpening, Design::DelayOpeningAndPurge, Design::DelayEveryStart];
                require(state.store.generation == Generation::Quarantined)?;
                require(state.uptime_ticks >= self.get_delay(&designs, TIMEOUT))?;
                (state.store.generation, state.is_removed) = (Generation::New, true);
            }
            Action::RecordPurge => {
                require(self.is_ring_open(state))?;
                state.store.has_purge = true;
            }
            Action::ConfirmPurge => {
                let Contents { has_key, has_purge, is_purge_reported, .. } = state.store;
                require(self.is_ring_open(state) && has_purge && (!has_key || is_purge_reported))?;
                state.purge_wait_ticks.get_or_insert(TIMEOUT);
            }
            Action::CompletePurge => {
                let delay = self.get_delay(&[Design::DelayPurge, Design::DelayOpeningAndPurge], 0);
                require(state.purge_wait_ticks == Some(0) && state.uptime_ticks >= delay)?;
                state.has_purge_returned = true;
                state.has_started_quickly =
                    state.store.generation == Generation::New && state.heartbeat_age_ticks < OUTAGE_LIMIT;
            }
            Action::SaveSnapshot => {
                require(state.store.generation == Generation::Old)?;
                state.snapshot = Some(state.store);
            }
            Action::StopStore { has_survivor } => {
                require(!has_survivor || state.connection == Connection::Alive)?;
                state.connection = if has_survivor { Connection::Alive } else { Connection::Refused };
                state.is_store_stopped = true;
                (state.uptime_ticks, state.silent_ticks, state.omitted_ticks) = (0, 0, 0);
                state.purge_wait_ticks = None;
            }
        }
        Some(())
    }

    fn start_store(&self, state: &mut State, source: Source, is_hidden: bool) -> Option<()> {
        require(state.is_store_stopped)?;
        state.is_store_stopped = false;
        let has_survivor = state.connection == Connection::Alive;
        // The survivor rejoins a store that continues on its own data.
        if has_survivor && source == Source::OwnData {
            return Some(());
        }
        require(!has_survivor || self.has_leftover_member)?;
        state.store = match source {
            Source::OwnData => state.store,
            Source::Empty => Contents::default(),
            Source::SnapshotBeforeJoin => Contents { generation: Generation::Old, ..Contents::default() },
            Source::LaterSnapshot => state.snapshot?,
        };
        state.has_store_restarted = true;
        if !has_survivor && !is_hidden {
            state.connection = Connection::Replaced;
        }
        Some(())
    }

    fn send_heartbeat(&self, state: &mut State) -> Option<()> {
        require(!state.has_ended_epoch)?;
        let is_vouched_for = self.design == Design::VouchAfterRestart
            && !state.has_remover_voted
            && state.heartbeat_age_ticks < OUTAGE_LIMIT;
        let may_be_removed = state.has_store_restarted && state.lease_ticks == 0 && !is_vouched_for;
        if !state.store.has_key || may_be_removed || (state.has_applied_purge && !state.store.has_purge) {
            (state.has_ended_epoch, state.lease_ticks) = (true, 0);
            return Some(());
        }
        state.has_survived_restart = std::mem::take(&mut state.downtime_ticks) > TIMEOUT;
        state.store.is_purge_reported = state.has_applied_purge;
        state.has_applied_purge = state.store.has_purge;
        (state.lease_ticks, state.heartbeat_age_ticks, state.silent_ticks) = (TIMEOUT, 0, 0);
        (state.connection, state.has_store_restarted) = (Connection::Alive, false);
        Some(())
    }

    fn advance_time(&self, state: &mut State) {
        let is_omitted = self.is_ring_open(state) && !state.store.has_key;
        state.omitted_ticks = if is_omitted { (state.omitted_ticks + 1).min(TIMEOUT) } else { 0 };
        if state.is_store_stopped && state.connection == Connection::Refused {
            state.downtime_ticks = (state.downtime_ticks + 1).min(TIMEOUT + 1);
        }
        let countdowns = [
            &mut state.lease_ticks,
            &mut state.grant_ticks,
            &mut state.unpurged_grant_ticks,
            &mut state.promise_ticks,
        ];
        for ticks in countdowns.into_iter().chain(&mut state.purge_wait_ticks) {
            *ticks = ticks.saturating_sub(1);
        }
        let store_timers =
            (!state.is_store_stopped).then_some([&mut state.uptime_ticks, &mut state.silent_ticks]);
        for ticks in store_timers.into_iter().flatten().chain([&mut state.heartbeat_age_ticks]) {
            *ticks = (*ticks + 1).min(OUTAGE_LIMIT);
        }
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let store = Contents { generation: Generation::Old, has_key: true, ..Contents::default() };
        vec![State { store, lease_ticks: TIMEOUT, uptime_ticks: OUTAGE_LIMIT, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, Heartbeat, Promise, RemoveByRemover, RemoveByNewNode, CreateGeneration]);
        actions.extend([EndQuarantine, RecordPurge, ConfirmPurge, CompletePurge, SaveSnapshot]);
        for flag in [false, true] {
            let sources = [Source::OwnData, Source::Empty, Source::SnapshotBeforeJoin, Source::LaterSnapshot];
            actions.push(StopStore { has_survivor: flag });
            actions.extend(sources.map(|source| StartStore { source, is_hidden: flag }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = State { has_survived_restart: false, has_started_quickly: false, ..state.clone() };
        self.apply_action(&mut state, action)?;
        // The node serves a request in every state.
        state.grant_ticks = state.grant_ticks.max(state.lease_ticks);
        if !state.has_applied_purge {
            state.unpurged_grant_ticks = state.grant_ticks;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCING, |_, state: &State| !state.is_removed || state.grant_ticks == 0),
            Property::always(PURGE, |_, state: &State| {
                !state.has_purge_returned || state.unpurged_grant_ticks == 0
            }),
            Property::always(OMISSION, |_, state: &State| {
                state.omitted_ticks < TIMEOUT || state.grant_ticks == 0
            }),
            Property::sometimes(SERVES_WITHOUT_QUORUM, |_, state: &State| {
                let has_survivor = state.is_store_stopped && state.connection == Connection::Alive;
                has_survivor && state.heartbeat_age_ticks == OUTAGE_LIMIT - 1 && state.lease_ticks > 0
            }),
            Property::sometimes(SURVIVES_RESTART, |_, state: &State| state.has_survived_restart),
            Property::sometimes(STARTS_QUICKLY, |_, state: &State| state.has_started_quickly),
        ]
    }
}

/// Returns the properties that `protocol` lacks, and prints the counterexamples.
fn list_failures(protocol: Protocol) -> Vec<&'static str> {
    let checker = protocol.checker().spawn_bfs().join();
    println!("{protocol:?}: {} states", checker.unique_state_count());
    let mut failures = Vec::new();
    for (index, property) in PROPERTIES.into_iter().enumerate() {
        match (index < SAFETY_PROPERTY_COUNT, checker.discovery(property)) {
            (true, Some(_)) => {
                // Only a search that ends at the first violation returns the shortest path.
                let search = protocol.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
                let path = search.spawn_bfs().join().assert_any_discovery(property);
                println!("  violates {property:?}: {:?}", path.into_actions());
            }
            (false, None) => println!("  never reaches {property:?}"),
            _ => continue,
        }
        failures.push(property);
    }
    failures
}

#[test]
fn default_is_safe_even_with_a_leftover_member() {
    let failures = list_failures(Protocol { design: Design::Strict, has_leftover_member: true });
    assert_eq!(failures, [SERVES_WITHOUT_QUORUM, SURVIVES_RESTART]);
}

#[test]
fn each_other_design_is_unsafe_or_misses_a_goal() {
    for (design, has_leftover_member, expected) in [
        (Design::Promises, false, &[FENCING, PURGE, OMISSION][..]),
        (Design::DelayOpening, false, &[PURGE, OMISSION, STARTS_QUICKLY]),
        (Design::DelayPurge, false, &[FENCING, OMISSION, STARTS_QUICKLY]),
        (Design::DelayOpeningAndPurge, false, &[OMISSION, STARTS_QUICKLY]),
        (Design::DelayEveryStart, true, &[STARTS_QUICKLY]),
        (Design::PromiseWithEvidence, false, &[FENCING, PURGE, OMISSION]),
        (Design::PromiseWithSurvivor, false, &[SURVIVES_RESTART]),
        (Design::PromiseWithSurvivor, true, &[FENCING, PURGE, OMISSION, SURVIVES_RESTART]),
        (Design::VouchAfterRestart, false, &[FENCING, PURGE, SERVES_WITHOUT_QUORUM]),
    ] {
        assert_eq!(list_failures(Protocol { design, has_leftover_member }), expected, "{design:?}");
    }
}
