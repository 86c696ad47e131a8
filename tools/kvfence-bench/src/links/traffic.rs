//! The workloads of `links`. Each is an endless stream at the peak rate, and a step plays its next
//! part faster or slower.

use std::iter::Peekable;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use kvfence_standin::{
    Agents, BLOCK_TOKENS, LruModel, PrefixLevel, Request, RequestStream, Tellwick, TokenSegment,
    add_engine_caches, generate_conversations, repeat_trace, route_to_home_clients, shift_popularity,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::options::LinksOptions;
use super::workload::Workload;

/// The length of the mean prompt, which the flash crowd and the restores on idle links request.
pub const MEAN_PROMPT_BLOCKS: usize = 80;
const FLASH_CROWD_SHARE: f64 = 0.5;
const ENGINE_CACHE: ByteSize = ByteSize::gib(16);
/// Traffic that only the engines' caches see, so that they are full.
const ENGINE_WARMUP: Duration = Duration::from_secs(600);
/// The share of a conversation's turns that go to its home client.
const STICKY_SHARE: f64 = 0.9;
/// The time at the peak for which a prompt keeps its rank in [`Workload::ShiftingPopularity`].
const SHIFT_PERIOD: Duration = Duration::from_secs(120);
/// The peak of [`Workload::Agents`] for each client, in blocks per second.
const AGENTS_LOOKUPS_PER_CLIENT: f64 = 75.0;
/// The timeout of its calls, which exceeds the latency bound of its longest prompts.
const AGENTS_DEADLINE: Duration = Duration::from_secs(2);
/// The nodes are all full once they were offered this multiple of their capacity.
const FILL_FACTOR: f64 = 1.2;

/// Returns the parameters of the prompts and arrivals.
pub fn build_parameters(workload: Workload, options: &LinksOptions, seed: u64) -> Tellwick {
    let mut parameters = Tellwick::new(options.get_scale(), seed);
    parameters.client_count = options.count_clients();
    parameters.deadline = options.deadline;
    parameters.prompt_count = options.prompts.unwrap_or(parameters.prompt_count);
    let create_level = |(fanout, block_counts)| PrefixLevel { fanout, block_counts };
    match workload {
        Workload::Shared(block_count) => parameters.shared_leading_blocks = block_count,
        Workload::Zipf(exponent) => parameters.zipf_exponent = exponent,
        Workload::SystemPrompts => parameters.prefix_levels = vec![create_level((8, 4..=40))],
        Workload::Tree => parameters.prefix_levels = PrefixLevel::TREE.into(),
        _ => {}
    }
    parameters
}

/// Blocks that some requests ask for, and their prefix hits in an LRU cache of the nodes' capacity.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    pub requested_blocks: usize,
    pub lru_prefix_blocks: usize,
}

/// The requests of one run. All systems get the same stream for one seed.
pub struct Traffic {
    /// What the nodes hold before the warm-up.
    pub prefill: Vec<Request>,
    /// The traffic so far, as time at the peak rate.
    pub position: Duration,
    /// The arrival time in `requests` of position zero.
    origin: Duration,
    requests: Peekable<RequestStream>,
    parameters: Tellwick,
    model: LruModel,
    /// Blocks that the nodes must still be offered until all of them are full.
    unfilled_blocks: usize,
    random: StdRng,
}

impl Traffic {
    /// `trace` has the requests of [`Workload::Trace`].
    pub fn new(options: &LinksOptions, workload: Workload, trace: &[Request], seed: u64) -> Result<Self> {
        let parameters = build_parameters(workload, options, seed);
        let (prefill, mut requests) = match workload {
            Workload::Conversations => generate_conversations(&parameters)?,
            Workload::StickyConversations | Workload::StickyEngineCache => {
                let (prefill, requests) = generate_conversations(&parameters)?;
                (prefill, route_to_home_clients(requests, STICKY_SHARE, &parameters))
            }
            Workload::ShiftingPopularity => {
                (parameters.generate_prefill()?.collect(), shift_popularity(&parameters, SHIFT_PERIOD)?)
            }
            Workload::Agents => {
                let agents = Agents {
                    client_count: parameters.client_count,
                    tenant_count: options.tenants,
                    lookups_per_second: AGENTS_LOOKUPS_PER_CLIENT * parameters.client_count as f64,
                    deadline: AGENTS_DEADLINE,
                    ..Agents::new(1.0, seed)
                };
                (agents.generate_prefill()?.collect(), agents.generate_requests(Duration::MAX)?)
            }
            Workload::Trace => {
                let requests = repeat_trace(trace.to_vec(), options.trace_copies.get().into(), &parameters);
                (Vec::new(), requests.context("the trace has no full block")?)
            }
            _ => (parameters.generate_prefill()?.collect(), parameters.generate_requests(Duration::MAX)?),
        };
        // Conversations that only the engines saw would be absent from the nodes.
        let origin = if workload == Workload::EngineCache { ENGINE_WARMUP } else { Duration::ZERO };
        if workload.has_engine_caches() {
            let filtered = add_engine_caches(requests, options.count_blocks(ENGINE_CACHE));
            requests = Box::new(filtered.skip_while(move |request| request.arrival < origin));
        }
        // A disk also has the blocks that are in memory.
        let node_bytes = options.node_memory.max(options.node_disk.unwrap_or_default());
        let capacity_blocks = options.count_blocks(node_bytes) * options.count_nodes();
        let mut traffic = Self {
            prefill: Vec::new(),
            position: Duration::ZERO,
            origin,
            requests: requests.peekable(),
            parameters,
            model: LruModel::new(capacity_blocks),
            unfilled_blocks: (capacity_blocks as f64 * FILL_FACTOR) as usize,
            random: StdRng::seed_from_u64(!seed),
        };
        traffic.record_requests(&prefill);
        Ok(Self { prefill, ..traffic })
    }

    pub fn has_filled_nodes(&self) -> bool {
        self.unfilled_blocks == 0
    }

    /// Returns the next requests, which arrive at `load` times the peak from `start` for `duration`.
    pub fn take_requests(&mut self, load: f64, start: Duration, duration: Duration) -> Vec<Request> {
        let first_arrival = self.origin + self.position;
        self.position += duration.mul_f64(load);
        let end = self.origin + self.position;
        let requests = std::iter::from_fn(|| self.requests.next_if(|request| request.arrival < end));
        requests
            .map(|request| Request {
                arrival: start + (request.arrival - first_arrival).div_f64(load),
                ..request
            })
            .collect()
    }

    /// Returns a request at time zero for a prompt that no other request has.
    pub fn create_new_prompt(&mut self) -> Request {
        let segment = TokenSegment {
            id: self.random.random::<u64>() >> 1,
            token_count: MEAN_PROMPT_BLOCKS * BLOCK_TOKENS,
        };
        Request {
            arrival: Duration::ZERO,
            client: self.random.random_range(0..self.parameters.client_count as u64),
            identity: Arc::new(self.parameters.identity.clone()),
            segments: vec![segment],
            deadline: self.parameters.deadline,
            cancel_after: None,
            engine_blocks: 0,
        }
    }

    /// Gives half of `requests` a new prompt in front of their tails, and returns the request that stores it.
    pub fn add_flash_crowd(&mut self, requests: &mut [Request]) -> Request {
        let first_request = self.create_new_prompt();
        for request in requests {
            if self.random.random_bool(FLASH_CROWD_SHARE) {
                request.segments[0] = first_request.segments[0];
            }
        }
        first_request
    }

    /// Passes `requests` through the LRU model. Call it once for all requests that the nodes get, in order.
    pub fn record_requests(&mut self, requests: &[Request]) -> Demand {
        let mut demand = Demand::default();
        for request in requests {
            demand.requested_blocks += request.count_blocks() - request.engine_blocks;
            demand.lru_prefix_blocks += self.model.serve_request(request);
        }
        self.unfilled_blocks =
            self.unfilled_blocks.saturating_sub(demand.requested_blocks - demand.lru_prefix_blocks);
        demand
    }
}
