//! Limits that clients and nodes share.

/// Largest block.
pub const MAX_BLOCK_BYTES: usize = 64 << 20;
/// Largest number of tokens in a block.
pub const MAX_BLOCK_TOKENS: usize = 1 << 20;
/// Largest number of blocks in a key chain.
pub const MAX_CHAIN_BLOCKS: usize = 1 << 20;
/// Largest number of blocks that one request frame names.
pub const MAX_REQUEST_BLOCKS: usize = 512;
/// Largest payload that a ping may ask for.
pub const MAX_PING_BYTES: usize = 4 << 20;
/// Longest tenant, model version, cluster name or node name.
pub const MAX_NAME_BYTES: usize = 256;
/// Longest layout, and longest name or value of an extra identity field.
pub const MAX_FIELD_BYTES: usize = 4096;
/// Largest number of extra identity fields.
pub const MAX_EXTRA_COUNT: usize = 64;
/// Largest encoded message that a node or coordinator sends.
pub const MAX_RESPONSE_BYTES: usize = 4 << 20;
/// Largest encoded message that a client sends, and largest handshake message.
pub const MAX_REQUEST_BYTES: usize = 64 << 10;
/// Largest number of members in a ring.
pub const MAX_MEMBER_COUNT: usize = 4096;
