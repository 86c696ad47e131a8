//! Checks every interleaving of a node that keeps its disk across epochs, for a hit after a purge has returned.
//!
//! The node has one block, and one peer holds its keys. One of two purges matches the block. The store can be saved,
//! restored, wiped and truncated. `membership_model` proves what this model assumes of the control plane:
//!
//! - Promises can extend a lease through any of those events, and while its record is lost.
//! - Most of a node's removers delete its record only after its lease. Here they then do so at once.
//! - A purge returns only when each record has acknowledged it, and no epoch outside the store has a lease.
//!
//! Generations and timeouts only prevent imports, so they are left out.

use stateright::{Checker, Model, Property};

const NODE: usize = 0;
const PEER: usize = 1;
const SAFETY: &str = "no hit follows the purge's return";

/// A condition of an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    ReleaseByPeer,
    DepositUnderLease,
    DepositToCheckingEpoch,
    KeysEndWithPeerEpoch,
    PeerHasReadClaimant,
    ImportInClaimingEpoch,
    LogHasSameDigest,
    LogHasNoGap,
    PurgesAsOfImport,
}

/// Each element says whether that purge matches the block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([bool; 2], u8);

impl std::ops::Deref for Log {
    type Target = [bool];

    fn deref(&self) -> &[bool] {
        &self.0[..self.1.into()]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    epoch: u8,
    acknowledged_count: usize,
    /// Whether it is the epoch's last heartbeat, on which the next is conditional.
    is_latest: bool,
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    log: Log,
    truncated_count: usize,
    records: [Option<Record>; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    epoch: u8,
    has_lease: bool,
    log: Log,
    /// The purges that the store had dropped at the epoch's start.
    unknown_count: usize,
}

/// An answer to an address check, in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Deposit {
    checker: u8,
    key: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    store: Store,
    snapshot: Option<Store>,
    reset_count: u8,
    members: [Member; 2],
    issued_purges: [bool; 2],
    has_returned: bool,
    /// Whether the node's last epoch has the block.
    has_block: bool,
    /// An epoch that ended with the block, and its log. A copy of a checkpoint can be imported again.
    checkpoint: Option<(u8, Log)>,
    deposit: Option<Deposit>,
    /// The bit mask of the node's epochs whose keys the peer has.
    held_keys: u8,
    /// The node's epoch in the peer's ring.
    read_epoch: u8,
    /// The claimant, and its log then.
    release: Option<(u8, Log)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    RecordPurge {
        is_match: bool,
    },
    ReturnPurge,
    Truncate,
    SaveSnapshot,
    Restore,
    Wipe,
    Join(usize),
    Heartbeat(usize),
    EndLease(usize),
    MarkLost(usize),
    AdvanceCheck,
    /// Ends the node's lease, and keeps its block. `EndLease` is a crash.
    Retain,
    Release,
    Import,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl State {
    fn is_listed(&self, index: usize) -> bool {
        self.store.records[index]
            .is_some_and(|record| record.epoch == self.members[index].epoch && record.is_latest)
    }

    fn write_heartbeat(&mut self, index: usize) {
        let (member, log) = (&mut self.members[index], &self.store.log);
        self.has_block &= index != NODE || !log[member.log.len()..].contains(&true);
        member.log = *log;
        self.store.records[index] = Some(Record {
            epoch: member.epoch,
            acknowledged_count: log.len(),
            is_latest: true,
            is_lost: false,
        });
        if let Some(record) = self.snapshot.as_mut().and_then(|store| store.records[index].as_mut()) {
            record.is_latest = false;
        }
        if index == PEER {
            self.read_epoch =
                self.store.records[NODE].filter(|record| !record.is_lost).map_or(0, |record| record.epoch);
        }
    }

    fn count_acknowledged(&self) -> usize {
        let counts = self.store.records.iter().flatten().map(|record| record.acknowledged_count);
        counts.min().unwrap_or(self.store.log.len())
    }
}

struct Protocol {
    omitted_rule: Option<Rule>,
    max_epochs: [u8; 2],
    max_reset_count: u8,
}

impl Protocol {
    fn require_rule(&self, rule: Rule, condition: bool) -> Option<()> {
        require(condition || self.omitted_rule == Some(rule))
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::RecordPurge { is_match } => {
                require(!std::mem::replace(&mut state.issued_purges[usize::from(is_match)], true))?;
                let Log(purges, length) = &mut state.store.log;
                (purges[usize::from(*length)], *length) = (is_match, *length + 1);
            }
            Action::ReturnPurge => {
                require(state.store.log[..state.count_acknowledged()].contains(&true))?;
                require(
                    [NODE, PEER]
                        .iter()
                        .all(|&index| state.is_listed(index) || !state.members[index].has_lease),
                )?;
                state.has_returned = true;
            }
            Action::Truncate => {
                state.store.truncated_count = state.store.truncated_count.max(state.count_acknowledged())
            }
            Action::SaveSnapshot => {
                require(state.reset_count < self.max_reset_count)?;
                state.snapshot = Some(state.store);
            }
            Action::Restore | Action::Wipe => {
                require(state.reset_count < self.max_reset_count)?;
                state.store = if action == Action::Wipe { Store::default() } else { state.snapshot? };
                state.reset_count += 1;
                state.snapshot.take_if(|_| state.reset_count == self.max_reset_count);
            }
            Action::Join(index) => self.join_ring(state, index)?,
            Action::Heartbeat(index) => {
                require(state.members[index].has_lease && state.is_listed(index))?;
                require(
                    !state.store.records[index]?.is_lost
                        && state.store.truncated_count <= state.members[index].log.len(),
                )?;
                state.write_heartbeat(index);
            }
            Action::EndLease(index) => state.members[index].has_lease = false,
            Action::MarkLost(index) => state.store.records[index].as_mut()?.is_lost = true,
            Action::AdvanceCheck => self.advance_check(state)?,
            Action::Retain => {
                let node = &mut state.members[NODE];
                require(state.has_block && node.epoch < self.max_epochs[NODE])?;
                (state.checkpoint, state.release, node.has_lease) =
                    (Some((node.epoch, node.log)), None, false);
            }
            Action::Release => self.release_key(state)?,
            Action::Import => self.import_block(state)?,
        }
        Some(())
    }

    fn join_ring(&self, state: &mut State, index: usize) -> Option<()> {
        let (member, store) = (&mut state.members[index], &state.store);
        require(!member.has_lease && member.epoch < self.max_epochs[index])?;
        require(store.records[index].is_none_or(|record| record.is_lost))?;
        let (log, unknown_count) = (store.log, store.truncated_count);
        *member = Member { epoch: member.epoch + 1, has_lease: true, log, unknown_count };
        state.write_heartbeat(index);
        Some(())
    }

    fn advance_check(&self, state: &mut State) -> Option<()> {
        let [node, peer] = state.members;
        require(peer.has_lease)?;
        if let Some(Deposit { checker, key }) = state.deposit.take() {
            self.require_rule(Rule::DepositToCheckingEpoch, checker == peer.epoch)?;
            state.held_keys |= 1 << key;
        } else {
            require(state.held_keys & 1 << node.epoch == 0 && node.epoch < self.max_epochs[NODE])?;
            self.require_rule(Rule::DepositUnderLease, node.has_lease)?;
            state.deposit = Some(Deposit { checker: peer.epoch, key: node.epoch });
        }
        Some(())
    }

    /// Clears what can no longer affect an action or a property, which merges equivalent states.
    fn normalize(&self, state: &mut State) {
        let is_kept = |rule| self.omitted_rule == Some(rule);
        let [node, peer] = state.members;
        for member in state.members.iter_mut().filter(|member| !member.has_lease) {
            *member = Member { epoch: member.epoch, ..Member::default() };
        }
        for (index, member) in state.members.iter().enumerate() {
            for store in state.snapshot.iter_mut().chain([&mut state.store]) {
                // Such a record only delays a purge or a join.
                store.records[index].take_if(|record| record.epoch != member.epoch || !member.has_lease);
            }
        }
        state.members[PEER].unknown_count = 0;
        state.has_block &= node.has_lease;
        if !peer.has_lease || state.read_epoch != node.epoch {
            state.read_epoch = 0;
        }
        if !peer.has_lease && !is_kept(Rule::KeysEndWithPeerEpoch) {
            state.held_keys = 0;
        }
        state.deposit.take_if(|_| !peer.has_lease && !is_kept(Rule::DepositToCheckingEpoch));
        state.release.take_if(|_| !node.has_lease && !is_kept(Rule::ImportInClaimingEpoch));
        if let Some((_, log)) = state.release.as_mut().filter(|_| !is_kept(Rule::PurgesAsOfImport)) {
            *log = Log::default();
        }
    }

    fn release_key(&self, state: &mut State) -> Option<()> {
        let ([node, peer], (epoch, _)) = (&state.members, state.checkpoint.as_ref()?);
        require(node.has_lease && node.epoch > *epoch)?;
        if self.omitted_rule != Some(Rule::ReleaseByPeer) {
            require(peer.has_lease && state.held_keys & 1 << epoch != 0)?;
            self.require_rule(Rule::PeerHasReadClaimant, state.read_epoch == node.epoch)?;
        }
        state.release = Some((node.epoch, node.log));
        Some(())
    }

    fn import_block(&self, state: &mut State) -> Option<()> {
        let (node, (_, saved_log)) = (&state.members[NODE], state.checkpoint.as_ref()?);
        let (claimant, released_log) = state.release.take()?;
        let log = if self.omitted_rule == Some(Rule::PurgesAsOfImport) { &released_log } else { &node.log };
        require(node.has_lease && log.len() >= saved_log.len())?;
        self.require_rule(Rule::ImportInClaimingEpoch, claimant == node.epoch)?;
        self.require_rule(Rule::LogHasSameDigest, log.starts_with(&saved_log[..]))?;
        self.require_rule(Rule::LogHasNoGap, node.unknown_count <= saved_log.len())?;
        state.has_block = !log.iter().skip(saved_log.len().max(node.unknown_count)).any(|&is_match| is_match);
        Some(())
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        [NODE, PEER].into_iter().for_each(|index| self.join_ring(&mut state, index).unwrap());
        vec![State { has_block: true, ..state }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([true, false].map(|is_match| RecordPurge { is_match }));
        actions.extend([
            ReturnPurge,
            Truncate,
            SaveSnapshot,
            Restore,
            Wipe,
            AdvanceCheck,
            Retain,
            Release,
            Import,
        ]);
        for index in [NODE, PEER] {
            actions.extend([Join, Heartbeat, EndLease, MarkLost].map(|create_action| create_action(index)));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        self.normalize(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always(SAFETY, |_, state: &State| {
            !(state.has_returned && state.has_block && state.members[NODE].has_lease)
        });
        let second_import = Property::sometimes("the block is imported twice", |_, state: &State| {
            state.has_block
                && state.members[NODE].epoch == 3
                && state.checkpoint.as_ref().is_some_and(|(epoch, _)| *epoch == 2)
        });
        [safety].into_iter().chain(self.omitted_rule.is_none().then_some(second_import)).collect()
    }
}

fn check_protocol(max_epochs: [u8; 2], max_reset_count: u8) {
    let checker =
        Protocol { omitted_rule: None, max_epochs, max_reset_count }.checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_hit_follows_a_purge_with_one_restore_or_wipe() {
    check_protocol([3, 2], 1);
}

#[test]
#[ignore = "takes 45 s of CPU time"]
fn no_hit_follows_a_purge_with_two_restores_or_wipes() {
    check_protocol([3, 2], 2);
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [
        ReleaseByPeer,
        DepositUnderLease,
        DepositToCheckingEpoch,
        KeysEndWithPeerEpoch,
        PeerHasReadClaimant,
        ImportInClaimingEpoch,
        LogHasSameDigest,
        LogHasNoGap,
        PurgesAsOfImport,
    ] {
        let max_epochs = [2 + u8::from(rule == ImportInClaimingEpoch), 2];
        let checker = Protocol { omitted_rule: Some(rule), max_epochs, max_reset_count: 1 }
            .checker()
            .threads(2)
            .spawn_bfs()
            .join();
        let actions = checker.discovery(SAFETY).map(|path| path.into_actions());
        println!("without {rule:?}: {actions:?}");
        assert!(actions.is_some(), "{rule:?} is not needed");
    }
}
