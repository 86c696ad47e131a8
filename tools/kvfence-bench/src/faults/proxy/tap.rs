//! Parses a client's frames, to record its commits independently of it and to stop puts midway.

use std::collections::HashMap;

use anyhow::Result;
use kvfence_core::frame::{HEADER_BYTES, Header, seal_header};
use kvfence_core::limits::MAX_RESPONSE_BYTES;
use kvfence_core::message::{Request, ReservationId, ReserveRequest};
use kvfence_net::Handshake;
use tokio::io::AsyncReadExt;

use super::flow::{Output, READ_BYTES, Reader};
use super::{Event, Shared};
use crate::faults::content::{is_sentinel, parse_header};
use crate::faults::history::{AttemptId, HistoryWriter, Record, read_time};

/// Where a trapped put stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrapPoint {
    /// In the middle of a data frame.
    MidPayload,
    /// After the last byte of the block.
    BeforeCommit,
}

/// Holds a connection back at the next put that matches, until the trap is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PutTrap {
    pub point: TrapPoint,
    /// Selects the puts of one process.
    pub process_id: Option<u32>,
}

/// The attempt and the chain position of each open reservation of one connection.
type OpenPuts = HashMap<ReservationId, (AttemptId, u8)>;

/// Returns the point of a put that `request` is at, and the put's block.
fn follow_put(
    puts: &mut OpenPuts,
    request: &Request,
    payload: &[u8],
) -> Option<(TrapPoint, (AttemptId, u8))> {
    match *request {
        Request::Data { reservation } => {
            let block = puts.get(&reservation).copied().or_else(|| parse_header(payload))?;
            puts.insert(reservation, block);
            Some((TrapPoint::MidPayload, block))
        }
        Request::Commit { reservation, .. } => Some((TrapPoint::BeforeCommit, puts.remove(&reservation)?)),
        Request::Abort { reservation } => puts.remove(&reservation).and(None),
        _ => None,
    }
}

/// Returns the header of the frame at the start of `bytes`, once the whole frame has arrived.
pub(super) fn find_frame(bytes: &[u8]) -> Result<Option<Header>> {
    let header = bytes.first_chunk().map(|header| Header::decode(header, MAX_RESPONSE_BYTES)).transpose()?;
    Ok(header.filter(|header| bytes.len() >= HEADER_BYTES + header.message_bytes + header.payload_bytes))
}

/// `observe_request` sees each request before it is forwarded.
pub(super) async fn forward_frames(
    mut reader: Reader,
    mut output: Output<'_>,
    shared: &Shared,
    history: &HistoryWriter,
    observe_request: impl Fn(&Request),
) -> Result<()> {
    let (mut puts, mut is_first_frame) = (OpenPuts::new(), true);
    let mut reserve_epoch = None;
    let mut faults = shared.faults.subscribe();
    let mut bytes = Vec::with_capacity(READ_BYTES);
    while let Ok(1..) = reader.read_buf(&mut bytes).await {
        let (mut written_bytes, mut frame_start) = (0, 0);
        while let Some(header) = find_frame(&bytes[frame_start..])? {
            let payload_start = frame_start + HEADER_BYTES + header.message_bytes;
            let frame_end = payload_start + header.payload_bytes;
            let payload = &bytes[payload_start..frame_end];
            if payload.last_chunk::<16>().is_some_and(|tail| is_sentinel(tail)) {
                history.append(&Record::LateBufferAccess { time: read_time(), is_write: false });
            }
            let message = &bytes[frame_start + HEADER_BYTES..payload_start];
            if std::mem::take(&mut is_first_frame)
                && let Ok(Handshake::Hello { claims: Some(claims), .. }) = header.decode_message(message)
            {
                _ = output.connection.claims.set(claims);
            }
            // Handshake messages do not decode as a part of a put.
            let request = header.decode_message(message).ok();
            request.iter().for_each(&observe_request);
            if let Some(Request::Reserve(ReserveRequest { batch, .. })) = &request {
                reserve_epoch = Some(batch.epoch);
            }
            let put = request.and_then(|request| follow_put(&mut puts, &request, payload));
            let current = faults.borrow().clone();
            if let Some(version) = current.protocol_version {
                seal_header(&mut bytes[frame_start..], version);
            }
            if let Some((trap, (point, (attempt, _)))) = current.put_trap.zip(put)
                && trap.point == point
                && trap.process_id.is_none_or(|id| id == attempt.process_id)
            {
                let stop = match point {
                    TrapPoint::MidPayload => payload_start.midpoint(frame_end),
                    TrapPoint::BeforeCommit => frame_start,
                };
                output.write(&mut bytes[written_bytes..stop]).await?;
                written_bytes = stop;
                shared.count_event(Event::TrappedPut);
                faults.wait_for(|faults| faults.put_trap != Some(trap)).await?;
            }
            if let Some(((TrapPoint::BeforeCommit, (attempt, position)), epoch)) = put.zip(reserve_epoch) {
                let epoch = history.intern_text(&epoch.to_string());
                history.append(&Record::CommitSent { time: read_time(), attempt, position, epoch });
            }
            frame_start = frame_end;
        }
        output.write(&mut bytes[written_bytes..frame_start]).await?;
        bytes.drain(..frame_start);
        bytes.reserve(READ_BYTES);
    }
    output.write(&mut bytes).await?;
    output.close().await
}
