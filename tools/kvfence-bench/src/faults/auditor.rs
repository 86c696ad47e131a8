//! Reads blocks on any node, and writes them on any of their targets. That shows the copies which no client asks for
//! now, and stands for a client that avoids a first target.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use kvfence_core::checksum::Checksum;
use kvfence_core::keys::KeyChain;
use kvfence_core::lease::LeaseGrant;
use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{Admission, CommitOutcome, Reply, Request, ReserveOutcome};
use kvfence_core::rendezvous::Ranking;
use kvfence_core::ring::{Epoch, Ring, RunLayout};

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
        let admissions = match client.call(&Request::Get {
            max_wait: batch.timeout,
            batch,
            is_probed: true,
            redirection: Redirection::Forbidden,
        })? {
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

    /// Puts the blocks of each run of `prompt` that node `index` accepts, with the ages of their copies on all `nodes`.
    /// With `ring`, it does not ask a run's first target there, like a writer that is cut off from it.
    /// The connections must pass the nodes' proxies. The put ignores purges.
    pub fn put_copies(
        &mut self,
        nodes: &mut [NodeConnection],
        index: usize,
        prompt: &Prompt,
        ring: Option<&Ring>,
    ) -> Result<()> {
        let Some(LeaseGrant { epoch, .. }) = nodes[index].1.fetch_grant()? else { return Ok(()) };
        self.attempt_count += 1;
        let attempt = AttemptId { process_id: AUDITOR_ID, sequence: self.attempt_count };
        let (bytes, start) = (prompt.generate_blocks(attempt), read_time());
        let blocks = Vec::from_iter(bytes.chunks(prompt.get_block_bytes()));
        let mut results = vec![(Status::Refused, Content::Attempt(attempt)); prompt.keys.len()];
        for run in RunLayout::default().split_chain(&prompt.keys) {
            let keys = prompt.keys.slice(run.clone());
            let Reply::Reserved { outcomes, .. } =
                nodes[index].1.call(&create_reserve(create_batch(epoch, &keys)))?
            else {
                continue;
            };
            let find_owner =
                |ring: &Ring| Some(ring.members[Ranking::new(ring).find_owners(&keys)?[0]].epoch);
            let ages = fetch_oldest_ages(nodes, &keys, ring.and_then(find_owner))?;
            for ((position, outcome), age) in run.zip(outcomes).zip(ages) {
                if let ReserveOutcome::Granted(reservation) = outcome {
                    let (client, block) = (&mut nodes[index].1, blocks[position]);
                    client.send(&Request::Data { reservation }, block)?;
                    let checksum = Checksum::compute(&prompt.keys.keys()[position], block);
                    results[position].0 =
                        commit_block(client, &Request::Commit { reservation, checksum, age })?;
                }
            }
        }
        let holder = (nodes[index].0.as_str(), &*epoch.to_string());
        self.record_call(Operation::Store, Span::until_now(start), prompt, holder, &results);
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

/// Returns the age of each key's oldest copy on the `nodes` other than `ignored_epoch`, or zero.
fn fetch_oldest_ages(
    nodes: &mut [NodeConnection],
    keys: &KeyChain,
    ignored_epoch: Option<Epoch>,
) -> Result<Vec<Duration>> {
    let mut oldest_ages = vec![Duration::ZERO; keys.len()];
    for (_, client) in nodes {
        if let Some(LeaseGrant { epoch, .. }) = client.fetch_grant()?
            && Some(epoch) != ignored_epoch
            && let Reply::Ages(ages) = client.call(&Request::GetAges(create_batch(epoch, keys)))?
        {
            oldest_ages
                .iter_mut()
                .zip(ages)
                .for_each(|(oldest, age)| *oldest = age.unwrap_or_default().max(*oldest));
        }
    }
    Ok(oldest_ages)
}

fn commit_block(client: &mut RawClient, commit: &Request) -> Result<Status> {
    let sent_at = read_time();
    Ok(match client.call(commit)? {
        Reply::Committed { outcome: CommitOutcome::Committed, grant, .. } => {
            if read_time() < sent_at + to_micros(grant.remaining) {
                Status::Committed
            } else {
                Status::Unknown
            }
        }
        Reply::Committed { .. } | Reply::Rejected(_) => Status::Refused,
        reply => bail!("a commit was answered with {reply:?}"),
    })
}
