//! Cases that the random schedules of the simulation are unlikely to reach, or do not measure.

mod cluster;
mod copies;
mod member_states;
mod missing_removers;
mod outages;
mod purges;
mod restores;
mod secrets;
mod timers;
