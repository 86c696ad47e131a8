//! `kvfence check-engine`. `api` talks to an engine, `metrics` reads its adapter's counts, `document` generates
//! prompts, `distance` compares answers, and `scenarios` has the checks.

mod api;
mod distance;
mod document;
mod metrics;
mod scenarios;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;

use self::api::Engine;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct CheckEngineOptions {
    /// OpenAI-compatible address of an idle vLLM or SGLang server that uses the cache; give two
    #[arg(long = "engine", value_name = "URL", required = true)]
    engine_urls: Vec<String>,
    /// Address of a server with the same model and settings, but without the cache
    #[arg(long = "reference", value_name = "URL")]
    reference_url: String,
    /// Model name in requests [default: the first model that each server lists]
    #[arg(long, value_name = "NAME")]
    model: Option<String>,
    /// Length of the shared prefixes; at least three blocks, and 1,000 tokens below the model's limit
    #[arg(long, value_name = "N", default_value_t = 2000, value_parser = value_parser!(u32).range(200..=1_000_000))]
    prompt_tokens: u32,
    /// Time limit for each request
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = kvfence_node::parse_duration)]
    timeout: Duration,
    /// Key for servers that were started with --api-key
    #[arg(long, env = "KVFENCE_ENGINE_API_KEY", value_name = "KEY", hide_env_values = true)]
    api_key: Option<String>,
}

pub fn check_engines(options: &CheckEngineOptions) -> Result<()> {
    let url_count = options.engine_urls.len();
    ensure!(url_count == 2, "found {url_count} --engine options; expected 2");
    let connect = |name, url: &str| {
        Engine::connect(name, url, options.model.clone(), options.api_key.clone(), options.timeout)
    };
    let engines =
        [connect("engine 1", &options.engine_urls[0])?, connect("engine 2", &options.engine_urls[1])?];
    let reference = connect("the reference", &options.reference_url)?;
    scenarios::run_scenarios(&engines, &reference, options.prompt_tokens as usize)?;
    print_line("Passed: the engines share state through kvfence and answer as the reference does.")
}
