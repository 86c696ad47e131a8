//! The host cache through its public interface.

mod damage;
mod erasure;
mod limits;
mod popularity;
mod processes;
mod signals;
mod storage;
mod support;
mod worker;
