//! The `kvfence` command.

mod demo;
mod explain;
mod logging;
mod output;
mod purge;
mod serve;
mod signals;
mod snapshot;
mod status;
mod token;
mod top;
mod up;

use std::process::ExitCode;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// A fenced distributed cache of prompt state
#[derive(Parser)]
#[command(version, args_override_self = true)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::LogOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Run the main job on a local cluster, pause a node and print the result
    Demo,
    /// Start a coordinator and nodes on loopback
    Up(up::UpOptions),
    /// Run one cache node
    Node(Box<kvfence_node::NodeConfig>),
    /// Run the embedded membership store
    Coordinator(serve::CoordinatorConfig),
    /// Print the ring and the state of each node
    Status(status::StatusOptions),
    /// Show load, hit rate, memory and epoch of each node, live
    Top(top::TopOptions),
    /// Print the node of each block of a prompt, and why a block misses
    Explain(explain::ExplainOptions),
    /// Print a client token
    Token(token::TokenOptions),
    /// Remove the blocks of a tenant, or of one of its model versions
    Purge(purge::PurgeOptions),
}

fn run_command(arguments: Arguments) -> Result<()> {
    arguments.logging.install_subscriber(match arguments.command {
        Command::Node(_) | Command::Coordinator(_) => "info",
        Command::Up(_) => "warn",
        _ => "error",
    })?;
    kvfence_local::bind_lifetime_to_parent()?;
    kvfence_net::raise_descriptor_limit();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        match arguments.command {
            Command::Demo => tokio::task::spawn_blocking(demo::run_demo).await?,
            Command::Up(options) => up::run_cluster(options, arguments.logging.format_arguments()).await,
            Command::Node(config) => serve::run_node(*config).await,
            Command::Coordinator(options) => serve::run_coordinator(options).await,
            Command::Status(options) => status::print_status(options).await,
            Command::Top(options) => top::run_top(options).await,
            Command::Explain(options) => explain::explain_prompt(options).await,
            Command::Token(options) => token::print_token(options),
            Command::Purge(options) => purge::purge_blocks(options).await,
        }
    });
    // A blocked name lookup must not delay the exit.
    runtime.shutdown_background();
    result
}

fn parse_arguments() -> Result<Arguments, clap::Error> {
    let command = kvfence_node::apply_config_file(Arguments::command(), "node", std::env::args_os())
        .map_err(|error| clap::Error::raw(ErrorKind::InvalidValue, format!("{error:#}\n")))?;
    Arguments::from_arg_matches(&command.try_get_matches()?)
}

fn main() -> ExitCode {
    let arguments = parse_arguments().unwrap_or_else(|error| error.exit());
    let log_format = arguments.logging.log_format;
    match run_command(arguments) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::OutputClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            log_format.report_fatal_error(&error);
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn argument_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }
}
