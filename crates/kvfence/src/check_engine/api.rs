//! The OpenAI-compatible API and the metrics of one engine.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use ureq::http::{Request, Response};
use ureq::tls::{RootCerts, TlsConfig};
use ureq::{Agent, Body};

use super::metrics::{CacheMetrics, EngineKind, parse_metrics};
use crate::output::escape_control_characters;

/// The most that OpenAI's completions API allows.
const TOP_LOGPROB_COUNT: usize = 5;
const ABORTED_REQUEST_TOKENS: usize = 256;
const MAX_RESPONSE_BYTES: u64 = 64 << 20;
/// The back end in SGLang publishes its counts each second.
const SGLANG_METRICS_DELAY: Duration = Duration::from_millis(1500);

/// A greedy completion.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    pub text: String,
    pub tokens: Vec<String>,
    /// For each token, the log probabilities of the likeliest candidates.
    pub top_logprobs: Vec<BTreeMap<String, f64>>,
    pub prompt_token_count: usize,
}

#[derive(Deserialize)]
struct Completion {
    choices: [Choice; 1],
    usage: Usage,
}

#[derive(Deserialize)]
struct Choice {
    text: String,
    logprobs: Logprobs,
}

#[derive(Deserialize)]
struct Logprobs {
    tokens: Vec<String>,
    top_logprobs: Vec<BTreeMap<String, f64>>,
}

#[derive(Deserialize)]
struct Usage {
    prompt_tokens: usize,
}

pub struct Engine {
    pub name: &'static str,
    pub kind: EngineKind,
    /// Without `/v1`.
    base_url: String,
    model: String,
    api_key: Option<String>,
    timeout: Duration,
    agent: Agent,
}

impl Engine {
    /// Accepts `url` with or without `/v1`. Without `model`, the engine's first model is used.
    pub fn connect(
        name: &'static str,
        url: &str,
        model: Option<String>,
        api_key: Option<String>,
        timeout: Duration,
    ) -> Result<Self> {
        ensure!(
            url.starts_with("http://") || url.starts_with("https://"),
            "the URL of {name} is {url:?}; expected http://HOST:PORT or https://HOST:PORT"
        );
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::PlatformVerifier)
            .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
        // A server can close an idle connection just as a request reuses it.
        let config = Agent::config_builder().max_idle_connections(0).http_status_as_error(false);
        let agent = config.proxy(None).max_redirects(0).tls_config(tls.build()).build().into();
        let base_url = url.trim_end_matches('/').trim_end_matches("/v1").to_owned();
        let engine =
            Self { name, kind: EngineKind::Vllm, base_url, model: String::new(), api_key, timeout, agent };
        let text = engine.fetch_text("/v1/models", None)?;
        let models: Value = serde_json::from_str(&text).unwrap_or_default();
        let model = model.or_else(|| models["data"][0]["id"].as_str().map(str::to_owned));
        let kind = if models["data"][0]["owned_by"] == "sglang" { EngineKind::Sglang } else { engine.kind };
        Ok(Self { kind, model: model.with_context(|| format!("{name} lists no model at {url}"))?, ..engine })
    }

    pub fn complete_prompt(&self, prompt: &str, token_count: usize) -> Result<Answer> {
        let text = self.fetch_text("/v1/completions", Some(&self.build_request(prompt, token_count)))?;
        let Completion { choices: [Choice { text, logprobs: Logprobs { tokens, top_logprobs } }], usage } =
            serde_json::from_str(&text).with_context(|| {
                format!("the answer of {} is no completion with log probabilities", self.name)
            })?;
        ensure!(
            !tokens.is_empty()
                && tokens.len() == top_logprobs.len()
                && top_logprobs.iter().all(|candidates| !candidates.is_empty()),
            "{} did not return log probabilities for each token",
            self.name
        );
        Ok(Answer { text, tokens, top_logprobs, prompt_token_count: usage.prompt_tokens })
    }

    /// Starts a long completion and closes its connection after `delay`.
    pub fn abort_completion(&self, prompt: &str, delay: Duration) -> Result<()> {
        let mut request = self.build_request(prompt, ABORTED_REQUEST_TOKENS);
        request["stream"] = true.into();
        match self.send_request("/v1/completions", Some(&request), delay).and_then(read_text) {
            Err(error) if matches!(error.downcast_ref(), Some(ureq::Error::Timeout(_))) => Ok(()),
            result => result.map(drop).with_context(|| format!("a streamed request to {} failed", self.name)),
        }
    }

    pub fn fetch_metrics(&self) -> Result<CacheMetrics> {
        let text = match self.kind {
            EngineKind::Vllm => {
                // vLLM publishes a connector's counts only with a step.
                self.complete_prompt("1", 2)?;
                self.fetch_text("/metrics", None)?
            }
            EngineKind::Sglang => {
                sleep(SGLANG_METRICS_DELAY);
                self.fetch_text("/metrics", None).context("SGLang has /metrics only with --enable-metrics")?
            }
        };
        Ok(parse_metrics(self.kind, &text))
    }

    fn build_request(&self, prompt: &str, token_count: usize) -> Value {
        json!({
            "model": self.model,
            "prompt": prompt,
            "max_tokens": token_count,
            "temperature": 0,
            "logprobs": TOP_LOGPROB_COUNT,
            "ignore_eos": true,
            // A conversation's next prompt then repeats all generated tokens.
            "skip_special_tokens": false,
        })
    }

    fn fetch_text(&self, path: &str, body: Option<&Value>) -> Result<String> {
        let result = self.send_request(path, body, self.timeout).and_then(read_text);
        result.with_context(|| format!("the request to {} at {}{path} failed", self.name, self.base_url))
    }

    fn send_request(&self, path: &str, body: Option<&Value>, timeout: Duration) -> Result<Response<Body>> {
        let mut builder = Request::builder().uri(format!("{}{path}", self.base_url));
        if let Some(api_key) = &self.api_key {
            builder = builder.header("Authorization", format!("Bearer {}", api_key.trim()));
        }
        if body.is_some() {
            builder = builder.method("POST").header("Content-Type", "application/json");
        }
        let request = builder.body(body.map(Value::to_string).unwrap_or_default())?;
        Ok(self.agent.run(self.agent.configure_request(request).timeout_global(Some(timeout)).build())?)
    }
}

fn read_text(mut response: Response<Body>) -> Result<String> {
    let text = response.body_mut().with_config().limit(MAX_RESPONSE_BYTES).read_to_string()?;
    if !response.status().is_success() {
        bail!("status {}: {:.500}", response.status(), escape_control_characters(&text));
    }
    Ok(text)
}
