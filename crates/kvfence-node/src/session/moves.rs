//! Answers the requests with which another node takes over blocks or reports their ages.

use std::time::Duration;

use kvfence_core::credential::Rights;
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::{Rejection, Reply};
use kvfence_core::time::Timestamp;

use super::NodeSession;
use super::reads::{GetRequest, admit_get};
use crate::store::AgeReport;

impl NodeSession {
    pub(super) fn handle_move_request(
        &mut self,
        request_id: u64,
        request: MoveRequest,
        queue_delay: Duration,
        now: Timestamp,
    ) -> Result<Reply, Rejection> {
        if self.claims.rights < Rights::Member {
            return Err(Rejection::Denied);
        }
        let node = &*self.node;
        let get_rebalancer = |epoch| {
            node.check_lease(epoch, now)?;
            node.get_rebalancer().filter(|rebalancer| rebalancer.epoch() == epoch).ok_or(Rejection::NoLease)
        };
        match request {
            MoveRequest::Announce { sender, receiver, block_count } => {
                let rebalancer = get_rebalancer(receiver)?;
                let result = rebalancer.handle_announcement(sender, block_count);
                node.moves_changed.notify_one();
                if rebalancer.has_unreachable_blocks() {
                    node.record_stalled_move(now);
                }
                result.map(|()| Reply::Pong { grant: node.get_grant(now) })
            }
            MoveRequest::List { sender, receiver, receipt } => {
                Ok(Reply::Offer(get_rebalancer(sender)?.create_offer(receiver, receipt, now)))
            }
            MoveRequest::ReportAges { namespace, blocks, delay } => {
                let announced_at =
                    std::mem::replace(&mut self.age_report_time, blocks.is_empty().then_some(now));
                let report = AgeReport { namespace, blocks, measured_at: announced_at.unwrap_or(now) };
                node.get_store().inspect(|store| store.raise_ages(&report, delay));
                Ok(Reply::Pong { grant: node.get_grant(now) })
            }
            MoveRequest::GetAges { namespace, keys } => {
                let store = node.get_store().ok_or(Rejection::NoLease)?;
                Ok(Reply::Ages(keys.iter().map(|key| store.find_age(&namespace, key, now)).collect()))
            }
            MoveRequest::Get(mut batch) => {
                let (block_bytes, max_wait) =
                    (self.check_batch(&mut batch, Rights::Member, queue_delay)?, Duration::MAX);
                let get =
                    GetRequest { request_id, batch, block_bytes, max_wait, is_probed: true, is_move: true };
                admit_get(node, &mut self.transfers, get, now)
            }
        }
    }
}
