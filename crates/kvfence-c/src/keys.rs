//! Identities and keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfence_client::bindings::convert_monotonic_time;
use kvfence_client::{HashOrder, Identity, KeyChain};
use kvfence_core::identity::check_range;
use kvfence_core::keys::MIN_DIGEST_BYTES;
use kvfence_core::limits::{MAX_CHAIN_BLOCKS, MAX_EXTRA_COUNT, MAX_FIELD_BYTES};

use crate::arguments::{KvfenceString, read_array, read_options, require_pointer, write_handle};
use crate::error::{KvfenceError, Result};

/// The size of a key.
pub const KVFENCE_KEY_BYTES: usize = 32;
/// Hash `i` belongs to block `i` of one prompt. The blocks are placed in runs.
pub const KVFENCE_HASH_ORDER_FROM_FIRST_BLOCK: u32 = 1;
/// The positions of the hashes in their prompt are unknown. Each block is placed by its own key.
pub const KVFENCE_HASH_ORDER_UNKNOWN: u32 = 2;

const MIN_IDENTITY_OPTIONS_BYTES: usize = 88;

/// Everything besides the tokens that determines a block's bytes.
pub struct KvfenceIdentity(Identity);

/// The keys of consecutive blocks of one prompt.
pub struct KvfenceKeys(pub(crate) KeyChain);

/// A further field of an identity, such as an adapter digest, a shard rank or a salt.
#[repr(C)]
pub struct KvfenceExtra {
    /// Unique among the identity's extras.
    pub name: KvfenceString,
    /// May be empty.
    pub value: KvfenceString,
}

/// The fields of an identity. Only `extras` is optional.
#[repr(C)]
pub struct KvfenceIdentityOptions {
    /// `sizeof(KvfenceIdentityOptions)`.
    pub size: usize,
    /// The owner of the blocks.
    pub tenant: KvfenceString,
    /// The model version that computes them.
    pub model_version: KvfenceString,
    /// The memory layout of a block.
    pub layout: KvfenceString,
    /// The number of tokens in a block.
    pub block_tokens: usize,
    /// The number of bytes in a block.
    pub block_bytes: usize,
    /// Their order does not matter.
    pub extras: *const KvfenceExtra,
    /// The length of `extras`.
    pub extra_count: usize,
}

/// The digest of the images or other inputs that begin in a block. It changes that block's key and all later ones.
#[repr(C)]
pub struct KvfenceAttachment {
    /// Unique among a prompt's attachments.
    pub block_index: usize,
    /// The first byte.
    pub digest: *const u8,
    /// The length of `digest`.
    pub digest_bytes: usize,
}

/// Creates an identity.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_identity_create(
    options: *const KvfenceIdentityOptions,
    output: *mut *mut KvfenceIdentity,
) -> *mut KvfenceError {
    // SAFETY: the header's contract for pointers.
    unsafe {
        write_handle(output, || {
            let options = read_options(options, MIN_IDENTITY_OPTIONS_BYTES)?;
            let builder = Identity::builder(
                options.tenant.read("tenant")?,
                options.model_version.read("model_version")?,
                options.layout.read("layout")?,
            );
            let mut builder = builder.block_tokens(options.block_tokens).block_bytes(options.block_bytes);
            let mut names = BTreeSet::new();
            for extra in read_array("extras", options.extras, options.extra_count, MAX_EXTRA_COUNT)? {
                let name = extra.name.read("an extra's name")?;
                if !names.insert(name) {
                    return Err(KvfenceError::from_argument(format!("extras has the name {name:?} twice")));
                }
                builder = builder.extra(name, extra.value.read("an extra's value")?);
            }
            Ok(Some(KvfenceIdentity(builder.build()?)))
        })
    }
}

/// Frees an identity. Its keys stay valid.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_identity_free(identity: Option<Box<KvfenceIdentity>>) {
    drop(identity);
}

unsafe fn read_attachments(
    attachments: *const KvfenceAttachment,
    count: usize,
) -> Result<BTreeMap<usize, Vec<u8>>> {
    let mut digests = BTreeMap::new();
    // SAFETY: the header's contract for pointers.
    for attachment in unsafe { read_array("attachments", attachments, count, MAX_CHAIN_BLOCKS) }? {
        let KvfenceAttachment { block_index, digest, digest_bytes } = *attachment;
        // SAFETY: as above.
        let digest = unsafe { read_array("an attachment's digest", digest, digest_bytes, MAX_FIELD_BYTES) }?;
        if digests.insert(block_index, digest.to_vec()).is_some() {
            return Err(KvfenceError::from_argument(format!(
                "attachments has block_index {block_index} twice"
            )));
        }
    }
    Ok(digests)
}

/// Derives one key for each full block of `tokens`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_keys_derive(
    identity: Option<&KvfenceIdentity>,
    tokens: *const u32,
    token_count: usize,
    attachments: *const KvfenceAttachment,
    attachment_count: usize,
    output: *mut *mut KvfenceKeys,
) -> *mut KvfenceError {
    // SAFETY: the header's contract for pointers.
    unsafe {
        write_handle(output, || {
            let identity = &require_pointer("identity", identity)?.0;
            let max_token_count = (MAX_CHAIN_BLOCKS + 1) * identity.block_tokens() - 1;
            let tokens = read_array("tokens", tokens, token_count, max_token_count)?;
            let digests = read_attachments(attachments, attachment_count)?;
            Ok(Some(KvfenceKeys(identity.derive_keys_with_attachments(tokens, &digests)?)))
        })
    }
}

/// Binds an engine's block hashes to `identity`. `hashes` is `hash_count` consecutive hashes of `hash_bytes` each, at
/// least 32. Each must cover all earlier tokens. Writers and readers must pass the same `KVFENCE_HASH_ORDER_*`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_keys_derive_from_hashes(
    identity: Option<&KvfenceIdentity>,
    hashes: *const u8,
    hash_bytes: usize,
    hash_count: usize,
    order: u32,
    output: *mut *mut KvfenceKeys,
) -> *mut KvfenceError {
    // SAFETY: the header's contract for pointers.
    unsafe {
        write_handle(output, || {
            let identity = &require_pointer("identity", identity)?.0;
            check_range("hash_bytes", hash_bytes, MIN_DIGEST_BYTES, MAX_FIELD_BYTES)?;
            check_range("hash_count", hash_count, 0, MAX_CHAIN_BLOCKS)?;
            let order = match order {
                KVFENCE_HASH_ORDER_FROM_FIRST_BLOCK => HashOrder::FromFirstBlock,
                KVFENCE_HASH_ORDER_UNKNOWN => HashOrder::Unknown,
                _ => return Err(KvfenceError::from_argument(format!("order is {order}; expected 1 or 2"))),
            };
            let bytes = read_array("hashes", hashes, hash_count * hash_bytes, usize::MAX)?;
            let hashes = Vec::from_iter(bytes.chunks(hash_bytes));
            Ok(Some(KvfenceKeys(identity.derive_keys_from_hashes(&hashes, order)?)))
        })
    }
}

/// Creates the keys from index `start` to before `end`. They keep their positions in the prompt.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_keys_slice(
    keys: Option<&KvfenceKeys>,
    start: usize,
    end: usize,
    output: *mut *mut KvfenceKeys,
) -> *mut KvfenceError {
    let create = || {
        let keys = &require_pointer("keys", keys)?.0;
        check_range("end", end, 0, keys.len())?;
        check_range("start", start, 0, end)?;
        Ok(Some(KvfenceKeys(keys.slice(start..end))))
    };
    // SAFETY: the header's contract for pointers.
    unsafe { write_handle(output, create) }
}

/// Copies `keys` for state that was computed or loaded at `monotonic_time_us` of `CLOCK_MONOTONIC`. A purge after that
/// time covers a store with the copy or its slices, even if the store begins after the purge.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvfence_keys_copy_with_state_time(
    keys: Option<&KvfenceKeys>,
    monotonic_time_us: u64,
    output: *mut *mut KvfenceKeys,
) -> *mut KvfenceError {
    let create = || {
        let time = convert_monotonic_time(Duration::from_micros(monotonic_time_us));
        Ok(Some(KvfenceKeys(require_pointer("keys", keys)?.0.with_state_time(time))))
    };
    // SAFETY: the header's contract for pointers.
    unsafe { write_handle(output, create) }
}

/// Returns the number of keys, or 0 for NULL.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_keys_get_count(keys: Option<&KvfenceKeys>) -> usize {
    keys.map_or(0, |keys| keys.0.len())
}

/// Returns the `KVFENCE_KEY_BYTES` of key `index`, which are valid until `keys` is freed, or NULL without such a key.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_keys_get_key(keys: Option<&KvfenceKeys>, index: usize) -> *const u8 {
    keys.and_then(|keys| keys.0.keys().get(index)).map_or(std::ptr::null(), |key| key.0.as_ptr())
}

/// Frees keys. Their slices and the calls that use them stay valid.
#[unsafe(no_mangle)]
pub extern "C" fn kvfence_keys_free(keys: Option<Box<KvfenceKeys>>) {
    drop(keys);
}
