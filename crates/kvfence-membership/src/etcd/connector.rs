//! Opens and authenticates connections to etcd's members.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::transport::{Channel, Endpoint};

use super::options::EtcdOptions;
use super::session::{Session, describe_status, is_request_error, open_channel};
use super::wire::{KeyRange, RANGE_METHOD};

/// The connections to a learner that a node holds at once. A voting member has at most one from each node.
pub const MAX_LEARNER_CONNECTION_COUNT: usize = 256;
/// A connection to a learner is held for this many request timeouts, which outlasts its selection.
const LEARNER_HOLD_FACTOR: u32 = 3;

pub struct Connector {
    /// The entries of `--membership`. Each may lead to several members, as a DNS name or a TCP proxy does.
    pub addresses: Vec<String>,
    pub options: EtcdOptions,
    /// A linearizable read that returns no data.
    pub probe: KeyRange,
    pub request_timeout: Duration,
    /// One permit for each further connection to a learner that may be held.
    pub learner_permits: Arc<Semaphore>,
}

impl Connector {
    /// Returns the connection settings for `address`, and the socket addresses that it resolves to.
    async fn resolve_targets(&self, address: &str) -> Result<(Endpoint, Vec<SocketAddr>)> {
        let owned_address = address.to_owned();
        let endpoint = self.read_files(move |options| options.create_endpoint(&owned_address)).await?;
        Ok((endpoint, kvfence_net::resolve_address(address).await?))
    }

    /// Whether a socket address may lead to several members, if its entry resolves to `target_count` of them.
    fn may_be_proxy(&self, target_count: usize, member_count: usize) -> bool {
        self.addresses.len().max(target_count) < member_count
    }

    /// Returns the first member that answers while it has a leader. Trying members in sequence would spend a
    /// whole `connect_timeout` on a paused one.
    pub async fn select_member(
        self: &Arc<Self>,
        failed_target: Option<SocketAddr>,
        member_count: usize,
        connect_timeout: Duration,
    ) -> Result<(SocketAddr, Channel)> {
        let attempts = self.addresses.iter().cloned().map(|address| {
            let connector = self.clone();
            async move {
                let attempt = connector.select_target(&address, failed_target, member_count);
                let result = timeout(connect_timeout, attempt).await;
                let result = result.ok().context("no answer").flatten();
                result.or_else(|error| bail!("{address}: {}", error.root_cause()))
            }
        });
        let result = find_first_success(attempts.collect()).await;
        result.or_else(|error| bail!("no etcd member is available ({error})"))
    }

    async fn select_target(
        &self,
        address: &str,
        failed_target: Option<SocketAddr>,
        member_count: usize,
    ) -> Result<(SocketAddr, Channel)> {
        let (endpoint, mut targets) = self.resolve_targets(address).await?;
        let has_alternative = self.addresses.len() > 1 || targets.len() > 1;
        let may_be_proxy = self.may_be_proxy(targets.len(), member_count);
        if may_be_proxy {
            targets = targets.repeat(member_count);
        }
        let attempts = targets.into_iter().map(|target| {
            let (endpoint, probe, request_timeout) =
                (endpoint.clone(), self.probe.clone(), self.request_timeout);
            // Before the first result, the member count is unknown.
            let learner_permits = (may_be_proxy || !has_alternative).then(|| self.learner_permits.clone());
            async move {
                if has_alternative && failed_target == Some(target) {
                    sleep(request_timeout / 8).await;
                }
                loop {
                    let channel = open_channel(&endpoint, target, probe.clone()).await?;
                    // A member with a stalled disk answers local reads only, so this lets the other members win.
                    let session = Session { channel: channel.clone(), token: None };
                    let read = session.call::<()>(RANGE_METHOD, probe.clone());
                    let status = match timeout(request_timeout / 4, read).await {
                        // A learner refuses this read sooner than a voting member can answer it.
                        Ok(Err(status)) if !is_request_error(&status) => status,
                        _ => return Ok((target, channel)),
                    };
                    // A proxy that balances by least connections selects a learner until it has as many as a voting member.
                    let permits = learner_permits.clone().filter(|_| status.message().contains("learner"));
                    let Some(permit) = permits.and_then(|permits| permits.try_acquire_owned().ok()) else {
                        return Err(describe_status(status));
                    };
                    tokio::spawn(async move {
                        sleep(request_timeout * LEARNER_HOLD_FACTOR).await;
                        drop((channel, permit));
                    });
                }
            }
        });
        find_first_success(attempts.collect()).await
    }

    /// Runs `read` on another thread, so that a slow file system does not stop the membership thread. At the
    /// thread limit it runs on this one, because the node needs the connection to keep its lease.
    pub async fn read_files<T: Send + 'static>(
        &self,
        read: impl FnOnce(&EtcdOptions) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let (options, thread_read) = (self.options.clone(), read.clone());
        if kvfence_net::spawn_thread("kvfence-etcd", move || _ = sender.send(thread_read(&options))).is_err()
        {
            return read(&self.options);
        }
        let result = timeout(self.request_timeout, receiver).await.ok();
        result.with_context(|| {
            format!("cannot read the etcd credential files within {:?}", self.request_timeout)
        })??
    }
}

/// Returns the first success of `attempts`, or an error with all their causes.
async fn find_first_success<T: 'static>(mut attempts: JoinSet<Result<T>>) -> Result<T> {
    let mut causes = Vec::new();
    while let Some(attempt) = attempts.join_next().await {
        match attempt? {
            Ok(value) => return Ok(value),
            Err(error) => causes.push(error.root_cause().to_string()),
        }
    }
    causes.dedup();
    bail!("{}", causes.join("; "))
}
