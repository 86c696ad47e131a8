//! The `kvfence-bench` command.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Load generation, peer comparison, cache simulation and fault injection for kvfence.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {}
}

fn main() -> anyhow::Result<ExitCode> {
    Arguments::parse().command.map_or(Ok(ExitCode::FAILURE), run_command)
}
