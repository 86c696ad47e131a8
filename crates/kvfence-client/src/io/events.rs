//! How tasks reach the state machine, and what they are told to do.

use std::sync::Arc;

use kvfence_core::message::{Request, ReservationId};
use kvfence_core::time::Timestamp;

use super::loan::Loan;
use crate::state::State;

pub(super) trait EventSink: Clone + Send + Sync + 'static {
    /// Runs `handle` on the state machine with the current time, and carries out the resulting actions.
    fn apply<T>(&self, handle: impl FnOnce(&mut State, Timestamp) -> T) -> T;
}

/// An action for one connection.
pub(super) enum Command {
    Send { request_id: u64, request: Request },
    Fetch { request_id: u64, request: Request, loan: Arc<Loan>, indexes: Vec<usize> },
    Upload { loan: Arc<Loan>, index: usize, reservation: ReservationId },
    Watch,
    Close,
}
