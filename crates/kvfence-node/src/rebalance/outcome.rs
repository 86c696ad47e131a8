//! How an exchange ended.

use kvfence_core::message::moves::Receipt;

pub(super) enum Outcome {
    /// The announcement was delivered, or the sender has no more blocks.
    Complete,
    /// The sender may have more blocks, and does not have the receipt yet.
    Yielded(Receipt),
    /// The sender is busy or has yet to reach the receiver, a put is in progress, or one node has yet to read the
    /// other's ring or purge.
    Postponed,
    /// The receiver takes no offered block until it knows that it is reachable.
    Unaccepted,
    /// The other node runs a release without moves.
    Unsupported,
    Failed,
}
