//! A cluster behind proxies, and prompts with recognizable bytes.

use std::time::{Duration, Instant};

use kvfence_bench::faults::content::{Model, Prompt};
use kvfence_bench::faults::history::{AttemptId, HistoryWriter};
use kvfence_bench::faults::procfs::RunQueueClock;
use kvfence_bench::faults::proxy::{Event, Proxy};
use kvfence_bench::faults::raw_client::RawClient;
use kvfence_bench::faults::testbed::{Testbed, TestbedConfig, wait_until};
use kvfence_client::{Client, ClientConfig, Outcome, Runtime, Status, admin};
use kvfence_core::credential::Claims;
use kvfence_core::ring::Epoch;
use kvfence_standin::generate_tokens;
use tempfile::TempDir;

/// The timeout of calls that are expected to finish.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(30);
pub const MEMBER_TIMEOUT: Duration = Duration::from_secs(2);
const DEADLINE_SLACK: Duration = Duration::from_millis(50);

pub struct Fixture {
    pub testbed: Testbed,
    pub history: HistoryWriter,
    pub directory: TempDir,
}

impl Fixture {
    pub fn start(node_count: usize, memory_bytes: u64) -> Self {
        let directory = TempDir::new().unwrap();
        let history = HistoryWriter::create(directory.path(), "test", 0).unwrap();
        let config =
            TestbedConfig { node_count, memory_bytes, member_timeout: MEMBER_TIMEOUT, ..Default::default() };
        Self {
            testbed: Testbed::start(config, directory.path(), history.clone()).unwrap(),
            history,
            directory,
        }
    }

    /// The proxy in front of the first node.
    pub fn proxy(&self) -> &Proxy {
        &self.testbed.links[0].front
    }

    pub fn create_client(&self) -> Client {
        create_client(self.testbed.create_client_config(Claims::UNRESTRICTED))
    }

    /// Connects to the first node without passing its proxy.
    pub fn connect_raw(&self) -> (RawClient, Epoch) {
        let mut client = self.testbed.connect_directly(0).unwrap();
        let epoch = client.fetch_epoch().unwrap();
        (client, epoch)
    }

    /// Purges through the first node without passing its proxy, and returns the number of removed copies.
    pub fn purge_default_tenant(&self) -> u64 {
        let mut config = self.testbed.create_client_config(Claims::UNRESTRICTED);
        config.seeds = vec![self.testbed.cluster.nodes[0].spec.listen.clone()];
        let tenant = Model::new(0).fields.tenant;
        self.testbed.runtime().block_on(admin::purge(&config, &tenant, None, LONG_TIMEOUT)).unwrap()
    }

    /// Runs `action` and waits until the proxy has counted another `event`.
    pub fn wait_for_event<T>(&self, event: Event, action: impl FnOnce() -> T) -> T {
        let initial_count = self.proxy().get_event_count(event);
        let result = action();
        wait_until("the proxy counts an event", || Ok(self.proxy().get_event_count(event) > initial_count))
            .unwrap();
        result
    }
}

/// Returns a client with one connection per node and no host cache, which never gives up on a silent node early.
pub fn create_client(config: ClientConfig) -> Client {
    let config = ClientConfig {
        connections_per_node: Some(1),
        stall_timeout: LONG_TIMEOUT,
        host_cache_bytes: Some(0),
        ..config
    };
    let client = Client::with_runtime(config, &Runtime::new(Some(1)).unwrap());
    assert!(client.wait_until_ready(LONG_TIMEOUT));
    client
}

/// A prompt and the bytes of one attempt to store it.
pub struct Blocks {
    pub prompt: Prompt,
    pub bytes: Vec<u8>,
}

impl Blocks {
    pub fn new(segment_id: u64, block_count: usize, block_bytes: usize) -> Self {
        Self::for_model(&Model::new(block_bytes), segment_id, block_count)
    }

    pub fn for_model(model: &Model, segment_id: u64, block_count: usize) -> Self {
        let prompt =
            model.create_prompt(&generate_tokens(segment_id, block_count * model.block_tokens)).unwrap();
        Self { bytes: prompt.generate_blocks(AttemptId { process_id: 1, sequence: rand::random() }), prompt }
    }

    pub fn try_store(&self, client: &Client) -> Outcome {
        client.store(&self.prompt.keys, &self.bytes, LONG_TIMEOUT).unwrap()
    }

    #[track_caller]
    pub fn store(&self, client: &Client) {
        let outcome = self.try_store(client);
        assert!(outcome.blocks.iter().all(|block| block.status == Status::Committed), "{outcome:?}");
    }

    /// Restores the prompt and checks that the prefix has this attempt's bytes.
    #[track_caller]
    pub fn restore(&self, client: &Client) -> Outcome {
        let mut buffer = vec![0; self.bytes.len()];
        let outcome = client.restore(&self.prompt.keys, &mut buffer, LONG_TIMEOUT).unwrap();
        self.assert_prefix(&outcome, &buffer);
        outcome
    }

    #[track_caller]
    pub fn assert_prefix(&self, outcome: &Outcome, buffer: &[u8]) {
        let length = outcome.prefix_blocks * self.prompt.get_block_bytes();
        assert!(buffer[..length] == self.bytes[..length], "a hit has wrong bytes: {outcome:?}");
    }

    #[track_caller]
    pub fn assert_absent(&self, client: &Client) {
        assert_eq!(self.restore(client).blocks[0].status, Status::Miss);
        assert_eq!(client.lookup(&self.prompt.keys, LONG_TIMEOUT).blocks[0].status, Status::Miss);
    }
}

/// Checks that `call` returns within `timeout` plus 50 ms, not counting its thread's time without a core.
#[track_caller]
pub fn assert_deadline<T>(timeout: Duration, call: impl FnOnce(Duration) -> T) -> T {
    let clock = RunQueueClock::for_current_thread();
    let (initial_delay, started_at) = (clock.read_delay(), Instant::now());
    let result = call(timeout);
    let (elapsed, delay) = (started_at.elapsed(), Duration::from_micros(clock.read_delay() - initial_delay));
    assert!(
        elapsed <= timeout + DEADLINE_SLACK + delay,
        "returned after {elapsed:?}, {delay:?} without a core"
    );
    result
}
