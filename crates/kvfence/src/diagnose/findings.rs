//! The causes that a diagnosis can name, and the sentences that state their evidence.

use bytesize::ByteSize;
use kvfence_core::report::Total;
use kvfence_node::evidence::{GROWTH_FACTORS, RemovalCause};

use super::identities::Split;
use super::summary::Summary;
use crate::output::{format_percentage, format_seconds};

/// The most differing fields in a sentence.
const MAX_NAMED_FIELD_COUNT: usize = 12;

macro_rules! define_causes {
    ($($variant:ident = $name:literal, $title:literal, $remedy:literal;)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum LikelyCause { $($variant,)+ }

        impl LikelyCause {
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $name,)+ }
            }

            pub fn get_title(self) -> &'static str {
                match self { $(Self::$variant => $title,)+ }
            }

            pub fn get_remedy(self) -> &'static str {
                match self { $(Self::$variant => $remedy,)+ }
            }
        }
    };
}

define_causes! {
    Healthy = "healthy", "none, the tenant is healthy", "None is needed.";
    NoTraffic = "no_traffic", "no client reads under this tenant",
        "Check the tenant's name here and on the engines, their seeds and tokens, and their `kvfence_adapter_disabled`.";
    SplitIdentity = "split_identity", "the engines have different identities, so they share no blocks",
        "Give the engines the same value of each field that differs. During a rollout, wait for its end.";
    ChangingPrefix = "changing_prefix", "the prompts differ from all earlier ones near their start",
        "Move timestamps, request ids and other changing text behind the shared part of the prompt. If the prompts have nothing in common, no cache helps.";
    SmallQuota = "small_quota", "the tenant's quota is too small", "Raise its `tenant_quota` on every node.";
    SmallDiskQuota = "small_disk_quota", "the tenant's disk quota is too small", "Raise its `tenant_disk_quota` on every node.";
    LowCapacity = "low_capacity", "the cluster is too small for its tenants",
        "Add memory, nodes or disks, or give a quota to the tenants that write the most.";
    ShortMaxAge = "short_max_age", "the tenant's blocks expire before they are reused",
        "Raise its `tenant_max_age` on every node, if your retention rules permit that.";
    RecentPurge = "recent_purge", "the tenant was purged", "None is needed. The engines store the blocks again.";
    LostNode = "lost_node", "a node is down or was lost with its blocks",
        "Start or repair the node; see `kvfence status`. The engines store its blocks again. Stop nodes with SIGTERM, so that they drain.";
    UnreachableNode = "unreachable_node", "clients cannot use a node that serves",
        "Read an engine's log, which names the node. Run `kvfence status` on its machine, and check the firewall and the node's link.";
    SlowLink = "slow_link", "the engines' links are too slow for their blocks and timeouts",
        "Check the speed and the other traffic of the engines' links. Otherwise raise the timeout or enlarge the host cache.";
    OverloadedNodes = "overloaded_nodes", "the nodes cannot keep up",
        "See BACKLOG and REFUSE/s in `kvfence top`. Add nodes or cores, or enlarge the host caches.";
    FailedDisk = "failed_disk", "a drive has stalled or failed", "`kvfence status` names the drive. Replace it.";
    DeniedStores = "denied_stores", "the engines may not store", "Give them a token without `--read-only`.";
    ClientErrors = "client_errors", "calls fail for another reason",
        "Look up the `reason` of the engines' `kvfence_client_blocks_total` in docs/reasons.md.";
}

#[derive(Debug)]
pub struct Finding {
    pub cause: LikelyCause,
    /// The share of the requested blocks that the cause explains at most.
    pub share: f64,
    pub evidence: Vec<String>,
    /// The fields in which a split's identities differ.
    pub fields: Vec<String>,
}

pub fn format_share(share: f64) -> String {
    format_percentage(share, 1.0)
}

/// States the misses of blocks that were removed for `cause`, and what a larger limit would gain.
pub fn describe_removals(summary: &Summary, cause: RemovalCause, share: f64) -> Vec<String> {
    let format_bytes: fn(f64) -> String = |byte_count| ByteSize(byte_count as u64).to_string();
    let to_float = |byte_count: Option<u64>| byte_count.map(|byte_count| byte_count as f64);
    let (name, limit, format_limit) = match cause {
        RemovalCause::Memory => ("the nodes' memory", Some(summary.memory_bytes as f64), format_bytes),
        RemovalCause::Disk => ("the nodes' disk space", Some(summary.disk_bytes as f64), format_bytes),
        RemovalCause::Quota => ("the quota on each node", to_float(summary.quota_bytes), format_bytes),
        RemovalCause::DiskQuota => {
            ("the disk quota on each node", to_float(summary.disk_quota_bytes), format_bytes)
        }
        RemovalCause::MaxAge => ("the maximum age", summary.max_age_seconds, format_seconds as _),
        RemovalCause::Purge => {
            return vec![format!("{} of the requested blocks had been purged.", format_share(share))];
        }
    };
    let counts = &summary.window.removals[cause as usize];
    let mut lines = vec![format!(
        "{} of the requested blocks had been removed for {name} ({}), at a mean age of {}.",
        format_share(share),
        limit.map_or("no longer set".into(), format_limit),
        format_seconds(counts.age_seconds / counts.blocks),
    )];
    if cause == RemovalCause::Memory && summary.disk_bytes > 0 {
        lines.push("The disks had not taken these blocks; see `kvfence_disk_refused_blocks_total` and `kvfence_disk_dropped_blocks_total`.".into());
    }
    let (mut steps, mut last_points) = (Vec::new(), 0.0);
    for (factor, gain) in GROWTH_FACTORS.into_iter().zip(summary.list_gains(cause)) {
        let points = (100.0 * gain).round();
        if let Some(limit) = limit.filter(|_| points > last_points + 100.0 * share / 20.0) {
            let unit = if points == 1.0 { "point" } else { "points" };
            steps.push(format!("{points} {unit} with {}", format_limit(limit * factor)));
            last_points = points;
        }
    }
    lines.extend((!steps.is_empty()).then(|| format!("The hit rate would gain about {}.", steps.join(", "))));
    lines
}

pub fn describe_split(split: &Split) -> Vec<String> {
    let identities = split.identities.iter().map(|identity| {
        format!(
            "Identity {} of model version {} has {} of the traffic and {}, on {}.",
            identity.format_id(),
            identity.model_version,
            format_share(identity.share),
            identity
                .hit_rate
                .map_or("only stores".into(), |rate| format!("a hit rate of {}", format_share(rate))),
            identity.format_hosts(),
        )
    });
    let differences = split.differences.iter().take(MAX_NAMED_FIELD_COUNT).map(|(name, values)| {
        let [first, second] = values.map(|value| value.unwrap_or("unset"));
        format!("{name} ({first} and {second})")
    });
    let fields = match split.differences.len() {
        0 => "a part of a field that reports omit".into(),
        1..=MAX_NAMED_FIELD_COUNT => Vec::from_iter(differences).join(", "),
        count => format!("{count} fields, first {}", Vec::from_iter(differences).join(", ")),
    };
    [format!("Two identities differ in {fields}.")].into_iter().chain(identities).collect()
}

pub fn describe_depth(summary: &Summary) -> Option<String> {
    let depth = summary.list_depths().into_iter().max_by(|left, right| left.share.total_cmp(&right.share))?;
    Some(format!(
        "Of the reads that leave the known prefixes, {} do so at block {}.",
        format_share(depth.share),
        depth.format_range()
    ))
}

pub fn describe_transfers(summary: &Summary) -> Option<String> {
    let counts = &summary.window.counts;
    let format_rate = |byte_count: f64| {
        ByteSize((byte_count / counts[Total::CutMicroseconds] * 1e6) as u64).display().si().to_string()
    };
    (counts[Total::CutMicroseconds] > 0.0).then(|| {
        format!(
            "The restores that were cut at their deadline received {}/s of usable blocks. All their blocks would have needed {}/s.",
            format_rate(counts[Total::CutBytes]),
            format_rate(counts[Total::CutBytes] + counts[Total::LateBytes]),
        )
    })
}
