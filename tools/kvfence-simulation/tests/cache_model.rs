//! An exhaustive check of an abstract model of cached hits: one key of two tenants, its owner and one host cache slot.
//!
//! Time advances in ticks on exact clocks. Any other action may wait for any number of ticks, which covers a paused
//! owner and a paused reader. All writes have equal bytes, so the checksum protects nothing here. `model.rs` checks
//! what this model assumes: an epoch is removed only after its lease, and a purge returns one lease after it is applied.

use stateright::{Checker, Model, Property};

/// The lease and the maximum age, in ticks.
const LEASE: u8 = 2;
const MAX_AGE: u8 = 3;
const MAX_WRITE_COUNT: u8 = 3;
const PURGED_TENANT: usize = 0;

const FENCING: &str = "no hit is from a removed epoch";
const PURGE: &str = "no hit is a purged block after the purge returned";
const REWRITE: &str = "a hit is the write that the owner held during the call";
const TENANT: &str = "no hit is another tenant's block";
const AGE: &str = "no hit has reached the maximum age";

/// A departure from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    SkipRevalidation,
    IgnoreCommitId,
    IgnoreEpoch,
    IgnoreTenant,
    IgnoreLease,
    IgnoreRemainingAge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Block {
    tenant: usize,
    epoch: u8,
    /// Counts from 0 for each epoch and tenant, so that equal ids occur.
    commit_id: u8,
    age_ticks: u8,
    /// What only the checker knows: which write this is, and whether it came before the purge.
    write_id: u8,
    is_purged: bool,
}

/// The reply to a probe. The reader counts the lease and the age from the time of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Evidence {
    block: Block,
    lease_ticks: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    epoch: u8,
    lease_ticks: u8,
    is_removed: bool,
    blocks: [Option<Block>; 2],
    next_commit_ids: [u8; 2],
    write_count: u8,
    /// The ticks until the purge returns, once it is applied.
    purge_ticks: Option<u8>,
    copy: Option<Block>,
    evidence: Option<Evidence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Tick,
    RenewLease,
    RemoveEpoch,
    BeginEpoch,
    Purge,
    Write(usize),
    Evict(usize),
    Cache(usize),
    Probe(usize),
}

struct Protocol(Option<Defect>);

impl Protocol {
    /// Returns the copy and the probed block if the reader's final check would accept the copy now.
    fn find_hit(&self, state: &State) -> Option<(Block, Block)> {
        let (copy, Evidence { block, lease_ticks }) = state.copy.zip(state.evidence)?;
        let checks = [
            (copy.tenant == block.tenant, Defect::IgnoreTenant),
            (copy.epoch == block.epoch, Defect::IgnoreEpoch),
            (copy.commit_id == block.commit_id, Defect::IgnoreCommitId),
            (lease_ticks > 0, Defect::IgnoreLease),
            (block.age_ticks < MAX_AGE, Defect::IgnoreRemainingAge),
        ];
        checks
            .iter()
            .all(|&(has_passed, defect)| has_passed || self.0 == Some(defect))
            .then_some((copy, block))
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::Tick => {
                let evidence = state.evidence.iter_mut().map(|evidence| &mut evidence.lease_ticks);
                for ticks in evidence.chain([&mut state.lease_ticks]).chain(&mut state.purge_ticks) {
                    *ticks = ticks.saturating_sub(1);
                }
                let probed = state.evidence.iter_mut().map(|evidence| &mut evidence.block);
                for block in state.blocks.iter_mut().flatten().chain(&mut state.copy).chain(probed) {
                    block.age_ticks = MAX_AGE.min(block.age_ticks + 1);
                }
            }
            Action::RenewLease => require(!state.is_removed).map(|()| state.lease_ticks = LEASE)?,
            Action::RemoveEpoch => require(state.lease_ticks == 0).map(|()| state.is_removed = true)?,
            Action::BeginEpoch => {
                require(state.is_removed && state.epoch == 0)?;
                (state.epoch, state.is_removed, state.blocks, state.next_commit_ids) =
                    (1, false, [None; 2], [0; 2]);
            }
            Action::Purge => {
                require(state.purge_ticks.is_none())?;
                (state.blocks[PURGED_TENANT], state.purge_ticks) = (None, Some(LEASE));
                state.copy.iter_mut().for_each(|copy| copy.is_purged = copy.tenant == PURGED_TENANT);
            }
            Action::Write(tenant) => {
                require(
                    state.lease_ticks > 0
                        && state.blocks[tenant].is_none()
                        && state.write_count < MAX_WRITE_COUNT,
                )?;
                let (epoch, commit_id, write_id) =
                    (state.epoch, state.next_commit_ids[tenant], state.write_count);
                state.blocks[tenant] =
                    Some(Block { tenant, epoch, commit_id, age_ticks: 0, write_id, is_purged: false });
                (state.next_commit_ids[tenant], state.write_count) = (commit_id + 1, write_id + 1);
            }
            Action::Evict(tenant) => _ = state.blocks[tenant].take()?,
            Action::Cache(tenant) => state.copy = Some(state.blocks[tenant]?),
            Action::Probe(tenant) if self.0 == Some(Defect::SkipRevalidation) => {
                let copy = state.copy.filter(|copy| copy.tenant == tenant)?;
                state.evidence = Some(Evidence { block: copy, lease_ticks: LEASE });
            }
            Action::Probe(tenant) => {
                let block = state.blocks[tenant]
                    .filter(|block| state.lease_ticks > 0 && block.age_ticks < MAX_AGE)?;
                state.evidence = Some(Evidence { block, lease_ticks: state.lease_ticks });
            }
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
        actions.extend([Tick, RenewLease, RemoveEpoch, BeginEpoch, Purge]);
        actions.extend((0..2).flat_map(|tenant| [Write, Evict, Cache, Probe].map(|action| action(tenant))));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(FENCING, |model, state| {
                model.find_hit(state).is_none_or(|(copy, _)| copy.epoch == state.epoch && !state.is_removed)
            }),
            Property::<Self>::always(PURGE, |model, state| {
                model.find_hit(state).is_none_or(|(copy, _)| !copy.is_purged || state.purge_ticks != Some(0))
            }),
            Property::<Self>::always(REWRITE, |model, state| {
                model.find_hit(state).is_none_or(|(copy, block)| copy.write_id == block.write_id)
            }),
            Property::<Self>::always(TENANT, |model, state| {
                model.find_hit(state).is_none_or(|(copy, block)| copy.tenant == block.tenant)
            }),
            Property::<Self>::always(AGE, |model, state| {
                model.find_hit(state).is_none_or(|(copy, _)| copy.age_ticks < MAX_AGE)
            }),
            Property::<Self>::sometimes(
                "a rewritten key is a hit after a purge, in a new epoch",
                |model, state| {
                    let is_rewritten =
                        |copy: Block| copy.tenant == PURGED_TENANT && copy.epoch == 1 && copy.commit_id > 0;
                    state.purge_ticks == Some(0)
                        && model.find_hit(state).is_some_and(|(copy, _)| is_rewritten(copy))
                },
            ),
        ]
    }
}

#[test]
fn cached_hits_keep_every_guarantee() {
    let checker = Protocol(None).checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_defect_has_a_counterexample() {
    for (defect, properties) in [
        (Defect::SkipRevalidation, &[FENCING, PURGE][..]),
        (Defect::IgnoreCommitId, &[REWRITE, PURGE, AGE]),
        (Defect::IgnoreEpoch, &[FENCING]),
        (Defect::IgnoreTenant, &[TENANT]),
        (Defect::IgnoreLease, &[FENCING, PURGE]),
        (Defect::IgnoreRemainingAge, &[AGE]),
    ] {
        let finish = stateright::HasDiscoveries::AllOf(properties.iter().copied().collect());
        let checker = Protocol(Some(defect)).checker().finish_when(finish).spawn_bfs().join();
        for property in properties {
            assert!(
                checker.discovery(property).is_some(),
                "{defect:?} has no counterexample to {property:?}"
            );
        }
    }
}
