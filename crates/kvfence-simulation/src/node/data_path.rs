//! A node's handling of client requests, split into steps between which the process may pause.

use std::sync::Arc;
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{CommitOutcome, Purpose};
use kvfence_node::store::BlockStore;

use super::Node;
use crate::checker::{BLOCK_BYTES, generate_bytes};
use crate::fault::Defect;
use crate::message::{Call, ClientMessage, Hit, Message, NodeMessage, Upload};
use crate::world::Context;

impl Node {
    /// Handles a message of the data path, and returns any other message.
    pub(super) fn serve_client(
        &mut self,
        message: NodeMessage,
        context: &mut Context,
    ) -> Option<NodeMessage> {
        match message {
            NodeMessage::GetRing { client } => {
                let (ring, is_confirmed) = (self.ring.clone(), self.check_lease(context).is_some());
                context.send_to_client(self.host, client, ClientMessage::Ring { ring, is_confirmed });
            }
            NodeMessage::Get(call) => _ = self.look_up_block(call, context),
            NodeMessage::SendBlock { call, grant, block, commit } => {
                let mut bytes = block.memory().iter_slices().collect::<Vec<_>>().concat();
                context.network.corrupt_payload(&mut bytes);
                let (client, hit) = (call.client, Hit { call, grant, commit, bytes });
                context.send_to_client(self.host, client, ClientMessage::Block(Box::new(hit)));
            }
            NodeMessage::Ping { hit, sent_at } => {
                let (blocks, grant) = self.admit_call(&hit.call, context)?;
                let now = context.network.read_clock(self.host);
                let commit = blocks.probe(&hit.call.namespace, &hit.call.key, Purpose::Recheck, now);
                context.send_to_client(
                    self.host,
                    hit.call.client,
                    ClientMessage::Pong { hit, sent_at, grant, commit },
                );
            }
            NodeMessage::Reserve(call) => _ = self.reserve_block(call, context),
            NodeMessage::Upload { process_id, upload } if process_id == self.process_id => {
                self.receive_piece(upload, context);
            }
            NodeMessage::Upload { .. } => {}
            NodeMessage::Commit { upload: Upload { call, attempt_id, .. }, grant, reservation, checksum } => {
                let outcome = reservation.commit(checksum, context.network.read_clock(self.host));
                context.checker.attempts[attempt_id].is_commit_possible &=
                    outcome == CommitOutcome::Committed;
                context.send_to_client(
                    self.host,
                    call.client,
                    ClientMessage::Committed { call, grant, outcome },
                );
            }
            message => return Some(message),
        }
        None
    }

    pub fn check_lease(&self, context: &Context) -> Option<LeaseGrant> {
        let (mut lease, now) = (self.lease?, context.network.read_clock(self.host));
        if context.has_defect(Defect::SkipLeaseCheck) {
            lease.expires_at = lease.expires_at.max(now + Duration::from_secs(1));
        }
        lease.check(now)
    }

    fn admit_call(&self, call: &Call, context: &Context) -> Option<(Arc<BlockStore>, LeaseGrant)> {
        self.blocks.clone().zip(self.check_lease(context).filter(|grant| grant.epoch == call.epoch))
    }

    fn schedule_step(&self, step: NodeMessage, context: &mut Context) {
        context.network.draw_pause(self.host);
        let delay = context.network.draw_duration(Duration::from_millis(2));
        context.network.schedule(self.host, delay, Message::Node(step));
    }

    fn look_up_block(&self, call: Call, context: &mut Context) -> Option<()> {
        let (blocks, grant) = self.admit_call(&call, context)?;
        match blocks.get(&call.namespace, &call.key, context.network.read_clock(self.host)) {
            Some((block, commit)) => {
                self.schedule_step(NodeMessage::SendBlock { call, grant, block, commit }, context)
            }
            None => context.send_to_client(self.host, call.client, ClientMessage::Missing(call)),
        }
        Some(())
    }

    fn reserve_block(&mut self, call: Call, context: &mut Context) -> Option<()> {
        let (blocks, grant) = self.admit_call(&call, context)?;
        let now = context.network.read_clock(self.host);
        self.reservations.expire(now);
        let reservation = self.reservations.insert(blocks.reserve(&call.namespace, &call.key, now).ok()?);
        let attempt_id = context.checker.record_attempt(&call, grant.epoch, context.network.now);
        let (client, process_id) = (call.client, self.process_id);
        context.send_to_client(
            self.host,
            client,
            ClientMessage::Reserved { call, process_id, reservation, attempt_id },
        );
        Some(())
    }

    /// Writes half of the block, or checks the lease for the commit once both halves are written.
    fn receive_piece(&mut self, mut upload: Upload, context: &mut Context) -> Option<()> {
        if !upload.unsent_bytes.is_empty() {
            let piece: Vec<_> = upload.unsent_bytes.drain(..BLOCK_BYTES / 2).collect();
            self.reservations
                .begin_write(upload.reservation, piece.len(), context.network.read_clock(self.host))?
                .write(&piece);
            self.schedule_step(NodeMessage::Upload { process_id: self.process_id, upload }, context);
            return Some(());
        }
        let forged = context.has_defect(Defect::CommitWithoutRequest);
        let forged = forged.then(|| Checksum::compute(&upload.call.key, &generate_bytes(upload.attempt_id)));
        let checksum = upload.commit.or(forged)?;
        let reservation = Box::new(self.reservations.remove(upload.reservation)?);
        let (_, grant) = self.admit_call(&upload.call, context)?;
        self.schedule_step(NodeMessage::Commit { upload, grant, reservation, checksum }, context);
        Some(())
    }
}
