//! Nodes that stop running and continue later.

use std::time::Duration;

use anyhow::{Context, Result};
use kvfence_core::credential::Claims;
use kvfence_core::location::{Placement, list_targets};
use kvfence_core::message::{CommitOutcome, Reply, Request};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::{Epoch, Ring};
use kvfence_standin::generate_tokens;

use super::millis;
use crate::faults::content::{Model, Prompt};
use crate::faults::harness::{FAILED_READS, HEALTHY_HIT_RATE, Harness};
use crate::faults::history::{
    AttemptId, Call, Content, Micros, Operation, Record, Run, Span, Status, read_time, to_micros,
};
use crate::faults::proxy::{Event, Faults, Flow};
use crate::faults::raw_client::{RawClient, create_batch, create_get};
use crate::faults::testbed::Links;

const LONG_PAUSE: Duration = Duration::from_secs(20);

/// A get and a commit that wait in a node's socket. The probe makes no check of its own, so the
/// history shows whatever the node answers.
pub(super) struct Probe {
    client: RawClient,
    index: usize,
    epoch: Epoch,
    prompt: Prompt,
    attempts: [AttemptId; 2],
    commit: Request,
    sent_at: Micros,
}

/// Returns a prompt of two blocks, of each of which the member with `epoch` is the first target in a run of its own.
fn find_prompt(model: &Model, ring: &Ring, epoch: Epoch, first_segment_id: u64) -> Result<Prompt> {
    let ranking = Ranking::new(ring);
    let is_first_target = |key| {
        let targets = list_targets(&ranking, Placement::from_run_key(&key));
        targets.first().is_some_and(|&index| ring.members[index].epoch == epoch)
    };
    for segment_id in (first_segment_id..).take(100_000) {
        let prompt = model.create_prompt(&generate_tokens(segment_id, 2 * model.block_tokens))?;
        if prompt.keys.keys().iter().copied().all(is_first_target) {
            return Ok(prompt);
        }
    }
    anyhow::bail!("epoch {epoch} is the first target of no block")
}

impl Probe {
    /// Commits one block on node `index`, and sends the next up to its commit.
    pub fn prepare(harness: &mut Harness, index: usize) -> Result<Self> {
        let mut client = harness.testbed.connect_through_proxy(index, Claims::UNRESTRICTED)?;
        let epoch = client.fetch_epoch()?;
        let sent_at = read_time();
        let model = Model::new(4096).derive_variant(|model| model.fields.tenant = "probe".into());
        let prompt = find_prompt(&model, &harness.testbed.observer.get_ring(), epoch, sent_at)?;
        let attempts = [(); 2].map(|()| AttemptId { process_id: 0, sequence: rand::random() });
        let mut prepare_commit = |position: usize| {
            let block = &prompt.generate_blocks(attempts[position])[position * model.block_bytes..];
            client.prepare_commit(epoch, &prompt.keys.slice(position..=position), &block[..model.block_bytes])
        };
        let (first_commit, commit) = (prepare_commit(0)?, prepare_commit(1)?);
        client.send(&first_commit, &[])?;
        let mut probe = Self { client, index, epoch, prompt, attempts, commit, sent_at };
        let answer = probe.client.receive().ok();
        let status = probe.record_answer(harness, Operation::Store, 0, answer)?;
        anyhow::ensure!(status == Status::Committed, "the probe's first put is {status:?}");
        Ok(probe)
    }

    pub fn send_requests(&mut self) -> Result<()> {
        self.sent_at = read_time();
        self.client.send(&create_get(create_batch(self.epoch, &self.prompt.keys.slice(..1))), &[])?;
        self.client.send(&self.commit, &[])
    }

    /// Returns the status of the get and of the commit.
    pub fn receive_answers(mut self, harness: &Harness) -> Result<[Status; 2]> {
        let mut answers = self.client.receive_answers(2, self.prompt.get_block_bytes()).into_iter().flatten();
        Ok([
            self.record_answer(harness, Operation::Restore, 0, answers.next())?,
            self.record_answer(harness, Operation::Store, 1, answers.next())?,
        ])
    }

    fn record_answer(
        &self,
        harness: &Harness,
        operation: Operation,
        position: usize,
        answer: Option<(Reply, Vec<u8>)>,
    ) -> Result<Status> {
        let attempt = Content::Attempt(self.attempts[position]);
        let (status, content) = match (operation, answer) {
            (_, Some((Reply::Block { .. }, block))) => {
                (Status::Hit, self.prompt.classify_hit(0, &block, &mut Vec::new()))
            }
            (_, Some((Reply::Missing { .. } | Reply::Admitted { .. }, _))) => {
                (Status::Miss, Content::Unspecified)
            }
            (_, Some((Reply::Committed { outcome: CommitOutcome::Committed, .. }, _))) => {
                (Status::Committed, attempt)
            }
            (Operation::Store, Some(_)) => (Status::Refused, attempt),
            (Operation::Store, None) => (Status::Unknown, attempt),
            (_, Some(_)) => (Status::Fenced, Content::Unspecified),
            (_, None) => (Status::Unavailable, Content::Unspecified),
        };
        let history = &harness.history;
        let [reason, node, epoch] =
            ["probe", &harness.testbed.get_node_name(self.index), &self.epoch.to_string()]
                .map(|text| history.intern_text(text));
        let namespace = self.prompt.keys.identity().namespace();
        let span = Span::until_now(self.sent_at);
        history.append(&Record::Call(Call {
            operation,
            span,
            // The probe has no deadline, and reads its answers at any later time.
            timeout: span.get_length(),
            run_queue_delay: span.get_length(),
            tenant: history.intern_text(&namespace.tenant),
            model_version: history.intern_text(&namespace.model_version),
            is_authorized: true,
            digest: self.prompt.get_digest(),
            first_position: position as u8,
            runs: vec![Run { block_count: 1, status, reason, node, epoch, is_cached: false, content }],
        }));
        Ok(status)
    }
}

/// Pauses a node with requests in its sockets and answers on their way, until long after its
/// removal. One client process is paused too, so it wakes with the old ring and those answers.
pub fn pause_with_queued_requests(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let mut spec = harness.create_load_spec();
    spec.thread_count = 16;
    spec.workload.timeout = LONG_PAUSE * 3;
    let count_connections = |links: &Links| links.front.get_event_count(Event::AcceptedConnection);
    let first_connections: Vec<_> = harness.testbed.links.iter().map(count_connections).collect();
    let stale = harness.start_load("stale", &spec)?;
    harness.run_for(millis(500));
    let epoch = harness.testbed.find_epoch(0);
    let mut probe = Probe::prepare(harness, 0)?;

    harness.testbed.links[0].front.set_flows(Flow::Pass, Flow::Hold);
    harness.run_for(millis(5));
    harness.begin_silence(0);
    harness.run_for(millis(80));
    harness.get_load_process(stale)?.pause()?;
    // No notice of the other nodes may reach its sockets.
    for (links, first_connection) in harness.testbed.links.iter().zip(first_connections).skip(1) {
        let connections = Some(first_connection..count_connections(links));
        links.front.set_faults(Faults { responses: Flow::Hold, connections, ..Faults::default() });
    }
    harness.pause_node(0)?;
    let start = read_time();
    probe.send_requests()?;
    harness.testbed.wait_for_removal(epoch)?;
    let removal = Span::until_now(read_time());
    harness.expect_blocks("failed reads before the removal", Span::until_now(start), FAILED_READS, |_| ());
    let fenced = (Operation::Restore, &[Status::Fenced][..]);
    harness.expect_blocks(
        "gets of the paused client, open at the removal and fenced",
        removal,
        fenced,
        |blocks| {
            (blocks.process_id, blocks.node) = (Some(stale), Some(harness.testbed.get_node_name(0)));
        },
    );
    harness.run_for(millis(3000));
    let remaining =
        (start + to_micros(LONG_PAUSE)).checked_sub(read_time()).context("the removal took too long")?;
    let span = harness.run_for(Duration::from_micros(remaining));
    harness.expect_hit_rate("without the paused node", span, HEALTHY_HIT_RATE);

    // The other nodes cannot tell the paused client of the new ring until it has read the old answers.
    harness.testbed.links[1..].iter().for_each(|links| links.front.set_flows(Flow::Hold, Flow::Hold));
    harness.resume_node(0)?;
    harness.testbed.links[0].front.clear_faults();
    harness.run_for(millis(30));
    harness.get_load_process(stale)?.resume()?;
    harness.run_for(millis(100));
    harness.testbed.links.iter().for_each(|links| links.front.clear_faults());
    let statuses = probe.receive_answers(harness)?;
    harness.require(
        statuses == [Status::Fenced, Status::Refused],
        format!("the woken node answered a queued get and commit with {statuses:?}"),
    );
    harness.expect_recovery("the pause")?;
    harness.require(harness.testbed.find_epoch(0) != epoch, "the node rejoined under a new epoch");
    Ok(())
}

/// Pauses nodes for lengths on both sides of the lease's end and of the removal.
pub fn pause_around_lease(harness: &mut Harness) -> Result<()> {
    harness.start_default_loads()?;
    let shares =
        harness.select_form(&[0.4, 0.85, 1.0, 1.15, 2.5][..], &[0.4, 0.7, 0.8, 0.9, 1.0, 1.1, 1.2, 1.4, 2.5]);
    let mut removal_count = 0;
    for (round, &share) in shares.iter().enumerate() {
        let index = round % harness.testbed.links.len();
        let mut probe = Probe::prepare(harness, index)?;
        let epoch = probe.epoch;
        harness.pause_node(index)?;
        probe.send_requests()?;
        harness.run_for(harness.get_member_timeout().mul_f64(share));
        harness.resume_node(index)?;
        probe.receive_answers(harness)?;
        harness.run_for(harness.get_member_timeout() / 2);
        harness.testbed.wait_for_full_ring()?;
        removal_count += usize::from(harness.testbed.find_epoch(index) != Some(epoch));
    }
    harness.require(
        (1..shares.len()).contains(&removal_count),
        format!("{removal_count} of {} pauses ended an epoch, and the others did not", shares.len()),
    );
    harness.expect_recovery("the pauses").map(drop)
}
