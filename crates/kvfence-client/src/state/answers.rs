//! The client's final check. Every hit, commit and lookup result is settled here.

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock, Violation, accept_hit};
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::limits::MAX_REQUEST_BLOCKS;
use kvfence_core::message::{Batch, Commit, Purpose, Request};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;

use super::action::CallId;
use super::call::Step;
use super::machine::State;
use super::peer::{Answer, Pending};
use crate::outcome::{BlockSource, Reason};

impl State {
    /// Settles block `index` of the call if `answer` passes, and returns whether it did. If only the lease
    /// evidence is too old and `may_renew` is set, one probe asks for newer evidence.
    pub(super) fn check_answer(
        &mut self,
        id: CallId,
        index: usize,
        answer: Answer,
        evidence: &LeaseEvidence,
        may_renew: bool,
    ) -> bool {
        let Some(call) = self.calls.get_mut(&id) else { return false };
        self.changed_calls.insert(id);
        let (ring, now) = (&self.view.ring, self.now);
        let verdict = match &answer {
            Answer::Block(block) => {
                accept_hit(block, call.block_bytes(), evidence, ring, now).map(|()| Reason::Ok)
            }
            Answer::Present(commit) => evidence.accept_commit(commit, ring, now).map(|()| Reason::Ok),
            &Answer::Result(reason) => evidence.accept(ring, now).map(|()| reason),
        };
        let violation = match verdict {
            Ok(reason) => {
                call.settle(index, reason);
                return true;
            }
            Err(violation) => violation,
        };
        let owner = call.blocks[index].owner;
        let (peer, batch) = (call.view.members[owner].0, call.create_batch(owner, &[index], now));
        let is_reachable = self.find_failure(peer).is_none();
        let call = self.calls.get_mut(&id).expect("the call is running");
        match violation {
            Violation::LeaseExpired if may_renew && is_reachable => {
                if call.get_step(index) != Step::CommitSent {
                    call.set_step(index, Step::Renewing);
                }
                let connection = self.choose_connections(peer, 1)[0];
                let request = Request::Probe { batch, purpose: Purpose::Recheck };
                self.send_request(connection, request, Pending::Renewal { call: id, index, answer });
            }
            // A node would otherwise keep a damaged block, and answer each store with `already_present`.
            Violation::ChecksumMismatch if is_reachable => {
                call.fail(index, violation.into());
                let connection = self.choose_connections(peer, 1)[0];
                let Batch { namespace, keys, .. } = batch;
                self.send_message(connection, Request::ReportCorruption { namespace, key: keys[0] });
            }
            _ => call.fail(index, violation.into()),
        }
        false
    }

    /// Checks `answer` again with the evidence of a later probe, which found `commit`. A hit needs the same commit:
    /// a purge may have come in between.
    pub(super) fn renew_answer(
        &mut self,
        id: CallId,
        index: usize,
        answer: Answer,
        commit: Option<Commit>,
        evidence: &LeaseEvidence,
    ) {
        let answer = match (answer, commit) {
            (Answer::Block(block), Some(commit)) if commit.id == block.commit.id => {
                Answer::Block(Box::new(ReceivedBlock { commit, ..*block }))
            }
            (Answer::Present(_), Some(commit)) => Answer::Present(commit),
            (Answer::Result(Reason::Ok | Reason::AlreadyPresent), None)
            | (Answer::Block(_) | Answer::Present(_), _) => {
                return self.fail_blocks(id, [index], Reason::LeaseExpired);
            }
            (answer, _) => answer,
        };
        self.check_answer(id, index, answer, evidence, false);
    }

    /// Handles a block of an `Action::ReadCached` that was copied to the caller. If that failed, which `block` is
    /// `None` for, or the bytes are not the owner's, the block is fetched from its node.
    pub fn handle_cached_block(
        &mut self,
        now: Timestamp,
        id: CallId,
        index: usize,
        block: Option<ReceivedBlock>,
        evidence: &LeaseEvidence,
    ) {
        self.process_event(now, |state| {
            let Some(call) = state.change_call(id) else { return };
            let index = index + call.context_count;
            match block.filter(|block| block.verify(call.block_bytes()).is_ok()) {
                Some(block) => {
                    call.blocks[index].source = BlockSource::HostCache;
                    state.check_answer(id, index, Answer::Block(Box::new(block)), evidence, true);
                }
                None => call.set_step(index, Step::Located),
            }
        });
    }

    /// Asks the node with `epoch` about cached blocks. Its answers come as `Action::ConfirmCached`, if at all.
    pub fn handle_recheck(&mut self, now: Timestamp, namespace: &Namespace, epoch: Epoch, keys: &[BlockKey]) {
        self.process_event(now, |state| {
            let Some(peer) = state.find_peer(epoch).filter(|&peer| state.find_failure(peer).is_none()) else {
                return;
            };
            for keys in keys.chunks(MAX_REQUEST_BLOCKS) {
                let (namespace, keys) = (namespace.clone(), keys.to_vec());
                let timeout = state.get_connection_timeout();
                let batch = Batch {
                    epoch,
                    namespace: namespace.clone(),
                    keys: keys.clone(),
                    context_count: 0,
                    timeout,
                };
                let connection = state.choose_connections(peer, 1)[0];
                let request = Request::Probe { batch, purpose: Purpose::Recheck };
                state.send_request(connection, request, Pending::Recheck { namespace, keys });
            }
        });
    }

    pub(super) fn fail_blocks(
        &mut self,
        id: CallId,
        indexes: impl IntoIterator<Item = usize>,
        reason: Reason,
    ) {
        if let Some(call) = self.change_call(id) {
            indexes.into_iter().for_each(|index| call.fail(index, reason));
        }
    }
}
