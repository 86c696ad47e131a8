//! Reads and writes blocks on any node, whichever owns them. That shows the copies which no client asks for now,
//! and stands for a client that disagrees about an owner.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use kvfence_core::checksum::Checksum;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::{Admission, CommitOutcome, Reply, Request, ReserveOutcome};

use super::content::Prompt;
use super::history::{
    AttemptId, Call, Content, HistoryWriter, Micros, Operation, Record, Run, Span, Status, read_time,
    to_micros,
};
use super::raw_client::{RawClient, create_batch, create_reserve};

/// Distinct from the harness's id. Load processes have random ones.
pub const AUDITOR_ID: u32 = 1;
/// The auditor's calls have no deadline.
const TIMEOUT: Micros = to_micros(Duration::from_secs(3600));

/// The name of a node and a connection to it.
pub type NodeConnection = (String, RawClient);

pub struct Auditor {
    history: HistoryWriter,
    attempt_count: u32,
}

impl Auditor {
    pub fn new(directory: &Path) -> Result<Self> {
        Ok(Self { history: HistoryWriter::create(directory, "auditor", AUDITOR_ID)?, attempt_count: 0 })
    }

    /// Gets all blocks of `prompt` from one node. A block is a hit under a client's checks of its lease and age.
    pub fn read_copies(&self, (node, client): &mut NodeConnection, prompt: &Prompt) -> Result<()> {
        let Some(LeaseGrant { epoch, .. }) = client.fetch_grant()? else { return Ok(()) };
        let (batch, start) = (create_batch(epoch, &prompt.keys), read_time());
        let admissions =
            match client.call(&Request::Get { max_wait: batch.timeout, batch, is_probed: true })? {
                Reply::Admitted { admissions, .. } => admissions,
                _ => return Ok(()),
            };
        let mut blocks = Vec::new();
        for _ in admissions.iter().filter(|&&admission| admission == Admission::Queued) {
            match client.receive()? {
                (Reply::Block { index, grant, commit, .. }, mut bytes) => {
                    while bytes.len() < prompt.get_block_bytes() {
                        bytes.extend(client.receive()?.1);
                    }
                    let validity =
                        commit.remaining_age.map_or(grant.remaining, |age| age.min(grant.remaining));
                    blocks.push((index as usize, bytes, start + to_micros(validity)));
                }
                (Reply::Missing { .. }, _) => {}
                _ => break,
            }
        }
        let span = Span::until_now(start);
        let mut results = vec![(Status::Miss, Content::Unspecified); prompt.keys.len()];
        for (position, bytes, _) in blocks.iter().filter(|&&(_, _, valid_until)| span.end < valid_until) {
            results[*position] = (Status::Hit, prompt.classify_hit(*position, bytes, &mut Vec::new()));
        }
        self.record_call(Operation::Restore, span, prompt, (node, &epoch.to_string()), &results);
        Ok(())
    }

    /// Puts the blocks of `prompt` that the node accepts as one run. The connection must pass the node's proxy.
    /// The put ignores purges.
    pub fn put_copies(&mut self, (node, client): &mut NodeConnection, prompt: &Prompt) -> Result<()> {
        let Some(LeaseGrant { epoch, .. }) = client.fetch_grant()? else { return Ok(()) };
        self.attempt_count += 1;
        let attempt = AttemptId { process_id: AUDITOR_ID, sequence: self.attempt_count };
        let (bytes, start) = (prompt.generate_blocks(attempt), read_time());
        let Reply::Reserved { outcomes, .. } =
            client.call(&create_reserve(create_batch(epoch, &prompt.keys)))?
        else {
            return Ok(());
        };
        let mut results = Vec::new();
        for ((outcome, key), block) in
            outcomes.iter().zip(prompt.keys.keys()).zip(bytes.chunks(prompt.get_block_bytes()))
        {
            let mut status = Status::Refused;
            if let &ReserveOutcome::Granted(reservation) = outcome {
                client.send(&Request::Data { reservation }, block)?;
                let sent_at = read_time();
                status = match client
                    .call(&Request::Commit { reservation, checksum: Checksum::compute(key, block) })?
                {
                    Reply::Committed { outcome: CommitOutcome::Committed, grant } => {
                        if read_time() < sent_at + to_micros(grant.remaining) {
                            Status::Committed
                        } else {
                            Status::Unknown
                        }
                    }
                    Reply::Committed { .. } | Reply::Rejected(_) => Status::Refused,
                    reply => bail!("a commit was answered with {reply:?}"),
                };
            }
            results.push((status, Content::Attempt(attempt)));
        }
        self.record_call(
            Operation::Store,
            Span::until_now(start),
            prompt,
            (node, &epoch.to_string()),
            &results,
        );
        Ok(())
    }

    fn record_call(
        &self,
        operation: Operation,
        span: Span,
        prompt: &Prompt,
        (node, epoch): (&str, &str),
        results: &[(Status, Content)],
    ) {
        let namespace = prompt.keys.identity().namespace();
        let [reason, node, epoch, tenant, model_version] =
            ["audit", node, epoch, &namespace.tenant, &namespace.model_version]
                .map(|text| self.history.intern_text(text));
        let runs = results.chunk_by(|left, right| left == right).map(|blocks| {
            let (status, content) = blocks[0];
            Run { block_count: blocks.len() as u8, status, reason, node, epoch, is_cached: false, content }
        });
        self.history.append(&Record::Call(Call {
            operation,
            span,
            timeout: TIMEOUT,
            run_queue_delay: 0,
            tenant,
            model_version,
            is_authorized: true,
            digest: prompt.get_digest(),
            first_position: 0,
            runs: runs.collect(),
        }));
    }

    pub fn finish(&self) -> Result<()> {
        self.history.finish()
    }
}
