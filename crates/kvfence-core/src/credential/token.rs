//! A client's credential: what it permits, for how long, and its text form.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use super::{CredentialError, MAX_SECRET_COUNT, list_content_lines};

/// Starts a token without [`Terms`].
const FORMAT_1_PREFIX: &str = "kvf1.";
/// Starts a token with them. Releases that would ignore its expiry refuse it.
const FORMAT_2_PREFIX: &str = "kvf2.";

/// What a credential may do. Each level includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rights {
    /// Get and look up blocks.
    Read,
    /// Also store blocks.
    ReadWrite,
    /// Also purge blocks.
    Admin,
    /// Also take part in membership. Only holders of the cluster secret have this level.
    Member,
}

/// The tenants and rights of a credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The permitted tenants; `None` permits all.
    pub tenants: Option<Vec<String>>,
    /// The rights on those tenants.
    pub rights: Rights,
}

impl Claims {
    /// The claims of a node, and of every client of a cluster without a secret.
    pub const UNRESTRICTED: Self = Self { tenants: None, rights: Rights::Member };

    /// Whether these claims have `rights` on `tenant`.
    pub fn permits(&self, tenant: &str, rights: Rights) -> bool {
        self.rights >= rights
            && self.tenants.as_ref().is_none_or(|names| names.iter().any(|name| name == tenant))
    }
}

/// What a token of format 2 adds to its claims. The token's key covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// A random number, which gives tokens with equal claims different keys and ids.
    pub serial: u64,
    /// The time of issue, in seconds since 1970.
    pub issued_at: u64,
    /// The time from which nodes refuse the token, in seconds since 1970.
    pub expires_at: Option<u64>,
}

impl Terms {
    /// Returns the time from `now` to the expiry, which is zero once that has passed.
    pub fn find_remaining_time(&self, now: SystemTime) -> Option<Duration> {
        let elapsed = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.expires_at.map(|seconds| Duration::from_secs(seconds).saturating_sub(elapsed))
    }
}

/// Names a token without revealing it. It is a hash of the token's key, so tokens of format 1 have one too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TokenId(pub [u8; 8]);

impl TokenId {
    /// Returns a hash of every byte of `ids`, or 0 if there are none. It has 48 bits, so a metric holds it exactly.
    pub fn hash_set(ids: &BTreeSet<Self>) -> u64 {
        let hash = blake3::hash(Vec::from_iter(ids.iter().map(|id| id.0)).as_flattened());
        let prefix = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        if ids.is_empty() { 0 } else { prefix >> 16 }
    }
}

impl FromStr for TokenId {
    type Err = CredentialError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = [0; 8];
        hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| CredentialError::MalformedTokenId)?;
        Ok(Self(bytes))
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A client's credential.
#[derive(Clone)]
pub struct Token {
    claims: Claims,
    terms: Option<Terms>,
    keys: Vec<[u8; 32]>,
}

/// The side of a connection that a proof comes from.
#[derive(Clone, Copy, Debug)]
pub enum Side {
    /// The side that connected.
    Client,
    /// The side that accepted.
    Server,
}

/// The client's and the server's random nonce.
pub type Nonces = [[u8; 32]; 2];

impl Token {
    /// Returns the token with one key for each of `secrets`. No encoding of claims is a prefix of another, so a key with
    /// terms is never one without.
    pub(super) fn derive(secrets: &[[u8; 32]], claims: Claims, terms: Option<Terms>) -> Self {
        let signed = encode_signed_part(&claims, terms);
        let keys = secrets.iter().map(|secret| *blake3::keyed_hash(secret, &signed).as_bytes());
        Self { claims, terms, keys: keys.collect() }
    }

    /// The token's serial number and times, unless it has format 1.
    pub fn terms(&self) -> Option<Terms> {
        self.terms
    }

    /// Returns the id of each key. A token from `kvfence token` has one.
    pub fn list_ids(&self) -> Vec<TokenId> {
        let compute_id = |key: &[u8; 32]| {
            TokenId(
                *blake3::derive_key("kvfence v1 token id", key).first_chunk().expect("a hash has 32 bytes"),
            )
        };
        self.keys.iter().map(compute_id).collect()
    }

    /// The token's tenants and rights.
    pub fn claims(&self) -> &Claims {
        &self.claims
    }

    /// Returns the text form, which is secret.
    pub fn encode(&self) -> String {
        let bytes = postcard::to_extend(&self.keys, encode_signed_part(&self.claims, self.terms))
            .expect("keys are serializable");
        let prefix = if self.terms.is_some() { FORMAT_2_PREFIX } else { FORMAT_1_PREFIX };
        format!("{prefix}{}", URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Returns, for each key, a proof that `side` holds it.
    pub fn create_proofs(&self, side: Side, nonces: &Nonces) -> Vec<[u8; 32]> {
        let transcript = [&[side as u8], nonces.as_flattened()].concat();
        self.keys.iter().map(|key| *blake3::keyed_hash(key, &transcript).as_bytes()).collect()
    }

    /// Whether one of `proofs` shows that `side` holds one of this token's keys.
    pub fn verify_proofs(&self, side: Side, nonces: &Nonces, proofs: &[[u8; 32]]) -> bool {
        // `blake3::Hash` compares in constant time.
        let mut expected = self.create_proofs(side, nonces).into_iter().map(blake3::Hash::from);
        expected.any(|expected| proofs.iter().take(MAX_SECRET_COUNT).any(|proof| expected == *proof))
    }
}

fn encode_signed_part(claims: &Claims, terms: Option<Terms>) -> Vec<u8> {
    let bytes = match terms {
        Some(terms) => postcard::to_stdvec(&(claims, terms)),
        None => postcard::to_stdvec(claims),
    };
    bytes.expect("claims and terms are serializable")
}

fn decode_token(line: &str) -> Option<Token> {
    let (prefix, encoded) = line.split_at_checked(FORMAT_1_PREFIX.len())?;
    let bytes = URL_SAFE_NO_PAD.decode(encoded).ok()?;
    let (claims, terms, keys) = match prefix {
        FORMAT_1_PREFIX => postcard::from_bytes(&bytes).map(|(claims, keys)| (claims, None, keys)).ok()?,
        FORMAT_2_PREFIX => {
            postcard::from_bytes(&bytes).map(|(claims, terms, keys)| (claims, Some(terms), keys)).ok()?
        }
        _ => return None,
    };
    Some(Token { claims, terms, keys })
}

impl FromStr for Token {
    type Err = CredentialError;

    /// Parses one token. Surrounding white space, blank lines, `#` comment lines and a byte order mark
    /// are ignored.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match list_content_lines(text)[..] {
            [(_, line)] => decode_token(line).ok_or(CredentialError::MalformedToken),
            ref lines => Err(CredentialError::TokenCount(lines.len())),
        }
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Token")
            .field("claims", &self.claims)
            .field("terms", &self.terms)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::credential::Secrets;

    const TERMS: Terms = Terms { serial: 7, issued_at: 1_800_000_000, expires_at: Some(1_800_086_400) };
    const CLAIMS: Claims = Claims { tenants: None, rights: Rights::Read };

    #[test]
    fn formats_and_ids_are_stable() {
        let secrets = Secrets::from_key([1; 32]);
        for (terms, expected_text, expected_id) in [
            (None, "kvf1.AAAB8YLe9fYDy-IfsmvjfNF9TWZHIx8r9pQxJWvSqQs4b7M", "fca7f47e270e9f7b"),
            (
                Some(TERMS),
                "kvf2.AAAHgKSn2gYBgMes2gYBBJl_te4lhjS783x5_AfAPKQ4Dc-GpQsBpoz95VBvINM",
                "8a6f35b3ea36939f",
            ),
        ] {
            assert_eq!(secrets.issue_token_with_terms(CLAIMS, terms).encode(), expected_text);
            let token: Token = expected_text.parse().unwrap();
            assert_eq!((token.terms(), token.list_ids()), (terms, vec![expected_id.parse().unwrap()]));
            assert!((0..expected_text.len()).all(|length| expected_text[..length].parse::<Token>().is_err()));
        }
    }

    #[test]
    fn key_proves_no_other_terms() {
        let (secrets, nonces) = (Secrets::from_key([1; 32]), [[2; 32]; 2]);
        let proofs = secrets.issue_token_with_terms(CLAIMS, Some(TERMS)).create_proofs(Side::Client, &nonces);
        let is_proven = |terms| secrets.select_proven(&CLAIMS, terms, &nonces, &proofs).is_some();
        assert!(is_proven(Some(TERMS)));
        for terms in [None, Some(Terms { expires_at: None, ..TERMS }), Some(Terms { serial: 8, ..TERMS })] {
            assert!(!is_proven(terms), "{terms:?}");
        }
    }

    #[test]
    fn remaining_time_is_zero_from_the_expiry_on() {
        let find_time =
            |seconds| TERMS.find_remaining_time(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
        let times = [1_800_086_399, 1_800_086_400, 1_900_000_000]
            .map(|seconds| find_time(seconds).unwrap().as_secs());
        assert_eq!(times, [1, 0, 0]);
    }
}
