//! The flags for the tenants' quotas and maximum ages, and for revoked tokens.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use kvfence_core::credential::TokenId;
use kvfence_core::identity::{RangeError, check_range};
use kvfence_core::limits::MAX_NAME_BYTES;
use kvfence_membership::parse_duration;

use crate::state::store::{Policies, TenantLimits};

/// A shorter maximum age would end before a restore does.
const MIN_MAX_AGE: Duration = Duration::from_secs(1);
/// Marks the rest of a tenant's name as exact, apart from percent-encoding.
pub(crate) const LITERAL_PREFIX: &str = "literal:";

/// The settings that can change while a node runs.
#[derive(Clone, Debug, clap::Args)]
pub struct PolicyOptions {
    /// Most memory that a tenant without --tenant-quota holds on this node [default: no limit]
    #[arg(long, env = "KVFENCE_DEFAULT_TENANT_QUOTA", value_name = "SIZE")]
    pub default_tenant_quota: Option<ByteSize>,

    /// Most memory that one tenant holds on this node; repeat it or separate values with commas
    #[arg(long, env = "KVFENCE_TENANT_QUOTA", value_name = "TENANT=SIZE", value_delimiter = ',')]
    #[arg(value_parser = parse_tenant_quota)]
    pub tenant_quota: Vec<(String, ByteSize)>,

    /// Most disk space that a tenant without --tenant-disk-quota holds on this node [default: no limit]
    #[arg(long, env = "KVFENCE_DEFAULT_TENANT_DISK_QUOTA", value_name = "SIZE")]
    pub default_tenant_disk_quota: Option<ByteSize>,

    /// Most disk space that one tenant holds on this node; repeat it or separate values with commas
    #[arg(long, env = "KVFENCE_TENANT_DISK_QUOTA", value_name = "TENANT=SIZE", value_delimiter = ',')]
    #[arg(value_parser = parse_tenant_quota)]
    pub tenant_disk_quota: Vec<(String, ByteSize)>,

    /// Time after its put at which a block of a tenant without --tenant-max-age is erased [default: no limit]
    #[arg(long, env = "KVFENCE_DEFAULT_TENANT_MAX_AGE", value_name = "DURATION", value_parser = parse_max_age)]
    pub default_tenant_max_age: Option<Duration>,

    /// Time after its put at which one tenant's block is erased; repeat it or separate values with commas
    #[arg(long, env = "KVFENCE_TENANT_MAX_AGE", value_name = "TENANT=DURATION", value_delimiter = ',')]
    #[arg(value_parser = |text: &str| parse_tenant_limit(text, parse_max_age))]
    pub tenant_max_age: Vec<(String, Duration)>,

    /// Ids of tokens that the node refuses; repeat it or separate values with commas
    #[arg(long, env = "KVFENCE_REVOKED_TOKENS", value_name = "ID", value_delimiter = ',')]
    pub revoked_tokens: Vec<TokenId>,
}

impl PolicyOptions {
    /// Returns the policies, unless a flag names a tenant twice.
    pub fn collect_policies(&self) -> anyhow::Result<Policies> {
        let collect_quotas = |flag, default: Option<ByteSize>, quotas: &[(String, ByteSize)]| {
            collect_limits(
                flag,
                default.map(|size| size.0),
                quotas.iter().map(|(tenant, size)| (tenant.clone(), size.0)),
            )
        };
        let max_ages = self.tenant_max_age.iter().cloned();
        Ok(Policies {
            quotas: collect_quotas("--tenant-quota", self.default_tenant_quota, &self.tenant_quota)?,
            disk_quotas: collect_quotas(
                "--tenant-disk-quota",
                self.default_tenant_disk_quota,
                &self.tenant_disk_quota,
            )?,
            max_ages: collect_limits("--tenant-max-age", self.default_tenant_max_age, max_ages)?,
            revoked_tokens: Arc::new(self.revoked_tokens.iter().copied().collect()),
        })
    }
}

fn collect_limits<T>(
    flag: &str,
    default: Option<T>,
    tenant_limits: impl Iterator<Item = (String, T)>,
) -> anyhow::Result<TenantLimits<T>> {
    let mut limits = TenantLimits { default, tenants: Default::default() };
    for (tenant, limit) in tenant_limits {
        ensure!(!limits.tenants.contains_key(&tenant), "{flag} names tenant {tenant:?} twice");
        limits.tenants.insert(tenant, limit);
    }
    Ok(limits)
}

fn parse_tenant_limit<T>(
    text: &str,
    parse_limit: fn(&str) -> anyhow::Result<T>,
) -> anyhow::Result<(String, T)> {
    let (tenant, limit) = text.rsplit_once('=').context("expected a tenant, '=' and a value")?;
    // In a list with another separator, the first entries would be part of the last tenant's name.
    let (_, rest) = tenant.split_once('=').unwrap_or_default();
    let mut separators = rest.match_indices(|character: char| !character.is_alphanumeric());
    ensure!(
        !separators.any(|(index, _)| parse_limit(rest[..index].trim()).is_ok()),
        "tenant {tenant:?} may be a list; separate entries with commas, or percent-encode its '=' behind `{LITERAL_PREFIX}`"
    );
    Ok((parse_tenant(tenant.trim())?, parse_limit(limit.trim())?))
}

fn parse_tenant_quota(text: &str) -> anyhow::Result<(String, ByteSize)> {
    parse_tenant_limit(text, |size| size.parse::<ByteSize>().map_err(anyhow::Error::msg))
}

/// Returns the tenants of a list of maximum ages in the form of `--tenant-max-age`.
pub fn list_max_age_tenants(text: &str) -> anyhow::Result<Vec<String>> {
    let entries = text.split(',').filter(|entry| !entry.trim().is_empty());
    entries.map(|entry| Ok(parse_tenant_limit(entry, parse_max_age)?.0)).collect()
}

fn parse_tenant(text: &str) -> anyhow::Result<String> {
    if let Some(name) = text.strip_prefix(LITERAL_PREFIX) {
        return Ok(parse_name(&percent_encoding::percent_decode_str(name).decode_utf8()?)?);
    }
    ensure!(
        !text.contains('*') && !text.starts_with(['"', '\'', '{', '[']),
        "tenant {text:?} may be a pattern or have quotes; set a default for all tenants, or write `{LITERAL_PREFIX}` before exactly this name"
    );
    Ok(parse_name(text)?)
}

pub(crate) fn parse_name(text: &str) -> Result<String, RangeError> {
    check_range("the byte length", text.len(), 1, MAX_NAME_BYTES).map(|()| text.to_owned())
}

fn parse_max_age(text: &str) -> anyhow::Result<Duration> {
    let max_age = parse_duration(text)?;
    ensure!(max_age >= MIN_MAX_AGE, "the maximum age is {max_age:?}; expected at least {MIN_MAX_AGE:?}");
    Ok(max_age)
}

/// Returns bytes per second. `Gb` and `GB` are often confused, so bits must be written as `bit` or `bps`.
pub fn parse_rate(text: &str) -> anyhow::Result<f64> {
    let text = text.trim();
    let text = text.strip_suffix("/s").unwrap_or(text);
    let (size, divisor) = match text.strip_suffix("bit").or_else(|| text.strip_suffix("bps")) {
        Some(bits) => (bits, 8.0),
        None if text.ends_with('B') => (text, 1.0),
        None => anyhow::bail!("expected a rate in bit or B, such as 25Gbit/s or 3GB/s"),
    };
    let rate = size.trim().parse::<ByteSize>().map_err(anyhow::Error::msg)?.0 as f64 / divisor;
    ensure!(rate >= 1e5, "the rate is {rate} B/s; expected at least 100 kB/s");
    Ok(rate)
}
