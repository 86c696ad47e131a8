//! Cases that the random schedules of the simulation are unlikely to reach, or do not measure.

mod assurances;
pub(super) mod cluster;
mod copies;
mod key_counts;
mod member_states;
mod missing_removers;
mod outages;
mod partial_outages;
mod purges;
mod restart_keys;
mod restores;
mod second_rings;
mod secrets;
mod slow_stores;
mod timers;
