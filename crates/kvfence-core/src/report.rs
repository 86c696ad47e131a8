//! What a client tells nodes about its calls. Only it knows where a prefix ended, why, and under which identity.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::identity::{Identity, Namespace};

/// The number of [`Count::Depth`] buckets.
pub const DEPTH_BUCKET_COUNT: usize = 12;
/// The most fields of an [`IdentityDescription`].
pub const MAX_DESCRIBED_FIELD_COUNT: usize = 512;
/// Longer names and values of an [`IdentityDescription`] are cut.
pub const MAX_DESCRIBED_TEXT_BYTES: usize = 96;
/// The most bytes of all names and values of an [`IdentityDescription`].
pub const MAX_DESCRIPTION_BYTES: usize = 32 << 10;
/// The extras that number the shards of one engine, as `N` or `N/COUNT`.
pub const SHARD_FIELDS: [&str; 7] =
    ["rank", "shard", "shard_rank", "tp_rank", "pp_rank", "tensor_parallel_rank", "pipeline_parallel_rank"];
/// The extra that names one of several kinds of state of one engine.
pub const POOL_FIELD: &str = "pool";

/// Why a prefix ended, or why a block was not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant groups the client's reasons of that name")]
pub enum Cause {
    NotFound,
    MaxAge,
    Deadline,
    Overloaded,
    NodeFailed,
    NodeSlow,
    DiskFailed,
    Denied,
    Quota,
    OutOfMemory,
    Other,
}

impl Cause {
    /// All variants.
    pub const ALL: [Self; 11] = [
        Self::NotFound,
        Self::MaxAge,
        Self::Deadline,
        Self::Overloaded,
        Self::NodeFailed,
        Self::NodeSlow,
        Self::DiskFailed,
        Self::Denied,
        Self::Quota,
        Self::OutOfMemory,
        Self::Other,
    ];

    /// Returns the cause's label in metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::NotFound => "not_found",
            Self::MaxAge => "max_age",
            Self::Deadline => "deadline",
            Self::Overloaded => "overloaded",
            Self::NodeFailed => "node_failed",
            Self::NodeSlow => "node_slow",
            Self::DiskFailed => "disk_failed",
            Self::Denied => "denied",
            Self::Quota => "quota",
            Self::OutOfMemory => "out_of_memory",
            Self::Other => "other",
        }
    }
}

/// A total of a client's ended calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Total {
    /// Blocks that restores named.
    RestoreBlocks,
    /// The leading hits among them.
    RestoreHits,
    /// The leading hits that came from the host cache.
    HostCacheHits,
    /// Blocks that lookups named, and reported misses.
    LookupBlocks,
    /// The leading hits among them.
    LookupHits,
    /// Restores, lookups and reports of misses.
    Reads,
    /// The part of `Missed(NotFound)` whose prefix ended in the first quarter of its chain.
    EarlyMisses,
    /// Blocks that stores named.
    StoreBlocks,
    /// Prompt tokens that the engine did not have to compute.
    ServedTokens,
    /// Prompt tokens that the engine computed in `PrefillMicroseconds`.
    PrefillTokens,
    /// The time of that computation, times the number of GPUs that shared it.
    PrefillMicroseconds,
    /// The duration of the restores that received payload.
    TransferMicroseconds,
    /// The duration of the restores that met their deadline.
    CutMicroseconds,
    /// The payload that those had received.
    CutBytes,
    /// The payload that they lacked.
    LateBytes,
}

const TOTAL_COUNT: usize = Total::LateBytes as usize + 1;

/// An index of [`Counts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Count {
    /// See [`Total`].
    Total(Total),
    /// Blocks of reads from their prefix's end on, by the cause of that end.
    Missed(Cause),
    /// The same for unreported lookups that failed. Their caller reports those blocks as not found.
    FailedLookups(Cause),
    /// Blocks that stores did not leave in the cache.
    Unstored(Cause),
    /// Reads that ended at a block that was not found. Bucket 0 is position 0, and bucket `i` begins at `2^(i-1)`.
    Depth(usize),
}

impl Count {
    /// Returns the depth bucket of a chain position.
    pub fn from_position(position: usize) -> Self {
        Self::Depth(((usize::BITS - position.leading_zeros()) as usize).min(DEPTH_BUCKET_COUNT - 1))
    }

    fn to_index(self) -> usize {
        match self {
            Self::Total(total) => total as usize,
            Self::Missed(cause) => TOTAL_COUNT + cause as usize,
            Self::FailedLookups(cause) => TOTAL_COUNT + Cause::ALL.len() + cause as usize,
            Self::Unstored(cause) => TOTAL_COUNT + 2 * Cause::ALL.len() + cause as usize,
            Self::Depth(bucket) => TOTAL_COUNT + 3 * Cause::ALL.len() + bucket,
        }
    }
}

impl From<Total> for Count {
    fn from(total: Total) -> Self {
        Self::Total(total)
    }
}

const _: () = assert!(TOTAL_COUNT + 3 * Cause::ALL.len() + DEPTH_BUCKET_COUNT <= 64);

/// One value for each [`Count`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts<T>([[T; 32]; 2]);

impl<T> Counts<T> {
    /// All values, in the order of their encoding.
    pub fn values(&self) -> &[T] {
        self.0.as_flattened()
    }

    /// See [`Self::values`].
    pub fn values_mut(&mut self) -> &mut [T] {
        self.0.as_flattened_mut()
    }
}

impl Counts<u64> {
    /// Whether the counts agree with each other, and are so small that no sum of two overflows.
    pub fn is_valid(&self) -> bool {
        let max_blocks = u32::MAX.into();
        [self[Total::HostCacheHits], self[Total::RestoreHits], self[Total::RestoreBlocks], max_blocks]
            .is_sorted()
            && [self[Total::LookupHits], self[Total::LookupBlocks], max_blocks].is_sorted()
            && self.values().iter().all(|&value| value < 1 << 56)
    }
}

impl<T, I: Into<Count>> Index<I> for Counts<T> {
    type Output = T;

    fn index(&self, count: I) -> &T {
        &self.values()[count.into().to_index()]
    }
}

impl<T, I: Into<Count>> IndexMut<I> for Counts<T> {
    fn index_mut(&mut self, count: I) -> &mut T {
        &mut self.values_mut()[count.into().to_index()]
    }
}

/// The start of an identity's digest. Zero stands for several identities.
pub type IdentityId = u64;

/// An identity's fields, in a form that operators may see.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentityDescription {
    /// The reporting client's host.
    pub host_name: String,
    /// By name, `layout`, `block_tokens`, `block_bytes`, each extra, and each setting behind an extra as `EXTRA.SETTING`.
    /// The empty `EXTRA.` says that the extra's settings are known.
    /// Extras may be secret, so except for [`SHARD_FIELDS`] and [`POOL_FIELD`] their values are short hashes.
    pub fields: BTreeMap<String, String>,
}

fn truncate_text(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_DESCRIBED_TEXT_BYTES)].to_owned()
}

impl IdentityDescription {
    /// Describes `identity`. `find_settings` returns the settings of which an extra's name and value are a digest.
    pub fn new<'a>(
        identity: &Identity,
        host_name: &str,
        find_settings: impl Fn(&str, &str) -> Option<&'a BTreeMap<String, String>>,
    ) -> Self {
        let hash_value = |value: &str| {
            let mut hasher = blake3::Hasher::new_derive_key("kvfence v1 described field");
            hasher.update(identity.namespace().tenant.as_bytes()).update(value.as_bytes());
            format!("#{}", &hasher.finalize().to_hex()[..6])
        };
        let fixed_fields = [
            ("layout".to_owned(), identity.layout().to_owned()),
            ("block_tokens".to_owned(), identity.block_tokens().to_string()),
            ("block_bytes".to_owned(), identity.block_bytes().to_string()),
        ];
        let extras = identity.extras().iter().map(|(name, value)| {
            let is_public = name == POOL_FIELD || SHARD_FIELDS.contains(&name.as_str());
            (name.clone(), if is_public { value.clone() } else { hash_value(value) })
        });
        let settings = identity.extras().iter().flat_map(|(name, value)| {
            let settings = find_settings(name, value);
            let marker = settings.map(|_| (format!("{name}."), String::new()));
            let settings = settings.into_iter().flatten();
            marker
                .into_iter()
                .chain(settings.map(move |(setting, value)| (format!("{name}.{setting}"), hash_value(value))))
        });
        let mut byte_count = 0;
        let fields = (fixed_fields.into_iter().chain(extras).chain(settings))
            .map(|(name, value)| (truncate_text(&name), truncate_text(&value)))
            .take(MAX_DESCRIBED_FIELD_COUNT)
            .take_while(|(name, value)| {
                byte_count += name.len() + value.len();
                byte_count <= MAX_DESCRIPTION_BYTES
            });
        Self { host_name: truncate_text(host_name), fields: fields.collect() }
    }

    /// Returns the fields that tell the parts of one engine apart: its shards after the first, and its pools. Only
    /// identities in which they are equal could share blocks.
    pub fn list_part_fields(&self) -> Vec<(&str, &str)> {
        let fields =
            self.fields.iter().filter(|(name, value)| *name == POOL_FIELD || is_later_shard(name, value));
        fields.map(|(name, value)| (&**name, value.split('/').next().unwrap_or_default())).collect()
    }

    /// Whether the description is within the limits that [`Self::new`] applies.
    pub fn is_valid(&self) -> bool {
        let lengths = || self.fields.iter().flat_map(|(name, value)| [name.len(), value.len()]);
        self.fields.len() <= MAX_DESCRIBED_FIELD_COUNT
            && lengths().chain([self.host_name.len()]).all(|length| length <= MAX_DESCRIBED_TEXT_BYTES)
            && lengths().sum::<usize>() <= MAX_DESCRIPTION_BYTES
    }
}

/// Whether `name` and `value` mark a shard other than an engine's first.
pub fn is_later_shard(name: &str, value: &str) -> bool {
    SHARD_FIELDS.contains(&name) && value.split('/').next() != Some("0")
}

impl Identity {
    /// Returns the identity's name in reports.
    pub fn to_id(&self) -> IdentityId {
        u64::from_le_bytes(std::array::from_fn(|index| self.digest()[index]))
    }
}

/// A client's message about one identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The identity's tenant and model version.
    pub namespace: Namespace,
    /// The identity.
    pub identity_id: IdentityId,
    /// The news.
    pub content: ReportContent,
}

/// The content of a [`Report`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReportContent {
    /// The totals since the client's last report to any node.
    Counts(Box<Counts<u64>>),
    /// Repeated while the client uses the identity.
    Description(IdentityDescription),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_REQUEST_BYTES;

    #[test]
    fn description_hides_extras_and_settings_and_fits_a_request() {
        let builder = Identity::builder("acme", "v1", "fp8").extra("salt", "hunter2").extra("rank", "1");
        let settings =
            BTreeMap::from_iter((0..2000).map(|index| (format!("{index:é<80}"), "hunter2".into())));
        let description = IdentityDescription::new(&builder.build().unwrap(), "gpu-7", |name, _| {
            (name == "salt").then_some(&settings)
        });
        assert!(description.is_valid() && !format!("{description:?}").contains("hunter2"));
        assert_eq!((&*description.fields["layout"], &*description.fields["rank"]), ("fp8", "1"));
        assert!(description.fields.keys().any(|name| name.starts_with("salt.0")));
        assert!(postcard::to_io(&description, Vec::new()).unwrap().len() < MAX_REQUEST_BYTES - 1024);
    }
}
