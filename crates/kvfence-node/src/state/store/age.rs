//! When the age of a block began. The memory and the disk tier use the same type.

pub(super) use kvfence_disk::block::AgeOrigin;
