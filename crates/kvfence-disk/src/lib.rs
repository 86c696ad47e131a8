//! A log of blocks on local drives, as a second tier behind a cache's memory.
//!
//! Each drive holds ciphertext without headers. **Each record has its own random key, which exists only in
//! memory.** So erasing a block overwrites its key and needs no I/O, a crash needs no recovery, and a stale, torn or
//! foreign record is a miss. Nothing is durable. Only a [checkpoint](io::checkpoint) carries records across a
//! restart.
//!
//! | Module | Job |
//! |---|---|
//! | [`state`] | Every decision, without a thread, file or clock |
//! | [`shared_state`] | The lock around it, which the store and the threads share |
//! | [`completion`] | The end of a batch of reads, under the store's lock |
//! | [`io`] | The files, the threads, the cipher and the checkpoint |
//! | [`block`], [`layout`] | The types and sizes that both share |
//!
//! # Use
//!
//! 1. Open a [`DriveFile`](io::DriveFile) for each drive, and implement [`Host`](io::Host) for the block store.
//! 2. Create a [`DiskState`](state::DiskState) with [`io::create_state`], or import one from a checkpoint, and pass
//!    it to [`DiskTier::start`](io::DiskTier::start).
//! 3. Under the store's lock, report each event through [`DiskTier::lock`](io::DiskTier::lock):
//!
//! | Event | Call |
//! |---|---|
//! | A commit, an arrival from another node, or a hit in memory | [`offer`](state::DiskState::offer) |
//! | An eviction from memory | [`cancel_write`](state::DiskState::cancel_write) |
//! | A probe or a put | [`probe`](state::DiskState::probe), [`record_use`](state::DiskState::record_use) |
//! | A get that memory misses | [`request_read`](state::DiskState::request_read), [`cancel_read`](state::DiskState::cancel_read) |
//! | An inherited age | [`raise_age`](state::DiskState::raise_age) |
//! | A purge | [`purge`](state::DiskState::purge) |
//!
//! 4. Call [`DiskTier::run_maintenance`](io::DiskTier::run_maintenance) several times a second.
//!
//! `examples/measure_disk.rs` is a complete host.
//!
//! # Guarantees
//!
//! - A read returns bytes only after their tags and the writer's checksum have matched, and only if the entry that
//!   it began with still exists and is neither purged nor expired. That check and the return to memory share one
//!   hold of the store's lock.
//! - No plaintext reaches a drive. The keys of purged and expired blocks are overwritten by the next maintenance,
//!   also while a drive hangs.
//! - No call on the state waits for a drive. A hung drive holds none of the host's blocks, and at most its share of
//!   [`read_buffer_bytes`](state::Config::read_buffer_bytes), or one block's buffer.
//! - A record is readable only after its write has succeeded. A commit that has a record is not written again.
//! - The files never grow, the index stays within its memory, and the writes stay within their limit.
//!
//! # Limits
//!
//! - A block that is larger than a segment is not written. A drive of 4 GiB or more takes every block size.
//! - Each entry is charged [`ENTRY_BYTES`](state::ENTRY_BYTES), so small blocks fill the index before the drives.
//! - Each writer thread keeps a buffer of at most two pages, and each reader thread at most one.
//! - The keys' memory is locked and excluded from core dumps. A key that a thread is using also passes through its
//!   stack and the cipher's heap memory, which are neither.
//! - A quota removes the tenant's oldest blocks, whether they are in use or not.

pub mod block;
pub mod completion;
pub mod io;
pub mod layout;
pub mod shared_state;
pub mod state;
