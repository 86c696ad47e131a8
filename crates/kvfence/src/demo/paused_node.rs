//! Pauses a node with a request queued, and records what it and the ring do.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kvfence_client::admin::fetch_ring;
use kvfence_client::{ClientConfig, KeyChain, Member};
use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{Batch, Reply, Request, Response};
use kvfence_core::rendezvous::Ranking;
use kvfence_local::{LocalCluster, Process};
use kvfence_net::{Connection, connect};
use tokio::runtime::Handle;
use tokio::time::timeout;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Outlasts the pause, so that the node cannot drop the queued request as expired.
const QUEUED_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct PausedNode<'a> {
    member: Member,
    process: &'a mut Process,
    /// Has only the other nodes as seeds.
    config: ClientConfig,
    connection: Connection,
    paused_at: Instant,
    /// The node's entry in the ring at the last observation.
    current_member: Option<Member>,
    events: Vec<(Duration, String)>,
}

impl<'a> PausedNode<'a> {
    /// Pauses the owner of the first block of `keys`, then sends it a get for that block.
    pub fn pause_owner(
        cluster: &'a mut LocalCluster,
        mut config: ClientConfig,
        keys: &KeyChain,
    ) -> Result<Self> {
        Handle::current().block_on(async {
            let ring = fetch_ring(&config, REQUEST_TIMEOUT).await?;
            let owners = Ranking::new(&ring).find_owners(keys).context("the ring has no member")?;
            let member = ring.members[owners[0]].clone();
            let node = cluster.nodes.iter_mut().find(|node| *node.name == *member.name);
            let process = &mut node.context("the ring has an unknown member")?.process;
            config.seeds.retain(|seed| **seed != *member.address);

            let mut connection =
                timeout(REQUEST_TIMEOUT, connect(&member.address, &config.to_security())).await??;
            process.pause()?;
            let batch = Batch {
                epoch: member.epoch,
                namespace: keys.identity().namespace().clone(),
                keys: vec![keys.keys()[0]],
                context_count: 0,
                timeout: QUEUED_REQUEST_TIMEOUT,
            };
            let request = Request::Get {
                max_wait: batch.timeout,
                batch,
                is_probed: false,
                redirection: Redirection::Forbidden,
            };
            let request_id = connection.sender.allocate_request_id();
            connection.sender.queue(request_id, &request, 0);
            connection.sender.flush().await?;
            let event = "It was paused. A get for a block of the most popular prompt queued in its socket.";
            let (events, current_member) = (vec![(Duration::ZERO, event.into())], Some(member.clone()));
            Ok(Self {
                member,
                process,
                config,
                connection,
                paused_at: Instant::now(),
                current_member,
                events,
            })
        })
    }

    pub fn name(&self) -> &str {
        &self.member.name
    }

    /// Records an event if the node's epoch in the ring has changed.
    pub fn observe_ring(&mut self) {
        let Ok(ring) = Handle::current().block_on(fetch_ring(&self.config, REQUEST_TIMEOUT)) else { return };
        let member = ring.members.iter().find(|member| member.name == self.member.name).cloned();
        let get_epoch = |member: &Option<Member>| member.as_ref().map(|member| member.epoch);
        if get_epoch(&member) != get_epoch(&self.current_member) {
            self.record_event(match member {
                None => "Its peers removed it from the ring, and its keys moved to them.",
                Some(_) => "It rejoined under a new epoch, without its old blocks.",
            });
            self.current_member = member;
        }
    }

    /// Resumes the process and records its answer to the queued get.
    pub fn resume_process(&mut self) -> Result<()> {
        self.process.resume()?;
        let receive_reply = async {
            loop {
                let frame = self.connection.receiver.receive::<Response>().await?;
                if frame.request_id != 0 {
                    return anyhow::Ok(frame.message.reply);
                }
            }
        };
        let answer =
            match Handle::current().block_on(async { timeout(REQUEST_TIMEOUT, receive_reply).await? }) {
                Ok(Reply::Rejected(rejection)) => format!("refused the queued get: {rejection}"),
                Ok(reply) => format!("answered the queued get with {reply:?}"),
                Err(error) => format!("did not answer the queued get: {error}"),
            };
        self.record_event(&format!("It resumed and {answer}."));
        Ok(())
    }

    pub fn describe_events(&self) -> String {
        let lines =
            self.events.iter().map(|(time, event)| format!("\n{:6.1} s  {event}", time.as_secs_f64()));
        format!("What {} did:{}", self.name(), lines.collect::<String>())
    }

    fn record_event(&mut self, event: &str) {
        self.events.push((self.paused_at.elapsed(), event.into()));
    }
}
