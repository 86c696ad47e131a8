//! What the tier's threads need from the block store.

use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;

use crate::block::BlockName;
use crate::completion::ReadCompletion;
use crate::state::{ReadFailure, WaiterId};

/// A committed block that stays in place and unchanged until this value is dropped.
pub trait PinnedBlock {
    /// Returns exactly the block's bytes, in order, in pieces of any size.
    fn iter_slices(&self) -> impl Iterator<Item = &[u8]>;
}

/// Memory that a reader owns from before its I/O begins until that has returned.
pub trait ReadBuffer {
    /// Returns at most 1,000 pieces, in order, that together hold the block and its padding to a whole sector. Each
    /// address and length is a multiple of [`SECTOR_BYTES`](crate::layout::SECTOR_BYTES). A successful read zeroes
    /// the padding, and leaves any further bytes as they are.
    fn iter_slices_mut(&mut self) -> impl Iterator<Item = &mut [u8]>;
}

/// The block store. The tier's threads can still call it after the tier was dropped.
pub trait Host: Send + Sync + 'static {
    /// See [`Self::pin_block`].
    type Block: PinnedBlock;
    /// See [`Self::allocate_buffer`].
    type Buffer: ReadBuffer;

    /// Reads the clock that the host also passes to the state. It must not take the store's lock.
    fn get_time(&self) -> Timestamp;

    /// Returns the block if memory still has it with `commit_id`. It is dropped before any I/O.
    fn pin_block(&self, name: BlockName, commit_id: CommitId) -> Option<Self::Block>;

    /// Returns memory for one block, or `None` if none is free. A hung drive can hold it without a limit, so it
    /// must not contain another block's bytes. A buffer that the tier drops may contain plaintext.
    fn allocate_buffer(&self, name: BlockName) -> Option<Self::Buffer>;

    /// Ends a batch of reads. The host takes its store's lock, calls [`ReadCompletion::finish`], inserts the blocks, and
    /// only then releases the lock and answers the waiters.
    fn complete_reads(&self, completion: ReadCompletion<Self::Buffer>);

    /// Answers requests that have ended without a read.
    fn fail_reads(&self, waiters: Vec<WaiterId>, failure: ReadFailure);
}
