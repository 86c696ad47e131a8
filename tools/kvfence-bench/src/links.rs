//! `kvfence-bench links`: kvfence and memcached behind rate-limited links, on one machine.

mod clients;
mod network;
mod options;
mod plot;
mod run;
mod servers;
mod step;
mod summary;
mod timeline;
mod traffic;

use std::process::ExitCode;
use std::time::Instant;
use std::{fs, io, thread};

use anyhow::{Context, Result};
use serde_json::json;

use self::network::Network;
pub use self::options::LinksOptions;
use self::run::{Run, RunResult};
use crate::worker::write_message;
use crate::workload::read_trace_file;

/// Calls `function` for each item on a thread of its own.
fn map_in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    function: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| function(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a setup thread panicked")).collect()
    })
}

fn measure_all(options: &LinksOptions) -> Result<Vec<RunResult>> {
    let trace = options.trace.as_ref().map(|path| read_trace_file(path, options.trace_format)).transpose()?;
    let trace = trace.unwrap_or_default();
    for workload in &options.workload {
        workload.build_parameters(options, 0).generate_prefill().map(drop)?;
    }
    for path in options.plot.iter().chain(&options.timeline_plot) {
        fs::File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
    }
    options.log_directory.iter().try_for_each(fs::create_dir_all)?;
    kvfence_net::raise_descriptor_limit();
    let (start, network, mut results) = (Instant::now(), Network::create(options)?, Vec::new());
    for &workload in &options.workload {
        for seed in (u64::from(options.seed)..).take(options.repeats.get().into()) {
            for &system in &options.systems {
                let name = format!("{workload} {}", system.get_name());
                let report_progress = |message: &dyn std::fmt::Display| {
                    eprintln!("{:4}s {name}: {message}", start.elapsed().as_secs())
                };
                let run = Run::start(options, &network, (workload, &trace), system, seed);
                results.push(run.and_then(|run| run.measure(report_progress)).with_context(|| name.clone())?);
            }
        }
    }
    Ok(results)
}

/// Runs the command. Fails the exit code on a wrong hit, or on a deadline violation of kvfence.
pub fn run_links(options: &LinksOptions) -> Result<ExitCode> {
    options.validate()?;
    let results = measure_all(options)?;
    let summaries = summary::summarize_runs(options, &results);
    let wrong_hits: u64 = results.iter().map(|run| run.wrong_hits).sum();
    let late_calls: u64 =
        results.iter().filter(|run| run.system.is_kvfence()).map(|run| run.deadline_violations).sum();
    let lines: String = summaries.iter().map(|summary| format!("{summary}\n")).collect();
    let text = format!(
        "{} nodes, {} hosts, divisor {}, seed {}, {} repeat(s), times in ms; {wrong_hits} wrong hits, {late_calls} late kvfence calls\n{lines}",
        options.nodes,
        options.count_hosts(),
        options.divisor,
        options.seed,
        options.repeats,
    );
    if options.json {
        write_message(io::stdout(), &json!({"options": options, "summaries": summaries, "runs": results}))?;
        eprint!("{text}");
    } else {
        print!("{text}");
    }
    plot::draw_plots(options, &summaries)?;
    Ok(if wrong_hits + late_calls == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
