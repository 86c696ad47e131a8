//! Derives the fingerprints by which nodes find out whether they share a secret.

use kvfence_core::credential::{Claims, Nonces, Secrets, Side};
use kvfence_core::membership::Fingerprint;
use kvfence_net::ClientSecurity;

/// Nodes without a secret share this one.
const NO_SECRET: Fingerprint = [0; 16];
/// Half of a proof for fixed nonces is of no use in a handshake.
const NONCES: Nonces = [[0; 32]; 2];

/// Returns one fingerprint for each secret behind the node's token.
pub(crate) fn derive_fingerprints(security: &ClientSecurity) -> Vec<Fingerprint> {
    let Some(token) = &security.token else { return vec![NO_SECRET] };
    let proofs = token.create_proofs(Side::Client, &NONCES);
    proofs.iter().filter_map(|proof| proof.first_chunk().copied()).collect()
}

/// Returns those of `secrets` that have one of `fingerprints`, if any has.
pub(crate) fn select_secrets(secrets: &Secrets, fingerprints: &[Fingerprint]) -> Option<Secrets> {
    let mut proofs = secrets.derive_token(Claims::UNRESTRICTED).create_proofs(Side::Client, &NONCES);
    proofs.retain(|proof| fingerprints.iter().any(|fingerprint| proof.starts_with(fingerprint)));
    secrets.select_proven(&Claims::UNRESTRICTED, None, &NONCES, &proofs)
}

/// Returns a secret that no client has.
pub(crate) fn generate_secret() -> Secrets {
    format!("{:032x}", rand::random::<u128>()).parse().expect("32 digits are a valid secret")
}
