//! Fixtures of the integration tests.
#![allow(dead_code, reason = "each test executable uses a subset")]

use std::time::Duration;

use kvfence_core::identity::{Identity, IdentityBuilder};
use kvfence_core::keys::KeyChain;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::ring::{Epoch, Generation, Member, MemberState, Ring};
use kvfence_core::time::Timestamp;

pub fn create_builder() -> IdentityBuilder {
    Identity::builder("acme", "v1", "fp8").block_tokens(2)
}

pub fn create_chain(seed: u32, block_count: u32) -> KeyChain {
    let tokens: Vec<u32> = (0..block_count).flat_map(|index| [seed, index]).collect();
    create_builder().build().unwrap().derive_keys(&tokens).unwrap()
}

pub fn create_epoch(revision: u64) -> Epoch {
    Epoch { generation: Generation([7; 16]), revision, incarnation: 9 }
}

pub fn create_grant(revision: u64) -> LeaseGrant {
    LeaseGrant {
        epoch: create_epoch(revision),
        remaining: Duration::from_secs(1),
        checked_at: Timestamp::from_origin(Duration::from_millis(2500)),
    }
}

/// Member `index` has `weights[index]` and the epoch of revision `index`.
pub fn create_ring(weights: &[u32]) -> Ring {
    let members = weights.iter().zip(0..).map(|(&weight, index)| Member {
        name: format!("cache-{index:03}").into(),
        address: "127.0.0.1:1".into(),
        epoch: create_epoch(index),
        weight,
        state: MemberState::Active,
    });
    Ring { members: members.collect(), ..Ring::default() }
}
