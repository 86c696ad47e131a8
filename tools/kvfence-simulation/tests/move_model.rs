//! An exhaustive check of an abstract model of moves: one key, two nodes, and a block that moves and moves back.
//!
//! The sender keeps its copy for any time after a move, and both nodes serve it. So this covers a hot block's replica too.
//!
//! Time advances in ticks on exact clocks. Every step of a move may wait for any number of ticks, which covers a
//! pause of either side. `model.rs` checks what this model assumes: an epoch is removed only after its lease, and
//! a purge returns one lease after every member has applied it.

use stateright::{Checker, Model, Property};

/// The lease and the maximum age, in ticks.
const LEASE: u8 = 2;
const MAX_AGE: u8 = 3;
const MAX_MOVE_COUNT: u8 = 2;
const MAX_WRITE_COUNT: u8 = 2;

const BYTES: &str = "a hit has the bytes that its writer committed";
const SOURCE_LEASE: &str = "a moved block passed its final check before the sender's epoch was removed";
const EPOCH: &str = "a hit was reserved under the epoch that serves it";
const PURGE: &str = "no hit is a purged block after the purge returned";
const AGE: &str = "no hit has reached the maximum age";

/// A departure from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    SkipChecksum,
    SkipSenderLeaseCheck,
    CountLeaseFromReceipt,
    KeepReservationAcrossEpochs,
    IgnorePurgePosition,
    IgnorePurgeNonce,
    KeepReservationAcrossPurge,
    ResetAge,
    CountAgeFromReceipt,
}

/// The schedules of one check. Both together have too many states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scenario {
    /// Purges and a restore of the membership store, without a maximum age.
    Purges,
    /// A maximum age and a key that is written twice.
    Aging,
}

/// The purges, as bits of a set. Each occurs once, and `Unrelated` comes first if both occur.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purge {
    Unrelated = 1,
    Matching = 2,
}

/// A purge log, or a position in one: a set of [`Purge`]s. Its size is the sequence number.
type PurgeSet = u8;

fn is_prefix(prefix: PurgeSet, log: PurgeSet) -> bool {
    prefix == 0 || prefix == log || (prefix == Purge::Unrelated as u8 && log & prefix != 0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Block {
    /// The age that the node computes.
    age_ticks: u8,
    /// This and the later fields are known only to the checker.
    true_age_ticks: u8,
    epoch: u8,
    move_count: u8,
    is_corrupt: bool,
    is_older_than_purge: bool,
    is_from_removed_epoch: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    epoch: u8,
    lease_ticks: u8,
    is_removed: bool,
    applied_purges: PurgeSet,
    block: Option<Block>,
}

/// The last completed step of a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    ListSent,
    Offered,
    GetSent,
    BlockSent,
    Reserved,
    Checked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Move {
    step: Step,
    sender: usize,
    sender_epoch: u8,
    /// The offer's purge position.
    purge_position: PurgeSet,
    /// The offer's age plus the time since the receiver asked for the offer.
    age_ticks: u8,
    /// The time since the get was sent, and the grant of its reply.
    get_ticks: u8,
    grant_ticks: u8,
    block: Option<Block>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; 2],
    purge_log: PurgeSet,
    is_store_restored: bool,
    /// The ticks until the matching purge returns, once every member has applied it.
    purge_ticks: Option<u8>,
    write_count: u8,
    running_move: Option<Move>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Tick,
    RecordPurge(Purge),
    ConfirmPurge,
    RestoreStore,
    Write,
    AdvanceMove,
    CorruptPayload,
    /// A timeout, a lost connection or the death of the receiver.
    AbortMove,
    StartMove(usize),
    ApplyPurges(usize),
    RenewLease(usize),
    RemoveEpoch(usize),
    BeginEpoch(usize),
    /// An eviction, the end of the grace period or the death of the node.
    DropBlock(usize),
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

struct Protocol(Scenario, Option<Defect>);

impl Protocol {
    fn has_defect(&self, defect: Defect) -> bool {
        self.1 == Some(defect)
    }

    fn list_hits(state: &State) -> impl Iterator<Item = (&Node, Block)> {
        let serving_nodes = state.nodes.iter().filter(|node| node.lease_ticks > 0);
        serving_nodes.filter_map(|node| Some((node, node.block.filter(|block| block.age_ticks < MAX_AGE)?)))
    }

    fn advance_time(&self, state: &mut State) {
        for ticks in state.nodes.iter_mut().map(|node| &mut node.lease_ticks).chain(&mut state.purge_ticks) {
            *ticks = ticks.saturating_sub(1);
        }
        let add_age = |ticks: &mut u8| *ticks = MAX_AGE.min(*ticks + u8::from(self.0 == Scenario::Aging));
        let mut moved_block = None;
        if let Some(running) = &mut state.running_move {
            if running.step != Step::Offered || !self.has_defect(Defect::CountAgeFromReceipt) {
                add_age(&mut running.age_ticks);
            }
            if matches!(running.step, Step::GetSent | Step::BlockSent | Step::Reserved) {
                running.get_ticks = LEASE.min(running.get_ticks + 1);
            }
            moved_block = running.block.as_mut();
        }
        for block in state.nodes.iter_mut().filter_map(|node| node.block.as_mut()).chain(moved_block) {
            add_age(&mut block.age_ticks);
            add_age(&mut block.true_age_ticks);
        }
    }

    /// The receiver's rule: it has applied the sender's position, and no matching purge after it.
    fn is_position_accepted(&self, position: PurgeSet, applied: PurgeSet) -> bool {
        self.has_defect(Defect::IgnorePurgePosition)
            || self.has_defect(Defect::IgnorePurgeNonce) && position.count_ones() == applied.count_ones()
            || is_prefix(position, applied) && (applied & !position) & Purge::Matching as u8 == 0
    }

    fn advance_move(&self, state: &mut State) -> Option<()> {
        let running = state.running_move.as_mut()?;
        let (sender, receiver) = (state.nodes[running.sender], &mut state.nodes[1 - running.sender]);
        let grant_ticks =
            if self.has_defect(Defect::SkipSenderLeaseCheck) { LEASE } else { sender.lease_ticks };
        let readable_block = sender.block.filter(|_| sender.epoch == running.sender_epoch && grant_ticks > 0);
        running.step = match running.step {
            Step::ListSent => {
                let block = readable_block?;
                running.purge_position = sender.applied_purges;
                running.age_ticks = MAX_AGE.min(running.age_ticks + block.age_ticks);
                Step::Offered
            }
            Step::Offered => Step::GetSent,
            Step::GetSent => {
                (running.block, running.grant_ticks) = (Some(readable_block?), grant_ticks);
                Step::BlockSent
            }
            Step::BlockSent => {
                let block = running.block.as_mut()?;
                require(receiver.lease_ticks > 0)?;
                block.epoch = receiver.epoch;
                if self.has_defect(Defect::CountLeaseFromReceipt) {
                    running.get_ticks = 0;
                }
                Step::Reserved
            }
            Step::Reserved => {
                let block = running.block.as_mut()?;
                require(running.get_ticks < running.grant_ticks && receiver.lease_ticks > 0)?;
                require(self.is_position_accepted(running.purge_position, receiver.applied_purges))?;
                block.is_from_removed_epoch |= sender.epoch != running.sender_epoch || sender.is_removed;
                (running.get_ticks, running.grant_ticks) = (0, 0);
                Step::Checked
            }
            Step::Checked => {
                let block = running.block?;
                require(!block.is_corrupt || self.has_defect(Defect::SkipChecksum))?;
                let age_ticks = if self.has_defect(Defect::ResetAge) { 0 } else { running.age_ticks };
                receiver.block.get_or_insert(Block { age_ticks, move_count: block.move_count + 1, ..block });
                state.running_move = None;
                return Some(());
            }
        };
        Some(())
    }

    /// Aborts the move if the node with `index` holds its reservation.
    fn revoke_reservation(&self, state: &mut State, index: usize, defect: Defect) {
        state.running_move.take_if(|running| {
            running.sender != index
                && matches!(running.step, Step::Reserved | Step::Checked)
                && !self.has_defect(defect)
        });
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let matching = Purge::Matching as u8;
        match action {
            Action::Tick => self.advance_time(state),
            Action::RecordPurge(purge) => {
                require(self.0 == Scenario::Purges && state.purge_log < purge as u8)?;
                require(purge == Purge::Matching || !state.is_store_restored)?;
                state.purge_log |= purge as u8;
            }
            Action::ConfirmPurge => {
                require(state.purge_log & matching != 0 && state.purge_ticks.is_none())?;
                let has_applied = |node: &Node| node.is_removed || node.applied_purges == state.purge_log;
                require(state.nodes.iter().all(has_applied))?;
                state.purge_ticks = Some(LEASE);
            }
            Action::RestoreStore => {
                require(state.purge_log == Purge::Unrelated as u8)?;
                (state.purge_log, state.is_store_restored) = (0, true);
            }
            Action::Write => {
                let max_count = if self.0 == Scenario::Aging { MAX_WRITE_COUNT } else { 1 };
                let node = &mut state.nodes[0];
                require(node.lease_ticks > 0 && node.block.is_none() && state.write_count < max_count)?;
                node.block = Some(Block {
                    age_ticks: 0,
                    true_age_ticks: 0,
                    epoch: node.epoch,
                    move_count: 0,
                    is_corrupt: false,
                    is_older_than_purge: node.applied_purges & matching == 0,
                    is_from_removed_epoch: false,
                });
                state.write_count += 1;
            }
            Action::StartMove(sender) => {
                require(state.running_move.is_none())?;
                require(state.nodes[sender].block?.move_count < MAX_MOVE_COUNT)?;
                state.running_move = Some(Move {
                    step: Step::ListSent,
                    sender,
                    sender_epoch: state.nodes[sender].epoch,
                    purge_position: 0,
                    age_ticks: 0,
                    get_ticks: 0,
                    grant_ticks: 0,
                    block: None,
                });
            }
            Action::AdvanceMove => self.advance_move(state)?,
            Action::CorruptPayload => {
                let running =
                    state.running_move.as_mut().filter(|running| running.step == Step::BlockSent)?;
                running.block.as_mut()?.is_corrupt = true;
            }
            Action::AbortMove => _ = state.running_move.take()?,
            Action::ApplyPurges(index) => {
                let node = &mut state.nodes[index];
                require(!node.is_removed && is_prefix(node.applied_purges, state.purge_log))?;
                let new_purges =
                    state.purge_log & !std::mem::replace(&mut node.applied_purges, state.purge_log);
                if new_purges & matching != 0 {
                    node.block = None;
                    self.revoke_reservation(state, index, Defect::KeepReservationAcrossPurge);
                }
            }
            Action::RenewLease(index) => {
                let node = &mut state.nodes[index];
                require(!node.is_removed && node.applied_purges == state.purge_log)?;
                node.lease_ticks = LEASE;
            }
            Action::RemoveEpoch(index) => {
                require(state.nodes[index].lease_ticks == 0)?;
                state.nodes[index].is_removed = true;
            }
            Action::BeginEpoch(index) => {
                require(state.nodes[index].is_removed && state.nodes[index].epoch == 0)?;
                state.nodes[index] = Node { epoch: 1, applied_purges: state.purge_log, ..Node::default() };
                self.revoke_reservation(state, index, Defect::KeepReservationAcrossEpochs);
            }
            Action::DropBlock(index) => _ = state.nodes[index].block.take()?,
        }
        Some(())
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, ConfirmPurge, RestoreStore, Write, AdvanceMove, CorruptPayload, AbortMove]);
        actions.extend([Purge::Unrelated, Purge::Matching].map(RecordPurge));
        let node_actions = [StartMove, ApplyPurges, RenewLease, RemoveEpoch, BeginEpoch, DropBlock];
        actions.extend((0..2).flat_map(|index| node_actions.map(|action| action(index))));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(BYTES, |_, state| {
                Self::list_hits(state).all(|(_, hit)| !hit.is_corrupt)
            }),
            Property::<Self>::always(SOURCE_LEASE, |_, state| {
                Self::list_hits(state).all(|(_, hit)| !hit.is_from_removed_epoch)
            }),
            Property::<Self>::always(EPOCH, |_, state| {
                Self::list_hits(state).all(|(node, hit)| hit.epoch == node.epoch)
            }),
            Property::<Self>::always(PURGE, |_, state| {
                state.purge_ticks != Some(0)
                    || Self::list_hits(state).all(|(_, hit)| !hit.is_older_than_purge)
            }),
            Property::<Self>::always(AGE, |_, state| {
                Self::list_hits(state).all(|(_, hit)| hit.true_age_ticks < MAX_AGE)
            }),
            Property::<Self>::sometimes(
                "a block is a hit after it has returned to a new epoch",
                |model, state| {
                    (model.0 == Scenario::Aging || state.purge_ticks == Some(0))
                        && Self::list_hits(state).any(|(node, hit)| hit.move_count == 2 && node.epoch == 1)
                },
            ),
        ]
    }
}

#[test]
fn moves_keep_every_guarantee() {
    for scenario in [Scenario::Purges, Scenario::Aging] {
        let checker = Protocol(scenario, None).checker().spawn_bfs().join();
        checker.assert_properties();
        println!("{scenario:?}: {} states", checker.unique_state_count());
    }
}

#[test]
fn each_defect_has_a_counterexample() {
    for (defect, scenario, property) in [
        (Defect::SkipChecksum, Scenario::Purges, BYTES),
        (Defect::SkipSenderLeaseCheck, Scenario::Purges, SOURCE_LEASE),
        (Defect::CountLeaseFromReceipt, Scenario::Purges, SOURCE_LEASE),
        (Defect::KeepReservationAcrossEpochs, Scenario::Purges, EPOCH),
        (Defect::KeepReservationAcrossEpochs, Scenario::Purges, PURGE),
        (Defect::IgnorePurgePosition, Scenario::Purges, PURGE),
        (Defect::IgnorePurgeNonce, Scenario::Purges, PURGE),
        (Defect::KeepReservationAcrossPurge, Scenario::Purges, PURGE),
        (Defect::ResetAge, Scenario::Aging, AGE),
        (Defect::CountAgeFromReceipt, Scenario::Aging, AGE),
    ] {
        let finish = stateright::HasDiscoveries::AllOf([property].into());
        let checker = Protocol(scenario, Some(defect)).checker().finish_when(finish).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{defect:?} has no counterexample to {property:?}");
    }
}
