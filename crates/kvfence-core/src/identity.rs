//! The identity: everything besides the tokens that determines a block's bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_TOKENS, MAX_EXTRA_COUNT, MAX_FIELD_BYTES, MAX_NAME_BYTES};

/// Tokens in a block unless the identity says otherwise.
pub const DEFAULT_BLOCK_TOKENS: usize = 256;
/// Bytes in a block unless the identity says otherwise.
pub const DEFAULT_BLOCK_BYTES: usize = 2 << 20;

/// A length or count outside its permitted range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name} is {value}; expected {minimum} to {maximum}")]
pub struct RangeError {
    name: &'static str,
    value: usize,
    minimum: usize,
    maximum: usize,
}

/// Checks that `value` is in `minimum..=maximum`; `name` describes it in the error.
pub fn check_range(
    name: &'static str,
    value: usize,
    minimum: usize,
    maximum: usize,
) -> Result<(), RangeError> {
    if (minimum..=maximum).contains(&value) {
        Ok(())
    } else {
        Err(RangeError { name, value, minimum, maximum })
    }
}

/// The part of an identity that nodes see. They authorize, account and purge by it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Namespace {
    /// The owner of the blocks.
    pub tenant: Arc<str>,
    /// The model version that computed them.
    pub model_version: Arc<str>,
    /// The size of each block.
    pub block_bytes: usize,
}

impl Namespace {
    /// Checks every field against its limit.
    pub fn validate(&self) -> Result<(), RangeError> {
        check_range("the byte length of tenant", self.tenant.len(), 1, MAX_NAME_BYTES)?;
        check_range("the byte length of model_version", self.model_version.len(), 1, MAX_NAME_BYTES)?;
        check_range("block_bytes", self.block_bytes, 1, MAX_BLOCK_BYTES)
    }
}

/// The fields of an [`Identity`] before validation.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct IdentityBuilder {
    namespace: Namespace,
    layout: String,
    block_tokens: usize,
    extras: BTreeMap<String, String>,
}

impl IdentityBuilder {
    /// Sets the number of tokens in a block.
    pub fn block_tokens(mut self, block_tokens: usize) -> Self {
        self.block_tokens = block_tokens;
        self
    }

    /// Sets the number of bytes in a block.
    pub fn block_bytes(mut self, block_bytes: usize) -> Self {
        self.namespace.block_bytes = block_bytes;
        self
    }

    /// Sets a further named field, such as an adapter digest, a shard rank or a salt.
    pub fn extra(mut self, name: impl Into<String>, value: impl Into<String>) -> Self {
        self.extras.insert(name.into(), value.into());
        self
    }

    /// Validates the fields.
    pub fn build(self) -> Result<Identity, RangeError> {
        self.namespace.validate()?;
        check_range("the byte length of layout", self.layout.len(), 1, MAX_FIELD_BYTES)?;
        check_range("block_tokens", self.block_tokens, 1, MAX_BLOCK_TOKENS)?;
        check_range("the number of extras", self.extras.len(), 0, MAX_EXTRA_COUNT)?;
        for (name, value) in &self.extras {
            check_range("the byte length of an extra's name", name.len(), 1, MAX_FIELD_BYTES)?;
            check_range("the byte length of an extra's value", value.len(), 0, MAX_FIELD_BYTES)?;
        }
        Ok(Identity { digest: self.compute_digest(), fields: Arc::new(self) })
    }

    fn compute_digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("kvfence v1 identity");
        let mut add_field = |tag: u8, value: &[u8]| {
            hasher.update(&[tag]).update(&(value.len() as u64).to_le_bytes()).update(value);
        };
        add_field(1, self.namespace.tenant.as_bytes());
        add_field(2, self.namespace.model_version.as_bytes());
        add_field(3, self.layout.as_bytes());
        add_field(4, &(self.block_tokens as u64).to_le_bytes());
        add_field(5, &(self.namespace.block_bytes as u64).to_le_bytes());
        for (name, value) in &self.extras {
            add_field(6, name.as_bytes());
            add_field(7, value.as_bytes());
        }
        *hasher.finalize().as_bytes()
    }
}

/// An immutable identity. Fields are compared byte for byte and never normalized.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Identity {
    fields: Arc<IdentityBuilder>,
    digest: [u8; 32],
}

impl Identity {
    /// Starts an identity from its three required fields.
    pub fn builder(tenant: &str, model_version: &str, layout: &str) -> IdentityBuilder {
        IdentityBuilder {
            namespace: Namespace {
                tenant: tenant.into(),
                model_version: model_version.into(),
                block_bytes: DEFAULT_BLOCK_BYTES,
            },
            layout: layout.to_owned(),
            block_tokens: DEFAULT_BLOCK_TOKENS,
            extras: BTreeMap::new(),
        }
    }

    /// The tenant, model version and block size.
    pub fn namespace(&self) -> &Namespace {
        &self.fields.namespace
    }

    /// The memory layout of a block.
    pub fn layout(&self) -> &str {
        &self.fields.layout
    }

    /// The number of tokens in a block.
    pub fn block_tokens(&self) -> usize {
        self.fields.block_tokens
    }

    /// The number of bytes in a block.
    pub fn block_bytes(&self) -> usize {
        self.fields.namespace.block_bytes
    }

    /// The further named fields.
    pub fn extras(&self) -> &BTreeMap<String, String> {
        &self.fields.extras
    }

    /// The hash of all fields, which starts every key chain.
    pub fn digest(&self) -> &[u8; 32] {
        &self.digest
    }
}
