//! Keeps one idle connection to each etcd member, however the members are addressed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::transport::{Channel, Endpoint};

use super::connector::{AUTHENTICATION_TIMEOUT, Connector};
use super::session::{MemberConnection, Session, probe_member};
use super::wire::{MEMBER_LIST_METHOD, MemberListResponse};

/// An open standby connection is checked once in this many request timeouts, because a host that loses
/// power does not close it. A closed or missing one is opened again once in every request timeout.
const REFRESH_INTERVAL_FACTOR: u32 = 30;
/// After this many consecutive refreshes with a missing member, only one in this many searches behind a proxy.
const SEARCH_INTERVAL_FACTOR: u32 = 5;

/// A new connection, and what its member says about the cluster.
struct OpenedConnection {
    member_id: u64,
    member_count: usize,
    connection: MemberConnection,
}

pub struct StandbyConnections {
    connector: Arc<Connector>,
    /// By member id. Each was open before a transaction of the current history was sent.
    connections: BTreeMap<u64, MemberConnection>,
    /// Connections that become standby connections after the next result of a known history.
    opened_connections: BTreeMap<u64, MemberConnection>,
    /// The number of voting members, or 0 before the first refresh.
    member_count: usize,
    refreshes: JoinSet<()>,
    sender: mpsc::UnboundedSender<OpenedConnection>,
    receiver: mpsc::UnboundedReceiver<OpenedConnection>,
    refreshed_at: Option<Instant>,
    checked_at: Option<Instant>,
    incomplete_refresh_count: u32,
}

impl StandbyConnections {
    pub fn new(connector: Arc<Connector>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            connector,
            connections: BTreeMap::new(),
            opened_connections: BTreeMap::new(),
            member_count: 0,
            refreshes: JoinSet::new(),
            sender,
            receiver,
            refreshed_at: None,
            checked_at: None,
            incomplete_refresh_count: 0,
        }
    }

    pub fn get_member_count(&self) -> usize {
        self.member_count
    }

    pub fn list_connections(&self) -> impl Iterator<Item = &MemberConnection> {
        self.connections.values()
    }

    /// Collects the connections that have been opened. Call it before sending a transaction.
    pub fn collect_channels(&mut self) {
        while self.refreshes.try_join_next().is_some() {}
        while let Ok(opened) = self.receiver.try_recv() {
            self.member_count = opened.member_count;
            self.opened_connections.insert(opened.member_id, opened.connection);
        }
    }

    /// Makes the next refresh check every connection.
    pub fn request_check(&mut self) {
        self.checked_at = None;
    }

    /// Adopts the collected connections, and replaces missing ones in the background. Call it only after a result
    /// whose history is known, which also keeps the connections idle during an outage.
    pub fn refresh_connections(&mut self, session: &Session) {
        self.connections.append(&mut self.opened_connections);
        self.connections.retain(|_, connection| connection.is_open());
        let request_timeout = self.connector.request_timeout;
        let is_due = |time: Option<Instant>, factor| {
            time.is_none_or(|time| time.elapsed() >= request_timeout * factor)
        };
        let is_complete = self.connections.len() >= self.member_count.max(1);
        let is_check_due = is_due(self.checked_at, REFRESH_INTERVAL_FACTOR);
        if is_complete {
            self.incomplete_refresh_count = 0;
        }
        if is_check_due {
            self.checked_at = Some(Instant::now());
        } else if is_complete || !is_due(self.refreshed_at, 1) {
            return;
        }
        self.refreshed_at = Some(Instant::now());
        self.incomplete_refresh_count += 1;
        let is_search_due = self.incomplete_refresh_count < SEARCH_INTERVAL_FACTOR
            || self.incomplete_refresh_count.is_multiple_of(SEARCH_INTERVAL_FACTOR);
        let refresh = Refresh {
            connector: self.connector.clone(),
            session: session.clone(),
            connections: self.connections.clone(),
            searched_member_count: if is_search_due { self.member_count } else { 0 },
            sender: self.sender.clone(),
        };
        self.refreshes.spawn(refresh.open_missing_connections(is_check_due));
    }
}

/// One attempt to connect to the members that have no working standby connection.
struct Refresh {
    connector: Arc<Connector>,
    session: Session,
    /// The connections that need no replacement.
    connections: BTreeMap<u64, MemberConnection>,
    /// The number of members to look for behind a proxy.
    searched_member_count: usize,
    sender: mpsc::UnboundedSender<OpenedConnection>,
}

impl Refresh {
    async fn open_missing_connections(mut self, is_check_due: bool) {
        if is_check_due {
            let checks = self.connections.iter().map(|(id, connection)| {
                find_silent_member(self.connector.clone(), *id, connection.channel.clone())
            });
            for member_id in JoinSet::from_iter(checks).join_all().await.into_iter().flatten() {
                self.connections.remove(&member_id);
            }
        }
        let refresh_timeout = self.connector.request_timeout + AUTHENTICATION_TIMEOUT;
        let refresh = Arc::new(self);
        let addresses = refresh.connector.addresses.iter().cloned();
        let attempts = JoinSet::from_iter(addresses.map(|address| refresh.clone().connect_address(address)));
        _ = timeout(refresh_timeout, attempts.join_all()).await;
    }

    async fn connect_address(self: Arc<Self>, address: String) -> Result<()> {
        let (endpoint, mut targets) = self.connector.resolve_targets(&address).await.inspect_err(
            |error| tracing::debug!(address, %error, "cannot open a standby connection to etcd"),
        )?;
        let member_count = self.searched_member_count;
        let connected = BTreeSet::from_iter(self.connections.values().map(|connection| connection.target));
        if self.connections.len() < member_count && self.connector.may_be_proxy(targets.len(), member_count) {
            targets = targets.repeat(member_count);
        } else {
            targets.retain(|target| !connected.contains(target));
        }
        let attempts =
            targets.into_iter().map(|target| self.clone().connect_target(endpoint.clone(), target));
        JoinSet::from_iter(attempts).join_all().await;
        Ok(())
    }

    async fn connect_target(self: Arc<Self>, endpoint: Endpoint, target: SocketAddr) -> Result<()> {
        // A paused member accepts a connection too, and must keep the one that it has.
        let opening = MemberConnection::open(endpoint, target, self.connector.probe.clone());
        let connection = timeout(self.connector.request_timeout, opening).await??;
        let mut session = Session { channel: connection.channel.clone(), token: self.session.token.clone() };
        let list: MemberListResponse =
            self.connector.call_authenticated(&mut session, MEMBER_LIST_METHOD, ()).await?;
        let member_id = list.header.unwrap_or_default().member_id;
        let member_count = list.members.iter().filter(|member| !member.is_learner).count();
        if !self.connections.contains_key(&member_id) {
            _ = self.sender.send(OpenedConnection { member_id, member_count, connection });
        }
        Ok(())
    }
}

/// Returns `member_id` unless `channel` answers a probe.
async fn find_silent_member(connector: Arc<Connector>, member_id: u64, channel: Channel) -> Option<u64> {
    let result = timeout(connector.request_timeout, probe_member(channel, connector.probe.clone())).await;
    (!matches!(result, Ok(Ok(())))).then_some(member_id)
}
