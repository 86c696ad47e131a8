//! Endless request streams at the rate of a [`Tellwick`] workload.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::BLOCK_TOKENS;
use crate::lru::LruModel;
use crate::request::{Request, RequestStream, TokenSegment};
use crate::state::mix_word;
use crate::tellwick::{Tellwick, WorkloadError};

const FIRST_TURN_BLOCKS: RangeInclusive<usize> = 16..=48;
const LATER_TURN_BLOCKS: RangeInclusive<usize> = 1..=16;
/// A conversation of this length ends, and a new one replaces it.
const FINAL_CONVERSATION_BLOCKS: usize = 128;
/// Turns of each conversation before the stream starts. They give the steady mix of lengths.
const INITIAL_TURN_COUNT: usize = 40;
/// Prompts of similar length that exchange their ranks, which keeps the rate of blocks.
const SHIFT_GROUP_SIZE: usize = 32;

fn draw_interarrival_time(random: &mut StdRng, requests_per_second: f64) -> Duration {
    Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / requests_per_second)
}

fn append_turn<'a>(conversations: &'a mut [Request], random: &mut StdRng) -> &'a Request {
    let conversation = &mut conversations[random.random_range(0..conversations.len())];
    if conversation.count_blocks() >= FINAL_CONVERSATION_BLOCKS {
        conversation.segments.clear();
    }
    let block_counts = if conversation.segments.is_empty() { FIRST_TURN_BLOCKS } else { LATER_TURN_BLOCKS };
    let token_count = random.random_range(block_counts) * BLOCK_TOKENS;
    conversation.segments.push(TokenSegment { id: random.random::<u64>() >> 1, token_count });
    conversation
}

/// Returns one open conversation for each prompt of `workload`, and requests that each extend a
/// random conversation from a random client.
pub fn generate_conversations(workload: &Tellwick) -> Result<(Vec<Request>, RequestStream), WorkloadError> {
    let mut conversations: Vec<Request> = workload.generate_prefill()?.collect();
    let mut random = StdRng::seed_from_u64(workload.request_seed);
    let turn_count = INITIAL_TURN_COUNT * conversations.len();
    let block_count: usize =
        (0..turn_count).map(|_| append_turn(&mut conversations, &mut random).count_blocks()).sum();
    let requests_per_second = workload.lookups_per_second * turn_count as f64 / block_count as f64;
    let (prefill, client_count, mut arrival) =
        (conversations.clone(), workload.client_count as u64, Duration::ZERO);
    let requests = std::iter::repeat_with(move || {
        arrival += draw_interarrival_time(&mut random, requests_per_second);
        let client = random.random_range(0..client_count);
        Request { arrival, client, ..append_turn(&mut conversations, &mut random).clone() }
    });
    Ok((prefill, Box::new(requests)))
}

/// Sends `share` of `requests` to the home client of their first segment, as a router with session
/// affinity does. The others keep their client.
pub fn route_to_home_clients(requests: RequestStream, share: f64, workload: &Tellwick) -> RequestStream {
    let mut random = StdRng::seed_from_u64(mix_word(!workload.request_seed));
    let client_count = workload.client_count as u64;
    Box::new(requests.map(move |request| match request.segments.first() {
        Some(segment) if random.random_bool(share) => {
            Request { client: mix_word(segment.id) % client_count, ..request }
        }
        _ => request,
    }))
}

/// Returns the requests of `workload`, in which each popularity rank passes to another of its prompts
/// once in `period`, at a phase of its own. The prompts must have no shared prefix.
pub fn shift_popularity(workload: &Tellwick, period: Duration) -> Result<RequestStream, WorkloadError> {
    let mut prompts: Vec<TokenSegment> =
        workload.generate_prefill()?.map(|request| request.segments[0]).collect();
    prompts.sort_by_key(|prompt| prompt.token_count);
    let indexes: HashMap<TokenSegment, usize> = prompts.iter().copied().zip(0..).collect();
    Ok(Box::new(workload.generate_requests(Duration::MAX)?.map(move |mut request| {
        let prompt = &mut request.segments[0];
        let (index, phase) = (indexes[prompt], mix_word(prompt.id) as f64 / u64::MAX as f64);
        let group =
            prompts.chunks(SHIFT_GROUP_SIZE).nth(index / SHIFT_GROUP_SIZE).expect("the index is valid");
        let shift_count = (request.arrival.div_duration_f64(period) + phase) as usize;
        *prompt = group[(index % SHIFT_GROUP_SIZE + shift_count) % group.len()];
        request
    })))
}

/// Interleaves `copy_count` evenly staggered copies of `trace` and repeats them, with Poisson
/// arrivals at the rate of `workload`. Each pass of each copy has new tokens behind a request's
/// first segment. More copies lengthen the time between a block's store and its reuse.
///
/// Returns `None` if `trace` has no full block.
pub fn repeat_trace(trace: Vec<Request>, copy_count: usize, workload: &Tellwick) -> Option<RequestStream> {
    let block_count =
        Some(trace.iter().map(Request::count_blocks).sum::<usize>()).filter(|&count| count > 0)?;
    let requests_per_second = workload.lookups_per_second * trace.len() as f64 / block_count as f64;
    let (seed, client_count) = (workload.request_seed, workload.client_count as u64);
    let (mut random, mut arrival) = (StdRng::seed_from_u64(seed), Duration::ZERO);
    Some(Box::new((0..).map(move |index: usize| {
        let copy_index = index % copy_count;
        let position = index / copy_count + copy_index * trace.len() / copy_count;
        let salt =
            mix_word(mix_word(seed).wrapping_add((position / trace.len() * copy_count + copy_index) as u64));
        let mut request = trace[position % trace.len()].clone();
        request.segments.iter_mut().skip(1).for_each(|segment| segment.id = mix_word(segment.id ^ salt) >> 1);
        arrival += draw_interarrival_time(&mut random, requests_per_second);
        Request { arrival, client: request.client.wrapping_add(salt) % client_count, ..request }
    })))
}

/// Puts an LRU cache of `capacity_blocks` in front of each client, and sets [`Request::engine_blocks`].
/// Leaves out the requests that such a cache serves completely.
pub fn add_engine_caches(requests: RequestStream, capacity_blocks: usize) -> RequestStream {
    let mut caches = HashMap::new();
    Box::new(requests.filter_map(move |request| {
        let cache = caches.entry(request.client).or_insert_with(|| LruModel::new(capacity_blocks));
        let engine_blocks = cache.serve_request(&request);
        (engine_blocks < request.count_blocks()).then_some(Request { engine_blocks, ..request })
    }))
}
