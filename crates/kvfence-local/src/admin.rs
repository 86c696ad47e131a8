//! Requests to a node's admin address.

use std::time::Duration;

use anyhow::{Context, Result};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the body of `GET http://address/path`. A status other than 2xx is an error.
pub fn fetch_page(address: &str, path: &str) -> Result<String> {
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(REQUEST_TIMEOUT)).build();
    let url = format!("http://{address}{path}");
    let fetch = || config.new_agent().get(&url).call()?.body_mut().read_to_string();
    fetch().with_context(|| format!("cannot get {url}"))
}

/// Returns the value of `series`, such as `kvfence_get_blocks_total{result="hit"}`, in `/metrics`.
pub fn fetch_metric(address: &str, series: &str) -> Result<f64> {
    let page = fetch_page(address, "/metrics")?;
    let value = page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    Ok(value.with_context(|| format!("{address} reports no series {series}"))?.parse()?)
}
