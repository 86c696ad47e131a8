//! The client's final check. Every hit, commit and lookup result is settled here.

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock, Violation, accept_hit};
use kvfence_core::message::{Batch, Commit, Purpose, Request};

use super::blocks::{Blocks, Step};
use super::context::Context;
use super::request::{Answer, Pending};
use crate::outcome::Reason;

/// Settles block `index` if `answer` passes, and returns whether it did. If only the lease evidence is too old and
/// `may_renew` is set, one probe asks for newer evidence.
pub(super) fn check_answer(
    blocks: &mut Blocks,
    index: usize,
    answer: Answer,
    evidence: &LeaseEvidence,
    may_renew: bool,
    context: &mut Context,
) -> bool {
    let (ring, now) = (&context.router.view().ring, context.now);
    let verdict = match &answer {
        Answer::Block(block) => {
            accept_hit(block, blocks.block_bytes(), evidence, ring, now).map(|()| Reason::Ok)
        }
        Answer::Present(commit) => evidence.accept_commit(commit, ring, now).map(|()| Reason::Ok),
        &Answer::Result(reason) => evidence.accept(ring, now).map(|()| reason),
    };
    let violation = match verdict {
        Ok(reason) => {
            blocks.settle(index, reason);
            return true;
        }
        Err(violation) => violation,
    };
    let member = blocks.get_member(index);
    let (node, batch) = (blocks.get_node(member), blocks.create_batch(member, &[index], now));
    let is_reachable = context.find_failure(node).is_none();
    match violation {
        Violation::LeaseExpired if may_renew && is_reachable => {
            if blocks.get_step(index) != Step::CommitSent {
                blocks.set_step(index, Step::Renewing);
            }
            let request = Request::Probe { batch, purpose: Purpose::Recheck };
            context.send_request(node, request, Pending::Renewal { call: context.call, index, answer });
        }
        // A node would otherwise keep a damaged block, and answer each store with `already_present`.
        Violation::ChecksumMismatch if is_reachable => {
            blocks.fail(index, violation.into());
            let connection = context.pool.choose_connection(node, now);
            let Batch { namespace, keys, .. } = batch;
            context.pool.send_message(connection, Request::ReportCorruption { namespace, key: keys[0] });
        }
        _ => blocks.fail(index, violation.into()),
    }
    false
}

/// Checks `answer` again with the evidence of a later probe, which found `commit`. A hit needs the same commit:
/// a purge may have come in between.
pub(super) fn renew_answer(
    blocks: &mut Blocks,
    index: usize,
    answer: Answer,
    commit: Option<Commit>,
    evidence: &LeaseEvidence,
    context: &mut Context,
) {
    let answer = match (answer, commit) {
        (Answer::Block(block), Some(commit)) if commit.id == block.commit.id => {
            Answer::Block(Box::new(ReceivedBlock { commit, ..*block }))
        }
        (Answer::Present(_), Some(commit)) => Answer::Present(commit),
        (Answer::Result(Reason::Ok | Reason::AlreadyPresent), None)
        | (Answer::Block(_) | Answer::Present(_), _) => return blocks.fail(index, Reason::LeaseExpired),
        (answer, _) => answer,
    };
    check_answer(blocks, index, answer, evidence, false, context);
}
