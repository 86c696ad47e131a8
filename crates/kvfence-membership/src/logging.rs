//! Log lines for the changes of a node's membership that an operator must know.

use kvfence_core::membership::{Fingerprint, Phase, Statistics};

/// Tells the operator of a rotation when clients can use the new secret.
#[derive(Default)]
pub(crate) struct SecretLog {
    /// The node's fingerprints, and how many of them were linked, at the last call.
    logged: Option<(Vec<Fingerprint>, usize)>,
}

impl SecretLog {
    pub fn log_change(&mut self, fingerprints: &[Fingerprint], linked: &[Fingerprint]) {
        let secret_count = fingerprints.len();
        let accepted_count = fingerprints.iter().filter(|fingerprint| linked.contains(fingerprint)).count();
        let previous = self.logged.replace((fingerprints.to_vec(), accepted_count));
        if previous == self.logged {
            return;
        }
        if accepted_count < secret_count {
            tracing::warn!(
                secret_count,
                accepted_count,
                "the node refuses a new secret until etcd has linked it to the ring"
            );
        } else if previous.is_some() || secret_count > 1 {
            tracing::info!(secret_count, "the node accepts all of its secrets");
        }
    }
}

pub(crate) fn log_changes(previous: &Statistics, current: &Statistics) {
    if current.phase != previous.phase {
        log_phase(current);
    }
    if current.has_secret_conflict && !previous.has_secret_conflict {
        tracing::error!(
            "a secret in --secret-file belongs to another ring, so the node does not accept it; restart the nodes of \
             one of the rings with the other's secret"
        );
    }
    if current.has_larger_ring && !previous.has_larger_ring {
        tracing::error!(
            "the node is not ready, because a larger ring with another secret or store has the same cluster name; check \
             --secret-file and --membership, or give each cluster on this etcd its own --cluster-name"
        );
    }
}

fn log_phase(statistics: &Statistics) {
    match statistics.phase {
        Phase::WaitingForOldLeases => {
            tracing::info!("the ring has no members; waiting until earlier leases must have ended");
        }
        Phase::WaitingForPredecessor => {
            tracing::info!(
                "the name is registered; waiting until that registration stops sending heartbeats"
            );
        }
        Phase::RunLengthMismatch => tracing::error!(
            ring_run_length = statistics.ring_run_length,
            "the node does not join, because its --run-length differs from the ring's; to change it, stop all nodes"
        ),
        Phase::ServingOnPromises => tracing::warn!("serving on peers' promises until the store answers"),
        Phase::Fenced => tracing::warn!("the node has no lease and refuses data requests"),
        phase => tracing::info!(?phase, "membership phase changed"),
    }
}
