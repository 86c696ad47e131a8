//! Converts requests to chains of block ids, and places them.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use anyhow::ensure;
use kvfence_core::eviction::BlockId;
use kvfence_core::identity::Identity;
use kvfence_core::keys::{BlockKey, HashOrder, KeyChain};
use kvfence_core::placement::{Placement, RunLayout};
use kvfence_core::ring::{Epoch, Generation, Member, Ring};
use kvfence_standin::{BLOCK_TOKENS, Request, RequestStream};

/// The most requested blocks in one simulation. Each takes about 30 bytes.
const MAX_REFERENCE_COUNT: usize = 200_000_000;

/// One block of one request.
#[derive(Clone, Copy, Debug)]
pub struct Reference {
    pub id: BlockId,
    /// The index of the next request for this block, or `u32::MAX`.
    pub next_request: u32,
}

/// The blocks of one request.
#[derive(Debug)]
pub struct Chain {
    pub references: Vec<Reference>,
    pub block_bytes: u64,
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// Returns ids that are equal exactly where the keys of two requests would be. Hashing the segment
/// ids instead of the tokens is much faster.
fn derive_ids(request: &Request) -> Vec<BlockId> {
    let mut parent = compute_hash(&request.identity);
    let mut ids = Vec::with_capacity(request.count_blocks());
    let mut segment_start = 0;
    for segment in request.segments.iter().filter(|segment| segment.token_count > 0) {
        parent = compute_hash((parent, segment.id, segment_start));
        segment_start += segment.token_count;
        ids.extend(
            (ids.len()..segment_start / BLOCK_TOKENS).map(|position| compute_hash((parent, position))),
        );
    }
    ids
}

/// Reads all `requests`. A chain's first block selects one of `block_sizes` for the whole chain.
pub fn build_chains(requests: RequestStream, block_sizes: &[u64]) -> anyhow::Result<Vec<Chain>> {
    let mut chains = Vec::new();
    let mut reference_count = 0;
    for request in requests {
        let ids = derive_ids(&request);
        let Some(&first_id) = ids.first() else { continue };
        reference_count += ids.len();
        ensure!(
            reference_count <= MAX_REFERENCE_COUNT,
            "the requests have more than {MAX_REFERENCE_COUNT} blocks; pass a shorter --duration"
        );
        chains.push(Chain {
            references: ids.into_iter().map(|id| Reference { id, next_request: u32::MAX }).collect(),
            block_bytes: block_sizes[first_id as usize % block_sizes.len()],
        });
    }
    ensure!(!chains.is_empty(), "no request has a full block of {BLOCK_TOKENS} tokens");
    let mut next_requests = HashMap::new();
    for (index, chain) in chains.iter_mut().enumerate().rev() {
        for reference in &mut chain.references {
            reference.next_request = next_requests.insert(reference.id, index as u32).unwrap_or(u32::MAX);
        }
    }
    Ok(chains)
}

/// Returns the number of the node that owns each block of each chain. `node_numbers` is not empty.
pub fn place_chains<'a>(
    chains: impl Iterator<Item = &'a Chain>,
    node_numbers: &[u16],
    run_layout: RunLayout,
) -> Vec<Vec<u16>> {
    let epoch = Epoch { generation: Generation::default(), revision: 0, incarnation: 0 };
    let members = node_numbers.iter().map(|number| Member {
        name: format!("cache-{number}").into(),
        address: "".into(),
        epoch,
        weight: 1,
    });
    let placement = Placement::new(&Ring { members: members.collect(), run_layout, ..Ring::default() });
    let identity = Identity::builder("tenant", "model", "layout").build().expect("the fields are valid");
    let place_chain = |chain: &Chain| {
        let keys = chain.references.iter().map(|reference| {
            let mut key = [0; 32];
            key[..8].copy_from_slice(&reference.id.to_le_bytes());
            BlockKey(key)
        });
        let keys = KeyChain::from_parts(identity.clone(), keys.collect(), HashOrder::FromFirstBlock);
        let owners = placement.find_owners(&keys).expect("the ring has a member");
        owners.into_iter().map(|index| node_numbers[index]).collect()
    };
    chains.map(place_chain).collect()
}
