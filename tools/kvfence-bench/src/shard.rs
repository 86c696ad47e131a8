//! One replay on several machines: each runs a shard of the clients, and `merge` adds their statistics.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::PathBuf;
use std::process::ExitCode;
use std::str::FromStr;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use kvfence_replay::Statistics;

use crate::worker::{read_message, write_message};

/// The clients whose id modulo `count` is `index`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shard {
    index: u64,
    count: u64,
}

impl Shard {
    pub(crate) fn contains(self, client_id: u64) -> bool {
        client_id % self.count == self.index
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT, such as 0/20")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(index < count, "the index is {index}; expected a value below the count, {count}");
        Ok(Self { index, count })
    }
}

/// Waits for `time`, the value of `flag`. Fails if it has passed, because a late shard would not overlap the others.
pub(crate) fn sleep_until(time: Option<SystemTime>, flag: &str) -> Result<()> {
    let delay = time.map_or(Ok(Duration::ZERO), |time| time.duration_since(SystemTime::now()));
    thread::sleep(delay.map_err(|error| anyhow!("the run was ready {:.1?} after {flag}", error.duration()))?);
    Ok(())
}

/// The flags of `merge`.
#[derive(Debug, clap::Args)]
pub struct MergeOptions {
    /// The output of each shard of one run
    #[arg(value_name = "FILE", required = true)]
    paths: Vec<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// Runs the command. Fails the exit code on a wrong hit or a deadline violation.
pub fn run_merge(options: MergeOptions) -> Result<ExitCode> {
    let read_statistics = |path: &PathBuf| {
        let read = || read_message::<Statistics>(BufReader::new(File::open(path)?));
        read().with_context(|| format!("{} is not the output of `replay --shard`", path.display()))
    };
    let mut total = read_statistics(&options.paths[0])?;
    for path in &options.paths[1..] {
        total.merge(&read_statistics(path)?);
    }
    let report = total.build_report();
    if options.json {
        write_message(io::stdout(), &report)?;
    } else {
        println!("{report}");
    }
    Ok(if report.is_correct() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
