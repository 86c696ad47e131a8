//! An exhaustive check of an abstract model of restores under the default settings: one node, its removers,
//! two purges, and a store that may restart from either of two snapshots any number of times.
//!
//! The node never detects a restore from the revision or from its own key, which only favors a violation.
//! `model.rs` covers promises and delayed removals.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// The member timeout, in ticks.
const TIMEOUT: u8 = 2;

const FENCING: &str = "no grant runs under an epoch that any history removed";
const PURGE: &str = "no grant for a purged block runs after the purge returned";

/// A departure from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// The node resumes whenever its key is intact.
    IgnoreHistoryId,
    /// The node resumes if no peer that it knows has removed it.
    TrustKnownPeers,
    /// A node without a lease resumes while its standby connections are open but silent.
    TrustUnprovenHistory,
    /// An unproven result also replaces the standby connections.
    RefreshUnprovenStandbys,
    KeepRemovalTimer,
    IgnorePurgeNonce,
    KeepPurgeWait,
}

struct Protocol {
    defect: Option<Defect>,
}

/// The index of a purge. The log holds one purge, so both purges have the sequence number 1.
type PurgeIndex = usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Contents {
    has_key: bool,
    reported_purge: Option<PurgeIndex>,
    logged_purge: Option<PurgeIndex>,
}

/// The result of a heartbeat, on its way to the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct HeartbeatResult {
    age_ticks: u8,
    logged_purge: Option<PurgeIndex>,
    has_new_history_id: bool,
    has_store_restarted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum PurgeStage {
    #[default]
    NotStarted,
    Recorded,
    Waiting(u8),
    Returned,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    store: Contents,
    /// The first snapshot always predates the node's join.
    snapshots: [Contents; 2],
    lease_ticks: u8,
    has_ended_epoch: bool,
    applied_purge: Option<PurgeIndex>,
    /// Whether the store has restarted since the last result that the node received.
    has_store_restarted: bool,
    result: Option<HeartbeatResult>,
    /// The longest running grant, and for each purge the longest from before the node applied it.
    grant_ticks: u8,
    unpurged_grant_ticks: [u8; 2],
    silent_ticks: u8,
    is_removed: bool,
    is_removed_by_known_peer: bool,
    purges: [PurgeStage; 2],
    has_resumed_after_lease_end: bool,
    has_served_across_restart: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Tick,
    ApplyHeartbeat,
    ReceiveResult {
        reads_log: bool,
    },
    /// No standby connection answers or closes in time. A node without a lease gets none from the result, unless the
    /// proof has timed out.
    ReceiveUnprovenResult {
        reads_log: bool,
        is_proof_timed_out: bool,
    },
    RemoveNode {
        is_known_peer: bool,
    },
    RecordPurge(PurgeIndex),
    ReadMembers(PurgeIndex),
    CompletePurge(PurgeIndex),
    SaveSnapshot,
    /// Restarts the store with its contents, or from the snapshot with this index.
    RestartStore(Option<usize>),
}

impl Protocol {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn is_same_purge(&self, first: Option<PurgeIndex>, second: Option<PurgeIndex>) -> bool {
        first == second || (self.has_defect(Defect::IgnorePurgeNonce) && first.is_some() && second.is_some())
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::Tick => advance_time(state),
            Action::ApplyHeartbeat => {
                require(state.store.has_key && !state.has_ended_epoch)?;
                (state.store.reported_purge, state.silent_ticks) = (state.applied_purge, 0);
                state.result = Some(HeartbeatResult {
                    age_ticks: 0,
                    logged_purge: state.store.logged_purge,
                    has_new_history_id: state.has_store_restarted,
                    has_store_restarted: false,
                });
            }
            Action::ReceiveResult { reads_log } => {
                let result = state.result.take()?;
                self.handle_result(state, result, reads_log);
            }
            Action::ReceiveUnprovenResult { reads_log, is_proof_timed_out } => {
                let result = state.result.take()?;
                let is_trusted = self.has_defect(Defect::TrustUnprovenHistory);
                if state.lease_ticks > 0 || is_proof_timed_out || is_trusted {
                    self.handle_result(
                        state,
                        HeartbeatResult { has_new_history_id: !is_trusted, ..result },
                        reads_log,
                    );
                } else {
                    self.apply_log(state, result, reads_log);
                    if self.has_defect(Defect::RefreshUnprovenStandbys) {
                        state.has_store_restarted = result.has_store_restarted;
                    }
                }
            }
            Action::RemoveNode { is_known_peer } => {
                require(state.store.has_key && state.silent_ticks >= TIMEOUT)?;
                (state.store.has_key, state.is_removed) = (false, true);
                state.is_removed_by_known_peer |= is_known_peer;
            }
            Action::RecordPurge(index) => {
                require(state.purges[index] == PurgeStage::NotStarted && state.store.logged_purge.is_none())?;
                (state.purges[index], state.store.logged_purge) = (PurgeStage::Recorded, Some(index));
            }
            Action::ReadMembers(index) => {
                let Contents { has_key, reported_purge, logged_purge } = state.store;
                require(state.purges[index] == PurgeStage::Recorded)?;
                require(self.is_same_purge(logged_purge, Some(index)))?;
                require(!has_key || self.is_same_purge(reported_purge, Some(index)))?;
                state.purges[index] = PurgeStage::Waiting(TIMEOUT);
            }
            Action::CompletePurge(index) => {
                require(state.purges[index] == PurgeStage::Waiting(0))?;
                state.purges[index] = PurgeStage::Returned;
            }
            Action::SaveSnapshot => state.snapshots[1] = state.store,
            Action::RestartStore(snapshot_index) => self.restart_store(state, snapshot_index),
        }
        Some(())
    }

    fn handle_result(&self, state: &mut State, result: HeartbeatResult, reads_log: bool) {
        let is_trusted = self.has_defect(Defect::IgnoreHistoryId)
            || (self.has_defect(Defect::TrustKnownPeers) && !state.is_removed_by_known_peer);
        let may_be_removed = result.has_new_history_id && state.lease_ticks == 0 && !is_trusted;
        self.apply_log(state, result, reads_log);
        if may_be_removed || state.has_ended_epoch {
            (state.has_ended_epoch, state.lease_ticks) = (true, 0);
            return;
        }
        let lease_ticks = state.lease_ticks.max(TIMEOUT - result.age_ticks);
        state.has_resumed_after_lease_end = state.lease_ticks == 0 && lease_ticks > 0;
        state.has_served_across_restart = result.has_new_history_id;
        (state.lease_ticks, state.has_store_restarted) = (lease_ticks, result.has_store_restarted);
    }

    fn apply_log(&self, state: &mut State, result: HeartbeatResult, reads_log: bool) {
        if reads_log {
            state.applied_purge = state.applied_purge.or(result.logged_purge);
            state.has_ended_epoch |= !self.is_same_purge(state.applied_purge, result.logged_purge);
        }
    }

    fn restart_store(&self, state: &mut State, snapshot_index: Option<usize>) {
        state.store = snapshot_index.map_or(state.store, |index| state.snapshots[index]);
        state.has_store_restarted = true;
        if let Some(result) = &mut state.result {
            result.has_store_restarted = true;
        }
        // A timer that spans the restart may have run since before a heartbeat that the snapshot lacks.
        state.silent_ticks = if self.has_defect(Defect::KeepRemovalTimer) { TIMEOUT } else { 0 };
        for stage in &mut state.purges {
            if matches!(stage, PurgeStage::Waiting(_)) && !self.has_defect(Defect::KeepPurgeWait) {
                *stage = PurgeStage::Recorded;
            }
        }
    }
}

fn advance_time(state: &mut State) {
    let waits = state.purges.iter_mut().filter_map(|stage| match stage {
        PurgeStage::Waiting(ticks) => Some(ticks),
        _ => None,
    });
    let countdowns = [&mut state.lease_ticks, &mut state.grant_ticks];
    for ticks in countdowns.into_iter().chain(&mut state.unpurged_grant_ticks).chain(waits) {
        *ticks = ticks.saturating_sub(1);
    }
    let result_age = state.result.as_mut().map(|result| &mut result.age_ticks);
    for ticks in result_age.into_iter().chain([&mut state.silent_ticks]) {
        *ticks = (*ticks + 1).min(TIMEOUT);
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let store = Contents { has_key: true, ..Contents::default() };
        vec![State { store, lease_ticks: TIMEOUT, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, ApplyHeartbeat, SaveSnapshot, RestartStore(None)]);
        for (index, flag) in [false, true].into_iter().enumerate() {
            actions.extend([ReceiveResult { reads_log: flag }, RemoveNode { is_known_peer: flag }]);
            actions.extend([RecordPurge(index), ReadMembers(index), CompletePurge(index)]);
            actions.push(RestartStore(Some(index)));
            actions.extend(
                [false, true]
                    .map(|is_proof_timed_out| ReceiveUnprovenResult { reads_log: flag, is_proof_timed_out }),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        // The two flags describe only the last action, which keeps the state space small.
        let mut state =
            State { has_resumed_after_lease_end: false, has_served_across_restart: false, ..state.clone() };
        self.apply_action(&mut state, action)?;
        // The node serves a request in every state.
        state.grant_ticks = state.grant_ticks.max(state.lease_ticks);
        for (index, ticks) in state.unpurged_grant_ticks.iter_mut().enumerate() {
            if state.applied_purge != Some(index) {
                *ticks = state.grant_ticks;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCING, |_, state: &State| !state.is_removed || state.grant_ticks == 0),
            Property::always(PURGE, |_, state: &State| {
                let mut purges = state.purges.iter().zip(state.unpurged_grant_ticks);
                purges.all(|(stage, ticks)| *stage != PurgeStage::Returned || ticks == 0)
            }),
            Property::sometimes("a restore brings back a removed key", |_, state: &State| {
                state.is_removed && state.store.has_key
            }),
            Property::sometimes("a restore loses a purge that returned", |_, state: &State| {
                state.purges[0] == PurgeStage::Returned && state.store.logged_purge.is_none()
            }),
            Property::sometimes("the node resumes after its lease ended", |_, state: &State| {
                state.has_resumed_after_lease_end
            }),
            Property::sometimes("the node keeps its epoch through a restart", |_, state: &State| {
                state.has_served_across_restart
            }),
        ]
    }
}

#[test]
fn fencing_and_purges_hold_through_restores() {
    let checker = Protocol { defect: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_defect_has_a_counterexample() {
    for (defect, property) in [
        (Defect::IgnoreHistoryId, FENCING),
        (Defect::IgnoreHistoryId, PURGE),
        (Defect::TrustKnownPeers, FENCING),
        (Defect::TrustKnownPeers, PURGE),
        (Defect::TrustUnprovenHistory, FENCING),
        (Defect::TrustUnprovenHistory, PURGE),
        (Defect::RefreshUnprovenStandbys, FENCING),
        (Defect::KeepRemovalTimer, FENCING),
        (Defect::IgnorePurgeNonce, PURGE),
        (Defect::KeepPurgeWait, PURGE),
    ] {
        let finish = HasDiscoveries::AnyOf([property].into());
        let checker = Protocol { defect: Some(defect) }.checker().finish_when(finish).spawn_bfs().join();
        let path =
            checker.discovery(property).unwrap_or_else(|| panic!("{defect:?} does not break {property:?}"));
        println!("{defect:?}: {:?}", path.into_actions());
    }
}
