//! A client that gets random blocks and puts the missing ones.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use kvfence_core::acceptance::{LeaseEvidence, ReceivedBlock, Violation, accept_hit};
use kvfence_core::checksum::{BlockHasher, Checksum};
use kvfence_core::identity::{Identity, Namespace};
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, CommitOutcome};
use kvfence_core::ring::Ring;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::checker::{BLOCK_BYTES, generate_bytes};
use crate::fault::Defect;
use crate::message::{Call, ClientMessage, Hit, Message, NodeMessage, Upload};
use crate::network::HostId;
use crate::world::{Context, parse_address};

/// The same tokens under two model versions and two tenants.
static BLOCKS: LazyLock<Vec<(Namespace, BlockKey)>> = LazyLock::new(|| {
    let identities = [("acme", "v1"), ("acme", "v2"), ("other", "v1")].map(|(tenant, model_version)| {
        let builder =
            Identity::builder(tenant, model_version, "layout").block_tokens(1).block_bytes(BLOCK_BYTES);
        builder.build().expect("the identity is valid")
    });
    let derive_block = |identity: &Identity| {
        (identity.namespace().clone(), identity.derive_keys(&[7]).expect("one token is valid").keys()[0])
    };
    identities.iter().map(derive_block).collect()
});

pub struct Client {
    host: HostId,
    ring: Arc<Ring>,
    /// The true time at which a node with a lease last offered `ring` or its replacement.
    ring_confirmed_at: Duration,
}

impl Client {
    pub fn new(host: HostId) -> Self {
        Self { host, ring: Arc::default(), ring_confirmed_at: Duration::ZERO }
    }

    pub fn handle_message(&mut self, message: ClientMessage, context: &mut Context) {
        match message {
            ClientMessage::Tick => self.start_call(context),
            ClientMessage::Ring { ring, is_confirmed } => {
                let (offered, current) = (ring.version, self.ring.version);
                let is_older =
                    offered.generation == current.generation && offered.revision < current.revision;
                // A restore lowers the revision, so an unconfirmed ring yields to an older one.
                let now = context.network.now;
                let is_expired = now > self.ring_confirmed_at + context.settings.timing.member_timeout;
                if is_confirmed && (!is_older || is_expired) {
                    (self.ring, self.ring_confirmed_at) = (ring, now);
                }
            }
            ClientMessage::Block(hit) => {
                let mut evidence = build_evidence(&hit);
                if context.has_defect(Defect::CountLeaseFromReceipt) {
                    evidence.sent_at = context.network.read_clock(self.host);
                }
                if self.check_hit(&hit, &evidence, context) == Err(Violation::LeaseExpired) {
                    let (node, sent_at) = (hit.call.node, context.network.read_clock(self.host));
                    context.send_to_node(self.host, node, NodeMessage::Ping { hit, sent_at });
                }
            }
            ClientMessage::Pong { hit, sent_at, grant, commit } => {
                if commit.is_some_and(|commit| commit.id == hit.commit.id)
                    || context.has_defect(Defect::RenewAcrossPurge)
                {
                    let _ = self.check_hit(
                        &hit,
                        &LeaseEvidence { sent_at, grant, ..build_evidence(&hit) },
                        context,
                    );
                }
            }
            ClientMessage::Missing(call) => {
                context.send_to_node(self.host, call.node, NodeMessage::Reserve(call))
            }
            ClientMessage::Reserved { mut call, process_id, reservation, attempt_id } => {
                let mut unsent_bytes = generate_bytes(attempt_id);
                let is_abandoned = context.network.random.random_bool(0.2);
                let commit = (!is_abandoned).then(|| Checksum::compute(&call.key, &unsent_bytes));
                context.checker.attempts[attempt_id].is_commit_possible = !is_abandoned;
                context.network.corrupt_payload(&mut unsent_bytes);
                call.sent_at = context.network.read_clock(self.host);
                let (node, upload) =
                    (call.node, Upload { call, attempt_id, reservation, unsent_bytes, commit });
                context.send_to_node(self.host, node, NodeMessage::Upload { process_id, upload });
            }
            ClientMessage::Committed { call, grant, outcome } => {
                let evidence = LeaseEvidence { expected_epoch: call.epoch, sent_at: call.sent_at, grant };
                let now = context.network.read_clock(self.host);
                if outcome == CommitOutcome::Committed && evidence.accept(&self.ring, now).is_ok() {
                    context.checker.counters.commit_count += 1;
                    context.checker.check_acceptance(grant.epoch);
                }
            }
        }
    }

    /// The client rarely refreshes its ring, so that it often holds a stale one.
    fn start_call(&self, context: &mut Context) {
        let delay = context.network.draw_duration(context.settings.call_interval * 2);
        context.network.schedule(self.host, delay, Message::Client(ClientMessage::Tick));
        let random = &mut context.network.random;
        let Some(member) = self.ring.members.choose(random).filter(|_| !random.random_bool(0.1)) else {
            let node = *context.node_hosts.choose(random).expect("the world has a node");
            return context.send_to_node(self.host, node, NodeMessage::GetRing { client: self.host });
        };
        let (namespace, key) = BLOCKS.choose(random).expect("there are blocks").clone();
        let (node, sent_at) = (parse_address(&member.address), context.network.read_clock(self.host));
        let call = Call { client: self.host, node, epoch: member.epoch, namespace, key, sent_at };
        context.checker.counters.get_count += 1;
        context.send_to_node(self.host, node, NodeMessage::Get(call));
        context.network.draw_pause(self.host);
    }

    fn check_hit(&self, hit: &Hit, evidence: &LeaseEvidence, context: &mut Context) -> Result<(), Violation> {
        let mut hasher = BlockHasher::new(&hit.call.key);
        hasher.update(&hit.bytes);
        let checksum =
            if context.has_defect(Defect::SkipChecksum) { hasher.finish() } else { hit.commit.checksum };
        let block =
            ReceivedBlock { echoed_key: hit.call.key, commit: Commit { checksum, ..hit.commit }, hasher };
        let result =
            accept_hit(&block, BLOCK_BYTES, evidence, &self.ring, context.network.read_clock(self.host));
        match result {
            Ok(()) => context.checker.check_hit(&hit.call, hit.grant.epoch, &hit.bytes),
            Err(_) => context.checker.counters.rejected_hit_count += 1,
        }
        result
    }
}

fn build_evidence(hit: &Hit) -> LeaseEvidence {
    LeaseEvidence { expected_epoch: hit.call.epoch, sent_at: hit.call.sent_at, grant: hit.grant }
}
