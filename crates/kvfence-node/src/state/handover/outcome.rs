//! How an exchange ended.

use kvfence_core::message::moves::Receipt;

pub(super) enum Outcome {
    /// The announcement was accepted, or the sender has no more blocks.
    Complete,
    /// The sender may have more blocks, and does not have the receipt yet.
    Yielded(Receipt),
    /// The sender is busy, a put is in progress, or one node has yet to read the other's ring or purge.
    Postponed,
    Failed,
}
