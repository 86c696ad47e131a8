//! The steps of nodes, removers, a client and the store. Each returns `None` if it is not enabled.

use crate::state::{EMPTY_LIST, Node, PurgeStage, Record, Stage, State, Store};
use crate::{DEFAULT_OUTAGE_LIMIT, Defect, Feature, NODE_COUNT, Protocol, TIMEOUT};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Tick,
    Join(usize),
    Heartbeat(usize),
    /// Node 0 replaces node 1 by node 2 as its remover.
    ChangeRemovers {
        is_reply_lost: bool,
    },
    RenewByPromises(usize),
    /// The remover in the node's record votes.
    Vote(usize),
    /// Node 0 has two removers: either one renews its lease, and its removal needs both votes.
    RenewBySecondRemover,
    VoteAsSecondRemover,
    /// The node with this index, a remover of node 0, reads that its vote is cleared, and later forgets it.
    ForgetVote(usize),
    /// The node with this index deletes the record of node 0, which has both votes.
    RemoveByVotes(usize),
    /// The node with this index, one of those two, votes by the timer that spans restores. The second vote deletes the record.
    VoteAcrossErrors(usize),
    /// Node 1 stops, and its tombstone counts as its vote against node 0.
    Depart,
    /// Node 2 removes node 0 with that vote.
    RemoveAfterDeparture,
    MarkLost(usize),
    Remove(usize),
    RecordPurge,
    StartPurgeWait(usize),
    ReturnPurge,
    SaveSnapshot,
    RestoreSnapshot,
    /// Saves the store, and restores a snapshot from before the join of node 0.
    RestoreEmptyRing,
    Wipe,
    /// The client restores the purged block from the node, and keeps state that derives from it.
    LoadState(usize),
    StoreState(usize),
    /// Node 0 uses a second store from now on, and renews its lease there.
    RenewOnCopy,
    /// It ends that epoch, while its grants still run.
    StopOnCopy,
    /// The process of node 1 joins again, and has the address of node 0.
    Rejoin,
    /// The node asks the stored address, and is answered.
    AskFormerMember(usize),
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Protocol {
    pub fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Tick => self.advance_time(state),
            Action::Join(index) => self.join_ring(state, index)?,
            Action::Heartbeat(index) => _ = self.send_heartbeat(state, index),
            Action::ChangeRemovers { is_reply_lost } => self.change_removers(state, is_reply_lost)?,
            Action::RenewByPromises(index) => {
                self.renew_lease(state, index, state.nodes[index].remover_lists)?
            }
            Action::Vote(index) => self.vote(state, index, state.store.records[index]?.list_index.into())?,
            Action::RenewBySecondRemover => self.renew_lease(state, 0, 0b10)?,
            Action::VoteAsSecondRemover => self.vote(state, 0, 1)?,
            Action::ForgetVote(index) => self.forget_vote(state, index)?,
            Action::RemoveByVotes(index) => {
                self.send_heartbeat(state, index)?;
                require(!state.nodes[index].has_gap_as_remover)?;
                state.store.records[0]
                    .take_if(|record| record.votes == 0b11 && record.silent_ticks >= TIMEOUT)?;
                state.nodes[0].is_removed = true;
            }
            Action::VoteAcrossErrors(index) => self.vote_across_errors(state, index)?,
            Action::Depart => self.depart(state)?,
            Action::RemoveAfterDeparture => self.remove_after_departure(state)?,
            // Its timer may span a restore, so the model allows the step after any silence.
            Action::MarkLost(index) => state.store.records[index].as_mut()?.is_lost = true,
            Action::Remove(index) => self.remove_record(state, index)?,
            Action::RecordPurge => {
                require(state.store.get_member_mask() != 0 && state.purge != PurgeStage::Returned)?;
                state.store.has_purge = true;
                if state.purge == PurgeStage::NotStarted {
                    state.purge = PurgeStage::Recorded;
                }
            }
            Action::StartPurgeWait(index) => self.start_purge_wait(state, index)?,
            Action::ReturnPurge => {
                let PurgeStage::Waiting { index, ticks: 0 } = state.purge else { return None };
                self.send_heartbeat(state, index.into())?;
                require(
                    state.nodes[usize::from(index)].is_witness
                        || self.has_defect(Defect::PurgeWithoutWitness),
                )?;
                require(
                    !state.store.has_address
                        || state.has_clear_round
                        || self.has_defect(Defect::PurgeWithoutRound),
                )?;
                state.purge = PurgeStage::Returned;
            }
            Action::SaveSnapshot => self.save_snapshot(state)?,
            Action::RestoreSnapshot => {
                (state.store, state.wiped_members) = (state.snapshot?, 0);
                state.reset_count += 1;
            }
            Action::RestoreEmptyRing => {
                self.save_snapshot(state)?;
                state.store = Store { outage_limit: state.store.outage_limit, ..Store::default() };
                (state.reset_count, state.restore_ticks) = (state.reset_count + 1, TIMEOUT);
            }
            Action::Wipe => self.wipe_store(state)?,
            Action::RenewOnCopy => {
                let node = &mut state.nodes[0];
                require(node.stage == Stage::Running)?;
                (node.is_on_copy, node.lease_ticks, node.heartbeat_age) = (true, TIMEOUT, 0);
            }
            Action::StopOnCopy => {
                require(state.nodes[0].is_on_copy)?;
                state.nodes[0].stage = Stage::Ended;
            }
            Action::Rejoin => self.rejoin_ring(state)?,
            Action::AskFormerMember(index) => self.ask_former_member(state, index)?,
            Action::LoadState(index) => self.load_state(state, index)?,
            Action::StoreState(index) => {
                require(
                    state.client_epochs & 1 << index != 0 || self.has_defect(Defect::NoClientContinuity),
                )?;
                let node = &mut state.nodes[index];
                require(
                    node.stage == Stage::Running && (state.is_state_after_purge? || !node.has_applied_purge),
                )?;
                node.has_purged_block = true;
            }
        }
        Some(())
    }

    fn join_ring(&self, state: &mut State, index: usize) -> Option<()> {
        require(state.nodes[index].stage == Stage::NotStarted && state.store.quarantine_ticks == 0)?;
        // The block comes from a writer before the purge, or from any node that serves it.
        let has_source = state.purge == PurgeStage::NotStarted
            || state
                .nodes
                .iter()
                .any(|node| node.lease_ticks > 0 && node.has_purged_block && !node.is_on_copy);
        let has_purge = state.store.has_purge;
        let is_founder = state.store.get_member_mask() == 0;
        state.nodes[index] = Node {
            stage: Stage::Running,
            founding_ticks: if is_founder { state.restore_ticks } else { 0 },
            lease_ticks: TIMEOUT,
            is_witness: self.has_defect(Defect::InheritFromStoredFlag)
                && state.store.get_member_mask() & 1 != 0,
            has_purged_block: has_source && !has_purge,
            has_applied_purge: has_purge,
            remover_lists: if self.has_defect(Defect::PromisesDirectlyAfterJoin) { 1 } else { EMPTY_LIST },
            retirement_ticks: TIMEOUT,
            has_gap_as_remover: self.feature == Feature::Departure
                && !self.has_defect(Defect::JoinerHasNoGap),
            ..Node::default()
        };
        state.store.outage_limit = state.store.outage_limit.max(self.outage_limits[index]);
        state.store.records[index] = Some(Record { reports_purge: has_purge, ..Record::default() });
        Some(())
    }

    fn rejoin_ring(&self, state: &mut State) -> Option<()> {
        let node = &mut state.nodes[1];
        require(node.stage == Stage::Ended && node.lease_ticks == 0 && state.store.records[1].is_none())?;
        node.stage = Stage::NotStarted;
        state.wiped_members &= !0b10;
        // A new member that has begun its wait before this join knows nothing of node 0.
        state.has_informed_member |=
            !matches!(state.purge, PurgeStage::Waiting { .. } | PurgeStage::Returned);
        self.join_ring(state, 1)?;
        state.store.has_address |= !self.has_defect(Defect::RejoinStoresNoAddress);
        Some(())
    }

    fn ask_former_member(&self, state: &mut State, index: usize) -> Option<()> {
        require(state.store.has_address)?;
        self.send_heartbeat(state, index)?;
        let former = state.nodes[0];
        let has_lease = former.stage == Stage::Running && former.lease_ticks > 0;
        require(has_lease || former.lease_ticks == 0 || self.has_defect(Defect::AnswerDuringOldGrants))?;
        let had_sighting = std::mem::replace(&mut state.store.has_sighting, has_lease);
        match state.purge {
            PurgeStage::Waiting { .. } if has_lease || had_sighting => {
                (state.purge, state.has_clear_round) = (PurgeStage::Recorded, false);
            }
            PurgeStage::Waiting { index: own, .. } => state.has_clear_round |= usize::from(own) == index,
            _ => {}
        }
        Some(())
    }

    /// Ends the epoch and returns `None` if the record is absent, lost or outdated.
    fn send_heartbeat(&self, state: &mut State, index: usize) -> Option<()> {
        let node = &mut state.nodes[index];
        require(node.stage == Stage::Running && !node.is_on_copy)?;
        let Some(record) = state.store.records[index].filter(|record| !record.is_lost && !record.is_outdated)
        else {
            node.stage = Stage::Ended;
            return None;
        };
        if state.store.has_purge
            && !std::mem::replace(&mut node.has_applied_purge, true)
            && node.has_purged_block
        {
            state.unpurged_grant_ticks = state.unpurged_grant_ticks.max(node.lease_ticks);
            node.has_purged_block = false;
        }
        node.is_witness |= (record.is_witnessed && node.heartbeat_age < TIMEOUT)
            || node.gapless_ticks >= self.get_witness_ticks(&state.store, index);
        let mut read_members = std::mem::replace(&mut node.read_members, state.store.get_member_mask());
        if node.founding_ticks > 0 && !self.has_defect(Defect::FounderReadsJoins) {
            read_members = 0;
        }
        self.retire_lists(state, index);
        let node = &mut state.nodes[index];
        (node.lease_ticks, node.heartbeat_age) = (self.get_lease_ticks(index), 0);
        if node.is_witness {
            state.store.records.iter_mut().flatten().for_each(|record| record.is_witnessed = true);
        }
        let (reports_purge, list_index) = (node.has_applied_purge, node.list_index);
        let has_voted =
            |list: &u8| self.feature == Feature::ClearedVote && node.removers[usize::from(*list)].has_voted;
        let cleared_votes = (0..2).filter(has_voted).map(|list| 1 << list).sum();
        let record = Record { reports_purge, list_index, read_members, cleared_votes, ..Record::default() };
        write_record(state, index, record);
        if let Some(record) = state.snapshot.as_mut().and_then(|snapshot| snapshot.records[index].as_mut()) {
            record.is_outdated = true;
        }
        if state.client_epochs & 1 << index != 0 {
            state.client_epochs |= state.store.get_member_mask();
        }
        Some(())
    }

    /// A replaced list counts for a timeout, or until a restore of it would outdate the record of every other member.
    fn retire_lists(&self, state: &mut State, index: usize) {
        if std::mem::take(&mut state.nodes[index].has_unacknowledged_list)
            && !self.has_defect(Defect::DropUnacknowledgedList)
        {
            start_retirement(state);
        }
        let ignored_members = match self.defect {
            Some(Defect::BarrierIgnoresMember(other)) => 1 << other,
            _ => 0,
        };
        let members = state.store.get_member_mask() & !ignored_members & !(1 << index);
        let has_read = |other: usize| {
            state.store.records[other].is_some_and(|record| record.read_members & 1 << index != 0)
        };
        let node = &mut state.nodes[index];
        let is_founding = node.founding_ticks > 0 && !self.has_defect(Defect::FounderPromisesAtOnce);
        if node.retirement_ticks == 0
            || (!is_founding && (0..NODE_COUNT).filter(|other| members & 1 << other != 0).all(has_read))
        {
            (node.remover_lists, node.retirement_ticks) = (1 << node.list_index, 0);
        }
    }

    fn change_removers(&self, state: &mut State, is_reply_lost: bool) -> Option<()> {
        let record = state.store.records[0].filter(|record| !record.is_lost && !record.is_outdated)?;
        // With a departure, the new remover may be a further process, so that node 2 can join later.
        let has_new_remover =
            state.store.get_member_mask() & 0b100 != 0 || self.feature == Feature::Departure;
        require(state.nodes[0].stage == Stage::Running && has_new_remover)?;
        require(!std::mem::replace(&mut state.has_changed_removers, true))?;
        let node = &mut state.nodes[0];
        node.remover_lists |= 0b10;
        if is_reply_lost {
            // The next acknowledged heartbeat has the first list again.
            node.has_unacknowledged_list = true;
            write_record(state, 0, Record { list_index: 1, silent_ticks: 0, votes: 0, ..record });
            return Some(());
        }
        node.list_index = 1;
        if !self.has_defect(Defect::DropReplacedListAtOnce) {
            start_retirement(state);
        }
        self.send_heartbeat(state, 0)
    }

    fn renew_lease(&self, state: &mut State, index: usize, lists: u8) -> Option<()> {
        let node = &mut state.nodes[index];
        require(node.stage == Stage::Running && lists & EMPTY_LIST == 0)?;
        for (_, remover) in node.removers.iter_mut().enumerate().filter(|(list, _)| lists & 1 << list != 0) {
            require(!remover.has_voted || self.has_defect(Defect::PromiseAfterVote))?;
            remover.promise_ticks = TIMEOUT;
            if self.feature == Feature::VoteAcrossErrors && index == 0 {
                remover.error_vote_ticks = 3 * TIMEOUT;
            }
        }
        let used_ticks = if self.has_defect(Defect::ServePastOutageLimit) { 0 } else { node.heartbeat_age };
        let lease_ticks = TIMEOUT.min(self.outage_limits[index] - used_ticks);
        require(std::mem::replace(&mut node.lease_ticks, lease_ticks) < lease_ticks)
    }

    fn vote(&self, state: &mut State, index: usize, list_index: usize) -> Option<()> {
        if self.has_real_removers() && index == 0 {
            self.send_heartbeat(state, list_index + 1)?;
            require(
                !state.nodes[list_index + 1].has_gap_as_remover || self.has_defect(Defect::VoteAfterGap),
            )?;
        }
        let record = state.store.records[index].as_mut().filter(|record| record.silent_ticks >= TIMEOUT)?;
        let remover = &mut state.nodes[index].removers[list_index];
        require(remover.promise_ticks == 0 || self.has_defect(Defect::VoteDuringPromise))?;
        (remover.has_voted, remover.vote_ticks) = (true, None);
        record.votes |= 1 << list_index;
        record.cleared_votes &= !(1 << list_index);
        Some(())
    }

    fn vote_across_errors(&self, state: &mut State, index: usize) -> Option<()> {
        self.send_heartbeat(state, index)?;
        require(!state.nodes[index].has_gap_as_remover || self.has_defect(Defect::VoteAfterGap))?;
        let (record, remover) = (state.store.records[0].as_mut()?, &mut state.nodes[0].removers[index - 1]);
        let timeout_count = if self.has_defect(Defect::ErrorVoteAfterOneTimeout) { 1 } else { 3 };
        require(record.unchanged_ticks >= timeout_count * TIMEOUT && remover.promise_ticks == 0)?;
        require(remover.error_vote_ticks == 0 || self.has_defect(Defect::ErrorVoteAfterPromise))?;
        (remover.has_voted, record.votes) = (true, record.votes | 1 << (index - 1));
        state.nodes[0].is_removed |= state.store.records[0].take_if(|record| record.votes == 0b11).is_some();
        Some(())
    }

    /// A cleared vote counts for a timeout, after which a restore of it would give every other node a gap.
    fn forget_vote(&self, state: &mut State, index: usize) -> Option<()> {
        self.send_heartbeat(state, index)?;
        let is_cleared = state.store.records[0]?.cleared_votes & 1 << (index - 1) != 0;
        let remover = &mut state.nodes[0].removers[index - 1];
        require(remover.has_voted && (is_cleared || self.has_defect(Defect::ForgetStoredVote)))?;
        if *remover.vote_ticks.get_or_insert(TIMEOUT) == 0 || self.has_defect(Defect::ForgetVoteAtOnce) {
            (remover.has_voted, remover.vote_ticks) = (false, None);
        }
        Some(())
    }

    fn depart(&self, state: &mut State) -> Option<()> {
        let remover = &mut state.nodes[0].removers[0];
        require(remover.promise_ticks == 0 || self.has_defect(Defect::DepartDuringPromise))?;
        remover.has_voted = true;
        (state.nodes[1].stage, state.store.has_departure) = (Stage::Ended, true);
        Some(())
    }

    fn remove_after_departure(&self, state: &mut State) -> Option<()> {
        self.send_heartbeat(state, 2)?;
        require(!state.nodes[2].has_gap_as_remover || self.has_defect(Defect::CountDepartureAfterGap))?;
        let record = state.store.records[0].take()?;
        require(state.store.has_departure && record.list_index == 0 && record.silent_ticks >= TIMEOUT)?;
        state.nodes[0].is_removed = true;
        Some(())
    }

    fn remove_record(&self, state: &mut State, index: usize) -> Option<()> {
        let record = state.store.records[index].take()?;
        let has_two_removers = matches!(self.feature, Feature::LostMembers | Feature::VoteAcrossErrors);
        let quorum = if has_two_removers && index == 0 { 2 } else { 1 };
        let has_votes =
            record.votes.count_ones() >= quorum && (self.feature != Feature::ClearedVote || index > 0);
        let mut limits = (0..NODE_COUNT).map(|other| self.get_longest_silence(other));
        let is_past_limit = if self.has_defect(Defect::RemoveAtRemoversLimit) {
            limits.any(|limit| record.silent_ticks >= limit)
        } else {
            record.silent_ticks >= self.get_longest_silence(index)
        };
        require(record.silent_ticks >= self.get_lease_ticks(index))?;
        require(has_votes || is_past_limit || self.has_defect(Defect::RemoveWithoutVotes))?;
        state.store.has_address |= index == 0
            && self.feature == Feature::SecondStore
            && !self.has_defect(Defect::RemovalStoresNoAddress);
        state.nodes[index].is_removed = true;
        Some(())
    }

    fn start_purge_wait(&self, state: &mut State, index: usize) -> Option<()> {
        require(state.purge == PurgeStage::Recorded && state.store.has_purge && !state.store.has_sighting)?;
        self.send_heartbeat(state, index)?;
        let is_ignored = |record: &Record| {
            self.has_defect(if record.is_lost {
                Defect::PurgeIgnoresLostMembers
            } else {
                Defect::PurgeIgnoresReports
            })
        };
        require(
            state.store.records.iter().flatten().all(|record| record.reports_purge || is_ignored(record)),
        )?;
        let members = (0..NODE_COUNT).filter(|other| state.store.records[*other].is_some());
        let ticks = members.map(|other| self.get_lease_ticks(other)).max()?;
        let ticks = if self.has_defect(Defect::PurgeWithoutFinalWait) { 0 } else { ticks };
        state.purge = PurgeStage::Waiting { index: index as u8, ticks };
        Some(())
    }

    fn save_snapshot(&self, state: &mut State) -> Option<()> {
        require(state.snapshot.is_none() && state.reset_count < self.reset_count)?;
        let snapshot = state.snapshot.insert(state.store);
        if !self.has_defect(Defect::KeepTimersAfterRestore) {
            snapshot.records.iter_mut().flatten().for_each(|record| record.silent_ticks = 0);
            snapshot.quarantine_ticks = if snapshot.quarantine_ticks > 0 { TIMEOUT } else { 0 };
        }
        Some(())
    }

    fn wipe_store(&self, state: &mut State) -> Option<()> {
        require(state.reset_count < self.reset_count)?;
        state.reset_count += 1;
        state.has_informed_member &= state.purge == PurgeStage::Returned;
        let is_strict = self.outage_limits == [0; NODE_COUNT];
        state.wiped_members = if is_strict && !self.has_defect(Defect::NoTimeoutCap) {
            state.store.get_member_mask()
        } else {
            0
        };
        let quarantine_ticks = if self.has_defect(Defect::NoQuarantine) { 0 } else { TIMEOUT };
        // Where no node uses promises, the default would only delay a purge.
        let has_default = !is_strict && !self.has_defect(Defect::NoDefaultLimitInNewGeneration);
        let outage_limit = if has_default { DEFAULT_OUTAGE_LIMIT } else { 0 };
        state.store = Store { quarantine_ticks, outage_limit, ..Store::default() };
        Some(())
    }

    fn load_state(&self, state: &mut State, index: usize) -> Option<()> {
        let node = &state.nodes[index];
        require(state.is_state_after_purge.is_none() && node.lease_ticks > 0 && node.has_purged_block)?;
        let counts_recorded = self.has_defect(Defect::StateAfterRecordedPurge) && state.store.has_purge;
        state.is_state_after_purge = Some(state.purge == PurgeStage::Returned || counts_recorded);
        state.client_epochs = 1 << index;
        Some(())
    }
}

/// Node 0 has replaced a list. Only later heartbeats of the others count for its retirement.
fn start_retirement(state: &mut State) {
    state.nodes[0].retirement_ticks = TIMEOUT;
    state.nodes.iter_mut().for_each(|node| node.read_members &= !1);
    let stores = state.snapshot.iter_mut().chain([&mut state.store]);
    stores.flat_map(|store| store.records.iter_mut().flatten()).for_each(|record| record.read_members &= !1);
}

fn write_record(state: &mut State, index: usize, record: Record) {
    state.store.records[index] = Some(record);
    if index == 0 {
        state.nodes.iter_mut().for_each(|node| node.has_gap_as_remover &= node.heartbeat_age >= TIMEOUT);
    }
}
