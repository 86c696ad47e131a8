//! The frame format: a fixed header, a postcard-encoded message and an optional raw payload.
//!
//! | Offset | Size | Field (little-endian) |
//! |---|---|---|
//! | 0 | 4 | magic `KVFN` |
//! | 4 | 4 | protocol version |
//! | 8 | 8 | request id |
//! | 16 | 4 | message length |
//! | 20 | 4 | payload length |
//! | 24 | 4 | CRC-32C of the message |
//! | 28 | 4 | CRC-32C of bytes 0 to 27 |

use crc_fast::CrcAlgorithm;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::limits::MAX_BLOCK_BYTES;

/// The protocol version of this build. The header's layout is the same in every version.
pub const PROTOCOL_VERSION: u32 = 3;
/// The size of a frame header.
pub const HEADER_BYTES: usize = 32;

const MAGIC: [u8; 4] = *b"KVFN";
/// The first byte of a TLS connection.
const TLS_HANDSHAKE_TYPE: u8 = 0x16;

/// Whether a connection that begins with `first_byte` can be that of a node or a client, with or without TLS.
pub fn may_begin_connection(first_byte: u8) -> bool {
    first_byte == MAGIC[0] || first_byte == TLS_HANDSHAKE_TYPE
}

/// Why a frame was refused. The connection cannot continue after any of these.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum FrameError {
    #[error("the frame does not start with the magic bytes KVFN")]
    BadMagic,
    #[error("the frame does not start with the magic bytes KVFN; the peer may use TLS")]
    TlsHandshake,
    #[error("the peer uses protocol version {0}; this build uses version {PROTOCOL_VERSION}")]
    VersionMismatch(u32),
    #[error("the frame's {0} checksum does not match")]
    ChecksumMismatch(&'static str),
    #[error("the frame's {part} has {byte_count} bytes; the limit is {limit}")]
    Oversized { part: &'static str, byte_count: usize, limit: usize },
    #[error("the frame's message is malformed: {0}")]
    Malformed(String),
}

/// A validated frame header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Pairs responses with their request. Zero marks a frame that answers no request.
    pub request_id: u64,
    /// The length of the message after the header.
    pub message_bytes: usize,
    /// The length of the payload after the message.
    pub payload_bytes: usize,
    message_checksum: u32,
}

fn compute_crc(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

impl Header {
    /// Validates a header, before any allocation for its lengths.
    pub fn decode(bytes: &[u8; HEADER_BYTES], message_limit: usize) -> Result<Self, FrameError> {
        let read_word =
            |offset: usize| u32::from_le_bytes(std::array::from_fn(|index| bytes[offset + index]));
        let read_length = |offset, part, limit| match read_word(offset) as usize {
            byte_count if byte_count > limit => Err(FrameError::Oversized { part, byte_count, limit }),
            byte_count => Ok(byte_count),
        };
        if bytes[..4] != MAGIC {
            return Err(if bytes[0] == TLS_HANDSHAKE_TYPE {
                FrameError::TlsHandshake
            } else {
                FrameError::BadMagic
            });
        }
        if read_word(28) != compute_crc(&bytes[..28]) {
            return Err(FrameError::ChecksumMismatch("header"));
        }
        if read_word(4) != PROTOCOL_VERSION {
            return Err(FrameError::VersionMismatch(read_word(4)));
        }
        Ok(Self {
            request_id: u64::from(read_word(8)) | u64::from(read_word(12)) << 32,
            message_bytes: read_length(16, "message", message_limit)?,
            payload_bytes: read_length(20, "payload", MAX_BLOCK_BYTES)?,
            message_checksum: read_word(24),
        })
    }

    /// Validates and decodes the `message_bytes` bytes that follow this header.
    pub fn decode_message<M: DeserializeOwned>(&self, bytes: &[u8]) -> Result<M, FrameError> {
        if compute_crc(bytes) != self.message_checksum {
            return Err(FrameError::ChecksumMismatch("message"));
        }
        match postcard::take_from_bytes(bytes) {
            Ok((message, [])) => Ok(message),
            Ok((_, rest)) => Err(FrameError::Malformed(format!("{} trailing bytes", rest.len()))),
            Err(error) => Err(FrameError::Malformed(error.to_string())),
        }
    }
}

/// Appends a header and `message` to `output`. The caller sends `payload_bytes` bytes after them.
pub fn encode_frame(output: &mut Vec<u8>, request_id: u64, message: &impl Serialize, payload_bytes: usize) {
    let start = output.len();
    output.resize(start + HEADER_BYTES, 0);
    postcard::to_io(message, &mut *output).expect("writing to a Vec cannot fail");
    let (header, message) = output[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&MAGIC);
    header[8..16].copy_from_slice(&request_id.to_le_bytes());
    header[16..20].copy_from_slice(&(message.len() as u32).to_le_bytes());
    header[20..24].copy_from_slice(&(payload_bytes as u32).to_le_bytes());
    header[24..28].copy_from_slice(&compute_crc(message).to_le_bytes());
    seal_header(header, PROTOCOL_VERSION);
}

/// Writes `version` and the header checksum into the first [`HEADER_BYTES`] bytes of `frame`.
pub fn seal_header(frame: &mut [u8], version: u32) {
    frame[4..8].copy_from_slice(&version.to_le_bytes());
    let checksum = compute_crc(&frame[..28]);
    frame[28..32].copy_from_slice(&checksum.to_le_bytes());
}
