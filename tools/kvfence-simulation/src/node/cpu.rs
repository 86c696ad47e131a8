//! One core that handles the frames of a node's connections in their order of arrival.

use std::collections::VecDeque;
use std::time::Duration;

use kvfence_core::message::Request;

use super::Node;
use crate::context::Context;
use crate::message::{Frame, Message, NodeMessage};
use crate::network::SocketId;

#[derive(Default)]
pub(super) struct FrameQueue {
    /// Each frame with the true time of its arrival.
    frames: VecDeque<(SocketId, Frame, Duration)>,
    is_cpu_busy: bool,
}

impl Node {
    /// Handles `frame` at once, unless the run has CPU costs and the core is busy.
    pub(super) fn submit_frame(&mut self, socket: SocketId, frame: Frame, context: &mut Context) {
        self.frame_queue.frames.push_back((socket, frame, context.network.now));
        if !self.frame_queue.is_cpu_busy {
            self.handle_next_frame(context);
        }
    }

    /// Returns the socket of the frame, if one was queued.
    pub(super) fn handle_next_frame(&mut self, context: &mut Context) -> Option<SocketId> {
        self.frame_queue.is_cpu_busy = false;
        let (socket, frame, arrived_at) = self.frame_queue.frames.pop_front()?;
        let cpu_times = context.settings.cpu_costs.map(|costs| match &frame {
            Frame::Hello => (costs.handshake, Duration::ZERO),
            Frame::Request(_, Request::Get { batch, .. }) => {
                (costs.frame, costs.block * (batch.keys.len() as u32 - batch.context_count))
            }
            Frame::Data(..) => (costs.frame, costs.block),
            _ => (costs.frame, Duration::ZERO),
        });
        let is_rejected = self.handle_frame(socket, frame, context.network.now - arrived_at, context);
        if let Some((frame_time, payload_time)) = cpu_times {
            self.frame_queue.is_cpu_busy = true;
            let delay = if is_rejected { frame_time } else { frame_time + payload_time };
            let message = NodeMessage::CpuIdle { process_id: self.process_id };
            context.network.schedule(self.host, delay, Message::Node(message));
        }
        Some(socket)
    }
}
