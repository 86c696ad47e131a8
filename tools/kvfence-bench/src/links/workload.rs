//! The names of the workloads of `links`.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, bail};
use serde::{Serialize, Serializer};

/// See `docs/benchmarks.md`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Workload {
    Tellwick,
    Shared(usize),
    Zipf(f64),
    SystemPrompts,
    Tree,
    PrivateCaches,
    EngineCache,
    FlashCrowd,
    Conversations,
    StickyConversations,
    StickyEngineCache,
    ShiftingPopularity,
    EmptyCaches,
    Agents,
    Trace,
}

const WORKLOAD_NAMES: [(&str, Workload); 13] = [
    ("tellwick", Workload::Tellwick),
    ("system-prompts", Workload::SystemPrompts),
    ("tree", Workload::Tree),
    ("private-caches", Workload::PrivateCaches),
    ("engine-cache", Workload::EngineCache),
    ("flash-crowd", Workload::FlashCrowd),
    ("conversations", Workload::Conversations),
    ("sticky-conversations", Workload::StickyConversations),
    ("sticky-engine-cache", Workload::StickyEngineCache),
    ("shifting-popularity", Workload::ShiftingPopularity),
    ("empty-caches", Workload::EmptyCaches),
    ("agents", Workload::Agents),
    ("trace", Workload::Trace),
];

impl FromStr for Workload {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match (text.split_once('-'), WORKLOAD_NAMES.iter().find(|(name, _)| *name == text)) {
            (_, Some(&(_, workload))) => Ok(workload),
            (Some(("shared", block_count)), _) => Ok(Self::Shared(block_count.parse()?)),
            (Some(("zipf", exponent)), _) => Ok(Self::Zipf(exponent.parse()?)),
            _ => bail!("expected shared-N, zipf-F, {}", WORKLOAD_NAMES.map(|(name, _)| name).join(", ")),
        }
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Shared(block_count) => write!(formatter, "shared-{block_count}"),
            Self::Zipf(exponent) => write!(formatter, "zipf-{exponent}"),
            _ => formatter
                .write_str(WORKLOAD_NAMES.iter().find(|(_, workload)| workload == self).ok_or(fmt::Error)?.0),
        }
    }
}

impl Serialize for Workload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl Workload {
    /// Whether requests extend the blocks that earlier requests stored.
    pub fn extends_prefixes(self) -> bool {
        matches!(
            self,
            Self::Conversations
                | Self::StickyConversations
                | Self::StickyEngineCache
                | Self::Agents
                | Self::Trace
        )
    }

    pub fn has_engine_caches(self) -> bool {
        matches!(self, Self::EngineCache | Self::StickyEngineCache)
    }
}
