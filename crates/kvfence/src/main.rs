//! The `kvfence` command.

mod check_engine;
mod check_model;
mod clear_host_cache;
mod demo;
mod diagnose;
mod explain;
mod log_format;
mod log_queue;
mod logging;
mod output;
mod purge;
mod secret;
mod serve;
mod signals;
mod snapshot;
mod status;
mod token;
mod top;
mod up;

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::log_format::LogFormat;
use crate::log_queue::LogQueue;
use crate::logging::{LogOptions, WithLogging};

/// A fenced distributed cache of prompt state
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run verified load on a local cluster, pause a node and print the result
    Demo,
    /// Start a coordinator and nodes on loopback
    Up(WithLogging<up::UpOptions>),
    /// Run one cache node
    Node(Box<WithLogging<kvfence_node::NodeConfig>>),
    /// Run the embedded membership store
    Coordinator(WithLogging<serve::CoordinatorConfig>),
    /// Print the ring and the state of each node
    Status(status::StatusOptions),
    /// Show load, hit rate, memory and epoch of each node, live
    Top(top::TopOptions),
    /// Print the likely cause of a tenant's misses, the evidence and the remedy
    Diagnose(diagnose::DiagnoseOptions),
    /// Print the node of each block of a prompt, and why a block misses
    Explain(explain::ExplainOptions),
    /// Check that two engines share state through the cache and answer as one without it
    CheckEngine(check_engine::CheckEngineOptions),
    /// Check whether vLLM's connectors accept a model, without its weights
    CheckModel(check_model::CheckModelOptions),
    /// Print a new cluster secret, or convert a file of plain secrets
    Secret(secret::SecretOptions),
    /// Print a client token, or what a token permits
    Token(token::TokenOptions),
    /// Remove the blocks of a tenant, or of one of its model versions
    Purge(purge::PurgeOptions),
    /// Erase this user's host cache on this machine
    ClearHostCache(clear_host_cache::ClearOptions),
}

impl Command {
    /// Returns the log settings and the default filter of a command that logs.
    fn get_logging(&self) -> Option<(&LogOptions, &'static str)> {
        match self {
            Self::Up(command) => Some((&command.logging, "warn")),
            Self::Node(command) => Some((&command.logging, "info")),
            Self::Coordinator(command) => Some((&command.logging, "info")),
            _ => None,
        }
    }
}

fn run_command(command: Command, log_queue: &LogQueue) -> Result<()> {
    if let Some((logging, default_filter)) = command.get_logging() {
        logging::exit_on_panic(logging.log_format, log_queue.clone());
        logging.install_subscriber(default_filter, log_queue.clone())?;
    }
    kvfence_local::bind_lifetime_to_parent()?;
    kvfence_net::raise_descriptor_limit();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        match command {
            Command::Demo => tokio::task::spawn_blocking(demo::run_demo).await?,
            Command::Up(command) => {
                up::run_cluster(command.options, command.logging.format_arguments()).await
            }
            Command::Node(command) => serve::run_node(command.options, parse_node_config).await,
            Command::Coordinator(command) => serve::run_coordinator(command.options).await,
            Command::Status(options) => status::print_status(options).await,
            Command::Top(options) => top::run_top(options).await,
            Command::Diagnose(options) => diagnose::print_diagnosis(options).await,
            Command::Explain(options) => explain::explain_prompt(options).await,
            Command::CheckEngine(options) => check_engine::check_engines(&options),
            Command::CheckModel(options) => check_model::check_model(options),
            Command::Secret(options) => secret::print_secrets(options),
            Command::Token(options) => token::print_token(options),
            Command::Purge(options) => purge::purge_blocks(options).await,
            Command::ClearHostCache(options) => clear_host_cache::clear_host_cache(options),
        }
    });
    // A blocked name lookup must not delay the exit.
    runtime.shutdown_background();
    result
}

/// Refuses a repeated flag, except for servers, whose launchers let a user's flags override their own.
fn create_command() -> clap::Command {
    Arguments::command().mut_subcommands(|command| {
        let may_override = matches!(command.get_name(), "up" | "node" | "coordinator");
        command.args_override_self(may_override)
    })
}

fn to_usage_error(error: anyhow::Error) -> clap::Error {
    clap::Error::raw(ErrorKind::InvalidValue, format!("{error:#}\n"))
}

/// `config_path` is read instead of the value of `--config`.
fn parse_arguments(config_path: Option<&Path>) -> Result<Arguments, clap::Error> {
    let command = match config_path {
        Some(path) => kvfence_node::apply_config_path(create_command(), "node", path),
        None => kvfence_node::apply_config_file(create_command(), "node", std::env::args_os()),
    };
    let command = command.map_err(to_usage_error)?;
    let arguments = Arguments::from_arg_matches(&command.clone().try_get_matches()?)?;
    if let (Command::Node(node), Some(definition)) = (&arguments.command, command.find_subcommand("node")) {
        serve::check_replaced_lists(&node.options, definition).map_err(to_usage_error)?;
    }
    Ok(arguments)
}

fn parse_node_config(config_path: &Path) -> Result<kvfence_node::NodeConfig> {
    // The last paragraph of clap's message refers to `--help`, and its source repeats the cause.
    let describe_error = |error: clap::Error| {
        let message = error.to_string();
        anyhow::anyhow!(
            "{}",
            message
                .split("\n\nFor more information")
                .next()
                .unwrap_or_default()
                .trim_start_matches("error: ")
        )
    };
    match parse_arguments(Some(config_path)).map_err(describe_error)?.command {
        Command::Node(command) => Ok(command.options),
        _ => anyhow::bail!("the command is not `node`"),
    }
}

fn main() -> ExitCode {
    let Arguments { command } = parse_arguments(None).unwrap_or_else(|error| error.exit());
    let log_format = command.get_logging().map_or(LogFormat::Text, |(logging, _)| logging.log_format);
    let log_queue = LogQueue::start(std::io::stderr(), log_format).expect("the log thread starts");
    let error = run_command(command, &log_queue).err().filter(|error| !error.is::<output::OutputClosed>());
    log_queue.finish(error.as_ref().map(|error| log_format.format_error(&format!("{error:#}"))));
    if error.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn argument_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }
}
