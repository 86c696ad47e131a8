//! Connections: two ordered byte streams over links with a rate, a delay and loss.
//!
//! Each direction of a link is one first-in first-out queue. A stream has a fixed window in place of congestion
//! control, which it reaches at once unless a link has slow start. A lost packet stops its stream for a round trip, or for a retransmission timeout if no later packet
//! reveals the loss or the retransmission is lost too. The kernel of a paused host keeps working.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;

use super::{Event, HostId, MAX_STALL, Network, SocketId};
use crate::message::{ClientMessage, Frame, Message, NodeMessage};

pub const PACKET_BYTES: u64 = 1448;
/// The most bytes of one write. A socket with this many unsent bytes has no room.
pub const CHUNK_BYTES: u64 = 256 << 10;
/// One event moves the bytes of at most this time.
const SEGMENT_SECONDS: f64 = 1e-3;
/// The window has this many segments beyond the bandwidth-delay product, up to the socket's buffer.
const WINDOW_SEGMENT_COUNT: u64 = 4;
const MAX_WINDOW_BYTES: u64 = 4 << 20;
/// Slow start begins with this window, also after this time without a segment.
const INITIAL_WINDOW_BYTES: u64 = 10 * PACKET_BYTES;
const SLOW_START_IDLE_TIME: Duration = Duration::from_millis(200);
/// The minimum that kvfence sets on its sockets, and the limit of its doubling.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_BACKOFF_EXPONENT: u8 = 6;

/// A host's link to the switch. Each value applies to both directions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    /// The rate.
    pub bytes_per_second: f64,
    /// The propagation delay of one direction.
    pub delay: Duration,
    /// The probability that a packet is lost.
    pub loss: f64,
    /// Whether the window of a new or idle stream doubles with each round trip.
    pub has_slow_start: bool,
}

impl Link {
    /// Returns a link without loss. Two of them have a round trip of 100 µs.
    pub fn from_gigabits(gigabits_per_second: f64) -> Self {
        Self {
            bytes_per_second: gigabits_per_second * 1e9 / 8.0,
            delay: Duration::from_micros(25),
            loss: 0.0,
            has_slow_start: false,
        }
    }

    fn compute_transfer_time(&self, byte_count: u64) -> Duration {
        Duration::from_nanos((byte_count as f64 * 1e9 / self.bytes_per_second) as u64)
    }
}

/// What one socket has written. The counts are offsets in the stream.
#[derive(Default)]
pub struct Stream {
    host: HostId,
    /// The unread frames, each with its end.
    frames: VecDeque<(u64, Box<Frame>)>,
    pub written_bytes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub acknowledged_bytes: u64,
    /// The end of the last payload.
    pub payload_end: u64,
    /// The offset at which the last slow start began.
    slow_start_offset: u64,
    last_arrival_at: Duration,
    retransmission_count: u8,
    is_held: bool,
    /// Whether the next segment has already paid for its losses.
    has_recovered: bool,
    is_writer_waiting: bool,
    is_closed: bool,
}

impl Stream {
    /// Returns the bytes that slow start allows to send at `now`.
    fn compute_slow_start_room(&mut self, now: Duration) -> u64 {
        if self.acknowledged_bytes == self.sent_bytes && now > self.last_arrival_at + SLOW_START_IDLE_TIME {
            self.slow_start_offset = self.sent_bytes;
        }
        let window_bytes = INITIAL_WINDOW_BYTES + self.acknowledged_bytes - self.slow_start_offset;
        window_bytes.saturating_sub(self.sent_bytes - self.acknowledged_bytes)
    }
}

pub(super) struct Connection {
    /// `None` if a node opened the connection.
    client_index: Option<usize>,
    streams: [Stream; 2],
}

/// The progress of a segment, which ends at the offset `end`.
pub(super) enum StreamEvent {
    Resume,
    Arrive { end: u64, byte_count: u64 },
    Receive { end: u64, byte_count: u64 },
    Acknowledge { end: u64 },
}

impl Network {
    /// Opens a connection, sends its handshake and returns the client's socket.
    pub fn connect(&mut self, client_index: usize, client_host: HostId, node_host: HostId) -> SocketId {
        self.open_connection(Some(client_index), client_host, node_host)
    }

    /// Like [`Self::connect`], for a node that connects to another.
    pub fn connect_nodes(&mut self, host: HostId, peer_host: HostId) -> SocketId {
        self.open_connection(None, host, peer_host)
    }

    fn open_connection(
        &mut self,
        client_index: Option<usize>,
        client_host: HostId,
        node_host: HostId,
    ) -> SocketId {
        let streams = [client_host, node_host].map(|host| Stream { host, ..Stream::default() });
        self.connections.push(Some(Box::new(Connection { client_index, streams })));
        let socket = SocketId(2 * (self.connections.len() - 1));
        self.write_frame(socket, Frame::Hello);
        socket
    }

    /// Sends a reset behind the written frames. The connection is dropped once its other end needs none.
    pub fn close_socket(&mut self, socket: SocketId) {
        let (index, side) = socket.split();
        let Some(connection) = &mut self.connections[index] else { return };
        connection.streams[side].is_closed = true;
        if connection.streams[1 - side].is_closed || connection.streams[0].sent_bytes == 0 {
            self.connections[index] = None;
        } else {
            self.write_frame(socket, Frame::Reset);
        }
    }

    /// Returns what an open socket, or the peer of one, has written.
    pub fn get_stream(&self, socket: SocketId) -> &Stream {
        let (index, side) = socket.split();
        &self.connections[index].as_ref().expect("one end of the connection is open").streams[side]
    }

    pub fn get_host(&self, socket: SocketId) -> HostId {
        self.get_stream(socket).host
    }

    fn find_stream(&mut self, socket: SocketId) -> Option<&mut Stream> {
        let (index, side) = socket.split();
        Some(&mut self.connections[index].as_mut()?.streams[side])
    }

    pub fn write_frame(&mut self, socket: SocketId, frame: Frame) {
        let Some(stream) = self.find_stream(socket) else { return };
        stream.written_bytes += frame.estimate_bytes();
        stream.frames.push_back((stream.written_bytes, Box::new(frame)));
        self.send_segments(socket);
    }

    /// Writes `byte_count` bytes of payload, and then `frame`.
    pub fn write_payload(&mut self, socket: SocketId, byte_count: u64, frame: Option<Frame>) {
        let Some(stream) = self.find_stream(socket) else { return };
        stream.written_bytes += byte_count;
        stream.payload_end = stream.written_bytes;
        match frame {
            Some(frame) => self.write_frame(socket, frame),
            None => self.send_segments(socket),
        }
    }

    /// Returns whether the socket has room for payload. If not, its process gets a `Ready` message when it has.
    pub fn poll_writable(&mut self, socket: SocketId) -> bool {
        self.find_stream(socket).is_some_and(|stream| {
            stream.is_writer_waiting = stream.written_bytes - stream.sent_bytes >= CHUNK_BYTES;
            !stream.is_writer_waiting
        })
    }

    pub fn read_frame(&mut self, socket: SocketId) -> Option<Frame> {
        self.find_stream(socket).filter(|stream| !stream.is_closed)?;
        let stream = self.find_stream(socket.get_peer())?;
        stream.frames.front().filter(|(end, _)| *end <= stream.received_bytes)?;
        stream.frames.pop_front().map(|(_, frame)| *frame)
    }

    /// Marks a point before a write at which the socket's process may pause. The write then waits for the process.
    pub fn draw_pause_before_write(&mut self, socket: SocketId) {
        let host = self.get_host(socket);
        if self.draw_pause(host) {
            self.hold_stream(socket, self.hosts[host].paused_until - self.now);
        }
    }

    fn hold_stream(&mut self, socket: SocketId, duration: Duration) {
        if self.find_stream(socket).is_some_and(|stream| !std::mem::replace(&mut stream.is_held, true)) {
            self.push_event(self.now + duration, Event::Stream(socket, StreamEvent::Resume));
        }
    }

    fn send_segments(&mut self, socket: SocketId) {
        let hosts = [socket, socket.get_peer()].map(|socket| self.get_host(socket));
        let [own_link, peer_link] = hosts.map(|host| self.hosts[host].link);
        let (rate, delay) =
            (own_link.bytes_per_second.min(peer_link.bytes_per_second), own_link.delay + peer_link.delay);
        let segment_bytes = ((rate * SEGMENT_SECONDS) as u64).clamp(PACKET_BYTES, CHUNK_BYTES) + 256;
        let window_bytes = WINDOW_SEGMENT_COUNT * segment_bytes + (2.0 * rate * delay.as_secs_f64()) as u64;
        let loss = (own_link.loss + peer_link.loss + self.noise.loss).min(1.0);
        let is_cut = self.is_cut(hosts[0], hosts[1]) || self.is_cut(hosts[1], hosts[0]);
        let now = self.now;
        loop {
            let stream = self.find_stream(socket).expect("the connection exists");
            let mut byte_count = segment_bytes.min(stream.written_bytes - stream.sent_bytes);
            if own_link.has_slow_start || peer_link.has_slow_start {
                byte_count = byte_count.min(stream.compute_slow_start_room(now));
            }
            let is_window_full =
                stream.sent_bytes - stream.acknowledged_bytes >= window_bytes.min(MAX_WINDOW_BYTES);
            if stream.is_held || byte_count == 0 || is_window_full {
                return;
            }
            if is_cut {
                let timeout = MIN_RETRANSMISSION_TIMEOUT * (1 << stream.retransmission_count);
                stream.retransmission_count = MAX_BACKOFF_EXPONENT.min(stream.retransmission_count + 1);
                return self.hold_stream(socket, timeout);
            }
            if !std::mem::replace(&mut stream.has_recovered, true) {
                let is_last = stream.sent_bytes + byte_count == stream.written_bytes;
                let stall = self.draw_stall(byte_count, is_last, loss, 2 * delay);
                if !stall.is_zero() {
                    return self.hold_stream(socket, stall);
                }
            }
            let free_at = &mut self.hosts[hosts[0]].egress_free_at;
            *free_at = self.now.max(*free_at) + own_link.compute_transfer_time(byte_count);
            let arrival_at = *free_at + delay;
            let stream = self.find_stream(socket).expect("the connection exists");
            (stream.has_recovered, stream.retransmission_count) = (false, 0);
            stream.sent_bytes += byte_count;
            stream.last_arrival_at = stream.last_arrival_at.max(arrival_at);
            let (time, end) = (stream.last_arrival_at, stream.sent_bytes);
            let has_room = stream.is_writer_waiting && stream.written_bytes - end < CHUNK_BYTES;
            stream.is_writer_waiting &= !has_room;
            self.push_event(time, Event::Stream(socket, StreamEvent::Arrive { end, byte_count }));
            if has_room {
                self.notify_process(socket);
            }
        }
    }

    /// Returns the time that the losses of one segment cost. `is_last` says that no packet follows it.
    fn draw_stall(&mut self, byte_count: u64, is_last: bool, loss: f64, round_trip: Duration) -> Duration {
        if self.draw_chance(self.noise.stream_delay) {
            return self.draw_duration(MAX_STALL);
        }
        let packet_count = if loss > 0.0 { byte_count.div_ceil(PACKET_BYTES) } else { 0 };
        let mut stall = Duration::ZERO;
        for later_count in 0..packet_count {
            if self.random.random_bool(loss) {
                let needs_timeout = is_last && later_count == 0 || self.random.random_bool(loss);
                stall += round_trip + if needs_timeout { MIN_RETRANSMISSION_TIMEOUT } else { Duration::ZERO };
            }
        }
        stall
    }

    fn notify_process(&mut self, socket: SocketId) {
        let (index, side) = socket.split();
        let connection = self.connections[index].as_ref().expect("the connection exists");
        let message = match (side, connection.client_index) {
            (0, Some(client_index)) => Message::Client(client_index, ClientMessage::Ready(socket)),
            _ => Message::Node(NodeMessage::Ready(socket)),
        };
        self.schedule(connection.streams[side].host, Duration::ZERO, message);
    }

    pub(super) fn handle_stream_event(&mut self, socket: SocketId, event: StreamEvent) {
        let Some(stream) = self.find_stream(socket) else { return };
        match event {
            StreamEvent::Resume => {
                stream.is_held = false;
                self.send_segments(socket);
            }
            StreamEvent::Arrive { end, byte_count } => {
                let receiver = self.get_host(socket.get_peer());
                let host = &mut self.hosts[receiver];
                host.ingress_free_at =
                    self.now.max(host.ingress_free_at) + host.link.compute_transfer_time(byte_count);
                let time = host.ingress_free_at;
                self.push_event(time, Event::Stream(socket, StreamEvent::Receive { end, byte_count }));
            }
            StreamEvent::Receive { end, byte_count } => {
                let has_frame = stream.frames.front().is_some_and(|(frame_end, _)| *frame_end <= end);
                let is_payload = end - byte_count < stream.payload_end;
                stream.received_bytes = end;
                if has_frame {
                    self.notify_process(socket.get_peer());
                }
                let hosts = [socket, socket.get_peer()].map(|socket| self.get_host(socket));
                let delay: Duration = hosts.iter().map(|&host| self.hosts[host].link.delay).sum();
                match is_payload {
                    true => self.push_event(
                        self.now + delay,
                        Event::Stream(socket, StreamEvent::Acknowledge { end }),
                    ),
                    // Nothing waits for the acknowledgement of a frame without payload, so it costs no event.
                    false => self.handle_stream_event(socket, StreamEvent::Acknowledge { end }),
                }
            }
            StreamEvent::Acknowledge { end } => {
                stream.acknowledged_bytes = stream.acknowledged_bytes.max(end);
                if stream.sent_bytes < stream.written_bytes {
                    self.send_segments(socket);
                }
            }
        }
    }
}
