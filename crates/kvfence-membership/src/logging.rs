//! Log lines for the changes of a node's membership that an operator must know.

use kvfence_core::membership::{Phase, Statistics};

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
            "the node is not ready, because a larger ring with another secret has the same cluster name; check \
             --secret-file, or give each cluster on this etcd its own --cluster-name"
        );
    }
}

fn log_phase(statistics: &Statistics) {
    match statistics.phase {
        Phase::WaitingForOldLeases => {
            tracing::info!("the store has a new generation; waiting until earlier leases must have ended");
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
