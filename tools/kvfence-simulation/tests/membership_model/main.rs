//! An exhaustive check of an abstract model of leases, removal, witnesses and purges through wipes and restores.
//!
//! Only `Tick` is ever forced, so a pause, a crash, a partition, an outage and the loss of many nodes are runs in which
//! some nodes take no action. Transactions are atomic, apart from one lost reply; `model.rs` covers delayed messages
//! and larger quorums. No node compares revisions, which only favors a violation.

mod actions;
mod state;

use actions::Action;
use state::{Node, PurgeStage, Record, Stage, State};
use stateright::{Checker, HasDiscoveries, Model, Property};

const NODE_COUNT: usize = 3;
/// The member timeout and the default outage limit, in ticks.
const TIMEOUT: u8 = 2;
const DEFAULT_OUTAGE_LIMIT: u8 = 5;

const FENCING: &str = "no grant runs under an epoch that any history removed";
const PURGE: &str = "no grant for a purged block runs after the purge returned";
const SECOND_RING: &str = "nor does one on a second store, if a member had its node's address";
const QUARANTINE: &str = "without promises, no grant from before a wipe runs beside a new member";

/// A departure from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    ResumeAfterLease,
    /// Node 0 has three times the member timeout of the others.
    NoTimeoutCap,
    NoQuarantine,
    ServePastOutageLimit,
    PromisesDirectlyAfterJoin,
    /// A list retires early although the node with this index has reported no later heartbeat.
    BarrierIgnoresMember(usize),
    FounderPromisesAtOnce,
    FounderReadsJoins,
    DropReplacedListAtOnce,
    DropUnacknowledgedList,
    VoteAfterGap,
    VoteDuringPromise,
    PromiseAfterVote,
    ErrorVoteAfterOneTimeout,
    /// A vote across errors waits only for the end of the promise.
    ErrorVoteAfterPromise,
    ForgetStoredVote,
    ForgetVoteAtOnce,
    DepartDuringPromise,
    CountDepartureAfterGap,
    /// The time before a node's join does not count as its gap.
    JoinerHasNoGap,
    KeepTimersAfterRestore,
    RemoveWithoutVotes,
    RemoveAtRemoversLimit,
    PurgeWithoutWitness,
    WitnessSurvivesGap,
    WitnessUsesOwnLimit,
    WitnessUsesCurrentRecords,
    NoDefaultLimitInNewGeneration,
    /// A joiner is a witness if the record of node 0 says that that node is one.
    InheritFromStoredFlag,
    PurgeIgnoresReports,
    PurgeIgnoresLostMembers,
    PurgeWithoutFinalWait,
    StateAfterRecordedPurge,
    NoClientContinuity,
    PurgeWithoutRound,
    RemovalStoresNoAddress,
    RejoinStoresNoAddress,
    AnswerDuringOldGrants,
}

/// The part of the protocol that a model explores besides heartbeats, promises, removal and a purge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Feature {
    None,
    RemoverChange,
    /// A change of removers, and a remover that stops.
    Departure,
    LostMembers,
    /// Both other nodes are removers of node 0, and promise again after its heartbeat has cleared their votes.
    ClearedVote,
    /// They also vote after three timeouts that span a restore.
    VoteAcrossErrors,
    /// The store is restored to an empty ring, and then to its state before that.
    TwoRestores,
    EarlierState,
    /// Node 0 can switch to a copy of the store, and answers its former peers.
    SecondStore,
}

#[derive(Clone, Copy, Debug)]
struct Protocol {
    /// The first nodes are a settled ring. The others, up to `node_count`, can join once.
    initial_count: usize,
    node_count: usize,
    outage_limits: [u8; NODE_COUNT],
    /// The bit masks of the nodes that ask for promises, and of those that can complete the purge.
    promise_mask: u8,
    witness_mask: u8,
    /// The number of wipes and restores together.
    reset_count: u8,
    can_wipe: bool,
    can_restore: bool,
    feature: Feature,
    defect: Option<Defect>,
}

/// An old node serves on promises, while the other old node or a joiner completes the purge.
const OLD_SERVER: Protocol = Protocol {
    initial_count: 2,
    node_count: 3,
    outage_limits: [DEFAULT_OUTAGE_LIMIT; NODE_COUNT],
    promise_mask: 0b001,
    witness_mask: 0b110,
    reset_count: 1,
    can_wipe: true,
    can_restore: true,
    feature: Feature::None,
    defect: None,
};
const NO_PROMISES: Protocol =
    Protocol { outage_limits: [0; NODE_COUNT], witness_mask: 0b111, reset_count: 2, ..OLD_SERVER };
/// An old node and a joiner have all roles.
const NEW_SERVER: Protocol =
    Protocol { initial_count: 1, node_count: 2, promise_mask: 0b11, witness_mask: 0b11, ..OLD_SERVER };
const TWO_JOINERS: Protocol =
    Protocol { node_count: 3, promise_mask: 0b010, witness_mask: 0b101, ..NEW_SERVER };
const TWO_RESTORES: Protocol = Protocol {
    promise_mask: 0b110,
    witness_mask: 0b001,
    reset_count: 2,
    can_wipe: false,
    can_restore: false,
    feature: Feature::TwoRestores,
    ..TWO_JOINERS
};
const REMOVER_CHANGE: Protocol = Protocol {
    outage_limits: [4, 4, 0],
    promise_mask: 0b011,
    witness_mask: 0,
    can_wipe: false,
    feature: Feature::RemoverChange,
    ..OLD_SERVER
};
const DEPARTURE: Protocol =
    Protocol { outage_limits: [4, 0, 4], promise_mask: 0b101, feature: Feature::Departure, ..REMOVER_CHANGE };
const CLEARED_VOTE: Protocol = Protocol {
    initial_count: 3,
    outage_limits: [DEFAULT_OUTAGE_LIMIT, 0, DEFAULT_OUTAGE_LIMIT],
    feature: Feature::ClearedVote,
    ..DEPARTURE
};
const VOTE_ACROSS_ERRORS: Protocol = Protocol {
    outage_limits: [5 * TIMEOUT, 0, DEFAULT_OUTAGE_LIMIT],
    feature: Feature::VoteAcrossErrors,
    ..CLEARED_VOTE
};
const LOST_MEMBERS: Protocol =
    Protocol { feature: Feature::LostMembers, witness_mask: 0b100, can_wipe: false, ..OLD_SERVER };
const EARLIER_STATE: Protocol = Protocol { feature: Feature::EarlierState, ..OLD_SERVER };
/// An old node, the same process after a wipe, or a joiner completes the purge.
const SECOND_STORE: Protocol = Protocol {
    feature: Feature::SecondStore,
    witness_mask: 0b110,
    reset_count: 1,
    can_restore: false,
    ..NO_PROMISES
};
/// Only the oldest node serves through an outage.
const MIXED_LIMITS: Protocol = Protocol { outage_limits: [DEFAULT_OUTAGE_LIMIT, 0, 0], ..OLD_SERVER };
/// The last joiner has no outage limit.
const LOWERED_LIMIT: Protocol =
    Protocol { outage_limits: [DEFAULT_OUTAGE_LIMIT, DEFAULT_OUTAGE_LIMIT, 0], ..TWO_JOINERS };

impl Protocol {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn uses_promises(&self, index: usize) -> bool {
        self.promise_mask & 1 << index != 0 && self.outage_limits[index] > 0
    }

    /// Whether nodes 1 and 2 are the removers of node 0, with their own heartbeats and gaps.
    fn has_real_removers(&self) -> bool {
        matches!(
            self.feature,
            Feature::RemoverChange | Feature::Departure | Feature::ClearedVote | Feature::VoteAcrossErrors
        )
    }

    fn get_lease_ticks(&self, index: usize) -> u8 {
        if index == 0 && self.has_defect(Defect::NoTimeoutCap) { 3 * TIMEOUT } else { TIMEOUT }
    }
}

/// Lists the nodes whose grants rest on the first store.
fn list_serving(state: &State) -> impl Iterator<Item = (usize, &Node)> {
    state.nodes.iter().enumerate().filter(|(_, node)| node.lease_ticks > 0 && !node.is_on_copy)
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state =
            State { has_informed_member: self.feature == Feature::SecondStore, ..State::default() };
        for index in 0..self.initial_count {
            state.store.records[index] = Some(Record::default());
            state.store.outage_limit = state.store.outage_limit.max(self.outage_limits[index]);
            state.nodes[index] = Node {
                stage: Stage::Running,
                lease_ticks: self.get_lease_ticks(index),
                is_witness: true,
                has_purged_block: true,
                remover_lists: 1,
                ..Node::default()
            };
        }
        self.normalize(&mut state);
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let mut add_actions =
            |is_enabled: bool, added: &[Action]| actions.extend(added.iter().filter(|_| is_enabled));
        add_actions(true, &[Tick]);
        add_actions(self.witness_mask != 0, &[RecordPurge, ReturnPurge]);
        add_actions(self.can_wipe, &[Wipe]);
        add_actions(self.can_restore, &[SaveSnapshot, RestoreSnapshot]);
        add_actions(self.feature == Feature::TwoRestores, &[RestoreEmptyRing, RestoreSnapshot]);
        let clears_votes = self.feature == Feature::ClearedVote;
        let spans_errors = self.feature == Feature::VoteAcrossErrors;
        add_actions(spans_errors, &[VoteAcrossErrors(1), VoteAcrossErrors(2)]);
        add_actions(
            self.feature == Feature::LostMembers || clears_votes || spans_errors,
            &[RenewBySecondRemover, VoteAsSecondRemover],
        );
        add_actions(clears_votes, &[ForgetVote(1), ForgetVote(2), RemoveByVotes(1), RemoveByVotes(2)]);
        add_actions(
            self.has_real_removers() && !clears_votes && !spans_errors,
            &[false, true].map(|is_reply_lost| ChangeRemovers { is_reply_lost }),
        );
        add_actions(self.feature == Feature::Departure, &[Depart, RemoveAfterDeparture]);
        add_actions(
            self.feature == Feature::SecondStore,
            &[RenewOnCopy, StopOnCopy, Rejoin, AskFormerMember(1), AskFormerMember(2)],
        );
        for index in 0..self.node_count {
            add_actions(true, &[Join(index), Heartbeat(index), Remove(index)]);
            add_actions(self.witness_mask & 1 << index != 0, &[StartPurgeWait(index)]);
            add_actions(self.uses_promises(index), &[RenewByPromises(index)]);
            // Without promises and a reader of its record, a vote only shortens a wait.
            add_actions(
                self.uses_promises(index) || self.has_defect(Defect::InheritFromStoredFlag),
                &[Vote(index)],
            );
            add_actions(self.feature == Feature::LostMembers && index == 0, &[MarkLost(index)]);
            add_actions(self.feature == Feature::EarlierState, &[LoadState(index), StoreState(index)]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.apply_action(&mut next, action)?;
        self.normalize(&mut next);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCING, |_, state| list_serving(state).all(|(_, node)| !node.is_removed)),
            Property::always(PURGE, |_, state: &State| {
                let is_served = list_serving(state).any(|(_, node)| node.has_purged_block);
                state.purge != PurgeStage::Returned || (!is_served && state.unpurged_grant_ticks == 0)
            }),
            Property::always(SECOND_RING, |_, state: &State| {
                let node = &state.nodes[0];
                let is_served = node.is_on_copy && node.lease_ticks > 0 && node.has_purged_block;
                !(state.purge == PurgeStage::Returned && is_served && state.has_informed_member)
            }),
            Property::always(QUARANTINE, |_, state: &State| {
                state.store.get_member_mask() == 0
                    || list_serving(state).all(|(index, _)| state.wiped_members & 1 << index == 0)
            }),
            Property::sometimes("a node serves without the store", |protocol: &Self, state| {
                !(0..NODE_COUNT).any(|index| protocol.uses_promises(index))
                    || list_serving(state).any(|(_, node)| node.heartbeat_age > TIMEOUT)
            }),
            Property::sometimes(
                "a purge returns after all old nodes are lost",
                |protocol: &Self, state: &State| {
                    let is_lost =
                        state.nodes[..protocol.initial_count].iter().all(|node| node.stage == Stage::Ended);
                    protocol.witness_mask >> protocol.initial_count == 0
                        || (state.purge == PurgeStage::Returned && is_lost)
                },
            ),
            Property::sometimes("the feature takes effect", |protocol: &Self, state: &State| match protocol
                .feature
            {
                Feature::None | Feature::TwoRestores => state.reset_count == protocol.reset_count,
                Feature::RemoverChange => state.nodes[0].remover_lists == 0b10,
                Feature::Departure => state.store.has_departure && state.nodes[0].remover_lists == 0b10,
                Feature::LostMembers => {
                    state.store.records[0].is_some_and(|record| record.is_lost)
                        && list_serving(state).count() == 3
                }
                Feature::ClearedVote => {
                    state.store.records[0].is_some_and(|record| record.cleared_votes & 1 != 0)
                        && state.nodes[0].removers[0].promise_ticks > 0
                }
                Feature::VoteAcrossErrors => {
                    state.store.records[0].is_some_and(|record| record.votes != 0 && record.silent_ticks == 0)
                }
                Feature::SecondStore => state.store.has_sighting && state.reset_count == 1,
                Feature::EarlierState => state.is_state_after_purge.is_some() && state.client_epochs > 0b100,
            }),
        ]
    }
}

fn assert_properties(protocol: Protocol) {
    let checker = protocol.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

fn assert_counterexample(protocol: Protocol, property: &'static str) {
    let finish = HasDiscoveries::AnyOf([property].into());
    let path = protocol.checker().finish_when(finish).spawn_bfs().join().discovery(property);
    let path = path.unwrap_or_else(|| panic!("{protocol:?} does not break {property:?}"));
    println!("{:?}: {:?}", protocol.defect, path.into_actions());
}

#[test]
fn fencing_and_purges_hold_without_an_outage_limit() {
    assert_properties(NO_PROMISES);
}

#[test]
fn fencing_and_purges_hold_while_an_old_node_serves_without_the_store() {
    assert_properties(OLD_SERVER);
}

#[test]
fn fencing_and_purges_hold_while_a_joiner_serves_without_the_store() {
    assert_properties(NEW_SERVER);
    assert_properties(TWO_JOINERS);
}

#[test]
fn fencing_and_purges_hold_if_nodes_join_between_two_restores() {
    assert_properties(TWO_RESTORES);
}

#[test]
fn fencing_holds_through_a_change_of_removers() {
    assert_properties(REMOVER_CHANGE);
}

#[test]
fn fencing_holds_if_a_departure_counts_as_a_vote() {
    assert_properties(DEPARTURE);
}

#[test]
fn fencing_holds_if_a_remover_promises_again_after_a_cleared_vote() {
    assert_properties(CLEARED_VOTE);
}

#[test]
fn fencing_holds_if_removers_vote_between_frequent_store_errors() {
    assert_properties(VOTE_ACROSS_ERRORS);
}

#[test]
fn fencing_and_purges_hold_with_lost_members() {
    assert_properties(LOST_MEMBERS);
}

#[test]
fn state_from_before_a_purge_is_not_stored_after_it() {
    assert_properties(EARLIER_STATE);
}

#[test]
fn purge_does_not_return_while_a_former_member_serves_on_a_second_store() {
    assert_properties(SECOND_STORE);
}

#[test]
fn fencing_and_purges_hold_with_differing_outage_limits() {
    assert_properties(MIXED_LIMITS);
    assert_properties(LOWERED_LIMIT);
}

/// The new node's inputs are those of a ring that has never had a larger limit, so this is an assumption.
#[test]
fn purge_needs_the_largest_outage_limit_to_be_in_the_restored_snapshot() {
    assert_counterexample(Protocol { outage_limits: [0, DEFAULT_OUTAGE_LIMIT, 0], ..TWO_JOINERS }, PURGE);
}

#[test]
fn each_defect_has_a_counterexample() {
    for (defect, protocol, property) in [
        (Defect::ResumeAfterLease, NO_PROMISES, FENCING),
        (Defect::NoTimeoutCap, NO_PROMISES, PURGE),
        (Defect::NoQuarantine, NO_PROMISES, QUARANTINE),
        (Defect::ServePastOutageLimit, NEW_SERVER, FENCING),
        (Defect::PromisesDirectlyAfterJoin, NEW_SERVER, PURGE),
        (Defect::BarrierIgnoresMember(0), TWO_JOINERS, PURGE),
        (Defect::BarrierIgnoresMember(1), REMOVER_CHANGE, FENCING),
        (Defect::FounderPromisesAtOnce, TWO_RESTORES, PURGE),
        (Defect::FounderReadsJoins, TWO_RESTORES, PURGE),
        (Defect::DropReplacedListAtOnce, REMOVER_CHANGE, FENCING),
        (Defect::DropUnacknowledgedList, REMOVER_CHANGE, FENCING),
        (Defect::VoteAfterGap, REMOVER_CHANGE, FENCING),
        (Defect::VoteDuringPromise, NEW_SERVER, FENCING),
        (Defect::PromiseAfterVote, LOST_MEMBERS, FENCING),
        (Defect::ErrorVoteAfterOneTimeout, VOTE_ACROSS_ERRORS, FENCING),
        (Defect::ErrorVoteAfterPromise, VOTE_ACROSS_ERRORS, FENCING),
        (Defect::VoteAfterGap, VOTE_ACROSS_ERRORS, FENCING),
        (Defect::ForgetStoredVote, CLEARED_VOTE, FENCING),
        (Defect::ForgetVoteAtOnce, CLEARED_VOTE, FENCING),
        (Defect::DepartDuringPromise, DEPARTURE, FENCING),
        (Defect::CountDepartureAfterGap, DEPARTURE, FENCING),
        (Defect::JoinerHasNoGap, DEPARTURE, FENCING),
        (Defect::KeepTimersAfterRestore, NO_PROMISES, FENCING),
        (Defect::RemoveWithoutVotes, NEW_SERVER, FENCING),
        (Defect::RemoveAtRemoversLimit, MIXED_LIMITS, FENCING),
        (Defect::PurgeWithoutWitness, NEW_SERVER, PURGE),
        (Defect::WitnessSurvivesGap, NEW_SERVER, PURGE),
        (Defect::WitnessUsesOwnLimit, LOWERED_LIMIT, PURGE),
        (Defect::WitnessUsesCurrentRecords, LOWERED_LIMIT, PURGE),
        (Defect::NoDefaultLimitInNewGeneration, MIXED_LIMITS, PURGE),
        (Defect::InheritFromStoredFlag, TWO_JOINERS, PURGE),
        (Defect::PurgeIgnoresReports, OLD_SERVER, PURGE),
        (Defect::PurgeIgnoresLostMembers, LOST_MEMBERS, PURGE),
        (Defect::PurgeWithoutFinalWait, OLD_SERVER, PURGE),
        (Defect::StateAfterRecordedPurge, EARLIER_STATE, PURGE),
        (Defect::NoClientContinuity, EARLIER_STATE, PURGE),
        (Defect::PurgeWithoutRound, SECOND_STORE, SECOND_RING),
        (Defect::RemovalStoresNoAddress, SECOND_STORE, SECOND_RING),
        (Defect::RejoinStoresNoAddress, SECOND_STORE, SECOND_RING),
        (Defect::AnswerDuringOldGrants, SECOND_STORE, SECOND_RING),
    ] {
        assert_counterexample(Protocol { defect: Some(defect), ..protocol }, property);
    }
}
