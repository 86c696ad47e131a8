//! An exhaustive check of an abstract model of the protocol: one node, its removers and the store.
//!
//! Time advances in ticks on exact clocks. Any other action may wait for any number of ticks, which
//! covers pauses, partitions and outages. A promise takes effect when it is given, which only favors
//! the node. The quorum functions are the production ones. `membership_model` covers wipes and restores.

use std::time::Duration;

use kvfence_core::membership::{find_quorum_time, get_vote_quorum};
use kvfence_core::time::Timestamp;
use stateright::{Checker, Model, Property};

/// The member timeout and the outage limit, in ticks.
const TIMEOUT: u8 = 2;
const OUTAGE_LIMIT: u8 = 4;

const FENCING: &str = "no grant runs under a removed epoch";
const PURGE: &str = "no grant for a purged block runs after the purge returned";

/// A departure from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    CountLeaseFromAcknowledgement,
    DeleteUnconditionally,
    VoteDuringPromise,
    PromiseAfterVote,
    RemoveWithOneVoteLess,
    ServePastOutageLimit,
    PurgeWithoutConfirmation,
    PurgeWithoutFinalWait,
}

/// The event that a model explores besides heartbeats, promises and removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Event {
    OutageLimit,
    Purge,
}

struct Protocol {
    remover_count: usize,
    has_promises: bool,
    event: Event,
    defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Remover {
    /// Whether the record that it last read is still the store's.
    has_current_record: bool,
    silent_ticks: u8,
    promise_ticks: u8,
    has_voted: bool,
    /// A vote or a delete that the store has not executed yet.
    has_pending_write: bool,
    is_vote_stored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Heartbeat {
    age_ticks: u8,
    reports_purge: bool,
    is_applied: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum PurgeStage {
    #[default]
    NotStarted,
    Recorded,
    Applied,
    Reported,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    lease_ticks: u8,
    ticks_since_renewal: u8,
    heartbeat: Option<Heartbeat>,
    /// The longest running grant that a client holds, and the longest from before the node's purge.
    grant_ticks: u8,
    unpurged_grant_ticks: u8,
    /// Sorted, since removers are interchangeable.
    removers: Vec<Remover>,
    is_removed: bool,
    purge_stage: PurgeStage,
    /// The ticks until the purge returns, once that wait has begun.
    purge_ticks: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Tick,
    SendHeartbeat,
    ApplyHeartbeat,
    /// A heartbeat that timed out earlier takes effect.
    ApplyAbandonedHeartbeat,
    AcknowledgeHeartbeat,
    ReadRecord(usize),
    Promise(usize),
    SendRemoval(usize),
    ApplyRemoval(usize),
    RecordPurge,
    ApplyPurge,
    ConfirmPurge,
}

impl Protocol {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Returns the ticks for which a quorum has promised, given each remover's promise.
    fn find_quorum_ticks(&self, state: &State, get_ticks: impl Fn(&Remover) -> u8) -> u8 {
        let indexes = Vec::from_iter(0..self.remover_count as u64);
        let to_time =
            |index| Timestamp::ZERO + Duration::from_secs(get_ticks(&state.removers[index as usize]).into());
        let time = find_quorum_time(&indexes, |index| Some(to_time(index))).unwrap_or_default();
        time.duration_since(Timestamp::ZERO).as_secs() as u8
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        let has_record = !state.is_removed;
        match action {
            Action::Tick => self.advance_time(state),
            Action::SendHeartbeat => {
                let reports_purge = state.purge_stage >= PurgeStage::Applied;
                state.heartbeat = Some(Heartbeat { age_ticks: 0, reports_purge, is_applied: false });
            }
            Action::ApplyHeartbeat => {
                let heartbeat =
                    state.heartbeat.as_mut().filter(|heartbeat| has_record && !heartbeat.is_applied)?;
                heartbeat.is_applied = true;
                if heartbeat.reports_purge {
                    state.purge_stage = PurgeStage::Reported;
                }
                self.replace_record(state);
            }
            Action::ApplyAbandonedHeartbeat => require(has_record).map(|()| self.replace_record(state))?,
            Action::AcknowledgeHeartbeat => {
                let heartbeat = state.heartbeat.take().filter(|heartbeat| heartbeat.is_applied)?;
                let age_ticks = if self.has_defect(Defect::CountLeaseFromAcknowledgement) {
                    0
                } else {
                    heartbeat.age_ticks
                };
                state.lease_ticks = state.lease_ticks.max(TIMEOUT.saturating_sub(age_ticks));
                state.ticks_since_renewal = if self.event == Event::OutageLimit { age_ticks } else { 0 };
            }
            Action::ReadRecord(index) => {
                let remover = &mut state.removers[index];
                require(has_record && !remover.has_current_record)?;
                (remover.has_current_record, remover.silent_ticks, remover.has_voted) = (true, 0, false);
            }
            Action::Promise(index) => self.grant_promise(state, index)?,
            Action::SendRemoval(index) => {
                let remover = &mut state.removers[index];
                let is_free = remover.promise_ticks == 0 || self.has_defect(Defect::VoteDuringPromise);
                require(
                    remover.silent_ticks >= OUTAGE_LIMIT || (remover.silent_ticks >= TIMEOUT && is_free),
                )?;
                remover.has_voted = true;
                remover.has_pending_write =
                    remover.has_current_record || self.has_defect(Defect::DeleteUnconditionally);
            }
            Action::ApplyRemoval(index) => {
                let remover = &mut state.removers[index];
                require(has_record && std::mem::take(&mut remover.has_pending_write))?;
                remover.is_vote_stored = true;
                let needs_no_votes = !self.has_promises || remover.silent_ticks >= OUTAGE_LIMIT;
                let quorum = get_vote_quorum(self.remover_count)
                    - usize::from(self.has_defect(Defect::RemoveWithOneVoteLess));
                state.is_removed = needs_no_votes || count_votes(state) >= quorum;
            }
            Action::RecordPurge => {
                require(self.event == Event::Purge && state.purge_stage == PurgeStage::NotStarted)?;
                state.purge_stage = PurgeStage::Recorded;
            }
            Action::ApplyPurge => require(state.purge_stage == PurgeStage::Recorded)
                .map(|()| state.purge_stage = PurgeStage::Applied)?,
            Action::ConfirmPurge => {
                let is_confirmed = state.purge_stage == PurgeStage::Reported || state.is_removed;
                require(state.purge_stage != PurgeStage::NotStarted && state.purge_ticks.is_none())?;
                require(is_confirmed || self.has_defect(Defect::PurgeWithoutConfirmation))?;
                state.purge_ticks =
                    Some(if self.has_defect(Defect::PurgeWithoutFinalWait) { 0 } else { TIMEOUT });
            }
        }
        Some(())
    }

    fn advance_time(&self, state: &mut State) {
        let countdowns = [&mut state.lease_ticks, &mut state.grant_ticks, &mut state.unpurged_grant_ticks];
        for ticks in countdowns.into_iter().chain(&mut state.purge_ticks) {
            *ticks = ticks.saturating_sub(1);
        }
        let horizon = if self.event == Event::OutageLimit { OUTAGE_LIMIT } else { TIMEOUT };
        if self.event == Event::OutageLimit {
            state.ticks_since_renewal = (state.ticks_since_renewal + 1).min(horizon);
        }
        if let Some(heartbeat) = &mut state.heartbeat {
            heartbeat.age_ticks = (heartbeat.age_ticks + 1).min(horizon);
        }
        for remover in &mut state.removers {
            remover.silent_ticks = (remover.silent_ticks + 1).min(horizon);
            remover.promise_ticks = remover.promise_ticks.saturating_sub(1);
        }
    }

    /// A heartbeat clears the votes and fails the condition of every pending removal.
    fn replace_record(&self, state: &mut State) {
        for remover in &mut state.removers {
            (remover.has_current_record, remover.is_vote_stored) = (false, false);
            remover.has_pending_write &= self.has_defect(Defect::DeleteUnconditionally);
            if !self.has_defect(Defect::DeleteUnconditionally) {
                // The timer of a stale record has no effect, and resetting it merges equivalent states.
                remover.silent_ticks = 0;
            }
        }
    }

    fn grant_promise(&self, state: &mut State, index: usize) -> Option<()> {
        let remover = &mut state.removers[index];
        (self.has_promises && (!remover.has_voted || self.has_defect(Defect::PromiseAfterVote)))
            .then_some(())?;
        remover.promise_ticks = TIMEOUT;
        let limit = if self.has_defect(Defect::ServePastOutageLimit) {
            TIMEOUT
        } else {
            OUTAGE_LIMIT - state.ticks_since_renewal
        };
        state.lease_ticks =
            state.lease_ticks.max(self.find_quorum_ticks(state, |remover| remover.promise_ticks).min(limit));
        Some(())
    }
}

fn count_votes(state: &State) -> usize {
    state.removers.iter().filter(|remover| remover.is_vote_stored).count()
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { removers: vec![Remover::default(); self.remover_count], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, SendHeartbeat, ApplyHeartbeat, ApplyAbandonedHeartbeat, AcknowledgeHeartbeat]);
        actions.extend([RecordPurge, ApplyPurge, ConfirmPurge]);
        for index in 0..self.remover_count {
            actions.extend([ReadRecord, Promise, SendRemoval, ApplyRemoval].map(|action| action(index)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action)?;
        // The node serves a request in every state.
        state.grant_ticks = state.grant_ticks.max(state.lease_ticks);
        if self.event == Event::Purge && state.purge_stage < PurgeStage::Applied {
            state.unpurged_grant_ticks = state.grant_ticks;
        }
        state.removers.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCING, |_, state: &State| !state.is_removed || state.grant_ticks == 0),
            Property::always(PURGE, |_, state: &State| {
                state.purge_ticks != Some(0) || state.unpurged_grant_ticks == 0
            }),
            Property::sometimes("the node is removed", |_, state: &State| state.is_removed),
            Property::sometimes(
                "the node serves while a remover times it out",
                |protocol: &Self, state: &State| {
                    let is_timed_out =
                        |remover: &Remover| remover.has_current_record && remover.silent_ticks >= TIMEOUT;
                    !protocol.has_promises
                        || (state.lease_ticks > 0 && state.removers.iter().any(is_timed_out))
                },
            ),
            Property::sometimes("the event completes", |protocol: &Self, state: &State| {
                match protocol.event {
                    Event::OutageLimit => state.ticks_since_renewal == OUTAGE_LIMIT,
                    Event::Purge => state.purge_ticks == Some(0) && state.lease_ticks > 0,
                }
            }),
        ]
    }
}

fn assert_properties(protocol: Protocol) {
    let description = format!("{:?} with {} removers", protocol.event, protocol.remover_count);
    let checker = protocol.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{description}: {} states", checker.unique_state_count());
}

fn check_remover_counts(event: Event) {
    (1..=3).for_each(|remover_count| {
        assert_properties(Protocol { remover_count, has_promises: true, event, defect: None })
    });
}

#[test]
fn fencing_holds_through_the_outage_limit() {
    check_remover_counts(Event::OutageLimit);
}

#[test]
fn purge_holds_with_promises() {
    check_remover_counts(Event::Purge);
}

/// The model's other rules do not depend on the number of removers.
#[test]
fn promises_suffice_exactly_if_the_other_removers_are_no_vote_quorum() {
    for remover_count in 1..=8 {
        let removers = Vec::from_iter(0..remover_count);
        for mask in 0..1_u32 << remover_count {
            let time =
                find_quorum_time(&removers, |index| (mask & 1 << index != 0).then_some(Timestamp::ZERO));
            let other_count = removers.len() - mask.count_ones() as usize;
            assert_eq!(time.is_some(), other_count < get_vote_quorum(removers.len()));
        }
    }
}

#[test]
fn purge_holds_without_promises() {
    assert_properties(Protocol { remover_count: 2, has_promises: false, event: Event::Purge, defect: None });
}

#[test]
fn each_defect_has_a_counterexample() {
    for (defect, event, remover_count, property) in [
        (Defect::CountLeaseFromAcknowledgement, Event::Purge, 1, FENCING),
        (Defect::DeleteUnconditionally, Event::Purge, 1, FENCING),
        (Defect::VoteDuringPromise, Event::Purge, 1, FENCING),
        (Defect::PromiseAfterVote, Event::Purge, 1, FENCING),
        (Defect::RemoveWithOneVoteLess, Event::Purge, 2, FENCING),
        (Defect::RemoveWithOneVoteLess, Event::Purge, 3, FENCING),
        (Defect::ServePastOutageLimit, Event::OutageLimit, 1, FENCING),
        (Defect::PurgeWithoutConfirmation, Event::Purge, 1, PURGE),
        (Defect::PurgeWithoutFinalWait, Event::Purge, 1, PURGE),
    ] {
        let protocol = Protocol { remover_count, has_promises: true, event, defect: Some(defect) };
        let finish = stateright::HasDiscoveries::AnyFailures;
        let counterexample = protocol.checker().finish_when(finish).spawn_bfs().join().discovery(property);
        println!(
            "{defect:?}: {:?}",
            counterexample.unwrap_or_else(|| panic!("{defect:?} has no counterexample")).into_actions()
        );
    }
}
