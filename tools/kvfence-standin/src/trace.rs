//! Readers for the two JSON Lines trace formats.

use std::collections::HashSet;
use std::io::{self, BufRead, Read};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::request::{Request, TokenSegment};
use crate::state::StandinIdentity;

/// The most tokens in one request of a trace.
pub const MAX_REQUEST_TOKENS: usize = 1 << 24;
const MAX_LINE_BYTES: u64 = 16 << 20;
/// The largest timeout, and the longest time from the first request to the last: 30 days.
const MAX_MILLISECONDS: f64 = 30.0 * 86_400_000.0;
/// The largest arrival time, which is above any Unix time in milliseconds.
const MAX_ARRIVAL_MILLISECONDS: f64 = 1e13;
const DEFAULT_DEADLINE_MS: f64 = 1000.0;

const MOONCAKE_BLOCK_TOKENS: usize = 512;
/// The Mooncake format names no clients, so requests rotate over this many.
const MOONCAKE_CLIENT_COUNT: u64 = 400;

/// The format of a trace file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TraceFormat {
    /// `time_ms`, `client`, the identity, `segments`, `deadline_ms` and `cancel_after_ms`.
    #[default]
    Kvfence,
    /// Mooncake's public format: `timestamp`, `input_length` and `hash_ids`.
    Mooncake,
}

impl FromStr for TraceFormat {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "kvfence" => Ok(Self::Kvfence),
            "mooncake" => Ok(Self::Mooncake),
            _ => Err("expected `kvfence` or `mooncake`"),
        }
    }
}

/// A trace line could not be read or is invalid.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {cause}")]
pub struct TraceError {
    /// The line's number, from 1.
    pub line_number: usize,
    /// What is wrong with the line.
    pub cause: String,
}

#[derive(Deserialize)]
struct KvfenceLine {
    time_ms: f64,
    client: u64,
    tenant: String,
    model_version: String,
    layout: String,
    segments: Vec<(u64, usize)>,
    deadline_ms: Option<f64>,
    cancel_after_ms: Option<f64>,
}

#[derive(Deserialize)]
struct MooncakeLine {
    timestamp: f64,
    input_length: usize,
    #[serde(default)]
    output_length: usize,
    hash_ids: Vec<u64>,
}

/// Reads and validates a whole trace, so that a bad line is reported before a run starts. Blank
/// lines, CRLF, a UTF-8 byte order mark and unknown fields are accepted. Arrival times count from the
/// first request, so an excerpt of a trace, or one with Unix times, starts at once.
pub fn read_trace(reader: impl BufRead, format: TraceFormat) -> Result<Vec<Request>, TraceError> {
    match format {
        TraceFormat::Kvfence => {
            let mut identities = HashSet::new();
            read_lines(reader, |line| convert_kvfence_line(line, &mut identities))
        }
        TraceFormat::Mooncake => {
            let identity = Arc::new(StandinIdentity::default());
            let mut requests = read_lines(reader, |line| convert_mooncake_line(line, &identity))?;
            for (request, index) in requests.iter_mut().zip(0..) {
                request.client = index % MOONCAKE_CLIENT_COUNT;
            }
            spread_batches(&mut requests);
            Ok(requests)
        }
    }
}

fn read_lines<Line: DeserializeOwned>(
    mut reader: impl BufRead,
    mut convert_line: impl FnMut(Line) -> Result<Request, String>,
) -> Result<Vec<Request>, TraceError> {
    let mut requests: Vec<Request> = Vec::new();
    let mut text = String::new();
    for line_number in 1.. {
        let build_error = |cause: String| TraceError { line_number, cause };
        text.clear();
        let byte_count = reader.by_ref().take(MAX_LINE_BYTES).read_line(&mut text);
        match byte_count.map_err(|error: io::Error| build_error(error.to_string()))? as u64 {
            0 => break,
            MAX_LINE_BYTES => return Err(build_error(format!("the line exceeds {MAX_LINE_BYTES} bytes"))),
            _ => {}
        }
        let json = text.trim_start_matches('\u{feff}').trim();
        if json.is_empty() {
            continue;
        }
        let line = serde_json::from_str(json).map_err(|error| {
            build_error({
                let cause = error.to_string().replace(" at line 1 column", " at column");
                format!("{cause}; each line must be one request as a JSON object")
            })
        })?;
        let request = convert_line(line).map_err(build_error)?;
        if let Some(previous) = requests.last().filter(|previous| previous.arrival > request.arrival) {
            return Err(build_error(format!(
                "the time {:?} is before the previous line's {:?}; sort the trace by time",
                request.arrival, previous.arrival
            )));
        }
        let offset = requests.first().map_or(Duration::ZERO, |first| request.arrival - first.arrival);
        if offset.as_secs_f64() * 1000.0 > MAX_MILLISECONDS {
            return Err(build_error(format!(
                "the time is {offset:?} after the first request's; the limit is {MAX_MILLISECONDS} ms"
            )));
        }
        requests.push(request);
    }
    let start_time = requests.first().map_or(Duration::ZERO, |request| request.arrival);
    requests.iter_mut().for_each(|request| request.arrival -= start_time);
    Ok(requests)
}

fn convert_milliseconds(field_name: &str, milliseconds: f64, maximum: f64) -> Result<Duration, String> {
    if !(0.0..=maximum).contains(&milliseconds) {
        return Err(format!("{field_name} is {milliseconds}; expected a value from 0 to {maximum}"));
    }
    Ok(Duration::from_secs_f64(milliseconds / 1000.0))
}

fn check_token_count(token_count: usize) -> Result<(), String> {
    if token_count > MAX_REQUEST_TOKENS {
        return Err(format!("the request has {token_count} tokens; the limit is {MAX_REQUEST_TOKENS}"));
    }
    Ok(())
}

fn convert_kvfence_line(
    line: KvfenceLine,
    identities: &mut HashSet<Arc<StandinIdentity>>,
) -> Result<Request, String> {
    let fields = [("tenant", &line.tenant), ("model_version", &line.model_version), ("layout", &line.layout)];
    if let Some((field_name, _)) = fields.iter().find(|(_, value)| value.is_empty()) {
        return Err(format!("{field_name} is empty"));
    }
    check_token_count(line.segments.iter().fold(0, |total, segment| segment.1.saturating_add(total)))?;
    let identity = StandinIdentity::new(&line.tenant, &line.model_version, &line.layout);
    let identity = identities.get(&identity).cloned().unwrap_or_else(|| Arc::new(identity));
    identities.insert(identity.clone());
    let cancel_after =
        line.cancel_after_ms.map(|value| convert_milliseconds("cancel_after_ms", value, MAX_MILLISECONDS));
    Ok(Request {
        arrival: convert_milliseconds("time_ms", line.time_ms, MAX_ARRIVAL_MILLISECONDS)?,
        client: line.client,
        identity,
        segments: line.segments.iter().map(|&(id, token_count)| TokenSegment { id, token_count }).collect(),
        deadline: convert_milliseconds(
            "deadline_ms",
            line.deadline_ms.unwrap_or(DEFAULT_DEADLINE_MS),
            MAX_MILLISECONDS,
        )?,
        cancel_after: cancel_after.transpose()?,
        engine_blocks: 0,
    })
}

fn convert_mooncake_line(line: MooncakeLine, identity: &Arc<StandinIdentity>) -> Result<Request, String> {
    check_token_count(line.input_length)?;
    if line.hash_ids.len() < line.input_length / MOONCAKE_BLOCK_TOKENS {
        return Err(format!(
            "hash_ids has {} entries, too few for input_length {} at {MOONCAKE_BLOCK_TOKENS} tokens each",
            line.hash_ids.len(),
            line.input_length
        ));
    }
    let max_id_count = line.input_length.saturating_add(line.output_length).div_ceil(MOONCAKE_BLOCK_TOKENS);
    if line.hash_ids.len() > max_id_count {
        return Err(format!(
            "hash_ids has {} entries, too many for input_length {} at {MOONCAKE_BLOCK_TOKENS} tokens each; \
             convert a trace with smaller blocks to the format `kvfence`",
            line.hash_ids.len(),
            line.input_length
        ));
    }
    if line.timestamp.fract() != 0.0 {
        return Err(format!("timestamp is {}; expected whole milliseconds, not seconds", line.timestamp));
    }
    let offsets = (0..line.input_length).step_by(MOONCAKE_BLOCK_TOKENS);
    let segments = line.hash_ids.iter().zip(offsets).map(|(&id, offset)| TokenSegment {
        id,
        token_count: MOONCAKE_BLOCK_TOKENS.min(line.input_length - offset),
    });
    Ok(Request {
        arrival: convert_milliseconds("timestamp", line.timestamp, MAX_ARRIVAL_MILLISECONDS)?,
        client: 0,
        identity: identity.clone(),
        segments: segments.collect(),
        deadline: convert_milliseconds("deadline_ms", DEFAULT_DEADLINE_MS, MAX_MILLISECONDS)?,
        cancel_after: None,
        engine_blocks: 0,
    })
}

/// Mooncake's timestamps are rounded into batches about 3 s apart. Spreads each batch evenly up to
/// the next one; the last batch takes the interval of its predecessor.
fn spread_batches(requests: &mut [Request]) {
    let mut batches = requests.chunk_by_mut(|first, second| first.arrival == second.arrival).peekable();
    let mut interval = Duration::ZERO;
    while let Some(batch) = batches.next() {
        if let Some(next_batch) = batches.peek() {
            interval = next_batch[0].arrival - batch[0].arrival;
        }
        let step = interval / batch.len() as u32;
        for (request, index) in batch.iter_mut().zip(0..) {
            request.arrival += step * index;
        }
    }
}
