//! One direction of a proxied connection.

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Result, bail};
use kvfence_core::credential::Claims;
use rand::Rng;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;

use super::{Event, Faults, Shared};

pub(super) const READ_BYTES: usize = 64 << 10;

pub(super) type Reader = Box<dyn AsyncRead + Send + Unpin>;
type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// The proxy's connection to a client or to a server.
pub(super) struct Stream {
    pub reader: Reader,
    pub writer: Writer,
}

impl<R: AsyncRead + Send + Unpin + 'static, W: AsyncWrite + Send + Unpin + 'static> From<(R, W)> for Stream {
    fn from((reader, writer): (R, W)) -> Self {
        Self { reader: Box::new(reader), writer: Box::new(writer) }
    }
}

/// What happens to the bytes of one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Flow {
    #[default]
    Pass,
    /// Delivers nothing, not even the end of the stream, until the flow changes.
    Hold,
    /// Like `Hold`, once a connection has delivered `byte_count` bytes under this flow.
    HoldAfter { byte_count: usize },
    /// Delivers at most `byte_count` bytes per `interval` on each connection.
    Trickle { byte_count: usize, interval: Duration },
    /// Flips one random bit in `mean_gap_bytes` bytes on average.
    FlipBits { mean_gap_bytes: usize },
    /// Flips a bit of the byte at `offset`, counted on each connection from the start of this flow.
    FlipByte { offset: usize },
    /// Closes the connection at one random byte in `mean_gap_bytes` on average.
    Cut { mean_gap_bytes: usize },
}

/// What [`Faults`] select a connection by.
pub(super) struct ConnectionInfo {
    pub index: u64,
    /// Set before the first byte is forwarded, if the proxy parses requests.
    pub claims: OnceLock<Claims>,
}

/// Writes bytes under the current [`Flow`].
pub(super) struct Output<'a> {
    writer: Writer,
    shared: &'a Shared,
    faults: watch::Receiver<Faults>,
    pub connection: &'a ConnectionInfo,
    select_flow: fn(&Faults) -> Flow,
    flow: Flow,
    /// The bytes delivered since `flow` began.
    flow_offset: usize,
}

impl<'a> Output<'a> {
    pub fn new(
        writer: Writer,
        shared: &'a Shared,
        connection: &'a ConnectionInfo,
        select_flow: fn(&Faults) -> Flow,
    ) -> Self {
        Self {
            writer,
            shared,
            faults: shared.faults.subscribe(),
            connection,
            select_flow,
            flow: Flow::Pass,
            flow_offset: 0,
        }
    }

    /// Waits until the flow lets the next byte pass.
    pub async fn wait_for_flow(&mut self) -> Result<Flow> {
        loop {
            if self.faults.has_changed()? || self.flow_offset == 0 {
                let faults = self.faults.borrow_and_update();
                let is_selected =
                    faults.connections.as_ref().is_none_or(|range| range.contains(&self.connection.index))
                        && faults
                            .claims
                            .as_ref()
                            .is_none_or(|claims| self.connection.claims.get() == Some(claims));
                self.flow = if is_selected { (self.select_flow)(&faults) } else { Flow::Pass };
                self.flow_offset = 0;
            }
            match self.flow {
                Flow::Hold => {}
                Flow::HoldAfter { byte_count } if self.flow_offset >= byte_count => {}
                flow => return Ok(flow),
            }
            self.shared.count_event(Event::HeldWrite);
            self.faults.changed().await?;
            self.flow_offset = 0;
        }
    }

    /// Fails only if the flow cuts the connection. Bytes for a peer that has closed are discarded,
    /// so that the other direction can still deliver that peer's last bytes.
    pub async fn write(&mut self, mut bytes: &mut [u8]) -> Result<()> {
        while !bytes.is_empty() {
            let mut length = bytes.len().min(READ_BYTES);
            let draw_offset = move |mean_gap_bytes: usize| {
                Some(rand::rng().random_range(0..mean_gap_bytes)).filter(|offset| *offset < length)
            };
            let mut flipped_offset = None;
            match self.wait_for_flow().await? {
                Flow::Pass | Flow::Hold => {}
                Flow::HoldAfter { byte_count } => length = length.min(byte_count - self.flow_offset),
                Flow::Trickle { byte_count, interval } => {
                    length = length.min(byte_count);
                    self.shared.count_event(Event::TrickledWrite);
                    tokio::time::sleep(interval).await;
                }
                Flow::FlipBits { mean_gap_bytes } => flipped_offset = draw_offset(mean_gap_bytes),
                Flow::FlipByte { offset } => flipped_offset = offset.checked_sub(self.flow_offset),
                Flow::Cut { mean_gap_bytes } => {
                    if let Some(offset) = draw_offset(mean_gap_bytes) {
                        _ = self.send_bytes(&bytes[..offset]).await;
                        self.shared.count_event(Event::CutConnection);
                        bail!("the connection was cut");
                    }
                }
            }
            if let Some(offset) = flipped_offset.filter(|offset| *offset < length) {
                bytes[offset] ^= 1 << rand::rng().random_range(0..8);
                self.shared.count_event(Event::FlippedBit);
            }
            _ = self.send_bytes(&bytes[..length]).await;
            self.flow_offset += length;
            bytes = &mut bytes[length..];
        }
        Ok(())
    }

    async fn send_bytes(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        self.writer.write_all(bytes).await?;
        self.writer.flush().await
    }

    pub async fn close(mut self) -> Result<()> {
        self.wait_for_flow().await?;
        _ = self.writer.shutdown().await;
        Ok(())
    }
}

pub(super) async fn forward_bytes(mut reader: Reader, mut output: Output<'_>) -> Result<()> {
    let mut bytes = Vec::with_capacity(READ_BYTES);
    while let Ok(1..) = reader.read_buf(&mut bytes).await {
        output.write(&mut bytes).await?;
        bytes.clear();
    }
    output.close().await
}
