//! A process that only records load on a cluster that something else has started.

use std::time::Duration;
use std::{fs, io, iter, thread};

use anyhow::{Context, Result, ensure};
use clap::builder::RangedU64ValueParser;
use kvfence_client::admin::{AdminError, PurgeCall};
use kvfence_client::{ClientConfig, ClusterOptions};
use tokio::task::JoinSet;

use super::FaultsOptions;
use super::history::{Expectation, HistoryWriter, Operation, Record, Span, Status, read_time, to_micros};
use super::load::{Load, Workload};
use super::observer::Observer;

/// The process sends one ring poll in this time, to its seeds in turn.
const OBSERVER_INTERVAL: Duration = Duration::from_millis(5);
pub const PURGED_TENANT: &str = "purged";
pub const EXPIRING_TENANT: &str = "expiring";
pub const PURGE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub struct LoadOptions {
    #[command(flatten, next_help_heading = "Load only")]
    pub cluster: ClusterOptions,
    /// Name of this process in the history
    #[arg(long, default_value = "load")]
    name: String,
    /// Number of client instances
    #[arg(long, default_value_t = 4)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=4096))]
    clients: usize,
    /// Number of those instances that have no host cache; the others use the default one
    #[arg(long, default_value_t = 0)]
    uncached_clients: usize,
    /// Stall timeout of the clients [default: that of the library]
    #[arg(long, value_parser = kvfence_node::parse_duration)]
    stall_timeout: Option<Duration>,
    /// Also use the tenant `purged`, and purge it at this mean interval; needs a token with admin rights
    #[arg(long, value_parser = kvfence_node::parse_duration)]
    purge_interval: Option<Duration>,
    /// Also use the tenant `expiring`, for which the nodes must have this maximum age
    #[arg(long, value_parser = kvfence_node::parse_duration)]
    max_age: Option<Duration>,
    /// The nodes' --outage-limit, for which they may serve after a wipe or restore of the membership store
    #[arg(long, default_value = "5m", value_parser = kvfence_node::parse_duration)]
    outage_limit: Duration,
    /// Number of prompts in use at a time; a fiftieth of them is replaced each second
    #[arg(long, default_value_t = 500)]
    prompts: u64,
    /// Least hit rate of this process's tenant `acme` over the whole run
    #[arg(long, default_value_t = 0.5, value_name = "SHARE")]
    min_hit_rate: f64,
    /// Takes this process id and reads workloads from the standard input until it closes.
    #[arg(long, hide = true)]
    controlled_as: Option<u32>,
}

pub fn run_load(options: &FaultsOptions) -> Result<()> {
    kvfence_local::bind_lifetime_to_parent()?;
    let LoadOptions { clients, uncached_clients, controlled_as, prompts, .. } = options.load;
    ensure!(
        uncached_clients <= clients,
        "--uncached-clients is {uncached_clients}; expected at most {clients}"
    );
    let directory = options.output_directory.as_deref().context("--seeds needs --output-directory")?;
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let history =
        HistoryWriter::create(directory, &options.load.name, controlled_as.unwrap_or_else(rand::random))?;
    kvfence_net::raise_descriptor_limit();
    let mut config = options.load.cluster.create_client_config()?;
    config.stall_timeout = options.load.stall_timeout.unwrap_or(config.stall_timeout);
    let has_host_cache = config.resolve_host_cache()?.is_some() && uncached_clients < clients;
    let mut workload = Workload {
        prompt_count: prompts,
        prompts_per_second: prompts.div_ceil(50),
        request_rate: if controlled_as.is_some() { 0.0 } else { options.request_rate.into() },
        ..Workload::new(options.seed, options.block_bytes.as_u64() as usize)
    };
    let extra_tenants = [
        options.load.purge_interval.and(Some(PURGED_TENANT)),
        options.load.max_age.and(Some(EXPIRING_TENANT)),
    ];
    for tenant in extra_tenants.into_iter().flatten() {
        workload.models.push(workload.models[0].derive_variant(|model| model.fields.tenant = tenant.into()));
    }
    if let Some(max_age) = options.load.max_age {
        history.append(&Record::MaxAge { tenant: EXPIRING_TENANT.into(), max_age: to_micros(max_age) });
    }
    let load = Load::new(&config, clients, uncached_clients, workload.clone(), history.clone())?;
    ensure!(load.wait_until_ready(), "no seed of {:?} offered a ring", config.seeds);
    if controlled_as.is_some() {
        println!("ready");
        let follow_input =
            || io::stdin().lines().try_for_each(|line| load.set_workload(serde_json::from_str(&line?)?));
        return load.run(options.threads, follow_input);
    }
    history.append(&Record::OutageLimit(to_micros(options.load.outage_limit)));
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let observer = Observer::new(config.to_security(), history.clone());
    let interval = OBSERVER_INTERVAL * config.seeds.len() as u32;
    let start_polling = |seed: &String| observer.start_polling(runtime.handle(), seed, interval);
    let _pollers: Vec<_> = config.seeds.iter().map(start_polling).collect();
    load.run(options.threads, || {
        let start = read_time();
        match options.load.purge_interval {
            Some(interval) => {
                runtime.block_on(purge_repeatedly(&config, interval, options.duration, &history))
            }
            None => thread::sleep(options.duration),
        }
        record_expectations(&options.load, &workload, has_host_cache, Span::until_now(start), &history);
        Ok(())
    })
}

/// Requires the hit rate of the first tenant, and hits of every tenant.
fn record_expectations(
    options: &LoadOptions,
    workload: &Workload,
    has_host_cache: bool,
    span: Span,
    history: &HistoryWriter,
) {
    let select_hits = |description: &str, tenant: &str| Expectation {
        process_id: Some(history.process_id()),
        tenant: Some(tenant.to_owned()),
        ..Expectation::new(
            format!("{description} of {tenant} in {}", options.name),
            span,
            Operation::Restore,
            &[Status::Hit],
        )
    };
    let hit_rate = select_hits("hit rate", &workload.models[0].fields.tenant);
    history.append(&Record::Expectation(Expectation { min_share: options.min_hit_rate, ..hit_rate }));
    for model in &workload.models {
        let hits = select_hits(if has_host_cache { "cached hits" } else { "hits" }, &model.fields.tenant);
        history.append(&Record::Expectation(Expectation { is_cached: Some(has_host_cache), ..hits }));
    }
}

/// Purges [`PURGED_TENANT`] for `duration`. A purge that fails promises nothing, so it is only logged.
async fn purge_repeatedly(
    config: &ClientConfig,
    mean_interval: Duration,
    duration: Duration,
    history: &HistoryWriter,
) {
    // A purge whose seed is paused lasts until its timeout, so the next one does not wait for it.
    let mut purges = JoinSet::new();
    let start_purges = async {
        loop {
            tokio::time::sleep(mean_interval.mul_f64(rand::random_range(0.5..1.5))).await;
            let (config, history) = (config.clone(), history.clone());
            purges.spawn(async move {
                let result =
                    purge_and_record(&config, &PurgeCall::new(PURGED_TENANT, None, PURGE_TIMEOUT), &history)
                        .await;
                result.inspect_err(|error| eprintln!("a purge of {PURGED_TENANT} failed: {error}")).is_ok()
            });
        }
    };
    _ = tokio::time::timeout(duration, start_purges).await;
    let purge_count =
        iter::from_fn(|| purges.try_join_next()).filter(|result| matches!(result, Ok(true))).count();
    purges.shutdown().await;
    history.append(&Record::Evidence {
        description: format!("{purge_count} purges returned"),
        is_met: purge_count > 0,
    });
}

/// Purges, and records the purge in `history` if it returns.
pub async fn purge_and_record(
    config: &ClientConfig,
    call: &PurgeCall,
    history: &HistoryWriter,
) -> Result<Span, AdminError> {
    let start = read_time();
    call.run(config, |_| ()).await?;
    let span = Span::until_now(start);
    history.append(&Record::Purge {
        span,
        tenant: call.tenant.to_string(),
        model_version: call.model_version.as_deref().map(Into::into),
    });
    Ok(span)
}
