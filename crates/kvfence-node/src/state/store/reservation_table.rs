//! The open reservations of one connection.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::message::ReservationId;
use kvfence_core::time::Timestamp;

use super::reservation::Reservation;

/// A reservation without activity for this long is released.
pub const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// So is one whose connection has fallen [`RESERVATION_TIMEOUT`] behind this rate since its grant.
const MIN_DATA_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
/// The most open reservations of one connection.
const MAX_RESERVATION_COUNT: usize = 8192;
/// A connection with this many reserved bytes gets no further reservation. A client's window is smaller.
const MAX_RESERVED_BYTES: usize = 128 << 20;
/// The least time between two updates of all queued reservations.
const REFRESH_INTERVAL: Duration = Duration::from_millis(50);

/// Expiry needs `&mut self`, so it cannot release memory that a write is using.
#[derive(Default)]
pub struct ReservationTable {
    reservations: BTreeMap<u64, Reservation>,
    reserved_bytes: usize,
    /// The time by which a writer at the minimum rate would have sent the data so far; at most the present.
    minimum_rate_time: Timestamp,
    issued_count: u64,
    refreshed_at: Timestamp,
}

impl ReservationTable {
    /// Whether the connection has no open reservation.
    pub fn is_empty(&self) -> bool {
        self.reservations.is_empty()
    }

    /// Whether the connection may get another reservation after `pending_count` that are not yet inserted.
    pub fn has_room(&self, pending_count: usize, block_bytes: usize) -> bool {
        self.reservations.len() + pending_count < MAX_RESERVATION_COUNT
            && self.reserved_bytes + pending_count * block_bytes < MAX_RESERVED_BYTES
    }

    /// Adds `reservation` under an id that this table has not used before.
    pub fn insert(&mut self, reservation: Reservation) -> ReservationId {
        self.issued_count += 1;
        let id = ReservationId(self.issued_count);
        self.reserved_bytes += reservation.byte_count();
        self.reservations.insert(id.0, reservation);
        id
    }

    /// Returns the reservation that `byte_count` bytes arrive for. They also count as progress of the
    /// later reservations, which wait behind it in the stream.
    pub fn begin_write(
        &mut self,
        id: ReservationId,
        byte_count: usize,
        now: Timestamp,
    ) -> Option<&mut Reservation> {
        let reservation = self.reservations.get(&id.0)?;
        reservation.record_progress(now);
        let seconds = byte_count.min(reservation.count_missing_bytes()) as f64 / MIN_DATA_BYTES_PER_SECOND;
        let first_granted_at = self.reservations.values().next()?.granted_at();
        let start = self.minimum_rate_time.max(first_granted_at);
        self.minimum_rate_time = now.min(start + Duration::from_secs_f64(seconds));
        if now >= self.refreshed_at + REFRESH_INTERVAL {
            self.refreshed_at = now;
            self.reservations.range(id.0..).for_each(|(_, reservation)| reservation.record_progress(now));
        }
        self.reservations.get_mut(&id.0)
    }

    /// Takes a reservation out, to commit or abort it.
    pub fn remove(&mut self, id: ReservationId) -> Option<Reservation> {
        let reservation = self.reservations.remove(&id.0)?;
        self.reserved_bytes -= reservation.byte_count();
        Some(reservation)
    }

    /// Releases all reservations and returns their number.
    pub fn clear(&mut self) -> usize {
        self.reserved_bytes = 0;
        std::mem::take(&mut self.reservations).len()
    }

    /// Releases the inactive reservations and those of a slow writer, and returns their number.
    pub fn expire(&mut self, now: Timestamp) -> usize {
        let expired = self.reservations.iter().filter(|(_, reservation)| {
            let active_at =
                reservation.get_progress_time().min(self.minimum_rate_time.max(reservation.granted_at()));
            now >= active_at + RESERVATION_TIMEOUT
        });
        let ids: Vec<_> = expired.map(|(&id, _)| ReservationId(id)).collect();
        ids.into_iter().filter_map(|id| self.remove(id)).count()
    }
}
