//! Async calls that borrow their buffers.
//!
//! A future can be leaked, which ends its borrow without running its destructor. No other thread may therefore touch
//! a borrowed buffer: these calls copy it, part by part, while they are polled.

use std::ops::Range;
use std::time::{Duration, Instant};

use kvfence_core::keys::KeyChain;

use crate::client::{Client, UsageError, check_buffer_size};
use crate::config::CallOptions;
use crate::outcome::{BlockOutcome, Operation, Outcome, Reason, Status};

/// The size of a part. Its copy takes a few milliseconds, which bounds the time of one poll.
const PART_BYTES: usize = 16 << 20;
/// A part has at least one block, so its copy checks the deadline after each this many bytes.
const CHUNK_BYTES: usize = 1 << 20;
/// The hits that arrived before the deadline are copied for this long after it.
const COPY_ALLOWANCE: Duration = Duration::from_millis(10);

/// Copies `source` to the start of `destination`, unless `has_time` turns false first. Returns whether it did.
fn copy_in_time(destination: &mut [u8], source: &[u8], has_time: impl Fn() -> bool) -> bool {
    let mut chunks = destination[..source.len()].chunks_mut(CHUNK_BYTES).zip(source.chunks(CHUNK_BYTES));
    chunks.all(|(destination, source)| has_time().then(|| destination.copy_from_slice(source)).is_some())
}

/// Returns the blocks and the bytes of each part of `keys`.
fn list_parts(keys: &KeyChain) -> impl Iterator<Item = (KeyChain, Range<usize>)> {
    let block_bytes = keys.identity().block_bytes();
    let part_blocks = PART_BYTES.div_ceil(block_bytes);
    (0..keys.len()).step_by(part_blocks).map(move |start| {
        let end = keys.len().min(start + part_blocks);
        (keys.slice(start..end), start * block_bytes..end * block_bytes)
    })
}

/// Returns the outcome in which the blocks that `blocks` lacks have `status` and `reason`.
fn complete_outcome(
    mut blocks: Vec<BlockOutcome>,
    block_count: usize,
    status: Status,
    reason: Reason,
) -> Outcome {
    blocks.resize(block_count, BlockOutcome { status, reason, member: None, source: None });
    Outcome::from_blocks(blocks)
}

impl Client {
    /// Like [`Self::restore`], as a future for any executor. Dropping it cancels the call.
    ///
    /// It restores 16 MiB at a time and copies them once more. For full speed, await [`Self::submit_restore`].
    pub async fn restore_async(
        &self,
        keys: &KeyChain,
        buffer: &mut [u8],
        options: impl Into<CallOptions>,
    ) -> Result<Outcome, UsageError> {
        check_buffer_size(Operation::Restore, keys, buffer.len())?;
        let (options, started_at) = (options.into(), Instant::now());
        let (mut blocks, mut staging) = (Vec::new(), Vec::new());
        let block_bytes = keys.identity().block_bytes();
        let has_time = || started_at.elapsed().saturating_sub(COPY_ALLOWANCE) < options.timeout;
        'parts: for (part, range) in list_parts(keys).take_while(|_| started_at.elapsed() < options.timeout) {
            if staging.len() < range.len() {
                // Unlike `resize`, this touches no page.
                staging = vec![0; range.len()];
            }
            let outcome;
            (outcome, staging) = self.submit_restore_since(&part, staging, options, started_at)?.await;
            let copies = buffer[range].chunks_mut(block_bytes).zip(staging.chunks(block_bytes));
            for (block, (destination, source)) in outcome.blocks.into_iter().zip(copies) {
                if block.status == Status::Hit && !copy_in_time(destination, source, has_time) {
                    break 'parts;
                }
                blocks.push(block);
            }
            if outcome.prefix_blocks < part.len() && !options.allow_holes {
                return Ok(complete_outcome(blocks, keys.len(), Status::Skipped, Reason::BehindHole));
            }
        }
        let count = if options.allow_holes { keys.len() } else { keys.len().min(blocks.len() + 1) };
        let blocks = complete_outcome(blocks, count, Status::Timeout, Reason::Deadline).blocks;
        Ok(complete_outcome(blocks, keys.len(), Status::Skipped, Reason::BehindHole))
    }

    /// Like [`Self::store`], as a future for any executor. Dropping it cancels the call.
    ///
    /// It copies and stores 16 MiB at a time. For full speed, await [`Self::submit_store`].
    pub async fn store_async(
        &self,
        keys: &KeyChain,
        buffer: &[u8],
        options: impl Into<CallOptions>,
    ) -> Result<Outcome, UsageError> {
        check_buffer_size(Operation::Store, keys, buffer.len())?;
        let (options, started_at) = (options.into(), Instant::now());
        let mut blocks = Vec::new();
        for (part, range) in list_parts(keys) {
            let mut copy = vec![0; range.len()];
            if !copy_in_time(&mut copy, &buffer[range], || started_at.elapsed() < options.timeout) {
                break;
            }
            // Every part has the start time of the whole put, because a purge must cover a put that began before it.
            let part_call = self.submit_store_since(&part, copy, options, started_at)?;
            blocks.extend(part_call.await.0.blocks);
        }
        Ok(complete_outcome(blocks, keys.len(), Status::Aborted, Reason::Deadline))
    }
}
