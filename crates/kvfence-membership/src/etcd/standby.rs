//! Keeps one idle connection to each etcd member, however the members are addressed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::transport::{Channel, Endpoint};

use super::connector::{AUTHENTICATION_TIMEOUT, Connector};
use super::session::{MemberConnection, Session, probe_member};
use super::wire::{MEMBER_LIST_METHOD, MemberListResponse};

/// An open standby connection is checked once in this many request timeouts, because a host that loses
/// power does not close it. A closed or missing one is opened again once in every request timeout.
const REFRESH_INTERVAL_FACTOR: u32 = 20;
/// While no connection is missing, the members are listed once in this many request timeouts.
const LIST_INTERVAL_FACTOR: u32 = 2;
/// Proxies close connections that are idle for 30 s or more.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// The new connections with which a keepalive checks the target of one standby connection.
const REACHABILITY_ATTEMPT_COUNT: usize = 4;
/// After this many consecutive refreshes with a missing member, only one in this many searches behind a proxy.
const SEARCH_INTERVAL_FACTOR: u32 = 5;

/// What a refresh has learned.
enum Update {
    /// A new connection to the member with this id.
    Connection(u64, MemberConnection),
    /// The ids of the voting members.
    Members(BTreeSet<u64>),
    /// The connection to the member with this id has failed a check.
    SilentMember(u64),
}

/// When a connection gets keepalives during an outage.
///
/// A proxy turns new connections away both if its health checks fail and if it is cut off from etcd. A connection needs
/// keepalives to outlast the first, and can break because of one in the second. So a node keeps one of each kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeepaliveCondition {
    /// A member answers on a new connection to the target.
    MemberAnswers,
    /// The target accepts or refuses a TCP connection.
    HostAnswers,
}

pub struct StandbyConnections {
    connector: Arc<Connector>,
    keepalive_condition: KeepaliveCondition,
    /// By member id. Each was open before a transaction of the current history was sent.
    connections: BTreeMap<u64, MemberConnection>,
    /// Connections that become standby connections after the next result of a known history.
    opened_connections: BTreeMap<u64, MemberConnection>,
    /// The ids of the voting members, or none before the first refresh.
    member_ids: BTreeSet<u64>,
    /// The members whose connections are open, but failed the last check.
    silent_member_ids: BTreeSet<u64>,
    /// The largest member count so far, or the number of addresses if that is larger. A replacement lowers
    /// the count only until the new member starts.
    expected_member_count: usize,
    refreshes: JoinSet<()>,
    sender: mpsc::UnboundedSender<Update>,
    receiver: mpsc::UnboundedReceiver<Update>,
    refreshed_at: Option<Instant>,
    checked_at: Option<Instant>,
    keepalive_sent_at: Option<Instant>,
    incomplete_refresh_count: u32,
}

impl StandbyConnections {
    pub fn new(connector: Arc<Connector>, keepalive_condition: KeepaliveCondition) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            expected_member_count: connector.addresses.len(),
            connector,
            keepalive_condition,
            connections: BTreeMap::new(),
            opened_connections: BTreeMap::new(),
            member_ids: BTreeSet::new(),
            silent_member_ids: BTreeSet::new(),
            refreshes: JoinSet::new(),
            sender,
            receiver,
            refreshed_at: None,
            checked_at: None,
            keepalive_sent_at: None,
            incomplete_refresh_count: 0,
        }
    }

    pub fn get_member_count(&self) -> usize {
        self.member_ids.len()
    }

    pub fn list_connections(&self) -> impl Iterator<Item = &MemberConnection> {
        self.connections.values()
    }

    /// Collects the connections that have been opened. Call it before sending a transaction.
    pub fn collect_channels(&mut self) {
        while self.refreshes.try_join_next().is_some() {}
        while let Ok(update) = self.receiver.try_recv() {
            self.apply_update(update);
        }
    }

    /// Returns once a connection has been collected. The caller sets the timeout.
    pub async fn wait_for_connection(&mut self) {
        while self.opened_connections.is_empty()
            && let Some(update) = self.receiver.recv().await
        {
            self.apply_update(update);
        }
    }

    fn apply_update(&mut self, update: Update) {
        match update {
            Update::Connection(member_id, connection) => {
                self.silent_member_ids.remove(&member_id);
                self.opened_connections.insert(member_id, connection);
            }
            Update::Members(member_ids) => self.member_ids = member_ids,
            Update::SilentMember(member_id) => _ = self.silent_member_ids.insert(member_id),
        }
    }

    /// Keeps proxies from closing the connections during an outage. Call it after each error.
    pub fn send_keepalives(&mut self) {
        let sent_at = self.checked_at.max(self.keepalive_sent_at);
        if sent_at.is_none_or(|time| time.elapsed() >= self.get_check_interval() / 2) {
            self.keepalive_sent_at = Some(Instant::now());
            while self.refreshes.try_join_next().is_some() {}
            let connections = Vec::from_iter(self.connections.values().cloned());
            self.refreshes.spawn(probe_reachable_connections(
                self.connector.clone(),
                connections,
                self.keepalive_condition,
            ));
        }
    }

    fn get_check_interval(&self) -> Duration {
        MAX_CHECK_INTERVAL.min(self.connector.request_timeout * REFRESH_INTERVAL_FACTOR)
    }

    /// Makes the next refresh check every connection.
    pub fn request_check(&mut self) {
        self.checked_at = None;
    }

    /// Adopts the collected connections, and replaces missing ones in the background. Call it only after a result
    /// whose history is known.
    pub fn refresh_connections(&mut self, session: &Session) {
        self.connections.append(&mut self.opened_connections);
        self.connections.retain(|_, connection| connection.is_open());
        let is_due = |time: Option<Instant>, interval| time.is_none_or(|time| time.elapsed() >= interval);
        self.expected_member_count = self.expected_member_count.max(self.member_ids.len());
        let is_complete = self.list_working_connections().count() >= self.expected_member_count;
        let is_check_due = is_due(self.checked_at, self.get_check_interval());
        if is_complete {
            self.incomplete_refresh_count = 0;
        }
        let interval_factor = if is_complete { LIST_INTERVAL_FACTOR } else { 1 };
        if is_check_due {
            self.checked_at = Some(Instant::now());
            self.silent_member_ids.clear();
        } else if !is_due(self.refreshed_at, self.connector.request_timeout * interval_factor * 9 / 10) {
            // Results are one request timeout apart, so without the margin, jitter would often add an interval.
            return;
        }
        self.refreshed_at = Some(Instant::now());
        self.incomplete_refresh_count += 1;
        let is_search_due = self.incomplete_refresh_count < SEARCH_INTERVAL_FACTOR
            || self.incomplete_refresh_count.is_multiple_of(SEARCH_INTERVAL_FACTOR);
        let refresh = Refresh {
            connector: self.connector.clone(),
            session: session.clone(),
            connections: self
                .list_working_connections()
                .map(|(id, connection)| (*id, connection.clone()))
                .collect(),
            searched_member_count: if is_search_due { self.member_ids.len() } else { 0 },
            sender: self.sender.clone(),
        };
        if is_complete && !is_check_due {
            self.refreshes.spawn(async move { refresh.update_members().await });
        } else {
            self.refreshes.spawn(refresh.open_missing_connections(is_check_due));
        }
    }

    /// The connection to a lost host stays open, also after its member was replaced.
    fn list_working_connections(&self) -> impl Iterator<Item = (&u64, &MemberConnection)> {
        self.connections
            .iter()
            .filter(|(id, _)| self.member_ids.contains(id) && !self.silent_member_ids.contains(id))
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
    sender: mpsc::UnboundedSender<Update>,
}

impl Refresh {
    async fn open_missing_connections(mut self, is_check_due: bool) {
        if is_check_due {
            let checks = self.connections.iter().map(|(id, connection)| {
                find_silent_member(self.connector.clone(), *id, connection.channel.clone())
            });
            for member_id in JoinSet::from_iter(checks).join_all().await.into_iter().flatten() {
                self.connections.remove(&member_id);
                _ = self.sender.send(Update::SilentMember(member_id));
            }
        }
        self.update_members().await;
        let refresh_timeout = self.connector.request_timeout + AUTHENTICATION_TIMEOUT;
        let refresh = Arc::new(self);
        let addresses = refresh.connector.addresses.iter().cloned();
        let attempts = JoinSet::from_iter(addresses.map(|address| refresh.clone().connect_address(address)));
        _ = timeout(refresh_timeout, attempts.join_all()).await;
    }

    /// Nothing else shows that members were added behind a proxy, or replaced without closing their connections.
    async fn update_members(&self) {
        _ = timeout(self.connector.request_timeout, self.list_members(self.session.clone())).await;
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
        let session = Session { channel: connection.channel.clone(), token: self.session.token.clone() };
        let member_id = self.list_members(session).await?;
        if !self.connections.contains_key(&member_id) {
            _ = self.sender.send(Update::Connection(member_id, connection));
        }
        Ok(())
    }

    /// Reports the voting members, and returns the id of the member that answered.
    async fn list_members(&self, mut session: Session) -> Result<u64> {
        let list: MemberListResponse =
            self.connector.call_authenticated(&mut session, MEMBER_LIST_METHOD, ()).await?;
        let voting_members = list.members.iter().filter(|member| !member.is_learner);
        _ = self.sender.send(Update::Members(voting_members.map(|member| member.id).collect()));
        Ok(list.header.unwrap_or_default().member_id)
    }
}

/// Sends a probe on each of `connections` whose target meets `condition`. In a partition, a probe would leave
/// its connection in retransmission backoff, and so delay the proof.
async fn probe_reachable_connections(
    connector: Arc<Connector>,
    connections: Vec<MemberConnection>,
    condition: KeepaliveCondition,
) {
    // A proxy can send each new connection to a member that is down.
    let attempt_count =
        if condition == KeepaliveCondition::HostAnswers { 1 } else { REACHABILITY_ATTEMPT_COUNT };
    let attempts = connections.iter().cycle().take(connections.len() * attempt_count);
    let checks = attempts.map(|connection| {
        let (connector, endpoint, target) =
            (connector.clone(), connection.endpoint.clone(), connection.target);
        timeout(connector.request_timeout, async move {
            if condition == KeepaliveCondition::HostAnswers {
                let error = TcpStream::connect(target).await.err();
                return error
                    .is_none_or(|error| error.kind() == ErrorKind::ConnectionRefused)
                    .then_some(target);
            }
            let channel = MemberConnection::connect(Endpoint::clone(&endpoint), target).await.ok()?.channel;
            let result = probe_member(channel, connector.probe.clone()).await;
            result.err().is_none_or(|error| error.to_string().contains("no leader")).then_some(target)
        })
    });
    let targets =
        BTreeSet::from_iter(JoinSet::from_iter(checks).join_all().await.into_iter().flatten().flatten());
    let probes =
        connections.into_iter().filter(|connection| targets.contains(&connection.target)).map(|connection| {
            timeout(connector.request_timeout, probe_member(connection.channel, connector.probe.clone()))
        });
    JoinSet::from_iter(probes).join_all().await;
}

/// Returns `member_id` unless `channel` answers a probe.
async fn find_silent_member(connector: Arc<Connector>, member_id: u64, channel: Channel) -> Option<u64> {
    let result = timeout(connector.request_timeout, probe_member(channel, connector.probe.clone())).await;
    (!matches!(result, Ok(Ok(())))).then_some(member_id)
}
