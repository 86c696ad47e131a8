//! Answers the requests with which another node takes over blocks.

use std::time::Duration;

use kvfence_core::credential::Rights;
use kvfence_core::message::moves::MoveRequest;
use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{Rejection, Reply};
use kvfence_core::time::Timestamp;

use super::NodeSession;
use super::reads::{GetRequest, admit_get};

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
        let get_handover = |epoch| {
            node.check_lease(epoch, now)?;
            node.get_handover().filter(|handover| handover.epoch() == epoch).ok_or(Rejection::NoLease)
        };
        match request {
            MoveRequest::Announce { sender, receiver, block_count } => {
                let result = get_handover(receiver)?.handle_announcement(sender, block_count);
                node.request_handover_poll();
                result.map(|()| Reply::Announced)
            }
            MoveRequest::List { sender, receiver, receipt } => {
                let offer = get_handover(sender)?.handle_list(receiver, receipt, now);
                if offer.pending_count == 0 {
                    node.request_handover_poll();
                }
                Ok(Reply::Offer(offer))
            }
            MoveRequest::Get(mut batch) => {
                let (block_bytes, max_wait) =
                    (self.check_batch(&mut batch, Rights::Member, queue_delay)?, Duration::MAX);
                let get = GetRequest {
                    request_id,
                    batch,
                    block_bytes,
                    max_wait,
                    is_probed: true,
                    redirection: Redirection::Forbidden,
                    is_move: true,
                };
                admit_get(node, &mut self.transfers, get, now)
            }
        }
    }
}
