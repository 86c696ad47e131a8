//! The queue of a connection's commands.

use std::collections::VecDeque;
use std::sync::Arc;

use kvfence_core::message::{Request, ReservationId};
use kvfence_core::ring::Epoch;
use tokio::sync::Notify;

use super::call_context::CallContext;
use crate::outcome::Reason;
use crate::state::CacheRule;
use crate::sync::Mutex;

/// An empty queue keeps memory for this many commands.
const IDLE_CAPACITY: usize = 4;

/// An action for one connection.
pub(super) enum Command {
    Send {
        request_id: u64,
        request: Request,
    },
    Fetch {
        request_id: u64,
        request: Request,
        context: Arc<CallContext>,
        indexes: Vec<usize>,
        cache_rule: CacheRule,
    },
    Withdraw {
        request_id: u64,
        epoch: Epoch,
    },
    Abandon {
        request_id: u64,
        reason: Reason,
    },
    Upload {
        context: Arc<CallContext>,
        index: usize,
        reservation: ReservationId,
    },
    Watch,
    Close,
}

/// Unlike a channel, it separates a push from the wake-up. Commands are pushed under the state machine's lock, which
/// fixes their order, and the system call that wakes the connection's thread follows outside that lock.
pub(super) struct CommandQueue {
    /// `None` once the connection is closed.
    commands: Mutex<Option<VecDeque<Command>>>,
    filled: Notify,
}

impl CommandQueue {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self { commands: Mutex::new(Some(VecDeque::new())), filled: Notify::new() })
    }

    /// A call of [`Self::wake`] must follow.
    pub(super) fn push(&self, command: Command) {
        if let Some(commands) = &mut *self.commands.lock() {
            commands.push_back(command);
        }
    }

    pub(super) fn wake(&self) {
        self.filled.notify_one();
    }

    pub(super) async fn pop(&self) -> Command {
        loop {
            if let Some(commands) = &mut *self.commands.lock() {
                match commands.pop_front() {
                    Some(command) => return command,
                    None => commands.shrink_to(IDLE_CAPACITY),
                }
            }
            self.filled.notified().await;
        }
    }

    /// Discards the queued commands and all later ones.
    pub(super) fn close(&self) {
        *self.commands.lock() = None;
    }

    pub(super) fn is_closed(&self) -> bool {
        self.commands.lock().is_none()
    }
}
