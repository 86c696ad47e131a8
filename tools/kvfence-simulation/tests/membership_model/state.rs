//! The model's state, and the passage of time.

use crate::{DEFAULT_OUTAGE_LIMIT, Defect, Feature, NODE_COUNT, Protocol, TIMEOUT};

/// In [`Node::remover_lists`]: the empty list from before the join, which no promise satisfies.
pub const EMPTY_LIST: u8 = 0b100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stage {
    #[default]
    NotStarted,
    Running,
    Ended,
}

/// What one remover knows about one node. It outlives the remover's own epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Remover {
    pub promise_ticks: u8,
    /// The time until it may vote although store errors restart its timer.
    pub error_vote_ticks: u8,
    pub has_voted: bool,
    /// Set once it has read a heartbeat that has cleared its vote: the time until it may promise again.
    pub vote_ticks: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub stage: Stage,
    /// Clients accept the node's grants for this long, also after its epoch has ended.
    pub lease_ticks: u8,
    pub heartbeat_age: u8,
    /// The time since the node's last gap.
    pub gapless_ticks: u8,
    pub is_witness: bool,
    pub has_purged_block: bool,
    pub has_applied_purge: bool,
    /// Each of the two remover lists has one remover. This is the list in the node's next heartbeat.
    pub list_index: u8,
    /// The bit mask of the lists from which a renewal needs promises.
    pub remover_lists: u8,
    /// The time until a heartbeat retires the other lists.
    pub retirement_ticks: u8,
    pub has_unacknowledged_list: bool,
    /// The first member of an empty ring reads no join, also not its own, for this time.
    pub founding_ticks: u8,
    /// The bit mask of the nodes whose last join or change of removers preceded its last acknowledged heartbeat.
    pub read_members: u8,
    /// As a remover of node 0: it has had a gap since that node's record last changed.
    pub has_gap_as_remover: bool,
    pub removers: [Remover; 2],
    /// Whether any history of the store has deleted the node's record.
    pub is_removed: bool,
    /// Whether the node renews its lease on a second store, where no purge is recorded.
    pub is_on_copy: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub is_lost: bool,
    /// An upper bound of every peer's timer for this value.
    pub silent_ticks: u8,
    /// The same for the timer that spans restores.
    pub unchanged_ticks: u8,
    /// Whether the node has had a later heartbeat acknowledged, which only a snapshot can lack.
    pub is_outdated: bool,
    pub reports_purge: bool,
    pub list_index: u8,
    pub votes: u8,
    /// The bit mask of the removers whose last vote was against an earlier heartbeat.
    pub cleared_votes: u8,
    /// [`Node::read_members`] before this heartbeat.
    pub read_members: u8,
    /// Whether a witness has written a heartbeat since this one.
    pub is_witnessed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    pub records: [Option<Record>; NODE_COUNT],
    pub has_purge: bool,
    pub quarantine_ticks: u8,
    /// Whether the tombstone of node 1 says that it gives no more promises.
    pub has_departure: bool,
    /// The largest outage limit that any member has had, and at least the default after a wipe.
    pub outage_limit: u8,
    /// Whether the store has the address of node 0 as that of a former member, and a sighting of it.
    pub has_address: bool,
    pub has_sighting: bool,
}

impl Store {
    /// Returns the bit mask of the nodes with a record that is not lost.
    pub fn get_member_mask(&self) -> u8 {
        let is_member = |index: &usize| self.records[*index].is_some_and(|record| !record.is_lost);
        (0..NODE_COUNT).filter(is_member).map(|index| 1 << index).sum()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum PurgeStage {
    #[default]
    NotStarted,
    Recorded,
    /// The node with `index` has seen every record report the purge, and waits for earlier grants.
    Waiting {
        index: u8,
        ticks: u8,
    },
    Returned,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; NODE_COUNT],
    pub store: Store,
    pub snapshot: Option<Store>,
    pub reset_count: u8,
    /// The rest of the timeout that began at the last restore.
    pub restore_ticks: u8,
    pub has_changed_removers: bool,
    pub purge: PurgeStage,
    /// The longest grant for the purged block from a node that has applied the purge since.
    pub unpurged_grant_ticks: u8,
    /// Set once a client holds state from the purged block: whether nodes treat that state as newer than the purge.
    pub is_state_after_purge: Option<bool>,
    /// The bit mask of the epochs that the client's ring history includes.
    pub client_epochs: u8,
    /// The bit mask of the members at the last wipe. It is kept only if no node uses promises.
    pub wiped_members: u8,
    /// Whether the waiting node has had a round without a sighting.
    pub has_clear_round: bool,
    /// Whether the store has listed a process that has the address of node 0. Otherwise no member can know of that node.
    pub has_informed_member: bool,
}

impl State {
    /// Abandons the wait of the node with `index`, if it has one.
    fn cancel_purge_wait(&mut self, index: usize) {
        if matches!(self.purge, PurgeStage::Waiting { index: own, .. } if usize::from(own) == index) {
            (self.purge, self.has_clear_round) = (PurgeStage::Recorded, false);
        }
    }
}

impl Protocol {
    /// Returns the time without a gap that makes the node with `index` a witness.
    pub fn get_witness_ticks(&self, store: &Store, index: usize) -> u8 {
        let recorded = (0..NODE_COUNT).filter(|other| store.records[*other].is_some());
        let limit = match self.defect {
            Some(Defect::WitnessUsesOwnLimit) => self.outage_limits[index],
            Some(Defect::WitnessUsesCurrentRecords) => {
                recorded.map(|other| self.outage_limits[other]).fold(0, u8::max)
            }
            _ => store.outage_limit,
        };
        limit.max(TIMEOUT)
    }

    pub fn advance_time(&self, state: &mut State) {
        for index in 0..NODE_COUNT {
            let node = &mut state.nodes[index];
            let removers = node.removers.iter_mut();
            let timers = removers.flat_map(|each| {
                each.vote_ticks.iter_mut().chain([&mut each.promise_ticks, &mut each.error_vote_ticks])
            });
            for ticks in
                timers.chain([&mut node.lease_ticks, &mut node.retirement_ticks, &mut node.founding_ticks])
            {
                *ticks = ticks.saturating_sub(1);
            }
            node.heartbeat_age = (node.heartbeat_age + 1).min(self.outage_limits[index].max(TIMEOUT));
            node.gapless_ticks = (node.gapless_ticks + 1).min(DEFAULT_OUTAGE_LIMIT);
            if node.stage == Stage::Running
                && node.lease_ticks == 0
                && !self.has_defect(Defect::ResumeAfterLease)
            {
                node.stage = Stage::Ended;
            }
            let has_gap = node.heartbeat_age >= TIMEOUT;
            node.has_gap_as_remover |= has_gap && index > 0 && self.has_real_removers();
            if has_gap && !self.has_defect(Defect::WitnessSurvivesGap) {
                (node.gapless_ticks, node.is_witness) = (0, false);
                state.cancel_purge_wait(index);
            }
        }
        // A restore fails a transaction of every node, which restarts its timers.
        let snapshot = state.snapshot.as_mut().filter(|_| self.has_defect(Defect::KeepTimersAfterRestore));
        for store in snapshot.into_iter().chain([&mut state.store]) {
            store.quarantine_ticks = store.quarantine_ticks.saturating_sub(1);
            for (index, record) in store.records.iter_mut().enumerate() {
                let Some(record) = record else { continue };
                record.silent_ticks = (record.silent_ticks + 1).min(self.get_longest_silence(index));
            }
        }
        let stores = state.snapshot.iter_mut().chain([&mut state.store]);
        let records = stores.filter_map(|store| store.records[0].as_mut());
        for record in records.filter(|_| self.feature == Feature::VoteAcrossErrors) {
            record.unchanged_ticks = (record.unchanged_ticks + 1).min(3 * TIMEOUT);
        }
        state.restore_ticks = state.restore_ticks.saturating_sub(1);
        state.unpurged_grant_ticks = state.unpurged_grant_ticks.saturating_sub(1);
        if let PurgeStage::Waiting { ticks, .. } = &mut state.purge {
            *ticks = ticks.saturating_sub(1);
        }
    }

    /// Returns the silence after which the record with `index` is removed without votes.
    pub fn get_longest_silence(&self, index: usize) -> u8 {
        self.outage_limits[index].max(self.get_lease_ticks(index))
    }

    /// Clears what can no longer affect an action or a property, which merges equivalent states.
    pub fn normalize(&self, state: &mut State) {
        if state.reset_count == self.reset_count {
            (state.snapshot, state.restore_ticks) = (None, 0);
        }
        let is_waiting =
            |index: &usize| state.nodes[*index].remover_lists & !(1 << state.nodes[*index].list_index) != 0;
        let waiting_nodes: u8 = (0..NODE_COUNT).filter(is_waiting).map(|index| 1 << index).sum();
        for index in 0..NODE_COUNT {
            let node = &mut state.nodes[index];
            node.read_members &= waiting_nodes & !(1 << index);
            if node.stage != Stage::Running {
                let cleared = Node { stage: node.stage, ..Node::default() };
                let Node { lease_ticks, has_purged_block, is_removed, is_on_copy, removers, .. } = *node;
                let removers =
                    removers.map(|remover| Remover { has_voted: false, vote_ticks: None, ..remover });
                let granting =
                    Node { lease_ticks, has_purged_block, is_removed, is_on_copy, removers, ..cleared };
                *node = if lease_ticks > 0 { granting } else { cleared };
                state.client_epochs &= !(1 << index);
                state.cancel_purge_wait(index);
            }
            let node = &mut state.nodes[index];
            let can_be_witness = self.witness_mask & 1 << index != 0 && node.stage == Stage::Running;
            node.is_witness &= can_be_witness;
            if node.is_witness || !can_be_witness {
                node.gapless_ticks = 0;
            }
            if !self.uses_promises(index) {
                (node.remover_lists, node.retirement_ticks) = (0, 0);
            }
            // The record of such a node only delays a purge, unless a joiner reads its flag.
            let is_inert = node.stage == Stage::Ended && node.lease_ticks == 0;
            let is_unread = !self.has_defect(Defect::InheritFromStoredFlag);
            for store in state.snapshot.iter_mut().chain([&mut state.store]) {
                store.records[index].take_if(|_| is_inert && is_unread);
                if let Some(record) = &mut store.records[index] {
                    record.read_members &= waiting_nodes;
                    record.is_witnessed &= can_be_witness && !node.is_witness && !record.is_outdated;
                }
            }
        }
    }
}
