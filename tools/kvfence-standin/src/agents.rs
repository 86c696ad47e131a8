//! The `agents` workload: sessions that grow by turns, with pauses from seconds to hours.
//!
//! The lengths and pauses are fitted to public traces of coding agents and of chat. `journal/agents-workload.md`
//! and `journal/disk-retention.md` have the fit.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::BLOCK_TOKENS;
use crate::request::{Request, RequestStream, TokenSegment};
use crate::state::{StandinIdentity, mix_word};
use crate::tellwick::{Tellwick, WorkloadError, check_parameters, select_value};

const AGENT_LOOKUP_SHARE: f64 = 0.73;
const DEFAULT_TENANT_COUNT: usize = 8;
/// The sessions that are open at the start are generated first, in a time that grows with the rate.
const MAX_LOOKUPS_PER_SECOND: f64 = 300_000.0;
const HOUR: Duration = Duration::from_secs(3600);
/// The time, on the generator's clock, of the run's start.
const START: Duration = AGENT.history;

struct SessionKind {
    name: &'static str,
    /// The number of turns is uniform from 1 to this.
    max_turn_count: usize,
    first_turn_tokens: RangeInclusive<usize>,
    later_turn_tokens: RangeInclusive<usize>,
    /// Seconds, each with the share of the pauses that are shorter. Pauses are log-uniform between two points.
    pause_distribution: &'static [(f64, f64)],
    /// Sessions begin this long before the run, so that it starts at its steady rate.
    history: Duration,
}

const AGENT: SessionKind = SessionKind {
    name: "agents",
    max_turn_count: 85,
    first_turn_tokens: 8192..=41_216,
    later_turn_tokens: 256..=7900,
    pause_distribution: &[
        (2.0, 0.0),
        (60.0, 0.817),
        (240.0, 0.940),
        (900.0, 0.979),
        (3600.0, 0.996),
        (21_600.0, 1.0),
    ],
    history: HOUR.saturating_mul(12),
};

const CHAT: SessionKind = SessionKind {
    name: "chat",
    max_turn_count: 5,
    first_turn_tokens: 256..=2950,
    later_turn_tokens: 64..=1564,
    pause_distribution: &[
        (5.0, 0.0),
        (60.0, 0.334),
        (240.0, 0.711),
        (900.0, 0.928),
        (2130.0, 0.991),
        (3600.0, 1.0),
    ],
    history: HOUR.saturating_mul(2),
};

const SINGLE_USE: SessionKind = SessionKind {
    name: "single-use",
    max_turn_count: 1,
    first_turn_tokens: 2048..=14_592,
    history: Duration::ZERO,
    ..CHAT
};

const KINDS: [SessionKind; 3] = [AGENT, CHAT, SINGLE_USE];

impl SessionKind {
    /// Returns the mean of the blocks that all requests of one session look up.
    fn compute_mean_lookups(&self) -> f64 {
        let compute_mean =
            |range: &RangeInclusive<usize>| (range.start() + range.end()) as f64 / 2.0 / BLOCK_TOKENS as f64;
        let max_turn_count = self.max_turn_count as f64;
        // A request loses half a block on average, because its partial last block has no key.
        let request_blocks = compute_mean(&self.first_turn_tokens) - 0.5
            + compute_mean(&self.later_turn_tokens) * (max_turn_count - 1.0) / 3.0;
        request_blocks * (max_turn_count + 1.0) / 2.0
    }

    fn draw_pause(&self, random: &mut StdRng) -> Duration {
        let share: f64 = random.random();
        let index = self.pause_distribution.partition_point(|&(_, shorter_share)| shorter_share <= share);
        let ((low, low_share), (high, high_share)) =
            (self.pause_distribution[index - 1], self.pause_distribution[index]);
        Duration::from_secs_f64(low * (high / low).powf((share - low_share) / (high_share - low_share)))
    }
}

/// The parameters of the `agents` workload.
#[derive(Clone, Debug, PartialEq)]
pub struct Agents {
    /// Client instances. Each request picks one uniformly.
    pub client_count: usize,
    /// Tenants, of which half have agents and the rest chat. Each session picks one of its kind uniformly.
    pub tenant_count: usize,
    /// Requested blocks per second, before `speed`: 73% from agents, and the rest from chat.
    pub lookups_per_second: f64,
    /// Further blocks per second, before `speed`, from tenants that never reuse one.
    pub single_use_blocks_per_second: f64,
    /// Divides all times. The requests and their order stay the same.
    pub speed: f64,
    /// Selects the sessions.
    pub seed: u64,
    /// The timeout of each call.
    pub deadline: Duration,
}

impl Agents {
    /// Returns the clients and the rate of [`Tellwick::new`], in real time and without single-use tenants.
    pub fn new(scale: f64, seed: u64) -> Self {
        let Tellwick { client_count, lookups_per_second, deadline, .. } = Tellwick::new(scale, seed);
        Self {
            client_count,
            tenant_count: DEFAULT_TENANT_COUNT,
            lookups_per_second,
            single_use_blocks_per_second: 0.0,
            speed: 1.0,
            seed,
            deadline,
        }
    }

    /// Returns the last request of each session that is open at the start, oldest first, all at time zero.
    pub fn generate_prefill(&self) -> Result<RequestStream, WorkloadError> {
        let mut generator = Generator::new(self)?;
        let mut sessions: Vec<_> =
            generator.sessions.values().copied().filter(|session| session.turn_count > 0).collect();
        sessions.sort_by_key(|session| session.last_turn_at);
        Ok(Box::new(sessions.into_iter().map(move |session| generator.create_request(&session))))
    }

    /// Returns the requests that arrive within `duration`. The stream is lazy, so `Duration::MAX` is allowed.
    pub fn generate_requests(&self, duration: Duration) -> Result<RequestStream, WorkloadError> {
        let mut generator = Generator::new(self)?;
        let requests = std::iter::repeat_with(move || {
            let session = generator.run_next_turn();
            generator.create_request(&session)
        });
        Ok(Box::new(requests.take_while(move |request| request.arrival < duration)))
    }
}

#[derive(Clone, Copy)]
struct Session {
    kind_index: usize,
    id: u64,
    turn_count: usize,
    final_turn_count: usize,
    last_turn_at: Duration,
}

struct Generator {
    workload: Agents,
    random: StdRng,
    sessions_per_second: [f64; KINDS.len()],
    identities: [Vec<Arc<StandinIdentity>>; KINDS.len()],
    /// The open sessions and the next one of each kind, by the time of their next turn.
    sessions: BTreeMap<(Duration, u64), Session>,
}

impl Generator {
    /// Runs the turns before the start.
    fn new(workload: &Agents) -> Result<Self, WorkloadError> {
        let Agents { lookups_per_second, single_use_blocks_per_second, .. } = *workload;
        check_parameters([
            ("the number of lookups per second", lookups_per_second, 0.001..=MAX_LOOKUPS_PER_SECOND),
            (
                "the number of single-use blocks per second",
                single_use_blocks_per_second,
                0.0..=MAX_LOOKUPS_PER_SECOND,
            ),
            ("the client count", workload.client_count as f64, 1.0..=1e6),
            ("the tenant count", workload.tenant_count as f64, 2.0..=1e5),
            ("the speed", workload.speed, 0.001..=1e9),
        ])?;
        let rates = [
            lookups_per_second * AGENT_LOOKUP_SHARE,
            lookups_per_second * (1.0 - AGENT_LOOKUP_SHARE),
            single_use_blocks_per_second,
        ];
        let half_count = workload.tenant_count / 2;
        let tenant_counts = [half_count, workload.tenant_count - half_count, half_count];
        let create_identities = |kind_index: usize| {
            let create_identity = |index| StandinIdentity {
                tenant: format!("{}-{index}", KINDS[kind_index].name),
                ..StandinIdentity::default()
            };
            (0..tenant_counts[kind_index]).map(create_identity).map(Arc::new).collect()
        };
        let mut generator = Self {
            workload: workload.clone(),
            random: StdRng::seed_from_u64(workload.seed),
            sessions_per_second: std::array::from_fn(|index| {
                rates[index] / KINDS[index].compute_mean_lookups()
            }),
            identities: std::array::from_fn(create_identities),
            sessions: BTreeMap::new(),
        };
        KINDS
            .iter()
            .enumerate()
            .for_each(|(index, kind)| generator.schedule_session(index, START - kind.history));
        while generator.sessions.keys().next().is_some_and(|&(time, _)| time < START) {
            generator.run_next_turn();
        }
        Ok(generator)
    }

    /// Adds the kind's first Poisson arrival after `time`, unless its rate is zero.
    fn schedule_session(&mut self, kind_index: usize, time: Duration) {
        let seconds = -(1.0 - self.random.random::<f64>()).ln() / self.sessions_per_second[kind_index];
        let (id, final_turn_count) =
            (self.random.random(), self.random.random_range(1..=KINDS[kind_index].max_turn_count));
        if let Ok(delay) = Duration::try_from_secs_f64(seconds) {
            let session = Session { kind_index, id, turn_count: 0, final_turn_count, last_turn_at: time };
            self.sessions.insert((time.saturating_add(delay), id), session);
        }
    }

    fn run_next_turn(&mut self) -> Session {
        let ((time, id), session) = self.sessions.pop_first().expect("the next agent is always scheduled");
        if session.turn_count == 0 {
            self.schedule_session(session.kind_index, time);
        }
        let session = Session { turn_count: session.turn_count + 1, last_turn_at: time, ..session };
        if session.turn_count < session.final_turn_count {
            self.sessions
                .insert((time + KINDS[session.kind_index].draw_pause(&mut self.random), id), session);
        }
        session
    }

    fn create_request(&mut self, session: &Session) -> Request {
        let (kind, identities) = (&KINDS[session.kind_index], &self.identities[session.kind_index]);
        let create_segment = |turn_index: usize| {
            let id = mix_word(mix_word(session.id.wrapping_add(turn_index as u64))) >> 1;
            let token_range = if turn_index == 0 { &kind.first_turn_tokens } else { &kind.later_turn_tokens };
            TokenSegment { id, token_count: select_value(token_range, id) }
        };
        Request {
            arrival: session.last_turn_at.saturating_sub(START).div_f64(self.workload.speed),
            client: self.random.random_range(0..self.workload.client_count as u64),
            identity: identities[(session.id % identities.len() as u64) as usize].clone(),
            segments: (0..session.turn_count).map(create_segment).collect(),
            deadline: self.workload.deadline,
            cancel_after: None,
            engine_blocks: 0,
        }
    }
}
