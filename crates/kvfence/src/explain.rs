//! `kvfence explain`.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use kvfence_client::admin::fetch_ring;
use kvfence_client::{
    BlockOutcome, CallOptions, Client, ClusterOptions, Identity, KeyChain, LookupMode, Reason, Ring, Status,
};
use kvfence_core::location::{Placement, list_block_candidates, list_targets};
use kvfence_core::rendezvous::Ranking;
use serde::Serialize;

use crate::output::{print_json, print_line, print_table};

const MAX_TOKEN_FILE_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct ExplainOptions {
    /// Token ids as a JSON array, or separated by commas or white space; - reads the standard input
    #[arg(long, value_name = "FILE")]
    tokens: PathBuf,
    /// Time limit for the ring request and for the lookup
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = kvfence_node::parse_duration)]
    timeout: Duration,
    /// Print JSON with one entry for each block
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    identity: IdentityOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Identity")]
struct IdentityOptions {
    /// Tenant
    #[arg(long, value_name = "NAME")]
    tenant: String,
    /// Model version
    #[arg(long, value_name = "VERSION")]
    model_version: String,
    /// Memory layout of a block
    #[arg(long)]
    layout: String,
    /// Tokens in a block
    #[arg(long, value_name = "N", default_value_t = 256)]
    block_tokens: usize,
    /// Bytes in a block
    #[arg(long, value_name = "SIZE", default_value = "2MiB")]
    block_bytes: ByteSize,
    /// Extra identity field; repeatable
    #[arg(long = "extra", value_name = "NAME=VALUE")]
    extras: Vec<String>,
}

impl IdentityOptions {
    fn build_identity(&self) -> Result<Identity> {
        let mut builder = Identity::builder(&self.tenant, &self.model_version, &self.layout)
            .block_tokens(self.block_tokens)
            .block_bytes(self.block_bytes.as_u64().try_into()?);
        for extra in &self.extras {
            let field = extra.split_once('=');
            let (name, value) =
                field.with_context(|| format!("--extra is {extra:?}; expected NAME=VALUE"))?;
            builder = builder.extra(name, value);
        }
        Ok(builder.build()?)
    }
}

#[derive(Serialize)]
struct Explanation {
    identity_digest: String,
    token_count: usize,
    /// Tokens after the last full block. They have no key.
    trailing_token_count: usize,
    prefix_blocks: usize,
    blocks: Vec<BlockExplanation>,
}

#[derive(Serialize)]
struct BlockExplanation {
    index: usize,
    key: String,
    node: String,
    epoch: String,
    status: &'static str,
    reason: &'static str,
    explanation: &'static str,
    #[serde(flatten)]
    location: Location,
}

/// Member names, from the ring alone.
#[derive(Serialize)]
struct Location {
    /// The members that accept the block while its run has not split, in a writer's order of preference.
    targets: Vec<String>,
    /// The members that a reader asks before it reports a miss.
    candidates: Vec<String>,
}

fn locate_blocks(ring: &Ring, keys: &KeyChain) -> Vec<Location> {
    let ranking = Ranking::new(ring);
    let list_names =
        |indexes: Vec<usize>| indexes.iter().map(|&index| ring.members[index].name.to_string()).collect();
    let runs = ring.run_layout.split_chain(keys).into_iter();
    let run_prefixes = runs.flat_map(|run| run.clone().map(move |index| &keys.keys()[run.start..=index]));
    let locations = run_prefixes.map(|run_keys| Location {
        targets: list_names(list_targets(&ranking, Placement::from_run_key(&run_keys[0]))),
        candidates: list_names(list_block_candidates(&ranking, run_keys)),
    });
    locations.collect()
}

pub async fn explain_prompt(options: ExplainOptions) -> Result<()> {
    let identity = options.identity.build_identity()?;
    let tokens = read_tokens(&options.tokens)
        .with_context(|| format!("cannot read tokens from {}", options.tokens.display()))?;
    let keys = identity.derive_keys(&tokens)?;
    let config = options.cluster.create_client_config()?;
    let ring = fetch_ring(&config, options.timeout).await?;
    let owners =
        Ranking::new(&ring).find_owners(&keys).context("the ring has no member that takes blocks")?;
    let client = Client::new(config)?;
    let call_options = CallOptions { timeout: options.timeout, allow_holes: true };
    let (outcome, ()) = client.submit_lookup_as(&keys, call_options, LookupMode::Recheck).await;

    let blocks = outcome.blocks.iter().zip(locate_blocks(&ring, &keys)).enumerate().map(
        |(index, (block, location))| {
            let member = block.member.as_deref().unwrap_or(&ring.members[owners[index]]);
            BlockExplanation {
                index,
                key: hex::encode(keys.keys()[index].0),
                node: member.name.to_string(),
                epoch: member.epoch.to_string(),
                status: block.status.as_str(),
                reason: block.reason.as_str(),
                explanation: explain_block(block, index < outcome.prefix_blocks),
                location,
            }
        },
    );
    let explanation = Explanation {
        identity_digest: hex::encode(identity.digest()),
        token_count: tokens.len(),
        trailing_token_count: tokens.len() % identity.block_tokens(),
        prefix_blocks: outcome.prefix_blocks,
        blocks: blocks.collect(),
    };
    if options.json { print_json(&explanation) } else { print_explanation(&explanation) }
}

fn explain_block(block: &BlockOutcome, is_in_prefix: bool) -> &'static str {
    match block.status {
        Status::Hit if is_in_prefix => "in the prefix",
        Status::Hit => "stored, but behind a hole",
        Status::Miss => "on no candidate: never stored, evicted, purged, or lost with an earlier epoch",
        _ if block.reason == Reason::TokenExpired => "the token has expired",
        _ if block.reason == Reason::TokenRevoked => "the token is revoked",
        Status::Denied => "the token does not permit this tenant",
        Status::Fenced => "the node has no valid lease for the ring's epoch",
        Status::Timeout => "the node did not answer in time",
        _ if block.reason == Reason::VersionMismatch => "the node uses another protocol version",
        _ if block.reason == Reason::ClusterMismatch => "the node's address belongs to another cluster",
        _ => "the node cannot be used",
    }
}

/// Prints one row for each range of consecutive blocks with the same node, targets and result.
fn print_explanation(explanation: &Explanation) -> Result<()> {
    let Explanation { identity_digest, token_count, trailing_token_count, prefix_blocks, blocks } =
        explanation;
    print_line(format_args!("Identity digest {identity_digest}"))?;
    let ranges = blocks.chunk_by(|left, right| {
        (&left.node, &left.location.targets, left.reason, left.explanation)
            == (&right.node, &right.location.targets, right.reason, right.explanation)
    });
    let rows = ranges.map(|range| {
        let first = &range[0];
        let indices = format!("{}-{}", first.index, first.index + range.len() - 1);
        let targets = first.location.targets.join(",");
        let cells = [
            &indices,
            &first.key[..12],
            &first.node,
            &targets,
            first.status,
            first.reason,
            first.explanation,
        ];
        cells.map(str::to_owned)
    });
    print_table(["BLOCKS", "FIRST KEY", "NODE", "TARGETS", "STATUS", "REASON", "EXPLANATION"], rows)?;
    print_line(format_args!(
        "A restore gets {prefix_blocks} of {} blocks. The last {trailing_token_count} of {token_count} tokens \
         are in no full block.",
        blocks.len()
    ))?;
    if !blocks.is_empty() && blocks.iter().all(|block| block.status == Status::Miss.as_str()) {
        print_line(
            "Every block misses: compare the identity and the first block's tokens with the writer's.",
        )?;
    }
    Ok(())
}

fn read_tokens(path: &Path) -> Result<Vec<u32>> {
    let input: Box<dyn Read> = if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let text = io::read_to_string(input.take(MAX_TOKEN_FILE_BYTES + 1))?;
    ensure!(text.len() as u64 <= MAX_TOKEN_FILE_BYTES, "the input exceeds {MAX_TOKEN_FILE_BYTES} bytes");
    parse_tokens(&text)
}

fn parse_tokens(text: &str) -> Result<Vec<u32>> {
    let text = text.trim_start_matches('\u{feff}').trim();
    ensure!(!text.is_empty(), "the input is empty");
    let list = text.strip_prefix('[').and_then(|text| text.strip_suffix(']')).unwrap_or(text);
    let words = list.split(|character: char| character == ',' || character.is_whitespace());
    let tokens = words.filter(|word| !word.is_empty()).enumerate().map(|(index, word)| {
        let describe =
            || format!("token {index} is `{word:.40}`; expected an integer from 0 to {}", u32::MAX);
        word.parse().ok().with_context(describe)
    });
    tokens.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_list_formats_are_equivalent() {
        for text in
            ["[1, 2, 30]\n", "1 2 30", "\u{feff}1\r\n2\r\n\r\n30\r\n", "1,2,30,", "[\n 1,\n 2,\n 30\n]"]
        {
            assert_eq!(parse_tokens(text).unwrap(), [1, 2, 30], "{text:?}");
        }
    }

    #[test]
    fn empty_input_is_an_error() {
        assert_eq!(parse_tokens("\r\n").unwrap_err().to_string(), "the input is empty");
    }

    #[test]
    fn invalid_token_is_named() {
        for (text, expected) in [("1 -2", "1 is `-2`"), ("4294967296", "0 is"), ("[[1], [2]]", "0 is `[1]`")]
        {
            assert!(parse_tokens(text).unwrap_err().to_string().contains(expected), "{text:?}");
        }
    }
}
