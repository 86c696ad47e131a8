//! The open reservations of one connection.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::message::ReservationId;
use kvfence_core::time::Timestamp;

use super::Reservation;

/// A reservation without activity for this long is released.
pub const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The most open reservations of one connection.
const MAX_RESERVATION_COUNT: usize = 8192;
/// The least time between two updates of all queued reservations.
const REFRESH_INTERVAL: Duration = Duration::from_millis(50);

/// Expiry needs `&mut self`, so it cannot release memory that a write is using.
#[derive(Default)]
pub struct ReservationTable {
    reservations: BTreeMap<u64, Reservation>,
    last_id: u64,
    refreshed_at: Timestamp,
}

impl ReservationTable {
    /// Whether the connection has no open reservation.
    pub fn is_empty(&self) -> bool {
        self.reservations.is_empty()
    }

    /// Whether the connection is at its limit.
    pub fn is_full(&self) -> bool {
        self.reservations.len() >= MAX_RESERVATION_COUNT
    }

    /// Adds `reservation` under an id that this table has not used before.
    pub fn insert(&mut self, reservation: Reservation) -> ReservationId {
        self.last_id += 1;
        self.reservations.insert(self.last_id, reservation);
        ReservationId(self.last_id)
    }

    /// Returns the reservation that data arrives for. The data also counts as progress of the later
    /// reservations, which wait behind it in the stream.
    pub fn begin_write(&mut self, id: ReservationId, now: Timestamp) -> Option<&mut Reservation> {
        self.reservations.get(&id.0)?.record_progress(now);
        if now >= self.refreshed_at + REFRESH_INTERVAL {
            self.refreshed_at = now;
            self.reservations.range(id.0..).for_each(|(_, reservation)| reservation.record_progress(now));
        }
        self.reservations.get_mut(&id.0)
    }

    /// Takes a reservation out, to commit or abort it.
    pub fn remove(&mut self, id: ReservationId) -> Option<Reservation> {
        self.reservations.remove(&id.0)
    }

    /// Releases all reservations and returns their number.
    pub fn clear(&mut self) -> usize {
        std::mem::take(&mut self.reservations).len()
    }

    /// Releases the inactive reservations and returns their number.
    pub fn expire(&mut self, now: Timestamp) -> usize {
        let previous_count = self.reservations.len();
        self.reservations
            .retain(|_, reservation| now < reservation.get_progress_time() + RESERVATION_TIMEOUT);
        previous_count - self.reservations.len()
    }
}
