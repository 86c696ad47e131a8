//! Keeps etcd's history bounded.

use anyhow::{Result, bail, ensure};
use kvfence_core::membership::store::Selector;
use tonic::Code;

use super::key_space::KeySpace;
use super::options::{CompactionMode, DEFAULT_PREFIX};
use super::session::{Session, describe_status};
use super::wire::{COMPACT_METHOD, CompactionRequest, KeyRange, RANGE_METHOD, RangeResponse};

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
        let key_count = count_foreign_keys(session, key_space).await?;
        ensure!(
            key_count == 0,
            "etcd holds {key_count} keys of other applications, and --etcd-compaction is not `always`"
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

/// Other kvfence clusters under the default prefix do not count, since they need no history either.
async fn count_foreign_keys(session: &Session, key_space: &KeySpace) -> Result<i64> {
    let shared = KeySpace { prefix: format!("{DEFAULT_PREFIX}/") };
    let owned = if key_space.prefix.starts_with(&shared.prefix) { &shared } else { key_space };
    let owned = owned.encode_selector(&Selector::Prefix(String::new()));
    let mut key_count = 0;
    // In etcd, the single byte 0 is both the first key and the end of all keys.
    for (key, range_end) in [(vec![0], owned.key), (owned.range_end, vec![0])] {
        let range = KeyRange { key, range_end, count_only: true, ..KeyRange::default() };
        key_count += match session.call::<RangeResponse>(RANGE_METHOD, range).await {
            Err(status) if status.code() == Code::PermissionDenied => {
                bail!("the etcd user may not check for keys of other applications");
            }
            response => response.map_err(describe_status)?.count,
        };
    }
    Ok(key_count)
}
