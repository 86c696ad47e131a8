//! The logic of kvfence. This crate opens no socket and reads no clock: time and randomness are
//! arguments, so tests and the simulation run the same code as production.

pub mod acceptance;
pub mod block_metadata;
pub mod checksum;
pub mod credential;
pub mod eviction;
pub mod first_child;
pub mod frame;
pub mod identity;
pub mod keys;
pub mod lease;
pub mod limits;
pub mod location;
pub mod membership;
pub mod message;
pub mod popularity;
pub mod purge;
pub mod rendezvous;
pub mod report;
pub mod ring;
pub mod time;
pub mod write_admission;

/// Reads a number of an experiment from the environment.
#[macro_export]
macro_rules! read_setting {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default as f64, |text| text.parse().expect("a number"))
        });
        *VALUE
    }};
}

/// How hot blocks are served in this experiment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HotMode {
    /// From the shorter of two queues.
    Replicate,
    /// Each block only from the first node for its own key.
    Spread,
    /// Each run only from its last target, if that has less demand.
    Move,
}

/// Returns the mode that the variable `MODE` selects.
pub fn get_hot_mode() -> HotMode {
    [HotMode::Replicate, HotMode::Spread, HotMode::Move][read_setting!("MODE", 0) as usize]
}
