//! The node's settings: its flags, and the files that it follows while it runs.

pub(crate) mod disk;
pub(crate) mod file;
pub(crate) mod flags;
pub(crate) mod policies;
pub(crate) mod security;
