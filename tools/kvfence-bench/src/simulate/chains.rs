//! Converts requests to chains of block ids, and places them.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use kvfence_core::eviction::{BlockId, VersionId};
use kvfence_core::identity::{Identity, Namespace};
use kvfence_core::keys::{BlockKey, HashOrder, KeyChain};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::{Epoch, Generation, Member, MemberState, Ring, RunLayout};
use kvfence_node::arena::compute_footprint;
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

impl Reference {
    /// Returns a key whose short hash is the id.
    pub fn to_key(self) -> BlockKey {
        let mut key = [0; 32];
        key[..8].copy_from_slice(&self.id.to_le_bytes());
        BlockKey(key)
    }
}

/// The blocks of one request.
#[derive(Debug)]
pub struct Chain {
    pub references: Vec<Reference>,
    pub block_bytes: u64,
    /// The memory that a block occupies on a node.
    pub footprint: u64,
    pub arrival: Duration,
    pub client: u64,
    pub version: VersionId,
    pub namespace: Namespace,
    /// The blocks that no earlier chain has.
    pub first_seen_blocks: u64,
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
        let block_bytes = block_sizes[first_id as usize % block_sizes.len()];
        chains.push(Chain {
            references: ids.into_iter().map(|id| Reference { id, next_request: u32::MAX }).collect(),
            block_bytes,
            footprint: compute_footprint(block_bytes as usize) as u64,
            arrival: request.arrival,
            client: request.client,
            version: VersionId {
                tenant: compute_hash(&request.identity.tenant),
                model_version: compute_hash(&request.identity.model_version),
            },
            namespace: Namespace {
                tenant: request.identity.tenant.as_str().into(),
                model_version: request.identity.model_version.as_str().into(),
                block_bytes: block_bytes as usize,
            },
            first_seen_blocks: 0,
        });
    }
    ensure!(!chains.is_empty(), "no request has a full block of {BLOCK_TOKENS} tokens");
    let mut next_requests = HashMap::new();
    for (index, chain) in chains.iter_mut().enumerate().rev() {
        for reference in &mut chain.references {
            reference.next_request = next_requests.insert(reference.id, index as u32).unwrap_or(u32::MAX);
        }
    }
    next_requests.into_values().for_each(|first_index| chains[first_index as usize].first_seen_blocks += 1);
    Ok(chains)
}

/// Consecutive blocks that start on the node `owner`.
pub struct Run {
    pub positions: Range<usize>,
    pub owner: usize,
}

/// The production placement over numbered nodes. Its results are indexes into the list of numbers.
pub struct Router {
    pub node_count: usize,
    ranking: Ranking,
    run_layout: RunLayout,
    identity: Identity,
}

impl Router {
    /// `node_numbers` is not empty.
    pub fn new(node_numbers: impl Iterator<Item = u16>, run_layout: RunLayout) -> Self {
        let epoch = Epoch { generation: Generation::default(), revision: 0, incarnation: 0 };
        let create_member = |number| Member {
            name: format!("cache-{number}").into(),
            address: "".into(),
            epoch,
            weight: 1,
            state: MemberState::Active,
        };
        let ring = Ring { members: node_numbers.map(create_member).collect(), run_layout, ..Ring::default() };
        let identity = Identity::builder("tenant", "model", "layout").build().expect("the fields are valid");
        Self { node_count: ring.members.len(), ranking: Ranking::new(&ring), run_layout, identity }
    }

    pub fn find_runs(&self, chain: &Chain) -> Vec<Run> {
        let keys = chain.references.iter().map(|reference| reference.to_key()).collect();
        let keys = KeyChain::from_parts(self.identity.clone(), keys, HashOrder::FromFirstBlock);
        let create_run =
            |positions: Range<usize>| Run { owner: self.find_owner(chain, positions.start), positions };
        self.run_layout.split_chain(&keys).into_iter().map(create_run).collect()
    }

    /// Returns the node of a block at which its run splits.
    pub fn find_owner(&self, chain: &Chain, position: usize) -> usize {
        self.ranking.find_owner(chain.references[position].id).expect("the ring has a member")
    }
}
