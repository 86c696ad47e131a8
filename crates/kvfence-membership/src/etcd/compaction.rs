//! Keeps etcd's history bounded.

use anyhow::{Result, bail, ensure};
use kvfence_core::membership::records::{GENERATION_KEY, is_generation_value};
use kvfence_core::membership::store::Selector;
use tonic::Code;

use super::key_space::KeySpace;
use super::options::{CompactionMode, DEFAULT_PREFIX};
use super::session::{Session, describe_status};
use super::wire::{COMPACT_METHOD, CompactionRequest, KeyRange, KeyValue, RANGE_METHOD, RangeResponse};

/// The node that writes a multiple of this revision compacts, and keeps this many revisions. That
/// needs no election, and a skipped one only delays compaction to the next multiple.
pub const COMPACTION_INTERVAL_REVISIONS: u64 = 1024;

/// Discards the history that is more than one interval older than `revision`.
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
    let request = CompactionRequest { revision: (revision - COMPACTION_INTERVAL_REVISIONS).try_into()? };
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
    let mut range =
        KeyRange { key: vec![0], range_end: vec![0], limit: 1, keys_only: true, ..KeyRange::default() };
    while let Some(pair) = read_first_key(session, range.clone()).await? {
        let Some(owner) = find_key_space(session, key_space, &pair.key).await? else { return Ok(true) };
        range.key = owner.encode_selector(&Selector::Prefix(String::new())).range_end;
    }
    Ok(false)
}

/// Returns the key space of kvfence that contains `key`. Other applications may share a custom prefix, so a cluster
/// under one is recognized by its generation.
async fn find_key_space(session: &Session, own: &KeySpace, key: &[u8]) -> Result<Option<KeySpace>> {
    let Ok(key) = str::from_utf8(key) else { return Ok(None) };
    for (index, _) in key.match_indices('/') {
        let candidate = KeySpace { prefix: key[..=index].into() };
        if candidate.prefix == own.prefix || &key[..index] == DEFAULT_PREFIX {
            return Ok(Some(candidate));
        }
        let pair =
            read_first_key(session, candidate.encode_selector(&Selector::Key(GENERATION_KEY.into()))).await?;
        if pair.is_some_and(|pair| is_generation_value(&pair.value)) {
            return Ok(Some(candidate));
        }
    }
    Ok(None)
}

async fn read_first_key(session: &Session, range: KeyRange) -> Result<Option<KeyValue>> {
    match session.call::<RangeResponse>(RANGE_METHOD, range).await {
        Err(status) if status.code() == Code::PermissionDenied => {
            bail!("the etcd user may not check for keys of other applications")
        }
        response => Ok(response.map_err(describe_status)?.kvs.pop()),
    }
}
