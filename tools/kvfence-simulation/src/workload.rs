//! What clients request, and the record of their results.

use std::time::Duration;

use kvfence_client::{Identity, KeyChain, Reason};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// The exponent of the prompts' Zipf popularity.
const ZIPF_EXPONENT: f64 = 1.0;

/// Open-loop requests with Poisson arrivals. Each restores a prompt and a unique tail, and stores what was no hit.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// The tenants and model versions. They all use the same keys, so only the namespace separates their blocks.
    pub namespaces: &'static [(&'static str, &'static str)],
    /// The number of prompts.
    pub prompt_count: usize,
    /// The least and the most blocks of a prompt.
    pub prompt_blocks: (usize, usize),
    /// The least and the most blocks of a tail.
    pub tail_blocks: (usize, usize),
    /// The size of a block on a link.
    pub block_bytes: usize,
    /// The mean time between the requests of one client.
    pub call_interval: Duration,
    /// The timeout of each call.
    pub timeout: Duration,
    /// A request delays its store by this time for each block that it missed.
    pub compute_time_per_block: Duration,
    /// The probability of each variation of a call: a lookup, a slice, `allow_holes` or a cancellation.
    pub variation_probability: f64,
}

impl Workload {
    /// A few small blocks of two tenants, which clients often write again after a fault.
    pub const FEW_BLOCKS: Self = Self {
        namespaces: &[("acme", "v1"), ("acme", "v2"), ("other", "v1")],
        prompt_count: 3,
        prompt_blocks: (1, 3),
        tail_blocks: (0, 0),
        block_bytes: 1024,
        call_interval: Duration::from_millis(400),
        timeout: Duration::from_secs(1),
        compute_time_per_block: Duration::ZERO,
        variation_probability: 0.0,
    };

    /// With 400 clients, the peak of 30,000 block lookups and 4,000 block writes a second.
    pub const PEAK: Self = Self {
        namespaces: &[("acme", "v1")],
        prompt_count: 2000,
        prompt_blocks: (32, 107),
        tail_blocks: (5, 16),
        block_bytes: 2 << 20,
        call_interval: Duration::from_micros(1_066_667),
        timeout: Duration::from_secs(1),
        compute_time_per_block: Duration::ZERO,
        variation_probability: 0.0,
    };
}

/// The result of one call.
#[derive(Clone, Copy, Debug)]
pub struct CallRecord {
    /// Whether the call was a store.
    pub is_store: bool,
    /// The true time of its start.
    pub started_at: Duration,
    /// The true time from its start to its end.
    pub latency: Duration,
    /// The blocks that it named.
    pub requested_blocks: usize,
    /// The leading hits of a read, or the blocks of a store that are committed or have another writer.
    pub successful_blocks: usize,
    /// The reason of the first block of a read that was no hit.
    pub miss_reason: Option<Reason>,
}

/// The clients that share a workload.
pub struct ClientGroup {
    pub workload: Workload,
    /// Multiplies the request rate.
    pub load_factor: f64,
    /// Increases with each change of `load_factor`.
    pub load_version: u64,
    pub records: Vec<CallRecord>,
    identities: Vec<Identity>,
    /// Each prompt's length, and the sum of the weights up to it.
    prompts: Vec<(usize, f64)>,
}

impl ClientGroup {
    pub fn new(workload: Workload, random: &mut SmallRng) -> Self {
        let identities = workload.namespaces.iter().map(|(tenant, model_version)| {
            let builder = Identity::builder(tenant, model_version, "layout").block_tokens(1);
            builder.block_bytes(workload.block_bytes).build().expect("the identity is valid")
        });
        let prompts = (1..=workload.prompt_count).scan(0.0, |weight_sum, rank| {
            *weight_sum += (rank as f64).powf(-ZIPF_EXPONENT);
            Some((random.random_range(workload.prompt_blocks.0..=workload.prompt_blocks.1), *weight_sum))
        });
        Self {
            workload,
            load_factor: 1.0,
            load_version: 0,
            records: Vec::new(),
            identities: identities.collect(),
            prompts: prompts.collect(),
        }
    }

    /// Returns the chains of all prompts, the most popular first.
    pub fn iter_prompts(&self) -> impl Iterator<Item = KeyChain> {
        (0..self.prompts.len()).flat_map(move |index| {
            self.identities.iter().map(move |identity| self.derive_keys(identity, index, []))
        })
    }

    pub fn draw_request(&self, random: &mut SmallRng) -> KeyChain {
        let weight = random.random::<f64>() * self.prompts.last().expect("there are prompts").1;
        let index = self.prompts.partition_point(|&(_, weight_sum)| weight_sum < weight);
        let identity = self.identities.choose(random).expect("there are namespaces");
        let tail_length = random.random_range(self.workload.tail_blocks.0..=self.workload.tail_blocks.1);
        self.derive_keys(identity, index, (0..tail_length).map(|_| random.random()))
    }

    pub fn draw_interval(&self, random: &mut SmallRng) -> Duration {
        self.workload.call_interval.mul_f64(-(1.0 - random.random::<f64>()).ln() / self.load_factor)
    }

    fn derive_keys(
        &self,
        identity: &Identity,
        index: usize,
        tail: impl IntoIterator<Item = u32>,
    ) -> KeyChain {
        let tokens: Vec<_> = std::iter::repeat_n(index as u32, self.prompts[index].0).chain(tail).collect();
        let chain = self.identities[0].derive_keys(&tokens).expect("the chain is short");
        KeyChain::from_parts(identity.clone(), chain.keys().into(), chain.to_parts().2)
    }
}
