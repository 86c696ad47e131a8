//! The host cache through its public interface.

mod admission;
mod damage;
mod erasure;
mod formats;
mod limits;
mod popularity;
mod process_resources;
mod processes;
mod storage;
mod stores;
mod support;
mod worker;
