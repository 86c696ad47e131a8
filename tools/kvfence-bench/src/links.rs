//! `kvfence-bench links`: kvfence and memcached behind rate-limited links, on one machine.

mod clients;
mod delay_line;
mod engine_link;
mod fault;
mod injection;
mod network;
mod options;
mod plot;
mod run;
mod servers;
mod step;
mod summary;
mod timeline;
mod traffic;
mod workload;

use std::process::ExitCode;
use std::time::Instant;
use std::{fs, io};

use anyhow::{Context, Result};
use serde_json::json;

use self::network::Network;
pub use self::options::LinksOptions;
use self::options::Reference;
use self::run::{Run, RunResult};
use crate::worker::write_message;
use crate::workload::read_trace_file;

fn measure_all(options: &LinksOptions) -> Result<Vec<RunResult>> {
    let trace = options.trace.as_ref().map(|path| read_trace_file(path, options.trace_format)).transpose()?;
    let trace = trace.unwrap_or_default();
    for &workload in &options.workload {
        traffic::build_parameters(workload, options, 0).generate_prefill().map(drop)?;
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
                let measure = |is_reference| {
                    let run = Run::start(options, &network, (workload, &trace), (system, is_reference), seed);
                    run.and_then(|run| run.measure(report_progress)).with_context(|| name.clone())
                };
                let mut result = measure(options.reference == Reference::Only)?;
                if options.needs_reference_run() {
                    report_progress(&"repeating the run without the faults");
                    result.add_reference(measure(true)?);
                }
                results.push(result);
            }
        }
    }
    Ok(results)
}

fn run_engine_link(options: &LinksOptions) -> Result<ExitCode> {
    let measurements = engine_link::measure_engine_link(options, |measurement| match options.json {
        true => eprintln!("{measurement}"),
        false => println!("{measurement}"),
    })?;
    if options.json {
        write_message(io::stdout(), &json!({"options": options, "measurements": measurements}))?;
    }
    let wrong_hits: usize = measurements.iter().map(|measurement| measurement.wrong_hits).sum();
    eprintln!("{wrong_hits} wrong hits");
    Ok(if wrong_hits == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs the command. Fails the exit code on a wrong hit, or on a deadline violation of kvfence.
pub fn run_links(options: &LinksOptions) -> Result<ExitCode> {
    options.validate()?;
    if !options.engine_link.is_empty() {
        return run_engine_link(options);
    }
    let results = measure_all(options)?;
    let summaries = summary::summarize_runs(options, &results);
    let wrong_hits: u64 = results.iter().map(|run| run.wrong_hits).sum();
    let late_calls: u64 =
        results.iter().filter(|run| run.system.is_kvfence()).map(|run| run.deadline_violations).sum();
    let lines: String = summaries.iter().map(|summary| format!("{summary}\n")).collect();
    let text = format!(
        "{} nodes, {} hosts, divisor {}, seed {}, {} repeat(s), times in ms; {wrong_hits} wrong hits, {late_calls} late kvfence calls\n{lines}",
        options.count_nodes(),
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
