//! Access patterns that stress eviction and placement. Each one keeps the arrivals and the clients
//! of a [`Tellwick`] workload, and changes the requests' tokens or identity.

use std::collections::{BTreeMap, VecDeque};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::BLOCK_TOKENS;
use crate::request::{Request, RequestStream, TokenSegment};
use crate::state::mix_word;
use crate::tellwick::{PrefixLevel, Tellwick, WorkloadError};

const SCAN_PERIOD_SECONDS: u64 = 20;
const SCAN_SECONDS: u64 = 6;
const SHIFT_PERIOD_SECONDS: u64 = 30;
const RETRY_PERIOD_SECONDS: u64 = 60;
const RETRY_SECONDS: u64 = 20;
const RETRIED_REQUEST_COUNT: usize = 16;
const SYSTEM_PROMPT_BLOCKS: [usize; 8] = [4, 12, 2, 24, 7, 16, 1, 9];
const FIRST_TURN_TOKENS: std::ops::Range<usize> = 2048..24_576;
const LATER_TURN_TOKENS: std::ops::Range<usize> = 256..4096;
const NEXT_TURN_PROBABILITY: f64 = 0.7;
const MAX_TURN_COUNT: usize = 64;

/// A variation of the `tellwick` workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    /// In the last 6 s of every 20 s, nine requests in ten have a prompt that is never used again.
    Scans,
    /// All prompts are replaced every 30 s.
    Shifts,
    /// Each prompt is replaced every 30 s, at a phase of its own.
    Drift,
    /// A request extends a conversation, which continues with a probability of 0.7 after a
    /// log-uniform pause of 1 to 30 s.
    Conversations,
    /// The prompts are requested in turn, which is the worst case of LRU.
    Cycle,
    /// Each prompt starts with one of eight system prompts of 1 to 24 blocks.
    SystemPrompts,
    /// Conversations in which, for 20 s of every 60 s, three requests in four repeat one of the last
    /// 16 new ones.
    Retries,
    /// The model version changes after half of the duration.
    VersionChange,
    /// The prompts start with the shared prefixes of [`PrefixLevel::TREE`].
    Tree,
}

impl FromStr for Pattern {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "scans" => Ok(Self::Scans),
            "shifts" => Ok(Self::Shifts),
            "drift" => Ok(Self::Drift),
            "conversations" => Ok(Self::Conversations),
            "cycle" => Ok(Self::Cycle),
            "system-prompts" => Ok(Self::SystemPrompts),
            "tree" => Ok(Self::Tree),
            "retries" => Ok(Self::Retries),
            "version-change" => Ok(Self::VersionChange),
            _ => Err(
                "expected scans, shifts, drift, conversations, cycle, system-prompts, tree, retries or version-change",
            ),
        }
    }
}

impl Pattern {
    /// Returns the requests that arrive within `duration`.
    pub fn generate_requests(
        self,
        workload: &Tellwick,
        duration: Duration,
    ) -> Result<RequestStream, WorkloadError> {
        let mut workload = workload.clone();
        if self == Self::Tree {
            workload.prefix_levels = PrefixLevel::TREE.into();
        }
        let requests = workload.generate_requests(duration)?;
        let mut random = StdRng::seed_from_u64(mix_word(!workload.request_seed));
        // The segment that follows the shared leading blocks identifies the prompt.
        let prompt_index = usize::from(workload.shared_leading_blocks > 0);
        let mut prompts = workload.generate_prefill()?.collect::<Vec<_>>().into_iter().cycle();
        let mut conversations = Conversations::default();
        let system_prompt_seed = mix_word(workload.prompt_seed);
        let mut recent_segments = VecDeque::<Vec<TokenSegment>>::new();
        let mut next_identity = workload.identity.clone();
        next_identity.model_version += "-next";
        let next_identity = Arc::new(next_identity);
        Ok(Box::new(requests.map(move |mut request| {
            let seconds = request.arrival.as_secs();
            let Some(prompt) = request.segments.get_mut(prompt_index) else { return request };
            let derive_id = |id: u64, period: u64| mix_word(id.wrapping_add(period)) >> 1;
            match self {
                Self::Scans => {
                    let is_scanning = seconds % SCAN_PERIOD_SECONDS >= SCAN_PERIOD_SECONDS - SCAN_SECONDS;
                    if is_scanning && random.random_bool(0.9) {
                        prompt.id = random.random::<u64>() >> 1;
                    }
                }
                Self::Shifts => prompt.id = derive_id(prompt.id, seconds / SHIFT_PERIOD_SECONDS),
                Self::Drift => {
                    let phase = mix_word(prompt.id) % SHIFT_PERIOD_SECONDS;
                    prompt.id = derive_id(prompt.id, (seconds + phase) / SHIFT_PERIOD_SECONDS);
                }
                Self::Conversations => {
                    request.segments.truncate(prompt_index);
                    conversations.append_turns(&mut request, &mut random);
                }
                Self::Retries => {
                    let is_burst = seconds % RETRY_PERIOD_SECONDS < RETRY_SECONDS;
                    if is_burst && !recent_segments.is_empty() && random.random_bool(0.75) {
                        request
                            .segments
                            .clone_from(&recent_segments[random.random_range(0..recent_segments.len())]);
                    } else {
                        request.segments.truncate(prompt_index);
                        conversations.append_turns(&mut request, &mut random);
                        recent_segments.truncate(RETRIED_REQUEST_COUNT - 1);
                        recent_segments.push_front(request.segments.clone());
                    }
                }
                Self::VersionChange if request.arrival >= duration / 2 => {
                    request.identity = next_identity.clone()
                }
                Self::VersionChange | Self::Tree => {}
                Self::Cycle => {
                    if let Some(&next_prompt) = prompts.next().as_ref().and_then(|next| next.segments.last())
                    {
                        *prompt = next_prompt;
                    }
                }
                Self::SystemPrompts => {
                    let index = mix_word(prompt.id) as usize % SYSTEM_PROMPT_BLOCKS.len();
                    let token_count = (SYSTEM_PROMPT_BLOCKS[index] * BLOCK_TOKENS).min(prompt.token_count);
                    prompt.token_count -= token_count;
                    let id = derive_id(system_prompt_seed, index as u64);
                    request.segments.insert(prompt_index, TokenSegment { id, token_count });
                }
            }
            request
        })))
    }
}

/// The turns of the open conversations, by the time of the next turn and the last turn's id.
#[derive(Default)]
struct Conversations(BTreeMap<(Duration, u64), Vec<TokenSegment>>);

impl Conversations {
    /// Appends the turns of a conversation that is due, or of a new one, and one new turn.
    fn append_turns(&mut self, request: &mut Request, random: &mut StdRng) {
        let due = self.0.first_entry().filter(|entry| entry.key().0 <= request.arrival);
        let mut turns = due.map(|entry| entry.remove()).unwrap_or_default();
        let token_range = if turns.is_empty() { FIRST_TURN_TOKENS } else { LATER_TURN_TOKENS };
        let id = random.random::<u64>() >> 1;
        turns.push(TokenSegment { id, token_count: random.random_range(token_range) });
        request.segments.extend(&turns);
        if turns.len() < MAX_TURN_COUNT && random.random_bool(NEXT_TURN_PROBABILITY) {
            let pause = Duration::from_secs_f64(30f64.powf(random.random()));
            self.0.insert((request.arrival + pause, id), turns);
        }
    }
}
