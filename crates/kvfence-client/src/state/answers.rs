//! The client's final check. Every hit, commit and lookup result passes through here.

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock, Violation, accept_hit};
use kvfence_core::message::{Batch, Commit, Purpose, Request};

use super::blocks::Blocks;
use super::context::Context;
use super::pool::{Answer, Pending};
use crate::outcome::Reason;

/// The result of the final check.
pub(super) enum Decision {
    /// The node's answer is the block's result.
    Accepted(Reason),
    /// Only the lease evidence was too old, and one probe asks for newer evidence.
    Renewing,
    Rejected(Reason),
}

/// Checks what its node has said about block `index`.
pub(super) fn check_answer(
    blocks: &Blocks,
    index: usize,
    answer: Answer,
    evidence: &LeaseEvidence,
    context: &mut Context,
) -> Decision {
    let violation = match accept_answer(blocks, &answer, evidence, context) {
        Ok(reason) => return Decision::Accepted(reason),
        Err(violation) => violation,
    };
    let (node, batch) =
        (blocks.get_node(index), blocks.create_batch(evidence.expected_epoch, &[index], context.now));
    match violation {
        _ if context.find_failure(node).is_some() => {}
        Violation::LeaseExpired => {
            let request = Request::Probe { batch, purpose: Purpose::Recheck };
            context.send_request(node, request, Pending::Renewal { call: blocks.call(), index, answer });
            return Decision::Renewing;
        }
        // A node would otherwise keep a damaged block, and answer each store with `already_present`.
        Violation::ChecksumMismatch => {
            let connection = context.pool.choose_connection(node, context.now);
            let Batch { namespace, keys, .. } = batch;
            context.pool.send_message(connection, Request::ReportCorruption { namespace, key: keys[0] });
        }
        _ => {}
    }
    Decision::Rejected(violation.into())
}

/// Checks `answer` again with the evidence of a later probe, which found `commit`. A hit needs the same commit:
/// a purge may have come in between.
pub(super) fn renew_answer(
    blocks: &Blocks,
    answer: Answer,
    commit: Option<Commit>,
    evidence: &LeaseEvidence,
    context: &Context,
) -> Decision {
    let answer = match (answer, commit) {
        (Answer::Block(block), Some(commit)) if commit.id == block.commit.id => {
            Answer::Block(Box::new(ReceivedBlock { commit, ..*block }))
        }
        (Answer::Present(_), Some(commit)) => Answer::Present(commit),
        (Answer::Result(Reason::Ok | Reason::AlreadyPresent), None)
        | (Answer::Block(_) | Answer::Present(_), _) => return Decision::Rejected(Reason::LeaseExpired),
        (answer, _) => answer,
    };
    accept_answer(blocks, &answer, evidence, context)
        .map_or_else(|violation| Decision::Rejected(violation.into()), Decision::Accepted)
}

fn accept_answer(
    blocks: &Blocks,
    answer: &Answer,
    evidence: &LeaseEvidence,
    context: &Context,
) -> Result<Reason, Violation> {
    let (ring, now) = (context.view.ring(), context.now);
    match answer {
        Answer::Block(block) => {
            accept_hit(block, blocks.block_bytes(), evidence, ring, now).map(|()| Reason::Ok)
        }
        Answer::Present(commit) => evidence.accept_commit(commit, ring, now).map(|()| Reason::Ok),
        &Answer::Result(reason) => evidence.accept(ring, now).map(|()| reason),
    }
}
