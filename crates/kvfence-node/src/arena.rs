//! The memory that holds blocks: one prefaulted mapping with a hard limit.
//!
//! An [`Allocation`] is a list of extents. Each whole [`PAGE_BYTES`] of it is an aligned page of
//! its own, and the rest shares pages with other allocations. `journal/arena.md` has the reasons.
//!
//! Whole pages are sent by reference, and nothing tells when the kernel, or a reader on the same
//! host, has let go of them. So such a page is never written again: on release it is unmapped, and
//! the next writer faults in a new one. The old page keeps its bytes until its last reference ends.
//!
//! No other bytes outlast their allocation: the next owner overwrites or erases them, or else
//! [`Arena::erase_free_memory`] does.

mod allocation;
mod allocator;
mod extent_list;
mod layout;
mod pool;
mod region;
#[cfg(test)]
mod tests;

pub use allocation::{Allocation, Evacuation};
pub use allocator::{Extent, SharedPage};
pub use layout::{GRANULE_BYTES, PAGE_BYTES, compute_footprint};
pub use pool::{Arena, ArenaError, check_available_memory};
