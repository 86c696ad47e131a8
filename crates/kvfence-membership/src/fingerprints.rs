//! Derives the fingerprints by which nodes find out whether they share a secret.

use kvfence_core::credential::Side;
use kvfence_core::membership::Fingerprint;
use kvfence_net::ClientSecurity;

/// Nodes without a secret share this one.
const NO_SECRET: Fingerprint = [0; 16];

/// Returns one fingerprint for each secret behind the node's token.
pub(crate) fn derive_fingerprints(security: &ClientSecurity) -> Vec<Fingerprint> {
    let Some(token) = &security.token else { return vec![NO_SECRET] };
    // Half of a proof for fixed nonces is of no use in a handshake.
    let proofs = token.create_proofs(Side::Client, &[[0; 32]; 2]);
    proofs.iter().filter_map(|proof| proof.first_chunk().copied()).collect()
}
