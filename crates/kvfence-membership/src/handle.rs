//! What a node asks of its membership thread.

use std::sync::Arc;

use anyhow::{Result, ensure};
use kvfence_core::credential::Secrets;
use kvfence_core::limits::MAX_NAME_BYTES;
use kvfence_core::membership::{
    Config, Fingerprint, Machine, PeerReply, PeerRequest, PurgeError, Statistics,
};
use kvfence_core::message::purge::{PurgeReply, PurgeRequest};
use kvfence_core::ring::RunLayout;
use kvfence_net::{ClientSecurity, Connection, NetError};
use tokio::sync::{mpsc, oneshot, watch};

use crate::driver::{Command, Driver, Publishers};
use crate::fingerprints::{generate_secret, select_secrets};
use crate::hooks::NodeHooks;
use crate::options::MembershipOptions;
use crate::store::StoreClient;

const COMMAND_QUEUE_LENGTH: usize = 256;

/// A handle to the membership thread, which stops without leaving when the last clone is dropped.
#[derive(Clone)]
pub struct Membership {
    commands: mpsc::Sender<Command>,
    security: watch::Sender<ClientSecurity>,
    statistics: watch::Receiver<Statistics>,
    /// The fingerprints that the store has linked to the node's ring; `None` if the store checks secrets itself.
    linked_fingerprints: watch::Receiver<Option<Vec<Fingerprint>>>,
}

impl Membership {
    /// Starts the thread, which joins in the background and retries for as long as it must.
    ///
    /// The node must already listen at `address`. `security` needs `Rights::Member`.
    pub fn start(
        options: MembershipOptions,
        name: &str,
        address: &str,
        weight: u32,
        security: ClientSecurity,
        hooks: Arc<dyn NodeHooks>,
    ) -> Result<Self> {
        for (parameter, value) in [("name", name), ("address", address)] {
            let length = value.len();
            ensure!(
                (1..=MAX_NAME_BYTES).contains(&length),
                "{parameter} has {length} bytes; expected 1 to {MAX_NAME_BYTES}"
            );
        }
        ensure!(weight > 0, "weight is 0; expected at least 1");
        let timing = options.get_timing();
        if timing.member_timeout < options.member_timeout {
            tracing::warn!(
                "--member-timeout is {:?}; using the maximum, {:?}",
                options.member_timeout,
                timing.member_timeout
            );
        }
        let run_layout = RunLayout { run_length: options.run_length };
        let config = Config { name: name.into(), address: address.into(), weight, run_layout, timing };
        let (commands, command_receiver) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let security = watch::Sender::new(security);
        let store = StoreClient::new(&options, timing.request_timeout(), security.subscribe())?;
        let publishers = Publishers {
            statistics: watch::Sender::default(),
            linked_fingerprints: watch::Sender::new((!store.checks_secret()).then(Vec::new)),
        };
        let (statistics, linked_fingerprints) =
            (publishers.statistics.subscribe(), publishers.linked_fingerprints.subscribe());
        let machine = Machine::new(config, rand::random());
        let driver = Driver::new(machine, timing, store, hooks, security.subscribe(), publishers);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = std::thread::Builder::new().name("membership".into());
        thread.spawn(move || runtime.block_on(driver.run(command_receiver)))?;
        Ok(Self { commands, security, statistics, linked_fingerprints })
    }

    /// Purges the whole cluster. Returns once no matching block can pass a client's final check, or earlier with the
    /// cause of the wait. Repetitions with the same `call_id` take effect once.
    pub async fn purge(&self, request: PurgeRequest) -> Result<PurgeReply, PurgeError> {
        self.send_command(|reply| Command::Purge(request, reply)).await.unwrap_or(Err(PurgeError::NotMember))
    }

    /// Starts to take the node through `Transit` to `Standby`. It keeps serving, and does not join again.
    pub async fn start_drain(&self) {
        _ = self.commands.send(Command::Drain).await;
    }

    /// Lets the lease run out and deletes the registration. Running purges then fail with `NotMember`. Gives up about
    /// half a member timeout after the lease, in which case peers remove the node.
    pub async fn leave(&self) {
        self.send_command(Command::Leave).await;
    }

    /// Answers a `Request::Peer`. The caller must have checked that its sender has `Rights::Member`.
    pub async fn handle_peer_request(&self, request: PeerRequest) -> PeerReply {
        self.send_command(|reply| Command::AnswerPeer(request, reply)).await.unwrap_or(PeerReply::Declined)
    }

    /// Replaces the credential for new connections.
    pub fn set_security(&self, security: ClientSecurity) {
        self.security.send_replace(security);
    }

    /// Returns the secrets that the node may accept. In a ring, those are the ones of `secrets` that belong to it: a
    /// client with another ring's token could otherwise store blocks that that ring's purges do not reach.
    pub fn select_accepted_secrets(&self, secrets: &Secrets) -> Secrets {
        let Some(fingerprints) = &*self.linked_fingerprints.borrow() else { return secrets.clone() };
        let has_epoch = self.get_statistics().member_state.is_some();
        select_secrets(secrets, fingerprints)
            .unwrap_or_else(|| if has_epoch { generate_secret() } else { secrets.clone() })
    }

    /// Returns once [`Self::select_accepted_secrets`] may have another result than at this handle's last wait.
    pub async fn wait_for_linked_secrets(&mut self) {
        if self.linked_fingerprints.changed().await.is_err() {
            std::future::pending().await
        }
    }

    /// Opens a connection to another node, with `Rights::Member` and with TLS if the cluster uses it. The caller
    /// sets the timeout.
    pub async fn connect_peer(&self, address: &str) -> Result<Connection, NetError> {
        let security = self.security.borrow().clone();
        Connection::open_as_node(address, &security).await
    }

    /// Returns the phase and the counters.
    pub fn get_statistics(&self) -> Statistics {
        *self.statistics.borrow()
    }

    async fn send_command<T>(&self, build_command: impl FnOnce(oneshot::Sender<T>) -> Command) -> Option<T> {
        let (reply, result) = oneshot::channel();
        self.commands.send(build_command(reply)).await.ok()?;
        result.await.ok()
    }
}
