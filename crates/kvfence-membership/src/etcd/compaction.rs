//! Keeps etcd's history bounded.

use anyhow::{Result, bail, ensure};
use kvfence_core::membership::records::{LINK_PREFIX, SUMMARY_PREFIX};
use kvfence_core::membership::store::Selector;
use tonic::Code;

use super::key_space::KeySpace;
use super::options::{CompactionMode, DEFAULT_PREFIX};
use super::session::{Session, describe_status};
use super::wire::{COMPACT_METHOD, CompactionRequest, KeyRange, KeyValue, RANGE_METHOD, RangeResponse};

const MIN_INTERVAL_REVISIONS: u64 = 1024;
/// The interval spans at least this many heartbeats of each node, which is about a minute.
const HEARTBEATS_PER_INTERVAL: u64 = 64;

/// The node that writes a multiple of the returned number of revisions compacts, and keeps that many. This needs no
/// election, and a skipped one only delays compaction to the next multiple. It is a power of two, so nodes with
/// different rings share the multiples of the larger interval.
pub fn compute_compaction_interval(node_count: usize) -> u64 {
    (node_count as u64 * HEARTBEATS_PER_INTERVAL).next_power_of_two().max(MIN_INTERVAL_REVISIONS)
}

/// Discards the history before `revision`.
pub async fn compact_history(
    session: &Session,
    key_space: &KeySpace,
    mode: CompactionMode,
    revision: u64,
) -> Result<()> {
    if mode == CompactionMode::Auto {
        ensure!(
            !has_foreign_key(session, key_space).await?,
            "etcd holds keys of other applications, and --etcd-compaction is not `always`"
        );
    }
    let request = CompactionRequest { revision: revision.try_into()? };
    match session.call::<()>(COMPACT_METHOD, request).await {
        Err(status) if status.code() == Code::PermissionDenied => {
            bail!("etcd lets only users with the role root compact")
        }
        // `OutOfRange` means that the revision is already compacted.
        Err(status) if status.code() != Code::OutOfRange => Err(describe_status(status)),
        _ => Ok(()),
    }
}

/// Other kvfence clusters do not count, since they need no history either.
async fn has_foreign_key(session: &Session, key_space: &KeySpace) -> Result<bool> {
    // In etcd, the single byte 0 is both the first key and the end of all keys.
    let mut range = KeyRange { key: vec![0], range_end: vec![0], ..KeyRange::default() };
    while let Some(pair) = read_first_key(session, range.clone()).await? {
        let Some(owner) = find_key_space(session, key_space, &pair.key).await? else { return Ok(true) };
        range.key = owner.encode_selector(&Selector::Prefix(String::new())).range_end;
    }
    Ok(false)
}

/// Returns the key space of kvfence that contains `key`. Other applications may share a custom prefix, so a cluster
/// under one is recognized by its own keys.
async fn find_key_space(session: &Session, own: &KeySpace, key: &[u8]) -> Result<Option<KeySpace>> {
    let Ok(key) = str::from_utf8(key) else { return Ok(None) };
    for (index, _) in key.match_indices('/') {
        let candidate = KeySpace { prefix: key[..=index].into() };
        if candidate.prefix == own.prefix || &key[..index] == DEFAULT_PREFIX {
            return Ok(Some(candidate));
        }
        for prefix in [LINK_PREFIX, SUMMARY_PREFIX] {
            let range = candidate.encode_selector(&Selector::Prefix(prefix.into()));
            if read_first_key(session, range).await?.is_some() {
                return Ok(Some(candidate));
            }
        }
    }
    Ok(None)
}

async fn read_first_key(session: &Session, range: KeyRange) -> Result<Option<KeyValue>> {
    match session.call::<RangeResponse>(RANGE_METHOD, KeyRange { limit: 1, keys_only: true, ..range }).await {
        Err(status) if status.code() == Code::PermissionDenied => {
            bail!("the etcd user may not check for keys of other applications")
        }
        response => Ok(response.map_err(describe_status)?.kvs.pop()),
    }
}
