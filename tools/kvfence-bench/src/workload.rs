//! The flags that select a request stream.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use kvfence_standin::{Agents, BLOCK_TOKENS, Request, RequestStream, Tellwick, TraceFormat, read_trace};

/// A built-in workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkloadName {
    /// Prompts of 8k to 32k tokens with Zipf popularity, unique tails and Poisson arrivals
    Tellwick,
    /// Sessions of coding agents and of chat, with pauses from seconds to hours
    Agents,
}

/// A trace file or a built-in workload.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    /// JSON Lines trace to read
    #[arg(long, value_name = "FILE", required_unless_present = "workload", conflicts_with_all = [
        "workload", "scale", "clients", "prompts", "rate", "unique_fraction", "zipf_exponent",
        "shared_leading_blocks", "single_use_rate", "tenants",
    ])]
    pub trace: Option<PathBuf>,
    /// Format of the trace: kvfence or mooncake
    #[arg(long, value_name = "FORMAT", default_value = "kvfence", conflicts_with = "workload")]
    pub trace_format: TraceFormat,
    /// Divides the arrival times of the trace, or of the workload agents
    #[arg(long, value_name = "F", default_value_t = 1.0)]
    pub speed: f64,
    /// Built-in workload
    #[arg(long, value_name = "NAME")]
    pub workload: Option<WorkloadName>,
    /// Multiplies the clients (400), the prompts (2,000) and the rate (30,000 lookups/s)
    #[arg(long, value_name = "F", default_value_t = 1.0)]
    pub scale: f64,
    /// Time in which requests arrive [default: 30s, or the whole trace]
    #[arg(long, value_parser = kvfence_node::parse_duration)]
    pub duration: Option<Duration>,
    /// Number of client instances; overrides --scale
    #[arg(long, value_name = "N")]
    pub clients: Option<usize>,
    /// Number of shared prompts; overrides --scale
    #[arg(long, value_name = "N")]
    pub prompts: Option<usize>,
    /// Block lookups per second, before --speed; overrides --scale
    #[arg(long, value_name = "N")]
    pub rate: Option<f64>,
    /// For agents: further blocks per second, before --speed, from tenants that never reuse one
    #[arg(long, value_name = "N")]
    pub single_use_rate: Option<f64>,
    /// For agents: the number of tenants, half with agents and half with chat [default: 8]
    #[arg(long, value_name = "N")]
    pub tenants: Option<usize>,
    /// Share of the requested blocks that are in unique tails [default: 4/30]
    #[arg(long, value_name = "F")]
    pub unique_fraction: Option<f64>,
    /// Exponent of the prompts' Zipf popularity; 0 is uniform
    #[arg(long, value_name = "F", default_value_t = 1.0)]
    pub zipf_exponent: f64,
    /// Leading blocks that all prompts have in common, at most 64
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub shared_leading_blocks: usize,
    /// Selects the prompts, the arrivals and the tails [default: random]
    #[arg(long, value_name = "N", default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Selects other arrivals and tails for the same prompts [default: the seed]
    #[arg(long, value_name = "N")]
    pub request_seed: Option<u64>,
    /// Timeout of each call [default: 1s, or the trace's deadline_ms]
    #[arg(long, value_parser = kvfence_node::parse_duration)]
    pub deadline: Option<Duration>,
}

impl WorkloadOptions {
    /// The length of a built-in workload without `--duration`.
    pub const DEFAULT_DURATION: Duration = Duration::from_secs(30);

    /// Returns the parameters of `tellwick`, if that is selected.
    pub fn get_tellwick(&self) -> Option<Tellwick> {
        self.workload.filter(|&name| name == WorkloadName::Tellwick)?;
        let scaled = Tellwick::new(self.scale, self.seed);
        Some(Tellwick {
            client_count: self.clients.unwrap_or(scaled.client_count),
            prompt_count: self.prompts.unwrap_or(scaled.prompt_count),
            lookups_per_second: self.rate.unwrap_or(scaled.lookups_per_second),
            unique_fraction: self.unique_fraction.unwrap_or(scaled.unique_fraction),
            zipf_exponent: self.zipf_exponent,
            shared_leading_blocks: self.shared_leading_blocks,
            deadline: self.deadline.unwrap_or(scaled.deadline),
            request_seed: self.request_seed.unwrap_or(self.seed),
            ..scaled
        })
    }

    fn get_agents(&self) -> Option<Agents> {
        self.workload.filter(|&name| name == WorkloadName::Agents)?;
        let scaled = Agents::new(self.scale, self.seed);
        Some(Agents {
            client_count: self.clients.unwrap_or(scaled.client_count),
            lookups_per_second: self.rate.unwrap_or(scaled.lookups_per_second),
            tenant_count: self.tenants.unwrap_or(scaled.tenant_count),
            single_use_blocks_per_second: self.single_use_rate.unwrap_or(0.0),
            speed: self.speed,
            deadline: self.deadline.unwrap_or(scaled.deadline),
            ..scaled
        })
    }

    /// Refuses the flags that the selected workload would ignore.
    pub(crate) fn check_flags(&self) -> anyhow::Result<()> {
        let flags = match self.workload {
            None => vec![],
            Some(WorkloadName::Tellwick) => {
                vec![
                    ("speed", self.speed != 1.0),
                    ("single-use-rate", self.single_use_rate.is_some()),
                    ("tenants", self.tenants.is_some()),
                ]
            }
            Some(WorkloadName::Agents) => vec![
                ("prompts", self.prompts.is_some()),
                ("unique-fraction", self.unique_fraction.is_some()),
                ("zipf-exponent", self.zipf_exponent != 1.0),
                ("shared-leading-blocks", self.shared_leading_blocks != 0),
                ("request-seed", self.request_seed.is_some()),
            ],
        };
        flags.into_iter().try_for_each(|(name, is_set)| {
            ensure!(!is_set, "--{name} cannot be used with this --workload");
            Ok(())
        })
    }

    /// Returns the requests that store the built-in workload's prompts or open sessions.
    pub fn load_prefill(&self) -> anyhow::Result<RequestStream> {
        Ok(match self.get_agents() {
            Some(workload) => workload.generate_prefill()?,
            None => self.get_tellwick().context("--prefill needs --workload")?.generate_prefill()?,
        })
    }

    /// Returns the selected requests. A trace is read and validated completely first.
    pub fn load_requests(&self) -> anyhow::Result<RequestStream> {
        self.check_flags()?;
        let duration = self.duration.unwrap_or(Self::DEFAULT_DURATION);
        if let Some(workload) = self.get_tellwick() {
            return Ok(workload.generate_requests(duration)?);
        }
        if let Some(workload) = self.get_agents() {
            return Ok(workload.generate_requests(duration)?);
        }
        let path = self.trace.as_ref().context("expected --trace or --workload")?;
        let speed = self.speed;
        ensure!((1e-3..=1e9).contains(&speed), "--speed is {speed}; expected a value from 0.001 to 1e9");
        let requests = read_trace_file(path, self.trace_format)?;
        let (deadline, duration) = (self.deadline, self.duration.unwrap_or(Duration::MAX));
        let requests = requests.into_iter().map(move |request| Request {
            arrival: request.arrival.div_f64(speed),
            deadline: deadline.unwrap_or(request.deadline),
            ..request
        });
        Ok(Box::new(requests.take_while(move |request| request.arrival < duration)))
    }
}

/// Reads and validates a whole trace, which must have a full block.
pub(crate) fn read_trace_file(path: &Path, format: TraceFormat) -> anyhow::Result<Vec<Request>> {
    let file = File::open(path).with_context(|| format!("cannot open the trace {}", path.display()))?;
    let requests = read_trace(BufReader::new(file), format)
        .with_context(|| format!("cannot read the trace {}", path.display()))?;
    ensure!(!requests.is_empty(), "the trace {} has no request", path.display());
    ensure!(
        requests.iter().any(|request| request.count_blocks() > 0),
        "no request of the trace {} has a full block; lengths are in tokens, and a block has {BLOCK_TOKENS}",
        path.display()
    );
    Ok(requests)
}
