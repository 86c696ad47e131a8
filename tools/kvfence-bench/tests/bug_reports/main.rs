//! Faults that users have reported against other caches, replayed against real nodes and mock nodes.
//! Each test cites its report.

mod buffers;
mod fixture;
mod mock_node;
mod puts;
mod reads;
mod replies;
mod stalls;
