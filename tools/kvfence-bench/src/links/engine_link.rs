//! `links --engine-link`: calls that need more than their timeout on the link of their own host.

use std::fmt;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use kvfence_client::stream::{Direction, Event, SlotRing};
use kvfence_client::{Client, ClientConfig, Identity, KeyChain, Outcome};
use kvfence_standin::{BlockSeed, StandinIdentity};
use serde::Serialize;

use super::network::{Network, PAYLOAD_FRACTION};
use super::options::{LinksOptions, System};
use super::servers::Servers;
use crate::parallel::map_in_parallel;

/// The default timeout of a call.
const TIMEOUT: Duration = Duration::from_secs(1);
const SETUP_TIMEOUT: Duration = Duration::from_secs(120);
/// The chains of a case together take this many timeouts on the link.
const OVERSUBSCRIPTION: f64 = 1.5;
/// The time in which the link delivers what was sent before a deadline.
const DRAIN_TIME: Duration = Duration::from_millis(300);
const CONCURRENT_COUNT: usize = 4;
const MAX_SHARD_COUNT: usize = 8;
const SLOT_COUNT: usize = 16;
const BLOCKS_PER_SLOT: usize = 2;

/// How a host makes its calls.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Case {
    OneCall,
    /// Of one client.
    ConcurrentCalls,
    /// One call of each, as from separate engines.
    ConcurrentClients,
    SlotRing,
    /// With tensor parallelism, each client has a part of every block, and the engine uses the shortest prefix.
    FourShards,
    EightShards,
    /// Four shards, each with a slot ring.
    ShardRings,
}

impl Case {
    const ALL: [Self; 7] = [
        Self::OneCall,
        Self::ConcurrentCalls,
        Self::ConcurrentClients,
        Self::SlotRing,
        Self::FourShards,
        Self::EightShards,
        Self::ShardRings,
    ];

    fn count_chains(self) -> usize {
        match self {
            Self::OneCall | Self::SlotRing => 1,
            Self::EightShards => MAX_SHARD_COUNT,
            _ => CONCURRENT_COUNT,
        }
    }

    fn has_shards(self) -> bool {
        matches!(self, Self::FourShards | Self::EightShards | Self::ShardRings)
    }

    fn has_slot_rings(self) -> bool {
        matches!(self, Self::SlotRing | Self::ShardRings)
    }
}

/// The result of one case.
#[derive(Serialize)]
pub struct Measurement {
    block_bytes: usize,
    is_store: bool,
    case: Case,
    /// The sum over the chains, or the shortest prefix of the shards.
    prefix_blocks: usize,
    /// The payload on the host's link, in blocks.
    carried_blocks: f64,
    /// The share of the calls' time in which that link was busy.
    link_use: f64,
    /// For each chain, the results of its blocks in the call.
    call_results: Vec<String>,
    /// The same in the restore that finds out what a store has left on the nodes.
    verification_results: Vec<String>,
    pub wrong_hits: usize,
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} {} {:?}: prefix {} of {:.1} carried blocks ({:.2}), link use {:.2}",
            ByteSize(self.block_bytes as u64),
            if self.is_store { "store" } else { "restore" },
            self.case,
            self.prefix_blocks,
            self.carried_blocks,
            self.prefix_blocks as f64 / self.carried_blocks,
            self.link_use,
        )
    }
}

/// Returns the index ranges of the blocks with equal results, such as `0..27 committed/ok`.
fn describe_results(outcome: &Outcome) -> String {
    let mut end = 0;
    let groups = outcome
        .blocks
        .chunk_by(|first, second| (first.status, first.reason) == (second.status, second.reason));
    let descriptions = groups.map(|blocks| {
        end += blocks.len();
        format!("{}..{end} {}/{}", end - blocks.len(), blocks[0].status, blocks[0].reason)
    });
    Vec::from_iter(descriptions).join(", ")
}

/// A new prompt, and memory for its blocks.
struct Chain {
    keys: KeyChain,
    seeds: Vec<BlockSeed>,
    state: Vec<u8>,
    /// Empty unless the chain moves through a slot ring.
    slots: Vec<Vec<u8>>,
}

impl Chain {
    fn generate(block_bytes: usize, block_count: usize, case: Case) -> Result<Self> {
        let identity =
            Identity::builder("acme", "v1", "fp8").block_tokens(1).block_bytes(block_bytes).build()?;
        let tokens = vec![rand::random(); block_count];
        let seeds = StandinIdentity::new("acme", "v1", "fp8").derive_seeds(&tokens, 1);
        let mut state = vec![0; block_count * block_bytes];
        state.chunks_mut(block_bytes).zip(&seeds).for_each(|(block, seed)| seed.fill_block(block));
        let slot_count = if case.has_slot_rings() { SLOT_COUNT } else { 0 };
        let slots = (0..slot_count).map(|_| vec![1; BLOCKS_PER_SLOT * block_bytes]).collect();
        Ok(Self { keys: identity.derive_keys(&tokens)?, seeds, state, slots })
    }

    fn run_call(&mut self, client: &Client, direction: Direction) -> Result<Outcome> {
        Ok(match direction {
            Direction::Restore => client.restore(&self.keys, &mut self.state, TIMEOUT)?,
            Direction::Store => client.store(&self.keys, &self.state, TIMEOUT)?,
        })
    }

    /// Like [`Self::run_call`], through a ring of slots.
    fn run_stream(&mut self, client: &Arc<Client>, direction: Direction) -> Result<Outcome> {
        let block_bytes = self.keys.identity().block_bytes();
        let slots = std::mem::take(&mut self.slots);
        let ring = SlotRing::new(client.clone(), direction, slots, BLOCKS_PER_SLOT * block_bytes);
        ring.submit(&self.keys, TIMEOUT)?;
        loop {
            let events = ring.receive(SETUP_TIMEOUT);
            ensure!(!events.is_empty(), "the slot ring had no event for {SETUP_TIMEOUT:?}");
            for event in events {
                let mut batch = match event {
                    Event::Batch(batch) => batch,
                    Event::End(_, outcome) => return Ok(outcome),
                };
                let blocks = batch.blocks();
                let state = &mut self.state[blocks.start * block_bytes..blocks.end * block_bytes];
                let slot = &mut batch.buffer_mut()[..state.len()];
                match direction {
                    Direction::Restore => state.copy_from_slice(slot),
                    Direction::Store => slot.copy_from_slice(state),
                }
                ring.release([batch]);
            }
        }
    }

    fn count_wrong_hits(&self, hit_count: usize) -> usize {
        let blocks = self.state.chunks(self.keys.identity().block_bytes()).zip(&self.seeds).take(hit_count);
        blocks.filter(|(block, seed)| !seed.matches_block(block)).count()
    }
}

struct Testbed<'a> {
    network: &'a Network,
    /// Stores and looks up from the router, beside the host's link.
    writer: Client,
    clients: Vec<Arc<Client>>,
}

fn connect_client(servers: &Servers) -> Result<Client> {
    let config = ClientConfig {
        token: Some(servers.token.trim().parse()?),
        host_cache_bytes: Some(0),
        // Otherwise a delay of the machine would end a prefix, also that of a store's verification.
        stall_timeout: SETUP_TIMEOUT,
        ..ClientConfig::new(&servers.addresses)
    };
    let client = Client::new(config)?;
    ensure!(client.wait_until_ready(SETUP_TIMEOUT), "a client got no ring within {SETUP_TIMEOUT:?}");
    Ok(client)
}

impl Testbed<'_> {
    fn read_busy_seconds(&self, direction: Direction) -> Result<f64> {
        let name = if direction == Direction::Store { "host0-out" } else { "host0-in" };
        let link = self.network.read_busy_seconds()?.into_iter().find(|link| link.0 == name);
        Ok(link.context("the first host has no link")?.1)
    }

    fn measure_case(&self, block_bytes: usize, direction: Direction, case: Case) -> Result<Measurement> {
        let (is_store, payload_rate) =
            (direction == Direction::Store, self.network.hosts[0].link_rate * PAYLOAD_FRACTION);
        let chain_count = case.count_chains();
        let part_bytes = if case.has_shards() { block_bytes.div_ceil(chain_count) } else { block_bytes };
        let total_bytes = OVERSUBSCRIPTION * payload_rate * TIMEOUT.as_secs_f64();
        let block_count = (total_bytes as usize).div_ceil(chain_count * part_bytes);
        let mut chains = map_in_parallel(0..chain_count, |_| Chain::generate(part_bytes, block_count, case))?;
        for chain in chains.iter_mut().filter(|_| !is_store) {
            let prefix = self.writer.store(&chain.keys, &chain.state, SETUP_TIMEOUT)?.prefix_blocks;
            ensure!(
                prefix == block_count,
                "only {prefix} of {block_count} blocks were stored; raise --node-memory"
            );
            chain.state.fill(0);
        }
        let (first_seconds, start) = (self.read_busy_seconds(direction)?, Instant::now());
        let outcomes = thread::scope(|scope| {
            let threads = Vec::from_iter(chains.iter_mut().enumerate().map(|(index, chain)| {
                let client = &self.clients[if case == Case::ConcurrentCalls { 0 } else { index }];
                scope.spawn(move || match case.has_slot_rings() {
                    true => chain.run_stream(client, direction),
                    false => chain.run_call(client, direction),
                })
            }));
            threads
                .into_iter()
                .map(|thread| thread.join().expect("a call panicked"))
                .collect::<Result<Vec<_>>>()
        })?;
        let link_use = (self.read_busy_seconds(direction)? - first_seconds) / start.elapsed().as_secs_f64();
        thread::sleep(DRAIN_TIME);
        let carried_bytes = (self.read_busy_seconds(direction)? - first_seconds) * payload_rate;
        let (mut prefixes, mut wrong_hits) = (Vec::new(), 0);
        let (call_results, mut verification_results) =
            (Vec::from_iter(outcomes.iter().map(describe_results)), Vec::new());
        for (chain, mut outcome) in chains.iter_mut().zip(outcomes) {
            if is_store {
                chain.state.fill(0);
                outcome = self.writer.restore(&chain.keys, &mut chain.state, SETUP_TIMEOUT)?;
                verification_results.push(describe_results(&outcome));
            }
            prefixes.push(outcome.prefix_blocks);
            wrong_hits += chain.count_wrong_hits(outcome.prefix_blocks);
        }
        let prefix_blocks =
            if case.has_shards() { prefixes.into_iter().min().unwrap_or(0) } else { prefixes.iter().sum() };
        let carried_blocks = carried_bytes / block_bytes as f64;
        Ok(Measurement {
            block_bytes,
            is_store,
            case,
            prefix_blocks,
            carried_blocks,
            link_use,
            call_results,
            verification_results,
            wrong_hits,
        })
    }
}

/// Measures each case for each block size, and passes each result to `report`.
pub fn measure_engine_link(
    options: &LinksOptions,
    report: impl Fn(&Measurement),
) -> Result<Vec<Measurement>> {
    let network = Network::create(options)?;
    let (programs, node_indexes) = (options.find_programs()?, Vec::from_iter(0..options.count_nodes()));
    let servers = Servers::start(
        options,
        &network,
        (System::KvfenceUncached, &programs),
        &node_indexes,
        options.seed.into(),
    )?;
    network.set_throttled(true)?;
    let mut measurements = Vec::new();
    for size in &options.engine_link {
        // A client's threads inherit the namespace of the thread that creates it.
        let clients = map_in_parallel(0..MAX_SHARD_COUNT, |_| {
            network.hosts[0].enter_namespace()?;
            connect_client(&servers).map(Arc::new)
        })?;
        let testbed = Testbed { network: &network, writer: connect_client(&servers)?, clients };
        for _ in 0..options.repeats.get() {
            for direction in [Direction::Restore, Direction::Store] {
                for case in Case::ALL {
                    measurements.push(testbed.measure_case(
                        (size.0 / options.divisor) as usize,
                        direction,
                        case,
                    )?);
                    report(&measurements[measurements.len() - 1]);
                }
            }
        }
    }
    Ok(measurements)
}
