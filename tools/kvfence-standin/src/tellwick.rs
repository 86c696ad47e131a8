//! The built-in workload: shared prompts with Zipf popularity, unique tails and Poisson arrivals.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::BLOCK_TOKENS;
use crate::request::{Request, RequestStream, TokenSegment};
use crate::state::{StandinIdentity, mix_word};

const PROMPT_TOKENS: RangeInclusive<usize> = 8192..=32768;
const MAX_SHARED_BLOCKS: f64 = 64.0;
const MAX_PROMPT_COUNT: f64 = 1e7;
const MAX_CLIENT_COUNT: f64 = 1e6;
const MAX_LOOKUPS_PER_SECOND: f64 = 1e9;

/// A workload parameter is out of range.
#[derive(Debug, thiserror::Error)]
#[error("{name} is {value}; expected a value from {} to {}", range.start(), range.end())]
pub struct WorkloadError {
    name: &'static str,
    value: f64,
    range: RangeInclusive<f64>,
}

/// One level of a tree of shared prefixes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrefixLevel {
    /// The number of children of each prefix of the previous level. A prompt picks one uniformly.
    pub fanout: u64,
    /// The range of a child's length.
    pub block_counts: RangeInclusive<usize>,
}

impl PrefixLevel {
    /// A tree of four levels with 256 leaves.
    pub const TREE: [Self; 4] = [
        Self { fanout: 1, block_counts: 3..=3 },
        Self { fanout: 4, block_counts: 5..=20 },
        Self { fanout: 8, block_counts: 3..=12 },
        Self { fanout: 8, block_counts: 4..=24 },
    ];
}

/// The parameters of the `tellwick` workload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tellwick {
    /// Client instances. Each request picks one uniformly.
    pub client_count: usize,
    /// Shared prompts of 8,192 to 32,768 tokens.
    pub prompt_count: usize,
    /// Requested blocks per second, prompts and tails together.
    pub lookups_per_second: f64,
    /// The share of requested blocks that are unique to their request. At 0, requests have no tail.
    pub unique_fraction: f64,
    /// The popularity of prompt `rank` is proportional to `rank ^ -zipf_exponent`.
    pub zipf_exponent: f64,
    /// Leading blocks that all prompts have in common, at most 64.
    pub shared_leading_blocks: usize,
    /// Shared prefixes that follow those blocks. A prompt that is shorter than its shared prefixes
    /// is extended to one block more.
    pub prefix_levels: Vec<PrefixLevel>,
    /// Selects the prompts.
    pub prompt_seed: u64,
    /// Selects the arrivals and the tails. A cache that has seen the same seed holds the tails too.
    pub request_seed: u64,
    /// The timeout of each call.
    pub deadline: Duration,
    /// The identity of every request.
    pub identity: StandinIdentity,
}

impl Tellwick {
    /// Returns the peak load (400 clients, 2,000 prompts, 30,000 lookups and 4,000 new blocks per
    /// second) with the clients, the prompts and the rate multiplied by `scale`.
    pub fn new(scale: f64, seed: u64) -> Self {
        Self {
            client_count: (400.0 * scale).round().max(1.0) as usize,
            prompt_count: (2000.0 * scale).round().max(1.0) as usize,
            lookups_per_second: 30_000.0 * scale,
            unique_fraction: 4000.0 / 30_000.0,
            zipf_exponent: 1.0,
            shared_leading_blocks: 0,
            prefix_levels: Vec::new(),
            prompt_seed: seed,
            request_seed: seed,
            deadline: Duration::from_secs(1),
            identity: StandinIdentity::default(),
        }
    }

    /// Returns one request without a tail for each prompt, least popular first, all at time zero.
    pub fn generate_prefill(&self) -> Result<RequestStream, WorkloadError> {
        self.validate()?;
        let workload = self.clone();
        let identity = Arc::new(self.identity.clone());
        Ok(Box::new((0..self.prompt_count).rev().map(move |index| Request {
            arrival: Duration::ZERO,
            client: (index % workload.client_count) as u64,
            identity: identity.clone(),
            segments: workload.get_prompt_segments(index),
            deadline: workload.deadline,
            cancel_after: None,
            engine_blocks: 0,
        })))
    }

    /// Returns the requests that arrive within `duration`. The stream is lazy, so `Duration::MAX`
    /// is allowed.
    pub fn generate_requests(&self, duration: Duration) -> Result<RequestStream, WorkloadError> {
        self.validate()?;
        let weights: Vec<f64> =
            (1..=self.prompt_count).map(|rank| (rank as f64).powf(-self.zipf_exponent)).collect();
        let total_weight: f64 = weights.iter().sum();
        let compute_mean = |get_value: &dyn Fn(usize) -> usize| {
            let terms = weights.iter().enumerate();
            let terms =
                terms.map(|(index, weight)| weight * get_value(self.count_prompt_tokens(index)) as f64);
            terms.sum::<f64>() / total_weight
        };
        // The means are weighted by popularity, so that both rates hold for every seed.
        let request_blocks = compute_mean(&|tokens| tokens / BLOCK_TOKENS) / (1.0 - self.unique_fraction);
        let requests_per_second = self.lookups_per_second / request_blocks;
        // A request loses half a block on average, because its partial last block has no key.
        let mean_tail_tokens = (request_blocks + 0.5) * BLOCK_TOKENS as f64 - compute_mean(&|tokens| tokens);
        let max_tail_tokens = ((2.0 * mean_tail_tokens) as usize).max(1);

        let popularity = WeightedIndex::new(weights).expect("the first weight is 1 and none is negative");
        let workload = self.clone();
        let identity = Arc::new(self.identity.clone());
        let mut random = StdRng::seed_from_u64(self.request_seed);
        let mut arrival_seconds = 0.0;
        Ok(Box::new(std::iter::from_fn(move || {
            arrival_seconds -= (1.0 - random.random::<f64>()).ln() / requests_per_second;
            let arrival =
                Duration::try_from_secs_f64(arrival_seconds).ok().filter(|time| *time < duration)?;
            let mut segments = workload.get_prompt_segments(random.sample(&popularity));
            if workload.unique_fraction > 0.0 {
                let token_count = random.random_range(1..=max_tail_tokens);
                segments.push(TokenSegment { id: random.random::<u64>() >> 1, token_count });
            }
            Some(Request {
                arrival,
                client: random.random_range(0..workload.client_count as u64),
                identity: identity.clone(),
                segments,
                deadline: workload.deadline,
                cancel_after: None,
                engine_blocks: 0,
            })
        })))
    }

    /// Returns the 63-bit segment id of prompt `index`.
    fn get_prompt_id(&self, index: usize) -> u64 {
        mix_word(mix_word(mix_word(!self.prompt_seed).wrapping_add(index as u64))) >> 1
    }

    fn count_prompt_tokens(&self, index: usize) -> usize {
        self.get_prompt_segments(index).iter().map(|segment| segment.token_count).sum()
    }

    fn get_prompt_segments(&self, index: usize) -> Vec<TokenSegment> {
        let (prompt_id, mut id) = (self.get_prompt_id(index), self.get_prompt_id(usize::MAX));
        let mut segments = vec![TokenSegment { id, token_count: self.shared_leading_blocks * BLOCK_TOKENS }];
        for level in &self.prefix_levels {
            let child_index = mix_word(mix_word(prompt_id ^ id)) % level.fanout.max(1);
            id = mix_word(mix_word(id).wrapping_add(child_index)) >> 1;
            segments
                .push(TokenSegment { id, token_count: select_value(&level.block_counts, id) * BLOCK_TOKENS });
        }
        let shared_tokens = segments.iter().map(|segment| segment.token_count).sum();
        let own_tokens = select_value(&PROMPT_TOKENS, prompt_id).checked_sub(shared_tokens);
        segments.push(TokenSegment { id: prompt_id, token_count: own_tokens.unwrap_or(BLOCK_TOKENS) });
        segments.retain(|segment| segment.token_count > 0);
        segments
    }

    fn validate(&self) -> Result<(), WorkloadError> {
        check_parameters([
            ("the number of lookups per second", self.lookups_per_second, 0.001..=MAX_LOOKUPS_PER_SECOND),
            ("the client count", self.client_count as f64, 1.0..=MAX_CLIENT_COUNT),
            ("the prompt count", self.prompt_count as f64, 1.0..=MAX_PROMPT_COUNT),
            ("the unique fraction", self.unique_fraction, 0.0..=0.75),
            ("the Zipf exponent", self.zipf_exponent, 0.0..=10.0),
            (
                "the number of shared leading blocks",
                self.shared_leading_blocks as f64,
                0.0..=MAX_SHARED_BLOCKS,
            ),
        ])
    }
}

/// Checks that each named value is in its range.
pub(crate) fn check_parameters(
    parameters: impl IntoIterator<Item = (&'static str, f64, RangeInclusive<f64>)>,
) -> Result<(), WorkloadError> {
    match parameters.into_iter().find(|(_, value, range)| !range.contains(value)) {
        Some((name, value, range)) => Err(WorkloadError { name, value, range }),
        None => Ok(()),
    }
}

pub(crate) fn select_value(range: &RangeInclusive<usize>, hash: u64) -> usize {
    range.start() + hash as usize % (range.end().saturating_sub(*range.start()) + 1)
}
