//! The rules of location, with the state machine and scripted nodes on a virtual clock.

mod cluster;
mod first_ring;
mod reads;
mod writes;
