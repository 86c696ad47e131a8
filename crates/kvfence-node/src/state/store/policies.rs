//! What the operator sets for tenants and tokens.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kvfence_core::credential::TokenId;

/// A limit with a default and exceptions for named tenants.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TenantLimits<T> {
    /// The limit of a tenant that `tenants` does not name.
    pub default: Option<T>,
    /// The limits of named tenants.
    pub tenants: BTreeMap<String, T>,
}

impl<T: Copy> TenantLimits<T> {
    /// Returns the limit of `tenant`, if it has one.
    pub fn get_limit(&self, tenant: &str) -> Option<T> {
        self.tenants.get(tenant).copied().or(self.default)
    }
}

/// The tenants' limits and the revoked tokens. They can change while the node runs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Policies {
    /// The most arena bytes that a tenant holds.
    pub quotas: TenantLimits<u64>,
    /// The most bytes that a tenant's records occupy on the drives.
    pub disk_quotas: TenantLimits<u64>,
    /// The time after its put at which a block is no longer readable.
    pub max_ages: TenantLimits<Duration>,
    /// The tokens that the node refuses.
    pub revoked_tokens: Arc<BTreeSet<TokenId>>,
}

impl Policies {
    /// Logs all limits, which shows a mistyped tenant or a flag that overrides the configuration file.
    pub(crate) fn log_limits(&self) {
        tracing::info!(
            default_quota_bytes = self.quotas.default,
            quota_bytes = ?self.quotas.tenants,
            default_disk_quota_bytes = self.disk_quotas.default,
            disk_quota_bytes = ?self.disk_quotas.tenants,
            default_max_age = self.max_ages.default.map(tracing::field::debug),
            max_ages = ?self.max_ages.tenants,
            revoked_tokens = ?self.revoked_tokens,
            "these quotas and maximum ages are in effect"
        );
    }
}
