//! The host cache through its public interface.

mod storage;
mod support;
